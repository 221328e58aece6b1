//! The little that a mount remembers. Everything about the files themselves is the client's to cache.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use fuser::{FileAttr, FileHandle, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sixfold_client::{Client, Open};
use sixfold_protocol::InodeId;
use sixfold_protocol::metadata::Attrs;

use crate::attrs::file_attr;
use crate::bounds::Bounds;
use crate::file_locks::FileLocks;
use crate::kernel_copies::KernelCopies;
use crate::meter::Meter;
use crate::nodes::{Found, Nodes};
use crate::paths::Paths;
use crate::sizes::Sizes;
use crate::trails::Trails;

/// Shared by the tasks that serve requests. Its methods are spread over the modules, by subject.
pub(crate) struct Mount {
    pub(crate) client: Client,
    pub(crate) file_locks: Mutex<FileLocks>,
    pub(crate) nodes: Mutex<Nodes>,
    pub(crate) trails: Mutex<Trails>,
    pub(crate) sizes: Sizes,
    pub(crate) copies: KernelCopies,
    pub(crate) meter: Meter,
    paths: Mutex<Paths>,
    handles: Mutex<FxHashMap<FileHandle, Handle>>,
    handles_made: AtomicU64,
}

/// An open file or directory.
pub(crate) struct Handle {
    inode: InodeId,
    path: Arc<str>,
    /// A file lock on the inode was lost while this was open, so pages mapped through it must not be committed.
    outlived_a_lock: bool,
    _open: Open,
}

impl Mount {
    pub(crate) fn new(client: Client) -> Self {
        Self {
            client,
            file_locks: Mutex::default(),
            nodes: Mutex::default(),
            meter: Meter::default(),
            trails: Mutex::default(),
            sizes: Sizes::default(),
            copies: KernelCopies::default(),
            paths: Mutex::new(Paths::new()),
            handles: Mutex::default(),
            handles_made: AtomicU64::new(0),
        }
    }

    /// Keeps `inode` alive, named or not, until the handle is taken back.
    pub(crate) fn make_handle(&self, inode: InodeId) -> FileHandle {
        let id = FileHandle(self.handles_made.fetch_add(1, Ordering::Relaxed));
        let path = self.paths.lock().of(inode);
        let handle = Handle { inode, path, outlived_a_lock: false, _open: self.client.open(inode) };
        self.handles.lock().insert(id, handle);
        id
    }

    /// Makes the write-back of mapped pages fail for every handle that `inode` has now.
    pub(crate) fn refuse_write_back(&self, inode: InodeId) {
        let mut handles = self.handles.lock();
        handles
            .values_mut()
            .filter(|handle| handle.inode == inode)
            .for_each(|handle| handle.outlived_a_lock = true);
    }

    pub(crate) fn may_write_back(&self, id: FileHandle) -> bool {
        self.handles.lock().get(&id).is_none_or(|handle| !handle.outlived_a_lock)
    }

    pub(crate) fn take_handle(&self, id: FileHandle) -> Option<Handle> {
        self.handles.lock().remove(&id)
    }

    /// Notes what a name leads to, and [chooses](Nodes::enter) its node.
    pub(crate) fn enter(&self, found: &Found) -> (INodeNo, bool) {
        self.paths.lock().remember(found.place.dir, &found.place.name, found.inode);
        self.nodes.lock().enter(found)
    }

    /// The attributes with which the kernel is to make or refresh a node, for a request that `began` then.
    pub(crate) async fn node_attr(
        &self,
        node: INodeNo,
        inode: InodeId,
        attrs: Attrs,
        began: Instant,
    ) -> FileAttr {
        let attr = if self.sizes.would_lower(node, attrs.size, began) {
            let _turn = self.sizes.turn_alone(node).await;
            self.note_answer(node, inode, &self.client.stat(inode).await.unwrap_or(attrs), began)
        } else {
            self.note_answer(node, inode, &attrs, began)
        };
        FileAttr { ino: node, ..attr }
    }

    /// Every answer with attributes in it passes through here, on its way to the kernel.
    pub(crate) fn note_answer(
        &self,
        node: INodeNo,
        inode: InodeId,
        attrs: &Attrs,
        began: Instant,
    ) -> FileAttr {
        self.sizes.note(node, inode, attrs.size);
        self.with_bounds(node, |bounds| bounds.note(attrs, began));
        file_attr(inode, attrs)
    }

    /// Does nothing for a directory.
    pub(crate) fn with_bounds<T>(&self, node: INodeNo, work: impl FnOnce(&mut Bounds) -> T) -> Option<T> {
        self.nodes.lock().bounds(node).map(work)
    }

    /// The path by which an inode was opened, or else last reached. For the log only.
    pub(crate) fn path(&self, inode: InodeId) -> Arc<str> {
        let handles = self.handles.lock();
        let opened = handles.values().find(|handle| handle.inode == inode);
        opened.map_or_else(|| self.paths.lock().of(inode), |handle| handle.path.clone())
    }
}
