//! Telling clients whether there is room for new data, and if not, whether it is worth waiting for.
//!
//! The space of deleted data comes back seconds after the call that deleted it has returned. A program that deletes
//! one file to make room for the next must not be refused in between.

use std::time::Duration;

use sixfold_protocol::Instant;
use sixfold_protocol::entry::{Change, LogEntry};
use sixfold_protocol::item::deletes_users_item;
use sixfold_protocol::message::{Reply, Space};
use sixfold_protocol::metadata::Life;
use sixfold_protocol::timing::FREED_WITHIN;
use sixfold_store::Store;

use crate::context::Outbox;
use crate::sessions::Sessions;

/// Clients place new inodes by the free room, so they hear when it has changed by one part in this many.
const NEWS_SHARE: u64 = 8;
/// The least time between two such pieces of news. Each goes to every session.
const NEWS_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Room {
    /// Until then, data that clients have deleted may not have reached the store's reclaiming yet.
    expected_by: Instant,
    /// Until then, a snapshot may be deleted for room. That is assumed when the room runs out, until a server has looked.
    snapshot_may_go_by: Instant,
    /// What every open session was last told: whether data had no room, whether names had none, whether anything had any,
    /// whether space was coming back, and whether streams were held.
    announced: [bool; 5],
    /// The room for data that they were told of then.
    announced_bytes: u64,
    /// Until then, a change of that alone is no news.
    quiet_until: Instant,
    may_have_changed: bool,
}

impl Room {
    pub(crate) fn space(&self, store: &Store, now: Instant) -> Space {
        let space = store.space();
        let is_expected = space.free_bytes == 0 && now < self.expected_by.max(self.snapshot_may_go_by);
        Space { reclaiming: space.reclaiming || is_expected, ..space }
    }

    /// Whether room may come back although no more snapshots go.
    pub(crate) fn is_freeing(&self, store: &Store, now: Instant) -> bool {
        store.is_freeing() || now < self.expected_by
    }

    pub(crate) fn expect_snapshot(&mut self, may_go: bool, now: Instant) {
        self.snapshot_may_go_by =
            if sixfold_protocol::unless_planted!(may_go, "refuse-a-write-before-an-expiry", false) {
                now + FREED_WITHIN
            } else {
                now
            };
        self.note_change();
    }

    /// Notes that some data is about to be deleted.
    pub(crate) fn expect(&mut self, now: Instant) {
        self.expected_by = now + FREED_WITHIN;
        self.note_change();
    }

    /// Notes that something has been logged, a job has finished, or time has passed.
    pub(crate) fn note_change(&mut self) {
        self.may_have_changed = true;
    }

    pub(crate) fn may_have_changed(&self) -> bool {
        self.may_have_changed
    }

    /// Clients must hear at once that the disk is full, or a fast writer would use up the store's reserve as well.
    pub(crate) fn announce_change(
        &mut self,
        store: &Store,
        sessions: &Sessions,
        outbox: &mut Outbox,
        now: Instant,
    ) {
        let [was_full, ..] = self.announced;
        if !was_full && !store.ledger().eras().live.is_empty() && store.space().free_bytes == 0 {
            self.expect_snapshot(true, now);
        }
        self.may_have_changed = false;
        let space = self.space(store, now);
        let news = [
            space.free_bytes == 0,
            space.spare_bytes == 0,
            space.exhausted,
            space.reclaiming,
            space.holds_streams,
        ];
        let has_moved = space.free_bytes.abs_diff(self.announced_bytes) > self.announced_bytes / NEWS_SHARE;
        if self.announced != news || has_moved && now >= self.quiet_until {
            (self.announced, self.announced_bytes, self.quiet_until) =
                (news, space.free_bytes, now + NEWS_GAP);
            sessions.open_links().into_iter().for_each(|link| outbox.reply(link, Reply::Space(space)));
        }
    }
}

/// Whether a log entry deletes data, a name or an attribute, or announces that its inode is about to be deleted.
pub(crate) fn frees_space(entry: &LogEntry) -> bool {
    let Change { metadata, holes, items, .. } = &entry.change;
    match &metadata.life {
        Life::Gone => true,
        Life::Alive => metadata.is_dying || !holes.is_empty() || deletes_users_item(items),
        Life::Unborn => false,
    }
}
