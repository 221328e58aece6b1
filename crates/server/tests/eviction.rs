//! An evicted client may not have heard, so the server must treat it as it would any silent one.

use std::sync::Arc;
use std::time::Duration;

use sixfold_proto::machine::{Action, Event, LinkId, Machine};
use sixfold_proto::message::{Hello, InodeReply, InodeRequest, Lock, Mode, Reply, Request};
use sixfold_proto::query::Query;
use sixfold_proto::time::{LEASE_MAX, ManualClock};
use sixfold_proto::{BootId, ClientId, InodeId, Instant, OpId, ServerId, TenureId, VolumeId, WallTime};
use sixfold_server::{Config, Server};
use sixfold_store::{Identity, MemoryDisk, Options, Store};

const SERVER: Identity = Identity { volume: VolumeId(1), server: ServerId(0) };
const STUCK: u64 = 1;
const WAITER: u64 = 2;

/// One server, whose clock moves only when told to.
struct Bench(Server, Arc<ManualClock>);

impl Bench {
    fn new() -> Self {
        let store = Store::open(MemoryDisk::default(), SERVER, Options::default()).unwrap();
        let mut client = sixfold_client::Config::new(SERVER.volume, 1, ClientId(0));
        client.host = Some(SERVER.server);
        let clock = Arc::new(ManualClock::default());
        let mut bench = Self(Server::new(Config { client, boot: BootId(1) }, store, clock.clone()), clock);
        bench.pass(2 * LEASE_MAX);
        bench
    }

    fn pass(&mut self, time: Duration) -> Vec<(LinkId, Reply)> {
        self.1.pass(time);
        let mut actions = Vec::new();
        self.0.run(&mut actions);
        let reply = |action| if let Action::Reply(link, reply) = action { Some((link, reply)) } else { None };
        actions.into_iter().filter_map(reply).collect()
    }

    fn send(&mut self, link: u64, request: Request) -> Vec<(LinkId, Reply)> {
        self.0.handle(Event::Request(LinkId(link), request));
        self.pass(Duration::ZERO)
    }

    fn hello(&mut self, link: u64, client: u64) -> Vec<(LinkId, Reply)> {
        let (Identity { volume, server }, client, name) = (SERVER, ClientId(client), String::new());
        let hello = Hello { volume, server, client, serial: link, lease: LEASE_MAX, host: None, name };
        self.send(link, Request::Hello(hello))
    }
}

fn lock(client: u64) -> Request {
    let (tenure, ticket) = (TenureId(client), OpId { time: WallTime(0), client: ClientId(client) });
    let lock = Lock { tenure, ticket, mode: Mode::Exclusive, polite: false, cells: None };
    Request::Inode(InodeId::ROOT, InodeRequest::Lock(lock))
}

fn grants(replies: &[(LinkId, Reply)]) -> bool {
    replies.iter().any(|(_, reply)| matches!(reply, Reply::Inode(_, InodeReply::Granted(..))))
}

#[test]
fn an_evicted_holder_keeps_its_grant_for_its_lease_and_gets_no_new_session() {
    let mut bench = Bench::new();
    bench.hello(STUCK, STUCK);
    bench.hello(WAITER, WAITER);
    assert!(grants(&bench.send(STUCK, lock(STUCK))));
    assert!(!grants(&bench.send(WAITER, lock(WAITER))));

    let replies = bench.send(WAITER, Request::Query(0, Query::Evict(ClientId(STUCK))));
    assert!(replies.contains(&(LinkId(STUCK), Reply::Evicted)) && !grants(&replies));
    assert_eq!(bench.hello(3, STUCK), [(LinkId(3), Reply::Evicted)]);
    assert!(!grants(&bench.pass(LEASE_MAX)));
    assert!(
        !bench.send(STUCK, Request::Ping(Instant(0))).iter().any(|(_, to)| matches!(to, Reply::Pong { .. }))
    );
    assert!(grants(&bench.pass(LEASE_MAX / 4)));
}
