//! The holder's side of a file's exclusive [page lease](crate::ops::PageHolder).

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::select;
use sixfold_log::HeldLocks;
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::timing::RECONNECT_AFTER;
use sixfold_protocol::{InodeId, Instant, unless_planted};

use crate::ops::{AwaitPageRecall, EndPageLease, Operation, RevokeFileLocks, TakePageLease};
use crate::{Client, Error, Result};

/// A mount begins to drop its pages this long before their exclusive lease can lapse.
const PAGES_DROPPED_WITHIN: Duration = Duration::from_secs(2);

/// While this stands, no other client reads or changes a file's contents, so its holder may keep stores back.
/// One that is dropped before it has been [given back](Self::give_back) lapses.
pub struct PageLease {
    client: Client,
    inode: InodeId,
    token: AdvisoryLockId,
    issued: Instant,
    seal: Option<u64>,
    is_lost: AtomicBool,
}

impl Client {
    /// Takes the exclusive page lease on a file that is [open](Self::open), once any other holder has given it back.
    /// The byte at the offset `seal` is zeroed if the lease ends without being [given back](PageLease::give_back).
    pub async fn take_page_lease(&self, inode: InodeId, seal: Option<u64>) -> Result<PageLease> {
        let lease = self.issue_page_lease(inode, seal)?;
        lease.client.apply(inode, TakePageLease { token: lease.token, seal }).await?;
        Ok(lease)
    }

    /// A lease that has yet to be taken.
    pub(crate) fn issue_page_lease(&self, inode: InodeId, seal: Option<u64>) -> Result<PageLease> {
        if !self.with_held_locks(|held| held.has_room_for_lease()) {
            return Err(Error::TooManyFileLocks);
        }
        let token = AdvisoryLockId { client: self.id(), serial: self.with_held_locks(HeldLocks::issue) };
        Ok(PageLease {
            client: self.unfenced(),
            inode,
            token,
            issued: self.now(),
            seal,
            is_lost: false.into(),
        })
    }
}

impl PageLease {
    /// Runs an operation on the file, or fails with [`Error::FileLockLost`] if another client has ended the lease.
    pub async fn apply<O: Operation>(&self, op: O) -> Result<O::Output> {
        let mut request = self.client.request(op);
        unless_planted!(request.lock_tokens.push(self.token), "pages-write-back-unfenced");
        let answer = self.client.send(self.inode, request).await;
        self.is_lost.fetch_or(matches!(answer, Err(Error::FileLockLost(_))), Ordering::Relaxed);
        answer?.try_into()
    }

    /// Whether an operation has failed so.
    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Ordering::Relaxed)
    }

    /// Has the lease count as lost, for a holder that cannot finish what it took the lease for.
    pub fn forfeit(&self) {
        self.is_lost.store(true, Ordering::Relaxed);
    }

    pub(crate) fn token(&self) -> AdvisoryLockId {
        self.token
    }

    /// The offset of the seal that it was taken with.
    pub fn seal(&self) -> Option<u64> {
        self.seal
    }

    /// Whether pages that are cached now could still be dropped before the lease can lapse.
    pub fn is_sure(&self) -> bool {
        self.client.now() < self.sure_until()
    }

    /// Waits until another client wants the file, or until the lease is no longer [sure](Self::is_sure).
    pub async fn recalled(&self) {
        let client = &self.client;
        let asked = async {
            loop {
                match client.apply(self.inode, AwaitPageRecall(self.token)).await {
                    Ok(false) => {}
                    Ok(true) | Err(Error::Gone(_)) => return,
                    Err(_) => client.sleep(RECONNECT_AFTER).await,
                }
            }
        };
        select(pin!(asked), pin!(self.doubted())).await;
    }

    /// Waits until the lease is no longer [sure](Self::is_sure).
    pub async fn doubted(&self) {
        while self.is_sure() {
            self.client.sleep(self.sure_until() - self.client.now()).await;
        }
    }

    /// Ends the lease, once all its stores are saved.
    pub async fn give_back(&self) {
        self.end(EndPageLease(self.token)).await;
    }

    /// Ends a lease whose stores may be lost.
    pub async fn abandon(&self) {
        match self.seal {
            Some(_) => self.end(RevokeFileLocks([self.token].into())).await,
            None => self.give_back().await,
        }
    }

    /// If this cannot be committed, the lease is left to lapse.
    async fn end(&self, op: impl Operation) {
        if self.client.apply(self.inode, op).await.is_ok() {
            self.client.with_held_locks(|held| held.retire(self.token.serial));
        }
    }

    /// When its holder must begin to drop its pages, unless the servers hear from it again.
    pub fn sure_until(&self) -> Instant {
        let lapses_from = self.client.present_until(self.inode.set(), self.issued);
        Instant(0) + (lapses_from - Instant(0)).saturating_sub(PAGES_DROPPED_WITHIN)
    }
}

impl Drop for PageLease {
    fn drop(&mut self) {
        self.client.with_held_locks(|held| held.give_up(self.token.serial));
    }
}
