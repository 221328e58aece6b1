//! The votes that one node may have laid.
//!
//! A transaction that has two deciders needs both. So a vote that a dead node left with a home can make its
//! call happen late only if the other vote had left that node too, and had not been refused.

use std::collections::{BTreeMap, BTreeSet};

use sixfold_fs::InodeState;
use sixfold_fs::inode::Intent;
use sixfold_fs::ops::{Edit, Op, Output, Request};
use sixfold_fs::{Error, LogError};
use sixfold_log::StateMachine;
use sixfold_protocol::message::{Forwarded, InodeRequest};
use sixfold_protocol::{InodeId, OpId};

/// A transaction, and one of its two deciders.
type Voter = (OpId, InodeId);

#[derive(Default)]
pub(crate) struct Votes {
    sent: BTreeMap<Voter, Vote>,
    /// The vote in each unanswered forwarded request, by serial.
    forwarded: BTreeMap<u64, Voter>,
}

#[derive(Default)]
struct Vote {
    edits: Vec<Edit>,
    /// The tries that may have laid it: a forwarded request's serial, or `None` for a log entry of the node's own.
    tries: BTreeSet<Option<u64>>,
}

impl Votes {
    pub(super) fn note_sent(&mut self, dir: InodeId, request: &InodeRequest) {
        match request {
            InodeRequest::Append { entry, .. } => {
                let state = InodeState::decode(dir, &entry.change.metadata).unwrap_or_default();
                state.intents.iter().for_each(|intent| self.note_try(dir, intent, None));
            }
            InodeRequest::Forward(forward)
                if forward.seen.is_some()
                    && let Ok(Op::Vote(vote)) = Request::decode(&forward.op).map(|it| it.op) =>
            {
                self.note_try(dir, &vote.intent, Some(forward.serial));
            }
            _ => {}
        }
    }

    fn note_try(&mut self, dir: InodeId, intent: &Intent, serial: Option<u64>) {
        if intent.deciders.len() == 2 {
            let vote = self.sent.entry((intent.tx, dir)).or_default();
            vote.edits.clone_from(&intent.edits);
            vote.tries.insert(serial);
            self.forwarded.extend(serial.map(|serial| (serial, (intent.tx, dir))));
        }
    }

    pub(super) fn note_answer(&mut self, serial: u64, answer: &Forwarded) {
        let Some(vote) = self.forwarded.remove(&serial).and_then(|voter| self.sent.get_mut(&voter)) else {
            return;
        };
        match answer {
            Forwarded::Done { result, .. } => match InodeState::decode_answer(result) {
                Ok(Ok(Output::Done(())) | Err(Error::Log(LogError::Unknown { .. }))) => {}
                _ => vote.tries.clear(),
            },
            Forwarded::Late { in_doubt: false, .. }
            | Forwarded::Declined { in_doubt: false }
            | Forwarded::Kept
            | Forwarded::BelowLowWaterMark(_) => _ = vote.tries.remove(&Some(serial)),
            Forwarded::Late { in_doubt: true, .. }
            | Forwarded::Declined { in_doubt: true }
            | Forwarded::Leased(_) => {}
        }
    }

    /// What a decider's vote would do, if it may have been laid or may yet be.
    pub(crate) fn edits(&self, tx: OpId, dir: InodeId) -> &[Edit] {
        self.sent.get(&(tx, dir)).filter(|vote| !vote.tries.is_empty()).map_or(&[], |vote| &vote.edits)
    }
}

#[cfg(test)]
mod tests {
    use sixfold_fs::inode::{Decider, Role};
    use sixfold_fs::ops::Unlink;
    use sixfold_protocol::{ClientId, WallTime};

    use super::*;

    /// Whether a vote counts after so many tries, and this answer to the first.
    fn counts(tries: u64, answer: Forwarded) -> bool {
        let (mut votes, tx) = (Votes::default(), OpId { client: ClientId(1), counter: 1 });
        let deciders = vec![Decider { inode: InodeId::ROOT, role: Role::Victim, seen: 0 }; 2];
        let intent = Intent {
            tx,
            slot: 0,
            rank: 0,
            deciders,
            edits: vec![Unlink::default().into()],
            time: WallTime(0),
            mtime: None,
            patience_ms: 0,
            laid_at: None,
            host: None,
        };
        (0..tries).for_each(|serial| votes.note_try(InodeId::ROOT, &intent, Some(serial)));
        votes.note_answer(0, &answer);
        !votes.edits(tx, InodeId::ROOT).is_empty()
    }

    #[test]
    fn a_vote_that_was_never_sent_never_started_or_was_refused_does_not_count() {
        let done = |answer| Forwarded::Done {
            result: InodeState::encode_answer(&answer),
            take_lock: false,
            seen: None,
        };
        assert!(counts(1, done(Ok(Output::Done(())))) && counts(1, Forwarded::Declined { in_doubt: true }));
        assert!(!counts(0, Forwarded::Declined { in_doubt: true }));
        assert!(!counts(2, done(Err(Error::Conflict(sixfold_fs::Conflict::Outdated)))));
        assert!(!counts(1, Forwarded::Late { in_doubt: false, has_moved: false }));
        assert!(counts(2, Forwarded::Late { in_doubt: false, has_moved: false }));
    }
}
