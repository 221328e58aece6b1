//! A watcher has heeded each change by the time that its author is answered, and what that can cost the author.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use sixfold_fs::inode::Kind;
use sixfold_fs::ops::{Patch, SetAttrs, StatWatched};
use sixfold_fs::{Client, Locking, Watch};
use sixfold_protocol::timing::{SIZE_SETTLES_AFTER, UNUSED_WATCH_MAX, WATCH_AFTER};
use sixfold_protocol::watch::{FEW_APPENDERS, Interest};
use sixfold_protocol::{InodeId, SET_SIZE};

use super::limping::on_limps;
use super::{Farm, LINE, MILLISECOND, PROMPT, SECOND, both_ways, create, home_of, on_cases, slowest};
use crate::world::{NodeId, Stop};

/// Stands for a mount with a file open, whose kernel has a copy of the size.
struct Follower {
    node: NodeId,
    size: Arc<AtomicU64>,
    _watch: Watch,
}

impl Follower {
    /// Each change takes it this long to heed, after it has read the size.
    fn new(farm: &mut Farm, node: NodeId, file: InodeId, interest: Interest, takes: Duration) -> Self {
        let (client, size) = (farm.client(node), Arc::new(AtomicU64::new(0)));
        let (mut changes, copy, opened) = (client.changes(), size.clone(), size.clone());
        client.clone().spawn(async move {
            while let Some(file) = changes.next().await {
                let size = client.apply(file, StatWatched).await.map_or(0, |attrs| attrs.size);
                client.sleep(takes).await;
                copy.fetch_max(size, Ordering::Relaxed);
                client.heeded(file);
            }
        });
        let open = async move |client: Client| {
            client.stat(file).await?;
            let (watch, stands) = client.watch_inode(file, interest);
            stands.await;
            opened.fetch_max(client.apply(file, StatWatched).await?.size, Ordering::Relaxed);
            Ok(watch)
        };
        Self { node, size, _watch: farm.call(node, open).0 }
    }

    fn prompt(farm: &mut Farm, node: NodeId, file: InodeId) -> Self {
        Self::new(farm, node, file, Interest::Size, MILLISECOND)
    }

    fn size(&self) -> u64 {
        self.size.load(Ordering::Relaxed)
    }
}

/// Appends, and gives the end of the appended bytes and the time that it took.
fn append(farm: &mut Farm, node: NodeId, file: InodeId, bytes: usize) -> (u64, Duration) {
    farm.call(node, async move |client| Ok(client.append(file, vec![7; bytes].into()).await? + bytes as u64))
}

fn notices(farm: &mut Farm, mounts: &[NodeId]) -> u64 {
    farm.of_mounts(mounts).notices_sent
}

/// The watch begins under a lease, under a lock or under neither, and the writers use the home or take the lock.
#[test]
fn a_watcher_has_each_size_by_the_time_that_its_writer_is_answered() {
    on_cases(200, |seed| {
        let mut farm = Farm::new(seed);
        let file = farm.make_file();
        let lockings = [Locking::Home, Locking::Eager, Locking::PerOp];
        let [node, writer] =
            [seed % 3, seed / 3 % 3].map(|it| farm.world.add_node(None, lockings[it as usize]));
        if let Some(last_writer) = farm.rng.choice([None, Some(node), Some(writer)]).flatten() {
            (0..20).for_each(|_| _ = append(&mut farm, last_writer, file, 1));
        }
        let follower = Follower::prompt(&mut farm, node, file);
        for _ in 0..12 {
            let (author, bytes) =
                (if farm.rng.u8(..4) == 0 { node } else { writer }, farm.rng.choice([1, 1, 300_000]));
            let (end, took) = append(&mut farm, author, file, bytes.unwrap());
            if author == writer && follower.size() < end || took > 2 * PROMPT {
                return Err(format!("the watcher has {} of {end} bytes after {took:?}", follower.size()));
            }
            let pause = farm.rng.choice([Duration::ZERO, 2 * WATCH_AFTER, 3 * SECOND]).unwrap();
            farm.pass_some_of(pause);
        }
        Ok(())
    });
}

/// The servers may have accepted a write before they hear of the watch, while its leader has yet to see it commit.
#[test]
fn a_watch_that_begins_during_a_write_misses_nothing() {
    on_cases(300, |seed| {
        let mut farm = Farm::new(seed);
        let (file, [node, writer]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
        append(&mut farm, writer, file, 1);
        // The home hears that its log entry is accepted only after the watcher has asked.
        let peers = (0..SET_SIZE).filter(|&server| server != home_of(file));
        let acknowledgements = Vec::from_iter(peers.map(|server| (server, home_of(file))));
        let write = farm.begin(writer, async move |client| client.append(file, LINE).await);
        farm.pass_some_of(3 * MILLISECOND);
        farm.world.network.block(&acknowledgements);
        farm.pass(5 * MILLISECOND);
        let open = farm.begin(node, async move |client| {
            let (watch, stands) = client.watch_inode(file, Interest::Contents);
            let mut changes = client.changes();
            stands.await;
            while client.apply(file, StatWatched).await?.size == 1 {
                changes.next().await;
                client.heeded(file);
            }
            Ok(watch)
        });
        farm.pass(20 * MILLISECOND);
        farm.world.network.unblock(&acknowledgements);
        farm.pass(3 * SECOND);
        slowest([&write]);
        open.times().next().map(drop).ok_or("the watcher has missed the write".into())
    });
}

/// The watch begins before the home is passed over or after, and the writes go on until it has its work back.
#[test]
fn a_watcher_has_each_size_while_the_home_limps() {
    on_limps(8, |mut farm, limp| {
        let (file, [node, writer]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
        farm.call(node, async move |client| client.stat(file).await);
        limp.set(&mut farm, home_of(file), true);
        farm.pass_some_of(SECOND / 2);
        let follower = Follower::prompt(&mut farm, node, file);
        for round in 0..20 {
            limp.set(&mut farm, home_of(file), round < 6);
            let bytes = farm.rng.choice([1, 1, 300_000]).unwrap();
            let (end, took) = append(&mut farm, writer, file, bytes);
            if follower.size() < end || took >= SECOND {
                return Err(format!("the watcher has {} of {end} bytes after {took:?}", follower.size()));
            }
            farm.pass_some_of(SECOND / 2);
        }
        Ok(())
    });
}

#[test]
fn a_watch_outlasts_the_loss_of_any_server() {
    on_cases(120, |seed| {
        let mut farm = Farm::new(seed);
        let (file, [node, writer]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
        let follower = Follower::prompt(&mut farm, node, file);
        for server in (0..SET_SIZE).map(|it| (home_of(file) + it) % SET_SIZE) {
            let write = farm.begin(writer, async move |client| client.append(file, LINE).await);
            farm.pass_some_of(5 * MILLISECOND);
            let how = if farm.rng.bool() { Stop::Crash } else { Stop::PowerCut };
            farm.world.stop(server, how);
            while write.times().next().is_none() {
                farm.pass(MILLISECOND / 10);
            }
            let (heeded, size) =
                (follower.size(), farm.call(writer, async move |it| it.stat(file).await).0.size);
            if heeded < size {
                return Err(format!("without server {server}, the watcher has {heeded} of {size} bytes"));
            }
            farm.world.start(server);
            farm.pass(5 * SECOND);
        }
        Ok(())
    });
}

/// The watcher has a read lease as well, which the first write must wait out before it even starts.
#[test]
fn a_lost_watcher_delays_writes_for_under_a_second_in_all_and_catches_up() {
    on_cases(100, |seed| {
        let mut farm = Farm::new(seed);
        let (file, [node, writer]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
        let follower = Follower::prompt(&mut farm, node, file);
        let reads = farm.keep_reading(node, PROMPT, file);
        farm.pass_some_of(SECOND);
        drop(reads);
        let to_watcher = (0..SET_SIZE).map(|server| (server, follower.node));
        let links = if seed % 3 == 1 { both_ways(to_watcher) } else { to_watcher.collect() };
        match seed % 3 {
            0 => farm.world.pause(follower.node),
            _ => farm.world.network.block(&links),
        }
        let appends = [(); 10].map(|()| append(&mut farm, writer, file, 1));
        farm.pass_some_of(10 * SECOND);
        match seed % 3 {
            0 => farm.world.resume(follower.node),
            _ => farm.world.network.unblock(&links),
        }
        farm.pass(5 * SECOND);
        let (caught_up, took) = (follower.size(), appends.iter().map(|(_, took)| *took).sum::<Duration>());
        let end = append(&mut farm, writer, file, 1).0;
        let is_right = took < SECOND && (caught_up, follower.size()) == (end - 1, end);
        is_right
            .then_some(())
            .ok_or(format!("after {took:?}: {caught_up} and {} of {end} bytes", follower.size()))
    });
}

#[test]
fn a_watcher_that_is_paused_before_it_has_told_the_servers_catches_up() {
    let mut farm = Farm::new(0);
    let (file, [node, writer]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
    let follower = Follower::prompt(&mut farm, node, file);
    farm.world.pause(node);
    append(&mut farm, writer, file, 1);
    farm.world.resume(node);
    farm.pass(PROMPT);
    assert_eq!((follower.size(), notices(&mut farm, &[writer])), (1, 0));
}

#[test]
fn only_a_change_that_another_client_watches_for_sends_a_notice() {
    let mut farm = Farm::new(0);
    let (file, mounts) = (farm.make_file(), farm.mounts(10));
    let appenders = Vec::from_iter(
        mounts.iter().map(|&node| Follower::new(&mut farm, node, file, Interest::Attributes, MILLISECOND)),
    );
    let reader = Follower::prompt(&mut farm, mounts[0], file);
    farm.pass(SECOND);
    append(&mut farm, mounts[0], file, 1);
    assert_eq!(notices(&mut farm, &mounts), 0, "a writer has notified itself");
    drop(reader);
    farm.pass(2 * UNUSED_WATCH_MAX);
    mounts.iter().for_each(|&node| _ = append(&mut farm, node, file, 1));
    assert_eq!(notices(&mut farm, &mounts), 0, "appenders have notified each other");
    let resize = SetAttrs { size: Some(99), ..SetAttrs::default() };
    farm.call(mounts[0], async move |client| client.set_attrs(file, resize).await);
    assert!(appenders[1..].iter().all(|appender| appender.size() == 99));
}

/// The machine that made the last new size may not have told everybody yet.
#[test]
fn an_overwrite_concerns_only_watchers_of_the_contents_unless_the_size_is_new() {
    let mut farm = Farm::new(0);
    let (file, [node, mapper, writer]) = (farm.make_file(), farm.mounts(3).try_into().unwrap());
    let _follower = Follower::prompt(&mut farm, node, file);
    let overwrite_notifies = |farm: &mut Farm| {
        let before = notices(farm, &[writer]);
        farm.call(writer, async move |client| client.write(file, 0, "x".into()).await);
        farm.pass(SIZE_SETTLES_AFTER / 3);
        notices(farm, &[writer]) > before
    };
    append(&mut farm, node, file, 1);
    assert_eq!([(); 5].map(|()| overwrite_notifies(&mut farm)), [true, true, true, false, false]);
    let _mapper = Follower::new(&mut farm, mapper, file, Interest::Contents, MILLISECOND);
    assert!(overwrite_notifies(&mut farm));
}

#[test]
fn appenders_that_could_also_read_notify_each_other_only_while_they_are_few() {
    let mut farm = Farm::new(0);
    let (file, mounts) = (farm.make_file(), farm.mounts(FEW_APPENDERS + 2));
    let join = |farm: &mut Farm, node| Follower::new(farm, node, file, Interest::SizeAmongFew, MILLISECOND);
    let few = Vec::from_iter(mounts[..FEW_APPENDERS].iter().map(|&node| join(&mut farm, node)));
    append(&mut farm, mounts[0], file, 1);
    assert!(few[1..].iter().all(|appender| appender.size() == 1));
    let _crowd = join(&mut farm, mounts[FEW_APPENDERS]);
    append(&mut farm, mounts[0], file, 1);
    assert_eq!(notices(&mut farm, &mounts), 1, "a crowd of appenders have notified each other");
    let reader = Follower::prompt(&mut farm, mounts[FEW_APPENDERS + 1], file);
    append(&mut farm, mounts[0], file, 1);
    assert_eq!((reader.size(), few[1].size()), (3, 1));
}

#[test]
fn a_file_that_is_open_for_a_moment_and_is_not_changed_is_never_watched_by_the_servers() {
    let mut farm = Farm::new(0);
    let file = farm.make(async |client| create(&client, InodeId::ROOT, "file", Kind::File).await);
    let [node, writer] = farm.mounts(2).try_into().unwrap();
    drop(Follower::prompt(&mut farm, node, file));
    farm.pass(2 * WATCH_AFTER);
    assert!(append(&mut farm, writer, file, 1).1 < PROMPT);
    assert_eq!(notices(&mut farm, &[writer]), 0);
}

/// To drop a page that has stores, a kernel writes it back.
#[test]
fn write_backs_by_two_watchers_do_not_wait_for_each_other() {
    let mut farm = Farm::new(0);
    let (file, mounts) = (farm.make_file(), farm.mounts(2));
    append(&mut farm, mounts[0], file, 1);
    let watch = async move |client: Client| {
        let (watch, stands) = client.watch_inode(file, Interest::Contents);
        stands.await;
        Ok(watch)
    };
    let _watches = Vec::from_iter(mounts.iter().map(|&node| farm.call(node, watch).0));
    farm.pass(SECOND);
    let write_back = async move |client: Client| {
        let mut changes = client.changes();
        client.patch(file, Patch::new(0, &"x".into(), &[true]).unwrap()).await?;
        changes.next().await;
        client.heeded(file);
        Ok(())
    };
    let programs = Vec::from_iter(mounts.iter().map(|&node| farm.begin(node, write_back)));
    farm.pass(2 * SECOND);
    assert!(slowest(&programs) < PROMPT);
}
