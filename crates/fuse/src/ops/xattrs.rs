//! Extended attributes, in the `user` and `trusted` namespaces, the two that are [access lists](super::access_lists),
//! and the one in which Samba keeps Windows' permissions.
//!
//! The other namespaces carry labels and capabilities. Storing those without enforcing them would
//! mislead. Refusing them here also spares the cluster the questions that `ls` and the kernel keep asking.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, INodeNo, XattrFlags};
use sixfold_fs::access_list::ListKind;
use sixfold_fs::item::{NTACL, Name};
use sixfold_protocol::InodeId;

use crate::caller::Requester;
use crate::failure::Result;
use crate::mount::Mount;
use crate::quirks::{Syscall, Worker};

pub(crate) const USER: &[u8] = b"user.";
const TRUSTED: &[u8] = b"trusted.";

/// The answer to a call that first asks how much room it needs.
pub(crate) enum XattrReply {
    Size(u32),
    Data(Bytes),
}

impl Mount {
    pub(crate) async fn xattr(
        self: Arc<Self>,
        caller: Requester,
        inode: InodeId,
        node: INodeNo,
        name: Name,
        room: u32,
    ) -> Result<XattrReply> {
        if let Some(kind) = list_named(&name) {
            return measure(self.access_list(inode, node, kind, caller.thread).await?, room);
        }
        let name = supported(name)?;
        // The kernel has checked the capability, which overlayfs may have lent to the thread.
        if name.starts_with(TRUSTED) && !self.squashes_root {
            return measure(self.client.xattr(inode, name).await?, room);
        }
        measure(self.act(caller, async |client| client.xattr(inode, name.clone()).await).await?, room)
    }

    /// The kernel guards the values of `trusted` attributes, but leaves it to us to hide their names.
    pub(crate) async fn list_xattrs(
        self: Arc<Self>,
        caller: Requester,
        inode: InodeId,
        room: u32,
    ) -> Result<XattrReply> {
        measure(self.shown_xattrs(&self.client.xattrs(inode).await?, caller).await, room)
    }

    pub(crate) async fn shown_xattrs(&self, names: &[Name], caller: Requester) -> Bytes {
        let is_trusted =
            names.iter().any(|name| name.starts_with(TRUSTED)) && self.may_see_trusted(caller).await;
        let shown = names.iter().filter(|name| {
            name.starts_with(USER)
                || **name == NTACL
                || list_named(name).is_some()
                || is_trusted && name.starts_with(TRUSTED)
        });
        shown.flat_map(|name| name.iter().copied().chain([0])).collect()
    }

    /// Within a call that has not asked for the names, overlayfs is copying the attributes with its mounter's powers.
    async fn may_see_trusted(&self, caller: Requester) -> bool {
        !self.squashes_root
            && (caller.is_administrator() || caller.uid == 0 && !self.may_be_listing(caller.thread).await)
    }

    /// A ring has no such call.
    async fn may_be_listing(&self, thread: u32) -> bool {
        match Syscall::of(thread, &self.proc).await {
            Some(call) => call.lists_xattrs(),
            None => self.worker(thread).await != Some(Worker::Rings),
        }
    }

    pub(crate) async fn set_xattr(
        self: Arc<Self>,
        caller: Requester,
        inode: InodeId,
        node: INodeNo,
        name: Name,
        value: Bytes,
        flags: XattrFlags,
    ) -> Result<()> {
        let _locked = self.begin_locked_call(node);
        if let Some(kind) = list_named(&name) {
            return self.set_access_list(caller, inode, kind, Some(&value)).await;
        }
        let exists = match flags {
            XattrFlags::XATTR_CREATE => Some(false),
            XattrFlags::XATTR_REPLACE => Some(true),
            _ if flags.is_empty() => None,
            _ => return Err(Errno::EINVAL.into()),
        };
        let name = supported(name)?;
        Ok(self
            .act(caller, async |client| client.set_xattr(inode, name.clone(), value.clone(), exists).await)
            .await?)
    }

    pub(crate) async fn remove_xattr(
        self: Arc<Self>,
        caller: Requester,
        inode: InodeId,
        node: INodeNo,
        name: Name,
    ) -> Result<()> {
        let _locked = self.begin_locked_call(node);
        if let Some(kind) = list_named(&name) {
            return self.set_access_list(caller, inode, kind, None).await;
        }
        let name = supported(name)?;
        Ok(self.act(caller, async |client| client.remove_xattr(inode, name.clone()).await).await?)
    }
}

pub(crate) fn list_named(name: &[u8]) -> Option<ListKind> {
    ListKind::ALL.into_iter().find(|kind| kind.xattr_name() == name)
}

pub(crate) fn supported(name: Name) -> Result<Name> {
    if name.starts_with(USER) || name.starts_with(TRUSTED) || name == NTACL {
        Ok(name)
    } else {
        Err(Errno::EOPNOTSUPP.into())
    }
}

pub(crate) fn measure(data: Bytes, room: u32) -> Result<XattrReply> {
    match room as usize {
        0 => Ok(XattrReply::Size(data.len() as u32)),
        room if room < data.len() => Err(Errno::ERANGE.into()),
        _ => Ok(XattrReply::Data(data)),
    }
}
