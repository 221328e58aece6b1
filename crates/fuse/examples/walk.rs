//! Times the walk of a path six names deep: alone, now and then, from many threads, and beside a stream.
//!
//! Usage: `walk MOUNT PID [CASE...]`, where `PID` is the mount's process. Times are in microseconds, and `cpu` is the
//! mount's processor time for each call. It uses only the standard library, so `rustc -O` can build it for any commit.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, process, thread};

const CASES: [&str; 9] = ["stat", "missing", "reopen", "cat", "seldom", "4", "16", "writing", "reading"];
const SPAN: Duration = Duration::from_millis(700);
const CHUNK: usize = 1020 << 10;
/// More than a mount's cache holds.
const STREAM_CHUNKS: usize = 160;

fn main() {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [mount, pid, chosen @ ..] = &arguments[..] else { panic!("usage: walk MOUNT PID [CASE...]") };
    let top = Path::new(mount).join(format!("walk-{}", process::id()));
    let (file, stream) = (top.join("b/c/d/e/file"), top.join("stream"));
    fs::create_dir_all(file.parent().unwrap()).unwrap();
    fs::write(&file, [1; 4096]).unwrap();
    let stream = File::create_new(stream).unwrap();
    let write = |at, chunk: &mut [u8]| stream.write_all_at(chunk, at).unwrap();
    let stat = || assert_eq!(fs::metadata(&file).unwrap().len(), 4096);
    // Some kernels keep threads on one core until those have been busy for a while.
    time(pid, 1, Duration::ZERO, stat);

    for case in CASES.iter().filter(|case| chosen.is_empty() || chosen.iter().any(|name| name == *case)) {
        let alone = |call: &(dyn Fn() + Sync)| time(pid, 1, Duration::ZERO, call);
        let figures = match *case {
            "stat" => alone(&stat),
            "missing" => alone(&|| assert!(!file.with_file_name("missing").exists())),
            "reopen" => alone(&|| {
                File::options().write(true).open(&file).unwrap().write_all_at(&[2; 100], 7).unwrap()
            }),
            "cat" => alone(&|| assert_eq!(fs::read(&file).unwrap().len(), 4096)),
            "seldom" => time(pid, 1, Duration::from_millis(7), stat),
            "writing" => beside(write, || alone(&stat)),
            "reading" => {
                (0..STREAM_CHUNKS).for_each(|index| write((index * CHUNK) as u64, &mut vec![3; CHUNK]));
                beside(|at, chunk| stream.read_exact_at(chunk, at).unwrap(), || alone(&stat))
            }
            threads => time(pid, threads.parse().unwrap(), Duration::ZERO, stat),
        };
        print!("{case}: {figures}; ");
    }
    println!();
    fs::remove_dir_all(top).unwrap();
}

/// Makes a call again and again in each of some threads.
fn time(pid: &str, threads: usize, pause: Duration, call: impl Fn() + Sync) -> String {
    let (end, before) = (Instant::now() + SPAN, processor_time(pid));
    let repeat = || {
        let mut times = Vec::new();
        while Instant::now() < end {
            let began = Instant::now();
            call();
            times.push(began.elapsed().as_micros());
            thread::sleep(pause);
        }
        times
    };
    let mut times: Vec<_> = thread::scope(|scope| {
        let running: Vec<_> = (0..threads).map(|_| scope.spawn(repeat)).collect();
        running.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    times.sort_unstable();
    let (calls, cpu) = (times.len(), processor_time(pid).saturating_sub(before).as_micros() as usize);
    format!("p50 {} p99 {} calls {calls} cpu {}", times[calls / 2], times[calls * 99 / 100], cpu / calls)
}

/// Runs `timing` while another thread moves chunk after chunk, and adds that thread's speed.
fn beside(transfer: impl Fn(u64, &mut [u8]) + Sync, timing: impl FnOnce() -> String) -> String {
    let (is_over, began) = (AtomicBool::new(false), Instant::now());
    thread::scope(|scope| {
        let stream = scope.spawn(|| {
            let (mut chunk, mut chunks) = (vec![3; CHUNK], 0);
            while !is_over.load(Ordering::Relaxed) {
                transfer((chunks % STREAM_CHUNKS * CHUNK) as u64, &mut chunk);
                chunks += 1;
            }
            chunks * CHUNK / began.elapsed().as_micros() as usize
        });
        let figures = timing();
        is_over.store(true, Ordering::Relaxed);
        format!("{figures} MB/s {}", stream.join().unwrap())
    })
}

/// By the scheduler's own count, over all threads.
fn processor_time(pid: &str) -> Duration {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    let lines = threads.filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("schedstat")).ok());
    lines.map(|line| Duration::from_nanos(line.split(' ').next().unwrap().parse().unwrap())).sum()
}
