//! What a server needs besides a client's runtime: a door, lanes and a combiner.
//!
//! Callers prove who they are at the [`door`]. Clients then go to [`lanes`](crate::lanes), whose threads feed
//! two machines, the server and its combiner. Each of those has a runtime of its own.

use std::io;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::thread;

use mio::{Events, Poll};
use sixfold_proto::machine::Machine;
use sixfold_server::Combiner;

use super::{BATCH_EVENTS_MAX, Runtime, Shared, wait};
use crate::channel::Channel;
use crate::lane::Arrivals;
use crate::lanes::Lanes;
use crate::{Access, door};

/// What a server has and a client has not.
pub struct Station {
    /// Where it is called.
    pub listener: TcpListener,
    /// Where it keeps each newer description of the volume that it hears of.
    pub volume_file: Option<PathBuf>,
    /// What takes the relays.
    pub combiner: Option<Combiner>,
}

/// The thread of one lane.
struct LaneThread<M> {
    lanes: Arc<Lanes>,
    index: usize,
    server: Weak<Shared<M>>,
    combiner: Option<Runtime<Combiner>>,
}

impl<M: Machine + 'static> Runtime<M> {
    /// Like [`start`](Self::start), for a machine that others call.
    pub fn start_server(machine: M, access: &Access, station: Station) -> io::Result<Self> {
        let Station { listener, volume_file, combiner } = station;
        let (lanes, polls) = Lanes::new(access)?;
        let lanes = Arc::new(lanes);
        let runtime = Self::start_beside(machine, access, lanes.clone())?;
        let combiner = combiner.map(|it| Runtime::start_beside(it, access, lanes.clone())).transpose()?;
        for (index, poll) in polls.into_iter().enumerate() {
            let server = Arc::downgrade(&runtime.0);
            let lane = LaneThread { lanes: lanes.clone(), index, server, combiner: combiner.clone() };
            thread::Builder::new().name("lane".into()).spawn(move || lane.poll_until_dropped(poll))?;
        }
        let this = Arc::downgrade(&runtime.0);
        let admit = move |channel: Channel, address| {
            let Some(runtime) = this.upgrade().map(Self) else { return };
            runtime.visit(None, |node| node.admit(channel, address));
        };
        let mut node = runtime.lock();
        node.door = Some(door::open(listener, access.credential.clone(), admit)?);
        node.volume_file = volume_file;
        drop(node);
        Ok(runtime)
    }
}

impl<M: Machine + 'static> LaneThread<M> {
    fn poll_until_dropped(&self, mut poll: Poll) {
        let (lane, mut events) = (&self.lanes[self.index], Events::with_capacity(BATCH_EVENTS_MAX));
        let mut more = false;
        loop {
            wait(&mut poll, &mut events, more);
            let Some(server) = self.server.upgrade().map(Runtime) else { return };
            let (mut arrivals, mut misplaced) = (Arrivals::default(), Vec::new());
            more = lane.receive(&events, &mut arrivals, &mut misplaced);
            self.lanes.forget_closed(&arrivals);
            self.feed(&server, arrivals);
            misplaced.into_iter().for_each(|link| self.lanes.move_on(link, self.index));
            more |= lane.deliver();
        }
    }

    /// Gives the relays to the combiner, and the rest to the server.
    fn feed(&self, server: &Runtime<M>, mut arrivals: Arrivals) {
        if let Some(combiner) = &self.combiner
            && let relays = Vec::from_iter(arrivals.events.extract_if(.., |event| Combiner::wants(event)))
            && !relays.is_empty()
        {
            combiner.visit_or_leave(Some(self.index), |node| {
                relays.into_iter().for_each(|relay| node.machine.handle(relay))
            });
        }
        if !arrivals.is_empty() {
            server.visit_or_leave(Some(self.index), move |node| {
                arrivals.events.into_iter().for_each(|event| node.machine.handle(event));
                arrivals.volume.into_iter().for_each(|volume| node.adopt(volume));
            });
        }
    }
}
