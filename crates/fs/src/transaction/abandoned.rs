//! Getting past the intent of a transaction whose client seems to have died.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join_all, ready, try_join, try_join_all};
use sixfold_protocol::audit::Debts;
use sixfold_protocol::timing::{EXTRA_PATIENCE_MAX, INTENT_PATIENCE, RECONNECT_AFTER, WAIT_MAX};
use sixfold_protocol::{InodeId, LogError, OpId, unless_planted};

use super::receipts::{Spell, receipts_of_counters};
use crate::inode::{Decider, Intent, TxRecord};
use crate::ops::{
    Decide, Forget, HasIntent, HasVoted, Op, Operation, Output, Request, Resolve, ResolveNow, Stat,
};
use crate::retries::Retries;
use crate::{Client, Conflict, Error, Result};

/// How often a call looks whether a slow transaction of its own client, which is in its way, has ended.
const OWN_ATTEMPT_POLL: Duration = Duration::from_millis(10);
/// The same for a transaction that another set, which is slow, has yet to decide.
const SLOW_DECIDER_POLL: Duration = Duration::from_millis(250);

/// Carries out an intent on `inode` if its transaction has committed, and otherwise aborts that transaction. For an
/// attempt that this client is still making, it only waits a while.
async fn resolve_abandoned(client: &Client, inode: InodeId, intent: &Intent) -> Result<()> {
    resolve_abandoned_if(client, inode, intent, ready(true)).await
}

/// The same, but once the verdict is known, the inode is touched only if that `is_still_needed`.
pub async fn resolve_abandoned_if(
    client: &Client,
    inode: InodeId,
    intent: &Intent,
    is_still_needed: impl Future<Output = bool>,
) -> Result<()> {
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
    if !outlasts_slow_parties(client, inode, intent).await.map_err(Error::nothing_changed)? {
        return Ok(());
    }
    finish(client, inode, intent, is_still_needed).await
}

/// Has the deciders say for good whether a transaction has committed, and resolves its intent on `inode`.
async fn finish(
    client: &Client,
    inode: InodeId,
    intent: &Intent,
    is_still_needed: impl Future<Output = bool>,
) -> Result<()> {
    let committed = verdict(client, inode, intent, Decide).await.map_err(Error::nothing_changed)?;
    let mut client = client.resting_on(intent.deciders.iter().map(|decider| decider.inode.set()));
    if committed {
        let debts = receipts_of_commit(&client, inode, intent).await;
        client = client.owed(debts.map_err(Error::nothing_changed)?);
    }
    if !is_still_needed.await {
        return Ok(());
    }
    client.count(|stats| stats.transactions_aborted += u64::from(!committed));
    client
        .apply_once(inode, ResolveNow(Resolve { tx: intent.tx, committed }))
        .await
        .map(drop)
        .map_err(Error::nothing_changed)
}

/// The sole decider of an intent on `inode`, if that is on another set.
fn far_decider(intent: &Intent, inode: InodeId) -> Option<Decider> {
    intent.deciders.first().copied().filter(|it| intent.deciders.len() == 1 && it.inode.set() != inode.set())
}

/// A receipt that a far decider's set loses if it loses its vote. The transaction's client has one too, but may be dead.
async fn receipts_of_commit(client: &Client, inode: InodeId, intent: &Intent) -> Result<Debts> {
    let Some(decider) = far_decider(intent, inode) else { return Ok(Debts::new()) };
    let (before, set) = (client.new_id(), decider.inode.set());
    let question = HasVoted { tx: intent.tx, slot: intent.slot, decider, asker: inode };
    match client.wanting_receipts().apply_once(decider.inode, Decide(question)).await {
        // An inode that is deleted gives no receipt, and nor does one that cannot tell whether it has given one.
        Err(Error::Gone(_) | Error::Conflict(_)) => {}
        Err(Error::Log(LogError::Unknown { down, .. })) if down.is_empty() => {}
        answer => _ = answer?,
    }
    match client.receipts_after(set, before) {
        receipts if receipts.is_empty() => receipts_of_counters(client, [set]).await,
        receipts => Ok(receipts.into_iter().map(|receipt| (set, receipt)).collect()),
    }
}

/// Whether an intent is still there after the time that its client and its deciders' sets need. Whoever has waited for it
/// so far has gone by the latency of the inode's own set, and may know no other.
async fn outlasts_slow_parties(client: &Client, inode: InodeId, intent: &Intent) -> Result<bool> {
    let sets = || intent.deciders.iter().map(|decider| decider.inode.set()).filter(|set| *set != inode.set());
    join_all(sets().map(|set| client.measure(set))).await;
    let began = client.now();
    let waited =
        if intent.has_far_host(inode) { Duration::ZERO } else { client.allow(INTENT_PATIENCE, inode.set()) };
    let asked = EXTRA_PATIENCE_MAX.min(Duration::from_millis(intent.patience_ms.into()));
    while client.now() - began < asked
        || sets().any(|set| client.now() - began + waited < client.allow(INTENT_PATIENCE, set))
    {
        if intent.host.is_some_and(|(server, boot)| client.has_lost(server, boot)) {
            break;
        }
        client.sleep(SLOW_DECIDER_POLL).await;
        if !client.apply_once(inode, HasIntent(intent.tx)).await? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Resolves the intents that a record names, after which `decider` no longer needs the record. It is removed if
/// that `is_still_needed`.
pub async fn conclude(
    client: &Client,
    decider: InodeId,
    record: TxRecord,
    is_still_needed: impl Future<Output = bool>,
) -> Result<()> {
    let client = &client.resting_on(record.others.iter().chain([&decider]).map(|inode| inode.set()));
    let (near, far): (Vec<_>, _) = record.others.into_iter().partition(|other| other.set() == decider.set());
    let (_, debts) =
        try_join(resolve(client, record.tx, near, true), carry_out_for_receipts(client, record.tx, &far))
            .await?;
    if !is_still_needed.await {
        return Ok(());
    }
    let debts = unless_planted!(debts, "forget-a-far-record-without-a-debt", Debts::new());
    client.clone().owed(debts).apply(decider, Forget(vec![record.tx])).await
}

/// Carries out intents, and gives receipts that their sets lose if they lose that.
async fn carry_out_for_receipts(client: &Client, tx: OpId, inodes: &[InodeId]) -> Result<Debts> {
    loop {
        let spell = Spell::begin(client, inodes);
        carry_out_now(client, tx, inodes).await?;
        let debts = receipts_of_counters(client, spell.sets()).await?;
        if spell.is_unbroken(client) {
            return Ok(debts);
        }
    }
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

/// Carries out intents so that nobody sees one take effect before that is committed (rule 14).
async fn carry_out_now(client: &Client, tx: OpId, inodes: &[InodeId]) -> Result<()> {
    let resolves =
        inodes.iter().map(|inode| client.apply(*inode, ResolveNow(Resolve { tx, committed: true })));
    join_all(Vec::from_iter(resolves)).await.into_iter().try_for_each(|resolved| resolved.map(drop))
}

/// The same for the driver of a transaction that `dir` has decided. It cannot say that the call is over unless this succeeds.
pub(super) async fn show(client: &Client, dir: InodeId, tx: OpId, inodes: &[InodeId]) -> Result<()> {
    carry_out_now(client, tx, inodes).await.map_err(|_| {
        let sets = BTreeSet::from_iter(inodes.iter().map(|inode| inode.set()));
        LogError::Unknown { inode: dir, down: sets.into_iter().flat_map(|set| client.down(set)).collect() }
            .into()
    })
}

/// Resolves the intents of this client's own attempt, which an outage has left on `inodes`, as soon as their sets are back.
/// Otherwise whoever met them next would wait for them. Returns whether it has.
pub(super) async fn resolve_after_outage(
    client: &Client,
    intent: &Intent,
    inodes: &BTreeSet<InodeId>,
) -> bool {
    let involved = || intent.deciders.iter().map(|decider| decider.inode).chain(inodes.iter().copied());
    let began = client.now();
    // After a longer outage, garbage collection sees to them.
    while client.now() - began < WAIT_MAX {
        client.sleep(RECONNECT_AFTER).await;
        if involved().all(|inode| client.is_writable(inode.set())) {
            let resolved =
                join_all(inodes.iter().map(|inode| finish(client, *inode, intent, ready(true)))).await;
            if resolved.iter().all(Result::is_ok) {
                return true;
            }
        }
    }
    false
}

/// Deals with an intent that has held `request` up for too long. If there is no output, send the request again.
pub(crate) async fn get_past(
    client: &Client,
    inode: InodeId,
    intent: Intent,
    request: &Request,
) -> Result<Option<Output>> {
    // A read-only client's file lock waits for garbage collection.
    if client.is_read_only() && request.op.properties().is_write {
        client.sleep(SLOW_DECIDER_POLL).await;
        return Ok(None);
    }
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
    // Each has a flag, which is set once a `stat` has chosen to leave it out.
    let (mut intents, mut last_round) = (vec![(intent, false)], None);
    let mut retries = Retries::default();
    loop {
        let asked = intents.iter_mut().map(|(intent, is_left_out)| async move {
            let committed = match request.op {
                _ if *is_left_out => None,
                Op::Stat(Stat) => verdict_for_stat(client, inode, intent).await?,
                _ => Some(verdict(client, inode, intent, |question| question).await?),
            };
            if committed.is_none() && !std::mem::replace(is_left_out, true) {
                let links = intent.edits.iter().map(|edit| edit.rules().added_links()).sum::<i64>();
                client.count(|stats| stats.links_in_doubt += links.unsigned_abs());
            }
            Ok::<_, Error>((intent.tx, committed == Some(true)))
        });
        let verdicts = try_join_all(Vec::from_iter(asked)).await?;
        let mut supposing = request.clone();
        supposing.verdicts.clone_from(&verdicts);
        match client.send_once(inode, supposing).await {
            Err(Error::Conflict(Conflict::Outdated)) => return Ok(None),
            Err(Error::Conflict(Conflict::Blocked(another))) => {
                intents.push((*another, false));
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

/// The verdict that a `stat` is to go by, or `None` if it is to show the inode as it was before the intent.
async fn verdict_for_stat(client: &Client, inode: InodeId, intent: &Intent) -> Result<Option<bool>> {
    let ask = || verdict(client, inode, intent, |question| question);
    if intent.shows_once_resolved(inode) {
        // Another client may not reach the deciders, so what they say is shown only by storing it.
        let is_in_reach = || intent.deciders.iter().all(|it| !client.is_out_of_reach(it.inode.set()));
        if client.is_writable(inode.set()) && is_in_reach() && ask().await == Ok(true) {
            // The decider's set may take no write now. That leaves the loss of its vote to the marks.
            let is_writable = intent.deciders.iter().all(|it| client.is_writable(it.inode.set()));
            let debts =
                if is_writable { receipts_of_commit(client, inode, intent).await } else { Ok(Debts::new()) };
            let client = client.resting_on(intent.deciders.iter().map(|it| it.inode.set()));
            _ = client
                .owed(debts.unwrap_or_default())
                .apply_once(inode, ResolveNow(Resolve { tx: intent.tx, committed: true }))
                .await;
        }
        return Ok(None);
    }
    match ask().await {
        // A decider that is ruined must not take all that lies below this directory with it.
        Err(error)
            if error.is_ruin() && inode.is_directory() && intent.only_moves_times_or_subdirectories() =>
        {
            Ok(None)
        }
        committed => committed.map(Some),
    }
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
