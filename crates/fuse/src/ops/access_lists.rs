//! Access lists, which the kernel reads and sets as extended attributes.
//!
//! For each check of a caller who is not the owner, the kernel asks for the mode and then for the list. It would
//! answer a program's `fgetxattr` from that list at any later time, so the mount lets it keep none.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, INodeNo};
use futures::FutureExt;
use sixfold_fs::access_list::{Access, AccessList, Grants, ListKind, digest};
use sixfold_fs::identity::Permissions;
use sixfold_fs::ops::SetList;
use sixfold_protocol::InodeId;

use crate::caller::Requester;
use crate::failure::Result;
use crate::mount::Mount;
use crate::quirks::Syscall;

/// A value has this, and then a tag, rights and an id for each entry.
const VERSION: [u8; 4] = 2_u32.to_le_bytes();
const OWNER: u16 = 0x01;
const USER: u16 = 0x02;
const OWN_GROUP: u16 = 0x04;
const GROUP: u16 = 0x08;
const MASK: u16 = 0x10;
const OTHERS: u16 = 0x20;

impl Mount {
    pub(super) async fn access_list(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        kind: ListKind,
        thread: u32,
    ) -> Result<Bytes> {
        if self.kernel.is_keeper(thread) {
            return self.check_keeper(node).and(Err(Errno::EACCES.into()));
        }
        // The refresher must wait for no leader. After `EACCES` the kernel keeps nothing, and goes by the capabilities.
        if self.kernel.is_own_thread(thread) {
            return Err(Errno::EACCES.into());
        }
        let list = self.present_list(inode, node, kind, thread).await?;
        if list.is_some() || !self.is_fixed_directory(node) {
            self.kernel.void_replies(node);
        }
        Ok(encode(list.ok_or(Errno::ENODATA)?))
    }

    async fn present_list(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        kind: ListKind,
        thread: u32,
    ) -> Result<Option<AccessList>> {
        let access = self.read_access(inode, node, thread).await?;
        // A check that is told of no list goes by the mode that it has read before, and would take the mask of a list
        // that has just been removed for the group's rights. So it gets the present mode as a list.
        let may_have_mask = kind == ListKind::Access
            && access.lists.has_lost_grants
            && self.may_check_by_other(node, Permissions::of(inode, &access.attrs))
            && Syscall::of(thread, &self.proc).await.is_none_or(|call| !call.reads_xattr());
        // The voiding that follows must not spoil a refresh of the permissions.
        self.give_permissions(inode, node).await?;
        let plain = AccessList { mode: access.attrs.mode & 0o777, grants: None };
        let list = access.list(kind).or(may_have_mask.then_some(plain));
        if kind == ListKind::Access {
            self.tree.note_list(thread, inode, digest(access.lists.grants.as_deref()));
        }
        Ok(list)
    }

    async fn read_access(self: &Arc<Self>, inode: InodeId, node: INodeNo, thread: u32) -> Result<Access> {
        let mut read = pin!(self.client.access(inode));
        if let Some(leased) = read.as_mut().now_or_never() {
            return Ok(leased?);
        }
        let call = self.call_if_changing(inode, thread).await;
        let _locked = call.is_some_and(|it| it.is_checked_under_lock()).then(|| self.count_locked_call(node));
        Ok(read.await?)
    }

    pub(super) async fn set_access_list(
        &self,
        caller: Requester,
        inode: InodeId,
        kind: ListKind,
        value: Option<&[u8]>,
    ) -> Result<()> {
        let list = value.map(|value| decode(value).ok_or(Errno::EINVAL)).transpose()?;
        // `cp -a` removes the default list of every directory that it makes.
        if list.is_none() && self.client.access(inode).await?.list(kind).is_none() {
            return Ok(());
        }
        let set = SetList { kind, list };
        Ok(self.act(caller, async |client| client.set_list(inode, set.clone()).await).await?)
    }
}

pub(crate) fn encode(AccessList { mode, grants }: AccessList) -> Bytes {
    let mut value = VERSION.to_vec();
    let mut put = |tag: u16, &(id, bits): &(u32, u16)| {
        value.extend(tag.to_le_bytes().into_iter().chain((bits & 7).to_le_bytes()).chain(id.to_le_bytes()));
    };
    put(OWNER, &(u32::MAX, mode >> 6));
    if let Some(Grants { own_group, users, groups }) = grants.as_deref() {
        users.iter().for_each(|user| put(USER, user));
        put(OWN_GROUP, &(u32::MAX, *own_group));
        groups.iter().for_each(|group| put(GROUP, group));
    }
    put(if grants.is_some() { MASK } else { OWN_GROUP }, &(u32::MAX, mode >> 3));
    put(OTHERS, &(u32::MAX, mode));
    value.into()
}

/// The kernel has checked that the entries are complete and in order.
fn decode(value: &[u8]) -> Option<AccessList> {
    let (entries, []) = value.strip_prefix(&VERSION)?.as_chunks::<8>() else { return None };
    let (mut mode, mut mask, mut grants) = (0, None, Grants::default());
    for entry in entries.iter().copied().map(u64::from_le_bytes) {
        let (bits, id) = ((entry >> 16) as u16 & 7, (entry >> 32) as u32);
        match entry as u16 {
            OWNER => mode |= bits << 6,
            USER => grants.users.push((id, bits)),
            OWN_GROUP => grants.own_group = bits,
            GROUP => grants.groups.push((id, bits)),
            MASK => mask = Some(bits),
            OTHERS => mode |= bits,
            _ => return None,
        }
    }
    Some(AccessList {
        mode: mode | mask.unwrap_or(grants.own_group) << 3,
        grants: mask.map(|_| grants.into()),
    })
}
