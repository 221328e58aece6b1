//! The calls that have not run yet or must run again, and the rules for when they fail.
//!
//! Waiting behind other work is no reason to fail. Every queue is fair, and a program that waits makes no more calls,
//! so an overload only slows programs down. A call fails if its set is short of servers or disks, or if its inode meets
//! one **failed attempt** after another: a log entry, recovery or fetch that got its turn and came to nothing.
//! Attempts do not count while the server that they lack is catching up. Under a [`HardWait`](crate::HardWait), no time counts
//! in which any server is missing.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use sixfold_protocol::message::{Forwarded, InodeReply, Mode, Reply};
use sixfold_protocol::timing::{
    BACK_OFF, FAILED_ATTEMPTS_MAX, FAILURE_STREAK_GAP, START_WITHIN, WAIT_MAX, rest_after,
};
use sixfold_protocol::{ClientId, InodeId, Instant, LogError, ServerId, WRITE_QUORUM};

use crate::StateMachine;
use crate::call::{Call, Results};
use crate::context::Context;
use crate::session::QUORUMS;
use crate::slow::Wait;

pub(super) struct Queue<S: StateMachine> {
    inode: InodeId,
    calls: VecDeque<Call<S>>,
    /// The writes that have yet to spend credit. Until they have, they are not among the `calls`.
    throttled: VecDeque<Call<S>>,
    /// Until then, the lock is not asked for and no call is forwarded.
    paused_until: Instant,
    /// When a log entry of this client's was last committed, or its request for the lock moved up.
    moved_at: Instant,
    /// When a server that the writes need last said that its repair is getting on.
    catching_up_at: Instant,
    /// When the calls last found that their set misses a server.
    missed_server_at: Instant,
    /// From the first to the last of the latest run of failed attempts.
    failures: Option<Range<Instant>>,
    pub(super) undecided: Option<Box<Undecided>>,
}

/// A run of recoveries that could not decide. While the same servers answer, the next will hardly do better.
pub(crate) struct Undecided {
    /// The sum of the rests so far. The time in which nobody wanted the inode does not count.
    rested: Duration,
    rest_until: Instant,
    down: Vec<ServerId>,
}

impl<S: StateMachine> Queue<S> {
    pub(super) fn new(inode: InodeId) -> Self {
        let (calls, throttled, paused_until, moved_at, catching_up_at, missed_server_at) = Default::default();
        Self {
            inode,
            calls,
            throttled,
            paused_until,
            moved_at,
            catching_up_at,
            missed_server_at,
            failures: None,
            undecided: None,
        }
    }

    /// Takes a call that has not been tried yet.
    pub(super) fn submit(&mut self, call: Call<S>) {
        if call.needs_write_credit() { self.throttled.push_back(call) } else { self.push(call) }
    }

    /// Lets in the writes that there is credit for, and those that are to [fail](Self::expire). The wait for credit counts
    /// towards no deadline, since the writes that have the credit have deadlines of their own.
    pub(super) fn admit_writes(&mut self, cx: &mut Context) {
        let set = self.inode.set();
        if self.has_throttled() && cx.sessions.working(set) < WRITE_QUORUM {
            self.note_failed_attempt(cx.now);
        }
        while let Some(index) = self.throttled.iter().position(|call| call.gives_up(cx.now)) {
            self.calls.extend(self.throttled.remove(index));
        }
        while let Some(mut call) = self.throttled.pop_front() {
            call.renew_wait(cx.now);
            if !(self.must_fail(cx, &call) || call.spend_write_credit(cx)) {
                return self.throttled.push_front(call);
            }
            self.push(call);
        }
    }

    pub(super) fn has_throttled(&self) -> bool {
        !self.throttled.is_empty()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub(super) fn len(&self) -> usize {
        self.calls.len()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Call<S>> {
        self.calls.iter()
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Call<S>> {
        self.calls.iter_mut()
    }

    pub(super) fn push_back(&mut self, call: Call<S>) {
        self.calls.push_back(call);
    }

    /// Puts back calls that were taken out for a moment. They go ahead of the rest.
    pub(super) fn put_back(&mut self, calls: Vec<Call<S>>) {
        calls.into_iter().rev().for_each(|call| self.calls.push_front(call));
    }

    pub(super) fn push(&mut self, call: Call<S>) {
        if call.properties.jumps_queue { self.calls.push_front(call) } else { self.calls.push_back(call) }
    }

    pub(super) fn push_front(&mut self, call: Call<S>) {
        self.calls.push_front(call);
    }

    pub(super) fn take(&mut self, count: usize) -> impl Iterator<Item = Call<S>> {
        self.calls.drain(..count)
    }

    /// Offers each call to `take` in order. The calls that `take` gives back keep their order.
    pub(super) fn offer_each(&mut self, mut take: impl FnMut(Call<S>) -> Option<Call<S>>) {
        for _ in 0..self.calls.len() {
            if let Some(call) = self.calls.pop_front().and_then(&mut take) {
                self.calls.push_back(call);
            }
        }
    }

    /// Takes back calls that have run, but whose log entries may or may not commit. They go ahead of newer calls.
    pub(super) fn retry(&mut self, results: Results<S>) {
        for (mut call, _) in results.into_iter().rev() {
            call.in_doubt |= call.is_write();
            self.calls.push_front(call);
        }
        self.calls.iter_mut().for_each(|call| S::forget_uncommitted(&mut call.op));
    }

    /// A new lock term may show that what blocked a call has gone.
    pub(super) fn unblock(&mut self) {
        self.undecided = None;
        self.calls.iter_mut().for_each(|call| call.blocked_by = None);
    }

    pub(super) fn renew_deadlines(&mut self, now: Instant) {
        self.calls.iter_mut().for_each(|call| call.renew_wait(now));
    }

    /// The lock that the calls need. Writes that could not commit anyway must not keep readers out.
    pub(super) fn mode(&self, cx: &Context) -> Mode {
        let writes = self.iter().any(Call::is_write) && cx.has_quorum(self.inode, Mode::Exclusive);
        if writes { Mode::Exclusive } else { Mode::Shared }
    }

    /// Whether the servers would give this client the lock for these calls. Only a home can store a read-only client's file locks.
    pub(super) fn may_be_led(&self, cx: &Context) -> bool {
        cx.config.may_lead(self.inode) && !(cx.config.read_only && self.iter().any(Call::is_write))
    }

    pub(super) fn is_paused(&self, at: Instant) -> bool {
        at < self.paused_until || self.undecided.as_ref().is_some_and(|run| at < run.rest_until)
    }

    pub(super) fn back_off(&mut self, now: Instant) {
        self.paused_until = now + (self.failing_for(now) / 32).clamp(BACK_OFF.start, BACK_OFF.end);
    }

    /// The length of the present run of failed attempts.
    pub(super) fn failing_for(&self, now: Instant) -> Duration {
        self.recent_failures(now).map_or(Duration::ZERO, |run| run.end - run.start)
    }

    pub(super) fn note_commit(&mut self, now: Instant) {
        self.moved_at = now;
    }

    /// Notes that the lock's queue moves. A remote caller's deadline stands, and that caller hears of it with its call.
    pub(super) fn note_moved_up(&mut self, now: Instant) {
        self.moved_at = now;
        self.iter_mut().filter(|call| call.is_own()).for_each(|call| call.renew_wait(now));
    }

    /// A repair can take hours. The failed attempts stay on record, since they make the calls look for a way round it.
    pub(super) fn note_catching_up(&mut self, now: Instant) {
        self.catching_up_at = now;
        self.note_moved_up(now);
    }

    pub(super) fn note_failed_attempt(&mut self, now: Instant) {
        self.failures = Some(self.recent_failures(now).map_or(now, |run| run.start)..now);
    }

    /// Sends the writes to the home if attempts are failing on a slow link. Others can wait for the lock only so long, and
    /// would take it away from every further attempt.
    pub(super) fn follow_link(&mut self, cx: &Context) {
        if self.recent_failures(cx.now).is_some() && cx.sessions.is_link_slow(self.inode.set(), cx.now) {
            self.calls.iter_mut().for_each(|call| call.is_on_slow_link |= call.is_write());
        }
    }

    /// Whether there are writes that need a server which is unlikely to take them. A laggard gets one attempt.
    pub(super) fn lacks_sound_fifth(&self, cx: &Context) -> bool {
        let set = self.inode.set();
        cx.sessions.needs_unsound_server(set)
            && (self.recent_failures(cx.now).is_some() || cx.sessions.needs_full_or_hung_server(set))
            && self.iter().any(Call::is_write)
    }

    /// Marks the writes for the home, and clears their way there.
    pub(super) fn note_lack_of_fifth(&mut self, cx: &mut Context) {
        let inode = self.inode;
        self.offer_each(|mut call| {
            if call.properties.is_optional {
                call.answer(cx, Err(LogError::Stalled(inode).into()), None, &[]);
                return None;
            }
            call.lacks_fifth |= call.is_write();
            Some(call)
        });
    }

    pub(super) fn note_undecided(&mut self, cx: &Context) {
        let rested = self.undecided.as_ref().map_or(Duration::ZERO, |run| run.rested);
        let (rest, down) = (rest_after(rested).max(BACK_OFF.start), cx.sessions.down(self.inode.set()));
        self.undecided = Some(Box::new(Undecided { rested: rested + rest, rest_until: cx.now + rest, down }));
        self.note_failed_attempt(cx.now);
    }

    /// Notes any missing server, and ends the rest after an undecided recovery if other servers answer now.
    pub(super) fn follow_servers(&mut self, cx: &Context) {
        if self.iter().chain(&self.throttled).any(Call::outlasts_outages)
            && cx.sessions.misses_server(self.inode.set())
        {
            self.missed_server_at = cx.now;
            let working = cx.sessions.working(self.inode.set());
            let keeps_failing =
                self.recent_failures(cx.now).is_some_and(|run| cx.now - run.start >= FAILED_ATTEMPTS_MAX);
            // These would fail but for their hard waits.
            let is_in_outage = |call: &&Call<S>| {
                working < QUORUMS[call.mode() as usize] || keeps_failing || cx.now >= call.deadline
            };
            let calls = self.iter().chain(&self.throttled).filter(is_in_outage);
            calls.flat_map(|call| &call.hard_wait).for_each(|wait| wait.note_outage());
        }
        self.undecided.take_if(|run| run.down != cx.sessions.down(self.inode.set()));
    }

    fn recent_failures(&self, now: Instant) -> Option<&Range<Instant>> {
        self.failures.as_ref().filter(|run| now - run.end < FAILURE_STREAK_GAP)
    }

    /// When a call must end, as things stand.
    pub(super) fn deadline(&self, call: &Call<S>, now: Instant) -> Instant {
        let since = self.waits_since(call).max(self.catching_up_at);
        let own = if call.outlasts_outages() { call.deadline.max(since + WAIT_MAX) } else { call.deadline };
        let failing = self.recent_failures(now).map(|run| run.start.max(since) + FAILED_ATTEMPTS_MAX);
        failing.map_or(own, |deadline| deadline.min(own))
    }

    fn waits_since(&self, call: &Call<S>) -> Instant {
        if call.outlasts_outages() { call.arrived_at.max(self.missed_server_at) } else { call.arrived_at }
    }

    /// Hands back the remote callers' calls whose time is up, or for which this home reaches too few sound servers or is too slow.
    /// Returns whether any was merely late, and so will be sent again.
    pub(super) fn decline_remote_callers(&mut self, cx: &mut Context) -> bool {
        let is_failing =
            self.recent_failures(cx.now).is_some_and(|run| run.end - run.start >= START_WITHIN / 2);
        let mut any_late = false;
        let is_unwanted = |queue: &Self, cx: &Context, call: &Call<S>| {
            !call.is_own() && (cx.now >= call.deadline || !queue.is_fit_home(cx, call))
        };
        while let Some(index) = self.calls.iter().position(|call| is_unwanted(self, cx, call))
            && let Some(call) = self.calls.remove(index)
        {
            let reply = match !is_failing && self.is_fit_home(cx, &call) {
                true => {
                    Forwarded::Late { in_doubt: call.in_doubt, has_moved: self.moved_at > call.arrived_at }
                }
                false => Forwarded::Declined { in_doubt: call.in_doubt },
            };
            any_late |= matches!(reply, Forwarded::Late { .. });
            if let Some(caller) = call.remote_caller().filter(|_| self.catching_up_at > call.arrived_at) {
                cx.sessions.reply(caller.link, Reply::Inode(self.inode, InodeReply::CatchingUp));
            }
            call.hand_back(cx, reply, &[]);
        }
        any_late
    }

    /// Whether this home does not lag, and reaches enough sound servers for a remote caller's call.
    pub(super) fn is_fit_home(&self, cx: &Context, call: &Call<S>) -> bool {
        cx.config.host.is_none_or(|host| !cx.sessions.lags(host))
            && cx.has_quorum(self.inode, call.mode())
            && !cx.sessions.is_refused_leases(self.inode.set(), call.mode())
            && !(call.may_find_sounder_home() && cx.sessions.needs_unsound_server(self.inode.set()))
    }

    /// Whether there are remote callers, and all of them could find a home that reaches five servers.
    pub(super) fn may_try_other_homes(&self) -> bool {
        !self.iter().all(Call::is_own)
            && self.iter().filter_map(Call::remote_caller).all(|caller| caller.reaches_five)
    }

    pub(super) fn decline_all_remote_callers(&mut self, cx: &mut Context) {
        self.hand_back_if(cx, |call| {
            (!call.is_own()).then_some(Forwarded::Declined { in_doubt: call.in_doubt })
        });
    }

    /// Has a remote caller try its calls again, wherever the lock is by then.
    pub(super) fn hand_back_calls_of(&mut self, cx: &mut Context, client: ClientId) {
        self.hand_back_if(cx, |call| {
            let is_theirs = call.remote_caller().is_some() && call.id.client == client;
            is_theirs.then_some(Forwarded::Late { in_doubt: call.in_doubt, has_moved: false })
        });
    }

    fn hand_back_if(&mut self, cx: &mut Context, reply: impl Fn(&Call<S>) -> Option<Forwarded>) {
        self.offer_each(|call| {
            let Some(reply) = reply(&call) else { return Some(call) };
            call.hand_back(cx, reply, &[]);
            None
        });
    }

    /// Refuses the changes that no log entry could commit for want of room, unless they may have run already. A client that
    /// misses a server leaves its own to the home, which may reach that one.
    pub(super) fn refuse_if_exhausted(&mut self, cx: &mut Context) {
        let set = self.inode.set();
        let Some(error) = cx.sessions.exhaustion(set, cx.now) else { return };
        let reaches_all = cx.sessions.down(set).is_empty();
        self.offer_each(|call| {
            // Any other write may turn out to need no log entry.
            let may_refuse = call.properties.caches_reply && !call.properties.waits_for_room;
            let is_refused = may_refuse && !call.in_doubt && (reaches_all || !call.is_own());
            if !is_refused {
                return Some(call);
            }
            call.answer(cx, Err(error.clone().into()), None, &[]);
            None
        });
    }

    /// Fails this client's own calls that have waited too long, have lost their permit, or for which the set has too few servers.
    ///
    /// A call does not fail while a home may still start a copy of it. Otherwise a write could appear after
    /// its caller had been told that it failed, and had read that it was absent.
    pub(super) fn expire(&mut self, cx: &mut Context) {
        let (inode, set) = (self.inode, self.inode.set());
        let working = cx.sessions.working(set);
        let lacks_servers = |call: &Call<S>| working < QUORUMS[call.mode() as usize];
        // Servers that keep coming and going, or whose disks hang, never count as an outage. This ends such waits.
        let is_failing = |call: &Call<S>| {
            lacks_servers(call)
                && working + cx.sessions.count_swamped(set, cx.now) < QUORUMS[call.mode() as usize]
        };
        if self.iter().any(is_failing) {
            self.note_failed_attempt(cx.now);
        }
        // A remote caller's deadline is a promise to that caller, and stands.
        self.iter_mut()
            .filter(|call| call.is_own())
            .for_each(|call| call.excuse_pause(cx.sessions.resumed_at()));
        if self.iter().any(Call::is_own) && cx.sessions.is_busy(set, cx.now) {
            self.iter_mut().filter(|call| call.is_own()).for_each(|call| call.renew_wait(cx.now));
        }
        while let Some(index) = self.calls.iter().position(|call| self.must_fail(cx, call))
            && let Some(call) = self.calls.remove(index)
        {
            let down = cx.sessions.down(set);
            let disks_hang = cx.has_quorum(inode, call.mode()) && lacks_servers(&call);
            let error = match self.outage(cx, &call) {
                _ if call.in_doubt => LogError::Unknown { inode, down },
                _ if call.gives_up(cx.now) => LogError::Interrupted { inode, down },
                Some(error) => error,
                None if disks_hang || cx.now >= call.deadline || call.is_withdrawn() => {
                    LogError::Stalled(inode)
                }
                None => LogError::Undecided { inode, down },
            };
            call.answer(cx, Err(error.into()), None, &[]);
        }
    }

    fn must_fail(&self, cx: &Context, call: &Call<S>) -> bool {
        (call.gives_up(cx.now)
            || cx.now >= self.deadline(call, cx.now)
            || self.outage(cx, call).is_some()
            || call.is_withdrawn())
            && cx.now >= call.forwarded_until
    }

    fn outage(&self, cx: &Context, call: &Call<S>) -> Option<LogError> {
        cx.sessions.outage(self.inode.set(), call.mode(), self.waits_since(call), cx.now)
    }

    /// What keeps the calls from even being tried, if anything does.
    pub(super) fn wait(&self, cx: &Context) -> Option<Wait> {
        if self.iter().all(|call| cx.has_quorum(self.inode, call.mode())) {
            return self.is_paused(cx.now).then_some(Wait::Local("pausing before a retry"));
        }
        Some(Wait::on("short of a quorum, without", self.inode, |slot| {
            !cx.session(self.inode, slot).is_answering()
        }))
    }

    pub(super) fn record_wait(&mut self, cx: &mut Context, wait: Wait) {
        for call in &mut self.calls {
            call.record_wait(cx, call.blocked_by.map_or(wait, Wait::Transaction));
        }
        self.throttled.iter_mut().for_each(|call| call.record_wait(cx, Wait::Local("waiting for credit")));
    }
}
