//! File locks cost no call that the promises say will work.

use std::fs::{self, File};
use std::thread::sleep;
use std::time::Duration;

use super::shell;
use crate::support::{Cluster, Node};

#[test]
fn a_reader_gets_its_shared_lock_with_two_servers_down() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "cache"), "7").unwrap();
    cluster.tool("heal --wait 60").succeeded();
    sleep(Duration::from_secs(3));
    cluster.kill([0, 1].map(Node::Server));
    assert_eq!(fs::read(cluster.path(1, "cache")).unwrap(), b"7");
    File::open(cluster.path(1, "cache")).unwrap().lock_shared().expect("a shared lock");
}

#[test]
fn sqlite_reads_with_two_servers_down_and_keeps_a_writer_out_when_they_return() {
    let cluster = Cluster::up("--sets 1");
    let [writers, readers] = [0, 1].map(|mount| cluster.path(mount, ""));
    shell(&writers, "sqlite3 db 'create table t(n); insert into t values (7)'; cp /bin/echo .");
    cluster.tool("heal --wait 60").succeeded();
    sleep(Duration::from_secs(3));
    cluster.kill([0, 1].map(Node::Server));
    assert_eq!(shell(&readers, "./echo $(sqlite3 db 'select n from t')"), "7\n");

    let [writer, reader] = [writers, readers].map(|top| File::open(top.join("db")).unwrap());
    reader.try_lock_shared().unwrap();
    cluster.start_server(0);
    assert!(matches!(writer.try_lock(), Err(fs::TryLockError::WouldBlock)));
    reader.unlock().unwrap();
    writer.try_lock().unwrap();
}
