//! Passes a notice on to an inode's holders, and answers its sender once nobody is left to tell.
//!
//! The guarantee is that a holder is waited for while any pong that it got before the notice vouches for it.
//! After that its reference is dropped, and pongs stop vouching until it speaks of its references again. So a
//! frozen machine holds up one write, however many files it has open. One that has pages of the file is
//! also given the time to drop them. One that says that it is heeding the notice gets much longer, while it pings.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sixfold_protocol::access::CredentialPrefix;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::InodeReply;
use sixfold_protocol::reference::{Audiences, Change, Flags, Notice, Notified};
use sixfold_protocol::timing::{HEEDING_MAX, HELD_UP, NOTICE_PATIENCE, SWEEP_TIME, surely_within};
use sixfold_protocol::{InodeId, Instant, OpId, unless_planted};

use crate::Result;
use crate::context::Context;

/// A server takes no more from one credential. Their senders try again.
const NOTICES_MAX: usize = 8192;
/// The same for a read-only credential, which sends one to run a program or to read without a home.
const READ_ONLY_NOTICES_MAX: usize = 256;
/// A holder that answers within this time is not slow.
const PROMPT_HOLDER: Duration = Duration::from_millis(50);
/// A read-only credential's slow holders may hold writers up for one part in this many of the time.
const SLOW_HOLDERS_DIVISOR: u32 = 4;
/// Nobody vouches for a read-only credential that needs this long to make up for its slow answers.
const DEBT_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Notices {
    pending: BTreeMap<OpId, Pending>,
    counts: HashMap<CredentialPrefix, usize>,
    /// The holders that are awaited, and have asked for more time.
    heeding: BTreeSet<(LinkId, OpId)>,
    /// For each read-only credential, when it will have made up for its slow answers. A writer is not
    /// limited so, since it could as well keep the inode's lock.
    in_debt_until: HashMap<CredentialPrefix, Instant>,
}

struct Pending {
    sender: LinkId,
    inode: InodeId,
    change: Change,
    sent_at: Instant,
    /// With the end of the vouches that each had been given by then, or of its time to drop many pages.
    awaited: BTreeMap<LinkId, Instant>,
    /// Absent once a holder has been given up.
    audiences: Option<Audiences>,
    has_given_up: bool,
}

impl Notices {
    pub(crate) fn send(
        &mut self,
        cx: &mut Context,
        sender: LinkId,
        inode: InodeId,
        notice: Notice,
    ) -> Result<()> {
        let id = OpId { client: cx.sessions.client(sender), counter: notice.serial };
        if !self.may_send(cx, sender, inode, &notice)? {
            return Ok(());
        }
        let holders = match notice.recipient {
            Some(client) => cx.sessions.links_of(client),
            None => others(cx, inode, notice.change).collect(),
        };
        let sweepers = Vec::from_iter(cx.sessions.references.holders(inode, Flags::MANY_PAGES));
        let mut awaited = BTreeMap::new();
        for link in holders {
            if cx.sessions.is_open(link) {
                cx.outbox.reply_about(link, inode, InodeReply::Notice(id.client, Box::new(notice.clone())));
            }
            let is_sweeping = sweepers.binary_search(&link).is_ok() && !is_read_only(cx, link);
            let until = cx.sessions.vouch(link).until;
            awaited.insert(link, if is_sweeping { until.max(cx.now + HEEDING_MAX) } else { until });
        }
        let audiences = cx.sessions.references.audiences(inode);
        let pending = Pending {
            sender,
            inode,
            change: notice.change,
            sent_at: cx.now,
            awaited,
            audiences,
            has_given_up: false,
        };
        if self.pending.insert(id, pending).is_none() {
            *self.counts.entry(id.client.credential()).or_default() += 1;
        }
        self.answer_if_over(cx, id);
        Ok(())
    }

    /// A restart forgets the references, which their holders count on until the last run's vouches are over.
    ///
    /// A read-only client may repeat the notice of a leader that has died, but is not believed about the value.
    fn may_send(&self, cx: &mut Context, sender: LinkId, inode: InodeId, notice: &Notice) -> Result<bool> {
        let is_read_only = is_read_only(cx, sender);
        let most = if is_read_only { READ_ONLY_NOTICES_MAX } else { NOTICES_MAX };
        let has_room = self.counts.get(&cx.sessions.credential(sender)).is_none_or(|count| *count < most);
        if !has_room || !cx.sessions.has_outlasted_old_leases(cx.now) {
            return Ok(false);
        }
        let Some((version, metadata)) = notice.value.as_ref().filter(|_| is_read_only) else {
            return Ok(true);
        };
        if !cx.store.is_in_memory(inode) {
            return Ok(false);
        }
        let copy = cx.store.replica(inode)?;
        let last = copy.prepared.last().map_or(&copy.metadata, |entry| &entry.change.metadata);
        Ok(copy.replica_state.last == *version && last == metadata)
    }

    /// Whether the notice with this id waits for a holder that has no time left.
    pub(crate) fn is_overdue(&self, cx: &Context, id: OpId) -> bool {
        self.pending.get(&id).is_some_and(|pending| self.late_holders(cx, pending).next().is_some())
    }

    fn late_holders(&self, cx: &Context, pending: &Pending) -> impl Iterator<Item = LinkId> {
        let is_late = move |&(&link, &until): &_| cx.now >= self.deadline(cx, link, pending, until);
        pending.awaited.iter().filter(is_late).map(|(link, _)| *link)
    }

    /// A read-only client gets no more time, because it must not be able to stop writers.
    pub(crate) fn handle_heeding(&mut self, cx: &Context, link: LinkId, id: OpId) {
        if let Some(pending) = self.pending.get_mut(&id).filter(|_| !is_read_only(cx, link))
            && let Some(until) = pending.awaited.get_mut(&link)
        {
            *until = pending.sent_at + HEEDING_MAX;
            self.heeding.insert((link, id));
        }
    }

    /// No vouch outlasts the time that a holder has asked for. So it finds itself out of touch before it is given up.
    pub(crate) fn longest_vouch(&mut self, cx: &Context, link: LinkId) -> Duration {
        if self.is_in_debt(cx, link) {
            return Duration::ZERO;
        }
        let until = |&(link, id): &(LinkId, OpId)| self.pending.get(&id)?.awaited.get(&link);
        self.heeding.retain(|heeding| until(heeding).is_some());
        let first = self.heeding.iter().filter(|(holder, _)| *holder == link).filter_map(until).min();
        first.map_or(Duration::MAX, |until| surely_within(*until - cx.now))
    }

    pub(crate) fn handle_heeded(&mut self, cx: &mut Context, link: LinkId, id: OpId) {
        let Some(pending) = self.pending.get_mut(&id) else { return };
        if pending.awaited.remove(&link).is_some() {
            let waited = cx.now - pending.sent_at;
            self.charge(cx, link, waited);
            self.answer_if_over(cx, id);
        }
    }

    /// Stops waiting for the holders that have let a notice run out. The caller must drop their references.
    pub(crate) fn take_overdue(&mut self, cx: &mut Context) -> Vec<(LinkId, InodeId)> {
        let (mut overdue, mut waits) = (Vec::new(), BTreeMap::new());
        for (&id, pending) in &self.pending {
            for link in self.late_holders(cx, pending) {
                overdue.push((id, link, pending.inode));
                waits.insert(link, cx.now - pending.sent_at);
            }
        }
        for (link, waited) in waits {
            // A holder in debt was not waited for, and must get out of debt while the writes go on.
            if !self.is_in_debt(cx, link) {
                // The leader also waits for other servers, whose debts run out at other moments.
                self.charge(cx, link, waited + 2 * HELD_UP);
            }
        }
        for &(id, link, _) in &overdue {
            let pending = self.pending.get_mut(&id).expect("it awaits this holder");
            pending.awaited.remove(&link);
            (pending.audiences, pending.has_given_up) = (None, true);
            self.answer_if_over(cx, id);
        }
        overdue.into_iter().map(|(_, link, inode)| (link, inode)).collect()
    }

    /// A holder in good standing gets a moment even without a vouch, and longer if it goes on pinging.
    fn deadline(&self, cx: &Context, link: LinkId, pending: &Pending, vouched_until: Instant) -> Instant {
        let (vouch, sent_at) = (cx.sessions.vouch(link), pending.sent_at);
        let outdated = cx.sessions.references.flags(link, pending.inode) & pending.change.concerns;
        let sweep_time = if outdated.intersects(Flags::PAGES) { SWEEP_TIME } else { Duration::ZERO };
        let deadline = unless_planted!(
            vouch.until.min(vouched_until.max(sent_at + NOTICE_PATIENCE)) + sweep_time,
            "notice-give-up-while-vouching",
            sent_at
        );
        if vouch.has_lapsed || self.is_in_debt(cx, link) { deadline } else { deadline.max(sent_at + HELD_UP) }
    }

    pub(crate) fn is_in_debt(&self, cx: &Context, link: LinkId) -> bool {
        self.in_debt_until.get(&cx.sessions.credential(link)).is_some_and(|until| *until >= cx.now + DEBT_MAX)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    fn answer_if_over(&mut self, cx: &mut Context, id: OpId) {
        let Some(&Pending { sender, inode, change, audiences, has_given_up, .. }) =
            self.pending.get(&id).filter(|pending| pending.awaited.is_empty())
        else {
            return;
        };
        self.pending.remove(&id);
        self.counts.entry(id.client.credential()).and_modify(|count| *count -= 1);
        // A read-only client's file lock holds a writer up only once it is recorded, and so can be ousted.
        let counts = |link| {
            cx.sessions.is_present_for(link, sender, cx.now)
                && !(change.concerns.intersects(Flags::SHARES | Flags::EXCLUDES) && is_read_only(cx, link))
        };
        let is_still_held = others(cx, inode, change).any(counts);
        let finds_nobody = change.concerns.intersects(Flags::OUTLAST_RESTARTS) && !is_still_held;
        let has_given_up = if finds_nobody { cx.sessions.may_have_forgotten(cx.now) } else { has_given_up };
        let notified = Notified { serial: id.counter, told: audiences, is_still_held, has_given_up };
        cx.outbox.reply_about(sender, inode, InodeReply::Notified(notified));
    }

    fn charge(&mut self, cx: &Context, link: LinkId, waited: Duration) {
        if waited > PROMPT_HOLDER && is_read_only(cx, link) {
            let until = self.in_debt_until.entry(cx.sessions.credential(link)).or_default();
            let debt = (*until - cx.now) + (waited - PROMPT_HOLDER) * SLOW_HOLDERS_DIVISOR;
            *until = cx.now + debt.min(3 * DEBT_MAX);
        }
    }
}

/// The sessions that a change concerns.
fn others(cx: &Context, inode: InodeId, change: Change) -> impl Iterator<Item = LinkId> {
    let must_hear = move |&(link, flags): &(LinkId, Flags)| {
        Some(cx.sessions.client(link)) != change.author || (flags & change.concerns).contains(Flags::GROWTH)
    };
    cx.sessions.references.of(inode, change.concerns).filter(must_hear).map(|(link, _)| link)
}

fn is_read_only(cx: &Context, link: LinkId) -> bool {
    cx.sessions.hello(link).is_some_and(|hello| hello.read_only)
}
