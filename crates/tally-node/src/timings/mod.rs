//! Records where this machine's time goes in each round, for `tally round report`, and logs each
//! change of the reason for a delay and each stall (`journal/round-report.md`).
//!
//! One thread samples the node's state, so the replica's thread only answers a status query.

mod log;
mod sampler;
mod span;
mod store;
mod sum;
mod threads;

use std::sync::Arc;
use std::thread::JoinHandle;

use anyhow::Result;
use crossbeam_channel::Sender;

pub(crate) use self::log::Stall;
use self::sampler::Sampler;
pub(crate) use self::store::TimingStore;
pub(crate) use self::sum::sum_machines;
use crate::api::Api;
use crate::host::Log;
use crate::workers::spawn_thread;

/// The sampling thread. Dropping it stores the last span.
pub(crate) struct Recorder(Option<(Sender<()>, JoinHandle<()>)>);

impl Recorder {
    pub fn start(api: Arc<Api>, control: Option<Arc<Log>>) -> Result<Self> {
        let ((stop, stopped), inbox) = (crossbeam_channel::bounded(0), api.inbox.clone());
        let thread = spawn_thread("timings", &inbox, move || {
            Sampler::new(api, control).run(&stopped);
            Ok(())
        })?;
        Ok(Self(Some((stop, thread))))
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            // The thread catches its own panics.
            let _ = thread.join();
        }
    }
}
