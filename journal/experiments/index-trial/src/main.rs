//! Runs the real store on one of four indexes. Usage: index-trial ours|rocksdb|fjall|redb EMPTY-FOLDER FILES

mod adapters;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use sixfold_protocol::entry::{Change, LogEntry, Redundancy};
use sixfold_protocol::item::Key;
use sixfold_protocol::message::Space;
use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::{FRAGMENT, InodeId, ServerId, SetId, Version, VolumeId};
use sixfold_store::{
    Cache, Disk, FileName, FolderDisk, Format, Identity, Index, Options, Store, StoreError, WalRecord,
};

const NAMES_IN_DIRECTORY: u64 = 100;
const READS: u64 = 100_000;

/// A folder whose index is the named library's.
struct Trial(FolderDisk, String, PathBuf);

macro_rules! as_the_folder_does {
    ($($name:ident($($argument:ident: $type:ty),*) -> $output:ty;)*) => {$(
        fn $name(&self, $($argument: $type),*) -> io::Result<$output> { self.0.$name($($argument),*) }
    )*};
}

impl Disk for Trial {
    as_the_folder_does! {
        files() -> Vec<FileName>;
        length(file: FileName) -> u64;
        read(file: FileName, offset: u64, buffer: &mut [u8], cache: Cache) -> ();
        write_and_sync(file: FileName, offset: u64, bytes: &[u8]) -> ();
        sync(file: FileName) -> ();
        shorten(file: FileName, length: u64) -> ();
        punch(file: FileName, ranges: &[Range<u64>]) -> bool;
        remove(file: FileName) -> ();
        set_aside() -> ();
        has_aside() -> bool;
        discard_aside() -> ();
        space() -> Space;
        free_files() -> u64;
    }

    fn open_index(&self) -> Result<Box<dyn Index>, StoreError> {
        Ok(match &*self.1 {
            "ours" => self.0.open_index()?,
            "rocksdb" => Box::new(adapters::Rocks::open(&self.2)?),
            "fjall" => Box::new(adapters::Fjall::open(&self.2)?),
            "redb" => Box::new(adapters::Redb::open(&self.2)?),
            other => panic!("no adapter is called {other}"),
        })
    }
}

fn main() {
    let [_, library, folder, files] = Vec::from_iter(std::env::args()).try_into().expect("three arguments");
    let (files, index) = (files.parse::<u64>().unwrap(), Path::new(&folder).join("sixfold-store/index"));
    let disk = || Trial(FolderDisk::open(&folder).unwrap(), library.clone(), index.clone());
    let identity = Identity { volume: VolumeId(1), server: ServerId(0) };
    let options = Options { scrub_bytes_per_second: 0, ..Options::default() };
    let open = || Store::open_or_format(disk(), identity, options, Format::New).unwrap();

    let mut store = open();
    time("fill", &index, || {
        (0..files).for_each(|number| create(&mut store, number));
        rest(&mut store);
    });
    drop(store);
    for file in files_in(&index) {
        rustix::fs::fadvise(fs::File::open(file).unwrap(), 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
    let mut store = time("open", &index, open);
    time("read", &index, || {
        for number in (0..READS).map(|read| read * 7_919_777 % files) {
            let read = store.fragments(file(number), version(1), 0..1).unwrap().unwrap();
            assert_eq!(read.load().unwrap().fragments.count(), 1);
        }
    });
    time("list", &index, || {
        for number in (0..files).step_by(NAMES_IN_DIRECTORY as usize) {
            let page = store.items(directory(number), version(NAMES_IN_DIRECTORY), Key::all()).unwrap();
            assert_eq!(page.unwrap().load().unwrap().items.len() as u64, NAMES_IN_DIRECTORY);
        }
    });
    time("delete", &index, || {
        for number in (0..files).step_by(5) {
            learn(&mut store, file(number), 2, Change { metadata: Metadata::deleted(), ..Change::default() });
            store.log(file(number), WalRecord::Erase).unwrap();
        }
        rest(&mut store);
    });
    drop(store);
    let digest = || {
        let (index, mut hasher) = (disk().open_index()?, DefaultHasher::new());
        index.scan(vec![0]..vec![u8::MAX]).try_for_each(|row| row.map(|row| row.hash(&mut hasher)))?;
        Ok::<_, StoreError>(hasher.finish())
    };
    let sound = time("scan", &index, digest).unwrap();
    flip_bits(&index);
    match std::panic::catch_unwind(digest) {
        Ok(Ok(found)) if found == sound => println!("flipped bits: harmless"),
        Ok(Ok(_)) => println!("flipped bits: WRONG ROWS, and no error"),
        Ok(Err(_)) => println!("flipped bits: an error"),
        Err(_) => println!("flipped bits: a panic"),
    }
}

fn file(number: u64) -> InodeId {
    InodeId::new(1000 + number, SetId(0), false)
}

fn directory(number: u64) -> InodeId {
    InodeId::new(1000 + number / NAMES_IN_DIRECTORY, SetId(0), true)
}

fn version(seq: u64) -> Version {
    Version { seq, ..Version::ZERO }
}

/// A file of 100 bytes, and its name.
fn create(store: &mut Store, number: u64) {
    let metadata = Metadata { state: vec![7; 60].into(), ..Metadata::initial(InodeId::ROOT) };
    let runs = [(0, [vec![1; 100], vec![0; FRAGMENT - 100]].concat().into())].into_iter().collect();
    learn(store, file(number), 1, Change { metadata: metadata.clone(), runs, ..Change::default() });
    let items = [(Key::new(1, format!("frame-{number:09}.exr").as_bytes()), Some(vec![3; 12].into()))].into();
    let seq = number % NAMES_IN_DIRECTORY + 1;
    learn(store, directory(number), seq, Change { metadata, items, ..Change::default() });
}

fn learn(store: &mut Store, inode: InodeId, seq: u64, change: Change<FRAGMENT>) {
    let (members, redundancy) = ([None; 6], Redundancy::None);
    let entry = LogEntry { version: version(seq), prev: version(seq - 1), members, change, redundancy };
    store.log(inode, WalRecord::Learn(entry.into())).unwrap();
    if store.stats().records % 4096 < 2 {
        run_jobs(store);
    }
}

fn run_jobs(store: &mut Store) {
    while let Some(job) = store.poll_job() {
        store.handle_done(job.run()).unwrap();
    }
}

fn rest(store: &mut Store) {
    for minute in 0..3 {
        store.tick(sixfold_protocol::Instant(0) + Duration::from_mins(minute));
        run_jobs(store);
    }
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

fn bytes_of(file: &PathBuf) -> u64 {
    file.metadata().map_or(0, |metadata| metadata.blocks() * 512)
}

/// Flips a bit at each of five places in the index's largest file.
fn flip_bits(index: &Path) {
    let path = files_in(index).into_iter().max_by_key(bytes_of).unwrap();
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(&path).unwrap(), [0]);
    for offset in (1..=5).map(|part| bytes_of(&path) / 8 * part / 4096 * 4096 + 1000) {
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    }
}

fn time<T>(step: &str, index: &Path, work: impl FnOnce() -> T) -> T {
    let fact = |file: &str, name: &str| -> u64 {
        let text = fs::read_to_string(file).unwrap();
        text.split_once(name).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
    };
    let processor =
        || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime)).unwrap();
    let (started, used, written) = (Instant::now(), processor(), fact("/proc/self/io", "wchar:"));
    let output = work();
    println!(
        "{step:6} {:7.2} s, processor {:6.2} s, written {:5} MB, index {:4} MB, peak memory {:4} MB",
        started.elapsed().as_secs_f64(),
        (processor() - used).as_secs_f64(),
        (fact("/proc/self/io", "wchar:") - written) / 1_000_000,
        files_in(index).iter().map(bytes_of).sum::<u64>() / 1_000_000,
        fact("/proc/self/status", "VmHWM:") / 1000,
    );
    output
}
