//! What the servers do about snapshots of their own accord.
//!
//! The first server of each set that answers keeps its set up to date with the catalog, and deletes scheduled snapshots while
//! the set is short of room. That of set 0 also follows the schedule. It does no harm if two take themselves for the first.

use std::time::Duration;

use sixfold_fs::snapshots::{self, Catalog, scheduled_name};
use sixfold_fs::{Client, Result};
use sixfold_protocol::id::Era;
use sixfold_protocol::message::Space;
use sixfold_protocol::{ServerId, SetId};

/// This is also the time that whoever has made a cut has to publish it.
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// Scheduled snapshots go while less than one part in this many of a disk is free.
const SHORT_SHARE: u64 = 10;

pub(crate) async fn run(client: Client, host: ServerId, has_schedule: bool) {
    let mut unlisted = Era(0);
    loop {
        client.sleep(LOOK_EVERY).await;
        let set = host.set();
        if is_first(&client, host)
            && client.is_writable(set)
            && let Err(error) = look(&client, set, has_schedule, &mut unlisted).await
        {
            tracing::warn!(%error, "cannot look after the snapshots");
        }
    }
}

/// Whether no earlier server of its set answers.
pub(crate) fn is_first(client: &Client, host: ServerId) -> bool {
    let down = client.down(host.set());
    host.set().servers().find(|server| !down.contains(server)) == Some(host)
}

async fn look(client: &Client, set: SetId, has_schedule: bool, unlisted: &mut Era) -> Result<()> {
    let catalog = snapshots::remind(client, set, unlisted).await?;
    if let Some(space) = client.room(set).filter(is_short) {
        return make_room(client, &catalog, space).await;
    }
    let is_due = catalog.interval(has_schedule).is_some_and(|it| catalog.is_due(it, client.wall()));
    let has_room = |set| !client.room(SetId(set)).as_ref().is_some_and(is_short);
    if set == SetId(0) && is_due && (0..client.sets() as u16).all(has_room) {
        snapshots::take(client, &scheduled_name(client.wall()), true).await?;
        let surplus = snapshots::catalog(client).await?.surplus();
        if !surplus.is_empty() {
            snapshots::delete(client, surplus).await?;
        }
    }
    Ok(())
}

fn is_short(space: &Space) -> bool {
    space.free_bytes < space.total_bytes / SHORT_SHARE
}

/// One goes at a time, so that the next look sees what that has freed. The nearer the disk is to full, the more go.
async fn make_room(client: &Client, catalog: &Catalog, space: Space) -> Result<()> {
    let left = space.free_bytes as f64 / (space.total_bytes / SHORT_SHARE) as f64;
    let count = (catalog.scheduled().count() as f64 * (1.0 - 2.0 * left)).max(1.0) as usize;
    let oldest = Vec::from_iter(catalog.scheduled().take(count));
    if let Some(last) = oldest.last() {
        tracing::warn!(
            "deleting the scheduled snapshots up to {}, because this set is short of room",
            last.name
        );
        snapshots::delete(client, oldest.iter().map(|snapshot| snapshot.era).collect()).await?;
    }
    Ok(())
}
