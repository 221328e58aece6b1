//! Tells an append from a write at an offset.
//!
//! An append must land at the end of the file as the holder of its lock knows it, whereas the kernel sends the
//! size that it last saw. A request has the `O_APPEND` of its descriptor, but neither `RWF_APPEND` nor
//! `RWF_NOAPPEND` (`fuse_write_flags`). `/proc` shows those among the arguments of the caller's `pwritev2`.
//! Only a plain write below the kernel's size is surely no append, and so is spared that read.

use std::sync::Arc;

use fuser::INodeNo;
use sixfold_client::Write;
use sixfold_protocol::InodeId;

use crate::caller::Caller;
use crate::failure::Result;
use crate::mount::Mount;

/// A write, as far as the kernel describes it.
#[derive(Clone, Copy)]
pub(crate) struct Written {
    pub(crate) inode: InodeId,
    pub(crate) node: INodeNo,
    pub(crate) caller: Caller,
    pub(crate) offset: u64,
    pub(crate) has_o_append: bool,
}

impl Mount {
    pub(crate) async fn write_or_append(self: Arc<Self>, written: Written, mut write: Write) -> Result<u32> {
        if self.is_append(written).await {
            write.offset = None;
        }
        let length = self.write(written.caller, written.inode, write).await?;
        self.note_written(written, length);
        Ok(length)
    }

    async fn is_append(&self, write: Written) -> bool {
        let Written { inode, node, caller, offset, has_o_append } = write;
        if !has_o_append && self.copies.with(inode, node, |copy| offset < copy.least_size) == Some(true) {
            return false;
        }
        let flags = self.write_flags(caller.thread).await;
        if has_o_append { flags & libc::RWF_NOAPPEND == 0 } else { flags & libc::RWF_APPEND != 0 }
    }

    /// The kernel raises its size to the end of each write, by the offset that it sent.
    fn note_written(&self, write: Written, length: u32) {
        let end = write.offset + u64::from(length);
        self.copies.with(write.inode, write.node, |copy| copy.least_size = copy.least_size.max(end));
    }

    /// The flags of the `pwritev2` that a thread is in. Any other call, and one that we cannot see, has none.
    async fn write_flags(&self, thread: u32) -> i32 {
        self.system_call(thread).await.and_then(|call| pwritev2_flags(&call)).unwrap_or(0)
    }
}

fn pwritev2_flags(call: &str) -> Option<i32> {
    let mut words = call.split(' ');
    (words.next()?.parse() == Ok(libc::SYS_pwritev2)).then_some(())?;
    u64::from_str_radix(words.nth(5)?.strip_prefix("0x")?, 16).ok().map(|flags| flags as i32)
}
