//! The running kernel. Each call that may wait for the mount is made on a thread apart.

use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use fuser::INodeNo;
use futures::FutureExt;
use futures::future::BoxFuture;
use sixfold_cluster::Connection;
use sixfold_protocol::{InodeId, Instant};

use super::door::Door;
use super::refresher::Refresher;
use super::supplier::Supplier;
use super::waiters::{Waiters, Waker, own_thread};
use super::{Goal, Kernel, KernelCopy, Lane, notifications};
use crate::devices::Device;
use crate::fd_keeper::{Orders, Watch};
use crate::mount_point::{MountPoint, is_connected};

/// What a notification may wait for. Each can be behind a call that waits for its servers, and must not use up the others' threads.
#[derive(Clone, Copy)]
enum Wait {
    LastPage,
    Pages,
    Locks,
}

pub(crate) struct Linux {
    path: PathBuf,
    device: Device,
    /// A notification keeps its descriptor open, so this is one from which no request is read.
    channel: OwnedFd,
    /// By kind of wait.
    notifiers: [Waiters; 3],
    door: Arc<Door>,
    refresher: Refresher,
    supplier: Supplier,
    orders: Arc<Orders>,
    watch: Arc<Watch>,
    /// By lane.
    proc_readers: [Waiters; 4],
}

impl Linux {
    pub(crate) fn new(
        mount_point: &MountPoint,
        top: InodeId,
        channel: OwnedFd,
        connection: &Connection,
        watch: Arc<Watch>,
        orders: Arc<Orders>,
    ) -> Self {
        let channel = notifications::open_again(&channel).unwrap_or(channel);
        let door = Arc::new(Door::new(mount_point, top, channel.as_raw_fd()));
        let waker = Waker::new(connection.clone());
        let kept = &[door.channel, orders.descriptor()];
        let readers = |name, most| Waiters::new(name, most, &[], waker.clone());
        Self {
            path: mount_point.path.clone(),
            device: mount_point.device,
            notifiers: [
                Waiters::standing("notifier", 512, kept, waker.clone()),
                // Sweeps limit their own drops.
                Waiters::new("notifier", usize::MAX, kept, waker.clone()),
                Waiters::new("notifier", 512, kept, waker.clone()),
            ],
            channel,
            watch,
            refresher: Refresher::new(door.clone(), connection.clone()),
            supplier: Supplier::new(door.clone(), orders.clone(), waker.clone()),
            door,
            orders,
            proc_readers: [
                Waiters::killable("call-reader", 16, waker.clone()),
                readers("proc-reader", 16),
                // Every write whose buffer is slow to fault in keeps one.
                readers("memory-reader", 512),
                readers("searcher", 16),
            ],
        }
    }

    pub(crate) fn supply_new_keeper(&self) {
        self.supplier.send_all_again();
    }

    fn notify<T: Send + 'static>(
        &self,
        wait: Wait,
        send: impl FnOnce(RawFd) -> T + Send + 'static,
    ) -> BoxFuture<'_, ()> {
        let channel = self.channel.as_raw_fd();
        self.notifiers[wait as usize].run(move || send(channel)).map(drop).boxed()
    }
}

impl Kernel for Linux {
    fn device(&self) -> Device {
        self.device
    }

    fn raise(&self, node: INodeNo, size: u64, raiser: Arc<AtomicU32>) -> BoxFuture<'_, ()> {
        self.notify(Wait::LastPage, move |channel| {
            raiser.store(own_thread(), Ordering::Relaxed);
            notifications::raise(channel, node, size)
        })
    }

    fn void_replies(&self, node: INodeNo) {
        _ = notifications::void_replies(self.channel.as_raw_fd(), node);
    }

    fn drop_pages(&self, node: INodeNo, runs: Vec<Range<u64>>) -> BoxFuture<'_, ()> {
        let orders = self.orders.clone();
        self.notify(Wait::Pages, move |channel| {
            for bytes in runs {
                let has_failed = notifications::drop_pages(channel, node, bytes).is_err();
                // SAFETY: this thread keeps that descriptor.
                if has_failed && !is_connected(unsafe { BorrowedFd::borrow_raw(channel) }) {
                    return orders.drop_pages_after_abort();
                }
            }
        })
    }

    fn keep_spare(&self, node: INodeNo, generation: u32) -> BoxFuture<'_, bool> {
        self.supplier.keep(node, generation).boxed()
    }

    fn is_blind(&self) -> bool {
        *crate::fd_keeper::IS_BLIND
    }

    fn release_spare(&self, node: INodeNo) {
        self.supplier.release(node);
    }

    fn barrier(&self, file: INodeNo) -> BoxFuture<'_, ()> {
        self.notify(Wait::Locks, move |channel| notifications::barrier(channel, file))
    }

    fn refresh(
        &self,
        inode: InodeId,
        node: INodeNo,
        generation: u32,
        goal: Goal,
    ) -> BoxFuture<'_, Option<KernelCopy>> {
        self.refresher.refresh(inode, node, generation, goal).boxed()
    }

    fn prune(&self, nodes: Vec<INodeNo>) -> BoxFuture<'_, ()> {
        self.notify(Wait::Locks, move |channel| notifications::prune(channel, &nodes))
    }

    fn drain(&self) -> BoxFuture<'_, ()> {
        // The kernel checks no permission for this question, and the mount answers it by itself.
        let path = self.path.clone();
        self.notify(Wait::Locks, move |_| rustix::fs::lgetxattr(path, "security.sixfold", &mut [0_u8; 0]))
    }

    fn goal_of(&self, thread: u32) -> Option<Goal> {
        self.door.goal_of(thread)
    }

    fn has_turnstile(&self) -> bool {
        self.watch.is_erected.load(Ordering::Relaxed)
    }

    fn shut_turnstile_at(&self, time: Instant) {
        self.watch.turnstile_alarm.set(time);
        if time == Instant(0) {
            self.watch.marks.shut();
        }
    }

    fn keep_shared_pages_until(&self, time: Instant) {
        self.watch.shared_alarm.set(time);
    }

    fn keep_exclusive_pages_until(&self, time: Instant) {
        self.watch.exclusive_alarm.set(time);
    }

    fn is_keeper(&self, thread: u32) -> bool {
        self.watch.is_keeper(thread)
    }

    fn thread_stat(&self, thread: u32) -> BoxFuture<'_, Option<Vec<u8>>> {
        // The file one level up adds the times of all the process's threads.
        let read = move || std::fs::read(format!("/proc/{thread}/task/{thread}/stat")).ok();
        self.proc_readers[Lane::Progress as usize]
            .run(read)
            .map(|line| line.unwrap_or(Some(Vec::new())))
            .boxed()
    }

    fn read_proc(&self, lane: Lane, read: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()> {
        self.proc_readers[lane as usize].run(read).map(drop).boxed()
    }
}
