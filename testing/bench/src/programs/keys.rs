//! Uneven choices, as real programs make them.

use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Zipf;

use super::content::Salt;

/// A key below `count`, where key n is drawn in proportion to 1 / (n + 1).
pub(super) fn zipf(random: &mut SmallRng, count: usize) -> usize {
    let keys = Zipf::new(count as f64, 1.0).expect("there is at least one key");
    (random.sample(keys) as usize - 1).min(count - 1)
}

/// Like [`zipf`], but the popular keys are not neighbours.
pub(super) fn scattered(random: &mut SmallRng, count: usize) -> usize {
    const PRIME: usize = 1_000_003;
    zipf(random, count) * PRIME % count
}

/// A size for which every doubling is equally likely, so small ones are common and few are aligned.
pub(super) fn size(random: &mut SmallRng, sizes: std::ops::Range<usize>) -> usize {
    let (smallest, largest) = (sizes.start as f64, sizes.end as f64);
    (smallest * (largest / smallest).powf(random.random())) as usize
}

/// The same in every run, since the sizes of a few popular files decide much of the load.
pub(super) fn small_file_size(file: usize) -> usize {
    size(&mut Salt(file as u64).stream(), 200..32_000)
}
