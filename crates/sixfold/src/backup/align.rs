//! Making one set's copied folders agree on each inode, before servers start on them.
//!
//! Live servers wait for an absent peer whenever it might know better. In a backup none will come, and the folders may be
//! from different moments. So each inode gets the newest committed version that four folders have. If there is none, it gets
//! the newest of all: one folder has the whole of its metadata and items, and only the stripes that differ are lost.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use sixfold_log::recovery::{Promises, decide, is_in_sync};
use sixfold_protocol::entry::{LogEntry, Redundancy, ReplicaState};
use sixfold_protocol::id::Era;
use sixfold_protocol::inventory::Cursor;
use sixfold_protocol::message::Promise;
use sixfold_protocol::snapshot::Eras;
use sixfold_protocol::{
    BootId, DATA_FRAGMENTS, InodeId, READ_QUORUM, SET_SIZE, STRIPE, TermId, Version, code,
};
use sixfold_store::{Replica, WalRecord};

use super::folder::Folder;
use crate::process::Progress;

/// How many stripes are read at once.
const STEP: u64 = 1024;

/// What a file lacks in a backup.
pub(super) enum Lack {
    /// So many bytes are in stripes that cannot be decoded.
    Bytes(u64),
    /// A write may have been acknowledged, but cannot be decoded. The file reads as it was before.
    LastWrite,
}

/// The `folders` are four or more, of one set, and none has lost data.
pub(super) fn align(folders: &mut [Folder], progress: &mut Progress) -> Result<BTreeMap<InodeId, Lack>> {
    let (mut lacks, mut count, set) = (BTreeMap::new(), 0_u64, folders[0].server.set());
    align_eras(folders)?;
    let known_damage = folders
        .iter_mut()
        .flat_map(|it| std::iter::from_fn(|| it.store.poll_damaged().or_else(|| it.store.poll_owed())));
    let damaged = BTreeSet::from_iter(known_damage.map(|(inode, _)| inode));
    let mut cursor = Cursor::over_all_buckets();
    while let Some(scope) = cursor.scope() {
        let page = |it: &mut Folder| it.store.inventory(it.store.inventory_rows(scope.clone()).load()?);
        let mut pages = folders.iter_mut().map(page).collect::<Result<Vec<_>, _>>()?;
        cursor.advance(&mut pages);
        for inode in BTreeSet::from_iter(pages.iter().flat_map(|page| page.inodes.keys().copied())) {
            let states =
                Vec::from_iter(pages.iter().map(|it| it.inodes.get(&inode).copied().unwrap_or_default()));
            if damaged.contains(&inode) || !states.iter().all(|it| is_in_sync(it, states[0].committed)) {
                let lack = align_inode(folders, inode, damaged.contains(&inode));
                lacks.extend(lack.with_context(|| format!("inode {inode}"))?.map(|lack| (inode, lack)));
            }
            count += 1;
            progress.tell(|| format!("comparing the folders: {count} inodes of set {set} so far"));
        }
        folders.iter_mut().try_for_each(Folder::sync)?;
    }
    Ok(lacks)
}

/// A snapshot that was taken after three of six folders had been copied is not in the backup.
fn align_eras(folders: &mut [Folder]) -> Result<()> {
    let mut known = Vec::from_iter(folders.iter().map(|folder| folder.store.ledger().eras().clone()));
    known.sort_by_key(|eras| Reverse(eras.newest));
    let (all, ended) =
        (known.iter().fold(Eras::default(), |all, it| all.joined_with(it)), known[READ_QUORUM - 1].newest);
    if ended == all.newest {
        return Ok(());
    }
    let live = (0..ended.0).map(Era).filter(|era| !all.is_dead(*era)).collect();
    let eras = Eras { decided: all.decided.max(all.newest), live, ..all };
    folders
        .iter_mut()
        .try_for_each(|it| it.log(InodeId::counter(it.server.set()), WalRecord::Eras(eras.clone())))
}

fn align_inode(folders: &mut [Folder], inode: InodeId, is_damaged: bool) -> Result<Option<Lack>> {
    let copies = folders.iter_mut().map(|folder| folder.copy(inode)).collect::<Result<Vec<_>>>()?;
    let holds = |copy: &Replica, version| !copy.replica_state.partial && copy.holds(version);
    let is_on_four = |version| copies.iter().filter(|copy| holds(copy, version)).count() >= READ_QUORUM;
    let whole = || (0..copies.len()).filter(|&place| !copies[place].replica_state.partial);
    let committed = |place: usize| copies[place].replica_state.committed;

    let Some(source) = whole().max_by_key(|&it| (is_on_four(committed(it)), committed(it))) else {
        return Ok(None);
    };
    let version = committed(source);
    let lacking = whole().filter(|&place| copies[place].replica_state.last == Version::ZERO).count();
    if lacking >= READ_QUORUM || copies[source].is_tombstone() {
        return folders.iter_mut().try_for_each(|folder| folder.log(inode, WalRecord::Erase)).map(|()| None);
    }
    for (place, copy) in copies.iter().enumerate().filter(|(place, _)| *place != source) {
        let [folder, source] = folders.get_disjoint_mut([place, source])?;
        if holds(copy, version) {
            folder.log(inode, WalRecord::Committed(version))?;
        } else {
            folder.follow(source, inode)?;
        }
    }
    let is_whole = settle_tail(folders, inode)?;
    let lost = match is_damaged || !is_on_four(version) {
        true => count_lost_stripes(folders, source, inode)?,
        false => 0,
    };
    Ok((lost > 0).then_some(Lack::Bytes(lost * STRIPE as u64)).or((!is_whole).then_some(Lack::LastWrite)))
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

fn count_lost_stripes(folders: &mut [Folder], source: usize, inode: InodeId) -> Result<u64> {
    let mut lost = 0;
    for (stripes, version) in folders[source].versions(inode)? {
        for start in stripes.clone().step_by(STEP as usize) {
            let step = start..stripes.end.min(start + STEP);
            let read = folders.iter_mut().map(|folder| folder.readable(inode, step.clone(), version));
            let readable = read.collect::<Result<Vec<_>>>()?;
            let is_lost =
                |stripe: &u64| readable.iter().filter(|it| it.contains(stripe)).count() < DATA_FRAGMENTS;
            lost += step.filter(is_lost).count() as u64;
        }
    }
    Ok(lost)
}
