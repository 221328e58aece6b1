//! The least that the farm's load can cost on these machines, with only sockets and `fdatasync`. There is no file
//! system, no encryption, no coding, no lock and no handling of failures. Each call is one request to one server.

mod server;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;

pub(crate) use self::server::{SET_SIZE, Server};
use super::{Done, Program};
use crate::harness::parts::dial;
use crate::kind::Kind;

/// The share of looks at unchanging things that a client's cache cannot answer.
const MISS_SHARE: f64 = 0.5;
/// A small write, a change of a name, or a file's attributes.
const SMALL_BYTES: u32 = 256;
/// A small file or a listing.
const FILE_BYTES: u32 = 8192;
const HEADER_BYTES: usize = 16;

// What a message asks for.
const LOOK: u32 = 0;
const WRITE: u32 = 1;
const RENAME: u32 = 2;
const APPEND: u32 = 3;
const ANSWER: u32 = 4;

#[derive(Clone, Copy)]
struct Header {
    verb: u32,
    /// An answer repeats its request's.
    ticket: u32,
    body_bytes: u32,
    answer_bytes: u32,
}

/// One machine's connections. A call has one to itself, so its answer wakes the calling thread and no other.
pub(crate) struct Pool {
    servers: OnceLock<Vec<Idle>>,
    patience: Duration,
}

/// The connections to one server that no call is using.
struct Idle {
    address: String,
    streams: Mutex<Vec<TcpStream>>,
}

/// Stands in for any of the farm's programs.
pub(crate) struct Caller {
    pub(crate) pool: Arc<Pool>,
    /// Callers with the same number share their hot files.
    pub(crate) group: u32,
}

impl Header {
    fn encode(self, out: &mut Vec<u8>) {
        let words = [self.verb, self.ticket, self.body_bytes, self.answer_bytes].map(u32::to_le_bytes);
        out.extend(words.as_flattened());
        out.resize(out.len() + self.body_bytes as usize, 0);
    }

    /// The message at the start of `bytes` and its length, if all of it is there.
    fn decode(bytes: &[u8]) -> Option<(Self, usize)> {
        let [verb, ticket, body_bytes, answer_bytes] =
            bytes.as_chunks().0.first_chunk()?.map(u32::from_le_bytes);
        let length = HEADER_BYTES + body_bytes as usize;
        (bytes.len() >= length).then_some((Self { verb, ticket, body_bytes, answer_bytes }, length))
    }
}

impl Pool {
    pub(crate) fn new(patience: Duration) -> Self {
        Self { servers: OnceLock::new(), patience }
    }

    /// Opens `count` connections to each server. A call that finds none idle opens another.
    pub(crate) fn connect(&self, addresses: &[String], count: usize) -> Result<()> {
        let idle = |address: &String| {
            let streams = (0..count).map(|_| dial(address, self.patience)).collect::<Result<_>>()?;
            Ok(Idle { address: address.clone(), streams: Mutex::new(streams) })
        };
        let servers = addresses.iter().map(idle).collect::<Result<_>>()?;
        ensure!(self.servers.set(servers).is_ok(), "the pool is connected already");
        Ok(())
    }

    /// `key` chooses the server.
    fn ask(&self, key: u32, request: Header) -> Result<()> {
        let servers = self.servers.get().context("the pool is not connected")?;
        let Idle { address, streams } = &servers[key as usize % servers.len()];
        let idle = streams.lock().pop();
        let mut stream = idle.map_or_else(|| dial(address, self.patience), Ok)?;
        let mut bytes = Vec::new();
        request.encode(&mut bytes);
        stream.write_all(&bytes)?;
        bytes.resize(HEADER_BYTES + request.answer_bytes as usize, 0);
        stream.read_exact(&mut bytes).with_context(|| format!("the server at {address} did not answer"))?;
        streams.lock().push(stream);
        Ok(())
    }
}

impl Program for Caller {
    fn operate(&mut self, kind: Kind, random: &mut SmallRng) -> Result<Done> {
        use Kind::*;
        let key = match kind {
            HotWrite | HotRead => 2 * self.group,
            HotAppend | Tail | JobAppend | RotatedAppend => 2 * self.group + 1,
            _ => random.random(),
        };
        let (verb, body_bytes, answer_bytes) = match kind {
            Stat | LibraryStat | FailedLookup | Read | OpenReadClose | LibraryRead | List | ToolRead
                if !random.random_bool(MISS_SHARE) =>
            {
                return Ok(kind.into());
            }
            Stat | LibraryStat | FailedLookup | HotStat | Look => (LOOK, 0, SMALL_BYTES),
            Read | OpenReadClose | LibraryRead | List | ToolRead => (LOOK, 0, FILE_BYTES),
            HotRead | Tail | PublishedRead | SpoolList => (LOOK, 0, FILE_BYTES),
            Rename | Replace | RaceWon | MoveDirectory | Publish | Rotation => (RENAME, SMALL_BYTES, 0),
            _ => (WRITE, SMALL_BYTES, 0),
        };
        self.pool.ask(key, Header { verb, ticket: 0, body_bytes, answer_bytes })?;
        Ok(Done::moved(kind, (body_bytes + answer_bytes) as usize))
    }
}
