//! Operations, and the parts of a head that they bring.
//!
//! Offsets and sizes may have any value here, because whether a file grows too large depends on the file.

use super::{Checked, Invalid, STRIPES_END, Sender, at_most, count, ensure, range};
use crate::access::Role;
use crate::head::{
    Attrs, Commit, Decider, Edit, FILE_LOCKS_MAX, FileLock, FileLockId, FileLockOwner, Intent,
};
use crate::identity::{
    GROUPS_MAX, ID_RANGES_MAX, Identity, KnownPrivileges, Namespace, Permissions, Privileges,
};
use crate::item::{Entry, NAME_BYTES_MAX, TARGET_BYTES_MAX, XATTR_BYTES_MAX};
use crate::op::{Allocate, Look, Op, SetAttrs, SetTime, Update};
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
        Op::Look(asked) => look(asked),
        Op::Supposing(verdicts, asked) => {
            count("the number of supposed transactions", verdicts.len(), NAMED_MAX)?;
            look(asked)
        }
        Op::Update(asked, owners) => {
            sender.needs(Role::Client)?;
            count("the number of owners of file locks", owners.len(), NAMED_MAX)?;
            owners.iter().try_for_each(|held| sender.is("a file lock", owner(held)))?;
            update(sender, asked)
        }
    }
}

fn look(look: &Look) -> Checked {
    match look {
        Look::Stat | Look::Parent | Look::Target | Look::Xattrs | Look::List(_) => Ok(()),
        Look::Committed(_) | Look::Turn(_) | Look::StatBefore(_) => Ok(()),
        Look::Read(bytes) => range("the length of a read", bytes, IO_BYTES_MAX as u64),
        Look::Lookup(asked) | Look::Xattr(asked) => name(asked),
        Look::TestFileLock(lock) => file_lock(lock),
    }
}

fn update(sender: Sender, update: &Update) -> Checked {
    match update {
        Update::Write { offset: _, data, drop_set_id: _ } => {
            count("the length of a write", data.len(), IO_BYTES_MAX)
        }
        Update::SetAttrs(set) => set_attrs(set),
        Update::Allocate(Allocate { bytes, zero: _, keep_size: _ }) => {
            range("an allocation", bytes, u64::MAX)
        }
        Update::SetXattr { name: set, value, exists: _ } => {
            name(set)?;
            count(
                "the length of an attribute",
                value.as_ref().map_or(0, |value| value.len()),
                XATTR_BYTES_MAX,
            )
        }
        Update::TakeFileLock(lock) => {
            sender.is("a file lock", owner(&lock.owner)).and_then(|()| file_lock(lock))
        }
        Update::FreeFileLock { owner: held, bytes, serial: _ } => {
            sender.is("a file lock", owner(held))?;
            range("an unlock", bytes, u64::MAX)
        }
        Update::RevokeFileLocks(ids) => {
            count("the number of file locks to revoke", ids.len(), FILE_LOCKS_MAX)?;
            ids.iter().try_for_each(|FileLockId { client, serial: _ }| {
                sender.needs(Role::Admin).or_else(|_| sender.is("a file lock", *client))
            })
        }
        Update::Intend(laid) => sender.is("a transaction", op_id(&laid.tx)).and_then(|()| intent(laid)),
        Update::Commit(made, last, _) => {
            sender.is("a transaction", op_id(&made.tx))?;
            commit(made)?;
            edits(made.tx, last)
        }
        // Any writer may finish a transaction whose client has died.
        Update::Decide(_, _) | Update::Resolve(_, _) => Ok(()),
        Update::Forget(txs) => count("the number of transactions to forget", txs.len(), NAMED_MAX),
        Update::Reap { was_born: _ } | Update::Prune { before: _, keep: _ } => Ok(()),
        Update::Reserve | Update::Permit | Update::Hold | Update::Settle => Ok(()),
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

pub(super) fn intent(Intent { tx, deciders, edits: laid, time: _ }: &Intent) -> Checked {
    for Decider { inode: _, seen: _ } in deciders {}
    ensure((1..=2).contains(&deciders.len()), "an intent needs one decider or two")?;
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
            for Entry { inode: _, kind: _ } in [from, to].into_iter().flatten() {}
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
