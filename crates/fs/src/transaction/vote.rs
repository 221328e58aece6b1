//! Deciding a rename between two directories in one round trip.
//!
//! Neither directory waits to hear of the other's intent. Both get theirs at once, and each intent is a **vote**: the
//! transaction has committed as soon as both are in their logs. Votes are laid in no fixed order, so one that meets
//! another's intent is refused instead of waiting. The transaction then starts again, a step at a time.
//!
//! A directory must remember its vote until every intent is resolved. So that no message is needed to say when that is,
//! the directory keeps the transaction's record in a **vote slot**: an item that the client numbers, and later uses
//! again.

use futures::future::join_all;
use parking_lot::Mutex;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashSet;

use super::{Attempt, Transaction};
use crate::inode::{Edit, TxRecord};
use crate::{Client, Conflict, Error, Locking, Result};

/// A directory, and the number of one of this client's vote slots there.
type VoteSlot = (InodeId, u32);

/// The vote slots whose records may still be asked for.
#[derive(Default)]
pub(super) struct VoteSlots(Mutex<HashSet<VoteSlot>>);

/// The two directories that vote on a transaction, each with a vote slot.
#[derive(Clone, Copy)]
pub(super) struct Voters([VoteSlot; 2]);

impl Voters {
    /// Takes a vote slot in each directory, if two can vote on this transaction.
    pub(super) fn find(client: &Client, transaction: &Transaction) -> Option<Self> {
        let only_names = |edits: &[Edit]| {
            edits
                .iter()
                .all(|it| matches!(it, Edit::Name { .. } | Edit::HeedReservations(_) | Edit::OwnerRequired))
        };
        let directories = transaction.parts().filter(|(_, edits)| only_names(edits)).map(|(dir, _)| dir);
        let directories: [InodeId; 2] = Vec::from_iter(directories).try_into().ok()?;
        // One vote would hide its name for as long as the other waited for servers.
        let may_vote =
            client.locking() != Locking::PerOp && directories.iter().all(|dir| client.is_writable(dir.set()));
        let vote_slots = &mut *client.coordinator().vote_slots.0.lock();
        let take_slot = |dir| {
            let number = (0..u32::MAX).take_while(|number| !vote_slots.insert((dir, *number))).count();
            (dir, number as u32)
        };
        may_vote.then(|| Self(directories.map(take_slot)))
    }

    pub(super) fn directories(self) -> Vec<InodeId> {
        self.0.iter().map(|(dir, _)| *dir).collect()
    }

    /// Lays both votes, and adds the directories that may have them to `laid`.
    pub(super) async fn vote(
        self,
        client: &Client,
        transaction: &Transaction,
        attempt: &Attempt,
        laid: &mut Vec<InodeId>,
    ) -> Result<()> {
        client.count(|stats| stats.votes += 1);
        let vote = async |(dir, slot): VoteSlot| {
            let others = transaction.parts().map(|(inode, _)| inode).filter(|inode| *inode != dir).collect();
            let mut edits = transaction.edits_of(dir);
            edits.push(Edit::Vote { slot, record: TxRecord { tx: attempt.tx, others } });
            (dir, client.apply_once(dir, attempt.intend(client, edits)).await)
        };
        let mut verdict = Ok(());
        for (dir, result) in join_all(self.0.map(vote)).await {
            client.coordinator().note_answer(dir, &result);
            laid.extend((weight(&result) < Weight::Obstacle).then_some(dir));
            verdict = std::cmp::max_by_key(verdict, result, weight);
        }
        verdict
    }

    /// Call this only once nobody can need the records in the vote slots.
    pub(super) fn free_slots(self, client: &Client) {
        let vote_slots = &mut *client.coordinator().vote_slots.0.lock();
        self.0.iter().for_each(|slot| _ = vote_slots.remove(slot));
    }
}

/// Of the answers to two votes, the heavier is the transaction's.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Weight {
    Laid,
    InDoubt,
    /// From here on the vote is surely not laid, and never will be. But another attempt might do better.
    Obstacle,
    Refusal,
}

fn weight(result: &Result<()>) -> Weight {
    match result {
        Ok(()) => Weight::Laid,
        Err(error) if error.is_unknown() => Weight::InDoubt,
        Err(Error::Conflict(Conflict::Blocked(_) | Conflict::BelowAbortWatermark(_))) => Weight::Obstacle,
        Err(_) => Weight::Refusal,
    }
}
