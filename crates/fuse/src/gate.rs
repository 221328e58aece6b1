//! Keeps callers to what a path would lead them to, on a mount of a subfolder or one that squashes root.
//!
//! A [handle](crate::exports) or an `O_PATH` descriptor leads to any node that the kernel has, with no request about a directory
//! above it. So every request that begins a use of a node passes here first.

use std::sync::Arc;

use fuser::{Errno, INodeNo};
use futures::FutureExt;
use futures::future::BoxFuture;
use sixfold_fs::ops::ListPointers;
use sixfold_fs::{Error, Rights};
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashSet;

use crate::caller::Requester;
use crate::failure::Result;
use crate::frozen::{FOLDER, is_frozen};
use crate::mount::Mount;
use crate::ops::Place;
use crate::snapshots::Way;

/// A directory may be removed just after a file has left it.
const SEARCHES_MAX: usize = 3;

impl Mount {
    /// What must succeed before a request about a node is served. A file that is open goes on working, as it does after a `chmod`.
    pub(crate) fn gate(
        self: &Arc<Self>,
        call: &str,
        node: INodeNo,
        caller: Requester,
    ) -> Option<BoxFuture<'static, Result<()>>> {
        if self.nodes.top == InodeId::ROOT && !self.squashes_root || [INodeNo::ROOT, FOLDER].contains(&node) {
            return None;
        }
        let inode = self.inode_behind(node);
        let is_open = || match is_frozen(node) {
            true => self.snapshots.is_open(node),
            false => self.with_copy(node, |copy| copy.is_open()) == Some(true),
        };
        let begins_use = match call {
            "open" | "opendir" | "link" | "order" | "quota" => true,
            // A directory's `GETATTR` makes the check itself.
            "stat" => !inode.is_directory() && !is_open(),
            "setattr" | "readlink" | "getxattr" | "listxattr" | "setxattr" | "removexattr" => !is_open(),
            _ => false,
        };
        (begins_use && !self.kernel.is_own_thread(caller.thread) && !self.kernel.is_keeper(caller.thread))
            .then(|| self.clone().check_way(inode, node, caller).boxed())
    }

    async fn check_way(self: Arc<Self>, inode: InodeId, node: INodeNo, caller: Requester) -> Result<()> {
        let is_confined = self.nodes.top != InodeId::ROOT;
        // A program may have been started in a directory that it could not have reached.
        let is_squashed = || self.squashes_root && !inode.is_directory() && caller.may_use_handles();
        let (place, is_sealed) = match is_frozen(node).then(|| self.snapshots.way_to(node)).flatten() {
            Some(Way::FoundBy(users)) if users.contains(&caller.uid) || !is_squashed() => return Ok(()),
            Some(Way::FoundBy(_)) => return Err(Errno::ESTALE.into()),
            Some(Way::Sealed(place)) => (Some(place), true),
            None => (self.tree.way_to(caller.thread, node), false),
        };
        // The caller's own lookup has checked its rights.
        let passes = if place.is_none() && is_squashed() {
            self.has_way_to(inode, Some(caller)).await?
        } else if !is_confined {
            true
        } else if inode.is_directory() {
            !self.has_left(node).await
        } else {
            self.is_still_at(inode, place, is_sealed).await || self.has_way_to(inode, None).await?
        };
        if passes { Ok(()) } else { Err(Errno::ESTALE.into()) }
    }

    /// Whether a file is still where the kernel has found it. Leases usually answer this.
    async fn is_still_at(&self, inode: InodeId, place: Option<Place>, is_sealed: bool) -> bool {
        let Some(place) = place.filter(|place| self.nodes.lock().path_to(place).is_some()) else {
            return false;
        };
        (is_sealed || self.in_time(self.tree.leads_to(&place, inode)).await != Some(false))
            && !self.has_left(place.node).await
    }

    /// Whether a path leads to an inode from the top of this mount, through directories that the `searcher` may search.
    /// A deleted file counts as being where its last name was, or as within if that directory has gone too.
    pub(crate) async fn has_way_to(&self, inode: InodeId, searcher: Option<Requester>) -> Result<bool> {
        let mut searches = 1;
        loop {
            match self.search_names(inode, searcher).await {
                Err(Error::Gone(dir)) if dir != inode && searches < SEARCHES_MAX => searches += 1,
                found => return Ok(found?),
            }
        }
    }

    async fn search_names(&self, inode: InodeId, searcher: Option<Requester>) -> sixfold_fs::Result<bool> {
        let mut from = Some(0);
        while let Some(first) = from {
            let page = self.client.apply(inode, ListPointers(first)).await?;
            let is_deleted = page.attrs.links == 0;
            let unlisted = (is_deleted || page.unlisted > 0).then_some(page.attrs.parent);
            for dir in page.pointers.iter().map(|pointer| pointer.dir).chain(unlisted) {
                match self.leads_to_top(dir, searcher).await {
                    Err(Error::Gone(_)) if is_deleted => return Ok(true),
                    Ok(false) => {}
                    found => return found,
                }
            }
            from = page.next();
        }
        Ok(false)
    }

    async fn leads_to_top(&self, mut dir: InodeId, searcher: Option<Requester>) -> sixfold_fs::Result<bool> {
        let mut passed = HashSet::default();
        while passed.insert(dir) {
            if let Some(caller) = searcher {
                let access = self.client.access(dir).await?;
                match self
                    .act(caller, async |client| client.check_access(dir, &access, Rights::EXECUTE))
                    .await
                {
                    Err(Error::Denied | Error::Undetermined(_)) => break,
                    checked => checked?,
                }
            }
            if dir == self.nodes.top {
                return Ok(true);
            }
            dir = self.client.stat(dir).await?.parent;
        }
        Ok(false)
    }
}
