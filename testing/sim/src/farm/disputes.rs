//! A dispute stops its set until an operator ends it, and no way out destroys what the operator has not given up.

use std::ops::Range;

use bytes::Bytes;
use sixfold_disk::Snapshot;
use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Locking, LogError, Rename, Result};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::salvage::Plan;
use sixfold_protocol::{InodeId, SET_SIZE, STRIPE, SetId};

use crate::harness::{Farm, ROOT, SECOND, create};
use crate::world::{NodeId, Stop};

const OLD: Bytes = Bytes::from_static(&[1; STRIPE]);
const NEW: Bytes = Bytes::from_static(&[2; STRIPE]);
const LATER: Bytes = Bytes::from_static(b"later");
const HOLDER: NodeId = 5;
const PEERS: [NodeId; 5] = [0, 1, 2, 3, 4];
const ALL: [NodeId; SET_SIZE] = [0, 1, 2, 3, 4, HOLDER];

fn farm_with_file() -> (Farm, InodeId) {
    let mut farm = Farm::new(0);
    let file = farm.make_named("file");
    farm.make(async move |client| client.write(file, 0, OLD).await);
    (farm, file)
}

fn stop_all(farm: &mut Farm) {
    (0..farm.world.nodes()).for_each(|node| farm.world.stop(node, Stop::Crash));
}

fn start(farm: &mut Farm, servers: Range<NodeId>) {
    servers.for_each(|server| farm.world.start(server));
    farm.pass(30 * SECOND);
}

fn put_in(farm: &mut Farm, folders: &[Snapshot], servers: Range<NodeId>) {
    stop_all(farm);
    servers.for_each(|server| farm.world.drive(server).disk.restore(&folders[server]));
}

/// The later changes bring the news that the earlier ones are committed.
async fn mark(client: Client, inode: InodeId) -> Result<()> {
    for _ in 0..6 {
        client.set_xattr(inode, "user.a".into(), "disputed".into(), None).await?;
    }
    Ok(())
}

/// All disks but the holder's go back unnoticed to before `change`. Leaves the servers stopped.
fn lose<F>(farm: &mut Farm, change: impl FnOnce(Client) -> F + Send + 'static)
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    // Each call takes a new epoch, so that the holder's version outranks one that its peers make later.
    let mount = farm.world.add_node(None, Locking::PerOp);
    farm.call(mount, async |client| create(&client, ROOT, "first", Kind::File).await);
    farm.pass(3 * SECOND);
    let old = farm.folders();
    farm.call(mount, change);
    put_in(farm, &old, 0..HOLDER);
}

fn dispute(farm: &mut Farm) {
    start(farm, 0..SET_SIZE);
    assert!(!farm.disputed_by(HOLDER).is_empty());
}

fn read(farm: &mut Farm, file: InodeId) -> Result<Option<u8>> {
    let mount = farm.mount();
    farm.answer(mount, async move |client| Ok(client.read(file, 0, STRIPE).await?.first().copied()))
}

fn attribute(farm: &mut Farm, inode: InodeId) -> Bytes {
    farm.make(async move |client| client.xattr(inode, "user.a".into()).await)
}

#[test]
fn a_dispute_stops_its_own_set_and_no_other() {
    let mut farm = Farm::of_sets(0, 2);
    let (file, other, dir) = (farm.make_named("file"), farm.make_named("other"), farm.make_dirs()[1]);
    lose(&mut farm, move |client| mark(client, file));
    start(&mut farm, 0..2 * SET_SIZE);
    let (mount, before) = (farm.mount(), farm.world.server(0).stats().replica.entries_accepted);
    for inode in [file, other] {
        assert_eq!(read(&mut farm, inode), Err(LogError::Disputed(SetId(0)).into()));
        assert!(farm.attempt(mount, move |client| mark(client, inode)).is_err());
    }
    farm.call(mount, async move |client| create(&client, dir, "new", Kind::File).await);
    assert_eq!(farm.world.server(0).stats().replica.entries_accepted, before);
    assert_eq!(farm.disputed_by(HOLDER), [file]);
}

#[test]
fn a_salvage_keeps_what_was_written_before_the_holder_came_to_dispute_it() {
    let (mut farm, file) = farm_with_file();
    lose(&mut farm, move |client| mark(client, file));
    start(&mut farm, 0..HOLDER);
    farm.make(async move |client| client.write(file, 0, NEW).await);
    dispute(&mut farm);
    farm.salvage_keeping(&PEERS);
    assert_eq!(read(&mut farm, file), Ok(Some(NEW[0])));
}

#[test]
fn a_salvage_keeps_a_later_attribute_unless_it_keeps_only_the_holder() {
    let (mut farm, file) = farm_with_file();
    lose(&mut farm, move |client| mark(client, file));
    start(&mut farm, 0..HOLDER);
    farm.make(async move |client| client.set_xattr(file, "user.a".into(), LATER, None).await);
    dispute(&mut farm);
    let copies = farm.salvage_keeping(&PEERS);
    assert_eq!(attribute(&mut farm, file), LATER);
    farm.restart_on(&copies);
    farm.salvage_keeping(&[HOLDER]);
    assert_eq!(attribute(&mut farm, file), "disputed");
}

fn with_disputed_save(marks_old_file: bool) -> (Farm, InodeId) {
    let (mut farm, file) = farm_with_file();
    lose(&mut farm, async move |client| {
        let new = create(&client, ROOT, "new", Kind::File).await?;
        client.write(new, 0, NEW).await?;
        client.rename(ROOT, "new".into(), ROOT, "file".into(), Rename::Replace).await?;
        if marks_old_file {
            mark(client.clone(), file).await?;
        }
        mark(client, ROOT).await
    });
    dispute(&mut farm);
    (farm, file)
}

fn can_unlink(farm: &mut Farm, name: &'static str) -> bool {
    let mount = farm.mount();
    farm.answer(mount, async move |client| client.unlink(ROOT, name.into()).await.is_ok())
}

#[test]
fn a_salvage_of_a_disputed_save_keeps_the_file_that_it_replaced() {
    for marks_old_file in [true, false] {
        let (mut farm, file) = with_disputed_save(marks_old_file);
        farm.salvage_keeping(&PEERS);
        // By then it would have been collected, if it had no name.
        farm.pass(60 * SECOND);
        assert_eq!(read(&mut farm, file), Ok(Some(OLD[0])));
        assert!(can_unlink(&mut farm, "file"));
    }
}

#[test]
fn a_second_salvage_that_keeps_only_the_holder_leaves_a_saved_file_its_name() {
    let (mut farm, _) = with_disputed_save(true);
    let copies = farm.salvage_keeping(&PEERS);
    farm.restart_on(&copies);
    farm.salvage_keeping(&[HOLDER]);
    assert!(can_unlink(&mut farm, "file"), "the name is gone");
}

#[test]
fn a_salvage_of_all_stores_keeps_a_disputed_rename() {
    let (mut farm, _) = farm_with_file();
    lose(&mut farm, async |client| {
        client.rename(ROOT, "file".into(), ROOT, "moved".into(), Rename::Replace).await?;
        mark(client, ROOT).await
    });
    dispute(&mut farm);
    farm.salvage_keeping(&ALL);
    assert!(can_unlink(&mut farm, "moved"), "the name is gone");
}

#[test]
fn a_salvage_that_has_kept_only_the_holder_of_a_save_can_be_taken_back() {
    let (mut farm, file) = with_disputed_save(true);
    let copies = farm.salvage_keeping(&[HOLDER]);
    farm.pass(60 * SECOND);
    farm.restart_on(&copies);
    farm.salvage_keeping(&PEERS);
    assert_eq!(read(&mut farm, file), Ok(Some(OLD[0])));
    assert_eq!(farm.make(async |client| client.lookup(ROOT, "file".into()).await).0, file);
}

#[test]
fn a_salvage_keeps_a_disputed_move_or_a_later_name_as_it_is_told() {
    for has_later_name in [false, true] {
        let (mut farm, file) = farm_with_file();
        let dir = farm.make(async |client| create(&client, ROOT, "dir", Kind::Directory).await);
        lose(&mut farm, async move |client| {
            client.rename(ROOT, "file".into(), dir, "file".into(), Rename::Replace).await?;
            for inode in [ROOT, dir, file] {
                mark(client.clone(), inode).await?;
            }
            Ok(())
        });
        if has_later_name {
            start(&mut farm, 0..HOLDER);
            farm.make(async move |client| create(&client, dir, "later", Kind::File).await);
        }
        dispute(&mut farm);
        farm.salvage_keeping(if has_later_name { &PEERS } else { &[HOLDER] });
        let mount = farm.mount();
        let found = [(ROOT, "file"), (dir, "later"), (dir, "file")].map(|(dir, name)| {
            farm.answer(mount, async move |client| client.lookup(dir, name.into()).await.is_ok())
        });
        assert_eq!(found, [has_later_name, has_later_name, !has_later_name]);
        assert_eq!(read(&mut farm, file), Ok(Some(OLD[0])));
    }
}

#[test]
fn a_salvage_ends_a_dispute_that_the_peers_have_written_past() {
    let (mut farm, file) = farm_with_file();
    let dir = farm.make(async |client| create(&client, ROOT, "dir", Kind::Directory).await);
    lose(&mut farm, move |client| mark(client, dir));
    dispute(&mut farm);
    stop_all(&mut farm);
    start(&mut farm, 0..HOLDER);
    farm.give_up_on(0..HOLDER);
    farm.make(async move |client| client.set_xattr(dir, "user.a".into(), LATER, None).await);
    dispute(&mut farm);
    farm.salvage_keeping(&PEERS);
    assert_eq!(read(&mut farm, file), Ok(Some(OLD[0])));
    assert_eq!(attribute(&mut farm, dir), LATER);
}

#[test]
fn a_dispute_outlasts_a_restart_without_its_holder() {
    let (mut farm, file) = farm_with_file();
    lose(&mut farm, async move |client| {
        client.write(file, 0, NEW).await?;
        mark(client, file).await
    });
    dispute(&mut farm);
    stop_all(&mut farm);
    start(&mut farm, 0..HOLDER);
    assert!(read(&mut farm, file) != Ok(Some(OLD[0])), "a new mount has read older bytes");
    assert_eq!(farm.world.server(0).health().dispute, Some(1));
    start(&mut farm, HOLDER..SET_SIZE);
    farm.give_up();
    stop_all(&mut farm);
    start(&mut farm, 0..HOLDER);
    assert_eq!(read(&mut farm, file), Ok(Some(OLD[0])));
}

#[test]
fn a_dispute_can_be_given_up_while_its_holder_is_down() {
    let (mut farm, file) = farm_with_file();
    lose(&mut farm, move |client| mark(client, file));
    dispute(&mut farm);
    farm.world.stop(HOLDER, Stop::Crash);
    farm.pass(20 * SECOND);
    assert!(read(&mut farm, file).is_err());
    farm.give_up_on(0..HOLDER);
    assert_eq!(read(&mut farm, file), Ok(Some(OLD[0])));
    dispute(&mut farm);
    assert!(read(&mut farm, file).is_err());
}

#[test]
fn a_server_that_has_missed_the_end_of_a_dispute_does_not_stop_its_set_again() {
    let (mut farm, file) = with_lost_write();
    dispute(&mut farm);
    farm.world.stop(0, Stop::Crash);
    farm.give_up_on(1..SET_SIZE);
    let mount = farm.mount();
    let appends = farm.keep_appending(mount, SECOND / 50, file);
    start(&mut farm, 0..1);
    assert!(crate::harness::slowest([&appends]) < SECOND);
    assert_eq!(farm.world.server(0).health().dispute, None);
}

#[test]
fn nothing_is_given_up_that_a_server_has_begun_to_keep_since_it_was_shown() {
    let (mut farm, file) = with_lost_write();
    start(&mut farm, HOLDER..SET_SIZE);
    let shown = farm.world.server(HOLDER).health().last_kept_at;
    dispute(&mut farm);
    assert_eq!(farm.order(HOLDER, Query::GiveUp(shown)), Answer::Unable);
    assert_eq!(farm.order(HOLDER, Query::EndDispute(1)), Answer::Unable);
    // The holder begins the next dispute as soon as it hears.
    assert_eq!(farm.order(0, Query::EndDispute(1)), Answer::Done);
    farm.pass(SECOND);
    assert!(read(&mut farm, file).is_err() && farm.disputed_by(HOLDER) == [file]);

    let shown = farm.world.server(HOLDER).health().last_kept_at;
    farm.begin_salvage(|greetings| Plan::keeping(&ALL, greetings));
    while farm.world.server(HOLDER).health().salvage.is_none() {
        farm.pass(SECOND / 1000);
    }
    assert_eq!(farm.order(HOLDER, Query::GiveUp(shown)), Answer::Unable);
}

fn make_large(farm: &mut Farm, name: &'static str) -> InodeId {
    let file = farm.make_named(name);
    farm.make(async move |client| {
        for piece in 0..24 {
            client.write(file, piece * 1_000_000, vec![OLD[0]; 1_000_000].into()).await?;
        }
        Ok(file)
    })
}

#[test]
fn a_dispute_with_no_room_for_a_copy_can_be_given_up() {
    let mut farm = Farm::new(0);
    let file = make_large(&mut farm, "large");
    farm.world.drive(HOLDER).leave_only(8 << 20);
    lose(&mut farm, move |client| mark(client, file));
    dispute(&mut farm);
    assert_eq!(farm.disputed_by(HOLDER), [file]);
    farm.give_up();
    assert_eq!(read(&mut farm, file), Ok(Some(OLD[0])));
}

#[test]
fn a_disputed_version_that_is_still_in_place_destroys_no_later_write() {
    let mut farm = Farm::new(0);
    let file = make_large(&mut farm, "large");
    farm.world.drive(HOLDER).leave_only(8 << 20);
    lose(&mut farm, move |client| mark(client, file));
    start(&mut farm, 0..HOLDER);
    farm.make(async move |client| client.write(file, 0, NEW).await);
    dispute(&mut farm);
    let copies = farm.salvage_keeping(&ALL);
    farm.world.drive(HOLDER).leave_only(1 << 30);
    farm.restart_on(&copies);
    farm.salvage_keeping(&PEERS);
    assert_eq!(read(&mut farm, file), Ok(Some(NEW[0])));
}

/// These servers get folders with a large file that has been deleted, and have no room for the one that has followed it.
fn with_crowded_old_folders(servers: Range<NodeId>) -> (Farm, InodeId) {
    let mut farm = Farm::new(0);
    make_large(&mut farm, "deleted");
    let old = farm.folders();
    farm.make(async |client| client.unlink(ROOT, "deleted".into()).await);
    farm.pass(60 * SECOND);
    let file = make_large(&mut farm, "large");
    put_in(&mut farm, &old, servers.clone());
    servers.for_each(|server| farm.world.drive(server).leave_only(3 << 20));
    (farm, file)
}

#[test]
fn old_disks_free_their_quarantine_to_catch_up_with_four_intact_peers() {
    for (old, up) in [(0..1, 0..5), (0..2, 0..SET_SIZE)] {
        let (mut farm, _) = with_crowded_old_folders(old);
        start(&mut farm, up);
        farm.pass(30 * SECOND);
        assert_eq!(farm.world.server(0).health().loss, None);
        farm.make_named("more");
    }
}

fn with_lost_write() -> (Farm, InodeId) {
    let (mut farm, file) = farm_with_file();
    lose(&mut farm, async move |client| {
        client.write(file, 0, NEW).await?;
        mark(client, file).await
    });
    (farm, file)
}

#[test]
fn a_dispute_outlasts_every_disk_until_an_operator_ends_it() {
    for end in [Farm::give_up, |farm: &mut Farm| _ = farm.salvage_keeping(&PEERS)] {
        let (mut farm, file) = with_lost_write();
        dispute(&mut farm);
        for server in (0..SET_SIZE).rev() {
            stop_all(&mut farm);
            farm.world.drive(server).disk.restore(&Snapshot::default());
            start(&mut farm, 0..SET_SIZE);
            assert_eq!(farm.world.server(server).health().loss, None);
            assert!(read(&mut farm, file).is_err(), "older bytes are read after the loss of disk {server}");
        }
        end(&mut farm);
        assert_eq!(read(&mut farm, file), Ok(Some(OLD[0])));
        stop_all(&mut farm);
        start(&mut farm, 0..SET_SIZE);
        assert_eq!(read(&mut farm, file), Ok(Some(OLD[0])));
    }
}

#[test]
fn a_dispute_that_was_heard_with_no_block_free_outlasts_a_restart_without_its_holder() {
    let (mut farm, file) = with_lost_write();
    start(&mut farm, 0..HOLDER);
    (0..HOLDER).for_each(|server| farm.world.drive(server).leave_only(0));
    farm.pass(5 * SECOND);
    dispute(&mut farm);
    assert!(farm.world.server(0).health().space.exhausted);
    stop_all(&mut farm);
    (0..HOLDER).for_each(|server| farm.world.drive(server).leave_only(1 << 30));
    start(&mut farm, 0..HOLDER);
    assert!(read(&mut farm, file).is_err(), "a new mount has read older bytes");
}

#[test]
#[ignore = "known issue: dispute-stops-its-set"]
fn a_file_can_be_read_while_another_is_disputed() {
    let (mut farm, file) = farm_with_file();
    let other = farm.make_named("other");
    lose(&mut farm, move |client| mark(client, other));
    dispute(&mut farm);
    read(&mut farm, file).expect("the sound file is refused");
}
