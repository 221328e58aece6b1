//! One node's TLS settings: its own certificate and key, and the one authority that it trusts.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::Signer;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection};

/// The host name that every server's certificate must carry, after the name that says which server it is.
pub const SERVER_NAME: &str = "server.sixfold";

/// Credentials are revoked and never expire, so their dates are checked against the start of 2000. A machine's own clock
/// may say 1970, which is before every certificate begins.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(946_684_800)))
    }
}

/// How a node proves who it is, whom it believes, and which version of the protocol it speaks.
#[derive(Clone, Debug)]
pub struct Endpoint {
    name: String,
    version: u32,
    authority: CertificateDer<'static>,
    certificate: CertificateDer<'static>,
    signer: Arc<dyn Signer>,
    verifier: Arc<dyn ClientCertVerifier>,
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
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let schemes = provider.signature_verification_algorithms.supported_schemes();
        let signer = provider.key_provider.load_private_key(key.clone_key())?.choose_scheme(&schemes);
        let signer = signer.ok_or("its key cannot sign")?.into();

        let calling = ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedTime))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![own.clone()], key.clone_key())?;
        let mut answering = ServerConfig::builder_with_details(provider, Arc::new(FixedTime))
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(vec![own.clone()], key)?;
        answering.send_tls13_tickets = 0;
        let (calling, answering) = (Arc::new(calling), Arc::new(answering));
        Ok(Self { name, version, authority, certificate: own, signer, verifier, calling, answering })
    }

    /// The name by which peers will know this node.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Whether `signature` is one of `message` by the authority's key.
    pub fn is_signed_by_authority(&self, message: &[u8], signature: &[u8]) -> bool {
        self.is_signed_by(&self.authority, message, signature)
    }

    /// Signs `message` for a node that has no connection with this one. The result has this node's certificate in it.
    pub fn sign(&self, message: &[u8]) -> Vec<u8> {
        let signature = self.signer.sign(message).expect("a valid key can sign");
        [&(self.certificate.len() as u32).to_be_bytes()[..], &self.certificate, &signature].concat()
    }

    /// The name of the node that has [signed](Self::sign) `message`, if its certificate is from the authority.
    pub fn signer_of(&self, message: &[u8], signed: &[u8]) -> Option<String> {
        let (length, rest) = signed.split_first_chunk()?;
        let (certificate, signature) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)?;
        let certificate = CertificateDer::from(certificate);
        self.verifier.verify_client_cert(&certificate, &[], FixedTime.current_time()?).ok()?;
        first_name(&certificate).filter(|_| self.is_signed_by(&certificate, message, signature))
    }

    fn is_signed_by(&self, certificate: &CertificateDer, message: &[u8], signature: &[u8]) -> bool {
        let Ok(holder) = webpki::EndEntityCert::try_from(certificate) else { return false };
        let algorithms = self.calling.crypto_provider().signature_verification_algorithms.all;
        algorithms.iter().any(|algorithm| holder.verify_signature(*algorithm, message, signature).is_ok())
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

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair, date_time_ymd};

    use super::*;

    /// To this certificate, today's clock is as wrong as one that says 1970 is to a real one.
    #[test]
    fn the_wall_clock_shuts_no_machine_out() {
        let mut params = CertificateParams::new([SERVER_NAME.into()]).unwrap();
        params.not_after = date_time_ymd(2001, 1, 1);
        let mut authority = CertificateParams::default();
        authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let issuer = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
        let key = KeyPair::generate().unwrap();
        let text =
            [params.signed_by(&key, &issuer).unwrap().pem(), issuer.pem(), key.serialize_pem()].concat();
        let endpoint = Endpoint::from_pem(&text, 1).unwrap();
        assert_eq!(endpoint.signer_of(b"news", &endpoint.sign(b"news")).as_deref(), Some(SERVER_NAME));

        let (mut from, mut to) = (endpoint.start_calling().unwrap(), endpoint.start_answering().unwrap());
        while from.wants_write() {
            let mut flight = Vec::new();
            from.write_tls(&mut flight).unwrap();
            to.read_tls(&mut &flight[..]).unwrap();
            to.process_new_packets().unwrap();
            std::mem::swap(&mut from, &mut to);
        }
        assert!(!from.is_handshaking() && !to.is_handshaking());
    }
}
