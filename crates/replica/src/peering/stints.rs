//! This server's part in its set's [`Chronicle`]. Only clients read that, so nothing here bears on who votes.

use std::sync::Arc;

use sixfold_protocol::chronicle::{Chronicle, Stint};
use sixfold_protocol::generation::{Greeting, Lineage, Loss};
use sixfold_protocol::{Instant, SET_SIZE, ServerId};
use sixfold_store::Store;

use super::{Peering, WITNESSES_MIN};

impl Peering {
    /// Notes the number of this run's first WAL batch.
    pub(crate) fn begin_at(self, batches_at_start: u64) -> Self {
        Self { batches_at_start, ..self }
    }

    pub(crate) fn is_compared(&self) -> bool {
        self.is_compared
    }

    /// Notes that the store has been compared with its peers in this run.
    pub(crate) fn note_compared(&mut self) {
        self.is_compared = true;
        self.update_stint();
    }

    /// Whether the store is intact, and a power cut could still make the chronicle forget that it has caught up. An operator who
    /// was told that it has might replace the next disk, and clients would take the two losses for ones that came together.
    pub(crate) fn awaits_record_of_pass(&self, store: &Store) -> bool {
        let stored = store.superblock().chronicle.stints[self.id.slot()].last();
        let is_stored =
            |stint: Stint| stored.is_some_and(|it| it.key() == stint.key() && it.caught_up.is_some());
        self.loss().is_none() && !self.stint.is_none_or(is_stored)
    }

    pub(crate) fn lineage(&self, store: &Store) -> Lineage {
        Lineage {
            boot: self.boot,
            chronicle: self.stint.map(|_| self.superblock.chronicle.clone()),
            is_stored: store.superblock().chronicle.last_run(self.id.slot()) == Some(self.boot),
            told_max: None,
            lacked_borrowed: Vec::new(),
            receipts: (self.is_vouched_for && self.loss().is_none()).then(Vec::new),
        }
    }

    pub(crate) fn chronicle(&self) -> &Chronicle {
        &self.superblock.chronicle
    }

    /// A page of a slot's stints. A store that has lost data may have those of a past that the set has left.
    pub(crate) fn stints(&self, store: &Store, slot: u16, back_from: u32) -> Vec<Stint> {
        match self.loss() {
            None => store.ledger().annals().page(self.chronicle(), slot, back_from),
            Some(_) => Vec::new(),
        }
    }

    /// A server's word on its own stints counts. Another's counts only while it cannot speak for itself. News is passed on
    /// at once, so that two servers which cannot reach each other still hear of each other's stints.
    pub(super) fn add_to_chronicle(&mut self, peer: ServerId, greeting: &Greeting) {
        let told = &*greeting.superblock.chronicle;
        for slot in 0..SET_SIZE {
            let known = &*self.superblock.chronicle;
            let is_present = |it: &Chronicle| it.last_run(slot) == Some(greeting.boot);
            let is_news = match told.is_ahead_of(known, slot) {
                is_ahead if slot == peer.slot() && is_present(told) => is_ahead || !is_present(known),
                is_ahead if slot == self.id.slot() => is_ahead && self.stint.is_none(),
                is_ahead => is_ahead && !self.peers[slot].is_reachable,
            };
            if is_news {
                Arc::make_mut(&mut self.superblock.chronicle).stints[slot].clone_from(&told.stints[slot]);
                self.greet_all();
            }
            if is_news || slot == peer.slot() && told.stints[slot] == self.superblock.chronicle.stints[slot] {
                self.superblock.stint_signatures[slot]
                    .clone_from(&greeting.superblock.stint_signatures[slot]);
            }
        }
    }

    /// A store that has served before its loss was known must not look as if the set had allowed for that all along.
    pub(super) fn end_stint_for(&mut self, loss: Loss) {
        let is_over =
            |stint: &Stint| self.is_vouched_for || stint.caught_up.is_some() || loss == Loss::Rejected;
        if self.stint.as_ref().is_some_and(is_over) {
            self.stint = Some(self.next_stint());
        }
    }

    /// Of any three peers, one has heard of each earlier stint in which this slot has voted.
    pub(super) fn update_stint(&mut self) {
        if self.peers.iter().filter(|peer| peer.greeting.is_some()).count() < WITNESSES_MIN {
            return;
        }
        let (slot, chronicle) = (self.id.slot(), &self.superblock.chronicle);
        let mut stint = self.stint.unwrap_or_else(|| self.next_stint());
        (stint.loss, stint.has_voted) = (stint.loss.or(self.loss()), stint.has_voted || self.votes);
        if stint.caught_up.is_none() && self.loss().is_none() && (stint.loss.is_some() || self.is_compared) {
            (stint.caught_up, self.written_at) = (Some(chronicle.latest()), Instant(0));
        }
        self.stint = Some(stint);
        if chronicle.stints[slot].last() != Some(&stint) {
            Arc::make_mut(&mut self.superblock.chronicle).note(slot, stint);
            self.superblock.stint_signatures[slot] = None;
            self.greet_all();
        }
    }

    fn next_stint(&self) -> Stint {
        let stints = &self.superblock.chronicle.stints[self.id.slot()];
        Stint {
            number: stints.last().map_or(0, |last| last.number).saturating_add(1),
            boot: self.boot,
            resumed_at: self.resumed_at(stints).unwrap_or(self.batches_at_start),
            started_at: self.batches_at_start,
            loss: None,
            has_voted: false,
            caught_up: None,
        }
    }

    /// Each start skips a few batches, which must not hide a loss. So starts that came to nothing do not count.
    fn resumed_at(&self, stints: &[Stint]) -> Option<u64> {
        let (last, earlier) = stints.split_last()?;
        let is_this_folder = self.stored_stint.is_some_and(|stored| stored.key() == last.key());
        let was_start = earlier.last().is_none_or(|before| before.boot != last.boot);
        match is_this_folder && was_start && last.is_provisional() {
            true => Some(last.resumed_at),
            false => self.superblock.history.end_of(last.boot),
        }
    }
}
