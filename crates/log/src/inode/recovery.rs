//! The messages of a recovery: prepare, then the recovery entry. The decision itself is in `crate::recovery`.

use std::time::Duration;

use sixfold_protocol::entry::Redundancy;
use sixfold_protocol::message::InodeRequest;
use sixfold_protocol::{READ_QUORUM, SET_SIZE, Version};

use super::commit::{STALL_MAX, Shape, send_entry};
use super::term::{Held, Phase};
use super::{Context, Inode};
use crate::StateMachine;
use crate::recovery::{self, Verdict};

/// How long four promises wait for the others, whose disks may be slow.
/// It does not follow the lag, for a recovery that needs those promises goes on waiting anyway.
const STRAGGLERS: Duration = Duration::from_millis(300);

impl<S: StateMachine> Inode<S> {
    pub(super) fn begin_recovery(&mut self, cx: &mut Context) {
        self.fetches.cancel();
        self.drop_deferred();
        let Some(term) = &mut self.term else { return };
        let promised =
            term.held().map(|(_, held)| held.replica_state.promised.max(held.replica_state.last.epoch));
        let epoch = promised.fold(term.start.epoch, u64::max).saturating_add(1);
        let mut asked = [None; SET_SIZE];
        for (slot, held) in term.leased(cx).filter(|(_, held)| !held.replica_state.partial) {
            asked[slot] = Some(held.id);
        }
        if asked.iter().flatten().count() < READ_QUORUM {
            for slot in (0..SET_SIZE).filter(|&slot| term.is_partial(slot)) {
                cx.sessions.send_about(self.id, slot, InodeRequest::CatchUp);
            }
            return self.give_up_try(cx);
        }
        for (slot, grant) in asked.iter().enumerate().filter_map(|(slot, grant)| Some((slot, (*grant)?))) {
            cx.sessions.send_about(self.id, slot, InodeRequest::RequestPromise { grant, epoch });
        }
        term.phase = Phase::Preparing { epoch, asked, promises: Box::default(), since: cx.now };
    }

    pub(super) fn continue_recovery(&mut self, cx: &mut Context) {
        let Some(term) = &self.term else { return };
        match &term.phase {
            Phase::Preparing { epoch, asked, promises, since } => {
                let awaited = |(slot, _): (usize, _)| asked[slot].is_some() && promises[slot].is_none();
                let hopeful = term.answering(cx).any(awaited) && !cx.is_overdue(STALL_MAX, self.id, *since);
                let all_in = promises.iter().flatten().count() == asked.iter().flatten().count();
                if hopeful && !all_in && cx.now - *since < STRAGGLERS {
                    return;
                }
                match recovery::decide(self.id, promises) {
                    Some(verdict) if verdict.acceptors(promises) >= READ_QUORUM => {
                        cx.stats.recoveries_on_four +=
                            u64::from(promises.iter().flatten().count() == READ_QUORUM);
                        self.send_recovery_entry(cx, *epoch, verdict);
                    }
                    _ if hopeful => {}
                    // A recovery entry that cannot be decided would only fill the servers' supersedes.
                    verdict => {
                        cx.stats.recoveries_undecided += 1;
                        if let Some(verdict) = verdict {
                            self.send_to_all(cx, InodeRequest::Committed(verdict.base));
                        }
                        self.give_up_try(cx);
                    }
                }
            }
            Phase::Deciding { members, since } => {
                // A server whose grant came later is no member, so it cannot stand in for one that has died.
                let may_take_it =
                    |(slot, held): &(usize, &Held)| members[*slot] == Some(held.id) || term.is_in_step(*slot);
                if term.count_in_step() >= READ_QUORUM {
                    self.begin_serving(false);
                } else if term.answering(cx).filter(may_take_it).count() < READ_QUORUM
                    || cx.is_overdue(STALL_MAX, self.id, *since)
                {
                    self.give_up_try(cx);
                }
            }
            Phase::Asking { .. } | Phase::Serving => {}
        }
    }

    fn send_recovery_entry(&mut self, cx: &mut Context, epoch: u64, verdict: Verdict) {
        let Some(term) = &mut self.term else { return };
        let Verdict { base, prev, tip, batch, adopted, drops } = verdict;
        cx.stats.recoveries += 1;
        cx.stats.recovery_entries_adopted += u64::from(adopted);
        cx.stats.tails_kept += u64::from(tip != base);
        cx.stats.tails_dropped += u64::from(drops);
        tracing::debug!(inode = %self.id, ?base, ?tip, adopted, drops, "taking over");

        let Phase::Preparing { asked, .. } = term.phase else { return };
        term.phase = Phase::Deciding { members: asked, since: cx.now };
        term.followers.iter_mut().for_each(|follower| follower.prompt_at = cx.now);
        let version = Version { epoch, seq: tip.seq.max(base.seq).saturating_add(1), term: term.lock.term };
        let whole = Redundancy::Whole(batch.runs.clone());
        send_entry(cx, self.id, Shape { version, prev, members: asked, committed: base }, &batch, |_| {
            whole.clone()
        });
        self.begin_from(version, batch.metadata);
    }
}
