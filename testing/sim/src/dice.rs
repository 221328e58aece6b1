//! The kinds of random choice that the simulator keeps making.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;

pub(crate) trait Dice {
    fn one_in(&mut self, odds: u32) -> bool;

    /// One of `options`, which must not be empty.
    fn pick<T: Copy>(&mut self, options: &[T]) -> T;

    /// A number that is as likely to be of one order of magnitude as of another.
    fn scale(&mut self, range: Range<u64>) -> u64;

    fn micros(&mut self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.scale(range))
    }

    fn millis(&mut self, range: Range<u64>) -> Duration {
        self.micros(range.start * 1000..range.end * 1000)
    }
}

impl Dice for Rng {
    fn one_in(&mut self, odds: u32) -> bool {
        self.u32(..odds) == 0
    }

    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.usize(..options.len())]
    }

    // In whole numbers, since floating point could make a seed differ from machine to machine.
    fn scale(&mut self, range: Range<u64>) -> u64 {
        let low = range.start << self.u32(..=((range.end - 1) / range.start).ilog2());
        self.u64(low..range.end.min(2 * low))
    }
}
