//! A credential that every server knows to be revoked must stay so.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::process::Signal;
use sixfold_cluster::{Access, Authority, Connection, Credential, Options, Volume};
use sixfold_protocol::access::Role;
use sixfold_protocol::generation::Greeting;
use sixfold_protocol::machine::{Action, Event, Machine, Sixfold};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::salvage::Plan;
use sixfold_protocol::{BootId, ClientId, InodeId, Instant, SET_SIZE, ServerId, VolumeId};
use sixfold_transport::{ServerIo, listen};

use crate::peer::Peer;
use crate::support::{Cluster, Node, Ran, eventually, sixfold};

fn kept(cluster: &Cluster, server: usize) -> Option<Volume> {
    Volume::load(&cluster.data(server).join("sixfold-volume.toml")).ok()
}

/// Copies the administrator's folder.
fn copy_papers(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    Ran::new(
        Command::new("cp").arg("-a").args(["volume.toml", "credentials"].map(|name| from.join(name))).arg(to),
    )
    .succeeded();
}

fn is_refused_by_all(access: &Access, servers: impl IntoIterator<Item = u16>) -> bool {
    let refuses =
        |server| access.offer(ServerId(server)).is_err_and(|fault| fault.to_string().contains("is revoked"));
    servers.into_iter().all(refuses)
}

/// As in docs/install.md, a server has the volume file that it was installed with, and its newer one is on its disk.
/// The thief is sure to reach the new disk's server first, because its peers are paused.
/// Once they run again, `signed` is given the description that they had, and returns the one that all must
/// come to.
fn replace_a_disk_after_a_revocation(
    cluster: &Cluster,
    installed: Vec<u8>,
    thief: &Access,
    signed: impl FnOnce(Volume) -> Volume,
) {
    let (revoked, others) = (kept(cluster, 0).unwrap(), [0, 1, 2, 4, 5].map(Node::Server));
    // The thief's description has a higher version, and revokes the real clients. It may well list the thief.
    let client = cluster.access(Role::Client).principal().credential;
    let forged =
        |from: &Volume| (0..100).fold(from.with_revoked(client), |next, _| next.with_insecure(false));
    let thieves = [thief.volume(), &revoked].map(|from| thief.with_volume(forged(from)));
    assert!(is_refused_by_all(&thieves[0], 0..6), "the credential is refused at first");

    cluster.kill([Node::Server(3)]);
    fs::remove_dir_all(cluster.data(3)).unwrap();
    fs::write(cluster.volume_file(), installed).unwrap();
    others.into_iter().for_each(|server| cluster.pause(server));
    cluster.dev("start --servers").succeeded();
    thieves.iter().for_each(|thief| drop(thief.offer(ServerId(3))));
    others.into_iter().for_each(|server| cluster.signal(server, Signal::CONT));

    let revoked = signed(revoked);
    eventually("the server has a newer description", || kept(cluster, 3).is_some());
    assert!((0..SET_SIZE).all(|server| kept(cluster, server).as_ref() == Some(&revoked)));
    eventually("it refuses the thief", || is_refused_by_all(&thieves[0], 0..6));
}

#[test]
fn a_revocation_outlasts_the_replacement_of_a_disk() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let (installed, thief) = (fs::read(cluster.volume_file()).unwrap(), cluster.access(Role::Admin));
    cluster.tool("credential revoke admin").succeeded();
    eventually("all have heard", || {
        cluster.tool("volume show").succeeded().matches("has version 2").count() == SET_SIZE
    });
    replace_a_disk_after_a_revocation(&cluster, installed, &thief, |revoked| revoked);
}

#[test]
fn a_volume_from_before_signatures_keeps_its_revocations_and_hands_them_on_only_once_they_are_signed() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    cluster.dev("down").succeeded();
    let text = fs::read_to_string(cluster.volume_file()).unwrap();
    let installed: String =
        text.split_inclusive('\n').filter(|line| !line.starts_with("signature")).collect();
    fs::write(cluster.volume_file(), &installed).unwrap();
    let thief = cluster.access(Role::Admin);
    let revoked = thief.volume().with_revoked(thief.principal().credential);
    (0..SET_SIZE).for_each(|server| revoked.save(&cluster.data(server).join("sixfold-volume.toml")).unwrap());
    cluster.dev("start --servers").succeeded();
    let client = Credential::load(&cluster.credential("client")).unwrap();
    let fetch = || Access::fetch(&revoked.addresses()[..1], client.clone());
    replace_a_disk_after_a_revocation(&cluster, installed.into(), &thief, |revoked| {
        eventually("the new disk's server breaks off with its peers", || {
            cluster.log(Node::Server(3)).contains("revocations that nobody has signed")
        });
        assert!(fetch().is_err_and(|error| error.to_string().contains("not signed")));
        // The administrator's file is still the one that was installed.
        let shown = cluster.tool("volume show").output;
        assert!(String::from_utf8_lossy(&shown.stderr).contains("revocations on servers 0, 1, 2, 4, 5"));
        assert!(is_refused_by_all(&thief, [0, 1, 2, 4, 5]));
        let connection = Connection::start(&thief, Options::default()).unwrap();
        eventually("the new disk's server answers the thief, and shows it nothing", || {
            let (client, query) = (connection.client().clone(), Query::Inspect(vec![InodeId::ROOT]));
            let answer = connection.block_on(async move { client.ask(ServerId(3), query).await });
            answer.inspect(|answer| assert_eq!(*answer, Answer::Unable)).is_ok()
        });
        connection.close();

        fs::copy(cluster.data(0).join("sixfold-volume.toml"), cluster.volume_file()).unwrap();
        cluster.tool("volume show").succeeded();
        let signed = Volume::load(&cluster.volume_file()).unwrap();
        assert!(signed.supersedes(&revoked) && signed.version() == revoked.version());
        eventually("all have it", || {
            (0..SET_SIZE).all(|server| kept(&cluster, server).as_ref() == Some(&signed))
        });
        signed
    });
    assert_eq!(Some(fetch().unwrap().volume()), kept(&cluster, 0).as_ref());
}

/// "The command succeeds once four servers of every set have it." A server's credential is an admin's at every set.
#[test]
fn revoking_or_replacing_a_server_waits_for_every_set() {
    let cluster = Cluster::up("--sets 2 --mounts 0");
    assert!(cluster.access(Role::Server(ServerId(0))).offer(ServerId(6)).is_ok(), "the other set admits it");
    cluster.kill((SET_SIZE..2 * SET_SIZE).chain([0]).map(Node::Server));
    cluster
        .tool("volume replace 0 spare")
        .failed_with(&["too few servers of set 1", "nothing has been changed"]);
    cluster
        .tool("credential revoke server-0")
        .failed_with(&["too few servers of set 1", "nothing has been changed"]);
    cluster
        .tool("credential revoke server-0 --force")
        .failed_with(&["too few servers of set 1 have version 2"]);
}

#[test]
fn a_restored_folder_revokes_a_servers_credential_that_it_never_had() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let (backup, role) = (cluster.dir.join("backup"), Role::Server(ServerId(3)));
    copy_papers(&cluster.dir, &backup);
    cluster.kill([Node::Server(3)]);
    let replace = format!("volume replace 3 {} --force", cluster.access(role).volume().addresses()[3]);
    cluster.tool(&replace).succeeded();
    for command in [&replace, "credential revoke server-3 --force"] {
        let last = cluster.access(role);
        copy_papers(&backup, &cluster.dir);
        cluster.tool(command).succeeded();
        eventually("it is shut out", || is_refused_by_all(&last, [0, 1, 2, 4, 5]));
    }
    cluster.tool("credential issue server-3 --role server-3").failed_with(&["volume replace"]);
}

/// Before there were signatures, a replacement's credential was named nowhere but in the administrator's folder.
#[test]
fn a_restored_folder_revokes_a_servers_credential_that_no_description_names() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let volume = Volume::load(&cluster.volume_file()).unwrap();
    let authority = Authority::load(volume.id(), &cluster.credential("authority")).unwrap();
    let unnamed = Access::new(volume, authority.issue_in_memory(Role::Server(ServerId(3)))).unwrap();
    assert!(unnamed.offer(ServerId(0)).is_ok());
    cluster.tool("credential revoke server-3 --force").succeeded();
    eventually("it is shut out", || is_refused_by_all(&unnamed, [0, 1, 2, 4, 5]));
    assert!(cluster.tool("credential revoke server-3").succeeded().contains("revoked already"));
}

#[test]
fn revocations_that_two_copies_of_the_folder_made_unawares_are_merged() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let (copy, thieves) =
        (cluster.dir.join("copy"), [Role::Client, Role::ReadOnly].map(|role| cluster.access(role)));
    copy_papers(&cluster.dir, &copy);
    cluster.tool("credential revoke client").succeeded();
    cluster.dev("down").succeeded();
    let in_copy = |line: &str| sixfold(&format!("{line} --volume {{}}"), &[&copy.join("volume.toml")]);
    in_copy("credential revoke read-only --force").failed_with(&["version 2"]);
    cluster.dev("start --servers").succeeded();
    in_copy("volume show").succeeded();
    eventually("both are refused", || thieves.iter().all(|thief| is_refused_by_all(thief, 0..6)));
}

/// Stands for a server, but only answers: it never calls another.
struct Mute;

impl Machine<Sixfold> for Mute {
    fn handle(&mut self, _: Event) {}

    fn run(&mut self, _: &mut Vec<Action>) -> Instant {
        Instant(u64::MAX)
    }
}

#[test]
fn a_set_that_starts_from_an_old_file_asks_another_set_for_revocations() {
    let cluster = Cluster::up("--sets 2 --mounts 0");
    let (installed, thief) = (fs::read(cluster.volume_file()).unwrap(), cluster.access(Role::Client));
    cluster.dev("down").succeeded();
    cluster.tool("credential revoke client --force").failed_with(&["version 2"]);
    let informed = cluster.access(Role::Server(ServerId(0)));
    let listener = listen(&informed.volume().addresses()[0]).unwrap();
    let _server = ServerIo::new(listener).start(Mute, &informed).unwrap();
    fs::write(cluster.volume_file(), installed).unwrap();
    // Server 0's port is taken, and no other server of its set can start on a file.
    for server in 1..SET_SIZE {
        fs::remove_dir_all(cluster.data(server)).and_then(|()| fs::write(cluster.data(server), "")).unwrap();
    }
    cluster.dev("start --servers").failed_with(&["server 0"]);
    eventually("set 1 refuses the thief", || is_refused_by_all(&thief, 6..12));
}

/// These servers never call each other, so only the client can carry the news from server 0.
#[test]
fn a_running_client_carries_a_revocation_to_servers_that_hear_no_peer() {
    for role in [Role::Client, Role::ReadOnly] {
        let (id, listeners) = (VolumeId(1), [(); SET_SIZE].map(|()| listen("127.0.0.1:0").unwrap()));
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap().to_string());
        let authority = Authority::generate(id);
        let first = authority.sign(Volume::new(id, &addresses).unwrap());
        let access = |role| Access::new(first.clone(), authority.issue_in_memory(role)).unwrap();
        let start = |(number, listener)| {
            ServerIo::new(listener).start(Mute, &access(Role::Server(ServerId(number)))).unwrap()
        };
        let servers = Vec::from_iter((0..).zip(listeners).map(start));
        let (thief, mount) =
            (access(Role::Client), Connection::start(&access(role), Options::default()).unwrap());
        let client = mount.client().clone();
        mount.spawn(async move {
            loop {
                _ = client.stat(InodeId::ROOT).await;
            }
        });

        let revoking = authority.sign(first.with_revoked(thief.principal().credential));
        access(Role::Admin).with_volume(revoking).offer(ServerId(0)).unwrap();
        eventually("all six refuse the thief", || is_refused_by_all(&thief, 0..6));
        mount.close();
        servers.into_iter().for_each(|server| server.stop());
    }
}

#[test]
fn a_description_that_the_disk_refused_is_saved_later() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let obstacle = cluster.data(0).join("sixfold-volume.toml");
    fs::create_dir(&obstacle).unwrap();
    cluster.tool("credential revoke client").succeeded();
    eventually("it fails", || cluster.log(Node::Server(0)).contains("cannot use the volume file"));
    fs::remove_dir(obstacle).unwrap();
    eventually("it is saved", || kept(&cluster, 0).is_some_and(|kept| kept.version() == 2));
}

#[test]
fn a_servers_credential_can_neither_evict_nor_salvage() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let greetings = [(); SET_SIZE].map(|()| Greeting {
        boot: BootId(1),
        votes: true,
        batches: 0,
        standing: Default::default(),
        evicted: Vec::new(),
        superblock: Default::default(),
    });
    for query in
        [Query::Evict(ClientId(1)), Query::KeepCopy(1), Query::Salvage(Plan::for_right_folders(&greetings))]
    {
        let thief =
            Connection::start(&cluster.access(Role::Server(ServerId(1))), Options::default()).unwrap();
        let client = thief.client().clone();
        let refusal = thief.block_on(async move { client.ask(ServerId(0), query).await }).unwrap_err();
        assert!(refusal.to_string().contains("neither salvage nor evict"), "{refusal}");
        thief.close();
    }
}

/// Server 5 is paused while the command runs, and its peers are gone when it wakes.
#[test]
fn a_server_that_a_revocation_has_missed_serves_no_thief_once_the_command_has_returned() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let thief = Connection::start(&cluster.access(Role::Admin), Options::default()).unwrap();
    let inspect = || {
        let (client, query) = (thief.client().clone(), Query::Inspect(vec![InodeId::ROOT]));
        thief.block_on(async move { client.ask(ServerId(5), query).await })
    };
    eventually("the credential works", || matches!(inspect(), Ok(Answer::Inspected(_))));
    cluster.pause(Node::Server(5));
    // The peers' old connections would otherwise hold the revocation for it.
    cluster.kill((0..5).map(Node::Server));
    cluster.dev("start --servers").succeeded();
    assert!(cluster.tool("credential revoke admin").succeeded().contains("Waiting 8 s for server 5"));
    cluster.kill((0..5).map(Node::Server));
    cluster.signal(Node::Server(5), Signal::CONT);
    eventually("it answers", || inspect().inspect(|answer| assert_eq!(*answer, Answer::Unable)).is_ok());
    thief.close();
}

/// Another client has the file's lock, so the write waits at its home while the command runs.
#[test]
fn no_change_of_a_revoked_credential_is_made_after_the_command_has_returned() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let mut file = File::create(cluster.path(0, "file")).unwrap();
    let (inode, admin) = (InodeId(file.metadata().unwrap().ino()), cluster.access(Role::Admin));
    let holder = Peer::open(&admin);
    holder.acquire(inode);
    let returned = thread::scope(|scope| {
        scope.spawn(move || file.write_all(b"late"));
        thread::sleep(Duration::from_millis(200));
        let revoke =
            scope.spawn(|| (cluster.tool("credential revoke client").succeeded(), SystemTime::now()).1);
        thread::sleep(Duration::from_millis(1500));
        holder.release(inode);
        revoke.join().unwrap()
    });
    let connection = Connection::open(&admin, Options::default()).unwrap();
    let client = connection.client().clone();
    let changed = connection.block_on(async move { client.stat(inode).await }).unwrap().mtime;
    assert!(UNIX_EPOCH + Duration::from_nanos(changed.0 as u64) < returned, "the write came afterwards");
}
