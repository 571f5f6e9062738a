//! Which rows of separate clients had time to arrive, whatever the nodes' queues then did.

use std::collections::HashMap;

use tally_protocol::CarrierIndex;

use crate::run::UplinkRange;
use crate::workload::BidRow;

/// A row is timely if its upload can end this long before the close.
const TIMELY_MARGIN_MS: f64 = 1_000.0;

/// The upload of the rows of one carrier and send time, at the full rate of the carrier's uplink.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Upload {
    pub(crate) duration_ms: f64,
    /// Its earliest end, after the carrier's earlier uploads.
    pub(crate) end_ms: f64,
}

impl Upload {
    pub(crate) fn is_timely(self) -> bool {
        self.end_ms <= -TIMELY_MARGIN_MS
    }
}

/// The upload of each row of a workload.
pub(crate) struct UploadSchedule(HashMap<(i64, CarrierIndex), Upload>);

impl UploadSchedule {
    /// Without `uplink`, an upload takes no time.
    pub(crate) fn new(rows: &[BidRow], bid_size: usize, uplink: Option<UplinkRange>) -> Self {
        let mut groups: Vec<_> = rows
            .iter()
            .map(|row| (row.send_at_ms, row.carrier))
            .collect();
        groups.sort_unstable();
        let mut end_times_ms = HashMap::new();
        let uploads = groups.chunk_by(PartialEq::eq).map(|group| {
            let (send_at_ms, carrier) = group[0];
            let rate = uplink.map_or(f64::INFINITY, |range| range.get_bytes_per_second(carrier));
            let duration_ms = 1e3 * (group.len() * bid_size) as f64 / rate;
            let end_ms = end_times_ms.entry(carrier).or_insert(f64::MIN);
            *end_ms = end_ms.max(send_at_ms as f64) + duration_ms;
            let end_ms = *end_ms;
            (
                group[0],
                Upload {
                    duration_ms,
                    end_ms,
                },
            )
        });
        Self(uploads.collect())
    }

    /// Panics if `row` is not of the workload.
    pub(crate) fn get_upload(&self, row: &BidRow) -> Upload {
        self.0[&(row.send_at_ms, row.carrier)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::read_bids;

    #[test]
    fn upload_waits_for_the_earlier_ones_of_its_carrier() {
        let text = "-3000,a,B,1,valid\n-3000,a,007,1,valid\n-2500,a,B,1,valid\n-2500,b,B,1,valid\n";
        let rows = read_bids(text).unwrap().rows;
        let schedule = UploadSchedule::new(&rows, 1_000, "8".parse().ok());
        let uploads = rows.iter().map(|row| schedule.get_upload(row));
        assert_eq!(
            Vec::from_iter(uploads.map(|upload| (upload.end_ms, upload.is_timely()))),
            [(-1e3, true), (-1e3, true), (0.0, false), (-1_500.0, true)]
        );
    }
}
