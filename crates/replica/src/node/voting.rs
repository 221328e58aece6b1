//! [`Peering`](crate::peering::Peering) decides whether the server votes. The consequences for clients follow here.

use sixfold_protocol::admission::{Marks, Testimony};
use sixfold_protocol::generation::{Generation, Greeting, Lineage};
use sixfold_protocol::ledger::LedgerPage;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{Hello, Reply};
use sixfold_protocol::query::Answer;
use sixfold_protocol::{InodeId, Instant, ServerId};
use sixfold_store::WalRecord;

use super::ServerState;
use crate::Result;
use crate::peering::believable;

impl ServerState {
    pub(super) fn set_cut_off(&mut self, is_cut_off: bool) {
        self.peering.set_cut_off(is_cut_off);
        self.sessions.set_vetted(self.peering.knows_revocations());
        self.review_voting();
    }

    pub(super) fn handle_greet(&mut self, link: LinkId, greeting: &Greeting) -> Answer {
        let Some(peer) = self.peer_on(link) else {
            return Answer::Unable;
        };
        self.handle_greeting(peer, greeting);
        Answer::Greeting(Box::new(self.greeting_for_peers()))
    }

    pub(super) fn greeting_for_peers(&mut self) -> Greeting {
        Greeting { evicted: self.evictions.all(), ..self.peering.greeting(&self.store, &*self.signer) }
    }

    pub(super) fn handle_greeting(&mut self, peer: ServerId, greeting: &Greeting) {
        for client in self.evictions.hear(peer, &greeting.evicted) {
            self.handle_evict(client);
        }
        let greeting = &self.peering.without_slander(peer, greeting, &*self.signer);
        let is_found_old = self.peering.handle_greeting(peer, greeting);
        if is_found_old && self.peering.votes() {
            self.void_grants();
        }
        self.review_voting();
        self.announce_lineage();
    }

    /// A server's own clients only pass on how far each store has come, and need no news.
    pub(super) fn announce_lineage(&mut self) {
        if self.shard.backlog.finished_pass() > 0 {
            self.peering.note_compared();
        }
        let lineage = self.peering.lineage(&self.store);
        if lineage != self.lineage {
            self.lineage = lineage;
            self.file_old_stints();
            for link in self.sessions.open_links() {
                if self.sessions.host(link).is_none() {
                    self.send_lineage(link, None);
                }
            }
        }
    }

    fn file_old_stints(&mut self) {
        let stints = self.store.ledger().annals().unfiled(self.peering.chronicle());
        if !stints.is_empty()
            && self.peering.loss().is_none()
            && self.store.has_room()
            && let Err(error) = self.add_to_ledger(LedgerPage { stints, ..LedgerPage::default() })
        {
            self.failure = Some(error);
        }
    }

    pub(super) fn send_lineage(&mut self, link: LinkId, told_max: Option<u64>) {
        let mut lineage = Lineage { told_max, ..self.lineage.clone() };
        // A client calls all six servers before its first write, so it expects no receipt in a first session.
        let may_expect = |hello: &&Hello| hello.serial > 1 && hello.host.is_none();
        if let (Some(receipts), Some(hello)) =
            (&mut lineage.receipts, self.sessions.hello(link).filter(may_expect))
        {
            let ledger = self.store.ledger();
            let borrowed = ledger.lacked(&hello.borrowed);
            match ledger.receipts_of(hello.client).and_then(|own| Ok((own, borrowed?))) {
                Ok(found) => (*receipts, lineage.lacked_borrowed) = found,
                Err(error) => (self.failure, lineage.receipts) = (Some(error), None),
            }
        }
        self.outbox.reply(link, Reply::Lineage(Box::new(lineage)));
    }

    /// Takes what a server of another set says of its own store, and of this one.
    pub(super) fn handle_testimony(
        &mut self,
        from: ServerId,
        said: &Testimony,
        asked_at: Instant,
    ) -> Result<()> {
        self.peering.handle_testimony(from, said, asked_at, &self.store)?;
        let timeline = self.peering.timeline_of(from.set());
        if timeline > self.store.ledger().marks(from.set()).timeline {
            let marks = [(from.set(), Marks { timeline, ..Marks::default() })].into();
            self.add_to_ledger(LedgerPage { marks, ..LedgerPage::default() })?;
        }
        let before = self.store.ledger().marks(from.set());
        if said.timeline == before.timeline && said.is_intact && said.admission.is_decided() {
            self.store.ledger_mut().take_word(from, said.word);
            // Otherwise the WAL would bring the hearsay about the old disk back.
            if said.word.rebuilds > before.rebuilds(from.slot()) && self.store.has_room() {
                let marks = [(from.set(), self.store.ledger().marks(from.set()))].into();
                self.add_to_ledger(LedgerPage { marks, ..LedgerPage::default() })?;
            }
        }
        Ok(())
    }

    pub(super) fn add_to_ledger(&mut self, mut page: LedgerPage) -> Result<()> {
        for (set, marks) in &mut page.marks {
            marks.timeline = believable(marks.timeline, self.store.ledger().marks(*set).timeline);
        }
        self.store.log(InodeId::counter(self.peering.id().set()), WalRecord::Note(page))
    }

    pub(crate) fn compare_with(&mut self, earlier: Generation) {
        self.peering.compare_with(earlier);
    }

    pub(super) fn review_voting(&mut self) {
        self.review_participation();
        self.peering.review_dispute();
        self.peering.review_accusations(&self.store);
        self.peering.note_arrears(self.audit.stops_mounts());
        self.peering.review_admission(self.now);
        let admission = self.peering.admission_for_mounts();
        if admission == std::mem::replace(&mut self.admission, admission) {
            return;
        }
        tracing::info!(?admission, "what this server lets mounts do has changed");
        self.sessions.set_serves_mounts(admission.serves_mounts());
        if !admission.serves_mounts() {
            self.void_grants();
        }
        for link in self.sessions.open_links() {
            self.outbox.reply(link, Reply::Admission(admission));
        }
    }

    fn review_participation(&mut self) {
        let (voted, before) = (self.peering.votes(), self.peering.participation());
        // Other sets keep a voter's position. If its store had no record of that run, it would look restored.
        self.peering.review(self.sessions.has_outlasted_old_leases(self.now) && self.lineage.is_stored);
        let participation = self.peering.participation();
        if participation == before {
            return;
        }
        tracing::info!(?participation, "this server's part in its set has changed");
        if voted {
            self.void_grants();
        }
        for link in self.sessions.open_links() {
            self.outbox.reply(link, Reply::Participation(participation));
        }
        self.shard.locks.touch_all();
    }

    /// A client trusts what a grant showed for as long as its session lasts, so only closing the session takes it back.
    pub(super) fn void_grants(&mut self) {
        for link in self.sessions.open_links() {
            if self.shard.locks.count_for(link) > 0 {
                self.close(link);
            }
        }
    }
}
