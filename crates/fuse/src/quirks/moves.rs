//! Has the kernel follow another machine's move of a directory, before it acts on the old place.
//!
//! The kernel resolves `..` from its own tree, but checks the directory's permissions first, which is a `GETATTR`. And it
//! detaches the mounts beneath a directory when a lookup shows that the name has gone. In both cases the mount finds the new
//! path, and has the refresher walk it. A call that holds a lock which the move needs must first let go of it.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use futures::channel::oneshot;
use futures::future::{Either, select};
use sixfold_fs::item::Name;
use sixfold_fs::ops::{List, ListPointers, PointerPage};
use sixfold_fs::{Error, Result};
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashSet;
use sixfold_protocol::reference::Flags;
use sixfold_protocol::timing::{FOLLOW_NOTICE_MAX, THREAD_POLL};

use super::{Syscall, is_removing};
use crate::failure;
use crate::kernel::Goal;
use crate::mount::Mount;
use crate::nodes::LEVELS_MAX;
use crate::ops::Place;

/// How long a call waits for the kernel to follow another machine's move of a directory, which takes locks that local
/// programs may hold all the time. After that the call gets an alias.
const FOLLOW_MAX: Duration = Duration::from_millis(20);
/// The same wait if a program is in the directory, since the call would then be refused.
const FOLLOW_OPEN_MAX: Duration = Duration::from_millis(750);
/// The same wait if this machine is moving a directory too, so that each may be waiting for the other.
const MOVE_HOLD_UP_MAX: Duration = Duration::from_millis(50);
/// A try is also lost to an outage that begins during it.
const FOLLOW_TRIES_MAX: usize = 3;
/// Each of these waits is for so many levels of a path.
const LEVELS_PER_WAIT: usize = 64;
/// A walk that leases answer lets other tasks run after so many levels.
const LEVELS_PER_TURN: usize = 256;

pub(super) fn false_if_gone(error: Error) -> Result<bool> {
    if matches!(error, Error::Gone(_) | Error::NotFound) { Ok(false) } else { Err(error) }
}

impl Mount {
    /// Makes a move that had to wait for the answer to the thread's last lookup. Must come before its next
    /// request is served, which is a `GETATTR` of `node`, or is `looking_up` a name in it.
    pub(crate) async fn ensure_move(
        &self,
        thread: u32,
        node: INodeNo,
        looking_up: Option<&Place>,
    ) -> failure::Result<()> {
        let Some(due) = self.tree.history.lock().take_to_follow(thread, looking_up) else { return Ok(()) };
        let Some(found) = due.found else {
            self.follow_after_call(due.node).await;
            return Ok(());
        };
        let uses_stand_in = found.node == node && node != due.node;
        let is_due = || self.nodes.lock().node_to_move(found.inode, &found.place).is_some();
        if uses_stand_in || is_due() {
            self.walk_to(found.inode, FOLLOW_MAX).await;
            if is_due() && self.tree.is_occupied(due.node).await {
                self.walk_to(found.inode, FOLLOW_OPEN_MAX).await;
            }
            if uses_stand_in || found.node == due.node {
                let may_be_victim = is_removing(thread, &self.proc).await == Some(true);
                self.tree.note_risk(thread, may_be_victim.then_some(found.place)).await;
            }
        }
        // The kernel then walks the path again.
        if uses_stand_in { Err(Errno::ESTALE.into()) } else { Ok(()) }
    }

    /// Where the kernel has a directory, if it could still follow a move.
    fn place_to_follow_from(&self, node: INodeNo) -> Option<Place> {
        self.nodes.lock().place_to_follow_from(node).cloned()
    }

    /// Must come before the reply to a directory's `GETATTR`. `parent` is its present parent, if that has been read.
    ///
    /// Fails if the directory has moved and the kernel cannot follow, since `..` would lead to the old parent.
    pub(crate) async fn ensure_parent(
        &self,
        node: INodeNo,
        parent: Option<InodeId>,
        thread: u32,
    ) -> failure::Result<()> {
        if self.nodes.top != InodeId::ROOT && !self.kernel.is_own_thread(thread) && self.has_left(node).await
        {
            return Err(Errno::ESTALE.into());
        }
        let Some(place) = self.nodes.lock().place_of(node).cloned() else { return Ok(()) };
        if parent == Some(place.dir) || self.kernel.is_own_thread(thread) {
            return Ok(());
        }
        let dir = self.tree.inode(node);
        // Even a thread that has just looked this directory up may be in its next call by now.
        if parent.is_none() {
            let has_stayed = match self.in_time(self.tree.leads_to(&place, dir)).await {
                Some(has_stayed) => has_stayed,
                None => self.client.stat(dir).await?.parent == place.dir,
            };
            if has_stayed {
                return Ok(());
            }
        }
        // A rename takes the locks that a move needs only after its walks. Any other call has locked at most this directory.
        let is_past_walks = self.tree.is_past_target(thread)
            && Syscall::of(thread, &self.proc).await.is_none_or(|call| call.rename_flags().is_some());
        // An alias cannot follow, and need not for a call that has just come to it by its name.
        let is_alias = self.place_to_follow_from(node).is_none();
        let has_just_found = self.tree.history.lock().has_just_found(thread, node);
        if is_alias && (is_past_walks || has_just_found && self.tree.is_repeat(thread).await) {
            return Ok(());
        }
        let has_followed = || self.nodes.lock().place_of(node) != Some(&place);
        for _ in 0..FOLLOW_TRIES_MAX {
            self.reach(dir).await?;
            let limit = if is_past_walks { FOLLOW_MAX } else { FOLLOW_OPEN_MAX };
            let has_a_way = !is_alias && self.walk_to(dir, limit).await;
            if has_a_way && is_past_walks || has_followed() {
                return Ok(());
            } else if !has_a_way {
                break;
            }
        }
        if self.client.stat(dir).await?.parent == place.dir { Ok(()) } else { Err(Errno::ESTALE.into()) }
    }

    /// Returns once the servers have answered for every name between a directory and the top. The kernel can follow no move without them.
    async fn reach(&self, mut dir: InodeId) -> Result<()> {
        let climb = async {
            for _ in 0..LEVELS_MAX {
                if dir == self.nodes.top || dir == InodeId::ROOT {
                    break;
                }
                let (parent, name) = self.place_of(dir).await?;
                self.client.entry(parent, &name).await?;
                dir = parent;
            }
            self.client.stat(self.nodes.top).await
        };
        match Box::pin(climb).await {
            Ok(_) | Err(Error::NotFound | Error::Gone(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Whether a directory has been moved out of the mounted subfolder, by itself or with one above it. Leases usually answer this.
    pub(crate) async fn has_left(&self, node: INodeNo) -> bool {
        let mut path: Vec<_> =
            self.nodes.lock().path_up(node).map(|(node, place)| (node, place.clone())).collect();
        path.retain(|(node, _)| !self.is_fixed_directory(*node));
        let has_moved = async {
            for (level, (node, place)) in (1_usize..).zip(&path) {
                if !self.tree.leads_to(place, self.tree.inode(*node)).await.or_else(false_if_gone)? {
                    return Ok(true);
                }
                if level.is_multiple_of(LEVELS_PER_TURN) {
                    self.client.sleep(THREAD_POLL).await;
                }
            }
            Ok(false)
        };
        self.in_time(has_moved).await == Some(true)
            && self.find_path(self.tree.inode(node)).await == Some(None)
    }

    /// Has other machines follow a directory that this one has moved.
    pub(crate) async fn announce_move(&self, dir: InodeId) {
        self.moves_being_announced.fetch_add(1, Ordering::Relaxed);
        self.client.announce(dir, Flags::PLACE).await;
        self.moves_being_announced.fetch_sub(1, Ordering::Relaxed);
    }

    /// Follows a directory that another machine has changed, and perhaps moved. That machine is waiting, with its kernel's rename lock held.
    ///
    /// A rename here may hold the lock that the move needs, and be waiting for that very machine. The move is then left to finish by itself.
    pub(crate) async fn follow_if_moved(self: &Arc<Self>, dir: InodeId, node: INodeNo) {
        let (this, began, (finish, mut finished)) = (self.clone(), Instant::now(), oneshot::channel::<()>());
        self.client.spawn(async move {
            if this.has_another_machine_moved(dir, node).await {
                this.walk_to(dir, FOLLOW_OPEN_MAX).await;
            }
            drop(finish);
        });
        while let Either::Right(_) = select(&mut finished, pin!(self.client.sleep(MOVE_HOLD_UP_MAX))).await
            && began.elapsed() < FOLLOW_NOTICE_MAX
            && self.moves_being_announced.load(Ordering::Relaxed) == 0
        {}
    }

    /// The kernel follows this machine's own rename when that returns. A walk before then would find another directory than
    /// the kernel has under the new name, and the kernel would drop the one that an exchange is about to move from there.
    async fn has_another_machine_moved(&self, dir: InodeId, node: INodeNo) -> bool {
        while let (asked_at, Some(place)) = (Instant::now(), self.place_to_follow_from(node))
            && self.in_time(self.tree.leads_to(&place, dir)).await == Some(false)
        {
            if !self.nodes.lock().may_have_renamed(node, asked_at) {
                return true;
            }
            self.client.sleep(THREAD_POLL).await;
        }
        false
    }

    /// Must come before a lookup is answered with `found`. If the kernel has another directory there, it drops that one. So a directory
    /// that has only moved is followed: beforehand if it has mounts, and otherwise afterwards, which gives its programs a path again.
    ///
    /// A call that changes the name holds the lock that the move needs. It gets `EINTR`, and works when it is repeated. If the
    /// directory cannot be followed, its mounts are detached, as if it had been removed.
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
        if self.kernel.is_own_thread(thread) {
            return Ok(());
        }
        let dir = self.tree.inode(node);
        let is_alive = || self.tree.is_alive(dir);
        let may_follow =
            self.in_time(is_alive()).await != Some(false) && self.nodes.lock().may_refusal_help(node);
        // For the sake of a mount, the lookup waits through an outage, or fails with it.
        if may_follow && self.tree.has_mount_at(place).await && is_alive().await? {
            self.reach(dir).await?;
            // A wait for the move would be in vain, and would hold up every other.
            let is_in_the_way = self.tree.history.lock().has_rename_lock(thread);
            if is_in_the_way || self.walk_to(dir, FOLLOW_OPEN_MAX).await {
                if self.tree.directory_at(place) == Some(node) {
                    self.tree.follow_next(thread, node);
                }
                // After any other answer, some kernels would detach the mounts even from the directory's new place.
                return Err(Errno::EINTR.into());
            }
        } else if may_follow && self.tree.is_worked_in(node).await {
            self.tree.follow_next(thread, node);
        }
        self.nodes.lock().note_dropped(place);
        Ok(())
    }

    /// Starts the move for whose sake a thread's lookup is being refused, since the repeat may come from another thread.
    pub(crate) fn follow_after_refusal(self: &Arc<Self>, thread: u32) {
        let Some(node) = self.tree.history.lock().to_follow(thread) else { return };
        let this = self.clone();
        self.client.spawn(async move { this.follow_after_call(node).await });
    }

    /// Unless an outage spoils this, no other call is refused for the same move.
    async fn follow_after_call(&self, node: INodeNo) {
        let Some(from) = self.place_to_follow_from(node) else { return };
        let is_in_reach = async || self.in_time(self.reach(self.tree.inode(node))).await.is_some();
        let was_in_reach = is_in_reach().await;
        self.walk_to(self.tree.inode(node), FOLLOW_OPEN_MAX).await;
        if was_in_reach && is_in_reach().await {
            self.nodes.lock().note_refused(node, &from);
        }
    }

    /// Returns false if the refresher is barred from the path, or that lies outside the mount or too deep.
    async fn walk_to(&self, dir: InodeId, limit: Duration) -> bool {
        let Some(path) = self.find_path(dir).await else { return true };
        let Some(path) = path else { return false };
        let waits = 1 + path.split(|byte| *byte == b'/').count() / LEVELS_PER_WAIT;
        self.refresh_within(limit * waits as u32, self.nodes.top, INodeNo::ROOT, Goal::Child(path)).await
            != Some(None)
    }

    /// A directory's present path from the top of the mount, if each step up is answered in time.
    /// Gives `Some(None)` for a directory that has been moved out of the mounted subfolder, or lies too deep.
    async fn find_path(&self, mut dir: InodeId) -> Option<Option<Name>> {
        let (mut names, mut seen) = (vec![Name::from_static(b".")], HashSet::default());
        while dir != self.nodes.top {
            if dir == InodeId::ROOT || names.len() > LEVELS_MAX {
                return Some(None);
            }
            // Moves during the walk can lead it in a circle.
            seen.insert(dir).then_some(())?;
            let (parent, name) = self.in_time(self.place_of(dir)).await?;
            names.push(name);
            dir = parent;
        }
        names.reverse();
        Some(Some(names.join(&b'/').into()))
    }

    async fn place_of(&self, dir: InodeId) -> Result<(InodeId, Name)> {
        let PointerPage { attrs, unlisted, mut pointers } = self.client.apply(dir, ListPointers(0)).await?;
        match pointers.pop() {
            Some(pointer) => Ok((pointer.dir, pointer.name)),
            None if unlisted == 0 => Err(Error::NotFound),
            None => Ok((attrs.parent, self.name_in(attrs.parent, dir).await?)),
        }
    }

    /// A directory from before disk format 10 may have no pointer yet.
    async fn name_in(&self, parent: InodeId, dir: InodeId) -> Result<Name> {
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
    pub(crate) async fn in_time<T>(&self, work: impl Future<Output = Result<T>>) -> Option<T> {
        let (work, timer) = (pin!(work), pin!(self.client.sleep(FOLLOW_OPEN_MAX)));
        let Either::Left((result, _)) = select(work, timer).await else { return None };
        result.ok()
    }
}
