//! Why a connection ended, in words for an operator.

use std::io;

use rustls::{AlertDescription, CertificateError};
use sixfold_proto::wire::{MESSAGE_BYTES_MAX, Malformed, VERSION};

#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the peer does not speak Sixfold's protocol")]
    Stranger,
    #[error("the peer speaks version {0} of the protocol, and this program version {VERSION}")]
    Version(u32),
    #[error("its credential and ours were not issued for the same volume")]
    Foreign,
    #[error("TLS failed: {0}")]
    Tls(rustls::Error),
    #[error("{0}")]
    Refused(String),
    #[error("a message claims {0} bytes, and the limit is {MESSAGE_BYTES_MAX}")]
    Oversized(usize),
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("the peer has left too many bytes unread")]
    Backlog,
    #[error("the peer connected and then said nothing")]
    Mute,
}

impl Fault {
    pub(crate) fn closed() -> Self {
        io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection").into()
    }
}

impl From<rustls::Error> for Fault {
    fn from(error: rustls::Error) -> Self {
        use CertificateError::{BadSignature, UnknownIssuer};
        match error {
            rustls::Error::InvalidCertificate(UnknownIssuer | BadSignature)
            | rustls::Error::AlertReceived(AlertDescription::UnknownCA) => Self::Foreign,
            error => Self::Tls(error),
        }
    }
}
