//! What the kernel may remember of directories, so that walking a path costs no requests.
//!
//! A directory's **attributes** are lent under its lock, and called in before that is let go.
//!
//! Its **name** cannot be called in safely, so it is lent under the directory's side lock, which the borrower
//! keeps until the loan has run out. Only a move or removal of that very directory asks for that lock, or a
//! change that ends permits. So whatever else happens in it, or beside it, waits for nobody. The mover asks
//! once its intent is laid, and the intent keeps anyone from borrowing anew.

use std::time::Duration;

use rustc_hash::FxHashMap;
use sixfold_proto::head::Attrs;
use sixfold_proto::item::Name;
use sixfold_proto::{InodeId, Instant, TenureId};

use crate::inode::LOAN_MAX;
use crate::{Client, Locking};

/// A name is lent once a loan would have saved this many lookups, and it has been in its place this
/// long. Directories that come and go are then spared the wait, and those seldom used the lock.
const FAMILIAR_LOOKUPS: u32 = 4;
const FAMILIAR_AFTER: Duration = Duration::from_secs(1);
/// A directory that has moved is likely to move again, and each move would wait out a loan.
const FAMILIAR_AFTER_MOVE: Duration = Duration::from_secs(30);
const FAMILIAR_MAX: usize = 4096;

/// What is known of each directory that has been looked up lately.
pub(super) type Familiar = FxHashMap<InodeId, Sighting>;

/// Where a directory was last found, when and how often, and from when its name may be lent.
pub(super) struct Sighting {
    place: (InodeId, Name),
    settled_at: Instant,
    last: Instant,
    lookups: u32,
    is_lent: bool,
    /// The tenure of its side lock in which no move was found under way.
    unmoved_in: Option<TenureId>,
}

impl Client {
    /// The time on the clock by which loans end.
    pub fn now(&self) -> Instant {
        self.engine().shared.clock.now()
    }

    /// Says how to make the borrower forget an inode's attributes at once. It must not block, nor use
    /// the client.
    pub fn call_in_with(&self, call_in: impl Fn(InodeId) + Send + 'static) {
        self.engine().call_in = Box::new(call_in);
    }

    /// An inode's attributes, if they are at hand, and until when they hold unless they are called in.
    pub fn lend_attrs(&self, inode: InodeId) -> Option<(Attrs, Instant)> {
        self.engine().with_held(inode, |inode, cx| inode.lend_attrs(cx))
    }

    /// Until when `name` will lead to the directory `found`, unless this client itself moves it.
    pub async fn lend_name(&self, dir: InodeId, name: Name, found: InodeId) -> Option<Instant> {
        if self.engine().shared.config.locking == Locking::PerOp || !self.is_familiar(dir, &name, found) {
            return None;
        }
        let kept = self.engine().with_held(found.side_lock(), |lock, cx| lock.keep(cx));
        self.note_loan(found, kept.is_some());
        let Some(until) = kept else {
            let client = self.clone();
            self.spawn(async move { client.share_side_lock(found).await });
            return None;
        };
        self.outwait_move(found).await?;
        (self.entry(dir, &name).await.ok()??.inode == found).then_some(until)
    }

    /// Waits for a move that had the side lock before us. No other can happen within one shared tenure.
    async fn outwait_move(&self, found: InodeId) -> Option<()> {
        let tenure = self.side_tenure(found);
        let unmoved_in = self.local().familiar.lock().get(&found)?.unmoved_in;
        if tenure.is_none() || tenure != unmoved_in {
            self.stat(found).await.ok()?;
            self.local().familiar.lock().get_mut(&found)?.unmoved_in = tenure;
        }
        Some(())
    }

    /// A directory whose side lock has been taken from us is a stranger again, even in its old place.
    fn note_loan(&self, found: InodeId, is_lent: bool) {
        let now = self.now();
        if let Some(seen) = self.local().familiar.lock().get_mut(&found)
            && std::mem::replace(&mut seen.is_lent, is_lent)
            && !is_lent
        {
            (seen.settled_at, seen.lookups) = (now + FAMILIAR_AFTER, 0);
        }
    }

    fn is_familiar(&self, dir: InodeId, name: &Name, found: InodeId) -> bool {
        let (now, place) = (self.now(), (dir, name.clone()));
        let familiar = &mut *self.local().familiar.lock();
        if familiar.len() >= FAMILIAR_MAX {
            familiar.clear();
        }
        let first = |wait| Sighting {
            place: place.clone(),
            settled_at: now + wait,
            last: now,
            lookups: 0,
            is_lent: false,
            unmoved_in: None,
        };
        let seen = familiar.entry(found).or_insert_with(|| first(FAMILIAR_AFTER));
        if seen.place != place {
            *seen = first(FAMILIAR_AFTER_MOVE);
        }
        let repeated = now - std::mem::replace(&mut seen.last, now) < LOAN_MAX;
        seen.lookups = seen.lookups.saturating_add(repeated.into());
        seen.lookups >= FAMILIAR_LOOKUPS && now >= seen.settled_at
    }
}
