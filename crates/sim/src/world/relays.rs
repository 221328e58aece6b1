//! The updates that one node has handed to combiners, and has had no answer to.
//!
//! Only these may still start once the node has died.

use std::time::Duration;

use sixfold_proto::message::{Relay, Relayed};
use sixfold_proto::op::{Op, Update};
use sixfold_proto::{InodeId, OpId};

#[derive(Default)]
pub(crate) struct Relays(Vec<Unanswered>);

struct Unanswered {
    serial: u64,
    id: OpId,
    inode: InodeId,
    update: Update,
    sent: Duration,
    /// The true time at which its combiner's clock passes its deadline.
    deadline: Duration,
}

impl Relays {
    pub(super) fn note_sent(&mut self, inode: InodeId, relay: &Relay, sent: Duration, deadline: Duration) {
        self.0.retain(|earlier| earlier.deadline > sent);
        if let Relay { serial, id, op: Op::Update(update, _), seen: Some(_), .. } = relay {
            self.0.push(Unanswered {
                serial: *serial,
                id: *id,
                inode,
                update: update.clone(),
                sent,
                deadline,
            });
        }
    }

    /// Any answer ends that try. Once the update has run, its receipt must stop the other tries too.
    pub(super) fn note_answer(&mut self, serial: u64, answer: &Relayed) {
        let answered = self.0.iter().rfind(|relay| relay.serial == serial).map(|relay| relay.id);
        let has_run = matches!(answer, Relayed::Done { .. });
        self.0.retain(|relay| !(Some(relay.id) == answered && (has_run || relay.serial == serial)));
    }

    /// Until when any of the `chosen` updates that were sent after `since` may start.
    pub(crate) fn last_start(
        &self,
        since: Duration,
        chosen: impl Fn(InodeId, &Update) -> bool,
    ) -> Option<Duration> {
        let relays = self.0.iter().filter(|relay| relay.sent >= since && chosen(relay.inode, &relay.update));
        relays.map(|relay| relay.deadline).max()
    }
}

#[cfg(test)]
mod tests {
    use sixfold_proto::op::Outcome;
    use sixfold_proto::{ClientId, Instant};

    use super::*;

    /// Until when an update may start that was tried at seconds 1 and 2, after this answer to one try.
    fn last_start(serial: u64, answer: Relayed) -> Option<u64> {
        let (mut relays, id) = (Relays::default(), OpId { client: ClientId(1), counter: 1 });
        for serial in [1, 2] {
            let (op, confirmed, start_by) = (Op::Update(Update::Hold, Vec::new()), 0, Instant(0));
            let relay = Relay {
                serial,
                id,
                op,
                identity: Default::default(),
                in_doubt: false,
                confirmed,
                seen: Some(0),
                start_by,
            };
            let [sent, deadline] = [serial, serial + 2].map(Duration::from_secs);
            relays.note_sent(InodeId::ROOT, &relay, sent, deadline);
        }
        relays.note_answer(serial, &answer);
        relays.last_start(Duration::ZERO, |_, _| true).map(|time| time.as_secs())
    }

    #[test]
    fn a_relay_that_has_been_answered_excuses_nothing() {
        assert_eq!(last_start(1, Relayed::Declined), Some(4));
        assert_eq!(last_start(2, Relayed::Declined), Some(3));
        assert_eq!(
            last_start(2, Relayed::Done { result: Ok(Outcome::Done), quiet: false, seen: None }),
            None
        );
    }
}
