//! What the servers do about snapshots of their own accord.
//!
//! The first server of each set that answers keeps its set up to date with the catalog, and makes room when the set is short of it.
//! That of set 0 also follows the schedule, and so does any other of set 0 that sees a snapshot overdue. It does no harm if two do.

use std::time::Duration;

use sixfold_fs::snapshots::{self, RoomMaker, Scheduler};
use sixfold_fs::{Client, Result};
use sixfold_protocol::id::Era;
use sixfold_protocol::{ServerId, SetId};

/// This is also the time that whoever has made a cut has to publish it.
const LOOK_EVERY: Duration = Duration::from_secs(10);

pub(crate) async fn follow_catalog(client: Client, host: ServerId, has_schedule: bool) {
    let (mut unlisted, mut scheduler) = (Era(0), Scheduler::default());
    loop {
        client.sleep(LOOK_EVERY).await;
        report(look(&client, host, has_schedule, &mut unlisted, &mut scheduler).await);
    }
}

pub(crate) async fn make_room(client: Client, host: ServerId) {
    let mut maker = RoomMaker::new(host.set());
    loop {
        client.sleep(RoomMaker::PAUSE).await;
        if is_first(&client, host) {
            report(maker.look(&client).await);
        } else {
            maker = RoomMaker::new(host.set());
        }
    }
}

/// Whether no earlier server of its set answers.
pub(crate) fn is_first(client: &Client, host: ServerId) -> bool {
    let down = client.down(host.set());
    host.set().servers().find(|server| !down.contains(server)) == Some(host)
}

async fn look(
    client: &Client,
    host: ServerId,
    has_schedule: bool,
    unlisted: &mut Era,
    scheduler: &mut Scheduler,
) -> Result<()> {
    let (set, is_first) = (host.set(), is_first(client, host));
    let catalog = match is_first && client.is_writable(set) {
        true => snapshots::remind(client, set, unlisted).await?,
        false
            if sixfold_protocol::unless_planted!(
                set == SetId(0),
                "leave-the-schedule-to-the-first",
                false
            ) =>
        {
            snapshots::catalog(client).await?
        }
        false => return Ok(()),
    };
    let patience = if is_first { Duration::ZERO } else { LOOK_EVERY * (1 + host.slot() as u32) };
    if set == SetId(0) { scheduler.look(client, &catalog, has_schedule, patience).await } else { Ok(()) }
}

fn report(outcome: Result<()>) {
    if let Err(error) = outcome {
        tracing::warn!(%error, "cannot look after the snapshots");
    }
}
