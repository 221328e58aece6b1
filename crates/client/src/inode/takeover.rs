//! The messages of a takeover: prepare, then the barrier. The decision itself is in `crate::takeover`.

use std::time::Duration;

use sixfold_proto::message::InodeRequest;
use sixfold_proto::record::Spare;
use sixfold_proto::{READ_QUORUM, SET_SIZE, Stamp};

use super::commit::{STALL_MAX, Shape, send_record};
use super::tenure::{Held, Phase};
use super::{Context, Inode};
use crate::takeover::{self, Verdict};

/// How long four promises wait for the others, whose disks may be slow.
/// It does not follow the lag, for a takeover that needs those promises goes on waiting anyway.
const STRAGGLERS: Duration = Duration::from_millis(300);

impl Inode {
    pub(super) fn begin_takeover(&mut self, cx: &mut Context) {
        self.fetches.cancel();
        self.drop_deferred();
        let Some(tenure) = &mut self.tenure else { return };
        let promised = tenure.held().map(|(_, held)| held.standing.promised.max(held.standing.last.epoch));
        let epoch = promised.fold(tenure.start.epoch, u64::max).saturating_add(1);
        let mut asked = [None; SET_SIZE];
        for (slot, held) in tenure.leased(cx).filter(|(_, held)| !held.standing.partial) {
            asked[slot] = Some(held.id);
        }
        if asked.iter().flatten().count() < READ_QUORUM {
            for slot in (0..SET_SIZE).filter(|&slot| tenure.is_partial(slot)) {
                cx.sessions.send_about(self.id, slot, InodeRequest::CatchUp);
            }
            return self.give_up_try(cx);
        }
        for (slot, grant) in asked.iter().enumerate().filter_map(|(slot, grant)| Some((slot, (*grant)?))) {
            cx.sessions.send_about(self.id, slot, InodeRequest::Prepare { grant, epoch });
        }
        tenure.phase = Phase::Preparing { epoch, asked, promises: Box::default(), since: cx.now };
    }

    pub(super) fn continue_takeover(&mut self, cx: &mut Context) {
        let Some(tenure) = &self.tenure else { return };
        match &tenure.phase {
            Phase::Preparing { epoch, asked, promises, since } => {
                let awaited = |(slot, _): (usize, _)| asked[slot].is_some() && promises[slot].is_none();
                let hopeful = tenure.answering(cx).any(awaited) && !cx.is_overdue(STALL_MAX, self.id, *since);
                let all_in = promises.iter().flatten().count() == asked.iter().flatten().count();
                if hopeful && !all_in && cx.now - *since < STRAGGLERS {
                    return;
                }
                match takeover::decide(self.id, promises) {
                    Some(verdict) if verdict.acceptors(promises) >= READ_QUORUM => {
                        cx.stats.takeovers_on_four +=
                            u64::from(promises.iter().flatten().count() == READ_QUORUM);
                        self.send_barrier(cx, *epoch, verdict);
                    }
                    _ if hopeful => {}
                    // A barrier that cannot be decided would only fill the servers' shelves.
                    verdict => {
                        cx.stats.takeovers_undecided += 1;
                        if let Some(verdict) = verdict {
                            self.send_to_all(cx, InodeRequest::Saved(verdict.base));
                        }
                        self.give_up_try(cx);
                    }
                }
            }
            Phase::Deciding { members, since } => {
                // A server whose grant came later is no member, so it cannot stand in for one that has died.
                let may_take_it = |(slot, held): &(usize, &Held)| {
                    members[*slot] == Some(held.id) || tenure.is_in_step(*slot)
                };
                if tenure.count_in_step() >= READ_QUORUM {
                    self.begin_serving(false);
                } else if tenure.answering(cx).filter(may_take_it).count() < READ_QUORUM
                    || cx.is_overdue(STALL_MAX, self.id, *since)
                {
                    self.give_up_try(cx);
                }
            }
            Phase::Asking { .. } | Phase::Serving => {}
        }
    }

    fn send_barrier(&mut self, cx: &mut Context, epoch: u64, verdict: Verdict) {
        let Some(tenure) = &mut self.tenure else { return };
        let Verdict { base, prev, tip, draft, adopted, drops } = verdict;
        cx.stats.takeovers += 1;
        cx.stats.barriers_adopted += u64::from(adopted);
        cx.stats.tails_kept += u64::from(tip != base);
        cx.stats.tails_dropped += u64::from(drops);
        tracing::debug!(inode = %self.id, ?base, ?tip, adopted, drops, "taking over");

        let Phase::Preparing { asked, .. } = tenure.phase else { return };
        tenure.phase = Phase::Deciding { members: asked, since: cx.now };
        tenure.seats.iter_mut().for_each(|seat| seat.prompt_at = cx.now);
        let stamp = Stamp { epoch, seq: tip.seq.max(base.seq).saturating_add(1), tenure: tenure.lock.tenure };
        let whole = Spare::Whole(draft.runs.clone());
        send_record(cx, self.id, Shape { stamp, prev, members: asked, saved: base }, &draft, |_| {
            whole.clone()
        });
        self.begin_from(stamp, draft.head);
    }
}
