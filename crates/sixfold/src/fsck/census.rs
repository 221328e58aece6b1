//! Everything that the servers store, and the names in every directory, reachable or not.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use serde::Serialize;
use sixfold_fs::inode::{Attrs, InodeState, Life};
use sixfold_fs::ops::Listed;
use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::inventory::Cursor;
use sixfold_protocol::query::{Answer, INSPECT_MAX, Query};
use sixfold_protocol::{InodeId, SET_SIZE, ServerId, SetId};

use crate::paths::list_all;
use crate::process::Progress;
use crate::survey::Survey;

#[derive(Default)]
pub(super) struct Census {
    inodes: BTreeMap<InodeId, Stored>,
    /// The inodes that are not as they were in the census before.
    changed: BTreeSet<InodeId>,
}

pub(super) struct Stored {
    /// Each server's state of this inode, in the order of the set's servers.
    pub(super) replica_states: [ReplicaState; SET_SIZE],
    /// The state in the newest replica that is not being rebuilt.
    pub(super) state: InodeState,
    pub(super) is_settled: bool,
    pub(super) open: bool,
    /// A directory's entries, as a client lists them.
    pub(super) listing: sixfold_fs::Result<Vec<Listed>>,
}

#[derive(Clone, Copy, Default, Serialize)]
pub(super) struct Totals {
    pub(super) directories: u64,
    pub(super) files: u64,
    pub(super) bytes: u64,
    pub(super) open_without_name: u64,
    pub(super) changing: usize,
}

impl Stored {
    pub(super) fn attrs(&self) -> Option<&Attrs> {
        if let Life::Alive(attrs) = &self.state.life { Some(attrs) } else { None }
    }

    /// Whether no change is half made, which could make the link count and the names disagree for now.
    pub(super) fn is_at_rest(&self) -> bool {
        let committed = self.replica_states.iter().map(|at| at.committed).max();
        self.state.intents.is_empty() && self.replica_states.iter().map(|at| at.last).max() == committed
    }

    /// Whether two readings of an inode show the same state and the same names.
    fn reads_like(&self, other: &Self) -> bool {
        let names = |stored: &Self| {
            let names =
                |listing: &Vec<Listed>| Vec::from_iter(listing.iter().map(|it| (it.name.clone(), it.entry)));
            stored.listing.as_ref().ok().map(names)
        };
        self.state == other.state && names(self) == names(other)
    }

    pub(super) fn entries(&self) -> &[Listed] {
        self.listing.as_deref().unwrap_or_default()
    }
}

impl Census {
    pub(super) fn inodes(&self) -> &BTreeMap<InodeId, Stored> {
        &self.inodes
    }

    pub(super) fn has_changed(&self, inode: InodeId) -> bool {
        self.changed.contains(&inode)
    }

    /// Whether the last refresh found every inode as it was before.
    pub(super) fn is_still(&self) -> bool {
        self.changed.is_empty()
    }

    /// Lists every server's inodes, and reads again those that have changed or await garbage collection.
    pub(super) fn refresh(&mut self, survey: &Survey, progress: &mut Progress) -> Result<()> {
        let mut before = std::mem::take(self).inodes;
        let is_first = before.is_empty();
        for set in survey.sets().filter(|&set| survey.is_open(set)) {
            let mut stale = Vec::new();
            for (inode, replica_states) in inventory(survey, set, progress)? {
                let stored = before.remove(&inode).filter(|stored| stored.replica_states == replica_states);
                self.changed.extend((stored.is_none() && !is_first).then_some(inode));
                if stored.as_ref().is_none_or(|stored| !stored.is_settled || stored.listing.is_err()) {
                    stale.push((inode, replica_states));
                }
                self.inodes.extend(stored.map(|stored| (inode, stored)));
            }
            for (index, batch) in stale.chunks(INSPECT_MAX).enumerate() {
                progress
                    .tell(|| format!("set {set}: read {} of {} inodes", index * INSPECT_MAX, stale.len()));
                self.read(survey, set, batch)?;
            }
        }
        Ok(())
    }

    pub(super) fn totals(&self) -> Totals {
        let mut totals = Totals { changing: self.changed.len(), ..Totals::default() };
        for (&inode, stored) in &self.inodes {
            match stored.attrs().filter(|_| !inode.is_counter()) {
                None => {}
                Some(Attrs { links: 0, .. }) => totals.open_without_name += u64::from(stored.open),
                Some(_) if inode.is_directory() => totals.directories += 1,
                Some(attrs) => {
                    totals.files += 1;
                    totals.bytes = totals.bytes.saturating_add(attrs.size);
                }
            }
        }
        totals
    }

    fn read(
        &mut self,
        survey: &Survey,
        set: SetId,
        batch: &[(InodeId, [ReplicaState; SET_SIZE])],
    ) -> Result<()> {
        let inodes: Vec<_> = batch.iter().map(|(inode, _)| *inode).collect();
        let by_slot = ask_set(survey, set, &Query::Inspect(inodes.clone()), |answer| match answer {
            Answer::Inspected(copies) => Some(copies),
            _ => None,
        })?;
        let listings = survey.run(async move |client| {
            let list = async |inode: InodeId| {
                if inode.is_directory() { list_all(&client, inode).await } else { Ok(Vec::new()) }
            };
            join_all(inodes.into_iter().map(list)).await
        });
        for (index, (&(inode, replica_states), listing)) in batch.iter().zip(listings).enumerate() {
            let copies = || by_slot.iter().filter_map(|copies| copies.get(index));
            let Some(newest) =
                copies().max_by_key(|copy| (!copy.replica_state.partial, copy.replica_state.committed))
            else {
                bail!("set {set} says nothing of inode {inode}");
            };
            let (state, is_settled) =
                (InodeState::decode(inode, &newest.metadata)?, newest.metadata.is_settled);
            let open = copies().any(|copy| copy.referenced);
            self.store(inode, Stored { replica_states, state, is_settled, open, listing });
        }
        Ok(())
    }

    /// An inode is read after the inventory, which therefore vouches only for the reading before. If the two differ, a name may
    /// have left for a directory that is not read again, and its file would pass for an orphan.
    fn store(&mut self, inode: InodeId, stored: Stored) {
        if self.inodes.get(&inode).is_some_and(|before| !before.reads_like(&stored)) {
            self.changed.insert(inode);
        }
        self.inodes.insert(inode, stored);
    }
}

/// Every inode that any server of the set has, with each server's replica state.
fn inventory(
    survey: &Survey,
    set: SetId,
    progress: &mut Progress,
) -> Result<BTreeMap<InodeId, [ReplicaState; SET_SIZE]>> {
    let mut inodes = BTreeMap::<_, [ReplicaState; SET_SIZE]>::new();
    // The root exists before anything has been stored about it.
    inodes.extend((set == InodeId::ROOT.set()).then(|| (InodeId::ROOT, Default::default())));
    let mut cursor = Cursor::over_all_buckets();
    while let Some(scope) = cursor.scope() {
        progress.tell(|| format!("set {set}: found {} inodes so far", inodes.len()));
        let mut by_slot = ask_set(survey, set, &Query::Inventory(scope), |answer| match answer {
            Answer::Inventory(page) => Some(page),
            _ => None,
        })?;
        cursor.advance(&mut by_slot);
        for (slot, page) in by_slot.into_iter().enumerate() {
            page.inodes.into_iter().for_each(|(inode, at)| inodes.entry(inode).or_default()[slot] = at);
        }
    }
    Ok(inodes)
}

fn ask_set<T>(survey: &Survey, set: SetId, query: &Query, pick: fn(Answer) -> Option<T>) -> Result<Vec<T>> {
    let servers: Vec<ServerId> = set.servers().collect();
    let needed = |server| format!("a check needs every server (see `sixfold status`), but server {server}");
    let answers = servers.iter().zip(survey.ask_patiently(&servers, query, pick));
    answers.map(|(server, answer)| answer.with_context(|| needed(server))).collect()
}

#[cfg(test)]
mod tests {
    use sixfold_fs::inode::Kind;
    use sixfold_fs::item::DirEntry;

    use super::*;

    #[test]
    fn a_name_that_leaves_after_the_inventory_counts_as_a_change() {
        let entry = DirEntry { inode: InodeId::new(1, SetId(0), false), kind: Kind::File };
        let unsettled = |names: &[&'static str]| Stored {
            replica_states: Default::default(),
            state: InodeState::default(),
            is_settled: false,
            open: false,
            listing: Ok(names
                .iter()
                .map(|&name| Listed { position: 16, name: name.into(), entry })
                .collect()),
        };
        let mut census = Census::default();
        (0..2).for_each(|_| census.store(InodeId::ROOT, unsettled(&["file"])));
        assert!(census.is_still());
        census.store(InodeId::ROOT, unsettled(&[]));
        assert!(!census.is_still());
    }
}
