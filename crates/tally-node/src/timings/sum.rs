//! Merges the timings of a firm's machines, since one machine's traffic would give a count per shard.

use std::collections::BTreeMap;

use tally_protocol::api::timings::{Activity, Span};

fn add_scaled<K: Ord + Clone>(sum: &mut BTreeMap<K, u32>, times: &BTreeMap<K, u32>, factor: f64) {
    for (key, time_ms) in times {
        let total = sum.entry(key.clone()).or_default();
        *total = total.saturating_add(scale(*time_ms, factor));
    }
}

fn scale(value: u32, factor: f64) -> u32 {
    (f64::from(value) * factor).round() as u32
}

fn get_end(span: &Span) -> u64 {
    span.start.0.saturating_add(span.duration_ms.into())
}

/// Returns what `spans` have recorded during `period`. Its duration is the time that they cover.
fn cut_period(spans: &[Span], period: &Span) -> Span {
    let mut sum = Span::create_marker(period.start, period.step, period.deadline);
    let first = spans.partition_point(|span| get_end(span) <= period.start.0);
    for span in spans[first..]
        .iter()
        .take_while(|span| span.start.0 < get_end(period))
    {
        let overlap_ms = (get_end(span).min(get_end(period)))
            .saturating_sub(span.start.max(period.start).0) as u32;
        let [of_span, of_period] =
            [span, period].map(|span| f64::from(overlap_ms) / f64::from(span.duration_ms.max(1)));
        add_scaled(&mut sum.activity_ms, &span.activity_ms, of_span);
        add_scaled(&mut sum.wait_ms, &span.wait_ms, of_span);
        add_scaled(&mut sum.cpu_ms, &span.cpu_ms, of_span);
        for (total, value) in [
            (&mut sum.duration_ms, overlap_ms),
            (&mut sum.api_stalled_ms, scale(span.api_stalled_ms, of_span)),
            (&mut sum.sent_mbit_s, scale(span.sent_mbit_s, of_period)),
            (
                &mut sum.received_mbit_s,
                scale(span.received_mbit_s, of_period),
            ),
        ] {
            *total = total.saturating_add(value);
        }
        sum.cpu_capacity_milli = sum.cpu_capacity_milli.max(span.cpu_capacity_milli);
    }
    sum
}

fn get_busy_fraction(span: &Span) -> f64 {
    let waiting_ms = span.activity_ms.get(&Activity::Waiting).copied();
    1.0 - f64::from(waiting_ms.unwrap_or(0)) / f64::from(span.duration_ms)
}

/// Adds the processor times and rates of the further `machines` to the coordinator's `spans`, each of which
/// takes the activities of the machine that waited least. If a machine's record is missing, the sums would
/// reveal its part, so they are left out.
pub(crate) fn sum_machines(spans: &mut [Span], machines: &[Option<Vec<Span>>]) {
    for span in spans.iter_mut().filter(|span| span.duration_ms > 0) {
        for record in machines.iter().flatten() {
            let part = cut_period(record, span);
            add_scaled(&mut span.cpu_ms, &part.cpu_ms, 1.0);
            span.cpu_capacity_milli = span
                .cpu_capacity_milli
                .saturating_add(part.cpu_capacity_milli);
            span.sent_mbit_s = span.sent_mbit_s.saturating_add(part.sent_mbit_s);
            span.received_mbit_s = span.received_mbit_s.saturating_add(part.received_mbit_s);
            span.api_stalled_ms = span.api_stalled_ms.max(part.api_stalled_ms);
            // One paused machine does not make its firm absent.
            if part.duration_ms > span.duration_ms / 2
                && !part.activity_ms.contains_key(&Activity::Paused)
                && get_busy_fraction(&part) > get_busy_fraction(span)
            {
                let factor = f64::from(span.duration_ms) / f64::from(part.duration_ms);
                (span.activity_ms, span.wait_ms) = Default::default();
                add_scaled(&mut span.activity_ms, &part.activity_ms, factor);
                add_scaled(&mut span.wait_ms, &part.wait_ms, factor);
            }
        }
        if machines.iter().any(Option::is_none) {
            (span.cpu_ms, span.sent_mbit_s, span.received_mbit_s) = Default::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::Timestamp;
    use tally_protocol::api::timings::Step;

    use super::*;

    fn create_span(start_ms: u64, computing_ms: u32, rate: u32) -> Span {
        Span {
            duration_ms: 1000,
            activity_ms: [
                (Activity::Computing, computing_ms),
                (Activity::Waiting, 1000 - computing_ms),
            ]
            .into(),
            cpu_ms: [("worker".to_owned(), 2 * computing_ms)].into(),
            cpu_capacity_milli: 2000,
            sent_mbit_s: rate,
            received_mbit_s: 2 * rate,
            ..Span::create_marker(Timestamp(start_ms), Step::Closing, None)
        }
    }

    #[test]
    fn firm_has_the_sums_of_its_machines_and_the_activities_of_the_busiest() {
        let busy = vec![create_span(500, 800, 100), create_span(1500, 1000, 300)];
        let mut spans = [create_span(1000, 200, 10)];
        sum_machines(
            &mut spans,
            &[Some(busy), Some(vec![create_span(1000, 100, 1)])],
        );
        let expected = Span {
            cpu_ms: [("worker".to_owned(), 400 + 1800 + 200)].into(),
            cpu_capacity_milli: 6000,
            ..create_span(1000, 900, 10 + 200 + 1)
        };
        assert_eq!(spans, [expected]);
    }

    #[test]
    fn partial_sums_are_left_out() {
        let mut spans = [create_span(1000, 200, 10)];
        sum_machines(&mut spans, &[None]);
        let [span] = &spans;
        assert!(span.cpu_ms.is_empty() && span.sent_mbit_s + span.received_mbit_s == 0);
    }
}
