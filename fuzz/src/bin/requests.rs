//! Whatever a caller asks of a whole set of servers, none of them panics, stops or runs out of memory.
//!
//! The input is a row of steps. Zeros are added to it, so that most inputs decode and reach the servers.

#![no_main]

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use sixfold_proto::machine::{Action, Event, LinkId, Machine};
use sixfold_proto::message::{Hello, InodeReply, InodeRequest, Lease, Lock, Mode, Reply, Request};
use sixfold_proto::time::{LEASE_MAX, ManualClock};
use sixfold_proto::{
    BootId, ClientId, Clock, GrantId, InodeId, SET_SIZE, ServerId, SetId, TenureId, Ticket, VolumeId,
};
use sixfold_server::{Combiner, Config, Server};
use sixfold_store::{Identity, MemoryDisk, Options, Store};

/// The links before it are those of the servers and their combiners.
const CALLER: LinkId = LinkId(2 * SET_SIZE as u64);
const STEPS_MAX: usize = 24;

/// One bit for each server that is spared the request, and the pause after it in hundredths of a second.
type Step = (Request, u8, u8);

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (padded, mut set) = ([bytes, &[0; 8192]].concat(), Set::start());
    let mut rest = padded.as_slice();
    for _ in 0..STEPS_MAX {
        let Ok(((mut request, spared, pause), after)) = postcard::take_from_bytes::<Step>(rest) else {
            break;
        };
        if let Request::Inode(inode, request) = &mut request {
            *inode = InodeId::new(inode.0 >> 1, SetId(0), inode.is_directory());
            set.make_plausible(*inode, request);
        }
        set.ask(|server| (spared >> server.0 & 1 == 0).then(|| request.clone()));
        set.wait(Duration::from_millis(10) * pause.into());
        rest = after;
        if padded.len() - rest.len() >= bytes.len() {
            break;
        }
    }
});

struct Set {
    clock: Arc<ManualClock>,

    servers: Vec<Server>,
    combiners: Vec<Combiner>,
    /// For a machine: the servers are numbered first, and then their combiners.
    events: VecDeque<(usize, Event)>,
    /// The latest that each server has given the caller.
    grants: [Option<GrantId>; SET_SIZE],
}

impl Set {
    fn start() -> Self {
        let (clock, volume) = (Arc::<ManualClock>::default(), VolumeId(0));
        let servers = SetId(0).servers().map(|server| {
            let store = Store::open(MemoryDisk::new(), Identity { volume, server }, Options::tiny()).unwrap();
            let mut client = sixfold_client::Config::new(volume, 1, ClientId(2 + 2 * u64::from(server.0)));
            client.host = Some(server);
            Server::new(Config { client, boot: BootId(0) }, store, clock.clone())
        });
        let (servers, combiners) = servers.collect();
        let mut set = Self { servers, combiners, clock, events: VecDeque::new(), grants: [None; SET_SIZE] };
        set.wait(2 * LEASE_MAX);
        let client = ClientId(0);
        let hello = |server| Hello { volume, server, client, serial: 0, host: None, name: String::new() };
        set.ask(|server| Some(Request::Hello(hello(server))));
        set.ask(|_| Some(Request::Ping(Lease { lasts: LEASE_MAX, ..Lease::default() })));
        set
    }

    /// Fills in what chance would hardly get right, so that the request gets past the first checks.
    fn make_plausible(&mut self, inode: InodeId, request: &mut InodeRequest) {
        match request {
            InodeRequest::Relay(relay) => relay.start_by = self.clock.now() + LEASE_MAX,
            InodeRequest::Append { record, .. } => {
                let (tenure, ticket) = (TenureId(0), Ticket(0));
                let lock = Lock { tenure, ticket, mode: Mode::Exclusive, polite: false, cells: None };
                self.ask(|_| Some(Request::Inode(inode, InodeRequest::Lock(lock.clone()))));
                let record = Arc::make_mut(record);
                record.members = self.grants;
                record.stamp.seq = record.stamp.seq.max(record.prev.seq.saturating_add(1));
            }
            InodeRequest::Prepare { grant, .. } => *grant = self.grants[0].unwrap_or(*grant),
            _ => {}
        }
    }

    fn ask(&mut self, request: impl Fn(ServerId) -> Option<Request>) {
        for server in SetId(0).servers() {
            self.events
                .extend(request(server).map(|request| (server.slot(), Event::Request(CALLER, request))));
        }
        self.settle();
    }

    fn wait(&mut self, pause: Duration) {
        self.clock.pass(pause);
        self.settle();
    }

    /// Runs the servers until they have nothing more to say to each other.
    fn settle(&mut self) {
        loop {
            while let Some((machine, event)) = self.events.pop_front() {
                if machine >= SET_SIZE || Combiner::wants(&event) {
                    self.combiners[machine % SET_SIZE].handle(event);
                } else {
                    self.servers[machine].handle(event);
                }
            }
            (0..2 * SET_SIZE).for_each(|machine| self.run(machine));
            if self.events.is_empty() {
                return;
            }
        }
    }

    fn run(&mut self, machine: usize) {
        let slot = machine % SET_SIZE;
        let (server, mut actions) = (&mut self.servers[slot], Vec::new());
        if machine == slot {
            server.run(&mut actions)
        } else {
            self.combiners[slot].run(&mut actions)
        };
        while machine == slot
            && let Some(job) = server.poll_job()
        {
            server.handle_done(job.run());
            server.run(&mut actions);
        }
        assert!(server.failure().is_none(), "{:?}", server.failure());
        self.events.extend(actions.into_iter().filter_map(|action| match action {
            Action::Send(to, request) if to.set() == SetId(0) => {
                Some((to.slot(), Event::Request(LinkId(machine as u64), request)))
            }
            Action::Reply(CALLER, Reply::Inode(_, InodeReply::Granted(_, grant))) => {
                self.grants[slot] = Some(grant.id);
                None
            }
            Action::Reply(link, reply) if link != CALLER => {
                Some((link.0 as usize, Event::Reply(ServerId(slot as u16), reply)))
            }
            _ => None,
        }));
    }
}
