//! What a node needs to take part in a volume: where the servers are, and a credential.
//!
//! A node believes the volume file that its operator gives it. A description from the network is believed for
//! the authority's signature alone, since whoever shows it may hold a credential that was revoked without
//! this node's knowledge.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;

use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::message::Reply;
use sixfold_protocol::relay::Signer;
use sixfold_protocol::{ServerId, VolumeId};
use sixfold_transport::{Channel, Fault, Outgoing, Policy, connect};

use crate::claim::Claim;
use crate::credential::{is_revoked, principal_named};
use crate::policy::{Packet, is_unsaved_volume};
use crate::{Credential, CredentialError, Volume, VolumeError};

/// A volume, and a credential that belongs to it.
#[derive(Clone, Debug)]
pub struct Access {
    volume: Volume,
    credential: Credential,
    /// Present in a process that runs as a server. All its clones share this.
    claim: Option<Arc<Claim>>,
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
    #[error("no server would describe the volume:{0}")]
    Unanswered(String),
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
        Ok(Self { volume, credential, claim: None, is_unsaved: Arc::default() })
    }

    /// Reads a volume file, and the credential for a role that is kept beside it.
    pub fn load(volume_file: &Path, role: Role) -> Result<Self, AccessError> {
        Self::new(Volume::load(volume_file)?, Credential::load(&credential_path(volume_file, role))?)
    }

    /// Learns the volume from whichever of these servers first gives a description that is signed.
    pub fn fetch(addresses: &[String], credential: Credential) -> Result<Self, AccessError> {
        let (sender, answers) = mpsc::channel();
        for address in addresses {
            let (address, sender, credential) = (address.clone(), sender.clone(), credential.clone());
            thread::spawn(move || drop(sender.send((inquire(&address, &credential), address))));
        }
        drop(sender);
        let mut faults = String::new();
        let mut is_answered = false;
        for (answer, address) in answers {
            is_answered |= answer.as_ref().err().is_none_or(Fault::is_refusal);
            let fault = match answer {
                Ok(volume) if volume.is_signed() => {
                    return Ok(Self { volume, credential, claim: None, is_unsaved: Arc::default() });
                }
                Ok(_) => "its description is not signed; `sixfold volume show` hands out one that is".into(),
                Err(fault) => fault.to_string(),
            };
            faults += &format!("\n  {address}: {fault}");
        }
        Err(if is_answered { AccessError::Undescribed(faults) } else { AccessError::Unanswered(faults) })
    }

    /// The same credential, with another description of the volume.
    pub fn with_volume(&self, volume: Volume) -> Self {
        let (claim, is_unsaved) = (self.claim.clone(), self.is_unsaved.clone());
        Self { volume, credential: self.credential.clone(), claim, is_unsaved }
    }

    /// For a process that is to run as a server. It opens no session until another server has called it,
    /// which shows that it is at its address, and is no copy that runs elsewhere.
    pub fn claiming_address(&self) -> Self {
        Self { claim: Some(Arc::default()), ..self.clone() }
    }

    pub(crate) fn claim(&self) -> Option<&Claim> {
        self.claim.as_deref()
    }

    /// Whether a process answers as `server`, at that server's address.
    pub fn answers(&self, server: ServerId) -> bool {
        self.knock(server).is_ok()
    }

    /// Connects to a server, and blocks until it has proved to be that very server.
    pub(crate) fn knock(&self, server: ServerId) -> Result<Channel, Fault> {
        let channel = connect(self.address(server).ok_or(Fault::NoSuchServer)?, self.endpoint())?;
        self.authorize(channel.peer(), Some(server)).map(|()| channel)
    }

    /// Notes whether a server has its newest description on disk. It says so whenever it shows the description.
    pub fn note_saved(&self, is_saved: bool) {
        self.is_unsaved.store(!is_saved, Ordering::SeqCst);
    }

    pub(crate) fn is_unsaved(&self) -> bool {
        self.is_unsaved.load(Ordering::SeqCst)
    }

    /// What to go by after a peer has shown a description, if that is a later one and is signed.
    ///
    /// A server counts on its peers to tell it of revocations. So it does not go on with one that has further
    /// revocations from before there were signatures, or that peer's greeting would pass for proof that there
    /// are none.
    pub(crate) fn hear(&self, peer: Role, volume: Volume) -> Result<Option<Self>, Fault> {
        let is_among_servers = matches!(peer, Role::Server(_)) && self.own_id().is_some();
        let has_further_revocations = is_among_servers && !self.volume.keeps_revocations_of(&volume);
        if !volume.supersedes(&self.volume) && !has_further_revocations {
            return Ok(None);
        }
        match self.credential.verifies(&volume) {
            true if volume.supersedes(&self.volume) => Ok(Some(self.with_volume(volume))),
            false if has_further_revocations => Err(Fault::Unconfirmed),
            _ => Ok(None),
        }
    }

    /// Whether a description has a signature that is not the authority's, as after damage or an edit.
    pub fn is_falsely_signed(&self, volume: &Volume) -> bool {
        volume.is_signed() && !self.credential.verifies(volume)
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
    /// Only those that are [signed](Volume::is_signed) may be acted on.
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
        Ok(describe(self.knock(server)?, &self.credential, Some(self))?.volume)
    }

    /// Those of `servers` that have this description on disk, and so will still go by it after a restart.
    pub fn saved_on(&self, servers: &[ServerId]) -> Vec<ServerId> {
        let has_saved = |server| {
            let shown =
                self.knock(server).and_then(|channel| describe(channel, &self.credential, Some(self)));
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

    fn was_signed_by(&self, server: ServerId, statement: &[u8], signature: &[u8]) -> bool {
        let signer = self.credential.endpoint().signer_of(statement, signature);
        signer.and_then(|name| principal_named(&name)).is_some_and(|it| it.role == Role::Server(server))
    }

    fn description_version(&self) -> u64 {
        self.volume.version()
    }
}

/// Asks whichever server is at an address for its description.
fn inquire(address: &str, credential: &Credential) -> Result<Volume, Fault> {
    let channel = connect(address, credential.endpoint())?;
    match principal_named(channel.peer()) {
        Some(Principal { role: Role::Server(_), .. }) => Ok(describe(channel, credential, None)?.volume),
        _ => Err(Fault::UnknownProtocol),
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
