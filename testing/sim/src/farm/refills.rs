//! How soon a server has back what it has lost, and in which order.

use bytes::Bytes;
use futures::future::try_join_all;
use sixfold_disk::{MemoryDrive, Snapshot};
use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Locking};
use sixfold_protocol::message::{Data, Want};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{InodeId, SET_SIZE, ServerId, Version, VolumeId};
use sixfold_store::{Identity, Options};

use super::{Farm, MILLISECOND, SECOND, create};
use crate::plan::Plan;
use crate::world::{NodeId, Stop};

fn contents(number: usize, bytes: usize) -> Bytes {
    (0..bytes).map(|at| (number + at / 7) as u8).collect()
}

impl Farm {
    fn make_files(&mut self, count: usize, bytes: usize) -> Vec<InodeId> {
        let (mount, numbers) = (self.mount(), Vec::from_iter(0..count));
        let batches = numbers.chunks(50).map(<[_]>::to_vec).flat_map(|numbers| {
            let make_all = async move |client: Client| {
                let make = |number: usize| {
                    let client = client.clone();
                    async move {
                        let file = create(&client, InodeId::ROOT, number.to_string(), Kind::File).await?;
                        client.write(file, 0, contents(number, bytes)).await.map(|_| file)
                    }
                };
                try_join_all(numbers.into_iter().map(make)).await
            };
            self.call(mount, make_all).0
        });
        let files = batches.collect();
        self.pass(10 * SECOND);
        files
    }

    fn assert_readable(&mut self, files: &[InodeId], bytes: usize) {
        let mount = self.mount();
        for (number, &file) in files.iter().enumerate() {
            let read = self.attempt(mount, async move |client| client.read(file, 0, bytes).await);
            assert!(read.unwrap() == contents(number, bytes));
        }
    }

    /// The server is then opened with the options of production.
    fn empty(&mut self, server: NodeId) {
        self.world.stop(server, Stop::PowerCut);
        self.world.drive(server).disk.restore(&Snapshot::default());
        self.world.drive(server).options = Options::default();
        self.world.start(server);
    }

    fn owed_bytes(&self, server: NodeId) -> u64 {
        self.world.server(server).health().owed_bytes()
    }
}

fn new_drive(server: NodeId, id: u64) -> Option<MemoryDrive> {
    Some(MemoryDrive::new(Identity { volume: VolumeId(1), server: ServerId(server as u16) }, id))
}

/// Eight at a time, they would take three seconds.
#[test]
fn an_empty_server_takes_small_files_in_batches() {
    let mut farm = Farm::slower(0);
    let files = farm.make_files(1500, 5000);
    farm.empty(0);
    let await_files = |farm: &mut Farm, count| {
        while farm.world.server(0).health().files < count {
            farm.pass(MILLISECOND);
        }
        farm.world.now()
    };
    let began = await_files(&mut farm, 1);
    let took = await_files(&mut farm, 1500) - began;
    assert!(took < SECOND / 2, "it has taken {took:?}");
    farm.await_health().unwrap();
    (1..3).for_each(|server| farm.world.stop(server, Stop::Crash));
    farm.assert_readable(&files, 5000);
}

/// The two servers have four drives and five, so each shares about a fifth of its loss with the other.
#[test]
fn what_two_lost_drives_both_held_is_rebuilt_first() {
    const BYTES: usize = 32 << 10;
    let mut farm = Farm::slower_with(0, |plan| Plan { drives: 4, ..plan });
    farm.world.drive(1).disk.add_bay().swap(new_drive(1, 1));
    let files = farm.make_files(2000, BYTES);
    for server in 0..2 {
        farm.world.network.limit_downlink(server, 1 << 20);
        farm.world.drive(server).disk.memory_bays()[0].swap(new_drive(server, 2));
    }
    farm.pass(2 * SECOND);
    let owed = farm.owed_bytes(1);
    assert!(owed > 0);
    while farm.owed_bytes(1) > owed / 3 {
        farm.pass(10 * MILLISECOND);
    }
    assert!(farm.owed_bytes(0) > 0);
    farm.world.stop(SET_SIZE - 1, Stop::Crash);
    farm.assert_readable(&files, BYTES);
}

#[test]
fn a_file_that_is_written_in_order_has_three_versions_at_most_and_is_rebuilt_with_them() {
    const CALL: usize = 7000;
    let mut farm = Farm::slower(0);
    let (file, mount) = (farm.make_file(), farm.world.add_node(None, Locking::Eager));
    for offset in (0..100 * CALL).step_by(CALL) {
        let data = contents(0, offset + CALL).slice(offset..);
        farm.call(mount, async move |client| client.write(file, offset as u64, data).await);
    }
    farm.empty(0);
    farm.await_health().unwrap();
    let list = async move |client: Client| {
        client.ask(ServerId(0), Query::Copy(file, Version::ZERO, Want::Extents(0))).await
    };
    let admin = farm.admin();
    let listed = farm.answer(admin, list);
    assert!(matches!(&listed, Ok(Answer::Copied(_, Data::Extents(all, _))) if all.len() <= 3), "{listed:?}");
    (1..3).for_each(|server| farm.world.stop(server, Stop::Crash));
    farm.assert_readable(&[file], 100 * CALL);
}

/// The copy has the start of the segment, which is sound.
#[test]
fn nothing_stays_owed_of_a_snapshot_after_a_drive_has_gone_back() {
    let mut farm = Farm::slower_with(0, |plan| Plan { drives: 1, ..plan });
    let (file, mount) = (farm.make_files(1, 32 << 10)[0], farm.mount());
    let admin = farm.admin();
    farm.call(admin, async |client| sixfold_fs::snapshots::take(&client, "then", false).await);
    let bay = farm.world.drive(0).disk.memory_bays().remove(0);
    let old = bay.copy();
    farm.call(mount, async move |client| client.write(file, 0, contents(1, 32 << 10)).await);
    farm.pass(10 * SECOND);
    bay.revert(old);
    farm.pass(10 * SECOND);
    assert!(farm.world.server(0).stats().replica.repaired_fragments > 0);
    assert_eq!(farm.owed_bytes(0), 0);
}
