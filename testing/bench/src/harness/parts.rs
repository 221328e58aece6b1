//! Keeps the machines of a run in step, over a connection from each to part 0.
//!
//! To meet, every other machine sends a line and waits for part 0's, which comes once it has heard them all. So
//! the machines leave a meeting within a round trip of each other, whatever their clocks say. Nothing here touches
//! the volume, so waiting warms no cache, and a failure can be told to the others while the volume is broken.

use std::collections::BTreeSet;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::tally::Tally;
use crate::Args;

const POLL: Duration = Duration::from_millis(20);
/// A machine may be late because it is slow or was started late, so it gets longer than a call does.
const PATIENCE_FACTOR: u32 = 10;

pub(super) struct Parts {
    leads: bool,
    /// In part 0, one to every other machine. In the others, one to part 0.
    links: Vec<Link>,
}

struct Link {
    peer: String,
    stream: BufReader<TcpStream>,
}

#[derive(Serialize, Deserialize)]
struct Hello {
    name: String,
    command: String,
    /// The numbers of clients and of parts, which a server's machine need not know.
    cast: Option<(u32, u32)>,
}

impl Parts {
    pub(super) fn join(args: &Args) -> Result<Self> {
        let (leads, patience) = (args.leads(), args.patience() * PATIENCE_FACTOR);
        let Some(address) = &args.meet else { return Ok(Self { leads, links: Vec::new() }) };
        let ours = Hello {
            name: args.server.map_or(format!("part {}", args.part.index), |index| format!("server {index}")),
            command: serde_json::to_string(args)?,
            cast: args.server.is_none().then(|| (args.clients(), args.part.count)),
        };
        if !leads {
            let mut link = Link::new("part 0".into(), dial(address, patience)?, patience)?;
            link.send(Ok(&ours))?;
            return Ok(Self { leads, links: vec![link] });
        }

        let listener = listen(address)?;
        listener.set_nonblocking(true)?;
        let parts = (1..args.part.count).map(|index| format!("part {index}"));
        let servers = (0..args.servers.len()).map(|index| format!("server {index}"));
        let (mut absent, mut links) = (parts.chain(servers).collect::<BTreeSet<_>>(), Vec::new());
        while !absent.is_empty() {
            let (stream, from) =
                retry(patience, || listener.accept()).with_context(|| format!("waiting for {absent:?}"))?;
            let mut link = Link::new(from.to_string(), stream, patience)?;
            let Hello { name, command, cast } = link.receive()?;
            ensure!(absent.remove(&name), "{from} says that it is {name}, for whom nobody is waiting");
            ensure!(command == ours.command, "part 0 runs {}, but {name} runs {command}", ours.command);
            ensure!(cast.is_none() || cast == ours.cast, "{name} has other numbers of clients or parts");
            links.push(Link { peer: name, ..link });
        }
        Ok(Self { leads, links })
    }

    pub(super) fn meet(&mut self) -> Result<()> {
        if self.leads {
            self.links.iter_mut().try_for_each(Link::receive::<()>)?;
            self.links.iter_mut().try_for_each(|link| link.send(Ok(&())))
        } else {
            self.links[0].send(Ok(&()))?;
            self.links[0].receive()
        }
    }

    /// Hands this machine's tally to part 0, or in part 0 adds the others' to it.
    pub(super) fn add_up(&mut self, mut tally: Tally) -> Result<Tally> {
        for link in &mut self.links {
            if self.leads { tally.add(link.receive()?) } else { link.send(Ok(&tally))? }
        }
        Ok(tally)
    }

    /// Tells the others why they need not wait. One that cannot be told has gone already.
    pub(super) fn give_up(&mut self, error: &anyhow::Error) {
        for link in &mut self.links {
            drop(link.send::<()>(Err(format!("{error:#}"))));
        }
    }
}

impl Link {
    fn new(peer: String, stream: TcpStream, patience: Duration) -> Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(patience))?;
        stream.set_write_timeout(Some(patience))?;
        Ok(Self { peer, stream: BufReader::new(stream) })
    }

    fn send<T: Serialize>(&mut self, message: Result<&T, String>) -> Result<()> {
        let line = serde_json::to_string(&message)? + "\n";
        self.stream.get_mut().write_all(line.as_bytes()).with_context(|| format!("{} has gone", self.peer))
    }

    fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let (mut line, peer) = (String::new(), &self.peer);
        self.stream.read_line(&mut line).with_context(|| format!("waiting for {peer}"))?;
        ensure!(!line.is_empty(), "{peer} has gone");
        serde_json::from_str::<Result<T, String>>(&line)?.map_err(|cause| anyhow!("{peer} failed: {cause}"))
    }
}

/// Listens where others will call `address`. A machine's own name may stand for loopback there, so a name means
/// every interface.
pub(crate) fn listen(address: &str) -> Result<TcpListener> {
    let everywhere = || Some((Ipv4Addr::UNSPECIFIED, address.rsplit_once(':')?.1.parse().ok()?).into());
    let local: SocketAddr =
        address.parse().ok().or_else(everywhere).with_context(|| format!("{address} is not HOST:PORT"))?;
    let listener = TcpListener::bind(local).with_context(|| format!("cannot listen on {local}"))?;
    // The floor's servers call each other before they accept any call. With the usual backlog, the clients would fill it first.
    rustix::net::listen(&listener, i32::MAX)?;
    Ok(listener)
}

/// Calls a machine that may not be listening yet.
pub(crate) fn dial(address: &str, patience: Duration) -> Result<TcpStream> {
    let stream =
        retry(patience, || TcpStream::connect(address)).with_context(|| format!("cannot reach {address}"))?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

fn retry<T>(patience: Duration, mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(_) if began.elapsed() < patience => thread::sleep(POLL),
            outcome => return outcome,
        }
    }
}
