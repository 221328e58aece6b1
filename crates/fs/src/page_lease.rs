//! The holder's side of a file's exclusive [page lease](crate::ops::PageHolder).

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use sixfold_log::HeldLocks;
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::timing::RECONNECT_AFTER;
use sixfold_protocol::{InodeId, Instant, unless_planted};

use crate::ops::{AwaitPageRecall, EndPageLease, Operation, TakePageLease};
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
}

impl Client {
    /// Takes the exclusive page lease on a file that is [open](Self::open), once any other holder has given it back.
    pub async fn take_page_lease(&self, inode: InodeId) -> Result<PageLease> {
        if !self.with_held_locks(|held| held.has_room()) {
            return Err(Error::TooManyFileLocks);
        }
        let token = AdvisoryLockId { client: self.id(), serial: self.with_held_locks(HeldLocks::issue) };
        let lease = PageLease { client: self.unfenced(), inode, token, issued: self.now() };
        lease.client.apply(inode, TakePageLease(token)).await?;
        Ok(lease)
    }
}

impl PageLease {
    /// Runs an operation on the file, or fails with [`Error::FileLockLost`] if another client has ended the lease.
    pub async fn apply<O: Operation>(&self, op: O) -> Result<O::Output> {
        let mut request = self.client.request(op);
        unless_planted!(request.lock_tokens.push(self.token), "pages-write-back-unfenced");
        self.client.send(self.inode, request).await?.try_into()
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
        let doubted = async {
            while self.is_sure() {
                client.sleep(self.sure_until() - client.now()).await;
            }
        };
        select(pin!(asked), pin!(doubted)).await;
    }

    /// Ends the lease. If that cannot be committed, it is left to lapse.
    pub async fn give_back(&self) {
        if self.client.apply(self.inode, EndPageLease(self.token)).await.is_ok() {
            self.client.with_held_locks(|held| held.retire(self.token.serial));
        }
    }

    fn sure_until(&self) -> Instant {
        let lapses_from = self.client.present_until(self.inode.set(), self.issued);
        Instant(0) + (lapses_from - Instant(0)).saturating_sub(PAGES_DROPPED_WITHIN)
    }
}

impl Drop for PageLease {
    fn drop(&mut self) {
        self.client.with_held_locks(|held| held.give_up(self.token.serial));
    }
}
