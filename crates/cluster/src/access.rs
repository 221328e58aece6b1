//! What a node needs to take part in a volume: where the servers are, and a credential.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;

use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::message::Reply;
use sixfold_protocol::{ServerId, VolumeId};

use crate::channel::{Channel, TURN_BYTES};
use crate::fault::Fault;
use crate::frame::{Inbox, Outbox, Packet};
use crate::handshake::call;
use crate::{Credential, CredentialError, Volume, VolumeError};

/// A volume, and a credential that belongs to it.
#[derive(Clone, Debug)]
pub struct Access {
    pub(crate) volume: Volume,
    pub(crate) credential: Credential,
}

/// Why there is no way into a volume.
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
    /// Checks that the two belong together.
    pub fn new(volume: Volume, credential: Credential) -> Result<Self, AccessError> {
        if credential.principal().volume != volume.id() {
            return Err(AccessError::Mismatch {
                credential: credential.principal().volume,
                volume: volume.id(),
            });
        }
        let credential = if volume.is_insecure() { credential.into_insecure() } else { credential };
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
                let described = call(&address, &credential).and_then(|channel| describe(channel, None));
                drop(sender.send(described.map_err(|fault| format!("\n  {address}: {fault}"))));
            });
        }
        drop(sender);
        let mut faults = String::new();
        let volume = answers.iter().find_map(|answer| answer.map_err(|fault| faults += &fault).ok());
        Ok(Self { volume: volume.ok_or(AccessError::Undescribed(faults))?, credential })
    }

    /// The volume, as it was when this was made.
    pub fn volume(&self) -> &Volume {
        &self.volume
    }

    /// What the credential says.
    pub fn principal(&self) -> Principal {
        self.credential.principal()
    }

    /// Offers this description to every server, and gives the one that each then holds, or why it did not say.
    pub fn publish(&self) -> Vec<Result<Volume, String>> {
        thread::scope(|scope| {
            let offers: Vec<_> =
                self.volume.servers().map(|server| scope.spawn(move || self.offer(server))).collect();
            let answers = offers.into_iter().map(|offer| offer.join().expect("an offer does not panic"));
            answers.map(|answer| answer.map_err(|fault| fault.to_string())).collect()
        })
    }

    pub(crate) fn offer(&self, server: ServerId) -> Result<Volume, Fault> {
        describe(self.call(server)?, Some(&self.volume))
    }

    /// Connects to a server, and makes sure that it is that very one. It blocks.
    pub(crate) fn call(&self, server: ServerId) -> Result<Channel, Fault> {
        let unknown = || Fault::Refused("the volume has no such server".into());
        let channel = call(self.volume.address(server).ok_or_else(unknown)?, &self.credential)?;
        match channel.peer.role {
            role if role == Role::Server(server) => self.check_not_revoked(channel.peer).map(|()| channel),
            role => Err(Fault::Refused(format!("it is {role}; check the addresses in the volume file"))),
        }
    }

    pub(crate) fn check_not_revoked(&self, peer: Principal) -> Result<(), Fault> {
        if self.volume.has_revoked(peer.credential) {
            return Err(Fault::Refused(format!(
                "the {} credential {} is revoked",
                peer.role, peer.credential
            )));
        }
        Ok(())
    }
}

/// A server describes the volume to each caller, and again if the caller's description was the newer.
fn describe(mut channel: Channel, offer: Option<&Volume>) -> Result<Volume, Fault> {
    let (mut inbox, mut outbox, mut scratch) = (Inbox::default(), Outbox::default(), vec![0; TURN_BYTES]);
    offer.into_iter().for_each(|volume| outbox.push(&Packet::<()>::Volume(volume.clone())));
    // A server that has hung up already may have said why.
    let _ = outbox.drain(&mut channel);
    loop {
        match inbox.pop()? {
            Some(Packet::Volume(volume)) if offer.is_none_or(|ours| !ours.supersedes(&volume)) => {
                let is_revoked = volume.has_revoked(channel.peer.credential);
                return if is_revoked {
                    Err(Fault::Refused("it has been replaced".into()))
                } else {
                    Ok(volume)
                };
            }
            Some(Packet::Message(Reply::Rejected(reason))) => return Err(Fault::Refused(reason)),
            Some(_) => {}
            None => _ = channel.read(&mut scratch, |bytes| inbox.push(bytes))?,
        }
    }
}
