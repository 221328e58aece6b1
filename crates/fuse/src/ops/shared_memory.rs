//! Recognises the two databases that count on all users of a mapped file being on one machine.
//!
//! LMDB has mutexes there. A kernel wakes only its own sleepers on a mutex, so only one machine at a time can use such
//! a file. Each of LMDB's processes takes a certain lock before it uses the memory, and keeps it until it is done.
//!
//! SQLite has the index of its log there. It takes that memory to last for as long as any user does, so it reports
//! a commit with the index unsaved. The index therefore gets a [seal](Mount::seal_pages).

use std::ops::Range;

use fuser::INodeNo;
use sixfold_fs::inode::FileLock;
use sixfold_fs::item::Name;
use sixfold_protocol::InodeId;

use crate::failure::Result;
use crate::mount::Mount;

/// How the name of SQLite's index ends.
pub(super) const SQLITE_ENDING: &[u8] = b"-shm";
/// The header's `isInit`, without which SQLite rebuilds the index from the log.
pub(super) const SQLITE_SEAL: u64 = 12;
/// The stores that matter are made under the writer's lock on these bytes.
const SQLITE_WRITER_BYTES: Range<u64> = 120..121;

/// The users of LMDB's table of readers and mutexes share a lock on these bytes. The table starts with this number.
const LMDB_BYTES: Range<u64> = 0..1;
const LMDB_MAGIC: u32 = 0xBEEF_C0DE;
/// How the name of the memory ends, and how that of the file ends into which its users write their commits.
const COMMIT_FILES: [(&str, &str); 2] = [("lock.mdb", "data.mdb"), ("-lock", "")];

/// Whether this is the lock for which each user of such a table first tries. Whoever gets it fills the table in afresh.
pub(super) fn may_start_lmdb_table(lock: &FileLock) -> bool {
    lock.exclusive && lock.bytes == LMDB_BYTES
}

/// Whether an exclusive lock on these bytes begins a commit of SQLite's.
pub(super) fn is_sqlite_writer(mount: &Mount, node: INodeNo, bytes: &Range<u64>) -> bool {
    *bytes == SQLITE_WRITER_BYTES
        && mount.tree.database_name(node).is_some_and(|place| place.name.ends_with(SQLITE_ENDING))
}

/// This can be told only once the shared lock is held, since the first user fills the table in under an exclusive one.
pub(super) async fn is_lmdb_table(
    mount: &Mount,
    inode: InodeId,
    node: INodeNo,
    shared: &Range<u64>,
) -> Result<bool> {
    if *shared != LMDB_BYTES {
        return Ok(false);
    }
    mount.save_stores(node).await?;
    let magic = LMDB_MAGIC.to_ne_bytes();
    Ok(mount.client.read(inode, 0, magic.len()).await? == magic[..])
}

/// The name of the file that the memory called `name` guards, and that its users never lock.
pub(super) fn commit_file(name: &[u8]) -> Option<Name> {
    let replace = |(memory, commits): &(&str, &str)| {
        Some([name.strip_suffix(memory.as_bytes())?, commits.as_bytes()].concat())
    };
    COMMIT_FILES.iter().find_map(replace).filter(|name| !name.is_empty()).map(Name::from)
}
