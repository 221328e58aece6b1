//! How much memory a mount's cache gets: a share of the machine's, for as long as programs do not need that.

use std::fs;
use std::time::Duration;

use sixfold_cluster::Connection;
use sixfold_transport::Memory;

use crate::allocator;

/// How often the cache is fitted to the memory that is left.
pub(crate) const FIT_EVERY: Duration = Duration::from_secs(1);
/// The usual share is this fraction of the memory.
const SHARE_DIVISOR: u64 = 16;
const USUAL_BYTES_MIN: u64 = 64 << 20;
const USUAL_BYTES_MAX: u64 = 8 << 30;
/// The cache shrinks until this fraction of the machine's memory is available.
const RESERVE_DIVISOR: u64 = 10;
/// With less, one stream's reading ahead would not fit.
const SQUEEZED_BYTES: u64 = 32 << 20;

/// The cache of each of so many mounts on this machine, unless they are told otherwise.
pub(crate) fn usual_bytes(mounts: usize) -> usize {
    let share = Memory::of_this_process().0 / SHARE_DIVISOR / mounts.max(1) as u64;
    share.clamp(USUAL_BYTES_MIN, USUAL_BYTES_MAX) as usize
}

/// Lets the cache have as much of its `setting` as the machine can spare.
pub(crate) fn fit(connection: &Connection, setting: usize) {
    let client = connection.client().clone();
    let (cached, before) = (client.cached_bytes() as u64, client.cache_limit());
    if cached < SQUEEZED_BYTES / 2 {
        return;
    }
    let memory = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let limit = spared_bytes(&memory, cached).map_or(setting, |spared| setting.min(spared as usize));
    if limit != before {
        connection.block_on(async move {
            client.limit_cache(limit);
            client.sleep(Duration::ZERO).await;
        });
    }
    if limit < before && cached > limit as u64 {
        allocator::return_free_pages();
    }
}

/// How large a cache may be that now takes `cached` bytes, by the kernel's account of the `memory`.
fn spared_bytes(memory: &str, cached: u64) -> Option<u64> {
    let bytes = |name| {
        let line = memory.lines().find_map(|line| line.strip_prefix(name))?;
        Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
    };
    let reserve = bytes("MemTotal:")? / RESERVE_DIVISOR;
    Some((cached + bytes("MemAvailable:")?).saturating_sub(reserve).max(SQUEEZED_BYTES))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_gives_back_what_the_reserve_lacks() {
        let spared = |available: u64| {
            let memory = format!(
                "MemTotal:  {} kB\nMemFree:  1 kB\nMemAvailable:  {} kB\n",
                10_000 << 10,
                available << 10
            );
            spared_bytes(&memory, 500 << 20).map(|bytes| bytes >> 20)
        };
        assert_eq!([3000, 800, 0].map(spared), [Some(2500), Some(300), Some(32)]);
        assert_eq!(spared_bytes("", 0), None);
    }
}
