//! What the servers do about snapshots of their own accord.

use std::time::Duration;

use sixfold_fs::{Client, snapshots};
use sixfold_protocol::ServerId;
use sixfold_protocol::id::Era;

/// This is also the time that whoever has made a cut has to publish it.
const LOOK_EVERY: Duration = Duration::from_secs(10);

/// The first server of each set keeps that set up to date with the catalog. It does no harm if two do.
pub(crate) async fn run(client: Client, host: ServerId) {
    let mut unlisted = Era(0);
    loop {
        client.sleep(LOOK_EVERY).await;
        let down = client.down(host.set());
        if host.set().servers().find(|server| !down.contains(server)) != Some(host) {
            continue;
        }
        if let Err(error) = snapshots::remind(&client, host.set(), &mut unlisted).await {
            tracing::debug!(%error, "cannot read the catalog of snapshots");
        }
    }
}
