//! Finds out whether anything is mounted on the volume's files or directories, in any mount namespace that `/proc` shows.
//!
//! No request tells of such a mount. This search reads an entry for every process, so no task may call it.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use crate::mount_point::Device;

/// The letters for which `mountinfo` has a code.
const ESCAPED: &str = "\\ \t\n";

/// Whether there is a mount at or beneath this absolute path within the volume.
pub(super) fn exist_at((major, minor): Device, path: &[u8]) -> bool {
    let (device, mut namespaces) = (format!("{major}:{minor}"), HashSet::new());
    let escape = |path: String, letter: char| path.replace(letter, &code(letter));
    let path = ESCAPED.chars().fold(String::from_utf8_lossy(path).into_owned(), escape);
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten().map(|entry| entry.path());
    // Only root is shown the namespaces of other users' processes, but anybody may read their mounts.
    processes
        .filter(|process| fs::read_link(process.join("ns/mnt")).map_or(true, |it| namespaces.insert(it)))
        .filter_map(|process| fs::read(process.join("mountinfo")).ok())
        .any(|table| has_mount_at(&String::from_utf8_lossy(&table), &device, &path))
}

/// Where this mount namespace shows the top of the volume, which may have been moved since it was mounted.
pub(crate) fn tops((major, minor): Device) -> Vec<PathBuf> {
    let (device, table) = (format!("{major}:{minor}"), fs::read("/proc/self/mountinfo").unwrap_or_default());
    let table = String::from_utf8_lossy(&table);
    let unescape = |path: String, letter: char| path.replace(&code(letter), &letter.to_string());
    let tops = table.lines().filter_map(Mount::parse).filter(|it| it.device == device && it.root == "/");
    tops.map(|top| ESCAPED.chars().rev().fold(top.at.to_string_lossy().into_owned(), unescape).into())
        .collect()
}

fn code(letter: char) -> String {
    format!("\\{:03o}", letter as u8)
}

/// The start of a line of `mountinfo`.
struct Mount<'a> {
    id: &'a str,
    parent: &'a str,
    device: &'a str,
    /// The directory of its file system that the mount shows.
    root: &'a Path,
    at: &'a Path,
}

impl<'a> Mount<'a> {
    fn parse(line: &'a str) -> Option<Self> {
        let mut words = line.split(' ');
        let mut next = || words.next();
        Some(Self {
            id: next()?,
            parent: next()?,
            device: next()?,
            root: next()?.as_ref(),
            at: next()?.as_ref(),
        })
    }

    fn has_child_at(&self, child: &Self, path: &str) -> bool {
        child.parent == self.id
            && child.at.strip_prefix(self.at).ok().is_none_or(|below| self.root.join(below).starts_with(path))
    }
}

fn has_mount_at(table: &str, device: &str, path: &str) -> bool {
    let mounts = Vec::from_iter(table.lines().filter_map(Mount::parse));
    let mut ours = mounts.iter().filter(|mount| mount.device == device);
    ours.any(|parent| mounts.iter().any(|child| parent.has_child_at(child, path)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_inside_a_container_is_found_by_its_path_within_the_volume() {
        let table = "7 1 0:42 /jobs/one /work rw\n8 7 0:50 / /work/scratch rw\n9 1 0:51 / /jobs/two rw\n";
        let paths = ["/", "/jobs", "/jobs/one/scratch", "/jobs/on", "/jobs/two", "/work"];
        assert_eq!(
            paths.map(|path| has_mount_at(table, "0:42", path)),
            [true, true, true, false, false, false]
        );
    }
}
