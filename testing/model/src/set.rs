//! Sets of small numbers, one byte each, so that millions of states fit in memory.

use std::fmt;

use sixfold_protocol::SET_SIZE;

/// A set of numbers below 8.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Set(u8);

impl Set {
    /// Every choice of at least `size` servers.
    pub fn quorums(size: usize) -> impl Iterator<Item = Self> {
        (0..1 << SET_SIZE).map(Self).filter(move |set| set.count() >= size)
    }

    /// The set of one number.
    pub fn of(number: u8) -> Self {
        Self(1 << number)
    }

    /// All the numbers below `end`, which must itself be below 8.
    pub fn below(end: u8) -> Self {
        Self((1 << end) - 1)
    }

    /// Whether `number` is in the set.
    pub fn has(self, number: u8) -> bool {
        self.0 >> number & 1 == 1
    }

    /// The set with `number` added.
    pub fn with(self, number: u8) -> Self {
        Self(self.0 | 1 << number)
    }

    /// The numbers that are in either set.
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// The numbers that are not in `other`.
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// The numbers that pass a test.
    pub fn filter(self, keep: impl Fn(u8) -> bool) -> Self {
        self.iter().filter(|&number| keep(number)).collect()
    }

    /// How many numbers there are.
    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    /// The numbers, rising.
    pub fn iter(self) -> impl Iterator<Item = u8> {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            let lowest = (rest != 0).then_some(rest.trailing_zeros() as u8)?;
            rest &= rest - 1;
            Some(lowest)
        })
    }
}

impl FromIterator<u8> for Set {
    fn from_iter<I: IntoIterator<Item = u8>>(numbers: I) -> Self {
        numbers.into_iter().fold(Self::default(), Self::with)
    }
}

impl fmt::Debug for Set {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
