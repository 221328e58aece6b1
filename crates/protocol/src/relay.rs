//! What a client carries between a server and the peers which that server cannot reach.
//!
//! The client is not believed. Each peer signs its finding together with the question, so the client can withhold an
//! answer, but cannot make one up, change one, or pass it off as another peer's or as the answer to another question.

use std::fmt::Debug;

use bytes::Bytes;
use serde::Deserialize;

use crate::id::Era;
use crate::message::{Data, Want};
use crate::query::Inspected;
use crate::snapshot::Frozen;
use crate::wire::Encoded;
use crate::{BootId, GrantId, InodeId, SET_SIZE, ServerId, Version};

/// A leader's offer to carry a server's questions about one inode.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Offer {
    /// The leader's write grant from this server.
    pub grant: GrantId,
    /// By slot, the servers that are in sync, and that the leader reaches.
    pub sources: [bool; SET_SIZE],
}

/// What the server asks one of its peers.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Question {
    /// The run of the server that asks, so that no answer from before a restore can be used again.
    pub boot: BootId,
    /// A number for the answer.
    pub serial: u64,
    /// What it asks about.
    pub subject: Subject,
}

/// Each of these has its kind of [`Finding`].
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub enum Subject {
    /// The peer's copy of the inode.
    State,
    /// A part of exactly this version of the inode.
    Data(Version, Want),
    /// The version of the inode that the snapshot of this era has.
    Frozen(Era),
    /// Like `Data`, but the version may be one that is kept for a snapshot.
    FrozenData(Version, Want),
    /// How much the peer knows of revoked credentials. The inode does not matter.
    Revocations,
}

/// What the peer answers.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub enum Finding {
    /// Where its copy stands.
    State(Box<Inspected>),
    /// What it has read.
    Data(Data),
    /// What it has of the inode in a snapshot.
    Frozen(Box<Frozen>),
    /// How much it knows of revoked credentials.
    Revocations {
        /// The peer.
        server: ServerId,
        /// As [`Signer::description_version`] gives it.
        version: u64,
        /// If it does not vote, it may have lost a revocation with its disk.
        votes: bool,
    },
}

/// A finding, and its peer's signature.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Signed {
    /// The finding.
    pub finding: Finding,
    /// As [`Signer::sign`] gives it.
    pub signature: Bytes,
}

/// A server's key, and its means of knowing the others'.
pub trait Signer: Debug + Send + Sync {
    /// Signs as this server.
    fn sign(&self, statement: &[u8]) -> Vec<u8>;

    /// Whether `server` has made this signature, with a credential that is still good.
    fn is_signed_by(&self, server: ServerId, statement: &[u8], signature: &[u8]) -> bool;

    /// Whether `server` has made this signature, with any credential that it has ever had.
    fn was_signed_by(&self, server: ServerId, statement: &[u8], signature: &[u8]) -> bool;

    /// The version of the volume's description by which this server tells good credentials from revoked ones.
    fn description_version(&self) -> u64;
}

impl Question {
    /// As [`Want::credit`].
    pub fn credit(&self) -> Option<usize> {
        if let Subject::Data(_, want) | Subject::FrozenData(_, want) = &self.subject {
            want.credit()
        } else {
            None
        }
    }

    /// Answers the question about an inode.
    pub fn answer(&self, inode: InodeId, finding: Finding, signer: &dyn Signer) -> Box<Signed> {
        Box::new(Signed { signature: signer.sign(&self.statement(inode, &finding)).into(), finding })
    }

    /// The finding, if that is what `source` has answered to this question about this inode.
    pub fn verify(
        &self,
        inode: InodeId,
        source: ServerId,
        signed: Signed,
        signer: &dyn Signer,
    ) -> Option<Finding> {
        let Signed { finding, signature } = signed;
        signer.is_signed_by(source, &self.statement(inode, &finding), &signature).then_some(finding)
    }

    /// The first words keep it apart from what the same key signs in a TLS handshake.
    fn statement(&self, inode: InodeId, finding: &Finding) -> Vec<u8> {
        let mut statement = [&b"sixfold relay"[..], &inode.0.to_be_bytes()].concat();
        self.append(&mut statement);
        finding.append(&mut statement);
        statement
    }
}
