//! A share of a server's clients, with a thread that does their reading, writing and encryption.
//!
//! With hundreds of clients, those system calls cost several times what the server itself does. An I/O thread
//! makes them outside the machine's mutex, so that a finished sync or another server's log entry never
//! queues behind them.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};

use mio::{Events, Poll, Token, Waker};
use parking_lot::Mutex;
use sixfold_protocol::machine::{Action, Event, LinkId};

use crate::channel::Channel;
use crate::fault::Fault;
use crate::links::{Link, Links};
use crate::quota::Share;
use crate::{Access, Volume};

const WAKER: Token = Token(usize::MAX);
/// The bits of a link's id above these say whose it is: 0 for the runtime's own, or else an I/O thread's.
const LINK_BITS: u32 = 48;
/// Up to this much mail is quicker to deliver than the I/O thread's thread is to wake.
const LITTLE_MAIL: usize = 2;

/// Work for an I/O thread, which it does in the order posted.
pub(crate) enum Mail {
    Act(Action),
    /// A client that has just come through the acceptor.
    Admit(Box<Channel>, SocketAddr, Result<Share, Fault>),
    /// A link from another I/O thread.
    TakeIn(LinkId, Box<Link>),
    Adopt(Volume),
    Tidy,
}

pub(crate) struct IoThread {
    links: Mutex<Links>,
    mail: Mutex<Vec<Mail>>,
    waker: Waker,
    is_woken: AtomicBool,
    is_for_streams: bool,
}

/// What an I/O thread has for the machine.
#[derive(Default)]
pub(crate) struct Arrivals {
    pub(crate) events: Vec<Event>,
    pub(crate) volume: Option<Volume>,
}

/// The index of the I/O thread that admitted this link, if one did.
pub(crate) fn home_of(link: LinkId) -> Option<usize> {
    ((link.0 >> LINK_BITS) as usize).checked_sub(1)
}

impl IoThread {
    pub(crate) fn new(index: usize, poll: &Poll, access: Access, is_for_streams: bool) -> io::Result<Self> {
        let links = Links::new(poll.registry().try_clone()?, access, LinkId((index as u64 + 1) << LINK_BITS));
        let waker = Waker::new(poll.registry(), WAKER)?;
        Ok(Self {
            links: Mutex::new(links),
            mail: Mutex::default(),
            waker,
            is_woken: AtomicBool::new(false),
            is_for_streams,
        })
    }

    /// Adds mail, which waits for [`dispatch`](Self::dispatch) or [`deliver`](Self::deliver).
    pub(crate) fn post(&self, mail: Mail) {
        self.mail.lock().push(mail);
    }

    /// Sees that the mail is delivered, on behalf of any thread but the I/O thread's own.
    pub(crate) fn dispatch(&self) {
        let waiting = self.mail.lock().len();
        let needs_thread = match waiting {
            0 => false,
            // The caller may have small writes to get back to.
            _ if self.is_for_streams => true,
            1..=LITTLE_MAIL if let Some(mut links) = self.links.try_lock() => self.deliver_to(&mut links),
            _ => true,
        };
        if needs_thread && !self.is_woken.swap(true, Ordering::AcqRel) {
            self.wake();
        }
    }

    pub(crate) fn count(&self) -> usize {
        self.links.lock().count()
    }

    pub(crate) fn wake(&self) {
        self.waker.wake().expect("a valid eventfd does not fail");
    }

    /// Reads from the sockets that are ready, and notes which belong in the other kind of I/O thread. Says
    /// whether any has more.
    pub(crate) fn receive(
        &self,
        ready: &Events,
        arrivals: &mut Arrivals,
        misplaced: &mut Vec<LinkId>,
    ) -> bool {
        self.is_woken.store(false, Ordering::Release);
        let links = &mut *self.links.lock();
        ready.iter().filter(|event| event.token() != WAKER).for_each(|event| links.handle_ready(event));
        self.deliver_to(links);
        *misplaced = links.readable_if(!self.is_for_streams);
        let more = links.receive(|event| arrivals.events.push(event));
        arrivals.events.extend(links.drain_ended());
        arrivals.volume = links.news.take();
        more
    }

    /// Gives up a link, as mail for another I/O thread, followed by the mail that was waiting for it here.
    pub(crate) fn hand_over(&self, id: LinkId) -> Option<Vec<Mail>> {
        let mut links = self.links.lock();
        let mut moved = vec![Mail::TakeIn(id, Box::new(links.hand_over(id)?))];
        let is_its = |mail: &mut Mail| match mail {
            Mail::Act(Action::Reply(link, _) | Action::Close(link)) => *link == id,
            _ => false,
        };
        moved.extend(self.mail.lock().extract_if(.., is_its));
        Some(moved)
    }

    /// Delivers the mail. Says whether a link has ended, of which the machine has yet to hear.
    pub(crate) fn deliver(&self) -> bool {
        self.deliver_to(&mut self.links.lock())
    }

    fn deliver_to(&self, links: &mut Links) -> bool {
        let mail = std::mem::take(&mut *self.mail.lock());
        for mail in mail {
            match mail {
                Mail::Act(action) => {
                    links.act(action, |_, _, _| Err(io::Error::other("an I/O thread only answers")))
                }
                Mail::Admit(channel, address, share) => links.admit(*channel, address, share),
                Mail::TakeIn(id, link) => links.take_in(id, *link),
                Mail::Adopt(volume) => links.adopt(volume),
                Mail::Tidy => links.tidy(),
            }
        }
        links.flush();
        links.has_ended()
    }
}

impl Arrivals {
    pub(crate) fn is_empty(&self) -> bool {
        self.events.is_empty() && self.volume.is_none()
    }
}
