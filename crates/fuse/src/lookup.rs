//! Answers a lookup with a node from which the kernel will draw no wrong conclusion.

use std::sync::Arc;
use std::time::Instant;

use fuser::{Errno, FileAttr, INodeNo};
use sixfold_proto::head::Attrs;
use sixfold_proto::{Error, InodeId};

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
        let answers = self.sights.lock().begin_lookup(thread);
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
        self.retire_if_shrunk(inode, attrs.size, began).await;

        let found = Found { place: &place, inode, began, context: &context, false_ancestor };
        let (node, is_moving) = self.enter(&found);
        if !inode.is_directory() && self.client.is_hot(inode) {
            self.sights.lock().note(thread, (inode, attrs), &answers);
        }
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
        let (node, _) = self.enter(&Found { place, inode, began, context, false_ancestor: None });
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
        let would_refuse = match purpose::rename_flags(thread) {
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

    /// Gives up a file's node if another machine has truncated the file, and writes here may keep the kernel from
    /// taking the new size.
    async fn retire_if_shrunk(&self, inode: InodeId, size: u64, began: Instant) {
        let Some(node) = self.nodes.lock().current(inode) else { return };
        let at_risk = || self.nodes.lock().bounds(node)?.size_at_risk(began);
        // The first look may merely be older than a write here. The second begins after that write has ended.
        if let Some(size_max) = at_risk().filter(|size_max| size < *size_max)
            && self.client.stat(inode).await.is_ok_and(|attrs| attrs.size < size_max)
            && at_risk().is_some()
        {
            self.nodes.lock().retire(node);
        }
    }
}
