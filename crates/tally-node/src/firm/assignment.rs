//! Decides when a firm's shards may change machines, and stores that decision.
//!
//! Two replicas with one shard key would sign conflicting votes. So the assignment under which a round's
//! keys are handed out is synced first, and stays until that round is over. A shard that moves restores its
//! ended rounds from other firms, so enough of those must keep theirs meanwhile.

use std::path::Path;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{
    Committee, Machine, Manifest, NodeId, Placement, Placements, RoundId, ShardIndex,
};

use crate::config::NodeConfig;
use crate::storage::replace_file;

const FILE_NAME: &str = "placements";

/// What the coordinator knows about the keys of its current round.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct KeyState {
    /// Whether the key directory says that they have been handed out.
    pub is_granted: bool,
    /// Whether they exist, or may exist in a part of the log that this node has not read.
    pub may_exist: bool,
    /// Whether they are the identity, because the firm missed the key generation.
    pub is_identity: bool,
}

/// Whether a firm's shards can supply their ended rounds to other firms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum MoveState {
    /// They can, and are where the configuration puts them.
    Settled,
    /// They can, and will move.
    Waiting,
    /// They have moved, or lack a part for another reason.
    Restoring,
}

/// Returns how many of `peers` will keep serving their ended rounds if `node` moves its shards now. Of
/// the firms that wait, those with lower numbers go first.
pub(super) fn count_remaining(
    node: NodeId,
    peers: impl Iterator<Item = (NodeId, MoveState)>,
) -> usize {
    let remains = |&(peer, state): &(NodeId, MoveState)| {
        state == MoveState::Settled || state == MoveState::Waiting && peer > node
    };
    peers.filter(remains).count()
}

/// Returns whether any shard is on another machine in `second` than in `first`.
pub(super) fn moves_shard(first: Option<&Placement>, second: &Placement) -> bool {
    (0..Manifest::MAX_SHARDS).map(ShardIndex).any(|shard| {
        let get_key = |placement: &Placement| {
            placement
                .get_machine(shard)
                .map(|machine| machine.public_key)
        };
        first.and_then(get_key) != get_key(second)
    })
}

/// Returns whether `placement` is that of a round whose shards sign with the identity.
pub(super) fn is_temporary(placement: &Placement) -> bool {
    placement.shard_machines == [0; Manifest::MAX_SHARDS as usize]
}

/// Returns the placement to publish, with sequence number 0. `known` is the firm's latest one, and
/// `can_restore` says whether a shard that moved now would get its ended rounds.
pub(super) fn select_placement(
    known: Option<&Placement>,
    configured: &Placement,
    keys: KeyState,
    can_restore: bool,
) -> Placement {
    if keys.is_identity && !configured.machines.is_empty() {
        return Placement {
            shard_machines: vec![0; Manifest::MAX_SHARDS.into()],
            ..configured.clone()
        };
    }
    // The key directory may be older than the grant, but no key leaves without a published placement.
    let is_pinned = keys.is_granted || keys.may_exist && known.is_some();
    let can_move =
        can_restore || known.is_some_and(is_temporary) || !moves_shard(known, configured);
    if keys.is_identity || !is_pinned && can_move {
        return configured.clone();
    }
    let known = known.cloned().unwrap_or_default();
    let update_addresses = |machine: &Machine| {
        let mut candidates = configured.machines.iter();
        let updated = candidates.find(|other| other.public_key == machine.public_key);
        updated.unwrap_or(machine).clone()
    };
    Placement {
        sequence: 0,
        machines: known.machines.iter().map(update_addresses).collect(),
        shard_machines: known.shard_machines,
    }
}

/// Returns the placement that `config` describes, with sequence number 0.
pub(crate) fn load_placement(config: &NodeConfig) -> Result<Placement> {
    let read_certificate = |path: &Path| {
        std::fs::read_to_string(path)
            .with_context(|| format!("cannot read the api_certificate {}", path.display()))
    };
    let machines = config.machines.iter().map(|machine| {
        Ok(Machine {
            public_key: machine.public_key,
            peer_address: machine.peer_address.clone(),
            api_url: machine.api_url.clone(),
            api_certificate: (machine.api_certificate.as_deref().map(read_certificate))
                .transpose()?,
        })
    });
    Ok(Placement {
        sequence: 0,
        machines: machines.collect::<Result<_>>()?,
        shard_machines: Vec::from_iter(config.shard_machines.iter().map(|number| number - 1)),
    })
}

/// Returns the stored placements, and the last round whose keys have been handed out. Peers replace a
/// file that is damaged.
pub(crate) fn read_plan_file(
    key_directory: &Path,
    committee: &Committee,
) -> Result<(Placements, Option<RoundId>)> {
    let (path, mut placements) = (key_directory.join(FILE_NAME), Placements::default());
    let bytes = match std::fs::read(&path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
            return Ok((placements, None));
        }
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let result = decode_versioned::<(Option<RoundId>, Vec<u8>)>(&bytes)
        .and_then(|(round, bytes)| placements.merge(committee, &bytes).map(|_| round));
    let granted_round = result.unwrap_or_else(|error| {
        tracing::warn!(path = %path.display(), %error, "ignored a damaged file of placements");
        None
    });
    Ok((placements, granted_round))
}

pub(super) fn write_plan_file(
    key_directory: &Path,
    placements: &Placements,
    granted_round: Option<RoundId>,
) -> Result<()> {
    let bytes = encode_versioned(&(granted_round, placements.encode()));
    replace_file(&key_directory.join(FILE_NAME), &[&bytes])
}

#[cfg(test)]
mod tests {
    use tally_protocol::ShardIndex;

    use super::*;
    use crate::test_support::create_key;

    fn create_placement(machines: &[(u8, &str)]) -> Placement {
        let create_machine = |&(key_number, host): &(u8, &str)| Machine {
            public_key: create_key(key_number).public_key(),
            peer_address: format!("{host}:7400"),
            api_url: format!("https://{host}"),
            api_certificate: None,
        };
        Placement {
            machines: machines.iter().map(create_machine).collect(),
            ..Placement::default()
        }
    }

    #[test]
    fn only_addresses_change_while_the_keys_of_a_round_may_be_in_use() {
        let known = create_placement(&[(8, "a"), (9, "b")]);
        let configured = create_placement(&[(7, "c"), (8, "moved"), (6, "d")]);
        let expected = create_placement(&[(8, "moved"), (9, "b")]);
        for (is_granted, may_exist) in [(true, false), (false, true), (true, true)] {
            let keys = KeyState {
                is_granted,
                may_exist,
                is_identity: false,
            };
            assert_eq!(
                select_placement(Some(&known), &configured, keys, true),
                expected
            );
            let first = select_placement(None, &configured, keys, true);
            assert_eq!(first.machines.is_empty(), is_granted);
        }
        let select_between_rounds = |can_restore| {
            select_placement(Some(&known), &configured, KeyState::default(), can_restore)
        };
        assert_eq!(select_between_rounds(true), configured);
        assert_eq!(select_between_rounds(false), expected);
    }

    #[test]
    fn blocking_minority_stays_when_all_firms_wait_to_move() {
        let count_movers = |restoring_count| {
            let get_state = |peer| match peer <= restoring_count {
                true => (NodeId(peer), MoveState::Restoring),
                false => (NodeId(peer), MoveState::Waiting),
            };
            let list_peers = |node| (1..=21).filter(move |peer| *peer != node).map(get_state);
            let waiting = restoring_count + 1..=21;
            waiting
                .filter(|node| count_remaining(NodeId(*node), list_peers(*node)) >= 8)
                .count()
        };
        assert_eq!([0, 7, 13].map(count_movers), [13, 6, 0]);
    }

    #[test]
    fn shards_that_sign_with_the_identity_stay_on_the_coordinator() {
        let known = create_placement(&[(8, "a")]);
        let keys = KeyState {
            is_granted: false,
            may_exist: true,
            is_identity: true,
        };
        for configured in [known.clone(), Placement::default()] {
            let selected = select_placement(Some(&known), &configured, keys, true);
            let mut shards = (0..Manifest::MAX_SHARDS).map(ShardIndex);
            assert!(shards.all(|shard| selected.get_machine(shard).is_none()));
        }
    }
}
