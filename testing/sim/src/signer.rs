//! Stands in for a server's key, so that a run depends on its seed alone.

use std::hash::{DefaultHasher, Hash, Hasher};

use sixfold_protocol::ServerId;
use sixfold_protocol::relay::Signer;

/// Signs with a checksum of the server's id and the statement. No simulated attacker computes one in a server's name.
#[derive(Debug)]
pub struct SimulatedSigner(pub ServerId);

impl Signer for SimulatedSigner {
    fn sign(&self, statement: &[u8]) -> Vec<u8> {
        let mut hasher = DefaultHasher::new();
        (self.0.0, statement).hash(&mut hasher);
        hasher.finish().to_be_bytes().into()
    }

    fn is_signed_by(&self, server: ServerId, statement: &[u8], signature: &[u8]) -> bool {
        Self(server).sign(statement) == signature
    }

    fn was_signed_by(&self, server: ServerId, statement: &[u8], signature: &[u8]) -> bool {
        self.is_signed_by(server, statement, signature)
    }

    fn description_version(&self) -> u64 {
        1
    }
}
