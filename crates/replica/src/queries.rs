//! What a server tells a peer that is healing. None of it needs a lock, and none of it changes anything.

use sixfold_protocol::machine::LinkId;
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::query::{Answer, BUCKETS, Inspected, Query};
use sixfold_protocol::snapshot::Cut;
use sixfold_protocol::wire::{self, MESSAGE_BYTES_MAX};
use sixfold_protocol::{InodeId, SetId, unless_planted};
use sixfold_store::{InventoryRows, Store};

use crate::context::Context;
use crate::sync_point::SyncPoint;
use crate::{Result, invariants};

/// What must be synced before a query's answer may leave.
pub(crate) fn shown_by(query: &Query, store: &Store, set: SetId) -> SyncPoint {
    match query {
        Query::Compare(_) => SyncPoint::all(store),
        Query::CopyMany(reads) => SyncPoint::of(store, &Vec::from_iter(reads.iter().map(|read| read.inode))),
        Query::Inspect(inodes) => SyncPoint::of(store, inodes),
        Query::RecoveryEntry(inode) | Query::Kept(inode, _) => SyncPoint::of(store, &[*inode]),
        // The announcement of an era is logged under the counter's id.
        Query::Cut(_, Cut::Close) => SyncPoint::of(store, &[InodeId::counter(set)]),
        Query::Frozen(inode, _) => SyncPoint::of(store, &[*inode, InodeId::counter(set)]),
        // A copy or an inventory is held back once it has been read, and the rest show no copy.
        _ => SyncPoint::default(),
    }
}

/// Whether a caller that may have been revoked can be given an answer. These queries show no inode and turn nobody out,
/// and with them a server gets to know its peers, and tells an operator why it is not serving.
pub(crate) fn is_harmless(query: &Query) -> bool {
    use Query::{Activity, AntiEntropy, Greet, Health, Probe, Report, Superblock, Testimony};
    matches!(
        query,
        Greet(_) | Health | Activity | Superblock | Report(_) | AntiEntropy | Probe(_) | Testimony
    )
}

/// What a store lacks after a loss says nothing about what exists, so only a salvage may see its list of inodes.
fn may_list(cx: &Context) -> bool {
    cx.peering.loss().is_none() || cx.peering.salvage().is_some()
}

/// The buckets whose digests differ from the asker's.
pub(crate) fn compare(cx: &Context, theirs: &[u64]) -> Answer {
    let ours = cx.store.digests();
    let differing = (0..BUCKETS as u16).filter(|&i| ours[usize::from(i)] != theirs[usize::from(i)]);
    if may_list(cx) { Answer::Buckets(differing.collect()) } else { Answer::Unable }
}

pub(crate) fn inventory(cx: &mut Context, rows: InventoryRows, with_quarantined: bool) -> Result<Answer> {
    Ok(match with_quarantined {
        true => Answer::Inventory(cx.store.holdings(rows)?),
        false if may_list(cx) => Answer::Inventory(cx.store.inventory(rows)?),
        false => Answer::Unable,
    })
}

pub(crate) fn recovery_entry(cx: &mut Context, inode: InodeId) -> Result<Answer> {
    Ok(cx.store.replica(inode)?.recovery_entry().cloned().map_or(Answer::Unable, Answer::RecoveryEntry))
}

pub(crate) fn inspect_all(cx: &mut Context, asker: LinkId, inodes: Vec<InodeId>) -> Result<Answer> {
    let mut failure = Ok(());
    let copies = inodes
        .into_iter()
        .map_while(|inode| inspect(cx, Some(asker), inode).map_err(|error| failure = Err(error)).ok());
    let copies = as_many_as_fit(copies);
    failure.map(|()| Answer::Inspected(copies))
}

/// Where this server's copy of an inode stands, and what its sessions show of the clients that use the inode.
pub(crate) fn inspect(cx: &mut Context, asker: Option<LinkId>, inode: InodeId) -> Result<Inspected> {
    let copy = cx.store.replica(inode)?;
    invariants::check_copy(inode, copy);
    let (replica_state, metadata) = (copy.replica_state, copy.metadata.clone());
    let has_history = !copy.history.kept.is_empty();
    let recovery_entry_metadata = copy.recovery_entry().map(|entry| entry.change.metadata.clone());
    let locks = if metadata.is_locked {
        cx.store
            .lock_keys(inode, replica_state.committed)?
            .iter()
            .filter_map(AdvisoryLockId::from_key)
            .collect()
    } else {
        Vec::new()
    };
    let (holders, excuses_end) =
        (locks.iter().map(|lock| lock.client), cx.sessions.excuses_end(asker, cx.now));
    let unheard =
        Vec::from_iter(holders.filter(|&client| cx.sessions.is_unheard(client, excuses_end, cx.now)));
    Ok(Inspected {
        replica_state,
        voter: cx.peering.votes_on(inode).then_some(cx.peering.boot()),
        metadata,
        recovery_entry_metadata,
        has_history,
        referenced: unless_planted!(cx.sessions.may_be_referenced(inode, cx.now), "delete-open-files", false),
        report_lag: cx.sessions.report_lag(cx.now),
        absent: if cx.sessions.knows_all_clients(excuses_end, cx.now) { unheard.clone() } else { Vec::new() },
        missed: cx.sessions.may_miss_clients(cx.now).then_some(unheard),
        given_up: locks.iter().copied().filter(|&lock| cx.sessions.has_given_up(lock)).collect(),
        locks,
        is_impaired: !(cx.store.has_room()
            && cx.store.space().spare_bytes > 0
            && cx.peering.are_all_peers_in_reach()),
    })
}

/// The start of a list, as far as it fits in half a message. A larger message would end the asker's connection.
pub(crate) fn as_many_as_fit<T: wire::Encoded>(all: impl Iterator<Item = T>) -> Vec<T> {
    let mut bytes = 0;
    all.take_while(|next| {
        bytes += wire::size(next);
        bytes <= MESSAGE_BYTES_MAX / 2
    })
    .collect()
}
