//! References: a client's word to the servers that it uses an inode, and which changes it must hear of.
//!
//! A read lease ends before a change. That is no use to a copy which cannot be dropped, but only given the new
//! value, as the kernel's copy of a file's size. So the leader sends each holder of a reference a **notice**
//! after the commit, and shows the change to nobody until they have confirmed.
//!
//! The servers keep the references, which thus outlast any leader. `docs/design/notices.md` has the rules.

use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::metadata::Metadata;
use crate::{ClientId, READ_QUORUM, SET_SIZE, Version};

/// A reference stands while this many servers have it.
pub const REFERENCE_QUORUM: usize = 3;
/// A notice is over once this many servers have nobody left to tell.
pub const NOTICE_QUORUM: usize = 4;

// A notice meets each reference that stands, and whoever can read can also repeat a notice.
const _: () = assert!(REFERENCE_QUORUM + NOTICE_QUORUM > SET_SIZE && NOTICE_QUORUM <= READ_QUORUM);

/// What a reference is for, or which references a change concerns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Flags(pub u16);

bitflags::bitflags! {
    impl Flags: u16 {
        /// Hears of new permissions, of a directory's new parent, and of truncations.
        const ATTRIBUTES = 1;
        /// Hears of every new size.
        const SIZE = 1 << 1;
        /// Hears of every larger size, even from its own calls.
        const GROWTH = 1 << 2;
        /// Hears of every change of the contents.
        const PAGES = 1 << 3;
        /// Hears from a client that has moved the inode.
        const PLACE = 1 << 4;
        /// Has the file open for writing, and hears from a client that wants to run it.
        const WRITES = 1 << 5;
        /// Runs the file, and hears from a client that wants to write it.
        const RUNS = 1 << 6;
        /// Keeps the inode when its last name has gone.
        const KEEPS = 1 << 7;
        /// May have so many cached pages that it needs longer to heed a notice.
        const MANY_PAGES = 1 << 8;
        /// Has a shared file lock that the file has no record of, and hears from a client that wants an exclusive one.
        const SHARES = 1 << 9;
        /// Is asking for an exclusive file lock, and hears from a client that wants such a shared one.
        const EXCLUDES = 1 << 10;
        /// Is still freeing file locks that its programs have let go.
        const UNLOCKS = 1 << 11;
    }
}

impl Flags {
    /// Those that a log entry can concern.
    pub const OF_ENTRIES: Self = Self((1 << AUDIENCES) - 1);
    /// Those for which a holder has a copy that must not be used while it is out of touch.
    pub const COPIES: Self = Self::SIZE.union(Self::GROWTH).union(Self::PAGES);
    /// Those for which a holder follows the inode, and which it loses by not confirming a notice.
    pub const FOLLOWS: Self = Self::OF_ENTRIES.union(Self::PLACE);
    /// Those whose holders get time to come back to a server that has restarted.
    pub const OUTLAST_RESTARTS: Self = Self::RUNS.union(Self::SHARES).union(Self::EXCLUDES);

    /// The flag that no other client may have beside this one.
    pub fn rival(self) -> Self {
        let pairs = [Self::WRITES | Self::RUNS, Self::SHARES | Self::EXCLUDES];
        pairs.into_iter().find(|pair| pair.contains(self)).unwrap_or_default() - self
    }
}

const AUDIENCES: usize = 4;

/// For each of [`Flags::OF_ENTRIES`], a digest of the clients whose references to an inode have that flag at one
/// server. It is 0 for none. A leader needs to know only whether two servers would tell the same clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Audiences(pub [u64; AUDIENCES]);

impl Audiences {
    /// The holders must come in the order of their ids.
    pub fn of(holders: impl IntoIterator<Item = (ClientId, Flags)>) -> Self {
        let mut digests = [0; AUDIENCES];
        for (client, flags) in holders {
            for index in indices(flags) {
                digests[index] = xxh3_64_with_seed(&client.0.to_le_bytes(), digests[index]).max(1);
            }
        }
        Self(digests)
    }

    /// The digest for [`Flags::SIZE`].
    pub fn of_sizes(&self) -> u64 {
        self.0[Flags::SIZE.0.trailing_zeros() as usize]
    }

    /// Whether everybody here whom `change` concerns need not hear of it, or is among those who have been `told`.
    pub fn are_told(&self, change: &Change, told: &[Self]) -> bool {
        let author = Self::of(change.author.map(|author| (author, change.concerns - Flags::GROWTH)));
        indices(change.concerns)
            .all(|at| self.0[at] == 0 || told.iter().chain([&author]).any(|told| told.0[at] == self.0[at]))
    }
}

fn indices(flags: Flags) -> impl Iterator<Item = usize> {
    (0..AUDIENCES).filter(move |index| flags.0 >> index & 1 == 1)
}

/// Who must hear of some calls' effects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Change {
    /// The holders with any of these.
    pub concerns: Flags,
    /// The client that made all those calls, if one did. Its answers tell it enough, unless it holds [`Flags::GROWTH`].
    pub author: Option<ClientId>,
}

impl Change {
    /// What a leader that has died may have done.
    pub const UNKNOWN: Self = Self { concerns: Flags::OF_ENTRIES, author: None };

    /// Both changes as one.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        if self.concerns.is_empty() {
            other
        } else if other.concerns.is_empty() {
            self
        } else {
            let author = self.author.filter(|_| self.author == other.author);
            Self { concerns: self.concerns | other.concerns, author }
        }
    }
}

/// What a server passes on to holders.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Notice {
    /// A number for the answer, which its sender uses for no other notice.
    pub serial: u64,
    /// Who is to get it.
    pub change: Change,
    /// A version that is decided, and its metadata. An **announcement** has none: it is a client's word to the
    /// holders of one flag.
    pub value: Option<(Version, Metadata)>,
    /// Appends by several clients are under way at once.
    pub is_race: bool,
    /// An announcement may be for one client, whichever flags that has.
    pub recipient: Option<ClientId>,
}

/// A server's word that it has nobody left to tell.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Notified {
    /// The notice's.
    pub serial: u64,
    /// Whom it told, if all of them confirmed.
    pub told: Option<Audiences>,
    /// For an announcement, whether any of those clients still has the flag.
    pub is_still_held: bool,
    /// A holder has let the notice run out. If nobody still has one of [`Flags::OUTLAST_RESTARTS`]: a holder from before a restart may yet come back.
    pub has_given_up: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn audiences(clients: &[u64]) -> Audiences {
        Audiences::of(clients.iter().map(|&client| (ClientId(client), Flags::SIZE)))
    }

    #[test]
    fn a_server_is_clear_only_if_its_own_holders_have_been_told() {
        let growth = Change { concerns: Flags::SIZE, author: Some(ClientId(1)) };
        assert!(audiences(&[]).are_told(&growth, &[]) && audiences(&[1]).are_told(&growth, &[]));
        assert!(!audiences(&[1, 2]).are_told(&growth, &[audiences(&[1, 3])]));
        assert!(audiences(&[1, 2]).are_told(&growth, &[audiences(&[1, 2])]));
        assert!(audiences(&[1, 2]).are_told(&Change { concerns: Flags::PAGES, ..growth }, &[]));
    }

    #[test]
    fn authors_who_share_a_notice_hear_of_each_other() {
        let by = |client| Change { concerns: Flags::SIZE, author: Some(ClientId(client)) };
        assert_eq!(Change::default().and(by(1)).and(by(1)), by(1));
        assert!(!audiences(&[1]).are_told(&by(1).and(by(2)), &[]));
    }
}
