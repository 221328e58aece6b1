//! The one commit path: a draft becomes a record, and its calls are answered when five servers have it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sixfold_proto::head::Attrs;
use sixfold_proto::item::Key;
use sixfold_proto::message::{InodeReply, InodeRequest};
use sixfold_proto::op::{Op, Update};
use sixfold_proto::record::{Draft, Record, Spare};
use sixfold_proto::runs::Cells;
use sixfold_proto::{GrantId, InodeId, Instant, SET_SIZE, Stamp, WRITE_QUORUM, code};

use super::{Context, Inode, Members, Results};
use crate::Timeout;
use crate::apply;
use crate::call::Call;

/// Records on their way at once. Calls that arrive meanwhile share the next one.
const IN_FLIGHT_MAX: usize = 4;
/// A record of more stripes than this in one run is too large to send twice, and carries no spare.
const SPARE_RUN_MAX: u64 = 15;
/// How long servers that answer pings may take to sync before the lock is taken afresh.
pub(super) const STALL_MAX: Timeout = Timeout::new(3000, 4);
/// Receipts are pruned once in this many records.
const PRUNE_EVERY: u64 = 8192;
/// The receipts of so many clients are never pruned, however many records others write. It is more than a
/// large farm has mounts, so that a client that was cut off finds its receipt.
const RECEIPTS_KEPT: usize = 1024;

/// How long after a record was sent a stat may still be answered from before it.
const OVERTAKE_MAX: Duration = Duration::from_millis(100);

/// New values of items, and `None` for those that go.
type Items = BTreeMap<Key, Option<Bytes>>;

/// The records that have been sent and are not yet saved. They may outlive their tenure.
#[derive(Default)]
pub(super) struct Pipeline {
    flights: VecDeque<Flight>,
    saved: Stamp,
    /// The servers are owed the news of `saved`.
    untold: bool,
    /// What a stat shows of the last record that we saw saved, if no intent is in its way.
    saved_stat: Option<(Stamp, Attrs)>,
}

struct Flight {
    stamp: Stamp,
    prev: Stamp,
    sent_at: Instant,
    stat: Option<Attrs>,
    /// The items that it changes, but for those whose values stand even if it fails.
    items: Items,
    shares: [Share; SET_SIZE],
    /// The calls that changed or saw what this record does.
    calls: Results,
}

#[derive(Clone, Copy, PartialEq)]
enum Share {
    Awaited { grant: GrantId, session: Option<u64> },
    Synced,
    Hopeless,
}

/// What all six shares of a record have in common.
pub(super) struct Shape {
    pub(super) stamp: Stamp,
    pub(super) prev: Stamp,
    pub(super) members: Members,
    /// The news that rides on it.
    pub(super) saved: Stamp,
}

/// Encodes a draft and sends each server its share. `spare` is given the neighbour's cells.
pub(super) fn send_record(
    cx: &mut Context,
    inode: InodeId,
    shape: Shape,
    draft: &Draft,
    spare: impl Fn(&Cells) -> Spare,
) {
    let Shape { stamp, prev, members, saved } = shape;
    let cells: [Cells; SET_SIZE] = std::array::from_fn(|index| code::encode(&draft.runs, index));
    for (index, slot) in inode.slots().into_iter().enumerate() {
        let (change, spare) = (draft.with_runs(cells[index].clone()), spare(&cells[(index + 1) % SET_SIZE]));
        let record = Arc::new(Record { stamp, prev, members, change, spare });
        cx.sessions.send_about(inode, slot, InodeRequest::Append { record, saved });
    }
}

impl Pipeline {
    pub(super) fn is_empty(&self) -> bool {
        self.flights.is_empty()
    }

    pub(super) fn has_room(&self) -> bool {
        self.flights.len() < IN_FLIGHT_MAX
    }

    /// The newest stamp known to be saved.
    pub(super) fn saved(&self) -> Stamp {
        self.saved
    }

    pub(super) fn calls(&self) -> impl Iterator<Item = &Call> {
        self.flights.iter().flat_map(|flight| flight.calls.iter().map(|(call, _)| call))
    }

    /// The attributes from before the records in flight. Those are still concurrent with any look,
    /// for they are too young for anyone to have been told that they failed.
    pub(super) fn stat_before_flights(&self, now: Instant) -> Option<Attrs> {
        let flight = self.flights.front().filter(|flight| now - flight.sent_at < OVERTAKE_MAX)?;
        self.saved_stat.filter(|(stamp, _)| *stamp == flight.prev).map(|(_, attrs)| attrs)
    }

    pub(super) fn changes(&self, key: &Key) -> bool {
        self.flights.iter().any(|flight| flight.items.contains_key(key))
    }

    /// Notes which changes the newest record only writes down, so that a lookup need not wait for them.
    pub(super) fn note_decided(&mut self, decided: &Items) {
        if let Some(flight) = self.flights.back_mut() {
            flight.items.retain(|key, value| decided.get(key) != Some(value));
        }
    }

    /// `told` says that the servers know already.
    pub(super) fn note_saved(&mut self, stamp: Stamp, told: bool) {
        if stamp > self.saved {
            (self.saved, self.untold) = (stamp, !told);
        }
    }

    pub(super) fn handle_reply(&mut self, slot: usize, reply: &InodeReply) {
        for flight in &mut self.flights {
            let share = &mut flight.shares[slot];
            match (reply, *share) {
                (InodeReply::Accepted(stamp), _)
                    if stamp.tenure == flight.stamp.tenure && *stamp >= flight.stamp =>
                {
                    *share = Share::Synced;
                }
                (InodeReply::Revoked(id), Share::Awaited { grant, .. }) if *id == grant => {
                    *share = Share::Hopeless
                }
                _ => {}
            }
        }
    }
}

impl Inode {
    /// Sends the next record. The caller has checked that five `members` can accept it.
    pub(super) fn send_draft(&mut self, cx: &mut Context, mut draft: Draft, members: Members) {
        let Some(tenure) = &self.tenure else { return };
        cx.stats.records += 1;
        let prev = self.cache.stamp;
        let stamp = Stamp { seq: prev.seq.saturating_add(1), tenure: tenure.lock.tenure, ..prev };
        (self.cache.stamp, draft.head) = (stamp, self.cache.head.clone());

        let is_large = draft.runs.spans().any(|span| span.end - span.start > SPARE_RUN_MAX);
        let spare = |cells: &Cells| if is_large { Spare::None } else { Spare::Neighbour(cells.clone()) };
        send_record(cx, self.id, Shape { stamp, prev, members, saved: self.pipeline.saved }, &draft, spare);

        let share = |slot: usize| {
            let session = cx.sessions[self.id.set().server(slot)].serial();
            members[slot].map_or(Share::Hopeless, |grant| Share::Awaited { grant, session })
        };
        let flight = Flight {
            stamp,
            prev,
            sent_at: cx.now,
            stat: apply::stat(&draft.head),
            items: draft.items,
            shares: std::array::from_fn(share),
            calls: Vec::new(),
        };
        self.pipeline.flights.push_back(flight);
        self.pipeline.untold = false;
        if stamp.seq.is_multiple_of(PRUNE_EVERY) {
            let prune = Update::Prune { before: stamp.seq - PRUNE_EVERY, keep: RECEIPTS_KEPT };
            self.queue.push_back(Call::own(cx, Op::Update(prune, Vec::new())).0);
        }
    }

    /// Answers these calls as soon as everything that they can have seen is saved.
    pub(super) fn answer_when_saved(&mut self, cx: &mut Context, results: Results) {
        match self.pipeline.flights.back_mut() {
            Some(flight) => flight.calls.extend(results),
            None => results.into_iter().for_each(|(call, result)| self.finish(cx, call, result)),
        }
    }

    /// Answers for the records that are saved, and gives up on those that cannot be.
    pub(super) fn commit(&mut self, cx: &mut Context) {
        let synced = |flight: &Flight| flight.shares.iter().filter(|share| **share == Share::Synced).count();
        while let Some(flight) = self.pipeline.flights.pop_front_if(|flight| synced(flight) >= WRITE_QUORUM) {
            self.pipeline.note_saved(flight.stamp, false);
            cx.stats.batches.add(flight.calls.len() as u64);
            // A server that was not a member has only parked the record, so its news should not wait.
            if self.pipeline.is_empty() {
                for slot in (0..SET_SIZE).filter(|&slot| flight.shares[slot] == Share::Hopeless) {
                    cx.sessions.send_about(self.id, slot, InodeRequest::Saved(flight.stamp));
                }
            }
            self.pipeline.saved_stat = flight.stat.map(|attrs| (flight.stamp, attrs));
            flight.calls.into_iter().for_each(|(call, result)| self.finish(cx, call, result));
        }
        let Some(flight) = self.pipeline.flights.front() else { return };
        let awaited = self.id.set().servers().zip(flight.shares).filter(|(server, share)| {
            let server = &cx.sessions[*server];
            matches!(share, Share::Awaited { session, .. } if *session == server.serial())
                && server.is_answering()
        });
        if synced(flight) + awaited.count() < WRITE_QUORUM
            || cx.is_overdue(STALL_MAX, self.id, flight.sent_at)
        {
            self.abandon_flights(cx);
        }
    }

    /// The next tenure will decide what became of these records, and the receipts will tell their calls.
    fn abandon_flights(&mut self, cx: &mut Context) {
        cx.stats.records_failed += self.pipeline.flights.len() as u64;
        self.trouble.note_setback(cx.now);
        let results = self.pipeline.flights.drain(..).flat_map(|flight| flight.calls).collect();
        self.requeue(results);
        self.release(cx);
    }

    /// Takes back calls whose results may not stand.
    pub(super) fn requeue(&mut self, results: Results) {
        for (mut call, _) in results.into_iter().rev() {
            call.in_doubt |= call.is_update();
            self.queue.push_front(call);
        }
        // An intent that a look saw resolved may be back.
        self.queue.iter_mut().for_each(|call| call.earlier = None);
    }

    /// Whether the servers have yet to hear that the last record is saved. If no other record carries
    /// the news, it goes with the next ping.
    pub(crate) fn has_news(&self) -> bool {
        self.pipeline.untold
    }

    pub(crate) fn tell_saved(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.pipeline.untold) {
            self.send_to_all(cx, InodeRequest::Saved(self.pipeline.saved));
        }
    }
}
