//! What the engine lends to each inode while it runs.

use sixfold_protocol::message::Mode;
use sixfold_protocol::timing::Timeout;
use sixfold_protocol::{InodeId, Instant, ServerId, WallTime};

use crate::follow_ups::FollowUps;
use crate::ids::Ids;
use crate::lessor::{Lessor, Outlet};
use crate::references::References;
use crate::session::{Session, Sessions};
use crate::slow::SlowLog;
use crate::{Config, Stats};

/// The time, and the parts of a client that all its inodes use.
pub(crate) struct Context<'a> {
    /// Read after the waiting calls arrived, so a lease that stands now stood at some moment during each of them.
    pub(crate) now: Instant,
    pub(crate) wall: WallTime,
    pub(crate) config: &'a Config,
    pub(crate) sessions: &'a mut Sessions,
    pub(crate) lessor: &'a mut Lessor,
    pub(crate) follow_ups: &'a mut FollowUps,
    pub(crate) references: &'a mut References,
    pub(crate) ids: &'a mut Ids,
    pub(crate) stats: &'a mut Stats,
    pub(crate) slow_log: &'a mut SlowLog,
    /// The inodes whose reply caches are to be pruned, each of what was written before a `seq`.
    pub(crate) prunes_due: &'a mut Vec<(InodeId, u64)>,
}

impl Context<'_> {
    pub(crate) fn lessor(&mut self) -> (&mut Lessor, Outlet<'_>) {
        (self.lessor, Outlet { sessions: self.sessions, stats: self.stats, now: self.now })
    }

    pub(crate) fn session(&self, inode: InodeId, slot: usize) -> &Session {
        &self.sessions[inode.set().server(slot)]
    }

    /// Whether a server may still answer a request that was sent in `session`.
    pub(crate) fn may_answer(&self, inode: InodeId, slot: usize, session: Option<u64>) -> bool {
        self.session(inode, slot).serial() == session && self.session(inode, slot).is_answering()
    }

    pub(crate) fn lags(&self, inode: InodeId, slot: usize) -> bool {
        self.sessions.lags(inode.set().server(slot))
    }

    /// Whether a server is unlikely to give an answer soon that has to wait for a sync.
    pub(crate) fn is_slow(&self, inode: InodeId, slot: usize) -> bool {
        self.lags(inode, slot) || self.sessions.is_stuck(inode.set().server(slot))
    }

    /// Whether the other five of a server's set might take a write: from this client, or from a home that reaches them all.
    pub(crate) fn may_do_without(&self, server: ServerId) -> bool {
        let mut others =
            server.set().servers().filter(|&other| other != server).map(|other| &self.sessions[other]);
        others.all(
            |other| if other.is_answering() { !other.is_exhausted() } else { self.config.host.is_none() },
        )
    }

    pub(crate) fn has_quorum(&self, inode: InodeId, mode: Mode) -> bool {
        self.sessions.has_quorum(inode.set(), mode)
    }

    /// Whether a wait for an inode's servers, which began at `since`, has outlasted `timeout`.
    pub(crate) fn is_overdue(&self, timeout: Timeout, inode: InodeId, since: Instant) -> bool {
        self.sessions.is_overdue(timeout, inode.set(), since, self.now)
    }
}
