//! Saves stores for the calls that promise to, but before which the kernel writes nothing back.
//!
//! A **flush** has the kernel write a node's pages back and keep them. To drop them instead would lose the bytes of any
//! direct I/O that has pinned them.

use std::pin::pin;
use std::sync::Arc;

use fuser::{Errno, INodeNo};
use futures::future::{Either, join, join_all, select};
use sixfold_fs::inode::Attrs;
use sixfold_protocol::hash::HashSet;
use sixfold_protocol::timing::WAIT_MAX;

use super::mappings::Mapping;
use super::{Pages, State};
use crate::failure::Result;
use crate::kernel::Goal;
use crate::mount::Mount;
use crate::order::Lock;

impl Mount {
    /// Waits until all is committed that the kernel takes to be, and fails if any store into the node has been lost.
    pub(crate) async fn await_stores(&self, node: INodeNo) -> Result<()> {
        let Some(pages) = self.pages(node) else { return Ok(()) };
        pages.await_early_answers().await?;
        pages.check_alive()
    }

    /// Must come before a release is answered. If the kernel forgot the node, its next one's writes could overtake these stores.
    pub(crate) async fn outlast_stores(&self, node: INodeNo) {
        if let Some(pages) = self.pages(node) {
            let answered = pages.look(|state| state.answered_early);
            self.page_cache.closed_unsaved.lock().push(node);
            pages.until(|state| state.saved >= answered).await;
            self.page_cache.closed_unsaved.lock().extract_if(.., |it| *it == node).next();
        }
    }

    /// Commits every store that has been made into a node's pages.
    pub(crate) async fn save_stores(&self, node: INodeNo) -> Result<()> {
        let Some(pages) = self.pages(node) else { return Ok(()) };
        let swept = pin!(pages.until(|state| !state.may_be_dirty()));
        if let Either::Right((false, _)) = select(swept, Box::pin(self.flush(&pages))).await {
            pages.check_alive()?;
            let path = self.handles.path(pages.inode);
            tracing::error!(
                "stores into a mapping of {path:?} stay unsaved, since the mount cannot open the file"
            );
            return Err(Errno::EIO.into());
        }
        pages.await_saved(pages.look(|state| state.arrived)).await?;
        pages.check_alive()
    }

    /// Like `save_stores`, for a call that must also work in a set that can only be read. Returns whether all are saved.
    pub(crate) async fn save_unless_refused(&self, node: INodeNo) -> bool {
        let Some(pages) = self.pages(node).filter(|pages| pages.look(State::may_have_stores)) else {
            return true;
        };
        let (refused, saved) = (pages.until(|state| state.setback.is_some()), self.save_stores(node));
        self.client.is_writable(pages.inode.set())
            && matches!(select(pin!(refused), pin!(saved)).await, Either::Right((Ok(()), _)))
    }

    /// Saves the stores of those nodes that may have any.
    pub(crate) async fn save_any_stores(&self, nodes: &[INodeNo]) -> Result<()> {
        let has_any = |node: &INodeNo| self.pages(*node).is_some_and(|it| it.look(State::may_have_stores));
        let nodes = HashSet::from_iter(nodes.iter().copied().filter(has_any));
        if nodes.is_empty() { Ok(()) } else { Box::pin(self.save_each(nodes)).await }
    }

    pub(crate) async fn save_all_stores(&self) -> Result<()> {
        let mapped = self.page_cache.mapped.lock().clone();
        self.save_each(mapped).await
    }

    /// Must come before a thread frees a lock on the `locked` node. Nothing says which files that lock guards, so this
    /// saves all others that the thread has mapped. Gives nothing if `/proc` does not show those.
    pub(super) async fn save_guarded_stores(&self, locked: INodeNo, thread: u32) -> Option<Result<()>> {
        let (mut nodes, device) = (self.may_be_guarded_by(locked), self.kernel.device());
        if nodes.is_empty() {
            return Some(Ok(()));
        }
        let mappings = self.read_memory(move || Mapping::all(thread, device)).await.flatten()?;
        let files = HashSet::from_iter(mappings.iter().map(|mapping| self.nodes.inode(mapping.file)));
        nodes.retain(|node| files.contains(&self.nodes.inode(*node)));
        // A program that has opened a file again is done with its dead node.
        let is_alive = |node: &INodeNo| self.check_alive(*node).is_ok();
        let live =
            HashSet::from_iter(nodes.iter().copied().filter(is_alive).map(|node| self.nodes.inode(node)));
        nodes.retain(|node| is_alive(node) || !live.contains(&self.nodes.inode(*node)));
        Some(self.save_each(nodes).await)
    }

    /// The other nodes that are mapped, or have stores on their way. Sealed memory would be rebuilt in any case.
    pub(super) fn may_be_guarded_by(&self, locked: INodeNo) -> HashSet<INodeNo> {
        let mut nodes = self.page_cache.mapped.lock().clone();
        nodes.extend(self.page_cache.closed_unsaved.lock().iter());
        nodes.retain(|node| *node != locked && !self.is_sealed(*node));
        nodes
    }

    /// The same, and also for the `locked` node itself. The next holder must find the stores even if this machine dies.
    pub(crate) async fn save_stores_before_unlock(&self, locked: INodeNo, thread: u32) -> Result<()> {
        let others = match self.save_guarded_stores(locked, thread).await {
            Some(saved) => saved,
            // Any of them may be the thread's. But it must not fail for good because another program has lost its stores.
            None => match self.save_each(self.may_be_guarded_by(locked)).await {
                Err(failure) if failure.cluster_error().is_some_and(|it| !it.is_ruin()) => Err(failure),
                _ => Ok(()),
            },
        };
        if self.is_sealed(locked) { others } else { worst([self.save_stores(locked).await, others]) }
    }

    /// Shows at least one block for a file that may have unsaved stores, or backups would take it for one hole.
    pub(crate) async fn allow_for_stores(&self, node: INodeNo, attrs: Attrs) -> Result<Attrs> {
        let may_mislead = |attrs: &Attrs| attrs.is_leased && attrs.size > 0 && attrs.stripes == 0;
        if !may_mislead(&attrs) {
            return Ok(attrs);
        }
        // A truncation takes the lease too.
        let is_saved_here =
            |it: &State| (it.exclusive.is_some() || it.leases_ending > 0) && !it.may_have_stores();
        let is_saved = self.pages(node).is_some_and(|pages| pages.look(is_saved_here));
        let attrs = Box::pin(self.client.stat(self.nodes.inode(node))).await?;
        Ok(if may_mislead(&attrs) && !is_saved { Attrs { stripes: 1, ..attrs } } else { attrs })
    }

    /// Saves every write and every store, and ends every mapping and lease, so that no other machine waits for a mount that is stopping.
    /// Returns false if anything is lost meanwhile.
    pub(crate) async fn save_before_stop(self: Arc<Self>) -> bool {
        let mapped = self.page_cache.mapped.lock().clone();
        let give_up = async |pages: Arc<Pages>| {
            let was_dead = pages.check_alive().is_err();
            // The sweep finds the stores that a flush cannot.
            if self.save_stores(pages.node).await.is_err() {
                self.sweep_all(&pages).await;
            }
            let is_saved = was_dead || pages.look(|it| it.death.is_none() && it.saved >= it.arrived);
            let lease = pages.look(|state| state.exclusive.clone());
            self.kill_node(pages.node);
            self.sweep_all(&pages).await;
            if let Some(lease) = lease {
                lease.abandon().await;
            }
            is_saved
        };
        let stored =
            join_all(Vec::from_iter(mapped.into_iter().filter_map(|node| self.pages(node)).map(give_up)));
        let (is_written, stored) = join(self.client.end_write_behind(), stored).await;
        is_written && !stored.contains(&false)
    }

    /// Returns whether the kernel has sent every store.
    pub(super) async fn flush(&self, pages: &Pages) -> bool {
        Lock::WriteBacks.is_awaited();
        loop {
            // A hard mount's write-backs wait for longer than any limit.
            if let Some(copy) = self.refresh_within(WAIT_MAX, pages.inode, pages.node, Goal::WriteBack).await
            {
                return copy.is_some();
            }
            let arrived = pages.look(|state| state.arrived);
            _ = pages.await_saved(arrived).await;
        }
    }

    async fn save_each(&self, nodes: HashSet<INodeNo>) -> Result<()> {
        worst(join_all(nodes.into_iter().map(|node| self.save_stores(node))).await)
    }
}

/// What the servers have yet to take counts before what is lost.
pub(crate) fn worst(results: impl IntoIterator<Item = Result<()>>) -> Result<()> {
    results
        .into_iter()
        .filter_map(Result::err)
        .min_by_key(|it| it.cluster_error().is_none())
        .map_or(Ok(()), Err)
}

impl State {
    pub(super) fn may_have_stores(&self) -> bool {
        self.may_be_dirty() || self.saved < self.arrived
    }

    /// Whether the kernel may have stores that it has not sent.
    pub(super) fn may_be_dirty(&self) -> bool {
        self.exclusive.is_some() && self.mappers > 0 && !self.served.is_empty()
    }
}
