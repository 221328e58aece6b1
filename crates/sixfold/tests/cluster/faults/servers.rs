//! Losing servers may cost time, or writes for a while, but never a right answer.

use std::io::Write;
use std::net::TcpListener;
use std::time::Duration;
use std::{fs, thread};

use rustix::io::Errno;
use rustix::process::Signal;
use sixfold_cluster::Connection;
use sixfold_protocol::InodeId;
use sixfold_protocol::access::Role;
use sixfold_protocol::query::{Answer, Query};

use super::excuses::Fault;
use super::load::{BUSY, COLD, Load};
use super::{cluster_for_load, revive};
use crate::support::{BASE_PORT, Cluster, Node, eventually, noise};

/// Going round the set also hits the home of every hot file.
#[test]
fn no_call_fails_while_each_server_in_turn_is_killed() {
    let cluster = cluster_for_load("");
    let load = Load::start(&cluster);
    for server in (0..6).map(Node::Server) {
        cluster.kill([server]);
        load.await_progress(&BUSY);
        revive(&cluster);
    }
    load.check();
}

/// After a crash its grants stand for seconds, unless somebody asks for them. A mount would have the next home do that.
#[test]
fn a_server_that_is_told_to_stop_hands_its_locks_back() {
    let (cluster, top) = (Cluster::up("--sets 1 --mounts 0"), InodeId::ROOT);
    let [home, peers @ ..] = top.group().homes();
    let connection = Connection::open(&cluster.access(Role::Admin), <_>::default()).unwrap();
    let is_free = |peer| {
        let (client, peer) = (connection.client().clone(), top.set().server(peer));
        let claims = connection.block_on(async move { client.ask(peer, Query::Claims(top)).await });
        if let Ok(Answer::Claims(claims)) = claims { Some(claims.is_empty()) } else { None }
    };
    let mut granters = Vec::new();
    eventually("the home takes the lock", || {
        granters = Vec::from_iter(peers.into_iter().filter(|&peer| is_free(peer) == Some(false)));
        !granters.is_empty()
    });
    cluster.signal(Node::Server(home), Signal::TERM);
    eventually("the server ends", || cluster.pid(Node::Server(home)).is_none());
    for peer in granters.into_iter().chain([peers[0]]) {
        let mut found = None;
        eventually("the peer answers", || {
            found = is_free(peer);
            found.is_some()
        });
        assert_eq!(found, Some(true), "server {peer} still has the grant");
    }
}

/// The test stands in for a process that has been killed, and is slow to end.
#[test]
fn a_restarted_server_waits_for_its_port_and_its_folder() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    cluster.kill([Node::Server(0)]);
    let (mut port, folder) = (None, fs::File::open(cluster.data(0)).unwrap());
    eventually("the server has ended", || {
        port = folder.try_lock().ok().and_then(|()| TcpListener::bind((cluster.host, BASE_PORT)).ok());
        port.is_some()
    });
    thread::scope(|scope| {
        let start = scope.spawn(|| cluster.dev("start --servers"));
        thread::sleep(Duration::from_millis(700));
        drop(port);
        thread::sleep(Duration::from_millis(700));
        drop(folder);
        start.join().unwrap().succeeded();
    });
    cluster.tool("heal --wait 60").succeeded();
}

/// A paused home wakes with operations that have been run elsewhere since.
#[test]
fn no_call_fails_or_happens_twice_while_each_server_in_turn_is_paused() {
    let cluster = cluster_for_load("");
    let load = Load::start(&cluster);
    for server in (0..6).map(Node::Server) {
        cluster.signal(server, Signal::STOP);
        load.await_progress(&BUSY);
        cluster.signal(server, Signal::CONT);
        revive(&cluster);
    }
    load.check();
}

#[test]
fn open_files_ride_out_a_restart_of_all_servers() {
    let cluster = cluster_for_load("");
    let load = Load::start(&cluster);
    for _ in 0..3 {
        // On a slow machine the restart may outlast a call's patience.
        load.during(Fault::FewerServersLeft, || {
            cluster.kill((0..6).map(Node::Server));
            cluster.dev("start --servers").succeeded();
        });
        load.await_progress(&BUSY);
    }
    load.check();
}

#[test]
fn four_servers_refuse_writes_and_give_a_cold_mount_what_was_being_written() {
    let cluster = cluster_for_load("");
    let load = Load::start(&cluster);
    load.during(Fault::FourServersLeft, || {
        cluster.kill([1, 4].map(Node::Server));
        load.await_refusals();
        for (subject, read) in load.read_cold() {
            assert_eq!(read.err(), None, "{subject:?}");
        }
        let refusal = fs::write(cluster.path(COLD, "new"), "text").unwrap_err();
        assert_eq!(Errno::from_io_error(&refusal), Some(Errno::ROFS));
        revive(&cluster);
    });
    load.await_progress(&BUSY);
    assert!(!cluster.path(0, "new").try_exists().unwrap());
    load.check();
}

#[test]
fn three_servers_give_an_error_and_never_a_hang_or_a_false_absence() {
    let cluster = cluster_for_load("");
    let load = Load::start(&cluster);
    load.during(Fault::FewerServersLeft, || {
        cluster.kill([0, 2, 5].map(Node::Server));
        load.await_refusals();
        for (subject, read) in load.read_cold() {
            assert_eq!(read.err(), Some(Errno::IO), "{subject:?}");
        }
        revive(&cluster);
    });
    load.await_progress(&BUSY);
    load.check();
}

/// Server 5 starts with false addresses for two peers, so the write that needs it has to relay their signed answers.
#[test]
fn a_server_that_reaches_too_few_peers_catches_up_through_a_writer() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (path, mut contents) = (cluster.path(0, "file"), noise(1, 3 << 20));
    cluster.kill([Node::Server(5)]);
    fs::write(&path, &contents).unwrap();
    let described = fs::read_to_string(cluster.volume_file()).unwrap();
    let misdirect = |text: String, port| text.replace(&format!(":{port}\""), &format!(":{}\"", port + 100));
    fs::write(
        cluster.volume_file(),
        [BASE_PORT, BASE_PORT + 1].into_iter().fold(described.clone(), misdirect),
    )
    .unwrap();
    cluster.dev("start --servers").succeeded();
    fs::write(cluster.volume_file(), described).unwrap();
    eventually("server 5 votes", || cluster.log(Node::Server(5)).matches("participation=Voting").count() > 1);
    cluster.kill([Node::Server(4)]);
    fs::File::options().append(true).open(&path).unwrap().write_all(b"more").unwrap();
    contents.extend(b"more");
    cluster.kill([Node::Server(3)]);
    cluster.crash_and_remount(0);
    assert!(fs::read(&path).unwrap() == contents);
}
