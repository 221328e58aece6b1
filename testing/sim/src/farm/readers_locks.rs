//! A read-only client's file locks keep a writer out for a while, and their holder never reads on unaware of their loss.

use std::ops::Range;
use std::time::Duration;

use futures::future::pending;
use sixfold_fs::inode::{FILE_LOCKS_MAX, FileLock, FileLockOwner, Kind};
use sixfold_fs::ops::{self, FreeFileLock, Queueing, TakeFileLock};
use sixfold_fs::{Client, Error, Locking, Result, Unlocked};
use sixfold_protocol::message::{InodeRequest, Request};
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::{InodeId, SET_SIZE, SetId};

use super::{Farm, MILLISECOND, PROMPT, SECOND, create, home_of, on_cases, slowest};
use crate::world::{NodeId, Stop};

const WHOLE: Range<u64> = 0..u64::MAX;

fn flock(client: &Client, token: u64, exclusive: bool) -> FileLock {
    let owner = FileLockOwner { client: client.id(), token, flock: true };
    FileLock { owner, bytes: WHOLE, exclusive, pid: 0, serial: 0 }
}

fn fcntl(client: &Client, bytes: Range<u64>, exclusive: bool) -> FileLock {
    let owner = FileLockOwner { client: client.id(), token: 1, flock: false };
    FileLock { owner, bytes, exclusive, pid: 0, serial: 0 }
}

async fn unlock(client: &Client, file: InodeId, token: u64) -> Result<Unlocked> {
    client.free_file_lock(file, flock(client, token, false).owner, WHOLE).await
}

pub(super) fn reader_with_lock(farm: &mut Farm, file: InodeId) -> NodeId {
    let reader = farm.world.add_read_only_node();
    let take = async move |client: Client| client.try_file_lock(file, flock(&client, 1, false)).await;
    assert_eq!(farm.call(reader, take).0, None);
    reader
}

/// Takes the exclusive lock by waiting, or else by trying with this pause.
async fn take(client: Client, file: InodeId, pause: Option<Duration>) -> Result<()> {
    let Some(pause) = pause else {
        return client.wait_for_file_lock(file, flock(&client, 1, true), pending::<()>()).await.map(drop);
    };
    while client.try_file_lock(file, flock(&client, 1, true)).await?.is_some() {
        client.sleep(pause).await;
    }
    Ok(())
}

#[test]
fn a_readers_lock_lasts_while_nobody_wants_it_and_is_handed_on_at_its_unlock() {
    let mut farm = Farm::new(0);
    let (file, writer) = (farm.make_file(), farm.mount());
    let reader = reader_with_lock(&mut farm, file);
    farm.pass(30 * SECOND);
    assert!(!farm.try_lock(writer, file));
    let wait = farm.begin(writer, move |client| take(client, file, None));
    farm.pass(9 * SECOND);
    assert_eq!(farm.call(reader, async move |client| unlock(&client, file, 1).await).0, Unlocked::Cleanly);
    farm.pass(PROMPT);
    assert!(slowest([&wait]) > 8 * SECOND);
}

#[test]
fn a_writer_that_seldom_tries_ousts_only_a_lock_that_it_has_met_before() {
    let mut farm = Farm::new(0);
    let (file, writer) = (farm.make_file(), farm.mount());
    let first = reader_with_lock(&mut farm, file);
    assert!(!farm.try_lock(writer, file));
    farm.call(first, async move |client| unlock(&client, file, 1).await);
    farm.pass(20 * SECOND);
    reader_with_lock(&mut farm, file);
    assert!(!farm.try_lock(writer, file));
    farm.pass(20 * SECOND);
    assert!(farm.try_lock(writer, file));
}

#[test]
fn readers_that_overlap_keep_a_writer_out_for_ten_seconds_and_no_longer() {
    on_cases(4, |seed| {
        let mut farm = Farm::new(seed);
        let file = farm.make_file();
        let writer = farm.world.add_node(None, [Locking::Home, Locking::Eager][seed as usize % 2]);
        let reader = reader_with_lock(&mut farm, file);
        farm.start(reader, async move |client| {
            for token in 1..1000 {
                _ = client.try_file_lock(file, flock(&client, token + 1, false)).await;
                _ = unlock(&client, file, token).await;
                client.sleep(300 * MILLISECOND).await;
            }
        });
        let pause = (seed / 2 == 1).then_some(100 * MILLISECOND);
        let took = farm.call(writer, move |client| take(client, file, pause)).1;
        println!("with a pause of {pause:?}: {took:.2?}");
        if (9 * SECOND..13 * SECOND).contains(&took) { Ok(()) } else { Err(format!("it took {took:?}")) }
    });
}

#[test]
fn no_writer_ousts_a_reader_while_an_ordinary_lock_is_in_its_way_too() {
    let mut farm = Farm::new(0);
    let (file, [other, waiter, poller]) = (farm.make_file(), farm.mounts(3).try_into().unwrap());
    let reader = reader_with_lock(&mut farm, file);
    farm.call(other, async move |client| client.try_file_lock(file, flock(&client, 1, false)).await);
    let takes = [(waiter, None), (poller, Some(SECOND))]
        .map(|(node, pause)| farm.start(node, move |client| take(client, file, pause)));
    farm.pass(30 * SECOND);
    assert!(takes.iter().all(|take| take.try_recv().is_err()));
    assert_eq!(farm.call(reader, async move |client| unlock(&client, file, 1).await).0, Unlocked::Cleanly);
}

#[test]
fn an_ousted_reader_is_never_shown_the_writers_changes_whatever_fails() {
    on_cases(16, |seed| {
        let mut farm = Farm::new(seed);
        let guarded = farm.make(async |client| create(&client, InodeId::ROOT, "guarded", Kind::File).await);
        let (file, writer) = (farm.make_file(), farm.mount());
        let reader = reader_with_lock(&mut farm, file);
        let reads = farm.start(reader, async move |client| {
            loop {
                match (client.read(guarded, 0, 10).await, client.confirm_read().await) {
                    (_, Err(Error::FileLockLost(_))) => return Ok(()),
                    (Ok(seen), Ok(())) if !seen.is_empty() => return Err(format!("it read {seen:?}")),
                    _ => client.sleep(20 * MILLISECOND).await,
                }
            }
        });
        let write = farm.start(writer, async move |client| {
            take(client.clone(), file, None).await?;
            client.write(guarded, 0, "new".into()).await
        });
        farm.pass(8 * SECOND);
        farm.pass_some_of(2 * SECOND);
        let paused = [None, None, Some(reader), Some(home_of(file))][seed as usize % 4];
        if seed % 4 == 1 {
            farm.world.stop(home_of(file), Stop::Crash);
        }
        paused.into_iter().for_each(|node| farm.world.pause(node));
        farm.pass(5 * SECOND);
        paused.into_iter().for_each(|node| farm.world.resume(node));
        assert_eq!(farm.wait(write, 30 * SECOND), Some(Ok(())));
        farm.wait(reads, 30 * SECOND).ok_or("the reader has not heard of its loss")??;
        assert_eq!(farm.client(reader).lost_file_locks().len(), 1);
        assert_eq!(farm.call(reader, async move |it| unlock(&it, file, 1).await).0, Unlocked::AfterLoss);
        farm.attempt(reader, async |client| client.confirm_read().await)
    });
}

#[test]
fn a_reader_locks_and_unlocks_while_each_server_in_turn_is_paused() {
    let mut farm = Farm::new(0);
    let (file, reader) = (farm.make_file(), farm.world.add_read_only_node());
    let program = farm.repeat(reader, 30 * MILLISECOND, move |client| async move {
        client.try_file_lock(file, flock(&client, 1, false)).await?;
        unlock(&client, file, 1).await
    });
    for server in 0..SET_SIZE {
        farm.pass(3 * SECOND);
        farm.world.pause(server);
        farm.pass(3 * SECOND);
        farm.world.resume(server);
    }
    assert!(slowest([&program]) < 4 * SECOND);
}

#[test]
fn a_reader_that_has_held_a_lock_goes_on_after_every_server_has_restarted_or_been_rebuilt() {
    on_cases(3, |case| {
        let (at_once, is_rebuilt) = [(1, false), (SET_SIZE, false), (1, true)][case as usize];
        let mut farm = Farm::new(case);
        let file = farm.make_file();
        let reader = reader_with_lock(&mut farm, file);
        farm.call(reader, async move |client| unlock(&client, file, 1).await);
        for servers in Vec::from_iter(0..SET_SIZE).chunks(at_once) {
            servers.iter().for_each(|&server| farm.world.stop(server, Stop::Crash));
            for &server in servers {
                if is_rebuilt {
                    farm.world.drive(server).disk.restore(&Default::default());
                }
                farm.world.start(server);
            }
            farm.pass(10 * SECOND);
        }
        farm.attempt(reader, async move |client| {
            assert_eq!(client.try_file_lock(file, flock(&client, 2, false)).await?, None);
            client.read(file, 0, 1).await.map(drop)
        })
    });
}

#[test]
fn a_readers_lock_is_refused_if_it_brings_a_debt() {
    for has_debt in [false, true] {
        let mut farm = Farm::on(Default::default(), 0, 2);
        let (file, writer, liar) = (farm.make_file(), farm.mount(), farm.world.add_read_only_node());
        farm.world.forger = Some(liar);
        farm.world.tamper(liar, move |request| {
            if let Request::Inode(_, InodeRequest::Forward(forward)) = request
                && let Ok(mut op) = ops::Request::decode(&forward.op)
            {
                op.debts.extend(has_debt.then_some((SetId(1 - file.set().0), forward.id)));
                forward.op = op.encode();
            }
        });
        farm.start(liar, async move |client| client.try_file_lock(file, flock(&client, 1, false)).await);
        farm.pass(SECOND);
        assert_eq!(farm.try_lock(writer, file), has_debt);
    }
}

#[test]
fn a_reader_can_take_no_lock_that_a_writer_could_not_oust() {
    let mut farm = Farm::new(0);
    let file = farm.make_file();
    let reader = reader_with_lock(&mut farm, file);
    farm.answer(reader, async move |client| {
        let serial = AdvisoryLockId::READERS_SERIALS_FROM + 1;
        let own = FileLock { serial, ..flock(&client, 1, false) };
        for (lock, queueing) in [
            (FileLock { exclusive: true, ..own.clone() }, Queueing::Ignore),
            (FileLock { serial: 1, ..own.clone() }, Queueing::Ignore),
            (own.clone(), Queueing::Join(1)),
            (FileLock { bytes: u64::MAX - 2..u64::MAX - 1, ..own.clone() }, Queueing::Ignore),
            (FileLock { serial, ..fcntl(&client, WHOLE, false) }, Queueing::Ignore),
        ] {
            let take = TakeFileLock { lock, token: serial, queueing, ousts_readers: false };
            assert_eq!(client.apply(file, take.clone()).await, Err(Error::NotPermitted), "{take:?}");
        }
        for (bytes, serial) in [(0..0, 1), (0..u64::MAX - 2, serial)] {
            let free = FreeFileLock { token: own.id(), bytes, serial };
            assert_eq!(client.apply(file, free).await, Err(Error::NotPermitted));
        }
        assert_eq!(client.take_page_lease(file, None).await.err(), Some(Error::NotPermitted));
    });
}

#[test]
fn readers_leave_half_of_a_files_table_to_the_others() {
    let mut farm = Farm::new(0);
    let (file, writer, reader) = (farm.make_file(), farm.mount(), farm.world.add_read_only_node());
    farm.answer(reader, async move |client| {
        let take = |byte: u64| client.try_file_lock(file, fcntl(&client, 2 * byte..2 * byte + 1, false));
        for byte in 1..=FILE_LOCKS_MAX as u64 / 2 {
            assert_eq!(take(byte).await, Ok(None));
        }
        assert_eq!(take(0).await, Err(Error::TooManyFileLocks));
    });
    assert!(farm.try_lock(writer, file));
}
