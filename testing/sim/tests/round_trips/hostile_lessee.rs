//! What a client can do to others by taking read leases, renewing them all the time, and answering no recall.

use std::sync::mpsc;

use sixfold_fs::Locking;
use sixfold_fs::ops::{self, Lookup, Op, Stat};
use sixfold_protocol::message::{Forward, Hello, InodeRequest, Lease, Request};
use sixfold_protocol::timing::{HOSTED_LEASE, LEADER_TICK, LEASE_MAX};
use sixfold_protocol::{ClientId, Clock, InodeId, OpId, ServerId};
use sixfold_server::Limits;

use crate::lockstep::{Lockstep, ROUND, VOLUME};

const HOSTILE: ClientId = ClientId(9);

/// All the inodes here are in the root's group, and so have one home.
struct Siege {
    world: Lockstep,
    home: ServerId,
    asked: u64,
}

impl Siege {
    fn new(mut world: Lockstep) -> Self {
        let home = InodeId::ROOT.set().server(InodeId::ROOT.group().homes()[0]);
        let hello = Hello {
            volume: VOLUME,
            server: home,
            client: HOSTILE,
            serial: 1,
            host: None,
            name: String::new(),
            read_only: false,
            release: Default::default(),
            borrowed: Vec::new(),
            is_home: false,
        };
        world.send_as_stranger(home, Request::Hello(hello));
        world.round();
        Self { world, home, asked: 0 }
    }

    fn ask_for_a_lease(&mut self, inode: InodeId, read: impl Into<Op>) {
        self.asked += 1;
        let now = self.world.time.now();
        let forward = Forward {
            serial: self.asked,
            id: OpId { client: HOSTILE, counter: self.asked },
            op: ops::Request::new(read, Default::default()).encode(),
            in_doubt: false,
            confirmed: 0,
            seen: None,
            start_by: now + LEASE_MAX,
            lease_from: Some(now),
            reaches_five: true,
            is_clean: false,
            park_for: Default::default(),
            due_at: Default::default(),
            receipt: None,
        };
        self.world.send_as_stranger(self.home, Request::Inode(inode, InodeRequest::Forward(forward.into())));
    }

    fn renew_and_pass_a_round(&mut self) {
        let from = self.world.time.now();
        self.world.send_as_stranger(self.home, Request::Ping(Lease { from, lasts: LEASE_MAX }));
        self.world.send_as_stranger(self.home, Request::RenewReadLeases(from));
        self.world.round();
    }
}

#[test]
fn a_client_that_renews_and_answers_no_recall_delays_only_one_write() {
    let mut world = Lockstep::new(Locking::Home);
    let files = ["a", "b", "c"].map(|name| world.create(name.into()));
    world.pass(LEASE_MAX);
    let mut siege = Siege::new(world);
    let besiege = |siege: &mut Siege| {
        files.iter().for_each(|&file| siege.ask_for_a_lease(file, Stat));
        siege.renew_and_pass_a_round();
    };
    let mut delays = Vec::new();
    for _ in 0..3 {
        (0..3000).for_each(|_| besiege(&mut siege));
        for file in files {
            let (client, (answer, answered)) = (siege.world.clients[1].clone(), mpsc::channel());
            client
                .clone()
                .spawn(async move { answer.send(client.append(file, "line".into()).await).unwrap() });
            let mut delay = ROUND;
            while answered.try_recv().map(Result::unwrap).is_err() {
                besiege(&mut siege);
                delay += ROUND;
                assert!(delay <= HOSTED_LEASE.least() + LEADER_TICK + 10 * ROUND);
            }
            delays.push(delay);
        }
    }
    assert!(delays[0] > HOSTED_LEASE.least() / 2, "the first write has met no lease");
    assert!(delays[1..].iter().all(|delay| *delay < 10 * ROUND), "{delays:?}");
}

/// While a directory keeps changing, each name that is looked up gets a lease of its own, even one that is absent.
#[test]
fn leases_on_ever_more_names_take_no_more_of_the_heap_than_the_homes_limit_allows() {
    let limits = Limits::tiny();
    let mut siege = Siege::new(Lockstep::with_limits(Locking::Home, limits));
    let heap = allocation_counter::measure(|| {
        for round in 0..3000 {
            if round % 100 == 0 {
                let name = format!("{round}").into();
                let (client, file) = (siege.world.clients[round / 100 % 2].clone(), siege.world.file);
                client
                    .clone()
                    .spawn(async move { _ = client.link(file, InodeId::ROOT, name).await.unwrap() });
            }
            for _ in 0..100 {
                let name = format!("{:255}", siege.asked).into();
                siege
                    .ask_for_a_lease(InodeId::ROOT, Lookup { name, with_attrs: false, with_contents: false });
            }
            siege.renew_and_pass_a_round();
        }
    });
    let (growth, limit) = (heap.bytes_max as usize, limits.home_bytes);
    println!("{growth} bytes for {} leases", siege.world.of_homes().leases_given);
    assert!(growth > limit / 2, "the home has given too few leases for this to prove anything");
    assert!(growth <= 2 * limit, "the leases take {growth} bytes, and the limit is {limit}");
}
