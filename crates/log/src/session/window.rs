//! How many forwarded calls a client may have unanswered at one home, and which inode's calls go next.
//!
//! A call spends one **credit**, which its answer gives back. The number of credits follows the home's pongs, as TCP's
//! window follows its acknowledgements. There is no limit until a queue stands at the home. Each pong then halves the
//! window, so that the queue stands in the clients, where it costs the servers nothing and outlasts no lease. Each quick
//! pong doubles a window that calls are waiting for. So at a home that is not busy, calls that wait for another client
//! hold up no others.

use hashlink::LinkedHashSet;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::KeyedHasher;

use super::latency::Latency;

/// With one, a home has nothing to batch. Four from each of a hundred clients can still
/// silence a slow server.
const WINDOW_MIN: usize = 2;

pub(super) struct Window {
    credits: usize,
    spent: usize,
    /// The inodes whose calls wait for credit. They take turns.
    waiting: LinkedHashSet<InodeId, KeyedHasher>,
    /// The inode that has just been given its turn.
    turn: Option<InodeId>,
    /// A ping has been sent to find out whether the window may grow.
    is_probing: bool,
}

impl Default for Window {
    fn default() -> Self {
        Self { credits: usize::MAX, spent: 0, waiting: Default::default(), turn: None, is_probing: false }
    }
}

impl Window {
    /// The window of the next session. A home that was swamped until it lost its sessions would otherwise be swamped again.
    pub(super) fn for_next_session(&self) -> Self {
        Self { credits: self.credits, ..Self::default() }
    }

    /// Spends credit on as many of an inode's `calls` as may go now, and returns how many. The rest wait for its turn.
    pub(super) fn spend(&mut self, inode: InodeId, calls: usize) -> usize {
        let is_next = self.turn.take() == Some(inode) || self.waiting.is_empty();
        let count = if is_next { calls.min(self.credits.saturating_sub(self.spent)) } else { 0 };
        self.spent += count;
        if count < calls {
            // Unlike `insert`, this keeps the place of an inode that waits already.
            self.waiting.replace(inode);
        }
        count
    }

    pub(super) fn refund(&mut self) {
        self.spent -= 1;
    }

    /// An inode that may now spend credit.
    pub(super) fn poll_turn(&mut self) -> Option<InodeId> {
        self.turn = if self.spent < self.credits { self.waiting.pop_front() } else { None };
        self.turn
    }

    /// Whether to ping the home now. One whose last pong was slow is left to the usual pings.
    pub(super) fn begin_probe(&mut self, latency: &Latency) -> bool {
        !self.waiting.is_empty() && latency.is_quick() && !std::mem::replace(&mut self.is_probing, true)
    }

    /// Notes a pong, which `latency` has been told of.
    pub(super) fn adjust(&mut self, latency: &Latency) {
        self.is_probing = false;
        if latency.is_overloaded() {
            self.credits = WINDOW_MIN.max(self.credits.min(self.spent) / 2);
        } else if latency.is_quick() && !self.waiting.is_empty() {
            self.credits = self.credits.saturating_mul(2);
        }
    }

    pub(super) fn close_down(&mut self) {
        self.credits = WINDOW_MIN;
    }
}
