//! Checks what the servers hold once all is quiet: six equal copies of one tree, and nothing else.

use std::collections::{BTreeMap, BTreeSet};

use sixfold_fs::Client;
use sixfold_fs::inode::{self, Attrs, InodeState, Kind};
use sixfold_fs::ops::ListPointers;
use sixfold_fs::pointer::{Pointer, PointerSum};
use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::message::{Data, Want};
use sixfold_protocol::metadata::Life;
use sixfold_protocol::query::{Answer, Inspected, Query};
use sixfold_protocol::{InodeId, ServerId, SetId, Version};

/// Every inode of which anything is left.
#[derive(Debug, Default)]
pub(crate) struct Census {
    /// What each server of its set has.
    copies: BTreeMap<InodeId, Vec<Inspected>>,
    /// What the names in each directory lead to.
    children: BTreeMap<InodeId, Vec<InodeId>>,
    /// For each inode, the pointers that would match those names, in the order of their ids.
    names: BTreeMap<InodeId, Vec<Pointer>>,
    /// The pointers that each inode has.
    pointers: BTreeMap<InodeId, Vec<Pointer>>,
}

impl Census {
    /// Asks about `inodes`, which are all that any server was ever sent. It takes no lock until the
    /// servers are in sync, so that it cannot do their healing for them. The set of a server that is `away` must
    /// keep its tombstones, so they are left out. If a hostile writer `may_have_ruined` inodes of its own, the
    /// servers may be behind on those for good, and only the copies of `inodes` must be in sync.
    pub(crate) async fn take(
        client: &Client,
        sets: usize,
        inodes: &[InodeId],
        away: Option<ServerId>,
        may_have_ruined: bool,
    ) -> Result<Self, String> {
        let mut census = Self::default();
        for server in
            (0..sets as u16).flat_map(|set| SetId(set).servers()).filter(|&server| Some(server) != away)
        {
            match client.ask(server, Query::Health).await {
                Ok(Answer::Health(health)) if health.is_in_sync() || may_have_ruined => {}
                other => return Err(format!("server {server} has not healed: {other:?}")),
            }
            let own: Vec<InodeId> =
                inodes.iter().copied().filter(|inode| inode.set() == server.set()).collect();
            let Ok(Answer::Inspected(copies)) = client.ask(server, Query::Inspect(own.clone())).await else {
                return Err(format!("server {server} does not say what it holds"));
            };
            for (inode, copy) in own.into_iter().zip(copies) {
                census.copies.entry(inode).or_default().push(copy);
            }
        }
        census.copies.retain(|inode, copies| {
            let is_deleted = |copy: &Inspected| {
                copy.metadata.life == Life::Gone || copy.replica_state.last == Version::ZERO
            };
            let has_tombstone = copies.iter().any(|copy| copy.metadata.life == Life::Gone);
            !(away.is_some_and(|away| away.set() == inode.set())
                && has_tombstone
                && copies.iter().all(is_deleted))
        });
        let alive = census.alive()?;
        for (inode, attrs) in alive.iter().filter(|(_, attrs)| attrs.size > 0 && attrs.kind == Kind::File) {
            let server = inode.set().servers().find(|&server| Some(server) != away).expect("a set has six");
            let stored =
                count_stripes(client, server, *inode, census.copies[inode][0].replica_state.committed)
                    .await?;
            if stored != attrs.stripes {
                return Err(format!("inode {inode} counts {} stripes but has {stored}", attrs.stripes));
            }
        }
        for &inode in alive.keys().filter(|inode| !inode.is_counter()) {
            let mut from = Some(0);
            while let Some(id) = from {
                let page = client.apply(inode, ListPointers(id)).await;
                let page = page.map_err(|error| format!("listing the pointers of {inode}: {error}"))?;
                from = page.next();
                census.pointers.entry(inode).or_default().extend(page.pointers);
            }
        }
        for dir in alive.into_keys().filter(|inode| inode.is_directory()) {
            let listed = client.list(dir, 0).await.map_err(|error| format!("listing {dir}: {error}"))?;
            census.children.insert(dir, listed.iter().map(|line| line.entry.inode).collect());
            for line in listed {
                let names = census.names.entry(line.entry.inode).or_default();
                names.push(Pointer::to(dir, &line.name, line.entry));
                names.sort_by_key(|name| name.stamp.id);
            }
        }
        Ok(census)
    }

    /// Finds any orphan, loop, dangling name, wrong count or wrong pointer. Only the `revivable` inodes may be orphans.
    pub(crate) fn check(&self, revivable: &BTreeSet<InodeId>) -> Result<(), String> {
        let alive = self.alive()?;
        let mut links = BTreeMap::from([(InodeId::ROOT, 2)]);
        links.extend(alive.keys().filter(|inode| inode.is_counter()).map(|&counter| (counter, 1)));
        let mut dirs = vec![InodeId::ROOT];
        while let Some(dir) = dirs.pop() {
            for child in self.children.get(&dir).into_iter().flatten() {
                let attrs = alive.get(child).ok_or(format!("{dir} names {child}, which does not exist"))?;
                if !child.is_directory() {
                    *links.entry(*child).or_default() += 1;
                } else if attrs.parent != dir || links.insert(*child, 2).is_some() {
                    return Err(format!("{dir} names directory {child}, which belongs in {}", attrs.parent));
                } else {
                    *links.entry(dir).or_default() += 1;
                    dirs.push(*child);
                }
            }
        }
        alive.iter().try_for_each(|(inode, attrs)| match links.get(inode) {
            None if revivable.contains(inode) => Ok(()),
            None => Err(format!("inode {inode} cannot be reached from the root")),
            Some(found) if *found == attrs.links => Ok(()),
            Some(found) => Err(format!("inode {inode} counts {} links but has {found}", attrs.links)),
        })?;
        self.names.iter().try_for_each(|(inode, names)| self.check_pointers(*inode, names))
    }

    fn check_pointers(&self, inode: InodeId, names: &[Pointer]) -> Result<(), String> {
        let pointers = self.pointers.get(&inode).map_or(&[][..], Vec::as_slice);
        if pointers != names {
            return Err(format!("inode {inode} lists {pointers:?}, but its names are {names:?}"));
        }
        let mut sum = PointerSum { count: names.len() as u32, ..PointerSum::default() };
        for Pointer { stamp, .. } in names {
            sum.stamps.id = sum.stamps.id.wrapping_add(stamp.id);
            sum.stamps.renames += stamp.renames;
        }
        match InodeState::decode(inode, &self.copies[&inode][0].metadata).map(|state| state.pointer_sum()) {
            Ok(stored) if stored == sum => Ok(()),
            stored => Err(format!("inode {inode} sums {pointers:?} up as {stored:?}")),
        }
    }

    /// The inodes that exist, provided that the servers agree and have nothing left to tidy.
    fn alive(&self) -> Result<BTreeMap<InodeId, Attrs>, String> {
        let mut alive = BTreeMap::new();
        for (inode, copies) in &self.copies {
            let Inspected { replica_state, metadata, .. } = &copies[0];
            let in_sync = |copy: &Inspected| {
                let ReplicaState { committed, last, partial, .. } = copy.replica_state;
                // A recovery entry that follows a deletion goes with the tombstone, which a snapshot can put off.
                let last =
                    if copy.has_history && copy.metadata.life == Life::Gone { committed } else { last };
                (committed, last, partial, &copy.metadata)
                    == (replica_state.committed, replica_state.committed, false, metadata)
            };
            if !copies.iter().all(in_sync) {
                let replica_states: Vec<ReplicaState> =
                    copies.iter().map(|copy| copy.replica_state).collect();
                return Err(format!("the copies of inode {inode} have not healed: {replica_states:?}"));
            }
            let state = InodeState::decode(*inode, metadata).map_err(|error| error.to_string())?;
            let is_plain = state.intents.is_empty() && state.tx_records.is_empty() && !state.is_locked();
            match state.life {
                inode::Life::Alive(attrs) if attrs.links > 0 && is_plain && metadata.is_settled => {
                    _ = alive.insert(*inode, attrs)
                }
                inode::Life::Gone if copies.iter().all(|copy| copy.has_history) => {}
                inode::Life::Unborn if state == InodeState::default() => {}
                _ => return Err(format!("inode {inode} was never tidied: {state:?}")),
            }
        }
        Ok(alive)
    }
}

/// How many stripes of a file one server stores.
async fn count_stripes(
    client: &Client,
    server: ServerId,
    inode: InodeId,
    at: Version,
) -> Result<u64, String> {
    let (mut from, mut count) = (0, 0);
    while from < u64::MAX {
        match client.ask(server, Query::Copy(inode, at, Want::Extents(from))).await {
            Ok(Answer::Copied(_, Data::Extents(extents, end))) => {
                count += extents.iter().map(|extent| extent.stripes.end - extent.stripes.start).sum::<u64>();
                from = end;
            }
            other => return Err(format!("server {server} does not list the extents of {inode}: {other:?}")),
        }
    }
    Ok(count)
}

#[cfg(test)]
mod tests {
    use sixfold_fs::inode::Intent;
    use sixfold_protocol::{ClientId, OpId, SET_SIZE, WallTime};

    use super::*;

    const FILE: InodeId = InodeId(2);
    const DIR: InodeId = InodeId(3);

    /// The complaint about a root that holds `DIR`, which holds `FILE`, after `damage`.
    fn complaint(damage: impl FnOnce(&mut Census)) -> String {
        let mut census = Census::default();
        for (inode, links) in [(InodeId::ROOT, 3), (DIR, 2), (FILE, 1)] {
            let attrs = Attrs { links, ..Attrs::new(Kind::File, 0, WallTime(0)) };
            let metadata = InodeState { life: inode::Life::Alive(attrs), ..InodeState::default() }.encode();
            let copy = Inspected {
                replica_state: ReplicaState::default(),
                voter: None,
                metadata,
                recovery_entry_metadata: None,
                has_history: false,
                referenced: false,
                report_lag: Default::default(),
                locks: vec![],
                absent: vec![],
                missed: None,
                given_up: vec![],
                is_impaired: false,
            };
            census.copies.insert(inode, vec![copy; SET_SIZE]);
        }
        census.children = [(InodeId::ROOT, vec![DIR]), (DIR, vec![FILE])].into();
        assert_eq!(census.check(&BTreeSet::new()), Ok(()));
        damage(&mut census);
        census.check(&BTreeSet::new()).unwrap_err()
    }

    fn change_file(census: &mut Census, change: impl Fn(&mut InodeState)) {
        census.copies.get_mut(&FILE).unwrap().iter_mut().for_each(|copy| {
            let mut state = InodeState::decode(FILE, &copy.metadata).unwrap();
            change(&mut state);
            copy.metadata = state.encode();
        });
    }

    #[test]
    fn a_broken_tree_is_caught() {
        let fill = |children: Vec<InodeId>| complaint(|census| drop(census.children.insert(DIR, children)));
        assert!(fill(vec![]).contains("cannot be reached"));
        assert!(fill(vec![FILE, FILE]).contains("counts 1 links but has 2"));
        assert!(fill(vec![FILE, DIR]).contains("belongs in"));
        assert!(fill(vec![FILE, InodeId(4)]).contains("does not exist"));
    }

    #[test]
    fn wrong_pointers_are_caught() {
        let pointer = |dir| vec![Pointer { stamp: Default::default(), dir, name: "file".into() }];
        let list = |dir| {
            complaint(|census| {
                census.names.insert(FILE, pointer(DIR));
                census.pointers.insert(FILE, pointer(dir));
            })
        };
        assert!(list(InodeId::ROOT).contains("but its names are"));
        assert!(list(DIR).contains("sums"));
    }

    #[test]
    fn a_server_that_lags_is_caught() {
        let lag = |census: &mut Census| census.copies.get_mut(&FILE).unwrap()[5].replica_state.last.seq = 1;
        assert!(complaint(lag).contains("not healed"));
    }

    #[test]
    fn leftovers_are_caught() {
        let intent = Intent {
            tx: OpId { client: ClientId(0), counter: 0 },
            slot: 0,
            rank: 0,
            deciders: vec![],
            time: WallTime(0),
            mtime: None,
            patience_ms: 0,
            laid_at: None,
            host: None,
            edits: vec![],
        };
        let intend = |metadata: &mut InodeState| metadata.intents.push(intent.clone());
        assert!(complaint(|census| change_file(census, intend)).contains("never tidied"));
        assert!(
            complaint(|census| change_file(census, |state| state.life = inode::Life::Gone))
                .contains("never tidied")
        );
    }
}
