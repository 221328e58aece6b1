//! Copying the peers' ledgers. A repair brings an inode's contents, but not what its entries said.

use std::collections::BTreeSet;

use futures::future::join_all;
use sixfold_protocol::audit::DebtsOf;
use sixfold_protocol::ledger::{LedgerPage, is_covered, next_page};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{SET_SIZE, ServerId, SetId};

use super::{Healer, Result, RetryReason};

impl Healer {
    /// Returns those of the `peers` whose whole ledgers this store now has.
    pub(super) async fn copy_ledgers(&self, peers: Vec<ServerId>) -> Vec<ServerId> {
        let copies = peers.into_iter().map(async |peer| self.copy_ledger(peer).await.ok().map(|()| peer));
        join_all(copies).await.into_iter().flatten().collect()
    }

    async fn copy_ledger(&self, peer: ServerId) -> Result<()> {
        let (mut next, mut debtors) = (Some(Default::default()), BTreeSet::new());
        while let Some(from) = next {
            let Some((_, Answer::Ledger(theirs))) = self.ask(peer, Query::Ledger(from)).await else {
                return Err(RetryReason::TooFewSources);
            };
            next = next_page(&theirs.receipts, from);
            debtors.extend(theirs.marks.keys().flat_map(|set| [*set, self.id.set()]));
            let read = self.local().store().ledger().page(from);
            if let Some(news) = theirs.without(&self.load(read).await?) {
                self.keep(news)?;
            }
        }
        for set in debtors {
            self.copy_debts(peer, set).await?;
        }
        for slot in 0..SET_SIZE as u16 {
            self.copy_stints(peer, slot).await?;
        }
        Ok(())
    }

    async fn copy_debts(&self, peer: ServerId, set: SetId) -> Result<()> {
        let mut next = Some(Default::default());
        while let Some(from) = next {
            let Some((_, Answer::Debts(theirs))) =
                self.ask(peer, Query::Debts(DebtsOf { set, since: None, from })).await
            else {
                return Err(RetryReason::TooFewSources);
            };
            next = next_page(&theirs, from);
            let read = self.local().store().ledger().debts().page(set, None, from);
            let ours = self.load(read).await?;
            let debts = theirs.into_iter().filter(|debt| !is_covered(*debt, &ours)).map(|debt| (set, debt));
            self.keep(LedgerPage { debts: debts.collect(), ..LedgerPage::default() })?;
        }
        Ok(())
    }

    /// Goes back from the first gap in this store's stints, for as long as the peer has more.
    async fn copy_stints(&self, peer: ServerId, slot: u16) -> Result<()> {
        let mut earliest = {
            let local = self.local();
            let chronicle = local.peering().chronicle();
            let latest = chronicle.latest()[usize::from(slot)];
            local.store().ledger().annals().back_from(chronicle, slot, latest).last()
        };
        while let Some(known) = earliest.filter(|stint| stint.number > 1) {
            let Some((_, Answer::Stints(theirs))) =
                self.ask(peer, Query::Stints { slot, back_from: known.number }).await
            else {
                return Err(RetryReason::TooFewSources);
            };
            let earlier =
                theirs.split_first().filter(|it| it.0.key() == known.key()).map_or(&[][..], |it| it.1);
            earliest = earlier.last().copied();
            self.keep(LedgerPage {
                stints: earlier.iter().map(|it| (slot, *it)).collect(),
                ..LedgerPage::default()
            })?;
        }
        Ok(())
    }

    fn keep(&self, news: LedgerPage) -> Result<()> {
        if news == LedgerPage::default() {
            return Ok(());
        }
        self.check_room()?;
        self.with_local(|local| local.add_to_ledger(news))
    }
}
