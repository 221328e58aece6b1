//! What a lock call does about shared locks that have no record, because they were taken with four servers in reach.

use std::time::Duration;

use fuser::Errno;
use sixfold_fs::inode::FileLock;
use sixfold_fs::{Conflict, Error, LogError};
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::HELD_UP;

use crate::failure::Result;
use crate::mount::Mount;

/// A call that does not wait leaves another machine this long to find the fifth server, and record its locks.
const RECORDED_WITHIN: Duration = Duration::from_secs(2);

impl Mount {
    /// Takes a lock without a record if it has to and can, and otherwise by the `commit`. Gives any lock that is in the way.
    pub(super) async fn lock_on_four_or_by(
        &self,
        (inode, lock, waits): (InodeId, &FileLock, bool),
        commit: impl Future<Output = Result<Option<FileLock>>>,
    ) -> Result<Option<FileLock>> {
        let on_four = async || match Box::pin(self.client.try_unrecorded_lock(inode, lock)).await {
            Err(Error::Conflict(Conflict::FileLock(held))) => (!waits).then_some(Ok(Some(*held))),
            Err(error) => Some(Err(error.into())),
            Ok(is_taken) => is_taken.then_some(Ok(None)),
        };
        if let Some(outcome) = on_four().await {
            return outcome;
        }
        match commit.await {
            // The fifth server has gone during the call. A shared lock that may have been committed lapses, and does no harm.
            Err(failure)
                if matches!(
                    failure.cluster_error(),
                    Some(Error::Log(LogError::ReadOnly { .. } | LogError::Unknown { .. }))
                ) =>
            {
                on_four().await.filter(|it| matches!(it, Ok(None))).unwrap_or(Err(failure))
            }
            outcome => outcome,
        }
    }

    /// Asks for a lock by `take`, once no unrecorded one is in its way. A call that waits says whether it `is_interrupted`.
    pub(super) async fn past_unrecorded_locks<T, F: Future<Output = Result<T>>>(
        &self,
        (inode, lock): (InodeId, &FileLock),
        is_interrupted: impl Fn() -> Option<bool>,
        take: impl Fn() -> F,
    ) -> Result<T> {
        if !lock.exclusive || self.client.is_read_only() {
            return take().await;
        }
        let mut first_met_at = None;
        loop {
            if let Some(_flag) = Box::pin(self.client.exclude_unrecorded_locks(inode)).await? {
                match take().await {
                    Err(failure)
                        if matches!(failure.cluster_error(), Some(Error::Conflict(Conflict::Busy))) => {}
                    outcome => return outcome,
                }
            }
            let waited = self.client.now() - *first_met_at.get_or_insert(self.client.now());
            match is_interrupted() {
                Some(true) => return Err(Errno::EINTR.into()),
                None if waited >= RECORDED_WITHIN => return Err(Errno::EAGAIN.into()),
                _ => self.client.sleep(HELD_UP).await,
            }
        }
    }

    /// Gives a lock that is in the way. It fails if only another machine knows, whose locks on the file have no record.
    pub(super) async fn find_conflict(&self, inode: InodeId, lock: &FileLock) -> Result<Option<FileLock>> {
        if let Some(own) = self.client.unrecorded_conflict(inode, lock).filter(|_| lock.exclusive) {
            return Ok(Some(own));
        }
        let is_shared = lock.exclusive && self.client.have_others_unrecorded_locks(inode).await?;
        match self.client.test_file_lock(inode, lock.clone()).await? {
            None if is_shared => Err(Errno::ENOLCK.into()),
            found => Ok(found),
        }
    }
}
