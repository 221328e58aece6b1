//! Which servers would still wait for this client to confirm a notice.
//!
//! Any pong **vouches** for a while, counted from its ping. It comes behind all that its server has sent
//! before, so it vouches for no reference that the server has dropped. Nothing is lost when the vouches run
//! out, except that the user must stop trusting its copies. So only cached pages are worth pings of their own.

use std::collections::VecDeque;
use std::time::Duration;

use sixfold_protocol::message::Request;
use sixfold_protocol::reference::{Flags, REFERENCE_QUORUM};
use sixfold_protocol::timing::{HELD_UP, PING_GAP_MAX, VOUCH_MARGIN};
use sixfold_protocol::validate::REFERENCES_MAX;
use sixfold_protocol::{InodeId, Instant, SET_SIZE, ServerId, SetId};

use super::reference::Slots;
use crate::session::Sessions;

/// How long before the vouches for cached pages end, new ones are asked for.
const RENEWED_AHEAD: Duration = Duration::from_millis(450);

#[derive(Default)]
pub(super) struct Vouches {
    sets: Vec<Set>,
    /// Until then, nothing changes without a message.
    calm_until: Option<Instant>,
    first_end: Instant,
}

#[derive(Default)]
struct Set {
    servers: [Voucher; SET_SIZE],
    /// The servers that vouched when the references were last assessed.
    assessed: Slots,
    followers: usize,
    page_holders: usize,
    renewed_at: Instant,
}

#[derive(Default)]
struct Voucher {
    /// Absent until the server has been told of the references in a new session.
    session: Option<u64>,
    until: Instant,
    /// This client has told the server that it counts on no pong for an earlier ping.
    given_up_at: Instant,
    /// The last pong vouched for nothing, and the server must be asked to vouch again.
    has_lapsed: bool,
    may_ask_at: Instant,
    /// The inodes of each message that the server has yet to answer.
    unanswered: VecDeque<(u64, Vec<InodeId>)>,
}

impl Vouches {
    pub(super) fn of(&self, set: SetId, now: Instant) -> Slots {
        self.sets.get(usize::from(set.0)).map_or(0, |set| set.vouching(now))
    }

    /// When the first of the vouches ends by which the references were last assessed.
    pub(super) fn first_end(&self) -> Instant {
        self.first_end
    }

    pub(super) fn count_users(&mut self, set: SetId, flags: Flags, change: isize) {
        let Set { followers, page_holders, .. } = self.set(set);
        let mut is_first = false;
        for (count, counted) in [(followers, Flags::FOLLOWS), (page_holders, Flags::PAGES)] {
            if flags.intersects(counted) {
                is_first |= *count == 0;
                *count = count.checked_add_signed(change).expect("each user is removed once");
            }
        }
        if is_first {
            self.calm_until = None;
        }
    }

    /// Sends as many messages as the list needs. With a serial, the server answers each.
    pub(super) fn send(
        &mut self,
        sessions: &mut Sessions,
        server: ServerId,
        serial: Option<u64>,
        references: &[(InodeId, Flags)],
    ) {
        for references in references.chunks(REFERENCES_MAX) {
            if let Some(serial) = serial.filter(|_| sessions[server].serial().is_some()) {
                let inodes = references.iter().map(|(inode, _)| *inode).collect();
                self.voucher(server).unanswered.push_back((serial, inodes));
            }
            sessions.send(server, Request::References { serial, references: references.to_vec() });
        }
    }

    pub(super) fn handle_welcome(&mut self, sessions: &Sessions, server: ServerId) {
        let voucher = self.voucher(server);
        voucher.session = sessions[server].serial();
        voucher.unanswered.clear();
    }

    /// Gives the inodes of the message that has been answered.
    pub(super) fn handle_referenced(&mut self, server: ServerId, serial: u64) -> Vec<InodeId> {
        self.voucher(server).unanswered.pop_front_if(|(sent, _)| *sent == serial).unwrap_or_default().1
    }

    pub(super) fn handle_pong(&mut self, server: ServerId, pinged_at: Instant, vouches_for: Duration) {
        let voucher = self.voucher(server);
        voucher.has_lapsed = vouches_for.is_zero() || pinged_at < voucher.given_up_at;
        if !voucher.has_lapsed {
            voucher.until = voucher.until.max(pinged_at + vouches_for.saturating_sub(VOUCH_MARGIN));
        }
        self.calm_until = None;
    }

    /// A vouch is for one session.
    pub(super) fn follow_sessions(&mut self, sessions: &Sessions) {
        for server in sessions.servers() {
            let voucher = self.voucher(server);
            if voucher.session.take_if(|session| sessions[server].serial() != Some(*session)).is_some() {
                voucher.until = Instant(0);
            }
        }
        self.calm_until = None;
    }

    /// The sets in which a server has begun or ceased to vouch.
    pub(super) fn take_changed_sets(&mut self, now: Instant) -> Vec<SetId> {
        let mut changed = Vec::new();
        if self.calm_until.is_none_or(|until| now >= until) {
            for (id, set) in (0..).map(SetId).zip(&mut self.sets) {
                let vouching = set.vouching(now);
                if std::mem::replace(&mut set.assessed, vouching) != vouching {
                    changed.push(id);
                }
            }
        }
        changed
    }

    /// Asks for vouches and gives them up, and returns when the next is due. None is given up until the
    /// user `has_heeded` all news of being out of touch.
    pub(super) fn run(&mut self, sessions: &mut Sessions, has_heeded: bool, now: Instant) -> Option<Instant> {
        if self.calm_until.is_some_and(|until| now < until) {
            return self.calm_until;
        }
        let mut due = Instant(u64::MAX);
        self.first_end = due;
        for (id, set) in (0..).map(SetId).zip(&mut self.sets).filter(|(_, set)| set.followers > 0) {
            let is_overloaded = sessions.has_overloaded_server(id, now);
            for (server, voucher) in id.servers().zip(&mut set.servers) {
                voucher.ask_again_if_lapsed(sessions, server, now);
                if now < voucher.until {
                    self.first_end = self.first_end.min(voucher.until);
                } else if has_heeded && !is_overloaded {
                    voucher.give_up_if_deaf(sessions, server, now);
                }
            }
            if set.page_holders > 0 && !is_overloaded {
                due = due.min(set.renew(sessions, id, now));
            }
        }
        due = due.min(self.first_end);
        self.calm_until = has_heeded.then_some(due);
        Some(due)
    }

    fn set(&mut self, set: SetId) -> &mut Set {
        let index = usize::from(set.0);
        self.sets.resize_with(self.sets.len().max(index + 1), Set::default);
        &mut self.sets[index]
    }

    fn voucher(&mut self, server: ServerId) -> &mut Voucher {
        &mut self.set(server.set()).servers[server.slot()]
    }
}

impl Set {
    fn vouching(&self, now: Instant) -> Slots {
        self.servers.iter().rfold(0, |slots, server| {
            slots << 1 | Slots::from(server.session.is_some() && now < server.until)
        })
    }

    /// Pings the three servers whose vouches last longest, if those end soon. Returns when to look again.
    fn renew(&mut self, sessions: &mut Sessions, set: SetId, now: Instant) -> Instant {
        let mut servers = Vec::from_iter(set.servers());
        servers.sort_by_key(|server| std::cmp::Reverse(self.servers[server.slot()].until));
        servers.truncate(REFERENCE_QUORUM);
        let left = self.servers[servers[REFERENCE_QUORUM - 1].slot()].until - now;
        let due = (now + left.saturating_sub(RENEWED_AHEAD)).max(self.renewed_at + PING_GAP_MAX / 2);
        if now < due {
            return due;
        }
        self.renewed_at = now;
        for server in servers {
            if sessions[server].unanswered_since().is_none() {
                sessions.ping(server, now);
            }
        }
        now + PING_GAP_MAX / 2
    }
}

impl Voucher {
    fn ask_again_if_lapsed(&mut self, sessions: &mut Sessions, server: ServerId, now: Instant) {
        if self.has_lapsed && now >= self.may_ask_at {
            (self.has_lapsed, self.may_ask_at) = (false, now + PING_GAP_MAX);
            sessions.send(server, Request::References { serial: Some(0), references: Vec::new() });
            sessions.ping(server, now);
        }
    }

    /// A client that can speak but not hear gets vouches that it never learns of. A write would have to
    /// wait those out, after it has waited out the same client's read leases.
    fn give_up_if_deaf(&mut self, sessions: &mut Sessions, server: ServerId, now: Instant) {
        let is_unanswered = sessions[server].unanswered_since().is_some_and(|since| now - since >= HELD_UP);
        if is_unanswered && self.until > self.given_up_at {
            self.given_up_at = now + Duration::from_nanos(1);
            sessions.send(server, Request::EndVouch);
        }
    }
}
