//! One node process, and the thread that applies faults to it in order.
//!
//! The process has the parent-death signal SIGKILL, which also ends a paused process. Linux sends
//! that signal when the spawning *thread* exits, so the thread outlives the process.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tally_node::NodeConfig;

use super::damage::{corrupt_files, tear_files};
use super::directories::{copy_directory, empty_directory};
use crate::deployment::{NODE_CONFIG_FILE_NAME, get_key_file_name};
use crate::lock_mutex;
use crate::workload::NodeAction;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

/// Replaces this process with `program`, which is killed when the process `parent_id` exits.
///
/// Every node starts through `tally testnet exec`, which calls this. The alternative, a `pre_exec`
/// hook, needs `unsafe`.
pub fn execute_as_child(parent_id: u32, program: &Path, arguments: &[OsString]) -> anyhow::Error {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::set_parent_process_death_signal(Some(Signal::KILL)) {
        return error.into();
    }
    if std::os::unix::process::parent_id() != parent_id {
        return anyhow::anyhow!("the parent process {parent_id} has exited");
    }
    let error = Command::new(program).args(arguments).exec();
    anyhow::Error::from(error).context(format!("cannot run {}", program.display()))
}

/// What one process of a node used, across restarts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeUsage {
    /// The node's number, such as `3`, or `3.2` for a further process.
    pub name: String,
    /// The sum of user and system time.
    pub cpu_seconds: f64,
    /// The highest resident set size.
    pub peak_rss_bytes: u64,
    /// Why the node stopped without being killed, or why a fault could not be applied.
    pub failure: Option<String>,
}

/// How to start one node.
pub(super) struct ProcessOptions {
    pub(super) name: String,
    /// The `tally` program that runs `testnet exec`.
    pub(super) launcher: PathBuf,
    pub(super) program: PathBuf,
    pub(super) directory: PathBuf,
    pub(super) log_path: PathBuf,
    /// The libfaketime to preload, if the node's clock can be offset.
    pub(super) faketime_library: Option<PathBuf>,
}

/// A handle to a node. Dropping it kills the process and waits for it.
pub(super) struct NodeProcess {
    actions: Option<mpsc::Sender<NodeAction>>,
    thread: Option<JoinHandle<()>>,
    usage: Arc<Mutex<NodeUsage>>,
}

impl NodeProcess {
    pub(super) fn start(options: ProcessOptions) -> Result<Self> {
        let config = NodeConfig::load(&options.directory.join(NODE_CONFIG_FILE_NAME))?;
        let usage = Arc::new(Mutex::new(NodeUsage {
            name: options.name.clone(),
            ..NodeUsage::default()
        }));
        let (actions, receiver) = mpsc::channel();
        actions.send(NodeAction::Clock(0))?;
        actions.send(NodeAction::Restart)?;
        let supervisor = Supervisor {
            options,
            config,
            child: None,
            is_paused: false,
            earlier_cpu_seconds: 0.0,
            usage: Arc::clone(&usage),
        };
        let thread = std::thread::Builder::new().spawn(move || supervisor.run(&receiver))?;
        Ok(Self {
            actions: Some(actions),
            thread: Some(thread),
            usage,
        })
    }

    /// Queues `action`, so that a slow copy delays no other node's faults.
    pub(super) fn send_action(&self, action: NodeAction) {
        if let Some(actions) = &self.actions {
            let _ = actions.send(action);
        }
    }

    pub(super) fn get_usage(&self) -> NodeUsage {
        lock_mutex(&self.usage).clone()
    }

    /// Kills the process without waiting for it.
    pub(super) fn request_stop(&mut self) {
        self.actions = None;
    }

    pub(super) fn wait_for_exit(&mut self) {
        self.request_stop();
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.wait_for_exit();
    }
}

struct Supervisor {
    options: ProcessOptions,
    config: NodeConfig,
    child: Option<Child>,
    is_paused: bool,
    earlier_cpu_seconds: f64,
    usage: Arc<Mutex<NodeUsage>>,
}

impl Supervisor {
    fn run(mut self, actions: &mpsc::Receiver<NodeAction>) {
        loop {
            let action = actions.recv_timeout(SAMPLE_INTERVAL);
            self.sample_usage();
            let exit_result = self.check_for_exit();
            let action_result = match action {
                Ok(action) => self
                    .apply_action(action)
                    .context(format!("{action} failed")),
                Err(RecvTimeoutError::Timeout) => Ok(()),
                Err(RecvTimeoutError::Disconnected) => self.kill_child(),
            };
            if let Err(error) = exit_result.and(action_result) {
                lock_mutex(&self.usage)
                    .failure
                    .get_or_insert(format!("{error:#}"));
            }
            if action == Err(RecvTimeoutError::Disconnected) {
                return;
            }
        }
    }

    fn apply_action(&mut self, action: NodeAction) -> Result<()> {
        let (data, keys) = (&self.config.data_directory, &self.config.key_directory);
        let snapshot = self.options.directory.join("snapshot");
        match action {
            NodeAction::Kill => self.kill_child()?,
            NodeAction::Restart => {
                self.kill_child()?;
                self.child = Some(self.spawn_child()?);
            }
            NodeAction::Pause | NodeAction::Resume => {
                self.is_paused = action == NodeAction::Pause;
                self.set_stopped(self.is_paused)?;
            }
            NodeAction::Snapshot => {
                // A stopped process leaves what a crash would: a consistent copy.
                self.set_stopped(true)?;
                let result = copy_directory(data, &snapshot.join("data"))
                    .and_then(|()| copy_directory(keys, &snapshot.join("keys")));
                self.set_stopped(self.is_paused)?;
                result?;
            }
            NodeAction::Rollback => copy_directory(&snapshot.join("data"), data)?,
            NodeAction::RollbackKeys => copy_directory(&snapshot.join("keys"), keys)?,
            NodeAction::Wipe => empty_directory(data, None)?,
            NodeAction::Corrupt => corrupt_files(data)?,
            NodeAction::Tear => tear_files(data).and_then(|()| tear_files(keys))?,
            NodeAction::WipeKeys => empty_directory(keys, Some(get_key_file_name(&self.config)))?,
            NodeAction::Clock(offset_ms) if self.options.faketime_library.is_some() => {
                let temporary_path = self.get_clock_path().with_extension("new");
                fs::write(&temporary_path, format!("{:+.3}\n", offset_ms as f64 / 1e3))?;
                fs::rename(temporary_path, self.get_clock_path())?;
            }
            NodeAction::Clock(_) | NodeAction::Slow(_) => {}
        }
        Ok(())
    }

    fn get_clock_path(&self) -> PathBuf {
        self.options.directory.join("clock-offset")
    }

    fn spawn_child(&self) -> Result<Child> {
        let options = &self.options;
        let log = File::options()
            .create(true)
            .append(true)
            .open(&options.log_path)?;
        let mut command = Command::new(&options.launcher);
        command
            .args(["testnet", "exec", &std::process::id().to_string()])
            .arg(&options.program);
        command
            .args(["--", "node", "--config"])
            .arg(options.directory.join(NODE_CONFIG_FILE_NAME));
        command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        // In its own process group, the node does not get the terminal's Ctrl-C.
        command.process_group(0);
        if let Some(library) = &options.faketime_library {
            command
                .env("LD_PRELOAD", library)
                .env("FAKETIME_TIMESTAMP_FILE", self.get_clock_path());
            command.envs(FAKETIME_ENVIRONMENT);
        }
        command
            .spawn()
            .with_context(|| format!("cannot run {}", options.launcher.display()))
    }

    fn set_stopped(&self, is_stopped: bool) -> Result<()> {
        if let Some(child) = &self.child {
            let signal = if is_stopped {
                Signal::STOP
            } else {
                Signal::CONT
            };
            kill_process(Pid::from_child(child), signal)?;
        }
        Ok(())
    }

    fn kill_child(&mut self) -> Result<()> {
        if let Some(mut child) = self.take_child() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    fn take_child(&mut self) -> Option<Child> {
        self.earlier_cpu_seconds = lock_mutex(&self.usage).cpu_seconds;
        self.is_paused = false;
        self.child.take()
    }

    fn check_for_exit(&mut self) -> Result<()> {
        let Some(status) = self
            .child
            .as_mut()
            .map(Child::try_wait)
            .transpose()?
            .flatten()
        else {
            return Ok(());
        };
        self.take_child();
        let log = fs::read(&self.options.log_path).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let last_line = log.lines().next_back().unwrap_or_default();
        bail!(
            "it stopped ({status}); {} ends with: {last_line}",
            self.options.log_path.display()
        )
    }

    /// Reads `/proc`. It runs before every action, so a kill loses nothing.
    fn sample_usage(&self) {
        let Some(child) = &self.child else { return };
        let read_file = |name| fs::read_to_string(format!("/proc/{}/{name}", child.id())).ok();
        let mut usage = lock_mutex(&self.usage);
        if let Some(tick_count) = read_file("stat").as_deref().and_then(parse_cpu_ticks) {
            let seconds = tick_count as f64 / rustix::param::clock_ticks_per_second() as f64;
            usage.cpu_seconds = self.earlier_cpu_seconds + seconds;
        }
        if let Some(size) = read_file("status").as_deref().and_then(parse_peak_rss) {
            usage.peak_rss_bytes = usage.peak_rss_bytes.max(size);
        }
    }
}

/// Only the wall clock is offset, and the offset is read again every second.
const FAKETIME_ENVIRONMENT: [(&str, &str); 4] = [
    ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
    ("FAKETIME_CACHE_DURATION", "1"),
    ("FAKETIME_DISABLE_SHM", "1"),
    ("NO_FAKE_STAT", "1"),
];

/// Adds fields 14 and 15 of `/proc/PID/stat`. Field 2, the name, can contain any character.
fn parse_cpu_ticks(stat: &str) -> Option<u64> {
    let fields = stat.rsplit_once(')')?.1.split_whitespace();
    fields
        .skip(11)
        .take(2)
        .map(|field| field.parse::<u64>().ok())
        .sum()
}

fn parse_peak_rss(status: &str) -> Option<u64> {
    let value = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usage_is_parsed_from_proc_files() {
        let stat = "7 (a) b) S 1 7 7 0 -1 4194304 90 0 0 0 120 34 5 6 20 0 1";
        assert_eq!(parse_cpu_ticks(stat), Some(154));
        assert_eq!(
            parse_peak_rss("VmPeak:\t 9 kB\nVmHWM:\t    2048 kB\n"),
            Some(2 << 20)
        );
    }
}
