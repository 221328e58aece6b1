//! The budgets for looks and writes, counted by the metrics of real mounts and servers.
//!
//! On a busy machine a few answers come late and are asked for again. So each system call is made on many files, and the
//! median is what must meet the budget. The simulator's `round_trips/budgets.rs` has the exact counts.

use std::fs::{self, File};
use std::io::{Read, Seek, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::thread;

use sixfold_protocol::SET_SIZE;
use sixfold_protocol::timing::LEASE_AFTER;

use crate::support::{Cluster, noise};

const FIRST_PORT: u16 = 27500;
const SAMPLES: usize = 21;

/// What a mount sent, leaving out renewals, and how often one server synced its WAL.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Cost {
    to_a_home: u64,
    log_entries: u64,
    locks_and_fetches: u64,
    syncs: u64,
}

const FREE: Cost = Cost { to_a_home: 0, log_entries: 0, locks_and_fetches: 0, syncs: 0 };
const ONE_REQUEST: Cost = Cost { to_a_home: 1, ..FREE };
const WRITE_AT_HOME: Cost = Cost { syncs: 1, ..ONE_REQUEST };
const WRITE_UNDER_LOCK: Cost = Cost { log_entries: 1, syncs: 1, ..FREE };

/// Some counters of one node. The servers come first, and then the mounts.
fn counters<const N: usize>(cluster: &Cluster, node: usize, names: [&str; N]) -> [u64; N] {
    let (mut scrape, mut page) =
        (TcpStream::connect((cluster.host, FIRST_PORT + node as u16)).unwrap(), String::new());
    scrape.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    scrape.read_to_string(&mut page).unwrap();
    names.map(|name| {
        let value = page.lines().find_map(|line| line.strip_prefix(&format!("sixfold_{name}_total ")));
        value.unwrap_or_else(|| panic!("no {name} in {page}")).parse().unwrap()
    })
}

/// The median cost to mount 1 of `work` on each sample. What `prepare` does for a sample is not counted.
fn cost<T>(cluster: &Cluster, prepare: impl Fn(usize) -> T, work: impl Fn(T)) -> Cost {
    let totals = || {
        let names = ["client_forwarded", "client_entries", "client_terms", "client_fetches"];
        let [forwarded, entries, terms, fetches] = counters(cluster, SET_SIZE + 1, names);
        [forwarded, entries, terms + fetches, counters(cluster, 0, ["store_syncs"])[0]]
    };
    let mut samples: [[u64; 4]; SAMPLES] = std::array::from_fn(|sample| {
        let (prepared, before) = (prepare(sample), totals());
        work(prepared);
        let after = totals();
        std::array::from_fn(|index| after[index] - before[index])
    });
    let [to_a_home, log_entries, locks_and_fetches, syncs] = std::array::from_fn(|index| {
        samples.sort_by_key(|sample| sample[index]);
        samples[SAMPLES / 2][index]
    });
    Cost { to_a_home, log_entries, locks_and_fetches, syncs }
}

#[test]
fn looks_and_writes_keep_to_their_budgets() {
    let cluster = &Cluster::up(&format!("--sets 1 --mounts 3 --metrics-port {FIRST_PORT}"));
    let (contents, line) = (noise(1, 20_000), noise(2, 300));
    for dir in 0..SAMPLES {
        fs::create_dir(cluster.path(0, &dir.to_string())).unwrap();
        (0..10).for_each(|file| fs::write(cluster.path(0, &format!("{dir}/{file}")), &contents).unwrap());
    }
    // Nothing is leased until it has gone unchanged for a while.
    thread::sleep(2 * LEASE_AFTER);
    let path = |mount, dir: usize, name: &str| cluster.path(mount, &format!("{dir}/{name}"));
    let walked_to = |name: &'static str| {
        move |dir| {
            fs::metadata(path(1, dir, "")).unwrap();
            path(1, dir, name)
        }
    };

    for expected in [ONE_REQUEST, FREE] {
        let stat = cost(cluster, walked_to("0"), |file| _ = fs::metadata(file).unwrap());
        let read = cost(cluster, walked_to("0"), |file| assert_eq!(fs::read(file).unwrap(), contents));
        let cat = cost(cluster, walked_to("4"), |file| assert_eq!(fs::read(file).unwrap(), contents));
        let list = cost(cluster, walked_to(""), |dir| {
            let entries = Vec::from_iter(fs::read_dir(dir).unwrap());
            entries.into_iter().for_each(|entry| _ = entry.unwrap().metadata().unwrap());
        });
        assert_eq!([stat, read, cat, list], [expected; 4]);
    }

    let open = |mount, dir, name| File::options().write(true).open(path(mount, dir, name)).unwrap();
    let write = |file: &File| file.write_all_at(&line, 4000).unwrap();
    assert_eq!(cost(cluster, |dir| open(1, dir, "1"), |file| write(&file)), WRITE_AT_HOME, "occasional");

    // Only a quick writer gets the lock, so no scrape comes between these writes.
    let kept_writing = |dir| {
        let file = open(1, dir, "2");
        (0..11).for_each(|_| write(&file));
        file
    };
    assert_eq!(cost(cluster, kept_writing, |file| write(&file)), WRITE_UNDER_LOCK, "alone");

    let [hot, elsewhere] = [1, 2].map(|mount| open(mount, 0, "3"));
    let others_turn = |_| {
        write(&elsewhere);
        fs::read(path(0, 0, "3")).unwrap();
        &hot
    };
    let recalls =
        || (0..SET_SIZE).map(|it| counters(cluster, it, ["client_leases_recalled"])[0]).sum::<u64>();
    write(others_turn(0));
    let before = recalls();
    assert_eq!(cost(cluster, others_turn, write), WRITE_AT_HOME, "hot");
    assert!(recalls() - before < SAMPLES as u64 / 2, "hot writes recall leases");

    // The kernel asks about a file several times on its way to it, but only one answer needs the size.
    assert_eq!(cost(cluster, others_turn, |_| _ = fs::metadata(path(1, 0, "3"))), ONE_REQUEST, "hot stat");
    let reopen = |_| _ = File::options().read(true).write(true).open(path(1, 0, "3")).unwrap();
    assert_eq!(cost(cluster, others_turn, reopen), FREE, "hot open");
    let reopen = |_| _ = File::options().append(true).open(path(1, 0, "3")).unwrap();
    assert_eq!(cost(cluster, others_turn, reopen), FREE, "hot open for writing");

    // Each machine's reference lasts through the other's notices.
    let log = |mount| {
        let mut file = File::options().append(true).open(path(mount, 0, "5")).unwrap();
        file.write_all(&line).unwrap();
        file.stream_position().unwrap()
    };
    let append = |end| assert_eq!(log(1), end + line.len() as u64);
    assert_eq!(cost(cluster, |_| log(2), append), WRITE_AT_HOME, "hot append with its open and close");
}
