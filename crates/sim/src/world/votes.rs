//! The votes that one node may have laid.
//!
//! A rename between two directories needs both. So a vote that a dead node left with a combiner can make its
//! rename happen late only if the other vote had left that node too, and had not been refused.

use std::collections::{BTreeMap, BTreeSet};

use sixfold_proto::head::{Edit, Intent};
use sixfold_proto::message::{InodeRequest, Relay, Relayed};
use sixfold_proto::op::{Op, Outcome, Update};
use sixfold_proto::{Error, InodeId, OpId};

/// A transaction, and one of its two directories.
type Voter = (OpId, InodeId);

#[derive(Default)]
pub(crate) struct Votes {
    sent: BTreeMap<Voter, Vote>,
    /// The vote in each unanswered relay, by serial.
    relayed: BTreeMap<u64, Voter>,
}

#[derive(Default)]
struct Vote {
    edits: Vec<Edit>,
    /// The tries that may have laid it: a relay's serial, or `None` for a record of the node's own.
    tries: BTreeSet<Option<u64>>,
}

impl Votes {
    pub(super) fn note_sent(&mut self, dir: InodeId, request: &InodeRequest) {
        match request {
            InodeRequest::Append { record, .. } => {
                record.change.head.intents.iter().for_each(|intent| self.note_try(dir, intent, None));
            }
            InodeRequest::Relay(relay)
                if let Relay { serial, op: Op::Update(Update::Intend(intent), _), seen: Some(_), .. } =
                    &**relay =>
            {
                self.note_try(dir, intent, Some(*serial));
            }
            _ => {}
        }
    }

    fn note_try(&mut self, dir: InodeId, intent: &Intent, serial: Option<u64>) {
        if intent.is_vote() {
            let vote = self.sent.entry((intent.tx, dir)).or_default();
            vote.edits.clone_from(&intent.edits);
            vote.tries.insert(serial);
            self.relayed.extend(serial.map(|serial| (serial, (intent.tx, dir))));
        }
    }

    pub(super) fn note_answer(&mut self, serial: u64, answer: &Relayed) {
        let Some(vote) = self.relayed.remove(&serial).and_then(|voter| self.sent.get_mut(&voter)) else {
            return;
        };
        match answer {
            Relayed::Done { result: Ok(Outcome::Done) | Err(Error::Unknown { .. }), .. } => {}
            Relayed::Done { .. } => vote.tries.clear(),
            Relayed::Late { in_doubt: false } | Relayed::BelowFloor(_) => {
                _ = vote.tries.remove(&Some(serial))
            }
            Relayed::Late { in_doubt: true } | Relayed::Declined => {}
        }
    }

    /// What a directory's vote would do, if it may have been laid or may yet be.
    pub(crate) fn edits(&self, tx: OpId, dir: InodeId) -> &[Edit] {
        self.sent.get(&(tx, dir)).filter(|vote| !vote.tries.is_empty()).map_or(&[], |vote| &vote.edits)
    }
}

#[cfg(test)]
mod tests {
    use sixfold_proto::head::Commit;
    use sixfold_proto::{ClientId, WallTime};

    use super::*;

    /// Whether a vote counts after so many tries, and this answer to the first.
    fn counts(tries: u64, answer: Relayed) -> bool {
        let (mut votes, tx) = (Votes::default(), OpId { client: ClientId(1), counter: 1 });
        let edits = vec![Edit::Vote { peg: 0, commit: Commit { tx, others: Vec::new() } }];
        let intent = Intent { tx, deciders: Vec::new(), edits, time: WallTime(0) };
        (0..tries).for_each(|serial| votes.note_try(InodeId::ROOT, &intent, Some(serial)));
        votes.note_answer(0, &answer);
        !votes.edits(tx, InodeId::ROOT).is_empty()
    }

    #[test]
    fn a_vote_that_was_never_sent_never_started_or_was_refused_does_not_count() {
        let done = |outcome| Relayed::Done { result: Ok(outcome), quiet: false, seen: None };
        assert!(counts(1, done(Outcome::Done)) && counts(1, Relayed::Declined));
        assert!(!counts(0, Relayed::Declined));
        assert!(!counts(2, done(Outcome::Outdated)));
        assert!(!counts(1, Relayed::Late { in_doubt: false }));
        assert!(counts(2, Relayed::Late { in_doubt: false }));
    }
}
