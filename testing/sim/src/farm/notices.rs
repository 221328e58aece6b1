//! A holder has heeded each change by the time that anybody is shown it, and what that can cost the author.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::StreamExt;
use sixfold_fs::inode::Kind;
use sixfold_fs::ops::SetAttrs;
use sixfold_fs::{Client, Locking, News, Notice, Reference, Result};
use sixfold_protocol::reference::Flags;
use sixfold_protocol::timing::{COVER_USED_FOR, OPEN_REF_LEASE, PING_GAP_MAX, UNUSED_FLAGS_MAX};
use sixfold_protocol::{InodeId, SET_SIZE};

use super::limping::on_limps;
use super::{Farm, LINE, MILLISECOND, PROMPT, SECOND, both_ways, create, home_of, on_cases, slowest};
use crate::world::{NodeId, Stop};

const EVERY_SIZE: Flags = Flags::ATTRIBUTES.union(Flags::SIZE);

/// Stands for a mount with a file open.
struct Follower {
    node: NodeId,
    kernel: Arc<Kernel>,
    _reference: Reference,
}

/// Has a copy of the size of a file that only grows.
#[derive(Default)]
struct Kernel {
    size: AtomicU64,
    /// It has been made to ask its mount.
    is_excused: AtomicBool,
}

impl Kernel {
    async fn open(self: Arc<Self>, client: Client, file: InodeId, flags: Flags) -> Result<Reference> {
        let (this, spawner) = (self.clone(), client.clone());
        client.spawn(client.notices().for_each(move |notice| {
            spawner.spawn(this.clone().heed(spawner.clone(), notice, flags));
            async {}
        }));
        let reference = client.refer(file, flags);
        self.size.fetch_max(reference.stand().await?.map_or(0, |attrs| attrs.size), Relaxed);
        Ok(reference)
    }

    async fn heed(self: Arc<Self>, client: Client, notice: Notice, flags: Flags) {
        match notice.news {
            News::Changed { value, .. } => {
                client.sleep(MILLISECOND).await;
                self.size.fetch_max(value.unwrap().size, Relaxed);
            }
            News::OutOfTouch => self.is_excused.store(true, Relaxed),
            News::Review { .. } => {
                self.size.fetch_max(client.review(notice.inode).await.map_or(0, |it| it.size), Relaxed);
                self.is_excused.store(!client.is_sure(notice.inode, flags), Relaxed);
            }
            News::Announced(_) => {}
        }
    }
}

impl Follower {
    fn new(farm: &mut Farm, node: NodeId, file: InodeId, flags: Flags) -> Self {
        let kernel = Arc::<Kernel>::default();
        let opener = kernel.clone();
        let open = async move |client: Client| {
            client.stat(file).await?;
            opener.open(client, file, flags).await
        };
        Self { node, kernel, _reference: farm.call(node, open).0 }
    }

    fn prompt(farm: &mut Farm, node: NodeId, file: InodeId) -> Self {
        Self::new(farm, node, file, EVERY_SIZE)
    }

    fn size(&self) -> u64 {
        self.kernel.size.load(Relaxed)
    }
}

/// Appends, and gives the end of the appended bytes and the time that it took.
fn append(farm: &mut Farm, node: NodeId, file: InodeId, bytes: usize) -> (u64, Duration) {
    farm.call(node, async move |client| Ok(client.append(file, vec![7; bytes].into()).await? + bytes as u64))
}

fn notices(farm: &mut Farm, mounts: &[NodeId]) -> u64 {
    farm.of_mounts(mounts).notices_sent + farm.of_homes().notices_sent
}

/// The reference begins under a lease, under a lock or under neither, and the writers use the home or take the lock.
#[test]
fn a_holder_has_each_size_by_the_time_that_its_writer_is_answered() {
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
                return Err(format!("the holder has {} of {end} bytes after {took:?}", follower.size()));
            }
            let pause = farm.rng.choice([Duration::ZERO, COVER_USED_FOR, 3 * SECOND]).unwrap();
            farm.pass_some_of(pause);
        }
        Ok(())
    });
}

/// The servers may have accepted a write before they hear of the reference, while its leader has yet to see it commit.
#[test]
fn a_reference_that_begins_during_a_write_misses_nothing() {
    on_cases(300, |seed| {
        let mut farm = Farm::new(seed);
        let (file, [node, writer]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
        append(&mut farm, writer, file, 1);
        // The home hears that its log entry is accepted only after the holder has asked.
        let peers = (0..SET_SIZE).filter(|&server| server != home_of(file));
        let acknowledgements = Vec::from_iter(peers.map(|server| (server, home_of(file))));
        let write = farm.begin(writer, async move |client| client.append(file, LINE).await);
        farm.pass_some_of(3 * MILLISECOND);
        farm.world.network.block(&acknowledgements);
        farm.pass(5 * MILLISECOND);
        let kernel = Arc::<Kernel>::default();
        let _open = farm.start(node, |client| kernel.clone().open(client, file, EVERY_SIZE));
        farm.pass(20 * MILLISECOND);
        farm.world.network.unblock(&acknowledgements);
        farm.pass(3 * SECOND);
        slowest([&write]);
        (kernel.size.load(Relaxed) > 1).then_some(()).ok_or("the holder has missed the write".into())
    });
}

/// The reference begins before the home is passed over or after, and the writes go on until it has its work back.
#[test]
fn a_holder_has_each_size_while_the_home_limps() {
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
                return Err(format!("the holder has {} of {end} bytes after {took:?}", follower.size()));
            }
            farm.pass_some_of(SECOND / 2);
        }
        Ok(())
    });
}

#[test]
fn a_reference_outlasts_the_loss_of_any_server() {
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
                return Err(format!("without server {server}, the holder has {heeded} of {size} bytes"));
            }
            farm.world.start(server);
            farm.pass(5 * SECOND);
        }
        Ok(())
    });
}

/// The holder has a read lease as well, which the first write must wait out before it even starts.
#[test]
fn a_lost_holder_delays_writes_for_under_a_second_in_all_and_catches_up() {
    on_cases(100, |seed| {
        let mut farm = Farm::new(seed);
        let (file, [node, writer]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
        let follower = Follower::prompt(&mut farm, node, file);
        let reads = farm.keep_reading(node, PROMPT, file);
        farm.pass_some_of(SECOND);
        drop(reads);
        let to_holder = (0..SET_SIZE).map(|server| (server, follower.node));
        let links = if seed % 3 == 1 { both_ways(to_holder) } else { to_holder.collect() };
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
fn a_holder_that_is_paused_before_it_has_told_the_servers_catches_up() {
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
fn only_a_change_that_another_client_follows_sends_a_notice() {
    let mut farm = Farm::new(0);
    let (file, mounts) = (farm.make_file(), farm.mounts(10));
    let appenders =
        Vec::from_iter(mounts.iter().map(|&node| Follower::new(&mut farm, node, file, Flags::ATTRIBUTES)));
    let reader = Follower::prompt(&mut farm, mounts[0], file);
    farm.pass(SECOND);
    append(&mut farm, mounts[0], file, 1);
    assert_eq!(notices(&mut farm, &mounts), 0, "a writer has notified itself");
    drop(reader);
    farm.pass(2 * UNUSED_FLAGS_MAX);
    mounts.iter().for_each(|&node| _ = append(&mut farm, node, file, 1));
    assert_eq!(notices(&mut farm, &mounts), 0, "appenders have notified each other");
    let resize = SetAttrs { size: Some(99), ..SetAttrs::default() };
    farm.call(mounts[0], async move |client| client.set_attrs(file, resize).await);
    assert!(appenders[1..].iter().all(|appender| appender.size() == 99));
}

#[test]
fn an_overwrite_concerns_only_the_holders_of_pages_unless_it_is_the_first_after_anothers_extension() {
    let mut farm = Farm::new(0);
    let (file, [node, mapper, writer]) = (farm.make_file(), farm.mounts(3).try_into().unwrap());
    let _follower = Follower::prompt(&mut farm, node, file);
    let overwrite_notifies = |farm: &mut Farm| {
        let before = notices(farm, &[writer]);
        farm.call(writer, async move |client| client.write(file, 0, "x".into()).await);
        notices(farm, &[writer]) > before
    };
    append(&mut farm, writer, file, 1);
    assert!(!overwrite_notifies(&mut farm));
    append(&mut farm, node, file, 1);
    assert!(overwrite_notifies(&mut farm), "the appender's own kernel may lack its append");
    assert!(!overwrite_notifies(&mut farm));
    let _mapper = Follower::new(&mut farm, mapper, file, Flags::PAGES);
    assert!(overwrite_notifies(&mut farm));
}

/// The reference begins under a lease or a lock, which would not cover the holder's own changes.
#[test]
fn a_holder_of_growth_has_each_size_before_another_client_is_shown_it_whoever_appends() {
    for locking in [Locking::Home, Locking::Eager, Locking::PerOp] {
        let mut farm = Farm::new(0);
        let file = farm.make_file();
        let [node, writer] = [locking; 2].map(|it| farm.world.add_node(None, it));
        append(&mut farm, node, file, 1);
        let follower = Follower::new(&mut farm, node, file, Flags::GROWTH);
        for author in [node, node, writer].repeat(40) {
            let end = append(&mut farm, author, file, 1000).0;
            if author == node {
                assert_eq!(farm.call(writer, async move |client| client.stat(file).await).0.size, end);
            }
            assert_eq!(follower.size(), end);
        }
    }
}

#[test]
fn a_file_that_is_open_for_a_moment_and_is_not_changed_gets_no_notice() {
    let mut farm = Farm::new(0);
    let file = farm.make(async |client| create(&client, InodeId::ROOT, "file", Kind::File).await);
    let [node, writer] = farm.mounts(2).try_into().unwrap();
    drop(Follower::prompt(&mut farm, node, file));
    farm.pass(COVER_USED_FOR);
    assert!(append(&mut farm, writer, file, 1).1 < PROMPT);
    assert_eq!(notices(&mut farm, &[writer]), 0);
}

/// Writers and readers look at each follower's kernel at the very moment at which they are answered.
#[test]
fn no_kernel_that_trusts_its_size_is_behind_any_answer_whatever_fails() {
    on_cases(300, |seed| {
        let mut farm = Farm::new(seed);
        let file = farm.make_file();
        let mut holders = farm.mounts(2);
        holders.push(farm.world.add_read_only_node());
        let followers = Vec::from_iter(holders.iter().map(|&node| Follower::prompt(&mut farm, node, file)));
        let kernels = Vec::from_iter(followers.iter().map(|follower| follower.kernel.clone()));
        let [answers, stale] = [(); 2].map(|()| Arc::new(AtomicU64::new(0)));
        let locking = if seed % 3 == 0 { Locking::Eager } else { Locking::Home };
        let callers = [locking, Locking::Home, locking].map(|locking| farm.world.add_node(None, locking));
        let _programs = callers.map(|node| {
            let shared = (kernels.clone(), answers.clone(), stale.clone());
            farm.repeat(node, 5 * MILLISECOND, move |client| {
                let (kernels, answers, stale) = shared.clone();
                async move {
                    let shown = kernels.iter().map(|kernel| kernel.size.load(Relaxed)).max().unwrap();
                    let size = match node == callers[2] {
                        true => client.stat(file).await?.size,
                        false => client.append(file, LINE).await? + LINE.len() as u64,
                    };
                    let is_behind =
                        |it: &Arc<Kernel>| it.size.load(Relaxed) < size && !it.is_excused.load(Relaxed);
                    answers.fetch_add(1, Relaxed);
                    Ok(stale.fetch_add((size < shown || kernels.iter().any(is_behind)).into(), Relaxed))
                }
            })
        });
        for _ in 0..5 {
            farm.pass_some_of(SECOND);
            let (server, mut links) = (farm.rng.choice([home_of(file), 0, 1]).unwrap(), Vec::new());
            for nodes in [&holders[..], &callers] {
                let (node, odds) = (*farm.rng.choice(nodes).unwrap(), farm.rng.u8(..4));
                let cut =
                    Vec::from_iter((0..SET_SIZE).filter(|_| farm.rng.u8(..3) < odds).map(|it| (it, node)));
                links.extend(if farm.rng.bool() { both_ways(cut.into_iter()) } else { cut });
            }
            farm.world.network.block(&links);
            if farm.rng.bool() {
                farm.world.stop(server, Stop::Crash);
                farm.pass_some_of(PROMPT);
                farm.world.start(server);
            }
            farm.world.network.break_some(20);
            farm.pass_some_of(4 * SECOND);
            farm.world.network.unblock(&links);
        }
        farm.pass(8 * SECOND);
        let (answers, stale) = (answers.load(Relaxed), stale.load(Relaxed));
        let asking = kernels.iter().filter(|kernel| kernel.is_excused.load(Relaxed)).count();
        if stale > 0 || asking > 0 || answers < 500 {
            return Err(format!(
                "{stale} of {answers} answers met a stale kernel, and {asking} kernels still ask"
            ));
        }
        Ok(())
    });
}

#[test]
fn a_holder_stays_in_touch_through_a_rolling_restart() {
    let mut farm = Farm::new(0);
    let (file, node) = (farm.make_file(), farm.mounts(1)[0]);
    let follower = Follower::new(&mut farm, node, file, Flags::PAGES);
    for server in (0..SET_SIZE).chain(0..SET_SIZE) {
        for _ in 0..5000 {
            farm.pass(MILLISECOND);
            assert!(
                !follower.kernel.is_excused.load(Relaxed) && farm.client(node).is_sure(file, Flags::PAGES)
            );
        }
        farm.world.stop(server, Stop::Crash);
        farm.world.start(server);
    }
}

#[test]
fn a_file_is_never_run_and_written_at_once() {
    on_cases(100, |seed| {
        let mut farm = Farm::new(seed);
        let (file, nodes) = (farm.make_file(), [farm.mounts(1)[0], farm.world.add_read_only_node()]);
        farm.call(nodes[1], async move |client| client.stat(file).await);
        farm.world
            .network
            .block(&both_ways([(nodes[0], 0), (nodes[0], 1), (nodes[1], 2), (nodes[1], 3)].into_iter()));
        let claims = [(nodes[0], Flags::WRITES), (nodes[1], Flags::RUNS)].map(|(node, flag)| {
            farm.pass_some_of(MILLISECOND);
            farm.start(node, async move |client| client.claim(file, flag).await.unwrap())
        });
        farm.pass(2 * SECOND);
        match claims.map(|claim| claim.try_recv()) {
            [Ok(None), Ok(_)] | [Ok(_), Ok(None)] => Ok(()),
            _ => Err("both have the file, or one still waits".into()),
        }
    });
}

#[test]
fn a_program_can_be_run_although_its_writer_has_died_just_after_closing_it() {
    let mut farm = Farm::new(0);
    let (file, [runner, writer]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
    drop(farm.call(writer, async move |it| it.claim(file, Flags::WRITES).await).0.unwrap());
    farm.world.pause(writer);
    let running = farm.start(runner, async move |it| it.claim(file, Flags::RUNS).await.unwrap());
    farm.pass(OPEN_REF_LEASE + SECOND);
    assert!(running.try_recv().unwrap().is_some());
}

#[test]
fn a_program_may_be_written_as_soon_as_it_has_ended_or_its_machine_counts_as_gone() {
    let mut farm = Farm::new(0);
    let (file, [runner, writer]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
    let take = |farm: &mut Farm, node, flag| farm.call(node, async move |it| it.claim(file, flag).await).0;
    let running = take(&mut farm, runner, Flags::RUNS);
    assert!(running.is_some() && take(&mut farm, writer, Flags::WRITES).is_none());
    drop(running);
    assert!(take(&mut farm, writer, Flags::WRITES).is_some());
    let _running = take(&mut farm, runner, Flags::RUNS).unwrap();
    farm.world.pause(runner);
    assert!(take(&mut farm, writer, Flags::WRITES).is_none());
    farm.pass(OPEN_REF_LEASE);
    assert!(take(&mut farm, writer, Flags::WRITES).is_some());
}

fn make_directories(farm: &mut Farm, count: usize) -> Vec<InodeId> {
    farm.make(async move |client| {
        let mut dirs = Vec::new();
        for name in 0..count {
            dirs.push(create(&client, InodeId::ROOT, name.to_string(), Kind::Directory).await?);
        }
        Ok(dirs)
    })
}

/// Takes the reference that a mount has to each directory in a path.
fn walk_through(farm: &mut Farm, node: NodeId, dir: InodeId) -> Reference {
    let walk = async move |client: Client| {
        client.permissions(dir).await?;
        let reference = client.refer(dir, Flags::ATTRIBUTES | Flags::PLACE);
        reference.stand().await?;
        Ok(reference)
    };
    farm.call(node, walk).0
}

#[test]
fn a_busy_mounts_references_to_directories_go_with_its_pings() {
    let mut farm = Farm::new(0);
    let (dirs, node) = (make_directories(&mut farm, 300), farm.mount());
    farm.world.trace.messages = Some(Default::default());
    let (began, mut references) = (farm.world.now(), Vec::new());
    for dir in dirs {
        references.push(walk_through(&mut farm, node, dir));
        farm.pass(10 * MILLISECOND);
    }
    let pings = (farm.world.now() - began).div_duration_f64(PING_GAP_MAX).ceil() as u64;
    let rounds = farm.world.trace.messages.take().unwrap().count("References") / SET_SIZE as u64;
    assert!(rounds <= pings + 1, "{rounds} rounds of references beside {pings} of pings");
    farm.pass(SECOND);
    assert!(references.iter().all(Reference::is_sure));
}

/// The holder goes on using its lease or leaves it to lapse, and may lose its way to the home.
#[test]
fn a_directorys_holder_hears_of_a_change_at_any_moment_of_its_cover() {
    on_cases(120, |seed| {
        let mut farm = Farm::new(seed);
        let (dir, [node, writer]) = (make_directories(&mut farm, 1)[0], farm.mounts(2).try_into().unwrap());
        let (has_heard, client) = (Arc::new(AtomicBool::new(false)), farm.client(node));
        let hears = has_heard.clone();
        client.spawn(client.notices().for_each(move |notice| {
            hears.fetch_or(matches!(notice.news, News::Changed { .. }), Relaxed);
            async {}
        }));
        farm.pass_some_of(SECOND);
        let _reference = walk_through(&mut farm, node, dir);
        let look = move |client: Client| async move { client.permissions(dir).await };
        let _walker = (seed % 2 == 0).then(|| farm.repeat(node, 20 * MILLISECOND, look));
        farm.pass_some_of(PING_GAP_MAX);
        if seed % 3 == 0 {
            farm.world.network.block(&both_ways([(node, home_of(dir))].into_iter()));
        }
        let chmod = SetAttrs { mode: Some(0o700), ..SetAttrs::default() };
        let took = farm.call(writer, async move |client| client.set_attrs(dir, chmod).await).1;
        match has_heard.load(Relaxed) {
            true if took < if seed % 3 == 0 { SECOND } else { PROMPT } => Ok(()),
            has_heard => Err(format!("the change took {took:?}, and was heard: {has_heard}")),
        }
    });
}
