//! Which advisory locks this client still claims to hold.
//!
//! An unlock is committed like any other change, which takes five servers. A client that reaches fewer can still
//! tell those few that it has given the lock up, and they then commit the unlock for it. The list is not sent
//! until a lock is first given up in that way.

use sixfold_protocol::ServerId;
use sixfold_protocol::message::{HeldAdvisoryLocks, Request};
use sixfold_protocol::metadata::AdvisoryLockId;

use crate::session::Sessions;

/// The serials of the advisory locks that this client holds or is taking.
#[derive(Default)]
pub struct HeldLocks {
    list: HeldAdvisoryLocks,
    /// A lock has been given up at some time, so every new session needs the list.
    is_needed: bool,
    /// A lock has been given up since the open sessions were last told.
    has_news: bool,
}

impl HeldLocks {
    pub(crate) fn new(is_read_only: bool) -> Self {
        let issued = if is_read_only { AdvisoryLockId::READERS_SERIALS_FROM } else { 0 };
        Self { list: HeldAdvisoryLocks { issued, ..HeldAdvisoryLocks::default() }, ..Self::default() }
    }

    /// Whether another lock may be taken. Half of the list is kept for the serials of unlocks in flight.
    pub fn has_room(&self) -> bool {
        self.list.serials.len() < HeldAdvisoryLocks::MAX / 2
    }

    /// The same for a page lease, whose refusal would end a program. It may use half of what is kept.
    pub fn has_room_for_lease(&self) -> bool {
        self.list.serials.len() < HeldAdvisoryLocks::MAX / 4 * 3
    }

    /// Whether the list can take no more serials at all.
    pub fn is_full(&self) -> bool {
        self.list.serials.len() >= HeldAdvisoryLocks::MAX
    }

    /// A serial for a lock or an unlock. The serial is listed before it reaches any log entry, or a server could
    /// take the new lock for given up.
    pub fn issue(&mut self) -> u64 {
        self.list.issued += 1;
        self.list.serials.insert(self.list.issued);
        self.list.issued
    }

    /// Drops a serial that no committed lock carries.
    pub fn retire(&mut self, serial: u64) {
        self.list.serials.remove(&serial);
    }

    /// Drops a serial that committed locks may still carry, so that the servers let those locks lapse.
    pub fn give_up(&mut self, serial: u64) {
        if self.list.serials.remove(&serial) {
            (self.is_needed, self.has_news) = (true, true);
        }
    }

    /// Whether a serial has been retired or given up.
    pub fn has_dropped(&self, serial: u64) -> bool {
        self.list.has_given_up(serial)
    }

    pub(crate) fn tell_changes(&mut self, sessions: &mut Sessions) {
        if std::mem::take(&mut self.has_news) {
            sessions.servers().for_each(|server| self.tell(sessions, server));
        }
    }

    pub(crate) fn tell(&self, sessions: &mut Sessions, server: ServerId) {
        // A set that has gone back may have locks again that this client has freed, and cannot free there.
        if sessions.is_rolled_back(server) {
            let none = HeldAdvisoryLocks { issued: self.list.issued, ..HeldAdvisoryLocks::default() };
            sessions.send(server, Request::HeldAdvisoryLocks(none));
        } else if self.is_needed {
            sessions.send(server, Request::HeldAdvisoryLocks(self.list.clone()));
        }
    }
}
