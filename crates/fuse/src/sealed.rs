//! Lets the kernel keep the names, attributes, listings and pages of sealed trees. `docs/design/seals.md` has the rules.
//!
//! A directory keeps its usual node, since programs may be working in it. A file gets a [frozen](crate::snapshots) one.

use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileAttr, FileType, FopenFlags, Generation, INodeNo, ReplyAttr, ReplyEntry};
use sixfold_fs::access_list::Access;
use sixfold_fs::inode::{Attrs, Kind};
use sixfold_fs::ops::Seal;
use sixfold_protocol::timing::KERNEL_CACHE_FOR;
use sixfold_protocol::{InodeId, WallTime};

use crate::attrs::file_attr;
use crate::caller::Requester;
use crate::failure::Result;
use crate::mount::Mount;
use crate::ops::Place;
use crate::reply::Reply;
use crate::snapshots::Way;

pub(crate) const FOR_GOOD: Duration = Duration::from_secs(1 << 25);
/// A lookup that gives this node has found nothing.
const NO_NODE: INodeNo = INodeNo(0);
const OTHERS_READ: u16 = 0o004;
const OTHERS_SEARCH: u16 = 0o001;

/// A reply with the time for which the kernel may keep it.
pub(crate) struct Timed<R>(pub(crate) R);

impl Reply for Timed<ReplyAttr> {
    type Value = (FileAttr, Duration);

    fn succeed(self, (attr, time): Self::Value) {
        self.0.attr(&time, &attr);
    }

    fn fail(self, errno: Errno) {
        self.0.error(errno);
    }
}

impl Reply for Timed<ReplyEntry> {
    type Value = (FileAttr, Duration);

    /// These attributes show the node's number in place of the inode's, so only the name may be kept.
    fn succeed(self, (attr, time): Self::Value) {
        self.0.entry_with_ttls(&KERNEL_CACHE_FOR, &time, &attr, Generation(attr.flags.into()));
    }

    fn fail(self, errno: Errno) {
        self.0.error(errno);
    }

    fn entered((attr, _): &Self::Value) -> Option<INodeNo> {
        (attr.ino != NO_NODE).then_some(attr.ino)
    }
}

impl Mount {
    /// The seal of a usual node, as far as this mount has learned of it.
    pub(crate) fn seal_of(&self, node: INodeNo) -> Seal {
        self.nodes.with(node, |record| record.seal).unwrap_or_default()
    }

    /// Whether the kernel may keep all that it learns of a directory itself. The fd keeper needs its requests about the root.
    pub(crate) fn is_fixed_directory(&self, node: INodeNo) -> bool {
        let is_fixed =
            self.nodes.with(node, |record| record.seal == Seal::Fixed && record.inode.is_directory());
        is_fixed == Some(true) && node != INodeNo::ROOT
    }

    /// The flags of a directory that is being opened.
    pub(crate) fn listing_flags(&self, node: INodeNo) -> FopenFlags {
        match self.is_fixed_directory(node) {
            true => FopenFlags::FOPEN_CACHE_DIR | FopenFlags::FOPEN_KEEP_CACHE,
            false => FopenFlags::empty(),
        }
    }

    /// A lookup in a directory that was known to be sealed before the request came.
    pub(crate) async fn lookup_sealed(
        self: Arc<Self>,
        place: Place,
        caller: Requester,
    ) -> Result<(FileAttr, Duration)> {
        let found = self.clone().lookup(place.clone(), caller).await;
        let may_last = match &found {
            Ok(attr) => self.seal_of(attr.ino) == Seal::Fixed,
            Err(failure) => failure.errno() == Errno::ENOENT,
        };
        if may_last
            && !self.kernel.is_own_thread(caller.thread)
            && let Ok(Some(attr)) = self.lasting_entry(&place, found.as_ref().ok()).await
        {
            return Ok((attr, FOR_GOOD));
        }
        Ok((found?, KERNEL_CACHE_FOR))
    }

    /// What the kernel may keep for good in place of a lookup's answer, which has `attr` unless the name is missing.
    async fn lasting_entry(&self, place: &Place, attr: Option<&FileAttr>) -> Result<Option<FileAttr>> {
        let inode = attr.map(|attr| self.nodes.inode(attr.ino));
        // The usual answer can be a stand-in.
        let is_true = self.client.entry(place.dir, &place.name).await?.map(|entry| entry.inode) == inode;
        if !is_true || !self.may_skip_checks(&self.client.access(place.dir).await?) {
            return Ok(None);
        }
        let Some((inode, attr)) = inode.zip(attr) else {
            return Ok(Some(file_attr(InodeId(NO_NODE.0), &Attrs::new(Kind::File, 0, WallTime(0)))));
        };
        match attr.kind {
            FileType::Directory => {
                drop(self.nodes.with(attr.ino, |record| record.copy.as_mut()?.stop_following()));
                Ok(Some(*attr))
            }
            // With another node, the kernel would show the open file as deleted. And only its own lookup shows that a squashed
            // root has come by a path, and not by a handle.
            FileType::RegularFile | FileType::Symlink
                if !self.handles.is_open(inode) && !self.squashes_root =>
            {
                let access =
                    Access { attrs: self.client.stat(inode).await?, ..self.client.access(inode).await? };
                if !self.may_skip_checks(&access) {
                    return Ok(None);
                }
                self.forget(attr.ino, 1);
                Ok(Some(self.snapshots.enter_with(None, inode, access, Way::Sealed(place.clone()))))
            }
            _ => Ok(None),
        }
    }

    /// The error for a move out of a sealed directory. Between quotas `mv` must get `EXDEV` for every name, or it copies only some.
    pub(crate) async fn refuse_move(self: Arc<Self>, from: InodeId, to: InodeId) -> Result<()> {
        let is_within = self.client.project_of(from).await? == self.client.project_of(to).await?;
        Err(if is_within { Errno::EPERM } else { Errno::EXDEV }.into())
    }

    /// The kernel knows nothing of squashing. So where root is squashed, it may keep only what is open to all.
    /// A gateway shows root another mode than others, if a list takes a right away.
    fn may_skip_checks(&self, access @ Access { attrs, lists }: &Access) -> bool {
        let rights = OTHERS_READ | if attrs.kind == Kind::Directory { OTHERS_SEARCH } else { 0 };
        (!self.squashes_root || attrs.mode & rights == rights && lists.grants.is_none())
            && (!self.is_gateway || access.safe_mode() == attrs.mode)
    }

    /// The reply to a `GETATTR` of a usual node that was known to be sealed before the request came. `attr` is the usual answer.
    ///
    /// Every path into a tree sends one for its top. So that is where a removal hides what kernels have kept.
    pub(crate) async fn stat_sealed(
        &self,
        inode: InodeId,
        node: INodeNo,
        attr: FileAttr,
        thread: u32,
    ) -> Result<(FileAttr, Duration)> {
        if self.kernel.is_own_thread(thread) {
            return Ok((attr, KERNEL_CACHE_FOR));
        }
        if self.seal_of(node) == Seal::Ending {
            return Err(Errno::ESTALE.into());
        }
        if self.is_fixed_directory(node) && self.may_skip_checks(&self.client.access(inode).await?) {
            return Ok((file_attr(inode, &self.client.stat(inode).await?), FOR_GOOD));
        }
        Ok((attr, KERNEL_CACHE_FOR))
    }
}
