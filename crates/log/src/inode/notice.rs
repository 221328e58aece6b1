//! The notice for an inode's oldest log entries, from when five servers have them until they are committed.
//!
//! The leader knows no holder. Each acknowledgement has a digest of its server's audience, and that server is
//! **clear** once those clients have been told, by whichever server. So one server usually passes the notice
//! on for all. Only if a holder is slow, or the servers differ, must each of four answer for itself.

use std::time::Duration;

use sixfold_protocol::message::InodeRequest;
use sixfold_protocol::reference::{Audiences, Change, Flags, NOTICE_QUORUM, Notice, Notified};
use sixfold_protocol::timing::HEDGE_AFTER;
use sixfold_protocol::{ClientId, InodeId, Instant, SET_SIZE};

use crate::context::Context;

/// A call that is spared a notice of its own counts so many times. That notice would take longer than a sync, and cost
/// two packets for each holder.
const SPARED_WEIGHT: f64 = 3.0;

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
    /// Those from when the notice left. The later ones lack any holder that has gone since, and show any that has come.
    first_reports: Reports,
}

/// Whether a change concerns nobody who could count on hearing of it.
pub(super) fn is_needless(change: &Change, reports: &Reports) -> bool {
    are_told(change, reports, &[])
}

fn are_told(change: &Change, reports: &Reports, told: &[Audiences]) -> bool {
    reports.iter().flatten().filter(|audiences| audiences.are_told(change, told)).count() >= NOTICE_QUORUM
}

/// Whether the calls that are `ready` for a notice lose less by waiting than those that are `coming` gain by sharing it. Those
/// are given for each entry, with how long it will take to be synced. If they miss this `round`, they wait for all the rest of it.
pub(super) fn is_worth_awaiting(
    ready: usize,
    mut coming: impl Iterator<Item = (usize, Duration)>,
    round: Duration,
) -> bool {
    let mut spared = 0;
    coming.any(|(calls, wait)| {
        spared += calls;
        let gain = round.saturating_sub(wait).as_secs_f64() * spared as f64 * SPARED_WEIGHT;
        wait.as_secs_f64() * (ready as f64) < gain
    })
}

impl Noticing {
    pub(super) fn new(cx: &mut Context, notice: Notice, entries: usize, first_reports: Reports) -> Self {
        cx.stats.notices_sent += 1;
        let (asked, has_answered, told) = Default::default();
        Self { notice, entries, began_at: cx.now, asked, has_answered, told, first_reports }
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

    /// The author of the change, if nobody else must hear of it, and it has only made the inode longer.
    pub(super) fn sole_recipient(&self, reports: &Reports) -> Option<ClientId> {
        let change = &self.notice.change;
        let author = change.author.filter(|_| !change.concerns.contains(Flags::ATTRIBUTES))?;
        are_told(change, reports, &[Audiences::of([(author, Flags::OF_ENTRIES)])]).then_some(author)
    }

    pub(super) fn is_hopeless(&self, cx: &Context, inode: InodeId, reports: &Reports) -> bool {
        let may_clear =
            |&slot: &usize| self.is_clear(slot, reports) || cx.session(inode, slot).is_answering();
        (0..SET_SIZE).filter(may_clear).count() < NOTICE_QUORUM
    }

    pub(super) fn is_clear(&self, slot: usize, reports: &Reports) -> bool {
        let mut audiences = self.first_reports[slot].iter().chain(&reports[slot]);
        self.has_answered[slot] || audiences.any(|it| it.are_told(&self.notice.change, &self.told))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_waits_for_many_calls_or_for_a_moment_but_never_for_a_whole_round() {
        let waits = |ready, calls, millis| {
            let coming = [(calls, Duration::from_millis(millis))];
            is_worth_awaiting(ready, coming.into_iter(), Duration::from_millis(100))
        };
        assert!(waits(1, 30, 90) && waits(30, 1, 5));
        assert!(!waits(30, 1, 50) && !waits(0, 1000, 100));
    }
}
