//! Refuses changes to a process whose lock has died with another mount of the volume on this machine.
//!
//! The next holder may be using this mount, so it is not cut off as a successor is. Only the processes are that still have a locked
//! file open on the dead mount, until they close it or lock it here. So are the descendants of the one that took the lock.

use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use sixfold_fs::Error;

use super::LockList;
use super::holders::{Evidence, Sought, lineage};
use crate::failure::Result;
use crate::mount::Mount;

/// A dead mount's locks stand for several times as long.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const CHANGES: [&str; 14] = [
    "write",
    "copy",
    "fallocate",
    "setattr",
    "setxattr",
    "removexattr",
    "create",
    "link",
    "mkdir",
    "mknod",
    "rename",
    "rmdir",
    "symlink",
    "unlink",
];

/// The locked files of each dead mount that is still in use.
#[derive(Default)]
pub(crate) struct DeadNeighbours(Mutex<Arc<[Sought]>>);

pub(super) fn watch(mount: Weak<Mount>, list: Weak<LockList>) -> io::Result<()> {
    let look = move || {
        let (mount, list) = (mount.upgrade()?, list.upgrade()?);
        if let Ok(others) = list.predecessors() {
            let dead =
                others.iter().filter(|other| !list.lives(other)).map(|other| list.sought(other)).collect();
            *mount.dead_neighbours.0.lock() = dead;
        }
        Some(())
    };
    let watch = move || {
        while look().is_some() {
            thread::sleep(LOOK_EVERY);
        }
    };
    thread::Builder::new().name("dead-mounts".into()).spawn(watch).map(drop)
}

impl Mount {
    /// Gives a check that must come before a thread's call, if it needs one.
    pub(crate) fn check_for_dead_lock(
        self: &Arc<Self>,
        call: &str,
        thread: u32,
    ) -> Option<impl Future<Output = Result<()>> + use<>> {
        let dead = Some(self.dead_neighbours.0.lock().clone())
            .filter(|it| !it.is_empty() && CHANGES.contains(&call))?;
        let this =
            (!self.kernel.is_own_thread(thread) && !self.kernel.is_keeper(thread)).then(|| self.clone())?;
        Some(Box::pin(async move {
            let takers = this.client.file_lock_takers();
            let find = move || {
                dead.iter().find_map(|sought| {
                    let has_it_again = |pid: &u32| {
                        let mut again =
                            takers.iter().filter(|(inode, _)| sought.files.contains_key(&inode.0));
                        again.any(|(_, taker)| Path::new(&format!("/proc/{taker}/task/{pid}")).exists())
                    };
                    let bound = lineage(thread).take_while(|pid| !has_it_again(pid));
                    let suspects = Vec::from_iter(bound.filter(|&pid| pid == thread || sought.is_taker(pid)));
                    sought
                        .holders(&suspects)
                        .iter()
                        .find(|it| it.evidence >= Evidence::Open)
                        .map(|it| it.inode)
                })
            };
            this.read_memory(find)
                .await
                .flatten()
                .map_or(Ok(()), |locked| Err(Error::FileLockLost(locked).into()))
        }))
    }
}
