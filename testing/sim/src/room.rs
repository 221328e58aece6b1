//! What programs are told of a volume's room, and what they can do once it has none.

use bytes::Bytes;
use sixfold_fs::inode::{FileLock, FileLockOwner, Kind};
use sixfold_fs::ops::Allocate;
use sixfold_fs::{Client, Error, Locking, LogError, Rename, Result};
use sixfold_protocol::{InodeId, SET_SIZE, SetId};

use crate::farm::on_cases;
use crate::plan::Plan;
use crate::scene::{ROOT, SECOND, Scene, new};
use crate::world::{NodeId, Stop};

#[test]
fn the_volumes_size_rides_out_a_restart_and_is_not_given_while_a_set_is_out_of_reach() {
    let mut scene = Scene::with(0, |plan| Plan { sets: 2, ..plan });
    let (mount, second_set) = (scene.mount(), SET_SIZE..2 * SET_SIZE);
    let total = async |client: Client| client.space().await.map(|space| space.total_bytes);
    let before = scene.call(mount, total);

    second_set.clone().for_each(|server| scene.0.stop(server, Stop::Crash));
    let during = scene.call(mount, total);
    assert!(matches!(during, Err(Error::Log(LogError::Unreachable { set: SetId(1), .. }))), "{during:?}");

    let across = scene.start(mount, total);
    scene.pass(SECOND);
    second_set.for_each(|server| scene.0.start(server));
    assert_eq!(scene.wait(across, 10 * SECOND), Some(before));
}

const FULL: Error = Error::Log(LogError::Full(SetId(0)));

fn long_name(number: usize) -> Bytes {
    format!("{number:0255}").into()
}

/// Makes names until that fails, which must be for want of room. Gives how many it has made.
///
/// The simulator's index takes no room, so the first set's disks lose a KiB with each name. They begin within their reserve.
fn make_names_until_full<F: Future<Output = Result<()>> + Send + 'static>(
    scene: &mut Scene,
    mount: NodeId,
    make: impl FnOnce(Client, Bytes) -> F + Copy,
) -> usize {
    let failure = |count: usize| {
        (0..SET_SIZE).for_each(|server| scene.0.drive(server).leave_only((480 - count as u64) << 10));
        Some((count, scene.call(mount, |client| make(client, long_name(count))).err()?))
    };
    let (count, error) = (0..480).find_map(failure).expect("the room never runs out");
    assert_eq!(error, FULL, "after {count} names");
    count
}

fn with_full_set(sets: usize) -> (Scene, NodeId, InodeId) {
    let mut scene = Scene::with(0, |plan| Plan { sets, ..plan });
    let mount = scene.mount();
    let file = fill(&mut scene, mount);
    (scene, mount, file)
}

/// Makes the file `large`, which takes all the room that the first set has for data.
fn fill(scene: &mut Scene, mount: NodeId) -> InodeId {
    let file = scene.create(mount, ROOT, "large", new(Kind::File));
    (0..SET_SIZE).for_each(|server| scene.0.drive(server).leave_only(4 << 20));
    let append = async move |client: Client| client.append(file, vec![7; 64 << 10].into()).await;
    assert_eq!((0..1000).find_map(|_| scene.call(mount, append).err()), Some(FULL));
    file
}

fn deleting_makes_room(mut scene: Scene, mount: NodeId, names: usize) {
    for name in (0..names).map(long_name).chain(["large".into()]) {
        scene.call(mount, async move |client| client.unlink(ROOT, name).await).unwrap();
    }
    scene.pass(10 * SECOND);
    let file = scene.create(mount, ROOT, "next", new(Kind::File));
    assert_eq!(file.set(), SetId(0));
    scene.call(mount, async move |client| client.append(file, vec![7; 64 << 10].into()).await).unwrap();
}

#[test]
fn on_a_full_volume_links_and_locks_run_out_of_room_and_deleting_works() {
    let (mut scene, mount, file) = with_full_set(1);
    let link = async move |client: Client, name| client.link(file, ROOT, name).await.map(drop);
    let names = make_names_until_full(&mut scene, mount, link);
    let owner = FileLockOwner { client: scene.0.client(mount).unwrap().id(), token: 0, flock: true };
    let lock = FileLock { owner, bytes: 0..u64::MAX, exclusive: true, pid: 0, serial: 0 };
    assert_eq!(scene.call(mount, async move |client| client.try_file_lock(file, lock).await), Err(FULL));
    let punch = Allocate { bytes: 1..2, zero: true, keep_size: true };
    assert_eq!(scene.call(mount, async move |client| client.allocate(file, punch).await), Err(FULL));
    let rename = |from: &'static str, to: &'static str| {
        async move |client: Client| client.rename(ROOT, from.into(), ROOT, to.into(), Rename::Replace).await
    };
    assert_eq!(scene.call(mount, rename("large", "a longer name")), Err(FULL));
    assert_eq!(
        [rename("large", "other"), rename("other", "large")].map(|it| scene.call(mount, it)),
        [Ok(()), Ok(())]
    );
    deleting_makes_room(scene, mount, names);
}

#[test]
fn the_directories_of_a_full_set_take_some_new_files_and_can_always_be_emptied() {
    let (mut scene, mount, _) = with_full_set(2);
    let create = async |client: Client, name| client.create(ROOT, name, new(Kind::File)).await.map(drop);
    let names = make_names_until_full(&mut scene, mount, create);
    assert!(names > 10, "the second set has taken only {names} files");
    deleting_makes_room(scene, mount, names);
}

#[test]
#[ignore = "known issue: cramped-set"]
fn new_files_go_to_the_set_with_room_while_their_directorys_set_has_a_little_left() {
    let (mut scene, mount, _) = with_full_set(2);
    (0..SET_SIZE).for_each(|server| scene.0.drive(server).leave_only(4 << 20));
    scene.pass(2 * SECOND);
    scene.create(mount, ROOT, "first", new(Kind::File));
    scene.pass(SECOND);
    assert!(!scene.0.client(mount).unwrap().is_full(SetId(0)));
    assert_eq!(
        scene.create(mount, ROOT, "next", new(Kind::File)).set(),
        SetId(1),
        "it is on the cramped set"
    );
}

#[test]
fn a_write_waits_for_the_room_of_a_nameless_file_that_its_machine_has_just_closed() {
    for phase in 0..7 {
        let mut scene = Scene::new(0);
        let mount = scene.mount();
        let next = scene.create(mount, ROOT, "next", new(Kind::File));
        let large = fill(&mut scene, mount);
        let open = scene.call(mount, async move |client| client.open(large));
        scene.call(mount, async |client| client.unlink(ROOT, "large".into()).await).unwrap();
        scene.pass(20 * SECOND + phase * SECOND / 10);
        let append =
            async move |client: Client| client.append(next, vec![7; 64 << 10].into()).await.map(drop);
        assert_eq!(scene.call(mount, append), Err(FULL));
        drop(open);
        assert_eq!(scene.call(mount, append), Ok(()));
    }
}

/// The simulator's index takes no room, so the disks are given some as a purge would.
#[test]
fn a_write_waits_for_the_room_of_an_attribute_that_has_just_been_removed() {
    let mut scene = Scene::new(0);
    let (mount, name) = (scene.mount(), Bytes::from("user.large"));
    let set = name.clone();
    scene
        .call(mount, async move |client| client.set_xattr(ROOT, set, vec![7; 60_000].into(), None).await)
        .unwrap();
    let file = fill(&mut scene, mount);
    scene.pass(20 * SECOND);
    let append = scene.start(mount, async move |client| {
        client.remove_xattr(ROOT, name).await?;
        client.append(file, vec![7; 64 << 10].into()).await.map(drop)
    });
    scene.pass(3 * SECOND);
    (0..SET_SIZE).for_each(|server| scene.0.drive(server).leave_only(4 << 20));
    assert_eq!(scene.wait(append, 10 * SECOND), Some(Ok(())));
}

/// A set with the files `kept` and `stale`. Another program has filled one disk, which has since missed a write to `stale`.
/// Also gives another server.
fn with_overfull_disk(case: u64) -> (Scene, NodeId, [InodeId; 2], [NodeId; 2]) {
    let mut scene = Scene::new(case);
    let mount = scene.0.add_node(None, [Locking::Home, Locking::Eager, Locking::PerOp][case as usize % 3]);
    let files = ["kept", "stale"].map(|name| scene.create(mount, ROOT, name, new(Kind::File)));
    let overfull = case as usize / 3 % SET_SIZE;
    scene.pass(SECOND);
    scene.0.drive(overfull).overfill();
    scene.pass(SECOND);
    scene.call(mount, async move |client| client.append(files[1], "x".into()).await).unwrap();
    (scene, mount, files, [overfull, (overfull + 1 + case as usize / 18) % SET_SIZE])
}

#[test]
fn a_deletion_that_too_few_disks_can_take_gets_enospc_and_changes_nothing() {
    on_cases(54, |case| {
        let (mut scene, mount, files, [overfull, other]) = with_overfull_disk(case);
        if case.is_multiple_of(2) {
            scene.0.stop(other, Stop::Crash);
        } else {
            scene.0.drive(other).overfill();
        }
        scene.pass(2 * SECOND);
        for (name, file) in ["kept", "stale"].into_iter().zip(files) {
            let unlinked = scene.call(mount, async move |client| client.unlink(ROOT, name.into()).await);
            assert_eq!(unlinked, Err(FULL), "case {case}");
            assert_eq!(scene.call(mount, async move |client| client.stat(file).await).unwrap().links, 1);
        }
        scene.0.drive(overfull).fix();
        scene.pass(3 * SECOND);
        for name in ["kept", "stale"] {
            scene.call(mount, async move |client| client.unlink(ROOT, name.into()).await).unwrap();
        }
        Ok(())
    });
}

#[test]
fn a_deletion_rides_out_a_restart_beside_a_disk_that_takes_nothing() {
    on_cases(54, |case| {
        let (mut scene, mount, _, [_, other]) = with_overfull_disk(case);
        scene.pass(20 * SECOND);
        scene.0.stop(other, Stop::Crash);
        scene.pass(SECOND);
        let unlinked = scene.start(mount, async move |client| client.unlink(ROOT, "kept".into()).await);
        scene.pass(SECOND / 2);
        scene.0.start(other);
        assert_eq!(scene.wait(unlinked, 20 * SECOND), Some(Ok(())), "case {case}");
        Ok(())
    });
}

#[test]
fn an_unlock_waits_for_disks_that_take_nothing() {
    on_cases(18, |case| {
        let (mut scene, mount, [file, _], full) = with_overfull_disk(case);
        let client = scene.0.client(mount).unwrap();
        let (owner, _open) =
            (FileLockOwner { client: client.id(), token: 1, flock: false }, client.open(file));
        let lock = FileLock { owner, bytes: 0..2, exclusive: true, pid: 0, serial: 0 };
        assert_eq!(scene.call(mount, async move |client| client.try_file_lock(file, lock).await), Ok(None));
        scene.0.drive(full[1]).overfill();
        scene.pass(8 * SECOND);
        let unlocked =
            scene.start(mount, async move |client| client.free_file_lock(file, owner, 0..1).await.map(drop));
        scene.pass(2 * SECOND);
        full.into_iter().for_each(|server| scene.0.drive(server).fix());
        assert_eq!(scene.wait(unlocked, 20 * SECOND), Some(Ok(())), "case {case}");
        Ok(())
    });
}

#[test]
#[ignore = "known issue: spent-reserve"]
fn deleting_works_with_a_server_down_after_writes_have_overrun_the_smallest_disk() {
    let mut scene = Scene::new(0);
    let mount = scene.mount();
    let [old, large] = ["old", "large"].map(|name| scene.create(mount, ROOT, name, new(Kind::File)));
    let append = |file| async move |client: Client| client.append(file, vec![7; 64 << 10].into()).await;
    scene.call(mount, append(old)).unwrap();
    scene.0.drive(1).leave_only(4 << 20);
    (0..400).for_each(|_| _ = scene.call(mount, append(large)).unwrap());
    scene.pass(10 * SECOND);
    scene.0.stop(0, Stop::Crash);
    scene.pass(2 * SECOND);
    let unlinked = scene.call(mount, async |client| client.unlink(ROOT, "old".into()).await);
    assert_eq!(unlinked, Ok(()), "nothing can be deleted");
}
