//! The file system's operations, by subject. Each turns a request into calls on the client, as the request's caller.

mod access_lists;
mod directories;
mod file_locks;
mod lock_shares;
mod names;
mod open;
mod pieces;
mod read;
mod seek;
mod set_attrs;
mod shared_memory;
mod spliced_copies;
mod unrecorded_locks;
mod write;
mod xattrs;

use fuser::INodeNo;
use sixfold_protocol::InodeId;

pub(crate) use access_lists::encode as encode_list;
pub(crate) use directories::dots;
pub(crate) use file_locks::{FileLocks, SetLock, WHOLE_FILE};
pub(crate) use names::{Place, new_inode};
pub(crate) use open::{OPEN_TO_RUN, rights_to_open};
pub(crate) use pieces::{LongWrites, Piece};
pub(crate) use spliced_copies::SplicedCopies;
pub(crate) use xattrs::{USER, XattrReply, list_named, measure, supported};

/// A byte of a file.
#[derive(Clone, Copy)]
pub(crate) struct Position {
    pub(crate) inode: InodeId,
    pub(crate) node: INodeNo,
    pub(crate) offset: u64,
}

/// Whether a file of this name could be a database's shared memory.
pub(crate) fn is_database_name(name: &[u8]) -> bool {
    shared_memory::commit_file(name).is_some() || name.ends_with(shared_memory::SQLITE_ENDING)
}
