//! Tells the user until when its copies stay true, even if it never runs again.
//!
//! That is the first moment at which a reference could cease to be sure, or a server could give up on a notice that the user
//! has yet to heed. It does not cover the references of which the user has heeded that they are out of touch.

use std::collections::BTreeSet;

use sixfold_protocol::timing::SILENT_HOLDER_MAX;
use sixfold_protocol::{InodeId, Instant};

use super::References;

/// Gets that moment, and the present one.
pub(crate) type Watcher = Box<dyn Fn(Instant, Instant) + Send>;

#[derive(Default)]
pub(super) struct Sureness {
    watcher: Option<Watcher>,
    reported: Instant,
    /// While the moment is past, the report is repeated, which shows that this client runs.
    repeat_at: Instant,
    /// By their ends. Some have been replaced.
    covers: BTreeSet<(Instant, InodeId)>,
}

impl References {
    pub(crate) fn watch_sureness(&mut self, watcher: Watcher, now: Instant) {
        self.sureness.watcher = Some(watcher);
        self.report_sureness(now);
    }

    pub(super) fn note_cover(&mut self, inode: InodeId, end: Instant, now: Instant) {
        if self.sureness.watcher.is_some() && self.sureness.covers.insert((end, inode)) {
            self.report_sureness(now);
        }
    }

    /// Returns when the next report is due.
    pub(super) fn report_sureness(&mut self, now: Instant) -> Option<Instant> {
        let Sureness { watcher, reported, repeat_at, covers } = &mut self.sureness;
        let watcher = watcher.as_ref()?;
        // A cover that has run out counts until its reference has been assessed.
        let is_over = |&(end, inode): &(Instant, InodeId)| {
            self.all.get(&inode).and_then(|it| it.cover).is_none_or(|cover| cover.end != end)
                || now >= end && self.untold.first().is_none_or(|(due, _)| *due > end)
        };
        while covers.first().is_some_and(is_over) {
            covers.pop_first();
        }
        let doubt = self.unheeded_doubts.first().map(|_| Instant(0));
        let limits = [doubt, self.notices.first_due(), covers.first().map(|(end, _)| *end)];
        let until = limits.into_iter().flatten().fold(self.vouches.first_end(), Instant::min);
        if std::mem::replace(reported, until) != until || now >= *repeat_at {
            *repeat_at = if now < until { until } else { now + SILENT_HOLDER_MAX / 4 };
            watcher(until, now);
        }
        Some(*repeat_at)
    }
}
