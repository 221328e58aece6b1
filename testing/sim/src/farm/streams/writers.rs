//! A mount that writes more than its link can carry.

use sixfold_protocol::IO_BYTES_MAX;

use super::*;

impl Farm {
    /// Has a mount write `bytes` to each of so many new files at once, over a link of `rate`. None of the writes may fail.
    /// `meanwhile` is called ten times a second.
    fn write_at_once(
        &mut self,
        mount: NodeId,
        (writers, bytes): (usize, usize),
        rate: u32,
        mut meanwhile: impl FnMut(&mut Self),
    ) {
        let (files, data) = (self.make_large_files(writers, 0), Bytes::from(vec![1; bytes]));
        self.world.network.limit_uplink(mount, rate);
        let write = |file| {
            let data = data.clone();
            self.begin(mount, async move |client| client.write(file, 0, data).await)
        };
        let mut writes = Vec::from_iter(files.into_iter().map(write));
        let limit = self.world.now() + 10 * SECOND + SECOND * (5 * writers * bytes) as u32 / rate;
        while !writes.is_empty() {
            assert!(self.world.now() < limit, "{} writes hang", writes.len());
            self.pass(100 * MILLISECOND);
            writes.retain(|write| write.times().next().is_none());
            meanwhile(self);
        }
    }
}

/// At 1 Mbit/s, one write alone keeps the pings waiting for 20 s. The last case queues for longer than a call's deadline.
#[test]
fn a_mount_keeps_its_open_file_and_its_file_lock_however_slow_its_link() {
    for (rate, writers) in [(GIGABIT / 10, 64), (GIGABIT / 100, 16), (GIGABIT / 1000, 8)] {
        let mut farm = Farm::new(1);
        let (file, mounts) = (farm.make_file(), farm.mounts(2));
        let _open = farm.client(mounts[0]).open(file);
        assert!(farm.try_lock(mounts[0], file));
        farm.call(mounts[0], async move |client| client.append(file, LINE).await);
        farm.call(mounts[0], async |client| client.unlink(InodeId::ROOT, "file".into()).await);
        farm.write_at_once(mounts[0], (writers, IO_BYTES_MAX), rate, |_| {});
        farm.pass(5 * SECOND);
        assert!(!farm.try_lock(mounts[1], file), "the lock was lost at {rate} bytes a second");
        assert_eq!(farm.call(mounts[0], async move |client| client.read(file, 0, LINE.len()).await).0, LINE);
        assert_eq!(farm.world.network.count_calls(mounts[0]), SET_SIZE, "a session has ended");
    }
}

/// The transport drops a connection that has 64 MiB queued. Writes of 200 kB are forwarded, all to the same home.
#[test]
fn hundreds_of_writers_queue_little_on_their_connections_and_hold_no_small_write_up() {
    for writes in [(200, IO_BYTES_MAX), (600, IO_BYTES_MAX), (400, 200_000)] {
        let mut farm = Farm::new(1);
        let (small, mount) = (farm.make_file(), farm.mounts(1)[0]);
        let (writer, mut longest) = (farm.keep_appending(mount, 20 * MILLISECOND, small), 0);
        let watch = |farm: &mut Farm| longest = longest.max(farm.world.network.longest_queue(mount));
        farm.write_at_once(mount, writes, GIGABIT, watch);
        let slowest = slowest([&writer]);
        assert!(
            longest < 16 * MIB && slowest < SECOND,
            "{longest} bytes queued, and a write took {slowest:?}"
        );
    }
}

/// The credit allows for four of the slowest recent syncs. What the disks do not need of that must not queue on the link.
#[test]
fn slow_syncs_do_not_lengthen_the_queue_on_a_full_link() {
    let mut farm = Farm::new(1);
    let (small, mount) = (farm.make_file(), farm.mounts(1)[0]);
    let (writer, mut tenths) = (farm.keep_appending(mount, 20 * MILLISECOND, small), 0);
    farm.write_at_once(mount, (100, IO_BYTES_MAX), GIGABIT / 4, |farm| {
        tenths += 1;
        let slowness = if tenths % 10 == 0 { 200 * MILLISECOND } else { Duration::ZERO };
        (0..SET_SIZE).for_each(|server| farm.world.drive(server).slow_down_syncs(slowness));
    });
    let took = slowest([&writer]);
    assert!(took < SECOND, "an append waited behind the streams for {took:?}");
}

#[test]
fn writes_that_wait_for_credit_fail_together_in_an_outage() {
    let mut farm = Farm::new(1);
    let (files, mount) = (farm.make_large_files(40, 0), farm.mounts(1)[0]);
    (0..2).for_each(|server| farm.world.stop(server, Stop::Crash));
    let write =
        |file| farm.begin(mount, async move |client| client.write(file, 0, vec![1; MIB / 2].into()).await);
    let writes = Vec::from_iter(files.into_iter().map(write));
    farm.pass(9 * SECOND);
    assert!(writes.iter().all(|write| matches!(write.0.try_recv(), Ok(Err(_)))));
}

#[test]
fn a_write_that_waits_for_a_dead_holder_keeps_no_other_from_credit() {
    let mut farm = Farm::new(1);
    let (files, mounts) = (farm.make_large_files(2, 0), farm.mounts(2));
    let write = |file| async move |client: Client| client.write(file, 0, vec![1; MIB / 2].into()).await;
    farm.call(mounts[0], write(files[0]));
    farm.world.stop(mounts[0], Stop::PowerCut);
    let _stuck = farm.begin(mounts[1], write(files[0]));
    farm.pass(MILLISECOND);
    let took = farm.call(mounts[1], write(files[1])).1;
    assert!(took < SECOND, "{took:?}");
}

/// As TCP does on a link that drops packets.
#[test]
fn a_slow_link_that_starves_some_connections_for_seconds_fails_no_write_and_ends_no_session() {
    let mut farm = Farm::new(1);
    let (mount, mut tenths) = (farm.mounts(1)[0], 0);
    let starved = [0, 3, 4].map(|server| (server, mount));
    farm.write_at_once(mount, (1, IO_BYTES_MAX), GIGABIT / 1000, |farm| {
        tenths += 1;
        match tenths {
            10 => farm.world.network.block(&starved),
            90 => farm.world.network.unblock(&starved),
            _ => {}
        }
    });
    assert_eq!(farm.world.network.count_calls(mount), SET_SIZE, "a session has ended");
}

/// The news that the first write is committed waits behind the second, and so do the pings.
#[test]
fn garbage_collection_takes_no_lock_from_a_writer_on_a_slow_link() {
    let mut farm = Farm::new(1);
    let (file, mount) = (farm.make_file(), farm.mounts(1)[0]);
    farm.world.network.limit_uplink(mount, GIGABIT / 1000);
    let write = async move |client: Client| client.write(file, 0, vec![1; MIB].into()).await;
    for write in [farm.begin(mount, write), farm.begin(mount, write)] {
        farm.pass(30 * SECOND);
        assert_eq!(write.times().count(), 1, "a write hangs");
    }
    assert_eq!(farm.of_mounts(&[mount]).entries_failed, 0);
}

/// Writes a mebibyte over a link of `rate`, to a file that another mount reads once a second.
fn write_beside_a_reader(rate: u32) {
    write_beside_a_reader_that_waits(rate, 7 * SECOND);
}

fn write_beside_a_reader_that_waits(rate: u32, at_most: Duration) {
    let mut farm = Farm::new(1);
    let (file, mounts) = (farm.make_file(), farm.mounts(2));
    farm.world.network.limit_uplink(mounts[0], rate);
    let reader = farm.keep_reading(mounts[1], SECOND, file);
    let write = async move |client: Client| client.write(file, 0, vec![1; MIB].into()).await.map(drop);
    assert_eq!(farm.attempt(mounts[0], write), Ok(()), "a reader has starved a writer on a slow link");
    farm.pass(2 * SECOND);
    let took = slowest([&reader]);
    assert!(took < at_most, "a read took {took:?}");
}

#[test]
#[ignore = "known issue: slow-link-holder"]
fn a_writer_on_a_slow_link_holds_no_reader_up() {
    write_beside_a_reader_that_waits(GIGABIT / 200, SECOND);
}

#[test]
fn a_write_that_takes_longer_to_send_than_a_lease_lasts_succeeds_beside_a_reader() {
    [GIGABIT / 100, GIGABIT / 200].into_iter().for_each(write_beside_a_reader);
}

#[test]
fn a_write_that_takes_twenty_seconds_to_send_succeeds_beside_a_reader() {
    write_beside_a_reader(GIGABIT / 1000);
}

/// Each copy of a forwarded write is later than its deadline here, and a large write loses its lock in every mode.
#[test]
fn appends_of_any_size_land_once_over_a_slow_link_beside_another_writer() {
    let cases = [
        (Locking::Home, 200_000),
        (Locking::Home, IO_BYTES_MAX),
        (Locking::Eager, IO_BYTES_MAX),
        (Locking::PerOp, IO_BYTES_MAX),
    ];
    for (locking, bytes) in cases {
        let mut farm = Farm::new(1);
        let (file, near) = (farm.make_file(), farm.mounts(1)[0]);
        let far = farm.world.add_node(None, locking);
        farm.world.network.limit_uplink(far, GIGABIT / 1000);
        let other = farm.keep_appending(near, SECOND, file);
        for _ in 0..2 {
            farm.call(far, async move |client| client.append(file, vec![1; bytes].into()).await);
        }
        let took = slowest([&other]);
        assert!(took < 8 * SECOND, "the other writer has waited {took:?}");
        let size = farm.call(near, async move |client| client.stat(file).await).0.size as usize;
        assert_eq!(size / bytes, 2, "{locking}, {bytes} bytes");
    }
}
