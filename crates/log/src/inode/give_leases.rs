//! The home's side of one inode's read leases: which to give, what to send with them, and which a write must recall.
//!
//! An inode that others have not changed lately is leased whole. The home then does not run the read, but sends a copy of
//! what the read needs, and the client runs this read and later ones on that copy. Of an inode that is changing, the home
//! runs the read itself, and leases only the stable part and the one item that the read asked about.

use std::ops::Range;

use bytes::Bytes;
use sixfold_protocol::item::{Key, Page};
use sixfold_protocol::message::{Forwarded, InodeReply, Reply};
use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::read_lease::{Covered, Part, ReadLease};
use sixfold_protocol::runs::{Stripes, stripes_of};
use sixfold_protocol::{ClientId, Instant, STRIPE, unless_planted};

use super::Inode;
use super::fetch::{Source, is_bulk};
use crate::call::Call;
use crate::context::Context;
use crate::follow_ups::Named;
use crate::lessor::Asked;
use crate::{Answer, COPY_BYTES, Data, Object, Reads, StateMachine};

/// The most items that come with a lease.
const COPIED_ITEMS_MAX: usize = 1024;
/// The most inodes that one answer follows up.
const FOLLOW_UPS_MAX: usize = 256;

impl<S: StateMachine> Inode<S> {
    /// Recalls the leases that the waiting writes conflict with. A write does not start until its recalls are over, so
    /// its deadline still bounds when it can take effect.
    pub(super) fn recall_leases(&mut self, cx: &mut Context) {
        let inode = self.id;
        let is_leased = cx.lessor.has_leased(inode);
        let (lessor, out) = &mut cx.lessor();
        let mut is_whole_clear = None;
        for call in self.queue.iter_mut().filter(|call| call.is_write() && !call.is_clear_of_leases) {
            let mut is_clear = true;
            if is_leased {
                let spares = unless_planted!(call.spares_lease, "lease-12-spare-for-an-earlier-write", true);
                let is_spared = |link| spares && lessor.is_spared(inode, link);
                is_clear = match call.remote_caller().filter(|caller| is_spared(caller.link)) {
                    Some(caller) => lessor.recall_but(out, inode, &Part::Whole, Some(caller.link)),
                    None => *is_whole_clear.get_or_insert_with(|| lessor.recall(out, inode, &Part::Whole)),
                };
                call.changes.iter().for_each(|part| is_clear &= lessor.recall(out, inode, part));
            }
            call.is_clear_of_leases = is_clear;
        }
    }

    /// Answers the remote reads that can have a lease on the whole inode. Returns those whose copy is being fetched,
    /// which must stay out of the queue while it is served.
    pub(super) fn lease_whole(&mut self, cx: &mut Context) -> Vec<Call<S>> {
        let mut fetching = Vec::new();
        if self.queue.iter().all(|call| call.reader().is_none()) {
            return fetching;
        }
        let is_leasable = self.may_lease(cx, &Part::Whole);
        for _ in 0..self.queue.len() {
            let Some(call) = self.queue.take(1).next() else { break };
            let lessee =
                call.reader().filter(|&lessee| is_leasable && self.is_worth(cx, &Part::Whole, lessee));
            let Some((client, asked)) = lessee else {
                match call.is_follow_up() {
                    true => call.hand_back(cx, Forwarded::Declined { in_doubt: false }, &[]),
                    false => self.queue.push_back(call),
                }
                continue;
            };
            let mut reads = S::reads(&call.op, &self.cache.state);
            if let Some(keys) = reads.items.as_mut().filter(|_| self.usage.is_scanning(client)) {
                keys.end = keys.start.0.first().map_or(keys.end.clone(), |&family| Key::family(family).end);
            }
            match self.copy(cx, &reads, &call.properties.data) {
                Some(covered) => {
                    self.usage.end_scan(client);
                    self.visits.note(client, cx.now);
                    self.give(cx, asked, self.cache.metadata.clone(), covered);
                    call.hand_back(
                        cx,
                        Forwarded::Leased(self.cache.version),
                        &self.named(&reads, client, cx.now),
                    );
                }
                None => fetching.push(call),
            }
        }
        fetching
    }

    /// What a read needs of the inode, or `None` if some of that must first be fetched.
    fn copy(&mut self, cx: &mut Context, reads: &Reads, data: &Data) -> Option<Covered> {
        let (version, bytes) = (self.cache.version, copied_bytes(data, self.cache.metadata.length));
        let committed = self.pipeline.committed().seq;
        let mut object = Object::new(self.id, (cx.now, cx.wall), cx.sessions, committed, &mut self.cache);
        let items = reads.items.clone().map(|keys| {
            let items = object.items(keys.clone(), COPIED_ITEMS_MAX).ok()?;
            Some((keys.start, page(items, keys.end)))
        });
        let data = object.read(bytes.clone());
        for want in object.finish().1 {
            self.fetches.fetch(cx, Source::of(&self.lock, &self.pipeline, &self.cache), want);
        }
        let mut stripes = Stripes::default();
        stripes.insert(bytes.start / STRIPE as u64, data.ok()?);
        Some(Covered::Whole { version, items: items.map_or(Some(None), |page| page.map(Some))?, stripes })
    }

    /// Gives a call its answer. A remote read of an inode that is changing gets leases on the parts that are not.
    pub(crate) fn answer(&mut self, cx: &mut Context, call: Call<S>, answer: Answer<S>) {
        let mut named = Vec::new();
        if !call.is_own() {
            self.visits.note(call.id.client, cx.now);
        }
        if let Some(lessee) = call.reader() {
            let reads = S::reads(&call.op, &self.cache.state);
            reads.part.iter().for_each(|part| self.lease_parts(cx, part, lessee));
            named = self.named(&reads, lessee.0, cx.now);
        } else if let Some(writer) = call.lessee() {
            self.lease_to_writer(cx, &call, writer);
        }
        call.answer(cx, answer, self.seen(), &named);
    }

    /// Leases an inode that an errand has just made to its creator. Its deferred changes are decided, and nobody has a copy
    /// from before them.
    pub(crate) fn lease_to_creator(&mut self, cx: &mut Context, (client, asked): (ClientId, Asked)) {
        if self.queue.iter().all(Call::is_own) {
            self.run_deferrable(cx);
        }
        if self.lock.is_undisturbed(cx)
            && self.cache.version.seq == 1
            && self.pipeline.is_empty()
            && self.queue.is_empty()
            && self.cache.state.may_lease(&Part::Whole)
            && self.is_worth(cx, &Part::Whole, (client, asked))
        {
            self.visits.note(client, cx.now);
            let covered =
                Covered::Whole { version: self.cache.version, items: None, stripes: Stripes::default() };
            self.give(cx, asked, self.cache.metadata.clone(), covered);
            // This one outlasts the creator's writes, after which a draft is looked up again to be renamed.
            if !self.id.is_directory() {
                self.lease_parts(cx, &Part::Stable, (client, asked));
            }
        }
    }

    /// Leases what a client has just changed back to it, so that it need not ask about its own changes. It gives the lease
    /// up again ahead of its next write, in the same packet.
    fn lease_to_writer(&mut self, cx: &mut Context, call: &Call<S>, writer: (ClientId, Asked)) {
        // A write that was deferred is in any copy that its client still has, and unfinished work is some later write's.
        let (state, may_defer) = (&self.cache.state, call.properties.may_defer);
        let is_of_use = match state.may_lease(&Part::Whole) {
            true => !(may_defer && cx.lessor.has_given(self.id, &Part::Whole, writer.1.link)),
            false => !may_defer && state.may_lease_unfinished(),
        };
        if let Some(part) = call.written_part.as_ref().filter(|part| self.is_worth(cx, part, writer)) {
            self.lease_written_part(cx, part, writer);
        } else if !self.id.is_directory()
            && is_of_use
            && !self.cache.state.is_orphan()
            && !self.pipeline.has_lately_noticed(cx.now)
            && self.is_worth(cx, &Part::Whole, writer)
            && self.is_still(cx, &Part::Whole)
        {
            let covered =
                Covered::Whole { version: self.cache.version, items: None, stripes: Stripes::default() };
            self.give(cx, writer.1, self.cache.metadata.clone(), covered);
        }
    }

    /// A second lease on the same part could cross its client's next write, which would then have to recall it.
    pub(super) fn lease_written_part(&mut self, cx: &mut Context, part: &Part, writer: (ClientId, Asked)) {
        if !cx.lessor.has_given(self.id, part, writer.1.link)
            && self.is_worth(cx, part, writer)
            && self.may_lease(cx, part)
        {
            self.lease_parts(cx, part, writer);
        }
    }

    fn lease_parts(&mut self, cx: &mut Context, part: &Part, lessee: (ClientId, Asked)) {
        let mut is_leasable = |part| self.is_worth(cx, part, lessee) && self.may_lease(cx, part);
        if !is_leasable(&Part::Stable) {
            return;
        }
        let item = match part {
            Part::Item(key) if is_leasable(part) => {
                self.cache.item(key).map(|value| (key.clone(), value.cloned()))
            }
            _ => None,
        };
        // The copy is from before the entries in flight. One of those may change a stable part that was not fit for a
        // lease, and so has recalled none.
        let is_fit = |metadata: &&Metadata| {
            unless_planted!(
                self.pipeline.is_empty(),
                "lease-07-lease-a-set-id-bit-that-is-being-dropped",
                true
            ) || S::load(self.id, metadata).may_lease(&Part::Stable)
        };
        if let Some(metadata) = self.pipeline.committed_metadata(cx.now, &self.cache).filter(is_fit) {
            self.give(cx, lessee.1, metadata.clone(), Covered::Stable(item));
            if self.id.is_directory() {
                self.usage.note_walk(lessee.0, cx.now);
            }
        }
    }

    /// Whether a lease on a part would be safe.
    fn may_lease(&mut self, cx: &Context, part: &Part) -> bool {
        self.is_still(cx, part) && self.cache.state.may_lease(part)
    }

    /// Whether there are four unexpired grants (rule 2), and no change to a part is waiting or in flight (rule 7).
    fn is_still(&mut self, cx: &Context, part: &Part) -> bool {
        let changes =
            |call: &Call<S>| call.is_write() && (*part == Part::Whole || call.changes.contains(part));
        let is_settled = *part != Part::Whole || self.pipeline.is_empty() && !self.pipeline.has_deferred();
        unless_planted!(
            self.lock.is_undisturbed(cx),
            "lease-02-lease-after-the-lock-term",
            !cx.lessor.is_releasing(self.id)
        ) && is_settled
            && !unless_planted!(
                self.queue.iter().any(changes),
                "lease-07-lease-what-a-waiting-write-changes",
                false
            )
            && !unless_planted!(
                self.pipeline.calls().any(changes),
                "lease-07-lease-what-an-entry-in-flight-changes",
                false
            )
    }

    /// Whether a lease should go to this client, if it is safe.
    fn is_worth(&self, cx: &Context, part: &Part, (client, asked): (ClientId, Asked)) -> bool {
        unless_planted!(!self.usage.is_changing(part, client, cx.now), "lease-09-lease-a-hot-file", true)
            && cx.sessions.may_lease_from(asked.arrived_at, cx.now)
            && cx.lessor.may_give(self.id, part, asked.link, cx.now)
            && cx.lessor.bytes() < cx.config.cache_bytes
    }

    fn give(&self, cx: &mut Context, asked: Asked, metadata: Metadata, covered: Covered) {
        let parts = match &covered {
            Covered::Whole { .. } => [Some(Part::Whole), None],
            Covered::Stable(item) => {
                [Some(Part::Stable), item.as_ref().map(|(key, _)| Part::Item(key.clone()))]
            }
        };
        let (lessor, out) = &mut cx.lessor();
        let (serial, renewal) = lessor.give(out, self.id, parts.into_iter().flatten(), asked);
        let lease = ReadLease { serial, renewal, seen: self.seen(), metadata, covered };
        cx.sessions.reply(asked.link, Reply::Inode(self.id, InodeReply::Leased(Box::new(lease))));
    }

    /// An inode that the home knows but has not locked has gone to a client. If that may be this very caller, a follow-up
    /// would take the caller's lock for nothing.
    pub(crate) fn is_worth_following_up(&self, caller: ClientId) -> bool {
        !self.is_busy() && (self.is_ours() || self.usage.has_advised_another(caller))
    }

    /// The inodes that a read's caller will look at next, as far as they have this home. A name that the caller has only
    /// just made is left out, because a follow-up would take the lock of the new inode from its creator.
    fn named(&self, reads: &Reads, caller: ClientId, now: Instant) -> Vec<Named> {
        let items = reads.follow_up.iter().flat_map(|keys| self.cache.items(keys).0.take(FOLLOW_UPS_MAX));
        let items = items.filter(|(key, _)| !self.usage.has_just_changed(key, caller, now));
        let named = items.filter_map(|(_, value)| S::named_by(value));
        let named = named.filter(|inode| inode.group() == self.id.group());
        named.map(|inode| Named { inode, with_data: reads.with_data }).collect()
    }
}

/// The whole stripes that come with a lease: all of a small object, those that a small read touches, and no bulk.
fn copied_bytes(data: &Data, length: u64) -> Range<u64> {
    let bytes = match data {
        Data::Read(_) | Data::ReadSoon if length <= COPY_BYTES as u64 => 0..length,
        Data::Read(bytes) if !is_bulk(bytes, length) => bytes.start.min(length)..bytes.end.min(length),
        _ => 0..0,
    };
    let stripes = stripes_of(bytes);
    stripes.start * STRIPE as u64..stripes.end * STRIPE as u64
}

/// As many of `items` as may come with a lease. They are all that there is up to `end`, unless there are very many.
fn page(mut items: Vec<(Key, Bytes)>, mut end: Key) -> Page {
    let mut bytes = 0;
    let mut is_beyond = |(key, value): &(Key, Bytes)| {
        bytes += key.0.len() + value.len();
        bytes > COPY_BYTES
    };
    let beyond = items.iter().position(&mut is_beyond).unwrap_or(COPIED_ITEMS_MAX - 1);
    if let Some((first_left_out, _)) = items.drain(beyond.min(items.len())..).next() {
        end = first_left_out;
    }
    Page { items, end }
}
