//! Deciding a rename between two directories in one round trip.
//!
//! Neither directory waits to hear of the other's intent. Both get theirs at once, and each is a **vote**: the
//! transaction has committed as soon as both are committed. Votes are laid outside the one order, so one that
//! meets another's intent is refused instead of waiting. The transaction then starts again, a step at a time.
//!
//! A directory must remember its vote until every intent is resolved. So that no message is needed to say when
//! that is, it hangs the commit on a **peg**: an item that the client numbers, and later uses again.

use futures::future::join_all;
use rustc_hash::FxHashSet;
use sixfold_protocol::message::Mode;
use sixfold_protocol::metadata::{Commit, Edit};
use sixfold_protocol::op::{Op, Outcome, WriteOp};
use sixfold_protocol::{Error, InodeId, Result};

use super::transaction::{Begun, Transaction};
use crate::{Client, Locking};

/// A directory, and the number of one of this client's pegs there.
type Peg = (InodeId, u32);

/// The pegs whose commits may still be asked for.
pub(super) type Pegs = FxHashSet<Peg>;

/// The two directories that vote on a transaction, each with a peg.
#[derive(Clone, Copy)]
pub(super) struct Voters([Peg; 2]);

impl Voters {
    pub(super) fn directories(self) -> Vec<InodeId> {
        self.0.iter().map(|(dir, _)| *dir).collect()
    }
}

impl Client {
    /// Takes a peg in each directory, if two can vote on this transaction.
    pub(super) fn find_voters(&self, transaction: &Transaction) -> Option<Voters> {
        let only_names = |edits: &[Edit]| {
            edits.iter().all(|it| matches!(it, Edit::Name { .. } | Edit::HeedBids(_) | Edit::OwnerRequired))
        };
        let directories = transaction.parts().filter(|(_, edits)| only_names(edits)).map(|(dir, _)| dir);
        let directories: [InodeId; 2] = Vec::from_iter(directories).try_into().ok()?;
        let may_vote = {
            let shared = &self.engine().shared;
            // A vote would hide its name for as long as the other waited for servers.
            let is_writable = |dir: &InodeId| shared.sessions.has_quorum(dir.set(), Mode::Exclusive);
            shared.config.locking != Locking::PerOp && directories.iter().all(is_writable)
        };
        let pegs = &mut *self.local().pegs.lock();
        let take_peg = |dir| {
            let number = (0..u32::MAX).take_while(|number| !pegs.insert((dir, *number))).count();
            (dir, number as u32)
        };
        may_vote.then(|| Voters(directories.map(take_peg)))
    }

    /// Call this only once nobody can need the commits that hang there.
    pub(super) fn free_pegs(&self, voters: Voters) {
        let pegs = &mut *self.local().pegs.lock();
        voters.0.iter().for_each(|peg| _ = pegs.remove(peg));
    }

    /// Lays both votes, and adds the directories that may have them to `laid`.
    pub(super) async fn vote(
        &self,
        transaction: &Transaction,
        begun: &Begun,
        voters: Voters,
        laid: &mut Vec<InodeId>,
    ) -> Result<Outcome> {
        self.engine().shared.stats.votes += 1;
        let vote = async |(dir, peg): Peg| {
            let others = transaction.parts().map(|(inode, _)| inode).filter(|inode| *inode != dir).collect();
            let mut edits = transaction.edits_of(dir);
            edits.push(Edit::Vote { peg, commit: Commit { tx: begun.tx, others } });
            let intend = WriteOp::Intend(self.intent(begun, edits));
            (dir, self.call_once(dir, Op::Write(intend, Vec::new())).await)
        };
        let mut verdict = Ok(Outcome::Done);
        for (dir, result) in join_all(voters.0.map(vote)).await {
            self.note_abort_watermark(dir, &result);
            laid.extend((weight(&result) < Weight::Obstacle).then_some(dir));
            verdict = std::cmp::max_by_key(verdict, result, weight);
        }
        verdict
    }
}

/// Of two answers to votes, the heavier is the transaction's.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Weight {
    Laid,
    InDoubt,
    /// From here on the vote is surely not laid, and never will be. But another try might do better.
    Obstacle,
    Refusal,
}

fn weight(result: &Result<Outcome>) -> Weight {
    match result {
        Ok(Outcome::Done) => Weight::Laid,
        Err(Error::Unknown { .. }) => Weight::InDoubt,
        Ok(Outcome::Blocked(_) | Outcome::BelowAbortWatermark(_)) => Weight::Obstacle,
        _ => Weight::Refusal,
    }
}
