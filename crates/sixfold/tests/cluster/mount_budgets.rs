//! What a mount spends on its own machine: requests from the kernel, hand-offs between threads, and the threads themselves.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::thread;

use rustix::fs::{AtFlags, Mode, OFlags, openat, statat};
use sixfold_protocol::SET_SIZE;
use sixfold_protocol::timing::LEASE_AFTER;

use crate::posix::together;
use crate::support::{Cluster, Node, eventually};

const FIRST_PORT: u16 = 27600;
const IDLE_THREADS: usize = 14;
const SAMPLES: usize = 41;
/// The threads to which a task hands its reads of `/proc`.
const HELPERS: [&str; 3] = ["call-reader", "proc-reader", "memory-reader"];

/// The name of each of mount 0's threads, and how often it has got a processor.
fn threads(cluster: &Cluster) -> Vec<(String, u64)> {
    let folder = format!("/proc/{}/task", cluster.pid(Node::Client(0)).unwrap().as_raw_nonzero());
    let describe = |thread: fs::DirEntry| {
        let read = |file| fs::read_to_string(thread.path().join(file)).ok();
        Some((read("comm")?.trim().into(), read("schedstat")?.split_whitespace().last()?.parse().ok()?))
    };
    fs::read_dir(folder).unwrap().flatten().filter_map(describe).collect()
}

fn hand_offs(cluster: &Cluster) -> u64 {
    threads(cluster).into_iter().filter(|(name, _)| HELPERS.contains(&&**name)).map(|(_, runs)| runs).sum()
}

/// The sum of those of mount 0's metrics whose lines `count`.
fn metric(cluster: &Cluster, counts: fn(&&str) -> bool) -> u64 {
    let (mut scrape, mut page) =
        (TcpStream::connect((cluster.host, FIRST_PORT + SET_SIZE as u16)).unwrap(), String::new());
    scrape.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    scrape.read_to_string(&mut page).unwrap();
    page.lines().filter(counts).map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

/// A program does not wait for the release of a file that it has closed, so the requests for closes are left out.
fn requests(cluster: &Cluster) -> u64 {
    metric(cluster, |it| it.starts_with("sixfold_mount_call_seconds_count") && !it.contains("close"))
}

/// The median of what a `call` on mount 0 adds to a `total`. What `prepare` does is not counted.
fn median(total: impl Fn() -> u64, prepare: impl Fn(usize), call: impl Fn(usize)) -> u64 {
    let mut samples: [u64; SAMPLES] = std::array::from_fn(|sample| {
        prepare(sample);
        let before = total();
        call(sample);
        total().saturating_sub(before)
    });
    samples.sort_unstable();
    samples[SAMPLES / 2]
}

/// The requests of a `call` on mount 0, and whether it needs a look at its caller.
fn cost(cluster: &Cluster, prepare: impl Fn(usize), call: impl Fn()) -> (u64, bool) {
    let requests = median(|| requests(cluster), &prepare, |_| call());
    (requests, median(|| hand_offs(cluster), &prepare, |_| call()) > 0)
}

#[test]
fn common_calls_keep_to_their_requests_and_looks() {
    let cluster = &Cluster::up(&format!("--sets 1 --metrics-port {FIRST_PORT}"));
    for dir in ["a/b", "busy"] {
        fs::create_dir_all(cluster.path(1, dir)).unwrap();
        fs::write(cluster.path(1, &format!("{dir}/file")), [1; 5000]).unwrap();
    }
    thread::sleep(2 * LEASE_AFTER);
    let top = File::open(cluster.path(0, "")).unwrap();
    let stat = |path| statat(&top, path, AtFlags::empty()).map(drop);
    let open = |path, flags| File::from(openat(&top, path, flags, Mode::RWXU).unwrap());
    let (quiet, file) = (|_| (), open("a/b/file", OFlags::RDONLY));
    let read = |file: &File, offset| _ = file.read_at(&mut [0; 200], offset).unwrap();

    assert_eq!(cost(cluster, quiet, || stat("a/b/file").unwrap()), (7, false), "a stat");
    assert_eq!(cost(cluster, quiet, || _ = stat("a/b/none").unwrap_err()), (6, false), "a missing name");
    assert_eq!(cost(cluster, quiet, || read(&file, 0)), (1, false), "a read");
    assert_eq!(cost(cluster, quiet, || read(&file, 5000)), (1, false), "a read at the end");
    assert_eq!(cost(cluster, quiet, || read(&open("a/b/file", OFlags::RDONLY), 0)), (9, false), "an open");

    // A short read may be a ring's, an append may have flags, and a check of a busy inode may be a `stat` of it.
    assert_eq!(cost(cluster, quiet, || read(&file, 4900)).0, 1, "a short read");
    let log = open("log", OFlags::CREATE | OFlags::WRONLY | OFlags::APPEND);
    assert_eq!(cost(cluster, quiet, || (&log).write_all(&[1; 300]).unwrap()).0, 1, "a lone append");
    let change_directory = |sample| fs::write(cluster.path(1, &format!("busy/{sample}")), "").unwrap();
    assert_eq!(cost(cluster, change_directory, || stat("busy/file").unwrap()).0, 5, "a busy directory");
    let change_file = |sample| fs::write(cluster.path(1, "busy/0"), format!("{sample}")).unwrap();
    assert_eq!(cost(cluster, change_file, || stat("busy/0").unwrap()).0, 5, "a hot file");
}

/// These opens are `open` where the processor has that call, as with musl. The C library here would use `openat`.
#[test]
fn opens_ask_the_homes_only_for_what_they_need() {
    let cluster = &Cluster::up(&format!("--sets 1 --metrics-port {FIRST_PORT}"));
    let (here, there) = (|name: &str| cluster.path(0, name), |name: &str| cluster.path(1, name));
    ["quiet", "busy"].into_iter().for_each(|dir| fs::create_dir(there(dir)).unwrap());
    (0..SAMPLES).for_each(|sample| fs::write(there(&format!("quiet/{sample}")), [1; 5000]).unwrap());
    ["quiet/hot", "busy/file"].into_iter().for_each(|name| fs::write(there(name), "x").unwrap());
    thread::sleep(2 * LEASE_AFTER);
    let forwarded = || metric(cluster, |line| line.starts_with("sixfold_client_forwarded"));
    let open = |name: &str, flags| File::from(rustix::fs::open(here(name), flags, Mode::RWXU).unwrap());
    let cat = |name: &str| assert_ne!(open(name, OFlags::RDONLY).read_at(&mut [0; 9000], 0).unwrap(), 0);

    assert_eq!(median(forwarded, |_| (), |sample| cat(&format!("quiet/{sample}"))), 1, "a cold file");

    let change_directory = |sample| fs::write(there(&format!("busy/{sample}")), "").unwrap();
    assert_eq!(median(forwarded, change_directory, |_| cat("busy/file")), 0, "a busy directory");

    let theirs = File::options().write(true).open(there("quiet/hot")).unwrap();
    let write = |file: &File| file.write_all_at(b"y", 0).unwrap();
    let reopen = |_| write(&open("quiet/hot", OFlags::RDWR));
    assert_eq!(median(forwarded, |_| write(&theirs), reopen), 1, "a write to a hot file");

    // The name, the permissions, the size from which notices count, and the bytes.
    let publish = |_| {
        fs::write(there("draft"), "z").unwrap();
        fs::rename(there("draft"), there("busy/latest")).unwrap();
    };
    assert!(median(forwarded, publish, |_| cat("busy/latest")) <= 4, "a file that has just been published");

    // The kernel has an older file under the name, and so asks twice.
    let prepare = |sample| {
        cat("busy/latest");
        publish(sample);
        File::create(here("busy/mine")).unwrap();
    };
    let refused = |_| assert!(fs::rename(here("busy/mine"), here("busy/latest/")).is_err());
    assert!(median(forwarded, prepare, refused) <= 2, "the lookups of a replace");
}

#[test]
fn a_mount_idles_with_few_threads_and_returns_to_that() {
    let cluster = &Cluster::up("--sets 1");
    let count = || threads(cluster).len();
    eventually("the mount has few threads", || count() <= IDLE_THREADS);
    together(16, |index| {
        let name = index.to_string();
        let there = File::create(cluster.path(1, &name)).unwrap();
        let _here = File::options().read(true).write(true).open(cluster.path(0, &name)).unwrap();
        (0..20).for_each(|round| there.set_len(round % 2 * 9000).unwrap());
    });
    assert!(count() > IDLE_THREADS, "the burst has needed no thread");
    eventually("the mount has few threads again", || count() <= IDLE_THREADS);
}
