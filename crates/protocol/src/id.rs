//! A distinct type for each kind of number.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::SET_SIZE;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

number!(
    /// Chosen at random when a volume is made.
    VolumeId(u64), "{:016x}"
);
number!(
    /// Six servers that hold the same inodes.
    SetId(u16), "{}"
);
number!(
    /// A server's place in the volume: 0 to 5 are set 0, 6 to 11 are set 1.
    ServerId(u16), "{}"
);
number!(
    /// Chosen at random each time a server starts. A restart may hide a lost disk; this reveals it.
    BootId(u32), "{:08x}"
);
number!(
    /// New each time a client starts: the first bits are its credential's, and the rest are random.
    ClientId(u64), "{:016x}"
);
number!(
    /// Chosen at random when a credential is issued.
    CredentialId(u64), "{:016x}"
);
number!(
    /// Names one lock term: the time from one client's request for an inode's lock until its release. Chosen at random.
    TermId(u64), "{:016x}"
);
number!(
    /// The time between two snapshots of a volume.
    Era(u32), "{}"
);
number!(
    /// A tree whose use of room is counted apart. Project 0 has all that is in no such tree.
    ProjectId(u16), "{}"
);
number!(
    /// A placement group: inodes that are always on the same set and have the same home, and would move together.
    GroupId(u16), "{}"
);
number!(
    /// Names an object for ever. The log uses only its group, and the other parts are for the file system. From the
    /// top, its bits are: one that is clear in every inode's id (the mount's aliases set it), 48
    /// of a number that its set never reuses, 14 of its group, and one for a directory.
    InodeId(u64), "{}"
);

macro_rules! hexadecimal {
    ($($name:ident),*) => {$(
        impl std::str::FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                let number = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
                number.map(Self).ok_or_else(|| format!("the id {text:?} is not 16 hexadecimal digits"))
            }
        }
    )*};
}

hexadecimal!(VolumeId, CredentialId);

impl SetId {
    /// The most sets in a volume. Each starts with an equal share of the groups.
    pub const COUNT_MAX: usize = 1 << 8;

    /// The server in one of the set's six slots.
    pub fn server(self, slot: usize) -> ServerId {
        ServerId(self.0 * SET_SIZE as u16 + slot as u16)
    }

    /// All six servers, by slot.
    pub fn servers(self) -> impl Iterator<Item = ServerId> {
        (0..SET_SIZE).map(move |slot| self.server(slot))
    }
}

impl GroupId {
    const BITS: u32 = 14;
    /// How many groups each set starts with.
    pub(crate) const PER_SET: u64 = (1 << Self::BITS) / SetId::COUNT_MAX as u64;

    /// One of the groups that start on `set`. Consecutive numbers take those groups in turn.
    pub fn new(set: SetId, number: u64) -> Self {
        assert!(usize::from(set.0) < SetId::COUNT_MAX);
        Self((number % Self::PER_SET) as u16 * SetId::COUNT_MAX as u16 + set.0)
    }

    /// The slots of the group's set, in the order in which they are its home: the first that answers is. Groups with the
    /// same first choice differ in their second, so a dead server's work is shared by the other five.
    pub fn homes(self) -> [usize; SET_SIZE] {
        let index = usize::from(self.0) / SetId::COUNT_MAX;
        std::array::from_fn(|rank| match rank {
            0 => index % SET_SIZE,
            _ => (index + 1 + (index / SET_SIZE + rank - 1) % (SET_SIZE - 1)) % SET_SIZE,
        })
    }

    /// The set that holds this group. The rule does not depend on the number of sets, so adding a set moves nothing.
    ///
    /// This is the only place that derives a set from an id. Moving groups will need a map that overrides the rule,
    /// and no change to any id.
    pub fn set(self) -> SetId {
        SetId(self.0 % SetId::COUNT_MAX as u16)
    }

    /// This group's place among the groups of its set, from zero.
    pub fn index_in_set(self) -> u16 {
        self.0 / SetId::COUNT_MAX as u16
    }
}

impl ServerId {
    /// The set that this server belongs to.
    pub fn set(self) -> SetId {
        SetId(self.0 / SET_SIZE as u16)
    }

    /// This server's place in its set.
    pub fn slot(self) -> usize {
        usize::from(self.0) % SET_SIZE
    }
}

impl InodeId {
    /// The [counter](Self::counter) of set 0.
    pub const VOLUME: Self = Self(0);
    /// The top directory.
    pub const ROOT: Self = Self(1);

    /// Inode numbers are below this.
    pub const NUMBERS: u64 = 1 << (62 - GroupId::BITS);

    /// No inode has this id or a higher one. A mount uses those for its own ends.
    pub const END: Self = Self(1 << 63);

    /// The inode that hands out the numbers of a set's new inodes. It exists from the start, and has no name.
    ///
    /// An id includes its set, so each set can count by itself. Number 0 is never handed out.
    pub fn counter(set: SetId) -> Self {
        match set {
            SetId(0) => Self::VOLUME,
            _ => Self::in_group(0, GroupId::new(set, GroupId::PER_SET - 1), false),
        }
    }

    /// Whether this is the [counter](Self::counter) of its set.
    pub fn is_counter(self) -> bool {
        self == Self::counter(self.set())
    }

    /// The id of inode `number`, in one of the groups of `set`. Consecutive numbers take those groups in turn.
    pub fn new(number: u64, set: SetId, directory: bool) -> Self {
        Self::in_group(number, GroupId::new(set, number), directory)
    }

    /// The id of inode `number` in a given group.
    pub fn in_group(number: u64, group: GroupId, directory: bool) -> Self {
        assert!(number < Self::NUMBERS && group.0 < 1 << GroupId::BITS);
        Self((number << GroupId::BITS | u64::from(group.0)) << 1 | u64::from(directory))
    }

    /// The group that this inode belongs to for life.
    pub fn group(self) -> GroupId {
        GroupId((self.0 >> 1) as u16 % (1 << GroupId::BITS))
    }

    /// The inode's number. Inodes that one client makes in a row have consecutive numbers.
    pub fn number(self) -> u64 {
        (self.0 >> (GroupId::BITS + 1)) % Self::NUMBERS
    }

    /// The set that holds this inode.
    pub fn set(self) -> SetId {
        self.group().set()
    }

    /// Whether this inode is a directory.
    pub fn is_directory(self) -> bool {
        self.0 & 1 == 1
    }

    /// An even spread of ids, the same on every machine.
    pub fn scatter(self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes())
    }

    /// The set's slots, by the index of the fragment that each holds. The first four hold plain bytes.
    /// The order turns from inode to inode, so that reads load all six servers alike.
    pub fn slots(self) -> [usize; SET_SIZE] {
        let first = (self.scatter() % SET_SIZE as u64) as usize;
        std::array::from_fn(|index| (first + index) % SET_SIZE)
    }

    /// The index of the fragment that `slot` holds in each of this inode's stripes.
    pub fn fragment_index(self, slot: usize) -> usize {
        (slot + SET_SIZE - self.slots()[0]) % SET_SIZE
    }
}

/// One server's one grant of a lock. It is a fencing token: a log entry that names the grant is accepted only while the
/// grant stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
pub struct GrantId {
    /// The run of the server that gave it.
    pub boot: BootId,
    /// Counts that run's grants.
    pub serial: u64,
}

/// Names a log entry, and the version of the inode that the log entry leaves. Never used twice.
///
/// Committed versions form one chain, on which both `epoch` and `seq` only rise.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct Version {
    /// Counts recoveries.
    pub epoch: u64,
    /// Counts log entries.
    pub seq: u64,
    /// The lock term in which the entry was written.
    pub term: TermId,
}

impl Version {
    /// The version of an inode that has no log entries.
    pub const ZERO: Self = Self { epoch: 0, seq: 0, term: TermId(0) };

    /// The version of each stripe that the log entry writes. Old data folders that were started without the newer
    /// ones use the same `seq` for other bytes, so the lock term keeps their fragments from being decoded
    /// together.
    pub fn stripe_version(self) -> u64 {
        self.term.0.wrapping_add(self.seq)
    }
}

impl fmt::Debug for Version {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}.{}.{:04x}", self.epoch, self.seq, self.term.0 as u16)
    }
}

/// Names an operation or a transaction. Only its own client moves the counter, so it is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct OpId {
    /// The client that began the operation.
    pub client: ClientId,
    /// Rises with each operation or transaction that the client begins.
    pub counter: u64,
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_bits_of_an_inode_id_never_change() {
        let inode = InodeId::new(0xffff_ffff_ffc5, SetId(3), true);
        assert_eq!((inode.0, inode.group()), (0x7fff_ffff_ffe2_8a07, GroupId(5 * 256 + 3)));
        assert!(inode.is_directory() && inode.set() == SetId(3));
        assert_eq!([InodeId::ROOT.group(), InodeId::VOLUME.group()], [GroupId(0); 2]);
    }

    #[test]
    fn every_server_is_a_home_and_shares_a_dead_home_s_groups_with_the_others() {
        let orders = Vec::from_iter((0..64).map(|number| GroupId::new(SetId(7), number).homes()));
        assert!(orders.iter().all(|order| BTreeSet::from(*order) == (0..SET_SIZE).collect()));
        let first_two = BTreeSet::from_iter(orders.iter().map(|order| (order[0], order[1])));
        assert_eq!(first_two.len(), SET_SIZE * (SET_SIZE - 1));
    }

    #[test]
    fn new_inodes_use_every_group_of_their_set() {
        let groups: BTreeSet<_> =
            (0..1000).map(|number| InodeId::new(number, SetId(255), false).group()).collect();
        assert!(groups.len() == 64 && groups.iter().all(|group| group.set() == SetId(255)));
    }
}
