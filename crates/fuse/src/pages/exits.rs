//! Keeps the file locks of a process that has ended until its stores are saved. The process itself waits for no outage.
//!
//! `/proc` shows no mappings of a process that is closing its files in `exit` or `execve`. But a mapping needs a descriptor, and
//! the kernel reports each descriptor's `close` with its process. So once a process has ended, it can have stored only into open
//! files that it has closed itself. One that has called no `execve` may also have inherited a mapping of any that another has closed.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::{FileHandle, INodeNo};
use futures::future::join_all;
use parking_lot::Mutex;
use procfs_core::FromRead;
use procfs_core::process::{Stat, StatFlags};
use sixfold_fs::inode::FileLockOwner;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::{HashMap, HashSet};
use sixfold_protocol::timing::{HELD_UP, THREAD_POLL};

use super::State;
use crate::failure::Result;
use crate::kernel::Lane;
use crate::mount::Mount;
use crate::quirks::IS_PROC_OURS;

/// An open file that so many processes have closed counts as closed by all.
const CLOSERS_MAX: usize = 64;
/// An exit that takes longer is waiting for something, and any mapping may have been its own.
const EXIT_WITHIN: Duration = Duration::from_secs(2);
const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub(crate) type Holder = (InodeId, FileLockOwner);

#[derive(Default)]
pub(crate) struct Exits {
    /// The processes that have closed each `O_RDWR` file, until it is released and its stores are saved.
    closers: Mutex<HashMap<FileHandle, (INodeNo, Vec<u64>)>>,
    /// The saves under way that each lock must outlast, and whether an outage holds them up.
    saves: Mutex<HashMap<Holder, Vec<Weak<AtomicBool>>>>,
    /// The locks that have been closed, and are kept only for those.
    kept: Mutex<Vec<Holder>>,
    /// The save of each thread that is still ending. It serves all of that thread's locks.
    ending: Mutex<HashMap<u32, Save>>,
}

#[derive(Default)]
struct Save {
    is_held_up: Arc<AtomicBool>,
    holders: Vec<Holder>,
}

/// While this lives, a lock counts as kept.
pub(crate) struct Kept(Arc<Mount>, Holder);

impl Exits {
    pub(crate) fn note_close(&self, handle: FileHandle, node: INodeNo, process: FileLockOwner) {
        let closers = &mut *self.closers.lock();
        let (_, closers) = closers.entry(handle).or_insert((node, Vec::new()));
        if closers.len() < CLOSERS_MAX && !closers.contains(&process.token) {
            closers.push(process.token);
        }
    }

    pub(crate) fn forget(&self, handle: FileHandle) {
        self.closers.lock().remove(&handle);
    }

    /// The kernel may give a new process the id of one whose lock is kept.
    pub(crate) fn keeps(&self, holder: Holder) -> bool {
        self.kept.lock().contains(&holder)
    }

    /// Whether a lock on a file is kept, and will be free in a moment.
    pub(crate) fn is_freeing(&self, inode: InodeId) -> bool {
        self.kept.lock().iter().any(|holder| holder.0 == inode && self.is_held_up(holder) != Some(true))
    }

    /// Whether the stores of a process that shared a lock will be saved in a moment.
    pub(crate) fn is_saving(&self, holder: Holder) -> bool {
        self.is_held_up(&holder) == Some(false)
    }

    /// Gives nothing if the lock has no save to outlast.
    fn is_held_up(&self, holder: &Holder) -> Option<bool> {
        self.saves
            .lock()
            .get(holder)?
            .iter()
            .filter_map(Weak::upgrade)
            .map(|it| it.load(Ordering::Relaxed))
            .max()
    }

    /// The nodes that a process has closed. With none, those that any has.
    fn closed_by(&self, process: Option<FileLockOwner>) -> HashSet<INodeNo> {
        let has_it = |closers: &Vec<u64>| {
            closers.len() == CLOSERS_MAX || process.is_none_or(|it| closers.contains(&it.token))
        };
        self.closers.lock().values().filter(|(_, closers)| has_it(closers)).map(|(node, _)| *node).collect()
    }

    fn join(&self, save: &mut Save, holders: &[Holder]) {
        for &holder in holders {
            self.saves.lock().entry(holder).or_default().push(Arc::downgrade(&save.is_held_up));
            save.holders.push(holder);
        }
    }

    fn end(&self, Save { is_held_up, holders }: Save) {
        drop(is_held_up);
        let saves = &mut *self.saves.lock();
        for holder in holders {
            let mut others = saves.remove(&holder).unwrap_or_default();
            others.retain(|other| other.strong_count() > 0);
            saves.extend((!others.is_empty()).then_some((holder, others)));
        }
    }
}

impl Kept {
    /// Waits until the lock may be freed. One that is lost would only keep the mount cut off.
    pub(crate) async fn outlast_saves(self) {
        let Self(mount, holder @ (inode, owner)) = &self;
        mount
            .wait_while(|| {
                mount.exits.is_held_up(holder).is_some() && !mount.client.has_lost_file_lock(*inode, *owner)
            })
            .await;
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.0.exits.kept.lock().extract_if(.., |holder| *holder == self.1).next();
    }
}

impl Mount {
    /// Must come before a `close` of the `locked` node is answered that may free the locks of these holders.
    pub(crate) async fn save_stores_before_close(
        self: &Arc<Self>,
        locked: INodeNo,
        holders: &[Holder],
        (process, thread): (FileLockOwner, u32),
    ) -> Result<()> {
        if let Some(save) = self.exits.ending.lock().get_mut(&thread) {
            self.exits.join(save, holders);
            return Ok(());
        }
        if let Some(saved) = self.save_guarded_stores(locked, thread).await {
            return saved;
        }
        let mut nodes = self.may_be_guarded_by(locked);
        nodes.retain(|node| self.pages(*node).is_some_and(|pages| pages.look(State::may_have_stores)));
        if nodes.is_empty() {
            return Ok(());
        }
        let (this, mut save) = (self.clone(), Save::default());
        self.exits.join(&mut save, holders);
        let Some(is_fork) = self.proc.read(Lane::Progress, move || exits_as_fork(thread)).await.flatten()
        else {
            let held_up = self.save_those_in_reach(nodes).await;
            self.client.spawn(this.outlast_outage(held_up, save));
            return Ok(());
        };
        // This node may be guarded by the thread's other locks.
        nodes.extend(Some(locked).filter(|node| !self.is_sealed(*node)));
        self.exits.ending.lock().insert(thread, save);
        self.client.spawn(async move {
            if this.await_exit(thread).await {
                let closed = this.exits.closed_by(Some(process).filter(|_| !is_fork));
                nodes.retain(|node| closed.contains(node));
            }
            let save = this.exits.ending.lock().remove(&thread).unwrap_or_default();
            let held_up = this.save_those_in_reach(nodes).await;
            this.outlast_outage(held_up, save).await;
        });
        Ok(())
    }

    /// Must come before a closed file's lock is freed. Gives nothing if that may happen at once.
    pub(crate) fn keep_for_stores(self: &Arc<Self>, holder: Holder) -> Option<Kept> {
        self.exits.is_held_up(&holder)?;
        self.exits.kept.lock().push(holder);
        Some(Kept(self.clone(), holder))
    }

    /// Looks less and less often.
    pub(crate) async fn wait_while(&self, goes_on: impl Fn() -> bool) {
        let began = self.client.now();
        while goes_on() {
            self.client.sleep(((self.client.now() - began) / 4).clamp(THREAD_POLL, HELD_UP)).await;
        }
    }

    async fn await_exit(&self, thread: u32) -> bool {
        let began = self.client.now();
        let has_ended = move || stat_of(thread).is_none_or(|it| matches!(it.state, 'Z' | 'X'));
        while self.proc.read(Lane::Progress, has_ended).await != Some(true) {
            if self.client.now() - began >= EXIT_WITHIN {
                return false;
            }
            self.client.sleep(THREAD_POLL).await;
        }
        true
    }

    /// Gives the nodes that an outage holds up.
    async fn save_those_in_reach(&self, nodes: HashSet<INodeNo>) -> Vec<INodeNo> {
        let save = async |node| (!self.save_unless_refused(node).await).then_some(node);
        join_all(nodes.into_iter().map(save)).await.into_iter().flatten().collect()
    }

    /// Ends a save once the stores into these nodes are committed, or never will be.
    async fn outlast_outage(self: Arc<Self>, nodes: Vec<INodeNo>, save: Save) {
        save.is_held_up.store(!nodes.is_empty(), Ordering::Relaxed);
        for node in nodes {
            while let Err(failure) = self.save_stores(node).await
                && self.check_alive(node).is_ok()
                && failure.cluster_error().map_or_else(
                    || !self.client.is_writable(self.nodes.inode(node).set()),
                    |it| !it.is_ruin(),
                )
            {
                self.client.sleep(SAVE_AGAIN_AFTER).await;
            }
        }
        self.exits.end(save);
    }
}

fn stat_of(thread: u32) -> Option<Stat> {
    Stat::from_read(&*fs::read(format!("/proc/{thread}/task/{thread}/stat")).ok()?).ok()
}

/// If a thread is exiting, whether its process has called no `execve`.
fn exits_as_fork(thread: u32) -> Option<bool> {
    // A thread in `execve` still has memory. Its `stat` would wait for that call.
    let status = fs::read(format!("/proc/{thread}/status")).ok().filter(|_| *IS_PROC_OURS)?;
    let status = Some(String::from_utf8_lossy(&status)).filter(|it| !it.contains("\nVmSize:"))?;
    let process = status.lines().find_map(|line| line.strip_prefix("Tgid:"))?.trim().parse().ok()?;
    Some(stat_of(process)?.flags & StatFlags::PF_FORKNOEXEC.bits() != 0)
}
