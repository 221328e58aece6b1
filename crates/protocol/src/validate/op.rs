//! Operations, and the parts of metadata that they bring.
//!
//! Offsets and sizes may have any value here, because whether a file grows too large depends on the file.

use super::{Checked, Invalid, STRIPES_END, Sender, at_most, count, ensure, range};
use crate::access::Role;
use crate::identity::{
    GROUPS_MAX, ID_RANGES_MAX, Identity, KnownPrivileges, Namespace, Permissions, Privileges,
};
use crate::item::{DirEntry, NAME_BYTES_MAX, TARGET_BYTES_MAX, XATTR_BYTES_MAX};
use crate::metadata::{
    Attrs, Commit, Edit, FILE_LOCKS_MAX, FileLock, FileLockId, FileLockOwner, Intent, Primary,
};
use crate::op::{Allocate, Op, ReadOp, SetAttrs, SetTime, WriteOp};
use crate::{ClientId, FILE_BYTES_MAX, IO_BYTES_MAX, OpId};

/// The most inodes in a transaction, and the most edits of one. A rename needs half as many.
const PARTS_MAX: usize = 16;
/// The most transactions, or owners of file locks, that one operation names.
const NAMED_MAX: usize = 4096;

/// Checks an operation before its own client runs it, so that no server has to refuse it later.
pub fn own_op(client: ClientId, own: &Op) -> Checked {
    op(Sender { role: Role::Admin, client: Some(client) }, own)
}

pub(super) fn op(sender: Sender, op: &Op) -> Checked {
    match op {
        Op::Read(asked) => read_op(asked),
        Op::Supposing(verdicts, asked) => {
            count("the number of supposed transactions", verdicts.len(), NAMED_MAX)?;
            read_op(asked)
        }
        Op::Write(asked, owners) => {
            sender.needs(Role::Client)?;
            count("the number of owners of file locks", owners.len(), NAMED_MAX)?;
            owners.iter().try_for_each(|held| sender.is("a file lock", owner(held)))?;
            write_op(sender, asked)
        }
    }
}

fn read_op(read_op: &ReadOp) -> Checked {
    match read_op {
        ReadOp::Stat | ReadOp::Parent | ReadOp::Target | ReadOp::Xattrs | ReadOp::List(_) => Ok(()),
        ReadOp::Committed(_) | ReadOp::Turn(_) | ReadOp::StatBefore(_) => Ok(()),
        ReadOp::Read(bytes) => range("the length of a read", bytes, IO_BYTES_MAX as u64),
        ReadOp::Lookup(asked) | ReadOp::Xattr(asked) => name(asked),
        ReadOp::TestFileLock(lock) => file_lock(lock),
    }
}

fn write_op(sender: Sender, write_op: &WriteOp) -> Checked {
    match write_op {
        WriteOp::Write { offset: _, data, drop_set_id: _ } => {
            count("the length of a write", data.len(), IO_BYTES_MAX)
        }
        WriteOp::SetAttrs(set) => set_attrs(set),
        WriteOp::Allocate(Allocate { bytes, zero: _, keep_size: _ }) => {
            range("an allocation", bytes, u64::MAX)
        }
        WriteOp::SetXattr { name: set, value, exists: _ } => {
            name(set)?;
            count(
                "the length of an attribute",
                value.as_ref().map_or(0, |value| value.len()),
                XATTR_BYTES_MAX,
            )
        }
        WriteOp::TakeFileLock(lock) => {
            sender.is("a file lock", owner(&lock.owner)).and_then(|()| file_lock(lock))
        }
        WriteOp::FreeFileLock { owner: held, bytes, serial: _ } => {
            sender.is("a file lock", owner(held))?;
            range("an unlock", bytes, u64::MAX)
        }
        WriteOp::RevokeFileLocks(ids) => {
            count("the number of file locks to revoke", ids.len(), FILE_LOCKS_MAX)?;
            ids.iter().try_for_each(|FileLockId { client, serial: _ }| {
                sender.needs(Role::Admin).or_else(|_| sender.is("a file lock", *client))
            })
        }
        WriteOp::Intend(laid) => sender.is("a transaction", op_id(&laid.tx)).and_then(|()| intent(laid)),
        WriteOp::Commit(made, last, _) => {
            sender.is("a transaction", op_id(&made.tx))?;
            commit(made)?;
            edits(made.tx, last)
        }
        // Any writer may finish a transaction whose client has died.
        WriteOp::Decide(_, _) | WriteOp::Resolve(_, _) => Ok(()),
        WriteOp::Forget(txs) => count("the number of transactions to forget", txs.len(), NAMED_MAX),
        WriteOp::CollectOrphan { was_born: _ } | WriteOp::Prune { before: _, keep: _ } => Ok(()),
        WriteOp::Reserve | WriteOp::Permit | WriteOp::Hold | WriteOp::Settle => Ok(()),
    }
}

/// The holder masks the mode, and the mount clamps a time to what the kernel can hold.
fn set_attrs(set: &SetAttrs) -> Checked {
    let SetAttrs {
        mode: _,
        uid: _,
        gid: _,
        size: _,
        atime,
        mtime,
        drop_set_id: _,
        permits_ended: _,
        is_through_open_file: _,
    } = set;
    [atime, mtime].into_iter().flatten().try_for_each(|(SetTime::Now | SetTime::To(_))| Ok(()))
}

/// A client is believed about its users, as with NFS.
pub(super) fn identity(Identity { uid: _, gid: _, privileges }: &Identity) -> Checked {
    match privileges {
        Privileges::All | Privileges::Unread => Ok(()),
        Privileges::Known(known) => {
            let KnownPrivileges { groups, capabilities: _, namespace } = &**known;
            count("the number of groups", groups.len(), GROUPS_MAX)?;
            namespace.iter().try_for_each(|Namespace { uids, gids }| {
                count("the number of ranges of ids", uids.len().max(gids.len()), ID_RANGES_MAX)
            })
        }
        Privileges::Vouched(checked) => {
            for Permissions { inode: _, mode: _, uid: _, gid: _ } in checked {}
            count("the number of vouched permissions", checked.len(), PARTS_MAX)
        }
    }
}

/// The client in whose name an id is.
pub(super) fn op_id(OpId { client, counter: _ }: &OpId) -> ClientId {
    *client
}

fn owner(FileLockOwner { client, token: _, flock: _ }: &FileLockOwner) -> ClientId {
    *client
}

pub(super) fn file_lock(FileLock { owner: _, bytes, exclusive: _, pid: _, serial: _ }: &FileLock) -> Checked {
    range("a file lock", bytes, u64::MAX)
}

fn name(name: &[u8]) -> Checked {
    if name.len() <= NAME_BYTES_MAX { Ok(()) } else { Err(Invalid::NameTooLong(name.len())) }
}

/// A holder's arithmetic on the link count saturates.
pub(super) fn attrs(attrs: &Attrs) -> Checked {
    let Attrs {
        kind: _,
        mode,
        uid: _,
        gid: _,
        links: _,
        size,
        stripes,
        device: _,
        parent: _,
        atime: _,
        mtime: _,
        ctime: _,
    } = attrs;
    ensure(mode & !0o7777 == 0, "a mode has more than permission bits")?;
    at_most("a size", *size, FILE_BYTES_MAX)?;
    at_most("a count of stripes", *stripes, STRIPES_END)
}

pub(super) fn intent(Intent { tx, primaries, edits: laid, time: _ }: &Intent) -> Checked {
    for Primary { inode: _, seen: _ } in primaries {}
    ensure((1..=2).contains(&primaries.len()), "an intent needs one primary or two")?;
    edits(*tx, laid)
}

/// Checks a commit. One that is read from an item has passed no other check.
pub fn commit(Commit { tx: _, others }: &Commit) -> Checked {
    count("the number of inodes in a transaction", others.len(), PARTS_MAX)
}

fn edits(tx: OpId, edits: &[Edit]) -> Checked {
    count("the number of edits of one inode", edits.len(), PARTS_MAX)?;
    edits.iter().try_for_each(|edit| match edit {
        Edit::Name { name: edited, from, to } => {
            for DirEntry { inode: _, kind: _ } in [from, to].into_iter().flatten() {}
            name(edited)
        }
        Edit::Birth { attrs: first, target } => {
            count("the length of a symlink's target", target.len(), TARGET_BYTES_MAX)?;
            attrs(first)
        }
        Edit::Link | Edit::Unlink | Edit::Parent(_) => Ok(()),
        Edit::RequireOwner | Edit::OwnerRequired | Edit::RequireInheritedGroup(_) | Edit::PauseNames => {
            Ok(())
        }
        Edit::Bid(wanted) | Edit::HeedBids(wanted) => name(wanted),
        Edit::Vote { peg: _, commit: voted } => {
            // The commit's client says whose peg it overwrites.
            ensure(voted.tx == tx, "a vote is for another transaction")?;
            commit(voted)
        }
    })
}
