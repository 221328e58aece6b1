//! The links of some of a server's callers, as a [station](crate::crew) that does their reading, writing and encryption.
//!
//! With hundreds of clients, those system calls cost as much as the server's own work does. They are made outside the
//! machines' mutexes, so that under load other threads can run the machines meanwhile.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use sixfold_machine::{Action, Event, LinkId};

use crate::crew::{Crew, STATION_SHIFT};
use crate::links::{Admitted, Link, Links};
use crate::readiness::Ready;
use crate::{Fault, Policy};

/// Whose links a station has.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Callers {
    Servers,
    Clients,
    /// Clients while they send or get large messages. Such a station has a crew to itself.
    Streams,
}

/// Work for an I/O station. Commands are run in the order in which they were posted.
pub(crate) enum Command<P: Policy> {
    Act(Action<P::Messages>),
    Admit(Box<Admitted<P>>),
    TakeOver(LinkId, Box<Link<P>>),
    Adopt(P),
    Tick,
}

pub(crate) struct IoStation<P: Policy> {
    links: Mutex<Links<P>>,
    commands: Mutex<Vec<Command<P>>>,
    crew: Arc<Crew>,
    /// Its number in that crew.
    station: usize,
    callers: Callers,
}

/// What one pass over an I/O station's sockets has brought.
pub(crate) struct Received<P: Policy> {
    pub(crate) events: Vec<Event<P::Messages>>,
    /// About what the events take in memory.
    pub(crate) bytes: usize,
    /// A newer membership that a peer has announced.
    pub(crate) announced: Option<P>,
    /// The links that have begun or ceased to stream, and so belong with the other kind of I/O station.
    pub(crate) misplaced: Vec<LinkId>,
    /// The links that have failed since the last pass.
    pub(crate) failed: Vec<LinkId>,
    /// Whether some socket has more to read already.
    pub(crate) has_more: bool,
}

impl<P: Policy> IoStation<P> {
    pub(crate) fn new(crew: Arc<Crew>, station: usize, policy: P, callers: Callers) -> io::Result<Self> {
        let links =
            Links::new(crew.registry().try_clone()?, policy, LinkId((station as u64) << STATION_SHIFT));
        Ok(Self { links: Mutex::new(links), commands: Mutex::default(), crew, station, callers })
    }

    pub(crate) fn crew(&self) -> &Arc<Crew> {
        &self.crew
    }

    /// Queues a command, which waits for [`dispatch`](Self::dispatch).
    pub(crate) fn post(&self, command: Command<P>) {
        self.commands.lock().push(command);
    }

    /// [Marks](Crew::mark) the station if it has commands, and wakes its crew if that is its own.
    pub(crate) fn dispatch(&self) {
        if !self.commands.lock().is_empty() {
            self.crew.mark(self.station);
            if self.callers == Callers::Streams {
                self.crew.wake();
            }
        }
    }

    pub(crate) fn count_links(&self) -> usize {
        self.links.lock().count()
    }

    /// Runs the queued commands, and gives each socket that is ready one turn.
    pub(crate) fn receive(&self, ready: &Ready) -> Received<P> {
        let links = &mut *self.links.lock();
        ready.iter().for_each(|(&token, &readiness)| links.handle_ready(token, readiness));
        self.run_commands(links);
        let misplaced = match self.callers {
            // Its small log entries would then wait behind clients' streams.
            Callers::Servers => Vec::new(),
            callers => links.readable_if(callers == Callers::Clients),
        };
        let mut events = Vec::with_capacity(2 * ready.len());
        let has_more = links.receive(&mut |event| events.push(event));
        events.extend(links.drain_ended());
        Received {
            events,
            bytes: links.batch_bytes(),
            announced: links.take_announced(),
            misplaced,
            failed: links.take_failed(),
            has_more,
        }
    }

    /// Gives up a link. Returns the command with which another I/O station takes it over, followed by the commands that
    /// were queued for the link here, so that no reply is lost or overtaken.
    pub(crate) fn hand_over(&self, id: LinkId) -> Option<Vec<Command<P>>> {
        let mut links = self.links.lock();
        let mut moved = vec![Command::TakeOver(id, Box::new(links.hand_over(id)?))];
        let is_for_link = |command: &mut Command<P>| match command {
            Command::Act(Action::Reply(link, _) | Action::Close(link)) => *link == id,
            _ => false,
        };
        moved.extend(self.commands.lock().extract_if(.., is_for_link));
        Some(moved)
    }

    fn run_commands(&self, links: &mut Links<P>) {
        let mut posted = self.commands.lock();
        if posted.is_empty() {
            drop(posted);
            return links.flush();
        }
        // The next batch is likely to be as large.
        let room = Vec::with_capacity(posted.len());
        let commands = std::mem::replace(&mut *posted, room);
        drop(posted);
        for command in commands {
            match command {
                // Only replies and closes are posted here, so there is never a server to dial.
                Command::Act(action) => links.act(action, &|_, _, _| Err(Fault::NoSuchServer)),
                Command::Admit(caller) => links.admit(*caller),
                Command::TakeOver(id, link) => links.take_over(id, *link),
                Command::Adopt(policy) => links.adopt(policy),
                Command::Tick => links.tick(),
            }
        }
        links.flush();
    }
}

impl<P: Policy> Drop for IoStation<P> {
    fn drop(&mut self) {
        self.crew.stop();
    }
}
