//! The file system's operations, by subject. Each turns a request into calls on the client, as the request's caller.

mod directories;
mod file_locks;
mod files;
mod journals;
mod lock_shares;
mod names;
mod read_turns;
mod shared_memory;
mod write_back;
mod xattrs;

pub(crate) use directories::Directories;
pub(crate) use file_locks::{FileLocks, SetLock, WHOLE_FILE};
pub(crate) use files::{Files, Position, WriteMode};
pub(crate) use journals::Journals;
pub(crate) use names::{Names, Place, new_inode};
pub(crate) use read_turns::ReadTurns;
pub(crate) use xattrs::{XattrReply, Xattrs};

/// Whether a file of this name could be a database's journal or shared memory.
pub(crate) fn is_database_name(name: &[u8]) -> bool {
    journals::database_of(name).is_some() || shared_memory::commit_file(name).is_some()
}
