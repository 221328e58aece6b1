//! Disks go back in time without their peers noticing. A mount that has been acknowledged must notice by itself.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use sixfold_disk::Snapshot;
use sixfold_fs::{Error, Locking, LogError, Result};
use sixfold_protocol::{InodeId, SET_SIZE};

use super::{Farm, SECOND};
use crate::world::{NodeId, Stop};

const NEW: Bytes = Bytes::from_static(&[2; 100]);

/// A mount that has written `NEW` to a file, and copies of all six folders from just before that.
struct Writer {
    farm: Farm,
    mount: NodeId,
    file: InodeId,
    old: Vec<Snapshot>,
}

impl Writer {
    /// The write returns after `prepare`, and all servers lose power at once when `then` has passed.
    fn new(locking: Locking, prepare: impl FnOnce(&mut Farm), then: Duration) -> Self {
        let mut farm = Farm::new(1);
        let (file, mount) = (farm.make_file(), farm.world.add_node(None, locking));
        farm.call(mount, async move |client| client.write(file, 0, vec![1; NEW.len()].into()).await);
        farm.pass(3 * SECOND);
        prepare(&mut farm);
        farm.pass(2 * SECOND);
        let old = (0..SET_SIZE).map(|server| farm.world.drive(server).disk.snapshot()).collect();
        farm.call(mount, async move |client| client.write(file, 0, NEW).await);
        farm.pass(then);
        (0..SET_SIZE).for_each(|server| farm.world.stop(server, Stop::PowerCut));
        Self { farm, mount, file, old }
    }

    /// Exchanges the folders of these servers for the other ones, and then starts the servers that are to be `up`.
    fn swap(&mut self, swapped: Range<NodeId>, up: Range<NodeId>) {
        for server in swapped {
            self.farm.world.stop(server, Stop::PowerCut);
            let disk = &self.farm.world.drive(server).disk;
            disk.restore(&std::mem::replace(&mut self.old[server], disk.snapshot()));
        }
        up.for_each(|server| self.farm.world.start(server));
        self.farm.pass(15 * SECOND);
    }

    fn read(&mut self) -> Result<Bytes> {
        let file = self.file;
        self.farm.call(self.mount, async move |client| Ok(client.read(file, 0, NEW.len()).await)).0
    }

    #[track_caller]
    fn assert_refuses(&mut self) {
        let read = self.read();
        assert!(matches!(read, Err(Error::Log(LogError::RolledBack { .. }))), "{read:?}");
    }
}

fn links_between(nodes: Range<NodeId>, servers: Range<NodeId>) -> Vec<(NodeId, NodeId)> {
    nodes.flat_map(|node| servers.clone().flat_map(move |server| [(node, server), (server, node)])).collect()
}

#[test]
fn a_writer_notices_three_disks_that_go_back_by_a_moment() {
    for locking in [Locking::Eager, Locking::Home] {
        let mut writer = Writer::new(locking, |_| (), Duration::ZERO);
        writer.swap(0..3, 0..SET_SIZE);
        writer.assert_refuses();
    }
}

#[test]
fn a_writer_notices_two_such_disks_beside_a_server_that_was_down_even_if_it_cannot_reach_them() {
    for (locking, cut_off) in [(Locking::Eager, 0..0), (Locking::Home, 0..0), (Locking::Home, 0..2)] {
        let mut writer = Writer::new(locking, |farm| farm.world.stop(5, Stop::PowerCut), Duration::ZERO);
        writer.farm.world.network.block(&links_between(writer.mount..writer.mount + 1, cut_off));
        writer.swap(0..2, 0..SET_SIZE);
        writer.assert_refuses();
    }
}

#[test]
fn a_writer_notices_disks_that_go_back_to_when_their_peers_last_heard_them() {
    let mut cuts = links_between(0..SET_SIZE, 0..SET_SIZE);
    cuts.retain(|(from, to)| from != to);
    let mut writer = Writer::new(Locking::Eager, |farm| farm.world.network.block(&cuts), 10 * SECOND);
    writer.farm.pass(30 * SECOND);
    writer.farm.world.network.unblock(&cuts);
    writer.swap(0..4, 0..SET_SIZE);
    writer.assert_refuses();
}

#[test]
fn a_writer_refuses_four_old_disks_that_serve_alone_until_the_right_ones_are_back() {
    let mut writer = Writer::new(Locking::Home, |_| (), 5 * SECOND);
    writer.swap(0..4, 0..4);
    writer.assert_refuses();
    writer.swap(0..4, 0..SET_SIZE);
    assert_eq!(writer.read(), Ok(NEW));
}

#[test]
fn a_writer_goes_on_while_one_disk_after_another_goes_back_by_a_moment_and_catches_up() {
    let mut writer = Writer::new(Locking::Eager, |_| (), Duration::ZERO);
    writer.swap(0..0, 0..SET_SIZE);
    for server in 0..SET_SIZE {
        let file = writer.file;
        writer.old[server] = writer.farm.world.drive(server).disk.snapshot();
        writer.farm.call(writer.mount, async move |client| client.write(file, 0, NEW).await);
        writer.swap(server..server + 1, 0..SET_SIZE);
        assert_eq!(writer.read(), Ok(NEW));
    }
}
