//! Garbage collection: finishing what clients began and did not live to finish, and deleting files that have no name.
//!
//! The replica finds the unsettled inodes, and inspects each twice. This module decides what the two inspections mean.
//! Every step is an ordinary operation that checks the inode again under its lock, so a step that comes late, or that
//! two servers take, does no harm.

use std::collections::BTreeSet;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use sixfold_fs::Client;
use sixfold_fs::inode::{InodeState, Life};
use sixfold_fs::ops::{CollectOrphan, Hold, RevokeFileLocks};
use sixfold_fs::transaction::{conclude, resolve_abandoned};
use sixfold_protocol::query::Inspected;
use sixfold_protocol::{InodeId, READ_QUORUM};
use sixfold_replica::{Abandoned, Collector, View};

pub(crate) struct GarbageCollector {
    client: Client,
}

impl GarbageCollector {
    pub(crate) fn new(client: Client) -> Self {
        Self { client }
    }

    async fn collect(&self, Abandoned { inode, then, now }: &Abandoned, views: &[View]) -> u64 {
        let (client, inode, mut done) = (&self.client, *inode, 0);
        let (before, after) = (state(inode, then), state(inode, now));
        let peers = || views.iter().map(|(_, view)| view);
        if has_stuck_tail(then, now) {
            done += u64::from(client.apply(inode, Hold { recover: true }).await.is_ok());
        }
        // A client's open reference may have reached only some of the servers, so any one of them can keep the file.
        if stays_nameless(&before, &after) && !now.referenced && peers().all(|view| !view.referenced) {
            let was_born = after.life != Life::Unborn;
            done += u64::from(client.apply(inode, CollectOrphan { was_born }).await.is_ok());
        }
        // A client that one server cannot hear may be alive, so silence needs five witnesses. A client's own word that it
        // has given a lock up needs none.
        let is_absent = |owner| {
            now.absent.contains(owner)
                && peers().filter(|view| view.absent.contains(owner)).count() >= READ_QUORUM
        };
        let absent = now.metadata.locks.iter().filter(|lock| is_absent(&lock.client)).copied();
        let revoked: BTreeSet<_> = absent.chain(now.given_up.iter().copied()).collect();
        if !revoked.is_empty() {
            done += u64::from(client.apply(inode, RevokeFileLocks(revoked)).await.is_ok());
        }
        for intent in after.intents.iter().filter(|intent| before.intents.contains(intent)) {
            done += u64::from(resolve_abandoned(client, inode, intent).await.is_ok());
        }
        // A directory can be left with many transaction records at once. Concluded together, they share log entries.
        let records = after.tx_records.iter().filter(|record| before.tx_records.contains(record));
        let concluded = join_all(records.map(|record| conclude(client, inode, record.clone(), true))).await;
        done + concluded.iter().flatten().count() as u64
    }
}

impl Collector for GarbageCollector {
    fn will_free_space(&self, inode: InodeId, inspection: &Inspected) -> bool {
        let is_orphan = || matches!(state(inode, inspection).life, Life::Alive(attrs) if attrs.links == 0);
        inspection.metadata.stripes > 0 && !inspection.referenced && is_orphan()
    }

    fn is_abandoned(&self, inode: InodeId, then: &Inspected, now: &Inspected) -> bool {
        let (before, after) = (state(inode, then), state(inode, now));
        has_stuck_tail(then, now)
            || stays_nameless(&before, &after) && !now.referenced
            || !(now.absent.is_empty() && now.given_up.is_empty())
            || after.intents.iter().any(|intent| before.intents.contains(intent))
            || after.tx_records.iter().any(|record| before.tx_records.contains(record))
    }

    fn finish<'a>(&'a self, abandoned: &'a Abandoned, views: &'a [View]) -> BoxFuture<'a, u64> {
        self.collect(abandoned, views).boxed()
    }
}

/// A state that does not decode counts as that of an inode that was never born. That cannot get a file deleted,
/// because the operation that collects an orphan reads the state again.
fn state(inode: InodeId, inspected: &Inspected) -> InodeState {
    InodeState::decode(inode, &inspected.metadata).unwrap_or_default()
}

/// Whether a log entry has stayed prepared, or a recovery has got no further than its promise.
fn has_stuck_tail(then: &Inspected, now: &Inspected) -> bool {
    let state = now.replica_state;
    then.replica_state == state && (state.last != state.committed || state.promised > state.last.epoch)
}

/// Between two inspections an inode can be born, opened and unlinked, and its open reference may still be on its way.
/// So the inode must have been unborn both times, or without a link both times.
fn stays_nameless(then: &InodeState, now: &InodeState) -> bool {
    match (&then.life, &now.life) {
        (Life::Unborn, Life::Unborn) => now.intents.is_empty(),
        (Life::Alive(then), Life::Alive(now)) => then.links == 0 && now.links == 0,
        _ => false,
    }
}
