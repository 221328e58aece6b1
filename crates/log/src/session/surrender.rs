//! Giving up the lease from a server that a release has not reached.
//!
//! Only this client may have lost that server. The grant would then stand there until the lease ran out, and keep out any
//! client that has lost another server. So this client stops trusting the lease, and has the server's peers say so.
//!
//! A home never does this. Its lease is short, and its read leases rest on it.

use sixfold_protocol::message::{Mode, Request, Surrender};
use sixfold_protocol::timing::RECHECK_AFTER;
use sixfold_protocol::{Instant, ServerId, SetId};

use super::Sessions;

/// What a client knows of its releases at one server. It outlasts a session, as the server's grants do.
#[derive(Clone, Copy, Default)]
pub(super) struct Releases {
    /// When the client last released a lock, until it knows that the server has heard.
    unconfirmed: Option<Instant>,
    /// The leases that were asked for before this time have been surrendered.
    surrendered_before: Instant,
    /// The server has given a lease since then.
    has_lease: bool,
}

impl Releases {
    /// Notes the pong to a ping that was sent `at`. Returns whether its lease may be trusted. If that lease has been
    /// surrendered, the server may have revoked the grants since it sent the pong.
    pub(super) fn note_pong(&mut self, at: Instant) -> bool {
        self.unconfirmed.take_if(|released_at| *released_at < at);
        self.has_lease = at >= self.surrendered_before;
        self.has_lease
    }
}

impl Sessions {
    pub(crate) fn note_release(&mut self, set: SetId, now: Instant) {
        if self.config.host.is_none() {
            set.servers().for_each(|server| self.get(server).releases.unconfirmed = Some(now));
            self.wake_at = self.wake_at.min(now + RECHECK_AFTER);
        }
    }

    /// Finds out whether a server has missed a release, since no call of this client's waits for that.
    pub(super) fn follow_release(&mut self, server: ServerId, now: Instant) {
        let Releases { unconfirmed: Some(since), has_lease: true, .. } = self[server].releases else {
            return;
        };
        // A probe may ask for a run at once, and this is one.
        let wake_at = self.wake_at.min(now + RECHECK_AFTER);
        if self[server].is_reachable() {
            self.probe(server, since, now);
        } else if self.has_quorum(server.set(), Mode::Exclusive) {
            self.surrender_lease(server, now);
        } else {
            return;
        }
        self.wake_at = wake_at;
    }

    fn surrender_lease(&mut self, server: ServerId, now: Instant) {
        let session = self.get(server);
        session.lease_until = session.lease_until.min(now);
        session.releases = Releases { surrendered_before: now, ..Releases::default() };
        let surrender = Surrender { client: self.config.id, before: now };
        for peer in server.set().servers().filter(|&peer| peer != server) {
            self.send(peer, Request::Surrender(server, surrender));
        }
        // The pings that are on their way no longer bring a lease.
        self.ping(server, now);
    }
}
