//! A mapped file is one memory on all machines, and a store that cannot be saved is reported.

use std::fs::{self, File};
use std::io::{Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use memmap2::{Mmap, MmapOptions};
use rustix::fs::{MemfdFlags, copy_file_range, memfd_create, sendfile};
use rustix::io::Errno;
use rustix::process::Signal;

use super::mappings::{contents, map, shared_file};
use super::programs::Sqlite;
use super::saved_stores::saved_stripes;
use super::{errno, may_switch_user, open, shell, together};
use crate::support::{Cluster, Node, eventually, noise};

fn rounds(seconds: u64) -> impl Iterator<Item = u64> {
    let began = Instant::now();
    (1..).take_while(move |_| began.elapsed() < Duration::from_secs(seconds))
}

#[test]
fn atomic_additions_on_three_machines_all_count() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    open(&cluster, 0).set_len(8).unwrap();
    let counts = together(6, |index| {
        let mut page = map(&open(&cluster, index % 3));
        // SAFETY: a page is aligned, and every access to it is atomic.
        let counter = unsafe { AtomicU64::from_ptr(page.as_mut_ptr().cast()) };
        rounds(3).map(|_| counter.fetch_add(1, Ordering::SeqCst)).fold(0, |count, _| count + 1)
    });
    assert!(counts.iter().all(|&count| count > 1000), "a machine has had no turn: {counts:?}");
    assert_eq!(contents(&cluster), counts.iter().sum::<u64>().to_ne_bytes());
}

#[test]
fn sqlite_in_wal_mode_keeps_the_racing_commits_of_three_machines() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    let connect = |mount| {
        let mut user = Sqlite::open_in(&cluster.path(mount, ""));
        user.run("pragma busy_timeout = 60000; pragma mmap_size = 100000000;");
        user
    };
    let mut first = connect(0);
    assert_eq!(first.run("pragma journal_mode = wal; create table takes (number, filler);"), "wal");
    together(3, |mount| {
        let mut user = connect(mount);
        user.run("pragma wal_autocheckpoint = 20;");
        for _ in 0..30 {
            assert_eq!(user.run("insert into takes select count(*), randomblob(500) from takes;"), "");
        }
    });
    let check = "select count(*), count(distinct number) from takes; pragma integrity_check;";
    assert_eq!(first.run(check), "90|90\nok");
}

#[test]
fn a_read_and_a_mapping_elsewhere_see_a_store_with_no_msync() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    fs::write(cluster.path(0, "file"), [0]).unwrap();
    let mut page = map(&open(&cluster, 0));
    // SAFETY: any bytes will do.
    let view = unsafe { Mmap::map(&File::open(cluster.path(2, "file")).unwrap()) }.unwrap();
    for value in 1..50 {
        *std::hint::black_box(&mut page[0]) = value;
        let seen = if value % 3 == 0 { contents(&cluster)[0] } else { std::hint::black_box(&view)[0] };
        assert_eq!(seen, value);
    }
}

#[test]
fn a_write_back_leaves_an_mtime_that_was_set_after_its_store() {
    let (_cluster, here, there) = shared_file(b"old");
    let (mut page, time) = (map(&here), UNIX_EPOCH + Duration::from_secs(1000));
    for setter in [&here, &there] {
        page[0] += 1;
        setter.set_modified(time).unwrap();
        page.flush().unwrap();
        assert_eq!(there.metadata().unwrap().modified().unwrap(), time);
    }
}

#[test]
fn a_syncfs_on_roots_mount_waits_until_stores_are_saved() {
    if !may_switch_user() {
        return;
    }
    let (cluster, here, _) = shared_file(b"old");
    check_that_syncfs_waits(&cluster, &here);
}

#[test]
#[ignore = "known issue: early-syncfs"]
fn a_syncfs_on_an_old_kernel_waits_until_stores_are_saved() {
    let cluster = Cluster::up("--sets 1");
    cluster.mount_as_on_an_old_kernel(0);
    let file = File::create_new(cluster.path(0, "file")).unwrap();
    file.set_len(1).unwrap();
    check_that_syncfs_waits(&cluster, &file);
}

fn check_that_syncfs_waits(cluster: &Cluster, here: &File) {
    let mut page = map(here);
    page[0] = b'x';
    cluster.pause(Node::Client(0));
    thread::scope(|scope| {
        let sync = scope.spawn(|| rustix::fs::syncfs(here).unwrap());
        thread::sleep(Duration::from_secs(2));
        let has_waited = !sync.is_finished();
        cluster.signal(Node::Client(0), Signal::CONT);
        assert!(has_waited, "syncfs has returned before the store was saved");
    });
}

#[test]
fn a_syncfs_saves_stores_on_a_mount_that_is_covered_or_has_left_its_path() {
    if !may_switch_user() {
        return;
    }
    for hide in ["mount -t tmpfs none 0", "umount -l 0"] {
        let (cluster, here, _) = shared_file(b"");
        here.set_len(1).unwrap();
        let (inode, mut page) = (here.metadata().unwrap().ino(), map(&here));
        shell(&cluster.dir.join("mnt"), hide);
        page[0] = b'x';
        let sync = thread::spawn(move || rustix::fs::syncfs(here));
        eventually("syncfs returns", || sync.is_finished());
        assert_eq!(sync.join().unwrap(), Ok(()));
        assert_eq!(saved_stripes(&cluster, inode), 1, "the store is unsaved");
        if hide.starts_with("mount") {
            shell(&cluster.dir.join("mnt"), "umount 0");
        }
    }
}

#[test]
fn stores_outlive_a_crash_of_their_mount_right_after_a_syncfs() {
    const BYTES: usize = 4 << 20;
    let (cluster, here, _) = shared_file(&vec![0; BYTES]);
    let mut pages = map(&here);
    pages.fill(b'x');
    rustix::fs::syncfs(&here).unwrap();
    cluster.signal(Node::Client(0), Signal::KILL);
    assert!(fs::read(cluster.path(1, "file")).unwrap() == vec![b'x'; BYTES], "stores have been lost");
}

#[test]
fn a_copy_beside_truncations_stores_no_zero_that_its_source_never_had() {
    let (cluster, source, _) = shared_file(b"aaa");
    let target = File::create_new(cluster.path(0, "copy")).unwrap();
    together(4, |index| {
        for _ in rounds(10) {
            let (at, mut byte) = (index as u64, [0]);
            if index == 0 {
                source.set_len(2).and_then(|()| source.write_all_at(b"aaa", 0)).unwrap();
            } else if copy_file_range(&source, Some(&mut 2), &target, Some(&mut { at }), 1) == Ok(1) {
                target.read_exact_at(&mut byte, at).unwrap();
                assert_eq!(&byte, b"a", "a zero has been copied");
            }
        }
    });
}

/// The kernel writes these back one page at a time, so a commit for each would take many seconds.
#[test]
fn a_recall_saves_many_pages_about_as_fast_as_an_msync() {
    const BYTES: usize = 32 << 20;
    let (_cluster, here, there) = shared_file(&vec![0; BYTES]);
    let (mut pages, mut last) = (map(&here), [0]);
    let [synced, recalled] = [1, 2].map(|seed| {
        pages.copy_from_slice(&noise(seed, BYTES));
        let began = Instant::now();
        if seed == 1 { pages.flush() } else { there.read_exact_at(&mut last, BYTES as u64 - 1) }.unwrap();
        began.elapsed()
    });
    println!("an msync took {synced:.2?}, and a recall {recalled:.2?}");
    assert_eq!(last[0], noise(2, BYTES)[BYTES - 1]);
    assert!(recalled < 3 * synced + Duration::from_secs(1));
}

/// A write waits for such a mount for under a second, in which it could not drop several.
#[test]
fn a_read_only_credential_caches_at_most_a_gibibyte_of_pages() {
    const BYTES: usize = 1100 << 20;
    let cluster = Cluster::up("--sets 1");
    open(&cluster, 1).write_all_at(b"x", BYTES as u64 - 1).unwrap();
    fs::copy(cluster.credential("read-only"), cluster.credential("client")).unwrap();
    cluster.crash_and_remount(0);
    // SAFETY: the file does not change.
    let view = unsafe { Mmap::map(&File::open(cluster.path(0, "file")).unwrap()) }.unwrap();
    let page = rustix::param::page_size();
    assert_eq!(view.chunks(page).map(|bytes| bytes[page - 1]).max(), Some(b'x'));
    let mut states = vec![0; BYTES / page];
    // SAFETY: there is a byte for each page of the mapping.
    assert_eq!(unsafe { libc::mincore(view.as_ptr().cast_mut().cast(), BYTES, states.as_mut_ptr()) }, 0);
    let cached = states.iter().filter(|state| **state & 1 == 1).count() * page;
    assert!(cached <= 1025 << 20, "{cached} bytes are cached");
}

#[test]
fn a_long_pause_costs_no_store_while_nobody_else_needs_the_file() {
    let (cluster, here, _) = shared_file(b"old");
    let mut page = map(&here);
    cluster.pause(Node::Client(0));
    page.copy_from_slice(b"new");
    thread::sleep(Duration::from_secs(11));
    cluster.signal(Node::Client(0), Signal::CONT);
    page.flush().unwrap();
    assert_eq!(contents(&cluster), b"new");
}

#[test]
fn a_mapping_with_no_unsaved_store_outlives_its_lease() {
    let (cluster, here, there) = shared_file(b"old");
    let mut page = map(&here);
    cluster.pause(Node::Client(0));
    there.write_all_at(b"new", 0).unwrap();
    cluster.signal(Node::Client(0), Signal::CONT);
    eventually("the page is dropped", || std::hint::black_box(&page)[..] == *b"new");
    page[0] = b'f';
    page.flush().unwrap();
    assert_eq!(contents(&cluster), b"few");
}

#[test]
fn a_store_that_cannot_be_saved_fails_every_later_call_through_its_file() {
    let (cluster, here, there) = shared_file(b"aa");
    let (mut page, reader) = (map(&here), File::open(cluster.path(0, "file")).unwrap());
    here.lock().unwrap();
    cluster.pause(Node::Client(0));
    page[0] = b'a';
    let began = Instant::now();
    there.write_all_at(b"BB", 0).unwrap();
    let waited = began.elapsed();
    cluster.signal(Node::Client(0), Signal::CONT);
    assert!(waited < Duration::from_secs(10), "the write took {waited:?}");
    for _ in 0..3 {
        assert_eq!(errno(page.flush()), Errno::IO);
        assert_eq!(errno(reader.sync_all()), Errno::IO);
        assert_eq!(errno(reader.read_at(&mut [0], 0)), Errno::IO);
        assert_eq!(errno(here.write_at(b"x", 0)), Errno::IO);
        assert_eq!(errno(here.set_len(0)), Errno::IO);
    }
    assert_eq!(errno(here.unlock()), Errno::IO);
    there.try_lock().unwrap();
    // The kernel copies the bytes for this call, and gives an error where a program would get a signal.
    eventually("the page is gone", || fs::write(cluster.dir.join("copy"), &page).is_err());
    assert_eq!(nix::unistd::close(reader), Err(nix::Error::EIO));

    let mut again = map(&open(&cluster, 0));
    again[0] = b'c';
    again.flush().unwrap();
    assert_eq!(contents(&cluster), b"cB");
    assert!(cluster.log(Node::Client(0)).contains("stores into a mapping of"));
}

#[test]
fn a_mount_that_dies_with_unsaved_stores_reports_them_and_soon_lets_go_of_the_file() {
    let (cluster, here, _) = shared_file(b"old");
    let mut page = map(&here);
    page.copy_from_slice(b"new");
    let began = Instant::now();
    cluster.signal(Node::Client(0), Signal::KILL);
    assert_eq!(contents(&cluster), b"old");
    assert!(began.elapsed() < Duration::from_secs(10));
    assert!(page.flush().is_err() && fs::write(cluster.dir.join("copy"), &page).is_err());
}

#[test]
fn a_mount_that_is_told_to_stop_saves_its_stores_and_lets_go_at_once() {
    let (cluster, here, _) = shared_file(b"old");
    let mut page = map(&here);
    page.copy_from_slice(b"new");
    cluster.signal(Node::Client(0), Signal::TERM);
    thread::sleep(Duration::from_secs(2));
    let began = Instant::now();
    assert_eq!(contents(&cluster), b"new");
    assert!(began.elapsed() < Duration::from_secs(2));
}

/// Each read of the last page would be overtaken by the notice of another append.
#[test]
fn sendfile_keeps_up_with_a_file_that_many_keep_appending_to() {
    let cluster = Cluster::up("--sets 1 --mounts 4");
    fs::write(cluster.path(0, "file"), "a").unwrap();
    together(4, |mount| {
        let mut file =
            File::options().read(mount == 0).append(mount > 0).open(cluster.path(mount, "file")).unwrap();
        let sink = File::from(memfd_create("sink", MemfdFlags::empty()).unwrap());
        let mut sent = 0;
        for _ in rounds(4) {
            if mount > 0 {
                file.write_all(b"a").unwrap();
                continue;
            }
            let (size, began) = (file.metadata().unwrap().len(), Instant::now());
            sendfile(&sink, &file, Some(&mut sent), 1 << 20).unwrap();
            assert!(sent >= size && began.elapsed() < Duration::from_secs(1));
        }
        let mut bytes = vec![0; sent as usize];
        sink.read_exact_at(&mut bytes, 0).unwrap();
        assert!(!bytes.contains(&0), "sendfile has sent zeroes");
    });
}

#[test]
fn racing_truncations_inside_a_mapped_page_lose_no_store_or_write() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    open(&cluster, 0).set_len(8192).unwrap();
    let results = together(12, |index| {
        let file = open(&cluster, index / 4);
        // SAFETY: no truncation cuts these bytes off.
        let mut page = unsafe { MmapOptions::new().len(200).map_mut(&file) }.unwrap();
        let (mut last, mut slowest) = (0, Duration::ZERO);
        for round in rounds(8) {
            let (began, seen) = (Instant::now(), std::hint::black_box(&page));
            assert_eq!(seen[index], last as u8, "a store is lost");
            assert!(index % 4 != 2 || seen[100 + index] == last as u8, "a write is lost");
            *std::hint::black_box(&mut page[index]) = round as u8;
            match index % 4 {
                0 => thread::sleep(Duration::from_millis(1)),
                1 => page.flush().unwrap(),
                2 => file.write_all_at(&[round as u8], 100 + index as u64).unwrap(),
                _ => file.set_len(200 + (round + index as u64) * 3571 % 9000).unwrap(),
            }
            (last, slowest) = (round, slowest.max(began.elapsed()));
        }
        page.flush().unwrap();
        (last, slowest)
    });
    println!("rounds, and the slowest: {results:.2?}");
    assert_eq!(contents(&cluster)[..12], Vec::from_iter(results.iter().map(|(last, _)| *last as u8)));
}

#[test]
fn an_append_beside_page_ins_has_its_position_after_a_truncation_elsewhere() {
    let cluster = Cluster::up("--sets 1 --mounts 2");
    let there = open(&cluster, 1);
    let here = cluster.path(0, "file");
    together(3, |index| {
        let (reader, sink) = (File::open(&here).unwrap(), memfd_create("sink", MemfdFlags::empty()).unwrap());
        let mut appender = File::options().append(true).open(&here).unwrap();
        for _ in rounds(5) {
            if index > 0 {
                _ = sendfile(&sink, &reader, Some(&mut 9000), 1);
                continue;
            }
            there.write_all_at(&[1; 10_000], 0).unwrap();
            there.set_len(100).unwrap();
            assert_eq!(appender.write(b"+").unwrap(), 1);
            assert_eq!(appender.stream_position().unwrap(), 101, "the append began at an old size");
        }
    });
}
