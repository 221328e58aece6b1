//! Getting round one dead connection to a server that is alive, as a firewall or a broken route leaves.
//!
//! A set with six servers does without that one. A set that lacks another already saves nothing until the
//! connection is replaced, so a client then **doubts** it at once. It cannot tell a dead connection from a
//! busy server, and a new session would only add to the work of that. So it leaves the verdict to the network.

use sixfold_proto::machine::Action;
use sixfold_proto::{Instant, SET_SIZE, ServerId, WRITE_QUORUM};

use super::{LISTEN_AGAIN_AFTER, Session, Sessions, Timeout};
use crate::inode::LOAN_MAX;

/// A server counts as silent once a ping has been unanswered this long.
pub(super) const SILENT_AFTER: Timeout = Timeout::new(100, 1);

impl Session {
    /// Whether a loan may rest on its grants.
    pub(crate) fn backs_loan(&self, until: Instant) -> bool {
        self.is_leased(until) && self.doubted_at.is_none()
    }

    /// When no loan will rest on its grants any more, if it ends now.
    pub(super) fn loans_end_at(&self, now: Instant) -> Instant {
        self.doubted_at.unwrap_or(now) + LOAN_MAX
    }
}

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
            self.get(server).doubted_at.get_or_insert(now);
            // No new session could begin sooner, so the old one has that long to come back.
            let may_end = now >= self[server].loans_end_at(now);
            self.actions.push(Action::Doubt { server, may_end });
            self.wake_at = self.wake_at.min(now + LISTEN_AGAIN_AFTER);
        }
    }

    fn silent_at(&self, server: ServerId) -> Option<Instant> {
        self[server].unanswered_since.map(|since| since + self.allow_ping(SILENT_AFTER, server, since))
    }
}
