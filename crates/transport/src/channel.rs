//! A socket whose peer has proved who it is. It encrypts what is written, and decrypts what is read.

use std::io::{self, BufRead, Read, Write};
use std::net::TcpStream;

use rustls::Connection;
use sixfold_protocol::access::Principal;

use crate::fault::Fault;

/// The most bytes in one read or write. All the copies of that much stay in the processor's cache.
pub(crate) const TURN_BYTES: usize = 128 << 10;

pub(crate) struct Channel {
    pub(crate) socket: TcpStream,
    /// Absent on an insecure volume.
    tls: Option<Box<Connection>>,
    pub(crate) peer: Principal,
}

impl Channel {
    pub(crate) fn new(socket: TcpStream, mut tls: Option<Box<Connection>>, peer: Principal) -> Self {
        tls.iter_mut().for_each(|tls| tls.set_buffer_limit(Some(TURN_BYTES)));
        Self { socket, tls, peer }
    }

    /// Reads once, and says whether the socket may have more. A short read shows that it has not, which
    /// saves the call that would only fail.
    ///
    /// rustls would read 4 KiB at a time, so it is fed from `scratch`, which all of a node's channels share.
    pub(crate) fn read(&mut self, scratch: &mut [u8], mut deliver: impl FnMut(&[u8])) -> Result<bool, Fault> {
        let count = self.socket.read(scratch)?;
        let mut arrived = &scratch[..count];
        match &mut self.tls {
            _ if count == 0 => return Err(Fault::closed()),
            None => deliver(arrived),
            Some(tls) => {
                while !arrived.is_empty() {
                    if tls.read_tls(&mut arrived)? == 0 {
                        return Err(Fault::closed());
                    }
                    tls.process_new_packets()?;
                    let mut reader = tls.reader();
                    while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                        let length = plain.len();
                        deliver(plain);
                        reader.consume(length);
                    }
                }
            }
        }
        Ok(count == scratch.len())
    }

    /// Whether the socket has taken all that was written.
    pub(crate) fn is_flushed(&self) -> bool {
        self.tls.as_ref().is_none_or(|tls| !tls.wants_write())
    }
}

impl Write for Channel {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        match &mut self.tls {
            Some(tls) => tls.writer().write(bytes),
            None => self.socket.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            tls.write_tls(&mut self.socket)?;
        }
        Ok(())
    }
}
