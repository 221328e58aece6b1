//! The cut: ending an era on all sets at one instant, with no clock and without waiting for any mount.
//!
//! Five servers of every set close, and only then are any told to open. If all of those were still closed, there was an
//! instant by which no entry of the new era had been committed, and after which none of the old era could begin.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use sixfold_protocol::id::Era;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::snapshot::{Cut, Eras};
use sixfold_protocol::timing::{OUTAGE_GRACE, RECHECK_AFTER};
use sixfold_protocol::{InodeId, ServerId, SetId, WRITE_QUORUM, unless_planted};

use super::Catalog;
use crate::{Client, LogError, Result};

/// Leaders get at least this long to hear of the new era, so that few entries are refused and need a recovery.
const DRAIN_MIN: Duration = Duration::from_millis(10);

pub(super) fn sets(client: &Client) -> impl Iterator<Item = SetId> + use<> {
    (0..client.sets() as u16).map(SetId)
}

/// Gives the era to end, and the snapshots that any set keeps. The catalog must have been read before this began.
pub(super) async fn prepare(client: &Client, listed: &Catalog) -> Result<(Era, Eras)> {
    let sets =
        join_all(Vec::from_iter(sets(client).map(|set| prepare_set(client, set, listed.eras())))).await;
    let known =
        sets.into_iter().try_fold(listed.eras(), |all, eras| eras.map(|eras| all.united_with(eras)))?;
    Ok((known.newest.max(known.decided), known))
}

/// All that some servers of one set have said of the eras.
pub(super) fn eras_in(answers: &[(ServerId, Answer)]) -> Eras {
    answers.iter().fold(Eras::default(), |all, (_, answer)| match answer {
        Answer::Eras(eras) => all.joined_with(eras),
        _ => all,
    })
}

/// A set that has not ended the era of a listed snapshot is new, or has gone back in time. It has nothing of that snapshot,
/// and must know so before a later cut makes it seem to.
async fn prepare_set(client: &Client, set: SetId, mut told: Eras) -> Result<Eras> {
    let began = client.now();
    loop {
        let answers = ask_until(client, set.servers(), Query::Eras(told.clone()), WRITE_QUORUM).await;
        if answers.len() >= WRITE_QUORUM {
            let known = eras_in(&answers);
            if told.live.split_off(&known.newest).is_empty() {
                return Ok(known);
            }
        } else if client.now() - began >= OUTAGE_GRACE {
            let down = set.servers().filter(|server| answers.iter().all(|(other, _)| other != server));
            return Err(LogError::ReadOnly { set, down: down.collect() }.into());
        } else {
            client.sleep(RECHECK_AFTER).await;
        }
    }
}

/// Ends an era. Writers wait for at most `pause`, even if this client dies.
pub(super) async fn make(client: &Client, era: Era, pause: Duration) -> Result<()> {
    let round = async |step, counted: Option<&[Vec<ServerId>]>| {
        let in_set = async |set: SetId| {
            let counts = |server: &ServerId| counted.is_none_or(|it| it[usize::from(set.0)].contains(server));
            tell_all(client, set.servers().filter(|server| !counts(server)), &Query::Cut(era, step));
            let done =
                ask_until(client, set.servers().filter(counts), Query::Cut(era, step), WRITE_QUORUM).await;
            Vec::from_iter(done.into_iter().map(|(server, _)| server))
        };
        let sets = sets(client).take(counted.map_or(usize::MAX, <[_]>::len));
        join_all(Vec::from_iter(sets.map(in_set))).await
    };
    let began = client.now();
    round(Cut::Announce(pause), None).await;
    client.sleep((2 * (client.now() - began)).clamp(DRAIN_MIN, pause / 3)).await;
    let closed = round(Cut::Close, None).await;
    let opened = round(Cut::Open, Some(&closed)).await;
    let is_cut =
        unless_planted!(opened.iter().all(|set| set.len() >= WRITE_QUORUM), "snapshot-publish-any-cut", true);
    if is_cut { Ok(()) } else { Err(LogError::Stalled(InodeId::VOLUME).into()) }
}

/// Asks all these servers, and waits for none.
pub(super) fn tell_all(client: &Client, servers: impl Iterator<Item = ServerId>, query: &Query) {
    for server in servers {
        let (asker, query) = (client.clone(), query.clone());
        client.spawn(async move { _ = asker.ask(server, query).await });
    }
}

/// Asks all these servers, and waits only until `enough` have been able to answer.
pub(crate) async fn ask_until(
    client: &Client,
    servers: impl Iterator<Item = ServerId>,
    query: Query,
    enough: usize,
) -> Vec<(ServerId, Answer)> {
    let ask = async |server| (server, client.ask(server, query.clone()).await);
    let (mut asked, mut answers) = (FuturesUnordered::from_iter(servers.map(ask)), Vec::new());
    while answers.len() < enough
        && let Some((server, answer)) = asked.next().await
    {
        answers.extend(answer.ok().filter(|answer| *answer != Answer::Unable).map(|answer| (server, answer)));
    }
    answers
}
