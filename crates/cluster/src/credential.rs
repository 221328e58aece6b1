//! Credentials, and the authority that issues them.
//!
//! Each volume has an authority of its own, and nodes trust no other. A credential is one PEM file: a
//! certificate, the authority's certificate, and a private key. The certificate carries its holder's
//! [`Principal`] as a host name, `CREDENTIAL.ROLE.VOLUME.sixfold`, and nothing about where the holder runs.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::{CredentialId, VolumeId};

use crate::random;

/// The name that every server is called by. Which one it is, its principal says.
pub(crate) const SERVER_NAME: &str = "server.sixfold";

type Cause = Box<dyn std::error::Error + Send + Sync>;

/// Why a credential, or the authority's key, is of no use.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the credential {}: {cause}", path.display())]
pub struct CredentialError {
    path: PathBuf,
    cause: Cause,
}

/// What a node proves itself with, and whom it believes.
#[derive(Clone, Debug)]
pub struct Credential {
    principal: Principal,
    pub(crate) calling: Arc<ClientConfig>,
    pub(crate) answering: Arc<ServerConfig>,
}

impl Credential {
    /// Reads a credential file.
    pub fn load(path: &Path) -> Result<Self, CredentialError> {
        load(path, Self::parse)
    }

    fn parse(text: &str) -> Result<Self, Cause> {
        let chain: Vec<_> = CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
        let (Ok([own, authority]), Ok(key)) =
            (<[_; 2]>::try_from(chain), PrivateKeyDer::from_pem_slice(text.as_bytes()))
        else {
            return Err("it should hold two certificates and a private key".into());
        };
        let principal = read_principal(&own).ok_or("its certificate is not one of Sixfold's")?;
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let (roots, provider) = (Arc::new(roots), Arc::new(provider()));

        let calling = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![own.clone()], key.clone_key())?;
        let mut answering = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
            .with_single_cert(vec![own], key)?;
        answering.send_tls13_tickets = 0;
        Ok(Self { principal, calling: Arc::new(calling), answering: Arc::new(answering) })
    }

    /// What it says about its holder.
    pub fn principal(&self) -> Principal {
        self.principal
    }

    /// Makes connections go on in the clear after their handshake. Both ends must have chosen that.
    pub(crate) fn into_insecure(mut self) -> Self {
        Arc::make_mut(&mut self.calling).alpn_protocols = vec![b"insecure".into()];
        Arc::make_mut(&mut self.answering).alpn_protocols = vec![b"insecure".into()];
        self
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

    /// Reads a file that holds what [`key`](Self::key) gave.
    pub fn load(volume: VolumeId, path: &Path) -> Result<Self, CredentialError> {
        load(path, |text| Ok(Self::new(volume, KeyPair::from_pem(text)?)))
    }

    /// Its secret, as PEM.
    pub fn key(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// The text of a new credential.
    pub fn issue(&self, role: Role) -> String {
        let mut names = vec![format!("{}.{role}.{}.sixfold", CredentialId(random()), self.volume)];
        names.extend(matches!(role, Role::Server(_)).then(|| SERVER_NAME.into()));
        let (key, mut params) = (new_key(), CertificateParams::new(names).expect("the names are ASCII"));
        params.distinguished_name.push(DnType::CommonName, role.to_string());
        let certificate = params.signed_by(&key, &self.issuer).expect("a valid key can sign");
        [certificate.pem(), self.issuer.pem(), key.serialize_pem()].concat()
    }

    /// A new credential that is never written down.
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

/// The principal on a certificate. It is worth something only once the handshake has checked the certificate.
pub(crate) fn read_principal(certificate: &CertificateDer) -> Option<Principal> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let labels: Vec<_> = certificate.valid_dns_names().next()?.split('.').collect();
    let [credential, role, volume, "sixfold"] = labels[..] else { return None };
    Some(Principal {
        volume: volume.parse().ok()?,
        credential: credential.parse().ok()?,
        role: role.parse().ok()?,
    })
}

/// Both ends are this program, so there is one choice of each kind: the one that costs least.
fn provider() -> CryptoProvider {
    CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    }
}

fn new_key() -> KeyPair {
    KeyPair::generate_for(&rcgen::PKCS_ED25519).expect("Linux always has random numbers")
}

fn load<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T, Cause>) -> Result<T, CredentialError> {
    let parsed = fs::read_to_string(path).map_err(Cause::from).and_then(|text| parse(&text));
    parsed.map_err(|cause| CredentialError { path: path.to_owned(), cause })
}
