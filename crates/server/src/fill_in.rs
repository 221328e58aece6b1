//! Having one server [fill in](tree::fill_in) the pointers of a volume from before disk format 10.
//!
//! A set's counter of inode numbers says whether that is still to do. The first server of such a set does it for
//! the whole volume, unless an earlier set is going to. It does no harm if two overlap.

use std::time::Duration;

use sixfold_fs::{Client, InodeState, tree};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{InodeId, ServerId, SetId};
use sixfold_store::Store;

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// A ruined directory, or a set that is full, makes every walk fall short.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(24 * 3600);

/// Ends once the names of this server's set are known to have their pointers.
pub(crate) async fn run(client: Client, host: ServerId) {
    let mut rest = LOOK_EVERY;
    loop {
        client.sleep(rest).await;
        // A server that is cut off could ask for ever about an entry that only its peers can settle.
        if !client.is_writable(host.set()) {
            continue;
        }
        match lacks_pointers(&client, host).await {
            Some(false) => return,
            Some(true) if has_turn(&client, host).await => {}
            _ => continue,
        }
        tracing::info!("listing in each inode its names from before the upgrade");
        match Box::pin(tree::fill_in(&client)).await {
            Ok(report) if report.has_only_dangling_names() => {
                return tracing::info!("every inode now lists its names");
            }
            Ok(_) => tracing::warn!("some inodes cannot list their names; `sixfold fsck` says why"),
            Err(error) => tracing::warn!(%error, "cannot list the names of all inodes yet"),
        }
        rest = (2 * rest).min(RETRY_AFTER_MAX);
    }
}

async fn has_turn(client: &Client, host: ServerId) -> bool {
    let first_of = |set: SetId| {
        let down = client.down(set);
        set.servers().find(|server| !down.contains(server))
    };
    if first_of(host.set()) != Some(host) {
        return false;
    }
    for earlier in (0..host.set().0).map(SetId) {
        let Some(server) = first_of(earlier) else { return false };
        if lacks_pointers(client, server).await != Some(false) {
            return false;
        }
    }
    true
}

/// What a server's copy of its set's counter says, if that copy can be believed.
async fn lacks_pointers(client: &Client, server: ServerId) -> Option<bool> {
    let counter = InodeId::counter(server.set());
    let Ok(Answer::Inspected(copies)) = client.ask(server, Query::Inspect(vec![counter])).await else {
        return None;
    };
    let copy = copies
        .first()
        .filter(|it| it.voter.is_some() && it.replica_state.last == it.replica_state.committed)?;
    Some(InodeState::decode(counter, &copy.metadata).ok()?.has_counted_without_pointers())
}

/// Whether a store's own copy of its set's counter shows names that lack their pointers, or cannot be read.
pub(crate) fn is_due_by(store: &mut Store, set: SetId) -> bool {
    let counter = InodeId::counter(set);
    let Ok(copy) = store.replica(counter) else { return true };
    let latest = copy.prepared.last().map_or(&copy.metadata, |entry| &entry.change.metadata);
    InodeState::decode(counter, latest).ok().is_none_or(|state| state.has_counted_without_pointers())
}
