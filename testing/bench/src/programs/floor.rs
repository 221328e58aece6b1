//! The least that a durable 4 KiB write can cost on this machine: a quarter of it goes to each of six
//! servers over loopback, and it is done when five have synced. There is no file system, no coding and
//! no lock. Several writers hand their writes to one combiner, which sends all that are waiting at once.
//!
//! The servers and the combiner are threads, which end when their connections close.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::Path;
use std::thread;

use anyhow::Result;
use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rustix::event::{PollFd, PollFlags, poll};

use super::content::Salt;
use super::{Done, Program};
use crate::kind::{Kind, Mix};

pub(crate) const MIX: Mix = &[(Kind::Write, 1)];

const SERVERS: usize = 6;
const QUORUM: usize = 5;
const DATA_FRAGMENTS: usize = 4;
const WRITE_BYTES: usize = 4096;
const LOG_BYTES: usize = 16 << 20;
const ANSWER: [u8; 1] = [1];

/// A way to make a write durable.
pub(crate) enum Floor {
    Alone(Set),
    Combined(TcpStream),
}

pub(crate) struct Set {
    servers: Vec<TcpStream>,
    /// For each server, how many messages it has yet to answer.
    owed: [usize; SERVERS],
}

impl Floor {
    /// Starts the servers, with their logs in `directory`, and connects each writer.
    pub(crate) fn start(directory: &Path, writers: u32) -> Result<Vec<Self>> {
        let mut set = Set::start(directory)?;
        if writers == 1 {
            return Ok(vec![Self::Alone(set)]);
        }
        let (near, far): (Vec<_>, Vec<_>) = (0..writers).map(|_| connection()).collect::<io::Result<_>>()?;
        thread::Builder::new().spawn(move || serve(&far, |batch| set.save(batch)))?;
        Ok(near.into_iter().map(Self::Combined).collect())
    }
}

impl Program for Floor {
    fn operate(&mut self, kind: Kind, random: &mut SmallRng) -> Result<Done> {
        let bytes = Salt(random.random()).bytes(WRITE_BYTES);
        match self {
            Self::Alone(set) => set.save(&bytes)?,
            Self::Combined(combiner) => {
                combiner.write_all(&message(&bytes))?;
                combiner.read_exact(&mut [0; ANSWER.len()])?;
            }
        }
        Ok(Done::moved(kind, WRITE_BYTES))
    }
}

impl Set {
    fn start(directory: &Path) -> Result<Self> {
        fs_err::create_dir_all(directory)?;
        let mut servers = Vec::new();
        for index in 0..SERVERS {
            let log = File::create_new(directory.join(format!("log-{index}")))?;
            fill_log(log.file(), LOG_BYTES)?;

            let (near, far) = connection()?;
            servers.push(near);
            let mut end = 0;
            let save = move |batch: &[u8]| {
                let start = if end + batch.len() > LOG_BYTES { 0 } else { end };
                end = start + batch.len();
                log.write_all_at(batch, start as u64)?;
                log.sync_data()
            };
            thread::Builder::new().spawn(move || serve(&[far], save))?;
        }
        Ok(Self { servers, owed: [0; SERVERS] })
    }

    fn save(&mut self, bytes: &[u8]) -> io::Result<()> {
        let fragment = message(&bytes[..bytes.len() / DATA_FRAGMENTS]);
        for (mut server, owed) in self.servers.iter().zip(&mut self.owed) {
            server.write_all(&fragment)?;
            *owed += 1;
        }
        while self.owed.iter().filter(|&&owed| owed == 0).count() < QUORUM {
            for index in readable(&self.servers)? {
                match self.servers[index].read(&mut [0; 64])? {
                    0 => return Err(io::Error::other("a server could not write its log")),
                    answers => self.owed[index] -= answers,
                }
            }
        }
        Ok(())
    }
}

/// With every block in place a sync has no metadata to write. Filling the log a page at a time keeps the kernel from
/// caching it in large folios, which are dearer to write back.
pub(super) fn fill_log(mut log: &std::fs::File, bytes: usize) -> io::Result<()> {
    (0..bytes / WRITE_BYTES).try_for_each(|_| log.write_all(&[0; WRITE_BYTES]))?;
    log.sync_all()
}

/// Takes all the messages that have arrived, saves them together, and answers each.
fn serve(peers: &[TcpStream], mut save: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
    let mut inboxes: Vec<_> = peers.iter().map(|peer| BufReader::with_capacity(256 << 10, peer)).collect();
    let (mut batch, mut senders) = (Vec::new(), Vec::new());
    let mut open = peers.len();
    while open > 0 {
        batch.clear();
        open = peers.len();
        for index in readable(peers)? {
            let inbox = &mut inboxes[index];
            open -= usize::from(inbox.fill_buf()?.is_empty());
            while !inbox.buffer().is_empty() {
                let mut length = [0; 4];
                inbox.read_exact(&mut length)?;
                inbox.take(u32::from_le_bytes(length).into()).read_to_end(&mut batch)?;
                senders.push(&peers[index]);
            }
        }
        if !senders.is_empty() {
            save(&batch)?;
        }
        // Those answered last may miss the next batch, so they must not always be the same.
        senders.shuffle(&mut rand::rng());
        senders.drain(..).try_for_each(|mut sender| sender.write_all(&ANSWER))?;
    }
    Ok(())
}

fn message(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_le_bytes(), bytes].concat()
}

/// Waits until some of `peers` can be read, and says which.
fn readable(peers: &[TcpStream]) -> io::Result<Vec<usize>> {
    let mut watched: Vec<_> = peers.iter().map(|peer| PollFd::new(peer, PollFlags::IN)).collect();
    rustix::io::retry_on_intr(|| poll(&mut watched, None))?;
    Ok((0..peers.len()).filter(|&index| !watched[index].revents().is_empty()).collect())
}

/// Both ends of a new loopback connection.
fn connection() -> io::Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let near = TcpStream::connect(listener.local_addr()?)?;
    let (far, _) = listener.accept()?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    Ok((near, far))
}
