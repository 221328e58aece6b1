//! Credentials, and the authority that issues them.
//!
//! Each volume has an authority of its own, and nodes trust no other. A credential is one PEM file: a
//! certificate, the authority's certificate, and a private key. The certificate carries its holder's
//! [`Principal`] as a host name, `CREDENTIAL.ROLE.VOLUME.sixfold`, and nothing about where the holder runs.

use std::fs;
use std::path::{Path, PathBuf};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::{CredentialId, VolumeId, wire};
use sixfold_transport::{Endpoint, SERVER_NAME, random};

type Cause = Box<dyn std::error::Error + Send + Sync>;

/// Why a credential, or the authority's key, cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the credential {}: {cause}", path.display())]
pub struct CredentialError {
    path: PathBuf,
    cause: Cause,
}

/// A node's proof of who it is, and the authority whose other credentials it accepts.
#[derive(Clone, Debug)]
pub struct Credential {
    principal: Principal,
    endpoint: Endpoint,
}

impl Credential {
    /// Reads a credential file.
    pub fn load(path: &Path) -> Result<Self, CredentialError> {
        load(path, Self::parse)
    }

    fn parse(text: &str) -> Result<Self, Cause> {
        let endpoint = Endpoint::from_pem(text, wire::VERSION)?;
        let principal = principal_named(endpoint.name()).ok_or("its certificate is not one of Sixfold's")?;
        Ok(Self { principal, endpoint })
    }

    /// Who the holder is.
    pub fn principal(&self) -> Principal {
        self.principal
    }

    pub(crate) fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    pub(crate) fn allow_cleartext(&mut self) {
        self.endpoint.allow_cleartext();
    }
}

/// The key that a volume's credentials are signed with. No server or client needs it.
pub struct Authority {
    volume: VolumeId,
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl Authority {
    /// The authority of a new volume.
    pub fn generate(volume: VolumeId) -> Self {
        Self::new(volume, new_key())
    }

    /// Reads a file that holds the text of [`key`](Self::key).
    pub fn load(volume: VolumeId, path: &Path) -> Result<Self, CredentialError> {
        load(path, |text| Ok(Self::new(volume, KeyPair::from_pem(text)?)))
    }

    /// The authority's private key, as PEM.
    pub fn key(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// Issues a credential, and returns the text of its file.
    pub fn issue(&self, role: Role) -> String {
        let mut names = vec![format!("{}.{role}.{}.sixfold", CredentialId(random()), self.volume)];
        names.extend(matches!(role, Role::Server(_)).then(|| SERVER_NAME.into()));
        let (key, mut params) = (new_key(), CertificateParams::new(names).expect("the names are ASCII"));
        params.distinguished_name.push(DnType::CommonName, role.to_string());
        let certificate = params.signed_by(&key, &self.issuer).expect("a valid key can sign");
        [certificate.pem(), self.issuer.pem(), key.serialize_pem()].concat()
    }

    /// Issues a credential for this process alone.
    pub fn issue_in_memory(&self, role: Role) -> Credential {
        Credential::parse(&self.issue(role)).expect("what was just issued is valid")
    }

    fn new(volume: VolumeId, key: KeyPair) -> Self {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, format!("Sixfold volume {volume}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        Self { volume, issuer: CertifiedIssuer::self_signed(params, key).expect("a valid key can sign") }
    }
}

/// Reads the host name that [`Authority::issue`] puts in a certificate.
pub(crate) fn principal_named(name: &str) -> Option<Principal> {
    let labels: Vec<_> = name.split('.').collect();
    let [credential, role, volume, "sixfold"] = labels[..] else { return None };
    Some(Principal {
        volume: volume.parse().ok()?,
        credential: credential.parse().ok()?,
        role: role.parse().ok()?,
    })
}

fn new_key() -> KeyPair {
    KeyPair::generate_for(&rcgen::PKCS_ED25519).expect("Linux always has random numbers")
}

fn load<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T, Cause>) -> Result<T, CredentialError> {
    let parsed = fs::read_to_string(path).map_err(Cause::from).and_then(|text| parse(&text));
    parsed.map_err(|cause| CredentialError { path: path.to_owned(), cause })
}
