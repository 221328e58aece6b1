//! Keeps a command from changing the volume through a read-only mount point.
//!
//! Linux passes an `ioctl` on whatever the flags of its caller's mount are, and no request tells them. But it refuses to set an
//! extended attribute there. So a command first sets [`CLEARANCE`] to its order, which stores nothing and gets it a **clearance**
//! for that order. The order cannot go that way itself, since the kernel locks the inode for the call.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::LazyLock;

use fuser::{Errno, INodeNo, Request};
use parking_lot::Mutex;
use rustix::fs::{XattrFlags, fsetxattr, setxattr};
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::KeyedHasher;

use crate::caller::Requester;
use crate::dispatch::Dispatcher;
use crate::failure::Result;
use crate::frozen::is_frozen;
use crate::mount::Mount;
use crate::reply::Reply;

/// The kernel asks for no rights to an attribute in this namespace.
pub(crate) const CLEARANCE: &str = "system.sixfold.clearance";
/// A clearance is used by its thread's next call, unless that thread is killed.
const UNUSED_MAX: usize = 4096;

/// Must come just before an `order` that changes anything is given. It fails only on a read-only mount.
pub(crate) fn ask_clearance(file: impl AsFd, order: &[u8]) -> io::Result<()> {
    use rustix::io::Errno;
    // No other file system has such an attribute to replace.
    let asked = match fsetxattr(&file, CLEARANCE, order, XattrFlags::REPLACE) {
        Err(Errno::BADF) => {
            let path = format!("/proc/self/fd/{}", file.as_fd().as_raw_fd());
            setxattr(path, CLEARANCE, order, XattrFlags::REPLACE)
        }
        asked => asked,
    };
    if asked == Err(Errno::ROFS) { Err(Errno::ROFS.into()) } else { Ok(()) }
}

/// The digests of the clearances that have not been used.
#[derive(Default)]
pub(crate) struct Clearances(Mutex<VecDeque<u64>>);

impl Clearances {
    pub(crate) fn note(&self, caller: Requester, inode: InodeId, order: &[u8]) {
        self.take(caller, inode, order);
        let unused = &mut *self.0.lock();
        unused.truncate(UNUSED_MAX - 1);
        unused.push_front(digest(caller, inode, order));
    }

    /// Uses a clearance up, and says whether there was one.
    pub(crate) fn take(&self, caller: Requester, inode: InodeId, order: &[u8]) -> bool {
        let (unused, wanted) = (&mut *self.0.lock(), digest(caller, inode, order));
        unused.iter().position(|it| *it == wanted).and_then(|index| unused.remove(index)).is_some()
    }
}

fn digest(Requester { uid, thread, .. }: Requester, inode: InodeId, order: &[u8]) -> u64 {
    static HASHER: LazyLock<KeyedHasher> = LazyLock::new(KeyedHasher::default);
    HASHER.hash_one((uid, thread, inode, order))
}

impl Dispatcher {
    /// Serves a command's `ioctl`. One that would change the volume comes with the text of that `change`.
    pub(crate) fn on_command<R: Reply, T>(
        &self,
        call: &'static str,
        (request, node): (&Request, INodeNo),
        change: Option<&[u8]>,
        reply: R,
        task: impl FnOnce(InodeId) -> T,
    ) where
        T: Future<Output = Result<R::Value>> + Send + 'static,
    {
        let Mount { clearances, is_read_only, .. } = &*self.mount;
        let is_cleared =
            |order| clearances.take(Requester::of(request), self.mount.inode_behind(node), order);
        match change {
            _ if self.mount.is_in_a_snapshot(node) => reply.fail(Errno::EROFS),
            Some(order) if !is_cleared(order) || *is_read_only => reply.fail(Errno::EROFS),
            Some(_) if is_frozen(node) => reply.fail(Errno::EPERM),
            _ => self.on_node(call, request, node, reply, task),
        }
    }
}
