//! No two inodes get the same id, whatever becomes of the count of those that are taken.

use sixfold_disk::Snapshot;
use sixfold_fs::inode::{InodeState, Kind, Life};
use sixfold_fs::ops::{ReserveNumbers, SetAttrs};
use sixfold_fs::{Client, Locking};
use sixfold_protocol::access::Role;
use sixfold_protocol::timing::OUTAGE_GRACE;
use sixfold_protocol::{InodeId, SET_SIZE};

use super::{Farm, MILLISECOND, SECOND, create, on_cases, outcome};
use crate::world::Stop;

const YEAR: i64 = 365 * 24 * 3600 * 1_000_000_000;

impl Farm {
    pub(super) fn make_named(&mut self, name: &'static str) -> InodeId {
        self.make(async move |client| create(&client, InodeId::ROOT, name, Kind::File).await)
    }

    pub(super) fn back_up(&mut self) -> Vec<Snapshot> {
        self.make_named("in the backup");
        self.folders()
    }

    pub(super) fn folders(&mut self) -> Vec<Snapshot> {
        (0..SET_SIZE).map(|server| self.world.drive(server).disk.snapshot()).collect()
    }

    pub(super) fn restore(&mut self, backup: &[Snapshot]) {
        for (server, folder) in backup.iter().enumerate() {
            self.world.stop(server, Stop::PowerCut);
            self.world.drive(server).disk.restore(folder);
        }
        (0..SET_SIZE).for_each(|server| self.world.start(server));
        self.pass(3 * SECOND);
    }

    fn make_directory_on_another_set(&mut self) -> InodeId {
        self.make(async |client| {
            for name in 0.. {
                let dir = create(&client, InodeId::ROOT, format!("{name}"), Kind::Directory).await?;
                if dir.set() != InodeId::ROOT.set() {
                    return Ok(dir);
                }
            }
            unreachable!()
        })
    }

    fn move_clocks(&mut self, nanos: i64) {
        (0..SET_SIZE).for_each(|server| self.world.jump_clock(server, nanos));
    }
}

#[test]
fn a_set_that_goes_back_to_a_backup_gives_out_no_id_again() {
    let mut farm = Farm::new(1);
    let backup = farm.back_up();
    let lost = farm.make_named("newer than the backup");
    farm.restore(&backup);
    assert!(farm.make_named("after the restore").number() > lost.number());
}

#[test]
fn a_set_that_goes_back_just_after_a_crowd_has_begun_to_create_gives_out_no_id_again() {
    let mut farm = Farm::new(1);
    let backup = farm.back_up();
    let crowd = farm.mounts(300);
    let reserve = async |client: Client| {
        client.apply(InodeId::VOLUME, ReserveNumbers { random: client.id().0, is_first: true }).await
    };
    let taken = crowd.iter().map(|&mount| farm.call(mount, reserve).0.end).max().unwrap();
    crowd.iter().for_each(|&mount| farm.world.stop(mount, Stop::Crash));
    farm.restore(&backup);
    assert!(farm.make_named("after the restore").number() >= taken);
}

#[test]
fn a_set_that_goes_back_gives_out_no_id_again_although_its_clocks_are_or_were_far_out() {
    for (first, then) in [(10, -10), (0, -10), (-60, 0), (200, 0)] {
        let mut farm = Farm::new(1);
        farm.move_clocks(first * YEAR);
        farm.make_named("before the clocks move again");
        farm.move_clocks(then * YEAR);
        let backup = farm.back_up();
        let lost = farm.make_named("newer than the backup");
        farm.restore(&backup);
        assert_ne!(farm.make_named("after the restore").number(), lost.number(), "{first} and {then} years");
    }
}

#[test]
fn a_set_that_goes_back_together_with_its_clocks_gives_out_no_id_again() {
    let mut farm = Farm::new(1);
    let backup = farm.back_up();
    farm.pass(60 * SECOND);
    let began = farm.world.now();
    let lost = Vec::from_iter(farm.mounts(32).into_iter().zip(0..).map(|(mount, name)| {
        farm.call(mount, async move |client| {
            create(&client, InodeId::ROOT, format!("{name}"), Kind::File).await
        })
        .0
    }));
    farm.restore(&backup);
    farm.move_clocks(-((farm.world.now() - began).as_nanos() as i64) + SECOND.as_nanos() as i64 / 2);
    let new = farm.make_named("after the restore");
    assert!(lost.iter().all(|lost| lost.number() != new.number()), "a lost file's number is in use again");
}

/// The lost files are made at the same time of day as the new ones, and after the same restart of all six servers.
#[test]
fn a_backup_that_is_restored_again_and_again_with_its_clocks_gives_out_no_id_twice() {
    let mut farm = Farm::new(1);
    let (backup, mut numbers) = (farm.back_up(), Vec::<u64>::new());
    for _ in 0..20 {
        let began = farm.world.now();
        farm.restore(&backup);
        let number = farm.make_named("after the restore").number();
        assert!(numbers.iter().all(|lost| lost.abs_diff(number) > 1 << 20), "{number} is near {numbers:?}");
        numbers.push(number);
        farm.move_clocks(-((farm.world.now() - began).as_nanos() as i64));
    }
}

/// Another set has a name for each lost file. Random leaps would put half of these in the wrong order.
#[test]
fn a_backup_that_is_restored_again_and_again_passes_every_lost_id_that_has_a_name() {
    let mut farm = Farm::of_sets(1, 2);
    let dir = farm.make_directory_on_another_set();
    let backup = farm.back_up();
    for round in 0..10 {
        let lost = farm.make_named("lost");
        farm.make(async move |client| client.link(lost, dir, format!("{round}").into()).await);
        farm.restore(&backup);
        let admin = farm.admin();
        farm.call(admin, |client| super::mends::mend_until_done(client, InodeId::ROOT.set()));
        assert!(farm.make_named("after the restore").number() > lost.number());
    }
}

/// A number that is drawn at random is lower than any counter's, and new only by the odds. The servers are back just as
/// the create has waited 4 s.
#[test]
fn a_create_that_waits_for_a_restart_gets_its_number_from_the_counter() {
    on_cases(40, |case| {
        let mut farm = Farm::new(1);
        let (before, mount) = (farm.make_named("before"), farm.mount());
        farm.call(mount, async |client| client.permissions(InodeId::ROOT).await);
        (0..2).for_each(|server| farm.world.stop(server, Stop::Crash));
        farm.pass(SECOND);
        let during = farm.begin(mount, async move |client| {
            let inode = create(&client, InodeId::ROOT, "during", Kind::File).await?;
            assert!(inode.number() > before.number(), "the number was drawn at random");
            Ok(())
        });
        farm.pass((1880 + case as u32) * MILLISECOND);
        (0..2).for_each(|server| farm.world.start(server));
        outcome(&mut farm, during)
    });
}

#[test]
fn a_false_count_neither_stops_creates_nor_has_an_id_used_again() {
    let mut farm = Farm::new(1);
    let mut last = farm.make_named("first");
    for (name, size) in [("after a low count", 0), ("after a high count", 1 << 60)] {
        let count = SetAttrs { size: Some(size), ..SetAttrs::default() };
        let admin = farm.admin();
        farm.call(admin, async move |client| client.set_attrs(InodeId::VOLUME, count).await);
        let next = farm.make_named(name);
        assert!(next.number() > std::mem::replace(&mut last, next).number(), "{name}");
    }
}

#[test]
fn a_writer_can_neither_delete_nor_ruin_the_counter() {
    let gone = InodeState { life: Life::Gone, ..InodeState::default() };
    for (slots, locking) in [(0..6, Locking::Home), (0..6, Locking::Eager), (0..3, Locking::PerOp)] {
        let mut farm = Farm::new(1);
        let mount = farm.world.add_node(None, locking);
        farm.world.attack_with(Role::Client, |attacker, _| attacker.plant(InodeId::VOLUME, 1, slots, &gone));
        farm.pass(SECOND);
        let make = async |client: Client| create(&client, InodeId::ROOT, "file", Kind::File).await;
        farm.attempt(mount, make).expect("a create has failed");
        farm.call(mount, async |client| {
            client.apply(InodeId::VOLUME, ReserveNumbers { random: client.id().0, is_first: true }).await
        });
    }
}

#[test]
fn the_first_create_of_a_mount_needs_only_the_set_of_its_directory() {
    let mut farm = Farm::of_sets(1, 2);
    let dir = farm.make_directory_on_another_set();
    (0..2).for_each(|server| farm.world.stop(server, Stop::Crash));
    let mount = farm.mount();
    farm.pass(5 * SECOND);
    for (name, kind) in [("file", Kind::File), ("directory", Kind::Directory)] {
        assert!(farm.call(mount, async move |client| create(&client, dir, name, kind).await).1 < SECOND);
    }
}

#[test]
fn creates_that_can_get_no_numbers_do_not_wait_in_single_file() {
    let mut farm = Farm::new(1);
    (0..2).for_each(|server| farm.world.stop(server, Stop::Crash));
    let mount = farm.mount();
    let programs = Vec::from_iter((0..8).map(|name| {
        farm.begin(mount, async move |client| {
            create(&client, InodeId::ROOT, format!("{name}"), Kind::File).await
        })
    }));
    farm.pass(2 * OUTAGE_GRACE + 2 * SECOND);
    assert!(programs.iter().all(|program| matches!(program.0.try_recv(), Ok(Err(_)))));
}

#[test]
fn a_counter_that_an_administrator_has_deleted_stops_no_create() {
    let (mut farm, gone) = (Farm::new(1), InodeState { life: Life::Gone, ..InodeState::default() });
    farm.world.attack_with(Role::Admin, |attacker, _| attacker.plant(InodeId::VOLUME, 1, 0..SET_SIZE, &gone));
    farm.pass(SECOND);
    assert_ne!(farm.make_named("one").number(), farm.make_named("other").number());
}
