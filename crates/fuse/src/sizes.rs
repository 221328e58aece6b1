//! Keeps the kernel's own idea of a file's size from hiding the true one.
//!
//! While a thread is extending a file with `truncate` or `fallocate`, Linux 7.3 shows `stat` the smaller of our
//! answer and the size that it has. Such a call can begin even after we have answered. So if the kernel may
//! have a smaller size than a `stat` is about to show, we first **raise** it.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo, Notifier, ReplyAttr};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sixfold_client::Client;

use crate::loans::Lent;
use crate::reply::Reply;
use crate::{kernel, purpose};

/// The first version that is not known to show our answer regardless.
const LINUX_MIN: [u32; 2] = [6, 19];
/// How long a thread that we have answered, and that never sleeps again, is given to wake.
const WAKING: Duration = Duration::from_millis(100);
const POLL_EVERY: Duration = Duration::from_millis(1);

/// What is known of the kernel's sizes. On a kernel that needs no raising, nothing is kept.
#[derive(Clone, Default)]
pub(crate) struct Sizes(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    files: FxHashMap<INodeNo, Told>,
    raiser: Option<mpsc::Sender<(StatReply, Stat)>>,
}

/// The kernel drops an answer that has raced with another, so it may have any size that it was ever told.
#[derive(Default)]
struct Told {
    least: u64,
    /// What `least` will be when the raise that is under way has ended.
    goal: u64,
    /// The largest size found by a `stat` since the last setter.
    found: u64,
    setter: Option<Setter>,
    /// How many setters there have been, and the size that the last was given.
    setters: u64,
    last_set: u64,
    /// A raise has chosen its size, which the kernel may not have yet.
    is_raising: bool,
}

/// What a `getattr` found.
pub(crate) struct Stat {
    pub(crate) lent: Lent,
    /// How many setters there had been when it looked.
    pub(crate) setters: u64,
}

/// A thread whose `truncate`, `chmod` or the like has been answered. When it wakes, it sets the kernel's size
/// to that of the answer, whatever has happened since.
#[derive(Clone, Copy, PartialEq)]
struct Setter {
    thread: u32,
    answered_at: Instant,
}

/// The answer to a `getattr`, which goes out once the kernel is sure to show it.
pub(crate) struct StatReply {
    pub(crate) reply: ReplyAttr,
    pub(crate) sizes: Sizes,
    pub(crate) node: INodeNo,
    /// The thread that asks, unless the kernel does so for a call on an open file, which shows no size.
    pub(crate) thread: Option<u32>,
}

impl Reply for StatReply {
    type Value = Stat;

    fn succeed(self, stat: Stat) {
        let raiser = self.sizes.raiser_for(self.node, stat.lent.file_size());
        // A raise makes the kernel drop the answer, and a permission check would then go by an older one.
        match raiser.filter(|_| self.thread.is_some_and(|thread| !purpose::is_permission_check(thread))) {
            Some(raiser) => _ = raiser.send((self, stat)),
            None => self.reply.succeed(stat.lent),
        }
    }

    fn fail(self, errno: Errno) {
        self.reply.fail(errno);
    }
}

impl Sizes {
    /// Starts to raise sizes, if this kernel needs it. That has a thread of its own, because it waits for any
    /// page that is being read, and so for us.
    pub(crate) fn attach(&self, device: File, notifier: Notifier) -> io::Result<()> {
        if !kernel::is_at_least(LINUX_MIN) {
            return Ok(());
        }
        let (raiser, answers) = mpsc::channel::<(StatReply, Stat)>();
        self.0.lock().raiser = Some(raiser);
        let answer_all = move || {
            for (StatReply { reply, sizes, node, .. }, Stat { lent, setters }) in answers {
                let size = lent.file_size().unwrap_or_default();
                sizes.raise(node, size, setters, |size| store_nothing(&device, node, size));
                // As the kernel does when it sees a new size. It fails only if the node is forgotten.
                _ = notifier.inval_inode(node, 0, 0);
                reply.succeed(lent);
            }
        };
        thread::Builder::new().name("sizes".into()).spawn(answer_all).map(drop)
    }

    /// Must come before the kernel is told `size`.
    pub(crate) fn note(&self, node: INodeNo, size: u64) {
        self.0.lock().note(node, size);
    }

    /// Like `note`, for the answer to a setter.
    pub(crate) fn note_setter(&self, node: INodeNo, size: u64, thread: u32) {
        if let Some(told) = self.0.lock().note(node, size) {
            (told.setter, told.found) = (Some(Setter { thread, answered_at: Instant::now() }), 0);
            (told.setters, told.last_set) = (told.setters + 1, size);
        }
    }

    pub(crate) fn setters(&self, node: INodeNo) -> u64 {
        self.0.lock().files.get(&node).map_or(0, |told| told.setters)
    }

    /// Keeps a setter's answer behind a raise that knew nothing of it. The raise may be waiting for a page, and so
    /// for that setter, but only once the kernel has taken its size.
    pub(crate) async fn outwait_raise(&self, node: INodeNo, client: &Client) {
        let began = Instant::now();
        while self.0.lock().files.get(&node).is_some_and(|told| told.is_raising) && began.elapsed() < WAKING {
            client.sleep(POLL_EVERY).await;
        }
    }

    /// The kernel sends a file's next change only once its setter has finished.
    pub(crate) fn note_change(&self, node: INodeNo) {
        self.0.lock().files.entry(node).and_modify(|told| told.setter = None);
    }

    /// Waits for any setter that would undo a raise to the `size` that a `stat` has found.
    pub(crate) async fn outwait_setter(&self, node: INodeNo, size: u64, client: &Client) {
        let Some(setter) = self.0.lock().note(node, size).and_then(|told| {
            told.found = told.found.max(size);
            told.setter.filter(|_| told.least < size)
        }) else {
            return;
        };
        let is_latest = || self.0.lock().files.get(&node).is_some_and(|told| told.setter == Some(setter));
        while is_latest() {
            if setter.answered_at.elapsed() >= WAKING || !purpose::may_be_running(setter.thread) {
                return self.note_change(node);
            }
            client.sleep(POLL_EVERY).await;
        }
    }

    pub(crate) fn forget(&self, node: INodeNo) {
        self.0.lock().files.remove(&node);
    }

    /// Whether a `stat` has found more than `size` since the last setter.
    pub(crate) fn has_found_more(&self, node: INodeNo, size: u64) -> bool {
        self.0.lock().files.get(&node).is_some_and(|told| told.found > size)
    }

    /// Returns the raiser, if the kernel may have less than `size`.
    fn raiser_for(&self, node: INodeNo, size: Option<u64>) -> Option<mpsc::Sender<(StatReply, Stat)>> {
        let (size, mut state) = (size?, self.0.lock());
        (state.note(node, size)?.least < size).then(|| state.raiser.clone())?
    }

    /// It goes no higher than a setter that has come since the look, or it would undo a `truncate`.
    fn raise(&self, node: INodeNo, size: u64, setters: u64, tell_kernel: impl FnOnce(u64)) {
        let size = self.0.lock().files.get_mut(&node).map_or(size, |told| {
            let size = if told.setters == setters { size } else { size.min(told.last_set) };
            (told.goal, told.is_raising) = (if told.setter.is_none() { size } else { 0 }, true);
            size
        });
        if size > 0 {
            tell_kernel(size);
        }
        if let Some(told) = self.0.lock().files.get_mut(&node) {
            (told.least, told.is_raising) = (told.least.max(told.goal), false);
        }
    }
}

impl State {
    fn note(&mut self, node: INodeNo, size: u64) -> Option<&mut Told> {
        self.raiser.as_ref()?;
        let told = self.files.entry(node).or_insert(Told { least: size, ..Told::default() });
        (told.least, told.goal) = (told.least.min(size), told.goal.min(size));
        Some(told)
    }
}

/// Offers the page cache a file's last byte, from an address that cannot be read. The kernel takes the size
/// from that, and then fails to copy the byte. A real one could overwrite a program's store to a mapped page.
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

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: INodeNo = INodeNo(8);

    fn sizes_told(size: u64) -> Sizes {
        let sizes = Sizes::default();
        sizes.0.lock().raiser = Some(mpsc::channel().0);
        sizes.note(FILE, size);
        sizes
    }

    fn needs_raise(sizes: &Sizes, size: u64) -> bool {
        sizes.raiser_for(FILE, Some(size)).is_some()
    }

    #[test]
    fn only_a_raise_makes_sure_that_the_kernel_has_a_larger_size() {
        let sizes = sizes_told(10);
        assert!(!needs_raise(&sizes, 10));
        sizes.note(FILE, 20);
        assert!(needs_raise(&sizes, 20));
        sizes.raise(FILE, 20, 0, |_| ());
        assert!(!needs_raise(&sizes, 20));
    }

    #[test]
    fn a_smaller_size_told_during_a_raise_outlasts_it() {
        let sizes = sizes_told(10);
        sizes.raise(FILE, 20, 0, |_| sizes.note(FILE, 5));
        assert!(needs_raise(&sizes, 20));
    }

    #[test]
    fn a_raise_counts_for_nothing_while_a_setter_may_undo_it() {
        let sizes = sizes_told(10);
        sizes.note_setter(FILE, 10, 1);
        sizes.raise(FILE, 20, 1, |_| sizes.note_change(FILE));
        assert!(needs_raise(&sizes, 20));
    }

    #[test]
    fn a_raise_never_undoes_a_later_truncate() {
        let (sizes, mut raised_to) = (sizes_told(10), 0);
        sizes.note_setter(FILE, 5, 1);
        sizes.raise(FILE, 20, 0, |size| raised_to = size);
        assert_eq!(raised_to, 5);
    }
}
