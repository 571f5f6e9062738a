//! Compares the published curves with sums of the plaintext prices.

use tally_protocol::{LaneResult, Manifest};

/// The lowest and highest possible totals of one lane. They are equal when every outcome is known.
#[derive(Clone, Debug)]
pub struct LaneBounds {
    min_count: u32,
    max_count: u32,
    min_histogram: Vec<u32>,
    max_histogram: Vec<u32>,
}

impl LaneBounds {
    /// Returns the bounds of a lane without bids.
    pub fn new(step_count: u16) -> Self {
        let histogram = vec![0; step_count.into()];
        Self {
            min_count: 0,
            max_count: 0,
            min_histogram: histogram.clone(),
            max_histogram: histogram,
        }
    }

    /// Returns the one possible total of a lane whose counted bids have `steps`.
    pub fn from_steps(step_count: u16, steps: impl IntoIterator<Item = Option<u16>>) -> Self {
        let mut bounds = Self::new(step_count);
        steps
            .into_iter()
            .for_each(|step| bounds.add_carrier(&[step], true));
        bounds
    }

    /// Adds a carrier whose counted bid has one of `steps`. Unless `is_certain`, it may have none.
    pub fn add_carrier(&mut self, steps: &[Option<u16>], is_certain: bool) {
        let indices = || {
            steps
                .iter()
                .map(|step| step.map_or(usize::MAX, usize::from))
        };
        let Some((lowest, highest)) = indices().min().zip(indices().max()) else {
            return;
        };
        self.max_count += 1;
        self.min_count += u32::from(is_certain);
        if let Some(count) = self.max_histogram.get_mut(lowest) {
            *count += 1;
        }
        if let Some(count) = self.min_histogram.get_mut(highest) {
            *count += u32::from(is_certain);
        }
    }

    /// Returns whether there is only one possible curve.
    pub fn is_exact(&self) -> bool {
        self.min_count == self.max_count && self.min_histogram == self.max_histogram
    }

    /// Returns how `result` differs from every possible result of a lane with `demand`. The audit
    /// checks that a proposal withdraws each lane whose result says so.
    pub fn find_difference(
        &self,
        manifest: &Manifest,
        demand: u32,
        result: &LaneResult,
    ) -> Option<String> {
        let describe = |name: &str, actual: u32, lowest: u32, highest: u32| match lowest == highest
        {
            _ if (lowest..=highest).contains(&actual) => None,
            true => Some(format!("{name} is {actual}; expected {lowest}")),
            false => Some(format!(
                "{name} is {actual}; expected {lowest} to {highest}"
            )),
        };
        let bid_count = result.bids.bid_count;
        let step_count = if bid_count < manifest.min_bids || result.is_withdrawn {
            0
        } else {
            manifest.step_count.into()
        };
        let difference =
            describe("bid_count", bid_count, self.min_count, self.max_count).or_else(|| {
                describe(
                    "step_count",
                    result.supply.len() as u32,
                    step_count,
                    step_count,
                )
            });
        if difference.is_some() {
            return difference;
        }
        let (mut lowest, mut highest) = (0, 0);
        for (step, supply) in result.supply.iter().enumerate() {
            lowest += self.min_histogram[step];
            highest += self.max_histogram[step];
            if let Some(difference) = describe("supply", *supply, lowest, highest) {
                return Some(format!("at step {step}, {difference}"));
            }
        }
        let actual = result.clearing_step.map(usize::from);
        let expected = result.supply.iter().position(|supply| *supply >= demand);
        (actual != expected).then(|| format!("clearing_step is {actual:?}; expected {expected:?}"))
    }
}
