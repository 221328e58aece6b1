//! Five servers are up, and one of them has long repairs to make before it can take part in writes.

use futures::future::try_join_all;

use super::*;

/// A repair copies each of these distant bytes in a step of its own, and syncs between two steps.
const STEP_BYTES: u64 = 1 << 20;

/// Writes files of so many `steps` while a server is down. That server returns with a slow disk, and another dies.
fn files_that_need_repair(farm: &mut Farm, steps: &[u64], sync: Duration) -> Vec<InodeId> {
    let (behind, dead) = (farm.rng.usize(..3), farm.rng.usize(3..SET_SIZE));
    farm.world.stop(behind, Stop::Crash);
    let steps = steps.to_vec();
    let files = farm.make(async move |client| {
        let write = async |(name, steps): (usize, u64)| {
            let file = create(&client, InodeId::ROOT, name.to_string(), Kind::File).await?;
            try_join_all((0..steps).map(|step| client.write(file, step * STEP_BYTES, LINE))).await?;
            Ok(file)
        };
        try_join_all(steps.into_iter().enumerate().map(write)).await
    });
    farm.world.drive(behind).slow_down_syncs(sync);
    farm.world.start(behind);
    farm.pass(LEASE_MAX + 4 * sync);
    farm.world.stop(dead, Stop::Crash);
    files
}

#[test]
fn a_write_waits_for_its_fifth_server_as_long_as_the_repair_moves() {
    on_cases(6, |case| {
        let mut farm = Farm { patience: 600 * SECOND, ..Farm::new(case) };
        let file = files_that_need_repair(&mut farm, &[600], 250 * MILLISECOND)[0];
        let locking = [Locking::Home, Locking::Eager, Locking::PerOp][case as usize % 3];
        let (writer, reader) = (farm.world.add_node(None, locking), farm.mount());
        let (reads, began) = (farm.keep_reading(reader, SECOND, file), farm.world.now());
        let at = farm.attempt(writer, async move |client| client.append(file, LINE).await)?;
        assert_eq!(at, 599 * STEP_BYTES + LINE.len() as u64);
        let took = farm.world.now() - began;
        assert!(took > sixfold_protocol::timing::WAIT_MAX, "the repair took only {took:?}");
        assert!(reads.times().count() > 0);
        Ok(())
    });
}

#[test]
fn a_small_file_is_repaired_ahead_of_many_large_ones() {
    on_cases(2, |case| {
        let mut farm = Farm::new(case);
        let mut files =
            files_that_need_repair(&mut farm, &[&[150; 30][..], &[1]].concat(), 100 * MILLISECOND);
        let (log, mount) = (files.pop().unwrap(), farm.mount());
        let append = |file| async move |client: Client| client.append(file, LINE).await;
        let writes = Vec::from_iter(files.into_iter().map(|file| farm.start(mount, append(file))));
        farm.pass(3 * SECOND);
        let took = farm.call(mount, append(log)).1;
        if took > 2 * SECOND {
            return Err(format!("the append to the small file took {took:.1?}"));
        }
        let mut outcomes =
            writes.into_iter().map(|write| farm.wait(write, 200 * SECOND).expect("a write hangs"));
        outcomes.try_for_each(|outcome| outcome.map(drop).map_err(|error| error.to_string()))
    });
}
