//! Getting round one dead connection to a server that is alive, as a firewall or a broken route leaves.
//!
//! A set with six servers does without that one. A set that lacks another already saves nothing until the
//! connection is replaced, so a client then **doubts** it at once. It cannot tell a dead connection from a
//! busy server, and a new session would only add to the work of that. So it leaves the verdict to the network.

use std::time::Duration;

use sixfold_protocol::machine::Action;
use sixfold_protocol::{Instant, SET_SIZE, ServerId, WRITE_QUORUM};

use super::{LISTEN_AGAIN_AFTER, Sessions, Timeout};

/// A server counts as silent once a ping has been unanswered this long.
pub(super) const SILENT_AFTER: Timeout = Timeout::new(100, 1);
/// A doubted connection has this long to come back, because a new session costs the client its grants.
const GRACE: Duration = Duration::from_millis(400);

impl Sessions {
    /// Doubts the connection to a silent server, if its set cannot do without it.
    pub(super) fn doubt_if_needed(&mut self, server: ServerId, now: Instant) {
        let Some(silent_at) = self.silent_at(server) else {
            return;
        };
        let is_missing = |&other: &ServerId| {
            !self[other].is_answering() || self.silent_at(other).is_some_and(|at| now >= at)
        };
        if now < silent_at {
            self.wake_at = self.wake_at.min(silent_at);
        } else if SET_SIZE - server.set().servers().filter(is_missing).count() < WRITE_QUORUM {
            let may_end = now >= *self.get(server).doubted_at.get_or_insert(now) + GRACE;
            self.actions.push(Action::Doubt { server, may_end });
            self.wake_at = self.wake_at.min(now + LISTEN_AGAIN_AFTER);
        }
    }

    fn silent_at(&self, server: ServerId) -> Option<Instant> {
        self[server].unanswered_since.map(|since| since + self.allow_ping(SILENT_AFTER, server, since))
    }
}
