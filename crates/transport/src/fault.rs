//! Why a connection ended, in words for an operator.

use std::io;
use std::net::SocketAddr;

use rustls::{AlertDescription, CertificateError};
use sixfold_protocol::wire::{Malformed, VERSION};

/// The most lines about callers between two tidyings.
const COMPLAINTS_MAX: u64 = 10;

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
    #[error("a message claims {length} bytes, and the limit is {limit}")]
    Oversized { length: usize, limit: usize },
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("the peer has left too many bytes unread")]
    Backlog,
    #[error("the peer connected and then said nothing")]
    Mute,
    #[error("the connection has stopped carrying packets, though a new one does")]
    Dead,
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

/// Logs why callers were dropped, without letting them fill the log.
#[derive(Default)]
pub(crate) struct Complaints(u64);

impl Complaints {
    pub(crate) fn note(&mut self, address: SocketAddr, cause: &Fault) {
        if matches!(cause, Fault::Io(_)) {
            tracing::debug!(%address, %cause, "connection ended");
        } else if self.allow() {
            tracing::warn!(%address, %cause, "dropped a connection");
        }
    }

    pub(crate) fn allow(&mut self) -> bool {
        self.0 += 1;
        self.0 <= COMPLAINTS_MAX
    }

    pub(crate) fn tidy(&mut self) {
        if let count @ 1.. = std::mem::take(&mut self.0).saturating_sub(COMPLAINTS_MAX) {
            tracing::warn!(count, "dropped more connections");
        }
    }
}
