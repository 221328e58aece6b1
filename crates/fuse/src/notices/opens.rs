//! The references that open files need.

use std::sync::Arc;

use fuser::{Errno, INodeNo, OpenAccMode, OpenFlags};
use sixfold_fs::Reference;
use sixfold_fs::inode::{Attrs, Kind};
use sixfold_protocol::InodeId;
use sixfold_protocol::reference::Flags;

use super::NodeCopy;
use super::size::Creator;
use super::uses::Use;
use crate::failure::Result;
use crate::mount::Mount;
use crate::ops::{OPEN_TO_RUN, Position};
use crate::pages::PageUser;

/// While this lives, the kernel's copy of a node follows other machines' changes.
pub(crate) struct Following {
    mount: Arc<Mount>,
    pub(crate) node: INodeNo,
    pub(crate) flags: OpenFlags,
    _reference: Option<Reference>,
    _use: Option<Use>,
    creator: Option<Arc<Creator>>,
    pub(crate) pages: Option<PageUser>,
}

impl Following {
    /// Gives the size for the reply to a `CREATE`, which the kernel never discards. Until the thread has woken, the kernel may
    /// not even have the node. The same `open` then goes on to send a `GETATTR`, or releases the file if it has been killed.
    ///
    /// Notices wait for that, so the reply must not wait for the leader any more.
    pub(crate) fn note_creator(&mut self, thread: u32) -> Option<u64> {
        self.mount.with_copy(self.node, |copy| {
            let size = copy.goal();
            copy.size.note_told(size);
            copy.size.creators.push(self.creator.insert(Arc::new(Creator { thread, size })).clone());
            size
        })
    }
}

impl Drop for Following {
    fn drop(&mut self) {
        if let Some(own) = &self.creator {
            self.mount.with_copy(self.node, |copy| copy.size.creators.retain(|it| !Arc::ptr_eq(it, own)));
        }
        self.mount.count_open(self.node, self.flags, -1);
    }
}

/// Which of the two flags that exclude each other an open file has, if any.
pub(crate) fn claim_of(flags: OpenFlags) -> Flags {
    match flags.acc_mode() {
        _ if flags.0 & OPEN_TO_RUN != 0 => Flags::RUNS,
        OpenAccMode::O_RDONLY => Flags::empty(),
        _ => Flags::WRITES,
    }
}

/// The reference under which an open file is made longer.
pub(crate) fn flags_to_extend(flags: OpenFlags) -> Flags {
    let mut wanted = Flags::ATTRIBUTES | Flags::SIZE | claim_of(flags);
    wanted.set(Flags::GROWTH, flags.acc_mode() == OpenAccMode::O_RDWR);
    wanted
}

impl Mount {
    /// Refuses to write a file that any machine is running, and to run one that any is writing.
    /// A file that has never been executable needs no question.
    pub(crate) async fn claim(
        &self,
        inode: InodeId,
        attrs: &Attrs,
        flag: Flags,
    ) -> Result<Option<(Reference, Use)>> {
        if flag.is_empty() || !attrs.may_be_running() {
            return Ok(None);
        }
        let reference = self.client.claim(inode, flag).await?.ok_or(Errno::ETXTBSY)?;
        let mut own = self.uses.try_add(inode, flag);
        if own.is_none() {
            Box::pin(self.finish_closes(inode)).await;
            own = self.uses.try_add(inode, flag);
        }
        Ok(Some((reference, own.ok_or(Errno::ETXTBSY)?)))
    }

    /// Must come before an `open` is answered. It counts once the node has [caught up](Self::catch_up_size).
    pub(crate) fn follow_open(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        flags: OpenFlags,
    ) -> Following {
        let mut wanted = Flags::ATTRIBUTES | claim_of(flags);
        wanted.set(Flags::SIZE, self.with_copy(node, |copy| copy.attrs.kind) == Some(Kind::File));
        let _reference = (!inode.is_directory()).then(|| self.client.refer(inode, wanted));
        self.count_open(node, flags, 1);
        let _use = (!claim_of(flags).is_empty()).then(|| self.uses.add(inode, claim_of(flags)));
        Following { mount: self.clone(), node, flags, _reference, _use, creator: None, pages: None }
    }

    fn count_open(self: &Arc<Self>, node: INodeNo, flags: OpenFlags, change: i32) {
        let (mode, appends) = (flags.acc_mode(), flags.0 & libc::O_APPEND != 0);
        self.change_needs(node, |NodeCopy { opens, running, has_appended, .. }| {
            if flags.0 & OPEN_TO_RUN != 0 {
                opens.runners += change;
                running.take_if(|_| opens.runners == 0);
            }
            opens.all += change;
            opens.readers += change * i32::from(mode != OpenAccMode::O_WRONLY);
            opens.writers += change * i32::from(mode != OpenAccMode::O_RDONLY && !appends);
            opens.appenders += change * i32::from(mode != OpenAccMode::O_RDONLY && appends);
            if opens.all == 0 {
                (*has_appended, opens.have_extended) = (false, false);
            }
        });
    }

    /// Makes a change, and then takes or drops the reference for the file's growth.
    fn change_needs(self: &Arc<Self>, node: INodeNo, work: impl FnOnce(&mut NodeCopy)) {
        let inode = self.nodes.inode(node);
        self.change_copy(node, |copy| {
            work(copy);
            let is_needed = copy.opens.have_extended && copy.opens.readers > 0;
            if copy.attrs.kind == Kind::File && is_needed != copy.reference.is_some() {
                copy.reference = is_needed.then(|| self.client.refer(inode, Flags::GROWTH));
            }
        });
    }

    /// Must come before a change that may take the size to `end`. Its caller gives the kernel that size only when it wakes, and
    /// others may be shown the change before. So a machine on which a read could miss it gets the notice too.
    pub(crate) async fn follow_own_growth(self: &Arc<Self>, at: Position, end: u64) {
        let Position { inode, node, .. } = at;
        let growth =
            |copy: &mut NodeCopy| (end > copy.size.least_written).then_some(copy.opens.have_extended);
        let Some(has_extended) = self.with_copy(node, growth).flatten() else { return };
        if !has_extended {
            self.change_needs(node, |copy| copy.opens.have_extended = true);
        }
        if self.with_copy(node, |copy| copy.reference.is_some()) == Some(true)
            && self.client.is_writable(inode.set())
        {
            // After a failure, reads wait at the turnstile.
            _ = Box::pin(self.read_for_references(inode, node)).await;
        }
    }

    /// Waits until the kernel has the size and permissions from which the notices count.
    pub(crate) async fn catch_up_size(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
    ) -> sixfold_fs::Result<()> {
        self.read_for_references(inode, node).await?;
        self.check_program(node).await?;
        self.give_permissions(inode, node).await?;
        if !inode.is_directory() {
            self.need_copy(node, NodeCopy::is_settled).await?;
        }
        Ok(())
    }

    /// The holder of pages looks after its own flag.
    pub(super) fn is_sure(&self, inode: InodeId) -> bool {
        self.client.is_sure(inode, self.client.reference_flags(inode) - Flags::PAGES)
    }
}
