//! Finding, making and removing names.

use std::sync::Arc;

use fuser::{Errno, FileAttr, INodeNo, OpenFlags, Owner, RenameFlags};
use sixfold_client::{Client, NewInode, Rename};
use sixfold_proto::head::Kind;
use sixfold_proto::item::Name;
use sixfold_proto::op::{SetAttrs, SetTime};
use sixfold_proto::{Error, InodeId};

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
    pub(crate) async fn lookup(self: Arc<Self>, place: Place, caller: Caller) -> Result<FileAttr> {
        let thread = caller.thread;
        let before = self.trails.lock().before(thread, &place);
        let answers = self.sights.lock().begin_lookup(thread);
        // Before the kernel shows these attributes to anyone, it asks for them again.
        let found @ (inode, _) = self
            .act(caller, async |client| client.lookup_at_a_glance(place.dir, place.name.clone()).await)
            .await?;
        self.trails.lock().note(thread, (place.clone(), inode), before.clone());
        if let Some((old, _)) = before.filter(|(_, other)| *other == inode && !inode.is_directory())
            && !self.client.lookup(old.dir, old.name).await.is_ok_and(|(still, _)| still == inode)
        {
            let alias = self.nodes.lock().enter_moved_file((place.node, place.name), inode);
            return Ok(self.node_attr(alias, inode, found.1).await);
        }
        if !inode.is_directory() && self.client.is_hot(inode) {
            self.sights.lock().note(thread, found, &answers);
        }
        Ok(self.entry(place, found).await)
    }

    pub(crate) async fn make(
        self: Arc<Self>,
        place: Place,
        new: NewInode,
        caller: Caller,
    ) -> Result<FileAttr> {
        let made = self
            .transact(caller, async |client| client.create(place.dir, place.name.clone(), new.clone()).await)
            .await?;
        Ok(self.entry(place, made).await)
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
        loop {
            let create =
                async |client: Client| client.create(place.dir, place.name.clone(), new.clone()).await;
            match self.transact(caller, create).await {
                Ok(made) => return Ok((self.entry(place, made).await, self.opened(made.0))),
                Err(Error::Exists) if flags.0 & libc::O_EXCL == 0 => {}
                Err(error) => return Err(error.into()),
            }
            let (inode, mut attrs) = match self.client.lookup(place.dir, place.name.clone()).await {
                Err(Error::NotFound) => continue,
                found => found?,
            };
            // The kernel checks nothing on a file that it takes to be new. ESTALE makes it start again
            // and check, but only once, so that is kept for when our own check does not pass.
            let opener = self.client.acting_as(caller.identity_without_kernel());
            if attrs.kind != Kind::File || opener.check_access(inode, rights_to_open(flags)).await.is_err() {
                return Err(Errno::ESTALE.into());
            }
            if flags.0 & libc::O_TRUNC != 0 {
                let empty =
                    SetAttrs { size: Some(0), mtime: Some(SetTime::Now), drop_set_id, ..SetAttrs::default() };
                attrs = opener.set_attrs(inode, empty).await?;
            }
            return Ok((self.entry(place, (inode, attrs)).await, self.opened(inode)));
        }
    }

    pub(crate) async fn link(
        self: Arc<Self>,
        inode: InodeId,
        place: Place,
        caller: Caller,
    ) -> Result<FileAttr> {
        let attrs = self
            .transact(caller, async |client| client.link(inode, place.dir, place.name.clone()).await)
            .await?;
        Ok(self.entry(place, (inode, attrs)).await)
    }

    pub(crate) async fn unlink(self: Arc<Self>, place: Place, caller: Caller) -> Result<()> {
        self.trails.lock().erase(&place);
        Ok(self.transact(caller, async |client| client.unlink(place.dir, place.name.clone()).await).await?)
    }

    pub(crate) async fn rmdir(self: Arc<Self>, place: Place, caller: Caller) -> Result<()> {
        Ok(self.transact(caller, async |client| client.rmdir(place.dir, place.name.clone()).await).await?)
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
        let rename = async |client: Client| {
            client.rename(from.dir, from.name.clone(), to.dir, to.name.clone(), how).await
        };
        self.transact(caller, rename).await?;
        self.trails.lock().erase(&from);
        self.nodes.lock().rename((from.node, from.name), (to.node, to.name), how == Rename::Exchange);
        Ok(())
    }
}

/// An inode that is neither a device nor a symlink.
pub(crate) fn new_inode(kind: Kind, mode: u16, owner: Owner) -> NewInode {
    NewInode { kind, mode, uid: owner.uid, gid: owner.gid, device: 0, target: Name::new() }
}
