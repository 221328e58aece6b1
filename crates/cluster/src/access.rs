//! What a node needs to take part in a volume: where the servers are, and a credential.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::thread;

use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::message::Reply;
use sixfold_protocol::relay::Signer;
use sixfold_protocol::{SET_SIZE, ServerId, VolumeId};
use sixfold_transport::{Channel, Fault, Outgoing, Policy, connect};

use crate::credential::{is_revoked, principal_named};
use crate::hearsay::Hearsay;
use crate::policy::{Packet, is_unsaved_volume};
use crate::{Credential, CredentialError, Volume, VolumeError};

/// A volume, and a credential that belongs to it.
#[derive(Clone, Debug)]
pub struct Access {
    volume: Volume,
    credential: Credential,
    hearsay: Arc<Mutex<Hearsay>>,
    /// Whether this node is a server that has its newest description only in memory. All its clones share this.
    is_unsaved: Arc<AtomicBool>,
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
        Ok(Self { volume, credential, hearsay: Arc::default(), is_unsaved: Arc::default() })
    }

    /// Reads a volume file, and the credential for a role that is kept beside it.
    pub fn load(volume_file: &Path, role: Role) -> Result<Self, AccessError> {
        Self::new(Volume::load(volume_file)?, Credential::load(&credential_path(volume_file, role))?)
    }

    /// Learns the volume from whichever of these servers first gives a description that is to be believed.
    pub fn fetch(addresses: &[String], credential: Credential) -> Result<Self, AccessError> {
        let (sender, answers) = mpsc::channel();
        inquire(addresses, &credential, sender, true);
        let (mut hearsay, mut faults) = (Hearsay::default(), String::new());
        for (address, answer) in answers {
            let fault = match answer {
                Ok((server, volume)) if hearsay.confirms(server, &volume) => {
                    return Ok(Self {
                        volume,
                        credential,
                        hearsay: Arc::default(),
                        is_unsaved: Arc::default(),
                    });
                }
                Ok(_) => "its description is not signed; `sixfold volume show` hands out one that is".into(),
                Err(fault) => fault.to_string(),
            };
            faults += &format!("\n  {address}: {fault}");
        }
        Err(AccessError::Undescribed(faults))
    }

    /// The same credential, with another description of the volume.
    pub fn with_volume(&self, volume: Volume) -> Self {
        let (hearsay, is_unsaved) = (self.hearsay.clone(), self.is_unsaved.clone());
        Self { volume, credential: self.credential.clone(), hearsay, is_unsaved }
    }

    /// Notes whether a server has its newest description on disk. It says so whenever it shows the description.
    pub fn note_saved(&self, is_saved: bool) {
        self.is_unsaved.store(!is_saved, Ordering::SeqCst);
    }

    pub(crate) fn is_unsaved(&self) -> bool {
        self.is_unsaved.load(Ordering::SeqCst)
    }

    /// What to go by after a peer has shown a description, if that is a later one and is to be [believed](crate::hearsay).
    ///
    /// A server counts on its peers to tell it of revocations. So it does not go on with one whose revocations it cannot
    /// confirm yet, or that peer's greeting would pass for proof that there are none.
    pub(crate) fn hear(&self, peer: Role, volume: Volume) -> Result<Option<Self>, Fault> {
        if !volume.supersedes(&self.volume) {
            return Ok(None);
        }
        let volume = self.credential.strip_false_signature(volume);
        let is_believed = match peer {
            Role::Server(server) if self.volume.signature().is_none() => {
                let is_confirmed = self.hearsay.lock().is_ok_and(|mut it| it.confirms(server, &volume));
                if !is_confirmed && self.own_id().is_some() && !self.volume.keeps_revocations_of(&volume) {
                    return Err(Fault::Unconfirmed);
                }
                is_confirmed
            }
            _ => volume.signature().is_some(),
        };
        Ok(is_believed.then(|| self.with_volume(volume)))
    }

    /// Whether the description shuts this very credential out.
    pub fn is_revoked(&self) -> bool {
        self.credential.is_revoked(&self.volume)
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
    /// Only those that are [`credible`](crate::credible) may be acted on.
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
        Ok(describe(self.call(server)?, &self.credential, Some(self))?.volume)
    }

    /// Those of `servers` that have this description on disk, and so will still go by it after a restart.
    pub fn saved_on(&self, servers: &[ServerId]) -> Vec<ServerId> {
        let has_saved = |server| {
            let shown = self.call(server).and_then(|channel| describe(channel, &self.credential, Some(self)));
            shown.is_ok_and(|shown| shown.is_saved && shown.volume == self.volume).then_some(server)
        };
        thread::scope(|scope| {
            let offers = Vec::from_iter(servers.iter().map(|&server| scope.spawn(move || has_saved(server))));
            offers.into_iter().filter_map(|offer| offer.join().expect("an offer does not panic")).collect()
        })
    }
}

impl Signer for Access {
    fn sign(&self, statement: &[u8]) -> Vec<u8> {
        self.credential.endpoint().sign(statement)
    }

    fn is_signed_by(&self, server: ServerId, statement: &[u8], signature: &[u8]) -> bool {
        let signer = self.credential.endpoint().signer_of(statement, signature);
        signer.is_some_and(|name| self.authorize(&name, Some(server)).is_ok())
    }

    fn description_version(&self) -> u64 {
        self.volume.version()
    }
}

/// An address, and which server is there and what it holds.
type Answer = (String, Result<(ServerId, Volume), Fault>);

/// Asks each address for its description, on a thread of its own. One that is not signed needs witnesses, so the servers
/// of its first set are asked too, if `may_follow`.
fn inquire(addresses: &[String], credential: &Credential, answers: Sender<Answer>, may_follow: bool) {
    for address in addresses {
        let (address, answers, credential) = (address.clone(), answers.clone(), credential.clone());
        thread::spawn(move || {
            let answer = connect(&address, credential.endpoint()).and_then(|channel| {
                let role = principal_named(channel.peer()).map(|principal| principal.role);
                let Some(Role::Server(server)) = role else { return Err(Fault::UnknownProtocol) };
                Ok((server, describe(channel, &credential, None)?.volume))
            });
            if let Ok((_, volume)) = &answer
                && may_follow
                && volume.signature().is_none()
            {
                inquire(&volume.addresses()[..SET_SIZE], &credential, answers.clone(), false);
            }
            drop(answers.send((address, answer)));
        });
    }
}

/// A description as a server has shown it.
struct Shown {
    volume: Volume,
    is_saved: bool,
}

/// Waits for a server's description of the volume. A server sends its own to every caller at once, and again if it
/// adopts the caller's. So after a signed `offer`, an older description is not yet the answer.
fn describe(channel: Channel, credential: &Credential, offer: Option<&Access>) -> Result<Shown, Fault> {
    let (server, mut request) = (channel.peer().to_owned(), Vec::new());
    offer.inspect(|access| access.encode(Outgoing::Membership, &mut request));
    let signed = offer.map(Access::volume).filter(|ours| credential.verifies(ours));
    channel.exchange(offer.map(|_| request), |frame| match Packet::from_server(frame)? {
        Packet::Volume(theirs) if signed.is_some_and(|ours| ours.supersedes(&theirs)) => Ok(None),
        Packet::Volume(theirs) if is_revoked(&server, &theirs) => {
            Err(Fault::Refused("it has been replaced".into()))
        }
        Packet::Volume(theirs) => Ok(Some(Shown {
            volume: credential.strip_false_signature(theirs),
            is_saved: !is_unsaved_volume(frame),
        })),
        Packet::Message(Reply::Rejected(reason)) => Err(Fault::Refused(reason)),
        Packet::Message(_) => Ok(None),
    })
}
