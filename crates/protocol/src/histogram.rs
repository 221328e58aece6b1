//! How often numbers of each size have occurred, cheap enough to keep on any path.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Counts in buckets whose limits double. Times are counted in microseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// Bucket `i` counts the numbers up to `2^i` that no earlier one does. The last takes all the rest.
    pub buckets: [u64; 26],
    /// The numbers added up.
    pub sum: u64,
}

impl Histogram {
    /// Counts a number.
    pub fn add(&mut self, number: u64) {
        let bucket = (u64::BITS - number.saturating_sub(1).leading_zeros()) as usize;
        self.buckets[bucket.min(self.buckets.len() - 1)] += 1;
        self.sum = self.sum.wrapping_add(number);
    }

    /// Counts a time.
    pub fn add_time(&mut self, time: Duration) {
        self.add(time.as_micros() as u64);
    }

    /// Counts all that another has counted.
    pub fn merge(&mut self, other: &Self) {
        self.buckets.iter_mut().zip(other.buckets).for_each(|(own, more)| *own = own.wrapping_add(more));
        self.sum = self.sum.wrapping_add(other.sum);
    }

    /// How many numbers it has counted.
    pub fn count(&self) -> u64 {
        self.buckets.iter().copied().fold(0, u64::wrapping_add)
    }

    /// The number that this share of them do not exceed, to within a factor of two.
    pub fn quantile(&self, share: f64) -> Option<f64> {
        let mut rank = share * self.count() as f64;
        for (bucket, &count) in self.buckets.iter().enumerate().filter(|(_, count)| **count > 0) {
            if rank <= count as f64 {
                return Some((bucket as f64 - 1.0 + rank / count as f64).exp2());
            }
            rank -= count as f64;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_counted_under_the_least_limit_that_it_does_not_exceed() {
        let mut histogram = Histogram::default();
        assert_eq!(histogram.quantile(0.5), None);
        [0, 1, 2, 3, 4, 5, u64::MAX].into_iter().for_each(|number| histogram.add(number));
        assert_eq!((&histogram.buckets[..5], histogram.buckets[25]), (&[2, 1, 2, 1, 0][..], 1));
        assert!((2.0..=4.0).contains(&histogram.quantile(0.5).unwrap()));
    }
}
