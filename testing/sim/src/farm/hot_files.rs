//! The budgets of a file that forty machines use at once, in round trips. Every link is so long that nothing else counts.

use std::time::Duration;

use rayon::prelude::*;
use sixfold_fs::{Client, Result};
use sixfold_protocol::reference::Flags;
use sixfold_protocol::{InodeId, SET_SIZE};

use super::{Farm, LINE, Program, SECOND};
use crate::world::{Flaw, NodeId};

const ROUND_TRIP: Duration = Duration::from_millis(16);
const WRITERS: usize = 40;
const OPEN_TO_WRITE: Flags = Flags::ATTRIBUTES.union(Flags::SIZE).union(Flags::WRITES);

/// A file of 40 lines, and so many mounts.
fn far_apart(seed: u64, mounts: usize) -> (Farm, InodeId, Vec<NodeId>) {
    let mut farm = Farm::new(seed);
    let (file, mounts) = (farm.make_file(), farm.mounts(mounts));
    farm.call(mounts[0], async move |client| client.append(file, LINE.repeat(WRITERS).into()).await);
    (0..SET_SIZE).for_each(|server| farm.world.network.set_flaw(server, Some(Flaw::Delay(ROUND_TRIP / 2))));
    farm.pass(10 * SECOND);
    (farm, file, mounts)
}

/// Runs `work` as a mount does between an `open` and a `close`.
async fn while_open<T>(client: &Client, file: InodeId, work: impl Future<Output = Result<T>>) -> Result<T> {
    client.access(file).await?;
    let reference = client.refer(file, OPEN_TO_WRITE);
    reference.stand().await?;
    work.await
}

/// For each group of programs, the round trips that nine in ten of their calls keep to, once the load is steady.
fn round_trips<const N: usize>(farm: &mut Farm, groups: [&[Program]; N]) -> [f64; N] {
    farm.pass(2 * SECOND);
    groups.iter().copied().flatten().flat_map(Program::times).for_each(drop);
    farm.pass(3 * SECOND);
    groups.map(|programs| {
        let mut times = Vec::from_iter(programs.iter().flat_map(Program::times));
        times.sort_unstable();
        times[times.len() * 9 / 10].div_duration_f64(ROUND_TRIP)
    })
}

#[test]
fn a_write_with_its_open_takes_two_round_trips_and_a_read_or_stat_among_writes_one() {
    let (mut farm, file, mounts) = far_apart(0, WRITERS + 2);
    let writes = Vec::from_iter((0..WRITERS).map(|row| {
        farm.repeat(mounts[row], 20 * ROUND_TRIP, move |client| async move {
            while_open(&client, file, client.write(file, (row * LINE.len()) as u64, LINE)).await
        })
    }));
    let read = move |client: Client| async move { client.read(file, 0, WRITERS * LINE.len()).await };
    let reads = [farm.repeat(mounts[WRITERS], ROUND_TRIP, read)];
    let stats = [farm.repeat(mounts[WRITERS + 1], ROUND_TRIP, move |it| async move { it.stat(file).await })];
    let [write, read, stat] = round_trips(&mut farm, [&writes, &reads, &stats]);
    assert!(write < 2.5 && read < 1.2 && stat < 1.2, "{write}, {read} and {stat} round trips");
}

/// The third round trip is the notice's, and the round before may have to end first. The seeds differ in that.
#[test]
fn an_append_with_its_open_takes_one_request_and_under_four_round_trips() {
    let costs: Vec<_> = (0..12).into_par_iter().map(cost_of_appends).collect();
    assert!(costs.iter().all(|&(round_trips, requests)| round_trips < 4.0 && requests <= 1.1), "{costs:?}");
}

/// The round trips and the requests of an append.
fn cost_of_appends(seed: u64) -> (f64, f64) {
    let (mut farm, file, mounts) = far_apart(seed, WRITERS);
    let appends = Vec::from_iter(mounts.iter().map(|&node| {
        farm.repeat(node, 20 * ROUND_TRIP, move |client| async move {
            while_open(&client, file, client.append(file, LINE)).await
        })
    }));
    let [append] = round_trips(&mut farm, [&appends]);
    let before = farm.of_mounts(&mounts).forwarded;
    farm.pass(2 * SECOND);
    let (requests, calls) =
        (farm.of_mounts(&mounts).forwarded - before, appends.iter().flat_map(Program::times));
    assert_eq!(farm.of_homes().groups_handed_over, 0, "no home is nearer than another");
    (append, requests as f64 / calls.count() as f64)
}
