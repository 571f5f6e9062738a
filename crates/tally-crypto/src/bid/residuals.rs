//! The residuals of a batch of weighted equations, and the search for those that do not hold.

use std::ops::Range;

use tally_kernel::{PointBatch, Points, PublicScalar, Terms};

/// Linear combinations of points, each of which should be the identity. All have the same number of
/// terms, and all use `shared_points`, which a sum therefore needs only once.
pub(super) struct Residuals<'a> {
    pub(super) shared_points: Points<'a>,
    /// Returns the coefficients of `shared_points` in the sum of a range of residuals.
    pub(super) sum_shared_scalars: &'a dyn Fn(Range<usize>) -> Vec<PublicScalar>,
    /// The other points of each residual, in two parts.
    pub(super) points: Vec<[Points<'a>; 2]>,
    /// The coefficient of each of `points`.
    pub(super) scalars: Vec<PublicScalar>,
}

impl Residuals<'_> {
    /// Returns one point: the sum of all residuals.
    pub(super) fn sum_all(&self) -> PointBatch {
        match self.points.len() {
            0 => self.shared_points.get_backend().create_identities(1),
            count => self.sum_ranges(std::slice::from_ref(&(0..count))),
        }
    }

    /// Like [`Self::sum_all`], but faster if the first part of every residual has short scalars.
    pub(super) fn sum_parts_separately(&self) -> PointBatch {
        let range = 0..self.points.len();
        let shared_sums = (self.sum_shared_scalars)(range.clone());
        let (first_parts, mut others): (Vec<_>, Vec<_>) =
            self.list_terms(range).map(<(_, _)>::from).unzip();
        others.push(Terms::new(self.shared_points.as_slice(), &shared_sums));
        let backend = self.shared_points.get_backend();
        let mut sum = backend.sum_products(&[first_parts]);
        sum.add_each(&backend.sum_products(&[others]));
        sum
    }

    /// Lists both parts of each residual in `range`.
    fn list_terms(&self, range: Range<usize>) -> impl Iterator<Item = [Terms<'_>; 2]> {
        range.map(|index| {
            let [first, second] = &self.points[index];
            let width = first.len() + second.len();
            let scalars = self.scalars[index * width..][..width].split_at(first.len());
            [
                Terms::new(first.as_slice(), scalars.0),
                Terms::new(second.as_slice(), scalars.1),
            ]
        })
    }

    /// Returns the ascending indices of the residuals that are not the identity, given their `total`.
    pub(super) fn find_invalid(&self, total: PointBatch) -> Vec<usize> {
        bisect_ranges(self.points.len(), total, |ranges| self.sum_ranges(ranges))
    }

    fn sum_ranges(&self, ranges: &[Range<usize>]) -> PointBatch {
        let shared_sums: Vec<_> = ranges
            .iter()
            .cloned()
            .map(self.sum_shared_scalars)
            .collect();
        let sums: Vec<_> = (ranges.iter().zip(&shared_sums))
            .map(|(range, shared_sums)| {
                let mut terms = vec![Terms::new(self.shared_points.as_slice(), shared_sums)];
                terms.extend(self.list_terms(range.clone()).flatten());
                terms
            })
            .collect();
        self.shared_points.get_backend().sum_products(&sums)
    }
}

/// Returns the ascending indices below `count` whose residual is not the identity.
///
/// Every failing range is halved. Only first halves are passed to `sum_ranges`, since a subtraction
/// gives the second, so it sums fewer than `count` ranges in all. It gets one whole level of the
/// tree in each call, which lets the kernel compute eight sums at once.
pub(super) fn bisect_ranges(
    count: usize,
    total: PointBatch,
    mut sum_ranges: impl FnMut(&[Range<usize>]) -> PointBatch,
) -> Vec<usize> {
    let mut invalid = Vec::new();
    let (mut ranges, mut sums) = (Vec::from_iter(std::iter::once(0..count)), total);
    loop {
        let identity_flags = sums.get_identity_flags();
        let (leaves, parents): (Vec<usize>, Vec<usize>) = (0..ranges.len())
            .filter(|&index| !identity_flags[index])
            .partition(|&index| ranges[index].len() == 1);
        invalid.extend(leaves.into_iter().map(|index| ranges[index].start));
        if parents.is_empty() {
            invalid.sort_unstable();
            return invalid;
        }
        let split_range = |&index: &usize| {
            let Range { start, end } = ranges[index];
            (start..start.midpoint(end), start.midpoint(end)..end)
        };
        let (first_halves, second_halves): (Vec<_>, Vec<_>) =
            parents.iter().map(split_range).unzip();
        let mut second_sums = sums.select(parents);
        sums = sum_ranges(&first_halves);
        second_sums.subtract_each(&sums);
        sums.append(&second_sums);
        ranges = [first_halves, second_halves].concat();
    }
}
