//! Finding, making and removing names.

use std::sync::Arc;

use fuser::{Errno, FileAttr, INodeNo, OpenAccMode, OpenFlags, Owner, RenameFlags};
use sixfold_client::{NewInode, Rename};
use sixfold_proto::head::{Attrs, Kind};
use sixfold_proto::item::Name;
use sixfold_proto::op::{SetAttrs, SetTime};
use sixfold_proto::{Error, InodeId};

use crate::failure::Result;
use crate::files::Opened;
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
    pub(crate) async fn lookup(self: Arc<Self>, place: Place, thread: u32) -> Result<FileAttr> {
        let before = self.trails.lock().before(thread, &place);
        let answers = self.sights.lock().begin_lookup(thread);
        // Before the kernel shows these attributes to anyone, it asks for them again.
        let found @ (inode, _) = self.client.lookup_at_a_glance(place.dir, place.name.clone()).await?;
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

    pub(crate) async fn make(self: Arc<Self>, place: Place, new: NewInode) -> Result<FileAttr> {
        let made = self.client.create(place.dir, place.name.clone(), new).await?;
        Ok(self.entry(place, made).await)
    }

    /// Creates and opens a file that the kernel has just failed to find. Another machine may get there first.
    pub(crate) async fn create(
        self: Arc<Self>,
        place: Place,
        new: NewInode,
        flags: OpenFlags,
        drop_set_id: bool,
    ) -> Result<(FileAttr, Opened)> {
        loop {
            match self.client.create(place.dir, place.name.clone(), new.clone()).await {
                Ok(made) => return Ok((self.entry(place, made).await, self.opened(made.0))),
                Err(Error::Exists) if flags.0 & libc::O_EXCL == 0 => {}
                Err(error) => return Err(error.into()),
            }
            let (inode, mut attrs) = match self.client.lookup(place.dir, place.name.clone()).await {
                Err(Error::NotFound) => continue,
                found => found?,
            };
            // The kernel checks nothing on a file that it takes to be new. ESTALE makes it start again
            // and check, but only once, so that is kept for when the answer is in doubt.
            if !surely_may_open(&attrs, &new, flags) {
                return Err(Errno::ESTALE.into());
            }
            if flags.0 & libc::O_TRUNC != 0 {
                let empty =
                    SetAttrs { size: Some(0), mtime: Some(SetTime::Now), drop_set_id, ..SetAttrs::default() };
                attrs = self.client.set_attrs(inode, empty).await?;
            }
            return Ok((self.entry(place, (inode, attrs)).await, self.opened(inode)));
        }
    }

    pub(crate) async fn link(self: Arc<Self>, inode: InodeId, place: Place) -> Result<FileAttr> {
        let attrs = self.client.link(inode, place.dir, place.name.clone()).await?;
        Ok(self.entry(place, (inode, attrs)).await)
    }

    pub(crate) async fn unlink(self: Arc<Self>, place: Place) -> Result<()> {
        self.trails.lock().erase(&place);
        Ok(self.client.unlink(place.dir, place.name).await?)
    }

    pub(crate) async fn rmdir(self: Arc<Self>, place: Place) -> Result<()> {
        Ok(self.client.rmdir(place.dir, place.name).await?)
    }

    pub(crate) async fn rename(self: Arc<Self>, from: Place, to: Place, flags: RenameFlags) -> Result<()> {
        let how = match flags {
            RenameFlags::RENAME_NOREPLACE => Rename::NoReplace,
            RenameFlags::RENAME_EXCHANGE => Rename::Exchange,
            _ if flags.is_empty() => Rename::Replace,
            _ => return Err(Errno::EINVAL.into()),
        };
        self.client.rename(from.dir, from.name.clone(), to.dir, to.name.clone(), how).await?;
        self.trails.lock().erase(&from);
        self.nodes.lock().rename((from.node, from.name), (to.node, to.name), how == Rename::Exchange);
        Ok(())
    }
}

/// An inode that is neither a device nor a symlink.
pub(crate) fn new_inode(kind: Kind, mode: u16, owner: Owner) -> NewInode {
    NewInode { kind, mode, uid: owner.uid, gid: owner.gid, device: 0, target: Name::new() }
}

/// Whether the user who wanted to create `new` may open this file instead, whatever other groups they are in.
fn surely_may_open(attrs: &Attrs, new: &NewInode, flags: OpenFlags) -> bool {
    const READ: u16 = 4;
    const WRITE: u16 = 2;
    let needed = match flags.acc_mode() {
        OpenAccMode::O_RDONLY if flags.0 & (libc::O_TRUNC | libc::O_ACCMODE) == 0 => READ,
        OpenAccMode::O_WRONLY => WRITE,
        _ => READ | WRITE,
    };
    let (owner, group, other) = (attrs.mode >> 6, attrs.mode >> 3, attrs.mode);
    let granted = match (attrs.uid == new.uid, attrs.gid == new.gid) {
        (true, _) => owner,
        (false, true) => group,
        (false, false) => group & other,
    };
    attrs.kind == Kind::File && granted & needed == needed
}

#[cfg(test)]
mod tests {
    use sixfold_proto::WallTime;

    use super::*;

    fn may(kind: Kind, mode: u16, (uid, gid): (u32, u32), flags: i32) -> bool {
        let attrs = Attrs { uid: 1, gid: 1, ..Attrs::new(kind, mode, WallTime(0)) };
        let loser = new_inode(Kind::File, 0o666, Owner { uid, gid, supplementary_gid: None });
        surely_may_open(&attrs, &loser, OpenFlags(flags))
    }

    #[test]
    fn losing_a_race_to_create_grants_no_access() {
        assert!(may(Kind::File, 0o600, (1, 2), libc::O_RDWR));
        assert!(may(Kind::File, 0o660, (2, 1), libc::O_WRONLY));
        assert!(may(Kind::File, 0o644, (2, 2), libc::O_RDONLY));
        assert!(!may(Kind::File, 0o644, (2, 2), libc::O_RDONLY | libc::O_TRUNC));
        assert!(!may(Kind::File, 0o466, (1, 1), libc::O_WRONLY));
        assert!(!may(Kind::File, 0o606, (2, 2), libc::O_WRONLY), "the user may be in the group too");
        assert!(!may(Kind::Symlink, 0o777, (1, 1), libc::O_WRONLY));
    }
}
