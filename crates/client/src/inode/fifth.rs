//! Four servers in step are enough to read, but a write needs a fifth. A holder that has only four
//! prompts the laggards to catch up, and takes over if a stray record or promise keeps one out.

use sixfold_proto::head::Life;
use sixfold_proto::message::{InodeRequest, Mode};
use sixfold_proto::{SET_SIZE, WRITE_QUORUM};

use super::{Context, Inode};
use crate::Timeout;

/// A laggard is told again and again, since it may have been busy repairing to an older version.
const PROMPT_EVERY: Timeout = Timeout::new(100, 1);

impl Inode {
    pub(super) fn gather_fifth(&mut self, cx: &mut Context) {
        let Some(tenure) = self.tenure.as_ref().filter(|tenure| tenure.is_serving()) else { return };
        if tenure.count_in_step() >= WRITE_QUORUM {
            self.pipeline.note_saved(tenure.start, false);
        }
        let has_work = !self.queue.is_empty() || self.deferred.is_some();
        let may_write = tenure.lock.mode == Mode::Exclusive && self.cache.head.life != Life::Gone;
        if !(has_work && may_write) {
            return;
        }
        let short = tenure.members(cx).iter().flatten().count() < WRITE_QUORUM;
        let kept_out = short && tenure.answering(cx).any(|(_, held)| tenure.is_astray(held));
        if (self.needs_takeover || kept_out) && self.pipeline.is_empty() {
            self.begin_takeover(cx);
        } else if short {
            self.prompt_laggards(cx);
        }
    }

    /// A laggard hears of saved stamps with each record, but now no record can be sent.
    fn prompt_laggards(&mut self, cx: &mut Context) {
        let Some(tenure) = &mut self.tenure else { return };
        let saved = self.pipeline.saved();
        let news = if saved >= tenure.start { InodeRequest::Saved(saved) } else { InodeRequest::CatchUp };
        for slot in 0..SET_SIZE {
            let lags = tenure.seats[slot].held.is_some() && !tenure.is_in_step(slot);
            if lags && cx.now >= tenure.seats[slot].prompt_at {
                self.trouble.note_setback(cx.now);
                tenure.seats[slot].prompt_at = cx.now + cx.sessions.allow(PROMPT_EVERY, tenure.set, cx.now);
                cx.sessions.send_about(self.id, slot, news.clone());
                if news != InodeRequest::CatchUp && tenure.is_partial(slot) {
                    cx.sessions.send_about(self.id, slot, InodeRequest::CatchUp);
                }
            }
        }
    }
}
