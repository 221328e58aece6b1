//! `chmod`, `chown`, `truncate` and `utimensat`.

use std::sync::Arc;
use std::time::Instant;

use fuser::{Errno, FileAttr, FileHandle, INodeNo};
use sixfold_fs::inode::Attrs;
use sixfold_fs::ops::{Allocate, BeginTurn, EmptyInTurn, Pass, Phase, SetAttrs};
use sixfold_fs::{Client, Conflict, Error, HardWait};
use sixfold_protocol::InodeId;
use sixfold_protocol::reference::Flags;

use super::Position;
use crate::caller::Requester;
use crate::failure::{Failure, Result};
use crate::mount::Mount;
use crate::notices::{Ticket, Truncation};
use crate::order::Lock;
use crate::quirks::Syscall;

const SET_GROUP_ID: u16 = 0o2000;

impl Mount {
    pub(crate) async fn set_attrs(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        mut changes: SetAttrs,
        handle: Option<FileHandle>,
        caller: Requester,
    ) -> Result<FileAttr> {
        if self.is_holder(caller.thread) {
            self.keep_hold(node).await;
            return Err(Errno::EINTR.into());
        }
        let (group, mut turn) = (self.kernels_group(node), None);
        // This is how `chown(-1, -1)` comes. The kernel sends the same before a write that must drop the bits too.
        let is_empty = changes == SetAttrs::default() && !inode.is_directory();
        changes.drop_set_id |= is_empty;
        let change = async {
            if let Some(group) =
                group.filter(|_| caller.uid != 0 && changes.mode.is_some_and(|it| it & SET_GROUP_ID == 0))
            {
                self.check_group(inode, node, group, caller).await?;
            }
            let mut _claim = None;
            if changes.size.is_some() && handle.is_none() {
                _claim = self.claim(inode, &self.client.permissions(inode).await?, Flags::WRITES).await?;
            }
            let attrs = if let Some(offset) = changes.size {
                let attrs = self.truncate(Position { inode, node, offset }, changes, handle, caller).await?;
                turn = Some(attrs.turn);
                attrs
            } else {
                if changes.mtime.is_some() {
                    // A later write-back of earlier stores would move the time again.
                    self.save_stores(node).await?;
                }
                match self.act(caller, async |client| client.set_attrs(inode, changes).await).await {
                    // A stranger's write drops the bits by itself.
                    Err(Error::NotPermitted) if is_empty => {
                        match Syscall::of(caller.thread, &self.proc).await {
                            Some(call) if call.is_chown() => return Err(Error::NotPermitted.into()),
                            Some(_) => {}
                            None => self.admit_hidden(inode, caller.thread).await?,
                        }
                        self.client.stat(inode).await?
                    }
                    changed => changed?,
                }
            };
            self.note_own_change(node, &attrs);
            Ok(attrs)
        };
        let reply = Lock::Inode.is_held_by(self.set_attrs_reply(inode, node, caller.thread, change));
        if changes.size.is_none() {
            return reply.await;
        }
        let reply = HardWait::killed_at(self.until_stores_must_go(node), Box::pin(reply)).await;
        turn.into_iter().for_each(|turn| self.finish_turn(node, turn));
        reply
    }

    /// Takes a [turn](sixfold_fs::ops::TurnId) only if the leader asks for one.
    async fn truncate(
        self: &Arc<Self>,
        at @ Position { inode, node, offset: size }: Position,
        set: SetAttrs,
        handle: Option<FileHandle>,
        caller: Requester,
    ) -> Result<Attrs> {
        self.follow_own_growth(at, size).await;
        let truncation = match handle {
            Some(handle) => self.truncation(node, handle, size, caller.thread).await,
            None => Truncation::Programs,
        };
        if truncation == Truncation::Unknown {
            self.admit_hidden(inode, caller.thread).await?;
        }
        // This is how `O_TRUNC` comes.
        let (empties, own) = (size == 0 && handle.is_none(), self.left_empty_at(node));
        let commit = async |pass| {
            let may_shrink = self.may_have_more(node, size);
            let _change = self.begin_truncation(node, size, may_shrink, caller.thread).await?;
            self.note_truncation(node, may_shrink);
            if truncation != Truncation::Programs {
                return self.keep_size(at, truncation, caller).await;
            }
            let set = async |client: Client| match client.with_pass(pass) {
                client if empties => client.empty_in_turn(inode, EmptyInTurn { set, own }).await,
                client => client.set_attrs(inode, set).await,
            };
            Ok(self.act(caller, set).await?)
        };
        let turn = self.turn_of(node);
        let must_queue = turn.phase() != Phase::Quiet && truncation == Truncation::Programs;
        let (mut ticket, mut conflict) =
            (Ticket::from(Pass::Plain), must_queue.then_some(Conflict::Turn(turn)));
        loop {
            if let Some(conflict) = conflict {
                // Other machines' holds may be behind appends that wait for the lease.
                self.end_edits(node);
                self.note_truncation(node, false);
                let last = std::mem::replace(&mut ticket, Pass::Plain.into()).pass;
                ticket =
                    Box::pin(self.next_ticket(node, (last, conflict), BeginTurn { empties, own })).await?;
            }
            match Lock::WriteBacks.is_held_by(commit(ticket.pass)).await {
                Err(Failure::Volume(Error::Conflict(met @ (Conflict::Turn(_) | Conflict::Company(_))))) => {
                    conflict = Some(met)
                }
                result => return result.inspect(|attrs| self.learn_turn(node, attrs.turn)),
            }
        }
    }

    /// Fails if the kernel may have stripped a set-group-id bit because the caller is not in an `old_group`.
    async fn check_group(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        old_group: u32,
        caller: Requester,
    ) -> Result<()> {
        let began = Instant::now();
        let attrs = self.client.permissions(inode).await?;
        if attrs.gid != old_group && caller.is_in(attrs.gid) && !caller.is_in(old_group) {
            self.give_permissions_before_refusal(inode, node, &attrs, began).await?;
            return Err(Errno::ESTALE.into());
        }
        Ok(())
    }

    /// Answers a truncation that may be the kernel's own, and so must not resize the file.
    async fn keep_size(
        self: &Arc<Self>,
        at: Position,
        truncation: Truncation,
        caller: Requester,
    ) -> Result<Attrs> {
        let attrs = self.client.stat(at.inode).await?;
        match (truncation, attrs.size == at.offset) {
            (Truncation::Unknown, true) => {
                // A truncation moves the times even if the size stays. On a local disk, so may a write that fails.
                let nothing = Allocate { bytes: 0..0, zero: true, keep_size: true };
                let touch =
                    async |it: Client| it.with_pass(Pass::Urgent).allocate(at.inode, nothing.clone()).await;
                self.act(caller, touch).await?;
                Ok(self.client.stat(at.inode).await?)
            }
            (Truncation::Unknown, false) => Err(self.correct_end(at.inode, at.node).await),
            (_, true) => Ok(attrs),
            (_, false) => Err(Errno::ESTALE.into()),
        }
    }
}
