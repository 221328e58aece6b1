//! Credentials, and the authority that issues them.
//!
//! Each volume has an authority of its own, and nodes trust no other. A credential is one PEM file: a
//! certificate, the authority's certificate, and a private key. The certificate carries its holder's
//! [`Principal`] as a host name, `CREDENTIAL.ROLE.VOLUME.sixfold`, and nothing about where the holder runs.
//!
//! A server that is replaced or added is **appointed**: a description of the volume names its one credential, whose
//! host name has that description's version too, as in `CREDENTIAL.ROLE.VOLUME.v7.sixfold`.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{fs, iter};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, SigningKey};
use sixfold_protocol::access::{CredentialPrefix, Principal, Role};
use sixfold_protocol::{CredentialId, ServerId, VolumeId, wire};
use sixfold_transport::{Endpoint, SERVER_NAME, random};

use crate::Volume;

/// The most good credentials that a volume can have: half of all prefixes.
pub const CREDENTIALS_MAX: usize = 1 << 15;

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

    /// Whether a description shuts the holder out.
    pub fn is_revoked(&self, volume: &Volume) -> bool {
        is_revoked(self.endpoint.name(), volume)
    }

    /// Whether a description bears the signature of this credential's authority.
    pub(crate) fn verifies(&self, volume: &Volume) -> bool {
        volume.is_signed_so_that(|statement, signature| {
            from_hexadecimal(signature)
                .is_some_and(|it| self.endpoint.is_signed_by_authority(statement.as_bytes(), &it))
        })
    }

    /// Takes a description's signature off, unless it is the authority's.
    pub(crate) fn strip_false_signature(&self, volume: Volume) -> Volume {
        if self.verifies(&volume) { volume } else { volume.signed_by(|_| None) }
    }

    pub(crate) fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    pub(crate) fn allow_cleartext(&mut self) {
        self.endpoint.allow_cleartext();
    }
}

/// The key that a volume's credentials and descriptions are signed with. No server or client needs it.
pub struct Authority {
    volume: VolumeId,
    issuer: CertifiedIssuer<'static, KeyPair>,
    /// Those of the credentials that it has issued, or has been told of.
    taken: Mutex<HashSet<CredentialPrefix>>,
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
        self.issue_as(self.new_id(), role)
    }

    /// The same, with an id from [`new_id`](Self::new_id).
    pub fn issue_as(&self, credential: CredentialId, role: Role) -> String {
        self.certify(role, format!("{credential}.{role}.{}.sixfold", self.volume))
    }

    /// Notes credentials that are in use, so that no new one shares its prefix with them. Gives how many it then knows.
    pub fn note_in_use(&self, credentials: impl IntoIterator<Item = CredentialId>) -> usize {
        let mut taken = self.taken.lock().expect("nothing panics under this lock");
        taken.extend(credentials.into_iter().map(CredentialId::prefix));
        taken.len()
    }

    /// An id with a prefix of its own, unless the credentials in use are far more than [`CREDENTIALS_MAX`].
    pub fn new_id(&self) -> CredentialId {
        let mut taken = self.taken.lock().expect("nothing panics under this lock");
        let mut ids = iter::repeat_with(|| CredentialId(random())).take(CREDENTIALS_MAX);
        ids.find(|id| taken.insert(id.prefix())).unwrap_or(CredentialId(random()))
    }

    /// Issues a credential that takes the place of all of a server's others, and notes that in `next`, which is a version
    /// that nobody has yet. Returns the text of the credential's file.
    pub fn appoint(&self, server: ServerId, next: &mut Volume) -> String {
        self.note_in_use(next.good_credentials());
        let (role, credential) = (Role::Server(server), self.new_id());
        next.appoint(server, credential);
        self.certify(role, format!("{credential}.{role}.{}.v{}.sixfold", self.volume, next.version()))
    }

    /// Signs a description, so that nodes will believe it. The same description always gets the same signature.
    pub fn sign(&self, volume: Volume) -> Volume {
        volume.signed_by(|statement| {
            let signature = self.issuer.key().sign(statement.as_bytes()).expect("a valid key can sign");
            Some(signature.iter().map(|byte| format!("{byte:02x}")).collect())
        })
    }

    fn certify(&self, role: Role, name: String) -> String {
        let mut names = vec![name];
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
        Self {
            volume,
            taken: Mutex::default(),
            issuer: CertifiedIssuer::self_signed(params, key).expect("a valid key can sign"),
        }
    }
}

/// Reads the host name that the [`Authority`] puts in a certificate.
pub(crate) fn principal_named(name: &str) -> Option<Principal> {
    parse_name(name).map(|(principal, _)| principal)
}

/// Also gives the version that appointed the holder, or zero.
fn parse_name(name: &str) -> Option<(Principal, u64)> {
    let labels: Vec<_> = name.split('.').collect();
    let [credential, role, volume, ref rest @ .., "sixfold"] = labels[..] else { return None };
    let appointed_in = match rest {
        [] => 0,
        [version] => version.strip_prefix('v')?.parse().ok()?,
        _ => return None,
    };
    let (volume, credential) = (volume.parse().ok()?, credential.parse().ok()?);
    Some((Principal { volume, credential, role: role.parse().ok()? }, appointed_in))
}

/// Whether a description shuts out the holder of the certificate with this host name.
///
/// A server's credential that is younger than the description is let in. Otherwise a node that had missed a replacement
/// would refuse the very server that could tell it so.
pub(crate) fn is_revoked(name: &str, volume: &Volume) -> bool {
    let Some((Principal { role, credential, .. }, appointed_in)) = parse_name(name) else { return true };
    let appointed = if let Role::Server(server) = role { volume.server_credential(server) } else { None };
    let is_displaced = appointed.is_some_and(|other| other != credential) && appointed_in <= volume.version();
    is_displaced || volume.has_revoked(credential)
}

fn from_hexadecimal(text: &str) -> Option<Vec<u8>> {
    (0..text.len()).step_by(2).map(|at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok()).collect()
}

fn new_key() -> KeyPair {
    KeyPair::generate_for(&rcgen::PKCS_ED25519).expect("Linux always has random numbers")
}

fn load<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T, Cause>) -> Result<T, CredentialError> {
    let parsed = fs::read_to_string(path).map_err(Cause::from).and_then(|text| parse(&text));
    parsed.map_err(|cause| CredentialError { path: path.to_owned(), cause })
}
