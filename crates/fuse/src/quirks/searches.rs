//! Finds what no request tells of: the mounts on the volume's files and directories, and the working directories.
//!
//! These searches read an entry of every process in `/proc`, so no task may call them. Any user can have as many processes
//! and mounts as it likes, so each search gives up when it is told to.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use fuser::INodeNo;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use sixfold_fs::item::Name;

use crate::devices::Device;
use crate::mount_table::{rows, unescape};

/// The most that is read of one namespace's table of mounts, and how much of it between two looks at the clock.
const TABLE_BYTES_MAX: usize = 64 << 20;
const TABLE_STEP_BYTES: u64 = 16 << 10;

/// Says whether a search must give up.
pub(super) type IsLate<'a> = &'a dyn Fn() -> bool;

/// Whether there is a mount at or beneath this path from the top, in any namespace. A search that gives up says that there is.
pub(super) fn may_exist_at(device: Device, names: &[Name], is_late: IsLate) -> bool {
    let path = Path::new("/").join(OsString::from_vec(names.join(&b'/')));
    let mut namespaces = HashSet::new();
    // Only root is shown the namespaces of other users' processes, but anybody may read their mounts.
    let mut is_new =
        |process: &Path| fs::read_link(process.join("ns/mnt")).map_or(true, |it| namespaces.insert(it));
    list("/proc".as_ref()).any(|process| {
        is_late()
            || is_new(&process)
                && table_of(&process, is_late).is_none_or(|it| has_mount_at(&it, device, &path))
    })
}

/// The kernel's number for each program's working directory on the volume, unless the search gives up.
pub(super) fn working_directories(device: Device, is_late: IsLate) -> Option<HashSet<INodeNo>> {
    let processes = list("/proc".as_ref()).take_while(|_| !is_late());
    let found = processes.filter_map(|process| number_behind(&process.join("cwd"), device)).collect();
    (!is_late()).then_some(found)
}

/// The kernel's number for a file on the volume, which is that of its inode or of its node. This sends no request.
pub(crate) fn number_behind(link: &Path, device: Device) -> Option<INodeNo> {
    let seen = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    if (seen.stx_dev_major, seen.stx_dev_minor) == device { Some(INodeNo(seen.stx_ino)) } else { None }
}

fn list(dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// The table of a process's mounts, unless that is too long to read. It is empty if the process has gone.
fn table_of(process: &Path, is_late: IsLate) -> Option<Vec<u8>> {
    let mut table = Vec::new();
    let Ok(file) = File::open(process.join("mountinfo")) else { return Some(table) };
    while (&file).take(TABLE_STEP_BYTES).read_to_end(&mut table).is_ok_and(|bytes| bytes > 0) {
        (table.len() < TABLE_BYTES_MAX && !is_late()).then_some(())?;
    }
    Some(table)
}

/// This takes time in proportion to the table's length.
fn has_mount_at(table: &[u8], (major, minor): Device, path: &Path) -> bool {
    let device = format!("{major}:{minor}");
    // For each mount of the volume that shows any of `path`: its mount point, and the way from there to `path`.
    let parents = HashMap::<_, _>::from_iter(rows(table).filter_map(|mount| {
        let root = (mount.device == device.as_bytes()).then(|| unescape(mount.root))?;
        let way = if root.starts_with(path) { Path::new("") } else { path.strip_prefix(root).ok()? };
        Some((mount.id, (mount.point, way)))
    }));
    rows(table).any(|child| {
        parents.get(child.parent).is_some_and(|&(point, way)| {
            let below = child.point.strip_prefix(point);
            below.is_none_or(|below| unescape(below.strip_prefix(b"/").unwrap_or(below)).starts_with(way))
        })
    })
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn a_mount_inside_a_container_is_found_by_its_path_within_the_volume() {
        let table = b"7 1 0:42 /jobs/one /work rw - fuse none rw\n8 7 0:50 / /work/a\\040b rw - fuse none rw\n9 1 0:51 / /jobs/two rw - fuse none rw\n";
        let paths = ["/", "/jobs", "/jobs/one/a b", "/jobs/one/a", "/jobs/on", "/jobs/two", "/work"];
        assert_eq!(
            paths.map(|path| has_mount_at(table, (0, 42), path.as_ref())),
            [true, true, true, false, false, false, false]
        );
    }

    /// A search that compares each with each would take minutes.
    #[test]
    fn half_a_million_binds_are_searched_in_one_pass() {
        let table =
            String::from_iter((2..500_000).map(|id| format!("{id} 1 0:42 /own /{id} rw - fuse none rw\n")));
        let began = Instant::now();
        assert!(!has_mount_at(table.as_bytes(), (0, 42), "/own".as_ref()));
        assert!(began.elapsed() < Duration::from_secs(20));
    }
}
