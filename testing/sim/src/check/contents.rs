//! A model of a file's bytes that is cheap to copy and compare.

use std::ops::Range;

use crate::ink::Ink;

/// This many equal random bytes are no coincidence.
const TELLING_BYTES: u64 = 8;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Contents {
    pub(super) size: u64,
    /// Where each stretch of ink lies, in order. All else is zeros.
    stretches: Vec<(u64, Ink)>,
}

impl Contents {
    pub(super) fn write(&mut self, offset: u64, ink: Ink) {
        self.punch(offset..offset + ink.length);
        let index = self.stretches.partition_point(|(start, _)| *start < offset);
        self.stretches.insert(index, (offset, ink));
        self.size = self.size.max(offset + ink.length);
    }

    pub(super) fn truncate(&mut self, size: u64) {
        self.punch(size..u64::MAX);
        self.size = size;
    }

    pub(super) fn punch(&mut self, bytes: Range<u64>) {
        self.stretches = self.within(0..bytes.start).chain(self.within(bytes.end..u64::MAX)).collect();
    }

    /// Whether reading `bytes` would give `seen`.
    pub(super) fn gives(&self, bytes: &Range<u64>, seen: &[u8]) -> bool {
        if seen.len() as u64 != bytes.end.min(self.size).saturating_sub(bytes.start) {
            return false;
        }
        let mut expected = vec![0; seen.len()];
        for (start, ink) in self.within(bytes.clone()) {
            expected[(start - bytes.start) as usize..][..ink.length as usize].copy_from_slice(ink.as_slice());
        }
        expected == seen
    }

    /// Whether `seen`, which was read at `offset`, shows some of what lies in `bytes` now.
    pub(super) fn shows_in(&self, bytes: &Range<u64>, offset: u64, seen: &[u8]) -> bool {
        let shared = bytes.start.max(offset)..bytes.end.min(offset + seen.len() as u64);
        self.within(shared).filter(|(_, ink)| ink.length >= TELLING_BYTES).any(|(start, ink)| {
            [0, ink.length - TELLING_BYTES].into_iter().any(|skip| {
                seen[(start + skip - offset) as usize..].starts_with(ink.part(skip, TELLING_BYTES).as_slice())
            })
        })
    }

    fn within(&self, bytes: Range<u64>) -> impl Iterator<Item = (u64, Ink)> {
        self.stretches.iter().filter_map(move |&(offset, ink)| {
            let (start, end) = (offset.max(bytes.start), (offset + ink.length).min(bytes.end));
            (start < end).then(|| (start, ink.part(start - offset, end - start)))
        })
    }
}
