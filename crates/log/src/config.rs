//! What a client is told when it starts.

use std::fmt;
use std::str::FromStr;

use sixfold_protocol::access::Role;
use sixfold_protocol::level::{Level, Release, Stage};
use sixfold_protocol::{ClientId, InodeId, ServerId, VolumeId};

/// How a client uses locks. All three keep every promise, and the clients of one volume may differ. With any of them, a client uses the
/// home of a directory that several others want too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Locking {
    /// Lock, mark, write, update and unlock for every operation. It exists only to be compared with.
    // Gains a yardstick, and no speed. Not the default because a lone write took 3.5 ms against 0.89, and forty writers
    // on one file made 286 writes a second against 10,213. Choose it to see what keeping locks is worth. See
    // journal/experiments/baseline.md.
    PerOp,
    /// Keep each lock until somebody else asks for it.
    // Gains locks that need no home; no gain in speed was measured. Not the default because forty writers that pass one
    // lock round made 731 writes a second, against 10,213 when a server combined them. Choose it to see what homes are
    // worth. See journal/experiments/baseline.md.
    Eager,
    /// Hand operations to each inode's home and read under its leases, and keep the lock only of what this client keeps
    /// changing alone.
    #[default]
    Home,
}

impl Locking {
    const NAMES: [(Self, &str); 3] = [(Self::PerOp, "per-op"), (Self::Eager, "eager"), (Self::Home, "home")];
}

impl fmt::Display for Locking {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(Self::NAMES[*self as usize].1)
    }
}

impl FromStr for Locking {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let found = Self::NAMES.iter().find(|(_, name)| *name == text);
        let choices = || Self::NAMES.map(|(_, name)| name).join(", ");
        found.map(|(locking, _)| *locking).ok_or_else(|| format!("choose one of: {}", choices()))
    }
}

/// A client's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// The volume to use.
    pub volume: VolumeId,
    /// How many of its sets take new inodes.
    pub sets: usize,
    /// Its level and floor, as far as they are known.
    pub stage: Stage,
    /// What this client speaks.
    pub release: Release,
    /// It must be new at every start, or a new operation could match an old one in a reply cache.
    pub id: ClientId,
    /// The name that operators see.
    pub name: String,
    /// How to use locks.
    pub locking: Locking,
    /// The server that this client runs in, if it does.
    pub host: Option<ServerId>,
    /// The client is that server's home.
    pub is_home: bool,
    /// The servers refuse writes from this client, so it could not run a recovery, and uses homes whatever its `locking`.
    pub read_only: bool,
    /// The client has an administrator's credential, or a server's.
    pub is_admin: bool,
    /// The most memory for cached stripes and items, and for kept locks and leases.
    pub cache_bytes: usize,
}

impl Config {
    /// The usual settings.
    pub fn new(volume: VolumeId, sets: usize, id: ClientId) -> Self {
        let name = id.to_string();
        Self {
            volume,
            sets,
            stage: Stage::at(Level::NEWEST),
            release: Release::default(),
            id,
            name,
            locking: Locking::default(),
            host: None,
            is_home: false,
            read_only: false,
            is_admin: false,
            cache_bytes: 64 << 20,
        }
    }

    pub(crate) fn role(&self) -> Role {
        match self {
            Self { read_only: true, .. } => Role::ReadOnly,
            Self { is_admin: false, host: None, .. } => Role::Client,
            _ => Role::Admin,
        }
    }

    /// Whether the servers let this client lock an object. They keep the counters of inode numbers from ordinary clients.
    pub(crate) fn may_lead(&self, id: InodeId) -> bool {
        !id.is_counter() || self.role() >= Role::Admin
    }
}
