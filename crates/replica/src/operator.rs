//! What `sixfold status`, `sixfold top` and `sixfold heal` ask of a server.

use std::sync::atomic::Ordering;
use std::time::Duration;

use sixfold_protocol::activity::Activity;
use sixfold_protocol::level::Release;
use sixfold_protocol::query::{Answer, Health};
use sixfold_store::Store;

use crate::context::Context;
use crate::heal::Backlog;
use crate::locks::LockTable;
use crate::queries::as_many_as_fit;

pub(crate) fn health(cx: &Context, backlog: &Backlog, sync_age: Duration, is_sweeping: bool) -> Health {
    let (room_bytes, overdrawn_bytes) = cx.store.balance();
    let (held, (flash_bytes, flash_free_bytes)) = (cx.store.stats().held, cx.store.flash_space());
    Health {
        participation: cx.peering.participation(),
        loss: cx.peering.loss(),
        // A pass compares only versions, so it vouches for no fragment.
        finished_pass: match cx.store.is_unverified()
            || cx.store.may_lack_fragments()
            || cx.peering.awaits_record_of_pass(cx.store)
        {
            true => 0,
            false if cx.store.is_probing() => backlog.finished_pass().min(backlog.last_pass_before_probe),
            false => backlog.finished_pass(),
        },
        behind: backlog.size(),
        repairable: backlog.count_repairable(),
        unrepairable: backlog.count_unrepairable(),
        unrepairable_in_snapshots: backlog.count_unrepairable_in_snapshots(),
        disputed: backlog.count_disputed().max(cx.peering.is_holding().into()),
        dispute: cx.peering.dispute(),
        last_kept_at: backlog.last_kept_at(),
        ruined: backlog.count_ruined(),
        beyond_repair: backlog.beyond_repair(),
        quarantined: held.quarantined + cx.store.asides().len() as u64,
        forgotten: held.forgotten,
        repaired_inodes: cx.stats.repaired_inodes,
        repaired_bytes: cx.stats.repaired_bytes,
        inodes: held.inodes,
        files: held.files,
        sessions: cx.sessions.open_links().len() as u64,
        damaged_stores: cx.store.other_stores().damaged.clone(),
        kept_copies: cx.store.other_stores().kept.clone(),
        salvage: cx.peering.salvage().map(|(step, _)| step),
        admission: cx.peering.admission_for_mounts(),
        awaited_set: cx.peering.awaited_set(),
        short_of_grants: backlog.short_of_grants().load(Ordering::Relaxed),
        sync_seconds: sync_age.as_secs(),
        unreached: cx.peering.unreached(),
        obstacle: backlog.obstacle.clone(),
        is_left_behind: cx.peering.was_left_behind(),
        drives: cx.store.drives(),
        stored_bytes: cx.store.stored_bytes(),
        flash_bytes,
        flash_free_bytes,
        room_bytes,
        overdrawn_bytes,
        is_freeing: cx.room.is_freeing(cx.store, cx.now),
        is_sweeping,
        reads_fail: cx.store.reads_fail(),
        space: cx.room.space(cx.store, cx.now),
    }
}

/// In an idle set a pass writes nothing, and would finish on a disk that hangs. So this one counts only after a sync.
pub(crate) fn request_pass(backlog: &mut Backlog, store: &mut Store) -> Answer {
    let pass = backlog.request_pass();
    probe_disk(backlog, store, pass - 1);
    Answer::AntiEntropy(pass)
}

/// Has the store sync. Until it has, no pass after the `proven` one counts.
pub(crate) fn probe_disk(backlog: &mut Backlog, store: &mut Store, proven: u64) {
    if !store.is_probing() {
        backlog.last_pass_before_probe = proven;
        store.probe();
    }
}

pub(crate) fn activity(cx: &Context, health: Health, locks: &LockTable, release: Release) -> Answer {
    let waits = locks.waits(cx.now);
    Answer::Activity(Box::new(Activity {
        health,
        entries: cx.stats.entries_accepted,
        recalls: cx.stats.recalls,
        flushes: cx.stats.flushes.clone(),
        waiters: waits.len() as u64,
        longest_wait: waits.into_iter().max().unwrap_or_default(),
        release,
        callers: as_many_as_fit(cx.sessions.callers(cx.now)),
    }))
}
