//! Real servers and mounts outlive a peer that sends what no client of ours would.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use sixfold_cluster::{Access, Connection, Options, Runtime};
use sixfold_fs::inode::{self, Attrs, Decider, Intent, Kind};
use sixfold_fs::item::DirEntry;
use sixfold_fs::ops::{self, Birth, Edit, GetXattr, SetAttrs, SetName, Vote};
use sixfold_fs::{Client, Config};
use sixfold_protocol::access::Role;
use sixfold_protocol::item::Key;
use sixfold_protocol::machine::{Action, Event, Machine, Sixfold};
use sixfold_protocol::message::{Forward, InodeRequest, Reply, Request, Want};
use sixfold_protocol::{
    ClientId, FILE_BYTES_MAX, InodeId, Instant, OpId, SET_SIZE, ServerId, SetId, Version, WallTime,
};
use sixfold_transport::SystemClock;

use crate::support::{Cluster, Node, eventually};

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
                lease_from: None,
                reaches_five: true,
                is_clean: false,
                park_for: Default::default(),
                due_at: Default::default(),
                receipt: None,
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

/// Connects to server 0 again and again, and sends requests without a hello.
struct Flooder {
    is_connected: bool,
    ended: Sender<()>,
}

impl Machine<Sixfold> for Flooder {
    fn handle(&mut self, event: Event) {
        if let Event::Lost(_) = event {
            self.is_connected = false;
            _ = self.ended.send(());
        }
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        if !std::mem::replace(&mut self.is_connected, true) {
            actions.push(Action::Connect(ServerId(0)));
            actions.extend((0..100).map(|_| Action::Send(ServerId(0), Request::Goodbye)));
        }
        Instant(u64::MAX)
    }
}

#[test]
fn requests_before_the_hello_do_not_flood_the_log() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (began, (ended, endings)) = (std::time::Instant::now(), mpsc::channel());
    let flood = Runtime::start(Flooder { is_connected: false, ended }, &cluster.access(Role::ReadOnly));
    (0..300).for_each(|_| endings.recv_timeout(PATIENCE).unwrap());
    eventually("the log says that it has left lines out", || {
        let lines = cluster.log(Node::Server(0)).matches("turned a client away").count();
        assert!(lines as u64 <= 101 + began.elapsed().as_secs(), "{lines} lines");
        cluster.log(Node::Server(0)).contains("suppressed=")
    });
    drop(flood);
}

/// Runs `work` on a client that has this role.
fn act_as<F>(role: Role, cluster: &Cluster, work: impl FnOnce(Client) -> F)
where
    F: Future<Output = sixfold_fs::Result<()>> + Send + 'static,
{
    let connection = Connection::open(&cluster.access(role), Options::default()).unwrap();
    connection.block_on(work(connection.client().clone())).unwrap();
    connection.close();
}

#[test]
fn a_false_count_of_inode_numbers_does_not_stop_creates() {
    let cluster = Cluster::up("--sets 1 --mounts 2");
    fs::write(cluster.path(0, "file"), "before").unwrap();
    for (role, expected) in [(Role::Client, Err(sixfold_fs::Error::NotPermitted)), (Role::Admin, Ok(()))] {
        act_as(role, &cluster, async move |client| {
            let size = SetAttrs { size: Some(1 << 60), ..SetAttrs::default() };
            assert_eq!(client.set_attrs(InodeId::VOLUME, size).await.map(drop), expected);
            Ok(())
        });
    }
    fs::write(cluster.path(1, "new"), "after").unwrap();
    assert_eq!(fs::read_to_string(cluster.path(1, "file")).unwrap(), "before");
}

/// Makes an edit of one inode, with none of the other parts of its transaction.
async fn edit_alone(client: &Client, inode: InodeId, edit: Edit) -> sixfold_fs::Result<()> {
    let deciders = vec![Decider { inode, role: inode::Role::Directory, seen: 0 }];
    let intent = Intent {
        tx: client.new_id(),
        slot: 0,
        rank: 0,
        deciders,
        edits: vec![edit],
        time: WallTime(0),
        mtime: None,
        patience_ms: 0,
        laid_at: None,
        host: None,
    };
    client.apply(inode, Vote { decides: Some(Vec::new()), ..Vote::new(intent) }).await.map(drop)
}

async fn add_name(client: &Client, name: String, inode: InodeId, kind: Kind) -> sixfold_fs::Result<()> {
    let to = Some(DirEntry::new(inode, kind));
    edit_alone(client, InodeId::ROOT, SetName { name: name.into(), from: None, to }.into()).await
}

#[test]
fn a_mount_outlives_inodes_whose_attributes_are_absurd() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    act_as(Role::Client, &cluster, async |client| {
        let kinds = [Kind::File, Kind::Directory, Kind::Symlink, Kind::CharDevice];
        let extremes = [(1, 0, i128::MIN), (u32::MAX, FILE_BYTES_MAX, i128::MAX)];
        // Every kind of inode appears under the id of a file, and under that of a directory.
        for number in 0..16 {
            let (is_directory, (links, size, time)) = (number % 2 == 0, extremes[number / 2 % 2]);
            let inode = InodeId::new((1 << 40) + number as u64, SetId(0), is_directory);
            let plain = Attrs::new(kinds[number / 4], 0o7777, WallTime(time));
            let attrs = Attrs { links, size, uid: links, device: u32::MAX, parent: inode, ..plain };
            edit_alone(
                &client,
                inode,
                Birth { attrs, target: "\0".into(), pointer: None, lists: Default::default() }.into(),
            )
            .await?;
            add_name(&client, number.to_string(), inode, kinds[usize::from(is_directory)]).await?;
        }
        Ok(())
    });
    let script = "ls -lR; for f in *; do head -c1 $f; tail -c1 ./$f/x; readlink $f; getfattr -d $f; \
        dd if=/dev/zero of=$f count=1 oflag=append conv=notrunc,nocreat; chmod 700 $f; touch -h $f; ln $f l$f; \
        mkdir $f/d; mv $f/d d$f; mv d$f $f/; flock -n $f true; truncate -cs 5 $f; mv $f m$f; rm -r m$f; done";
    Command::new("sh").args(["-c", script]).current_dir(cluster.path(0, "")).output().unwrap();
    fs::write(cluster.path(0, "after"), "").unwrap();
}

#[test]
fn a_name_that_leads_to_no_possible_inode_gives_an_io_error() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let ids = [InodeId::VOLUME, InodeId::ROOT, InodeId::END];
    act_as(Role::Client, &cluster, async move |client| {
        for inode in ids {
            add_name(&client, inode.to_string(), inode, Kind::File).await?;
        }
        Ok(())
    });
    for inode in ids {
        let error = fs::metadata(cluster.path(0, &inode.to_string())).unwrap_err();
        assert_eq!(error.raw_os_error(), Some(libc::EIO), "inode {inode}");
    }
}
