//! Disks go back in time without their peers noticing. A mount that has been acknowledged must notice by itself.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use sixfold_disk::Snapshot;
use sixfold_fs::{Client, Error, Locking, LogError, Result};
use sixfold_protocol::chronicle::{Chronicle, PAGE_STINTS_MAX};
use sixfold_protocol::salvage::Plan;
use sixfold_protocol::{InodeId, SET_SIZE};

use super::{Farm, SECOND, both_ways, on_cases};
use crate::Verdict;
use crate::dice::Dice;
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
        let old = farm.folders();
        farm.call(mount, async move |client| client.write(file, 0, NEW).await);
        farm.pass(then);
        (0..SET_SIZE).for_each(|server| farm.world.stop(server, Stop::PowerCut));
        Self { farm, mount, file, old }
    }

    /// Exchanges the folders of these servers for the other ones, and then starts the servers that are to be `up`.
    fn swap(&mut self, swapped: Range<NodeId>, up: impl IntoIterator<Item = NodeId>) {
        for server in swapped {
            self.farm.world.stop(server, Stop::PowerCut);
            let disk = &self.farm.world.drive(server).disk;
            disk.restore(&std::mem::replace(&mut self.old[server], disk.snapshot()));
        }
        up.into_iter().for_each(|server| self.farm.world.start(server));
        self.farm.pass(15 * SECOND);
    }

    fn read(&mut self) -> Result<Bytes> {
        let file = self.file;
        self.farm.call(self.mount, async move |client| Ok(client.read(file, 0, NEW.len()).await)).0
    }

    fn restart(&mut self, servers: &[NodeId]) {
        servers.iter().for_each(|&server| self.farm.world.stop(server, Stop::PowerCut));
        self.swap(0..0, servers.to_vec());
    }

    /// Returns the links that it has cut.
    fn cut_off_from(&mut self, servers: impl Iterator<Item = NodeId>) -> Vec<(NodeId, NodeId)> {
        let cuts = both_ways(servers.map(|server| (self.mount, server)));
        self.farm.world.network.block(&cuts);
        cuts
    }

    fn wake(&mut self, cuts: &[(NodeId, NodeId)]) {
        self.farm.world.network.unblock(cuts);
        self.farm.pass(15 * SECOND);
    }

    fn check_reads_new(&mut self) -> Verdict {
        let read = self.read();
        if read == Ok(NEW) { Ok(()) } else { Err(format!("the read gave {read:?}")) }
    }

    #[track_caller]
    fn assert_refuses(&mut self) {
        let read = self.read();
        assert!(matches!(read, Err(Error::Log(LogError::RolledBack { .. }))), "{read:?}");
    }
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
#[ignore = "known issue: mount-refuses-sound-set"]
fn a_writer_goes_on_if_its_write_has_outlived_two_disks_that_go_back_by_a_moment() {
    let mut writer = Writer::new(Locking::Eager, |_| (), SECOND / 100);
    writer.swap(0..2, 0..SET_SIZE);
    let own = std::mem::replace(&mut writer.mount, writer.farm.mount());
    assert_eq!(writer.read(), Ok(NEW));
    writer.mount = own;
    writer.check_reads_new().expect("a sound set is refused");
}

#[test]
fn a_writer_notices_two_such_disks_beside_a_server_that_was_down_even_if_it_cannot_reach_them() {
    for (locking, cut_off) in [(Locking::Eager, 0..0), (Locking::Home, 0..0), (Locking::Home, 0..2)] {
        let mut writer = Writer::new(locking, |farm| farm.world.stop(5, Stop::PowerCut), Duration::ZERO);
        writer.cut_off_from(cut_off);
        writer.swap(0..2, 0..SET_SIZE);
        writer.assert_refuses();
    }
}

#[test]
fn a_writer_notices_disks_that_go_back_to_when_their_peers_last_heard_them() {
    let cuts = both_ways((0..SET_SIZE).flat_map(|one| (0..one).map(move |other| (one, other))));
    let mut writer = Writer::new(Locking::Eager, |farm| farm.world.network.block(&cuts), 10 * SECOND);
    writer.farm.pass(30 * SECOND);
    writer.farm.world.network.unblock(&cuts);
    writer.swap(0..4, 0..SET_SIZE);
    writer.assert_refuses();
}

/// The other five hear what a thief might tell them, but here it bears their own signatures.
#[test]
fn five_old_disks_serve_nobody_even_after_the_only_server_that_knew_better_has_gone() {
    let mut writer = Writer::new(Locking::Home, |_| (), 5 * SECOND);
    writer.swap(0..5, 0..SET_SIZE);
    writer.farm.world.stop(5, Stop::Crash);
    writer.farm.pass(60 * SECOND);
    writer.mount = writer.farm.mount();
    let read = writer.read();
    assert!(read.is_err(), "a new mount has read older bytes: {read:?}");
}

/// Server 4 sees just what it would after a faulty writer's lie, but here the commit is true.
fn with_a_true_commit_on_one_server() -> Writer {
    let cuts = both_ways((0..SET_SIZE).flat_map(|one| (0..one).map(move |other| (one, other))));
    let split = |farm: &mut Farm| {
        farm.world.network.block(&cuts);
        farm.world.stop(5, Stop::PowerCut);
    };
    let mut writer = Writer::new(Locking::Eager, split, 10 * SECOND);
    writer.farm.world.stop(writer.mount, Stop::Crash);
    writer.farm.world.network.unblock(&cuts);
    writer.swap(0..4, 0..SET_SIZE);
    writer.farm.pass(30 * SECOND);
    writer
}

#[test]
fn a_true_commit_is_kept_by_the_one_server_that_has_not_lost_it() {
    let writer = with_a_true_commit_on_one_server();
    let health = writer.farm.world.server(4).health();
    assert!(
        health.disputed + health.ruined == 1,
        "the last copy of an acknowledged write is gone: {health:?}"
    );
}

#[test]
fn nobody_reads_past_a_true_commit_that_one_server_still_has() {
    let mut writer = with_a_true_commit_on_one_server();
    writer.mount = writer.farm.mount();
    assert!(!writer.read().is_ok_and(|bytes| bytes != NEW), "a new mount has read older bytes");
}

#[test]
fn a_disputed_commit_supplies_the_fourth_fragment_when_three_right_disks_are_back() {
    let mut writer = with_a_true_commit_on_one_server();
    writer.restart(&[4]);
    writer.farm.pass(60 * SECOND);
    assert_eq!(writer.farm.disputed_by(4), [writer.file]);
    writer.swap(0..3, 0..3);
    writer.farm.salvage_with(|greetings| Plan::keeping(&[0, 1, 2], greetings));
    writer.mount = writer.farm.mount();
    assert_eq!(writer.read(), Ok(NEW));
}

/// An attribute needs no second copy. The later ones bring the news that the first is committed.
#[test]
fn a_salvage_keeps_the_attributes_that_only_a_disputed_copy_has() {
    const NAMES: [&str; 3] = ["user.a", "user.b", "user.c"];
    let mut farm = Farm::new(0);
    let (file, mount) = (farm.make_file(), farm.world.add_node(None, Locking::Eager));
    farm.call(mount, async move |client| client.write(file, 0, NEW).await);
    farm.pass(3 * SECOND);
    let old = farm.folders();
    for name in NAMES {
        farm.call(mount, async move |client| client.set_xattr(file, name.into(), NEW, None).await);
    }
    (0..farm.world.nodes()).for_each(|node| farm.world.stop(node, Stop::Crash));
    let mut writer = Writer { farm, mount, file, old };
    writer.swap(0..5, 0..SET_SIZE);
    let Writer { mut farm, .. } = writer;
    assert_eq!(farm.disputed_by(5), [file]);

    farm.salvage_with(Plan::for_right_folders);
    farm.await_health().unwrap();
    let reader = farm.mount();
    assert_eq!(farm.call(reader, async move |client| client.xattr(file, NAMES[0].into()).await).0, NEW);
    assert_eq!(farm.call(reader, async move |client| client.read(file, 0, NEW.len()).await).0, NEW);
    assert_eq!(farm.world.server(5).health().disputed, 0);
}

/// Server 4 keeps running, and greets its peers until they go back, at any moment around the greetings that
/// follow the commit.
#[test]
fn peers_that_have_lost_a_true_commit_have_no_alibi() {
    on_cases(40, |case| {
        let mut farm = Farm::new(case);
        let (file, mount) = (farm.make_file(), farm.world.add_node(None, Locking::PerOp));
        farm.call(mount, async move |client| client.write(file, 0, vec![1; NEW.len()].into()).await);
        farm.pass(15 * SECOND);
        farm.world.stop(5, Stop::PowerCut);
        farm.pass(2 * SECOND);
        farm.pass_some_of(2 * SECOND);
        let old = farm.folders();
        farm.call(mount, async move |client| client.write(file, 0, NEW).await);
        farm.pass(Duration::from_millis(1 + case * 5));
        farm.world.stop(mount, Stop::Crash);
        let (repaired, right) = (farm.world.server(4).health().repaired_inodes, farm.folders());
        for (server, folder) in old.iter().enumerate().take(4) {
            farm.world.stop(server, Stop::PowerCut);
            farm.world.drive(server).disk.restore(folder);
            farm.world.start(server);
        }
        farm.world.start(5);
        farm.pass(40 * SECOND);
        let health = farm.world.server(4).health();
        if health.repaired_inodes != repaired {
            return Err(format!("the last copy of an acknowledged write is gone: {health:?}"));
        }
        // Three right folders are one fragment short, and only server 4 can have that.
        let mut writer = Writer { farm, mount, file, old: right };
        writer.swap(0..3, 0..3);
        writer.farm.salvage_with(|greetings| Plan::keeping(&[0, 1, 2], greetings));
        writer.mount = writer.farm.mount();
        writer.check_reads_new()
    });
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

#[test]
fn a_writer_that_slept_while_two_disks_went_back_together_refuses_also_after_a_restart() {
    let mut writer = Writer::new(Locking::Home, |farm| farm.world.stop(5, Stop::PowerCut), Duration::ZERO);
    let cuts = writer.cut_off_from(0..SET_SIZE);
    writer.swap(0..2, 0..SET_SIZE);
    writer.wake(&cuts);
    writer.assert_refuses();
    writer.restart(&Vec::from_iter(0..SET_SIZE));
    writer.assert_refuses();
}

#[test]
fn a_writer_that_slept_through_the_restore_of_a_backup_and_a_restart_refuses() {
    let mut writer = Writer::new(Locking::Home, |_| (), SECOND);
    let cuts = writer.cut_off_from(0..SET_SIZE);
    writer.swap(0..SET_SIZE, 0..SET_SIZE);
    writer.restart(&Vec::from_iter(0..SET_SIZE));
    writer.wake(&cuts);
    writer.assert_refuses();
}

#[test]
fn a_writer_that_slept_while_three_disks_went_back_together_and_restarted_refuses() {
    let mut writer = Writer::new(Locking::Home, |_| (), Duration::ZERO);
    let cuts = writer.cut_off_from(0..SET_SIZE);
    writer.swap(0..3, 0..SET_SIZE);
    writer.restart(&[0, 1, 2]);
    writer.wake(&cuts);
    assert!(!writer.read().is_ok_and(|bytes| bytes != NEW), "the writer has read older bytes with no error");
}

/// Whatever follows the loss while the writer sleeps, it must not wipe out the evidence.
#[test]
fn a_writer_that_slept_refuses_however_many_restarts_and_new_disks_have_followed() {
    let (all, many) = (Vec::from_iter(0..SET_SIZE), Chronicle::STINTS_MAX + 2);
    let cases = [(3, 0), (6, 0), (6, 1)].map(|lost| [(0, 6), (many, 0), (many, 6)].map(|then| (lost, then)));
    on_cases(9, |case| {
        let ((disks, restarts_before), (restarts, replaced)) = cases.as_flattened()[case as usize];
        let mut writer = Writer::new(Locking::Home, |_| (), Duration::ZERO);
        for _ in 0..restarts_before {
            writer.restart(&all);
            writer.check_reads_new()?;
        }
        let cuts = writer.cut_off_from(0..SET_SIZE);
        all.iter().for_each(|&server| writer.farm.world.stop(server, Stop::PowerCut));
        writer.swap(0..disks, 0..SET_SIZE);
        (0..restarts).for_each(|_| writer.restart(&all));
        for server in 0..replaced {
            writer.old[server] = Snapshot::default();
            writer.swap(server..server + 1, [server]);
        }
        writer.wake(&cuts);
        writer.assert_refuses();
        Ok(())
    });
}

/// The four stores that are left have lost nothing, so only the old stints of the other two slots show the loss.
#[test]
fn a_writer_that_slept_refuses_although_the_two_disks_that_lost_its_write_have_been_replaced() {
    let mut writer = Writer::new(Locking::Home, |farm| farm.world.stop(5, Stop::PowerCut), Duration::ZERO);
    let cuts = writer.cut_off_from(0..SET_SIZE);
    writer.swap(0..2, [0, 1, 2, 3, 5]);
    let (file, other) = (writer.file, writer.farm.mount());
    let read = writer.farm.call(other, async move |client| client.read(file, 0, NEW.len()).await).0;
    assert_ne!(read, NEW, "the recovery has kept the write");
    writer.swap(0..0, [4]);
    for server in 0..2 {
        writer.old[server] = Snapshot::default();
        writer.swap(server..server + 1, [server]);
    }
    (0..Chronicle::STINTS_MAX + 2).for_each(|_| writer.restart(&Vec::from_iter(0..SET_SIZE)));
    writer.wake(&cuts);
    writer.assert_refuses();
}

#[test]
fn a_writer_notices_disks_that_went_back_although_each_server_has_first_started_alone() {
    let mut writer = Writer::new(Locking::Home, |_| (), Duration::ZERO);
    for server in 0..3 {
        writer.swap(server..server + 1, [server]);
        writer.farm.world.stop(server, Stop::PowerCut);
    }
    writer.swap(0..0, 0..SET_SIZE);
    writer.assert_refuses();
}

/// The operator keeps five old disks and not the one that has the write, or else the four right disks and not the two old ones.
#[test]
fn a_writer_that_slept_through_a_salvage_refuses_only_if_that_has_dropped_its_write() {
    for (old, kept) in [(5, &[0, 1, 2, 3, 4][..]), (2, &[2, 3, 4, 5])] {
        let mut writer = Writer::new(Locking::Home, |_| (), 5 * SECOND);
        let cuts = writer.cut_off_from(0..SET_SIZE);
        writer.swap(0..old, 0..SET_SIZE);
        writer.farm.salvage_with(|greetings| Plan::keeping(kept, greetings));
        writer.wake(&cuts);
        if old == 5 { writer.assert_refuses() } else { assert_eq!(writer.read(), Ok(NEW)) }
    }
}

#[test]
fn a_writer_reads_from_four_servers_after_two_disks_have_gone_back_in_turn() {
    let mut writer = Writer::new(Locking::Home, |_| (), Duration::ZERO);
    let cuts = writer.cut_off_from(0..SET_SIZE);
    writer.swap(0..1, [0, 2, 3, 4, 5]);
    writer.swap(1..2, [1]);
    [4, 5].into_iter().for_each(|server| writer.farm.world.stop(server, Stop::PowerCut));
    writer.wake(&cuts);
    assert_eq!(writer.read(), Ok(NEW));
}

/// The writer hears from runs that end before any superblock has them.
#[test]
fn a_writer_goes_on_after_power_cuts_that_come_just_as_the_servers_begin_to_vote() {
    let mut writer = Writer::new(Locking::Eager, |_| (), Duration::ZERO);
    for millis in (2000..2600).step_by(40) {
        (0..SET_SIZE).for_each(|server| writer.farm.world.start(server));
        writer.farm.pass(Duration::from_millis(millis));
        (0..SET_SIZE).for_each(|server| writer.farm.world.stop(server, Stop::PowerCut));
    }
    writer.swap(0..0, 0..SET_SIZE);
    assert_eq!(writer.read(), Ok(NEW));
}

/// One disk after another is replaced or goes back, and each heals before the next. Servers restart in between, and the
/// mount hears all of them, or some, or none.
#[test]
fn a_writer_goes_on_whatever_it_has_missed_of_losses_that_came_in_turn() {
    on_cases(100, |seed| {
        let mut rng = Rng::with_seed(seed).fork();
        let (locking, then) = (rng.pick(&[Locking::Eager, Locking::Home]), rng.pick(&[0, 0, 0, 1]) * SECOND);
        let (mut writer, mut cuts) = (Writer::new(locking, |_| (), then), Vec::new());
        let mut order = Vec::from_iter(0..SET_SIZE);
        rng.shuffle(&mut order);
        let mut down = order[1..rng.usize(1..=3)].to_vec();
        for (step, &server) in order[..rng.usize(3..=SET_SIZE)].iter().enumerate() {
            if step == 0 || rng.bool() {
                writer.farm.world.network.unblock(&cuts);
                let odds = rng.pick(&[0, 1, 2, SET_SIZE, SET_SIZE]);
                cuts = writer.cut_off_from((0..SET_SIZE).filter(|_| rng.usize(..SET_SIZE) < odds));
            }
            if rng.usize(..3) == 0 {
                writer.old[server] = Snapshot::default();
            }
            down.retain(|&other| other != server);
            let up = Vec::from_iter((0..SET_SIZE).filter(|other| !down.contains(other)));
            writer.swap(server..server + 1, up.clone());
            if !writer.farm.world.server(server).health().is_in_sync() {
                // With two servers down, an entry that was in flight can keep a store from catching up.
                return if down.len() == 2 { Ok(()) } else { Err(format!("step {step} has not healed")) };
            }
            if rng.usize(..3) == 0 {
                writer.restart(&Vec::from_iter(up.into_iter().filter(|_| rng.bool())));
            }
            if cuts.len() <= 2 && down.is_empty() {
                writer
                    .check_reads_new()
                    .map_err(|why| format!("after step {step} of {order:?}, {cuts:?} {why}"))?;
            }
        }
        writer.farm.world.network.unblock(&cuts);
        writer.farm.pass(30 * SECOND);
        writer.check_reads_new()
    });
}

/// Servers crash or lose power at any moment of each other's starts, under load, and now and then one disk is replaced or
/// goes back. The mount is paused or cut off for some rounds at a time.
#[test]
fn a_writer_goes_on_through_storms_of_restarts_within_the_fault_budget() {
    on_cases(16, |seed| {
        let mut rng = Rng::with_seed(seed).fork();
        let locking = rng.pick(&[Locking::Eager, Locking::Home]);
        let (mut writer, mut cuts) = (Writer::new(locking, |_| (), Duration::ZERO), Vec::new());
        let (file, mount) = (writer.file, writer.mount);
        let write = move |client: Client| async move { client.write(file, 0, NEW).await };
        let load = writer.farm.repeat(mount, rng.millis(20..400), write);
        for round in 0..6 {
            cuts = writer.cut_off_from((0..SET_SIZE).filter(|_| round % 3 == 1 && rng.usize(..4) > 0));
            if round % 3 == 2 && rng.bool() {
                writer.farm.world.pause(mount);
            }
            let forgetful = rng.usize(..SET_SIZE);
            for step in 0..rng.usize(1..8) {
                let copy = writer.farm.world.drive(forgetful).disk.snapshot();
                writer.farm.pass(rng.millis(1..300));
                let (odds, stop) = (rng.usize(1..=SET_SIZE), rng.pick(&[Stop::Crash, Stop::PowerCut]));
                for server in (0..SET_SIZE).filter(|_| rng.usize(..SET_SIZE) < odds) {
                    writer.farm.world.stop(server, stop);
                }
                if step < 2 && rng.bool() {
                    writer.farm.world.stop(forgetful, Stop::PowerCut);
                    let folder = if rng.one_in(3) { Snapshot::default() } else { copy };
                    writer.farm.world.drive(forgetful).disk.restore(&folder);
                }
                for server in (0..SET_SIZE).filter(|_| rng.usize(..8) > 0) {
                    writer.farm.world.start(server);
                }
                let longest = rng.pick(&[10, 300, 2600, 5000]);
                writer.farm.pass(rng.millis(1..longest));
            }
            (0..SET_SIZE).for_each(|server| writer.farm.world.start(server));
            writer.farm.await_health().map_err(|why| format!("round {round}: {why}"))?;
            writer.farm.world.resume(mount);
            writer.farm.world.network.unblock(&cuts);
            writer.farm.pass(rng.millis(1..5000));
        }
        drop(load);
        writer.wake(&cuts);
        writer.check_reads_new()
    });
}

/// What the dead server has shown the mount grows ever older.
#[test]
fn an_idle_mount_goes_on_after_hundreds_of_restarts_while_one_server_is_down() {
    let mut writer = Writer::new(Locking::Home, |_| (), SECOND);
    writer.swap(0..0, 0..SET_SIZE);
    writer.farm.world.stop(5, Stop::PowerCut);
    for _ in 0..200 {
        writer.farm.restart(0..2);
        writer.farm.pass(3 * SECOND);
    }
    assert_eq!(writer.read(), Ok(NEW));
}

/// So many disks are replaced in turn, and then the chronicle fills up with restarts.
fn sleep_through_many_restarts(replaced: usize) {
    let mut writer = Writer::new(Locking::Home, |_| (), SECOND);
    writer.farm.world.pause(writer.mount);
    for server in 0..replaced {
        writer.old[server] = Snapshot::default();
        writer.swap(server..server + 1, 0..SET_SIZE);
    }
    for _ in 0..Chronicle::STINTS_MAX + 2 {
        writer.farm.restart(0..SET_SIZE);
        writer.farm.pass(3 * SECOND);
    }
    writer.farm.world.resume(writer.mount);
    writer.check_reads_new().expect("the mount refuses a sound set");
    writer.restart(&Vec::from_iter(0..SET_SIZE));
    assert_eq!(writer.read(), Ok(NEW));
}

#[test]
fn a_mount_that_has_slept_through_many_restarts_goes_on() {
    (0..=1).for_each(sleep_through_many_restarts);
}

#[test]
fn a_mount_that_has_slept_through_many_restarts_and_two_new_disks_goes_on() {
    sleep_through_many_restarts(2);
}

/// The old stints have reached every store only through rebuilds, and take more than one message.
#[test]
fn a_mount_that_has_slept_through_many_restarts_and_then_six_new_disks_reads_from_four() {
    let mut writer = Writer::new(Locking::Home, |_| (), SECOND);
    writer.farm.world.pause(writer.mount);
    for _ in 0..Chronicle::STINTS_MAX + PAGE_STINTS_MAX {
        writer.farm.restart(0..SET_SIZE);
        writer.farm.pass(3 * SECOND);
    }
    for server in 0..SET_SIZE {
        writer.old[server] = Snapshot::default();
        writer.swap(server..server + 1, [server]);
    }
    (0..2).for_each(|server| writer.farm.world.stop(server, Stop::PowerCut));
    writer.farm.world.resume(writer.mount);
    assert_eq!(writer.read(), Ok(NEW));
}

/// An operator restores a backup, mounts the volume, and then finds a later backup of the same run.
#[test]
fn a_writer_notices_a_later_backup_that_is_restored_over_an_earlier_one() {
    let busy = |farm: &mut Farm| {
        let (file, writer) = (farm.make_named("busy"), farm.mount());
        (0..100).for_each(|_| _ = farm.call(writer, async move |client| client.append(file, NEW).await));
    };
    let mut farm = Farm::new(1);
    let (file, earlier) = (farm.make_file(), farm.back_up());
    busy(&mut farm);
    let old = farm.folders();
    farm.restore(&earlier);
    let mount = farm.mount();
    farm.call(mount, async move |client| client.write(file, 0, NEW).await);
    farm.pass(SECOND);
    let mut writer = Writer { farm, mount, file, old };
    writer.swap(0..SET_SIZE, 0..SET_SIZE);
    writer.assert_refuses();
}
