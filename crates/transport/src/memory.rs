//! Fitting a server's limits to the memory that it has.

use std::fs;
use std::path::Path;

/// The limits are written for a server with this much memory. One credential that reaches them all takes about half.
const FULL_BYTES: u64 = 48 << 30;
/// Below this, smaller limits would get in the way of a few honest clients.
const LEAST_BYTES: u64 = 3 << 30;

/// The memory that a process may use.
#[derive(Clone, Copy, Debug)]
pub struct Memory(pub u64);

impl Memory {
    /// The machine's, or less if a control group of this process has a limit.
    pub fn of_this_process() -> Self {
        let machine = rustix::system::sysinfo();
        let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        let limits = groups.lines().filter_map(|line| limit_of_group(Path::new("/sys/fs/cgroup"), line));
        Self(limits.fold(machine.totalram as u64 * u64::from(machine.mem_unit), u64::min))
    }

    /// As much of a limit as there is memory for.
    pub fn scale(self, limit: usize) -> usize {
        (limit as u128 * u128::from(self.0.clamp(LEAST_BYTES, FULL_BYTES)) / u128::from(FULL_BYTES)) as usize
    }
}

/// The lowest limit of the group on one line of `/proc/self/cgroup`, and of the groups above it.
fn limit_of_group(top: &Path, line: &str) -> Option<u64> {
    let (top, file, group) = match line.split_once(':')?.1.split_once(":/")? {
        ("", group) => (top.into(), "memory.max", group),
        ("memory", group) => (top.join("memory"), "memory.limit_in_bytes", group),
        _ => return None,
    };
    let limit = |group: &Path| fs::read_to_string(top.join(group).join(file)).ok()?.trim().parse().ok();
    Path::new(group).ancestors().filter_map(limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_has_no_more_memory_than_those_above_it() {
        let top = std::env::temp_dir().join(format!("sixfold-groups-{:x}", crate::random()));
        for (group, limit) in [("slice", "4096\n"), ("slice/unit", "max\n"), ("other", "1\n")] {
            fs::create_dir_all(top.join(group)).unwrap();
            fs::write(top.join(group).join("memory.max"), limit).unwrap();
        }
        let limits = ["0::/slice/unit", "0::/", "3:cpu:/other"].map(|line| limit_of_group(&top, line));
        fs::remove_dir_all(top).unwrap();
        assert_eq!(limits, [Some(4096), None, None]);
    }
}
