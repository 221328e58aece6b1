//! Knowing who may use a hot directory, without asking its executor.
//!
//! The kernel wants a directory's attributes at each step of a path, if only to check permissions. Those of
//! a hot one cannot be cached, for its times keep changing. Its mode, owner and group hardly ever do, so a
//! client may have a **permit** to trust them for one lock term of the directory's side lock.
//!
//! The client takes the side lock first, and then has the directory count the permit. Whoever changes the
//! mode, owner or group reads that count, takes the side lock from everybody, and makes the change only if
//! the count is still the same. Nothing is left to tidy if either of them dies.
//!
//! Files get no permits. The kernel goes by whichever size it was given last, so it must never get an old one.

use std::time::Duration;

use rustc_hash::FxHashMap;
use sixfold_protocol::metadata::Attrs;
use sixfold_protocol::op::{Outcome, WriteOp};
use sixfold_protocol::{InodeId, Instant, Result, TermId};

use crate::Client;

/// A permit costs about as much as this many round trips to an executor.
const MISSES_MIN: u32 = 4;
/// A client asks no more often than this, so that a change of permissions soon finds the count unchanged.
const ASK_EVERY: Duration = Duration::from_secs(5);
const PERMITS_MAX: usize = 4096;

pub(super) type Permits = FxHashMap<InodeId, Permit>;

#[derive(Default)]
pub(super) struct Permit {
    /// The lock term of the side lock, and the attributes that came with the permit.
    given: Option<(TermId, Attrs)>,
    misses: u32,
    ask_at: Instant,
}

impl Client {
    /// Whether an inode's calls go to an executor at present, so that even a stat is a round trip.
    pub(super) fn is_hot(&self, inode: InodeId) -> bool {
        self.engine().with_held(inode, |inode, _| Some(inode.is_hot())) == Some(true)
    }

    /// Whether this is a directory, and hot.
    pub fn is_hot_directory(&self, inode: InodeId) -> bool {
        inode.is_directory() && self.is_hot(inode)
    }

    /// Like [`stat`](Self::stat), but of a directory only the mode, owner and group are sure to be current.
    /// The rest may be old, and it may have been deleted since.
    pub async fn glance(&self, inode: InodeId) -> Result<Attrs> {
        if let Some(attrs) = self.is_hot_directory(inode).then(|| self.permitted(inode)).flatten() {
            self.engine().shared.stats.glances += 1;
            return Ok(attrs);
        }
        let attrs = self.stat(inode).await?;
        // Only now has an executor vouched that others are changing it. Counting a permit is a change too, and
        // would take the lock of a quiet directory from all its readers. A read-only client cannot make it.
        if self.is_hot_directory(inode) && !self.engine().shared.config.read_only {
            self.note_miss(inode);
        }
        Ok(attrs)
    }

    /// The lock term in which we share an inode's side lock. Our own exclusive lock term is no use: it would
    /// carry on through our own change.
    fn side_term(&self, inode: InodeId) -> Option<TermId> {
        self.engine().with_held(inode.side_lock(), |lock, cx| lock.shared_term(cx))
    }

    /// There is nothing in a side lock to see, but a read leaves us holding it.
    async fn share_side_lock(&self, inode: InodeId) {
        _ = self.stat(inode.side_lock()).await;
    }

    /// Waits until no other client has a permit for this inode.
    pub(super) async fn clear_side_lock(&self, inode: InodeId) -> Result<()> {
        self.write_op(inode.side_lock(), WriteOp::Hold).await.map(drop)
    }

    /// The attributes that came with a permit that still stands.
    fn permitted(&self, inode: InodeId) -> Option<Attrs> {
        let (term, attrs) = self.local().permits.lock().get(&inode)?.given?;
        (self.side_term(inode) == Some(term)).then_some(attrs)
    }

    fn note_miss(&self, inode: InodeId) {
        let now = self.now();
        let permits = &mut *self.local().permits.lock();
        if permits.len() >= PERMITS_MAX {
            permits.clear();
        }
        let permit = permits.entry(inode).or_default();
        permit.misses += 1;
        if permit.misses >= MISSES_MIN && now >= permit.ask_at {
            (permit.misses, permit.ask_at) = (0, now + ASK_EVERY);
            self.spawn(self.clone().ask_for_permit(inode));
        }
    }

    async fn ask_for_permit(self, inode: InodeId) {
        self.share_side_lock(inode).await;
        if let Some(term) = self.side_term(inode).filter(|_| self.is_hot_directory(inode))
            && let Ok(Outcome::Attrs(attrs)) = self.write_op(inode, WriteOp::Permit).await
        {
            self.local().permits.lock().entry(inode).or_default().given = Some((term, attrs));
        }
    }
}
