//! Answers each lookup with a node from which the kernel will draw no wrong conclusion.

use std::time::Instant;

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use sixfold_fs::inode::{Attrs, Kind};
use sixfold_fs::{Client, Error, Rename};
use sixfold_protocol::InodeId;

use super::history::{Context, Lookup, RequestHistory};
use super::link_count::LinkCount;
use super::nodes::{Found, Nodes};
use super::syscall::Syscall;
use crate::failure::Result;
use crate::ops::Place;

/// A model of the kernel's tree of nodes. It must be told of every request that changes that tree.
pub(crate) struct KernelTree {
    client: Client,
    nodes: Mutex<Nodes>,
    history: Mutex<RequestHistory>,
}

impl KernelTree {
    pub(crate) fn new(client: Client) -> Self {
        Self { client, nodes: Mutex::default(), history: Mutex::default() }
    }

    pub(crate) fn inode(&self, node: INodeNo) -> InodeId {
        self.nodes.lock().inode(node)
    }

    /// Runs the `search` for a name, and chooses the node with which the kernel is answered.
    pub(crate) async fn lookup(
        &self,
        place: &Place,
        thread: u32,
        search: impl Future<Output = sixfold_fs::Result<(InodeId, Attrs)>>,
    ) -> Result<(INodeNo, InodeId, Attrs)> {
        let (began, context) = (Instant::now(), &self.history.lock().begin_lookup(thread, place));
        let (inode, attrs) = search.await?;
        if let Some(source) = &context.source
            && self.would_refuse_wrongly(source, inode, thread).await?
        {
            // The kernel then sends the rename, which examines both names at one moment.
            return Err(Errno::ENOENT.into());
        }
        let false_ancestor = self.false_ancestor(inode, context.other_dir).await?;
        let links_needed = self.links_needed(inode, &attrs, thread).await;
        let is_private = self.needs_private_node(inode, place, context, thread).await;

        let found = Found { place, inode, began, context, false_ancestor, links_needed, is_private };
        let (node, is_moving) = self.nodes.lock().enter(&found);
        self.history.lock().note_lookup(thread, Lookup { place: place.clone(), inode, node }, is_moving);
        Ok((node, inode, attrs))
    }

    /// The node for a name that a request has made, or has lost a race to make.
    pub(crate) fn enter(&self, place: &Place, inode: InodeId, began: Instant) -> INodeNo {
        self.nodes.lock().enter(&Found::plain(place, inode, began, &Context::default())).0
    }

    /// Counts the lookup that comes with the reply to a `link`.
    pub(crate) fn enter_again(&self, node: INodeNo) {
        self.nodes.lock().enter_again(node);
    }

    /// Runs `on_last` if the kernel has now forgotten the node, before any lookup can make the node anew.
    pub(super) fn forget(&self, node: INodeNo, lookups: u64, on_last: impl FnOnce()) {
        let mut nodes = self.nodes.lock();
        if nodes.forget(node, lookups) {
            on_last();
        }
    }

    /// Notes a thread's `GETATTR`. This must be called in the order of the kernel's requests.
    pub(crate) fn note_getattr(&self, thread: u32, node: INodeNo) {
        let moved = self.history.lock().note_getattr(thread, node);
        moved.into_iter().for_each(|lookup| self.nodes.lock().confirm_move(lookup));
    }

    /// Does nothing for a directory.
    pub(super) fn with_link_count<T>(
        &self,
        node: INodeNo,
        work: impl FnOnce(&mut LinkCount) -> T,
    ) -> Option<T> {
        self.nodes.lock().link_count(node).map(work)
    }

    /// Runs an `unlink` or an `rmdir`. `remove` is given the directory that it must find at `place`, if any.
    pub(crate) async fn remove<F: Future<Output = sixfold_fs::Result<()>>>(
        &self,
        place: &Place,
        thread: u32,
        remove: impl FnOnce(Option<InodeId>) -> F,
    ) -> Result<()> {
        let node = self.history.lock().found_at(thread, place);
        self.remove_node(node, thread, remove).await?;
        node.into_iter().for_each(|node| self.nodes.lock().note_removal(node, place));
        Ok(())
    }

    /// Runs a rename. `rename` is given the directory that it must find at `to`, if any.
    pub(crate) async fn rename<F: Future<Output = sixfold_fs::Result<()>>>(
        &self,
        [from, to]: [&Place; 2],
        how: Rename,
        thread: u32,
        rename: impl FnOnce(Option<InodeId>) -> F,
    ) -> Result<()> {
        let [source, target] = [from, to].map(|place| self.history.lock().found_at(thread, place));
        self.remove_node(target.filter(|_| how == Rename::Replace), thread, rename).await?;
        let mut nodes = self.nodes.lock();
        source.into_iter().for_each(|node| nodes.note_rename(node, from, to));
        match target {
            Some(node) if how == Rename::Exchange => nodes.note_rename(node, to, from),
            Some(node) => nodes.note_removal(node, to),
            None => {}
        }
        Ok(())
    }

    /// After a success the kernel marks the directory node that it had found as dead, even if another machine has
    /// meanwhile moved that directory away, and whoever is in the directory then gets `ENOENT`. So the change must
    /// meet that very directory, or fail with `ESTALE`. The kernel repeats a call only once after `ESTALE`, so the
    /// repeat removes whatever it meets, unless the node is open.
    async fn remove_node<F: Future<Output = sixfold_fs::Result<()>>>(
        &self,
        node: Option<INodeNo>,
        thread: u32,
        remove: impl FnOnce(Option<InodeId>) -> F,
    ) -> Result<()> {
        let expected = node.and_then(|node| {
            self.with_link_count(node, LinkCount::begin_unlink);
            let (is_repeat, nodes) = (self.history.lock().may_be_repeating(thread), self.nodes.lock());
            let must_match = nodes.is_open_directory(node) || nodes.is_shared_directory(node) && !is_repeat;
            must_match.then(|| nodes.inode(node))
        });
        let result = remove(expected).await;
        if let Err(Error::Gone(_)) = result {
            self.history.lock().note_repeat(thread);
        }
        Ok(result?)
    }

    /// Fails with `ESTALE` if another node of the directory is open, since each node would grant an exclusive `flock`.
    /// The kernel then walks the path again, which may lead to the open node.
    pub(crate) fn open_directory(&self, node: INodeNo, thread: u32) -> Result<()> {
        if self.nodes.lock().open_directory(node) {
            return Ok(());
        }
        self.history.lock().allow_moves(thread);
        Err(Errno::ESTALE.into())
    }

    pub(crate) fn close_directory(&self, node: INodeNo) {
        self.nodes.lock().close_directory(node);
    }

    /// Whether the kernel would refuse a rename because of a target that may never have existed at the same time
    /// as the source. The kernel refuses for `RENAME_NOREPLACE`, and if just one of the two is a directory.
    async fn would_refuse_wrongly(&self, source: &Lookup, target: InodeId, thread: u32) -> Result<bool> {
        let would_refuse = match Syscall::of(thread, &self.client).await.and_then(|call| call.rename_flags())
        {
            Some(0) => source.inode.is_directory() != target.is_directory(),
            flags => flags == Some(libc::RENAME_NOREPLACE),
        };
        Ok(would_refuse && (source.inode == target || !self.is_still_true(source).await?))
    }

    /// The node of `inode` that the kernel has above `dir`, if another machine has moved `dir` out from under it.
    /// The kernel would refuse a rename between the two, as one that makes a loop.
    async fn false_ancestor(&self, inode: InodeId, dir: Option<INodeNo>) -> Result<Option<INodeNo>> {
        let Some(dir) = dir.filter(|_| inode.is_directory()) else { return Ok(None) };
        let path: Vec<_> = self.nodes.lock().path_up(dir).collect();
        let Some(top) = path.iter().position(|lookup| lookup.inode == inode) else { return Ok(None) };
        for lookup in &path[..top] {
            if !self.is_still_true(lookup).await? {
                return Ok(Some(path[top].node));
            }
        }
        Ok(None)
    }

    async fn is_still_true(&self, Lookup { place, inode, .. }: &Lookup) -> Result<bool> {
        match self.client.entry(place.dir, &place.name).await {
            Err(Error::NotFound) => Ok(false),
            entry => Ok(entry?.is_some_and(|entry| entry.inode == *inode)),
        }
    }

    /// The link count that the node must have, if the caller is in `link` and the file's usual node may have less.
    /// Other callers keep the usual node, and so share its page cache.
    async fn links_needed(&self, inode: InodeId, attrs: &Attrs, thread: u32) -> Option<u32> {
        let node = self.nodes.lock().current(inode)?;
        self.with_link_count(node, |count| count.may_be_below(attrs.links))?.then_some(())?;
        let Some(call) = Syscall::of(thread, &self.client).await else {
            // Any call may be a `link`. But a FIFO or socket with a new node would be cut off from its users.
            if attrs.kind == Kind::File && self.with_link_count(node, |count| count.may_be_zero())? {
                self.nodes.lock().retire(node);
            }
            return None;
        };
        call.is_link().then_some(attrs.links)
    }

    /// Whether this lookup must get a node that no other thread has or ever will have. There are two cases:
    ///
    /// - A rename's target is the same inode as its source. The kernel would skip a rename between equal nodes, and
    ///   after a success it takes the target's node for deleted.
    /// - The caller is linking to a file, or removing one of its names, and the kernel has had the file under another
    ///   name too. With a shared node, the removal of one name could count the node's links down to zero while a
    ///   `link` from the other name is waiting for its directory, and the `link` would then fail with `ENOENT`.
    async fn needs_private_node(
        &self,
        inode: InodeId,
        place: &Place,
        context: &Context,
        thread: u32,
    ) -> bool {
        let has_other_name = || self.nodes.lock().has_other_name(inode, place);
        match &context.source {
            Some(source) => source.inode == inode || has_other_name(),
            None => {
                has_other_name()
                    && Syscall::of(thread, &self.client)
                        .await
                        .is_some_and(|call| call.is_link() || call.is_unlink())
            }
        }
    }
}
