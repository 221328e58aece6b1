//! Making one set's copied folders agree on the snapshots.
//!
//! A snapshot is in the backup if four folders were copied after it was taken, and before it was deleted.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use sixfold_fs::item::Family;
use sixfold_fs::snapshots::{Catalog, Snapshot};
use sixfold_protocol::id::Era;
use sixfold_protocol::snapshot::Eras;
use sixfold_protocol::{InodeId, READ_QUORUM, wire};
use sixfold_store::{Keep, Kept, Patch, Replica, WalRecord};

use super::folder::Folder;

/// Gives all folders the same eras, or the servers would drop whatever one of them knows to be dead. Returns the live ones.
pub(super) fn align_eras(folders: &mut [Folder]) -> Result<BTreeSet<Era>> {
    let known = Vec::from_iter(folders.iter().map(|folder| folder.store.ledger().eras().clone()));
    let Eras { newest, decided, .. } = known.iter().fold(Eras::default(), |all, it| all.joined_with(it));
    let is_on_four =
        |era: &Era| known.iter().filter(|it| *era < it.newest && !it.is_dead(*era)).count() >= READ_QUORUM;
    let live = (0..newest.0).map(Era).filter(is_on_four).collect();
    let eras = Eras { newest, decided: decided.max(newest), live };
    for (folder, _) in folders.iter_mut().zip(&known).filter(|(_, known)| **known != eras) {
        folder.log(InodeId::counter(folder.server.set()), WalRecord::Eras(eras.clone()))?;
    }
    Ok(eras.live)
}

/// The snapshots that any of the folders lists.
pub(super) fn listed_in(folders: &mut [Folder]) -> Result<BTreeMap<Era, Snapshot>> {
    let catalogs = folders.iter_mut().map(catalog_of).collect::<Result<Vec<_>>>()?;
    Ok(catalogs.into_iter().flat_map(|it| it.snapshots).map(|it| (it.era, it)).collect())
}

/// Has the aligned folders list those snapshots that are `live`, of the ones that any has `listed`. Returns the names of
/// those that this takes out.
pub(super) fn align_catalog(
    folders: &mut [Folder],
    mut listed: BTreeMap<Era, Snapshot>,
    live: &BTreeSet<Era>,
) -> Result<Vec<String>> {
    let old = catalog_of(&mut folders[0])?;
    listed.extend(old.snapshots.iter().map(|it| (it.era, it.clone())));
    let snapshots = Vec::from_iter(listed.into_values().filter(|it| live.contains(&it.era)));
    let decided = snapshots.last().map_or(old.decided, |last| old.decided.max(last.era.next()));
    let new = Catalog { snapshots, decided, ..old.clone() };
    for folder in folders.iter_mut().filter(|_| new != old) {
        let items = [(Family::Catalog.key(&[]), Some(wire::encode(&new).into()))].into();
        folder.log(InodeId::VOLUME, WalRecord::Patch(Patch { items, ..Patch::default() }))?;
    }
    Ok(old.snapshots.into_iter().filter(|it| !live.contains(&it.era)).map(|it| it.name).collect())
}

fn catalog_of(folder: &mut Folder) -> Result<Catalog> {
    if folder.server.set() != InodeId::VOLUME.set() {
        return Ok(Catalog::default());
    }
    let (at, key) = (folder.copy(InodeId::VOLUME)?.replica_state.committed, Family::Catalog.key(&[]));
    let mut keys = Family::Catalog.keys();
    while keys.start <= key
        && let Some(read) = folder.store.items(InodeId::VOLUME, at, keys.clone())?
    {
        let page = read.load()?;
        if let Some((_, value)) = page.items.iter().find(|(it, _)| *it == key) {
            return Ok(wire::decode(value)?);
        }
        keys.start = page.end;
    }
    Ok(Catalog::default())
}

/// A version that a snapshot has, and the place of a folder that has kept it.
pub(super) type Earlier = (Keep, usize);

/// The versions that any of an inode's whole `copies` has kept for the live eras before `end`, the oldest first.
pub(super) fn history_before(
    end: Era,
    inode: InodeId,
    folders: &[Folder],
    copies: &[Replica],
) -> Result<Vec<Earlier>> {
    let whole = copies.iter().enumerate().filter(|(_, copy)| !copy.replica_state.partial);
    let all = Vec::from_iter(whole.flat_map(|(place, it)| it.history.kept.iter().map(move |it| (it, place))));
    let holders = |kept: &Kept| all.iter().filter(|(other, _)| other.version == kept.version).count();
    let (eras, mut history, mut from) = (folders[0].store.ledger().eras(), Vec::new(), Era(0));
    while let Some(era) = eras.live.range(from..end.max(from)).next() {
        let fits = |kept: &Kept| kept.eras.contains(era) && kept.eras.end <= end;
        let best = all.iter().filter(|(kept, _)| fits(kept)).max_by_key(|(it, _)| (holders(it), it.version));
        from = best.map_or(era.next(), |(kept, _)| kept.eras.end);
        if let Some(&(kept, place)) = best {
            let metadata = folders[place].store.kept_metadata(inode, kept)?;
            history.push((Keep { inode, version: kept.version, metadata, until: from }, place));
        }
    }
    Ok(history)
}

/// Has each folder keep these versions and no others, but for those that it has left behind.
pub(super) fn give_history(folders: &mut [Folder], inode: InodeId, history: &[Earlier]) -> Result<()> {
    for folder in &mut *folders {
        let is_wanted = |kept: &Kept| history.iter().any(|(keep, _)| keep.version == kept.version);
        for kept in folder.copy(inode)?.history.kept.into_iter().filter(|kept| !is_wanted(kept)) {
            folder.log(inode, WalRecord::Unkeep(kept.eras))?;
        }
    }
    for (keep, holder) in history {
        for place in (0..folders.len()).filter(|place| place != holder) {
            let [folder, holder] = folders.get_disjoint_mut([place, *holder])?;
            let copy = folder.copy(inode)?;
            let has_later = |copy: &Replica| {
                copy.history.kept.last().is_some_and(|last| last.eras.end > keep.metadata.tag.era)
            };
            // To go back would cost it the fragments of its head.
            let is_ahead = !copy.replica_state.partial && copy.replica_state.committed > keep.version;
            if !has_later(&copy) && (!is_ahead || copy.is_deleted()) {
                folder.follow(holder, inode, keep.version, &keep.metadata)?;
                if !has_later(&folder.copy(inode)?) {
                    folder.log(inode, WalRecord::Keep(Box::new(keep.clone())))?;
                }
            }
        }
    }
    Ok(())
}
