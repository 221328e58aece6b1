//! Which [`IoThread`] has which client.
//!
//! A large message takes an I/O thread as long as dozens of small ones. So some I/O threads are for **streams**
//! only. A client is moved to one of those while it sends or is sent large messages, and then back to its
//! **home**.

use std::io;
use std::ops::Deref;
use std::thread;

use mio::Poll;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sixfold_protocol::machine::{Action, Event, LinkId};

use crate::Access;
use crate::io_thread::{Arrivals, IoThread, Mail, home_of};

const HOMES_MAX: usize = 3;
const STREAMS_MAX: usize = 2;
/// More I/O threads mean more wake-ups and smaller batches, so the first has this many clients to itself.
const FIRST_IO_THREAD_LINKS: usize = 80;

/// A server's I/O threads. A client has none.
#[derive(Default)]
pub(crate) struct IoThreads {
    /// The homes, and then the I/O threads for streams.
    all: Vec<IoThread>,
    homes: usize,
    /// The links that are not at home, and where they are. It is locked while mail for a link is posted.
    away: Mutex<FxHashMap<LinkId, usize>>,
}

impl IoThreads {
    /// A server's I/O threads, and what each one's thread is to wait on.
    pub(crate) fn new(access: &Access) -> io::Result<(Self, Vec<Poll>)> {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let [homes, streams] = [HOMES_MAX, STREAMS_MAX].map(|most| (cores / 2).clamp(1, most));
        let polls: Vec<Poll> = (0..homes + streams).map(|_| Poll::new()).collect::<io::Result<_>>()?;
        let io_thread = |(index, poll)| IoThread::new(index, poll, access.clone(), index >= homes);
        let all = polls.iter().enumerate().map(io_thread).collect::<io::Result<_>>()?;
        Ok((Self { all, homes, away: Mutex::default() }, polls))
    }

    /// The home for a new client.
    pub(crate) fn next_home(&self) -> &IoThread {
        let homes = &self.all[..self.homes];
        let first = homes.first().filter(|io_thread| io_thread.count() < FIRST_IO_THREAD_LINKS);
        first
            .or_else(|| homes.iter().min_by_key(|io_thread| io_thread.count()))
            .expect("a server has I/O threads")
    }

    /// Posts an action to the I/O thread that has its link, or else gives it back.
    pub(crate) fn route(&self, action: Action) -> Option<Action> {
        let (Action::Reply(link, _) | Action::Close(link)) = action else { return Some(action) };
        let Some(home) = home_of(link) else { return Some(action) };
        let mut away = self.away.lock();
        let io_thread =
            if let Action::Close(_) = action { away.remove(&link) } else { away.get(&link).copied() };
        self.all[io_thread.unwrap_or(home)].post(Mail::Act(action));
        None
    }

    /// Sees that every I/O thread's mail is delivered, but for the one whose thread is calling.
    pub(crate) fn dispatch_except(&self, own: Option<usize>) {
        let others = self.all.iter().enumerate().filter(|(index, _)| own != Some(*index));
        others.for_each(|(_, io_thread)| io_thread.dispatch());
    }

    /// Forgets where the links were that have ended.
    pub(crate) fn forget_closed(&self, arrivals: &Arrivals) {
        for event in &arrivals.events {
            if let Event::Closed(link) = event {
                self.away.lock().remove(link);
            }
        }
    }

    /// Moves a link out of an I/O thread where it no longer belongs. The machines must have been given all that
    /// it has brought so far, so that nothing overtakes that.
    pub(crate) fn move_on(&self, link: LinkId, from: usize) {
        let Some(home) = home_of(link) else { return };
        let mut away = self.away.lock();
        let streams = self.homes..self.all.len();
        let users = |io_thread: &usize| away.values().filter(|other| *other == io_thread).count();
        let to = streams.min_by_key(users).filter(|_| from == home).unwrap_or(home);
        let Some(mail) = self.all[from].hand_over(link) else { return };
        let is_closing = mail.iter().any(|mail| matches!(mail, Mail::Act(Action::Close(_))));
        mail.into_iter().for_each(|mail| self.all[to].post(mail));
        if to == home || is_closing {
            away.remove(&link)
        } else {
            away.insert(link, to)
        };
        self.all[to].wake();
    }
}

impl Deref for IoThreads {
    type Target = [IoThread];

    fn deref(&self) -> &[IoThread] {
        &self.all
    }
}
