//! How long readers can hold up a change, and what their leases cost them.

use std::time::Duration;

use sixfold_fs::inode::Kind;
use sixfold_fs::ops::SetAttrs;
use sixfold_fs::{Client, Error, Rename, Result};
use sixfold_protocol::timing::LEASE_AFTER;
use sixfold_protocol::{InodeId, SET_SIZE};

use super::{Farm, LINE, MILLISECOND, PROMPT, Program, SECOND, both_ways, create, home_of, slowest};
use crate::world::{NodeId, Stop};

const MOUNTS: usize = 600;
/// Often enough that a reader's leases are never suspended.
const READ_EVERY: Duration = Duration::from_millis(100);

/// Two directories with different homes, each with a file called `file` and an empty directory called `dir`.
#[derive(Clone, Copy)]
struct Library {
    dirs: [InodeId; 2],
    files: [InodeId; 2],
}

#[derive(Clone, Copy, Debug)]
enum Change {
    Write,
    /// So large that the writer takes the lock from the home.
    LargeWrite,
    ChmodDirectory,
    Create,
    Unlink,
    ReplaceFile,
    ReplaceDirectory,
}

impl Library {
    async fn make(client: Client) -> Result<Self> {
        let mut dirs = [create(&client, InodeId::ROOT, "0", Kind::Directory).await?; 2];
        while home_of(dirs[0]) == home_of(dirs[1]) {
            dirs[1] = create(&client, InodeId::ROOT, format!("after {}", dirs[1]), Kind::Directory).await?;
        }
        let mut files = dirs;
        for (dir, file) in dirs.into_iter().zip(&mut files) {
            *file = create(&client, dir, "file", Kind::File).await?;
            create(&client, dir, "dir", Kind::Directory).await?;
        }
        Ok(Self { dirs, files })
    }

    async fn look_at_everything(self, client: Client) -> Result<()> {
        client.permissions(InodeId::ROOT).await?;
        for (dir, name) in self.dirs.into_iter().flat_map(|dir| ["file", "dir", "new"].map(|it| (dir, it))) {
            match client.lookup_with(dir, name.into(), InodeId::is_directory, || false).await {
                Ok(_) | Err(Error::NotFound) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    async fn change(self, client: Client, change: Change) -> Result<()> {
        let Self { dirs: [from, to], files: [file, _] } = self;
        let replace = |name: &'static str| client.rename(from, name.into(), to, name.into(), Rename::Replace);
        match change {
            Change::Write => client.write(file, 0, LINE).await,
            Change::LargeWrite => client.write(file, 0, vec![1; 1 << 20].into()).await,
            Change::ChmodDirectory => {
                client.set_attrs(to, SetAttrs { mode: Some(0o700), ..SetAttrs::default() }).await.map(drop)
            }
            Change::Create => create(&client, to, "new", Kind::File).await.map(drop),
            Change::Unlink => client.unlink(to, "file".into()).await,
            Change::ReplaceFile => replace("file").await,
            Change::ReplaceDirectory => replace("dir").await,
        }
    }
}

/// A library on all of which every reader has leases.
struct Leased {
    farm: Farm,
    library: Library,
    writer: NodeId,
    readers: Vec<NodeId>,
    programs: Vec<Program>,
}

impl Leased {
    fn new(seed: u64, readers: usize) -> Self {
        let mut farm = Farm::new(seed);
        let (library, writer, readers) = (farm.make(Library::make), farm.mount(), farm.mounts(readers));
        let look = move |client| library.look_at_everything(client);
        let programs = readers.iter().map(|&node| farm.repeat(node, READ_EVERY, look)).collect();
        farm.pass(SECOND);
        let forwarded = farm.of_mounts(&readers).forwarded;
        farm.pass(2 * READ_EVERY);
        assert_eq!(farm.of_mounts(&readers).forwarded, forwarded, "some reader lacks a lease");
        farm.pass_some_of(SECOND / 2);
        Self { farm, library, writer, readers, programs }
    }

    fn time(&mut self, change: Change) -> Duration {
        let library = self.library;
        self.farm.call(self.writer, |client| library.change(client, change)).1
    }
}

#[derive(Clone, Copy)]
enum Loss {
    Pause,
    Crash,
    PowerCut,
    /// What the mount sends is lost.
    Unheard,
    /// What is sent to the mount is lost. Its requests still arrive, and have its leases renewed.
    Deaf,
}

const SILENCES: &[Loss] = &[Loss::Pause, Loss::Crash, Loss::PowerCut, Loss::Unheard];
const LOSSES: &[Loss] = &[Loss::Pause, Loss::Crash, Loss::PowerCut, Loss::Unheard, Loss::Deaf];

/// Loses the last of the mounts, so many in each of these ways.
fn lose(farm: &mut Farm, mounts: &mut Vec<NodeId>, losses: &[Loss], each: usize) {
    for loss in losses.repeat(each) {
        let (node, servers) = (mounts.pop().expect("there are enough mounts"), 0..SET_SIZE);
        match loss {
            Loss::Pause => farm.world.pause(node),
            Loss::Crash => farm.world.stop(node, Stop::Crash),
            Loss::PowerCut => farm.world.stop(node, Stop::PowerCut),
            Loss::Unheard => farm.world.network.block(&Vec::from_iter(servers.map(|server| (node, server)))),
            Loss::Deaf => farm.world.network.block(&Vec::from_iter(servers.map(|server| (server, node)))),
        }
    }
}

const CHANGES: [Change; 7] = {
    use Change::*;
    [Write, LargeWrite, ChmodDirectory, Create, Unlink, ReplaceFile, ReplaceDirectory]
};

#[test]
fn a_change_to_what_600_running_mounts_have_leased_waits_for_no_timer() {
    for (seed, change) in (0..).zip(CHANGES) {
        let mut leased = Leased::new(seed, MOUNTS);
        let took = leased.time(change);
        println!("{change:?}: {took:.1?}");
        assert!(leased.farm.of_homes().leases_recalled >= MOUNTS as u64, "{change:?} met too few leases");
        assert!(took < PROMPT, "{change:?} took {took:?}");
    }
}

#[test]
fn a_change_to_what_600_mounts_have_leased_takes_under_a_second_when_50_are_lost() {
    for (seed, change) in (0..).zip(CHANGES) {
        let mut leased = Leased::new(seed, MOUNTS);
        lose(&mut leased.farm, &mut leased.readers, LOSSES, 10);
        let took = leased.time(change);
        leased.farm.pass(SECOND);
        let slowest_look = slowest(&leased.programs[..leased.readers.len()]);
        println!("{change:?}: {took:.1?}, and the slowest look {slowest_look:.1?}");
        assert!(took > PROMPT, "{change:?} met no lease of a lost mount");
        assert!(took < SECOND && slowest_look < SECOND, "{change:?} took {took:?}, a look {slowest_look:?}");
    }
}

/// How long each change takes, when all come in a row just after some readers have been lost.
fn changes_in_a_row(seed: u64, losses: &[Loss]) -> [Duration; CHANGES.len()] {
    let (mut leased, mut changes) = (Leased::new(seed, if seed == 0 { MOUNTS } else { 20 }), CHANGES);
    // The last two take away what the others change.
    leased.farm.rng.shuffle(&mut changes[..CHANGES.len() - 2]);
    lose(&mut leased.farm, &mut leased.readers, losses, 2);
    let times = changes.map(|change| leased.time(change));
    println!("seed {seed}: {times:.1?}");
    times
}

#[test]
fn changes_in_a_row_wait_for_silent_mounts_for_under_a_second_in_all() {
    (0..20).for_each(|seed| assert!(changes_in_a_row(seed, SILENCES).iter().sum::<Duration>() < SECOND));
}

/// A deaf mount goes on renewing at each home until that home has recalled something, so it can delay more than one change.
#[test]
fn changes_in_a_row_each_wait_for_deaf_mounts_for_under_a_second() {
    (0..20).for_each(|seed| assert!(changes_in_a_row(seed, LOSSES).iter().all(|took| *took < SECOND)));
}

/// The steps of a rename are at several homes, and each could meet a mount that has only just been lost.
#[test]
fn a_change_takes_under_a_second_while_one_mount_after_another_is_lost() {
    let mut worst = Duration::ZERO;
    for (seed, change) in (0..).zip(CHANGES.repeat(10)) {
        let Leased { mut farm, library, writer, mut readers, programs: _programs } = Leased::new(seed, 30);
        let program = farm.begin(writer, |client| library.change(client, change));
        while !readers.is_empty() {
            lose(&mut farm, &mut readers, &[Loss::Pause], 1);
            farm.pass(100 * MILLISECOND);
        }
        worst = worst.max(slowest([&program]));
        assert!(worst < SECOND, "seed {seed}: {change:?} took {worst:?}");
    }
    println!("{worst:.1?}");
}

#[test]
fn a_hot_write_recalls_nothing_so_lost_readers_cannot_delay_it() {
    for (seed, writers) in (0..).zip([1, 2, 40]) {
        let mut farm = Farm::new(seed);
        let (file, writers, mut readers) = (farm.make_file(), farm.mounts(writers), farm.mounts(100));
        let writes =
            Vec::from_iter(writers.iter().map(|&it| farm.keep_appending(it, 100 * MILLISECOND, file)));
        farm.pass(SECOND / 5);
        let _reads = Vec::from_iter(readers.iter().map(|&it| farm.keep_reading(it, READ_EVERY, file)));
        // One of the writers may have had the lock, after which nothing is leased for a second.
        farm.pass(2 * SECOND);
        let before = farm.of_homes();
        assert!(before.leases_given >= readers.len() as u64, "the readers have leased the stable part");
        while !readers.is_empty() {
            lose(&mut farm, &mut readers, LOSSES, 1);
            farm.pass(SECOND / 4);
        }
        let (recalls, took) = (farm.of_homes().leases_recalled - before.leases_recalled, slowest(&writes));
        farm.pass(3 * SECOND);
        let took = took.max(slowest(&writes));
        println!("{} writers: {took:.1?}", writers.len());
        assert_eq!(recalls, 0);
        assert!(took < PROMPT, "a write of {} writers took {took:?}", writers.len());
    }
}

/// That reader turns to the next home, so the lock keeps moving between two homes, and each move ends every lease.
#[test]
fn a_reader_that_cannot_reach_the_home_of_a_hot_file_causes_only_one_round_of_recalls() {
    let mut farm = Farm::new(0);
    let (file, writers, mut readers) = (farm.make_file(), farm.mounts(40), farm.mounts(100));
    let writes = Vec::from_iter(writers.iter().map(|&it| farm.keep_appending(it, 100 * MILLISECOND, file)));
    let _reads = Vec::from_iter(readers.iter().map(|&it| farm.keep_reading(it, READ_EVERY, file)));
    farm.pass(SECOND);
    farm.world.network.block(&[(readers[0], home_of(file))]);
    farm.pass(SECOND);
    assert!(slowest(&writes) < SECOND, "the first move waits for that reader's own lease to run out");
    let before = farm.of_homes();
    for _ in 0..5 {
        lose(&mut farm, &mut readers, &[Loss::Pause], 1);
        farm.pass(SECOND);
    }
    let (after, took) = (farm.of_homes(), slowest(&writes));
    println!("{} handoffs: {took:.1?}", after.handoffs - before.handoffs);
    assert!(after.handoffs > before.handoffs + 10, "the lock has stayed at one home");
    assert_eq!(after.leases_recalled, before.leases_recalled);
    assert!(took < PROMPT);
}

/// The home cannot hand the lock to the writer until every lease has ended, and no write may wait for that.
#[test]
fn a_lost_reader_does_not_delay_the_write_that_takes_the_lock() {
    for seed in 0..20 {
        let mut farm = Farm::new(seed);
        let [hot, other] = farm.make(async |client| {
            let file = |name| create(&client, InodeId::ROOT, name, Kind::File);
            Ok([file("hot").await?, file("other").await?])
        });
        let [writer, reader] = farm.mounts(2).try_into().unwrap();
        // The reader's last look at the hot file leaves it a lease, which its other reads keep renewed.
        let _other_reads = farm.keep_reading(reader, READ_EVERY, other);
        farm.call(writer, async move |client| client.append(hot, LINE).await);
        farm.call(reader, async move |client| client.permissions(hot).await);
        let writes = farm.keep_appending(writer, 20 * MILLISECOND, hot);
        farm.pass(SECOND - READ_EVERY);
        farm.world.pause(reader);
        farm.pass(SECOND);
        let took = slowest([&writes]);
        assert!(took < PROMPT && farm.client(writer).is_ours(hot), "seed {seed}: a write took {took:?}");
    }
}

/// The other readers have renewed their leases since, and answer the recall.
#[test]
fn a_lost_reader_holds_a_lock_up_only_until_its_own_leases_end() {
    for seed in 0..5 {
        let mut leased = Leased::new(seed, 10);
        leased.farm.world.pause(leased.readers[0]);
        leased.farm.pass(250 * MILLISECOND);
        let took = leased.time(Change::LargeWrite);
        assert!(took < 350 * MILLISECOND + PROMPT, "seed {seed}: the write took {took:?}");
    }
}

/// The reader has leases on the stable part and on the whole, and gives the former back at once. It keeps the latter
/// until the servers have its new reference.
#[test]
fn a_home_keeps_its_lock_until_a_reader_has_answered_every_recall() {
    let mut farm = Farm::new(0);
    let (file, [reader, writer]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
    farm.call(writer, async move |client| client.append(file, LINE).await);
    farm.call(reader, async move |client| client.permissions(file).await);
    let _reads = farm.keep_reading(reader, READ_EVERY, file);
    farm.pass(LEASE_AFTER + SECOND);
    let others =
        both_ways((0..SET_SIZE).filter(|&server| server != home_of(file)).map(|server| (reader, server)));
    farm.world.network.block(&others);
    let _reference = farm.client(reader).refer(file, sixfold_protocol::reference::Flags::SIZE);
    let write = farm.begin(writer, async move |client| client.write(file, 0, vec![1; 1 << 20].into()).await);
    farm.pass(READ_EVERY);
    assert!(write.0.try_recv().is_err(), "the write has passed a reader that still has a copy");
    farm.world.network.unblock(&others);
    farm.pass(PROMPT);
    assert!(write.0.try_recv().is_ok_and(|took| took.is_ok()), "the write still waits");
}

#[test]
fn a_busy_mount_renews_a_few_times_a_second_and_an_idle_one_never() {
    let Leased { mut farm, library, readers, programs, .. } = Leased::new(0, 20);
    let renewals_in = |farm: &mut Farm, seconds| {
        let before = farm.of_homes().renewals;
        farm.pass(seconds * SECOND);
        farm.of_homes().renewals - before
    };
    let (busy, homes) = (renewals_in(&mut farm, 10), SET_SIZE as u64);
    println!("{:.1} renewals a second from each busy mount", busy as f32 / 200.0);
    assert!((1..=4 * homes * 10 * readers.len() as u64).contains(&busy));

    drop(programs);
    farm.pass(SECOND);
    let forwarded = farm.of_mounts(&readers).forwarded;
    assert_eq!(renewals_in(&mut farm, 120), 0);
    farm.call(readers[0], |client| library.look_at_everything(client));
    assert_eq!(farm.of_mounts(&readers).forwarded, forwarded, "renewals alone revive the leases");
}
