//! Calls beside disks that hang, are full or are overloaded, on files and directories that others keep changing.

use super::*;

/// The longest that a call may take beside a hung disk, with streams running.
const PATIENCE: Duration = Duration::from_secs(10);

/// How a call has ended after up to two minutes, and how long it took.
fn outcome(farm: &mut Farm, call: Program) -> (Option<Result<()>>, Duration) {
    let began = farm.world.now();
    loop {
        farm.pass(100 * MILLISECOND);
        let (ended, took) = (call.0.try_recv().ok(), farm.world.now() - began);
        if ended.is_some() || took > 120 * SECOND {
            return (ended.map(|ended| ended.map(drop)), took);
        }
    }
}

#[test]
fn a_file_that_is_being_appended_to_can_be_read_while_one_disk_hangs() {
    let mut failures = Vec::new();
    for server in 0..SET_SIZE {
        let mut farm = Farm::new(1);
        let file = farm.make(async |client| {
            let file = create(&client, InodeId::ROOT, "log", Kind::File).await?;
            for _ in 0..4 {
                client.append(file, vec![1; MIB].into()).await?;
            }
            Ok(file)
        });
        let mounts = farm.mounts(3);
        let writers = [0, 1].map(|writer| farm.keep_appending(mounts[writer], 40 * MILLISECOND, file));
        farm.pass(5 * SECOND);

        farm.world.drive(server).slow_down(1000 * SECOND);
        let read = farm.begin(mounts[2], async move |client| client.read(file, MIB as u64, 100).await);
        let (result, took) = outcome(&mut farm, read);
        println!("server {server}: {result:?} after {took:?}; slowest append {:?}", slowest(&writers));
        failures.extend((result != Some(Ok(())) || took > PATIENCE).then_some(server));
    }
    assert!(
        failures.is_empty(),
        "the read failed or hung when the disk of one of these servers hung: {failures:?}"
    );
}

#[test]
fn a_busy_directory_can_be_searched_while_one_disk_hangs() {
    let mut failures = Vec::new();
    for server in 0..SET_SIZE {
        let mut farm = Farm::new(1);
        let dir = farm.make(async |client| {
            let dir = create(&client, InodeId::ROOT, "frames", Kind::Directory).await?;
            for frame in 0..600 {
                create(&client, dir, frame.to_string(), Kind::File).await?;
            }
            Ok(dir)
        });
        let mounts = farm.mounts(3);
        let touch = move |client: Client| async move { client.set_attrs(dir, Default::default()).await };
        let writers = [0, 1].map(|writer| farm.repeat(mounts[writer], 40 * MILLISECOND, touch));
        farm.pass(5 * SECOND);

        farm.world.drive(server).slow_down(1000 * SECOND);
        let lookup = farm.begin(mounts[2], async move |client| client.entry(dir, &"77".into()).await);
        let (result, took) = outcome(&mut farm, lookup);
        println!("server {server}: {result:?} after {took:?}; slowest change {:?}", slowest(&writers));
        failures.extend((result != Some(Ok(())) || took > PATIENCE).then_some(server));
    }
    assert!(
        failures.is_empty(),
        "the lookup failed or hung when the disk of one of these servers hung: {failures:?}"
    );
}

/// An entry can commit only on its members, and a server with a bad disk is as quick as any to grant a new inode's lock.
fn no_create_is_held_up(spoil: impl FnOnce(&mut Farm)) {
    let mut farm = Farm::new(1);
    let mount = farm.mounts(1)[0];
    spoil(&mut farm);
    farm.pass(SECOND);
    for name in 0..20 {
        let make = async move |client| create(&client, InodeId::ROOT, name.to_string(), Kind::File).await;
        let took = farm.call(mount, make).1;
        assert!(took < SECOND, "create {name} took {took:?}");
    }
}

#[test]
fn one_full_disk_holds_no_create_up() {
    no_create_is_held_up(|farm| farm.world.drive(2).leave_only(0));
}

#[test]
fn one_slow_or_hung_disk_holds_no_create_up() {
    for (server, sync) in (0..SET_SIZE).zip([2 * SECOND, 1000 * SECOND].into_iter().cycle()) {
        no_create_is_held_up(|farm| farm.world.drive(server).slow_down_syncs(sync));
    }
}

/// Every disk is overloaded, but takes well under the 5 s from which it counts as hung.
#[test]
fn overloaded_disks_fail_no_read_of_a_file_that_others_write() {
    let mut farm = Farm::new(1);
    let file = farm.make(async |client| {
        let file = create(&client, InodeId::ROOT, "file", Kind::File).await?;
        for _ in 0..30 {
            client.append(file, vec![1; MIB].into()).await?;
        }
        Ok(file)
    });
    let mounts = farm.mounts(4);
    let somewhere = |client: &Client| client.now().0 / 7 % (28 * MIB as u64);
    let write = move |client: Client| async move {
        client.write(file, somewhere(&client), vec![2; 300_000].into()).await
    };
    let read = move |client: Client| async move { client.read(file, somewhere(&client), 300_000).await };
    let writers = [0, 1, 2].map(|writer| farm.repeat(mounts[writer], 50 * MILLISECOND, write));
    let reader = farm.repeat(mounts[3], 50 * MILLISECOND, read);
    farm.pass(2 * SECOND);
    (0..SET_SIZE).for_each(|server| farm.world.drive(server).slow_down(2500 * MILLISECOND));
    farm.pass(150 * SECOND);
    println!("the slowest write took {:?}", slowest(&writers));
    println!("the slowest read took {:?}", slowest([&reader]));
}
