//! The notice for an inode's oldest log entries, from when five servers have them until they are committed.
//!
//! The leader knows no holder. Each acknowledgement has a digest of its server's audience, and that server is
//! **clear** once those clients have been told, by whichever server. So one server usually passes the notice
//! on for all. Only if a holder is slow, or the servers differ, must each of four answer for itself.

use sixfold_protocol::message::InodeRequest;
use sixfold_protocol::reference::{Audiences, Change, NOTICE_QUORUM, Notice, Notified};
use sixfold_protocol::timing::HEDGE_AFTER;
use sixfold_protocol::{InodeId, Instant, SET_SIZE};

use crate::context::Context;

/// By slot, the audiences of the servers that have the newest of those entries.
pub(super) type Reports = [Option<Audiences>; SET_SIZE];

pub(super) struct Noticing {
    pub(super) notice: Notice,
    /// How many of the oldest entries the notice is for.
    pub(super) entries: usize,
    began_at: Instant,
    /// By slot, the session in which the server was sent the notice.
    asked: [Option<u64>; SET_SIZE],
    has_answered: [bool; SET_SIZE],
    /// The audiences of which everybody has confirmed.
    told: Vec<Audiences>,
}

/// Whether a change concerns nobody who could count on hearing of it.
pub(super) fn is_needless(change: &Change, reports: &Reports) -> bool {
    reports.iter().flatten().filter(|audiences| audiences.are_told(change, &[])).count() >= NOTICE_QUORUM
}

impl Noticing {
    pub(super) fn new(cx: &mut Context, notice: Notice, entries: usize) -> Self {
        cx.stats.notices_sent += 1;
        let (asked, has_answered, told) = Default::default();
        Self { notice, entries, began_at: cx.now, asked, has_answered, told }
    }

    pub(super) fn handle_notified(&mut self, slot: usize, notified: &Notified) {
        if notified.serial == self.notice.serial {
            self.has_answered[slot] = true;
            self.told.extend(notified.told);
        }
    }

    /// Sends the notice to the servers that are due for it, and returns whether it is over.
    pub(super) fn advance(&mut self, cx: &mut Context, inode: InodeId, reports: &Reports) -> bool {
        let unclear = Vec::from_iter((0..SET_SIZE).filter(|&slot| !self.is_clear(slot, reports)));
        if SET_SIZE - unclear.len() >= NOTICE_QUORUM {
            return true;
        }
        let is_awaited = |&slot: &usize| cx.may_answer(inode, slot, self.asked[slot]);
        let is_free = |slot: &usize| !is_awaited(slot) && cx.session(inode, *slot).is_answering();
        let mut due = Vec::from_iter(unclear.iter().copied().filter(is_free));
        if !self.has_answered.contains(&true) && !cx.is_overdue(HEDGE_AFTER, inode, self.began_at) {
            // A home reaches its own server in memory.
            let nearest = cx.config.host.map_or(inode.group().homes()[0], |host| host.slot());
            due.sort_by_key(|&slot| (cx.lags(inode, slot), slot != nearest, reports[slot].is_none()));
            due.truncate(usize::from(!unclear.iter().any(is_awaited)));
        }
        for slot in due {
            self.asked[slot] = cx.session(inode, slot).serial();
            cx.sessions.send_about(inode, slot, InodeRequest::Notify(Box::new(self.notice.clone())));
        }
        false
    }

    pub(super) fn is_hopeless(&self, cx: &Context, inode: InodeId, reports: &Reports) -> bool {
        let may_clear =
            |&slot: &usize| self.is_clear(slot, reports) || cx.session(inode, slot).is_answering();
        (0..SET_SIZE).filter(may_clear).count() < NOTICE_QUORUM
    }

    pub(super) fn is_clear(&self, slot: usize, reports: &Reports) -> bool {
        self.has_answered[slot]
            || reports[slot].is_some_and(|it| it.are_told(&self.notice.change, &self.told))
    }
}
