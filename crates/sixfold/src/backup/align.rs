//! Making one set's copied folders agree on each inode, before servers start on them.
//!
//! Live servers wait for an absent peer whenever it might know better. In a backup none will come, and the folders may be
//! from different moments. So each inode gets the newest committed version that four folders have. If there is none, it gets
//! the newest of all: one folder has the whole of its metadata and items, and only the stripes that differ are lost.
//! On its way there, a folder passes through each version that a [snapshot](super::snapshots) has, and keeps it.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use sixfold_log::recovery::{Promises, decide, is_in_sync};
use sixfold_protocol::entry::{LogEntry, Redundancy, ReplicaState};
use sixfold_protocol::inventory::Cursor;
use sixfold_protocol::message::Promise;
use sixfold_protocol::{BootId, InodeId, READ_QUORUM, SET_SIZE, TermId, Version, code};
use sixfold_store::{Replica, WalRecord};

use super::folder::Folder;
use super::snapshots::{give_history, history_before};
use crate::process::Progress;

/// The `folders` are four or more, of one set, agree on the eras, and none has lost data. Returns the inodes whose last
/// write may have been acknowledged, but cannot be decoded. They read as they were before.
pub(super) fn align(folders: &mut [Folder], progress: &mut Progress) -> Result<BTreeSet<InodeId>> {
    let (mut cut_short, mut count, set) = (BTreeSet::new(), 0_u64, folders[0].server.set());
    let mut cursor = Cursor::over_all_buckets();
    while let Some(scope) = cursor.scope() {
        let page = |it: &mut Folder| it.store.inventory(it.store.inventory_rows(scope.clone()).load()?);
        let mut pages = folders.iter_mut().map(page).collect::<Result<Vec<_>, _>>()?;
        cursor.advance(&mut pages);
        for inode in BTreeSet::from_iter(pages.iter().flat_map(|page| page.inodes.keys().copied())) {
            let states =
                Vec::from_iter(pages.iter().map(|it| it.inodes.get(&inode).copied().unwrap_or_default()));
            if !states.iter().all(|it| is_in_sync(it, states[0].committed))
                && !align_inode(folders, inode).with_context(|| format!("inode {inode}"))?
            {
                cut_short.insert(inode);
            }
            count += 1;
            progress.tell(|| format!("comparing the folders: {count} inodes of set {set} so far"));
        }
        folders.iter_mut().try_for_each(Folder::sync)?;
    }
    Ok(cut_short)
}

/// Returns as [`settle_tail`] does.
fn align_inode(folders: &mut [Folder], inode: InodeId) -> Result<bool> {
    let copies = folders.iter_mut().map(|folder| folder.copy(inode)).collect::<Result<Vec<_>>>()?;
    let holds = |copy: &Replica, version| !copy.replica_state.partial && copy.holds(version);
    let is_on_four = |version| copies.iter().filter(|copy| holds(copy, version)).count() >= READ_QUORUM;
    let whole = || (0..copies.len()).filter(|&place| !copies[place].replica_state.partial);
    let committed = |place: usize| copies[place].replica_state.committed;

    let Some(source) = whole().max_by_key(|&it| (is_on_four(committed(it)), committed(it))) else {
        return Ok(true);
    };
    let (version, metadata) = (committed(source), &copies[source].metadata);
    let history = history_before(metadata.tag.era, inode, folders, &copies)?;
    let lacking = whole().filter(|&place| copies[place].replica_state.last == Version::ZERO).count();
    if lacking >= READ_QUORUM || copies[source].is_deleted() && history.is_empty() {
        return folders.iter_mut().try_for_each(|folder| folder.log(inode, WalRecord::Erase)).map(|()| true);
    }
    for place in (0..folders.len()).filter(|&it| it != source && copies[it].quarantined.is_some()) {
        folders[place].log(inode, WalRecord::Restore)?;
    }
    give_history(folders, inode, &history)?;
    for place in 0..folders.len() {
        // A deleted source may have gone back to take the history, and needs nobody to delete it again.
        let other = if place == source { (source + 1) % folders.len() } else { source };
        let [folder, other] = folders.get_disjoint_mut([place, other])?;
        folder.follow(other, inode, version, metadata)?;
    }
    settle_tail(folders, inode)
}

/// Commits what a recovery would keep of the entries after the version that all have committed, and drops the rest.
/// Returns false if that may have dropped an acknowledged one.
fn settle_tail(folders: &mut [Folder], inode: InodeId) -> Result<bool> {
    let (mut promises, mut states) = (Promises::default(), Vec::new());
    for folder in &mut *folders {
        let copy = folder.copy(inode)?;
        states.push(copy.replica_state);
        promises[folder.server.slot()] = Some(promise_of(copy));
    }
    let ReplicaState { committed, .. } = states[0];
    if states.iter().all(|state| is_in_sync(state, committed)) {
        return Ok(true);
    }
    let verdict = decide(inode, &promises);
    promises.iter_mut().flatten().for_each(|promise| promise.prepared.clear());
    let is_whole = verdict.is_some();
    let verdict = verdict.or_else(|| decide(inode, &promises)).context("too few folders")?;
    let epoch = states.iter().map(|state| state.promised).fold(0, u64::max).saturating_add(1);
    let version = Version {
        epoch,
        seq: verdict.tip.seq.max(committed.seq).saturating_add(1),
        term: TermId(sixfold_transport::random()),
    };
    for folder in folders {
        let runs = code::encode(&verdict.batch.runs, inode.fragment_index(folder.server.slot()));
        let (change, members) = (verdict.batch.with_runs(runs), [None; SET_SIZE]);
        let entry = LogEntry { version, prev: committed, members, change, redundancy: Redundancy::None };
        folder.log(inode, WalRecord::Learn(Arc::new(entry)))?;
    }
    Ok(is_whole)
}

/// A recovery allows for a member that has restarted having lost an entry with its disk, and waits for more servers. A copy
/// has all that its server had, so it passes for the run that made the grant.
fn promise_of(Replica { replica_state, metadata, mut prepared, .. }: Replica) -> Promise {
    let (boot, committed) = (BootId(0), replica_state.committed);
    for entry in &mut prepared {
        Arc::make_mut(entry).members.iter_mut().flatten().for_each(|grant| grant.boot = boot);
    }
    Promise { boot, has_had_loss: false, committed, metadata, prepared, buffered: Vec::new() }
}
