//! Pauses that must cost a mount none of its open files, file locks or calls.

use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use std::ops::Range;

use sixfold_fs::Rename;
use sixfold_fs::inode::{FileLock, FileLockOwner};
use sixfold_protocol::timing::{FORWARD_OVER_AFTER, OPEN_REF_LEASE, SILENT_CLIENT_MAX, WAIT_MAX};

use super::*;
use crate::harness::new;
use crate::world::Flaw;

impl Farm {
    fn read_line(&mut self, node: NodeId, file: InodeId) -> Bytes {
        self.call(node, async move |client| client.read(file, 0, LINE.len()).await).0
    }

    fn unlink_file(&mut self, node: NodeId) {
        self.call(node, async |client| client.unlink(InodeId::ROOT, "file".into()).await);
    }
}

/// The servers have not heard of the `open` yet, because it goes with the next ping.
#[test]
fn a_file_that_has_just_been_opened_outlives_its_name_and_a_pause_of_five_seconds() {
    for seed in 0..10 {
        let mut farm = Farm::new(seed);
        let (file, mounts) = (farm.make_file(), farm.mounts(2));
        farm.call(mounts[0], async move |client| client.append(file, LINE).await);
        farm.pass_some_of(SECOND);
        let _open = farm.client(mounts[0]).open(file);
        farm.call(mounts[0], async move |client| client.stat(file).await);
        farm.world.pause(mounts[0]);
        farm.unlink_file(mounts[1]);
        farm.pass(5 * SECOND + SECOND / 4);
        farm.world.resume(mounts[0]);
        assert_eq!(farm.read_line(mounts[0], file), LINE);
    }
}

/// The pause begins at each moment of the create, and ends while the servers still wait for the mount.
#[test]
fn a_file_that_is_being_created_outlives_its_name_and_a_pause_of_five_seconds() {
    on_cases(200, |case| {
        let mut farm = Farm::new(case);
        let [maker, remover] = farm.mounts(2)[..] else { unreachable!() };
        farm.call(maker, async |client| create(&client, InodeId::ROOT, "first", Kind::File).await);
        farm.pass_some_of(SECOND);
        let program = farm.begin(maker, async |client| {
            let new = crate::harness::new(Kind::File);
            let (open, _) = client.create_open(InodeId::ROOT, "file".into(), new).await?;
            client.sleep(10 * SECOND).await;
            client.append(open.inode(), LINE).await
        });
        farm.pass(Duration::from_micros(100) * (case % 50) as u32);
        farm.world.pause(maker);
        let _removal = farm.begin(remover, async |client| {
            client.sleep(PROMPT).await;
            client.unlink(InodeId::ROOT, "file".into()).await
        });
        farm.pass(5 * SECOND + SECOND / 4 * (case / 50) as u32);
        farm.world.resume(maker);
        farm.pass(10 * SECOND);
        outcome(&mut farm, program)
    });
}

/// The pause begins while the restarted servers are keeping the mount waiting, or just after.
#[test]
fn a_file_without_a_name_outlives_a_restart_and_a_pause_of_nearly_six_seconds() {
    on_cases(64, |case| {
        let mut farm = Farm::new(case);
        let (file, mount) = (farm.make_file(), farm.mount());
        farm.call(mount, async move |client| client.append(file, LINE).await);
        let _open = farm.client(mount).open(file);
        farm.unlink_file(mount);
        farm.pass(5 * SECOND + SECOND / 12 * (case % 8) as u32);
        (0..SET_SIZE).for_each(|server| farm.world.stop(server, Stop::Crash));
        (0..SET_SIZE).for_each(|server| farm.world.start(server));
        farm.pass(SECOND * 9 / 5 + SECOND / 20 * (case / 8) as u32);
        farm.world.pause(mount);
        farm.pass(SILENT_CLIENT_MAX - SECOND / 20);
        farm.world.resume(mount);
        farm.pass(5 * SECOND);
        let append = farm.begin(mount, async move |client| client.append(file, LINE).await);
        outcome(&mut farm, append)
    });
}

/// The `open` is told of behind a write that takes 20 s to send.
#[test]
fn a_file_that_is_opened_behind_a_slow_write_outlives_its_name() {
    let mut farm = Farm::new(1);
    let (file, mounts) = (farm.make_file(), farm.mounts(2));
    let large = farm.make(async |client| create(&client, InodeId::ROOT, "large", Kind::File).await);
    farm.call(mounts[1], async move |client| client.append(file, LINE).await);
    farm.world.network.limit_uplink(mounts[0], 125_000);
    let _write =
        farm.begin(mounts[0], async move |client| client.write(large, 0, vec![1; 1_000_000].into()).await);
    farm.pass(PROMPT);
    let _open = farm.client(mounts[0]).open(file);
    farm.unlink_file(mounts[1]);
    farm.pass(30 * SECOND);
    assert_eq!(farm.read_line(mounts[0], file), LINE);
}

fn make_far(farm: &mut Farm, mount: NodeId, delay_millis: u32) {
    farm.world.network.set_flaw(mount, Some(Flaw::Delay(delay_millis * MILLISECOND)));
    farm.pass(20 * SECOND);
}

/// The servers see no latency, so their garbage collection is as quick as ever.
#[test]
fn a_far_mount_is_not_let_open_a_file_that_is_being_deleted() {
    on_cases(17, |case| {
        let (mut farm, age) = (Farm::new(case), SECOND / 2 * case as u32);
        let (file, mounts) = (farm.make_file(), farm.mounts(2));
        make_far(&mut farm, mounts[0], 700);
        farm.unlink_file(mounts[1]);
        farm.pass(age);
        farm.attempt(mounts[0], async move |client| {
            let Ok(_open) = client.open_found(file, Some(age)).await else { return Ok(()) };
            client.sleep(5 * SECOND).await;
            client.stat(file).await.map(drop)
        })
    });
}

/// Each search takes longer than garbage collection would wait. That must go on once the file is open.
#[test]
fn a_slow_search_opens_a_name_that_keeps_being_replaced() {
    on_cases(8, |case| {
        let mut farm = Farm::new(case);
        farm.make_file();
        let [far, near] = farm.mounts(2)[..] else { unreachable!() };
        let _replacer = farm.repeat(near, 100 * MILLISECOND, async |client| {
            let root = InodeId::ROOT;
            create(&client, root, "draft", Kind::File).await?;
            client.rename(root, "draft".into(), root, "file".into(), Rename::Replace).await
        });
        make_far(&mut farm, far, 400);
        let (_open, (file, _)) = farm.attempt(far, async move |client| {
            let search = || async {
                let found = client.lookup(InodeId::ROOT, "file".into()).await;
                client.sleep(SECOND * case as u32).await;
                found
            };
            client.find_and_open(search, |(file, _)| *file).await
        })?;
        let later = farm.attempt(far, async |client| client.lookup(InodeId::ROOT, "file".into()).await)?.0;
        farm.pass(10 * SECOND);
        farm.attempt(far, async move |client| client.stat(file).await)?;
        let stat = farm.attempt(far, async move |client| client.stat(later).await);
        stat.err().map(drop).ok_or("no other file is deleted any more".into())
    });
}

/// Pauses `nodes`, or else the mount, while that has a locked file open which has no name.
fn keeps_file_and_lock(seed: u64, nodes: Option<Range<NodeId>>, pause: Duration) {
    let mut farm = Farm::new(seed);
    let (file, mounts) = (farm.make_file(), farm.mounts(2));
    let _open = farm.client(mounts[0]).open(file);
    assert!(farm.try_lock(mounts[0], file));
    farm.call(mounts[0], async move |client| client.append(file, LINE).await);
    farm.unlink_file(mounts[0]);
    farm.pass(10 * SECOND);
    farm.pass_some_of(10 * SECOND);
    let nodes = nodes.unwrap_or(mounts[0]..mounts[0] + 1);
    nodes.clone().for_each(|node| farm.world.pause(node));
    // What the mount has sent to paused servers meanwhile reaches them only at its next retransmission.
    let to_servers = Vec::from_iter(nodes.clone().map(|node| (mounts[0], node)));
    farm.world.network.block(&to_servers);
    farm.pass(pause);
    nodes.for_each(|node| farm.world.resume(node));
    farm.pass(SECOND);
    farm.world.network.unblock(&to_servers);
    farm.pass(10 * SECOND);
    assert_eq!(farm.read_line(mounts[0], file), LINE, "seed {seed}");
    assert!(!farm.try_lock(mounts[1], file), "seed {seed}");
}

/// The silence that the servers see begins at the last ping before the pause.
#[test]
fn a_mount_that_is_paused_for_almost_six_seconds_keeps_its_open_file_and_its_lock() {
    (0..20).for_each(|seed| keeps_file_and_lock(seed, None, SILENT_CLIENT_MAX - 50 * MILLISECOND));
}

#[test]
fn a_mount_that_waits_out_a_pause_of_all_servers_keeps_its_open_file_and_its_lock() {
    (0..20).for_each(|seed| keeps_file_and_lock(seed, Some(0..SET_SIZE), (7 + 3 * seed as u32) * SECOND));
}

/// Nobody reaches anybody, and the servers' ports come back first. Another machine wants the lock all the while.
#[test]
fn an_outage_of_the_network_costs_no_mount_its_open_file_or_its_lock() {
    for seed in 0..12 {
        let mut farm = Farm::new(seed);
        let (file, mounts) = (farm.make_file(), farm.mounts(2));
        let _open = farm.client(mounts[0]).open(file);
        assert!(farm.try_lock(mounts[0], file));
        farm.call(mounts[0], async move |client| client.append(file, LINE).await);
        farm.unlink_file(mounts[0]);
        farm.pass(10 * SECOND);
        let of_holder = both_ways((0..SET_SIZE).map(|server| (mounts[0], server)));
        let of_servers = both_ways((0..SET_SIZE).flat_map(|one| (0..one).map(move |other| (one, other))));
        farm.world.network.block(&of_holder);
        farm.world.network.block(&of_servers);
        farm.pass((5 + 5 * seed as u32) * SECOND);
        farm.world.network.unblock(&of_servers);
        farm.pass(2 * SECOND);
        assert!(!farm.try_lock(mounts[1], file), "seed {seed}");
        farm.world.network.unblock(&of_holder);
        farm.pass(15 * SECOND);
        assert_eq!(farm.read_line(mounts[0], file), LINE, "seed {seed}");
        assert!(!farm.try_lock(mounts[1], file), "seed {seed}");
    }
}

/// Such a file never leaves the queue of garbage collection, whose grace period must not add to the lease.
#[test]
fn a_dead_mount_soon_loses_its_lock_on_a_file_that_keeps_changing() {
    for seed in 0..30 {
        let mut farm = Farm::new(seed);
        let (file, mounts) = (farm.make_file(), farm.mounts(2));
        let _open = farm.client(mounts[0]).open(file);
        assert!(farm.try_lock(mounts[0], file));
        let _writer = farm.keep_appending(mounts[1], 200 * MILLISECOND, file);
        farm.pass_some_of(10 * SECOND);
        farm.world.stop(mounts[0], Stop::PowerCut);
        farm.pass(OPEN_REF_LEASE + SECOND);
        assert!(farm.try_lock(mounts[1], file), "seed {seed}");
    }
}

#[test]
fn servers_that_are_away_in_turn_never_put_a_lock_in_doubt() {
    let mut farm = Farm::new(0);
    let (file, mount) = (farm.make_file(), farm.mounts(1)[0]);
    let _open = farm.client(mount).open(file);
    assert!(farm.try_lock(mount, file));
    for server in 0..SET_SIZE {
        farm.world.stop(server, Stop::Crash);
        for second in 0..20 {
            if second == 10 {
                farm.world.start(server);
            }
            farm.pass(SECOND);
            assert!(farm.answer(mount, async |client| client.may_start_changes()), "beside server {server}");
            farm.answer(mount, async |client| client.renew_file_locks());
        }
    }
}

#[test]
fn a_dead_machines_locks_are_free_in_ten_seconds_however_many_it_had() {
    let mut farm = Farm::slower(0);
    let mounts = farm.mounts(2);
    let files = farm.answer(mounts[0], async |client| {
        let client = &client;
        let hold = async |number: u32| {
            let file =
                client.create(InodeId::ROOT, number.to_string().into(), new(Kind::File)).await.unwrap().0;
            let (open, owner) =
                (client.open(file), FileLockOwner { client: client.id(), token: 1, flock: true });
            let lock = FileLock { owner, bytes: 0..u64::MAX, exclusive: true, pid: 0, serial: 0 };
            assert_eq!(client.try_file_lock(file, lock).await, Ok(None));
            (file, open)
        };
        stream::iter(0..20_000).map(hold).buffered(100).collect::<Vec<_>>().await
    });
    farm.pass(5 * SECOND);
    farm.world.stop(mounts[0], Stop::PowerCut);
    farm.pass(10 * SECOND);
    for (file, _) in files.iter().step_by(500) {
        assert!(farm.try_lock(mounts[1], *file), "a dead machine still has a lock");
    }
}

/// The recall is still on its way when the machine goes on.
#[test]
fn a_machine_whose_clocks_stood_still_sees_what_was_written_meanwhile() {
    for seed in 0..24 {
        let mut farm = Farm::new(seed);
        let (file, reader, writer) = (farm.make_file(), farm.mount(), farm.mount());
        farm.client(reader).doubt_clock();
        let size = async move |client: Client| {
            OptionFuture::from(client.check_clock()).await;
            Ok(client.read(file, 0, LINE.len()).await?.len())
        };
        let reading = farm.keep_reading(reader, 10 * MILLISECOND, file);
        farm.pass(2 * SECOND);
        drop(reading);
        farm.pass(20 * MILLISECOND);
        farm.world.pause(reader);
        let cut = both_ways((0..SET_SIZE).map(|server| (reader, server)));
        farm.world.network.block(&cut);
        farm.call(writer, async move |client| client.append(file, LINE).await);
        farm.pass([0, 1, 10, 100][seed as usize / 2 % 4] * SECOND);
        farm.world.thaw(reader);
        if seed % 2 == 0 {
            assert_ne!(farm.attempt(reader, size), Ok(0), "seed {seed}: the read went by an old lease");
        }
        farm.world.network.unblock(&cut);
        assert_eq!(farm.attempt(reader, size), Ok(LINE.len()), "seed {seed}");
    }
}

/// That client may be paused still, and so have had no chance to take its word back.
#[test]
fn a_time_that_another_client_has_published_runs_out_while_their_machines_clock_stands_still() {
    let mut farm = Farm::new(0);
    let (file, guest) = (farm.make_file(), farm.mount());
    farm.client(guest).doubt_clock();
    let look = async move |client: Client| {
        OptionFuture::from(client.check_clock()).await;
        client.stat(file).await
    };
    farm.call(guest, look);
    farm.pass(2 * SECOND);
    let publish = |client: &Client| client.on_machine_clock(client.now() + SILENT_CLIENT_MAX);
    let (client, published) = (farm.client(guest).clone(), publish(&farm.client(guest)));
    farm.world.pause(guest);
    farm.pass(10 * SECOND);
    farm.world.thaw(guest);
    farm.call(guest, look);
    assert!(client.on_own_clock(published) < client.now(), "a lock that has lapsed passes for sure");
    farm.pass(OPEN_REF_LEASE + SECOND);
    assert_eq!(client.on_own_clock(publish(&client)), client.now() + SILENT_CLIENT_MAX);
}

impl Farm {
    /// A set whose servers run in virtual machines.
    fn of_guests(seed: u64) -> Self {
        let mut farm = Self::new(seed);
        farm.world.doubt_servers_clocks();
        farm.pass(SECOND);
        farm
    }

    /// Has `writer` make a change while the `home` stands still with its clocks. The home goes on before it hears from its
    /// peers again, and `reader` has noticed nothing.
    fn change_behind<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &mut self,
        [home, reader, writer]: [NodeId; 3],
        change: impl FnOnce(Client) -> F,
    ) {
        let cut = both_ways((0..SET_SIZE).chain([writer]).filter(|it| *it != home).map(|it| (home, it)));
        self.world.pause(home);
        self.world.pause(reader);
        self.world.network.block(&cut);
        self.call(writer, change);
        self.world.thaw(home);
        self.world.resume(reader);
    }
}

#[test]
fn a_home_whose_clocks_stood_still_serves_nothing_stale() {
    for seed in 0..24 {
        let mut farm = Farm::of_guests(seed);
        let (file, reader, writer) = (farm.make_file(), farm.mount(), farm.mount());
        farm.call(reader, async move |client| client.append(file, LINE).await);
        if seed >= 12 {
            // The reader gets a lease, and will only ask for a renewal.
            farm.pass(2 * SECOND);
            farm.read_line(reader, file);
        }
        farm.change_behind([home_of(file), reader, writer], async move |it| it.append(file, LINE).await);
        for _ in 0..2 {
            let size = farm.attempt(reader, async move |client| Ok(client.read(file, 0, 1000).await?.len()));
            assert_eq!(size, Ok(2 * LINE.len()), "seed {seed}: the read went by an old lease");
        }
    }
}

/// No commit shows that its lock has gone.
#[test]
fn nor_does_it_refuse_a_write_by_its_old_cache() {
    for seed in 0..12 {
        let mut farm = Farm::of_guests(seed);
        let (file, remover, setter) = (farm.make_file(), farm.mount(), farm.mount());
        let remove = async move |client: Client| client.remove_xattr(file, "user.note".into()).await;
        assert!(farm.attempt(remover, remove).is_err());
        farm.change_behind([home_of(file), remover, setter], async move |client| {
            client.set_xattr(file, "user.note".into(), "a".into(), None).await
        });
        assert_eq!(farm.attempt(remover, remove), Ok(()), "seed {seed}");
    }
}

#[test]
fn a_home_whose_clocks_stood_still_starts_new_writes_and_none_whose_deadline_has_passed() {
    for seed in 0..24 {
        let mut farm = Farm::of_guests(seed);
        let (file, late, writer) = (farm.make_file(), farm.mount(), farm.mount());
        let home = home_of(file);
        farm.call(late, async move |client| client.append(file, LINE).await);
        let cut = both_ways([(late, home)].into_iter());
        farm.world.network.block(&cut);
        let _append = farm.begin(late, async move |client| client.append(file, LINE).await);
        farm.pass(10 * MILLISECOND);
        farm.world.pause(late);
        farm.world.pause(home);
        farm.pass(FORWARD_OVER_AFTER);
        let size = async move |client: Client| Ok(client.stat(file).await?.size);
        let found = farm.call(writer, size).0;
        farm.world.thaw(home);
        farm.pass([0, 300][seed as usize % 2] * MILLISECOND);
        farm.world.network.unblock(&cut);
        farm.pass(20 * SECOND);
        assert_eq!(farm.call(writer, size).0, found, "seed {seed}: the append has landed late");
        let newcomer = farm.mount();
        let took = farm.call(newcomer, async move |client| client.append(file, LINE).await).1;
        assert!(took < 50 * MILLISECOND, "seed {seed}: a new append has taken {took:?}");
    }
}

/// The home takes the leap for a stop of its own.
#[test]
fn two_clocks_that_leap_at_once_end_no_read_lease_early() {
    for seed in 0..24 {
        let mut farm = Farm::of_guests(seed);
        let (file, reader, writer) = (farm.make_file(), farm.mount(), farm.mount());
        let [home, first, second, others @ ..] = file.group().homes();
        others.iter().for_each(|&it| farm.world.network.set_flaw(it, Some(Flaw::Delay(3 * MILLISECOND))));
        farm.pass(SECOND);
        farm.read_line(reader, file);
        farm.world.network.block(&both_ways([(reader, home)].into_iter()));
        [first, second].into_iter().for_each(|it| farm.world.leap(it, 300 * MILLISECOND));
        farm.call(writer, async move |client| client.append(file, LINE).await);
        assert_eq!(farm.read_line(reader, file), LINE, "seed {seed}: the read went by an old lease");
    }
}

#[test]
fn a_guests_last_write_keeps_its_deadline_after_a_server_has_moved_to_another_machine() {
    for seed in 0..24 {
        let mut farm = Farm::new(seed);
        let (file, guest, reader) = (farm.make_file(), farm.mount(), farm.mount());
        let [home, moved, ..] = file.group().homes();
        farm.client(guest).doubt_clock();
        let _open = farm.client(guest).open(file);
        farm.read_line(guest, file);
        farm.pass(2 * SECOND);
        farm.world.stop(moved, Stop::Crash);
        farm.world.replace_machine(moved);
        farm.world.start(moved);
        let before = farm.client(guest).now();
        farm.pass(20 * SECOND);
        let counted = farm.client(guest).now() - before;

        let cut = both_ways([(guest, home)].into_iter());
        farm.world.network.block(&cut);
        let _append = farm.begin(guest, async move |client| client.append(file, LINE).await);
        farm.pass(10 * MILLISECOND);
        farm.world.pause(guest);
        farm.pass(FORWARD_OVER_AFTER);
        let found = farm.read_line(reader, file);
        farm.world.network.unblock(&cut);
        farm.pass(5 * SECOND);
        assert_eq!(farm.read_line(reader, file), found, "seed {seed}: the append has landed late");
        assert!(counted < 21 * SECOND, "seed {seed}: the guest has taken a new clock for a stop of its own");
    }
}

#[test]
fn no_call_fails_because_its_own_machine_was_paused_for_minutes() {
    on_cases(48, |case| {
        let mut farm = Farm::new(case);
        let (file, mount) = (farm.make_file(), farm.mount());
        farm.call(mount, async move |client| client.stat(InodeId::ROOT).await);
        let answers = Vec::from_iter((0..SET_SIZE).map(|server| (server, mount)));
        farm.world.network.block(&answers);
        let call = farm.begin(mount, async move |client| match case % 4 {
            0 => client.append(file, LINE).await.map(drop),
            1 => client.write(file, 0, vec![1; 300_000].into()).await.map(drop),
            2 => client.read(file, 0, LINE.len()).await.map(drop),
            _ => client.space().await.map(drop),
        });
        farm.pass(SECOND / 100);
        farm.world.pause(mount);
        farm.world.network.unblock(&answers);
        farm.pass(2 * WAIT_MAX);
        farm.world.resume(mount);
        outcome(&mut farm, call)?;
        let size = farm.call(mount, async move |client| client.stat(file).await).0.size;
        assert_eq!(size as usize, [LINE.len(), 300_000, 0, 0][case as usize % 4]);
        Ok(())
    });
}

/// Each server votes again before the next is stopped, as with `sixfold heal` between them.
#[test]
fn a_dead_mount_loses_its_lock_within_ten_seconds_while_the_servers_restart_in_turn() {
    let mut farm = Farm::new(1);
    let (file, mounts) = (farm.make_file(), farm.mounts(2));
    let _open = farm.client(mounts[0]).open(file);
    assert!(farm.try_lock(mounts[0], file));
    farm.pass(5 * SECOND);
    farm.world.stop(mounts[0], Stop::PowerCut);
    for server in 0..4 {
        farm.world.stop(server, Stop::Crash);
        farm.world.start(server);
        farm.pass(SECOND * 5 / 2);
    }
    assert!(farm.try_lock(mounts[1], file), "the dead mount still has its lock");
}

/// Restarts `count` servers in a random order, each as soon as the last votes, and calls `meanwhile` every 0.1 s.
fn restart_in_turn(farm: &mut Farm, count: usize, mut meanwhile: impl FnMut(&mut Farm, usize)) {
    let mut servers = Vec::from_iter(0..SET_SIZE);
    farm.rng.shuffle(&mut servers);
    for tick in 0..24 * count {
        if tick % 24 == 0 {
            farm.world.stop(servers[tick / 24 % SET_SIZE], Stop::Crash);
            farm.world.start(servers[tick / 24 % SET_SIZE]);
        }
        meanwhile(farm, tick);
        farm.pass(SECOND / 10);
    }
}

#[test]
fn a_mount_that_dies_at_any_moment_of_a_rolling_restart_loses_its_lock_within_ten_seconds() {
    on_cases(96, |case| {
        let mut farm = Farm::new(case);
        let (file, mounts) = (farm.make_file(), farm.mounts(2));
        let _open = farm.client(mounts[0]).open(file);
        assert!(farm.try_lock(mounts[0], file));
        let (dies_at, mut is_free) = (case as usize, false);
        restart_in_turn(&mut farm, 9, |farm, tick| {
            if tick == dies_at {
                farm.world.stop(mounts[0], Stop::PowerCut);
            } else if tick == dies_at + 99 {
                is_free = farm.try_lock(mounts[1], file);
            }
        });
        is_free.then_some(()).ok_or("the dead mount still has its lock".into())
    });
}

/// The holder reaches ever fewer servers. It may lose its lock, but not while it counts on that lock.
#[test]
fn a_rolling_restart_takes_no_lock_from_a_mount_that_is_sure_of_it() {
    on_cases(48, |case| {
        let mut farm = Farm::new(case);
        let (file, mounts) = (farm.make_file(), farm.mounts(2));
        let holder = farm.client(mounts[0]);
        let (_open, issued, mut is_taken) = (holder.open(file), holder.now(), false);
        assert!(farm.try_lock(mounts[0], file));
        let cuts = [(); SET_SIZE].map(|()| farm.rng.usize(..100));
        restart_in_turn(&mut farm, 9, |farm, tick| {
            let cut = (0..SET_SIZE).filter(|&server| cuts[server] == tick);
            farm.world.network.block(&both_ways(cut.map(|server| (mounts[0], server))));
            is_taken = is_taken || farm.try_lock(mounts[1], file);
            let is_sure = holder.now() < holder.present_until(file.set(), issued);
            assert!(!(is_taken && is_sure), "case {case}: two mounts count on the lock");
        });
        is_taken.then_some(()).ok_or("the lock has not moved".into())
    });
}

/// Most of these calls wait at the home's gate.
#[test]
fn no_call_fails_when_its_machine_is_paused_across_a_quick_restart() {
    on_cases(8, |case| {
        let mut farm = Farm::new(case);
        let (file, mount) = (farm.make_file(), farm.mount());
        farm.call(mount, async move |client| client.stat(file).await);
        (0..SET_SIZE).for_each(|server| farm.world.stop(server, Stop::Crash));
        farm.pass(SECOND / 10);
        let append = async move |client: Client| client.append(file, LINE).await;
        let calls = Vec::from_iter((0..20).map(|_| farm.begin(mount, append)));
        farm.pass(SECOND / 4);
        farm.world.pause(mount);
        (0..SET_SIZE).for_each(|server| farm.world.start(server));
        farm.pass(5 * SECOND + SECOND / 3);
        farm.world.resume(mount);
        calls.into_iter().try_for_each(|call| outcome(&mut farm, call))
    });
}

/// The walk up from the new parent, by a mount that is so many `millis` away, outlasts the patience of one that waits for the move.
fn move_from_afar<const DEPTH: usize>(millis: u32) {
    let mut farm = Farm::new(1);
    let (source, ancestors) = farm.make(async |client| {
        let source = create(&client, InodeId::ROOT, "source", Kind::Directory).await?;
        create(&client, source, "job", Kind::Directory).await?;
        let mut ancestors = [InodeId::ROOT; DEPTH];
        for depth in 1..ancestors.len() {
            ancestors[depth] = create(&client, ancestors[depth - 1], "deeper", Kind::Directory).await?;
        }
        Ok((source, ancestors))
    });
    let [far, near] = farm.mounts(2)[..] else { unreachable!() };
    make_far(&mut farm, far, millis);
    let _changers = ancestors.map(|dir| {
        farm.repeat(near, SECOND / 4, move |client| async move {
            create(&client, dir, "scratch", Kind::File).await?;
            client.unlink(dir, "scratch".into()).await
        })
    });
    let _watcher =
        farm.repeat(near, SECOND / 4, move |client| async move { client.entry(source, &"job".into()).await });
    let moved = farm.begin(far, async move |client| {
        client.rename(source, "job".into(), ancestors[DEPTH - 1], "job".into(), Rename::Replace).await
    });
    farm.pass(60 * SECOND);
    assert!(matches!(moved.0.try_recv(), Ok(Ok(_))), "the directory has not moved");
}

#[test]
fn a_far_mount_moves_a_directory_into_a_busy_tree() {
    move_from_afar::<5>(300);
}

#[test]
fn a_far_mount_moves_a_directory_however_deep_the_tree_and_however_slow_its_votes() {
    move_from_afar::<20>(150);
    move_from_afar::<5>(600);
}

#[test]
fn a_mount_that_is_most_of_a_second_away_moves_a_directory_into_a_busy_tree() {
    move_from_afar::<5>(900);
}

/// The inode has forgotten whether the write has run. So it takes the word of all five stores that are left.
#[test]
fn a_write_whose_home_is_lost_outlasts_a_pruning_and_a_broken_connection() {
    on_cases(SET_SIZE as u64, |case| {
        let mut farm = Farm::new(case);
        let (file, mount, other) = (farm.make_file(), farm.mount(), farm.admin());
        let append = move |client: Client| async move { client.append(file, LINE).await };
        farm.call(mount, append);
        let home = home_of(file);
        farm.world.stop(home, Stop::PowerCut);
        let appended = farm.start(mount, append);
        farm.pass(MILLISECOND);
        farm.world.pause(mount);
        farm.call(other, async move |client| append(client.clone()).await.and(client.prune_all(file).await));
        farm.world.network.break_calls(mount, &[case as NodeId], false);
        farm.world.resume(mount);
        farm.wait(appended, 10 * SECOND).ok_or("the write hangs")?.map(drop).map_err(|it| it.to_string())
    });
}
