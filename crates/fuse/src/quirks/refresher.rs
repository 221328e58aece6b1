//! Makes the kernel take an inode's present permissions, size or link count, or follow a directory to its new parent,
//! by using the mount as a program would.
//!
//! `statx` can ask for fresh attributes, and can also show the kernel's copy without asking. If the copy is still
//! old, a `chown` that changes nothing follows: the kernel keeps writers out during a `chown`, and always takes
//! the reply.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{io, thread};

use fuser::INodeNo;
use futures::channel::oneshot;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, Statx, StatxFlags, chownat, openat, statx};
use rustix::io::Errno;
use sixfold_cluster::Connection;
use sixfold_fs::identity::Permissions;
use sixfold_fs::item::Name;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashSet;
use sixfold_protocol::timing::THREAD_POLL;
use sixfold_transport::Pool;

use super::waiters::give_up_descriptors;
use crate::mount_point::{Device, MountPoint};

const THREADS_MAX: usize = 64;
/// Each try fails only if yet another reply or write overtakes the try.
const SIZE_TRIES_MAX: usize = 100;

/// What the kernel must have afterwards.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Goal {
    Permissions,
    Links,
    Size,
    /// The size, for a caller that holds the inode's lock, which a `chown` would wait for.
    SizeWhileLocked,
    /// Nothing new. The refresh only looks at the kernel's size, and fails unless that is above this one.
    SizeAbove(u64),
    /// Nothing new. The refresh only waits for the inode's lock, and asks for nothing that would make it wait for a page.
    Unlocked,
    /// The node of the directory at this relative path. A program gets two tries at the locks for that, and the refresher
    /// goes on trying for as long as it is waited for.
    Child(Name),
}

pub(super) struct Refresher {
    pool: Mutex<Pool<Job>>,
    shared: Arc<Shared>,
}

struct Shared {
    mount_point: PathBuf,
    /// The mount's device number. Something else may have been mounted in its place since.
    device: Device,
    /// The threads that are using the mount now.
    threads: Mutex<HashSet<u32>>,
}

struct Job {
    inode: InodeId,
    node: INodeNo,
    path: Arc<str>,
    goal: Goal,
    done: oneshot::Sender<Option<(u32, Permissions)>>,
}

impl Refresher {
    pub(super) fn new(MountPoint { path, device, .. }: &MountPoint, connection: Connection) -> Self {
        let shared =
            Arc::new(Shared { mount_point: path.clone(), device: *device, threads: Mutex::default() });
        let own = shared.clone();
        let pool = Pool::new("refresher", THREADS_MAX, move |job: Job| {
            if job.done.is_canceled() {
                return;
            }
            let taken = thread::scope(|scope| {
                thread::Builder::new()
                    .spawn_scoped(scope, || own.run_apart(&job))?
                    .join()
                    .unwrap_or(Err(io::ErrorKind::Other.into()))
            });
            if let Err(error) = &taken {
                tracing::debug!(%error, path = &*job.path, "cannot refresh the kernel's copy of attributes");
            }
            // A task that is woken from outside the client would not be run.
            connection.spawn(async move { _ = job.done.send(taken.ok()) });
        });
        Self { pool: Mutex::new(pool), shared }
    }

    /// Gives the thread that has done the work, and the permissions that the kernel has afterwards.
    pub(super) async fn refresh(
        &self,
        inode: InodeId,
        node: INodeNo,
        path: Arc<str>,
        goal: Goal,
    ) -> Option<(u32, Permissions)> {
        let (done, finished) = oneshot::channel();
        self.pool.lock().submit(Job { inode, node, path, goal, done });
        finished.await.ok()?
    }

    pub(super) fn has_thread(&self, thread: u32) -> bool {
        self.shared.threads.lock().contains(&thread)
    }
}

impl Shared {
    /// A thread that waits for a request which the mount has read cannot be killed. If that thread shared the mount's
    /// descriptors, a mount that was killed would keep `/dev/fuse` open, and so wait for itself for ever.
    fn run_apart(&self, job: &Job) -> io::Result<(u32, Permissions)> {
        give_up_descriptors(None)?;
        let thread = rustix::thread::gettid().as_raw_nonzero().get() as u32;
        self.threads.lock().insert(thread);
        let taken = self.run(job);
        self.threads.lock().remove(&thread);
        Ok((thread, taken?))
    }

    fn run(&self, job: &Job) -> io::Result<Permissions> {
        let file = open_node(&self.mount_point, job.node).or_else(|error| {
            // Only root may open a file by its handle. A lookup can make the kernel drop the file's pages.
            if job.goal == Goal::Unlocked {
                return Err(error);
            }
            let path = self.mount_point.join(job.path.trim_start_matches('/'));
            Ok(openat(CWD, path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?)
        })?;
        let look = |how| {
            let seen = statx(&file, "", AtFlags::EMPTY_PATH | how, StatxFlags::BASIC_STATS)?;
            let (mode, uid, gid) = (seen.stx_mode & 0o7777, seen.stx_uid, seen.stx_gid);
            Ok::<_, io::Error>((Permissions { inode: job.inode, mode, uid, gid }, seen))
        };
        let only_looks = matches!(job.goal, Goal::SizeAbove(_) | Goal::Unlocked);
        let (present, seen) =
            look(if only_looks { AtFlags::STATX_DONT_SYNC } else { AtFlags::STATX_FORCE_SYNC })?;
        if device(&seen) != self.device || seen.stx_ino != job.inode.0 {
            return Err(io::ErrorKind::NotFound.into());
        }
        let force = || chownat(&file, "", None, None, AtFlags::EMPTY_PATH);
        match &job.goal {
            Goal::Permissions if look(AtFlags::STATX_DONT_SYNC)?.0 == present => {}
            Goal::Permissions | Goal::Links | Goal::Unlocked => force()?,
            Goal::Size if force().is_ok() => {}
            Goal::Size | Goal::SizeWhileLocked => {
                // Once the copy matches a reply, the kernel discards every older reply that is still on its way.
                let mut size = seen.stx_size;
                let mut tries = 0..SIZE_TRIES_MAX;
                while look(AtFlags::STATX_DONT_SYNC)?.1.stx_size != size {
                    tries.next().ok_or(io::ErrorKind::TimedOut)?;
                    size = look(AtFlags::STATX_FORCE_SYNC)?.1.stx_size;
                }
            }
            Goal::SizeAbove(size) if seen.stx_size > *size => {}
            Goal::SizeAbove(_) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Goal::Child(name) => {
                let stat = || statx(&file, &name[..], AtFlags::SYMLINK_NOFOLLOW, StatxFlags::BASIC_STATS);
                while stat().err() == Some(Errno::STALE) && !job.done.is_canceled() {
                    thread::sleep(THREAD_POLL);
                }
            }
        }
        Ok(look(AtFlags::STATX_DONT_SYNC)?.0)
    }
}

/// Opens one of the kernel's nodes as a path, whatever names it has.
fn open_node(mount_point: &Path, node: INodeNo) -> io::Result<OwnedFd> {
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
    let handle = Handle { bytes: 12, kind: FILEID_INO64_GEN, node, generation: 0 };
    let (top, flags) = (File::open(mount_point)?, libc::O_PATH | libc::O_CLOEXEC);
    // SAFETY: the handle is as long as it says, and a descriptor that is returned has no other owner.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, top.as_fd().as_raw_fd(), &raw const handle, flags) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
        }
    }
}

fn device(seen: &Statx) -> Device {
    (seen.stx_dev_major, seen.stx_dev_minor)
}
