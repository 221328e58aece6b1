//! Recognises the databases whose processes use a mapped file as shared memory.
//!
//! They change it with no file lock that would say when, so only one machine at a time can use such a file. The kernel
//! reports no `mmap`, but each of those processes takes a certain lock before it uses the memory, and keeps it until it is done.

use std::ops::Range;

use sixfold_fs::inode::FileLock;
use sixfold_fs::item::Name;
use sixfold_fs::{Client, Result};
use sixfold_protocol::InodeId;

use super::Place;

/// The index of SQLite's write-ahead log has this ending, and these are the bytes that its users test and lock.
const SQLITE_SUFFIX: &str = "-shm";
const SQLITE_BYTES: Range<u64> = 128..129;
/// The users of LMDB's table of readers and mutexes share a lock on these bytes. The table starts with this number.
const LMDB_BYTES: Range<u64> = 0..1;
const LMDB_MAGIC: u32 = 0xBEEF_C0DE;
/// How the name of the memory ends, and how that of the file ends into which its users write their commits.
const COMMIT_FILES: [(&str, &str); 3] = [(SQLITE_SUFFIX, "-wal"), ("lock.mdb", "data.mdb"), ("-lock", "")];

pub(super) fn is_sqlite_index(locked: &Range<u64>, place: impl FnOnce() -> Option<Place>) -> bool {
    *locked == SQLITE_BYTES && place().is_some_and(|place| place.name.ends_with(SQLITE_SUFFIX.as_bytes()))
}

/// Whether this is the lock for which each user of such a table first tries. Whoever gets it fills the table in afresh.
pub(super) fn may_start_lmdb_table(lock: &FileLock) -> bool {
    lock.exclusive && lock.bytes == LMDB_BYTES
}

/// This can be told only once the shared lock is held, since the first user fills the table in under an exclusive one.
pub(super) async fn is_lmdb_table(client: &Client, inode: InodeId, shared: &Range<u64>) -> Result<bool> {
    let magic = LMDB_MAGIC.to_ne_bytes();
    Ok(*shared == LMDB_BYTES && client.read(inode, 0, magic.len()).await? == magic[..])
}

/// The name of the file that the memory called `name` guards, and that its users never lock.
pub(super) fn commit_file(name: &[u8]) -> Option<Name> {
    let replace = |(memory, commits): &(&str, &str)| {
        Some([name.strip_suffix(memory.as_bytes())?, commits.as_bytes()].concat())
    };
    COMMIT_FILES.iter().find_map(replace).filter(|name| !name.is_empty()).map(Name::from)
}
