//! The one commit path: a batch becomes a log entry, and its calls are answered when five servers have it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sixfold_protocol::entry::{Batch, LogEntry, Redundancy};
use sixfold_protocol::item::Key;
use sixfold_protocol::message::{InodeReply, InodeRequest};
use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::runs::Fragments;
use sixfold_protocol::{GrantId, InodeId, Instant, SET_SIZE, Version, WRITE_QUORUM, code};

use super::{Context, Inode, Members, Results};
use crate::StateMachine;
use crate::Timeout;
use crate::call::Call;

/// Log entries on their way at once. Calls that arrive meanwhile share the next one.
const IN_FLIGHT_MAX: usize = 4;
/// A log entry of more stripes than this in one run is too large to send twice, and carries no redundant fragment.
const REDUNDANT_RUN_MAX: u64 = 15;
/// How long servers that answer pings may take to sync before the lock is taken afresh.
pub(super) const STALL_MAX: Timeout = Timeout::new(3000, 4);
/// Cached replies are pruned once in this many log entries.
const PRUNE_EVERY: u64 = 8192;
/// The cached replies of so many clients are never pruned, however many log entries others write. It is more than
/// a large farm has mounts, so that a client that was cut off finds its cached reply.
const CACHED_REPLIES_KEPT: usize = 1024;

/// How long after a log entry was sent a stat may still be answered from before it.
const OVERTAKE_MAX: Duration = Duration::from_millis(100);

/// New values of items, and `None` for those that go.
type Items = BTreeMap<Key, Option<Bytes>>;

/// The log entries that have been sent and are not yet committed. They may outlive their lock term.
#[derive(Default)]
pub(super) struct Pipeline<S: StateMachine> {
    in_flight: VecDeque<InFlightEntry<S>>,
    committed: Version,
    /// The servers are owed the news of `committed`.
    untold: bool,
    /// The metadata of the last log entry that we saw committed.
    committed_metadata: Option<(Version, Metadata)>,
}

struct InFlightEntry<S: StateMachine> {
    version: Version,
    prev: Version,
    sent_at: Instant,
    metadata: Metadata,
    /// The items that it changes, but for those whose values stand even if it fails.
    items: Items,
    shares: [Share; SET_SIZE],
    /// The calls that changed or saw what this log entry does.
    calls: Results<S>,
}

#[derive(Clone, Copy, PartialEq)]
enum Share {
    Awaited { grant: GrantId, session: Option<u64> },
    Synced,
    Hopeless,
}

/// What all six shares of a log entry have in common.
pub(super) struct Shape {
    pub(super) version: Version,
    pub(super) prev: Version,
    pub(super) members: Members,
    /// The news that rides on it.
    pub(super) committed: Version,
}

/// Encodes a batch and sends each server its share. `redundancy` is given the neighbour's fragments.
pub(super) fn send_entry(
    cx: &mut Context,
    inode: InodeId,
    shape: Shape,
    batch: &Batch,
    redundancy: impl Fn(&Fragments) -> Redundancy,
) {
    let Shape { version, prev, members, committed } = shape;
    let fragments: [Fragments; SET_SIZE] = std::array::from_fn(|index| code::encode(&batch.runs, index));
    for (index, slot) in inode.slots().into_iter().enumerate() {
        let (change, redundancy) =
            (batch.with_runs(fragments[index].clone()), redundancy(&fragments[(index + 1) % SET_SIZE]));
        let entry = Arc::new(LogEntry { version, prev, members, change, redundancy });
        cx.sessions.send_about(inode, slot, InodeRequest::Append { entry, committed });
    }
}

impl<S: StateMachine> Pipeline<S> {
    pub(super) fn is_empty(&self) -> bool {
        self.in_flight.is_empty()
    }

    pub(super) fn has_room(&self) -> bool {
        self.in_flight.len() < IN_FLIGHT_MAX
    }

    /// The newest version known to be committed.
    pub(super) fn committed(&self) -> Version {
        self.committed
    }

    pub(super) fn calls(&self) -> impl Iterator<Item = &Call<S>> {
        self.in_flight.iter().flat_map(|sent_entry| sent_entry.calls.iter().map(|(call, _)| call))
    }

    /// The attributes from before the log entries in flight. Those are still concurrent with any read,
    /// for they are too young for anyone to have been told that they failed.
    pub(super) fn before_in_flight(&self, now: Instant) -> Option<&Metadata> {
        let sent_entry =
            self.in_flight.front().filter(|sent_entry| now - sent_entry.sent_at < OVERTAKE_MAX)?;
        self.committed_metadata
            .as_ref()
            .filter(|(version, _)| *version == sent_entry.prev)
            .map(|(_, metadata)| metadata)
    }

    pub(super) fn changes(&self, key: &Key) -> bool {
        self.in_flight.iter().any(|sent_entry| sent_entry.items.contains_key(key))
    }

    /// Notes which changes the newest log entry only writes down, so that a lookup need not wait for them.
    pub(super) fn note_decided(&mut self, decided: &Items) {
        if let Some(sent_entry) = self.in_flight.back_mut() {
            sent_entry.items.retain(|key, value| decided.get(key) != Some(value));
        }
    }

    /// `told` says that the servers know already.
    pub(super) fn note_committed(&mut self, version: Version, told: bool) {
        if version > self.committed {
            (self.committed, self.untold) = (version, !told);
        }
    }

    pub(super) fn handle_reply(&mut self, slot: usize, reply: &InodeReply) {
        for sent_entry in &mut self.in_flight {
            let share = &mut sent_entry.shares[slot];
            match (reply, *share) {
                (InodeReply::Accepted(version), _)
                    if version.term == sent_entry.version.term && *version >= sent_entry.version =>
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

impl<S: StateMachine> Inode<S> {
    /// Sends the next log entry. The caller has checked that five `members` can accept it.
    pub(super) fn send_batch(&mut self, cx: &mut Context, mut batch: Batch, members: Members) {
        let Some(term) = &self.term else { return };
        cx.stats.entries += 1;
        let prev = self.cache.version;
        let version = Version { seq: prev.seq.saturating_add(1), term: term.lock.term, ..prev };
        (self.cache.version, batch.metadata) = (version, self.cache.metadata.clone());

        let is_large = batch.runs.spans().any(|span| span.end - span.start > REDUNDANT_RUN_MAX);
        let redundancy = |fragments: &Fragments| {
            if is_large { Redundancy::None } else { Redundancy::Neighbour(fragments.clone()) }
        };
        send_entry(
            cx,
            self.id,
            Shape { version, prev, members, committed: self.pipeline.committed },
            &batch,
            redundancy,
        );

        let share = |slot: usize| {
            let session = cx.sessions[self.id.set().server(slot)].serial();
            members[slot].map_or(Share::Hopeless, |grant| Share::Awaited { grant, session })
        };
        let sent_entry = InFlightEntry {
            version,
            prev,
            sent_at: cx.now,
            metadata: batch.metadata,
            items: batch.items,
            shares: std::array::from_fn(share),
            calls: Vec::new(),
        };
        self.pipeline.in_flight.push_back(sent_entry);
        self.pipeline.untold = false;
        if version.seq.is_multiple_of(PRUNE_EVERY) {
            let prune = S::prune(version.seq - PRUNE_EVERY, CACHED_REPLIES_KEPT);
            self.queue.push_back(Call::own(cx, self.id, prune).0);
        }
    }

    /// Answers these calls as soon as everything that they can have seen is committed.
    pub(super) fn answer_when_committed(&mut self, cx: &mut Context, results: Results<S>) {
        match self.pipeline.in_flight.back_mut() {
            Some(sent_entry) => sent_entry.calls.extend(results),
            None => results.into_iter().for_each(|(call, result)| self.finish(cx, call, result)),
        }
    }

    /// Answers for the log entries that are committed, and gives up on those that cannot be.
    pub(super) fn commit(&mut self, cx: &mut Context) {
        let synced = |sent_entry: &InFlightEntry<S>| {
            sent_entry.shares.iter().filter(|share| **share == Share::Synced).count()
        };
        while let Some(sent_entry) =
            self.pipeline.in_flight.pop_front_if(|sent_entry| synced(sent_entry) >= WRITE_QUORUM)
        {
            self.pipeline.note_committed(sent_entry.version, false);
            cx.stats.batches.add(sent_entry.calls.len() as u64);
            // A server that was not a member has only buffered the log entry, so its news should not wait.
            if self.pipeline.is_empty() {
                for slot in (0..SET_SIZE).filter(|&slot| sent_entry.shares[slot] == Share::Hopeless) {
                    cx.sessions.send_about(self.id, slot, InodeRequest::Committed(sent_entry.version));
                }
            }
            self.pipeline.committed_metadata = Some((sent_entry.version, sent_entry.metadata));
            sent_entry.calls.into_iter().for_each(|(call, result)| self.finish(cx, call, result));
        }
        let Some(sent_entry) = self.pipeline.in_flight.front() else { return };
        let awaited = self.id.set().servers().zip(sent_entry.shares).filter(|(server, share)| {
            let server = &cx.sessions[*server];
            matches!(share, Share::Awaited { session, .. } if *session == server.serial())
                && server.is_answering()
        });
        if synced(sent_entry) + awaited.count() < WRITE_QUORUM
            || cx.is_overdue(STALL_MAX, self.id, sent_entry.sent_at)
        {
            self.abandon_in_flight(cx);
        }
    }

    /// The next lock term will decide what became of these log entries, and the cached replies will tell their
    /// calls.
    fn abandon_in_flight(&mut self, cx: &mut Context) {
        cx.stats.entries_failed += self.pipeline.in_flight.len() as u64;
        self.failure_streak.note_failed_attempt(cx.now);
        let results = self.pipeline.in_flight.drain(..).flat_map(|sent_entry| sent_entry.calls).collect();
        self.requeue(results);
        self.release(cx);
    }

    /// Takes back calls whose results may not stand.
    pub(super) fn requeue(&mut self, results: Results<S>) {
        for (mut call, _) in results.into_iter().rev() {
            call.in_doubt |= call.is_write();
            self.queue.push_front(call);
        }
        self.queue.iter_mut().for_each(|call| S::forget_uncommitted(&mut call.op));
    }

    /// Whether the servers have yet to hear that the last log entry is committed. If no other log entry carries
    /// the news, it goes with the next ping.
    pub(crate) fn has_news(&self) -> bool {
        self.pipeline.untold
    }

    pub(crate) fn tell_committed(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.pipeline.untold) {
            self.send_to_all(cx, InodeRequest::Committed(self.pipeline.committed));
        }
    }
}
