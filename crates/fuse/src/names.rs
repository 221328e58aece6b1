//! Making and removing names.

use std::sync::Arc;
use std::time::Instant;

use fuser::{Errno, FileAttr, INodeNo, OpenFlags, Owner, RenameFlags};
use sixfold_client::{Client, NewInode, Rename};
use sixfold_protocol::item::Name;
use sixfold_protocol::metadata::Kind;
use sixfold_protocol::op::{SetAttrs, SetTime};
use sixfold_protocol::{Error, InodeId};

use crate::bounds::Bounds;
use crate::caller::Caller;
use crate::failure::Result;
use crate::files::{Opened, rights_to_open};
use crate::mount::Mount;

/// A name in a directory.
#[derive(Clone, PartialEq)]
pub(crate) struct Place {
    pub(crate) dir: InodeId,
    /// The kernel's number for the directory.
    pub(crate) node: INodeNo,
    pub(crate) name: Name,
}

impl Mount {
    pub(crate) async fn make(
        self: Arc<Self>,
        place: Place,
        new: NewInode,
        caller: Caller,
    ) -> Result<FileAttr> {
        let began = Instant::now();
        let made = self
            .transact(caller, async |client| client.create(place.dir, place.name.clone(), new.clone()).await)
            .await?;
        Ok(self.entry(&place, made, began).await)
    }

    /// Creates and opens a file that the kernel has just failed to find. Another machine may get there first.
    pub(crate) async fn create(
        self: Arc<Self>,
        place: Place,
        new: NewInode,
        flags: OpenFlags,
        drop_set_id: bool,
        caller: Caller,
    ) -> Result<(FileAttr, Opened)> {
        let began = Instant::now();
        loop {
            let create =
                async |client: Client| client.create(place.dir, place.name.clone(), new.clone()).await;
            match self.transact(caller, create).await {
                Ok(made) => return Ok((self.entry(&place, made, began).await, self.opened(made.0))),
                Err(Error::Exists) if flags.0 & libc::O_EXCL == 0 => {}
                Err(error) => return Err(error.into()),
            }
            let (inode, mut attrs) = match self.client.lookup(place.dir, place.name.clone()).await {
                Err(Error::NotFound) => continue,
                found => found?,
            };
            // The kernel checks nothing on a file that it takes to be new. ESTALE makes it start again, but only
            // once, so that is kept for what only the kernel can do: follow a symlink, open a special file, or
            // judge a caller whose groups are hidden from us.
            let opener = self.client.acting_as(caller.identity_without_kernel());
            match (attrs.kind, opener.check_access(inode, &attrs, rights_to_open(flags))) {
                (Kind::File, Ok(())) => {}
                (Kind::Directory, _) => return Err(Errno::EISDIR.into()),
                (Kind::Symlink, _) if flags.0 & libc::O_NOFOLLOW != 0 => return Err(Errno::ELOOP.into()),
                (Kind::File, Err(denied @ Error::Denied)) => return Err(denied.into()),
                _ => return Err(Errno::ESTALE.into()),
            }
            if flags.0 & libc::O_TRUNC != 0 {
                let empty =
                    SetAttrs { size: Some(0), mtime: Some(SetTime::Now), drop_set_id, ..SetAttrs::default() };
                attrs = opener.set_attrs(inode, empty).await?;
            }
            return Ok((self.entry(&place, (inode, attrs), began).await, self.opened(inode)));
        }
    }

    /// The new name gets the node of the old one.
    pub(crate) async fn link(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        place: Place,
        caller: Caller,
    ) -> Result<FileAttr> {
        let began = Instant::now();
        let attrs = self
            .transact(caller, async |client| client.link(inode, place.dir, place.name.clone()).await)
            .await?;
        self.nodes.lock().enter_again(node);
        let attr = self.node_attr(node, inode, attrs, began).await;
        self.with_bounds(node, |bounds| bounds.note_exact(attr.nlink, attr.size));
        Ok(attr)
    }

    pub(crate) async fn unlink(self: Arc<Self>, place: Place, caller: Caller) -> Result<()> {
        let node = self.trails.lock().found_at(caller.thread, &place);
        node.and_then(|node| self.with_bounds(node, Bounds::begin_unlink));
        self.transact(caller, async |client| client.unlink(place.dir, place.name.clone()).await).await?;
        node.into_iter().for_each(|node| self.nodes.lock().note_removal(node, &place));
        Ok(())
    }

    pub(crate) async fn rmdir(self: Arc<Self>, place: Place, caller: Caller) -> Result<()> {
        let node = self.trails.lock().found_at(caller.thread, &place);
        let victim = self.expected_victim(node, caller);
        let rmdir =
            async |client: Client| client.rmdir_expecting(place.dir, place.name.clone(), victim).await;
        self.transact(caller, rmdir).await.inspect_err(|error| self.note_refusal(error, caller))?;
        node.into_iter().for_each(|node| self.nodes.lock().note_removal(node, &place));
        Ok(())
    }

    pub(crate) async fn rename(
        self: Arc<Self>,
        from: Place,
        to: Place,
        flags: RenameFlags,
        caller: Caller,
    ) -> Result<()> {
        let how = match flags {
            RenameFlags::RENAME_NOREPLACE => Rename::NoReplace,
            RenameFlags::RENAME_EXCHANGE => Rename::Exchange,
            _ if flags.is_empty() => Rename::Replace,
            _ => return Err(Errno::EINVAL.into()),
        };
        let [source, target] = [&from, &to].map(|place| self.trails.lock().found_at(caller.thread, place));
        let replaced = target.filter(|_| how == Rename::Replace);
        replaced.and_then(|node| self.with_bounds(node, Bounds::begin_unlink));
        let victim = self.expected_victim(replaced, caller);
        let rename = async |client: Client| {
            client
                .rename_expecting((from.dir, from.name.clone()), (to.dir, to.name.clone()), how, victim)
                .await
        };
        self.transact(caller, rename).await.inspect_err(|error| self.note_refusal(error, caller))?;
        let mut nodes = self.nodes.lock();
        source.into_iter().for_each(|node| nodes.note_rename(node, &from, &to));
        match target {
            Some(node) if how == Rename::Exchange => nodes.note_rename(node, &to, &from),
            Some(node) => nodes.note_removal(node, &to),
            None => {}
        }
        Ok(())
    }

    /// The directory that an `rmdir` or a rename must remove, or else fail with `ESTALE`.
    ///
    /// After a success the kernel marks the node that it had found as dead, even if another machine has meanwhile
    /// moved that directory away, and whoever is in it then gets `ENOENT`. The kernel repeats a call only once after
    /// `ESTALE`. So the repeat removes whatever it meets, unless the node is open.
    fn expected_victim(&self, node: Option<INodeNo>, caller: Caller) -> Option<InodeId> {
        let (node, is_repeat) = (node?, self.trails.lock().may_be_repeating(caller.thread));
        let nodes = self.nodes.lock();
        (nodes.is_open_directory(node) || nodes.is_shared_directory(node) && !is_repeat)
            .then(|| nodes.inode(node))
    }

    fn note_refusal(&self, error: &Error, caller: Caller) {
        if let Error::Gone(_) = error {
            self.trails.lock().note_repeat(caller.thread);
        }
    }
}

/// An inode that is neither a device nor a symlink.
pub(crate) fn new_inode(kind: Kind, mode: u16, owner: Owner) -> NewInode {
    NewInode { kind, mode, uid: owner.uid, gid: owner.gid, device: 0, target: Name::new() }
}
