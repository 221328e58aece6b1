//! Getting past the intent of a transaction whose client seems to have died.

use std::collections::BTreeSet;

use futures::future::{join_all, try_join_all};
use sixfold_protocol::timing::{
    INTENT_PATIENCE, OWN_ATTEMPT_POLL, RECONNECT_AFTER, SLOW_DECIDER_POLL, WAIT_MAX,
};
use sixfold_protocol::{InodeId, OpId, unless_planted};

use crate::inode::{Attrs, Intent, TxRecord};
use crate::ops::{
    Decide, Edit, Forget, HasIntent, HasVoted, Op, Operation, Output, Request, Resolve, ResolveNow, Stat,
};
use crate::retries::Retries;
use crate::{Client, Conflict, Error, Result};

/// Carries out an intent on `inode` if its transaction has committed, and otherwise aborts that transaction. For an
/// attempt that this client is still making, it only waits a while.
pub async fn resolve_abandoned(client: &Client, inode: InodeId, intent: &Intent) -> Result<()> {
    // A client's question would not end its own lock term on a new inode, and so would not bar the birth (rule 3).
    let is_under_way = || {
        unless_planted!(
            client.coordinator().under_way.lock().contains(&intent.tx),
            "transaction-01-finish-no-transaction-of-another",
            true
        )
    };
    if is_under_way() {
        // The leader has run out of patience with this intent, so the wait must go on here.
        let until = client.now() + INTENT_PATIENCE.least();
        while is_under_way() && client.now() < until {
            client.sleep(OWN_ATTEMPT_POLL).await;
        }
        return Ok(());
    }
    if !outlasts_slow_deciders(client, inode, intent).await.map_err(Error::nothing_changed)? {
        return Ok(());
    }
    let committed = verdict(client, inode, intent, Decide).await.map_err(Error::nothing_changed)?;
    client.count(|stats| stats.transactions_aborted += u64::from(!committed));
    client
        .apply_once(inode, ResolveNow(Resolve { tx: intent.tx, committed }))
        .await
        .map(drop)
        .map_err(Error::nothing_changed)
}

/// Whether an intent is still there after the time that its deciders' sets need. Whoever has waited for it so far has gone
/// by the latency of the inode's own set, and may know no other.
async fn outlasts_slow_deciders(client: &Client, inode: InodeId, intent: &Intent) -> Result<bool> {
    let sets = || intent.deciders.iter().map(|decider| decider.inode.set()).filter(|set| *set != inode.set());
    join_all(sets().map(|set| client.measure(set))).await;
    let (began, waited) = (client.now(), client.allow(INTENT_PATIENCE, inode.set()));
    while sets().any(|set| client.now() - began + waited < client.allow(INTENT_PATIENCE, set)) {
        client.sleep(SLOW_DECIDER_POLL).await;
        if !client.apply_once(inode, HasIntent(intent.tx)).await? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Resolves the intents that a record names, after which `decider` no longer needs the record.
pub async fn conclude(client: &Client, decider: InodeId, record: TxRecord) -> Result<()> {
    resolve(client, record.tx, record.others, true).await?;
    client.apply(decider, Forget(vec![record.tx])).await
}

pub(super) async fn resolve(
    client: &Client,
    tx: OpId,
    inodes: impl IntoIterator<Item = InodeId>,
    committed: bool,
) -> Result<()> {
    let resolves = inodes.into_iter().map(|inode| client.apply(inode, Resolve { tx, committed }));
    join_all(resolves).await.into_iter().try_for_each(|resolved| resolved.map(drop))
}

/// Resolves the intents of this client's own attempt, which an outage has left on `inodes`, as soon as their sets are back.
/// Otherwise whoever met them next would wait for them.
pub(super) async fn resolve_after_outage(client: &Client, intent: &Intent, inodes: &BTreeSet<InodeId>) {
    let involved = || intent.deciders.iter().map(|decider| decider.inode).chain(inodes.iter().copied());
    let began = client.now();
    // After a longer outage, garbage collection sees to them.
    while client.now() - began < WAIT_MAX {
        client.sleep(RECONNECT_AFTER).await;
        if involved().all(|inode| client.is_writable(inode.set())) {
            let resolved =
                join_all(inodes.iter().map(|inode| resolve_abandoned(client, *inode, intent))).await;
            if resolved.iter().all(Result::is_ok) {
                return;
            }
        }
    }
}

/// Deals with an intent that has held `request` up for too long. If there is no output, send the request again.
pub(crate) async fn get_past(
    client: &Client,
    inode: InodeId,
    intent: Intent,
    request: &Request,
) -> Result<Option<Output>> {
    if !request.may_pass_intents() {
        return resolve_abandoned(client, inode, &intent).await.map(|()| None);
    }
    let is_writable = |inode: InodeId| client.is_writable(inode.set());
    if intent.deciders.iter().map(|decider| decider.inode).chain([inode]).all(is_writable)
        && resolve_abandoned(client, inode, &intent).await.is_ok()
    {
        return Ok(None);
    }
    read_past(client, inode, intent, request).await
}

/// Reads without resolving any intent, because four servers are enough to read but not to resolve.
///
/// A transaction that has not committed still may, and a transaction's vote slot is used again once its intents are
/// resolved. So an answer stands only if a second round finds the same verdicts, and the intents still there.
async fn read_past(
    client: &Client,
    inode: InodeId,
    intent: Intent,
    request: &Request,
) -> Result<Option<Output>> {
    client.count(|stats| stats.reads_past_intents += 1);
    let (mut intents, mut last_round) = (vec![intent], None);
    let mut retries = Retries::default();
    loop {
        let ask = async |intent: &Intent| {
            let committed = match request.op == Op::Stat(Stat) && may_stay_in_doubt(inode, intent) {
                true => verdict_if_in_reach(client, inode, intent).await,
                false => Some(verdict(client, inode, intent, |question| question).await?),
            };
            Ok::<_, Error>(committed)
        };
        let answers = try_join_all(intents.iter().map(ask)).await?;
        let judged = || intents.iter().zip(&answers);
        let is_uncounted =
            judged().any(|(intent, answer)| answer.is_none() && intent.edits.iter().any(Edit::changes_links));
        let verdicts = Vec::from_iter(judged().map(|(intent, answer)| (intent.tx, answer.unwrap_or(true))));
        let mut supposing = request.clone();
        supposing.verdicts.clone_from(&verdicts);
        let mut result = client.send_once(inode, supposing).await;
        if is_uncounted && let Ok(Output::Attrs(attrs)) = &mut result {
            attrs.links = Attrs::UNCOUNTED_LINKS;
        }
        match result {
            Err(Error::Conflict(Conflict::Outdated)) => return Ok(None),
            Err(Error::Conflict(Conflict::Blocked(another))) => {
                intents.push(*another);
                retries.note_progress();
            }
            Err(error @ Error::Log(_)) => return Err(error),
            result => match last_round.replace((verdicts.clone(), result)) {
                Some((earlier_verdicts, result)) if earlier_verdicts == verdicts => return result.map(Some),
                _ => {}
            },
        }
        retries.next(client, inode).await?;
    }
}

/// Whether a `stat` can do without the verdict. Every path through a directory needs its `stat`, and would otherwise be lost
/// with the decider. So times are shown as moved, and a count of subdirectories as unknown.
fn may_stay_in_doubt(inode: InodeId, intent: &Intent) -> bool {
    intent.edits.iter().all(|edit| match edit {
        Edit::SetName(_) | Edit::Touch(_) => true,
        Edit::Move(_) => !inode.is_directory(),
        _ => false,
    })
}

/// The verdict, unless a decider cannot be read.
async fn verdict_if_in_reach(client: &Client, asker: InodeId, intent: &Intent) -> Option<bool> {
    if intent.deciders.iter().any(|decider| client.is_out_of_reach(decider.inode.set())) {
        return None;
    }
    verdict(client, asker, intent, |question| question).await.ok()
}

/// Whether every decider of an intent on `asker` says yes. An intent that has no deciders never commits.
async fn verdict<O>(
    client: &Client,
    asker: InodeId,
    intent: &Intent,
    op: impl Fn(HasVoted) -> O,
) -> Result<bool>
where
    O: Operation<Output = bool>,
{
    let Intent { tx, slot, ref deciders, .. } = *intent;
    let asked = deciders
        .iter()
        .map(|&decider| client.apply_once(decider.inode, op(HasVoted { tx, slot, decider, asker })));
    Ok(!deciders.is_empty()
        && unless_planted!(
            !try_join_all(asked).await?.contains(&false),
            "transaction-01-take-one-vote-for-a-commit",
            try_join_all(asked).await?.contains(&true)
        ))
}
