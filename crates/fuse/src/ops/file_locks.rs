//! `flock` and `fcntl` locks. The volume keeps them and their queue; the mount interrupts waits and frees locks on close.
//!
//! The kernel reports a close in two ways. A *flush* comes with every `close`, which waits for the flush, and
//! frees the process's `fcntl` locks. A *release* follows the last `close` of an open file, and frees
//! whatever was locked through that open file. Whether an open file gets flushes is fixed before anybody has locked it,
//! so all of them do.
//!
//! As on NFS, a lock is also where the kernel's copies of the file are made current, and an unlock is where stores to its
//! mappings are committed.

use std::ops::Range;
use std::sync::Arc;

use fuser::{Errno, FileHandle, INodeNo, LockOwner, LockType, RequestId};
use futures::channel::oneshot;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use sixfold_fs::inode::{FileLock, FileLockOwner};
use sixfold_fs::{Client, Error, Open, Unlocked};
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::{HashMap, HashSet};

use super::lock_shares::LockShares;
use crate::failure::Result;
use crate::handles::Handles;
use crate::meter::Meter;
use crate::quirks::KernelAttrs;

pub(crate) const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// SQLite's processes share the index of a write-ahead log by mapping a file with this ending, and change it with no lock
/// that would say when. So only one machine at a time can use such a file.
const SHARED_MEMORY_SUFFIX: &str = "-shm";
/// The log itself has this ending instead. SQLite never locks it.
const LOG_SUFFIX: &str = "-wal";
/// Each of those processes tests and locks these bytes before it maps the file, and keeps the lock until it is done.
const SHARED_MEMORY_BYTES: Range<u64> = 128..129;
/// The owner of the exclusive `flock` by which a mount claims such a file for all its processes.
const WHOLE_MOUNT: LockOwner = LockOwner(u64::MAX);

pub(crate) struct FileLocks {
    client: Client,
    attrs: Arc<KernelAttrs>,
    handles: Arc<Handles>,
    meter: Meter,
    local: Mutex<Local>,
}

/// Who on this machine may hold a lock, and who waits for one.
#[derive(Default)]
struct Local {
    /// Each owner, and the open files through which it has asked for a lock.
    owners: HashMap<InodeId, HashMap<FileLockOwner, HashSet<FileHandle>>>,
    /// Each request that may wait, until a signal interrupts it. Dropping the sender ends the wait.
    waits: HashMap<RequestId, oneshot::Sender<()>>,
    shares: LockShares,
    /// The write-ahead log that was claimed together with each open file of shared memory.
    logs: HashMap<FileHandle, (InodeId, Open)>,
}

impl Local {
    /// Returns whether this was on record already.
    fn note(&mut self, inode: InodeId, owner: FileLockOwner, handle: FileHandle) -> bool {
        !self.owners.entry(inode).or_default().entry(owner).or_default().insert(handle)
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
    pub(crate) user: u32,
    /// The request, if it is to wait for the lock.
    pub(crate) wait: Option<RequestId>,
}

impl FileLocks {
    pub(crate) fn new(client: Client, attrs: Arc<KernelAttrs>, handles: Arc<Handles>, meter: Meter) -> Self {
        Self { client, attrs, handles, meter, local: Mutex::default() }
    }

    pub(crate) fn interrupt(&self, request: RequestId) {
        self.local.lock().waits.remove(&request);
    }

    pub(crate) fn owner(&self, owner: LockOwner, flock: bool) -> FileLockOwner {
        FileLockOwner { client: self.client.id(), token: owner.0, flock }
    }

    pub(crate) async fn test(
        self: Arc<Self>,
        inode: InodeId,
        handle: FileHandle,
        lock: FileLock,
    ) -> Result<Option<FileLock>> {
        let is_local = |lock: &FileLock| lock.owner.client == self.client.id();
        let is_shared_memory = self.is_shared_memory(inode, &lock.bytes);
        // SQLite takes an exclusive lock for "busy", and a shared one for a sign that it may trust what the file holds.
        if is_shared_memory && !self.claim(inode, handle).await? {
            return Ok(Some(FileLock { exclusive: true, ..lock }));
        }
        let conflict = self.client.test_file_lock(inode, lock).await?;
        // Another machine's process id would name an innocent process here.
        let disguise =
            |lock: FileLock| FileLock { pid: 0, exclusive: lock.exclusive || is_shared_memory, ..lock };
        Ok(conflict.map(|lock| if is_local(&lock) { lock } else { disguise(lock) }))
    }

    /// Not `async` itself, so that a wait is on record before the next request, perhaps its interrupt, is read.
    pub(crate) fn set(self: Arc<Self>, request: SetLock) -> impl Future<Output = Result<()>> {
        let wait = request.wait;
        let interrupt = wait.map(|wait| {
            let (sender, interrupt) = oneshot::channel();
            self.local.lock().waits.insert(wait, sender);
            interrupt
        });
        async move {
            let result = self.change(request, interrupt).await;
            if let Some(wait) = wait {
                self.local.lock().waits.remove(&wait);
            }
            result
        }
    }

    pub(crate) async fn flush(self: Arc<Self>, inode: InodeId, process: FileLockOwner) -> Result<()> {
        let owners = self.local.lock().extract(inode, |owner, _| *owner == process);
        self.free_all(inode, owners).await
    }

    /// Closes an open file or directory, and frees the locks that were taken through it.
    pub(crate) async fn release(self: Arc<Self>, inode: InodeId, handle: FileHandle) -> Result<()> {
        let _open_until_unlocked = self.handles.take(handle);
        let log = self.local.lock().logs.remove(&handle);
        // A release can come long after its `close`, when the process has locked again through another descriptor.
        let free = |inode| {
            let owners =
                self.local.lock().extract(inode, |_, handles| handles.remove(&handle) && handles.is_empty());
            self.free_all(inode, owners)
        };
        let Some((log, _log_open_until_unlocked)) = log else { return free(inode).await };
        let (own, logs) = join(free(inode), free(log)).await;
        own.and(logs)
    }

    async fn change(&self, request: SetLock, interrupt: Option<oneshot::Receiver<()>>) -> Result<()> {
        let SetLock { inode, node, handle, owner, user, .. } = request;
        // No other machine uses a file that this one has claimed.
        let is_shared = || !self.client.holds_file_lock(inode, self.owner(WHOLE_MOUNT, true));
        // A new lock can let others in too, by replacing a stronger one.
        if is_shared()
            && self.client.holds_file_lock(inode, owner)
            && self.attrs.pages().may_have_stores(node)
        {
            self.attrs.pages().drop_all(node).await;
        }
        if request.kind == LockType::Unlock {
            return self.free(inode, owner, request.bytes).await;
        }
        let has_room = self.local.lock().shares.has_room_for((inode, owner), user);
        if !has_room || self.is_shared_memory(inode, &request.bytes) && !self.claim(inode, handle).await? {
            return Err(Errno::ENOLCK.into());
        }
        self.take(request, interrupt).await?;
        if is_shared() {
            self.attrs.catch_up(inode, node).await?;
            self.handles.note_caught_up(handle);
        }
        Ok(())
    }

    fn is_shared_memory(&self, inode: InodeId, locked: &Range<u64>) -> bool {
        *locked == SHARED_MEMORY_BYTES && self.handles.path(inode).ends_with(SHARED_MEMORY_SUFFIX)
    }

    /// Keeps other machines from using a file as shared memory until `handle` is closed, unless one of them does already.
    ///
    /// The log is claimed too. A mount that was silent for too long has then lost a lock on it, and cannot finish a commit
    /// over those that another machine has made since.
    async fn claim(&self, inode: InodeId, handle: FileHandle) -> Result<bool> {
        if !self.lock_for_mount(inode, handle).await? {
            return Ok(false);
        }
        let path = self.handles.path(inode);
        let log_path =
            path.strip_suffix(SHARED_MEMORY_SUFFIX).map(|database| format!("{database}{LOG_SUFFIX}"));
        let Some(log) = log_path.and_then(|path| self.handles.last_opened_at(&path)) else { return Ok(true) };
        let open = self.client.open(log);
        let log = self.local.lock().logs.entry(handle).or_insert((log, open)).0;
        self.lock_for_mount(log, handle).await
    }

    async fn lock_for_mount(&self, inode: InodeId, handle: FileHandle) -> Result<bool> {
        let owner = self.owner(WHOLE_MOUNT, true);
        let lock = FileLock { owner, bytes: WHOLE_FILE, exclusive: true, pid: 0, serial: 0 };
        let was_asked = self.local.lock().note(inode, owner, handle);
        let is_claimed = self.client.try_file_lock(inode, lock).await?.is_none();
        if !is_claimed && !was_asked {
            let path = self.handles.path(inode);
            tracing::warn!("refused {path:?} to SQLite: another machine has the database open in WAL mode");
        }
        Ok(is_claimed)
    }

    /// Takes a lock, and waits for it if there is an `interrupt` to end the wait.
    async fn take(&self, request: SetLock, interrupt: Option<oneshot::Receiver<()>>) -> Result<()> {
        let SetLock { inode, node: _, handle, owner, bytes, kind, pid, user, wait } = request;
        let lock = FileLock { owner, bytes, exclusive: kind == LockType::Write, pid, serial: 0 };
        let _waiting = wait.map(|_| self.meter.note_wait(inode, pid));
        // From here on, a late release of the owner's earlier file leaves its locks alone.
        self.local.lock().note(inode, owner, handle);
        self.local.lock().shares.add((inode, owner), user);
        // This always runs to its end. If it were dropped halfway, it might take a lock that nobody frees.
        let result = self.acquire(inode, lock, interrupt).await;
        // The owner is noted again, because another thread's close may have removed the owner meanwhile.
        self.local.lock().note(inode, owner, handle);
        self.local.lock().shares.add((inode, owner), user);
        self.return_share_if_unused(inode, owner);
        result
    }

    fn return_share_if_unused(&self, inode: InodeId, owner: FileLockOwner) {
        if !self.client.holds_file_lock(inode, owner) {
            self.local.lock().shares.remove((inode, owner));
        }
    }

    async fn acquire(
        &self,
        inode: InodeId,
        lock: FileLock,
        interrupt: Option<oneshot::Receiver<()>>,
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
        let (is_taken, otherwise) = match interrupt {
            Some(interrupt) => (self.client.wait_for_file_lock(inode, lock, interrupt).await?, Errno::EINTR),
            None => (self.client.try_file_lock(inode, lock).await?.is_none(), Errno::EAGAIN),
        };
        if is_taken { Ok(()) } else { Err(otherwise.into()) }
    }

    /// The unlocks all begin at once, so that none is skipped or kept waiting because another fails.
    async fn free_all(&self, inode: InodeId, owners: Vec<FileLockOwner>) -> Result<()> {
        join_all(owners.into_iter().map(|owner| self.free(inode, owner, WHOLE_FILE)))
            .await
            .into_iter()
            .collect()
    }

    async fn free(&self, inode: InodeId, owner: FileLockOwner, bytes: Range<u64>) -> Result<()> {
        let result = self.client.free_file_lock(inode, owner, bytes).await;
        self.return_share_if_unused(inode, owner);
        // The client stops fencing the file once a lost lock is unlocked, but the kernel may still have mapped
        // pages that were changed under that lock.
        if !matches!(result, Ok(Unlocked::Cleanly) | Err(Error::TooManyFileLocks)) {
            self.handles.refuse_write_back(inode);
        }
        Ok(result.map(drop)?)
    }
}
