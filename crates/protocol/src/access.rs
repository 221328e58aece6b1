//! Who is at the other end of a connection, and what it may ask for. [`validate`](crate::validate) checks every request
//! against the sender's role.

use std::fmt;
use std::str::FromStr;

use crate::query::Query;
use crate::{ClientId, CredentialId, ServerId, VolumeId};

/// The bits of a client's id that are its credential's. The rest are random.
const CREDENTIAL_BITS: u64 = !0 << 48;

/// The bits of a credential's id that the ids of its clients begin with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct CredentialPrefix(u64);

impl ClientId {
    /// The credential that this client came with.
    pub fn credential(self) -> CredentialPrefix {
        CredentialPrefix(self.0 & CREDENTIAL_BITS)
    }
}

impl CredentialId {
    /// Credentials that share this can use each other's client ids, so none is issued with that of another.
    pub fn prefix(self) -> CredentialPrefix {
        CredentialPrefix(self.0 & CREDENTIAL_BITS)
    }
}

/// What a credential allows. Each role may ask for all that those before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Reads files.
    ReadOnly,
    /// Changes files.
    Client,
    /// Looks into servers, and tells them of changes to the volume.
    Admin,
    /// Is this server, and no other.
    Server(ServerId),
}

/// What the volume's authority has certified about the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Principal {
    /// The volume that the peer belongs to.
    pub volume: VolumeId,
    /// The name under which its credential can be revoked.
    pub credential: CredentialId,
    /// What the peer may do.
    pub role: Role,
}

impl Query {
    /// The lowest role that may ask this.
    pub fn role(&self) -> Role {
        match self {
            // A reader must learn whether the holder of a file's lease lives. A grant shows it the file's state anyway.
            Self::Inspect(inodes)
                if inodes.len() == 1 && !inodes[0].is_directory() && !inodes[0].is_counter() =>
            {
                Role::ReadOnly
            }
            Self::Health
            | Self::Report(_)
            | Self::Frozen(..)
            | Self::ReadFrozen(..)
            | Self::Reading(..)
            | Self::Uses(None) => Role::ReadOnly,
            Self::Greet(_)
            | Self::Testimony
            | Self::Ledger(_)
            | Self::Debts(_)
            | Self::Arrears(_)
            | Self::Stints { .. }
            | Self::CopyMany(_)
            | Self::Owed(_)
            | Self::Kept(..)
            | Self::Uses(Some(_))
            | Self::ExpectRoom(_)
            | Self::Probe(_)
            | Self::Surrender(_) => Role::Server(ServerId(0)),
            Self::AntiEntropy
            | Self::Superblock
            | Self::Holdings(_)
            | Self::KeepCopy(_)
            | Self::Salvage(..)
            | Self::GiveUp(_)
            | Self::EndDispute(_)
            | Self::Admit
            | Self::Compare(_)
            | Self::Inventory(_)
            | Self::Inspect(_)
            | Self::Copy(..)
            | Self::Eras(_)
            | Self::Cut(..)
            | Self::Held(..)
            | Self::Readers
            | Self::RecoveryEntry(_)
            | Self::Activity
            | Self::Claims(_)
            | Self::Evict(_) => Role::Admin,
        }
    }
}

impl Principal {
    /// An id that only holders of this credential may use. A session under an id ends the earlier ones
    /// and frees their locks, so nobody must be able to borrow another's.
    pub fn client_id(&self, random: u64) -> ClientId {
        ClientId(self.credential.0 & CREDENTIAL_BITS | random & !CREDENTIAL_BITS)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::ReadOnly => f.write_str("read-only"),
            Self::Client => f.write_str("client"),
            Self::Admin => f.write_str("admin"),
            Self::Server(server) => write!(f, "server-{server}"),
        }
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let server = text.strip_prefix("server-").and_then(|number| number.parse().ok());
        [Self::ReadOnly, Self::Client, Self::Admin]
            .into_iter()
            .chain(server.map(|number| Self::Server(ServerId(number))))
            .find(|role| role.to_string() == text)
            .ok_or("choose one of: read-only, client, admin, server-NUMBER")
    }
}
