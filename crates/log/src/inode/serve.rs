//! Running every waiting call under the lock, into one log entry.

use sixfold_protocol::message::{Forwarded, Mode};
use sixfold_protocol::{LogError, READ_QUORUM, WRITE_QUORUM};

use super::defer::{Deferred, can_wait};
use super::{Context, Inode, Members};
use crate::Locking;
use crate::StateMachine;
use crate::call::Call;
use crate::reply_cache::{Caller, Tried, run_once};
use crate::{Object, Snapshot};

/// A batch takes no more calls once it has this many bytes, which bounds a log entry.
pub(super) const BATCH_BYTES: usize = 2 << 20;

impl<S: StateMachine> Inode<S> {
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
    pub(crate) fn read_at_once(&mut self, cx: &Context, op: &S::Op) -> Option<S::Output> {
        let term = self.term.as_mut()?;
        term.drop_dead_followers(cx);
        // A recalled holder's turn is only for the calls that it has already.
        let is_calm = cx.config.locking != Locking::PerOp && !term.is_recalled();
        (is_calm && self.is_readable(cx)).then(|| self.read_ahead_of_log(cx, op))?
    }

    fn is_readable(&self, cx: &Context) -> bool {
        self.term.as_ref().is_some_and(|term| term.is_serving() && term.leased(cx).count() >= READ_QUORUM)
    }

    /// Answers the stats and lookups that need not wait for any log entry. A path through a hot inode
    /// makes several of them, one after another.
    fn overtake(&mut self, cx: &mut Context) {
        for _ in 0..self.queue.len() {
            let Some(call) = self.queue.pop_front() else { break };
            match self.read_ahead_of_log(cx, &call.op) {
                Some(outcome) => self.answer(cx, call, Ok(outcome)),
                None => self.queue.push_back(call),
            }
        }
    }

    fn read_ahead_of_log(&self, cx: &Context, op: &S::Op) -> Option<S::Output> {
        let snapshot = Snapshot {
            id: self.id,
            cache: &self.cache,
            committed: self.pipeline.committed().seq,
            before_in_flight: (!self.pipeline.is_empty()).then(|| self.pipeline.before_in_flight(cx.now)),
            is_in_flight: &|key| self.pipeline.changes(key),
        };
        S::read_at_once(op, &snapshot)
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
        let (earlier, mut waiting_calls, since) = match self.deferred.take().map(|deferred| *deferred) {
            Some(Deferred { batch, results, since }) => (Some(batch), results, since),
            None => (None, Vec::new(), cx.now),
        };
        let committed = self.pipeline.committed().seq;
        let mut object = Object::new(self.id, (cx.now, cx.wall), cx.sessions, committed, &mut self.cache);
        let mut too_old = Vec::new();
        let (mut results, mut count, mut bytes) = (Vec::new(), 0, 0);
        // Whether any change but those of the waiting calls, which can wait, needs a log entry now.
        let mut urgent = false;
        for _ in 0..self.queue.len() {
            let Some(mut call) = self.queue.pop_front() else { break };
            // Nothing can change a deleted inode, so a write operation of one needs no log entry.
            let allowed = !call.is_write() || members.is_some() || object.is_deleted();
            let fits = call.serial < cutoff && count < limit && bytes < BATCH_BYTES;
            if !(allowed && fits) {
                self.queue.push_back(call);
            } else {
                let remote_caller = call.remote_caller();
                let caller =
                    remote_caller.map_or(own, |remote| Caller { confirmed: remote.confirmed, clean: false });
                if remote_caller.is_none() {
                    call.note_seen(Some(committed));
                }
                let result = match run_once(&mut object, &mut call, caller) {
                    Tried::Done(result) => result,
                    Tried::Repeated(result) => {
                        cx.stats.repeats_stopped += 1;
                        result
                    }
                    Tried::BelowLowWaterMark if remote_caller.is_some() && !call.in_doubt => {
                        too_old.extend(remote_caller);
                        continue;
                    }
                    Tried::BelowLowWaterMark => {
                        Err(LogError::Unknown { inode: self.id, down: Vec::new() }.into())
                    }
                    Tried::Waiting => {
                        self.queue.push_back(call);
                        continue;
                    }
                };
                (count, bytes) = (count + 1, bytes + call.bytes());
                let rides = can_wait(&call) && cx.config.locking != Locking::PerOp;
                urgent |= object.take_changed() && !rides;
                if rides { &mut waiting_calls } else { &mut results }.push((call, result));
            }
        }
        let (batch, wants) = object.finish();
        too_old.into_iter().for_each(|remote| remote.tell(cx, Forwarded::BelowLowWaterMark(committed)));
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
        let waiting =
            self.queue.front().filter(|_| !wants.is_empty()).map(|call| call.properties.data.clone());
        wants.into_iter().for_each(|want| self.fetch(cx, want));
        results
            .iter()
            .map(|(call, _)| &call.properties.data)
            .chain(&waiting)
            .for_each(|data| self.read_ahead(cx, data));
        results.append(&mut waiting_calls);
        self.answer_when_committed(cx, results);
        count
    }

    pub(super) fn own_caller(&self) -> Caller {
        let is_own_write = |call: &&Call<S>| call.is_write() && call.remote_caller().is_none();
        let waiting = || self.queue.iter().filter(is_own_write);
        let tried = || self.pipeline.calls().chain(self.forwards.calls()).filter(is_own_write);
        let confirmed = waiting().chain(tried()).map(|call| call.id.counter).min().unwrap_or(0);
        Caller { confirmed, clean: tried().next().is_none() && waiting().all(|call| !call.in_doubt) }
    }
}
