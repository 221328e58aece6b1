//! Keeps the answer to a write back until the inode's [watchers](sixfold_protocol::watch) have heeded the change.
//!
//! The writer does this itself, after the commit. So it needs no lock, and holds up no other call.

use std::collections::BTreeMap;

use sixfold_protocol::message::{InodeRequest, Notify};
use sixfold_protocol::timing::{NOTICE_PATIENCE, NOTICE_PATIENCE_MIN, OUTAGE_GRACE, SLOW_WRITE};
use sixfold_protocol::watch::NOTIFY_QUORUM;
use sixfold_protocol::{InodeId, Instant, SET_SIZE, ServerId};

use crate::Properties;
use crate::session::Sessions;
use crate::watches::Watches;

/// Gives a write's caller its answer.
type Release = Box<dyn FnOnce() + Send>;

/// By serial.
#[derive(Default)]
pub(crate) struct Notices(BTreeMap<u64, Notice>);

struct Notice {
    inode: InodeId,
    notify: Notify,
    is_write_back: bool,
    answered: [bool; SET_SIZE],
    /// The write is committed, so it succeeds even if the servers have gone since.
    until: Instant,
    /// Absent once a write-back has stopped waiting.
    release: Option<Release>,
}

impl Notices {
    /// Has the servers tell of a write that `began` then and is now committed. `release` answers it when they have.
    pub(crate) fn begin(
        &mut self,
        sessions: &mut Sessions,
        (inode, serial): (InodeId, u64),
        write: &Properties,
        (began, now): (Instant, Instant),
        release: Release,
    ) {
        let Some(interest) = write.notifies else { return release() };
        let spent =
            (now - began).saturating_sub(SLOW_WRITE).min(NOTICE_PATIENCE.least() - NOTICE_PATIENCE_MIN);
        let patience = sessions.allow(NOTICE_PATIENCE, inode.set(), now) - spent;
        let notify = Notify { serial, interest, patience };
        sessions.send_to_all(inode, InodeRequest::Notify(notify));
        let (is_write_back, answered, until) = (write.is_write_back, [false; SET_SIZE], now + OUTAGE_GRACE);
        self.0.insert(
            notify.serial,
            Notice { inode, notify, is_write_back, answered, until, release: Some(release) },
        );
    }

    pub(crate) fn handle_notified(&mut self, server: ServerId, serial: u64) {
        let Some(notice) = self.0.get_mut(&serial) else { return };
        notice.answered[server.slot()] = true;
        if notice.answered.iter().filter(|&&it| it).count() >= NOTIFY_QUORUM {
            notice.release();
            self.0.remove(&serial);
        }
    }

    pub(crate) fn has_any(&self, inode: InodeId) -> bool {
        self.0.values().any(|notice| notice.inode == inode)
    }

    pub(crate) fn tell_new_session(&self, sessions: &mut Sessions, server: ServerId) {
        for notice in self.0.values().filter(|notice| notice.inode.set() == server.set()) {
            sessions.send_about(notice.inode, server.slot(), InodeRequest::Notify(notice.notify));
        }
    }

    /// Answers the writes that need wait no longer, and returns the next deadline.
    pub(crate) fn run(&mut self, watches: &Watches, now: Instant) -> Option<Instant> {
        self.0.retain(|_, notice| {
            if now >= notice.until || notice.is_write_back && watches.is_heeding(notice.inode) {
                notice.release();
            }
            now < notice.until
        });
        self.0.values().next().map(|oldest| oldest.until)
    }
}

impl Notice {
    fn release(&mut self) {
        self.release.take().into_iter().for_each(|release| release());
    }
}
