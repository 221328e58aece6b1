//! The rules of a salvage, which makes one state of a set that has lost data on more servers than it can repair.
//!
//! No server chooses what to keep. An operator names the stores, is shown what follows for the files, and confirms a
//! [`Plan`]. The forecast that the operator sees and the servers that carry the plan out both use the functions here.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::entry::ReplicaState;
use crate::generation::{Greeting, Loss, Superblock};
use crate::inventory::Page;
use crate::{BootId, InodeId, READ_QUORUM, SET_SIZE, Version, WRITE_QUORUM};

/// How far a salvage has come on one server. Between two pieces of work, each waits for all the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Step {
    /// The server has the plan, has changed nothing, and waits.
    Agreed,
    /// Show the peers all that the store holds, and bring back what is in quarantine.
    Prepare,
    /// The server has finished `Prepare`, and waits.
    Prepared,
    /// Give each of the store's copies its [`Fate`].
    Settle,
    /// The server has finished `Settle`, and waits.
    Settled,
    /// Take the newest version of each inode from any peer, even if some of its stripes can no longer be decoded.
    Run,
    /// The server has finished.
    Done,
}

impl Step {
    /// If the server waits at this step, the one that it takes once all six have come as far.
    pub fn after_barrier(self) -> Option<Self> {
        match self {
            Self::Agreed => Some(Self::Prepare),
            Self::Prepared => Some(Self::Settle),
            Self::Settled => Some(Self::Run),
            Self::Prepare | Self::Settle | Self::Run | Self::Done => None,
        }
    }

    /// How far the peers of a server at this step can have come, unless its folder has gone back.
    pub fn furthest_of_peers(self) -> Self {
        match self {
            Self::Agreed | Self::Prepare => Self::Prepared,
            Self::Prepared | Self::Settle => Self::Settled,
            Self::Settled | Self::Run | Self::Done => Self::Done,
        }
    }
}

/// What a salvage makes of one store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Role {
    /// The store is kept, and has every change that it acknowledged. So its lack of an inode is evidence.
    Complete,
    /// The store is kept. It has lost data, but what it has is good.
    Incomplete,
    /// The store is not kept. Only what agrees with the kept stores stays, and supplies fragments.
    Rejected,
}

/// What an operator has confirmed, by slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Plan {
    /// The role of each store.
    pub roles: [Role; SET_SIZE],
    /// The run of each server. A server that has restarted may have another folder, about which nobody was asked.
    pub boots: [BootId; SET_SIZE],
    /// The [timeline](crate::admission::Timelines) that the salvage begins.
    pub timeline: u64,
}

impl Plan {
    /// The plan that keeps the stores in these slots.
    pub fn keeping(kept: &[usize], servers: &[Greeting; SET_SIZE]) -> Self {
        let role = |slot: usize| {
            let Superblock { loss, history, .. } = &servers[slot].superblock;
            let knows_better = |peer: &usize| !history.is_current(&servers[*peer].superblock.peers[slot]);
            match loss {
                _ if !kept.contains(&slot) => Role::Rejected,
                _ if kept.iter().any(knows_better) => Role::Incomplete,
                None | Some(Loss::Diverged) => Role::Complete,
                // Server 0 gets its right folder back after a salvage has rebuilt another in its place. That folder is
                // old only to the stores of the earlier salvage, and those are being rejected.
                Some(Loss::Old) if (0..SET_SIZE).any(|peer| knows_better(&peer)) => Role::Complete,
                Some(Loss::Old | Loss::Empty | Loss::Damaged | Loss::Rejected) => Role::Incomplete,
            }
        };
        Self::new(std::array::from_fn(role), servers)
    }

    /// The plan of an operator who knows that no folder has been swapped. A store is old or has diverged only by a peer's
    /// word, which is then a lie. A loss that the store has seen for itself still counts.
    pub fn for_right_folders(servers: &[Greeting; SET_SIZE]) -> Self {
        let role = |server: &Greeting| match server.superblock.loss {
            None | Some(Loss::Old | Loss::Diverged) => Role::Complete,
            Some(Loss::Empty | Loss::Damaged | Loss::Rejected) => Role::Incomplete,
        };
        Self::new(servers.each_ref().map(role), servers)
    }

    /// The copies of each inode that is in any of the six stores' pages.
    pub fn copies_in(&self, pages: &[Page; SET_SIZE]) -> BTreeMap<InodeId, Copies> {
        let mut all = BTreeMap::new();
        for (slot, page) in pages.iter().enumerate() {
            for (&inode, &copy) in &page.inodes {
                let absent = || Copies(self.roles.map(|role| (role, ReplicaState::default())));
                all.entry(inode).or_insert_with(absent).0[slot].1 = copy;
            }
        }
        all
    }

    fn new(roles: [Role; SET_SIZE], servers: &[Greeting; SET_SIZE]) -> Self {
        let latest = servers.iter().map(|server| server.superblock.timelines.begun).max().unwrap_or(0);
        Self {
            roles,
            boots: servers.each_ref().map(|server| server.boot),
            timeline: latest.saturating_add(1),
        }
    }
}

/// Makes one picture of a set from two rounds of greetings, of which the second began after the first had ended.
///
/// A running store's history advances all the time, so within one round the last server to answer remembers more of each
/// peer than that peer has shown. So all memories are taken from the first round. There is no picture if a server has restarted.
pub fn picture(
    first: [Greeting; SET_SIZE],
    mut second: [Greeting; SET_SIZE],
) -> Option<[Greeting; SET_SIZE]> {
    for (earlier, later) in first.into_iter().zip(&mut second) {
        later.superblock.peers = (earlier.boot == later.boot).then_some(earlier.superblock.peers)?;
    }
    Some(second)
}

/// The **sides** of a set, as lists of slots, the largest first. A side is a largest possible group of stores of which
/// none remembers another folder in the place of another. If there are several, only an operator can say which is right.
pub fn sides(servers: &[Greeting; SET_SIZE]) -> Vec<Vec<usize>> {
    let store = |slot: usize| &servers[slot].superblock;
    let slots = |group: u32| (0..SET_SIZE).filter(move |slot| group >> slot & 1 == 1);
    let belongs = |group: u32, slot: usize| {
        store(slot).loss != Some(Loss::Rejected)
            && !slots(group).any(|peer| store(slot).history.was_replaced(&store(peer).peers[slot]))
    };
    let groups = Vec::from_iter((1..1 << SET_SIZE).filter(|&it| slots(it).all(|slot| belongs(it, slot))));
    let is_largest = |group: &&u32| !groups.iter().any(|other| other != *group && other & *group == **group);
    let mut sides = Vec::from_iter(groups.iter().filter(is_largest).map(|&it| Vec::from_iter(slots(it))));
    sides.sort_by_key(|side| Reverse(side.len()));
    sides
}

/// What has become of an order for a **kept copy:** a copy of a server's whole store, which it keeps in its data folder until an
/// operator removes it. Putting those back is the only way to undo a salvage.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub enum KeptCopy {
    /// The server is working on it.
    Awaited,
    /// The copy is whole, in the folder of this name.
    Made(String),
    /// There is no copy, for this reason. The server goes on.
    Failed(String),
}

/// What a salvage does to one store's copy of an inode, before it brings all six to the newest version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Nothing.
    Stays,
    /// The kept stores show the inode to have been deleted, or have never had it. The copy is erased.
    WrittenOff,
    /// The copy is on a rejected store, and ends at a version that no kept store has. Such a version must not compete:
    /// four old folders that recover an inode for a reader give its old contents an epoch that outranks the right ones.
    Discarded,
    /// The prepared entries up to this version may have been acknowledged, and are on too few servers for a recovery
    /// to keep them. Once committed, their stripes may be unreadable, which is better than reading as they were before.
    Committed(Version),
}

/// The six copies of one inode, by slot. A store that has none, or only a tombstone, has the default state.
pub struct Copies(pub [(Role, ReplicaState); SET_SIZE]);

impl Copies {
    /// What becomes of the copy in one slot.
    pub fn fate(&self, slot: usize) -> Fate {
        let (role, ReplicaState { committed, last, partial, .. }) = self.0[slot];
        if last == Version::ZERO && !partial {
            return Fate::Stays;
        }
        match (role, self.acknowledged_on_too_few()) {
            _ if self.is_gone() => Fate::WrittenOff,
            (Role::Rejected, _) if !self.kept().any(|copy| [copy.committed, copy.last].contains(&last)) => {
                Fate::Discarded
            }
            (Role::Complete, Some(version)) if !partial && committed < version && version <= last => {
                Fate::Committed(version)
            }
            _ => Fate::Stays,
        }
    }

    /// Whether the inode does not exist after the salvage.
    pub fn is_gone(&self) -> bool {
        self.is_shown_deleted() || self.kept().all(|copy| copy.last == Version::ZERO)
    }

    /// A committed inode can have missed one complete store, but not two.
    fn is_shown_deleted(&self) -> bool {
        let lacking = self.whole(|role| role == Role::Complete).filter(|copy| copy.last == Version::ZERO);
        lacking.count() > SET_SIZE - WRITE_QUORUM
    }

    /// Whether the version that the salvage keeps is on so few stores that its latest stripes cannot be decoded. The stores
    /// that are `damaged` may lack the fragments of any version, and so do not count.
    pub fn is_short_of_fragments(&self, damaged: [bool; SET_SIZE]) -> bool {
        let version = self.winner();
        let has_it = |&slot: &usize| {
            let (_, copy) = self.0[slot];
            !damaged[slot] && !copy.partial && copy.last >= version && self.fate(slot) != Fate::Discarded
        };
        (0..SET_SIZE).filter(has_it).count() < READ_QUORUM
    }

    /// The version that the salvage keeps.
    fn winner(&self) -> Version {
        self.kept().map(|copy| copy.committed).chain(self.acknowledged_on_too_few()).max().unwrap_or_default()
    }

    /// The newest version that may have been acknowledged, if a recovery would drop it.
    fn acknowledged_on_too_few(&self) -> Option<Version> {
        if self.0.iter().filter(|(role, _)| *role == Role::Complete).count() >= READ_QUORUM {
            return None;
        }
        // An acknowledged entry has missed at most one of the complete stores.
        let mut ends = Vec::from_iter(self.whole(|role| role == Role::Complete).map(|copy| copy.last));
        ends.sort_unstable();
        let version = *ends.get(SET_SIZE - WRITE_QUORUM).or(ends.last())?;
        // Each holder of a recovery entry has its whole stripes, and any four servers include one of three holders. So
        // the next recovery repeats that entry, whereas committing it here would leave only three fragments.
        let holders = self.kept().filter(|copy| copy.last == version && copy.recovery_entry);
        if holders.count() > SET_SIZE - READ_QUORUM {
            return None;
        }
        let on_kept = self.kept().filter(|copy| copy.last >= version);
        let on_rejected = self.whole(|role| role == Role::Rejected).filter(|copy| copy.last == version);
        (on_kept.count() + on_rejected.count() < READ_QUORUM).then_some(version)
    }

    fn kept(&self) -> impl Iterator<Item = &ReplicaState> {
        self.whole(|role| role != Role::Rejected)
    }

    fn whole(&self, counts: fn(Role) -> bool) -> impl Iterator<Item = &ReplicaState> {
        self.0.iter().filter(move |(role, copy)| counts(*role) && !copy.partial).map(|(_, copy)| copy)
    }
}

#[cfg(test)]
mod tests {
    use super::Role::{Complete, Incomplete, Rejected};
    use super::*;
    use crate::generation::History;

    fn after(history: &History, boot: u32, rebuilds: u64) -> History {
        let mut history = history.clone();
        history.advance(BootId(boot), rebuilds);
        history
    }

    /// The first `put_back` servers have their right folders again. The others remember `stand_in` in their place.
    fn set(put_back: usize, loss: Loss, right: &History, stand_in: &History) -> [Greeting; SET_SIZE] {
        std::array::from_fn(|slot| {
            let remembered =
                |peer| if peer < put_back && slot >= put_back { stand_in } else { right }.clone();
            let (loss, peers) = ((slot < put_back).then_some(loss), std::array::from_fn(remembered));
            Greeting {
                batches: 0,
                boot: BootId(9),
                votes: false,
                standing: Default::default(),
                evicted: Vec::new(),
                superblock: Superblock { loss, history: right.clone(), peers, ..Superblock::default() },
            }
        })
    }

    #[test]
    fn folders_that_others_have_replaced_are_a_side_of_their_own_and_complete_if_that_side_is_kept() {
        let start = after(&History::default(), 1, 0);
        let right = after(&start, 2, 0);
        for (loss, stand_in) in [(Loss::Diverged, after(&start, 3, 0)), (Loss::Old, after(&start, 3, 1))] {
            let servers = set(4, loss, &right, &stand_in);
            assert_eq!(sides(&servers), [vec![0, 1, 2, 3], vec![4, 5]]);
            let roles = Plan::keeping(&[0, 1, 2, 3], &servers).roles;
            assert_eq!(roles, [Complete, Complete, Complete, Complete, Rejected, Rejected]);
        }
    }

    #[test]
    fn folders_that_are_merely_old_are_on_the_same_side_and_incomplete() {
        let old = after(&History::default(), 1, 0);
        let servers = set(3, Loss::Old, &old, &after(&old, 2, 0));
        assert_eq!(sides(&servers), [vec![0, 1, 2, 3, 4, 5]]);
        let roles = Plan::keeping(&sides(&servers)[0], &servers).roles;
        assert_eq!(roles, [Incomplete, Incomplete, Incomplete, Complete, Complete, Complete]);
    }

    #[test]
    fn stores_that_change_while_they_are_asked_are_complete() {
        let histories = Vec::from_iter(
            std::iter::successors(Some(History::default()), |it| Some(after(it, 1, 0))).take(5),
        );
        // Server 5 answers a generation later than the others.
        let round = |shown: usize| {
            let mut servers = set(5, Loss::Old, &histories[shown], &histories[shown + 1]);
            servers.iter_mut().for_each(|server| server.superblock.loss = None);
            servers
        };
        let roles = |servers| Plan::keeping(&[0, 1, 2, 3, 4, 5], &servers).roles;
        assert_eq!(roles(round(1))[..5], [Incomplete; 5]);
        assert_eq!(picture(round(1), round(3)).map(roles), Some([Complete; SET_SIZE]));
    }

    /// Each copy is given as its committed and its last sequence number.
    fn copies(roles: [Role; SET_SIZE], versions: [(u64, u64); SET_SIZE]) -> Copies {
        let at = |seq| Version { seq, ..Version::ZERO };
        let state = |(committed, last)| ReplicaState {
            committed: at(committed),
            last: at(last),
            ..Default::default()
        };
        Copies(std::array::from_fn(|slot| (roles[slot], state(versions[slot]))))
    }

    #[test]
    fn a_rejected_store_supplies_fragments_only_of_a_version_that_a_kept_store_has() {
        let roles = [Complete, Complete, Complete, Rejected, Rejected, Rejected];
        let agreeing = copies(roles, [(4, 5), (4, 5), (4, 5), (5, 5), (9, 9), (0, 0)]);
        assert_eq!([0, 3, 4].map(|slot| agreeing.fate(slot)), [Fate::Stays, Fate::Stays, Fate::Discarded]);
        assert!(!agreeing.is_short_of_fragments([false; SET_SIZE]));

        let differing = copies(roles, [(4, 5), (4, 5), (4, 5), (9, 9), (9, 9), (9, 9)]);
        assert_eq!(differing.fate(0), Fate::Committed(Version { seq: 5, ..Version::ZERO }));
        assert!(differing.is_short_of_fragments([false; SET_SIZE]));
    }

    #[test]
    fn a_recovery_entry_on_three_kept_stores_is_left_to_the_next_recovery() {
        let roles = [Complete, Complete, Incomplete, Complete, Incomplete, Rejected];
        let mut copies = copies(roles, [(4, 7), (4, 7), (4, 7), (2, 2), (4, 5), (4, 6)]);
        copies.0[..3].iter_mut().for_each(|(_, copy)| copy.recovery_entry = true);
        assert_eq!(copies.fate(0), Fate::Stays);
        assert!(!copies.is_short_of_fragments([false; SET_SIZE]));
    }

    #[test]
    fn an_inode_is_written_off_if_two_complete_stores_lack_it_or_no_kept_store_has_it() {
        let versions = [(0, 0), (0, 0), (1, 1), (1, 1), (1, 1), (1, 1)];
        for (first, rest, fate) in [
            ([Complete, Complete], Incomplete, Fate::WrittenOff),
            ([Complete, Incomplete], Incomplete, Fate::Stays),
            ([Incomplete, Incomplete], Rejected, Fate::WrittenOff),
        ] {
            assert_eq!(copies([first[0], first[1], rest, rest, rest, rest], versions).fate(5), fate);
        }
    }
}
