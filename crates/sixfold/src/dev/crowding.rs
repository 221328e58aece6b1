//! Shares the cores out among a dev cluster's nodes, when there are more mounts than cores.
//!
//! Left to itself, the scheduler lets such a cluster's queues grow while cores stand idle. So each mount is kept
//! on one core and each server on a few, and a node that wakes does not interrupt whatever is running.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// One each for the lane, the server and its combiner.
const SERVER_CORES: usize = 3;

/// The cores that we may use, which are too few for each mount to have one.
pub(super) struct Crowding(Vec<usize>);

impl Crowding {
    pub(super) fn of(mounts: usize) -> Option<Self> {
        let allowed = sched_getaffinity(None).ok()?;
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        (mounts > cores.len()).then_some(Self(cores))
    }

    pub(super) fn place_server(&self, index: usize, servers: usize, command: &mut Command) {
        confine(command, self.cores(index * self.0.len() / servers, SERVER_CORES));
    }

    pub(super) fn place_mount(&self, index: usize, command: &mut Command) {
        // The servers, on which all the mounts wait, must go first.
        confine(command.arg("--nice=0"), self.cores(index, 1));
    }

    fn cores(&self, first: usize, count: usize) -> CpuSet {
        let mut set = CpuSet::new();
        self.0.iter().cycle().skip(first).take(count).for_each(|&core| set.set(core));
        set
    }
}

/// A node that is refused either wish is only slower.
fn confine(command: &mut Command, cores: CpuSet) {
    let settle = move || -> io::Result<()> {
        _ = sched_setaffinity(None, &cores);
        // SAFETY: the kernel only reads the parameter.
        unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &libc::sched_param { sched_priority: 0 }) };
        Ok(())
    };
    // SAFETY: it makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(settle) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_get_only_cores_that_we_may_use() {
        let cores = Crowding(vec![2, 3, 6, 7]).cores(7, 2);
        assert!((0..16).filter(|&core| cores.is_set(core)).eq([2, 7]));
    }
}
