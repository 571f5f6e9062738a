//! The encrypted sum of a lane's bids (section 7).

use tally_kernel::{Backend, PointBatch, Points};

use super::{BidError, BidLayout, VerifiedBids};

/// The element-wise sum of ciphertexts, which encrypts the histogram of their steps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaneTotal {
    layout: BidLayout,
    points: PointBatch,
}

impl LaneTotal {
    /// Returns the total of no bids.
    pub fn new(layout: BidLayout) -> Self {
        Self::with_backend(layout, Backend::detect())
    }

    /// Like [`Self::new`], on `backend`. Adding a bid that another backend verified is slow.
    pub fn with_backend(layout: BidLayout, backend: Backend) -> Self {
        Self {
            layout,
            points: backend.create_identities(layout.element_count() + 1),
        }
    }

    /// Adds the bid at `index` of `bids`, without decompressing it again.
    ///
    /// # Panics
    /// If the verdict at `index` is an error, or the bid was verified for another element count.
    pub fn add_verified(&mut self, bids: &VerifiedBids, index: usize) {
        let ciphertext = bids
            .get_ciphertext(index)
            .expect("only a valid bid may be added");
        assert_eq!(
            ciphertext.len(),
            self.points.len(),
            "the bid has another layout"
        );
        self.points.add_each(&ciphertext);
    }

    /// Adds one ciphertext, or one or more concatenated bids that were verified earlier. No proof is
    /// checked. An error leaves the total unchanged.
    pub fn add_encoded(&mut self, bid: &[u8]) -> Result<(), BidError> {
        for ciphertext in self.parse_ciphertexts(bid)? {
            self.points.add_each(&ciphertext);
        }
        Ok(())
    }

    /// Reverses [`Self::add_encoded`] or [`Self::add_verified`] for the same bid.
    pub fn subtract_encoded(&mut self, bid: &[u8]) -> Result<(), BidError> {
        for ciphertext in self.parse_ciphertexts(bid)? {
            self.points.subtract_each(&ciphertext);
        }
        Ok(())
    }

    /// Encodes the total as a ciphertext of [`BidLayout::ciphertext_size`] bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.points.compress().into_flattened()
    }

    /// Borrows `R`, on which alone the total's decryption shares depend.
    pub fn get_base(&self) -> Points<'_> {
        self.points.slice(0..1)
    }

    /// Borrows `C_0, …, C_{m-1}`.
    pub fn get_elements(&self) -> Points<'_> {
        self.points.slice(1..self.points.len())
    }

    /// Encodes the total for this node's own disk, in twice the size of [`Self::to_bytes`] and a
    /// fraction of its time. Equal totals may have different encodings.
    pub fn to_cache_bytes(&self) -> Vec<u8> {
        self.points
            .export_coordinates()
            .into_flattened()
            .into_flattened()
    }

    /// Adds an output of [`Self::to_cache_bytes`], which must not come from another party. An error
    /// leaves the total unchanged.
    pub fn add_cache_bytes(&mut self, bytes: &[u8]) -> Result<(), BidError> {
        if bytes.len() != 2 * self.layout.ciphertext_size() {
            return Err(BidError::Malformed);
        }
        let points = self
            .points
            .get_backend()
            .import_coordinates(bytes.as_chunks().0.as_chunks().0);
        self.points.add_each(&points.ok_or(BidError::Malformed)?);
        Ok(())
    }

    fn parse_ciphertexts(&self, bids: &[u8]) -> Result<Vec<PointBatch>, BidError> {
        let (size, bid_size) = (self.layout.ciphertext_size(), self.layout.bid_size());
        if bids.is_empty() || (bids.len() != size && !bids.len().is_multiple_of(bid_size)) {
            return Err(BidError::Malformed);
        }
        let parse = |bid: &[u8]| {
            let points = (self.points.get_backend()).decompress(bid[..size].as_chunks().0);
            points.map_err(|_| BidError::Malformed)
        };
        bids.chunks(bid_size).map(parse).collect()
    }
}
