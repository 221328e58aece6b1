//! The bytes that the workloads write.
//!
//! Every write takes its own stretch of one long random string. So a write costs no memory, a file
//! can be modelled as a few offsets, and bytes that turn up anywhere say which write they came from.

use std::sync::LazyLock;

use bytes::Bytes;

/// More than any one run writes.
const WELL_BYTES: usize = 32 << 20;

static WELL: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut well = vec![0; WELL_BYTES];
    fastrand::Rng::with_seed(0).fill(&mut well);
    well
});

/// A stretch of the random string.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Ink {
    start: u64,
    pub(crate) length: u64,
}

impl Ink {
    /// The `length` bytes that come after this stretch.
    pub(crate) fn next(self, length: u64) -> Self {
        Self { start: self.start + self.length, length }
    }

    /// The `length` bytes that begin `skip` bytes into this stretch.
    pub(crate) fn part(self, skip: u64, length: u64) -> Self {
        Self { start: self.start + skip, length }
    }

    pub(crate) fn as_slice(self) -> &'static [u8] {
        &WELL[self.start as usize..][..self.length as usize]
    }

    pub(crate) fn to_bytes(self) -> Bytes {
        Bytes::from_static(self.as_slice())
    }
}
