//! The tasks that compare this set's [debts](sixfold_protocol::audit) with its receipts.

use std::collections::BTreeSet;

use sixfold_protocol::audit::{Arrears, Bookmark, DebtsOf};
use sixfold_protocol::ledger::{LACKING_MAX, LedgerPage, PAGE_RECEIPTS_MAX, next_page};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{OpId, READ_QUORUM, ServerId};

use super::{Healer, Result, RetryReason};
use crate::audit::Moment;

impl Healer {
    /// Goes through the debts that a witness had when it answered a question.
    pub(super) async fn audit(self, witness: ServerId, question: Moment, latest: Bookmark) {
        let outcome = self.audit_up_to(witness, latest).await;
        self.local().end_audit(witness, question, outcome.ok().map(|lacked| (latest, lacked)));
    }

    async fn audit_up_to(&self, witness: ServerId, latest: Bookmark) -> Result<BTreeSet<OpId>> {
        let (set, since) = (self.id.set(), self.local().audit().bookmark(witness));
        let (mut next, mut lost) = ((since != Some(latest)).then(Default::default), BTreeSet::new());
        while let Some(from) = next {
            let Some(Answer::Debts(debts)) =
                self.peers.ask(witness, Query::Debts(DebtsOf { set, since, from })).await
            else {
                return Err(RetryReason::TooFewSources);
            };
            next = next_page(&debts, from);
            lost.append(&mut self.arrears_of_set(debts).await?.lacked);
        }
        Ok(lost)
    }

    /// What the set as a whole lacks of a page of debts. A store that has only missed a write lacks its receipt too.
    async fn arrears_of_set(&self, debts: Vec<OpId>) -> Result<Arrears> {
        if !self.local().peering().is_own_store_intact() {
            return Err(RetryReason::TooFewSources);
        }
        let read = self.local().store().ledger().arrears(self.id.set(), debts);
        let mut arrears = self.load(read).await?;
        if arrears.lacked.is_empty() {
            return Ok(arrears);
        }
        let answers =
            self.ask_each(&self.others(), Query::Arrears(Vec::from_iter(arrears.lacked.clone()))).await;
        let pick = |(_, answer)| if let Answer::Arrears(theirs) = answer { Some(theirs) } else { None };
        let peers = Vec::from_iter(answers.into_iter().filter_map(pick));
        if 1 + peers.len() < READ_QUORUM {
            return Err(RetryReason::TooFewSources);
        }
        let is_forgiven = |debt: &OpId| peers.iter().any(|peer| peer.forgiven.contains(debt));
        self.forgive(arrears.lacked.extract_if(.., is_forgiven).collect())?;
        arrears
            .lacked
            .retain(|debt| 1 + peers.iter().filter(|it| it.lacked.contains(debt)).count() > LACKING_MAX);
        Ok(Arrears { is_mending: peers.iter().any(|peer| peer.is_mending), ..arrears })
    }

    /// Whether the set has losses that no peer has made good, and no peer is at it.
    pub(super) async fn has_unmended_losses(&self) -> bool {
        let lost = Vec::from_iter(self.local().audit().lost.iter().copied().take(PAGE_RECEIPTS_MAX));
        let Ok(arrears) = self.arrears_of_set(lost.clone()).await else { return false };
        for debt in lost.iter().filter(|debt| !arrears.lacked.contains(debt)) {
            self.local().audit().lost.remove(debt);
        }
        !arrears.lacked.is_empty() && !arrears.is_mending
    }

    /// Notes that a mend which began after these debts were lost has finished.
    pub(super) fn forgive(&self, debts: Vec<OpId>) -> Result<()> {
        for page in debts.chunks(PAGE_RECEIPTS_MAX) {
            let debts = page.iter().map(|debt| (self.id.set(), *debt)).collect();
            self.with_local(|local| local.add_to_ledger(LedgerPage { debts, ..LedgerPage::default() }))?;
            page.iter().for_each(|debt| _ = self.local().audit().lost.remove(debt));
        }
        Ok(())
    }
}
