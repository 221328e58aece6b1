//! All that the mount tells or asks the kernel, apart from its answers to requests.
//!
//! [`Linux`] is the real thing. Nothing else in the mount holds the device or starts a call that may wait for
//! the mount itself, so a simulated kernel can take its place.

mod door;
mod linux;
mod marks;
pub(crate) mod notifications;
mod privileges;
mod probes;
mod refresher;
mod supplier;
mod terms;
mod waiters;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use fuser::INodeNo;
use futures::future::BoxFuture;
use sixfold_fs::identity::Permissions;
use sixfold_protocol::{InodeId, Instant};

pub(crate) use self::linux::Linux;
pub(crate) use self::marks::{Marks, Reader};
pub(crate) use self::privileges::missing_privilege;
pub(crate) use self::probes::{behaviour, probe};
pub(crate) use self::refresher::Goal;
pub(crate) use self::terms::{OPEN_FLAGS, REQUEST_PAGES, may_fill_a_request, negotiate, page_bytes};
pub(crate) use self::waiters::{give_up_descriptors, hold_mount_namespace};
use crate::devices::Device;

/// The kernel that the volume is mounted on. A call about a node that it has forgotten does nothing.
pub(crate) trait Kernel: Send + Sync {
    /// The device number of the mounted file system.
    fn device(&self) -> Device;

    /// Makes the kernel's size at least `size`, even while the kernel discards our replies.
    /// This waits for the last page, if that is being read. The thread that does so first stores its id in `raiser`.
    fn raise(&self, node: INodeNo, size: u64, raiser: Arc<AtomicU32>) -> BoxFuture<'_, ()>;

    /// Makes the kernel discard the attributes or the access list in its reply to any request that it has sent by now.
    fn void_replies(&self, node: INodeNo);

    /// Drops each page that has any byte of these runs, after writing it back if it has stores.
    /// This waits for those that are being read, and voids replies too.
    fn drop_pages(&self, node: INodeNo, runs: Vec<Range<u64>>) -> BoxFuture<'_, ()>;

    /// Makes sure that a file's pages can be dropped even after an abort. This waits for no server and no page.
    /// Returns whether it could.
    fn keep_spare(&self, node: INodeNo, generation: u32) -> BoxFuture<'_, bool>;

    /// Whether programs can have pages without the fd keeper being able to find them.
    fn is_blind(&self) -> bool;

    /// Must follow once no program has that file, or the volume could never be unmounted.
    fn release_spare(&self, node: INodeNo);

    /// Waits until the write, truncation or `lseek` that has a file's lock has let go of it.
    fn barrier(&self, file: INodeNo) -> BoxFuture<'_, ()>;

    /// Has the kernel forget those of these nodes that nothing is using. Before Linux 6.18 it does nothing.
    fn prune(&self, nodes: Vec<INodeNo>) -> BoxFuture<'_, ()>;

    /// Uses a node as a program would, until the kernel's copy meets the `goal`. Gives that copy.
    fn refresh(
        &self,
        inode: InodeId,
        node: INodeNo,
        generation: u32,
        goal: Goal,
    ) -> BoxFuture<'_, Option<KernelCopy>>;

    /// Returns once the mount has read every request that the kernel has queued by now.
    fn drain(&self) -> BoxFuture<'_, ()>;

    /// The goal of the [refresh](Self::refresh) that a thread is making, if it is making one.
    fn goal_of(&self, thread: u32) -> Option<Goal>;

    /// Whether a request comes from a refresh. It must then never wait for another that needs its locks.
    fn is_own_thread(&self, thread: u32) -> bool {
        self.goal_of(thread).is_some()
    }

    /// Whether a file that is opened now has the [turnstile](crate::turnstile) before it.
    fn has_turnstile(&self) -> bool;

    /// Lets the turnstile be open until then, and has it shut then even if the mount does not run.
    fn shut_turnstile_at(&self, time: Instant);

    /// Likewise has all pages under shared leases dropped then.
    fn keep_shared_pages_until(&self, time: Instant);

    /// The same for those under exclusive leases.
    fn keep_exclusive_pages_until(&self, time: Instant);

    /// Whether a request comes from the [fd keeper](crate::fd_keeper). It must then wait for nothing.
    fn is_keeper(&self, thread: u32) -> bool;

    /// A thread's own line of `stat` in `/proc`, unless the thread has gone.
    fn thread_stat(&self, thread: u32) -> BoxFuture<'_, Option<Vec<u8>>>;

    /// Runs a `read` of `/proc` that may wait for the mount, unless the future is dropped before its turn.
    fn read_proc(&self, lane: Lane, read: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()>;
}

/// The attributes that the kernel has for a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct KernelCopy {
    pub(crate) permissions: Permissions,
    pub(crate) size: u64,
}

/// Reads of `/proc` in one lane never wait for threads that another lane has used up.
#[derive(Clone, Copy)]
pub(crate) enum Lane {
    /// Of a thread that is waiting for an answer.
    Caller,
    /// Of a thread's state.
    Progress,
    /// Of a caller's memory, which the caller can keep waiting for good.
    Memory,
    /// Of every process.
    Search,
}
