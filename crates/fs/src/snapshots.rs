//! Snapshots of the whole volume. `docs/design/snapshots.md` has the rules.
//!
//! Whoever [takes] one makes its cut, and then lists it in the [`Catalog`]. A [`Reader`] reads any of them.
//!
//! [takes]: take

pub(crate) mod cut;
mod diff;
mod doubts;
mod reader;
mod reading;
mod restore;
mod room;
mod schedule;

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use sixfold_protocol::id::Era;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::snapshot::{PAUSE, PAUSE_MAX};
use sixfold_protocol::warrant::{Doubt, Snapshots, Warrant};
use sixfold_protocol::{InodeId, STRIPE, ServerId, SetId, wire};

pub use self::diff::{Change, diff};
pub use self::doubts::warrant;
pub use self::reader::Reader;
pub use self::reading::Reading;
pub use self::restore::{Restored, Target, Unrestored, restore};
pub use self::room::RoomMaker;
pub use self::schedule::{Scheduler, USUAL_INTERVAL, format_time, scheduled_name};
pub use crate::ops::{Catalog, GoneForRoom, Snapshot};
use crate::ops::{EditCatalog, Operation, ReadCatalog};
use crate::{Client, Conflict, Error, LogError, Result};

/// Each cut that fails has held the writers up, so there are only a few, with a rest between them.
const CUTS_MAX: u32 = 5;
const CUT_REST: Duration = Duration::from_millis(100);

/// The snapshots that there are.
pub async fn catalog(client: &Client) -> Result<Catalog> {
    on_catalog(client, ReadCatalog).await
}

/// Takes a snapshot. It needs an administrator's or a server's credential, and five servers of every set.
pub async fn take(client: &Client, name: &str, is_scheduled: bool) -> Result<Snapshot> {
    if !Snapshot::is_name(name) {
        return Err(Error::Invalid);
    }
    let mut tries = 0;
    loop {
        let listed = catalog(client).await?;
        listed.check_room(name)?;
        let (era, known) = cut::prepare(client, &listed).await?;
        let published = match cut::make(client, era, PAUSE_MAX.min(PAUSE * (1 << tries))).await {
            Ok(()) => {
                let snapshot = Snapshot { era, name: name.into(), taken_at: client.wall(), is_scheduled };
                edit(client, EditCatalog::Publish(snapshot.clone(), known)).await.map(|_| snapshot)
            }
            Err(error) => Err(error),
        };
        tries += 1;
        match published {
            Err(Error::Conflict(Conflict::Outdated) | Error::Log(LogError::Stalled(_)))
                if tries < CUTS_MAX =>
            {
                // Two that cut at the same moments would go on spoiling each other's cuts.
                client.sleep(CUT_REST.mul_f32((client.draw() % 256) as f32 / 128.0) * tries).await;
            }
            Err(Error::Conflict(_)) => return Err(LogError::Stalled(InodeId::VOLUME).into()),
            outcome => return outcome,
        }
    }
}

/// Deletes snapshots on an operator's word. The servers then free what only those have held.
pub async fn delete(client: &Client, eras: Vec<Era>) -> Result<Catalog> {
    edit(client, EditCatalog::Delete(eras)).await
}

/// Sets the time between scheduled snapshots. Zero turns the schedule off.
pub async fn set_interval(client: &Client, interval: Duration) -> Result<Catalog> {
    on_catalog(client, EditCatalog::Schedule(interval)).await
}

/// About how much data deleting a snapshot would free, as of the servers' last checkpoints. Gives nothing if a set cannot tell.
pub async fn own_bytes(client: &Client, era: Era) -> Option<u64> {
    let on_set = async |set: SetId| {
        for server in set.servers() {
            if let Some(stripes) = held_stripes(client, server, era..era.next(), u64::MAX).await {
                return Some(stripes * STRIPE as u64);
            }
        }
        None
    };
    join_all(Vec::from_iter(cut::sets(client).map(on_set))).await.into_iter().sum()
}

/// Counts the stripes that deleting the snapshots of some eras would free, but stops once it has `enough`.
async fn held_stripes(client: &Client, server: ServerId, eras: Range<Era>, enough: u64) -> Option<u64> {
    let (mut from, mut stripes) = (Some((eras.start.next(), InodeId(0))), 0);
    while let Some(start) = from.filter(|_| stripes < enough) {
        let Ok(Answer::Held(count, next)) = client.ask(server, Query::Held(eras.clone(), start)).await else {
            return None;
        };
        (from, stripes) = (next, stripes + count);
    }
    Some(stripes)
}

/// The only way in which the servers delete snapshots of their own accord. It spares those that are being read or restored.
async fn expire(
    client: &Client,
    mut eras: Vec<Era>,
    for_room_of: Option<SetId>,
    _: Warrant<Snapshots>,
) -> Result<Catalog> {
    let stays = reading::stays(client).await?;
    eras.retain(|era| !stays.contains_key(era));
    edit(client, EditCatalog::Expire { eras, for_room_of }).await
}

/// Tells a set's servers which eras are dead, in case they have missed that. An era that was `unlisted` at the last call, and
/// still is, belongs to a cut whose maker has failed, unless the catalog has gone back. Returns the catalog.
pub async fn remind(client: &Client, set: SetId, unlisted: &mut Era) -> Result<Catalog> {
    let mut listed = catalog(client).await?;
    if listed.decided < *unlisted {
        let edit = match warrant(client).await {
            Ok(warrant) => Some(EditCatalog::abandon(*unlisted, &listed, warrant)),
            Err(Doubt::Stranded) => doubts::survey(client).await.ok().map(EditCatalog::Adopt),
            Err(_) => None,
        };
        if let Some(edit) = edit {
            listed = on_catalog(client, edit).await?;
        }
    }
    *unlisted = client.era(set);
    tell(client, [set], &listed).await;
    Ok(listed)
}

async fn edit(client: &Client, edit: EditCatalog) -> Result<Catalog> {
    let listed = on_catalog(client, edit).await?;
    tell(client, cut::sets(client), &listed).await;
    Ok(listed)
}

/// One server of a set is enough, since it tells its peers.
async fn tell(client: &Client, sets: impl IntoIterator<Item = SetId>, listed: &Catalog) {
    let tell_set = |set: SetId| cut::ask_until(client, set.servers(), Query::Eras(listed.eras()), 1);
    join_all(Vec::from_iter(sets.into_iter().map(tell_set))).await;
}

async fn on_catalog(client: &Client, op: impl Operation<Output = bytes::Bytes>) -> Result<Catalog> {
    wire::decode(&client.apply(InodeId::VOLUME, op).await?)
        .map_err(|_| LogError::Damaged(InodeId::VOLUME).into())
}
