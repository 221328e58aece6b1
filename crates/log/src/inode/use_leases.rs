//! A client's side of one inode's read leases: keeping them, reading under them, and giving them back.
//!
//! A lease is trusted only in the session that it came in, and only before that home's deadline. A passed deadline
//! suspends a lease, and a renewal revives it (rule 4).
//!
//! The copy under a lease on the whole inode is the inode's ordinary cache. So a client has either that lease or a lock
//! term, and never both.
//!
//! That lease can outlast the client's own writes (rule 12). One that only records what is decided runs on the copy too. After
//! a write of data only the copy's stable part is read again, and the lease goes on covering a reference.

use std::collections::BTreeMap;

use bytes::Bytes;
use sixfold_protocol::item::Key;
use sixfold_protocol::message::InodeRequest;
use sixfold_protocol::read_lease::{Covered, Part, ReadLease};
use sixfold_protocol::timing::{COVER_USED_FOR, HEDGE_AFTER, PART_LEASE_USED_FOR};
use sixfold_protocol::{InodeId, Instant, is_planted, unless_planted};

use super::Inode;
use super::fetch::Source;
use crate::call::Call;
use crate::context::Context;
use crate::session::Sessions;
use crate::{Answer, CommittedView, Data, Object, StateMachine, Stop};

/// The most items of one inode that a client has leases on.
const ITEMS_MAX: usize = 256;
/// Roughly the memory of one of them.
const ITEM_BYTES: usize = 200;

/// The leases that one home has given on an inode.
pub(super) struct Leases<S> {
    inode: InodeId,
    slot: usize,
    session: Option<u64>,
    /// That of the latest lease. Every earlier lease has arrived too.
    serial: u64,
    is_whole: bool,
    /// The home has been told that this client's own writes need not recall the lease on the whole.
    is_spared: bool,
    /// A state whose stable part is current, and when it came.
    stable: Option<(S, Instant)>,
    items: BTreeMap<Key, Option<Bytes>>,
}

/// What the leases can do for a read.
enum Tried<S: StateMachine> {
    Answered(Answer<S>),
    Waiting,
    ForHome,
}

impl<S: StateMachine> Leases<S> {
    /// Whether the leases may be trusted at this moment. Asking counts as using them, and so has them renewed.
    fn stand(&self, cx: &mut Context) -> bool {
        cx.sessions.use_read_leases(self.inode.set().server(self.slot), self.session, cx.now)
    }

    /// Whether a read that `began` then should wait for these suspended leases to be revived, which spares the home
    /// sending the copy again. A home that is slow to renew may be dead, so the read is then forwarded like any other.
    fn expect_renewal(&self, cx: &Context, began: Instant) -> bool {
        let home = cx.session(self.inode, self.slot);
        home.serial() == self.session
            && home.is_answering()
            && !cx.lags(self.inode, self.slot)
            && home.awaits_renewal()
            && !cx.is_overdue(HEDGE_AFTER, self.inode, began)
    }

    fn read_parts(&self, now: Instant, copy: &S, op: &S::Op) -> Option<S::Output> {
        let stable = self.stable.as_ref().filter(|(_, since)| now - *since < PART_LEASE_USED_FOR);
        let is_copy_stable = || {
            self.is_spared
                && !self.inode.is_directory()
                && unless_planted!(
                    copy.may_lease(&Part::Stable),
                    "lease-12-trust-a-set-id-bit-after-an-own-write",
                    true
                )
        };
        let state = stable.map(|(state, _)| state).or_else(|| is_copy_stable().then_some(copy))?;
        let item = &|key: &Key| self.items.get(key).map(Option::as_ref);
        S::read_at_once(op, &CommittedView::of_leased_parts(self.inode, state, item))
    }

    /// Stops trusting a part, and returns whether there was a lease on it.
    fn end(&mut self, part: &Part) -> bool {
        match part {
            Part::Whole => std::mem::take(&mut self.is_whole) | std::mem::take(&mut self.is_spared),
            Part::Stable => {
                self.items.clear();
                self.stable.take().is_some()
            }
            Part::Item(key) => self.items.remove(key).is_some(),
        }
    }

    /// A lease that a reference rests on is left for the home to recall.
    fn give_back(&mut self, cx: &mut Context, part: Part) {
        if self.end(&part)
            && !(part == Part::Whole && cx.references.uncover(cx.sessions, self.inode))
            && cx.session(self.inode, self.slot).serial() == self.session
        {
            cx.sessions.send_about(self.inode, self.slot, InodeRequest::ReturnLease(part, self.serial));
        }
    }

    fn spare(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.is_spared, true)
            && cx.session(self.inode, self.slot).serial() == self.session
        {
            cx.sessions.send_about(self.inode, self.slot, InodeRequest::SpareLease(self.serial));
        }
    }

    fn give_all_back(mut self, cx: &mut Context) {
        let items = Vec::from_iter(self.items.keys().cloned().map(Part::Item));
        items.into_iter().chain([Part::Stable, Part::Whole]).for_each(|part| self.give_back(cx, part));
    }

    pub(super) fn bytes(&self) -> usize {
        size_of::<Self>() + self.items.len() * ITEM_BYTES
    }
}

impl<S: StateMachine> Inode<S> {
    pub(super) fn handle_lease(&mut self, cx: &mut Context, slot: usize, lease: ReadLease) {
        let ReadLease { serial, renewal: _, seen, metadata, covered } = lease;
        let (inode, session) = (self.id, cx.session(self.id, slot).serial());
        if self.leases.as_ref().is_some_and(|old| (old.slot, old.session) != (slot, session)) {
            self.give_leases_back(cx);
        }
        let items = BTreeMap::new();
        let new = || {
            Box::new(Leases {
                inode,
                slot,
                session,
                serial,
                is_whole: false,
                is_spared: false,
                stable: None,
                items,
            })
        };
        let leases = self.leases.get_or_insert_with(new);
        leases.serial = serial;
        self.forwards.note_seen(seen);
        let is_cache_in_use = self.lock.term().is_some() || !self.pipeline.is_empty();
        match covered {
            Covered::Stable(item) => {
                leases.stable = Some((S::load(inode, &metadata), cx.now));
                if let Some(first) = leases.items.keys().next().filter(|_| leases.items.len() >= ITEMS_MAX) {
                    // The serial of the new lease would give that lease back too, so it must be another item.
                    if item.as_ref().is_some_and(|(key, _)| key != first) {
                        leases.give_back(cx, Part::Item(first.clone()));
                    }
                }
                // A larger value would take memory that nothing counts. Only a ruined inode or a hostile home has one.
                leases
                    .items
                    .extend(item.filter(|(_, value)| value.as_ref().map_or(0, Bytes::len) <= ITEM_BYTES));
            }
            Covered::Whole { version, items, stripes } => {
                (leases.is_whole, leases.is_spared) = (true, false);
                if !is_cache_in_use {
                    if !self.cache.is_at(version, &metadata) {
                        self.fetches.cancel();
                        self.cache = crate::cache::Cache::new(inode, version, metadata);
                    }
                    items.into_iter().for_each(|(start, page)| self.cache.fill_items(start, page));
                    stripes.iter().for_each(|(first, bytes)| self.cache.fill_stripes(first, bytes.clone()));
                }
            }
        }
        if is_cache_in_use {
            self.give_leases_back(cx);
        }
    }

    /// Stops trusting a part that the home in `slot` has recalled. The engine sends the answer.
    pub(super) fn handle_lease_recall(&mut self, slot: usize, part: &Part) {
        if let Some(leases) = self.leases.as_mut().filter(|leases| leases.slot == slot) {
            leases.end(part);
        }
    }

    /// Gives back the leases that the waiting writes conflict with, which spares those writes a recall.
    pub(super) fn give_back_for_writes(&mut self, cx: &mut Context) {
        let Some(leases) = &mut self.leases else { return };
        for call in self.queue.iter().filter(|call| call.is_write()) {
            call.changes.iter().for_each(|part| leases.give_back(cx, part.clone()));
            let is_of_data = matches!(call.properties.data, Data::Write(_) | Data::Append);
            // A draft is looked up again to be renamed.
            let is_of_use = self.cache.version.seq == 1 || cx.references.rests_on_cover(self.id);
            if is_of_data && (leases.is_whole || leases.is_spared) && is_of_use {
                leases.is_whole &= is_planted!("lease-12-read-a-copy-that-an-own-write-has-changed");
                leases.spare(cx);
            } else if !(call.properties.may_defer && leases.is_spared) {
                leases.give_back(cx, Part::Whole);
            }
        }
    }

    /// Runs a write that only records what is decided on the leased copy, which so stays true.
    fn keep_copy_true(&mut self, cx: &mut Context, call: &mut Call<S>) {
        let Some(leases) = self.leases.as_mut().filter(|leases| leases.is_whole) else { return };
        let committed = self.cache.version.seq;
        let mut object = Object::new(self.id, (cx.now, cx.wall), cx.sessions, committed, &mut self.cache);
        let has_run = !object.is_blank() && S::apply(&mut call.op, &mut object).is_ok();
        object.finish();
        if has_run { leases.spare(cx) } else { leases.give_back(cx, Part::Whole) }
    }

    /// The same for a write that a home is about to make for this client.
    pub(crate) fn give_back(&mut self, cx: &mut Context, parts: &[Part]) {
        if let Some(leases) = &mut self.leases {
            parts.iter().chain([&Part::Whole]).for_each(|part| leases.give_back(cx, part.clone()));
        }
    }

    pub(super) fn give_leases_back(&mut self, cx: &mut Context) {
        self.leases.take().into_iter().for_each(|leases| leases.give_all_back(cx));
    }

    /// Answers a read on the spot, if a lease covers it and the copy has what it needs.
    pub(super) fn read_leased_at_once(&mut self, cx: &mut Context, op: &S::Op) -> Option<S::Output> {
        let leases = self.leases.as_ref()?;
        let from_whole = leases.is_whole.then(|| self.pipeline.read_past(cx.now, &self.cache, op)).flatten();
        let output = from_whole
            .or_else(|| leases.read_parts(cx.now, &self.cache.state, op))
            .filter(|_| leases.stand(cx));
        output.inspect(|_| cx.stats.leased_reads += 1)
    }

    /// Answers the waiting reads that leases cover. Returns those that wait for a renewal, or for a fetch from the servers,
    /// which must stay out of the queue while it is forwarded.
    pub(super) fn read_leased(&mut self, cx: &mut Context) -> Vec<Call<S>> {
        let mut waiting = Vec::new();
        if self.lock.term().is_some() {
            return waiting;
        }
        for _ in 0..self.queue.len() {
            let Some(mut call) = self.queue.take(1).next() else { break };
            if call.properties.may_defer {
                self.keep_copy_true(cx, &mut call);
            }
            match self.try_leases(cx, &mut call) {
                Tried::Answered(answer) => {
                    cx.stats.leased_reads += 1;
                    call.answer(cx, answer, None, &[]);
                }
                Tried::Waiting => waiting.push(call),
                Tried::ForHome => self.queue.push_back(call),
            }
        }
        waiting
    }

    /// A read that has once found the lease standing keeps that version, which was the latest at a moment during the
    /// read. Otherwise a fetch that takes longer than a lease lasts could never be used.
    fn try_leases(&mut self, cx: &mut Context, call: &mut Call<S>) -> Tried<S> {
        let has_copy = !self.cache.is_blank() && self.pipeline.is_empty();
        if call.leased_version.take() == Some(self.cache.version) && has_copy {
            return self.run_on_copy(cx, call, true);
        }
        let Some(leases) = self.leases.as_ref().filter(|_| call.wants_lease && !call.properties.needs_home)
        else {
            return Tried::ForHome;
        };
        let from_parts = leases.read_parts(cx.now, &self.cache.state, &call.op);
        if from_parts.is_none() && !(leases.is_whole && has_copy) {
            return Tried::ForHome;
        }
        match (leases.stand(cx), from_parts) {
            (true, Some(output)) => Tried::Answered(Ok(output)),
            (true, None) => self.run_on_copy(cx, call, false),
            (false, _) if leases.expect_renewal(cx, call.arrived_at) => Tried::Waiting,
            (false, _) => Tried::ForHome,
        }
    }

    /// What the copy lacks comes from the servers if the home `has_left_it_out`, or if the read is part of a stream.
    fn run_on_copy(&mut self, cx: &mut Context, call: &mut Call<S>, has_left_it_out: bool) -> Tried<S> {
        let (version, committed) = (self.cache.version, self.seen().unwrap_or(0));
        let mut object = Object::new(self.id, (cx.now, cx.wall), cx.sessions, committed, &mut self.cache);
        let (step, wants) = (S::apply(&mut call.op, &mut object), object.finish().1);
        let source = Source::of(&self.lock, &self.pipeline, &self.cache);
        let tried = match step {
            Ok(output) => Tried::Answered(Ok(output)),
            Err(Stop::Failed(error)) => Tried::Answered(Err(error)),
            Err(Stop::Missing)
                if has_left_it_out || self.fetches.is_stream(&self.cache, &call.properties.data) =>
            {
                wants.into_iter().for_each(|want| self.fetches.fetch(cx, source, want));
                call.leased_version = Some(version);
                Tried::Waiting
            }
            Err(stop) => {
                call.wants_lease = matches!(stop, Stop::Missing);
                return Tried::ForHome;
            }
        };
        self.fetches.read_ahead(cx, source, &self.cache, &call.properties.data);
        tried
    }

    /// Leaves to the home the reads whose version the servers could not give this client.
    pub(super) fn stop_fetching_leased(&mut self) {
        self.fetches.cancel();
        for call in self.queue.iter_mut().filter(|call| call.leased_version.is_some()) {
            (call.leased_version, call.wants_lease) = (None, false);
        }
    }

    /// Whether a read of the state would cost no request, if the leases are renewed.
    pub(crate) fn is_cached(&self) -> bool {
        self.is_ours() || self.is_leased_whole()
    }

    /// The same for an item.
    pub(crate) fn has_item(&self, key: &Key) -> bool {
        self.is_cached() || self.leases.as_ref().is_some_and(|leases| leases.items.contains_key(key))
    }

    /// Until when a new reference may count on it that no other client writes unnoticed.
    pub(crate) fn covered_until(&mut self, cx: &Context) -> Option<Instant> {
        match self.leased_until(cx.sessions, cx.now) {
            Some(deadline) if self.id.is_directory() => Some(deadline),
            leased => (self.lock.is_undisturbed(cx) || leased.is_some()).then(|| cx.now + COVER_USED_FOR),
        }
    }

    /// The deadline of the lease on the whole inode, if that leaves a reference the time to reach the servers.
    pub(crate) fn leased_until(&self, sessions: &Sessions, now: Instant) -> Option<Instant> {
        let leases = self.leases.as_ref().filter(|leases| leases.is_whole)?;
        let home = &sessions[self.id.set().server(leases.slot)];
        let deadline = home.read_leases_until();
        (home.serial() == leases.session && now + COVER_USED_FOR < deadline).then_some(deadline)
    }

    /// Whether a lease on the whole inode may be trusted at this moment.
    pub(super) fn has_standing_copy(&self, cx: &mut Context) -> bool {
        self.leases.as_ref().is_some_and(|leases| leases.is_whole && leases.stand(cx))
    }

    fn is_leased_whole(&self) -> bool {
        self.leases.as_ref().is_some_and(|leases| leases.is_whole)
    }
}
