//! Raises the kernel's size for a file, and drops its cached pages, without being asked.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

use fuser::INodeNo;
use sixfold_cluster::Connection;

use super::waiters::Waiters;
use crate::DEVICE;

const THREADS_MAX: usize = 256;
/// The kernel's `FUSE_NOTIFY_INVAL_INODE` and `FUSE_NOTIFY_STORE`.
const INVALIDATE: u32 = 2;
const STORE: u32 = 4;

/// Notifications are sent from a pool of threads, because one waits for any page that is being read or written back, and
/// so for the mount. A drop, or a rise of the size, also makes the kernel discard every reply about the file that is on its way.
pub(super) struct Notifications {
    waiters: Waiters,
    /// A notification keeps its descriptor open, so this is one from which no request is read.
    device: OwnedFd,
}

/// The kernel's `fuse_out_header`, and the two fields with which both notifications begin.
#[repr(C)]
struct Message<T> {
    bytes: u32,
    notification: u32,
    request: u64,
    node: u64,
    offset: u64,
    length: T,
}

impl Notifications {
    pub(super) fn new(device: OwnedFd, connection: Connection) -> Self {
        let device = open_again(&device).unwrap_or(device);
        Self { waiters: Waiters::new("notifier", THREADS_MAX, Some(device.as_raw_fd()), connection), device }
    }

    /// Makes the kernel's size at least `size`, even while the kernel discards our replies.
    ///
    /// This offers the page cache a file's last byte, from an address that cannot be read. The kernel takes the size
    /// from that, and then fails to copy the byte. A real byte could overwrite a program's store to a mapped page.
    pub(super) async fn raise(&self, node: INodeNo, size: u64) {
        let (device, length_and_padding) = (self.device.as_raw_fd(), [1_u32, 0]);
        self.waiters.run(move || send(device, STORE, node, size - 1, length_and_padding, 1)).await;
    }

    /// Makes the kernel discard the attributes in its reply to any request about the node that it has sent by now.
    pub(super) async fn void_replies(&self, node: INodeNo) {
        // A negative offset spares the pages.
        let device = self.device.as_raw_fd();
        self.waiters.run(move || send(device, INVALIDATE, node, u64::MAX, 0_i64, 0)).await;
    }

    /// Drops each page that has any of these bytes, after writing it back if it has stores.
    pub(super) async fn drop_pages(&self, node: INodeNo, bytes: Range<u64>) {
        // A length of zero means all the rest.
        let length = i64::try_from(bytes.end).map_or(0, |end| end - bytes.start as i64);
        let device = self.device.as_raw_fd();
        self.waiters.run(move || send(device, INVALIDATE, node, bytes.start, length, 0)).await;
    }
}

/// Another open file of the same connection, with a list of requests of its own.
fn open_again(device: &OwnedFd) -> io::Result<OwnedFd> {
    /// The kernel's `FUSE_DEV_IOC_CLONE`.
    const CLONE: libc::Ioctl = libc::_IOR::<u32>(229, 0);
    let again = File::options().read(true).write(true).open(DEVICE)?;
    // SAFETY: the kernel only reads the number.
    let result = unsafe { libc::ioctl(again.as_raw_fd(), CLONE, &device.as_raw_fd()) };
    if result == 0 { Ok(again.into()) } else { Err(io::Error::last_os_error()) }
}

/// Sends a notification, followed by so many bytes that cannot be read. It does nothing if the node is forgotten.
fn send<T>(device: RawFd, notification: u32, node: INodeNo, offset: u64, length: T, unreadable: usize) {
    let bytes = (size_of::<Message<T>>() + unreadable) as u32;
    let mut message = Message { bytes, notification, request: 0, node: node.0, offset, length };
    let parts = [
        libc::iovec { iov_base: (&raw mut message).cast(), iov_len: size_of::<Message<T>>() },
        libc::iovec { iov_base: std::ptr::null_mut(), iov_len: unreadable },
    ];
    // SAFETY: the kernel only reads, and checks each address itself.
    unsafe { libc::writev(device, parts.as_ptr(), 2) };
}
