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
    /// Every process of the node with this number.
    Number(NodeId),
    /// One process of a node, by its index. Index 0 has the coordinator, and is written `.1`.
    Process(NodeId, u8),
    /// The node that is to propose the next block.
    Leader,
}

impl NodeName {
    pub(crate) fn get_number(&self) -> Option<NodeId> {
        match self {
            Self::Number(node) => Some(*node),
            Self::Process(..) | Self::Leader => None,
        }
    }
}

impl std::fmt::Display for NodeName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Number(node) => write!(formatter, "{node}"),
            Self::Process(node, index) => write!(formatter, "{node}.{}", index + 1),
            Self::Leader => formatter.write_str("leader"),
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
    /// Remove everything but the identity or the machine key from the key directory.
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

impl Action {
    /// Returns this action with each name replaced by `map_name`'s value, or removed without one.
    pub(crate) fn map_names(&self, map_name: impl Fn(NodeName) -> Option<NodeName>) -> Self {
        let map_list =
            |names: &Vec<NodeName>| names.iter().copied().filter_map(&map_name).collect();
        match self {
            Self::Nodes(action, names) => Self::Nodes(*action, map_list(names)),
            Self::Partition(sides) => Self::Partition(sides.iter().map(map_list).collect()),
        }
    }

    /// Returns what this action does to the processes with `process_index`, by node number.
    pub(crate) fn select_process(&self, process_index: usize) -> Self {
        self.map_names(|name| match name {
            NodeName::Process(node, index) => {
                (usize::from(index) == process_index).then_some(NodeName::Number(node))
            }
            NodeName::Number(_) | NodeName::Leader => Some(name),
        })
    }

    /// Returns every node or process that the action names.
    pub fn get_names(&self) -> Vec<NodeName> {
        match self {
            Self::Nodes(_, names) => names.clone(),
            Self::Partition(sides) => sides.concat(),
        }
    }

    /// Returns the value of the `nodes` column.
    pub(crate) fn format_names(&self) -> String {
        let format_list =
            |names: &Vec<NodeName>| Vec::from_iter(names.iter().map(NodeName::to_string)).join(" ");
        match self {
            Self::Nodes(_, names) => format_list(names),
            Self::Partition(sides) => Vec::from_iter(sides.iter().map(format_list)).join("|"),
        }
    }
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
    /// Returns the nodes that the fault names by number, whole or in part.
    pub fn get_numbered_nodes(&self) -> NodeSet {
        let get_node = |name| match name {
            NodeName::Number(node) | NodeName::Process(node, _) => Some(node),
            NodeName::Leader => None,
        };
        let names = self.action.get_names();
        names.into_iter().filter_map(get_node).collect()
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
    let records = faults.iter().map(|fault| {
        let (action, value) = match &fault.action {
            Action::Nodes(NodeAction::Slow(value), _) => ("slow".into(), Some(i64::from(*value))),
            Action::Nodes(NodeAction::Clock(value), _) => ("clock".into(), Some(*value)),
            Action::Nodes(action, _) => (action.to_string(), None),
            Action::Partition(sides) if sides.is_empty() => ("heal".into(), None),
            Action::Partition(_) => ("partition".into(), None),
        };
        let nodes = fault.action.format_names();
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
    let names = action.get_names();
    let are_overlapping = |first: NodeName, second: NodeName| match (first, second) {
        (NodeName::Number(whole), NodeName::Process(node, _))
        | (NodeName::Process(node, _), NodeName::Number(whole)) => whole == node,
        _ => first == second,
    };
    let is_repeated = |index: usize| {
        let mut earlier_names = names[..index].iter();
        earlier_names.any(|earlier| are_overlapping(*earlier, names[index]))
    };
    if (1..names.len()).any(is_repeated) {
        return Err(format!("nodes {nodes:?} names a node twice"));
    }
    Ok(Fault {
        anchor,
        at_ms: *at_ms,
        action,
    })
}

/// Parses a node number or a range such as `15-21`, with an optional process such as `.2`.
fn parse_range(text: &str) -> Option<impl Iterator<Item = NodeName>> {
    let (range, process_index) = match text.split_once('.') {
        Some((range, number)) => (range, Some(number.parse::<u8>().ok()?.checked_sub(1)?)),
        None => (text, None),
    };
    let (first, last) = range.split_once('-').unwrap_or((range, range));
    let (first, last) = (first.parse::<u8>().ok()?, last.parse::<u8>().ok()?);
    let create_name = move |node| {
        process_index.map_or(NodeName::Number(node), |index| {
            NodeName::Process(node, index)
        })
    };
    ((1..=last).contains(&first) && usize::from(last) <= NodeSet::CAPACITY)
        .then(|| (first..=last).map(NodeId).map(create_name))
}

/// Parses node numbers, ranges, processes and `leader`, separated by spaces.
fn parse_names(text: &str) -> Result<Vec<NodeName>, String> {
    let mut names = Vec::new();
    for name in text.split_whitespace() {
        match parse_range(name) {
            Some(range) => names.extend(range),
            None if name == "leader" => names.push(NodeName::Leader),
            None => {
                return Err(format!(
                    "node {name:?} is neither a node number, a range, a process such as 3.2 nor leader"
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

/// Parses a list of nodes that does not name the leader or a process.
pub(crate) fn parse_node_numbers(text: &str) -> Result<NodeSet, String> {
    let numbers: Option<_> = parse_names(text)?
        .iter()
        .map(NodeName::get_number)
        .collect();
    numbers.ok_or_else(|| "expected node numbers, not leader or a process".to_owned())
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
    fn process_name_selects_one_process_of_its_node() {
        let faults = parse_rows("0,partition,1.1 2-3.2|1.2 4,,\n").unwrap();
        let format_selection = |index| faults[0].action.select_process(index).format_names();
        assert_eq!([0, 1, 2].map(format_selection), ["1|4", "2 3|1 4", "|4"]);
    }

    #[test]
    fn faults_survive_a_round_trip() {
        let rows = "5,heal,,,\n-5,partition,1 2|leader,,\n0,clock,3,-1000,decrypting\n\
                    7,slow,4-6,200,\n9,wipe_keys,1,,\n9,kill,1.1 2-3.2 4,,\n";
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
            ("0,kill,1.0,,", "node \"1.0\""),
            ("0,kill,1.2.3,,", "node \"1.2.3\""),
            ("0,kill,1.2 1,,", "twice"),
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
