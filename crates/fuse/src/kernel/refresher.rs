//! Makes the kernel take an inode's present permissions, size or link count, follow a directory to its new parent, or
//! write a file's pages back, by using the mount as a program would.
//!
//! `statx` can ask for fresh attributes, and can also show the kernel's copy without asking. If the copy is still
//! old, a `chown` that changes nothing follows: the kernel keeps writers out during a `chown`, and always takes
//! the reply.

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::{io, thread};

use fuser::INodeNo;
use futures::channel::oneshot;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags, chownat, openat, openat2, statx};
use rustix::io::Errno;
use sixfold_cluster::Connection;
use sixfold_fs::identity::Permissions;
use sixfold_fs::item::Name;
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::THREAD_POLL;
use sixfold_transport::Pool;

use super::KernelCopy;
use super::door::{Door, open_node};
use super::terms::ALLOWS_STORES;
use super::waiters::give_up_descriptors;

/// The name of each [pool](Goal::pool), and how many threads it may have.
const POOLS: [(&str, usize); 6] = [
    ("looker", 16),
    ("resizer", 64),
    ("holder", 1024),
    ("gap-holder", 256),
    ("flusher", 512),
    ("refresher", 256),
];
/// Each try fails only if yet another reply or write overtakes the try.
const SIZE_TRIES_MAX: usize = 100;

/// What the kernel must have afterwards.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Goal {
    Permissions,
    Links,
    /// This takes no lock, which a call that is waiting for the refresh may have.
    Size,
    /// One reply, unless the kernel discards it. This takes no lock either.
    Reply,
    /// The same, but the refresh fails if the reply is discarded. The mount marks that by an odd count of blocks.
    Probe,
    /// Nothing new. The refresh only looks at the kernel's copy, and waits for no page.
    Look,
    /// No store that the mount has yet to be sent. This keeps the pages, and takes no lock on the inode.
    WriteBack,
    /// Nothing new. The refresh has the inode's lock until the mount answers its `chown`.
    Hold {
        is_for_gap: bool,
    },
    /// The node of the directory at this relative path. A program gets two tries at the locks for that, and the refresher
    /// goes on trying for as long as it is waited for.
    Child(Name),
    /// Nothing yet. The refresh is opening the top of the mount, to reach a node by its handle.
    Reach,
}

impl Goal {
    /// A refresh that needs no server must never wait for a thread behind one that does.
    fn pool(&self) -> usize {
        match self {
            Self::Look | Self::Reach => 0,
            Self::Size | Self::Reply | Self::Probe => 1,
            Self::Hold { is_for_gap } => 2 + usize::from(*is_for_gap),
            Self::WriteBack => 4,
            Self::Permissions | Self::Links | Self::Child(_) => 5,
        }
    }
}

pub(super) struct Refresher {
    pools: [Mutex<Pool<Job>>; POOLS.len()],
}

struct Job {
    inode: InodeId,
    node: INodeNo,
    generation: u32,
    goal: Goal,
    done: oneshot::Sender<Option<KernelCopy>>,
}

type Way = fn(&Door) -> Option<OwnedFd>;

impl Refresher {
    pub(super) fn new(door: Arc<Door>, connection: Connection) -> Self {
        let work = move |job: Job| {
            if job.done.is_canceled() {
                return;
            }
            let taken = match job.run_apart(&door, Door::open_top) {
                // Another file system is mounted on the way to a child.
                Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
                    job.run_apart(&door, Door::open_private_top)
                }
                taken => taken,
            };
            if let Err(error) = &taken {
                tracing::debug!(%error, inode = %job.inode, "cannot refresh the kernel's copy of attributes");
            }
            // A task that is woken from outside the client would not be run.
            connection.spawn(async move { _ = job.done.send(taken.ok()) });
        };
        Self { pools: POOLS.map(|(name, most)| Mutex::new(Pool::on_demand(name, most, work.clone()))) }
    }

    pub(super) async fn refresh(
        &self,
        inode: InodeId,
        node: INodeNo,
        generation: u32,
        goal: Goal,
    ) -> Option<KernelCopy> {
        let (done, finished) = oneshot::channel();
        self.pools[goal.pool()].lock().submit(Job { inode, node, generation, goal, done });
        finished.await.ok()?
    }
}

impl Job {
    /// A thread that waits for a request which the mount has read cannot be killed. If that thread shared the mount's
    /// descriptors, a mount that was killed would keep `/dev/fuse` open, and so wait for itself for ever.
    fn run_apart(&self, door: &Door, way: Way) -> io::Result<KernelCopy> {
        let run = || {
            give_up_descriptors(&[door.channel])?;
            door.pursue(self.goal.clone());
            let taken = self.reach(door, way).and_then(|file| self.run(file));
            door.leave();
            taken
        };
        thread::scope(|scope| {
            thread::Builder::new().spawn_scoped(scope, run)?.join().map_err(|_| io::ErrorKind::Other)?
        })
    }

    /// Opens the node as a path.
    fn reach(&self, door: &Door, way: Way) -> io::Result<OwnedFd> {
        let top = way(door).ok_or(io::ErrorKind::NotFound)?;
        // SAFETY: this thread has a table of its own, and no further use for that descriptor.
        unsafe { rustix::io::close(door.channel) };
        if self.node == INodeNo::ROOT {
            return Ok(top);
        }
        let top = door.enter(&top)?;
        door.pursue(self.goal.clone());
        let file = open_node(&top, self.node, self.generation, OFlags::PATH)?;
        if door.is_of(&file, self.inode, self.node) { Ok(file) } else { Err(io::ErrorKind::NotFound.into()) }
    }

    fn run(&self, file: OwnedFd) -> io::Result<KernelCopy> {
        let look = |how| {
            let seen = statx(&file, "", AtFlags::EMPTY_PATH | how, StatxFlags::BASIC_STATS)?;
            let (mode, uid, gid) = (seen.stx_mode & 0o7777, seen.stx_uid, seen.stx_gid);
            Ok::<_, io::Error>((Permissions { inode: self.inode, mode, uid, gid }, seen))
        };
        let only_looks = matches!(self.goal, Goal::Look | Goal::Probe | Goal::Hold { .. } | Goal::WriteBack);
        let (present, seen) =
            look(if only_looks { AtFlags::STATX_DONT_SYNC } else { AtFlags::STATX_FORCE_SYNC })?;
        let force = || chownat(&file, "", None, None, AtFlags::EMPTY_PATH);
        match &self.goal {
            Goal::Permissions if look(AtFlags::STATX_DONT_SYNC)?.0 == present => {}
            Goal::Permissions | Goal::Links => force()?,
            Goal::Size => {
                // Once the copy matches a reply, the kernel discards every older reply that is still on its way.
                let mut size = seen.stx_size;
                let mut tries = 0..SIZE_TRIES_MAX;
                while look(AtFlags::STATX_DONT_SYNC)?.1.stx_size != size {
                    tries.next().ok_or(io::ErrorKind::TimedOut)?;
                    size = look(AtFlags::STATX_FORCE_SYNC)?.1.stx_size;
                }
            }
            Goal::Probe => {
                let mark = look(AtFlags::STATX_FORCE_SYNC)?.1.stx_blocks;
                if mark == seen.stx_blocks || mark != look(AtFlags::STATX_DONT_SYNC)?.1.stx_blocks {
                    return Err(io::ErrorKind::WouldBlock.into());
                }
            }
            Goal::Reply | Goal::Look | Goal::Reach => {}
            Goal::WriteBack => write_back(&file)?,
            Goal::Hold { .. } => {
                force().or_else(|errno| if errno == Errno::INTR { Ok(()) } else { Err(errno) })?
            }
            Goal::Child(path) => loop {
                let stat = |child| statx(child, "", AtFlags::EMPTY_PATH, StatxFlags::BASIC_STATS);
                match walk(&file, path).and_then(stat) {
                    Err(Errno::STALE) if !self.done.is_canceled() => thread::sleep(THREAD_POLL),
                    Err(barred @ (Errno::ACCESS | Errno::XDEV)) => return Err(barred.into()),
                    _ => break,
                }
            },
        }
        look(AtFlags::STATX_DONT_SYNC)
            .map(|(permissions, seen)| KernelCopy { permissions, size: seen.stx_size })
    }
}

/// Opens the volume's own file at a path of any length. Fails with `EXDEV` at another mount.
fn walk(from: &OwnedFd, path: &[u8]) -> rustix::io::Result<OwnedFd> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let step =
        |dir: OwnedFd, name: &[u8]| match openat2(&dir, name, flags, Mode::empty(), ResolveFlags::NO_XDEV) {
            // A container's filter may not know that call.
            Err(Errno::NOSYS | Errno::PERM) => openat(&dir, name, flags, Mode::empty()),
            opened => opened,
        };
    path.split(|byte| *byte == b'/').try_fold(rustix::io::fcntl_dupfd_cloexec(from, 0)?, step)
}

/// Returns once the mount has read the write-back of each page that has stores.
fn write_back(path: &OwnedFd) -> io::Result<()> {
    // An older kernel allows no store, and its `close` may take the inode's lock.
    if !ALLOWS_STORES.load(Ordering::Relaxed) {
        return Ok(());
    }
    let (link, flags) =
        (format!("/proc/thread-self/fd/{}", path.as_raw_fd()), OFlags::NONBLOCK | OFlags::CLOEXEC);
    let file = openat(CWD, link, OFlags::RDONLY | flags, Mode::empty())?;
    let how =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call takes no pointer.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, how) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // Before Linux 6.16 the requests are only queued by now. The mount reads this question after them, and refuses it.
    _ = rustix::fs::fgetxattr(&file, "security.sixfold", &mut [0_u8; 0]);
    Ok(())
}
