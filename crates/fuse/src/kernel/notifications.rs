//! The messages that the mount sends the kernel without being asked. Each may wait for the mount.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

use fuser::INodeNo;

use crate::devices::DEVICE;

/// The kernel's `FUSE_NOTIFY_INVAL_INODE`, `FUSE_NOTIFY_INVAL_ENTRY`, `FUSE_NOTIFY_STORE` and `FUSE_NOTIFY_PRUNE`.
const INVALIDATE_NODE: u32 = 2;
const INVALIDATE_NAME: u32 = 3;
const STORE: u32 = 4;
const PRUNE: u32 = 9;

/// Offers the page cache a file's last byte, from an address that cannot be read. The kernel takes the size
/// from that, and then fails with `EFAULT`. A real byte could overwrite a program's store to a mapped page.
pub(crate) fn raise(channel: RawFd, node: INodeNo, size: u64) -> io::Result<()> {
    let Some(last) = size.checked_sub(1) else { return Ok(()) };
    send(channel, STORE, &[&node.0.to_ne_bytes(), &last.to_ne_bytes(), &1_u32.to_ne_bytes(), &[0; 4]], 1)
}

/// A negative offset spares the pages.
pub(super) fn void_replies(channel: RawFd, node: INodeNo) -> io::Result<()> {
    drop_pages(channel, node, u64::MAX..u64::MAX)
}

pub(crate) fn drop_pages(channel: RawFd, node: INodeNo, bytes: Range<u64>) -> io::Result<()> {
    // A length of zero means all the rest.
    let length = i64::try_from(bytes.end).map_or(0, |end| end - bytes.start as i64);
    send(
        channel,
        INVALIDATE_NODE,
        &[&node.0.to_ne_bytes(), &bytes.start.to_ne_bytes(), &length.to_ne_bytes()],
        0,
    )
}

/// Has the kernel drop a name in a file. It takes the lock before it finds that this is no directory.
pub(super) fn barrier(channel: RawFd, file: INodeNo) -> io::Result<()> {
    send(channel, INVALIDATE_NAME, &[&file.0.to_ne_bytes(), &1_u32.to_ne_bytes(), &[0; 4], b"-\0"], 0)
}

pub(super) fn prune(channel: RawFd, nodes: &[INodeNo]) -> io::Result<()> {
    let numbers = Vec::from_iter(nodes.iter().flat_map(|node| node.0.to_ne_bytes()));
    send(channel, PRUNE, &[&(nodes.len() as u32).to_ne_bytes(), &[0; 12], &numbers], 0)
}

/// Another open file of the same connection, with a list of requests of its own.
pub(super) fn open_again(channel: &OwnedFd) -> io::Result<OwnedFd> {
    /// The kernel's `FUSE_DEV_IOC_CLONE`.
    const CLONE: libc::Ioctl = libc::_IOR::<u32>(229, 0);
    let again = File::options().read(true).write(true).open(DEVICE)?;
    // SAFETY: the kernel only reads the number.
    let result = unsafe { libc::ioctl(again.as_raw_fd(), CLONE, &channel.as_raw_fd()) };
    if result == 0 { Ok(again.into()) } else { Err(io::Error::last_os_error()) }
}

/// Sends a `fuse_out_header` and the `fields`, and then so many bytes that cannot be read.
fn send(channel: RawFd, kind: u32, fields: &[&[u8]], unreadable: usize) -> io::Result<()> {
    let mut message = [&[0; 4][..], &kind.to_ne_bytes(), &[0; 8], &fields.concat()].concat();
    let bytes = (message.len() + unreadable) as u32;
    message[..4].copy_from_slice(&bytes.to_ne_bytes());
    let parts = [
        libc::iovec { iov_base: message.as_mut_ptr().cast(), iov_len: message.len() },
        libc::iovec { iov_base: std::ptr::null_mut(), iov_len: unreadable },
    ];
    // SAFETY: the kernel only reads, and checks each address itself.
    let result = unsafe { libc::writev(channel, parts.as_ptr(), 2) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
