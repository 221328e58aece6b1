//! Running every waiting call under the lock, into one log entry.

use std::collections::VecDeque;

use sixfold_protocol::identity::Identity;
use sixfold_protocol::item::Key;
use sixfold_protocol::message::{Forwarded, Mode};
use sixfold_protocol::metadata::Life;
use sixfold_protocol::op::{Op, Outcome, ReadOp};
use sixfold_protocol::{Error, READ_QUORUM, Result, WRITE_QUORUM};

use super::defer::{Deferred, can_wait};
use super::{Context, Inode, Members};
use crate::Locking;
use crate::apply::{self, Caller, Tried, View};
use crate::call::Call;

/// A batch takes no more calls once it has this many bytes, which bounds a log entry.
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

    /// Answers a read on the spot, if the cache can. Most reads are such, and need never become calls.
    pub(crate) fn read_at_once(
        &mut self,
        cx: &Context,
        read_op: &ReadOp,
        identity: &Identity,
    ) -> Option<Outcome> {
        let term = self.term.as_mut()?;
        term.drop_dead_followers(cx);
        // A recalled holder's turn is only for the calls that it has already.
        let is_calm = cx.config.locking != Locking::PerOp && !term.is_recalled();
        (is_calm && self.is_readable(cx)).then(|| self.read_ahead_of_log(cx, read_op, identity))?
    }

    fn is_readable(&self, cx: &Context) -> bool {
        self.term.as_ref().is_some_and(|term| term.is_serving() && term.leased(cx).count() >= READ_QUORUM)
    }

    /// Answers the stats and lookups that need not wait for any log entry. A path through a hot inode
    /// makes several of them, one after another.
    fn overtake(&mut self, cx: &mut Context) {
        for _ in 0..self.queue.len() {
            let Some(call) = self.queue.pop_front() else { break };
            let outcome = match &call.op {
                Op::Read(read_op) => self.read_ahead_of_log(cx, read_op, &call.identity),
                _ => None,
            };
            match outcome {
                Some(outcome) => self.answer(cx, call, Ok(outcome)),
                None => self.queue.push_back(call),
            }
        }
    }

    fn read_ahead_of_log(&self, cx: &Context, read_op: &ReadOp, identity: &Identity) -> Option<Outcome> {
        match read_op {
            ReadOp::Stat if self.pipeline.is_empty() => apply::stat(&self.cache.metadata).map(Outcome::Attrs),
            ReadOp::Stat => self.pipeline.stat_before_in_flight(cx.now).map(Outcome::Attrs),
            ReadOp::Lookup(name) => {
                // A `chmod` that is not committed yet may still be dropped, so it must not let anybody in.
                if self
                    .cache
                    .permissions_changed_after
                    .is_some_and(|version| version >= self.pipeline.committed())
                {
                    return None;
                }
                let key = Key::entry(name);
                apply::lookup(self.id, &self.cache, identity, name, &key)
                    .filter(|_| !self.pipeline.changes(&key))
                    .map(Outcome::DirEntry)
            }
            _ => None,
        }
    }

    /// The members of the next log entry, if one can be sent now.
    pub(super) fn members(&self, cx: &Context) -> Option<Members> {
        let term = self.term.as_ref().filter(|term| term.lock.mode == Mode::Exclusive)?;
        let members = term.members(cx);
        let ready =
            self.pipeline.has_room() && self.pipeline.committed() >= term.start && !self.needs_recovery;
        (ready && members.iter().flatten().count() >= WRITE_QUORUM).then_some(members)
    }

    /// Runs up to `limit` calls, write operations only if there are `members`, and returns how many ran.
    pub(super) fn run_batch(&mut self, cx: &mut Context, members: Option<Members>, limit: usize) -> usize {
        let cutoff = self.term.as_ref().and_then(|term| term.cutoff).unwrap_or(u64::MAX);
        let own = self.own_caller();
        let (inode, lack_of_room) = (self.id, cx.sessions.lack_of_room(self.id.set()));
        let (earlier, mut waiting_calls, since) = match self.deferred.take().map(|deferred| *deferred) {
            Some(Deferred { batch, results, since }) => (Some(batch), results, since),
            None => (None, Vec::new(), cx.now),
        };
        let (cache, batch) = (&mut self.cache, None);
        let mut view = View {
            inode,
            now: cx.now,
            wall: cx.wall,
            lack_of_room,
            committed: self.pipeline.committed().seq,
            cache,
            batch,
            changed: false,
            wants: Vec::new(),
            identity: Identity::default(),
        };
        let (mut results, mut count, mut bytes) = (Vec::new(), 0, 0);
        // Whether any change but those of the waiting calls, which can wait, needs a log entry now.
        let mut urgent = false;
        for _ in 0..self.queue.len() {
            let Some(call) = self.queue.pop_front() else { break };
            // Nothing can change a deleted inode, so a write operation of one needs no log entry.
            let allowed = !call.is_write() || members.is_some() || view.cache.metadata.life == Life::Gone;
            let fits = call.serial < cutoff && count < limit && bytes < BATCH_BYTES;
            if !(allowed && fits) {
                self.queue.push_back(call);
            } else if let Some((call, result)) = try_call(cx, &mut view, call, own, &mut self.queue) {
                (count, bytes) = (count + 1, bytes + call.bytes());
                let rides = can_wait(&call) && cx.config.locking != Locking::PerOp;
                urgent |= std::mem::take(&mut view.changed) && !rides;
                if rides { &mut waiting_calls } else { &mut results }.push((call, result));
            }
        }
        let View { batch, wants, .. } = view;
        let members = members.filter(|_| urgent);
        let decided = members.and(earlier.as_ref()).map(|earlier| earlier.items.clone()).unwrap_or_default();
        let batch = earlier.into_iter().chain(batch).reduce(|mut earlier, later| {
            earlier.absorb(later);
            earlier
        });
        match (batch, members) {
            (Some(batch), Some(members)) => {
                self.send_batch(cx, batch, members);
                self.pipeline.note_decided(&decided);
            }
            (Some(batch), None) => {
                self.deferred =
                    Some(Box::new(Deferred { batch, results: std::mem::take(&mut waiting_calls), since }))
            }
            (None, _) => {}
        }
        let waiting = self.queue.front().filter(|_| !wants.is_empty()).map(|call| call.op.clone());
        wants.into_iter().for_each(|want| self.fetch(cx, want));
        results.iter().map(|(call, _)| &call.op).chain(&waiting).for_each(|op| self.read_ahead(cx, op));
        results.append(&mut waiting_calls);
        self.answer_when_committed(cx, results);
        count
    }

    pub(super) fn own_caller(&self) -> Caller {
        let is_own_write = |call: &&Call| call.is_write() && call.remote_caller().is_none();
        let waiting = || self.queue.iter().filter(is_own_write);
        let tried = || self.pipeline.calls().chain(self.forwards.calls()).filter(is_own_write);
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
    let caller = call
        .remote_caller()
        .map_or(own, |remote_caller| Caller { confirmed: remote_caller.confirmed, clean: false });
    if call.remote_caller().is_none() {
        call.note_seen(Some(view.committed));
    }
    match view.run(&mut call, caller, cx.sessions) {
        Tried::Done(result) => return Some((call, result)),
        Tried::Repeated(result) => {
            cx.stats.repeats_stopped += 1;
            return Some((call, result));
        }
        Tried::BelowLowWaterMark => match call.remote_caller().filter(|_| !call.in_doubt) {
            Some(remote_caller) => remote_caller.tell(cx, Forwarded::BelowLowWaterMark(view.committed)),
            None => return Some((call, Err(Error::Unknown { inode: view.inode, down: Vec::new() }))),
        },
        Tried::Waiting => queue.push_back(call),
    }
    None
}
