//! Makes the kernel take an inode's present permissions, size or link count, follow a directory to its new parent, or
//! write a file's pages back, by using the mount as a program would.
//!
//! `statx` can ask for fresh attributes, and can also show the kernel's copy without asking. If the copy is still
//! old, a `chown` that changes nothing follows: the kernel keeps writers out during a `chown`, and always takes
//! the reply.

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::{io, thread};

use fuser::INodeNo;
use futures::channel::oneshot;
use parking_lot::Mutex;
use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, ResolveFlags, Statx, StatxFlags, chownat, openat, openat2, statx,
};
use rustix::io::Errno;
use rustix::mount::{OpenTreeFlags, open_tree};
use sixfold_cluster::Connection;
use sixfold_fs::identity::Permissions;
use sixfold_fs::item::Name;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::timing::THREAD_POLL;
use sixfold_transport::Pool;

use super::KernelCopy;
use super::terms::ALLOWS_STORES;
use super::waiters::{give_up_descriptors, own_thread};
use crate::mount_point::{Device, MountPoint};
use crate::quirks::searches;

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

/// How to reach a node.
pub(crate) enum Route {
    /// By its handle, which has this generation.
    Number(u32),
    /// Through any program's descriptor, for a mount that is covered or detached.
    Descriptor,
}

/// Why a refresh has failed.
#[derive(Debug, PartialEq)]
pub(crate) enum Miss {
    /// The route does not lead to the node.
    Unreached,
    Failed,
}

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
    shared: Arc<Shared>,
}

struct Shared {
    mount_point: PathBuf,
    top: InodeId,
    /// The mount's device number. Something else may have been mounted in its place since.
    device: Device,
    /// The threads that are using the mount now.
    threads: Mutex<HashMap<u32, Goal>>,
}

struct Job {
    inode: InodeId,
    node: INodeNo,
    route: Route,
    goal: Goal,
    done: oneshot::Sender<Result<KernelCopy, Miss>>,
}

impl Refresher {
    pub(super) fn new(
        MountPoint { path, device, .. }: &MountPoint,
        top: InodeId,
        connection: Connection,
    ) -> Self {
        let shared =
            Arc::new(Shared { mount_point: path.clone(), top, device: *device, threads: Mutex::default() });
        let own = shared.clone();
        let work = move |job: Job| {
            if job.done.is_canceled() {
                return;
            }
            let taken = thread::scope(|scope| {
                let apart = thread::Builder::new().spawn_scoped(scope, || own.run_apart(&job));
                apart.ok().and_then(|apart| apart.join().ok()).unwrap_or(Err(Miss::Failed))
            });
            if let Err(miss) = &taken {
                tracing::debug!(?miss, inode = %job.inode, "cannot refresh the kernel's copy of attributes");
            }
            // A task that is woken from outside the client would not be run.
            connection.spawn(async move { _ = job.done.send(taken) });
        };
        Self { pools: POOLS.map(|(name, most)| Mutex::new(Pool::new(name, most, work.clone()))), shared }
    }

    pub(super) async fn refresh(
        &self,
        inode: InodeId,
        node: INodeNo,
        route: Route,
        goal: Goal,
    ) -> Result<KernelCopy, Miss> {
        let (done, finished) = oneshot::channel();
        self.pools[goal.pool()].lock().submit(Job { inode, node, route, goal, done });
        finished.await.unwrap_or(Err(Miss::Failed))
    }

    pub(super) fn goal_of(&self, thread: u32) -> Option<Goal> {
        self.shared.threads.lock().get(&thread).cloned()
    }
}

impl Shared {
    /// A thread that waits for a request which the mount has read cannot be killed. If that thread shared the mount's
    /// descriptors, a mount that was killed would keep `/dev/fuse` open, and so wait for itself for ever.
    fn run_apart(&self, job: &Job) -> Result<KernelCopy, Miss> {
        give_up_descriptors(None).map_err(|_| Miss::Failed)?;
        self.pursue(job.goal.clone());
        let file =
            self.reach(job).filter(|file| self.is_of(file, job.inode, job.node)).ok_or(Miss::Unreached);
        let taken = file.and_then(|file| Self::run(job, file).map_err(|_| Miss::Failed));
        self.threads.lock().remove(&own_thread());
        taken
    }

    fn pursue(&self, goal: Goal) {
        self.threads.lock().insert(own_thread(), goal);
    }

    /// Opens a node as a path.
    fn reach(&self, &Job { inode, node, ref route, ref goal, .. }: &Job) -> Option<OwnedFd> {
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let top = || {
            let top_at = |path: &PathBuf| {
                let top = openat(CWD, path, flags, Mode::empty()).ok();
                top.filter(|top| self.is_of(top, self.top, INodeNo::ROOT))
            };
            top_at(&self.mount_point).or_else(|| searches::tops(self.device).iter().find_map(top_at))
        };
        let by_handle = |generation| {
            let top = top()?;
            self.pursue(Goal::Reach);
            let top = openat(top, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
            self.pursue(goal.clone());
            open_node(&top.ok()?, node, generation).ok()
        };
        match route {
            Route::Number(_) if node == INodeNo::ROOT => top(),
            Route::Number(generation) => by_handle(*generation),
            Route::Descriptor => searches::descriptors_of(self.device, [inode.0, node.0])
                .find_map(|link| openat(CWD, link, flags - OFlags::NOFOLLOW, Mode::empty()).ok()),
        }
    }

    /// This sends no request. After a lookup the kernel shows an alias's own number.
    fn is_of(&self, file: &OwnedFd, inode: InodeId, node: INodeNo) -> bool {
        statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO)
            .is_ok_and(|seen| device(&seen) == self.device && [inode.0, node.0].contains(&seen.stx_ino))
    }

    fn run(job: &Job, file: OwnedFd) -> io::Result<KernelCopy> {
        let look = |how| {
            let seen = statx(&file, "", AtFlags::EMPTY_PATH | how, StatxFlags::BASIC_STATS)?;
            let (mode, uid, gid) = (seen.stx_mode & 0o7777, seen.stx_uid, seen.stx_gid);
            Ok::<_, io::Error>((Permissions { inode: job.inode, mode, uid, gid }, seen))
        };
        let only_looks = matches!(job.goal, Goal::Look | Goal::Probe | Goal::Hold { .. } | Goal::WriteBack);
        let (present, seen) =
            look(if only_looks { AtFlags::STATX_DONT_SYNC } else { AtFlags::STATX_FORCE_SYNC })?;
        let force = || chownat(&file, "", None, None, AtFlags::EMPTY_PATH);
        match &job.goal {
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
                    Err(Errno::STALE) if !job.done.is_canceled() => thread::sleep(THREAD_POLL),
                    Err(barred @ (Errno::ACCESS | Errno::XDEV)) => return Err(barred.into()),
                    _ => break,
                }
            },
        }
        look(AtFlags::STATX_DONT_SYNC)
            .map(|(permissions, seen)| KernelCopy { permissions, size: seen.stx_size })
    }
}

/// Opens the volume's own file at a path of any length. It goes beneath the mounts on the way.
fn walk(from: &OwnedFd, path: &[u8]) -> rustix::io::Result<OwnedFd> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let step =
        |dir: OwnedFd, name: &[u8]| match openat2(&dir, name, flags, Mode::empty(), ResolveFlags::NO_XDEV) {
            // A container's filter may not know that call.
            Err(Errno::NOSYS | Errno::PERM) => openat(&dir, name, flags, Mode::empty()),
            opened => opened,
        };
    let walk_from = |top| path.split(|byte| *byte == b'/').try_fold(top, step);
    match walk_from(rustix::io::fcntl_dupfd_cloexec(from, 0)?) {
        Err(Errno::XDEV) => {
            let bare = OpenTreeFlags::OPEN_TREE_CLONE
                | OpenTreeFlags::OPEN_TREE_CLOEXEC
                | OpenTreeFlags::AT_EMPTY_PATH;
            walk_from(open_tree(from, "", bare).map_err(|_| Errno::XDEV)?)
        }
        opened => opened,
    }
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

/// Opens one of the kernel's nodes as a path, whatever names it has.
fn open_node(top: &OwnedFd, node: INodeNo, generation: u32) -> io::Result<OwnedFd> {
    /// The kernel's `file_handle`, with what `fuse_encode_fh` puts in it.
    #[repr(C)]
    struct Handle {
        bytes: u32,
        kind: i32,
        node: [u32; 2],
        generation: u32,
    }
    const FILEID_INO64_GEN: i32 = 0x81;
    let node = [(node.0 >> 32) as u32, node.0 as u32];
    let handle = Handle { bytes: 12, kind: FILEID_INO64_GEN, node, generation };
    let flags = libc::O_PATH | libc::O_CLOEXEC;
    // SAFETY: the handle is as long as it says, and a descriptor that is returned has no other owner.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, top.as_raw_fd(), &raw const handle, flags) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
        }
    }
}

fn device(seen: &Statx) -> Device {
    (seen.stx_dev_major, seen.stx_dev_minor)
}
