//! Finds what no request tells of: the mounts on the volume's files and directories, and the working directories.
//!
//! These searches read an entry of every process in `/proc`, so no task may call them.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use fuser::INodeNo;
use procfs_core::process::MountInfo;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::mount_point::Device;

/// Whether there is a mount at or beneath this absolute path within the volume, in any namespace.
pub(super) fn exist_at(device: Device, path: &[u8]) -> bool {
    let (path, mut namespaces) = (String::from_utf8_lossy(path), HashSet::new());
    // Only root is shown the namespaces of other users' processes, but anybody may read their mounts.
    list("/proc".as_ref())
        .filter(|process| fs::read_link(process.join("ns/mnt")).map_or(true, |it| namespaces.insert(it)))
        .any(|process| has_mount_at(&mounts_of(&process), device, &path))
}

/// Where this mount namespace shows the top of the volume, which may have been moved since it was mounted.
pub(crate) fn tops(device: Device) -> Vec<PathBuf> {
    let mounts = mounts_of("/proc/self".as_ref()).into_iter();
    mounts.filter(|it| is_on(it, device) && it.root == "/").map(|top| unescape(&top.mount_point)).collect()
}

/// The kernel's number for each program's working directory on the volume.
pub(super) fn working_directories(device: Device) -> Vec<INodeNo> {
    list("/proc".as_ref()).filter_map(|process| number_behind(&process.join("cwd"), device)).collect()
}

/// The links of the programs' descriptors that lead to a file with one of these numbers.
pub(crate) fn descriptors_of(device: Device, numbers: [u64; 2]) -> impl Iterator<Item = PathBuf> {
    let links = list("/proc".as_ref()).flat_map(|process| list(&process.join("fd")));
    links.filter(move |link| number_behind(link, device).is_some_and(|number| numbers.contains(&number.0)))
}

/// The kernel's number for a file on the volume, which is that of its inode or of its node. This sends no request.
pub(crate) fn number_behind(link: &Path, device: Device) -> Option<INodeNo> {
    let seen = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    if (seen.stx_dev_major, seen.stx_dev_minor) == device { Some(INodeNo(seen.stx_ino)) } else { None }
}

fn list(dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// A path need not be text.
fn mounts_of(process: &Path) -> Vec<MountInfo> {
    let table = fs::read(process.join("mountinfo")).unwrap_or_default();
    String::from_utf8_lossy(&table).lines().flat_map(MountInfo::from_line).collect()
}

fn is_on(mount: &MountInfo, (major, minor): Device) -> bool {
    mount.majmin == format!("{major}:{minor}")
}

/// `mountinfo` has a code for each of four letters.
fn unescape(path: &Path) -> PathBuf {
    let replace =
        |path: String, letter: char| path.replace(&format!("\\{:03o}", letter as u8), &letter.to_string());
    " \t\n\\".chars().fold(path.to_string_lossy().into_owned(), replace).into()
}

fn has_mount_at(mounts: &[MountInfo], device: Device, path: &str) -> bool {
    mounts.iter().filter(|mount| is_on(mount, device)).any(|parent| {
        let children = mounts.iter().filter(|child| child.pid == parent.mnt_id);
        let mut places = children.map(|child| child.mount_point.strip_prefix(&parent.mount_point).ok());
        places.any(|below| {
            below.is_none_or(|below| unescape(&Path::new(&parent.root).join(below)).starts_with(path))
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_inside_a_container_is_found_by_its_path_within_the_volume() {
        let table = "7 1 0:42 /jobs/one /work rw - fuse none rw\n8 7 0:50 / /work/scratch rw - fuse none rw\n9 1 0:51 / /jobs/two rw - fuse none rw\n";
        let mounts = Vec::from_iter(table.lines().flat_map(MountInfo::from_line));
        let paths = ["/", "/jobs", "/jobs/one/scratch", "/jobs/on", "/jobs/two", "/work"];
        assert_eq!(
            paths.map(|path| has_mount_at(&mounts, (0, 42), path)),
            [true, true, true, false, false, false]
        );
    }
}
