//! What the harness asks of the machine that it runs on.

use std::num::NonZeroU64;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// The unit of `/proc/stat`, which Linux fixes whatever its real tick is.
const TICKS_PER_SECOND: f64 = 100.0;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct CpuTime {
    /// Everything on the machine, so the mounts and any local servers too.
    pub(crate) machine_seconds: f64,
    /// What the host of a virtual machine has given to others, while this one had work.
    pub(crate) stolen_seconds: f64,
    /// Idleness while a thread waited for a disk.
    pub(crate) disk_wait_seconds: f64,
    /// This process, with the kernel's work on its calls.
    pub(crate) generator_seconds: f64,
}

impl CpuTime {
    pub(super) fn now() -> Result<Self> {
        let text = fs_err::read_to_string("/proc/stat")?;
        let ticks: Vec<f64> = text.split_whitespace().skip(1).map_while(|word| word.parse().ok()).collect();
        let [_user, _nice, _system, idle, waiting, _interrupts, _soft_interrupts, stolen] =
            *ticks.first_chunk().context("/proc/stat has an unknown form")?;
        let cores = text.lines().skip(1).take_while(|line| line.starts_with("cpu")).count() as f64;
        // The kernel times idleness exactly but only samples work, and so misses much of a load made of
        // short wake-ups. Hence work is taken to be whatever is not idleness.
        Ok(Self {
            machine_seconds: cores * seconds(ClockId::Monotonic)
                - (idle + waiting + stolen) / TICKS_PER_SECOND,
            stolen_seconds: stolen / TICKS_PER_SECOND,
            disk_wait_seconds: waiting / TICKS_PER_SECOND,
            generator_seconds: seconds(ClockId::ProcessCPUTime),
        })
    }

    pub(super) fn combined(self, other: Self, combine: fn(f64, f64) -> f64) -> Self {
        Self {
            machine_seconds: combine(self.machine_seconds, other.machine_seconds),
            stolen_seconds: combine(self.stolen_seconds, other.stolen_seconds),
            disk_wait_seconds: combine(self.disk_wait_seconds, other.disk_wait_seconds),
            generator_seconds: combine(self.generator_seconds, other.generator_seconds),
        }
    }
}

fn seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// 600 clients keep thousands of files open. If this is refused, the open that fails will say so.
pub fn allow_many_open_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// By default Linux may oversleep by 50 µs, which an open loop would charge to the file system.
pub(super) fn wake_this_thread_on_time() {
    let _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(1_000));
}
