//! The rows of `faults.csv`.

use std::io::Read;
use std::path::Path;

use serde::Deserialize;
use serde::de::IntoDeserializer;
use tally_protocol::api::Phase;
use tally_protocol::{NodeId, NodeSet};

use super::{MAX_OFFSET_MS, WorkloadError, open_file, read_records, write_records};

/// What [`Fault::at_ms`] is relative to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Anchor {
    /// The first time that any node reports this phase or a later one.
    Phase(Phase),
    /// The close of bidding.
    Close,
}

/// An entry of the `nodes` column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeName {
    /// The node with this number.
    Number(NodeId),
    /// The node that is to propose the next block.
    Leader,
}

impl NodeName {
    pub(crate) fn get_number(&self) -> Option<NodeId> {
        match self {
            Self::Number(node) => Some(*node),
            Self::Leader => None,
        }
    }
}

/// What is done to one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeAction {
    /// SIGKILL.
    Kill,
    /// Start again on the same directories. A running node is killed first.
    Restart,
    /// SIGSTOP.
    Pause,
    /// SIGCONT.
    Resume,
    /// Add this many milliseconds to the round trip time of the node's links.
    Slow(u32),
    /// Offset the node's wall clock by this many milliseconds.
    Clock(i64),
    /// Copy the data and key directories.
    Snapshot,
    /// Restore the data directory from the snapshot.
    Rollback,
    /// Empty the data directory.
    Wipe,
    /// Restore the key directory from the snapshot.
    RollbackKeys,
    /// Remove everything but the identity from the key directory.
    WipeKeys,
    /// Overwrite sectors of the segments and the commit log.
    Corrupt,
    /// Truncate the segments, the commit log and the vote logs inside their last records.
    Tear,
}

impl NodeAction {
    /// Returns whether the action ends or continues an earlier fault, so that `leader` means the
    /// node that the earlier fault selected.
    pub(crate) fn continues_fault(self) -> bool {
        self == Self::Clock(0)
            || !matches!(
                self,
                Self::Kill | Self::Pause | Self::Slow(1..) | Self::Clock(_)
            )
    }
}

impl std::fmt::Display for NodeAction {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Slow(delay_ms) => return write!(formatter, "slow ({delay_ms} ms)"),
            Self::Clock(offset_ms) => return write!(formatter, "clock ({offset_ms:+} ms)"),
            Self::Kill => "kill",
            Self::Restart => "restart",
            Self::Pause => "pause",
            Self::Resume => "resume",
            Self::Snapshot => "snapshot",
            Self::Rollback => "rollback",
            Self::Wipe => "wipe",
            Self::RollbackKeys => "rollback_keys",
            Self::WipeKeys => "wipe_keys",
            Self::Corrupt => "corrupt",
            Self::Tear => "tear",
        })
    }
}

/// What a fault does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Applies an action to each of the nodes.
    Nodes(NodeAction, Vec<NodeName>),
    /// Replaces the partition. Unlisted nodes form one more side, so `heal` is an empty list.
    Partition(Vec<Vec<NodeName>>),
}

/// One row of `faults.csv`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    /// What `at_ms` is relative to.
    pub anchor: Anchor,
    /// When the fault is applied.
    pub at_ms: i64,
    /// What it does.
    pub action: Action,
}

impl Fault {
    /// Returns every node that the fault names.
    pub fn get_names(&self) -> Vec<NodeName> {
        match &self.action {
            Action::Nodes(_, names) => names.clone(),
            Action::Partition(sides) => sides.concat(),
        }
    }

    /// Returns the nodes that the fault names by number.
    pub fn get_numbered_nodes(&self) -> NodeSet {
        self.get_names()
            .iter()
            .filter_map(NodeName::get_number)
            .collect()
    }
}

#[derive(Deserialize)]
struct FaultRecord {
    at_ms: i64,
    action: String,
    nodes: String,
    #[serde(default)]
    value: String,
    #[serde(default)]
    phase: String,
}

/// Reads the fault file at `path`.
pub fn read_faults(path: &Path) -> Result<Vec<Fault>, WorkloadError> {
    parse_faults(open_file(path)?)
}

/// Writes `faults` to the fault file at `path`.
pub(super) fn write_faults(path: &Path, faults: &[Fault]) -> csv::Result<()> {
    let format_names = |names: &Vec<NodeName>| {
        let numbers = names.iter().map(NodeName::get_number);
        let names = numbers.map(|node| node.map_or("leader".to_owned(), |node| node.to_string()));
        Vec::from_iter(names).join(" ")
    };
    let records = faults.iter().map(|fault| {
        let (action, value) = match &fault.action {
            Action::Nodes(NodeAction::Slow(value), _) => ("slow".into(), Some(i64::from(*value))),
            Action::Nodes(NodeAction::Clock(value), _) => ("clock".into(), Some(*value)),
            Action::Nodes(action, _) => (action.to_string(), None),
            Action::Partition(sides) if sides.is_empty() => ("heal".into(), None),
            Action::Partition(_) => ("partition".into(), None),
        };
        let nodes = match &fault.action {
            Action::Nodes(_, names) => format_names(names),
            Action::Partition(sides) => Vec::from_iter(sides.iter().map(format_names)).join("|"),
        };
        let phase = match fault.anchor {
            Anchor::Phase(phase) => Some(phase),
            Anchor::Close => None,
        };
        (fault.at_ms, action, nodes, value, phase)
    });
    write_records(
        path,
        &["at_ms", "action", "nodes", "value", "phase"],
        records,
    )
}

/// Parses the content of a fault file. The result is sorted by anchor, then time, then row.
pub fn parse_faults(input: impl Read) -> Result<Vec<Fault>, WorkloadError> {
    let mut faults = Vec::new();
    read_records(
        "faults.csv",
        input,
        &["at_ms", "action", "nodes"],
        |record| {
            faults.push(parse_fault(&record)?);
            Ok(())
        },
    )?;
    faults.sort_by_key(|fault| (fault.anchor, fault.at_ms));
    Ok(faults)
}

fn parse_fault(record: &FaultRecord) -> Result<Fault, String> {
    let FaultRecord {
        at_ms,
        action,
        nodes,
        value,
        phase,
    } = record;
    let anchor = match phase.as_str() {
        "" => Anchor::Close,
        name => Phase::deserialize(name.into_deserializer())
            .map(Anchor::Phase)
            .map_err(|error: serde::de::value::Error| format!("phase: {error}"))?,
    };
    if at_ms.unsigned_abs() > MAX_OFFSET_MS {
        return Err(format!("at_ms is {at_ms}; expected at most 14 days"));
    }
    if anchor != Anchor::Close && *at_ms < 0 {
        return Err(format!(
            "at_ms is {at_ms}; expected 0 or more after the start of a phase"
        ));
    }
    let describe_value = |error| format!("value {value:?} of {action}: {error}");
    let target = |action| parse_names(nodes).map(|names| Action::Nodes(action, names));
    let action = match action.as_str() {
        "kill" => target(NodeAction::Kill)?,
        "restart" => target(NodeAction::Restart)?,
        "pause" => target(NodeAction::Pause)?,
        "resume" => target(NodeAction::Resume)?,
        "slow" => target(NodeAction::Slow(value.parse().map_err(describe_value)?))?,
        "clock" => target(NodeAction::Clock(
            value.parse::<i32>().map_err(describe_value)?.into(),
        ))?,
        "snapshot" => target(NodeAction::Snapshot)?,
        "rollback" => target(NodeAction::Rollback)?,
        "wipe" => target(NodeAction::Wipe)?,
        "rollback_keys" => target(NodeAction::RollbackKeys)?,
        "wipe_keys" => target(NodeAction::WipeKeys)?,
        "corrupt" => target(NodeAction::Corrupt)?,
        "tear" => target(NodeAction::Tear)?,
        "partition" => Action::Partition(
            nodes
                .split('|')
                .map(parse_names)
                .collect::<Result<_, _>>()?,
        ),
        "heal" => Action::Partition(Vec::new()),
        _ => return Err(format!("action {action:?} is unknown")),
    };
    let fault = Fault {
        anchor,
        at_ms: *at_ms,
        action,
    };
    let names = fault.get_names();
    if (1..names.len()).any(|index| names[..index].contains(&names[index])) {
        return Err(format!("nodes {nodes:?} names a node twice"));
    }
    Ok(fault)
}

/// Parses node numbers, ranges such as `15-21`, and `leader`, separated by spaces.
fn parse_names(text: &str) -> Result<Vec<NodeName>, String> {
    let mut names = Vec::new();
    for name in text.split_whitespace() {
        let (first, last) = name.split_once('-').unwrap_or((name, name));
        match (first.parse::<u8>(), last.parse::<u8>()) {
            (Ok(first @ 1..), Ok(last))
                if first <= last && usize::from(last) <= NodeSet::CAPACITY =>
            {
                names.extend((first..=last).map(NodeId).map(NodeName::Number));
            }
            _ if name == "leader" => names.push(NodeName::Leader),
            _ => {
                return Err(format!(
                    "node {name:?} is neither a node number, a range nor leader"
                ));
            }
        }
    }
    if names.is_empty() {
        Err("nodes has an empty list".to_owned())
    } else {
        Ok(names)
    }
}

/// Parses a list of nodes that does not name the leader.
pub(crate) fn parse_node_numbers(text: &str) -> Result<NodeSet, String> {
    let numbers: Option<_> = parse_names(text)?
        .iter()
        .map(NodeName::get_number)
        .collect();
    numbers.ok_or_else(|| "expected node numbers, not leader".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_rows(rows: &str) -> Result<Vec<Fault>, WorkloadError> {
        parse_faults(format!("at_ms,action,nodes,value,phase\n{rows}").as_bytes())
    }

    #[test]
    fn faults_are_parsed_and_sorted() {
        let faults =
            parse_rows("5,heal,,,\n-5,partition,1 2 | leader,,\n0,clock,3,-1000,decrypting\n");
        let [one, two, three] = [1, 2, 3].map(|number| NodeName::Number(NodeId(number)));
        let actual: Vec<_> = faults
            .unwrap()
            .into_iter()
            .map(|f| (f.anchor, f.action))
            .collect();
        let expected = [
            (
                Anchor::Phase(Phase::Decrypting),
                Action::Nodes(NodeAction::Clock(-1000), vec![three]),
            ),
            (
                Anchor::Close,
                Action::Partition(vec![vec![one, two], vec![NodeName::Leader]]),
            ),
            (Anchor::Close, Action::Partition(Vec::new())),
        ];
        assert_eq!(actual, expected);
    }

    #[test]
    fn faults_survive_a_round_trip() {
        let rows = "5,heal,,,\n-5,partition,1 2|leader,,\n0,clock,3,-1000,decrypting\n\
                    7,slow,4-6,200,\n9,wipe_keys,1,,\n";
        let (expected, directory) = (parse_rows(rows).unwrap(), tempfile::tempdir().unwrap());
        let path = directory.path().join("faults.csv");
        write_faults(&path, &expected).unwrap();
        assert_eq!(read_faults(&path).unwrap(), expected);
    }

    #[test]
    fn invalid_faults_are_refused() {
        let cases = [
            ("0,melt,1,,", "action \"melt\""),
            ("0,kill,0,,", "node \"0\""),
            ("0,kill,,,", "empty list"),
            ("0,slow,1,,", "value \"\" of slow"),
            ("0,partition,1 2|2,,", "twice"),
            ("-1,kill,1,,bidding", "expected 0 or more"),
            ("0,kill,1,,lunch", "unknown variant `lunch`"),
        ];
        for (row, expected) in cases {
            let message = parse_rows(row).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
