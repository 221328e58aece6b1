//! Recoveries that must decide, and soon.

use super::*;
use crate::world::{Bait, Trap};

/// A reader begins a recovery on four servers, as one does whose other two connections are a moment late. One of the four begins a
/// repair just before it is asked for its promise. Then nothing is amiss any more. Seed 5016566 met this with no fault at all.
#[test]
fn a_recovery_does_not_wait_for_the_promise_of_a_server_that_was_repairing() {
    for seed in 0..5 {
        let mut farm = Farm::new(seed);
        let file = farm.make_file();
        let [writer, reader] = [(); 2].map(|()| farm.world.add_node(None, Locking::Eager));
        let append = async move |client: Client| client.append(file, LINE).await;
        let [.., laggard, late, later] = file.group().homes();
        let to_peers = both_ways((0..SET_SIZE).filter(|it| *it != laggard).map(|peer| (laggard, peer)));
        let to_late = both_ways([(reader, late), (reader, later)].into_iter());
        farm.call(writer, append);
        farm.world.network.block(&[(writer, laggard)]);
        farm.pass(4 * SECOND);
        farm.world.network.block(&to_peers);
        farm.call(writer, append);
        farm.world.network.unblock(&[(writer, laggard)]);
        farm.pass(SECOND);
        farm.call(writer, append);

        let stop_at = |farm: &mut Farm, bait| {
            farm.world.trap = Some(Trap { bait, spared: 0 });
            let limit = farm.world.now() + 2 * SECOND;
            while farm.world.trap.is_some() {
                assert!(farm.world.step(limit), "the test is wrong: no {bait:?} was sent");
            }
        };
        farm.world.network.block(&to_late);
        farm.begin(reader, async move |client| client.stat(file).await);
        stop_at(&mut farm, Bait::RequestPromise);
        farm.world.network.unblock(&[to_peers, to_late].concat());
        stop_at(&mut farm, Bait::Copy);
        [reader, laggard].into_iter().for_each(|node| farm.world.resume(node));
        farm.pass(50 * MILLISECOND);
        let took = farm.call(writer, append).1;
        assert!(took < SECOND, "another mount's append took {took:.2?}");
    }
}

/// The power fails while a write of 100 kB has reached three disks. Then the servers that are not `dead` come back, with all
/// that they had synced. The write was never acknowledged, but they cannot know that.
fn is_readable_after_a_power_cut_without(dead: &[NodeId]) {
    let mut farm = Farm::new(0);
    let (file, writer) = (farm.make_file(), farm.mounts(1)[0]);
    farm.call(writer, async move |client| client.write(file, 0, vec![7; 1_000_000].into()).await);
    farm.call(writer, async move |client| client.append(file, LINE).await);
    farm.pass(2 * SECOND);
    farm.world.trap = Some(Trap { bait: Bait::LogEntry, spared: 3 });
    farm.begin(writer, async move |client| client.append(file, vec![7; 100_000].into()).await);
    farm.pass(20 * MILLISECOND);
    // With two dead, only those lose their power. A third that had restarted might have lost the write.
    let is_cut = |server: &NodeId| dead.len() == 1 || dead.contains(server);
    (0..SET_SIZE).filter(is_cut).chain([writer]).for_each(|node| farm.world.stop(node, Stop::PowerCut));
    (0..SET_SIZE).filter(|server| !dead.contains(server)).for_each(|server| farm.world.start(server));
    farm.pass(60 * SECOND);
    let reader = farm.mounts(1)[0];
    assert_eq!(farm.call(reader, async move |client| client.read(file, 0, LINE.len()).await).0, LINE);
}

#[test]
fn five_servers_that_are_back_after_a_power_cut_can_read_a_file_that_was_being_written() {
    (0..SET_SIZE).for_each(|dead| is_readable_after_a_power_cut_without(&[dead]));
}

#[test]
fn four_servers_can_read_a_file_whose_writer_died_with_the_other_two() {
    for first in 0..SET_SIZE {
        (0..first).for_each(|second| is_readable_after_a_power_cut_without(&[first, second]));
    }
}

/// A write has reached a few servers when all lose their power. Any four come back that have it, or that lack it.
#[test]
fn four_servers_that_agree_can_read_a_file_that_was_being_written_when_all_lost_their_power() {
    let pairs = (0..SET_SIZE).flat_map(|first| (0..first).map(move |second| [first, second]));
    let cases = Vec::from_iter(pairs.flat_map(|dead| (1..SET_SIZE).map(move |reached| (dead, reached))));
    on_cases(cases.len() as u64, |case| {
        // These are places in a row of the servers, in which those that have the write come first.
        let (dead, reached) = cases[case as usize];
        let back = Vec::from_iter((0..SET_SIZE).filter(|place| !dead.contains(place)));
        if !back.iter().all(|place| (*place < reached) == (back[0] < reached)) {
            return Ok(());
        }
        let mut farm = Farm::new(case);
        let (file, writer) = (farm.make_file(), farm.world.add_node(None, Locking::Eager));
        // A server whose session opened only after the first write would take no part in the second.
        farm.call(writer, async move |client| client.stat(file).await);
        farm.pass(PROMPT);
        let append = async move |client: Client| client.append(file, LINE).await;
        farm.call(writer, append);
        farm.pass(2 * SECOND);
        let accepted = |farm: &Farm, server| farm.world.server(server).stats().replica.entries_accepted;
        let before = Vec::from_iter((0..SET_SIZE).map(|server| accepted(&farm, server)));
        farm.world.trap = Some(Trap { bait: Bait::LogEntry, spared: reached as u32 });
        farm.begin(writer, append);
        farm.pass(PROMPT);
        let (with, without): (Vec<_>, Vec<_>) =
            (0..SET_SIZE).partition(|&it| accepted(&farm, it) > before[it]);
        assert_eq!(with.len(), reached, "the test is wrong");
        let row = [with, without].concat();
        (0..SET_SIZE).chain([writer]).for_each(|node| farm.world.stop(node, Stop::PowerCut));
        back.iter().for_each(|&place| farm.world.start(row[place]));
        farm.pass(10 * SECOND);
        let reader = farm.mounts(1)[0];
        assert_eq!(farm.attempt(reader, async move |client| client.read(file, 0, LINE.len()).await)?, LINE);
        Ok(())
    });
}
