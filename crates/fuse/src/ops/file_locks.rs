//! `flock` and `fcntl` locks. The volume keeps them and their queue; the mount interrupts waits and frees locks on close.
//!
//! The kernel reports a close in two ways. A *flush* comes with every `close`, which waits for the flush, and
//! frees the process's `fcntl` locks. A *release* follows the last `close` of an open file, and frees
//! whatever was locked through that open file. Whether an open file gets flushes is fixed before anybody has locked it,
//! so all of them do.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{Errno, FileHandle, INodeNo, LockOwner, LockType, RequestId};
use futures::channel::oneshot;
use futures::future::{Either, OptionFuture, Shared, join, join_all, pending, select};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use sixfold_fs::inode::{FileLock, FileLockOwner};
use sixfold_fs::{Client, Error, HardWait, LogError, Open, Unlocked};
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::{HashMap, HashSet};
use sixfold_protocol::timing::{
    CLAIM_RETRY_AFTER, CLAIM_RETRY_FOR, FAILED_ATTEMPTS_MAX, GIVE_UP_AFTER, OUTAGE_GRACE,
};

use super::lock_shares::{Holder, LockShares};
use super::{Place, shared_memory};
use crate::failure::{Failure, Result};
use crate::lost_locks::{LockList, LockedFile};
use crate::mount::Mount;
use crate::publishing::{Publishing, Unlocker};
use crate::quirks::Syscall;

pub(crate) const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// The owner of the exclusive lock by which a mount claims [shared memory](super::shared_memory) for all its processes.
pub(super) const WHOLE_MOUNT: LockOwner = LockOwner(u64::MAX);
/// A program's offsets are signed, so none of its locks can meet a claim.
pub(super) const CLAIMED_BYTES: Range<u64> = u64::MAX - 1..u64::MAX;

/// Most waits end sooner, and so cost no search.
const DEADLOCK_SOUGHT_AFTER: Duration = Duration::from_secs(1);

/// Is ready once the caller has had a signal.
type Interrupt = Shared<oneshot::Receiver<()>>;

pub(crate) struct FileLocks {
    client: Client,
    mount: Arc<Mount>,
    /// A simulated mount has none.
    list: Option<Arc<LockList>>,
    local: Mutex<Local>,
}

/// Who on this machine may hold a lock, and who waits for one.
#[derive(Default)]
struct Local {
    /// Each owner, and the open files through which it has asked for a lock.
    owners: HashMap<InodeId, HashMap<FileLockOwner, HashSet<FileHandle>>>,
    /// Each request that may wait, until a signal interrupts it. Dropping the sender ends the wait.
    waits: HashMap<RequestId, oneshot::Sender<()>>,
    /// How many of each owner's lock calls are under way, and whether any two of them have overlapped.
    calls: HashMap<Holder, (u32, bool)>,
    shares: LockShares,
    /// How often the mount had lost writes when each holder got its first lock.
    losses_before: HashMap<Holder, u64>,
    /// The file for commits that was claimed together with each open file of shared memory.
    commit_files: HashMap<FileHandle, (InodeId, Open)>,
    /// The open files through which a program has tried to be the first user of an LMDB table, and met another machine.
    latecomers: HashMap<FileHandle, InodeId>,
}

impl Local {
    /// Returns whether this was on record already.
    fn note(&mut self, inode: InodeId, owner: FileLockOwner, handle: FileHandle) -> bool {
        !self.owners.entry(inode).or_default().entry(owner).or_default().insert(handle)
    }

    /// The owners that have asked for a lock through an open file.
    fn owners_through(&self, inode: InodeId, handle: FileHandle) -> Vec<FileLockOwner> {
        let owners = self.owners.get(&inode).into_iter().flatten();
        owners.filter(|(_, handles)| handles.contains(&handle)).map(|(owner, _)| *owner).collect()
    }

    /// Removes the owners that `has_closed` picks, and returns them.
    fn extract(
        &mut self,
        inode: InodeId,
        has_closed: impl FnMut(&FileLockOwner, &mut HashSet<FileHandle>) -> bool,
    ) -> Vec<FileLockOwner> {
        let Some(owners) = self.owners.get_mut(&inode) else { return Vec::new() };
        let extracted = owners.extract_if(has_closed).map(|(owner, _)| owner).collect();
        if owners.is_empty() {
            self.owners.remove(&inode);
        }
        extracted
    }
}

/// A request to take or free a lock.
pub(crate) struct SetLock {
    pub(crate) inode: InodeId,
    pub(crate) node: INodeNo,
    pub(crate) handle: FileHandle,
    pub(crate) owner: FileLockOwner,
    pub(crate) bytes: Range<u64>,
    pub(crate) kind: LockType,
    pub(crate) pid: u32,
    pub(crate) thread: u32,
    pub(crate) user: u32,
    /// The request, if it is to wait for the lock.
    pub(crate) wait: Option<RequestId>,
}

impl FileLocks {
    pub(crate) fn new(mount: Arc<Mount>, list: Option<Arc<LockList>>) -> Self {
        Self { client: mount.client.clone(), mount, list, local: Mutex::default() }
    }

    pub(crate) fn interrupt(&self, request: RequestId) {
        self.local.lock().waits.remove(&request);
    }

    pub(crate) fn owner(&self, owner: LockOwner, flock: bool) -> FileLockOwner {
        FileLockOwner { client: self.client.id(), token: owner.0, flock }
    }

    pub(crate) async fn test(self: Arc<Self>, inode: InodeId, lock: FileLock) -> Result<Option<FileLock>> {
        let is_local = |lock: &FileLock| lock.owner.client == self.client.id();
        self.mount.wait_while(|| self.mount.exits.is_freeing(inode)).await;
        let conflict = self.past_closes(inode, || self.mount.find_conflict(inode, &lock)).await?;
        // Another machine's process id would name an innocent process here.
        Ok(conflict.map(|lock| if is_local(&lock) { lock } else { FileLock { pid: 0, ..lock } }))
    }

    /// Not `async` itself, so that a wait is on record before the next request, perhaps its interrupt, is read.
    pub(crate) fn set(self: Arc<Self>, request: SetLock) -> impl Future<Output = Result<()>> {
        let wait = request.wait.filter(|_| request.kind != LockType::Unlock).map(|id| {
            let (sender, interrupt) = oneshot::channel();
            self.local.lock().waits.insert(id, sender);
            (id, interrupt.shared())
        });
        async move {
            let (id, interrupt) = wait.unzip();
            let result = match (self.outwait_exits(&request, interrupt.as_ref()).await, interrupt) {
                (false, _) if request.kind == LockType::Unlock => Ok(()),
                (false, None) => Err(Errno::EAGAIN.into()),
                (false, Some(_)) => Err(Errno::EINTR.into()),
                (true, Some(interrupt)) if !self.is_conversion(&request) => {
                    self.gain(request, interrupt).await
                }
                (true, interrupt) => self.change(request, interrupt).await,
            };
            id.inspect(|id| self.interrupt(*id));
            result
        }
    }

    /// Lets the locks go that are only kept for an ended program's stores. Returns false if one stays under the caller's own id.
    async fn outwait_exits(
        &self,
        &SetLock { inode, owner, .. }: &SetLock,
        interrupt: Option<&Interrupt>,
    ) -> bool {
        let exits = &self.mount.exits;
        let waits_on = || interrupt.is_some_and(|it| !has_come(it)) && exits.keeps((inode, owner));
        self.mount
            .wait_while(|| exits.is_freeing(inode) || exits.is_saving((inode, owner)) || waits_on())
            .await;
        !exits.keeps((inode, owner))
    }

    /// Whether the owner holds any of the bytes. A change of their mode cannot be undone, so signals end it only as they do any change.
    fn is_conversion(&self, SetLock { inode, owner, bytes, .. }: &SetLock) -> bool {
        self.client.bytes_not_locked(*inode, *owner, bytes) != [bytes.clone()]
    }

    /// Waits for new bytes. Any signal may end that: what the call has begun is undone, and the kernel repeats it unless the program wants the signal.
    async fn gain(&self, request: SetLock, interrupt: Interrupt) -> Result<()> {
        let for_servers =
            if self.mount.hard.get().is_some() { HardWait::default() } else { HardWait::soft() };
        let given_up = pin!(self.lose_patience(request.inode, interrupt.clone(), &for_servers));
        let change = for_servers.clone().around(Box::pin(self.change(request, Some(interrupt))));
        let (result, is_given_up) = match select(change, given_up).await {
            Either::Left((result, _)) => (result, for_servers.has_given_up()),
            Either::Right(((), change)) => {
                for_servers.kill();
                (change.await, true)
            }
        };
        result.map_err(|failure| match failure.cluster_error() {
            Some(Error::Log(_)) if is_given_up => Errno::EINTR.into(),
            _ => failure,
        })
    }

    /// Waits for a signal, and then for as long as the call may still succeed soon. On Linux no signal fails a call for a free lock.
    async fn lose_patience(&self, inode: InodeId, interrupt: Interrupt, for_servers: &HardWait) {
        _ = interrupt.await;
        for_servers.interrupt_in_outage();
        let until = self.client.now() + OUTAGE_GRACE;
        while self.client.is_writable(inode.set()) && self.client.now() < until {
            self.client.sleep(GIVE_UP_AFTER).await;
        }
    }

    /// For a wait that changes nothing, and so may be dropped.
    async fn unless_given_up<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        let mut wait = pin!(wait);
        loop {
            match select(&mut wait, pin!(self.client.sleep(GIVE_UP_AFTER))).await {
                Either::Left((result, _)) => return Ok(result),
                Either::Right(_) if HardWait::is_over() => return Err(Errno::EINTR.into()),
                Either::Right(_) => {}
            }
        }
    }

    /// The locks that are lost, and have not been let go.
    pub(crate) fn lost(&self) -> Vec<LockedFile> {
        let (lost, local) = (self.client.lost_file_locks(), self.local.lock());
        // A claim is let go together with the table's own locks.
        let any_on =
            |inode| local.owners.get(&inode)?.keys().find_map(|owner| local.shares.get((inode, *owner)));
        lost.into_iter().filter_map(|holder| local.shares.get(holder).or_else(|| any_on(holder.0))).collect()
    }

    /// Whether one of them was taken through this open file.
    pub(crate) fn has_lost(&self, inode: InodeId, handle: FileHandle) -> bool {
        let owners = self.local.lock().owners_through(inode, handle);
        owners.into_iter().any(|owner| self.client.has_lost_file_lock(inode, owner))
    }

    pub(crate) async fn flush(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        process: FileLockOwner,
        (handle, thread): (FileHandle, u32),
    ) -> Result<()> {
        if self.mount.handles.opening(handle).access == Some(libc::O_RDWR) {
            self.mount.exits.note_close(handle, node, process);
        }
        // A release names no thread, so any close counts that may be the last of a locked open file.
        let owners = self.local.lock().owners_through(inode, handle).into_iter().chain([process]);
        let holders =
            Vec::from_iter(owners.filter(|it| self.client.holds_file_lock(inode, *it)).map(|it| (inode, it)));
        let saved =
            self.save_before_unlock(node, &holders, Unlocker::Close(&holders, (process, thread))).await;
        let owners = self.local.lock().extract(inode, |owner, _| *owner == process);
        match owners.first().and_then(|_| self.mount.keep_for_stores((inode, process))) {
            Some(kept) => {
                let (this, open) = (self.clone(), self.client.open(inode));
                self.client.spawn(async move {
                    kept.outlast_saves().await;
                    drop((this.free_all(inode, owners).await, open));
                });
            }
            None => self.free_all(inode, owners).await?,
        }
        self.mount.save_before(Publishing::Close(node, handle)).await.and(saved.map_err(unsaved))
    }

    /// Saves what the locks of these holders may guard.
    async fn save_before_unlock(&self, locked: INodeNo, holders: &[Holder], by: Unlocker<'_>) -> Result<()> {
        if holders.is_empty() {
            return Ok(());
        }
        let each = holders.iter().filter_map(|holder| self.local.lock().losses_before.get(holder).copied());
        let losses_before = each.min().unwrap_or(u64::MAX);
        Box::pin(self.mount.save_before(Publishing::Unlock { locked, losses_before, by })).await
    }

    /// Closes an open file or directory, and frees the locks that were taken through it.
    pub(crate) async fn release(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        handle: FileHandle,
    ) -> Result<()> {
        let holders =
            Vec::from_iter(self.local.lock().owners_through(inode, handle).into_iter().map(|it| (inode, it)));
        let saved = self.save_before_unlock(node, &holders, Unlocker::Release).await;
        let _open_until_unlocked = self.mount.handles.take(handle);
        let commits = self.local.lock().commit_files.remove(&handle);
        self.local.lock().latecomers.remove(&handle);
        // A release can come long after its `close`, when the process has locked again through another descriptor.
        let free = |inode| {
            let owners =
                self.local.lock().extract(inode, |_, handles| handles.remove(&handle) && handles.is_empty());
            self.free_all(inode, owners)
        };
        let Some((commits, _commits_open_until_unlocked)) = commits else {
            return free(inode).await.and(saved);
        };
        let (own, others) = join(free(inode), free(commits)).await;
        own.and(others).and(saved)
    }

    async fn change(&self, mut request: SetLock, interrupt: Option<Interrupt>) -> Result<()> {
        let SetLock { inode, owner, user, kind, .. } = request;
        if !owner.flock {
            request.bytes =
                self.mount.meant_range(inode, request.node, request.bytes, request.thread).await?;
        }
        let (bytes, holder) = (request.bytes.clone(), (inode, owner));
        let save =
            async || self.save_before_unlock(request.node, &[holder], Unlocker::Call(request.thread)).await;
        if kind == LockType::Unlock {
            HardWait::ignore_interruptions();
            let saved = save().await.map_err(unsaved);
            return match self.free(inode, owner, bytes).await {
                Ok(Unlocked::AfterLoss) => Err(Errno::EIO.into()),
                Ok(_) if !self.client.holds_file_lock(inode, owner) => {
                    self.mount.await_stores(request.node).await.and(saved)
                }
                // Only the last unlock reports a loss. After an earlier error, SQLite would keep the rest of its locks.
                Err(failure) if failure.is_lost_lock() => Ok(()),
                freed => freed.map(drop),
            };
        }
        if kind == LockType::Read && self.client.bytes_not_locked(inode, owner, &bytes) != [bytes.clone()] {
            // A downgrade lets readers in, so it fails while writes or stores wait for the servers. The last unlock reports a loss.
            let saved = save().await;
            saved.or_else(|failure| if failure.cluster_error().is_some() { Err(failure) } else { Ok(()) })?;
        }
        if !self.client.are_file_locks_sure() {
            self.unless_given_up(self.mount.confirm_read(inode, request.thread)).await??;
        }
        let has_room = self.local.lock().shares.has_room_for((inode, owner), user);
        if !has_room {
            return Err(Errno::ENOLCK.into());
        }
        self.local.lock().calls.entry(holder).and_modify(|it| *it = (it.0 + 1, true)).or_insert((1, false));
        let result = self.take_for_use(&request, interrupt).await;
        let calls = &mut self.local.lock().calls;
        if let Some((count @ 2.., _)) = calls.remove(&holder) {
            calls.insert(holder, (count - 1, true));
        }
        result
    }

    async fn take_for_use(&self, request: &SetLock, interrupt: Option<Interrupt>) -> Result<()> {
        let SetLock { inode, owner, .. } = *request;
        loop {
            let is_first = !self.client.holds_file_lock(inode, owner);
            let gained = self.client.bytes_not_locked(inode, owner, &request.bytes);
            let is_conversion = self.is_conversion(request);
            self.take(request, interrupt.clone()).await?;
            let Err(failure) = self.prepare_use(request).await else { return Ok(()) };
            let is_lost = self.client.has_lost_file_lock(inode, owner);
            // Another thread may have been told that it has the same bytes.
            let is_undone = self.local.lock().calls.get(&(inode, owner)) == Some(&(1, false));
            if is_undone {
                // An unlock that fails still frees its bytes.
                join_all(gained.into_iter().map(|bytes| self.free(inode, owner, bytes))).await;
            }
            // Any other error would say that nothing has changed.
            if (is_conversion || !is_undone) && !is_lost && failure.errno() != Errno::ENOLCK {
                return Err(
                    Error::Log(LogError::Unknown { inode, down: self.client.down(inode.set()) }).into()
                );
            }
            // Nobody has counted on a lock that is lost before its program hears of it, so a wait goes on. Any other call
            // fails: its grant may have kept others out, which neither a refusal nor a later grant would account for.
            match interrupt.clone().filter(|_| is_first && is_lost && is_undone) {
                None => return Err(failure),
                Some(signal) if has_come(&signal) => return Err(Errno::EINTR.into()),
                Some(_) => {}
            }
        }
    }

    /// Must come before a program is told that it has a lock.
    async fn prepare_use(&self, lock: &SetLock) -> Result<()> {
        let SetLock { inode, node, handle, owner, kind, .. } = *lock;
        self.mount.check_alive(node)?;
        self.mount.catch_up_size(inode, node).await?;
        self.mount.handles.note_caught_up(handle);
        self.unless_given_up(self.mount.await_current_pages()).await?;
        if kind == LockType::Write && shared_memory::is_sqlite_writer(&self.mount, node, &lock.bytes) {
            self.mount.seal_pages(node, shared_memory::SQLITE_SEAL).await?;
        }
        let is_refused = kind == LockType::Read
            && shared_memory::is_lmdb_table(&self.mount, inode, node, &lock.bytes).await?
            && !self.claim_table(inode, handle).await?;
        if is_refused {
            return Err(Errno::ENOLCK.into());
        }
        Ok(self.client.confirm_grant(inode, owner).await?)
    }

    /// Whether this machine keeps the others from using a file.
    fn is_claimed(&self, inode: InodeId) -> bool {
        self.client.holds_file_lock(inode, self.owner(WHOLE_MOUNT, false))
    }

    fn database_name(&self, handle: FileHandle) -> Option<Place> {
        self.mount.tree.database_name(self.mount.handles.node(handle)?)
    }

    /// The file that the shared memory behind `handle` guards, if that file is open here.
    async fn commit_file(&self, handle: FileHandle) -> Result<Option<InodeId>> {
        let beside = |memory: Place| Some((memory.dir, shared_memory::commit_file(&memory.name)?));
        let Some((dir, name)) = self.database_name(handle).and_then(beside) else { return Ok(None) };
        match self.client.entry(dir, &name).await {
            Err(Error::NotFound) => Ok(None),
            entry => Ok(entry?.map(|entry| entry.inode).filter(|inode| self.mount.handles.is_open(*inode))),
        }
    }

    /// Keeps other machines from using a file as shared memory until `handle` is closed, unless one of them does already.
    ///
    /// The file for commits is claimed too. A mount that was silent for too long has then lost a lock on it, and cannot
    /// finish a commit over those that another machine has made since.
    async fn claim(&self, inode: InodeId, handle: FileHandle) -> Result<bool> {
        if self.is_claimed_by_sibling(inode, handle) || !self.lock_for_mount(inode, handle).await? {
            return Ok(false);
        }
        let Some(commits) = self.commit_file(handle).await? else { return Ok(true) };
        let open = self.client.open(commits);
        let commits = self.local.lock().commit_files.entry(handle).or_insert((commits, open)).0;
        self.lock_for_mount(commits, handle).await
    }

    /// Another node of the file has other pages, and so is like another machine.
    fn is_claimed_by_sibling(&self, inode: InodeId, handle: FileHandle) -> bool {
        let local = self.local.lock();
        let claimants =
            local.owners.get(&inode).and_then(|owners| owners.get(&self.owner(WHOLE_MOUNT, false)));
        let mut nodes = claimants.into_iter().flatten().filter_map(|other| self.mount.handles.node(*other));
        nodes.any(|node| Some(node) != self.mount.handles.node(handle))
    }

    /// Claims an LMDB table. A claim outlasts its `close` by a moment, and LMDB gives up at the first refusal, so this waits.
    ///
    /// A latecomer must not take over. It trusts the table, which names the latest commit, and a machine that has lost its claim
    /// has not written its stores back.
    async fn claim_table(&self, inode: InodeId, handle: FileHandle) -> Result<bool> {
        if self.local.lock().latecomers.contains_key(&handle) && !self.is_claimed(inode) {
            self.log_refusal(inode);
            return Ok(false);
        }
        let began = Instant::now();
        while !self.claim(inode, handle).await? {
            if began.elapsed() >= CLAIM_RETRY_FOR {
                return Ok(false);
            }
            self.client.sleep(CLAIM_RETRY_AFTER).await;
        }
        Ok(true)
    }

    async fn lock_for_mount(&self, inode: InodeId, handle: FileHandle) -> Result<bool> {
        let owner = self.owner(WHOLE_MOUNT, false);
        let lock = FileLock { owner, bytes: CLAIMED_BYTES, exclusive: true, pid: 0, serial: 0 };
        let was_asked = self.local.lock().note(inode, owner, handle);
        let take = || self.client.try_file_lock(inode, lock.clone()).err_into();
        let is_claimed = self.mount.past_unrecorded_locks((inode, &lock), || None, take).await?.is_none();
        if !is_claimed && !was_asked {
            self.log_refusal(inode);
        }
        Ok(is_claimed)
    }

    fn log_refusal(&self, inode: InodeId) {
        let path = self.mount.handles.path(inode);
        tracing::warn!("refused {path:?}: another machine is using it as a database's shared memory");
    }

    /// Takes a lock, and waits for it if there is an `interrupt` to end the wait.
    async fn take(&self, request: &SetLock, interrupt: Option<Interrupt>) -> Result<()> {
        let SetLock { inode, owner, kind, pid, wait, .. } = *request;
        let bytes = request.bytes.clone();
        let lock = FileLock { owner, bytes, exclusive: kind == LockType::Write, pid, serial: 0 };
        let _waiting = wait.map(|_| self.mount.meter.note_wait(inode, pid));
        // From here on, a late release of the owner's earlier file leaves its locks alone.
        self.note_owner(request);
        let acquire = || self.acquire(request, lock.clone(), interrupt.clone());
        // This always runs to its end. If it were dropped halfway, it might take a lock that nobody frees.
        let result = self
            .mount
            .past_unrecorded_locks((inode, &lock), || interrupt.as_ref().map(has_come), acquire)
            .await;
        // The owner is noted again, because another thread's close may have removed the owner meanwhile.
        let file = self.note_owner(request);
        if result.is_ok()
            && let Some(Err(cause)) = self.list.as_ref().map(|list| list.add(owner, file))
        {
            tracing::error!("refused a file lock on {:?}: {cause}", self.mount.handles.path(inode));
            self.free(inode, owner, WHOLE_FILE).await?;
            return Err(Errno::ENOLCK.into());
        }
        self.review_holder(inode, owner);
        result
    }

    fn note_owner(&self, &SetLock { inode, node, handle, owner, pid, user, .. }: &SetLock) -> LockedFile {
        let opening = self.mount.handles.opening(handle);
        let file = LockedFile { inode, node, user, taker: pid, is_flock: owner.flock, opening };
        let local = &mut *self.local.lock();
        local.note(inode, owner, handle);
        local.shares.add((inode, owner), file);
        file
    }

    /// Must follow each change of an owner's locks.
    fn review_holder(&self, inode: InodeId, owner: FileLockOwner) {
        if self.client.holds_file_lock(inode, owner) {
            let losses = self.client.count_losses();
            self.local.lock().losses_before.entry((inode, owner)).or_insert(losses);
        } else {
            self.local.lock().losses_before.remove(&(inode, owner));
            self.local.lock().shares.remove((inode, owner));
            self.list.iter().for_each(|list| list.remove((inode, owner)));
        }
    }

    async fn acquire(
        &self,
        &SetLock { inode, handle, thread, .. }: &SetLock,
        lock: FileLock,
        interrupt: Option<Interrupt>,
    ) -> Result<()> {
        // As on a local disk, a conversion that meets a conflict gives up the old lock, even if it does not wait.
        // Otherwise two readers who both want to write would keep each other out for ever. Two who convert at once meet
        // each other's old locks, and one of them must win, so both then try again.
        if lock.owner.flock && self.client.holds_file_lock(inode, lock.owner) {
            if self.client.try_file_lock(inode, lock.clone()).await?.is_none() {
                return Ok(());
            }
            self.free(inode, lock.owner, WHOLE_FILE).await?;
        }
        let Some(interrupt) = interrupt else {
            return self.try_once(inode, handle, lock).await?.then_some(()).ok_or(Errno::EAGAIN.into());
        };
        let waited = self.wait_in_queue(inode, &lock, thread, interrupt).map(|taken| taken.map(|()| None));
        self.mount.lock_on_four_or_by((inode, &lock, true), waited).await.map(drop)
    }

    async fn wait_in_queue(
        &self,
        inode: InodeId,
        lock: &FileLock,
        thread: u32,
        interrupt: Interrupt,
    ) -> Result<()> {
        let (alarm, deadlock) = oneshot::channel::<()>();
        let deadlock = deadlock.shared();
        // As on Linux, only processes can be in a deadlock. An open file may have any number of users.
        let watch = Box::pin(async {
            self.client.sleep(DEADLOCK_SOUGHT_AFTER).await;
            if !lock.owner.flock
                && !Syscall::of(thread, &self.mount.proc)
                    .await
                    .is_some_and(|it| it.waits_for_an_open_files_lock())
            {
                self.client.await_deadlock(inode, lock.owner).await;
                drop(alarm);
            }
            pending().await
        });
        let wait =
            pin!(self.client.wait_for_file_lock(inode, lock.clone(), select(interrupt, deadlock.clone())));
        match select(wait, watch).await.factor_first() {
            (Ok(false), _watch) => {
                Err(if has_come(&deadlock) { Errno::EDEADLK } else { Errno::EINTR }.into())
            }
            (taken, _) => Ok(taken.map(drop)?),
        }
    }

    /// Returns whether the lock is taken. Whoever meets a latecomer's lock is a latecomer too.
    async fn try_once(&self, inode: InodeId, handle: FileHandle, lock: FileLock) -> Result<bool> {
        let may_be_lmdbs = shared_memory::may_start_lmdb_table(&lock);
        let commit = || self.client.try_file_lock(inode, lock.clone()).err_into();
        let obstacle = self
            .past_closes(inode, || self.mount.lock_on_four_or_by((inode, &lock, false), commit()))
            .await?;
        if may_be_lmdbs {
            let latecomers = &mut self.local.lock().latecomers;
            latecomers.remove(&handle);
            let is_foreign = |other: &FileLock| other.owner.client != self.client.id();
            if obstacle
                .as_ref()
                .is_some_and(|it| is_foreign(it) || latecomers.values().any(|it| *it == inode))
            {
                latecomers.insert(handle, inode);
            }
        }
        Ok(obstacle.is_none())
    }

    /// Gives the lock that an `attempt` meets, unless its holder's `close` has returned. The kernel reports that only later.
    async fn past_closes<F>(&self, inode: InodeId, attempt: impl Fn() -> F) -> Result<Option<FileLock>>
    where
        F: Future<Output = Result<Option<FileLock>>>,
    {
        let (mut asked, mut met) = (vec![self.client.id()], attempt().await?);
        let until = self.client.now() + FAILED_ATTEMPTS_MAX;
        while let Some(earlier) = met.take_if(|lock| !asked.contains(&lock.owner.client)) {
            let is_unlocking = self.client.await_closes(inode, earlier.owner.client).await;
            met = attempt().await?;
            if is_unlocking && met.as_ref() == Some(&earlier) && self.client.now() < until {
                continue;
            }
            asked.push(earlier.owner.client);
            // A lock that has taken an exclusive one's place was held during this very call.
            if earlier.exclusive && met.as_ref().is_some_and(|lock| lock.bytes == earlier.bytes) {
                break;
            }
        }
        Ok(met)
    }

    /// The unlocks all begin at once, so that none is skipped or kept waiting because another fails.
    async fn free_all(&self, inode: InodeId, owners: Vec<FileLockOwner>) -> Result<()> {
        let free = async |owner| {
            OptionFuture::from(self.mount.keep_for_stores((inode, owner)).map(|it| it.outlast_saves())).await;
            self.free(inode, owner, WHOLE_FILE).await
        };
        join_all(owners.into_iter().map(free)).await.into_iter().try_for_each(|freed| freed.map(drop))
    }

    async fn free(&self, inode: InodeId, owner: FileLockOwner, bytes: Range<u64>) -> Result<Unlocked> {
        let result = self.client.free_file_lock(inode, owner, bytes).await;
        self.review_holder(inode, owner);
        Ok(result?)
    }
}

fn has_come(interrupt: &Interrupt) -> bool {
    interrupt.clone().now_or_never().is_some()
}

/// An unlock whose writes or stores are not saved frees its lock all the same, which an outage's own error would deny.
fn unsaved(_: Failure) -> Failure {
    Errno::EIO.into()
}
