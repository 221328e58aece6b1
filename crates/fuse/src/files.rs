//! Opening, reading, writing and closing. Every change is saved before it is answered.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FallocateFlags, FileHandle, FopenFlags, INodeNo, OpenFlags};
use sixfold_client::Write;
use sixfold_proto::head::Attrs;
use sixfold_proto::message::Space;
use sixfold_proto::op::{Allocate, SetAttrs, SetTime};
use sixfold_proto::{IO_BYTES_MAX, InodeId};

use crate::attrs::file_attr;
use crate::failure::Result;
use crate::loans::Lent;
use crate::mount::Mount;
use crate::sizes::Stat;
use crate::{kernel, purpose};

const SET_ID: u16 = 0o6000;

/// An open file, and how the kernel is to treat it.
pub(crate) struct Opened {
    pub(crate) handle: FileHandle,
    pub(crate) flags: FopenFlags,
}

/// A byte of a file.
pub(crate) struct Spot {
    pub(crate) inode: InodeId,
    pub(crate) offset: u64,
}

impl Mount {
    pub(crate) async fn stat(self: Arc<Self>, inode: InodeId, node: INodeNo, thread: u32) -> Result<Stat> {
        let mut setters = self.sizes.setters(node);
        let seen = self.sights.lock().take(thread, inode);
        let mut attrs = match seen {
            Some(attrs) => attrs,
            None if self.client.is_hot_directory(inode) && purpose::is_permission_check(thread) => {
                self.client.glance(inode).await?
            }
            None => self.client.stat(inode).await?,
        };
        // Either may be the newer, this look or that setter's size. Any further setter is as new as this call.
        if !inode.is_directory() && self.sizes.setters(node) != setters {
            setters = self.sizes.setters(node);
            attrs = self.client.stat(inode).await?;
        }
        self.sights.lock().note_answer(inode);
        self.sizes.outwait_setter(node, attrs.size, &self.client).await;
        let attr = file_attr(inode, &attrs);
        let lent = if inode.is_directory() { self.lend(attr, node.0 == inode.0, None) } else { attr.into() };
        Ok(Stat { lent, setters })
    }

    pub(crate) async fn set_attrs(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        thread: u32,
        changes: SetAttrs,
    ) -> Result<Lent> {
        self.sizes.note_change(node);
        let mut attrs = self.client.set_attrs(inode, changes).await?;
        // A `stat` that has overtaken this answer may yet be shown its size, which must then be as new.
        if self.sizes.has_found_more(node, attrs.size) {
            attrs = self.client.stat(inode).await.unwrap_or(attrs);
        }
        self.prepare_to_answer_setter(inode, node, attrs.size, thread).await;
        let attr = file_attr(inode, &attrs);
        self.note_permissions(node, &attr);
        Ok(attr.into())
    }

    /// Must come before any answer on which the kernel sets a file's size outright.
    async fn prepare_to_answer_setter(&self, inode: InodeId, node: INodeNo, size: u64, thread: u32) {
        self.sights.lock().note_answer(inode);
        self.sizes.note_setter(node, size, thread);
        self.sizes.outwait_raise(node, &self.client).await;
    }

    pub(crate) async fn read_link(self: Arc<Self>, inode: InodeId) -> Result<Bytes> {
        Ok(self.client.read_link(inode).await?)
    }

    pub(crate) async fn space(self: Arc<Self>) -> Result<Space> {
        Ok(self.client.space().await?)
    }

    pub(crate) async fn open(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        thread: u32,
        flags: OpenFlags,
        drop_set_id: bool,
    ) -> Result<Opened> {
        if self.truncate_on_open(inode, flags, drop_set_id).await?.is_some() {
            self.prepare_to_answer_setter(inode, node, 0, thread).await;
        }
        Ok(self.opened(inode, flags))
    }

    /// Carries out `O_TRUNC`, if it was given.
    pub(crate) async fn truncate_on_open(
        &self,
        inode: InodeId,
        flags: OpenFlags,
        drop_set_id: bool,
    ) -> Result<Option<Attrs>> {
        if flags.0 & libc::O_TRUNC == 0 {
            return Ok(None);
        }
        let empty = SetAttrs { size: Some(0), mtime: Some(SetTime::Now), drop_set_id, ..SetAttrs::default() };
        Ok(Some(self.client.set_attrs(inode, empty).await?))
    }

    pub(crate) fn opened(&self, inode: InodeId, flags: OpenFlags) -> Opened {
        let mut treatment = kernel::OPEN_FLAGS;
        treatment.set(FopenFlags::FOPEN_NOFLUSH, !self.file_locks.lock().wants_flush(inode, flags));
        Opened { handle: self.make_handle(inode), flags: treatment }
    }

    /// The last descriptor of an open file or directory has been closed.
    pub(crate) async fn release(self: Arc<Self>, inode: InodeId, handle: FileHandle) -> Result<()> {
        let _open_until_unlocked = self.take_handle(handle);
        self.free_locks_taken_through(inode, handle).await
    }

    pub(crate) async fn read(self: Arc<Self>, from: Spot, length: u32) -> Result<Bytes> {
        let data = self.client.read(from.inode, from.offset, IO_BYTES_MAX.min(length as usize)).await?;
        self.meter.note(|usage| usage.read_bytes += data.len() as u64);
        Ok(data)
    }

    pub(crate) async fn write(self: Arc<Self>, inode: InodeId, write: Write) -> Result<u32> {
        let length = write.data.len() as u32;
        self.client.write_with(inode, write).await?;
        self.sights.lock().note_answer(inode);
        self.meter.note(|usage| usage.written_bytes += u64::from(length));
        Ok(length)
    }

    /// Copies the first of `length` bytes. Left to itself, the kernel would go through its page cache.
    pub(crate) async fn copy(
        self: Arc<Self>,
        from: Spot,
        to: Spot,
        length: u64,
        drop_set_id: bool,
    ) -> Result<u32> {
        let data = self.clone().read(from, length.try_into().unwrap_or(u32::MAX)).await?;
        self.write(to.inode, Write { offset: Some(to.offset), data, drop_set_id }).await
    }

    pub(crate) async fn allocate(
        self: Arc<Self>,
        from: Spot,
        length: u64,
        mode: FallocateFlags,
        drop_set_id: bool,
    ) -> Result<()> {
        if !FallocateFlags::all().contains(mode) {
            return Err(Errno::EOPNOTSUPP.into());
        }
        let allocate = Allocate {
            bytes: from.offset..from.offset.saturating_add(length),
            zero: mode
                .intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE),
            keep_size: mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE),
        };
        if drop_set_id && self.client.stat(from.inode).await?.mode & SET_ID != 0 {
            self.client.set_attrs(from.inode, SetAttrs { drop_set_id, ..SetAttrs::default() }).await?;
        }
        self.client.allocate(from.inode, allocate).await?;
        self.sights.lock().note_answer(from.inode);
        Ok(())
    }
}
