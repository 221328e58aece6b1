//! The servers of a set cannot reach each other, while a mount reaches at least five.

use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Locking};
use sixfold_protocol::{InodeId, SET_SIZE};

use super::{Farm, LINE, SECOND, both_ways, create, on_cases};
use crate::world::Stop;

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
