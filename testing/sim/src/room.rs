//! What programs are told of a volume's room, and what they can do once it has none.

use std::sync::mpsc::Receiver;

use bytes::Bytes;
use sixfold_fs::inode::{FileLock, FileLockOwner, Kind};
use sixfold_fs::ops::{Allocate, SetAttrs};
use sixfold_fs::{Client, Error, Locking, LogError, Rename, Result};
use sixfold_protocol::{InodeId, SET_SIZE, SetId};

use crate::harness::on_cases;
use crate::harness::{Farm, ROOT, SECOND, new, slowest};
use crate::plan::Plan;
use crate::world::{NodeId, Stop};

#[test]
fn the_volumes_size_rides_out_a_restart_and_is_not_given_while_a_set_is_out_of_reach() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let (mount, second_set) = (farm.idle_mount(), SET_SIZE..2 * SET_SIZE);
    let total = async |client: Client| client.space().await.map(|space| space.total_bytes);
    let before = farm.answer(mount, total);

    second_set.clone().for_each(|server| farm.world.stop(server, Stop::Crash));
    let during = farm.answer(mount, total);
    assert!(matches!(during, Err(Error::Log(LogError::Unreachable { set: SetId(1), .. }))), "{during:?}");

    let across = farm.start(mount, total);
    farm.pass(SECOND);
    second_set.for_each(|server| farm.world.start(server));
    assert_eq!(farm.wait(across, 10 * SECOND), Some(before));
}

const FULL: Error = Error::Log(LogError::Full(SetId(0)));

fn long_name(number: usize) -> Bytes {
    format!("{number:0255}").into()
}

/// Makes names until that fails, which must be for want of room. Gives how many it has made.
///
/// The simulator's index takes no room, so the first set's disks lose a KiB with each name. They begin within their reserve.
fn make_names_until_full<F: Future<Output = Result<()>> + Send + 'static>(
    farm: &mut Farm,
    mount: NodeId,
    make: impl FnOnce(Client, Bytes) -> F + Copy,
) -> usize {
    let failure = |count: usize| {
        (0..SET_SIZE).for_each(|server| farm.world.drive(server).leave_only((480 - count as u64) << 10));
        Some((count, farm.answer(mount, |client| make(client, long_name(count))).err()?))
    };
    let (count, error) = (0..480).find_map(failure).expect("the room never runs out");
    assert_eq!(error, FULL, "after {count} names");
    count
}

/// Leaves a full set only what it keeps for deletions.
pub(crate) fn use_up_spare_room(farm: &mut Farm, mount: NodeId) {
    let large = farm.call(mount, async |client| client.lookup(ROOT, "large".into()).await).0.0;
    make_names_until_full(farm, mount, async move |client: Client, name| {
        client.link(large, ROOT, name).await.map(drop)
    });
}

fn with_full_set(sets: usize) -> (Farm, NodeId, InodeId) {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets, ..plan });
    let mount = farm.idle_mount();
    let file = fill(&mut farm, mount);
    (farm, mount, file)
}

/// Makes the file `large`, which takes all the room that the first set has for data.
pub(crate) fn fill(farm: &mut Farm, mount: NodeId) -> InodeId {
    let file = farm.create(mount, ROOT, "large", new(Kind::File));
    (0..SET_SIZE).for_each(|server| farm.world.drive(server).leave_only(4 << 20));
    let append = async move |client: Client| client.append(file, vec![7; 64 << 10].into()).await;
    assert_eq!((0..1000).find_map(|_| farm.answer(mount, append).err()), Some(FULL));
    file
}

fn deleting_makes_room(mut farm: Farm, mount: NodeId, names: usize, others: &[&'static str]) {
    for name in (0..names).map(long_name).chain(others.iter().copied().map(Bytes::from)) {
        farm.answer(mount, async move |client| client.unlink(ROOT, name).await).unwrap();
    }
    farm.pass(10 * SECOND);
    let file = farm.create(mount, ROOT, "next", new(Kind::File));
    assert_eq!(file.set(), SetId(0));
    farm.answer(mount, async move |client| client.append(file, vec![7; 64 << 10].into()).await).unwrap();
}

#[test]
fn on_a_full_volume_links_and_locks_run_out_of_room_and_deleting_works() {
    let (mut farm, mount, file) = with_full_set(1);
    let link = async move |client: Client, name| client.link(file, ROOT, name).await.map(drop);
    let names = make_names_until_full(&mut farm, mount, link);
    let owner = FileLockOwner { client: farm.world.client(mount).unwrap().id(), token: 0, flock: true };
    let lock = FileLock { owner, bytes: 0..u64::MAX, exclusive: true, pid: 0, serial: 0 };
    assert_eq!(farm.answer(mount, async move |client| client.try_file_lock(file, lock).await), Err(FULL));
    let punch = Allocate { bytes: 1..2, zero: true, keep_size: true };
    assert_eq!(farm.answer(mount, async move |client| client.allocate(file, punch).await), Err(FULL));
    let rename = |from: &'static str, to: &'static str| {
        async move |client: Client| client.rename(ROOT, from.into(), ROOT, to.into(), Rename::Replace).await
    };
    assert_eq!(farm.answer(mount, rename("large", "a longer name")), Err(FULL));
    assert_eq!(
        [rename("large", "other"), rename("other", "large")].map(|it| farm.answer(mount, it)),
        [Ok(()), Ok(())]
    );
    deleting_makes_room(farm, mount, names, &["large"]);
}

#[test]
fn the_directories_of_a_full_set_take_some_new_files_and_can_always_be_emptied() {
    let (mut farm, mount, _) = with_full_set(2);
    let create = async |client: Client, name| client.create(ROOT, name, new(Kind::File)).await.map(drop);
    let names = make_names_until_full(&mut farm, mount, create);
    assert!(names > 10, "the second set has taken only {names} files");
    // Otherwise the next file would rightly go to the second set.
    leave_room(&mut farm, 1, 1 << 20);
    deleting_makes_room(farm, mount, names, &["large"]);
}

#[test]
fn new_files_go_to_the_set_with_room_while_their_directorys_set_has_a_little_left() {
    let (mut farm, mount, _) = with_full_set(2);
    (0..SET_SIZE).for_each(|server| farm.world.drive(server).leave_only(4 << 20));
    farm.pass(2 * SECOND);
    farm.create(mount, ROOT, "first", new(Kind::File));
    farm.pass(SECOND);
    assert!(!farm.world.client(mount).unwrap().is_full(SetId(0)));
    assert_eq!(farm.create(mount, ROOT, "next", new(Kind::File)).set(), SetId(1), "it is on the cramped set");
}

/// Leaves each disk of a set so much room, and gives its servers the time to say so.
fn leave_room(farm: &mut Farm, set: usize, free_bytes: u64) {
    (0..SET_SIZE).for_each(|slot| farm.world.drive(set * SET_SIZE + slot).leave_only(free_bytes));
    farm.pass(2 * SECOND);
}

/// Makes and removes so many inodes in the top directory, and counts those that were on the first set.
fn count_on_first_set(farm: &mut Farm, mount: NodeId, kind: Kind, count: usize) -> usize {
    let make = async move |client: Client| {
        let inode = client.create(ROOT, "probe".into(), new(kind)).await?.0;
        match kind {
            Kind::Directory => client.rmdir(ROOT, "probe".into()).await?,
            _ => client.unlink(ROOT, "probe".into()).await?,
        }
        Ok(inode)
    };
    (0..count).filter(|_| farm.call(mount, make).0.set() == SetId(0)).count()
}

#[test]
fn a_running_mount_follows_the_room_as_it_changes_and_counts_none_that_cannot_be_written() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let mount = farm.mount();
    farm.call(mount, async |client| client.space().await);
    for (free_bytes, stays) in [(1 << 30, 0), (1 << 40, 10), (1 << 30, 0)] {
        leave_room(&mut farm, 0, free_bytes);
        assert_eq!(count_on_first_set(&mut farm, mount, Kind::File, 10), stays, "with {free_bytes} free");
    }
    farm.world.stop(SET_SIZE, Stop::Crash);
    farm.world.drive(SET_SIZE + 1).overfill();
    farm.pass(3 * SECOND);
    assert_eq!(count_on_first_set(&mut farm, mount, Kind::File, 10), 10);
}

#[test]
fn directories_favour_the_roomier_set_long_before_files_leave_the_other() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let mount = farm.mount();
    farm.call(mount, async |client| client.space().await);
    // A directory's first subdirectory may join it, as a file does.
    farm.create(mount, ROOT, "first", new(Kind::Directory));
    leave_room(&mut farm, 0, 100 << 30);
    assert_eq!(count_on_first_set(&mut farm, mount, Kind::File, 10), 10);
    let directories = count_on_first_set(&mut farm, mount, Kind::Directory, 200);
    assert!((5..40).contains(&directories), "a tenth of the room has got {directories} of 200 directories");
}

#[test]
fn a_write_waits_for_the_room_of_a_nameless_file_that_its_machine_has_just_closed() {
    write_after_the_close_of_a_nameless_file(false);
}

#[test]
#[ignore = "known issue: false-enospc"]
fn a_write_waits_for_the_room_of_a_nameless_file_that_another_machine_has_just_closed() {
    write_after_the_close_of_a_nameless_file(true);
}

fn write_after_the_close_of_a_nameless_file(is_elsewhere: bool) {
    for phase in 0..7 {
        let mut farm = Farm::slower(0);
        let mount = farm.idle_mount();
        let writer = if is_elsewhere { farm.idle_mount() } else { mount };
        let next = farm.create(mount, ROOT, "next", new(Kind::File));
        let large = fill(&mut farm, mount);
        let open = farm.answer(mount, async move |client| client.open(large));
        farm.answer(mount, async |client| client.unlink(ROOT, "large".into()).await).unwrap();
        farm.pass(20 * SECOND + phase * SECOND / 10);
        let append =
            async move |client: Client| client.append(next, vec![7; 64 << 10].into()).await.map(drop);
        assert_eq!(farm.answer(writer, append), Err(FULL));
        drop(open);
        assert_eq!(farm.answer(writer, append), Ok(()), "the write has not waited for the room");
    }
}

/// The simulator's index takes no room, so the disks are given some as a purge would.
#[test]
fn a_write_waits_for_the_room_of_an_attribute_that_has_just_been_removed() {
    let mut farm = Farm::slower(0);
    let (mount, name) = (farm.idle_mount(), Bytes::from("user.large"));
    let set = name.clone();
    farm.answer(mount, async move |client| client.set_xattr(ROOT, set, vec![7; 60_000].into(), None).await)
        .unwrap();
    let file = fill(&mut farm, mount);
    farm.pass(20 * SECOND);
    let append = farm.start(mount, async move |client| {
        client.remove_xattr(ROOT, name).await?;
        client.append(file, vec![7; 64 << 10].into()).await.map(drop)
    });
    farm.pass(3 * SECOND);
    (0..SET_SIZE).for_each(|server| farm.world.drive(server).leave_only(4 << 20));
    assert_eq!(farm.wait(append, 10 * SECOND), Some(Ok(())));
}

/// A set with the files `kept` and `stale`. Another program has filled one disk, which has since missed a write to `stale`.
/// Also gives another server.
fn with_overfull_disk(case: u64) -> (Farm, NodeId, [InodeId; 2], [NodeId; 2]) {
    let mut farm = Farm::slower(case);
    let mount = farm.world.add_node(None, [Locking::Home, Locking::Eager, Locking::PerOp][case as usize % 3]);
    let files = ["kept", "stale"].map(|name| farm.create(mount, ROOT, name, new(Kind::File)));
    let overfull = case as usize / 3 % SET_SIZE;
    farm.pass(SECOND);
    farm.world.drive(overfull).overfill();
    farm.pass(SECOND);
    farm.answer(mount, async move |client| client.append(files[1], "x".into()).await).unwrap();
    (farm, mount, files, [overfull, (overfull + 1 + case as usize / 18) % SET_SIZE])
}

#[test]
fn a_deletion_that_too_few_disks_can_take_gets_enospc_and_changes_nothing() {
    on_cases(54, |case| {
        let (mut farm, mount, files, [overfull, other]) = with_overfull_disk(case);
        if case.is_multiple_of(2) {
            farm.world.stop(other, Stop::Crash);
        } else {
            farm.world.drive(other).overfill();
        }
        farm.pass(2 * SECOND);
        for (name, file) in ["kept", "stale"].into_iter().zip(files) {
            let unlinked = farm.answer(mount, async move |client| client.unlink(ROOT, name.into()).await);
            assert_eq!(unlinked, Err(FULL), "case {case}");
            assert_eq!(farm.answer(mount, async move |client| client.stat(file).await).unwrap().links, 1);
        }
        farm.world.drive(overfull).fix();
        farm.pass(3 * SECOND);
        for name in ["kept", "stale"] {
            farm.answer(mount, async move |client| client.unlink(ROOT, name.into()).await).unwrap();
        }
        Ok(())
    });
}

#[test]
fn a_deletion_rides_out_a_restart_beside_a_disk_that_takes_nothing() {
    on_cases(54, |case| {
        let (mut farm, mount, _, [_, other]) = with_overfull_disk(case);
        farm.pass(20 * SECOND);
        farm.world.stop(other, Stop::Crash);
        farm.pass(SECOND);
        let unlinked = farm.start(mount, async move |client| client.unlink(ROOT, "kept".into()).await);
        farm.pass(SECOND / 2);
        farm.world.start(other);
        assert_eq!(farm.wait(unlinked, 20 * SECOND), Some(Ok(())), "case {case}");
        Ok(())
    });
}

#[test]
fn an_unlock_waits_for_disks_that_take_nothing() {
    on_cases(18, |case| {
        let (mut farm, mount, [file, _], full) = with_overfull_disk(case);
        let client = farm.world.client(mount).unwrap();
        let (owner, _open) =
            (FileLockOwner { client: client.id(), token: 1, flock: false }, client.open(file));
        let lock = FileLock { owner, bytes: 0..2, exclusive: true, pid: 0, serial: 0 };
        assert_eq!(farm.answer(mount, async move |client| client.try_file_lock(file, lock).await), Ok(None));
        farm.world.drive(full[1]).overfill();
        farm.pass(8 * SECOND);
        let unlocked =
            farm.start(mount, async move |client| client.free_file_lock(file, owner, 0..1).await.map(drop));
        farm.pass(2 * SECOND);
        full.into_iter().for_each(|server| farm.world.drive(server).fix());
        assert_eq!(farm.wait(unlocked, 20 * SECOND), Some(Ok(())), "case {case}");
        Ok(())
    });
}

#[test]
fn deleting_works_with_a_server_down_after_writes_have_overrun_the_smallest_disk() {
    let mut farm = Farm::slower(0);
    let mount = farm.idle_mount();
    let [old, large] = ["old", "large"].map(|name| farm.create(mount, ROOT, name, new(Kind::File)));
    let append = |file| async move |client: Client| client.append(file, vec![7; 64 << 10].into()).await;
    farm.answer(mount, append(old)).unwrap();
    farm.world.drive(1).leave_only(4 << 20);
    (0..400).for_each(|_| _ = farm.answer(mount, append(large)).unwrap());
    farm.pass(10 * SECOND);
    farm.world.stop(0, Stop::Crash);
    farm.pass(2 * SECOND);
    let unlinked = farm.answer(mount, async |client| client.unlink(ROOT, "old".into()).await);
    assert_eq!(unlinked, Ok(()), "nothing can be deleted");
}

const PIECE: usize = 64 << 10;

/// A set whose server 1 has room for only a part of the file `large`.
fn with_overrun_disk(case: u64) -> (Farm, NodeId, InodeId) {
    let mut farm = Farm::slower(case);
    let mount = farm.world.add_node(None, [Locking::Home, Locking::Eager, Locking::PerOp][case as usize % 3]);
    let large = farm.create(mount, ROOT, "large", new(Kind::File));
    farm.world.drive(1).leave_only(4 << 20);
    for piece in 0..400 {
        farm.call(mount, async move |client| client.append(large, vec![piece as u8; PIECE].into()).await);
    }
    farm.pass(10 * SECOND);
    (farm, mount, large)
}

#[test]
fn the_file_that_has_overrun_a_disk_can_be_deleted_or_cut_with_another_server_down() {
    on_cases(12, |case| {
        let (mut farm, mount, large) = with_overrun_disk(case);
        farm.world.stop(2 + case as usize % 4, Stop::Crash);
        farm.pass(2 * SECOND);
        let cut = SetAttrs { size: Some(0), ..SetAttrs::default() };
        farm.attempt(mount, async move |client| match case < 6 {
            true => client.unlink(ROOT, "large".into()).await,
            false => client.set_attrs(large, cut).await.map(drop),
        })?;
        farm.pass(10 * SECOND);
        let next = farm.create(mount, ROOT, "next", new(Kind::File));
        farm.attempt(mount, async move |client| client.append(next, vec![7; PIECE].into()).await).map(drop)
    });
}

#[test]
fn a_server_that_has_voted_without_a_files_fragments_is_not_in_sync_until_it_has_them() {
    on_cases(3, |case| {
        let (mut farm, mount, large) = with_overrun_disk(case);
        farm.world.drive(1).options.scrub_bytes_per_second = 0;
        farm.world.stop(0, Stop::Crash);
        farm.pass(2 * SECOND);
        farm.attempt(mount, async |client| {
            client.rename(ROOT, "large".into(), ROOT, "other".into(), Rename::Replace).await
        })?;
        farm.world.stop(1, Stop::PowerCut);
        [0, 1].into_iter().for_each(|server| farm.world.start(server));
        farm.pass(30 * SECOND);
        let health = farm.world.server(1).health();
        assert!(health.repairable == 1 && !health.is_in_sync() && !health.space.exhausted, "{health:?}");

        farm.world.drive(1).fix();
        farm.pass(20 * SECOND);
        assert!(farm.world.server(1).health().is_in_sync());
        [4, 5].into_iter().for_each(|server| farm.world.stop(server, Stop::Crash));
        let reader = farm.mount();
        for piece in 0..400 {
            let read = async move |client: Client| client.read(large, (piece * PIECE) as u64, PIECE).await;
            assert!(farm.attempt(reader, read)? == vec![piece as u8; PIECE], "piece {piece}");
        }
        Ok(())
    });
}

#[test]
fn an_allocation_is_granted_only_if_its_set_has_the_room() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 1, ..plan });
    let mount = farm.idle_mount();
    let file = farm.create(mount, ROOT, "large", new(Kind::File));
    (0..SET_SIZE).for_each(|server| farm.world.drive(server).leave_only(16 << 20));
    let free = farm.answer(mount, async |client| client.space().await).unwrap().free_bytes;
    for (end, outcome, size) in
        [(1 << 60, Err(FULL), 0), (free * 5 / 4, Err(FULL), 0), (free * 3 / 4, Ok(()), free * 3 / 4)]
    {
        let allocate = Allocate { bytes: 0..end, zero: false, keep_size: false };
        assert_eq!(farm.answer(mount, async move |client| client.allocate(file, allocate).await), outcome);
        assert_eq!(farm.answer(mount, async move |client| client.stat(file).await).unwrap().size, size);
    }
}

#[test]
#[ignore = "known issue: spent-reserve"]
fn deleting_works_with_a_server_down_after_another_program_has_filled_a_disk() {
    let (mut farm, mount, _, [_, other]) = with_overfull_disk(0);
    farm.world.stop(other, Stop::Crash);
    farm.pass(2 * SECOND);
    let unlinked = farm.answer(mount, async |client| client.unlink(ROOT, "kept".into()).await);
    assert_eq!(unlinked, Ok(()), "nothing can be deleted");
}

#[test]
#[ignore = "known issue: unfreed-space"]
fn deleting_makes_room_while_another_set_is_down() {
    make_room_while_another_set_is_down(false);
}

#[test]
fn truncating_makes_room_while_another_set_is_down() {
    make_room_while_another_set_is_down(true);
}

fn make_room_while_another_set_is_down(truncates: bool) {
    let (mut farm, mount, _) = with_full_set(2);
    leave_room(&mut farm, 0, 1 << 40);
    let next = farm.create(mount, ROOT, "next", new(Kind::File));
    assert_eq!(next.set(), SetId(0));
    leave_room(&mut farm, 0, 4 << 20);
    let append = async move |client: Client| client.append(next, vec![7; PIECE].into()).await.map(drop);
    assert_eq!((0..1000).find_map(|_| farm.answer(mount, append).err()), Some(FULL));
    (SET_SIZE..2 * SET_SIZE).for_each(|server| farm.world.stop(server, Stop::Crash));
    if truncates {
        let cut = async |client: Client| {
            let large = client.lookup(ROOT, "large".into()).await?.0;
            client.set_attrs(large, SetAttrs { size: Some(0), ..SetAttrs::default() }).await
        };
        farm.answer(mount, cut).unwrap();
    }
    farm.answer(mount, async |client| client.unlink(ROOT, "large".into()).await).unwrap();
    farm.pass(60 * SECOND);
    assert_eq!(farm.answer(mount, append), Ok(()), "the deletion has made no room");
}

/// Twelve streams write three times what the flash holds, faster than the one drive takes it.
#[test]
fn streams_that_outlast_the_flash_wait_for_the_drives_and_small_writes_do_not() {
    const CALL: usize = 128 << 10;
    const CALLS: usize = 256;
    let mut farm = Farm::slower_with(0, |plan| Plan { drives: 1, ..plan });
    let [streamer, appender] = [(); 2].map(|()| farm.idle_mount());
    let [log, files @ ..] = ["log", "a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"]
        .map(|it| farm.create(streamer, ROOT, it, new(Kind::File)));
    (0..SET_SIZE).for_each(|server| farm.world.drive(server).leave_only(32 << 20));
    let appends = farm.keep_appending(appender, SECOND / 100, log);
    let streams = files.map(|file| {
        farm.start(streamer, async move |client| {
            for call in 0..CALLS {
                client.write(file, (call * CALL) as u64, vec![call as u8; CALL].into()).await?;
            }
            Result::Ok(())
        })
    });
    let (began, mut least_room) = (farm.world.now(), u64::MAX);
    for stream in streams {
        while stream.try_recv().map(|outcome| assert_eq!(outcome, Ok(()))).is_err() {
            assert!(farm.world.now() - began < 60 * SECOND, "the streams are stuck");
            farm.pass(SECOND / 1000);
            least_room = least_room.min(farm.world.server(0).health().flash_free_bytes);
        }
    }
    assert!(least_room > 0, "the streams have left small writes no room");
    let slowest = slowest([&appends]);
    assert!(slowest < SECOND / 10, "a small write has taken {slowest:?}");
    for (file, call) in files.into_iter().flat_map(|file| [(file, 0), (file, CALLS - 1)]) {
        let read =
            farm.answer(appender, async move |client| client.read(file, (call * CALL) as u64, CALL).await);
        assert!(read.unwrap() == vec![call as u8; CALL]);
    }
}

/// Begins so many writes of `bytes` on a set that is nearly full of the file `old`. Leaders go by a server's last word, so all
/// are sent, although only a few fit.
fn with_burst(case: u64, count: usize, bytes: usize) -> (Farm, NodeId, Vec<Receiver<Result<u64>>>) {
    let mut farm = Farm::slower(case);
    let locking = [Locking::Home, Locking::Eager][case as usize % 2];
    let mounts = [(); 4].map(|()| farm.world.add_node(None, locking));
    let make = |it| async move |client: Client| client.create(ROOT, long_name(it), new(Kind::File)).await;
    let files = Vec::from_iter((0..count).map(|it| farm.call(mounts[it % 4], make(it)).0.0));
    let append = |file, bytes| async move |client: Client| client.append(file, vec![7; bytes].into()).await;
    // A disk must have 8 MiB to keep the whole reserve of 1 MiB.
    let old = farm.create(mounts[0], ROOT, "old", new(Kind::File));
    (0..32).for_each(|_| _ = farm.call(mounts[0], append(old, 1 << 20)));
    farm.pass(5 * SECOND);
    leave_room(&mut farm, 0, 1200 << 10);
    let calls = files.iter().enumerate().map(|(it, file)| farm.start(mounts[it % 4], append(*file, bytes)));
    let calls = calls.collect();
    (farm, mounts[0], calls)
}

#[test]
fn a_burst_that_is_larger_than_the_reserve_leaves_room_for_a_deletion_which_ends_it() {
    on_cases(6, |case| {
        let (count, bytes) = [(32, 256 << 10), (128, 64 << 10), (400, 12 << 10)][case as usize / 2];
        let (mut farm, mount, calls) = with_burst(case, count, bytes);
        farm.pass(20 * SECOND);
        farm.attempt(mount, async |client| client.unlink(ROOT, "old".into()).await)?;
        for call in calls {
            assert!(farm.wait(call, 20 * SECOND).is_some(), "case {case}: a write hangs");
        }
        deleting_makes_room(farm, mount, count, &[]);
        Ok(())
    });
}

#[test]
#[ignore = "known issue: burst-waits-on-a-small-disk"]
fn a_burst_that_is_larger_than_the_reserve_ends_by_itself() {
    let (mut farm, _, calls) = with_burst(0, 32, 256 << 10);
    for call in calls {
        assert!(matches!(farm.wait(call, 60 * SECOND), Some(Ok(_) | Err(FULL))), "a write waits for room");
    }
}
