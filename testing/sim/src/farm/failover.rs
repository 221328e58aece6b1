//! What the mounts notice when a home is lost, and when every server is restarted in turn.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Result};
use sixfold_protocol::query::Health;
use sixfold_protocol::{InodeId, SET_SIZE, SetId};

use super::{Farm, LINE, MILLISECOND, SECOND, create, home_of, on_cases, slowest};
use crate::world::{NodeId, Stop};

#[test]
fn the_work_of_a_lost_home_moves_within_a_second() {
    let mut worst = [Duration::ZERO; 4];
    for seed in 0..40 {
        let (mut farm, how) = (Farm::new(seed), seed as usize % worst.len());
        let [hot, leased, seldom_written] = farm.make(async |client| {
            let file = |name| create(&client, InodeId::ROOT, name, Kind::File);
            Ok([file("hot").await?, file("leased").await?, file("seldom written").await?])
        });
        let (mounts, mut programs) = (farm.mounts(if seed < 4 { 600 } else { 30 }), Vec::new());
        for (index, &node) in mounts.iter().enumerate() {
            programs.push(match index % 15 {
                0 => farm.keep_appending(node, 100 * MILLISECOND, hot),
                1 => farm.keep_reading(node, 100 * MILLISECOND, hot),
                // Its lease is suspended each time.
                2 => farm.keep_reading(node, 700 * MILLISECOND, leased),
                3..8 => farm.keep_reading(node, 100 * MILLISECOND, leased),
                _ => farm.keep_reading(node, 100 * MILLISECOND, seldom_written),
            });
        }
        farm.pass(SECOND);
        farm.pass_some_of(SECOND);

        let home = home_of(hot);
        let others = (0..farm.world.nodes()).filter(|node| *node != home);
        match how {
            0 => farm.world.stop(home, Stop::Crash),
            1 => farm.world.stop(home, Stop::PowerCut),
            2 => farm.world.pause(home),
            _ => farm.world.network.block(&Vec::from_iter(others.flat_map(|it| [(it, home), (home, it)]))),
        }
        let first_write = farm.call(mounts[0], async move |client| client.append(seldom_written, LINE).await);
        farm.pass(2 * SECOND);
        let took = slowest(&programs).max(first_write.1);
        assert!(took < SECOND, "seed {seed}: a call took {took:?}");
        worst[how] = worst[how].max(took);
    }
    println!("crash, power cut, pause, partition: {worst:.1?}");
}

/// On busy machines a system call can take half a second by itself: it has several steps, and queues in its kernel.
#[test]
#[ignore = "known issue: lost-home-leaves-no-slack"]
fn a_lost_home_leaves_a_call_half_of_its_second() {
    on_cases(60, |case| {
        let mut farm = Farm::new(case);
        let (file, mounts) = (farm.make_file(), farm.mounts(4));
        let writes = Vec::from_iter(mounts.iter().map(|&node| farm.keep_appending(node, MILLISECOND, file)));
        farm.pass_some_of(SECOND);
        match case % 3 {
            0 => farm.world.stop(home_of(file), Stop::Crash),
            1 => farm.world.stop(home_of(file), Stop::PowerCut),
            _ => farm.world.pause(home_of(file)),
        }
        farm.pass(SECOND);
        let took = slowest(&writes);
        (took < SECOND / 2).then_some(()).ok_or(format!("a write took {took:.2?}"))
    });
}

#[test]
#[ignore = "known issue: server-fails-twice"]
fn a_home_that_is_partly_cut_off_and_then_dies_holds_no_call_up_for_a_second() {
    on_cases(160, |case| {
        let mut farm = Farm::new(case);
        let (file, mount) = (farm.make_file(), farm.mount());
        let (home, gap) = (home_of(file), case as u32 / 8 * 40 * MILLISECOND);
        farm.call(mount, async move |client| client.stat(file).await);
        farm.pass_some_of(SECOND);
        let peers = (0..SET_SIZE).filter(|peer| *peer != home).flat_map(|peer| [(home, peer), (peer, home)]);
        farm.world.network.block(&if case & 1 == 0 { vec![(mount, home)] } else { peers.collect() });
        let change = farm.start(mount, async move |client| match case & 2 {
            0 => client.append(file, LINE).await.map(drop),
            _ => create(&client, InodeId::ROOT, "new", Kind::File).await.map(drop),
        });
        farm.pass(gap);
        farm.world.stop(home, if case & 4 == 0 { Stop::Crash } else { Stop::PowerCut });
        farm.pass(100 * MILLISECOND);
        farm.world.start(home);
        farm.wait(change, 900 * MILLISECOND - gap).map(Result::unwrap).ok_or("the waits have added up".into())
    });
}

/// Retires a home, and ends its process as soon as it is done or has had a quarter of a second.
pub(super) fn stop_gently(farm: &mut Farm, home: NodeId) {
    for _ in 0..25 {
        let is_done = farm.world.server(home).retire_home();
        farm.pass(10 * MILLISECOND);
        if is_done {
            break;
        }
    }
    farm.world.stop(home, Stop::Crash);
}

/// A call of several steps needs most of the promised second for itself, if the machines are busy.
#[test]
fn nobody_waits_for_the_lease_of_a_home_that_was_told_to_stop() {
    for seed in 0..20 {
        let mut farm = Farm::new(seed);
        let (file, mounts) = (farm.make_file(), farm.mounts(4));
        let mut programs = Vec::from_iter(mounts.iter().map(|&node| match seed % 2 {
            0 => farm.keep_appending(node, 20 * MILLISECOND, file),
            _ => farm.keep_reading(node, 20 * MILLISECOND, file),
        }));
        farm.pass(SECOND);
        farm.pass_some_of(SECOND);
        stop_gently(&mut farm, home_of(file));
        programs.push(farm.begin(mounts[0], async move |client| client.append(file, LINE).await));
        farm.pass(2 * SECOND);
        let took = slowest(&programs);
        assert!(took < 200 * MILLISECOND, "seed {seed}: a call took {took:?}");
    }
}

/// On a busy machine the process may take long to end.
#[test]
fn nobody_waits_for_the_end_of_a_home_that_was_told_to_stop() {
    on_cases(20, |case| {
        let mut farm = Farm::new(case);
        let (file, mounts) = (farm.make_file(), farm.mounts(4));
        let writes = Vec::from_iter(mounts.iter().map(|&node| farm.keep_appending(node, MILLISECOND, file)));
        farm.pass(SECOND);
        farm.world.server(home_of(file)).retire_home();
        farm.pass(SECOND);
        farm.world.stop(home_of(file), Stop::Crash);
        farm.pass(SECOND);
        let took = slowest(&writes);
        (took < 200 * MILLISECOND).then_some(()).ok_or(format!("a write took {took:?}"))
    });
}

#[test]
fn a_home_that_is_told_to_stop_is_not_done_until_its_peers_have_its_locks_back() {
    let mut farm = Farm::new(0);
    let (file, mount) = (farm.make_file(), farm.mount());
    farm.call(mount, async move |client| client.append(file, LINE).await);
    let [home, peer, ..] = file.group().homes();
    let is_done_after = |farm: &mut Farm, time| {
        farm.world.server(home).retire_home();
        farm.pass(time);
        farm.world.server(home).retire_home()
    };
    farm.world.pause(peer);
    assert!(!is_done_after(&mut farm, 300 * MILLISECOND), "a peer has yet to read the release");
    farm.world.resume(peer);
    assert!(is_done_after(&mut farm, 10 * MILLISECOND));
}

/// One reader hears neither the recall nor that the home has gone.
#[test]
fn a_home_that_is_told_to_stop_keeps_its_promise_to_a_reader_that_is_cut_off() {
    for seed in 0..20 {
        let mut farm = Farm::new(seed);
        let file = farm.make_file();
        let [reader, writer] = farm.mounts(2)[..] else { unreachable!() };
        let home = home_of(file);
        let _reading = farm.keep_reading(reader, 20 * MILLISECOND, file);
        farm.pass(SECOND);
        farm.pass_some_of(SECOND);
        farm.world.network.block(&[(home, reader)]);
        stop_gently(&mut farm, home);
        farm.call(writer, async move |client| client.append(file, LINE).await);
        let size = farm.call(reader, async move |client| client.stat(file).await).0.size;
        assert_eq!(size, LINE.len() as u64, "seed {seed}");
    }
}

/// Otherwise the next restart would find two homes of some inodes missing.
#[test]
fn a_server_that_has_lost_its_power_is_no_laggard_once_it_has_started_again() {
    for seed in 0..20 {
        let mut farm = Farm::new(seed);
        let (file, mount) = (farm.make_file(), farm.mount());
        let _appending = farm.keep_appending(mount, 20 * MILLISECOND, file);
        farm.pass_some_of(SECOND);
        farm.world.stop(0, Stop::PowerCut);
        farm.pass(2 * SECOND);
        farm.world.start(0);
        farm.pass(SECOND);
        assert_eq!(farm.client(mount).laggard(SetId(0)), None, "seed {seed}");
    }
}

/// Makes directories of small files, and returns all their inodes.
async fn make_library(client: Client, dirs: Range<usize>, files_each: usize) -> Result<Vec<InodeId>> {
    let mut inodes = Vec::new();
    for dir in dirs {
        let dir = create(&client, InodeId::ROOT, dir.to_string(), Kind::Directory).await?;
        inodes.push(dir);
        for file in 0..files_each {
            inodes.push(create(&client, dir, file.to_string(), Kind::File).await?);
        }
    }
    Ok(inodes)
}

/// Each mount loses the leases from the server that stops, and asks for each again when it next needs it. Nothing else
/// may be asked for again, and no mount may take a lock.
#[test]
fn restarting_every_server_in_turn_causes_no_stampede() {
    restart_every_server_in_turn(true);
}

/// An operator cannot see whether the mounts have a server back. A mount that has not takes the next server's inodes to a
/// third home, which recalls the leases that the second has just given. So those may be asked for twice.
#[test]
fn restarts_that_do_not_wait_for_the_mounts_cause_no_stampede_either() {
    restart_every_server_in_turn(false);
}

fn restart_every_server_in_turn(waits_for_mounts: bool) {
    const MOUNTS: usize = 40;
    /// A server waits 2 s before it votes, and a mount may take another second to replace a dead connection.
    const BACK_WITHIN: Duration = Duration::from_secs(4);
    for (seed, stop) in (0..).zip([Stop::Crash, Stop::PowerCut]) {
        let mut farm = Farm::new(seed);
        let (library, mounts) = (farm.make(|client| make_library(client, 0..30, 39)), farm.mounts(MOUNTS));
        let (library, mut programs) = (Arc::<[InodeId]>::from(library), Vec::new());
        for (node, part) in mounts.iter().flat_map(|&node| (0..10).map(move |part| (node, part))) {
            let library = library.clone();
            programs.push(farm.repeat(node, SECOND, move |client| {
                let library = library.clone();
                async move {
                    for &inode in library.iter().skip(part).step_by(10) {
                        client.stat(inode).await?;
                    }
                    Ok(())
                }
            }));
        }
        farm.pass(4 * SECOND);
        slowest(&programs);
        let mut lessors = Vec::from_iter(library.iter().map(|&inode| home_of(inode)));
        for server in 0..SET_SIZE {
            let mut lost = 0;
            for (lessor, inode) in lessors.iter_mut().zip(&*library).filter(|(it, _)| **it == server) {
                *lessor = inode.group().homes().into_iter().find(|home| *home != server).unwrap();
                lost += MOUNTS as u64;
            }
            let before = farm.of_mounts(&mounts);
            farm.world.stop(server, stop);
            farm.pass(2 * SECOND);
            farm.world.start(server);
            let started = farm.world.now();
            let misses_one =
                |farm: &mut Farm, node| !farm.world.client(node).unwrap().down(SetId(0)).is_empty();
            while !farm.world.server(server).health().is_in_sync()
                || waits_for_mounts && mounts.iter().any(|&it| misses_one(&mut farm, it))
            {
                assert!(farm.world.now() - started < BACK_WITHIN, "server {server} is not back");
                farm.pass(10 * MILLISECOND);
            }
            let (after, took) = (farm.of_mounts(&mounts), slowest(&programs));
            let asked = after.forwarded - before.forwarded;
            println!(
                "{stop:?} of {server}: {asked} requests for {lost} lost leases, slowest pass {took:.1?}"
            );
            // A program may send one request to the lost server before it knows better.
            if waits_for_mounts {
                assert!((lost..=lost + programs.len() as u64).contains(&asked));
                assert_eq!(farm.of_homes().leases_recalled, 0);
            } else {
                assert!(asked <= 2 * lost);
            }
            assert_eq!((after.terms, after.fetches), (0, 0));
            assert!(took < SECOND);
        }
    }
}

/// The homes take seconds to replace the grants of so many inodes, which is longer than a server takes to catch up.
#[test]
fn a_rolling_restart_that_waits_as_heal_does_recalls_nothing_of_a_large_library() {
    let mut farm = Farm::new(0);
    let mut library = Vec::new();
    for part in 0..10 {
        library.extend(farm.make(move |client| make_library(client, 6 * part..6 * (part + 1), 499)));
    }
    let mounts = farm.mounts(10);
    for (&node, part) in mounts.iter().zip(library.chunks(library.len() / mounts.len())) {
        let part = part.to_vec();
        farm.call(node, async move |client| {
            for inode in part {
                client.stat(inode).await?;
            }
            Ok(())
        });
    }
    for (server, stop) in (0..SET_SIZE).zip([Stop::Crash, Stop::PowerCut].into_iter().cycle()) {
        farm.world.stop(server, stop);
        farm.pass(SECOND / 2);
        farm.world.start(server);
        let started = farm.world.now();
        let is_healed = |health: Health| health.is_in_sync() && health.short_of_grants == 0;
        while !(0..SET_SIZE).all(|server| is_healed(farm.world.server(server).health())) {
            assert!(farm.world.now() - started < 30 * SECOND, "the set never counts as healed");
            farm.pass(10 * MILLISECOND);
        }
        println!("{stop:?} of {server}: healed after {:.1?}", farm.world.now() - started);
        assert_eq!(farm.of_homes().leases_recalled, 0);
    }
}

/// After `umount -f`, or the kill of a mount with its fd keeper, the kernel fails the write as soon as the process has gone.
#[test]
#[ignore = "known issue: failed-write-lands"]
fn a_write_that_was_found_absent_after_its_mounts_end_stays_absent() {
    on_cases(8, |case| {
        let mut farm = Farm::new(case);
        let file = farm.make_file();
        let [writer, reader] = farm.mounts(2)[..] else { unreachable!() };
        let append = async move |client: Client| client.append(file, LINE).await;
        let size = async move |client: Client| Ok(client.stat(file).await?.size);
        farm.call(writer, append);
        farm.begin(writer, append);
        farm.pass(Duration::from_micros(1));
        farm.world.hold_up_last_words(writer, SECOND);
        farm.world.stop(writer, Stop::Crash);
        let first = farm.call(reader, size).0;
        farm.pass(3 * SECOND);
        (farm.call(reader, size).0 == first).then_some(()).ok_or("the write has landed after all".into())
    });
}
