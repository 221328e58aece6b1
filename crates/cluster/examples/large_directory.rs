//! Fills a new directory `large` with empty files, and times creates and lookups as it grows.
//!
//! Usage: `cargo run --release --example large_directory VOLUME-FILE ENTRIES`

use std::error::Error;
use std::ops::Range;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use sixfold_cluster::{Access, Connection, Options};
use sixfold_fs::NewInode;
use sixfold_fs::inode::Kind;
use sixfold_fs::item::Name;
use sixfold_protocol::InodeId;
use sixfold_protocol::access::Role;

/// Creates in flight while the directory is being filled.
const TASKS: u64 = 256;
/// Calls timed, one at a time, for each median.
const SAMPLES: u64 = 500;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, volume, entries] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: large_directory VOLUME-FILE ENTRIES".into());
    };
    let (access, entries) = (Access::load(volume.as_ref(), Role::Client)?, entries.parse::<u64>()?);
    let writer = Connection::open(&access, Options::default())?;
    let client = writer.client().clone();
    let (dir, _) = writer
        .block_on(async move { client.create(InodeId::ROOT, "large".into(), new(Kind::Directory)).await })?;

    let mut count = 0;
    for size in (3..).map(|power| 10u64.pow(power)).take_while(|&size| size <= entries) {
        let started = Instant::now();
        create(&writer, dir, count..size - SAMPLES)?;
        let rate = (size - SAMPLES - count) as f64 / started.elapsed().as_secs_f64();
        let one_create = median(|sample| create(&writer, dir, size - sample - 1..size - sample))?;
        count = size;

        // A new client has nothing cached.
        let reader = Connection::open(&access, Options::default())?;
        let one_lookup = median(|sample| {
            let client = reader.client().clone();
            reader.block_on(async move { client.lookup(dir, name(sample * size / SAMPLES)).await.map(drop) })
        })?;
        reader.close();
        println!(
            "{size:>9} entries: filled at {rate:.0}/s; create {one_create:.2?}, lookup {one_lookup:.2?}"
        );
    }
    writer.close();
    Ok(())
}

fn create(connection: &Connection, dir: InodeId, numbers: Range<u64>) -> sixfold_fs::Result<()> {
    let client = connection.client().clone();
    connection.block_on(async move {
        let task = async |first| {
            for number in (first..numbers.end).step_by(TASKS as usize) {
                client.create(dir, name(number), new(Kind::File)).await?;
            }
            Ok(())
        };
        try_join_all(numbers.clone().take(TASKS as usize).map(task)).await.map(drop)
    })
}

fn median(call: impl Fn(u64) -> sixfold_fs::Result<()>) -> sixfold_fs::Result<Duration> {
    let time = |sample| {
        let started = Instant::now();
        call(sample).map(|()| started.elapsed())
    };
    let mut times = (0..SAMPLES).map(time).collect::<Result<Vec<_>, _>>()?;
    times.sort();
    Ok(times[times.len() / 2])
}

fn name(number: u64) -> Name {
    format!("frame.{number:07}.exr").into()
}

fn new(kind: Kind) -> NewInode {
    NewInode { kind, mode: 0o755, uid: 0, gid: 0, device: 0, target: Name::new() }
}
