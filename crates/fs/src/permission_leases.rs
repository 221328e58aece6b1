//! Knowing who may use a hot directory, without asking its executor.
//!
//! The kernel wants a directory's attributes at each step of a path, if only to check permissions. Those of a hot
//! directory cannot be cached, because its times keep changing. Its mode, owner and group hardly ever change, so a
//! client may hold a **permission lease** on those three. The lease lasts while the client shares the directory's
//! **permission lock**, a second lock that guards no data.
//!
//! The client takes the permission lock first, and then has the directory count the lease. A `chmod` or
//! `chown` reads that count, takes the permission lock from everybody, and makes its change only if the count is still
//! the same. So no lease outlives the permissions that it covers, and nothing is left to tidy if either
//! client dies.
//!
//! Files get no permission leases. The kernel goes by whichever size it was given last, so it must never get an old
//! one.

use parking_lot::Mutex;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::timing::PERMISSION_LEASE_EVERY;
use sixfold_protocol::{InodeId, Instant, TermId};

use crate::inode::Attrs;
use crate::{Client, Result, ops};

/// A permission lease costs about as much as this many round trips to an executor.
const MISSES_MIN: u32 = 4;
const LEASES_MAX: usize = 4096;

/// This client's permission leases, by directory.
#[derive(Default)]
pub(crate) struct PermissionLeases(Mutex<HashMap<InodeId, PermissionLease>>);

#[derive(Default)]
struct PermissionLease {
    /// The term of the permission lock, and the attributes that came with the lease.
    given: Option<(TermId, Attrs)>,
    misses: u32,
    ask_at: Instant,
}

impl PermissionLeases {
    /// The attributes that came with a permission lease that still stands.
    ///
    /// Only a shared term counts. An exclusive one would carry on through this client's own `chmod`.
    pub(crate) fn get(&self, client: &Client, dir: InodeId) -> Option<Attrs> {
        let (term, attrs) = self.0.lock().get(&dir)?.given?;
        (client.shared_term(dir.permission_lock()) == Some(term)).then_some(attrs)
    }

    /// Notes a round trip that a permission lease would have saved, and asks for one if there have been enough.
    pub(crate) fn note_miss(&self, client: &Client, dir: InodeId) {
        let (now, permission_leases) = (client.now(), &mut *self.0.lock());
        if permission_leases.len() >= LEASES_MAX {
            permission_leases.clear();
        }
        let lease = permission_leases.entry(dir).or_default();
        lease.misses += 1;
        if lease.misses >= MISSES_MIN && now >= lease.ask_at {
            (lease.misses, lease.ask_at) = (0, now + PERMISSION_LEASE_EVERY);
            client.spawn(ask(client.clone(), dir));
        }
    }
}

async fn ask(client: Client, dir: InodeId) {
    // There is nothing in a permission lock to see, but a read leaves the client holding it.
    _ = client.stat(dir.permission_lock()).await;
    if let Some(term) = client.shared_term(dir.permission_lock()).filter(|_| client.is_hot_directory(dir))
        && let Ok(attrs) = client.apply(dir, ops::CountLease).await
    {
        client.permission_leases().0.lock().entry(dir).or_default().given = Some((term, attrs));
    }
}

/// Ends every permission lease that has been given for a directory so far.
pub(crate) async fn revoke(client: &Client, dir: InodeId) -> Result<()> {
    client.apply(dir.permission_lock(), ops::Hold { recover: false }).await
}
