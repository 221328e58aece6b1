//! `flock` and `fcntl` locks. The volume keeps them; the mount waits for them and frees them on close.
//!
//! The kernel reports a close in two ways. A *flush* comes with every `close`, which waits for the flush, and
//! frees the process's `fcntl` locks. A *release* follows the last `close` of an open file, and frees
//! whatever was locked through that open file. Whether an open file gets flushes is fixed before anybody has locked it,
//! so all of them do.

use std::ops::Range;
use std::sync::Arc;

use fuser::{Errno, FileHandle, LockOwner, LockType, RequestId};
use futures::future::join_all;
use parking_lot::Mutex;
use sixfold_fs::inode::{FileLock, FileLockOwner};
use sixfold_fs::{Client, Error, Unlocked};
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::{HashMap, HashSet};
use sixfold_protocol::timing::{FILE_LOCK_POLL_MAX, FILE_LOCK_POLL_MIN};

use crate::failure::Result;
use crate::handles::Handles;
use crate::meter::Meter;

pub(crate) const WHOLE_FILE: Range<u64> = 0..u64::MAX;

pub(crate) struct FileLocks {
    client: Client,
    handles: Arc<Handles>,
    meter: Meter,
    local: Mutex<Local>,
}

/// Who on this machine may hold a lock, and who waits for one.
#[derive(Default)]
struct Local {
    /// Each owner, and the open files through which it has asked for a lock.
    owners: HashMap<InodeId, HashMap<FileLockOwner, HashSet<FileHandle>>>,
    /// Each request that may wait, and whether a signal has interrupted it.
    waits: HashMap<RequestId, bool>,
}

impl Local {
    fn note(&mut self, inode: InodeId, owner: FileLockOwner, handle: FileHandle) {
        self.owners.entry(inode).or_default().entry(owner).or_default().insert(handle);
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
    pub(crate) handle: FileHandle,
    pub(crate) owner: FileLockOwner,
    pub(crate) bytes: Range<u64>,
    pub(crate) kind: LockType,
    pub(crate) pid: u32,
    /// The request, if it is to wait for the lock.
    pub(crate) wait: Option<RequestId>,
}

impl FileLocks {
    pub(crate) fn new(client: Client, handles: Arc<Handles>, meter: Meter) -> Self {
        Self { client, handles, meter, local: Mutex::default() }
    }

    pub(crate) fn interrupt(&self, request: RequestId) {
        self.local.lock().waits.entry(request).and_modify(|interrupted| *interrupted = true);
    }

    pub(crate) fn owner(&self, owner: LockOwner, flock: bool) -> FileLockOwner {
        FileLockOwner { client: self.client.id(), token: owner.0, flock }
    }

    pub(crate) async fn test(self: Arc<Self>, inode: InodeId, lock: FileLock) -> Result<Option<FileLock>> {
        let conflict = self.client.test_file_lock(inode, lock).await?;
        // Another machine's process id would name an innocent process here.
        let is_local = |lock: &FileLock| lock.owner.client == self.client.id();
        Ok(conflict.map(|lock| if is_local(&lock) { lock } else { FileLock { pid: 0, ..lock } }))
    }

    /// Not `async` itself, so that a wait is on record before the next request, perhaps its interrupt, is read.
    pub(crate) fn set(self: Arc<Self>, request: SetLock) -> impl Future<Output = Result<()>> {
        let wait = request.wait;
        self.local.lock().waits.extend(wait.map(|wait| (wait, false)));
        async move {
            let result = match request.kind {
                LockType::Unlock => self.free(request.inode, request.owner, request.bytes).await,
                LockType::Read | LockType::Write => self.take(request).await,
            };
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
        // A release can come long after its `close`, when the process has locked again through another descriptor.
        let owners =
            self.local.lock().extract(inode, |_, handles| handles.remove(&handle) && handles.is_empty());
        self.free_all(inode, owners).await
    }

    async fn take(&self, request: SetLock) -> Result<()> {
        let SetLock { inode, handle, owner, bytes, kind, pid, wait } = request;
        let lock = FileLock { owner, bytes, exclusive: kind == LockType::Write, pid, serial: 0 };
        let _waiting = wait.map(|_| self.meter.note_wait(inode, pid));
        let mut may_be_converting = owner.flock;
        loop {
            // From here on, a late release of the owner's earlier file leaves its locks alone.
            self.local.lock().note(inode, owner, handle);
            // An attempt always runs to its end. An attempt that was dropped halfway might take a lock that nobody frees.
            let attempt = self.client.try_file_lock(inode, lock.clone()).await;
            if !matches!(attempt, Ok(Some(_))) {
                // The owner is noted again, because another thread's close may have removed the owner meanwhile.
                self.local.lock().note(inode, owner, handle);
                return Ok(attempt.map(drop)?);
            }
            if owner.flock {
                // As on a local disk, a conversion that meets a conflict gives up the old lock, even if it does not
                // wait. Otherwise two readers who both want to write would keep each other out for ever.
                self.free(inode, owner, WHOLE_FILE).await?;
            }
            // Two readers who convert at once meet each other's old locks. One of them must win, so both try again.
            if std::mem::take(&mut may_be_converting) {
                continue;
            }
            let wait = wait.ok_or(Errno::EAGAIN)?;
            self.wait_until_free(inode, &lock, wait).await?;
        }
    }

    /// Only tests the lock, which costs no round trip while the file is quiet.
    async fn wait_until_free(&self, inode: InodeId, lock: &FileLock, wait: RequestId) -> Result<()> {
        let mut pause = FILE_LOCK_POLL_MIN;
        loop {
            self.client.sleep(pause).await;
            if self.local.lock().waits.get(&wait) == Some(&true) {
                return Err(Errno::EINTR.into());
            }
            if self.client.test_file_lock(inode, lock.clone()).await?.is_none() {
                return Ok(());
            }
            pause = FILE_LOCK_POLL_MAX.min(2 * pause);
        }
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
        // The client stops fencing the file once a lost lock is unlocked, but the kernel may still have mapped
        // pages that were changed under that lock.
        if !matches!(result, Ok(Unlocked::Cleanly) | Err(Error::TooManyFileLocks)) {
            self.handles.refuse_write_back(inode);
        }
        Ok(result.map(drop)?)
    }
}
