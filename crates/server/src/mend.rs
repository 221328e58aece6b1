//! Mending the names after a set has gone back, also if there is no room for them yet.

use std::time::Duration;

use futures::future::join_all;
use sixfold_fs::{Client, Result, tree};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{SetId, WRITE_QUORUM};

/// How often a mend that lacked room looks for it.
const ROOM_POLL: Duration = Duration::from_secs(10);

/// Returns as soon as no file is at risk. Nobody can delete anything in a set that is being mended, so the names
/// for which there is no room are made later.
pub(crate) async fn run(client: &Client, gone_back: Vec<SetId>, is_whole: bool) -> Result<()> {
    let (mut full_set, later) = (mend(client, &gone_back, is_whole).await?, client.clone());
    client.spawn(async move {
        while let Some(set) = full_set {
            later.sleep(ROOM_POLL).await;
            if has_room(&later, set).await {
                full_set = mend(&later, &gone_back, is_whole).await.unwrap_or(full_set);
            }
        }
    });
    Ok(())
}

/// Gives a set that had no room for some name.
async fn mend(client: &Client, gone_back: &[SetId], is_whole: bool) -> Result<Option<SetId>> {
    let report = match is_whole {
        true => tree::mend(client, gone_back).await?,
        false => tree::mend_across_sets(client, gone_back).await?,
    };
    Ok(report.full_set.inspect(|set| {
        tracing::error!(
            %set,
            "some files get their names only when this set has room; if this server restarts first, run `sixfold fsck --repair`"
        )
    }))
}

async fn has_room(client: &Client, set: SetId) -> bool {
    let answers = join_all(set.servers().map(|server| client.ask(server, Query::Health))).await;
    answers.iter().filter(|it| matches!(it, Ok(Answer::Health(health)) if !health.is_full())).count()
        >= WRITE_QUORUM
}
