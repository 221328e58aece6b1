//! Noticing that a server has stopped: pings, and the stages from an unanswered one to a closed connection.

use std::time::Duration;

use sixfold_protocol::machine::Action;
use sixfold_protocol::message::{Lease, Request};
use sixfold_protocol::timing::{
    CLOSE_AFTER, CUT_OFF_AFTER, HOSTED_LEASE, PROBE_AFTER, RECHECK_AFTER, SILENCE_MAX, SILENT_AFTER,
    SUSPECT_MORE_AFTER, WITNESS_AFTER,
};
use sixfold_protocol::{Instant, ServerId, WRITE_QUORUM, is_planted};

use super::liveness::Liveness;
use super::{Session, Sessions, State};

/// The ping timeout for a server that has just had a standing queue.
const SUSPECT_OVERLOADED_AFTER: Duration = Duration::from_secs(3);
/// A client's link counts as full for this long after a server has said that a request is arriving slowly.
const LINK_FULL_FOR: Duration = Duration::from_secs(5);

impl Sessions {
    /// Finds out soon whether a call that is held up is waiting for a server that has stopped.
    ///
    /// Each answer doubles the wait for the next ping. A server that answers is only busy, and the pings
    /// of a thousand waiting clients would keep it so.
    pub(crate) fn probe(&mut self, server: ServerId, waiting_since: Instant, now: Instant) {
        let liveness = self[server].liveness;
        let pause = self.allow_ping(PROBE_AFTER, server, now).max(liveness.heard_at() - waiting_since);
        match liveness.unanswered_since() {
            None if now - liveness.heard_at() >= pause => self.ping(server, now),
            Some(since) if now - since >= WITNESS_AFTER => {
                // Another server's answer shows that the silence is not this client's own deafness.
                let is_free = |&other: &ServerId| {
                    self[other].is_answering() && self[other].liveness.unanswered_since().is_none()
                };
                if self.last_heard_at() < since + WITNESS_AFTER
                    && let Some(witness) = server.set().servers().find(is_free)
                {
                    self.ping(witness, now);
                }
                // The latency may have fallen since `run` worked out how long to wait.
                self.wake_at = now;
            }
            _ => {}
        }
    }

    pub(crate) fn ping(&mut self, server: ServerId, now: Instant) {
        if matches!(self[server].state, State::Opening | State::Open) {
            let lease = Lease { from: now, lasts: self.lease_from(server, now) };
            self.act(Action::Send(server, Request::Ping(lease)));
            self.get(server).liveness.note_ping(now);
            if is_planted!("lease-10-renew-while-idle") && self[server].read_leases_until > Instant(0) {
                self.send(server, Request::RenewReadLeases(now));
            }
            self.get(server).pinged_at = now;
            self.wake_at = self.wake_at.min(now + self.allow_ping(SILENT_AFTER, server, now));
        }
    }

    /// Since when this client has been hearing from some server or other.
    fn in_touch_since(&self, now: Instant) -> Instant {
        if self.is_cut_off(now) { now } else { self.in_touch.start }
    }

    /// Whether the silence of `server` may be this client's own deafness, because it has not heard any other either.
    pub(crate) fn may_be_deaf(&self, server: ServerId, now: Instant) -> bool {
        self.is_cut_off(now)
            || self[server]
                .liveness
                .unanswered_since()
                .is_some_and(|since| self.in_touch.end < since + WITNESS_AFTER)
    }

    fn is_cut_off(&self, now: Instant) -> bool {
        now - self.in_touch.end >= CUT_OFF_AFTER
    }

    /// Whether the rest of a server's set keeps up with this client. The slow link is then that server's, and the set is
    /// better off without it.
    pub(super) fn is_slow_alone(&self, server: ServerId, now: Instant) -> bool {
        let keeps_up = |it: &Session| it.is_answering() && !it.is_receiving(now);
        let is_excused = self[server].slow_request_at.is_some_and(|at| at >= self[server].arrived_through);
        !is_excused && server.set().servers().all(|other| other == server || keeps_up(&self[other]))
    }

    pub(super) fn handle_heard(&mut self, server: ServerId, now: Instant) {
        self.in_touch = self.in_touch_since(now)..now;
        if self.get(server).liveness.note_heard(now) {
            self.note_change(server.set(), now);
        }
    }

    /// Reconnects and acts on silence, as far as either is due.
    pub(crate) fn run(&mut self, now: Instant) {
        if now < self.wake_at {
            return;
        }
        self.wake_at = Instant(u64::MAX);
        let last_heard_at = self.last_heard_at();
        for server in self.servers() {
            self.follow_release(server, now);
            self.check_connection_if_needed(server, now);
            let due = match (self[server].state, self[server].liveness.unanswered_since()) {
                (State::Closed { retry_at }, _) => retry_at,
                (_, Some(_)) if self.is_excused(server, now) => now + RECHECK_AFTER,
                (_, Some(since)) => self.next_stage_at(server, since, last_heard_at, now),
                (_, None) => continue,
            };
            if now < due {
                self.wake_at = self.wake_at.min(due);
            } else if let State::Closed { .. } = self[server].state {
                self.connect(server, now);
            } else if self.get(server).liveness.suspect() {
                self.wake_at = self.wake_at.min(now + RECHECK_AFTER);
                self.note_change(server.set(), now);
            } else {
                self.act(Action::Disconnect(server));
                self.handle_lost(server, now);
            }
        }
    }

    /// Has the transport check the connection to a silent server, if its set cannot write without it. Only the
    /// transport can tell a dead connection from a busy server, to whose load a new session would add.
    fn check_connection_if_needed(&mut self, server: ServerId, now: Instant) {
        let silent_at = |server: ServerId| {
            let since = self[server].liveness.unanswered_since()?;
            Some(since + self.allow_ping(SILENT_AFTER, server, since))
        };
        let is_heard =
            |&other: &ServerId| self[other].is_answering() && silent_at(other).is_none_or(|at| now < at);
        match silent_at(server) {
            Some(at) if now < at => self.wake_at = self.wake_at.min(at),
            Some(_) if self.may_be_crowded_out(server, now) => {}
            Some(_) if server.set().servers().filter(is_heard).count() < WRITE_QUORUM => {
                let may_end = self.get(server).liveness.note_check(now);
                self.act(Action::Suspect { server, may_end });
                self.wake_at = self.wake_at.min(now + RECHECK_AFTER);
            }
            _ => {}
        }
    }

    /// Whether a server's silence may be due to this client's own data, which the set is still receiving. On a full link,
    /// TCP can starve one connection for many seconds, and a new session would only send the data again.
    fn may_be_crowded_out(&self, server: ServerId, now: Instant) -> bool {
        let is_receiving =
            |other: ServerId| self[other].receiving_at.is_some_and(|at| now - at < LINK_FULL_FOR);
        self[server].unanswered_since().is_some_and(|since| now - since < SILENCE_MAX)
            && server.set().servers().any(|other| other != server && is_receiving(other))
    }

    /// Such a server keeps its session. It becomes suspect only if the set can write without it.
    fn is_excused(&self, server: ServerId, now: Instant) -> bool {
        self.may_be_crowded_out(server, now) && !self.down(server.set()).is_empty()
    }

    /// When a server that has left a ping unanswered `since` becomes suspect, or else loses its connection.
    fn next_stage_at(
        &self,
        server: ServerId,
        since: Instant,
        last_heard_at: Instant,
        now: Instant,
    ) -> Instant {
        let close_after = self.latency(server.set()).for_queue(CLOSE_AFTER, &self[server].latency);
        if self[server].liveness.is_suspect() {
            // A new session would cost a swamped server far more than the wait costs this client.
            return self[server].swamped_until().max(since + close_after);
        }
        // If its callers left an overloaded home, the next would take hundreds of locks from it, and so add to its load.
        if self[server].was_overloaded(since) {
            return since + close_after.min(SUSPECT_OVERLOADED_AFTER);
        }
        let expiry = |timeout| since + self.allow_ping(timeout, server, since).min(close_after);
        let rest_answer = server.set().servers().all(|other| other == server || self[other].is_answering());
        // Peers that fall silent together suggest that this home is cut off, and its callers are better off at the next.
        // If one was down before, the next home could not write without this one either.
        let is_recent = |other: ServerId| since - self[other].liveness.heard_at() < HOSTED_LEASE.least();
        let may_be_cut_off = self.config.host.is_some() && server.set().servers().all(is_recent);
        let more_after = if may_be_cut_off { HOSTED_LEASE } else { SUSPECT_MORE_AFTER };
        Liveness::suspect_at(expiry, rest_answer && last_heard_at - since >= WITNESS_AFTER, more_after, now)
    }

    fn last_heard_at(&self) -> Instant {
        self.sessions.iter().map(|session| session.liveness.heard_at()).max().unwrap_or_default()
    }
}
