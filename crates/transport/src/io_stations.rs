//! Decides which [`IoStation`] serves which client.
//!
//! A large message takes a thread as long as dozens of small ones, so some I/O stations serve only streams, each
//! with a thread of its own. A client's link moves to one of those while it carries large messages, and then back to the
//! station that admitted it.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use sixfold_machine::hash::HashMap;
use sixfold_machine::{Action, Event, LinkId};

use crate::Policy;
use crate::crew::{Crew, FIRST_IO_STATION, admitted_by};
use crate::io_station::{Callers, Command, IoStation, Received};
use crate::links::Admitted;
use crate::readiness::Ready;

const FOR_SERVERS: usize = 0;
const FOR_CLIENTS_MAX: usize = 3;
const FOR_STREAMS_MAX: usize = 2;
/// More stations mean more turns, so the others get clients only once the first has this many.
const FIRST_STATION_LINKS: usize = 80;

/// A server's I/O stations. A client has none.
pub(crate) struct IoStations<P: Policy> {
    /// The one for servers, those for clients, and those for streams.
    all: Vec<IoStation<P>>,
    for_clients: Range<usize>,
    /// The station of each link that has left the one that admitted it. This stays locked while a command for a link is
    /// posted, so that the command cannot go to a station that has just handed the link over.
    away: Mutex<HashMap<LinkId, usize>>,
}

impl<P: Policy> IoStations<P> {
    pub(crate) fn none() -> Self {
        Self { all: Vec::new(), for_clients: 0..0, away: Mutex::default() }
    }

    /// Also returns the server's crew, which has all but the stations for streams. No crew has started.
    pub(crate) fn new(policy: &P) -> io::Result<(Self, Arc<Crew>)> {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let [clients, streams] = [FOR_CLIENTS_MAX, FOR_STREAMS_MAX].map(|most| (cores / 2).clamp(1, most));
        let for_clients = FOR_SERVERS + 1..FOR_SERVERS + 1 + clients;
        let crew = Crew::new(FIRST_IO_STATION + for_clients.end)?;
        let new = |index| {
            let (crew, station, callers) = match index {
                FOR_SERVERS => (crew.clone(), FIRST_IO_STATION + index, Callers::Servers),
                _ if for_clients.contains(&index) => {
                    (crew.clone(), FIRST_IO_STATION + index, Callers::Clients)
                }
                _ => (Crew::new(1)?, 0, Callers::Streams),
            };
            IoStation::new(crew, station, policy.clone(), callers)
        };
        let all = (0..for_clients.end + streams).map(new).collect::<io::Result<_>>()?;
        Ok((Self { all, for_clients, away: Mutex::default() }, crew))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// The index and the crew of each station for streams.
    pub(crate) fn for_streams(&self) -> impl Iterator<Item = (usize, &Arc<Crew>)> {
        self.all.iter().map(IoStation::crew).enumerate().skip(self.for_clients.end)
    }

    /// Chooses a station for a new caller.
    pub(crate) fn admit(&self, caller: Admitted<P>, is_server: bool) {
        let for_clients = &self.all[self.for_clients.clone()];
        let chosen = match is_server {
            true => self.all.get(FOR_SERVERS),
            false => (for_clients.first().filter(|first| first.count_links() < FIRST_STATION_LINKS))
                .or_else(|| for_clients.iter().min_by_key(|station| station.count_links())),
        };
        chosen.expect("a server has I/O stations").post(Command::Admit(Box::new(caller)));
    }

    /// Posts an action to the I/O station that has its link, or else gives the action back.
    ///
    /// The actions for one link are carried out in the order of these calls. A station's commands are taken and run under
    /// one lock, whichever thread runs them, and a link that moves takes its commands along ahead of any later ones.
    pub(crate) fn route(&self, action: Action<P::Messages>) -> Option<Action<P::Messages>> {
        let (Action::Reply(link, _) | Action::Close(link)) = action else { return Some(action) };
        let Some(origin) = admitted_by(link) else { return Some(action) };
        let mut away = self.away.lock();
        let index = if let Action::Close(_) = action { away.remove(&link) } else { away.get(&link).copied() };
        self.all[index.unwrap_or(origin)].post(Command::Act(action));
        None
    }

    pub(crate) fn post_to_all(&self, command: impl Fn() -> Command<P>) {
        self.all.iter().for_each(|station| station.post(command()));
    }

    /// See [`Crew::note_round_trip`].
    pub(crate) fn note_round_trip(&self, round_trip: Duration) {
        self.all[FOR_SERVERS].crew().note_round_trip(round_trip);
    }

    /// See [`IoStation::dispatch`].
    pub(crate) fn dispatch(&self) {
        self.all.iter().for_each(IoStation::dispatch);
    }

    /// Takes a turn at the I/O station `index`, and gives what it has received, and its size, to `feed`. Returns whether it
    /// needs another at once.
    pub(crate) fn serve(
        &self,
        index: usize,
        ready: &Ready,
        feed: impl FnOnce(Vec<Event<P::Messages>>, usize, Option<P>),
    ) -> bool {
        let Received { events, bytes, announced, misplaced, failed, has_more } =
            self.all[index].receive(ready);
        failed.iter().for_each(|link| _ = self.away.lock().remove(link));
        // A link moves only after its requests have been fed, or later ones could overtake them at the other station.
        feed(events, bytes, announced);
        misplaced.into_iter().for_each(|link| self.move_link(link, index));
        has_more
    }

    /// Moves a link from the station that admitted it to the least busy one for streams, or back.
    fn move_link(&self, link: LinkId, from: usize) {
        let Some(origin) = admitted_by(link) else { return };
        let mut away = self.away.lock();
        let streams = self.for_clients.end..self.all.len();
        let users = |index: &usize| away.values().filter(|other| *other == index).count();
        let to = streams.min_by_key(users).filter(|_| from == origin).unwrap_or(origin);
        let Some(commands) = self.all[from].hand_over(link) else { return };
        let is_closing = commands.iter().any(|command| matches!(command, Command::Act(Action::Close(_))));
        commands.into_iter().for_each(|command| self.all[to].post(command));
        if to == origin || is_closing {
            away.remove(&link)
        } else {
            away.insert(link, to)
        };
        self.all[to].dispatch();
        self.all[to].crew().wake();
    }
}
