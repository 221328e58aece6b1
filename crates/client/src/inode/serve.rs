//! Running every waiting call under the lock, into one record.

use std::collections::VecDeque;

use sixfold_proto::head::Life;
use sixfold_proto::identity::Identity;
use sixfold_proto::item::Key;
use sixfold_proto::message::{Mode, Relayed};
use sixfold_proto::op::{Look, Op, Outcome};
use sixfold_proto::{Error, READ_QUORUM, Result, WRITE_QUORUM};

use super::defer::{Deferred, can_wait};
use super::{Context, Inode, Members};
use crate::Locking;
use crate::apply::{self, Caller, Tried, View};
use crate::call::Call;

/// A batch takes no more calls once it has this many bytes, which bounds a record.
pub(super) const BATCH_BYTES: usize = 2 << 20;

impl Inode {
    pub(super) fn serve(&mut self, cx: &mut Context) {
        if self.is_readable(cx) {
            self.fix_cutoff(cx);
            match cx.config.locking {
                Locking::PerOp => self.serve_one(cx),
                _ => {
                    self.defer_at_once(cx);
                    self.overtake(cx);
                    while !self.queue.is_empty() {
                        let members = self.members(cx);
                        if self.run_batch(cx, members, usize::MAX) == 0 {
                            break;
                        }
                    }
                    self.send_deferred_if_due(cx);
                }
            }
        }
        self.per_op.answer_if_unlocked(cx);
    }

    /// Answers a look on the spot, if the cache can. Most looks are such, and need never become calls.
    pub(crate) fn look_at_once(&mut self, cx: &Context, look: &Look, identity: &Identity) -> Option<Outcome> {
        let tenure = self.tenure.as_mut()?;
        tenure.drop_dead_seats(cx);
        // A recalled holder's turn is only for the calls that it has already.
        let is_calm = cx.config.locking != Locking::PerOp && !tenure.is_recalled();
        (is_calm && self.is_readable(cx)).then(|| self.look_ahead_of_records(cx, look, identity))?
    }

    fn is_readable(&self, cx: &Context) -> bool {
        self.tenure
            .as_ref()
            .is_some_and(|tenure| tenure.is_serving() && tenure.leased(cx).count() >= READ_QUORUM)
    }

    /// Answers the stats and lookups that need not wait for any record. A path through a hot inode
    /// makes several of them, one after another.
    fn overtake(&mut self, cx: &mut Context) {
        for _ in 0..self.queue.len() {
            let Some(call) = self.queue.pop_front() else { break };
            let outcome = match &call.op {
                Op::Look(look) => self.look_ahead_of_records(cx, look, &call.identity),
                _ => None,
            };
            match outcome {
                Some(outcome) => self.answer(cx, call, Ok(outcome)),
                None => self.queue.push_back(call),
            }
        }
    }

    fn look_ahead_of_records(&self, cx: &Context, look: &Look, identity: &Identity) -> Option<Outcome> {
        match look {
            Look::Stat if self.pipeline.is_empty() => apply::stat(&self.cache.head).map(Outcome::Attrs),
            Look::Stat => self.pipeline.stat_before_flights(cx.now).map(Outcome::Attrs),
            Look::Lookup(name) => {
                // A `chmod` that is not saved yet may still be dropped, so it must not let anybody in.
                if self.cache.permissions_changed_after.is_some_and(|stamp| stamp >= self.pipeline.saved()) {
                    return None;
                }
                let key = Key::entry(name);
                apply::lookup(self.id, &self.cache, identity, name, &key)
                    .filter(|_| !self.pipeline.changes(&key))
                    .map(Outcome::Entry)
            }
            _ => None,
        }
    }

    /// The members of the next record, if one can be sent now.
    pub(super) fn members(&self, cx: &Context) -> Option<Members> {
        let tenure = self.tenure.as_ref().filter(|tenure| tenure.lock.mode == Mode::Exclusive)?;
        let members = tenure.members(cx);
        let ready = self.pipeline.has_room() && self.pipeline.saved() >= tenure.start && !self.needs_takeover;
        (ready && members.iter().flatten().count() >= WRITE_QUORUM).then_some(members)
    }

    /// Runs up to `limit` calls, updates only if there are `members`, and returns how many ran.
    pub(super) fn run_batch(&mut self, cx: &mut Context, members: Option<Members>, limit: usize) -> usize {
        let cutoff = self.tenure.as_ref().and_then(|tenure| tenure.cutoff).unwrap_or(u64::MAX);
        let own = self.own_caller();
        let (inode, lack_of_room) = (self.id, cx.sessions.lack_of_room(self.id.set()));
        let (earlier, mut riders, since) = match self.deferred.take().map(|deferred| *deferred) {
            Some(Deferred { draft, results, since }) => (Some(draft), results, since),
            None => (None, Vec::new(), cx.now),
        };
        let (cache, draft) = (&mut self.cache, None);
        let mut view = View {
            inode,
            now: cx.now,
            wall: cx.wall,
            lack_of_room,
            saved: self.pipeline.saved().seq,
            cache,
            draft,
            changed: false,
            wants: Vec::new(),
            identity: Identity::default(),
        };
        let (mut results, mut count, mut bytes) = (Vec::new(), 0, 0);
        // Whether any change but those of the riders, which can wait, needs a record now.
        let mut urgent = false;
        for _ in 0..self.queue.len() {
            let Some(call) = self.queue.pop_front() else { break };
            // Nothing can change a deleted inode, so an update of one needs no record.
            let allowed = !call.is_update() || members.is_some() || view.cache.head.life == Life::Gone;
            let fits = call.serial < cutoff && count < limit && bytes < BATCH_BYTES;
            if !(allowed && fits) {
                self.queue.push_back(call);
            } else if let Some((call, result)) = try_call(cx, &mut view, call, own, &mut self.queue) {
                (count, bytes) = (count + 1, bytes + call.bytes());
                let rides = can_wait(&call) && cx.config.locking != Locking::PerOp;
                urgent |= std::mem::take(&mut view.changed) && !rides;
                if rides { &mut riders } else { &mut results }.push((call, result));
            }
        }
        let View { draft, wants, .. } = view;
        let members = members.filter(|_| urgent);
        let decided = members.and(earlier.as_ref()).map(|earlier| earlier.items.clone()).unwrap_or_default();
        let draft = earlier.into_iter().chain(draft).reduce(|mut earlier, later| {
            earlier.absorb(later);
            earlier
        });
        match (draft, members) {
            (Some(draft), Some(members)) => {
                self.send_draft(cx, draft, members);
                self.pipeline.note_decided(&decided);
            }
            (Some(draft), None) => {
                self.deferred =
                    Some(Box::new(Deferred { draft, results: std::mem::take(&mut riders), since }))
            }
            (None, _) => {}
        }
        let waiting = self.queue.front().filter(|_| !wants.is_empty()).map(|call| call.op.clone());
        wants.into_iter().for_each(|want| self.fetch(cx, want));
        results.iter().map(|(call, _)| &call.op).chain(&waiting).for_each(|op| self.read_ahead(cx, op));
        results.append(&mut riders);
        self.answer_when_saved(cx, results);
        count
    }

    pub(super) fn own_caller(&self) -> Caller {
        let is_own_update = |call: &&Call| call.is_update() && call.guest().is_none();
        let waiting = || self.queue.iter().filter(is_own_update);
        let tried = || self.pipeline.calls().chain(self.relays.calls()).filter(is_own_update);
        let confirmed = waiting().chain(tried()).map(|call| call.id.counter).min().unwrap_or(0);
        Caller { confirmed, clean: tried().next().is_none() && waiting().all(|call| !call.in_doubt) }
    }
}

/// Runs one call, or puts it back in the queue.
fn try_call(
    cx: &mut Context,
    view: &mut View,
    mut call: Call,
    own: Caller,
    queue: &mut VecDeque<Call>,
) -> Option<(Call, Result<Outcome>)> {
    let caller = call.guest().map_or(own, |guest| Caller { confirmed: guest.confirmed, clean: false });
    if call.guest().is_none() {
        call.note_seen(Some(view.saved));
    }
    match view.run(&mut call, caller, cx.sessions) {
        Tried::Done(result) => return Some((call, result)),
        Tried::Repeated(result) => {
            cx.stats.repeats_stopped += 1;
            return Some((call, result));
        }
        Tried::BelowFloor => match call.guest().filter(|_| !call.in_doubt) {
            Some(guest) => guest.tell(cx, Relayed::BelowFloor(view.saved)),
            None => return Some((call, Err(Error::Unknown { inode: view.inode, down: Vec::new() }))),
        },
        Tried::Waiting => queue.push_back(call),
    }
    None
}
