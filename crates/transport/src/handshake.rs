//! How a connection begins: each end states its version in the clear, and then proves who it is by TLS 1.3.
//!
//! The preamble is eight bytes of magic and then the version, little-endian. Its layout will never change, so that any
//! two releases can at least name each other's version. Nothing is read beyond the handshake's last byte, because on an
//! unencrypted connection the next byte belongs to a frame and must not go to rustls.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;

use rustls::Connection;

use crate::addresses::resolve;
use crate::endpoint::first_name;
use crate::system::retransmit_sooner;
use crate::timing::HANDSHAKE_MAX;
use crate::{Channel, Endpoint, Fault};

const MAGIC: &[u8; 8] = b"sixfold\n";
const PREAMBLE_BYTES: usize = MAGIC.len() + size_of::<u32>();
/// A TLS record begins with its type, a version and its length.
const RECORD_HEADER_BYTES: usize = 5;
/// All that a peer may send before it has proved who it is. An honest peer needs under a quarter of this.
const RECEIVED_BYTES_MAX: usize = 4 << 10;

pub(crate) struct Handshake {
    socket: TcpStream,
    tls: Box<Connection>,
    version: u32,
    unsent: Vec<u8>,
    received: Vec<u8>,
    /// How many bytes of `received` have been processed.
    taken: usize,
}

/// Connects to any server of the cluster at `address`, and blocks until the handshake is over.
pub fn connect(address: &str, endpoint: &Endpoint) -> Result<Channel, Fault> {
    let socket = TcpStream::connect_timeout(&resolve(address)?, HANDSHAKE_MAX)?;
    socket.set_read_timeout(Some(HANDSHAKE_MAX))?;
    let mut handshake = Handshake::new(socket, endpoint.start_calling()?, endpoint.version())?;
    if handshake.advance()? { handshake.finish() } else { Err(Fault::Silent) }
}

impl Handshake {
    pub(crate) fn answer(socket: TcpStream, endpoint: &Endpoint) -> Result<Self, Fault> {
        Self::new(socket, endpoint.start_answering()?, endpoint.version())
    }

    pub(crate) fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Goes as far as the socket allows, and returns whether the handshake is over.
    pub(crate) fn advance(&mut self) -> Result<bool, Fault> {
        match self.exchange() {
            Err(Fault::Io(error)) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            Err(Fault::Io(error)) if error.kind() == ErrorKind::Interrupted => self.advance(),
            ended => ended.map(|()| true),
        }
    }

    pub(crate) fn finish(self) -> Result<Channel, Fault> {
        let peer = self.tls.peer_certificates().and_then(|chain| first_name(chain.first()?));
        let is_encrypted = self.tls.alpn_protocol().is_none();
        Ok(Channel::new(self.socket, is_encrypted.then_some(self.tls), peer.ok_or(Fault::UnknownProtocol)?))
    }

    fn new(socket: TcpStream, tls: Connection, version: u32) -> Result<Self, Fault> {
        socket.set_nodelay(true)?;
        retransmit_sooner(&socket);
        let unsent = [MAGIC.as_slice(), &version.to_le_bytes()].concat();
        Ok(Self { socket, tls: Box::new(tls), version, unsent, received: Vec::new(), taken: 0 })
    }

    fn exchange(&mut self) -> Result<(), Fault> {
        self.send()?;
        if self.taken == 0 {
            self.receive_preamble()?;
        }
        while self.tls.is_handshaking() {
            let header = self.receive(RECORD_HEADER_BYTES)?;
            let length = RECORD_HEADER_BYTES + usize::from(u16::from_be_bytes([header[3], header[4]]));
            self.receive(length)?;
            let mut record = &self.received[self.taken..];
            while !record.is_empty() && self.tls.read_tls(&mut record)? > 0 {}
            self.taken += length;
            // Even if the record is refused there is something to send: the alert that tells the peer why.
            let processed = self.tls.process_new_packets();
            let sent = self.send();
            processed?;
            sent?;
        }
        Ok(())
    }

    fn receive_preamble(&mut self) -> Result<(), Fault> {
        if self.receive(MAGIC.len())? != MAGIC {
            return Err(Fault::UnknownProtocol);
        }
        let theirs = self.receive(PREAMBLE_BYTES)?.last_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes));
        self.taken = PREAMBLE_BYTES;
        if theirs == self.version { Ok(()) } else { Err(Fault::Version { theirs, ours: self.version }) }
    }

    /// The next `count` bytes, once they have all arrived.
    fn receive(&mut self, count: usize) -> Result<&[u8], Fault> {
        let end = self.taken + count;
        if end > RECEIVED_BYTES_MAX {
            return Err(Fault::UnknownProtocol);
        }
        let missing = end.saturating_sub(self.received.len());
        (&self.socket).take(missing as u64).read_to_end(&mut self.received)?;
        self.received.get(self.taken..end).ok_or_else(Fault::closed)
    }

    fn send(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            self.tls.write_tls(&mut self.unsent)?;
        }
        while !self.unsent.is_empty() {
            let count = self.socket.write(&self.unsent)?;
            self.unsent.drain(..count);
        }
        Ok(())
    }
}
