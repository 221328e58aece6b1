//! When a lock moves between an inode's home and a mount that keeps changing the inode, and when it stays put.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use sixfold_fs::inode::{Intent, Kind};
use sixfold_fs::ops::{SetName, Vote};
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::LOCK_MOVE_PAYS_AFTER;

use super::{Farm, LINE, MILLISECOND, PROMPT, Program, SECOND, create, slowest};
use crate::harness::ROOT;
use crate::world::{NodeId, Stop};

/// Has a mount append to a file, or create and remove files in a directory.
fn keep_changing(farm: &mut Farm, node: NodeId, pause: Duration, inode: InodeId) -> Program {
    if !inode.is_directory() {
        return farm.keep_appending(node, pause, inode);
    }
    let (thread, count) = (farm.rng.u64(..), AtomicU64::new(0));
    farm.repeat(node, pause, move |client| {
        let count = count.fetch_add(1, Ordering::Relaxed);
        let name = format!("{thread}.{}", count / 2);
        async move {
            match count % 2 {
                0 => create(&client, inode, name, Kind::File).await.map(drop),
                _ => client.unlink(inode, name.into()).await,
            }
        }
    })
}

fn make(farm: &mut Farm, kind: Kind) -> InodeId {
    farm.make(async move |client| create(&client, InodeId::ROOT, "inode", kind).await)
}

/// Waits until a mount has an inode's lock, and says how long that took.
#[track_caller]
fn wait_for_lock(farm: &mut Farm, node: NodeId, inode: InodeId, limit: Duration) -> Duration {
    let began = farm.world.now();
    while !farm.client(node).is_ours(inode) {
        farm.pass(MILLISECOND);
        assert!(farm.world.now() - began < limit, "the lock is not taken within {limit:?}");
    }
    farm.world.now() - began
}

#[test]
fn a_mount_that_keeps_changing_an_inode_alone_keeps_its_lock_until_another_wants_it() {
    let rhythms = [(1, 0), (1, 20), (8, 0), (8, 20), (64, 5)];
    let kinds = [(Kind::File, false), (Kind::File, true), (Kind::Directory, false), (Kind::Directory, true)];
    for (seed, ((kind, other_writes), (threads, pause))) in
        (0..).zip(kinds.into_iter().flat_map(|kind| rhythms.map(|rhythm| (kind, rhythm))))
    {
        let (mut farm, pause) = (Farm::new(seed), pause * MILLISECOND);
        let (inode, [writer, other]) = (make(&mut farm, kind), farm.mounts(2).try_into().unwrap());
        let threads = Vec::from_iter((0..threads).map(|_| keep_changing(&mut farm, writer, pause, inode)));
        let taken = wait_for_lock(&mut farm, writer, inode, PROMPT + 15 * pause);
        farm.pass(PROMPT);
        let before = farm.client(writer).stats();
        for _ in 0..100 {
            farm.pass((SECOND + 4 * pause) / 100);
            assert!(farm.client(writer).is_ours(inode));
        }
        // A file that was made before the lock moved may still be at the home when it is removed.
        // Requests for inode numbers go to the home of another inode, the counter.
        let after = farm.client(writer).stats();
        let requests = after.number_requests - before.number_requests;
        let forwarded = (after.forwarded - before.forwarded).saturating_sub(requests);
        assert!(forwarded == 0 || kind == Kind::Directory && forwarded <= 2, "{forwarded} went to a home");
        let (_, given_up) = farm.call(other, async move |client| match (other_writes, kind) {
            (false, _) => client.stat(inode).await.map(drop),
            (true, Kind::File) => client.append(inode, LINE).await.map(drop),
            (true, _) => create(&client, inode, "other", Kind::File).await.map(drop),
        });
        println!(
            "{kind:?}, {} threads, {pause:?}: taken in {taken:.1?}, given up in {given_up:.1?}",
            threads.len()
        );
        assert!(given_up < PROMPT && slowest(&threads) < PROMPT);
    }
}

#[test]
fn a_mount_that_changes_an_inode_ten_times_a_second_leaves_its_lock_at_the_home() {
    for kind in [Kind::File, Kind::Directory] {
        let mut farm = Farm::new(0);
        let (inode, writers) = (make(&mut farm, kind), farm.mounts(1));
        let _changes = keep_changing(&mut farm, writers[0], 100 * MILLISECOND, inode);
        assert_eq!(moves_in_two_minutes(&mut farm, &writers, inode), [0, 0]);
    }
}

#[test]
fn a_lock_comes_back_a_second_after_a_visit_or_ten_if_its_last_stay_was_short() {
    let mut farm = Farm::new(0);
    let (file, [writer, visitor]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
    let _writes = farm.keep_appending(writer, 20 * MILLISECOND, file);
    wait_for_lock(&mut farm, writer, file, SECOND);
    for (stay, seconds_away) in [(20, 1), (2, 10), (20, 1)] {
        farm.pass(stay * SECOND);
        farm.call(visitor, async move |client| client.stat(file).await);
        let away = wait_for_lock(&mut farm, writer, file, 20 * SECOND);
        assert_eq!(away.as_secs(), seconds_away, "after a stay of {stay} s");
    }
}

/// The walker's lease outlives its walks, because the walker goes on renewing its other leases from that home.
#[test]
fn the_lock_of_a_directory_stays_at_its_home_only_while_others_walk_through_it() {
    let mut farm = Farm::new(0);
    let (dir, file) = farm.make(async |client| {
        let dir = create(&client, InodeId::ROOT, "dir", Kind::Directory).await?;
        Ok((dir, create(&client, dir, "file", Kind::File).await?))
    });
    let [writer, walker] = farm.mounts(2).try_into().unwrap();
    let _reads = farm.keep_reading(walker, 100 * MILLISECOND, file);
    let walks = farm.repeat(walker, 20 * MILLISECOND, move |it| async move { it.permissions(dir).await });
    let _changes = keep_changing(&mut farm, writer, 20 * MILLISECOND, dir);
    assert_eq!(moves_in_two_minutes(&mut farm, &[writer], dir), [0, 0]);
    drop(walks);
    wait_for_lock(&mut farm, writer, dir, 12 * SECOND);
}

/// How often any of the mounts takes the lock of `inode`, in the first minute and in the second.
fn moves_in_two_minutes(farm: &mut Farm, mounts: &[NodeId], inode: InodeId) -> [usize; 2] {
    let mut holder = None;
    [(); 2].map(|()| {
        let has_moved = |_: &u32| {
            farm.pass(2 * MILLISECOND);
            let last =
                std::mem::replace(&mut holder, mounts.iter().find(|&&it| farm.client(it).is_ours(inode)));
            holder.is_some() && holder != last
        };
        (0..30_000).filter(has_moved).count()
    })
}

/// A lock that is wanted elsewhere every `period` must come to rest at its home, unless each move can last ten seconds.
#[track_caller]
fn assert_settles(moves: [usize; 2], period: Duration) {
    let each_minute =
        if period < LOCK_MOVE_PAYS_AFTER { 0 } else { 60_u64.div_ceil(period.as_secs()) as usize };
    assert!(
        moves[0] <= each_minute + 3 && moves[1] <= each_minute,
        "{moves:?} moves, at a period of {period:?}"
    );
}

#[test]
fn a_periodic_visitor_does_not_make_the_lock_flap() {
    for kind in [Kind::File, Kind::Directory] {
        for (seed, period) in (0..).zip([500, 1050, 1500, 3000, 7000, 12_000, 30_000]) {
            for is_writer in [false, true] {
                let (mut farm, period) = (Farm::new(seed), period * MILLISECOND);
                let (inode, mounts) = (make(&mut farm, kind), farm.mounts(2));
                let steady = keep_changing(&mut farm, mounts[0], 50 * MILLISECOND, inode);
                let visitor = match is_writer {
                    true => keep_changing(&mut farm, mounts[1], period, inode),
                    false => farm.repeat(mounts[1], period, move |it| async move { it.stat(inode).await }),
                };
                let moves = moves_in_two_minutes(&mut farm, &mounts, inode);
                println!(
                    "{kind:?}, a {} every {period:?}: {moves:?}",
                    if is_writer { "write" } else { "stat" }
                );
                assert_settles(moves, period);
                assert!(slowest([&steady, &visitor]) < PROMPT);
            }
        }
    }
}

#[test]
fn writers_that_take_turns_do_not_make_the_lock_flap() {
    let turns = [(1, 10), (3, 10), (5, 10), (200, 10), (4, 400), (5, 1000), (100, 50)];
    for (seed, (writes, pause)) in (0..).zip(turns) {
        for rest in [0, 1200, 5000] {
            let mut farm = Farm::new(seed);
            let (file, mounts) = (farm.make_file(), farm.mounts(2));
            let (pause, rest) = (pause * MILLISECOND, rest * MILLISECOND);
            let turn = writes * (pause + 3 * MILLISECOND) + rest;
            for (index, &node) in (0..).zip(&mounts) {
                let client = farm.client(node);
                client.clone().spawn(async move {
                    let start = client.now();
                    for number in (index..).step_by(2) {
                        client.sleep(start + number * turn - client.now()).await;
                        for _ in 0..writes {
                            client.append(file, LINE).await.unwrap();
                            client.sleep(pause).await;
                        }
                    }
                });
            }
            let moves = moves_in_two_minutes(&mut farm, &mounts, file);
            println!("{writes} writes {pause:?} apart, then {rest:?}: {moves:?}");
            assert_settles(moves, turn);
        }
    }
}

#[test]
fn nobody_waits_for_an_abandoned_intent_that_has_outlasted_an_outage() {
    let mut farm = Farm::new(0);
    let [dead, waiter] = farm.mounts(2)[..] else { unreachable!() };
    abandon_an_intent(&mut farm, dead);
    (0..2).for_each(|server| farm.world.stop(server, Stop::Crash));
    farm.pass(10 * SECOND);
    (0..2).for_each(|server| farm.world.start(server));
    farm.call(waiter, async |client| {
        while !client.down(ROOT.set()).is_empty() {
            client.sleep(MILLISECOND).await;
        }
        Ok(())
    });
    let (_, took) = farm.call(waiter, async |client| create(&client, ROOT, "name", Kind::File).await);
    assert!(took < 500 * MILLISECOND, "the create took {took:?}");
}

fn abandon_an_intent(farm: &mut Farm, mount: NodeId) {
    farm.call(mount, async |client| {
        let edits = vec![SetName { name: "name".into(), from: None, to: None }.into()];
        let (tx, time, deciders) = (client.new_id(), client.wall(), Vec::new());
        let intent = Intent {
            tx,
            slot: 0,
            rank: 1,
            deciders,
            edits,
            time,
            mtime: None,
            patience_ms: 0,
            laid_at: None,
            host: None,
        };
        client.apply(ROOT, Vote::new(intent)).await
    });
    farm.world.stop(mount, Stop::Crash);
}

/// Each write of the other mount makes the home load the directory's state anew.
#[test]
fn a_wait_for_an_abandoned_intent_does_not_begin_again_whenever_the_lock_has_moved() {
    let mut farm = Farm::new(0);
    let [dead, waiter, writer] = farm.mounts(3)[..] else { unreachable!() };
    abandon_an_intent(&mut farm, dead);
    let _writes = farm.repeat(writer, 300 * MILLISECOND, |client| async move {
        client.advise_lock(ROOT);
        create(&client, ROOT, format!("{}", client.new_id().counter), Kind::File).await
    });
    let (found, took) = farm.call(waiter, async |client| client.entry(ROOT, &"name".into()).await);
    assert!(found.is_none() && took < 1200 * MILLISECOND, "the lookup took {took:?}");
}
