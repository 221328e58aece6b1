//! Tells an inode's watchers of a change, and then the change's author that they have heeded it.
//!
//! A watcher that lets a notice run out loses all its watches here. So a frozen machine holds up one write, however many
//! files it has open.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sixfold_protocol::access::CredentialPrefix;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{InodeReply, Notify};
use sixfold_protocol::timing::{
    HELD_UP, LEASE_MAX, NOTICE_PATIENCE, NOTICE_PATIENCE_MIN, PING_LATE_AFTER, PROMPT_WATCHER,
    SLOW_WATCHERS_DEBT_MAX,
};
use sixfold_protocol::{InodeId, Instant, OpId};

use crate::context::{Context, Outbox};

/// Beyond this many, a notice is sent but not waited for.
const NOTICES_MAX: usize = 8192;
/// A read-only credential's slow watchers may hold writers up for one part in this many of the time.
const SLOW_WATCHERS_DIVISOR: u32 = 4;

#[derive(Default)]
pub(crate) struct Notices {
    pending: BTreeMap<OpId, Notice>,
    /// For each read-only credential, when it will have made up for its slow answers. A writer is not limited so, since it
    /// could as well keep the inode's lock.
    in_debt_until: HashMap<CredentialPrefix, Instant>,
}

struct Notice {
    author: LinkId,
    inode: InodeId,
    sent_at: Instant,
    patience: Duration,
    awaited: BTreeSet<LinkId>,
}

impl Notices {
    pub(crate) fn send(&mut self, cx: &mut Context, author: LinkId, inode: InodeId, notify: Notify) {
        let id = OpId { client: cx.sessions.client(author), counter: notify.serial };
        let mut awaited = BTreeSet::new();
        for (link, _) in cx.sessions.watchers(inode, notify.interest).filter(|(link, _)| *link != author) {
            cx.outbox.reply_about(link, inode, InodeReply::Changed(id));
            let debt = self.in_debt_until.get(&cx.sessions.credential(link));
            if debt.is_none_or(|until| *until < cx.now + SLOW_WATCHERS_DEBT_MAX) {
                awaited.insert(link);
            }
        }
        if awaited.is_empty() || self.pending.len() >= NOTICES_MAX {
            return cx.outbox.reply_about(author, inode, InodeReply::Notified(id.counter));
        }
        let patience = notify.patience.clamp(NOTICE_PATIENCE_MIN, LEASE_MAX);
        self.pending.insert(id, Notice { author, inode, sent_at: cx.now, patience, awaited });
    }

    pub(crate) fn handle_heeded(&mut self, cx: &mut Context, link: LinkId, id: OpId) {
        let Some(notice) = self.pending.get_mut(&id) else { return };
        let waited = notice.awaited.remove(&link).then(|| cx.now - notice.sent_at);
        if notice.awaited.is_empty() {
            notice.answer(cx.outbox, id);
            self.pending.remove(&id);
        }
        self.charge(cx, link, waited.unwrap_or_default());
    }

    /// Stops waiting for a session whose watches have ended.
    pub(crate) fn forget_watcher(&mut self, outbox: &mut Outbox, link: LinkId) {
        let is_over =
            |_: &OpId, notice: &mut Notice| notice.awaited.remove(&link) && notice.awaited.is_empty();
        self.pending.extract_if(.., is_over).for_each(|(id, notice)| notice.answer(outbox, id));
    }

    /// The sessions that have let a notice run out. The caller must end their watches.
    pub(crate) fn take_overdue(&mut self, cx: &Context) -> Vec<LinkId> {
        let mut overdue = BTreeMap::new();
        for notice in self.pending.values() {
            let late = notice.awaited.iter().filter(|link| notice.has_run_out(cx, **link));
            overdue.extend(late.map(|link| (*link, cx.now - notice.sent_at)));
        }
        overdue.iter().for_each(|(link, waited)| self.charge(cx, *link, *waited));
        overdue.into_keys().collect()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    fn charge(&mut self, cx: &Context, link: LinkId, waited: Duration) {
        if waited > PROMPT_WATCHER && cx.sessions.hello(link).is_some_and(|hello| hello.read_only) {
            let until = self.in_debt_until.entry(cx.sessions.credential(link)).or_default();
            let debt = (*until - cx.now) + (waited - PROMPT_WATCHER) * SLOW_WATCHERS_DIVISOR;
            *until = cx.now + debt.min(2 * SLOW_WATCHERS_DEBT_MAX);
        }
    }
}

impl Notice {
    fn answer(&self, outbox: &mut Outbox, id: OpId) {
        outbox.reply_about(self.author, self.inode, InodeReply::Notified(id.counter));
    }

    /// A watcher whose pings have stopped gets less time, because an earlier write may have waited out its read leases.
    fn has_run_out(&self, cx: &Context, link: LinkId) -> bool {
        let is_silent =
            cx.sessions.silence(link, cx.now) >= self.patience.max(NOTICE_PATIENCE.least()) + PING_LATE_AFTER;
        cx.now - self.sent_at >= if is_silent { HELD_UP } else { self.patience }
    }
}
