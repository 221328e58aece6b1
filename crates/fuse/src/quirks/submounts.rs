//! Finds out whether anything is mounted on the volume's files or directories, in any mount namespace that `/proc` shows.
//!
//! No request tells of such a mount. This search reads an entry for every process, so it is kept for rare races.

use std::collections::HashSet;
use std::fs;

use crate::mount_point::Device;

pub(super) fn exist_on((major, minor): Device) -> bool {
    let (device, mut namespaces) = (format!("{major}:{minor}"), HashSet::new());
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten().map(|entry| entry.path());
    // Only root is shown the namespaces of other users' processes, but anybody may read their mounts.
    processes
        .filter(|process| fs::read_link(process.join("ns/mnt")).map_or(true, |it| namespaces.insert(it)))
        .filter_map(|process| fs::read(process.join("mountinfo")).ok())
        .any(|table| has_mount_on(&String::from_utf8_lossy(&table), &device))
}

/// Each line of `table` begins with a mount's id, its parent's id and its device.
fn has_mount_on(table: &str, device: &str) -> bool {
    let column = |line, index| str::split(line, ' ').nth(index);
    let ours: Vec<_> = table.lines().filter(|line| column(line, 2) == Some(device)).collect();
    table.lines().any(|line| ours.iter().any(|parent| column(parent, 0) == column(line, 1)))
}
