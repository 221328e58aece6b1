//! A leader misses one server, and another has a bad disk. Other leaders reach five sound servers.

use futures::future::try_join_all;

use super::*;

const LARGE: usize = 300_000;
/// The first log entry of the file, and that of its directory, may each have to time out.
const TWO_STALLS: Duration = Duration::from_secs(7);

#[derive(Clone, Copy, Debug)]
enum Disk {
    /// It refuses only new data.
    Full,
    /// It refuses every log entry.
    Overfull,
    Hung,
}

#[derive(Clone, Copy, PartialEq)]
enum Misses {
    Home,
    Mount,
}

fn spoil(farm: &mut Farm, server: NodeId, disk: Disk) {
    let drive = farm.world.drive(server);
    match disk {
        Disk::Full => drive.leave_only(0),
        Disk::Overfull => drive.overfill(),
        Disk::Hung => drive.slow_down_syncs(1000 * SECOND),
    }
    farm.pass(SECOND);
}

async fn change(client: Client, file: InodeId, round: usize, data: Bytes) -> Result<()> {
    let (root, name) = (InodeId::ROOT, Bytes::from(round.to_string()));
    client.append(file, data).await?;
    create(&client, root, name.clone(), Kind::File).await?;
    client.unlink(root, name.clone()).await?;
    create(&client, root, name, Kind::Directory).await.map(drop)
}

fn changes_go_on(misses: Misses, disk: Disk, limit: Duration) {
    on_cases(24, |case| {
        let (mut farm, mut all) = (Farm::new(case), Vec::new());
        let (file, reader) = (farm.make_file(), farm.mount());
        let writer = farm.world.add_node(None, [Locking::Home, Locking::Eager][case as usize % 2]);
        let mut servers = file.group().homes();
        farm.rng.shuffle(&mut servers[usize::from(misses == Misses::Home)..]);
        let [home, missed, bad, ..] = servers;
        let leader = if misses == Misses::Home { home } else { writer };
        farm.world.network.block(&both_ways([(leader, missed)].into_iter()));
        farm.pass(3 * SECOND);
        let reads = (case % 4 < 2).then(|| farm.keep_reading(reader, 100 * MILLISECOND, file));
        for round in 0..12 {
            if round == 2 {
                spoil(&mut farm, bad, disk);
            }
            let data = Bytes::from(vec![round as u8; if farm.rng.u8(..3) == 0 { LARGE } else { 100 }]);
            all.extend(&data);
            let began = farm.world.now();
            farm.attempt(writer, |client| change(client, file, round, data))?;
            let took = farm.world.now() - began;
            if took > limit {
                return Err(format!("round {round} took {took:.1?}"));
            }
            farm.pass_some_of(2 * SECOND);
        }
        for (offset, written) in (0..).step_by(LARGE).zip(all.chunks(LARGE)) {
            let read = farm.call(reader, async move |client| client.read(file, offset, LARGE).await).0;
            assert!(read == written, "the file has other contents from {offset} on");
        }
        let took = reads.map_or(Duration::ZERO, |reads| slowest([&reads]));
        (took <= limit).then_some(()).ok_or(format!("a read took {took:.1?}"))
    });
}

#[test]
fn a_home_that_misses_a_server_passes_writes_on_while_a_disk_is_full() {
    changes_go_on(Misses::Home, Disk::Full, SECOND);
}

#[test]
fn a_home_that_misses_a_server_passes_writes_on_while_a_disk_is_overfull() {
    changes_go_on(Misses::Home, Disk::Overfull, SECOND);
}

#[test]
fn a_mount_that_misses_a_server_forwards_writes_while_a_disk_is_full() {
    changes_go_on(Misses::Mount, Disk::Full, SECOND);
}

#[test]
fn a_mount_that_misses_a_server_forwards_writes_while_a_disk_is_overfull() {
    changes_go_on(Misses::Mount, Disk::Overfull, SECOND);
}

#[test]
fn a_disk_that_hangs_while_a_home_misses_a_server_stalls_nothing() {
    changes_go_on(Misses::Home, Disk::Hung, SECOND);
}

#[test]
fn a_disk_that_hangs_while_a_mount_misses_a_server_stalls_nothing() {
    changes_go_on(Misses::Mount, Disk::Hung, SECOND);
}

/// The mount asks for the lock of each next file ahead of its create.
#[test]
fn a_disk_that_hangs_while_a_mount_that_misses_a_server_fills_a_directory_stalls_nothing() {
    on_cases(24, |case| {
        let mut farm = Farm::new(case);
        let writer = farm.world.add_node(None, [Locking::Home, Locking::Eager][case as usize % 2]);
        let dir =
            farm.call(writer, async |client| create(&client, InodeId::ROOT, "dir", Kind::Directory).await).0;
        let mut servers = dir.group().homes();
        farm.rng.shuffle(&mut servers);
        let [missed, bad, ..] = servers;
        farm.world.network.block(&both_ways([(writer, missed)].into_iter()));
        farm.pass(4 * SECOND);
        let creates = farm.repeat(writer, Duration::ZERO, move |client| async move {
            create(&client, dir, client.new_id().counter.to_string(), Kind::File).await
        });
        farm.pass(SECOND / 10);
        farm.pass_some_of(SECOND / 10);
        farm.world.drive(bad).slow_down(1000 * SECOND);
        farm.pass(SECOND);
        let before = slowest([&creates]);
        let next = farm.wait(creates.0, 30 * SECOND).ok_or("a create hangs")?;
        let took = before.max(next.map_err(|error| format!("a create failed: {error}"))?);
        (took < SECOND).then_some(()).ok_or(format!("a create took {took:.1?}"))
    });
}

/// No leader would do better, and the mounts would end up passing the lock round.
#[test]
fn a_home_keeps_its_callers_if_the_server_that_it_misses_is_dead() {
    let mut farm = Farm::new(0);
    let (file, mount) = (farm.make_file(), farm.mounts(1)[0]);
    let [.., dead, full] = file.group().homes();
    farm.world.stop(dead, Stop::Crash);
    spoil(&mut farm, full, Disk::Full);
    let error = farm.attempt(mount, async move |client| client.append(file, LINE).await).unwrap_err();
    assert!(error.ends_with(&sixfold_protocol::LogError::Full(file.set()).to_string()), "{error}");
    assert_eq!(farm.of_mounts(&[mount]).terms, 0);
}

/// Cuts a server off from its peers, and gives another. Neither is the file's home.
fn cut_one_off(farm: &mut Farm, file: InodeId) -> NodeId {
    let mut servers = file.group().homes();
    farm.rng.shuffle(&mut servers[1..]);
    let [_, alone, bad, ..] = servers;
    farm.world.network.block(&both_ways((0..SET_SIZE).filter(|it| *it != alone).map(|it| (alone, it))));
    farm.pass(3 * SECOND);
    bad
}

/// The mounts reach all six servers, so they take the locks themselves, and find the one that is cut off behind.
fn a_write_passes_a_bad_disk_beside_a_server_that_reaches_no_peer(disk: Disk) {
    on_cases(12, |case| {
        let mut farm = Farm::new(case);
        let (file, mount) = (farm.make_file(), farm.mounts(1)[0]);
        let other =
            farm.call(mount, async |client| create(&client, InodeId::ROOT, "other", Kind::File).await).0;
        let bad = cut_one_off(&mut farm, file);
        let append = |file| async move |client: Client| client.append(file, LINE).await;
        farm.call(mount, append(file));
        farm.pass(SECOND);
        spoil(&mut farm, bad, disk);
        // A disk shows that it hangs only once it has something to sync.
        farm.call(mount, append(other));
        farm.pass(6 * SECOND);
        let took = farm.call(mount, append(file)).1;
        (took < SECOND).then_some(()).ok_or(format!("the write took {took:.1?}"))
    });
}

#[test]
fn a_write_does_not_wait_for_an_overfull_disk_while_another_server_reaches_no_peer() {
    a_write_passes_a_bad_disk_beside_a_server_that_reaches_no_peer(Disk::Overfull);
}

#[test]
fn a_write_does_not_wait_for_a_disk_that_is_known_to_hang_while_another_server_reaches_no_peer() {
    a_write_passes_a_bad_disk_beside_a_server_that_reaches_no_peer(Disk::Hung);
}

/// The mount holds the lock, and has an entry under way when it hears of the disk.
#[test]
fn an_entry_is_given_up_when_a_disk_fills_while_another_server_reaches_no_peer() {
    on_cases(12, |case| {
        let mut farm = Farm::new(case);
        let (file, mount) = (farm.make_file(), farm.mounts(1)[0]);
        let bad = cut_one_off(&mut farm, file);
        farm.call(mount, async move |client| client.append(file, LINE).await);
        let eager = farm.world.add_node(None, Locking::Eager);
        let writes = farm.keep_appending(eager, Duration::ZERO, file);
        farm.pass(SECOND / 4);
        spoil(&mut farm, bad, Disk::Overfull);
        farm.pass(3 * SECOND);
        let took = slowest([&writes]);
        (took < SECOND).then_some(()).ok_or(format!("a write took {took:.1?}"))
    });
}

/// Three mounts write to each of four files when the disk goes bad.
fn shared_files_stall_nobody_beside_a_server_that_reaches_no_peer(disk: Disk, cases: u64) {
    on_cases(cases, |case| {
        let mut farm = Farm::new(case);
        let files = farm.make(async |client| {
            try_join_all(["a", "b", "c", "d"].map(|name| create(&client, InodeId::ROOT, name, Kind::File)))
                .await
        });
        let mounts = [Locking::Home, Locking::Home, Locking::Eager].map(|it| farm.world.add_node(None, it));
        let mut writes = Vec::new();
        for (mount, &file) in mounts.into_iter().flat_map(|mount| files.iter().map(move |it| (mount, it))) {
            let pause = farm.rng.u32(20..400) * MILLISECOND;
            let append = move |client: Client| async move { client.append(file, vec![7; 5000].into()).await };
            writes.push(farm.repeat(mount, pause, append));
        }
        farm.pass(SECOND);
        let bad = cut_one_off(&mut farm, files[0]);
        slowest(&writes);
        spoil(&mut farm, bad, disk);
        farm.pass(7 * SECOND);
        let took = slowest(&writes);
        (took < SECOND).then_some(()).ok_or(format!("a write took {took:.1?}"))
    });
}

#[test]
fn a_disk_that_hangs_while_a_server_reaches_no_peer_stalls_nothing() {
    shared_files_stall_nobody_beside_a_server_that_reaches_no_peer(Disk::Hung, 4);
}

#[test]
fn a_disk_that_fills_while_a_server_reaches_no_peer_stalls_nothing() {
    shared_files_stall_nobody_beside_a_server_that_reaches_no_peer(Disk::Overfull, 24);
}

/// The server is behind on a large file, and a disk hangs while it is copying that.
#[test]
fn a_repair_that_writes_wait_for_does_not_wait_for_a_hung_source() {
    on_cases(24, |case| {
        let mut farm = Farm::new(case);
        let (file, mount) = (farm.make_file(), farm.mounts(1)[0]);
        let mut servers = file.group().homes();
        farm.rng.shuffle(&mut servers[1..]);
        let [_, behind, bad, ..] = servers;
        farm.world.stop(behind, Stop::Crash);
        for _ in 0..16 {
            farm.call(mount, async move |client| client.append(file, vec![7; LARGE].into()).await);
        }
        farm.pass(SECOND);
        farm.world.drive(behind).slow_down_syncs(5 * MILLISECOND);
        farm.world.start(behind);
        let writes = farm.keep_appending(mount, 10 * MILLISECOND, file);
        let began = farm.world.now();
        while farm.world.server(behind).stats().replica.repaired_bytes < LARGE as u64 / 4 {
            assert!(farm.world.step(began + 30 * SECOND), "the repair does not begin");
        }
        farm.world.drive(bad).slow_down_syncs(1000 * SECOND);
        farm.pass(15 * SECOND);
        let took = slowest([&writes]);
        (took < TWO_STALLS).then_some(()).ok_or(format!("a write took {took:.1?}"))
    });
}
