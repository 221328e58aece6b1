//! Answers another machine that asks whether a file is still open or locked here. The answer is the flags that this mount then has.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, OptionFuture, select};
use sixfold_protocol::InodeId;
use sixfold_protocol::reference::Flags;
use sixfold_protocol::timing::HELD_UP;

use crate::mount::Mount;

/// A commit may be waiting for the machine that asks. After this long that machine is told that the file is in use.
const COMMITS_WAIT_MAX: Duration = Duration::from_millis(500);

impl Mount {
    pub(super) async fn heed_question(self: &Arc<Self>, inode: InodeId, flag: Flags) {
        match flag {
            Flags::UNLOCKS => self.finish_unlocks_or_say_so(inode).await,
            Flags::SHARES => self.record_locks(inode).await,
            Flags::EXCLUDES => {}
            _ => self.finish_closes(inode).await,
        }
    }

    /// The kernel reports a close only after it has returned.
    async fn learn_of_closes(&self) {
        self.kernel.drain().await;
        // Those closes may be waiting for the same check.
        OptionFuture::from(self.client.check_clock()).await;
    }

    async fn await_unlocks(&self, inode: InodeId) {
        self.wait_while(|| self.exits.is_freeing(inode)).await;
        self.client.await_unlocks(inode).await;
    }

    pub(super) async fn finish_closes(&self, inode: InodeId) {
        self.learn_of_closes().await;
        select(pin!(self.await_unlocks(inode)), pin!(self.client.sleep(COMMITS_WAIT_MAX))).await;
    }

    async fn finish_unlocks_or_say_so(self: &Arc<Self>, inode: InodeId) {
        let this = self.clone();
        let unlocked = Box::pin(async move {
            this.learn_of_closes().await;
            this.await_unlocks(inode).await;
        });
        if let Either::Right((_, unlocked)) = select(unlocked, pin!(self.client.sleep(HELD_UP))).await {
            let flag = self.client.refer(inode, Flags::UNLOCKS);
            self.client.spawn(async move {
                unlocked.await;
                drop(flag);
            });
        }
    }

    /// The machine that asks may have found the fifth server a moment before this one.
    async fn record_locks(&self, inode: InodeId) {
        self.learn_of_closes().await;
        let (client, until) = (self.client.clone(), self.client.now() + COMMITS_WAIT_MAX);
        if client.has_unrecorded_locks(inode) {
            self.client.spawn(async move { _ = client.record_file_locks(inode).await });
            self.wait_while(|| self.client.has_unrecorded_locks(inode) && self.client.now() < until).await;
        }
    }
}
