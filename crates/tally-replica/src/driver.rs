//! Lets a host drive the control log and a shard's log through one code path.

use std::sync::Arc;
use std::time::Duration;

use tally_protocol::api::NodeStatus;
use tally_protocol::api::participation::Participation;
use tally_protocol::{
    CarrierIndex, NodeId, PublishedResult, RecordQuery, RoundId, ShardIndex, Timestamp,
    VerifiedRound,
};

use crate::context::Context;
use crate::log::Log;
use crate::{AcceptedItems, Action, ArchivePlan, Event, Now, Replica, ShardReplica};

/// The state machine of one log for one round. Each method calls that of the same name.
pub enum Driver {
    /// The coordinator, which also runs the shard of a round that has only one.
    Control(Box<Replica>),
    /// One of several shards.
    Shard(Box<ShardReplica>),
}

impl From<Replica> for Driver {
    fn from(replica: Replica) -> Self {
        Self::Control(replica.into())
    }
}

impl From<ShardReplica> for Driver {
    fn from(replica: ShardReplica) -> Self {
        Self::Shard(replica.into())
    }
}

/// Evaluates `$call` with `$replica` bound to the content of either variant.
macro_rules! dispatch {
    ($driver:expr, $replica:ident => $call:expr) => {
        match $driver {
            Self::Control($replica) => $call,
            Self::Shard($replica) => $call,
        }
    };
}

impl Driver {
    /// Returns the replica of the control log.
    pub fn as_control(&self) -> Option<&Replica> {
        match self {
            Self::Control(replica) => Some(replica),
            Self::Shard(_) => None,
        }
    }

    /// Like [`Self::as_control`].
    pub fn as_control_mut(&mut self) -> Option<&mut Replica> {
        match self {
            Self::Control(replica) => Some(replica),
            Self::Shard(_) => None,
        }
    }

    /// Returns the replica of a shard's log.
    pub fn as_shard(&self) -> Option<&ShardReplica> {
        match self {
            Self::Control(_) => None,
            Self::Shard(replica) => Some(replica),
        }
    }

    /// Like [`Self::as_shard`].
    pub fn as_shard_mut(&mut self) -> Option<&mut ShardReplica> {
        match self {
            Self::Control(_) => None,
            Self::Shard(replica) => Some(replica),
        }
    }

    fn context(&self) -> &Context {
        dispatch!(self, replica => &replica.context)
    }

    fn log(&self) -> &Log {
        dispatch!(self, replica => &replica.log)
    }

    /// This node.
    pub fn node(&self) -> NodeId {
        self.context().node
    }

    /// The round of this log.
    pub fn round(&self) -> RoundId {
        self.context().round
    }

    /// The shard, or `None` for the control log.
    pub fn shard_index(&self) -> Option<ShardIndex> {
        self.as_shard().map(ShardReplica::shard_index)
    }

    /// See [`Replica::handle_event`].
    pub fn handle_event(&mut self, now: Now, event: Event) {
        dispatch!(self, replica => replica.handle_event(now, event))
    }

    /// See [`Replica::poll_actions`].
    pub fn poll_actions(&mut self, now: Now) -> Vec<Action> {
        dispatch!(self, replica => replica.poll_actions(now))
    }

    /// See [`Replica::next_wakeup`].
    pub fn next_wakeup(&self) -> Duration {
        self.context().next_wakeup()
    }

    /// See [`Replica::get_status`] and [`ShardReplica::get_status`].
    pub fn get_status(&self) -> NodeStatus {
        dispatch!(self, replica => replica.get_status())
    }

    /// See [`Replica::get_round`] and [`ShardReplica::get_round`].
    pub fn get_round(&self) -> Option<Arc<VerifiedRound>> {
        match self {
            Self::Control(replica) => replica.get_round(),
            Self::Shard(replica) => Some(replica.get_round()),
        }
    }

    /// See [`Replica::get_result`].
    pub fn get_result(&self) -> Option<Arc<PublishedResult>> {
        dispatch!(self, replica => replica.get_result())
    }

    /// See [`Replica::get_archive_plan`].
    pub fn get_archive_plan(&self) -> Option<Arc<ArchivePlan>> {
        dispatch!(self, replica => replica.get_archive_plan())
    }

    /// See [`Replica::list_carrier_batches`].
    pub fn list_carrier_batches(
        &self,
        carrier: CarrierIndex,
        query: RecordQuery,
    ) -> Option<Vec<AcceptedItems>> {
        dispatch!(self, replica => replica.list_carrier_batches(carrier, query))
    }

    /// See [`Replica::count_participation`].
    pub fn count_participation(&self) -> Option<Participation> {
        dispatch!(self, replica => replica.count_participation())
    }

    /// See [`Replica::get_pending_close`].
    pub fn get_pending_close(&self) -> Option<Timestamp> {
        dispatch!(self, replica => replica.get_pending_close())
    }

    /// See [`Replica::get_quorum_round_trip`].
    pub fn get_quorum_round_trip(&self) -> Duration {
        self.log().peers.quorum_round_trip()
    }

    /// See [`Replica::get_max_round_trip`].
    pub fn get_max_round_trip(&self) -> Duration {
        self.log().peers.get_max_round_trip()
    }
}
