//! Finds the processes that keep a mount [fenced](sixfold_fs::Client::fenced), and names or kills them.
//!
//! The kernel reports when this mount's own locks are let go, so safety does not rest on what is found about those.
//! Nothing reports it of a dead mount's locks. For these, the fence stays until nobody can have the files open.

mod fate;
mod holders;
mod list;
mod local_locks;

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use sixfold_fs::Error;
use sixfold_protocol::InodeId;
use sixfold_protocol::activity::LostLock;
use sixfold_protocol::hash::HashMap;

pub(crate) use self::fate::{Fate, PAGES};
pub(crate) use self::holders::command_of;
use self::holders::{Evidence, Holder, Origin, Sought};
pub(crate) use self::holders::{HAS_LOST_LOCK, LockedFile};
pub(crate) use self::list::LockList;
use self::list::Predecessor;
use crate::mount::Mount;
use crate::ops::FileLocks;

/// Locks that are in doubt are renewed this often, even if no call needs them.
const RENEW_EVERY: Duration = Duration::from_secs(1);
/// The least time between two looks at the processes that are known to hold on.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// While some of them stay, a search of all processes takes at most one part in this many of the time.
const REST_PER_SEARCH: u32 = 50;

pub(crate) struct Warden {
    mount: Arc<Mount>,
    locks: Arc<FileLocks>,
    list: Arc<LockList>,
    fate: Arc<Fate>,
    kills: bool,
    predecessors: Vec<Predecessor>,
    /// The mounts that have died beside this one, and whose locked files are still open.
    dead_neighbours: Vec<Predecessor>,
    /// The processes that the last look has found.
    named: Vec<u32>,
    /// Those that have been killed, and may not have closed their files yet. `/proc` no longer shows those.
    dying: Vec<Holder>,
}

impl Warden {
    /// Must come before the first request is read, so that the mount starts fenced if it has to.
    pub(crate) fn start(
        mount: Arc<Mount>,
        locks: Arc<FileLocks>,
        list: Arc<LockList>,
        fate: Arc<Fate>,
        kills: bool,
    ) -> io::Result<impl Future<Output = ()>> {
        let (client, predecessors) = (mount.client.clone(), list.predecessors()?);
        let mut warden = Self {
            mount: mount.clone(),
            locks,
            list,
            fate: fate.clone(),
            kills,
            predecessors,
            dead_neighbours: Vec::new(),
            named: Vec::new(),
            dying: Vec::new(),
        };
        warden.search();
        let (alarm, alarms) = mpsc::sync_channel(1);
        thread::Builder::new().name("lost-locks".into()).spawn(move || warden.run(&alarms))?;
        Ok(async move {
            loop {
                client.sleep(RENEW_EVERY).await;
                client.renew_file_locks();
                if !client.may_start_changes() {
                    mount.stop_stores();
                }
                if !fate.dead_slots().is_empty() {
                    _ = alarm.try_send(());
                }
                let now = Instant::now();
                if client.are_file_locks_sure()
                    || client.is_read_only() && client.confirm_read().await.is_ok()
                {
                    *mount.locks_stood_at.lock() = Some(now);
                } else {
                    _ = alarm.try_send(());
                }
            }
        })
    }

    fn run(mut self, alarms: &mpsc::Receiver<()>) {
        while !(self.named.is_empty() && self.dying.is_empty() && self.earlier_mounts().next().is_none())
            || alarms.recv().is_ok()
        {
            let began = Instant::now();
            self.search();
            let until = began + began.elapsed() * REST_PER_SEARCH;
            thread::sleep(LOOK_EVERY);
            while Instant::now() < until && !self.holders(&self.named).is_empty() {
                self.look_for_heirs();
                thread::sleep(LOOK_EVERY);
            }
        }
    }

    fn earlier_mounts(&self) -> impl Iterator<Item = &Predecessor> {
        let is_known = |old: &&Predecessor| self.predecessors.iter().any(|it| it.is_same_as(old));
        self.predecessors.iter().chain(self.dead_neighbours.iter().filter(move |old| !is_known(old)))
    }

    /// Drops the mounts of whose locks no process has any.
    fn keep_held(&self, mut mounts: Vec<Predecessor>) -> Vec<Predecessor> {
        mounts
            .extract_if(.., |old| !self.list.is_held(old, &self.named))
            .for_each(|old| self.list.dismiss(&old));
        mounts
    }

    /// Frees all the machine's mounts from each dead one whose locks have been let go.
    fn bury_neighbours(&mut self) {
        self.dead_neighbours.clear();
        for slot in self.fate.dead_slots() {
            let Ok(held) = self.list.left_in(slot.number).map(|lists| self.keep_held(lists)) else {
                continue;
            };
            if held.is_empty() {
                self.fate.clear(&slot);
            }
            self.dead_neighbours.extend(held);
        }
    }

    /// Tells the client whether any process still has a lock of an earlier mount.
    fn look_for_heirs(&mut self) {
        self.bury_neighbours();
        let predecessors = std::mem::take(&mut self.predecessors);
        self.predecessors = self.keep_held(predecessors);
        let mut inherited = self.predecessors.iter().flat_map(|old| self.list.sought(old).files);
        self.mount.client.inherit_lost_file_lock(inherited.next().map(|(_, file)| file.inode));
    }

    fn search(&mut self) {
        self.look_for_heirs();
        let holders = self.holders(&holders::processes());
        if holders.is_empty() && !self.named.is_empty() && self.mount.client.are_file_locks_sure() {
            tracing::info!("every lost file lock has been let go, so the mount works again");
        }
        self.mount.meter.note_lost_locks(holders.iter().map(|holder| self.deal_with(holder)).collect());
        self.named = holders.iter().map(|holder| holder.pid).collect();
        // Each counts for one search after its exit, since the kernel reports its closes only then.
        self.dying.retain(|holder| !holder.has_exited() && !self.named.contains(&holder.pid));
        let kills = self.kills;
        self.dying.extend(holders.into_iter().filter(|holder| kills && holder.may_be_killed()));
    }

    /// Those of the `processes` that must let go.
    fn holders(&self, processes: &[u32]) -> Vec<Holder> {
        let device = self.mount.kernel.device();
        let mut found = Sought::new(Origin::This, device, self.locks.lost()).holders(processes);
        // Others that merely use the file are left in peace as long as a surer holder is in sight.
        let mut best = HashMap::default();
        for holder in found.iter().chain(&self.dying) {
            let evidence = best.entry(holder.inode).or_insert(holder.evidence);
            *evidence = holder.evidence.max(*evidence);
        }
        let sees_any = found.iter().any(|holder| holder.evidence != Evidence::Hidden);
        found.retain(|it| it.evidence == best[&it.inode] && (it.evidence != Evidence::Hidden) == sees_any);
        for old in self.earlier_mounts() {
            found.extend(self.list.sought(old).holders(processes));
        }
        found
    }

    fn deal_with(&self, holder: &Holder) -> LostLock {
        let &Holder { pid, inode, evidence, .. } = holder;
        let (command, path) = (holders::command_of(pid), self.mount.handles.path(inode).to_string());
        let is_killed = self.kills && holder.may_be_killed() && holder.kill();
        if !self.named.contains(&pid) {
            let cure = match evidence {
                _ if is_killed => "has been killed",
                Evidence::Hidden => "hides its files; end it, or whatever still uses the earlier mount",
                Evidence::InSocket => {
                    "has files waiting in a socket; end it, or whatever still uses the earlier mount"
                }
                Evidence::OnAnotherMount => "must close that file on the earlier mount, or be ended",
                _ => "must close that file, or be ended",
            };
            tracing::error!(%inode, "the mount is cut off by the file lock on {path:?}: process {pid} ({command:?}) {cure}");
        }
        LostLock { inode, path, pid, command }
    }
}

/// Gives nothing for a process that has ended, or that the mount cannot see.
fn session_of(thread: u32) -> Option<i32> {
    // SAFETY: the call takes only a number.
    (thread != 0).then(|| unsafe { libc::getsid(thread as i32) }).filter(|session| *session >= 0)
}

impl Mount {
    /// Fails if a lost lock must keep what a thread has found in an inode from it.
    ///
    /// No wrong change can follow on a mount that cannot write. So there the lock binds only its own file, and its taker's session.
    pub(crate) async fn confirm_read(&self, inode: InodeId, thread: u32) -> sixfold_fs::Result<()> {
        let is_strangers =
            |taker| session_of(taker).zip(session_of(thread)).is_some_and(|(one, other)| one != other);
        self.client.confirm_read_under(|locked, taker| locked == inode || !is_strangers(taker)).await
    }

    /// Fails if a lost lock must keep a file's pages from the kernel, and is not let go within `patience`.
    ///
    /// A fault that fails ends its program. So a file that is only read goes on if it has not changed since before the loss, as a
    /// running program's own files have not.
    pub(crate) async fn confirm_page_in(
        &self,
        inode: InodeId,
        may_store: bool,
        patience: Duration,
    ) -> sixfold_fs::Result<()> {
        let mut began = None;
        while !self.client.are_file_locks_sure() {
            let began = *began.get_or_insert_with(|| self.client.now());
            // A wait for a neighbour takes seconds.
            if !may_store && !self.client.are_neighbours_sure() && self.has_stayed(inode).await? {
                break;
            }
            let confirmed = self.client.confirm_read().await;
            let Err(Error::FileLockLost(_)) = confirmed else { return confirmed };
            if !may_store && self.has_stayed(inode).await? {
                break;
            }
            if self.client.now() - began >= patience {
                return confirmed;
            }
        }
        Ok(())
    }

    async fn has_stayed(&self, inode: InodeId) -> sixfold_fs::Result<bool> {
        let Some(stood_at) = *self.locks_stood_at.lock() else { return Ok(false) };
        let ctime = self.client.stat(inode).await?.ctime;
        Ok(self.nodes.lock().has_stayed(inode, ctime, stood_at))
    }
}
