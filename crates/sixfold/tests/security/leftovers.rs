//! A client that can never come back should leave nothing on the servers.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::thread;
use std::time::{Duration, Instant};

use sixfold_cluster::{Connection, Options};
use sixfold_fs::inode::{FileLock, FileLockOwner};
use sixfold_protocol::access::Role;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{ClientId, InodeId, ServerId};

use crate::support::Cluster;

/// Has each of some new clients take a shared lock, free it, and say goodbye.
fn come_and_go(cluster: &Cluster, role: Role) -> Vec<ClientId> {
    let file = InodeId(File::create(cluster.path(0, "file")).unwrap().metadata().unwrap().ino());
    let visit = |_| {
        let connection = Connection::open(&cluster.access(role), Options::default()).unwrap();
        let client = connection.client().clone();
        let owner = FileLockOwner { client: client.id(), token: 1, flock: false };
        connection.block_on(async move {
            let lock = FileLock { owner, bytes: 0..1, exclusive: false, pid: 0, serial: 0 };
            assert_eq!(client.try_file_lock(file, lock).await, Ok(None));
            client.free_file_lock(file, owner, 0..1).await.unwrap();
        });
        connection.close();
        owner.client
    };
    (0..10).map(visit).collect()
}

fn assert_forgotten(cluster: &Cluster, clients: &[ClientId]) {
    let peer = Connection::start(&cluster.access(Role::Server(ServerId(1))), Options::default()).unwrap();
    let count_receipts = || {
        let (client, query) = (peer.client().clone(), Query::Ledger(Default::default()));
        let answer = peer.block_on(async move { client.ask(ServerId(0), query).await });
        let Ok(Answer::Ledger(page)) = answer else { return None };
        Some(page.receipts.iter().filter(|receipt| clients.contains(&receipt.client)).count())
    };
    let began = Instant::now();
    while let count @ (None | Some(1..)) = count_receipts() {
        assert!(began.elapsed() < Duration::from_secs(15), "a server keeps their receipts: {count:?}");
        thread::sleep(Duration::from_millis(500));
    }
}

#[test]
#[ignore = "known issue: past-mounts-rows"]
fn a_mount_that_has_said_goodbye_leaves_no_receipt() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    assert_forgotten(&cluster, &come_and_go(&cluster, Role::Client));
}

#[test]
#[ignore = "known issue: reader-fills-servers"]
fn the_rows_that_a_reader_has_made_go_when_it_is_revoked() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let readers = come_and_go(&cluster, Role::ReadOnly);
    cluster.tool("credential revoke read-only").succeeded();
    assert_forgotten(&cluster, &readers);
}
