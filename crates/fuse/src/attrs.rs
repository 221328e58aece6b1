//! Attributes, in the kernel's terms and in ours.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{FileAttr, FileType, INodeNo, SetAttr, TimeOrNow};
use sixfold_fs::inode::{Attrs, Kind};
use sixfold_fs::ops::{SetAttrs, SetTime};
use sixfold_protocol::{IO_BYTES_MAX, InodeId, STRIPE, WallTime};

/// Programs size their buffers by this, and fill them even to read one byte.
const PREFERRED_IO_BYTES: u32 = 64 << 10;
/// The same for an empty file, which is about to be written. Every write costs a round trip and a sync.
const PREFERRED_WRITE_BYTES: u32 = IO_BYTES_MAX as u32;
/// The unit of `st_blocks`.
const SECTOR: u64 = 512;

/// What `stat` shows. An inode's id serves as its number.
///
/// Linux has no use for `flags`, so they carry the generation to the replies that need it.
pub(crate) fn file_attr(inode: InodeId, attrs: &Attrs) -> FileAttr {
    FileAttr {
        ino: INodeNo(inode.0),
        size: attrs.size,
        blocks: attrs.stripes.saturating_mul(STRIPE as u64 / SECTOR),
        atime: system_time(attrs.atime),
        mtime: system_time(attrs.mtime),
        ctime: system_time(attrs.ctime),
        crtime: UNIX_EPOCH,
        kind: file_type(attrs.kind),
        perm: attrs.mode,
        nlink: attrs.links,
        uid: attrs.uid,
        gid: attrs.gid,
        rdev: attrs.device,
        blksize: if attrs.size == 0 { PREFERRED_WRITE_BYTES } else { PREFERRED_IO_BYTES },
        flags: attrs.generation,
    }
}

/// What `chmod`, `chown`, `truncate` or `utimensat` asks for.
pub(crate) fn set_attrs(changes: SetAttr, drop_set_id: bool, is_through_open_file: bool) -> SetAttrs {
    let set_time = |time| match time {
        TimeOrNow::Now => SetTime::Now,
        TimeOrNow::SpecificTime(time) => SetTime::To(wall_time(time)),
    };
    SetAttrs {
        mode: changes.mode.map(|mode| mode.bits()),
        uid: changes.uid,
        gid: changes.gid,
        size: changes.size,
        atime: changes.atime.map(set_time),
        mtime: changes.mtime.map(set_time),
        drop_set_id,
        is_through_open_file,
    }
}

pub(crate) fn file_type(kind: Kind) -> FileType {
    match kind {
        Kind::File => FileType::RegularFile,
        Kind::Directory => FileType::Directory,
        Kind::Symlink => FileType::Symlink,
        Kind::Fifo => FileType::NamedPipe,
        Kind::Socket => FileType::Socket,
        Kind::CharDevice => FileType::CharDevice,
        Kind::BlockDevice => FileType::BlockDevice,
    }
}

pub(crate) fn kind(file_type: FileType) -> Kind {
    match file_type {
        FileType::RegularFile => Kind::File,
        FileType::Directory => Kind::Directory,
        FileType::Symlink => Kind::Symlink,
        FileType::NamedPipe => Kind::Fifo,
        FileType::Socket => Kind::Socket,
        FileType::CharDevice => Kind::CharDevice,
        FileType::BlockDevice => Kind::BlockDevice,
    }
}

/// The library can set times that the kernel cannot show. Those come out as the nearest that it can.
fn system_time(time: WallTime) -> SystemTime {
    const SECOND: u128 = 1_000_000_000;
    let nanos = time.0.unsigned_abs().min(i64::MAX as u128 * SECOND);
    let span = Duration::new((nanos / SECOND) as u64, (nanos % SECOND) as u32);
    if time.0 < 0 { UNIX_EPOCH - span } else { UNIX_EPOCH + span }
}

fn wall_time(time: SystemTime) -> WallTime {
    match time.duration_since(UNIX_EPOCH) {
        Ok(after) => WallTime(after.as_nanos() as i128),
        Err(before) => WallTime(-(before.duration().as_nanos() as i128)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_keep_their_nanoseconds_on_both_sides_of_1970() {
        for nanos in [0, 1, -1, -1_500_000_001, 1 << 80, -(1 << 80)] {
            assert_eq!(wall_time(system_time(WallTime(nanos))), WallTime(nanos));
        }
    }

    #[test]
    fn a_time_beyond_the_kernels_range_is_clamped() {
        let limit = i128::from(i64::MAX) * 1_000_000_000;
        assert_eq!(wall_time(system_time(WallTime(i128::MAX))), WallTime(limit));
        assert_eq!(wall_time(system_time(WallTime(i128::MIN))), WallTime(-limit));
    }
}
