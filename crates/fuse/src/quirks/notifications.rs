//! Raises the kernel's size for a file, and drops its cached pages, without being asked.

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;

use fuser::{INodeNo, Notifier};
use futures::channel::oneshot;
use parking_lot::Mutex;
use sixfold_cluster::Connection;
use sixfold_transport::Pool;

const THREADS_MAX: usize = 256;

/// Notifications are sent from a pool of threads, because one waits for any page that is being read or written back, and
/// so for the mount. A drop, or a rise of the size, also makes the kernel discard every reply about the file that is on its way.
pub(super) struct Notifications(Mutex<Pool<Job>>);

struct Job {
    node: INodeNo,
    notice: Notice,
    done: oneshot::Sender<()>,
}

enum Notice {
    RaiseTo(u64),
    DropPages(Range<u64>),
}

impl Notifications {
    pub(super) fn new(device: File, notifier: Notifier, connection: Connection) -> Self {
        Self(Mutex::new(Pool::new("notifier", THREADS_MAX, move |Job { node, notice, done }| {
            if done.is_canceled() {
                return;
            }
            match notice {
                Notice::RaiseTo(size) => store_nothing(&device, node, size),
                Notice::DropPages(bytes) => {
                    // A length of zero means all the rest. This fails only if the node is forgotten.
                    let length = i64::try_from(bytes.end).map_or(0, |end| end - bytes.start as i64);
                    _ = notifier.inval_inode(node, bytes.start as i64, length);
                }
            }
            // A task that is woken from outside the client would not be run.
            connection.spawn(async move { _ = done.send(()) });
        })))
    }

    /// Makes the kernel's size at least `size`, even while the kernel discards our replies.
    pub(super) async fn raise(&self, node: INodeNo, size: u64) {
        self.send(node, Notice::RaiseTo(size)).await;
    }

    /// Drops each page that has any of these bytes, after writing it back if it has stores.
    pub(super) async fn drop_pages(&self, node: INodeNo, bytes: Range<u64>) {
        self.send(node, Notice::DropPages(bytes)).await;
    }

    async fn send(&self, node: INodeNo, notice: Notice) {
        let (done, finished) = oneshot::channel();
        self.0.lock().submit(Job { node, notice, done });
        _ = finished.await;
    }
}

/// Offers the page cache a file's last byte, from an address that cannot be read. The kernel takes the size
/// from that, and then fails to copy the byte. A real byte could overwrite a program's store to a mapped page.
fn store_nothing(device: &File, node: INodeNo, size: u64) {
    const NOTIFY_STORE: u32 = 4;
    /// The kernel's `fuse_out_header`, and then its `fuse_notify_store_out`.
    #[repr(C)]
    struct Store {
        message_bytes: u32,
        notification: u32,
        request: u64,
        node: u64,
        offset: u64,
        bytes: u32,
        padding: u32,
    }
    let mut store = Store {
        message_bytes: size_of::<Store>() as u32 + 1,
        notification: NOTIFY_STORE,
        request: 0,
        node: node.0,
        offset: size - 1,
        bytes: 1,
        padding: 0,
    };
    let parts = [
        libc::iovec { iov_base: (&raw mut store).cast(), iov_len: size_of::<Store>() },
        libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 1 },
    ];
    // SAFETY: the kernel only reads, and checks each address itself.
    unsafe { libc::writev(device.as_raw_fd(), parts.as_ptr(), 2) };
}
