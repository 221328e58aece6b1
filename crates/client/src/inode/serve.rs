//! Piggybacking: running every waiting call under the lock, into one record.

use sixfold_proto::head::Life;
use sixfold_proto::item::Key;
use sixfold_proto::message::{Mode, Relayed};
use sixfold_proto::op::{Look, Op, Outcome, Update};
use sixfold_proto::{Error, GrantId, READ_QUORUM, SET_SIZE, WRITE_QUORUM, WallTime};

use super::{Context, Inode};
use crate::Locking;
use crate::apply::{self, Caller, Tried, View};
use crate::call::Call;

/// A batch takes no more calls once it has this many bytes, which bounds a record.
pub(super) const BATCH_BYTES: usize = 2 << 20;
/// Receipts are pruned once in this many records.
const PRUNE_EVERY: u64 = 8192;

impl Inode {
    pub(super) fn serve(&mut self, cx: &mut Context) {
        let readable =
            |tenure: &super::Tenure| tenure.is_serving() && tenure.leased(cx).count() >= READ_QUORUM;
        if self.tenure.as_deref().is_some_and(readable) {
            self.fix_cutoff(cx);
            match cx.config.locking {
                Locking::PerOp => self.serve_one(cx),
                _ => {
                    self.overtake(cx);
                    while !self.queue.is_empty() && self.run_batch(cx, self.members(cx), usize::MAX) > 0 {}
                }
            }
        }
        self.ritual.answer_if_unlocked(cx);
    }

    /// Answers the stats and lookups that need not wait for any record. A path through a hot inode
    /// makes several of them, one after another.
    fn overtake(&mut self, cx: &mut Context) {
        let before = if self.pipeline.is_empty() {
            apply::stat(&self.cache.head)
        } else {
            self.pipeline.stat_before_flights(cx.now)
        };
        for _ in 0..self.queue.len() {
            let Some(call) = self.queue.pop_front() else { break };
            let outcome = match &call.op {
                Op::Look(Look::Stat) => before.map(Outcome::Attrs),
                Op::Look(Look::Lookup(name)) => {
                    let key = Key::entry(name);
                    apply::lookup(&self.cache, name, &key)
                        .filter(|_| !self.pipeline.changes(&key))
                        .map(Outcome::Entry)
                }
                _ => None,
            };
            match outcome {
                Some(outcome) => call.answer(cx, Ok(outcome)),
                None => self.queue.push_back(call),
            }
        }
    }

    /// The members of the next record, if one can be sent now.
    pub(super) fn members(&self, cx: &Context) -> Option<[Option<GrantId>; SET_SIZE]> {
        let tenure = self.tenure.as_ref().filter(|tenure| tenure.lock.mode == Mode::Exclusive)?;
        let members = tenure.members(cx);
        let ready = self.pipeline.has_room() && self.pipeline.saved() >= tenure.start && !self.needs_takeover;
        (ready && members.iter().flatten().count() >= WRITE_QUORUM).then_some(members)
    }

    /// Runs up to `limit` calls, updates only if there are `members`, and returns how many ran.
    pub(super) fn run_batch(
        &mut self,
        cx: &mut Context,
        members: Option<[Option<GrantId>; SET_SIZE]>,
        limit: usize,
    ) -> usize {
        let cutoff = self.tenure.as_ref().and_then(|tenure| tenure.cutoff).unwrap_or(u64::MAX);
        let own = self.own_caller();
        let (inode, full) = (self.id, cx.sessions.is_full(self.id.set()));
        let cache = &mut self.cache;
        let mut view =
            View { inode, now: cx.now, wall: cx.wall, full, cache, draft: None, wants: Vec::new() };
        let (mut results, mut bytes) = (Vec::new(), 0);
        for _ in 0..self.queue.len() {
            let Some(mut call) = self.queue.pop_front() else { break };
            // Nothing can change a deleted inode, so an update of one needs no record.
            let allowed = !call.is_update() || members.is_some() || view.cache.head.life == Life::Gone;
            let fits = call.serial < cutoff && results.len() < limit && bytes < BATCH_BYTES;
            let caller =
                call.guest().map_or(own, |guest| Caller { confirmed: guest.confirmed, clean: false });
            let result = match (allowed && fits).then(|| view.run(&mut call, caller)) {
                Some(Tried::Done(result)) => Some(result),
                Some(Tried::Repeated(result)) => {
                    cx.stats.repeats_stopped += 1;
                    Some(result)
                }
                Some(Tried::BelowFloor(_)) if call.in_doubt => {
                    Some(Err(Error::Unknown { inode, down: Vec::new() }))
                }
                Some(Tried::BelowFloor(floor)) if let Some(guest) = call.guest() => {
                    guest.tell(cx, Relayed::BelowFloor(floor));
                    continue;
                }
                Some(Tried::BelowFloor(floor)) => {
                    call.rename_after(cx, floor);
                    None
                }
                Some(Tried::Waiting) | None => None,
            };
            match result {
                Some(result) => {
                    bytes += call.bytes();
                    results.push((call, result));
                }
                None => self.queue.push_back(call),
            }
        }
        let View { draft, wants, .. } = view;
        if let (Some(draft), Some(members)) = (draft, members) {
            self.send_draft(cx, draft, members);
            self.prune_now_and_then(cx);
        }
        wants.into_iter().for_each(|want| self.fetch(cx, want));
        results.iter().for_each(|(call, _)| self.read_ahead(cx, &call.op));
        let count = results.len();
        self.answer_when_saved(cx, results);
        count
    }

    pub(super) fn own_caller(&self) -> Caller {
        let is_own_update = |call: &&Call| call.is_update() && call.guest().is_none();
        let waiting = || self.queue.iter().filter(is_own_update);
        let tried = || self.pipeline.calls().chain(self.relays.calls()).filter(is_own_update);
        let confirmed = waiting().chain(tried()).map(|call| call.id.time).min().unwrap_or(WallTime(0));
        Caller { confirmed, clean: tried().next().is_none() && waiting().all(|call| !call.in_doubt) }
    }

    fn prune_now_and_then(&mut self, cx: &mut Context) {
        if self.cache.stamp.seq.is_multiple_of(PRUNE_EVERY) {
            self.queue.push_back(Call::own(cx, Op::Update(Update::Prune, Vec::new())).0);
        }
    }
}
