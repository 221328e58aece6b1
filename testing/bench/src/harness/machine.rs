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
            generator_seconds: seconds(ClockId::ProcessCPUTime),
        })
    }

    pub(super) fn since(self, earlier: Self) -> Self {
        Self {
            machine_seconds: self.machine_seconds - earlier.machine_seconds,
            generator_seconds: self.generator_seconds - earlier.generator_seconds,
        }
    }
}

fn seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// 600 clients keep thousands of files open. If this is refused, the open that fails will say so.
pub(super) fn allow_many_open_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// By default Linux may oversleep by 50 µs, which an open loop would charge to the file system.
pub(super) fn wake_this_thread_on_time() {
    let _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(1_000));
}
