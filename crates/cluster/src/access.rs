//! What a node needs to take part in a volume: where the servers are, and a credential.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;

use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::message::Reply;
use sixfold_protocol::{ServerId, VolumeId};
use sixfold_transport::{Channel, Fault, Outgoing, Policy, connect};

use crate::credential::principal_named;
use crate::policy::Packet;
use crate::{Credential, CredentialError, Volume, VolumeError};

/// A volume, and a credential that belongs to it.
#[derive(Clone, Debug)]
pub struct Access {
    volume: Volume,
    credential: Credential,
}

/// Why a node cannot take part in a volume.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum AccessError {
    #[error(transparent)]
    Volume(#[from] VolumeError),
    #[error(transparent)]
    Credential(#[from] CredentialError),
    #[error("the credential is for volume {credential}, and the volume file for {volume}")]
    Mismatch { credential: VolumeId, volume: VolumeId },
    #[error("no server would describe the volume:{0}")]
    Undescribed(String),
}

/// Where a credential is kept: `credentials/NAME.pem`, beside the volume file.
pub fn credential_path(volume_file: &Path, name: impl std::fmt::Display) -> PathBuf {
    volume_file.with_file_name("credentials").join(format!("{name}.pem"))
}

impl Access {
    /// Checks that the credential was issued for this volume.
    pub fn new(volume: Volume, mut credential: Credential) -> Result<Self, AccessError> {
        if credential.principal().volume != volume.id() {
            return Err(AccessError::Mismatch {
                credential: credential.principal().volume,
                volume: volume.id(),
            });
        }
        if volume.is_insecure() {
            credential.allow_cleartext();
        }
        Ok(Self { volume, credential })
    }

    /// Reads a volume file, and the credential for a role that is kept beside it.
    pub fn load(volume_file: &Path, role: Role) -> Result<Self, AccessError> {
        Self::new(Volume::load(volume_file)?, Credential::load(&credential_path(volume_file, role))?)
    }

    /// Learns the volume from whichever of these servers answers first.
    pub fn fetch(addresses: &[String], credential: Credential) -> Result<Self, AccessError> {
        let (sender, answers) = mpsc::channel();
        for address in addresses {
            let (address, sender, credential) = (address.clone(), sender.clone(), credential.clone());
            thread::spawn(move || {
                let described =
                    connect(&address, credential.endpoint()).and_then(|channel| describe(channel, None));
                drop(sender.send(described.map_err(|fault| format!("\n  {address}: {fault}"))));
            });
        }
        drop(sender);
        let mut faults = String::new();
        let volume = answers.iter().find_map(|answer| answer.map_err(|fault| faults += &fault).ok());
        Ok(Self { volume: volume.ok_or(AccessError::Undescribed(faults))?, credential })
    }

    /// The same credential, with another description of the volume.
    pub fn with_volume(&self, volume: Volume) -> Self {
        Self { volume, credential: self.credential.clone() }
    }

    pub(crate) fn credential(&self) -> &Credential {
        &self.credential
    }

    /// The volume's description. It does not follow later changes.
    pub fn volume(&self) -> &Volume {
        &self.volume
    }

    /// Who the credential's holder is.
    pub fn principal(&self) -> Principal {
        self.credential.principal()
    }

    /// Offers this description to every server, and returns the one that each then holds, or why it did not answer.
    pub fn publish(&self) -> Vec<Result<Volume, String>> {
        thread::scope(|scope| {
            let offers: Vec<_> =
                self.volume.servers().map(|server| scope.spawn(move || self.offer(server))).collect();
            let answers = offers.into_iter().map(|offer| offer.join().expect("an offer does not panic"));
            answers.map(|answer| answer.map_err(|fault| fault.to_string())).collect()
        })
    }

    /// Offers this description to one server, and returns the one that the server then holds.
    pub fn offer(&self, server: ServerId) -> Result<Volume, Fault> {
        describe(self.call(server)?, Some(self))
    }
}

/// Waits for a server's description of the volume. A server sends its own to every caller at once, and again if it
/// adopts the caller's. So after an `offer`, an older description is not yet the answer.
fn describe(channel: Channel, offer: Option<&Access>) -> Result<Volume, Fault> {
    let server = principal_named(channel.peer()).ok_or(Fault::UnknownProtocol)?;
    let mut request = Vec::new();
    offer.inspect(|access| access.encode(Outgoing::Membership, &mut request));
    channel.exchange(offer.map(|_| request), |frame| match Packet::from_server(frame)? {
        Packet::Volume(theirs) if offer.is_some_and(|ours| ours.volume.supersedes(&theirs)) => Ok(None),
        Packet::Volume(theirs) if theirs.has_revoked(server.credential) => {
            Err(Fault::Refused("it has been replaced".into()))
        }
        Packet::Volume(theirs) => Ok(Some(theirs)),
        Packet::Message(Reply::Rejected(reason)) => Err(Fault::Refused(reason)),
        Packet::Message(_) => Ok(None),
    })
}
