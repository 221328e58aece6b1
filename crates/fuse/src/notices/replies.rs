//! Every reply with attributes in it passes through here on its way to the kernel.
//!
//! The kernel silently discards the attributes in a reply if a write to the file, or another reply, has finished
//! since the request was sent (`fuse_change_attributes`). It shows them to `stat` all the same, but any other call
//! goes on with the old copy. So before it replies, the mount makes sure that the kernel's copy of the size, the
//! permissions and the link count will not mislead that call.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use fuser::{Errno, FileAttr, INodeNo};
use futures::future::select;
use sixfold_fs::identity::Permissions;
use sixfold_fs::inode::{Attrs, Kind};
use sixfold_fs::item::DirEntry;
use sixfold_fs::ops::StatToRead;
use sixfold_fs::{Detail, Error, Found};
use sixfold_protocol::InodeId;
use sixfold_protocol::reference::Flags;

use super::size::Caller;
use super::{CUT_WAIT_MAX, NodeCopy};
use crate::attrs::file_attr;
use crate::caller::Requester;
use crate::failure::{Failure, Result};
use crate::kernel::Goal;
use crate::mount::Mount;
use crate::quirks::{Look, Syscall};

const STICKY: u16 = libc::S_ISVTX as u16;

impl Mount {
    /// What the reply to a `LOOKUP` in `dir` must tell. Permissions are leased even while an inode keeps changing, and the
    /// kernel asks again before it shows attributes to a program, or opens a file.
    ///
    /// A rename leaves its source's link count alone, and nobody here can miss a link of a file that the kernel did not have.
    /// Of such a file that is being replaced the kernel checks only the kind, unless the directory is sticky.
    pub(crate) async fn needed_detail(&self, dir: InodeId, entry: DirEntry, look: &Look<'_>) -> Detail {
        if entry.inode.is_directory() {
            return Detail::Permissions;
        } else if self.client.is_cached(entry.inode) {
            return Detail::Attrs;
        }
        let Some(call) = look.at_once().await else { return Detail::Attrs };
        let (is_new, is_target) =
            (self.nodes.of(entry.inode).is_empty(), self.tree.is_past_target(look.thread));
        let is_sticky = async || self.client.permissions(dir).await.map_or(true, |it| it.mode & STICKY != 0);
        match call.rename_flags() {
            Some(0)
                if is_target
                    && is_new
                    && entry.kind == Kind::File
                    && !self.may_be_a_layer()
                    && !is_sticky().await =>
            {
                Detail::Kind
            }
            Some(_) if !is_target => Detail::Permissions,
            _ if call.uses_link_count() && (call.is_link() || !is_new) => Detail::Attrs,
            _ => Detail::Permissions,
        }
    }

    pub(crate) fn may_be_a_layer(&self) -> bool {
        self.may_be_a_layer.load(Ordering::Relaxed)
    }

    /// The reply to a `LOOKUP` that arrived at `began`. `known` is the directory that the kernel had under the name.
    pub(crate) async fn lookup_reply(
        self: &Arc<Self>,
        node: INodeNo,
        Found { inode, attrs, detail, .. }: Found,
        began: Instant,
        thread: u32,
    ) -> Result<FileAttr> {
        self.enter_copy(node, &attrs, began, detail != Detail::Attrs);
        self.wait_for_remover(node, attrs.links);
        if !self.kernel.is_own_thread(thread) {
            self.pass_late_notice(inode, node, &attrs, began).await.inspect_err(|_| self.forget(node, 1))?;
            self.give_permissions(inode, node).await.inspect_err(|_| self.forget(node, 1))?;
        }
        Ok(self.unshown_reply(node, inode, attrs, began))
    }

    /// The reply to a request that has made a name. The kernel checks no permission by this reply.
    pub(crate) fn entry_reply(
        &self,
        node: INodeNo,
        inode: InodeId,
        attrs: Attrs,
        began: Instant,
    ) -> FileAttr {
        self.enter_copy(node, &attrs, began, false);
        self.unshown_reply(node, inode, attrs, began)
    }

    /// The reply to a `LINK`, which the kernel never discards.
    pub(crate) async fn link_reply(
        self: &Arc<Self>,
        node: INodeNo,
        inode: InodeId,
        attrs: Attrs,
        began: Instant,
        thread: u32,
    ) -> Result<FileAttr> {
        self.enter_copy(node, &attrs, began, false);
        let attr =
            self.binding_reply(node, inode, attrs, thread).await.inspect_err(|_| self.forget(node, 1))?;
        Ok(FileAttr { ino: node, ..attr })
    }

    /// Must come before the reply to a `STATFS`, which overlayfs sends to each of its layers when it is mounted.
    pub(crate) async fn note_statfs(&self, thread: u32) {
        if Syscall::of(thread, &self.proc).await.is_none_or(|call| call.mounts()) {
            self.may_be_a_layer.store(true, Ordering::Relaxed);
        }
    }

    /// The reply to a `GETATTR`. One that `is_for_seek` names an open file, and `lseek` then uses the kernel's size.
    ///
    /// An `open` checks the permissions of a file that it has just created. If this mount was paused in between, and
    /// another machine has deleted the file, `ESTALE` would make the kernel create the file a second time.
    pub(crate) async fn stat(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        Requester { thread, .. }: Requester,
        is_for_seek: bool,
    ) -> Result<FileAttr> {
        let _locked = is_for_seek.then(|| self.begin_locked_call(node));
        self.ensure_move(thread, node, None).await?;
        if self.kernel.is_own_thread(thread)
            && (!inode.is_directory()
                || matches!(self.kernel.goal_of(thread), Some(Goal::Reach | Goal::Reply))
                || self.with_copy(node, |copy| copy.heeding > 0) == Some(true))
        {
            // Each probe has a thread of its own, and no file has an odd count.
            let mark = if self.kernel.goal_of(thread) == Some(Goal::Probe) { thread % 4 * 2 + 1 } else { 0 };
            return self
                .refresh_reply(node, inode, thread)
                .map(|it| FileAttr { blocks: it.blocks + u64::from(mark), ..it });
        }
        let created = self.with_copy(node, |copy| {
            let created = copy.size.creators.extract_if(.., |creator| creator.thread == thread).count();
            (created > 0).then_some(copy.attrs)
        });
        let read = pin!(async {
            loop {
                let attr = self.read_attrs(inode, node, thread, is_for_seek).await?;
                if !is_for_seek || self.keep_size_for_seeker(node, thread, attr.size) {
                    return Ok(attr);
                }
            }
        });
        let read = select(read, pin!(self.count_if_locked(node, thread))).await.factor_first().0;
        match (read, created.flatten()) {
            (Err(Failure::Volume(Error::Gone(_))), Some(attrs)) => {
                Ok(file_attr(inode, &Attrs { links: 0, ..attrs }))
            }
            (Ok(attr), Some(_)) => {
                self.need_copy(node, NodeCopy::is_settled).await?;
                Ok(attr)
            }
            (result, _) => result,
        }
    }

    /// Holds all raises back until a seeker has woken. That fails if a notice has taken the kernel beyond the `committed` size,
    /// since other kernels may lack that one. A leader answers a read ahead of its next notice, so a second try is rare.
    fn keep_size_for_seeker(&self, node: INodeNo, thread: u32, committed: u64) -> bool {
        let keep = |copy: &mut NodeCopy| {
            copy.size.answered = (copy.goal() <= committed).then_some(thread);
            copy.size.answered.is_some()
        };
        self.with_copy(node, keep) != Some(false)
    }

    async fn read_attrs(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        thread: u32,
        is_for_seek: bool,
    ) -> Result<FileAttr> {
        // Of an inode that others keep changing, the mount asks only for what the call uses.
        let call = if is_for_seek { None } else { self.call_if_changing(inode, thread).await };
        let _locked =
            call.as_ref().is_some_and(Syscall::is_checked_under_lock).then(|| self.count_locked_call(node));
        // The `OPEN` that follows a file's check catches up with its size. That could be a cut, which is best made by this reply.
        let is_unopened = |copy: &mut NodeCopy| copy.has_sizes_since.is_none() && copy.opens.all == 0;
        let is_unused = || self.with_copy(node, is_unopened) == Some(true) && !self.may_have_pages(node);
        let is_followed = || self.has_each_size(inode, node) == Some(true);
        let only_checks = |call: Syscall| match inode.is_directory() {
            true => call.shows_no_attrs(),
            false => call.open_mode().is_some() && (is_followed() || is_unused()),
        };
        let will_read =
            !inode.is_directory() && call.as_ref().and_then(Syscall::open_mode) == Some(libc::O_RDONLY);
        let needs_only_permissions = !self.may_be_a_layer() && call.is_some_and(only_checks);
        let began = Instant::now();
        let attrs = if needs_only_permissions {
            self.client.permissions(inode).await?
        } else if will_read {
            self.client.apply(inode, StatToRead).await?
        } else {
            self.client.stat(inode).await?
        };
        let mut attrs = self.allow_for_stores(node, attrs).await?;
        self.enter_copy(node, &attrs, began, needs_only_permissions);
        if needs_only_permissions && attrs.kind == Kind::File {
            attrs.size = self.with_copy(node, |copy| copy.goal()).unwrap_or(attrs.size);
        }
        if inode.is_directory() && attrs.links > 0 {
            self.ensure_parent(node, (!needs_only_permissions).then_some(attrs.parent), thread).await?;
        }
        self.wait_for_remover(node, attrs.links);
        if !self.kernel.is_own_thread(thread) {
            self.pass_late_notice(inode, node, &attrs, began).await?;
            self.give_permissions(inode, node).await?;
        }
        if attrs.kind == Kind::File && !needs_only_permissions {
            self.give_size_for_stat(node, attrs.size, is_for_seek).await?;
        }
        Ok(self.discardable_reply(node, inode, &attrs, began))
    }

    /// While another thread extends the file, Linux 7.3 shows `stat` the smaller of the reply and its own size.
    async fn give_size_for_stat(self: &Arc<Self>, node: INodeNo, size: u64, is_for_seek: bool) -> Result<()> {
        self.with_copy(node, |copy| {
            copy.note_shown(size);
            if is_for_seek {
                copy.size.note_caller(Caller::Seeker);
            }
        });
        let has_size = |copy: &NodeCopy| copy.size.least >= size.min(copy.goal());
        if is_for_seek {
            self.await_goal(node).await?;
        } else {
            self.need_copy(node, has_size).await?;
        }
        Ok(())
    }

    /// The leader may be waiting for this very refresh, so it is answered from what the mount knows.
    pub(crate) fn refresh_reply(&self, node: INodeNo, inode: InodeId, thread: u32) -> Result<FileAttr> {
        // Whoever takes the smaller size makes the cut, and only this refresher's return is awaited before a raise.
        let may_lower = self.kernel.goal_of(thread) == Some(Goal::Size);
        let began = Instant::now();
        self.wait_for_remover(node, self.with_copy(node, |copy| copy.attrs.links).unwrap_or(0));
        let lowered = self.with_copy(node, |copy| {
            // If the file has grown again meanwhile, that is left to a raise.
            let lower = copy.goal().min(copy.size.least);
            let (size, lowers) = match may_lower && copy.size.is_lowering() && !copy.size.is_being_set {
                // This calls the lowering off.
                true if !copy.heeds_cut_in_turn() && copy.lacks_cut_page(lower) => (copy.size.most, false),
                true => (lower, true),
                // A reply with another size would be voided.
                false if copy.attrs.kind == Kind::File => (copy.size.most, false),
                false => (copy.goal(), false),
            };
            let attrs = Attrs { size, ..copy.attrs };
            if lowers {
                copy.size.note_told(attrs.size);
            }
            (attrs, lowers)
        });
        Ok(match lowered.ok_or(Errno::ENOENT)? {
            (attrs, true) => self.noted_reply(node, inode, &attrs, began),
            (attrs, false) => self.discardable_reply(node, inode, &attrs, began),
        })
    }

    /// Runs the `change` that a `SETATTR` asks for, and makes the reply.
    pub(crate) async fn set_attrs_reply(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        thread: u32,
        change: impl Future<Output = Result<Attrs>>,
    ) -> Result<FileAttr> {
        let is_programs = !self.kernel.is_own_thread(thread);
        let noticed = self.with_copy(node, |copy| {
            (copy.size.is_being_set, copy.size.is_set_by_program) = (true, is_programs);
            (copy.heeding > 0).then_some(copy.attrs)
        });
        let _locked = self.begin_locked_call(node);
        let began = Instant::now();
        // The refresher's `chown` changes nothing: it only wants a reply that the kernel cannot discard.
        let changed = match (!is_programs, noticed.flatten()) {
            (true, Some(attrs)) => return self.binding_reply(node, inode, attrs, thread).await,
            (true, None) => self.client.stat(inode).await.map_err(Failure::from),
            (false, _) => change.await,
        };
        let attrs =
            changed.inspect_err(|_| _ = self.change_copy(node, |copy| copy.size.is_being_set = false))?;
        if self.with_copy(node, |copy| copy.learn_from_change(&attrs, began)) == Some(false) {
            self.read_again(inode, node).await;
        }
        self.binding_reply(node, inode, attrs, thread).await
    }

    /// A reply that the kernel cannot discard. With a larger size than its own, it would zero what the file has
    /// gained in a cached page, so the size is raised first. No raise may be left to run late, either.
    async fn binding_reply(
        self: &Arc<Self>,
        node: INodeNo,
        inode: InodeId,
        mut attrs: Attrs,
        thread: u32,
    ) -> Result<FileAttr> {
        let is_ready = |copy: &NodeCopy| {
            !copy.size.is_moving() && (copy.size.least >= copy.goal() || copy.size.is_cutting())
        };
        self.await_copy(node, CUT_WAIT_MAX, |copy| !copy.size.is_cutting()).await;
        let ready = self.need_copy(node, is_ready).await;
        ready.inspect_err(|_| _ = self.change_copy(node, |copy| copy.size.is_being_set = false))?;
        let (is_leased, is_refresh) = (self.is_lease_held(node), self.kernel.is_own_thread(thread));
        self.change_copy(node, |copy| {
            let Attrs { mode, uid, gid, .. } = copy.attrs;
            let size = if copy.size.is_cutting() && copy.size.least < copy.goal() {
                copy.size.least
            } else if !is_leased
                && copy.goal() > 0
                && (!copy.locked_pages.is_empty()
                    || is_refresh && copy.opens.readers > 0
                    || copy.cut_needs_lease())
            {
                // After a new size the caller would wait for every locked page. Those of an empty file need no leader.
                copy.size.most.max(copy.goal())
            } else {
                copy.goal()
            };
            attrs = Attrs { size, mode, uid, gid, ..attrs };
            copy.size.note_setter(attrs.size);
            copy.size.answered = Some(thread);
            copy.size.is_being_set = false;
            copy.permissions.note_told(Permissions::of(inode, &attrs));
            // A refresher says so itself, once it has woken.
            if !is_refresh {
                copy.permissions.note_taken(Permissions::of(inode, &attrs));
            }
        });
        self.tree.with_link_count(node, |count| count.note_exact(attrs.links));
        Ok(file_attr(inode, &attrs))
    }

    /// Takes what a read has found. A directory or a special file is followed for as long as the kernel has it.
    fn enter_copy(&self, node: INodeNo, attrs: &Attrs, began: Instant, has_only_permissions: bool) {
        if attrs.seal != sixfold_fs::ops::Seal::None {
            self.nodes.with(node, |record| record.seal = record.seal.max(attrs.seal));
        }
        self.nodes.with(node, |record| match &mut record.copy {
            Some(copy) if has_only_permissions => copy.learn_permissions(attrs, began),
            Some(copy) => copy.learn(attrs, began),
            None => {
                let copy = record.copy.insert(Box::new(NodeCopy::new(record.inode, *attrs, began)));
                copy.reference = match attrs.kind {
                    Kind::File | Kind::Symlink => None,
                    Kind::Directory => {
                        Some(self.client.refer(record.inode, Flags::ATTRIBUTES | Flags::PLACE))
                    }
                    _ => Some(self.client.refer(record.inode, Flags::ATTRIBUTES)),
                };
            }
        });
    }

    /// A reply whose size no program is shown.
    fn unshown_reply(&self, node: INodeNo, inode: InodeId, mut attrs: Attrs, began: Instant) -> FileAttr {
        attrs.size = self.with_copy(node, |copy| copy.goal()).unwrap_or(attrs.size);
        FileAttr { ino: node, ..self.discardable_reply(node, inode, &attrs, began) }
    }

    /// Voids the reply if something newer is known, or if it could move a file's size. Its caller would then cut the pages
    /// at a moment that the mount does not see, perhaps after the file has been opened and has grown.
    fn discardable_reply(&self, node: INodeNo, inode: InodeId, attrs: &Attrs, began: Instant) -> FileAttr {
        let may_be_taken = self.with_copy(node, |copy| {
            let is_size_right = attrs.kind != Kind::File
                || copy.size.is(attrs.size) && (copy.opens.readers == 0 || !copy.size.awaits_writer());
            // A kernel that has just forgotten the node makes a new one from the reply, even if that is voided.
            let may_be_new = copy.opens.all == 0 && copy.size.cuts == 0 && attrs.size == copy.goal();
            if attrs.kind == Kind::File && (is_size_right || may_be_new) {
                copy.size.note_told(attrs.size);
            }
            is_size_right && Permissions::of(inode, attrs) == Permissions::of(inode, &copy.attrs)
        });
        if may_be_taken == Some(false) {
            self.kernel.void_replies(node);
        }
        self.noted_reply(node, inode, attrs, began)
    }

    fn noted_reply(&self, node: INodeNo, inode: InodeId, attrs: &Attrs, began: Instant) -> FileAttr {
        self.with_copy(node, |copy| copy.permissions.note_told(Permissions::of(inode, &copy.attrs)));
        if !inode.is_directory() {
            self.tree.with_link_count(node, |count| count.note(attrs.links, began));
        }
        file_attr(inode, attrs)
    }
}
