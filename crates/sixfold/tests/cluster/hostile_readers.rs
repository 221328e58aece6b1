//! A real server's memory stays bounded, whatever read-only sessions ask for and leave unread.

use std::fs;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use sixfold_cluster::{Access, Connection, Options, Runtime};
use sixfold_fs::inode::Kind;
use sixfold_fs::item::Family;
use sixfold_fs::ops::{self, ReadLink, SetAttrs};
use sixfold_fs::{Client, Config, Locking, NewInode};
use sixfold_protocol::access::Role;
use sixfold_protocol::machine::{Action, Event, Machine, Sixfold};
use sixfold_protocol::message::{Forward, Hello, InodeRequest, Lease, Request, Want};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::reference::Flags;
use sixfold_protocol::validate::{ITEM_BYTES_MAX, REFERENCES_MAX};
use sixfold_protocol::{ClientId, InodeId, Instant, OpId, ServerId, SetId, Version};
use sixfold_transport::{Channel, Outgoing, Policy, SystemClock};

use crate::support::{Cluster, Node, eventually, noise};

const MIB: usize = 1 << 20;
const SERVER: ServerId = ServerId(0);

/// The most memory that the server has ever had, in MiB.
fn peak_memory(cluster: &Cluster) -> usize {
    let pid = cluster.pid(Node::Server(0)).expect("the server is running").as_raw_nonzero();
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
}

/// A session that reads nothing.
struct Deaf {
    access: Access,
    id: ClientId,
    channel: Channel,
}

impl Deaf {
    fn open(cluster: &Cluster, number: u64) -> Self {
        let access = cluster.access(Role::ReadOnly);
        let (id, channel) = (access.principal().client_id(number), access.call(SERVER).unwrap());
        let (volume, name) = (access.volume().id(), format!("deaf {number}"));
        let mut session = Self { access, id, channel };
        session.send([Request::Hello(Hello {
            volume,
            server: SERVER,
            client: id,
            serial: 1,
            host: None,
            name,
            read_only: true,
            release: Default::default(),
            borrowed: Vec::new(),
            is_home: false,
        })]);
        session
    }

    fn send(&mut self, requests: impl IntoIterator<Item = Request>) -> bool {
        let mut bytes = Vec::new();
        for request in requests {
            let mut frame = Vec::new();
            self.access.encode(Outgoing::Request(request), &mut frame);
            bytes.extend((frame.len() as u32).to_le_bytes().into_iter().chain(frame));
        }
        self.channel.write_all(&bytes).and_then(|()| self.channel.flush()).is_ok()
    }
}

/// Has many sessions send batches of the same request, until the server drops them. Returns how much it grew.
fn flood(
    cluster: &Cluster,
    sessions: Range<u64>,
    batch: usize,
    request: impl Fn(ClientId, u64) -> Request,
) -> usize {
    let before = peak_memory(cluster);
    let mut sessions = Vec::from_iter(sessions.map(|number| Deaf::open(cluster, number)));
    let mut serials = 0..;
    eventually("the server drops them all", || {
        sessions.retain_mut(|session| {
            let id = session.id;
            session.send(serials.by_ref().take(batch).map(|serial| request(id, serial)))
        });
        sessions.is_empty()
    });
    peak_memory(cluster) - before
}

/// Waits until the server has settled on a version of an inode.
fn version(cluster: &Cluster, inode: InodeId) -> Version {
    let (admin, mut at) = (Connection::open(&cluster.access(Role::Admin), Options::default()).unwrap(), None);
    eventually("the server hears of the commit", || {
        let client = admin.client().clone();
        let answer = admin.block_on(async move { client.ask(SERVER, Query::Inspect(vec![inode])).await });
        let Ok(Answer::Inspected(copies)) = answer else { return false };
        let state = copies[0].replica_state;
        at = Some(state.last).filter(|&last| last == state.committed && last != Version::ZERO);
        at.is_some()
    });
    admin.close();
    at.unwrap()
}

#[test]
fn sessions_that_never_read_their_fragments_cost_only_their_credit() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    // Small writes leave the fragments in the server's memory, where nothing limits how fast they are served.
    let mut file = fs::File::create(cluster.path(0, "file")).unwrap();
    noise(1, 2 * MIB).chunks(64 << 10).for_each(|chunk| file.write_all(chunk).unwrap());
    let inode = InodeId(file.metadata().unwrap().ino());
    let at = version(&cluster, inode);
    let fetch = |_, serial| {
        Request::Inode(inode, InodeRequest::Fetch { serial, at, want: Want::Fragments(0..Want::STRIPES_MAX) })
    };
    // A batch of four is within the credit, which is overdrawn only because the replies stay unread.
    for (sessions, batch) in [(1..17, 4), (17..33, 400)] {
        let grown = flood(&cluster, sessions, batch, fetch);
        println!("16 sessions took {grown} MiB with batches of {batch}");
        assert!(grown < 16 * 24);
    }
    fs::write(cluster.path(0, "after"), "").unwrap();
}

/// A writer that adds a target of 12 MiB to each change of a symlink, once it knows which inode that is.
struct Inflater(Client, Arc<OnceLock<InodeId>>);

impl Machine<Sixfold> for Inflater {
    fn handle(&mut self, event: Event) {
        self.0.handle(event);
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        let due = self.0.run(actions);
        for action in actions {
            if let Action::Send(_, Request::Inode(inode, InodeRequest::Append { entry, .. })) = action
                && self.1.get() == Some(inode)
            {
                let target = Some(vec![b'x'; ITEM_BYTES_MAX].into());
                Arc::make_mut(entry).change.items.insert(Family::Target.key(&[]), target);
            }
        }
        due
    }
}

#[test]
fn sessions_that_never_read_a_huge_link_are_dropped_one_by_one() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let access = cluster.access(Role::Client);
    let config = Config::new(access.volume().id(), 1, access.principal().client_id(1));
    let client = Client::new(Config { locking: Locking::Eager, ..config }, Arc::new(SystemClock));
    let (inflated, (made, link)) = (Arc::<OnceLock<_>>::default(), mpsc::channel());
    let writer = Runtime::start(Inflater(client.clone(), inflated.clone()), &access).unwrap();
    let new = NewInode { kind: Kind::Symlink, mode: 0o777, uid: 0, gid: 0, device: 0, target: "x".into() };
    client.clone().spawn(async move {
        let link = client.create(InodeId::ROOT, "link".into(), new).await.unwrap().0;
        // Anybody may finish the link's birth, with its true target. Only this writer can make the change that follows.
        client.set_attrs(link, SetAttrs::default()).await.unwrap();
        inflated.set(link).unwrap();
        client.set_attrs(link, SetAttrs::default()).await.unwrap();
        made.send((link, client.seen(link).unwrap())).unwrap();
    });
    writer.wake();
    let (inode, seq) = link.recv().unwrap();
    eventually("the server has the target", || version(&cluster, inode).seq >= seq);
    writer.with(|inflater| inflater.0.leave());
    assert!(fs::read_link(cluster.path(0, "link")).is_err(), "the target is not huge");

    let at = version(&cluster, inode);
    let grown = flood(&cluster, 1..17, 400, |client, serial| {
        let forward = Forward {
            serial,
            id: OpId { client, counter: serial },
            op: ops::Request::new(ReadLink, Default::default()).encode(),
            in_doubt: false,
            confirmed: 0,
            seen: None,
            start_by: Instant(u64::MAX),
            lease_from: serial.is_multiple_of(4).then_some(Instant(0)),
            reaches_five: true,
            is_clean: false,
            park_for: Duration::ZERO,
            due_at: Default::default(),
            receipt: None,
        };
        let fetch = InodeRequest::Fetch { serial, at, want: Want::Items(Family::Target.keys()) };
        Request::Inode(
            inode,
            if serial.is_multiple_of(2) { InodeRequest::Forward(forward.into()) } else { fetch },
        )
    });
    println!("16 sessions took {grown} MiB");
    // Each may leave 64 MiB unread, and one reply more.
    assert!(grown < 16 * (64 + ITEM_BYTES_MAX / MIB));
    fs::write(cluster.path(0, "after"), "").unwrap();
}

#[test]
fn open_references_that_have_been_removed_take_no_memory() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let inodes = Vec::from_iter((1..=1_000_000).map(|number| InodeId::new(number, SetId(0), false)));
    let mut sessions: Vec<Deaf> = Vec::new();
    let mut add_and_remove = |number| {
        let mut session = Deaf::open(&cluster, number);
        for flags in [Flags::KEEPS, Flags::empty()] {
            let lists =
                inodes.chunks(REFERENCES_MAX).map(|list| list.iter().map(|&it| (it, flags)).collect());
            assert!(session.send(lists.map(|references| Request::References { serial: None, references })));
        }
        sessions.push(session);
        sessions.iter_mut().for_each(|session| assert!(session.send([Request::Ping(Lease::default())])));
        peak_memory(&cluster)
    };
    let peaks = Vec::from_iter((1..=10).map(&mut add_and_remove));
    println!("peaks in MiB: {peaks:?}");
    assert!(peaks[9] < peaks[1] + 8 * 8);
}
