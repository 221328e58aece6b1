//! Whether the servers may delete snapshots by themselves, and what becomes of those that the catalog has lost.
//!
//! The catalog goes back in time with set 0, while the other sets still keep the later snapshots. Those are then
//! **stranded**: they cannot be read without set 0's right folders, and stay until an operator deletes them.

use futures::future::join_all;
use sixfold_protocol::query::Query;
use sixfold_protocol::snapshot::Eras;
use sixfold_protocol::warrant::{Doubt, Snapshots, Warrant};
use sixfold_protocol::{InodeId, READ_QUORUM, SET_SIZE, SetId};

use super::catalog;
use super::cut::{ask_until, eras_in, sets};
use crate::Client;

/// Asks every server of the volume whether anything is in doubt.
pub async fn warrant(client: &Client) -> Result<Warrant<Snapshots>, Doubt> {
    // The sets hear only what the catalog has had, so one that is read after them is never behind by chance.
    let known = survey(client).await?;
    let listed = catalog(client).await.map_err(|_| Doubt::Unproven(InodeId::VOLUME.set()))?;
    if listed.decided < known.decided || !listed.stranded.is_empty() {
        return Err(Doubt::Stranded);
    }
    let of_set = async |set: SetId| {
        let down = client.down(set);
        let answers =
            ask_until(client, set.servers().filter(|it| !down.contains(it)), Query::Health, SET_SIZE).await;
        (set, answers.into_iter().filter_map(|(_, answer)| answer.into_health()).collect())
    };
    Warrant::for_snapshots(&join_all(Vec::from_iter(sets(client).map(of_set))).await)
}

/// The snapshots that any set keeps.
pub(super) async fn survey(client: &Client) -> Result<Eras, Doubt> {
    let of_set = async |set: SetId| {
        let answers = ask_until(client, set.servers(), Query::Eras(Eras::default()), READ_QUORUM).await;
        (answers.len() >= READ_QUORUM).then(|| eras_in(&answers)).ok_or(Doubt::Unproven(set))
    };
    let known = join_all(Vec::from_iter(sets(client).map(of_set))).await;
    known.into_iter().try_fold(Eras::default(), |all, eras| Ok(all.united_with(eras?)))
}
