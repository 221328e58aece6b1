//! No two inodes get the same id, whatever becomes of the count of those that are taken.

use sixfold_fs::inode::Kind;
use sixfold_fs::ops::SetAttrs;
use sixfold_protocol::timing::OUTAGE_GRACE;
use sixfold_protocol::{InodeId, SET_SIZE};

use super::{Farm, SECOND, create};
use crate::world::Stop;

impl Farm {
    fn make_named(&mut self, name: &'static str) -> InodeId {
        self.make(async move |client| create(&client, InodeId::ROOT, name, Kind::File).await)
    }
}

#[test]
fn a_set_that_goes_back_to_a_backup_gives_out_no_id_again() {
    let mut farm = Farm::new(1);
    farm.make_named("in the backup");
    let backup = Vec::from_iter((0..SET_SIZE).map(|server| farm.world.drive(server).disk.snapshot()));
    let lost = farm.make_named("newer than the backup");
    for (server, folder) in backup.iter().enumerate() {
        farm.world.stop(server, Stop::PowerCut);
        farm.world.drive(server).disk.restore(folder);
    }
    (0..SET_SIZE).for_each(|server| farm.world.start(server));
    farm.pass(5 * SECOND);
    assert!(farm.make_named("after the restore").number() > lost.number());
}

#[test]
fn a_false_count_neither_stops_creates_nor_has_an_id_used_again() {
    let mut farm = Farm::new(1);
    let mut last = farm.make_named("first");
    for (name, size) in [("after a low count", 0), ("after a high count", 1 << 60)] {
        let count = SetAttrs { size: Some(size), ..SetAttrs::default() };
        farm.make(async move |client| client.set_attrs(InodeId::VOLUME, count).await);
        let next = farm.make_named(name);
        assert!(next.number() > std::mem::replace(&mut last, next).number(), "{name}");
    }
}

#[test]
fn the_first_create_of_a_mount_needs_only_the_set_of_its_directory() {
    let mut farm = Farm::of_sets(1, 2);
    let dir = farm.make(async |client| {
        for name in 0.. {
            let dir = create(&client, InodeId::ROOT, format!("{name}"), Kind::Directory).await?;
            if dir.set() != InodeId::ROOT.set() {
                return Ok(dir);
            }
        }
        unreachable!()
    });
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
