//! Nobody reads or changes a file past its exclusive page lease, and nobody waits long for that lease.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use sixfold_fs::inode::Kind;
use sixfold_fs::ops::{Read, ReadPages, WriteBack};
use sixfold_fs::{Client, Error, Locking, PageLease, Result};
use sixfold_protocol::{InodeId, SET_SIZE};

use super::{Farm, MILLISECOND, PROMPT, SECOND, create, home_of, on_cases, slowest};
use crate::world::{Flaw, NodeId, Stop};

fn take(farm: &mut Farm, node: NodeId, file: InodeId) -> PageLease {
    farm.call(node, async move |client| client.write(file, 0, "old".into()).await);
    farm.call(node, async move |client| client.take_page_lease(file, None).await).0
}

async fn save(lease: &PageLease, data: impl Into<Bytes>) -> Result<()> {
    lease.apply(WriteBack { offset: 0, data: data.into() }).await
}

/// Stands for a mount whose kernel has a dirty page, and that is this slow to write it back when asked.
fn store(farm: &mut Farm, node: NodeId, file: InodeId, takes: Duration) {
    let lease = take(farm, node, file);
    farm.start(node, async move |client| {
        lease.recalled().await;
        client.sleep(takes).await;
        save(&lease, "newer").await.unwrap();
        lease.give_back().await;
    });
}

fn read(farm: &mut Farm, node: NodeId, file: InodeId) -> (Bytes, Duration) {
    farm.call(node, async move |client| client.read(file, 0, 100).await)
}

#[test]
fn a_read_has_the_holder_write_back_whoever_leads() {
    on_cases(60, |seed| {
        let mut farm = Farm::new(seed);
        let (file, locking) = (farm.make_file(), [Locking::Home, Locking::Eager][seed as usize % 2]);
        let holder = farm.world.add_node(None, locking);
        let (reader, limit) = match seed / 2 % 3 {
            0 => (farm.mount(), PROMPT),
            1 => (farm.world.add_read_only_node(), PROMPT),
            _ => (farm.world.add_node(None, Locking::Eager), 2 * SECOND),
        };
        read(&mut farm, reader, file);
        store(&mut farm, holder, file, Duration::ZERO);
        farm.pass_some_of(10 * SECOND);
        let (seen, took) = read(&mut farm, reader, file);
        let is_prompt = took < if locking == Locking::Home { limit } else { 2 * SECOND };
        if seen == "new" && is_prompt { Ok(()) } else { Err(format!("{seen:?} after {took:?}")) }
    });
}

#[test]
fn a_holder_that_is_slow_keeps_its_lease_across_the_death_of_the_home() {
    on_cases(10, |seed| {
        let mut farm = Farm::new(seed);
        let (file, [holder, writer]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
        store(&mut farm, holder, file, 9 * SECOND);
        let write = farm.begin(writer, async move |client| client.write(file, 0, "f".into()).await);
        farm.pass_some_of(3 * SECOND);
        farm.world.stop(home_of(file), Stop::Crash);
        farm.pass(12 * SECOND);
        assert!(slowest([&write]) >= 9 * SECOND);
        assert_eq!(read(&mut farm, writer, file).0, "few");
        Ok(())
    });
}

#[test]
fn a_read_outwaits_a_holder_that_goes_on_saving() {
    let mut farm = Farm::new(0);
    let (file, [holder, reader]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
    let lease = take(&mut farm, holder, file);
    farm.start(holder, async move |client| {
        for count in 100..120 {
            client.sleep(10 * SECOND).await;
            save(&lease, count.to_string()).await.unwrap();
        }
        lease.give_back().await;
    });
    let read = farm.start(reader, async move |client| client.read(file, 0, 100).await);
    assert_eq!(farm.wait(read, 210 * SECOND).unwrap(), Ok("119".into()));
}

#[test]
fn a_silent_holder_loses_its_lease_only_to_a_client_that_needs_the_file() {
    on_cases(30, |seed| {
        let mut farm = Farm::new(seed);
        let (file, [holder, other]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
        let asker = [Some(other), Some(farm.world.add_read_only_node()), None][seed as usize % 3];
        let lease = take(&mut farm, holder, file);
        farm.pass_some_of(3 * SECOND);
        farm.world.pause(holder);
        match asker.map(|asker| read(&mut farm, asker, file)) {
            Some((seen, took)) => assert!(seen == "old" && took < 10 * SECOND, "{seen:?} after {took:?}"),
            None => farm.pass(20 * SECOND),
        }
        farm.world.resume(holder);
        let saved = farm.answer(holder, async move |_| (lease.is_sure(), save(&lease, "new").await));
        assert_eq!(
            saved,
            (false, if asker == Some(other) { Err(Error::FileLockLost(file)) } else { Ok(()) })
        );
        assert_eq!(read(&mut farm, other, file).0, if saved.1.is_ok() { "new" } else { "old" });
        Ok(())
    });
}

/// The holder's large writes jam each connection that they use, and its small call under the lease waits behind them.
#[test]
#[ignore = "known issue: jammed-holder-keeps-its-lease"]
fn a_lease_whose_call_cannot_get_through_is_free_within_10_s() {
    on_cases(24, |seed| {
        let mut farm = Farm::new(seed);
        let (file, [holder, writer]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
        let other = farm.make(async |client| create(&client, InodeId::ROOT, "other", Kind::File).await);
        let lease = take(&mut farm, holder, file);
        farm.pass_some_of(SECOND);
        farm.world.network.set_flaw(holder, Some(Flaw::NoLargePackets));
        for file in [file, other] {
            farm.start(holder, async move |client| {
                for _ in 0..100 {
                    _ = client.write(file, 0, vec![1; 50_000].into()).await;
                    client.sleep(10 * MILLISECOND).await;
                }
            });
        }
        farm.pass(10 * MILLISECOND);
        farm.start(holder, async move |client| {
            _ = client.write(file, 0, "new".into()).await;
            lease.give_back().await
        });
        let write = farm.start(writer, async move |client| {
            let began = client.now();
            client.write(file, 0, "f".into()).await.map(|_| client.now() - began)
        });
        match farm.wait(write, 60 * SECOND) {
            Some(Ok(took)) if took < 10 * SECOND => Ok(()),
            outcome => Err(format!("the writer is kept out: {outcome:?}")),
        }
    });
}

#[test]
fn a_seal_is_broken_unless_its_lease_is_given_back() {
    on_cases(12, |seed| {
        let mut farm = Farm::new(seed);
        let (file, [holder, other]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
        farm.call(holder, async move |client| client.write(file, 0, "old".into()).await);
        let lease = farm.call(holder, async move |client| client.take_page_lease(file, Some(1)).await).0;
        match seed % 3 {
            0 => farm.answer(holder, async move |_| lease.give_back().await),
            1 => farm.answer(holder, async move |_| lease.abandon().await),
            _ => farm.world.pause(holder),
        }
        if seed % 2 == 0 {
            farm.world.stop(home_of(file), Stop::Crash);
        }
        for reader in [farm.world.add_read_only_node(), other] {
            let read = ReadPages { read: Read(0..100), asks_for_lull: false };
            let (seen, _) = farm.call(reader, async move |client| client.apply(file, read).await);
            assert_eq!(seen, if seed % 3 == 0 { "old" } else { "o\0d" });
        }
        Ok(())
    });
}

/// Gives what a read finds after two servers have stopped, beside a holder that does `work` with its lease.
fn read_with_two_down<F: Future<Output = ()> + Send + 'static>(
    is_holder_dead: bool,
    work: impl FnOnce(PageLease) -> F,
) -> Result<Bytes> {
    let mut farm = Farm::new(0);
    let (file, [holder, reader]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
    let lease = take(&mut farm, holder, file);
    farm.start(holder, |_| work(lease));
    farm.pass(SECOND);
    for server in [1, 2] {
        farm.world.stop((home_of(file) + server) % SET_SIZE, Stop::Crash);
    }
    if is_holder_dead {
        farm.world.stop(holder, Stop::PowerCut);
    }
    farm.answer(reader, async move |client| client.read(file, 0, 100).await)
}

#[test]
fn a_set_that_can_only_be_read_gives_what_is_committed_unless_a_live_holder_has_stores() {
    let has_none = async |lease: PageLease| lease.recalled().then(|()| lease.give_back()).await;
    let has_stores = async |lease: PageLease| {
        lease.recalled().await;
        while save(&lease, "new").await.is_err() {}
    };
    assert_eq!(read_with_two_down(false, has_none).unwrap(), "old");
    assert_eq!(read_with_two_down(true, has_stores).unwrap(), "old");
    assert!(read_with_two_down(false, has_stores).is_err());
}

#[test]
fn a_reader_that_misses_the_home_recalls_the_lease_although_it_cannot_write() {
    on_cases(12, |seed| {
        let mut farm = Farm::new(seed);
        let (file, holder) = (farm.make_file(), farm.mount());
        let reader = if seed % 2 == 0 { farm.world.add_read_only_node() } else { farm.mount() };
        read(&mut farm, reader, file);
        store(&mut farm, holder, file, Duration::ZERO);
        let missed = (0..=seed as usize % 2).map(|server| (reader, (home_of(file) + server) % SET_SIZE));
        farm.world.network.block(&super::both_ways(missed));
        farm.pass(3 * SECOND);
        let (seen, took) = read(&mut farm, reader, file);
        if seen == "new" && took < 3 * SECOND { Ok(()) } else { Err(format!("{seen:?} after {took:?}")) }
    });
}

#[test]
fn machines_that_keep_taking_the_lease_take_turns_and_lose_no_update() {
    async fn add_one(client: Client, file: InodeId) -> Result<()> {
        let lease = client.take_page_lease(file, None).await?;
        save(&lease, vec![lease.apply(Read(0..1)).await?[0] + 1]).await?;
        client.sleep(MILLISECOND).await;
        // As on a mount, the request for the next lease follows at once.
        client.spawn(async move { lease.give_back().await });
        client.sleep(Duration::ZERO).await;
        Ok(())
    }
    on_cases(10, |seed| {
        let mut farm = Farm::new(seed);
        let (file, mounts) = (farm.make_file(), farm.mounts(4));
        farm.call(mounts[0], async move |client| client.write(file, 0, vec![0].into()).await);
        let count = async move |client: Client| {
            let mut slowest = Duration::ZERO;
            for _ in 0..50 {
                let began = client.now();
                add_one(client.clone(), file).await.unwrap();
                slowest = slowest.max(client.now() - began);
            }
            slowest
        };
        for counting in Vec::from_iter(mounts.iter().map(|&node| farm.start(node, count))) {
            let slowest = farm.wait(counting, 20 * SECOND).unwrap();
            assert!(slowest < 4 * PROMPT, "a turn came after {slowest:?}");
        }
        assert_eq!(read(&mut farm, mounts[0], file).0[..], [200]);
        Ok(())
    });
}
