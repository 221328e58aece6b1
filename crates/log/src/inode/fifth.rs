//! Four servers in sync are enough to read, but a write needs a fifth. A holder that has only four
//! prompts the laggards to catch up, and takes over if a stray log entry or promise keeps one out.

use sixfold_protocol::message::{InodeRequest, Mode};
use sixfold_protocol::metadata::Life;
use sixfold_protocol::{SET_SIZE, WRITE_QUORUM};

use super::{Context, Inode};
use crate::StateMachine;
use crate::Timeout;

/// A laggard is told again and again, since it may have been busy repairing to an older version.
const PROMPT_EVERY: Timeout = Timeout::new(100, 1);

impl<S: StateMachine> Inode<S> {
    pub(super) fn gather_fifth(&mut self, cx: &mut Context) {
        let Some(term) = self.term.as_ref().filter(|term| term.is_serving()) else { return };
        if term.count_in_step() >= WRITE_QUORUM {
            self.pipeline.note_committed(term.start, false);
        }
        let has_work = !self.queue.is_empty() || self.deferred.is_some();
        let may_write = term.lock.mode == Mode::Exclusive && self.cache.metadata.life != Life::Gone;
        if !(has_work && may_write) {
            return;
        }
        let short = term.members(cx).iter().flatten().count() < WRITE_QUORUM;
        let kept_out = short && term.answering(cx).any(|(_, held)| term.has_diverged(held));
        if (self.needs_recovery || kept_out) && self.pipeline.is_empty() {
            self.begin_recovery(cx);
        } else if short {
            self.prompt_laggards(cx);
        }
    }

    /// A laggard hears of committed versions with each log entry, but now no log entry can be sent.
    fn prompt_laggards(&mut self, cx: &mut Context) {
        let Some(term) = &mut self.term else { return };
        let committed = self.pipeline.committed();
        let news =
            if committed >= term.start { InodeRequest::Committed(committed) } else { InodeRequest::CatchUp };
        for slot in 0..SET_SIZE {
            let lags = term.followers[slot].held.is_some() && !term.is_in_step(slot);
            if lags && cx.now >= term.followers[slot].prompt_at {
                self.failure_streak.note_failed_attempt(cx.now);
                term.followers[slot].prompt_at = cx.now + cx.sessions.allow(PROMPT_EVERY, term.set, cx.now);
                cx.sessions.send_about(self.id, slot, news.clone());
                if news != InodeRequest::CatchUp && term.is_partial(slot) {
                    cx.sessions.send_about(self.id, slot, InodeRequest::CatchUp);
                }
            }
        }
    }
}
