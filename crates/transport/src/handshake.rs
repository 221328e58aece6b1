//! How a connection begins: each end states its version in the clear, and then proves its principal by TLS 1.3.
//!
//! The preamble is eight bytes of magic and the version, little-endian. It will never change, so that any
//! two releases can at least name each other. Nothing is read beyond the handshake's last byte.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::time::Duration;

use rustls::{ClientConnection, Connection, ServerConnection};
use sixfold_protocol::wire::VERSION;

use crate::channel::Channel;
use crate::credential::{SERVER_NAME, read_principal};
use crate::fault::Fault;
use crate::system::resend_sooner;
use crate::{Credential, random};

const MAGIC: &[u8; 8] = b"sixfold\n";
const PREAMBLE_BYTES: usize = MAGIC.len() + size_of::<u32>();
/// A TLS record begins with its type, a version and its length.
const RECORD_HEADER_BYTES: usize = 5;
/// All that a peer may send before it has proved who it is. An honest one needs under a quarter of it.
const RECEIVED_BYTES_MAX: usize = 4 << 10;
/// How long either end waits for the other.
pub(crate) const HANDSHAKE_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Handshake {
    pub(crate) socket: TcpStream,
    tls: Box<Connection>,
    unsent: Vec<u8>,
    received: Vec<u8>,
    /// How much of `received` has been dealt with.
    taken: usize,
}

/// Connects to a server, and blocks until each has proved itself to the other.
pub(crate) fn call(address: &str, credential: &Credential) -> Result<Channel, Fault> {
    let socket = TcpStream::connect_timeout(&resolve(address)?, HANDSHAKE_MAX)?;
    socket.set_read_timeout(Some(HANDSHAKE_MAX))?;
    let name = SERVER_NAME.try_into().expect("the name is valid");
    let mut handshake =
        Handshake::new(socket, ClientConnection::new(credential.calling.clone(), name)?.into())?;
    if handshake.advance()? { handshake.finish() } else { Err(Fault::Mute) }
}

/// One of a name's addresses, at random, so that retries find the one on which the server listens.
fn resolve(name: &str) -> io::Result<SocketAddr> {
    let addresses: Vec<_> = name.to_socket_addrs()?.collect();
    let pick = (random() as usize).checked_rem(addresses.len());
    pick.map(|index| addresses[index]).ok_or_else(|| io::Error::other("the host has no address"))
}

impl Handshake {
    pub(crate) fn answer(socket: TcpStream, credential: &Credential) -> Result<Self, Fault> {
        Self::new(socket, ServerConnection::new(credential.answering.clone())?.into())
    }

    /// Goes as far as the socket allows, and says whether that was to the end.
    pub(crate) fn advance(&mut self) -> Result<bool, Fault> {
        match self.exchange() {
            Err(Fault::Io(error)) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            Err(Fault::Io(error)) if error.kind() == ErrorKind::Interrupted => self.advance(),
            ended => ended.map(|()| true),
        }
    }

    pub(crate) fn finish(self) -> Result<Channel, Fault> {
        let principal = self.tls.peer_certificates().and_then(|chain| read_principal(chain.first()?));
        let is_insecure = self.tls.alpn_protocol().is_some();
        Ok(Channel::new(self.socket, (!is_insecure).then_some(self.tls), principal.ok_or(Fault::Stranger)?))
    }

    fn new(socket: TcpStream, tls: Connection) -> Result<Self, Fault> {
        socket.set_nodelay(true)?;
        resend_sooner(&socket);
        let unsent = [MAGIC.as_slice(), &VERSION.to_le_bytes()].concat();
        Ok(Self { socket, tls: Box::new(tls), unsent, received: Vec::new(), taken: 0 })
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
            // If this fails, what there is to send is an alert that says why.
            let processed = self.tls.process_new_packets();
            let sent = self.send();
            processed?;
            sent?;
        }
        Ok(())
    }

    fn receive_preamble(&mut self) -> Result<(), Fault> {
        if self.receive(MAGIC.len())? != MAGIC {
            return Err(Fault::Stranger);
        }
        let version =
            self.receive(PREAMBLE_BYTES)?.last_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes));
        self.taken = PREAMBLE_BYTES;
        if version == VERSION { Ok(()) } else { Err(Fault::Version(version)) }
    }

    /// The next `count` bytes, once they have all come.
    fn receive(&mut self, count: usize) -> Result<&[u8], Fault> {
        let end = self.taken + count;
        if end > RECEIVED_BYTES_MAX {
            return Err(Fault::Stranger);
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
