//! Only a good credential gets in, and it allows no more than its role.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::thread;

use sixfold_cluster::{Access, Connection, Options, Runtime};
use sixfold_fs::LogError;
use sixfold_fs::{Client, Config, Error};
use sixfold_protocol::access::Role;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{InodeId, ServerId};
use sixfold_transport::{Policy, SystemClock};

use crate::support::{BASE_PORT, Cluster, Node, PROGRAM, Ran, eventually, noise, sixfold};

/// Reads a file in the top directory.
async fn read(client: &Client, name: String) -> sixfold_fs::Result<Vec<u8>> {
    let (inode, _) = client.lookup(InodeId::ROOT, name.into()).await?;
    Ok(client.read(inode, 0, 1 << 20).await?.into())
}

/// A client that knows of one set only, and takes itself for a writer whatever its credential says.
fn naive_client(access: &Access) -> Runtime<Client> {
    let config = Config::new(access.volume().id(), 1, access.principal().client_id(1));
    Runtime::start(Client::new(config, Arc::new(SystemClock)), access).unwrap()
}

#[test]
fn a_missing_wrong_or_lesser_credential_is_refused_by_name() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let other = crate::errors::other_volume(&cluster);
    let run = |command: &str, credential| {
        sixfold(&format!("{command} --server {}:{BASE_PORT} --credential {{}}", cluster.host), &[credential])
    };
    let [missing, client, admin] = ["missing", "client", "admin"].map(|name| cluster.credential(name));
    let (foreign, not_one) = (sixfold_cluster::credential_path(&other, "admin"), cluster.volume_file());
    run("mount /nowhere", &missing).failed_with(&["missing.pem", "No such file"]);
    run("mount /nowhere", &not_one).failed_with(&["two certificates and a private key"]);
    run("mount /nowhere", &foreign).failed_with(&["not issued for the same volume"]);
    run("heal", &client).failed_with(&["takes an admin credential"]);
    run("heal", &admin).succeeded();
    sixfold("server --volume {} --credential {} --data /nowhere", &[&not_one, &admin])
        .failed_with(&["a server's credential"]);

    // A stranger can copy the authority's certificate, and so get as far as showing its own.
    let parts = |path| -> Vec<String> {
        fs::read_to_string(path).unwrap().split("-----BEGIN").map(String::from).collect()
    };
    let mut forged = parts(&foreign);
    forged[2] = parts(&admin).swap_remove(2);
    fs::write(&missing, forged.join("-----BEGIN")).unwrap();
    run("status", &missing).failed_with(&["no server would describe the volume"]);
    eventually("the server says why", || {
        cluster.log(Node::Server(0)).contains("not issued for the same volume")
    });
}

#[test]
fn a_revoked_client_is_cut_off_and_its_locks_pass_on() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::write(cluster.path(0, "file"), "before").unwrap();
    cluster.tool("credential revoke client").succeeded();
    assert!(fs::write(cluster.path(0, "file"), "after").is_err());
    assert!(cluster.log(Node::Client(0)).contains("is revoked"));

    cluster.kill([Node::Client(0)]);
    cluster.dev("start --mount 0").failed_with(&["is revoked"]);
    cluster.tool("credential issue client").succeeded();
    cluster.dev("start --mount 0").succeeded();
    assert_eq!(fs::read(cluster.path(0, "file")).unwrap(), b"before");
}

#[test]
fn a_read_only_credential_changes_nothing_even_in_a_client_that_tries() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::write(cluster.path(0, "file"), "before").unwrap();
    let inode = InodeId(fs::metadata(cluster.path(0, "file")).unwrap().ino());
    let (liar, (sender, outcome)) = (naive_client(&cluster.access(Role::ReadOnly)), mpsc::channel());
    liar.with(|client| {
        let liar = client.clone();
        client.spawn(async move { sender.send(liar.write(inode, 0, "vandal".into()).await).unwrap() });
    });
    // It gives up after two refusals, from whichever servers it reached first.
    let written = outcome.recv().unwrap();
    let Err(Error::Log(LogError::Rejected { server, reason })) = written else {
        panic!("not refused: {written:?}")
    };
    assert!(reason.contains("takes the role client"), "{reason}");
    eventually("the server says why", || cluster.log(Node::Server(server.0.into())).contains(&*reason));

    let honest = Connection::open(&cluster.access(Role::ReadOnly), Options::default()).unwrap();
    let client = honest.client().clone();
    let unlinked = honest.block_on(async move { client.unlink(InodeId::ROOT, "file".into()).await });
    assert_eq!(unlinked, Err(Error::NotPermitted));

    fs::copy(cluster.credential("read-only"), cluster.credential("client")).unwrap();
    cluster.crash_and_remount(0);
    assert_eq!(
        fs::write(cluster.path(0, "file"), "after").unwrap_err().kind(),
        ErrorKind::ReadOnlyFilesystem
    );
    assert_eq!(fs::read(cluster.path(0, "file")).unwrap(), b"before");
}

/// Waits until all six servers have applied what a create does to its directory after it has returned.
fn await_settled_root(cluster: &Cluster) {
    let admin = Connection::open(&cluster.access(Role::Admin), Options::default()).unwrap();
    let is_settled = |server| {
        let client = admin.client().clone();
        let answer =
            admin.block_on(async move { client.ask(server, Query::Inspect(vec![InodeId::ROOT])).await });
        let Ok(Answer::Inspected(copies)) = answer else { return false };
        copies[0].metadata.is_settled && copies[0].replica_state.last == copies[0].replica_state.committed
    };
    eventually("the top directory has settled", || InodeId::ROOT.set().servers().all(is_settled));
    admin.close();
}

#[test]
fn a_read_only_client_reads_after_a_writer_died_in_mid_write_with_two_servers() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let mut file = File::create(cluster.path(0, "file")).unwrap();
    file.write_all(b"old").unwrap();
    cluster.tool("heal").succeeded();
    await_settled_root(&cluster);
    // A log entry reaches servers 0 to 2 only, so no four servers agree on the file.
    let (absent, before) = ([3, 4, 5].map(Node::Server), cluster.log(Node::Client(0)).len());
    file.write_all(b"er").unwrap();
    absent.into_iter().for_each(|server| cluster.pause(server));
    let writer = thread::spawn(move || file.write_all(b" and newer"));
    eventually("the writer gives up", || cluster.log(Node::Client(0))[before..].contains("lost the session"));
    cluster.kill(absent.into_iter().chain([Node::Client(0)]));
    assert!(writer.join().unwrap().is_err());
    cluster.dev("start --servers").succeeded();
    cluster.kill([4, 5].map(Node::Server));

    let reader = Connection::open(&cluster.access(Role::ReadOnly), Options::default()).unwrap();
    let client = reader.client().clone();
    let text = reader.block_on(async move { read(&client, "file".into()).await }).unwrap();
    assert!(text == b"older" || text == b"older and newer", "{text:?}");
    assert!(reader.client().stats().forwarded > 0, "no recovery was needed, so this showed nothing");
}

#[test]
fn a_client_reads_files_on_a_set_that_it_was_never_told_to_use() {
    let cluster = Cluster::up("--sets 2 --mounts 1");
    (0..20).for_each(|seed| fs::write(cluster.path(0, &seed.to_string()), noise(seed, 5000)).unwrap());
    let (runtime, (sender, results)) = (naive_client(&cluster.access(Role::Client)), mpsc::channel());
    for seed in 0..20 {
        let (client, sender) = (runtime.with(|client| client.clone()), sender.clone());
        runtime.with(|own| {
            own.spawn(async move { sender.send(read(&client, seed.to_string()).await).unwrap() })
        });
        assert!(results.recv().unwrap() == Ok(noise(seed, 5000)));
    }
}

#[test]
fn a_crowd_of_strangers_is_bounded_and_keeps_nobody_out() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    // Listening lifts this process's limit on open files.
    drop(sixfold_transport::listen("127.0.0.1:0"));
    let call = |_| TcpStream::connect((cluster.host, BASE_PORT)).unwrap();
    let crowd: Vec<_> = (0..3000).map(call).collect();
    for mut stranger in (0..300).map(call) {
        stranger.write_all(&noise(1, 100)).unwrap();
    }
    cluster.kill([Node::Server(1)]);
    cluster.crash_and_remount(0);
    fs::write(cluster.path(0, "file"), "this needs server 0").unwrap();

    let pid = cluster.pid(Node::Server(0)).unwrap().as_raw_nonzero();
    let descriptors = || fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
    assert!(descriptors() < 1200);
    eventually("the strangers are dropped", || descriptors() < 100);
    assert!(cluster.log(Node::Server(0)).lines().count() < 200);
    drop(crowd);
}

#[test]
fn callers_leave_a_server_the_descriptors_that_its_store_needs() {
    let cluster = Cluster::planned();
    let up = format!("dev up --sets 1 --mounts 1 --host {} --base-port {BASE_PORT}", cluster.host);
    let script = format!(r#"ulimit -n 1024 && exec "$0" {up} --dir "$1""#);
    Ran::new(Command::new("sh").args(["-c", &script, PROGRAM]).arg(&cluster.dir)).succeeded();
    // Listening lifts this process's limit on open files.
    drop(sixfold_transport::listen("127.0.0.1:0"));
    let (reader, pid) =
        (cluster.access(Role::ReadOnly), cluster.pid(Node::Server(0)).unwrap().as_raw_nonzero());
    let _readers = Vec::from_iter((0..1100).filter_map(|_| reader.call(ServerId(0)).ok()));
    let _strangers =
        Vec::from_iter((0..1100).map(|_| TcpStream::connect((cluster.host, BASE_PORT)).unwrap()));
    // The server takes callers in order, so it has seen all the others once this one is through.
    cluster.access(Role::Admin).offer(ServerId(0)).unwrap();
    assert!(fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() < 900);
    cluster.kill([Node::Server(1)]);
    fs::write(cluster.path(0, "file"), "this needs server 0").unwrap();
}
