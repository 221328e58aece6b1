//! Copying the peers' receipts and marks. A repair brings an inode's contents, but not what its entries said.

use futures::future::join_all;
use sixfold_protocol::ServerId;
use sixfold_protocol::query::{Answer, Query};

use super::{Healer, Result, RetryReason};

impl Healer {
    /// Returns those of the `peers` whose whole ledgers this store now has.
    pub(super) async fn copy_ledgers(&self, peers: Vec<ServerId>) -> Vec<ServerId> {
        let copies = peers.into_iter().map(async |peer| self.copy_ledger(peer).await.ok().map(|()| peer));
        join_all(copies).await.into_iter().flatten().collect()
    }

    async fn copy_ledger(&self, peer: ServerId) -> Result<()> {
        let mut next = Some(Default::default());
        while let Some(from) = next {
            let Some((_, Answer::Ledger(theirs))) = self.ask(peer, Query::Ledger(from)).await else {
                return Err(RetryReason::TooFewSources);
            };
            next = theirs.next().filter(|next| *next > from);
            let read = self.local().store().ledger().page(from);
            if let Some(news) = theirs.without(&self.load(read).await?) {
                self.check_room()?;
                self.with_local(|local| local.add_to_ledger(news))?;
            }
        }
        Ok(())
    }
}
