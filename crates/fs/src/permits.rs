//! Knowing who may use a hot directory, without asking its executor.
//!
//! The kernel wants a directory's attributes at each step of a path, if only to check permissions. Those of a hot
//! directory cannot be cached, because its times keep changing. Its mode, owner and group hardly ever change, so a
//! client may hold a **permit**: a lease on those three, for as long as it shares the directory's side lock.
//!
//! The client takes the side lock first, and then has the directory count the permit. A `chmod` or `chown` reads that
//! count, takes the side lock from everybody, and makes its change only if the count is still the same. So no permit
//! outlives the permissions that it covers, and nothing is left to tidy if either client dies.
//!
//! Files get no permits. The kernel goes by whichever size it was given last, so it must never get an old one.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sixfold_protocol::{InodeId, Instant, TermId};

use crate::inode::Attrs;
use crate::{Client, Result, ops};

/// A permit costs about as much as this many round trips to an executor.
const MISSES_MIN: u32 = 4;
/// A client asks no more often than this, so that a change of permissions soon finds the count unchanged.
const ASK_EVERY: Duration = Duration::from_secs(5);
const PERMITS_MAX: usize = 4096;

/// This client's permits, by directory.
#[derive(Default)]
pub(crate) struct Permits(Mutex<FxHashMap<InodeId, Permit>>);

#[derive(Default)]
struct Permit {
    /// The term of the side lock, and the attributes that came with the permit.
    given: Option<(TermId, Attrs)>,
    misses: u32,
    ask_at: Instant,
}

impl Permits {
    /// The attributes that came with a permit that still stands.
    ///
    /// Only a shared term counts. An exclusive one would carry on through this client's own `chmod`.
    pub(crate) fn get(&self, client: &Client, dir: InodeId) -> Option<Attrs> {
        let (term, attrs) = self.0.lock().get(&dir)?.given?;
        (client.shared_term(dir.side_lock()) == Some(term)).then_some(attrs)
    }

    /// Notes a round trip that a permit would have saved, and asks for one if there have been enough.
    pub(crate) fn note_miss(&self, client: &Client, dir: InodeId) {
        let (now, permits) = (client.now(), &mut *self.0.lock());
        if permits.len() >= PERMITS_MAX {
            permits.clear();
        }
        let permit = permits.entry(dir).or_default();
        permit.misses += 1;
        if permit.misses >= MISSES_MIN && now >= permit.ask_at {
            (permit.misses, permit.ask_at) = (0, now + ASK_EVERY);
            client.spawn(ask(client.clone(), dir));
        }
    }
}

async fn ask(client: Client, dir: InodeId) {
    // There is nothing in a side lock to see, but a read leaves the client holding it.
    _ = client.stat(dir.side_lock()).await;
    if let Some(term) = client.shared_term(dir.side_lock()).filter(|_| client.is_hot_directory(dir))
        && let Ok(attrs) = client.apply(dir, ops::Permit).await
    {
        client.permits().0.lock().entry(dir).or_default().given = Some((term, attrs));
    }
}

/// Ends every permit that has been given for a directory so far.
pub(crate) async fn revoke(client: &Client, dir: InodeId) -> Result<()> {
    client.apply(dir.side_lock(), ops::Hold { recover: false }).await
}
