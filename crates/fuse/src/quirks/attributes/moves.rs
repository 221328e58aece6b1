//! Has the kernel follow another machine's move of a directory, before it acts on the old place.
//!
//! The kernel resolves `..` from its own tree, but checks the directory's permissions first, which is a `GETATTR`. And it
//! detaches the mounts beneath a directory when a lookup shows that the name has gone. In both cases the mount finds the new
//! path, and has the refresher walk it.

use std::pin::pin;

use fuser::{Errno, INodeNo};
use futures::future::{Either, select};
use sixfold_fs::item::Name;
use sixfold_fs::ops::List;
use sixfold_fs::{Error, Result};
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::FOLLOW_OPEN_MAX;

use super::{Goal, KernelAttrs, Syscall};
use crate::failure;
use crate::ops::Place;

impl KernelAttrs {
    /// Must come before the reply to a directory's `GETATTR`. `parent` is its present parent, if that has been read.
    pub(super) async fn ensure_parent(&self, node: INodeNo, parent: Option<InodeId>, thread: u32) {
        let Some(place) = self.tree.place_to_check(node, thread) else { return };
        if parent == Some(place.dir) || self.is_refresher(thread) {
            return;
        }
        let dir = self.tree.inode(node);
        if parent.is_none() && self.in_time(self.tree.leads_to(&place, dir)).await != Some(false) {
            return;
        }
        // Any other call has locked at most this directory, and a move needs only the lock of its old parent.
        if Syscall::of(thread, &self.client).await.is_none_or(|call| call.rename_flags().is_none()) {
            self.follow(node, &place).await;
        }
    }

    /// Must come before a lookup is answered with `found`. If the kernel has another directory there, which has only moved, this
    /// gives `ESTALE`. The kernel then walks the path again, and no longer has that directory in its way.
    pub(crate) async fn spare_mounts(
        &self,
        place: &Place,
        found: Option<InodeId>,
        thread: u32,
    ) -> failure::Result<()> {
        let Some(node) = self.tree.directory_at(place).filter(|node| Some(self.tree.inode(*node)) != found)
        else {
            return Ok(());
        };
        if self.is_refresher(thread) || self.may_hold_directory_locks(thread).await {
            return Ok(());
        }
        let is_alive =
            self.in_time(self.client.stat(self.tree.inode(node))).await.is_some_and(|it| it.links > 0);
        if is_alive
            && self.tree.has_submounts()
            && self.follow(node, place).await
            && self.tree.take_repeat(thread).await
        {
            return Err(Errno::ESTALE.into());
        }
        self.tree.note_dropped(place);
        Ok(())
    }

    /// Such a thread would keep the kernel from making the move.
    async fn may_hold_directory_locks(&self, thread: u32) -> bool {
        Syscall::of(thread, &self.client).await.is_some_and(|call| call.changes_names())
    }

    /// Each move gets one try, so that a directory which cannot be followed does not hold up call after call.
    /// Returns whether the node has left its place.
    async fn follow(&self, node: INodeNo, from: &Place) -> bool {
        if let Some(path) = self.in_time(self.path_of(self.tree.inode(node))).await {
            self.refresh_within(FOLLOW_OPEN_MAX, InodeId::ROOT, INodeNo::ROOT, Goal::Child(path)).await;
        }
        self.tree.note_tried(node, from)
    }

    /// A directory's present path from the top of the volume.
    async fn path_of(&self, mut dir: InodeId) -> Result<Name> {
        let mut path = b".".to_vec();
        while dir != InodeId::ROOT {
            if path.len() > libc::PATH_MAX as usize {
                return Err(Error::NameTooLong);
            }
            let parent = self.client.stat(dir).await?.parent;
            (path, dir) = ([&self.name_in(parent, dir).await?[..], b"/", &path].concat(), parent);
        }
        Ok(path.into())
    }

    /// A directory does not record its name. It usually keeps it in a move, and otherwise its parent must be listed.
    async fn name_in(&self, parent: InodeId, dir: InodeId) -> Result<Name> {
        if let Some(name) = self.tree.last_name(dir)
            && self.client.entry(parent, &name).await?.is_some_and(|entry| entry.inode == dir)
        {
            return Ok(name);
        }
        let mut list = List::AfterPosition(0);
        loop {
            let page = self.client.apply(parent, list).await?;
            list = List::AfterName(page.last().ok_or(Error::NotFound)?.name.clone());
            if let Some(listed) = page.into_iter().find(|listed| listed.entry.inode == dir) {
                return Ok(listed.name);
            }
        }
    }

    /// The call that is waiting needs none of these inodes, so it must not fail or hang with their servers.
    async fn in_time<T>(&self, work: impl Future<Output = Result<T>>) -> Option<T> {
        let (work, timer) = (pin!(work), pin!(self.client.sleep(FOLLOW_OPEN_MAX)));
        let Either::Left((result, _)) = select(work, timer).await else { return None };
        result.ok()
    }
}
