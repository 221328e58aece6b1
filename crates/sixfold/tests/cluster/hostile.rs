//! Real servers outlive a peer that sends what no client of ours would.

use std::fs;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use sixfold_cluster::{Access, Runtime};
use sixfold_fs::ops::{self, GetXattr};
use sixfold_fs::{Client, Config};
use sixfold_protocol::access::Role;
use sixfold_protocol::item::Key;
use sixfold_protocol::machine::{Action, Event, Machine, Sixfold};
use sixfold_protocol::message::{Forward, InodeRequest, Reply, Request, Want};
use sixfold_protocol::{ClientId, InodeId, Instant, OpId, SET_SIZE, Version};
use sixfold_transport::SystemClock;

use crate::support::{Cluster, Node};

const PATIENCE: Duration = Duration::from_secs(60);
/// The index's library cannot hold a key of over 65,535 bytes.
const OVERSIZED: usize = 70_000;

/// An ordinary client, whose requests are changed on their way out.
struct Tamperer {
    client: Client,
    tamper: fn(ClientId, &mut Request),
    /// Why each session ended, if its server said.
    endings: Sender<Option<String>>,
}

impl Tamperer {
    fn start(
        access: &Access,
        tamper: fn(ClientId, &mut Request),
    ) -> (Runtime<Self>, Receiver<Option<String>>) {
        let id = access.principal().client_id(1);
        let config = Config { read_only: true, ..Config::new(access.volume().id(), 1, id) };
        let (client, (endings, ended)) = (Client::new(config, Arc::new(SystemClock)), mpsc::channel());
        (Runtime::start(Self { client, tamper, endings }, access).unwrap(), ended)
    }
}

impl Machine<Sixfold> for Tamperer {
    fn handle(&mut self, event: Event) {
        match &event {
            Event::Reply(_, Reply::Rejected(reason)) => _ = self.endings.send(Some(reason.clone())),
            Event::Lost(_) => _ = self.endings.send(None),
            _ => {}
        }
        self.client.handle(event);
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        let due = self.client.run(actions);
        for action in actions {
            if let Action::Send(_, request) = action {
                (self.tamper)(self.client.id(), request);
            }
        }
        due
    }
}

/// Has a read-only client look a file up, and returns why a server ended its session.
///
/// The client fetches the name, or forwards the lookup if the kill has left the directory in need of recovery.
/// So `tamper` must change both kinds of request, or the attack would sometimes never be sent.
fn refusal_of(tamper: fn(ClientId, &mut Request)) -> String {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::write(cluster.path(0, "file"), "before").unwrap();
    // A server that starts moves its WAL into its index, which is where a long key does harm.
    cluster.kill((0..SET_SIZE).map(Node::Server));
    cluster.dev("start --servers").succeeded();
    let (runtime, endings) = Tamperer::start(&cluster.access(Role::ReadOnly), tamper);
    runtime.with(|Tamperer { client, .. }| {
        let own = client.clone();
        client.spawn(async move { drop(own.lookup(InodeId::ROOT, "file".into()).await) });
    });
    let reason = endings.recv_timeout(PATIENCE).unwrap().expect("a server has died");
    fs::write(cluster.path(0, "file"), "after").unwrap();
    assert!((0..SET_SIZE).all(|server| cluster.pid(Node::Server(server)).is_some()));
    reason
}

#[test]
fn no_server_dies_of_a_forwarded_read_of_an_oversized_name() {
    let reason = refusal_of(|client, request| {
        if let Request::Inode(_, request @ (InodeRequest::Fetch { .. } | InodeRequest::Forward(_))) = request
        {
            *request = InodeRequest::Forward(Box::new(Forward {
                serial: 0,
                id: OpId { client, counter: 1 },
                op: ops::Request::new(GetXattr(vec![b'x'; OVERSIZED].into()), Default::default()).encode(),
                in_doubt: false,
                confirmed: 0,
                seen: None,
                start_by: Instant(0),
            }));
        }
    });
    assert!(reason.contains("the length of a name is 70000"), "{reason}");
}

#[test]
fn no_server_dies_of_a_fetch_with_an_oversized_key() {
    let reason = refusal_of(|_, request| {
        if let Request::Inode(_, InodeRequest::Fetch { .. } | InodeRequest::Forward(_)) = request {
            let want = Want::Items(Key(vec![1; OVERSIZED].into())..Key(vec![2].into()));
            *request =
                Request::Inode(InodeId(1 << 40), InodeRequest::Fetch { serial: 0, at: Version::ZERO, want });
        }
    });
    assert!(reason.contains("the length of a key is 70000"), "{reason}");
}
