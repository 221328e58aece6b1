//! Opening, reading, writing and closing. Every change is committed before it is answered.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use fuser::{Errno, FallocateFlags, FileAttr, FileHandle, FopenFlags, INodeNo, OpenAccMode, OpenFlags};
use sixfold_client::{Rights, Write};
use sixfold_protocol::message::Capacity;
use sixfold_protocol::metadata::Attrs;
use sixfold_protocol::op::{Allocate, SetAttrs};
use sixfold_protocol::{Error, IO_BYTES_MAX, InodeId};

use crate::caller::Caller;
use crate::failure::Result;
use crate::mount::Mount;
use crate::refresher::Goal;
use crate::{kernel, purpose};

/// The kernel's `__FMODE_EXEC`, which marks the open of a program that is to be run.
const OPEN_TO_RUN: i32 = 0x20;

/// An open file, and how the kernel is to treat it.
pub(crate) struct Opened {
    pub(crate) handle: FileHandle,
    pub(crate) flags: FopenFlags,
}

/// A byte of a file.
pub(crate) struct Spot {
    pub(crate) inode: InodeId,
    pub(crate) node: INodeNo,
    pub(crate) offset: u64,
}

impl Mount {
    /// The kernel names an open file if it is asking for an `lseek`, which goes by its own copy of the size.
    pub(crate) async fn stat(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        thread: u32,
        is_for_open_file: bool,
    ) -> Result<FileAttr> {
        let (began, size_max) = (Instant::now(), self.size_max(node));
        if is_for_open_file {
            self.sizes.note_change(node);
        }
        let mut turn = self.sizes.share_turn(node).await;
        let mut attrs = self.look(inode, thread).await?;
        if self.sizes.would_lower(node, attrs.size, began) {
            drop(turn);
            turn = self.sizes.turn_alone(node).await;
            attrs = self.client.stat(inode).await?;
        }
        let attr = self.note_answer(node, inode, &attrs, began);
        let must_lower = is_for_open_file && size_max > attrs.size;
        // A raise makes the kernel drop the answer, and a permission check would then go by an older one.
        if self.sizes.may_be_below(node, attrs.size) && !must_lower && !purpose::is_permission_check(thread) {
            self.sizes.raise(node, attrs.size, &self.client).await;
        }
        drop(turn);
        if must_lower {
            self.refresh_size(inode, node, Goal::SizeWhileLocked).await;
            // This waits until the `lseek` is over, and spares the next one the same work.
            let mount = self.clone();
            self.client.spawn(async move { mount.refresh_size(inode, node, Goal::Size).await });
        }
        Ok(attr)
    }

    /// The largest size that the kernel can have. A look that begins after this and finds less shows a truncation.
    fn size_max(&self, node: INodeNo) -> u64 {
        self.with_bounds(node, |bounds| bounds.size_max()).unwrap_or(0)
    }

    async fn look(&self, inode: InodeId, thread: u32) -> Result<Attrs> {
        let is_check = self.client.is_hot_directory(inode) && purpose::is_permission_check(thread);
        Ok(if is_check { self.client.glance(inode).await? } else { self.client.stat(inode).await? })
    }

    pub(crate) async fn set_attrs(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        caller: Caller,
        changes: SetAttrs,
    ) -> Result<FileAttr> {
        self.sizes.note_change(node);
        let turns_before = self.sizes.turns_shared(node);
        let mut attrs = if self.is_refresher(caller) {
            self.client.stat(inode).await?
        } else {
            self.act(caller, async |client| client.set_attrs(inode, changes).await).await?
        };
        let _turn = self.sizes.turn_alone(node).await;
        // A `stat` that has overtaken this answer may yet be shown its size, which must then be as new.
        if self.sizes.turns_shared(node) != turns_before {
            attrs = self.client.stat(inode).await.unwrap_or(attrs);
        }
        self.sizes.note_setter(node, caller.thread, self.size_max(node) > attrs.size);
        self.with_bounds(node, |bounds| {
            bounds.note_exact(attrs.links, attrs.size);
        });
        Ok(self.note_answer(node, inode, &attrs, Instant::now()))
    }

    pub(crate) async fn read_link(self: Arc<Self>, inode: InodeId) -> Result<Bytes> {
        Ok(self.client.read_link(inode).await?)
    }

    pub(crate) async fn space(self: Arc<Self>) -> Result<Capacity> {
        Ok(self.client.space().await?)
    }

    /// Checks that the caller may open a file or directory, and gives its size. Later reads and writes rest on this.
    pub(crate) async fn check_open(&self, caller: Caller, inode: InodeId, flags: OpenFlags) -> Result<u64> {
        let attrs = match self.client.glance(inode).await {
            // It has been replaced since the lookup, and has nothing left to protect. `ESTALE` would use up the
            // kernel's one retry.
            Err(Error::Gone(_)) => return Ok(0),
            attrs => attrs?,
        };
        self.act(caller, async |client| client.check_access(inode, &attrs, rights_to_open(flags))).await?;
        Ok(attrs.size)
    }

    /// `sendfile`, mappings, `copy_file_range` and asynchronous reads all end at the kernel's copy of the size, and
    /// ask nothing first. The kernel may have discarded what this call's lookup told it, so the copy is mended here.
    pub(crate) async fn open(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        flags: OpenFlags,
        caller: Caller,
    ) -> Result<Opened> {
        let may_read = flags.acc_mode() != OpenAccMode::O_WRONLY;
        let turn = if may_read { self.sizes.share_turn(node).await } else { None };
        let size_max = self.size_max(node);
        let size = self.check_open(caller, inode, flags).await?;
        if may_read && self.sizes.may_be_below(node, size) {
            self.with_bounds(node, |bounds| bounds.note_growth(size));
            self.sizes.raise(node, size, &self.client).await;
        }
        drop(turn);
        if may_read && size_max > size {
            self.refresh_size(inode, node, Goal::Size).await;
        }
        Ok(self.opened(inode))
    }

    pub(crate) fn opened(&self, inode: InodeId) -> Opened {
        Opened { handle: self.make_handle(inode), flags: kernel::OPEN_FLAGS }
    }

    /// The last descriptor of an open file or directory has been closed.
    pub(crate) async fn release(self: Arc<Self>, inode: InodeId, handle: FileHandle) -> Result<()> {
        let _open_until_unlocked = self.take_handle(handle);
        self.free_locks_taken_through(inode, handle).await
    }

    pub(crate) async fn read(self: Arc<Self>, from: Spot, length: u32) -> Result<Bytes> {
        let data = self.client.read(from.inode, from.offset, IO_BYTES_MAX.min(length as usize)).await?;
        if data.len() < length as usize {
            // The kernel takes a page's short read for the end of the file.
            self.sizes.note_end(from.node, from.offset + data.len() as u64);
        }
        self.meter.note(|usage| usage.read_bytes += data.len() as u64);
        Ok(data)
    }

    /// Reads for the page cache. The kernel fills a short page with zeroes, and `sendfile` sends those as far as
    /// the kernel's size goes. So that size must be down before a read shows a truncation from this machine.
    pub(crate) async fn read_pages(self: Arc<Self>, from: Spot, length: u32) -> Result<Bytes> {
        let node = from.node;
        let data = self.clone().read(from, length).await?;
        if data.len() < length as usize {
            self.sizes.outwait_truncation(node, &self.client).await;
        }
        Ok(data)
    }

    pub(crate) async fn write(&self, caller: Caller, inode: InodeId, write: Write) -> Result<u32> {
        let length = write.data.len() as u32;
        self.act(caller, async |client| client.write_with(inode, write.clone()).await).await?;
        self.meter.note(|usage| usage.written_bytes += u64::from(length));
        Ok(length)
    }

    /// Saves mapped pages, unless they may have been changed under a file lock that was lost.
    pub(crate) async fn write_back(
        self: Arc<Self>,
        inode: InodeId,
        handle: FileHandle,
        caller: Caller,
        write: Write,
    ) -> Result<u32> {
        if !self.may_write_back(handle) {
            return Err(Error::FileLockLost(inode).into());
        }
        self.write(caller, inode, write).await
    }

    /// Waits for a write or a copy, after which the kernel extends its size from the offset that it had sent.
    pub(crate) async fn extending(
        self: Arc<Self>,
        node: INodeNo,
        offset: u64,
        change: impl Future<Output = Result<u32>>,
    ) -> Result<u32> {
        let length = change.await?;
        self.with_bounds(node, |bounds| bounds.note_growth(offset.saturating_add(length.into())));
        Ok(length)
    }

    /// Copies the first of `length` bytes. Left to itself, the kernel would go through its page cache.
    pub(crate) async fn copy(
        self: Arc<Self>,
        from: Spot,
        to: Spot,
        length: u64,
        caller: Caller,
    ) -> Result<u32> {
        let data = self.clone().read(from, length.try_into().unwrap_or(u32::MAX)).await?;
        self.write(caller, to.inode, Write { offset: Some(to.offset), data, drop_set_id: true }).await
    }

    pub(crate) async fn allocate(
        self: Arc<Self>,
        from: Spot,
        length: u64,
        mode: FallocateFlags,
        caller: Caller,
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
        self.act(caller, async |client| client.allocate(from.inode, allocate.clone()).await).await?;
        self.with_bounds(from.node, |bounds| {
            bounds.note_growth(if allocate.keep_size { 0 } else { allocate.bytes.end })
        });
        Ok(())
    }
}

pub(crate) fn rights_to_open(flags: OpenFlags) -> Rights {
    match flags.0 & libc::O_ACCMODE {
        _ if flags.0 & OPEN_TO_RUN != 0 => Rights::EXECUTE,
        libc::O_RDONLY if flags.0 & libc::O_TRUNC == 0 => Rights::READ,
        libc::O_WRONLY => Rights::WRITE,
        _ => Rights::READ | Rights::WRITE,
    }
}
