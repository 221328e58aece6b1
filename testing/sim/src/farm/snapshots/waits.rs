//! Whether snapshots keep the live files' promises of time and of service.

use futures::FutureExt;
use futures::future::join_all;
use sixfold_fs::{HardWait, Rename};

use super::*;
use crate::world::Flaw;

#[test]
#[ignore = "known issue: hard-mount-hangs-in-a-snapshot"]
fn a_hard_read_of_what_a_restore_has_lost_of_a_snapshot_ends() {
    let mut farm = Farm::of_sets(0, 2);
    let (dir, admin) = (farm.make_dirs()[1], farm.admin());
    farm.pass(10 * SECOND);
    let backup = farm.copy_folders(1);
    let lost = farm.take(admin, "lost");
    farm.start_on(1, &backup);
    farm.pass(40 * SECOND);
    let reader = farm.world.add_node(None, Locking::Home);
    let read = farm.start(reader, |client| {
        HardWait::default().around(async move { Reader::new(&client).access(lost, dir).await }.boxed())
    });
    assert!(farm.wait(read, 70 * SECOND).is_some(), "the read hangs");
}

#[test]
#[ignore = "known issue: snapshot-reads-fail-in-an-overload"]
fn reads_of_a_snapshot_wait_for_a_slow_link() {
    let mut farm = Farm::new(0);
    let (file, admin, mount) = (farm.make_file(), farm.admin(), farm.mount());
    farm.write(admin, file, vec![7; 1 << 19].into());
    let era = farm.take(admin, "a");
    farm.world.network.limit_downlink(mount, 1 << 20);
    let reads = farm.start(mount, async move |client| {
        let reader = Reader::new(&client);
        join_all((0..64).map(|_| reader.read(era, file, 0..1 << 19).map(|read| read.is_ok()))).await
    });
    let outcomes = farm.wait(reads, 300 * SECOND).expect("the reads hang");
    assert!(!outcomes.contains(&false), "a read has failed");
}

#[test]
#[ignore = "known issue: snapshot-folder-needs-another-set"]
fn a_snapshots_folder_is_listed_while_a_set_that_it_once_moved_a_file_to_is_down() {
    let mut farm = Farm::of_sets(0, 2);
    let (dirs, admin, mount) = (farm.make_dirs(), farm.admin(), farm.mount());
    let (work, done) = (dirs[0], dirs[1]);
    farm.call(mount, async move |client| create(&client, work, "frame", Kind::File).await);
    let mover = farm.repeat(mount, MILLISECOND, move |client| async move {
        client.rename(work, "frame".into(), done, "frame".into(), Rename::Replace).await?;
        client.rename(done, "frame".into(), work, "frame".into(), Rename::Replace).await
    });
    let eras = Vec::from_iter((0..40).map(|number: u32| {
        farm.pass_some_of(50 * MILLISECOND);
        farm.call(admin, async move |client| snapshots::take(&client, &number.to_string(), false).await).0.era
    }));
    drop(mover);
    farm.pass(10 * SECOND);
    (SET_SIZE..2 * SET_SIZE).for_each(|server| farm.world.stop(server, Stop::Crash));
    let listings = farm.start(admin, async move |client| {
        let reader = Reader::new(&client);
        join_all(eras.into_iter().map(|era| reader.list_all(era, work).map(|listed| listed.is_ok()))).await
    });
    assert!(!farm.wait(listings, 60 * SECOND).unwrap().contains(&false), "a listing has failed");
}

#[test]
#[ignore = "known issue: far-server-stalls-every-writer"]
fn the_schedule_holds_no_writer_up_for_a_second_while_the_first_server_is_far() {
    let mut farm = Farm::of_sets(0, 2);
    let (dir, admin, mount) = (farm.make_dirs()[1], farm.admin(), farm.mount());
    let (file, _) = farm.call(mount, async move |client| create(&client, dir, "log", Kind::File).await);
    farm.take(admin, "first");
    farm.call(admin, async |client| snapshots::set_interval(&client, 30 * SECOND).await);
    farm.world.network.set_flaw(0, Some(Flaw::Delay(400 * MILLISECOND)));
    let writer = farm.keep_appending(mount, 20 * MILLISECOND, file);
    farm.pass(70 * SECOND);
    assert!(slowest([&writer]) < SECOND, "a write has waited for a second");
}
