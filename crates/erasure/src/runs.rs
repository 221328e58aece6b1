//! Bytes for some of a file's stripes.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;

use crate::{FRAGMENT, STRIPE};

/// Whole stripes, as a program sees them.
pub type Stripes = Runs<STRIPE>;
/// One fragment from each of some stripes.
pub type Fragments = Runs<FRAGMENT>;

/// `UNIT` bytes for each of some stripes, kept as runs of neighbours so that bulk data stays whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Runs<const UNIT: usize>(BTreeMap<u64, Bytes>);

impl<const UNIT: usize> Runs<UNIT> {
    /// Takes runs that came from a peer or a disk, unless they are not [well formed](Self::is_well_formed).
    pub fn checked(runs: BTreeMap<u64, Bytes>) -> Option<Self> {
        Some(Self(runs)).filter(Self::is_well_formed)
    }

    /// The runs as [`checked`](Self::checked) takes them.
    pub fn by_first_stripe(&self) -> &BTreeMap<u64, Bytes> {
        &self.0
    }

    /// Sets the stripes from `first` on. `bytes` must be whole units.
    pub fn insert(&mut self, first: u64, bytes: Bytes) {
        assert!(bytes.len().is_multiple_of(UNIT));
        if !bytes.is_empty() {
            self.remove(Self::span(first, &bytes));
            self.0.insert(first, bytes);
        }
    }

    /// Forgets `stripes`, cutting the runs at its edges.
    pub fn remove(&mut self, stripes: Range<u64>) {
        if stripes.is_empty() {
            return;
        }
        while let Some((&first, bytes)) = self.0.range_mut(..stripes.end).next_back()
            && let span = Self::span(first, bytes)
            && span.end > stripes.start
        {
            let offset = |stripe: u64| (stripe - first) as usize * UNIT;
            let after = (span.end > stripes.end).then(|| bytes.slice(offset(stripes.end)..));
            if first < stripes.start {
                bytes.truncate(offset(stripes.start));
            } else {
                self.0.remove(&first);
            }
            self.0.extend(after.map(|after| (stripes.end, after)));
        }
    }

    /// One stripe's bytes.
    pub fn get(&self, stripe: u64) -> Option<&[u8]> {
        let (first, bytes) = self.0.range(..=stripe).next_back()?;
        bytes.chunks_exact(UNIT).nth(usize::try_from(stripe - first).ok()?)
    }

    /// The parts of runs that lie within `stripes`, in order, each with its first stripe.
    pub fn within(&self, stripes: Range<u64>) -> impl Iterator<Item = (u64, Bytes)> {
        let from = self.0.range(..=stripes.start).next_back().map_or(stripes.start, |(&first, _)| first);
        self.0.range(from..stripes.end.max(from)).filter_map(move |(&first, bytes)| {
            let span = Self::span(first, bytes);
            let (start, end) = (span.start.max(stripes.start), span.end.min(stripes.end));
            let offset = |stripe: u64| (stripe - first) as usize * UNIT;
            (start < end).then(|| (start, bytes.slice(offset(start)..offset(end))))
        })
    }

    /// Every run, in order, with its first stripe.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &Bytes)> {
        self.0.iter().map(|(&first, bytes)| (first, bytes))
    }

    /// The stripes that each run covers.
    pub fn spans(&self) -> impl Iterator<Item = Range<u64>> {
        self.iter().map(|(first, bytes)| Self::span(first, bytes))
    }

    /// How many stripes have bytes.
    pub fn count(&self) -> usize {
        self.0.values().map(|bytes| bytes.len() / UNIT).sum()
    }

    /// Whether no stripe has bytes.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether runs that came from a peer or a disk are whole units, apart, and within the largest file.
    pub fn is_well_formed(&self) -> bool {
        let whole = |(first, bytes): (u64, &Bytes)| {
            first <= u64::MAX / STRIPE as u64 && !bytes.is_empty() && bytes.len().is_multiple_of(UNIT)
        };
        self.iter().all(whole) && self.spans().zip(self.spans().skip(1)).all(|(a, b)| a.end <= b.start)
    }

    fn span(first: u64, bytes: &Bytes) -> Range<u64> {
        first..first + (bytes.len() / UNIT) as u64
    }
}

impl<const UNIT: usize> IntoIterator for Runs<UNIT> {
    type Item = (u64, Bytes);
    type IntoIter = std::collections::btree_map::IntoIter<u64, Bytes>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<const UNIT: usize> FromIterator<(u64, Bytes)> for Runs<UNIT> {
    fn from_iter<I: IntoIterator<Item = (u64, Bytes)>>(runs: I) -> Self {
        let mut all = Self::default();
        runs.into_iter().for_each(|(first, bytes)| all.insert(first, bytes));
        all
    }
}

/// The stripes that `bytes` of a file touch.
pub fn stripes_of(bytes: Range<u64>) -> Range<u64> {
    let first = bytes.start / STRIPE as u64;
    first..if bytes.is_empty() { first } else { bytes.end.div_ceil(STRIPE as u64) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_runs_cut_earlier_ones() {
        let mut runs: Runs<1> = [(0, "aaaaaa"), (2, "bb"), (5, "ccc"), (10, "d")]
            .into_iter()
            .map(|(first, text)| (first, Bytes::from(text)))
            .collect();
        runs.remove(6..7);
        let shown: Vec<u8> = (0..12).map(|stripe| runs.get(stripe).map_or(b'.', |unit| unit[0])).collect();
        assert_eq!(shown, b"aabbac.c..d.");
        assert_eq!(runs.within(1..3).collect::<Vec<_>>(), [(1, Bytes::from("a")), (2, Bytes::from("b"))]);
        assert!(runs.is_well_formed());
    }
}
