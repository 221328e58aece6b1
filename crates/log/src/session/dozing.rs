//! A mount stops its pings to a set that it does not use, or halves them if it follows a directory there.
//!
//! While it **dozes** it keeps its connections, and hears of each change to the directories that it follows. It has no open
//! file there, so the servers delete files without waiting for its pings. It therefore learns nothing from the set until four
//! of them wait again. `testing/model/src/dozing.rs` checks that.

use sixfold_protocol::machine::Action;
use sixfold_protocol::message::Request;
use sixfold_protocol::timing::{DOZE_AFTER, DOZING_PING_GAP, PING_GAP_MAX};
use sixfold_protocol::{Instant, READ_QUORUM, ServerId, SetId, unless_planted};

use super::{Sessions, State};

/// What a client has in a set.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stake {
    Nothing,
    /// It only follows them for its kernel.
    Directories,
    /// An open file, a file lock or a call.
    Work,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Use {
    last_at: Instant,
    is_dozing: bool,
    /// When the client woke, until four servers have answered a ping since.
    woke_at: Option<Instant>,
}

impl Sessions {
    pub(crate) fn dozes(&self, set: SetId) -> bool {
        self.uses.get(usize::from(set.0)).is_some_and(|it| it.is_dozing)
    }

    /// Whether an answer from the set may lead to an `open`.
    pub(crate) fn is_awake(&self, set: SetId) -> bool {
        let Use { is_dozing, woke_at, .. } = self.uses[usize::from(set.0)];
        unless_planted!(!is_dozing && woke_at.is_none(), "doze-open-before-the-servers-wait", true)
    }

    pub(super) fn note_use(&mut self, set: SetId, now: Instant) {
        let used = &mut self.uses[usize::from(set.0)];
        used.last_at = now;
        if std::mem::take(&mut used.is_dozing) {
            used.woke_at = Some(now);
            set.servers().for_each(|server| self.ping(server, now));
        }
    }

    /// Call this after each pong.
    pub(super) fn finish_waking(&mut self, set: SetId) {
        let Some(woke_at) = self.uses[usize::from(set.0)].woke_at else { return };
        if set.servers().filter(|&server| self[server].arrived_through >= woke_at).count() >= READ_QUORUM {
            (self.uses[usize::from(set.0)].woke_at, self.changed) = (None, true);
        }
    }

    /// Sends the usual pings.
    pub(crate) fn ping_all(&mut self, stake: impl Fn(SetId) -> Stake, now: Instant) {
        for set in (0..self.uses.len() as u16).map(SetId) {
            if self[set.server(0)].state == State::Unused {
                continue;
            }
            if stake(set) == Stake::Work || self.needs_pongs(set, now) {
                self.uses[usize::from(set.0)].last_at = now;
            }
            let used = &mut self.uses[usize::from(set.0)];
            match (now - used.last_at >= DOZE_AFTER, used.is_dozing) {
                (false, false) => set.servers().for_each(|server| self.keep_alive(server, now)),
                (false, true) => self.note_use(set, now),
                (true, false) => {
                    (used.is_dozing, self.changed) = (true, true);
                    for server in set.servers() {
                        self.get(server).lease_until = Instant(0);
                        self.renew_doze(server);
                    }
                }
                (true, true) if stake(set) == Stake::Directories => self.ping_before_a_restart_ends(set, now),
                (true, true) => {}
            }
        }
        self.ping_one_dozing(|set| stake(set) == Stake::Nothing, now);
    }

    /// Only a ping shows that a machine has lost power, and with it the references. So each server gets one within the time
    /// that it waits when it starts.
    fn ping_before_a_restart_ends(&mut self, set: SetId, now: Instant) {
        for server in set.servers() {
            if now - self[server].pinged_at >= DOZING_PING_GAP {
                self.ping(server, now);
            }
        }
    }

    /// Pings the servers of the `chosen` sets in turn, so that a lost connection is found in the end.
    fn ping_one_dozing(&mut self, chosen: impl Fn(SetId) -> bool, now: Instant) {
        let dozing = self.servers().filter(|server| self.dozes(server.set()) && chosen(server.set()));
        let pinged = dozing.map(|server| (self[server].pinged_at, server));
        if let (Some((_, server)), Some((last_at, _))) = (pinged.clone().min(), pinged.max())
            && now - last_at >= DOZING_PING_GAP
        {
            self.ping(server, now);
        }
    }

    /// Any ping ends a doze at its server, so this must follow it.
    pub(super) fn renew_doze(&mut self, server: ServerId) {
        if self.dozes(server.set()) {
            let round = (DOZING_PING_GAP + PING_GAP_MAX) * self.sessions.len() as u32;
            self.act(Action::Send(server, Request::Doze(round)));
        }
    }

    /// A clock that may stand still is checked against recent pongs.
    fn needs_pongs(&self, set: SetId, now: Instant) -> bool {
        self.config.host.is_some()
            || self.stopped_clock.needs_checks()
            || self.has_overloaded_server(set, now)
            || set.servers().any(|server| !self[server].is_answering() || self[server].gate.is_in_use())
    }
}
