//! What the kernel may remember of directories, so that walking a path costs no requests.
//!
//! A directory's **attributes** are lent under its lock, and called in before that is let go.
//!
//! Its **name** cannot be called in safely, so it is lent under a lock of its own, which the borrower
//! keeps until the loan has run out. Only a move or removal of that very directory asks for that lock,
//! so whatever else happens in it, or beside it, waits for nobody. The mover asks once its intent is
//! laid, and the intent keeps anyone from borrowing anew.

use std::time::Duration;

use rustc_hash::FxHashMap;
use sixfold_proto::head::Attrs;
use sixfold_proto::item::Name;
use sixfold_proto::op::Update;
use sixfold_proto::{InodeId, Instant, Result};

use crate::{Client, Locking};

/// A name is lent once it has been looked up this often, over at least this long. Directories that
/// come and go are then spared the wait.
const FAMILIAR_LOOKUPS: u32 = 4;
const FAMILIAR_AFTER: Duration = Duration::from_secs(1);
const FAMILIAR_MAX: usize = 4096;

/// By directory: where it was last found, since when, and how often.
pub(super) type Familiar = FxHashMap<InodeId, ((InodeId, Name), Instant, u32)>;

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
        let keep = || self.engine().with_held(found.name_lock(), |lock, cx| lock.keep(cx));
        let Some(until) = keep() else {
            // There is nothing in it to see, but the look leaves us holding it for next time.
            let client = self.clone();
            self.spawn(async move { _ = client.stat(found.name_lock()).await });
            return None;
        };
        // This waits for a move that had the lock before us, and the lookup then shows what it did.
        self.stat(found).await.ok()?;
        (self.entry(dir, &name).await.ok()??.inode == found).then_some(until)
    }

    /// Waits until no other client has the name of this directory on loan.
    pub(super) async fn reclaim_name(&self, directory: InodeId) -> Result<()> {
        self.update(directory.name_lock(), Update::Hold).await.map(drop)
    }

    fn is_familiar(&self, dir: InodeId, name: &Name, found: InodeId) -> bool {
        let (now, place) = (self.now(), (dir, name.clone()));
        let familiar = &mut *self.local().familiar.lock();
        if familiar.len() >= FAMILIAR_MAX {
            familiar.clear();
        }
        let (seen_at, since, lookups) = familiar.entry(found).or_insert((place.clone(), now, 0));
        if *seen_at != place {
            (*seen_at, *since, *lookups) = (place, now, 0);
        }
        *lookups = lookups.saturating_add(1);
        *lookups >= FAMILIAR_LOOKUPS && now - *since >= FAMILIAR_AFTER
    }
}
