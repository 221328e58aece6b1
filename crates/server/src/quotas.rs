//! The first server of set 0 that answers keeps the accounts of quotas. It does no harm if two take themselves for the first.

use sixfold_fs::Client;
use sixfold_fs::quotas::Warden;
use sixfold_protocol::ServerId;

use crate::snapshots::is_first;

pub(crate) async fn run(client: Client, host: ServerId) {
    let mut warden = None;
    loop {
        let pause = if is_first(&client, host) {
            let round = warden.get_or_insert_with(Warden::default).make_round(&client).await;
            round.inspect_err(|error| tracing::debug!(%error, "cannot keep the accounts of quotas")).ok()
        } else {
            warden = None;
            None
        };
        client.sleep(pause.unwrap_or(Warden::PAUSE)).await;
    }
}
