//! A peer that sends whatever it is told to, and ways to watch a cluster meanwhile.

use std::collections::HashMap;
use std::fs;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use sixfold_cluster::{Access, Runtime};
use sixfold_fs::ops;
use sixfold_protocol::access::Role;
use sixfold_protocol::entry::{Change, LogEntry, Redundancy};
use sixfold_protocol::machine::{Action, Event, Machine, Sixfold};
use sixfold_protocol::message::{
    Forward, Grant, Hello, InodeReply, InodeRequest, Lease, Lock, Mode, Reply, Request,
};
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{
    ClientId, Clock, FRAGMENT, InodeId, Instant, OpId, SET_SIZE, ServerId, SetId, TermId, Ticket, Version,
};
use sixfold_transport::{SystemClock, random};

use crate::support::{Cluster, Node};

/// Has a session with each server of set 0, and keeps them alive.
pub(crate) struct Peer {
    pub(crate) id: ClientId,
    runtime: Runtime<Puppet>,
    replies: Receiver<(ServerId, InodeReply)>,
}

struct Puppet {
    actions: Vec<Action>,
    ping_at: Instant,
    tickets: HashMap<ServerId, (Ticket, Instant)>,
    replies: Sender<(ServerId, InodeReply)>,
}

impl Machine<Sixfold> for Puppet {
    fn handle(&mut self, event: Event) {
        match event {
            Event::Reply(server, Reply::Pong { ticket, .. }) => {
                self.tickets.insert(server, (ticket, SystemClock.now()));
            }
            Event::Reply(server, Reply::Inode(_, reply)) => _ = self.replies.send((server, reply)),
            Event::Reply(server, Reply::Rejected(reason)) => println!("server {server} refuses: {reason}"),
            _ => {}
        }
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        actions.append(&mut self.actions);
        let now = SystemClock.now();
        if now >= self.ping_at {
            self.ping_at = now + Duration::from_millis(300);
            let ping = Request::Ping(Lease { from: now, lasts: LEASE_MAX });
            actions.extend(SetId(0).servers().map(|server| Action::Send(server, ping.clone())));
        }
        self.ping_at
    }
}

impl Peer {
    pub(crate) fn open(access: &Access) -> Self {
        let (client, volume) = (access.principal().client_id(random()), access.volume().id());
        let read_only = access.principal().role == Role::ReadOnly;
        let hello = |server| Hello {
            volume,
            server,
            client,
            read_only,
            serial: 1,
            host: None,
            name: "peer".into(),
            release: Default::default(),
            borrowed: Vec::new(),
            is_home: false,
        };
        let greet = |server| [Action::Connect(server), Action::Send(server, Request::Hello(hello(server)))];
        let (actions, (sender, replies)) = (SetId(0).servers().flat_map(greet).collect(), mpsc::channel());
        let puppet = Puppet { actions, ping_at: Instant(0), tickets: HashMap::new(), replies: sender };
        let runtime = Runtime::start(puppet, access).unwrap();
        crate::support::eventually("all six answer", || runtime.with(|it| it.tickets.len() == SET_SIZE));
        Self { id: client, runtime, replies }
    }

    pub(crate) fn send(&self, server: u16, inode: InodeId, requests: impl IntoIterator<Item = InodeRequest>) {
        let send = |request| Action::Send(ServerId(server), Request::Inode(inode, request));
        let actions = Vec::from_iter(requests.into_iter().map(send));
        self.runtime.with(|it| it.actions.extend(actions));
    }

    pub(crate) fn send_to_all(&self, inode: InodeId, request: InodeRequest) {
        (0..SET_SIZE as u16).for_each(|server| self.send(server, inode, [request.clone()]));
    }

    pub(crate) fn reply(&self) -> (ServerId, InodeReply) {
        self.replies.recv_timeout(Duration::from_secs(30)).expect("a server answers")
    }

    /// A request for a lock, with an honest ticket.
    pub(crate) fn lock(&self, mode: Mode) -> InodeRequest {
        let latest =
            |it: &mut Puppet| it.tickets.values().map(|(then, at)| *then + (SystemClock.now() - *at)).max();
        let ticket = self.runtime.with(latest).unwrap();
        InodeRequest::Lock(Lock { term: TermId(random()), ticket, mode, fragments: None })
    }

    /// Takes an inode's lock on all six servers, and gives their grants.
    pub(crate) fn acquire(&self, inode: InodeId) -> [Grant; SET_SIZE] {
        self.send_to_all(inode, self.lock(Mode::Exclusive));
        let mut grants: [Option<Grant>; SET_SIZE] = Default::default();
        while grants.iter().any(Option::is_none) {
            if let (server, InodeReply::Granted(_, grant)) = self.reply() {
                grants[server.slot()] = Some(*grant);
            }
        }
        grants.map(Option::unwrap)
    }

    /// Has all six servers apply a change after the version `prev`.
    pub(crate) fn commit(&self, inode: InodeId, prev: Version, change: Change<FRAGMENT>) {
        let version = Version { seq: prev.seq + 1, term: TermId(random()), ..prev };
        let entry =
            LogEntry { version, prev, members: Default::default(), change, redundancy: Redundancy::None };
        self.send_to_all(inode, InodeRequest::Append { entry: Arc::new(entry), committed: version });
        self.release(inode);
    }

    /// Also waits until the servers have served, or refused, all earlier requests about the inode.
    pub(crate) fn release(&self, inode: InodeId) {
        self.send_to_all(inode, InodeRequest::Release { confirm: true });
        let replies = std::iter::from_fn(|| self.replies.recv_timeout(Duration::from_secs(5)).ok());
        replies.filter(|(_, reply)| *reply == InodeReply::Released).take(SET_SIZE).for_each(drop);
    }

    pub(crate) fn forward(&self, serial: u64, op: impl Into<ops::Op>) -> InodeRequest {
        InodeRequest::Forward(Box::new(Forward {
            serial,
            id: OpId { client: self.id, counter: serial },
            op: ops::Request::new(op, Default::default()).encode(),
            in_doubt: false,
            confirmed: 0,
            is_clean: false,
            seen: Some(0),
            start_by: Instant(u64::MAX),
            lease_from: None,
            reaches_five: true,
            park_for: Duration::ZERO,
            due_at: Default::default(),
            receipt: None,
        }))
    }
}

/// The most memory that a server has ever had, in MiB.
pub(crate) fn peak_memory(cluster: &Cluster, server: usize) -> usize {
    let pid = cluster.pid(Node::Server(server)).expect("the server is running").as_raw_nonzero();
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
}

/// Overwrites a file through mount 0 again and again for some seconds. Gives the slowest call and the errors.
pub(crate) fn keep_writing(cluster: &Cluster, name: &str, seconds: u64) -> (Duration, Vec<String>) {
    let (began, mut slowest, mut errors) = (std::time::Instant::now(), Duration::ZERO, Vec::new());
    while began.elapsed().as_secs() < seconds {
        let called = std::time::Instant::now();
        errors.extend(fs::write(cluster.path(0, name), "text").err().map(|error| error.to_string()));
        slowest = slowest.max(called.elapsed());
        std::thread::sleep(Duration::from_millis(100));
    }
    (slowest, errors)
}
