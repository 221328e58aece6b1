//! Why a connection ended, in words for an operator.

use std::io;
use std::net::SocketAddr;

use rustls::{AlertDescription, CertificateError};

/// Why a connection could not be made, or has ended.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Fault {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the volume has no such server")]
    NoSuchServer,
    #[error("the peer does not speak Sixfold's protocol")]
    UnknownProtocol,
    #[error(
        "the peer speaks version {theirs} of the protocol, and this program version {ours}; upgrade the older one"
    )]
    Version { theirs: u32, ours: u32 },
    #[error("its credential and ours were not issued for the same volume")]
    UnknownAuthority,
    #[error("TLS failed: {0}")]
    Tls(rustls::Error),
    /// A caller is told this reason before its connection is closed.
    #[error("{0}")]
    Refused(String),
    #[error("a message claims {length} bytes, and the limit is {limit}")]
    Oversized { length: u32, limit: usize },
    #[error("{0}")]
    Malformed(String),
    #[error("the peer has revocations that nobody has signed; `sixfold volume show` hands out signed ones")]
    Unconfirmed,
    #[error("the peer has left too many bytes unread")]
    Backlog,
    #[error("the peer connected and then said nothing")]
    Silent,
    #[error("the connection has stopped carrying packets, though a new one does")]
    Dead,
}

impl Fault {
    /// Whether the peer has answered, and would answer the same to another try.
    pub fn is_refusal(&self) -> bool {
        !matches!(self, Self::Io(_) | Self::Backlog | Self::Silent | Self::Dead)
    }

    pub(crate) fn closed() -> Self {
        io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection").into()
    }

    /// Logs that this fault has ended the connection of the caller at `address`.
    pub(crate) fn log(&self, address: SocketAddr) {
        match self {
            Self::Io(cause) => tracing::debug!(%address, %cause, "connection ended"),
            cause => tracing::warn!(%address, %cause, "dropped a connection"),
        }
    }
}

impl From<rustls::Error> for Fault {
    fn from(error: rustls::Error) -> Self {
        use CertificateError::{BadSignature, UnknownIssuer};
        match error {
            rustls::Error::InvalidCertificate(UnknownIssuer | BadSignature)
            | rustls::Error::AlertReceived(AlertDescription::UnknownCA) => Self::UnknownAuthority,
            error => Self::Tls(error),
        }
    }
}
