//! Divides a span's time among activities.
//!
//! A fault takes all of its time. Of the rest, the scheduler's accounts give the part that was limited
//! by CPUs, and the samples divide what remains.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::api::timings::{Activity, Span};

use super::threads::CpuUsage;

/// The sampled times of the span that has not ended yet.
#[derive(Default)]
pub(super) struct Samples {
    activities: BTreeMap<Activity, Duration>,
    waits: BTreeMap<String, Duration>,
    pub api_stalled: Duration,
}

fn to_ms(seconds: f64) -> u32 {
    (seconds * 1000.0).round() as u32
}

fn collect_ms<K: Ord>(seconds: impl IntoIterator<Item = (K, f64)>) -> BTreeMap<K, u32> {
    let entries = seconds.into_iter().map(|(key, time)| (key, to_ms(time)));
    entries.filter(|(_, time_ms)| *time_ms > 0).collect()
}

/// Returns whether a sample of `activity` says nothing about the CPUs.
fn is_idle_sample(activity: Activity) -> bool {
    matches!(
        activity,
        Activity::Sending | Activity::Disk | Activity::Waiting
    )
}

/// Returns the fractions of `seconds` for which the process computed, and for which it waited for a CPU.
/// One saturated thread limits a node as much as saturated CPUs do.
fn get_cpu_fractions(usage: &CpuUsage, cpu_capacity: f64, seconds: f64) -> [f64; 2] {
    let times = || usage.threads.iter().map(|(_, times)| times);
    let total: Duration = times().map(|times| times.running).sum();
    let max_running = times().map(|times| times.running).max();
    let max_runnable = times().map(|times| times.running + times.queued).max();
    let get_fraction = |time: Option<Duration>| time.unwrap_or_default().as_secs_f64() / seconds;
    let computing = (get_fraction(Some(total)) / cpu_capacity).max(get_fraction(max_running));
    let runnable = get_fraction(max_runnable).max(computing) + usage.stolen_fraction;
    [computing.min(1.0), runnable.min(1.0) - computing.min(1.0)]
}

impl Samples {
    pub fn add_sample(&mut self, activity: Activity, wait_reason: &str, time: Duration) {
        *self.activities.entry(activity).or_default() += time;
        if activity == Activity::Waiting {
            *self.waits.entry(wait_reason.to_owned()).or_default() += time;
        }
    }

    pub fn get_duration(&self) -> Duration {
        self.activities.values().sum()
    }

    /// Returns `marker` with this span's measurements. `byte_counts` are those sent and received.
    pub fn create_span(
        self,
        marker: Span,
        usage: &CpuUsage,
        cpu_capacity: f64,
        byte_counts: [u64; 2],
    ) -> Span {
        let seconds = self.get_duration().as_secs_f64().max(f64::MIN_POSITIVE);
        let sum_seconds = |is_selected: fn(Activity) -> bool| -> f64 {
            let selected = self.activities.iter().filter(|entry| is_selected(*entry.0));
            selected.map(|(_, time)| time.as_secs_f64()).sum()
        };
        let running_seconds = sum_seconds(|activity| activity != Activity::Paused);
        let [computing, cpu_wait] =
            get_cpu_fractions(usage, cpu_capacity, running_seconds.max(1e-3));
        let (faultless_seconds, idle_fraction) =
            (sum_seconds(is_idle_sample), 1.0 - computing - cpu_wait);
        let scale = |time: &Duration| time.as_secs_f64() * idle_fraction;
        let sampled =
            (self.activities.iter()).map(|(&activity, time)| match is_idle_sample(activity) {
                true => (activity, scale(time)),
                false => (activity, time.as_secs_f64()),
            });
        let measured = [
            (Activity::Computing, computing * faultless_seconds),
            (Activity::CpuWait, cpu_wait * faultless_seconds),
        ];
        let mut cpu_seconds = BTreeMap::<_, f64>::new();
        for (name, times) in &usage.threads {
            *cpu_seconds.entry(name.clone()).or_default() += times.running.as_secs_f64();
        }
        let [sent_mbit_s, received_mbit_s] =
            byte_counts.map(|count| (count as f64 * 8e-6 / seconds) as u32);
        Span {
            duration_ms: to_ms(seconds),
            activity_ms: collect_ms(sampled.chain(measured)),
            wait_ms: collect_ms(
                self.waits
                    .iter()
                    .map(|(reason, time)| (reason.clone(), scale(time))),
            ),
            cpu_ms: collect_ms(cpu_seconds),
            cpu_capacity_milli: (cpu_capacity * 1000.0) as u32,
            sent_mbit_s,
            received_mbit_s,
            api_stalled_ms: to_ms(self.api_stalled.as_secs_f64()),
            ..marker
        }
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::Timestamp;
    use tally_protocol::api::timings::Step;

    use super::super::threads::ThreadTimes;
    use super::*;
    use Activity::*;

    /// Each thread has its milliseconds of running and of waiting for one of four CPUs.
    fn divide_time(
        samples_ms: &[(Activity, u64)],
        threads_ms: &[[u64; 2]],
    ) -> Vec<(Activity, u32)> {
        let mut samples = Samples::default();
        for (activity, time_ms) in samples_ms {
            samples.add_sample(*activity, "seals", Duration::from_millis(*time_ms));
        }
        let create_thread = |times_ms: &[u64; 2]| {
            let [running, queued] = times_ms.map(Duration::from_millis);
            ("worker".to_owned(), ThreadTimes { running, queued })
        };
        let usage = CpuUsage {
            threads: threads_ms.iter().map(create_thread).collect(),
            stolen_fraction: 0.0,
        };
        let marker = Span::create_marker(Timestamp(0), Step::Closing, None);
        let span = samples.create_span(marker, &usage, 4.0, [0, 0]);
        assert_eq!(span.activity_ms.values().sum::<u32>(), span.duration_ms);
        assert_eq!(span.wait_ms.get("seals"), span.activity_ms.get(&Waiting));
        span.activity_ms.into_iter().collect()
    }

    #[test]
    fn samples_divide_the_time_that_cpus_leave() {
        assert_eq!(
            divide_time(
                &[(Waiting, 600), (Disk, 200), (Sending, 200)],
                &[[250, 0]; 8]
            ),
            [
                (Computing, 500),
                (Sending, 100),
                (Disk, 100),
                (Waiting, 300)
            ]
        );
    }

    #[test]
    fn one_saturated_thread_is_computing() {
        assert_eq!(
            divide_time(&[(Waiting, 1000)], &[[1000, 0]]),
            [(Computing, 1000)]
        );
    }

    #[test]
    fn only_cpus_that_others_took_are_a_cpu_wait() {
        assert_eq!(
            divide_time(&[(Waiting, 1000)], &[[500, 500]; 8]),
            [(Computing, 1000)]
        );
        assert_eq!(
            divide_time(&[(Waiting, 1000)], &[[250, 750]; 4]),
            [(Computing, 250), (CpuWait, 750)]
        );
    }

    #[test]
    fn fault_keeps_its_whole_time() {
        assert_eq!(
            divide_time(
                &[(NoQuorum, 500), (Waiting, 500), (Paused, 3000)],
                &[[1000, 0]]
            ),
            [(Computing, 500), (NoQuorum, 500), (Paused, 3000)]
        );
    }
}
