//! The links of some of a server's clients, with a thread that does their reading, writing and encryption.
//!
//! With hundreds of clients, those system calls cost several times what the server's own work does. An I/O thread makes
//! them outside the machine's mutex, so that a finished sync or a message from another server never queues behind them.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use mio::{Poll, Token, Waker};
use parking_lot::Mutex;
use sixfold_machine::{Action, Event, LinkId};

use crate::links::{Admitted, Link, Links};
use crate::readiness::Ready;
use crate::{Fault, Policy};

const WAKER: Token = Token(usize::MAX);
/// The bits of a link's id above these say who admitted it: 0 for the runtime, or an I/O thread's index plus one.
const LINK_BITS: u32 = 48;
/// The thread that posts up to this many commands runs them itself, which is quicker than waking the I/O thread.
const INLINE_COMMANDS_MAX: usize = 2;

/// Work for an I/O thread. Commands are run in the order in which they were posted.
pub(crate) enum Command<P: Policy> {
    Act(Action<P::Messages>),
    Admit(Box<Admitted<P>>),
    TakeOver(LinkId, Box<Link<P>>),
    Adopt(P),
    Tick,
}

pub(crate) struct IoThread<P: Policy> {
    links: Mutex<Links<P>>,
    commands: Mutex<Vec<Command<P>>>,
    waker: Waker,
    /// Whether the thread has been woken for the commands that wait, so that it need not be woken again.
    is_woken: AtomicBool,
    is_for_streams: bool,
}

/// What one pass over an I/O thread's sockets has brought.
pub(crate) struct Received<P: Policy> {
    pub(crate) events: Vec<Event<P::Messages>>,
    /// About what the events take in memory.
    pub(crate) bytes: usize,
    /// A newer membership that a peer has announced.
    pub(crate) announced: Option<P>,
    /// The links that have begun or ceased to stream, and so belong with the other kind of I/O thread.
    pub(crate) misplaced: Vec<LinkId>,
    /// The links that have failed since the last pass.
    pub(crate) failed: Vec<LinkId>,
    /// Whether some socket has more to read already.
    pub(crate) has_more: bool,
}

/// The index of the I/O thread that admitted this link, if one did.
pub(crate) fn admitted_by(link: LinkId) -> Option<usize> {
    ((link.0 >> LINK_BITS) as usize).checked_sub(1)
}

impl<P: Policy> IoThread<P> {
    pub(crate) fn new(index: usize, poll: &Poll, policy: P, is_for_streams: bool) -> io::Result<Self> {
        let links = Links::new(poll.registry().try_clone()?, policy, LinkId((index as u64 + 1) << LINK_BITS));
        Ok(Self {
            links: Mutex::new(links),
            commands: Mutex::default(),
            waker: Waker::new(poll.registry(), WAKER)?,
            is_woken: AtomicBool::new(false),
            is_for_streams,
        })
    }

    /// Queues a command, which waits for [`dispatch`](Self::dispatch) or [`run_commands`](Self::run_commands).
    pub(crate) fn post(&self, command: Command<P>) {
        self.commands.lock().push(command);
    }

    /// Makes sure that the queued commands get run. Any thread but the I/O thread itself may call this.
    pub(crate) fn dispatch(&self) {
        let waiting = self.commands.lock().len();
        let needs_thread = match waiting {
            0 => false,
            // Sending a large message would keep the calling thread from the small writes that wait for it.
            _ if self.is_for_streams => true,
            1..=INLINE_COMMANDS_MAX if let Some(mut links) = self.links.try_lock() => self.run_on(&mut links),
            _ => true,
        };
        if needs_thread && !self.is_woken.swap(true, Ordering::AcqRel) {
            self.wake();
        }
    }

    pub(crate) fn count_links(&self) -> usize {
        self.links.lock().count()
    }

    pub(crate) fn wake(&self) {
        self.waker.wake().expect("a valid eventfd does not fail");
    }

    /// Runs the queued commands, and gives each socket that is ready one turn.
    pub(crate) fn receive(&self, ready: &Ready) -> Received<P> {
        self.is_woken.store(false, Ordering::Release);
        let links = &mut *self.links.lock();
        ready.iter().for_each(|(&token, &readiness)| links.handle_ready(token, readiness));
        self.run_on(links);
        let (misplaced, mut events) = (links.readable_if(!self.is_for_streams), Vec::new());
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

    /// Gives up a link. Returns the command with which another I/O thread takes it over, followed by the commands that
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

    /// Runs the queued commands. Returns whether a link has failed, and the machine has yet to hear of it.
    pub(crate) fn run_commands(&self) -> bool {
        self.run_on(&mut self.links.lock())
    }

    fn run_on(&self, links: &mut Links<P>) -> bool {
        let commands = std::mem::take(&mut *self.commands.lock());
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
        links.has_ended()
    }
}
