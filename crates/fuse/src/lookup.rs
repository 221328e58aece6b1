//! Answers a lookup with a node from which the kernel will draw no wrong conclusion.

use std::sync::Arc;
use std::time::Instant;

use fuser::{Errno, FileAttr, INodeNo};
use sixfold_protocol::metadata::{Attrs, Kind};
use sixfold_protocol::{Error, InodeId};

use crate::caller::Caller;
use crate::failure::Result;
use crate::mount::Mount;
use crate::names::Place;
use crate::nodes::Found;
use crate::purpose;
use crate::trails::{Context, Step};

impl Mount {
    pub(crate) async fn lookup(self: Arc<Self>, place: Place, caller: Caller) -> Result<FileAttr> {
        let thread = caller.thread;
        let (began, context) = (Instant::now(), self.trails.lock().begin_lookup(thread, &place));
        // Before the kernel shows these attributes to anyone, it asks for them again.
        let (inode, attrs) = self
            .act(caller, async |client| client.lookup_at_a_glance(place.dir, place.name.clone()).await)
            .await?;
        if let Some(source) = &context.source
            && self.would_refuse_wrongly(source, inode, thread).await?
        {
            // The kernel then sends the rename, which looks at both names at one moment.
            return Err(Errno::ENOENT.into());
        }
        let false_ancestor = self.false_ancestor(inode, context.other_dir).await?;
        let links_needed = self.links_needed(inode, &attrs, thread).await;

        let found = Found { place: &place, inode, began, context: &context, false_ancestor, links_needed };
        let (node, is_moving) = self.enter(&found);
        self.trails.lock().note_lookup(thread, Step { place, inode, node }, is_moving);
        Ok(self.node_attr(node, inode, attrs, began).await)
    }

    /// The answer to a request that has made a name, or lost a race to.
    pub(crate) async fn entry(
        &self,
        place: &Place,
        (inode, attrs): (InodeId, Attrs),
        began: Instant,
    ) -> FileAttr {
        let context = &Context::default();
        let (node, _) =
            self.enter(&Found { place, inode, began, context, false_ancestor: None, links_needed: None });
        self.node_attr(node, inode, attrs, began).await
    }

    /// Notes a thread's `GETATTR`, which must be done in the order of the kernel's requests.
    pub(crate) fn note_check(&self, thread: u32, node: INodeNo) {
        let moved = self.trails.lock().note_check(thread, node);
        moved.into_iter().for_each(|step| self.nodes.lock().confirm_move(step));
    }

    /// Whether the kernel would refuse a rename because of a target that may never have existed at the same time
    /// as its source. It does so for `RENAME_NOREPLACE`, and if just one of the two is a directory.
    async fn would_refuse_wrongly(&self, source: &Step, target: InodeId, thread: u32) -> Result<bool> {
        let would_refuse = match self.system_call(thread).await.as_deref().and_then(purpose::rename_flags) {
            Some(0) => source.inode.is_directory() != target.is_directory(),
            flags => flags == Some(libc::RENAME_NOREPLACE),
        };
        Ok(would_refuse && (source.inode == target || !self.still_leads(source).await?))
    }

    /// The node of `inode` that the kernel has above `dir`, if another machine has moved `dir` out from under it.
    /// The kernel would refuse a rename between the two, as one that makes a loop.
    async fn false_ancestor(&self, inode: InodeId, dir: Option<INodeNo>) -> Result<Option<INodeNo>> {
        let Some(dir) = dir.filter(|_| inode.is_directory()) else { return Ok(None) };
        let path: Vec<_> = self.nodes.lock().path_up(dir).collect();
        let Some(top) = path.iter().position(|step| step.inode == inode) else { return Ok(None) };
        for step in &path[..top] {
            if !self.still_leads(step).await? {
                return Ok(Some(path[top].node));
            }
        }
        Ok(None)
    }

    async fn still_leads(&self, Step { place, inode, .. }: &Step) -> Result<bool> {
        match self.client.entry(place.dir, &place.name).await {
            Err(Error::NotFound) => Ok(false),
            entry => Ok(entry?.is_some_and(|entry| entry.inode == *inode)),
        }
    }

    /// The link count that the node must have, if the caller is in `link` and the file's usual node may have less.
    /// Other callers keep that node, and so share its page cache.
    async fn links_needed(&self, inode: InodeId, attrs: &Attrs, thread: u32) -> Option<u32> {
        let node = self.nodes.lock().current(inode)?;
        self.with_bounds(node, |bounds| bounds.may_undercount(attrs.links))?.then_some(())?;
        let Some(call) = self.system_call(thread).await else {
            // Any call may be a `link`. But a FIFO or socket with a new node would be cut off from its users.
            if attrs.kind == Kind::File && self.with_bounds(node, |bounds| bounds.may_count_none())? {
                self.nodes.lock().retire(node);
            }
            return None;
        };
        purpose::is_link(&call).then_some(attrs.links)
    }
}
