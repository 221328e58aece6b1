//! The write operations that one node has handed to homes, and has had no answer to.
//!
//! Only these may still start once the node has died.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use sixfold_fs::ops::{Op, Request};
use sixfold_protocol::message::{Forward, Forwarded};
use sixfold_protocol::{InodeId, OpId};

#[derive(Default)]
pub(crate) struct Forwards {
    unanswered: Vec<Unanswered>,
    /// The first copy of each write operation, for a later try that brings none because the home has kept it.
    ops: BTreeMap<OpId, Bytes>,
}

struct Unanswered {
    serial: u64,
    id: OpId,
    inode: InodeId,
    write_op: Op,
    sent: Duration,
    /// The true time at which its home's clock passes its deadline.
    deadline: Duration,
}

impl Forwards {
    pub(super) fn note_sent(
        &mut self,
        inode: InodeId,
        forward: &Forward,
        sent: Duration,
        deadline: Duration,
    ) {
        self.unanswered.retain(|earlier| earlier.deadline > sent);
        if let Forward { serial, id, op, seen: Some(_), .. } = forward
            && let op = self.ops.get(id).unwrap_or(op).clone()
            && let Ok(Request { op: write_op, .. }) = Request::decode(&op)
            && write_op.properties().is_write
        {
            self.ops.insert(*id, op);
            self.unanswered.push(Unanswered { serial: *serial, id: *id, inode, write_op, sent, deadline });
        }
    }

    /// Any answer ends that try. Once the write operation has run, its cached reply must stop the other tries too.
    pub(super) fn note_answer(&mut self, serial: u64, answer: &Forwarded) {
        let answered =
            self.unanswered.iter().rfind(|forward| forward.serial == serial).map(|forward| forward.id);
        let has_run = matches!(answer, Forwarded::Done { .. });
        if let Some(id) = answered.filter(|_| has_run) {
            self.ops.remove(&id);
        }
        self.unanswered
            .retain(|forward| !(Some(forward.id) == answered && (has_run || forward.serial == serial)));
    }

    /// Until when any of the `chosen` write operations that were sent after `since` may start.
    pub(crate) fn last_start(
        &self,
        since: Duration,
        chosen: impl Fn(InodeId, &Op) -> bool,
    ) -> Option<Duration> {
        let forwards = self
            .unanswered
            .iter()
            .filter(|forward| forward.sent >= since && chosen(forward.inode, &forward.write_op));
        forwards.map(|forward| forward.deadline).max()
    }
}

#[cfg(test)]
mod tests {
    use sixfold_fs::ops::Seize;
    use sixfold_protocol::{ClientId, Instant};

    use super::*;

    /// Until when a write operation may start that was tried at seconds 1 and 2, after this answer to one try.
    fn last_start(serial: u64, answer: Forwarded) -> Option<u64> {
        let (mut forwards, id) = (Forwards::default(), OpId { client: ClientId(1), counter: 1 });
        for serial in [1, 2] {
            let (op, confirmed, start_by) =
                (Request::new(Seize { recover: false }, Default::default()).encode(), 0, Instant(0));
            let forward = Forward {
                serial,
                id,
                op,
                in_doubt: false,
                confirmed,
                seen: Some(0),
                start_by,
                lease_from: None,
                reaches_five: true,
                is_clean: false,
                park_for: Default::default(),
                due_at: Default::default(),
                receipt: None,
            };
            let [sent, deadline] = [serial, serial + 2].map(Duration::from_secs);
            forwards.note_sent(InodeId::ROOT, &forward, sent, deadline);
        }
        forwards.note_answer(serial, &answer);
        forwards.last_start(Duration::ZERO, |_, _| true).map(|time| time.as_secs())
    }

    #[test]
    fn a_forwarded_request_that_has_been_answered_excuses_nothing() {
        assert_eq!(last_start(1, Forwarded::Declined { in_doubt: true }), Some(4));
        assert_eq!(last_start(2, Forwarded::Declined { in_doubt: true }), Some(3));
        assert_eq!(
            last_start(2, Forwarded::Done { result: Default::default(), take_lock: false, seen: None }),
            None
        );
    }
}
