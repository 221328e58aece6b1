//! A write needs a server that is behind, and that reaches too few of its peers to catch up from them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use sixfold_fs::snapshots::{self, Reader};
use sixfold_protocol::message::{Data, InodeRequest, Request};
use sixfold_protocol::relay::{Finding, Signed};

use super::*;

const LARGE: usize = 300_000;

fn cut(farm: &mut Farm, pairs: impl IntoIterator<Item = (NodeId, NodeId)>) {
    farm.world.network.block(&both_ways(pairs.into_iter().filter(|(one, other)| one != other)));
}

fn append(farm: &mut Farm, mount: NodeId, file: InodeId, all: &mut Vec<u8>, length: usize) -> Duration {
    let data = Bytes::from_iter((0..length).map(|_| farm.rng.u8(..)));
    all.extend(&data);
    farm.call(mount, async move |client| client.append(file, data).await).1
}

/// Reads the file on a new mount that misses the servers in `without`.
fn assert_holds(farm: &mut Farm, file: InodeId, all: &[u8], without: &[NodeId]) {
    let reader = farm.world.add_node(None, Locking::Eager);
    cut(farm, without.iter().map(|&server| (reader, server)));
    for (offset, written) in (0..).step_by(LARGE).zip(all.chunks(LARGE)) {
        let read = farm.call(reader, async move |client| client.read(file, offset, LARGE).await).0;
        assert!(read == written, "the file has other contents from {offset} on");
    }
}

#[test]
fn a_write_goes_on_when_a_server_dies_after_the_home_has_lost_its_link_to_another() {
    on_cases(20, |case| {
        let (mut farm, mut all) = (Farm::new(case), Vec::new());
        let (file, mount) = (farm.make_file(), farm.mount());
        let [home, mut others @ ..] = file.group().homes();
        farm.rng.shuffle(&mut others);
        let [behind, dead, spare, ..] = others;
        append(&mut farm, mount, file, &mut all, 10_000);
        cut(&mut farm, [(home, behind)]);
        farm.pass(3 * SECOND);
        append(&mut farm, mount, file, &mut all, 100_000);
        farm.world.stop(dead, Stop::Crash);
        let took = append(&mut farm, mount, file, &mut all, 100);
        assert_holds(&mut farm, file, &all, &[spare]);
        (took < 3 * SECOND).then_some(()).ok_or(format!("the write took {took:.1?}"))
    });
}

#[test]
fn a_mount_brings_a_server_that_has_no_peers_up_to_date() {
    on_cases(24, |case| {
        let (mut farm, mut all) = (Farm::new(case), Vec::new());
        let (file, first, second) = (farm.make_file(), farm.mount(), farm.mount());
        let mut servers = file.group().homes();
        farm.rng.shuffle(&mut servers);
        let [lonely, missed, spare, ..] = servers;
        cut(&mut farm, (0..SET_SIZE).chain([first]).map(|other| (lonely, other)));
        farm.pass(3 * SECOND);
        append(&mut farm, first, file, &mut all, 3 * LARGE);
        farm.call(first, async move |client| create(&client, InodeId::ROOT, "one", Kind::File).await);
        match case % 2 {
            0 => farm.world.stop(missed, Stop::Crash),
            _ => cut(&mut farm, [(second, missed)]),
        }
        let took = append(&mut farm, second, file, &mut all, if case % 4 < 2 { LARGE } else { 100 });
        farm.call(second, async move |client| create(&client, InodeId::ROOT, "two", Kind::File).await);
        farm.call(second, async move |client| client.unlink(InodeId::ROOT, "one".into()).await);
        assert_holds(&mut farm, file, &all, &[if case % 2 == 0 { spare } else { missed }]);
        (took < 5 * SECOND).then_some(()).ok_or(format!("the write took {took:.1?}"))
    });
}

/// In half of the cases the server has not even heard of the snapshots.
#[test]
fn a_relay_brings_a_server_the_versions_that_snapshots_keep() {
    on_cases(16, |case| {
        let (mut farm, mut all, mut kept) = (Farm::new(case), vec![0; LARGE], Vec::new());
        let (file, first, second, admin) = (farm.make_file(), farm.mount(), farm.mount(), farm.admin());
        let mut servers = file.group().homes();
        farm.rng.shuffle(&mut servers);
        let [lonely, dead, spare, ..] = servers;
        let apart = (0..SET_SIZE).chain([first]).chain((case % 2 == 0).then_some(admin));
        cut(&mut farm, apart.map(|other| (lonely, other)));
        farm.pass(3 * SECOND);
        for (name, length) in [("a", LARGE), ("b", 5000), ("c", 100_000)] {
            farm.rng.fill(&mut all[..length]);
            let data = Bytes::copy_from_slice(&all[..length]);
            farm.call(first, async move |client| client.write(file, 0, data).await);
            let era = farm.call(admin, async move |it| snapshots::take(&it, name, false).await).0.era;
            kept.push((era, all.clone()));
        }
        farm.world.stop(dead, Stop::Crash);
        append(&mut farm, second, file, &mut all, 100);
        let reader = farm.world.add_node(None, Locking::Eager);
        cut(&mut farm, [(reader, spare)]);
        for (era, bytes) in kept {
            let read = async move |client| Reader::new(&client).read(era, file, 0..1 << 20).await;
            assert!(farm.attempt(reader, read)? == bytes, "{era} has other contents");
        }
        assert_holds(&mut farm, file, &all, &[spare]);
        Ok(())
    });
}

/// Changes one kind of answer, given the `earlier` true ones with fragments. Returns whether this was of that kind.
fn forge(kind: u64, signed: &mut Signed, earlier: &[Signed]) -> bool {
    match (kind, &mut signed.finding) {
        (0, Finding::Data(Data::Fragments(range))) => {
            let zeros = range.fragments.iter().map(|(first, run)| (first, vec![0; run.len()].into()));
            range.fragments = zeros.collect();
        }
        (1, Finding::Data(Data::Extents(extents, _))) => extents.clear(),
        (2, Finding::Data(Data::Items(page))) => page.items.clear(),
        (3, Finding::State(state)) => state.metadata.low_water_mark += 1,
        // These are a true answer of another source, or to another question.
        (4 | 5, Finding::Data(Data::Fragments(_))) => {
            let other = earlier.iter().rev().nth(if kind == 4 { 0 } else { 3 });
            return other.inspect(|&other| signed.clone_from(other)).is_some();
        }
        _ => return false,
    }
    true
}

/// The forger's own write needs the server that it misleads, and so must fail. An honest mount then needs that server too.
#[test]
fn a_server_takes_nothing_from_a_relay_that_its_peers_have_not_signed() {
    on_cases(6, |kind| {
        let (mut farm, mut all) = (Farm::new(kind), Vec::new());
        let (file, first, forger) = (farm.make_file(), farm.mount(), farm.mount());
        let [.., spare, lonely, dead] = file.group().homes();
        cut(&mut farm, (0..SET_SIZE).chain([first]).map(|other| (lonely, other)));
        farm.pass(3 * SECOND);
        (0..4).for_each(|_| _ = append(&mut farm, first, file, &mut all, LARGE));
        farm.world.stop(dead, Stop::Crash);
        let (forgeries, mut earlier) = (Arc::new(AtomicUsize::new(0)), Vec::new());
        let counted = forgeries.clone();
        farm.world.tamper(forger, move |request| {
            if let Request::Inode(_, InodeRequest::Relayed(_, Some(signed))) = request {
                let true_one = (**signed).clone();
                counted.fetch_add(forge(kind, signed, &earlier).into(), Ordering::Relaxed);
                earlier.extend(
                    matches!(true_one.finding, Finding::Data(Data::Fragments(_))).then_some(true_one),
                );
                earlier.drain(..earlier.len().saturating_sub(4));
            }
        });
        let before = farm.world.server(lonely).stats().replica.repaired_inodes;
        let _writing =
            farm.begin(forger, async move |client| client.append(file, vec![0; LARGE].into()).await);
        farm.pass(3 * SECOND);
        assert!(forgeries.load(Ordering::Relaxed) > 0, "nothing of kind {kind} has been forged");
        if farm.world.server(lonely).stats().replica.repaired_inodes > before {
            return Err("the server has taken a forgery".into());
        }
        farm.world.stop(forger, Stop::Crash);
        let honest = farm.mount();
        append(&mut farm, honest, file, &mut all, 100);
        assert_holds(&mut farm, file, &all, &[spare]);
        Ok(())
    });
}

#[test]
fn a_large_write_goes_to_the_home_rather_than_wait_for_a_long_relay() {
    let (mut farm, mut all) = (Farm::new(0), Vec::new());
    let (file, first, second) = (farm.make_file(), farm.mount(), farm.mount());
    let [.., lonely, missed] = file.group().homes();
    cut(&mut farm, (0..SET_SIZE).chain([first]).map(|other| (lonely, other)).chain([(second, missed)]));
    farm.pass(3 * SECOND);
    (0..40).for_each(|_| _ = append(&mut farm, first, file, &mut all, 1 << 20));
    farm.world.network.limit_uplink(second, 1 << 20);
    let took = append(&mut farm, second, file, &mut all, LARGE);
    assert!(took < 6 * SECOND, "the write took {took:.1?}");
}

/// The mount hears only one of the two reports against the home, and the home hears neither.
#[test]
fn a_home_that_does_not_know_that_it_is_the_laggard_passes_calls_on() {
    on_cases(5, |case| {
        let mut farm = Farm::new(case);
        let (file, mount) = (farm.make_file(), farm.mounts(1)[0]);
        let [home, .., one, other] = file.group().homes();
        cut(&mut farm, [(home, one), (home, other), (mount, one)]);
        farm.pass(SECOND);
        let took = farm.call(mount, async move |client| client.stat(file).await).1;
        (took < SECOND).then_some(()).ok_or(format!("a stat took {took:.1?}"))
    });
}

/// Any links between the servers break, and each mount misses one server. In half the cases that one has died.
#[test]
fn mounts_that_reach_five_servers_write_whichever_links_between_those_are_broken() {
    on_cases(60, |case| {
        let (mut farm, mut all) = (Farm::new(case), Vec::new());
        let (file, mounts) = (farm.make_file(), farm.mounts(3));
        let (links, odds) =
            ((0..SET_SIZE).flat_map(|one| (0..one).map(move |other| (one, other))), farm.rng.u8(1..=10));
        let broken = Vec::from_iter(links.filter(|_| farm.rng.u8(..10) < odds));
        let missed = Vec::from_iter(mounts.iter().map(|&mount| (mount, farm.rng.usize(..SET_SIZE))));
        cut(&mut farm, broken.into_iter().chain(missed.clone()));
        for round in 0..8 {
            if round == 4 && case % 2 == 0 {
                farm.world.network.unblock(&both_ways(missed.iter().copied()));
                farm.world.stop(farm.rng.usize(..SET_SIZE), Stop::Crash);
            }
            let (mount, length) = (mounts[farm.rng.usize(..3)], if farm.rng.bool() { LARGE } else { 100 });
            let (other, name) = (mounts[farm.rng.usize(..3)], round.to_string());
            let creating =
                farm.begin(other, async move |client| create(&client, InodeId::ROOT, name, Kind::File).await);
            append(&mut farm, mount, file, &mut all, length);
            let limit = farm.world.now() + 60 * SECOND;
            while creating.times().next().is_none() {
                assert!(farm.world.step(limit), "a create hangs");
            }
        }
        assert_holds(&mut farm, file, &all, &[]);
        Ok(())
    });
}
