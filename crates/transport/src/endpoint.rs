//! One node's TLS settings: its own certificate and key, and the one authority that it trusts.

use std::error::Error;
use std::sync::Arc;

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection};

/// The host name that every server's certificate must carry, after the name that says which server it is.
pub const SERVER_NAME: &str = "server.sixfold";

/// How a node proves who it is, whom it believes, and which version of the protocol it speaks.
#[derive(Clone, Debug)]
pub struct Endpoint {
    name: String,
    version: u32,
    authority: CertificateDer<'static>,
    calling: Arc<ClientConfig>,
    answering: Arc<ServerConfig>,
}

impl Endpoint {
    /// Reads PEM text that holds the node's certificate, the authority's certificate, and the node's private key.
    pub fn from_pem(text: &str, version: u32) -> Result<Self, Box<dyn Error + Send + Sync>> {
        let chain: Vec<_> = CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
        let (Ok([own, authority]), Ok(key)) =
            (<[_; 2]>::try_from(chain), PrivateKeyDer::from_pem_slice(text.as_bytes()))
        else {
            return Err("it should hold two certificates and a private key".into());
        };
        let name = first_name(&own).ok_or("its certificate has no host name")?;
        let mut roots = RootCertStore::empty();
        roots.add(authority.clone())?;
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
        Ok(Self { name, version, authority, calling: Arc::new(calling), answering: Arc::new(answering) })
    }

    /// The name by which peers will know this node.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Whether `signature` is one of `message` by the authority's key.
    pub fn is_signed_by_authority(&self, message: &[u8], signature: &[u8]) -> bool {
        let Ok(authority) = webpki::EndEntityCert::try_from(&self.authority) else { return false };
        let algorithms = self.calling.crypto_provider().signature_verification_algorithms.all;
        algorithms.iter().any(|algorithm| authority.verify_signature(*algorithm, message, signature).is_ok())
    }

    /// Offers to go on unencrypted after each handshake. A connection does so only if both ends offer it.
    pub fn allow_cleartext(&mut self) {
        Arc::make_mut(&mut self.calling).alpn_protocols = vec![b"insecure".into()];
        Arc::make_mut(&mut self.answering).alpn_protocols = vec![b"insecure".into()];
    }

    pub(crate) fn version(&self) -> u32 {
        self.version
    }

    pub(crate) fn start_calling(&self) -> Result<Connection, rustls::Error> {
        let name = SERVER_NAME.try_into().expect("the name is valid");
        ClientConnection::new(self.calling.clone(), name).map(Connection::from)
    }

    pub(crate) fn start_answering(&self) -> Result<Connection, rustls::Error> {
        ServerConnection::new(self.answering.clone()).map(Connection::from)
    }
}

/// The first host name in a certificate. The name proves nothing until a handshake has verified the certificate.
pub(crate) fn first_name(certificate: &CertificateDer) -> Option<String> {
    webpki::EndEntityCert::try_from(certificate).ok()?.valid_dns_names().next().map(String::from)
}

/// Both ends run this program, so they need only one cipher and one key exchange: the cheapest of each.
fn provider() -> CryptoProvider {
    CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    }
}
