//! Times stores by themselves, with no network. `journal/` and `docs/performance.md` quote the results.
//!
//! `cargo run --release -p sixfold-store --example measure -- FOLDER lone|hot|bulk|fill|steady|open|brief [NUMBER]`
//!
//! To fill a folder that a real server will then open, set `VOLUME` (in hex) and `SERVER`.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use sixfold_protocol::entry::{Change, LogEntry, Redundancy};
use sixfold_protocol::item::Key;
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::runs::Fragments;
use sixfold_protocol::{FRAGMENT, InodeId, ServerId, SetId, Version, VolumeId};
use sixfold_store::{Done, FolderDisk, Identity, Job, Options, Store, TombstoneBatch, WalRecord};

/// The fragments of a 1 MiB write.
const BULK_FRAGMENTS: u64 = 256;
const BULK_ENTRIES: u64 = 2048;

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let folder = PathBuf::from(&arguments[1]);
    let number = arguments.get(3).map_or(1, |number| number.parse().expect("a number"));
    match arguments[2].as_str() {
        "lone" => lone(&folder),
        "hot" => hot(&folder, number),
        "bulk" => bulk(&folder, number),
        "fill" => fill(&folder, number),
        "steady" => steady(&folder),
        "open" => open(&folder),
        "brief" => brief(&folder, number),
        other => eprintln!("no such measurement: {other}"),
    }
}

/// One small log entry at a time, synced on the caller's thread.
fn lone(folder: &Path) {
    let (mut driver, mut times) = (Driver::open(folder), Vec::new());
    driver.inline = true;
    for seq in 0..20_000 {
        let start = Instant::now();
        driver.write(inode(0), seq % 16, 1);
        driver.sync(inode(0));
        times.push(start.elapsed());
    }
    report("sync", times);
}

/// Log entries of one fragment, 40 at a time, at random places in four files of `stripes` stripes. Then a
/// restart and a scrub, after which the folder's size shows how much space came back.
fn hot(folder: &Path, stripes: u64) {
    let (mut driver, mut times) = (Driver::open(folder), Vec::new());
    while driver.born.elapsed() < Duration::from_secs(10) {
        let start = Instant::now();
        (0..40).for_each(|writer| driver.write(inode(writer % 4), fastrand::u64(..stripes), 1));
        (0..4).for_each(|file| driver.sync(inode(file)));
        times.push(start.elapsed());
    }
    println!("{} stripes/s, {:?}", times.len() * 4, driver.store.stats());
    report("batch", times);
    drop(driver);
    thread::sleep(Duration::from_secs(2));
    let mut driver = Driver::open(folder);
    while driver.born.elapsed() < Duration::from_secs(25) {
        thread::sleep(Duration::from_millis(10));
        driver.start_jobs();
    }
}

/// So many stores at once each write 512 MiB, eight log entries at a time, and read it back on four threads.
fn bulk(folder: &Path, stores: u64) {
    let mut drivers: Vec<_> =
        (0..stores).map(|number| Driver::open(&folder.join(number.to_string()))).collect();
    let mut time = |what: &str, work: fn(&mut Driver)| {
        let start = Instant::now();
        thread::scope(|scope| drivers.iter_mut().for_each(|driver| drop(scope.spawn(move || work(driver)))));
        println!("{what}: {:.2} GB/s", (stores << 29) as f64 / start.elapsed().as_nanos() as f64);
    };
    time("write", |driver| {
        for entry in 0..BULK_ENTRIES {
            driver.write(inode(0), entry * BULK_FRAGMENTS, BULK_FRAGMENTS);
            if entry % 8 == 7 {
                driver.sync(inode(0));
            }
        }
    });
    time("read", read_bulk);
    time("read again", read_bulk);
}

fn read_bulk(driver: &mut Driver) {
    let at = driver.store.replica(inode(0)).unwrap().replica_state.committed;
    let stripes = (0..BULK_ENTRIES).map(|entry| entry * BULK_FRAGMENTS..(entry + 1) * BULK_FRAGMENTS);
    let reads =
        Mutex::new(stripes.map(|stripes| driver.store.fragments(inode(0), at, stripes).unwrap().unwrap()));
    let load_all = || {
        for read in std::iter::from_fn(|| reads.lock().next()) {
            assert_eq!(read.load().unwrap().fragments.count() as u64, BULK_FRAGMENTS);
        }
    };
    thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(load_all))));
}

/// For 30 s, 10,000 log entries a second on a filled store: three in four to 500 hot files, and the rest to any file. Run
/// it under `time` to see what the checkpoints and compactions cost.
fn steady(folder: &Path) {
    let (mut driver, mut times) = (Driver::open(folder), Vec::new());
    let (files, mut rng) = (driver.store.stats().held.inodes, fastrand::Rng::with_seed(0));
    let began = Instant::now();
    for round in 1..=3000 {
        (0..100).for_each(|entry| driver.write(inode(rng.u64(..if entry < 75 { 500 } else { files })), 0, 1));
        let start = Instant::now();
        driver.start_jobs();
        times.push(start.elapsed());
        while driver.store.poll_synced().is_some() {}
        thread::sleep((round * Duration::from_millis(10)).saturating_sub(began.elapsed()));
    }
    println!("{:?} in {:?}", driver.store.stats(), began.elapsed());
    report("handing out jobs", times);
}

/// Makes files of 100 bytes until there are `files`, and stops as if it had crashed.
fn fill(folder: &Path, files: u64) {
    let (mut driver, mut times) = (Driver::open(folder), Vec::new());
    driver.data = (0..FRAGMENT).map(|at| u8::from(at < 100)).collect();
    for first in (driver.store.stats().held.inodes..files).step_by(100) {
        let start = Instant::now();
        (first..first + 100).for_each(|file| driver.write(inode(file), 0, 1));
        times.push(start.elapsed());
        driver.sync(inode(first + 99));
        while !driver.store.has_room() {
            driver.wait();
        }
    }
    println!("{:?} in {:?}", driver.store.stats(), driver.born.elapsed());
    report("logging 100 files", times);
    std::process::exit(0);
}

/// Opens a filled store, and reads files at random.
fn open(folder: &Path) {
    let (mut driver, mut times) = (Driver::open(folder), Vec::new());
    let files = driver.store.stats().held.inodes;
    println!("opened {files} files in {:?}", driver.born.elapsed());
    for file in (0..50_000).map(|_| inode(fastrand::u64(..files))) {
        let start = Instant::now();
        let at = driver.store.replica(file).unwrap().replica_state.committed;
        assert_eq!(
            driver.store.fragments(file, at, 0..1).unwrap().unwrap().load().unwrap().fragments.count(),
            1
        );
        times.push(start.elapsed());
    }
    report("read", times);
}

/// A minute of the store's own time, in which 600 clients make 2,000 small files a second in one directory, and each
/// is deleted after so many `tenths` of a second. Beside them, 6,000 log entries a second go to 500 hot files. Tombstones
/// are erased as a server would. All runs on one thread, and the report is of its processor time.
fn brief(folder: &Path, tenths: u64) {
    let mut driver = Driver::open(folder);
    driver.data = (0..FRAGMENT).map(|at| u8::from(at < 200)).collect();
    let (mut rng, mut living, mut erasing) = (fastrand::Rng::with_seed(0), VecDeque::new(), None);
    let mut next_numbers = Vec::from_iter((0..600).map(|client| (1 << 40) + (client << 22)));
    let name = |file: InodeId| Key(format!("draft-{:x}", file.scatter()).into());
    let [mut serving, mut syncing, mut background, mut longest] = [Duration::ZERO; 4];
    let (mut clock, mut reads) = (thread_time(), 0);
    let mut lap = move || {
        let before = std::mem::replace(&mut clock, thread_time());
        clock - before
    };
    for round in 0..12_000 {
        for _ in 0..10 {
            let number = &mut next_numbers[rng.usize(..600)];
            *number += 1;
            let file = InodeId::new(*number, SetId(0), false);
            reads += u64::from(!driver.store.is_in_memory(file));
            driver.write(file, 0, 1);
            driver.change(
                InodeId::ROOT,
                Change { items: [(name(file), Some("entry".into()))].into(), ..alive() },
            );
            living.push_back((round + 20 * tenths, file));
        }
        while let Some((_, file)) = living.pop_front_if(|(until, _)| *until <= round) {
            driver.change(InodeId::ROOT, Change { items: [(name(file), None)].into(), ..alive() });
            driver.change(
                file,
                Change { metadata: Metadata { life: Life::Gone, ..alive().metadata }, ..alive() },
            );
        }
        (0..30).for_each(|_| driver.write(inode(rng.u64(..500)), rng.u64(..4), 1));
        if round % 600 == 0 {
            if let Some(mut batch) = erasing.take().filter(|batch: &TombstoneBatch| !batch.inodes.is_empty())
            {
                for file in std::mem::take(&mut batch.inodes) {
                    if driver.store.replica(file).unwrap().is_tombstone() {
                        driver.store.log(file, WalRecord::Erase).unwrap();
                    }
                }
                driver.store.requeue_tombstones(batch);
            }
            erasing = Some(driver.store.oldest_tombstones(16_384).load().unwrap());
        }
        while driver.store.poll_synced().is_some() || driver.store.poll_unsettled().is_some() {}
        if round % 20 == 0 {
            driver.store.tick(sixfold_protocol::Instant(0) + Duration::from_millis(5 * round));
        }
        serving += lap();
        while let Some(job) = driver.store.poll_job() {
            let (handing_out, is_urgent, done) = (lap(), job.is_urgent(), job.run());
            *if is_urgent { &mut syncing } else { &mut background } += lap();
            driver.store.handle_done(done).unwrap();
            let taking_back = lap();
            (serving, longest) =
                (serving + handing_out + taking_back, longest.max(handing_out).max(taking_back));
        }
    }
    println!("{:?}", driver.store.stats());
    println!(
        "serving {serving:.2?}, of which {longest:.1?} at once; syncs {syncing:.2?}; other jobs {background:.2?}"
    );
    println!("{reads} new files had to wait for the index");
}

fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

fn alive() -> Change<FRAGMENT> {
    Change { metadata: Metadata::initial(InodeId::ROOT), ..Change::default() }
}

fn inode(number: u64) -> InodeId {
    InodeId((number + 2) << 12)
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|share| times[((times.len() - 1) as f64 * share) as usize]);
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim();
    println!("{what}: p50 {p50:.0?}, p99 {p99:.0?}, p99.9 {p999:.0?}, max {max:.0?}; peak memory {peak}");
}

/// A store with threads for its jobs.
struct Driver {
    store: Store,
    jobs: mpsc::Sender<Job>,
    done: mpsc::Receiver<Done>,
    inline: bool,
    born: Instant,
    ticked: Instant,
    data: Bytes,
}

impl Driver {
    fn open(folder: &Path) -> Self {
        let setting = |name, radix| u64::from_str_radix(&std::env::var(name).ok()?, radix).ok();
        let (volume, server) = (setting("VOLUME", 16).unwrap_or(1), setting("SERVER", 10).unwrap_or(0));
        let identity = Identity { volume: VolumeId(volume), server: ServerId(server as u16) };
        let born = Instant::now();
        let store = Store::open_or_format(
            FolderDisk::open(folder).unwrap(),
            identity,
            Options::default(),
            sixfold_store::Format::New,
        )
        .unwrap();
        let ((jobs, queue), (finish, done)) = (mpsc::channel::<Job>(), mpsc::channel());
        let queue = Arc::new(Mutex::new(queue));
        for (queue, finish) in std::iter::repeat_n((queue, finish), 8) {
            let next = move || queue.lock().recv().ok();
            thread::spawn(move || std::iter::from_fn(next).try_for_each(|job| finish.send(job.run()).ok()));
        }
        let data =
            std::iter::repeat_with(|| fastrand::u8(..)).take(BULK_FRAGMENTS as usize * FRAGMENT).collect();
        Self { store, jobs, done, inline: false, born, ticked: born, data }
    }

    /// Logs a log entry and the news that it is committed. A small one has a redundant fragment, as a client's
    /// would.
    fn write(&mut self, inode: InodeId, first: u64, fragments: u64) {
        let runs: Fragments =
            [(first, self.data.slice(..fragments as usize * FRAGMENT))].into_iter().collect();
        self.change(inode, Change { runs, ..alive() });
    }

    fn change(&mut self, inode: InodeId, change: Change<FRAGMENT>) {
        let prev = self.store.replica(inode).unwrap().replica_state.last;
        let version = Version { seq: prev.seq + 1, ..prev };
        let redundancy = if change.runs.count() == 1 {
            Redundancy::Neighbour(change.runs.clone())
        } else {
            Redundancy::None
        };
        let entry = LogEntry { version, prev, members: [None; 6], change, redundancy };
        self.store.log(inode, WalRecord::Accept(Arc::new(entry))).unwrap();
        self.store.log(inode, WalRecord::Committed(version)).unwrap();
    }

    fn sync(&mut self, inode: InodeId) {
        self.start_jobs();
        while self.store.position(inode).is_some() {
            self.wait();
        }
        while self.store.poll_synced().is_some() {}
    }

    fn wait(&mut self) {
        self.store.handle_done(self.done.recv().unwrap()).unwrap();
        self.start_jobs();
    }

    fn start_jobs(&mut self) {
        if self.ticked.elapsed() > Duration::from_millis(100) {
            self.ticked = Instant::now();
            self.store.tick(sixfold_protocol::Instant(0) + self.born.elapsed());
        }
        self.done.try_iter().for_each(|done| self.store.handle_done(done).unwrap());
        while let Some(job) = self.store.poll_job() {
            if self.inline && job.is_urgent() {
                self.store.handle_done(job.run()).unwrap();
            } else {
                self.jobs.send(job).unwrap();
            }
        }
    }
}
