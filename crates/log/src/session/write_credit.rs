//! How many bytes of its own writes a client may have under way to a set, and which inode's write goes next.
//!
//! Without a limit, a few hundred writers would queue their data ahead of the client's pings, and in the end overflow its
//! connections. So a write spends **credit** before it is first tried, and keeps it until it is answered. That covers
//! whatever carries its data meanwhile: a forwarded request, a log entry, or a recovery entry.
//!
//! The limit is what the set has lately taken in [`QUEUE_MAX`], plus the time that its disks and its distance need anyway.
//! That time is an upper bound, and whatever the disks do not use of it is spent in the link's queue, where small calls
//! wait too. So pings measure that queue, and a **ceiling** on the limit keeps it near [`QUICK_PING`].

use std::time::Duration;

use hashlink::LinkedHashSet;
use sixfold_protocol::hash::KeyedHasher;
use sixfold_protocol::timing::{QUEUE_MAX, QUICK_PING};
use sixfold_protocol::{InodeId, Instant, STRIPE};

use super::Class;

/// A write may always begin while less than this is under way.
const LIMIT_MIN: usize = 256 << 10;
/// A log entry puts half of its data on each connection, and a recovery entry all of it and a quarter more. At this limit,
/// both kinds for both classes still fit in what the transport queues for one server.
const LIMIT_MAX: usize = 16 << 20;
/// The ceiling until pings have shown more. This much takes [`QUICK_PING`] to send at 1 Gbit/s.
const FIRST_CEILING: usize = 4 << 20;
/// Writes of up to this size need no credit, because their data weighs little more than the requests around it.
pub(crate) const FREE_WRITE_BYTES: usize = 2 * STRIPE;
/// A write may wait for a sync that is under way and then for its own, both in the extent store and in the WAL.
const SYNCS_PER_WRITE: u32 = 4;

/// The credit that one write has spent.
pub(crate) struct Spent {
    pub(super) class: Class,
    bytes: usize,
    /// All that was under way once this had been spent.
    under_way: usize,
    at: Instant,
}

/// The credit for one [`Class`] of writes to one set.
#[derive(Default)]
pub(super) struct WriteCredit {
    limit: usize,
    ceiling: Option<usize>,
    under_way: usize,
    spent_at: Instant,
    /// The inodes whose writes wait. Each begins one in its turn.
    waiting: LinkedHashSet<InodeId, KeyedHasher>,
    /// The inode that has just been given its turn.
    turn: Option<InodeId>,
}

impl WriteCredit {
    /// Spends credit on a write. If there is none, or others are waiting, its inode waits for a turn.
    pub(super) fn spend(&mut self, inode: InodeId, bytes: usize, now: Instant) -> Option<Spent> {
        let has_turn = self.turn.take_if(|turn| *turn == inode).is_some();
        if !(has_turn || self.waiting.is_empty() && self.has_room()) {
            // Unlike `insert`, this keeps the place of an inode that waits already.
            self.waiting.replace(inode);
            return None;
        }
        (self.under_way, self.spent_at) = (self.under_way + bytes, now);
        Some(Spent { class: Class::of_write(bytes), bytes, under_way: self.under_way, at: now })
    }

    /// Takes back the credit of a write that has been answered. `sync_time` is what a sync takes, with its round trip, if
    /// no data is queued ahead of it.
    pub(super) fn refund(&mut self, spent: Spent, sync_time: Duration, now: Instant) {
        self.under_way -= spent.bytes;
        let allowed = QUEUE_MAX + sync_time * SYNCS_PER_WRITE;
        let limit = spent.under_way as u128 * allowed.as_nanos() / (now - spent.at).as_nanos().max(1);
        self.limit = limit.min(LIMIT_MAX as u128) as usize;
    }

    /// Notes how long a round of pings has been queued. One round can at most halve the ceiling, or double it.
    pub(super) fn note_queue(&mut self, queue: Duration) {
        let scale = QUICK_PING.div_duration_f64(queue).clamp(0.5, 2.0);
        let base = match scale < 1.0 {
            _ if self.waiting.is_empty() && self.under_way <= LIMIT_MIN => return,
            true => self.ceiling().min(self.under_way),
            false => self.ceiling().min(2 * self.under_way),
        };
        self.ceiling = Some(((base as f64 * scale) as usize).clamp(LIMIT_MIN, LIMIT_MAX));
    }

    fn ceiling(&self) -> usize {
        self.ceiling.unwrap_or(FIRST_CEILING)
    }

    /// An inode that may now begin a write.
    ///
    /// Writes that wait for a lock or for a ruined inode must not hold up all others. So one more may pass the limit if
    /// the link `has_drained` since the last began.
    pub(super) fn poll_turn(&mut self, has_drained: impl FnOnce(Instant) -> bool) -> Option<InodeId> {
        let may_go = !self.waiting.is_empty() && (self.has_room() || has_drained(self.spent_at));
        self.turn = if may_go { self.waiting.pop_front() } else { None };
        self.turn
    }

    pub(super) fn is_in_use(&self) -> bool {
        self.under_way > 0
    }

    fn has_room(&self) -> bool {
        self.under_way < self.limit.min(self.ceiling()).max(LIMIT_MIN)
    }
}
