//! Times programs on many machines that take turns at one file, and checks that none of their changes is lost.
//!
//! Usage: `locks CASE MOUNT...`, with one program on each mount. It uses only the standard library, so `rustc -O` can
//! build it for any commit.
//!
//! | Case | What each program does |
//! |---|---|
//! | `lockf` | For four seconds: takes `lockf` on a log, appends a line, and unlocks |
//! | `unlocked` | The same appends with no lock, from one thread that goes round the mounts. No lock could be faster |
//! | `flock` | Once: opens a counter, takes `flock`, reads the counter, rewrites it, and closes it |
//! | `lockfile` | The same under a lock file that it makes with `O_EXCL`, trying again every 10 ms |

use std::fs::{self, File};
use std::io::{ErrorKind, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Barrier;
use std::time::{Duration, Instant};
use std::{env, process, thread};

const SPAN: Duration = Duration::from_secs(4);
const LINE: [u8; 100] = [b'x'; 100];
const RETRY_AFTER: Duration = Duration::from_millis(10);
const F_ULOCK: i32 = 0;
const F_LOCK: i32 = 1;

unsafe extern "C" {
    safe fn lockf(descriptor: i32, command: i32, length: i64) -> i32;
}

fn main() {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [case, mounts @ ..] = &arguments[..] else { panic!("usage: locks CASE MOUNT...") };
    let name = format!("locks-{}", process::id());
    let files: Vec<_> = mounts.iter().map(|mount| Path::new(mount).join(&name).join("file")).collect();
    fs::create_dir(files[0].parent().unwrap()).unwrap();
    File::create(&files[0]).unwrap();
    let figures = match case.as_str() {
        "lockf" => append_under_lockf(&files),
        "unlocked" => append_in_turn(&files),
        "flock" => count(&files, under_flock),
        "lockfile" => count(&files, under_lock_file),
        _ => panic!("there is no case called {case}"),
    };
    println!("case={case} mounts={} {figures}", mounts.len());
}

/// Runs `program` on each of `files`, all starting at once.
fn together<T: Send>(files: &[PathBuf], program: impl Fn(&Path) -> T + Sync) -> Vec<T> {
    let start = Barrier::new(files.len());
    let run = |file| {
        start.wait();
        program(file)
    };
    thread::scope(|scope| {
        let threads: Vec<_> = files.iter().map(|file| scope.spawn(|| run(file))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn append_in_turn(files: &[PathBuf]) -> String {
    let logs = Vec::from_iter(files.iter().map(|path| File::options().append(true).open(path).unwrap()));
    let began = Instant::now();
    let turns = logs.iter().cycle().take_while(|_| began.elapsed() < SPAN);
    let total = turns.map(|mut log| log.write_all(&LINE).unwrap()).count();
    format!("per_s={:.0}", total as f64 / began.elapsed().as_secs_f64())
}

fn append_under_lockf(files: &[PathBuf]) -> String {
    let began = Instant::now();
    let waits = together(files, |path| {
        let (mut log, mut waits) = (File::options().append(true).open(path).unwrap(), Vec::new());
        while began.elapsed() < SPAN {
            let asked = Instant::now();
            assert_eq!(lockf(log.as_raw_fd(), F_LOCK, 0), 0);
            waits.push(asked.elapsed());
            log.write_all(&LINE).unwrap();
            // `lockf` covers the bytes from the offset on, and the append has moved the offset.
            log.rewind().unwrap();
            assert_eq!(lockf(log.as_raw_fd(), F_ULOCK, 0), 0);
        }
        waits
    });
    let (seconds, turns) = (began.elapsed().as_secs_f64(), Vec::from_iter(waits.iter().map(Vec::len)));
    let total: usize = turns.iter().sum();
    assert_eq!(fs::metadata(&files[0]).unwrap().len() as usize, total * LINE.len());
    format!(
        "per_s={:.0} fewest_turns={} most_turns={} longest_wait_ms={}",
        total as f64 / seconds,
        turns.iter().min().unwrap(),
        turns.iter().max().unwrap(),
        waits.iter().flatten().max().unwrap().as_millis()
    )
}

fn count(files: &[PathBuf], program: fn(&Path)) -> String {
    fs::write(&files[0], 0u64.to_le_bytes()).unwrap();
    // By now the file is at rest, as the state of a job is when its tasks end.
    thread::sleep(Duration::from_secs(2));
    let began = Instant::now();
    together(files, program);
    let time = began.elapsed();
    assert_eq!(fs::read(&files[0]).unwrap(), (files.len() as u64).to_le_bytes());
    format!("all_done_ms={}", time.as_millis())
}

fn under_flock(path: &Path) {
    let counter = open(path);
    counter.lock().unwrap();
    increment(&counter);
}

fn under_lock_file(path: &Path) {
    let lock = path.with_extension("lock");
    while let Err(error) = File::create_new(&lock) {
        assert_eq!(error.kind(), ErrorKind::AlreadyExists);
        thread::sleep(RETRY_AFTER);
    }
    increment(&open(path));
    fs::remove_file(lock).unwrap();
}

fn open(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

fn increment(counter: &File) {
    let mut bytes = [0; 8];
    counter.read_exact_at(&mut bytes, 0).unwrap();
    counter.write_all_at(&(u64::from_le_bytes(bytes) + 1).to_le_bytes(), 0).unwrap();
}
