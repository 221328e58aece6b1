//! How long a session's lease is asked for, and how long a home's read leases may be trusted.

use std::time::Duration;

use sixfold_protocol::message::{Lease, Request};
use sixfold_protocol::timing::{HOSTED_LEASE, LEASE_MAX, RECHECK_AFTER, SILENT_AFTER};
use sixfold_protocol::{Instant, READ_QUORUM, SET_SIZE, ServerId, is_planted, unless_planted};

use super::{Sessions, State};

impl Sessions {
    /// The lease to ask for. Clients outside the servers are many, and take the longest so that they ping seldom.
    pub(crate) fn lease(&self, now: Instant) -> Duration {
        // In an overload, one turn of a home can take longer than any round trip before it.
        let hosted = |host: ServerId| match self.has_overloaded_server(host.set(), now) {
            true => LEASE_MAX,
            false => self.latency(host.set()).for_lease(HOSTED_LEASE, &self[host].latency, now),
        };
        unless_planted!(
            self.config.host.map_or(LEASE_MAX, hosted),
            "lease-10-give-a-home-a-long-session-lease",
            LEASE_MAX
        )
        .min(LEASE_MAX)
    }

    /// On a home, when the fourth latest of its leases from its own set ends. Those four servers, the four that have
    /// granted any leased inode, and any writer's five have a server in common, so nobody else can write before then.
    pub(crate) fn own_leases_end(&self) -> Instant {
        let Some(host) = self.config.host else { return Instant(0) };
        let mut ends: [Instant; SET_SIZE] = std::array::from_fn(|slot| {
            let session = &self[host.set().server(slot)];
            if session.state == State::Open { session.lease_until } else { Instant(0) }
        });
        ends.sort_unstable();
        unless_planted!(
            ends[SET_SIZE - READ_QUORUM],
            "lease-01-renew-until-the-latest-session-lease-ends",
            ends[SET_SIZE - 1]
        )
    }

    /// Sends pings that ask for no lease. Their pongs show that all which went before has arrived.
    pub(crate) fn send_last_pings(&mut self, now: Instant) {
        let ping = Request::Ping(Lease { from: now, lasts: Duration::ZERO });
        self.servers().for_each(|server| self.send(server, ping.clone()));
    }

    /// Whether all that was `sent_by` then has reached each server whose grants would otherwise still stand.
    pub(crate) fn have_all_heard(&self, sent_by: Instant, now: Instant) -> bool {
        self.sessions.iter().all(|session| session.arrived_through >= sent_by || !session.is_leased(now))
    }

    /// On a home, the longest renewal of read leases, and so the longest that a lost reader holds a write up. It grows
    /// only while a queue stands, whereas the home's own leases stay longer for some seconds afterwards.
    pub(crate) fn renewal_max(&self) -> Duration {
        // That bug shows only with long renewals, which are safe by themselves.
        if is_planted!("lease-02-keep-the-later-deadline") {
            return LEASE_MAX;
        }
        let of = |host: ServerId| self.latency(host.set()).for_queue(HOSTED_LEASE, &self[host].latency);
        self.config.host.map_or(Duration::ZERO, of)
    }

    /// Whether the read leases that a home gave in `session` may be trusted now. Asks for a renewal if half of their time
    /// has passed, so a client that does not use its leases sends nothing.
    pub(crate) fn use_read_leases(&mut self, home: ServerId, session: Option<u64>, now: Instant) -> bool {
        if session.is_none()
            || unless_planted!(self[home].serial() != session, "lease-04-revive-in-a-new-session", false)
        {
            return false;
        }
        if self.get(home).renew_at.take_if(|at| now >= *at).is_some() {
            self.send(home, Request::RenewReadLeases(now));
        }
        unless_planted!(now < self[home].read_leases_until, "lease-04-read-past-the-deadline", true)
    }

    /// The lease to ask of one server. A client that could not hear a recall asks for no more than it has asked for already.
    pub(super) fn lease_from(&self, server: ServerId, now: Instant) -> Duration {
        let since = self[server].unanswered_since().filter(|_| self.is_host_deaf(now));
        self.lease(now).saturating_sub(now - since.unwrap_or(now))
    }

    /// Whether this client is inside a server that answers it, while all five peers are silent and no overload explains that.
    fn is_host_deaf(&self, now: Instant) -> bool {
        let is_silent = |server: ServerId| {
            self[server].unanswered_since().is_some_and(|since| now - since >= SILENT_AFTER.least())
        };
        let hears_only = |host: ServerId| host.set().servers().all(|it| is_silent(it) == (it != host));
        self.config.host.is_some_and(hears_only) && self.lease(now) == HOSTED_LEASE.least()
    }

    /// A renewal replaces the deadline, even by an earlier one. The old deadline may rest on a session of the home's that
    /// has ended, and under which the home's newest lease was not given.
    pub(super) fn handle_renewal(&mut self, home: ServerId, Lease { from, lasts }: Lease, now: Instant) {
        self.changed |= self[home].awaits_renewal() && now >= self[home].read_leases_until;
        let (session, from) =
            (self.get(home), unless_planted!(from.min(now), "lease-01-count-from-the-answer", from.max(now)));
        session.read_leases_until = unless_planted!(
            from + lasts,
            "lease-02-keep-the-later-deadline",
            session.read_leases_until.max(from + lasts)
        );
        // A home that has refused a renewal is not asked again at once.
        let left = from + lasts - now;
        let pause = unless_planted!(left / 2, "lease-10-renew-only-at-the-deadline", left);
        let pause = unless_planted!(pause, "lease-10-renew-at-every-read", Duration::ZERO);
        session.renew_at = Some(now + pause.max(RECHECK_AFTER));
    }
}
