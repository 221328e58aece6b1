//! The failure detector for one server. A wrong verdict costs time, never safety, which rests on leases and grants.
//!
//! A server that leaves a ping unanswered goes through three stages, and any message from it ends them all:
//!
//! 1. It is **silent**. If its set cannot write without it, the transport is asked to check the connection, which a
//!    firewall or a broken route may have killed while the server lives.
//! 2. It is **suspect**, and no quorum counts on it.
//! 3. Its connection is closed, which drops all that was queued for it.

use std::time::Duration;

use sixfold_protocol::Instant;
use sixfold_protocol::timing::{RECHECK_AFTER, SUSPECT_AFTER, Timeout};

/// A connection under check has this long to come back, because a new session costs the client its grants.
const CHECK_GRACE: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Default)]
pub(super) struct Liveness {
    heard_at: Instant,
    /// When the oldest ping went out that no message has followed.
    unanswered_since: Option<Instant>,
    /// When the transport was first asked to check the connection.
    checked_since: Option<Instant>,
    is_suspect: bool,
}

impl Liveness {
    pub(super) fn heard_at(&self) -> Instant {
        self.heard_at
    }

    pub(super) fn unanswered_since(&self) -> Option<Instant> {
        self.unanswered_since
    }

    pub(super) fn is_suspect(&self) -> bool {
        self.is_suspect
    }

    /// Notes any message from the server. Returns whether the server was suspect.
    pub(super) fn note_heard(&mut self, now: Instant) -> bool {
        std::mem::replace(self, Self { heard_at: now, ..Self::default() }).is_suspect
    }

    pub(super) fn note_ping(&mut self, now: Instant) {
        self.unanswered_since.get_or_insert(now);
    }

    /// Notes that the connection is being checked. Returns whether the transport may now replace it.
    pub(super) fn note_check(&mut self, now: Instant) -> bool {
        now >= *self.checked_since.get_or_insert(now) + CHECK_GRACE
    }

    /// Notes that the connection has ended. Returns since when it was being checked, if it was.
    pub(super) fn note_closed(&mut self) -> Option<Instant> {
        self.unanswered_since = None;
        self.checked_since
    }

    /// Moves on from silent to suspect. Returns false if the server was suspect already.
    pub(super) fn suspect(&mut self) -> bool {
        !std::mem::replace(&mut self.is_suspect, true)
    }

    /// When a server that is not yet suspect becomes so. `expiry` gives the time at which a timeout runs out, and
    /// `is_only_one` says that the rest of the set answers and that a witness has been heard. If not, the timeout is `more_after`.
    pub(super) fn suspect_at(
        expiry: impl Fn(Timeout) -> Instant,
        is_only_one: bool,
        more_after: Timeout,
        now: Instant,
    ) -> Instant {
        match is_only_one {
            true => expiry(SUSPECT_AFTER),
            false => (now + RECHECK_AFTER).clamp(expiry(SUSPECT_AFTER), expiry(more_after)),
        }
    }
}
