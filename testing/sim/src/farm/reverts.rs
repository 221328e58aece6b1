//! Servers are virtual machines, and go back to snapshots with their memory. They do not restart, and their clocks go back too.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sixfold_fs::inode::{FileLock, FileLockOwner};
use sixfold_fs::{Client, Error, HardWait, Locking, LogError, Result};
use sixfold_protocol::message::{InodeRequest, Request};
use sixfold_protocol::{InodeId, OpId, SET_SIZE};

use super::readers_locks::reader_with_lock;
use super::{Farm, LINE, MILLISECOND, SECOND, both_ways, on_cases};
use crate::Verdict;
use crate::world::{Frozen, NodeId, Stop, TrueTime};

/// A mount that appends to a file after the snapshot.
struct Writer {
    farm: Farm,
    frozen: Frozen,
    mount: NodeId,
    file: InodeId,
}

impl Writer {
    /// The mount has yet to write. A process cannot be copied, so the snapshot is a second world that has taken the same course.
    fn at_snapshot(seed: u64, locking: Locking, is_mounted_before: bool) -> Self {
        let begin = |time| {
            let mut farm = Farm::on(time, seed, 1);
            let (file, mount) = (farm.make_file(), farm.world.add_node(None, locking));
            if is_mounted_before {
                farm.call(mount, async move |client| client.stat(file).await);
            }
            farm.pass(SECOND);
            (farm, mount, file)
        };
        let (frozen, time) = begin(TrueTime::default()).0.world.freeze();
        let (farm, mount, file) = begin(time);
        Self { farm, frozen, mount, file }
    }

    fn append(&mut self) {
        let file = self.file;
        self.farm.call(self.mount, async move |client| client.append(file, LINE).await);
    }

    fn revert(&mut self, servers: impl IntoIterator<Item = NodeId>) {
        servers.into_iter().for_each(|server| self.farm.world.revert(server, &mut self.frozen));
    }

    /// Pauses the mount, while another writes more than was lost.
    fn sleep_through(&mut self, revert: impl FnOnce(&mut Self), time: Duration) {
        self.farm.world.pause(self.mount);
        revert(self);
        self.farm.pass(time);
        let (file, other) = (self.farm.make_named("other"), self.farm.mount());
        let _busy = self.farm.keep_appending(other, MILLISECOND, file);
        self.farm.pass(2 * SECOND);
        self.farm.world.resume(self.mount);
    }

    fn read(&mut self) -> Result<Bytes> {
        let file = self.file;
        self.farm.call(self.mount, async move |client| Ok(client.read(file, 0, 1 << 20).await)).0
    }

    fn check_refuses(&mut self) -> Verdict {
        match self.read().map(|bytes| bytes.len()) {
            Err(Error::Log(LogError::RolledBack { .. })) => Ok(()),
            read => Err(format!("the client trusts a set that has gone back: {read:?}")),
        }
    }
}

fn writer_of(case: u64) -> Writer {
    let mut writer =
        Writer::at_snapshot(case, [Locking::Home, Locking::Eager][case as usize % 2], case % 4 < 2);
    (0..100).for_each(|_| writer.append());
    writer.farm.pass(3 * SECOND);
    writer
}

#[test]
fn a_client_notices_servers_that_have_gone_back_with_their_memory() {
    on_cases(8, |case| {
        let mut writer = writer_of(case);
        writer.revert(0..SET_SIZE);
        writer.farm.pass(3 * SECOND);
        writer.check_refuses()
    });
}

#[test]
fn a_client_notices_reverted_servers_although_others_have_written_more_meanwhile() {
    on_cases(4, |case| {
        let mut writer = writer_of(case);
        writer.sleep_through(|writer| writer.revert(0..SET_SIZE), 10 * SECOND);
        writer.check_refuses()
    });
}

/// The servers have not yet dropped the sessions that the client had at the snapshot.
#[test]
fn a_client_notices_reverted_servers_although_others_have_written_more_at_once() {
    on_cases(2, |case| {
        let mut writer = writer_of(case);
        writer.sleep_through(|writer| writer.revert(0..SET_SIZE), Duration::ZERO);
        writer.check_refuses()
    });
}

#[test]
fn a_client_that_has_slept_since_its_one_write_notices_reverted_servers() {
    on_cases(4, |seed| {
        let mut writer = Writer::at_snapshot(seed, Locking::Home, true);
        writer.append();
        writer.sleep_through(|writer| writer.revert(0..SET_SIZE), 10 * SECOND);
        writer.check_refuses()
    });
}

/// Other writers make up for the lost batches, and each restart empties what the server has told its clients.
fn revert_and_restart(writer: &mut Writer) {
    writer.revert(0..SET_SIZE);
    let farm = &mut writer.farm;
    let (file, other) = (farm.make_named("busy"), farm.mount());
    let busy = farm.keep_appending(other, MILLISECOND, file);
    farm.pass(3 * SECOND);
    drop(busy);
    for server in 0..SET_SIZE {
        farm.world.stop(server, Stop::Crash);
        farm.world.start(server);
        farm.pass(8 * SECOND);
    }
}

#[test]
fn a_client_notices_reverted_servers_that_have_been_written_to_and_restarted_in_turn() {
    on_cases(4, |case| {
        let mut writer = writer_of(case);
        writer.sleep_through(revert_and_restart, SECOND);
        writer.check_refuses()
    });
}

#[test]
fn a_read_only_client_notices_reverted_servers_that_have_lost_its_file_lock() {
    let mut writer = writer_of(0);
    writer.mount = reader_with_lock(&mut writer.farm, writer.file);
    writer.sleep_through(revert_and_restart, SECOND);
    writer.check_refuses().unwrap();
}

/// Its mount is a new one, which has read all the appends.
fn reader_of(case: u64) -> Writer {
    let mut reader = writer_of(case);
    reader.mount = reader.farm.world.add_node(None, [Locking::Home, Locking::Eager][case as usize / 4 % 2]);
    assert!(!reader.read().unwrap().is_empty());
    reader
}

#[test]
fn a_client_that_has_only_read_notices_reverted_servers_that_have_restarted() {
    on_cases(16, |case| {
        let mut reader = reader_of(case);
        reader.sleep_through(revert_and_restart, SECOND);
        reader.check_refuses()
    });
}

#[test]
fn a_client_that_has_slept_since_its_one_read_notices_reverted_servers() {
    on_cases(4, |seed| {
        let mut scene = Writer::at_snapshot(seed, Locking::Home, true);
        let (reader, file) = (scene.farm.mount(), scene.file);
        scene.farm.call(reader, async move |client| client.stat(file).await);
        scene.append();
        scene.mount = reader;
        assert_eq!(scene.read().unwrap(), LINE);
        scene.sleep_through(revert_and_restart, SECOND);
        scene.check_refuses()
    });
}

/// The only receipt that the reader has borrowed is of a write whose author has had no answer, and so trusts the reverted set.
#[test]
fn a_writer_that_has_had_no_answer_hides_no_revert_from_a_reader() {
    on_cases(8, |case| {
        let mut scene = Writer::at_snapshot(case, Locking::Home, true);
        let (file, farm) = (scene.file, &mut scene.farm);
        let (reader, author) = (farm.mount(), farm.mount());
        for mount in [reader, author] {
            farm.call(mount, async move |client| client.read(file, 0, 1).await);
        }
        let answers = Vec::from_iter((0..SET_SIZE).map(|server| (server, author)));
        let links = both_ways(answers.iter().copied());
        let append = move |client: Client| Box::pin(async move { client.append(file, LINE).await });
        farm.world.network.block(&answers);
        // The write is either retried after the revert, or fails before it.
        let wait = if case % 2 == 0 { HardWait::default() } else { HardWait::soft() };
        let _unanswered = farm.start(author, move |client| wait.around(append(client)));
        farm.pass(50 * MILLISECOND);
        farm.world.network.block(&links);
        scene.mount = reader;
        assert_eq!(scene.read().unwrap(), LINE);
        let revert_and_write = |scene: &mut Writer| {
            scene.farm.pass(30 * SECOND);
            revert_and_restart(scene);
            scene.farm.world.network.unblock(&links);
            scene.farm.pass(5 * SECOND);
            scene.farm.call(author, append);
        };
        scene.sleep_through(revert_and_write, SECOND);
        scene.check_refuses()
    });
}

#[test]
fn a_client_that_has_only_read_goes_on_after_any_losses_that_come_in_turn() {
    on_cases(12, |case| {
        let mut reader = reader_of(case);
        let in_turn = |reader: &mut Writer| {
            for server in 0..SET_SIZE {
                match case % 3 {
                    0 if server < 3 => reader.revert([server]),
                    kind => {
                        reader.farm.world.stop(server, Stop::PowerCut);
                        if kind == 1 {
                            reader.farm.world.drive(server).disk.restore(&Default::default());
                        }
                        reader.farm.world.start(server);
                    }
                }
                reader.farm.pass(30 * SECOND);
            }
        };
        if case < 6 {
            in_turn(&mut reader)
        } else {
            reader.sleep_through(in_turn, SECOND)
        }
        let read = reader.read().map(|bytes| bytes.len());
        if read == Ok(100 * LINE.len()) { Ok(()) } else { Err(format!("the read gave {read:?}")) }
    });
}

/// The newest receipt of each of three stores is of a write that has reached no other.
#[test]
fn a_client_goes_on_after_disks_are_replaced_that_alone_had_the_receipts_that_it_has_borrowed() {
    let mut reader = reader_of(0);
    let farm = &mut reader.farm;
    let writers = [0, 1, 2].map(|server| {
        let (file, node) =
            (farm.make_named(["a", "b", "c"][server]), farm.world.add_node(None, Locking::Eager));
        farm.call(node, async move |client| client.append(file, LINE).await);
        (server, file, node)
    });
    for (server, file, node) in writers {
        let links = Vec::from_iter((0..SET_SIZE).filter(|it| *it != server).map(|it| (node, it)));
        farm.world.network.block(&links);
        farm.start(node, async move |client| client.append(file, LINE).await);
    }
    farm.pass(SECOND);
    farm.world.pause(reader.mount);
    writers.into_iter().for_each(|(_, _, node)| farm.world.stop(node, Stop::Crash));
    for server in 0..3 {
        farm.world.stop(server, Stop::PowerCut);
        farm.world.drive(server).disk.restore(&Default::default());
        farm.world.start(server);
        farm.pass(20 * SECOND);
    }
    farm.world.resume(reader.mount);
    farm.pass(3 * SECOND);
    assert_eq!(reader.read().map(|bytes| bytes.len()), Ok(100 * LINE.len()));
}

#[test]
fn a_writer_hides_no_revert_by_forging_the_receipts_of_another() {
    let mut writer = writer_of(0);
    let forged = OpId { client: writer.farm.client(writer.mount).id(), counter: 1 << 60 };
    let revert_and_forge = |writer: &mut Writer| {
        revert_and_restart(writer);
        let (farm, file) = (&mut writer.farm, writer.file);
        let liar = farm.world.add_node(None, Locking::Eager);
        farm.world.forger = Some(liar);
        farm.world.tamper(liar, move |request| {
            if let Request::Inode(_, InodeRequest::Append { entry, .. }) = request {
                Arc::make_mut(entry).change.receipts.push(forged);
            }
        });
        farm.start(liar, async move |client| client.append(file, LINE).await);
        farm.pass(SECOND);
        farm.world.stop(liar, Stop::Crash);
    };
    writer.sleep_through(revert_and_forge, SECOND);
    writer.check_refuses().unwrap();
}

/// The write is on its way to whichever server answers first, and must not raise the receipts of the others.
#[test]
fn a_write_that_waits_for_reverted_servers_does_not_hide_their_loss() {
    on_cases(12, |seed| {
        let mut writer = Writer::at_snapshot(seed, Locking::Home, true);
        writer.append();
        writer.revert(0..SET_SIZE);
        let file = writer.file;
        let appended = writer.farm.answer(writer.mount, async move |client| client.append(file, LINE).await);
        assert!(appended.is_err(), "seed {seed}");
        writer.check_refuses()
    });
}

/// Only its peers' ledgers can give a new store the receipt, since the write itself is long past.
#[test]
fn a_client_goes_on_after_every_disk_has_been_replaced_since_its_last_write() {
    let mut writer = writer_of(0);
    for server in 0..SET_SIZE {
        let world = &mut writer.farm.world;
        world.stop(server, Stop::PowerCut);
        world.drive(server).disk.restore(&Default::default());
        world.start(server);
        writer.farm.pass(10 * SECOND);
    }
    assert_eq!(writer.read().map(|bytes| bytes.len()), Ok(100 * LINE.len()));
}

#[test]
fn a_client_goes_on_while_one_server_after_another_is_reverted_and_catches_up() {
    on_cases(8, |case| {
        let mut writer = writer_of(case);
        let in_turn = |writer: &mut Writer| {
            for server in 0..3 {
                writer.revert([server]);
                writer.farm.pass(30 * SECOND);
            }
        };
        if case < 4 {
            in_turn(&mut writer)
        } else {
            writer.sleep_through(in_turn, SECOND)
        }
        let read = writer.read().map(|bytes| bytes.len());
        if read == Ok(100 * LINE.len()) { Ok(()) } else { Err(format!("the read gave {read:?}")) }
    });
}

#[test]
fn servers_that_are_reverted_with_their_clocks_give_out_no_id_again() {
    let mut writer = writer_of(0);
    let lost = writer.farm.make_named("newer than the snapshot");
    writer.revert(0..SET_SIZE);
    writer.farm.pass(10 * SECOND);
    assert_ne!(writer.farm.make_named("after the revert").number(), lost.number());
}

#[test]
fn a_client_neither_counts_on_its_locks_in_a_set_that_has_gone_back_nor_keeps_them_alive() {
    let owner = |client: &Client| FileLockOwner { client: client.id(), token: 1, flock: false };
    let take = move |farm: &mut Farm, node, file, byte: u64| {
        farm.answer(node, async move |client| {
            let lock =
                FileLock { owner: owner(&client), bytes: byte..byte + 1, exclusive: true, pid: 0, serial: 0 };
            client.try_file_lock(file, lock).await
        })
    };
    let mut farm = Farm::new(0);
    let (file, mount) = (farm.make_file(), farm.mount());
    assert_eq!(take(&mut farm, mount, file, 0), Ok(None));
    farm.pass(SECOND);
    let backups = Vec::from_iter((0..SET_SIZE).map(|server| farm.world.drive(server).disk.snapshot()));
    assert_eq!(take(&mut farm, mount, file, 2), Ok(None));
    farm.call(mount, async move |client| client.free_file_lock(file, owner(&client), 0..1).await);
    for (server, backup) in backups.iter().enumerate() {
        farm.world.stop(server, Stop::PowerCut);
        farm.world.drive(server).disk.restore(backup);
    }
    (0..SET_SIZE).for_each(|server| farm.world.start(server));
    farm.pass(20 * SECOND);
    let (is_sure, other) = (farm.client(mount).are_file_locks_sure(), farm.mount());
    assert_eq!((is_sure, take(&mut farm, other, file, 0)), (false, Ok(None)));
}
