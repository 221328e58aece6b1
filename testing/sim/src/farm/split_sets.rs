//! The servers of a set cannot reach each other, while a mount reaches at least five.

use sixfold_fs::inode::{FileLock, FileLockOwner, Kind};
use sixfold_fs::{Client, Locking};
use sixfold_protocol::{InodeId, SET_SIZE};

use super::{Farm, LINE, SECOND, both_ways, create, on_cases};
use crate::world::{NodeId, Stop};

impl Farm {
    /// Cuts the servers below `boundary` off from the others.
    fn split_at(&mut self, boundary: usize) {
        let pairs = (0..boundary).flat_map(|one| (boundary..SET_SIZE).map(move |other| (one, other)));
        self.world.network.block(&both_ways(pairs));
    }
}

#[test]
fn a_mount_creates_and_writes_although_no_home_can_for_minutes() {
    for (boundary, locking) in [(1, Locking::Home), (2, Locking::Eager), (3, Locking::PerOp)] {
        let mut farm = Farm::new(1);
        let mount = farm.world.add_node(None, locking);
        farm.world.stop(SET_SIZE - 1, Stop::Crash);
        farm.split_at(boundary);
        farm.pass(120 * SECOND);
        let make = async |client: Client| create(&client, InodeId::ROOT, "file", Kind::File).await;
        let (file, took) = farm.call(mount, make);
        assert!(took < SECOND, "a create took {took:?}");
        farm.call(mount, async move |client| client.append(file, LINE).await);
    }
}

#[test]
fn a_mount_that_reaches_all_six_writes_however_long_two_are_cut_off_from_the_rest() {
    let mut farm = Farm::new(1);
    let (file, mount) = (farm.make_file(), farm.mount());
    farm.split_at(2);
    farm.pass(310 * SECOND);
    let appended = farm.attempt(mount, async move |client| client.append(file, LINE).await);
    assert!(appended.is_ok(), "a write has failed with six servers in reach: {appended:?}");
}

#[test]
#[ignore = "known issue: cut-off-server-stops"]
fn a_mount_that_reaches_all_six_writes_after_two_that_are_cut_off_have_restarted() {
    let mut farm = Farm::new(1);
    let (file, mount) = (farm.make_file(), farm.mount());
    farm.split_at(2);
    farm.restart(0..2);
    farm.pass(30 * SECOND);
    farm.attempt(mount, async move |client| client.append(file, LINE).await)
        .expect("six servers are in reach");
}

#[test]
#[ignore = "known issue: cut-off-server-stops"]
fn a_server_that_reaches_three_peers_catches_up() {
    let mut farm = Farm::new(1);
    let (file, mount) = (farm.make_file(), farm.mount());
    farm.world.stop(0, Stop::Crash);
    farm.call(mount, async move |client| client.append(file, LINE).await);
    farm.world.network.block(&both_ways([(0, 1), (0, 2)].into_iter()));
    farm.pass(10 * SECOND);
    farm.world.start(0);
    farm.await_health().unwrap();
}

/// The mount is there from the start, or comes only when all the servers have stopped serving.
#[test]
fn a_mount_writes_however_long_five_servers_have_heard_no_peer() {
    on_cases(2, |case| {
        let mut farm = Farm::new(case);
        let (file, early) = (farm.make_file(), (case == 0).then(|| farm.mount()));
        farm.world.stop(SET_SIZE - 1, Stop::Crash);
        (1..SET_SIZE).for_each(|boundary| farm.split_at(boundary));
        farm.pass(610 * SECOND);
        let mount = early.unwrap_or_else(|| farm.mount());
        farm.attempt(mount, async move |client| client.append(file, LINE).await).map(drop)
    });
}

impl Farm {
    /// Splits the set in one of eight ways. In half of them a server is down.
    fn split_somehow(&mut self, way: u64) {
        if way % 2 == 1 {
            self.world.stop(0, Stop::Crash);
        }
        match way / 2 % 4 {
            0 => self.split_at(2),
            1 => self.split_at(3),
            2 => self.world.network.block(&both_ways([(0, 1), (0, 2), (1, 2)].into_iter())),
            _ => (1..SET_SIZE).for_each(|boundary| self.split_at(boundary)),
        }
    }

    fn cut_off(&mut self, mount: NodeId, servers: std::ops::Range<usize>) {
        self.world.network.block(&both_ways(servers.map(|server| (mount, server))));
    }
}

#[test]
fn a_dead_mounts_lock_or_page_lease_is_free_within_10_s_although_the_set_is_split() {
    on_cases(96, |case| {
        let mut farm = Farm::new(case);
        let (file, holder, call) = (farm.make_file(), farm.mount(), case / 8 % 4);
        let rival =
            farm.world.add_node(None, [Locking::Home, Locking::Eager, Locking::PerOp][case as usize / 32]);
        let _open = [holder, rival].map(|mount| farm.client(mount).open(file));
        farm.call(rival, async move |client| client.append(file, LINE).await);
        let _lease =
            (call == 3).then(|| farm.call(holder, async move |it| it.take_page_lease(file, None).await));
        assert!(call == 3 || farm.try_lock(holder, file));
        farm.pass_some_of(10 * SECOND);
        farm.split_somehow(case);
        farm.pass_some_of(10 * SECOND);
        farm.cut_off(holder, 0..SET_SIZE);

        let got = farm.start(rival, async move |client| {
            let owner = FileLockOwner { client: client.id(), token: 1, flock: true };
            let lock = FileLock { owner, bytes: 0..u64::MAX, exclusive: true, pid: 1, serial: 0 };
            while match call {
                0 => client.try_file_lock(file, lock.clone()).await?.is_some(),
                1 => client.test_file_lock(file, lock.clone()).await?.is_some(),
                2 => !client.wait_for_file_lock(file, lock.clone(), std::future::pending::<()>()).await?,
                _ => client.read(file, 0, LINE.len()).await? != LINE,
            } {
                client.sleep(SECOND / 4).await;
            }
            sixfold_fs::Result::Ok(())
        });
        farm.wait(got, 10 * SECOND).ok_or("the rival is still kept out")?.map_err(|error| error.to_string())
    });
}

#[test]
fn a_mount_that_two_servers_hear_keeps_its_lock_in_a_split_set() {
    on_cases(8, |case| {
        let mut farm = Farm::new(case);
        let (file, holder, rival) = (farm.make_file(), farm.mount(), farm.mount());
        let _open = farm.client(holder).open(file);
        assert!(farm.try_lock(holder, file));
        farm.split_somehow(case);
        farm.cut_off(holder, 0..SET_SIZE - 2);
        let is_taken = (0..30).any(|_| {
            farm.pass(SECOND);
            farm.try_lock(rival, file)
        });
        if is_taken { Err("another mount has got the lock".into()) } else { Ok(()) }
    });
}
