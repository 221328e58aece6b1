//! Getting past the intent of a transaction whose client seems to have died.

use futures::future::try_join_all;
use sixfold_protocol::InodeId;

use crate::inode::{Intent, Primary};
use crate::ops::{Decide, HasCommitted, Operation, Output, Request, Resolve};
use crate::{Client, Conflict, Error, Result};

/// Carries out an intent on `inode` if its transaction has committed, and otherwise aborts that transaction.
pub async fn resolve_abandoned(client: &Client, inode: InodeId, intent: &Intent) -> Result<()> {
    let decide = |primary: &Primary| Decide { tx: intent.tx, seen: primary.seen };
    let committed = verdict(client, intent, decide).await.map_err(Error::nothing_changed)?;
    client.count(|stats| stats.transactions_aborted += u64::from(!committed));
    client.apply_once(inode, Resolve { tx: intent.tx, committed }).await.map_err(Error::nothing_changed)
}

/// Deals with an intent that has held `request` up for too long. If there is no output, send the request again.
pub(crate) async fn get_past(
    client: &Client,
    inode: InodeId,
    intent: Intent,
    request: &Request,
) -> Result<Option<Output>> {
    if request.op.properties().is_write {
        return resolve_abandoned(client, inode, &intent).await.map(|()| None);
    }
    let is_writable = |inode: InodeId| client.is_writable(inode.set());
    if intent.primaries.iter().map(|primary| primary.inode).chain([inode]).all(is_writable)
        && resolve_abandoned(client, inode, &intent).await.is_ok()
    {
        return Ok(None);
    }
    read_past(client, inode, intent, request).await
}

/// Reads without resolving any intent, because four servers are enough to read but not to resolve.
///
/// A transaction that has not committed still may, and a transaction's record is forgotten once its intents are
/// resolved. So an answer stands only if a second round finds the same verdicts and the same answer.
async fn read_past(
    client: &Client,
    inode: InodeId,
    intent: Intent,
    request: &Request,
) -> Result<Option<Output>> {
    client.count(|stats| stats.reads_past_intents += 1);
    let (mut intents, mut last_round) = (vec![intent], None);
    loop {
        let ask = async |intent: &Intent| {
            Ok::<_, Error>((intent.tx, verdict(client, intent, |_| HasCommitted(intent.tx)).await?))
        };
        let verdicts = try_join_all(intents.iter().map(ask)).await?;
        let mut supposing = request.clone();
        supposing.verdicts.clone_from(&verdicts);
        match client.send_once(inode, supposing).await {
            Err(Error::Conflict(Conflict::Outdated)) => return Ok(None),
            Err(Error::Conflict(Conflict::Blocked(another))) => intents.push(*another),
            result => match last_round.replace((verdicts.clone(), result.clone())) {
                Some(round) if round == (verdicts, result) => return round.1.map(Some),
                _ => {}
            },
        }
    }
}

/// Whether every primary of an intent says yes to a question.
async fn verdict<O>(client: &Client, intent: &Intent, question: impl Fn(&Primary) -> O) -> Result<bool>
where
    O: Operation<Output = bool>,
{
    let ask = |primary: &Primary| client.apply_once(primary.inode, question(primary));
    Ok(!try_join_all(intent.primaries.iter().map(ask)).await?.contains(&false))
}
