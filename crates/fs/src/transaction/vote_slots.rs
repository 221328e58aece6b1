//! The numbers of the places in which deciders keep a client's records (rule 5).
//!
//! A revert of another set can bring back an intent that was resolved there. So a record that names such an inode stays until
//! its own set has a debt that the revert would leave unpaid. The client's next transaction between the two sets leaves one.

use std::collections::BTreeSet;

use sixfold_protocol::{InodeId, OpId, SetId, is_planted};

use super::abandoned::resolve_after_outage;
use super::receipts::Spell;
use crate::Client;
use crate::inode::Intent;

#[derive(Default)]
pub(super) struct VoteSlots {
    first: u32,
    count: u32,
    /// Those whose records can no longer be asked for.
    free: BTreeSet<u32>,
    /// Those whose records could be asked for only after a revert.
    held: Vec<Held>,
    /// How many the client had counted when it began with these slots.
    possible_reverts: u64,
}

/// What a transaction that may have committed has left on other sets than its decider's.
pub(super) struct FarRecord {
    intent: Intent,
    voters: BTreeSet<InodeId>,
    /// It began before their intents were resolved.
    spell: Spell,
}

struct Held {
    record: FarRecord,
    /// An id from after the resolves.
    since: OpId,
    /// The sets that have yet to owe a later receipt.
    awaited: BTreeSet<SetId>,
}

impl VoteSlots {
    /// After a revert, any slot may have a record that the client has forgotten. So it goes on
    /// with others, far from those.
    pub(super) fn take(&mut self, client: &Client) -> u32 {
        let possible_reverts = client.count_possible_reverts();
        if possible_reverts != self.possible_reverts {
            *self = Self { first: client.draw() as u32, possible_reverts, ..Self::default() };
        }
        self.free.pop_first().unwrap_or_else(|| {
            self.count += 1;
            self.first.wrapping_add(self.count - 1)
        })
    }

    pub(super) fn free(&mut self, slot: u32) {
        if slot.wrapping_sub(self.first) < self.count {
            self.free.insert(slot);
        }
    }
}

impl FarRecord {
    /// Comes before any of the `voters` is resolved.
    pub(super) fn new(client: &Client, intent: Intent, voters: BTreeSet<InodeId>) -> Self {
        Self { intent, spell: Spell::begin(client, &voters), voters }
    }

    /// Gives the slot back, now that all intents are resolved.
    pub(super) fn release(self, client: &Client) {
        let (since, awaited) = (client.new_id(), BTreeSet::from_iter(self.spell.sets()));
        let slots = &mut *client.coordinator().vote_slots.lock();
        if awaited.is_empty() || is_planted!("replace-a-far-record-without-a-debt") {
            return slots.free(self.intent.slot);
        }
        slots.held.push(Held { record: self, since, awaited });
    }

    async fn resolve_again(self, client: Client) {
        let this = Self::new(&client, self.intent, self.voters);
        if resolve_after_outage(&client, &this.intent, &this.voters).await {
            this.release(&client);
        }
    }
}

/// Notes that a decider's set has stored debts of the `debtors`, which they gave after `tx` began.
pub(super) fn note_debts(client: &Client, decider: SetId, tx: OpId, debtors: &[SetId]) {
    let is_covered = |held: &mut Held| {
        if held.since.counter < tx.counter && held.record.intent.deciders[0].inode.set() == decider {
            held.awaited.retain(|set| !debtors.contains(set));
        }
        held.awaited.is_empty()
    };
    let slots = &client.coordinator().vote_slots;
    let covered = Vec::from_iter(slots.lock().held.extract_if(.., is_covered));
    for Held { record, .. } in covered {
        match record.spell.is_unbroken(client) {
            true => slots.lock().free(record.intent.slot),
            false => client.spawn(record.resolve_again(client.clone())),
        }
    }
}
