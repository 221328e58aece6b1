//! What a server makes of the asides that it finds in its store.

use std::fs;
use std::os::unix::fs::MetadataExt;

use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::{InodeId, Version};
use sixfold_store::{Aside, FolderDisk, Options, Store, WalRecord};

use crate::support::{Cluster, Node, eventually};

fn restart_with_aside(cluster: &Cluster, inode: InodeId, is_disputed: bool) {
    cluster.kill((0..6).map(Node::Server));
    eventually("the server has ended", || FolderDisk::open(cluster.data(0)).is_ok());
    let identity = FolderDisk::identify(&cluster.data(0)).unwrap();
    let mut store =
        Store::open(FolderDisk::open(cluster.data(0)).unwrap(), identity, Options::default()).unwrap();
    let replaced_by = store.replica(inode).unwrap().replica_state.last;
    let aside = Aside { inode, replaced_by, is_disputed, ..Aside::default() };
    let version = Version { seq: replaced_by.seq + 1, ..replaced_by };
    for record in [WalRecord::SetAside(aside), WalRecord::Whole(version, Metadata::default())] {
        store.log(InodeId::END, record).unwrap();
    }
    while let Some(job) = store.poll_job() {
        store.handle_done(job.run()).unwrap();
    }
    drop(store);
    cluster.dev("start --servers").succeeded();
}

fn assert_asks_before_it_gives_up(cluster: &Cluster) {
    cluster.tool("heal --give-up 0").failed_with(&["would be erased", "nothing has been changed", "--force"]);
}

/// Release 0.2.0 marks none.
#[test]
fn only_an_aside_that_is_marked_as_disputed_stops_its_set_until_it_is_given_up() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let file = cluster.path(0, "file");
    fs::write(&file, "data").unwrap();
    let inode = InodeId(fs::metadata(&file).unwrap().ino());
    cluster.tool("heal --wait 120").succeeded();

    restart_with_aside(&cluster, inode, false);
    cluster.tool("heal --wait 120").succeeded();
    assert_eq!(fs::read(&file).unwrap(), b"data");
    cluster.tool("heal --salvage 0 --keep 0,1,2,3,4,5 --force").failed_with(&["Nothing has been changed"]);
    assert_asks_before_it_gives_up(&cluster);
    assert!(cluster.tool("status").succeeded().contains("quarantine"));

    restart_with_aside(&cluster, inode, true);
    cluster.tool("heal --wait 120").failed_with(&["disputed"]);
    assert_asks_before_it_gives_up(&cluster);
    assert!(fs::read(&file).is_err());
    cluster.tool("fsck").failed_with(&["is disputed"]);
    cluster.tool("status").failed_with(&["set 0: stopped", "heal --give-up 0"]);
    cluster.tool("heal --salvage 0 --force").failed_with(&["is disputed", "--keep 0,1,2,3,4,5"]);

    cluster.tool("heal --give-up 0 --force").succeeded();
    assert_eq!(fs::read(&file).unwrap(), b"data");
    eventually("the aside is erased", || !cluster.tool("status").succeeded().contains("quarantine"));
}
