//! When a call gives up.
//!
//! Waiting behind other work is no reason: every queue is fair, and a program that waits makes no more
//! calls, so an overload only slows programs down. A call fails if its set is short of servers or disks, or if its
//! inode keeps meeting **failed attempts**, which are tries that got their turn and came to nothing.

use std::ops::Range;
use std::time::Duration;

use sixfold_protocol::{Instant, LogError};

use super::{Context, Inode, START_WITHIN};
use crate::StateMachine;
use crate::call::Call;
use crate::session::QUORUMS;

/// How long a call puts up with one failed attempt after another.
const FAILED_ATTEMPTS_MAX: Duration = Duration::from_secs(20);
/// Failed attempts that are further apart than this have nothing to do with each other. No try takes as long.
const FAILURE_STREAK_GAP: Duration = Duration::from_secs(7);

/// From the first to the last of an inode's latest run of failed attempts.
#[derive(Default)]
pub(super) struct FailureStreak(Option<Range<Instant>>);

impl FailureStreak {
    pub(super) fn note_failed_attempt(&mut self, now: Instant) {
        self.0 = Some(self.current(now).map_or(now, |run| run.start)..now);
    }

    /// Whether it has gone on for long enough to explain a forwarded request that ran out of time.
    pub(super) fn is_lasting(&self, now: Instant) -> bool {
        self.current(now).is_some_and(|run| run.end - run.start >= START_WITHIN / 2)
    }

    fn current(&self, now: Instant) -> Option<&Range<Instant>> {
        self.0.as_ref().filter(|run| now - run.end < FAILURE_STREAK_GAP)
    }

    /// When a call must end, as things stand.
    pub(super) fn deadline<S: StateMachine>(&self, call: &Call<S>, now: Instant) -> Instant {
        let failing = self.current(now).map(|run| run.start.max(call.arrived_at) + FAILED_ATTEMPTS_MAX);
        failing.map_or(call.deadline, |deadline| deadline.min(call.deadline))
    }
}

impl<S: StateMachine> Inode<S> {
    /// Ends a try that has come to nothing.
    pub(super) fn give_up_try(&mut self, cx: &mut Context) {
        self.failure_streak.note_failed_attempt(cx.now);
        self.back_off(cx);
    }

    /// Fails our own calls that have waited too long, or that their set has too few servers for.
    pub(super) fn expire(&mut self, cx: &mut Context) {
        let (inode, set) = (self.id, self.id.set());
        let working = cx.sessions.working(set);
        let lacks_servers = |call: &Call<S>| working < QUORUMS[call.mode() as usize];
        // Servers that keep coming and going never make an outage, nor do those whose disks hang.
        if self.queue.iter().any(lacks_servers) {
            self.failure_streak.note_failed_attempt(cx.now);
        }
        let outage = |cx: &Context, call: &Call<S>| cx.sessions.outage(set, call.mode(), cx.now);
        let is_over = |cx: &Context, call: &Call<S>| {
            (cx.now >= self.failure_streak.deadline(call, cx.now) || outage(cx, call).is_some())
                && cx.now >= call.forwarded_until
        };
        while let Some(index) = self.queue.iter().position(|call| is_over(cx, call))
            && let Some(call) = self.queue.remove(index)
        {
            let down = cx.sessions.down(set);
            let disks_hang = cx.sessions.has_quorum(set, call.mode()) && lacks_servers(&call);
            let error = match outage(cx, &call) {
                _ if call.in_doubt => LogError::Unknown { inode, down },
                Some(error) => error,
                None if disks_hang || cx.now >= call.deadline => LogError::Stalled(inode),
                None => LogError::Undecided { inode, down },
            };
            call.answer(cx, Err(error.into()));
        }
    }
}
