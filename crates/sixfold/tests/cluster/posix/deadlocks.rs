//! Calls that take the mount's locks and the kernel's in unusual orders all return.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use memmap2::{Mmap, MmapOptions};
use rustix::fs::{IFlags, copy_file_range, ioctl_setflags, major, minor};
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};

use super::mappings::{contents, map, shared_file};
use super::stale_ends::BlindMount;
use super::{may_switch_user, together};
use crate::support::{Cluster, noise};

/// No signal ends a call that hangs, so this aborts the first mount and the blind one if `work` takes too long.
pub(super) fn within_a_minute(cluster: &Cluster, work: impl FnOnce()) {
    thread::scope(|scope| {
        let (_working, ended) = mpsc::channel::<()>();
        scope.spawn(move || {
            if ended.recv_timeout(Duration::from_secs(60)) == Err(RecvTimeoutError::Timeout) {
                for mount in ["mnt/0", "blind"] {
                    _ = unmount(cluster.dir.join(mount), UnmountFlags::FORCE);
                }
                panic!("a call has hung");
            }
        });
        work();
    });
}

#[test]
fn reads_into_a_mapping_go_on_beside_truncations() {
    const PAGES: usize = 64;
    let (cluster, here, _) = shared_file(&[0; 3 * PAGES * 4096]);
    fs::write(cluster.path(0, "source"), [9; 4000]).unwrap();
    let (source, mut pages, began) =
        (File::open(cluster.path(0, "source")).unwrap(), map(&here), Instant::now());
    let turns = || (0..).take_while(|_| began.elapsed() < Duration::from_secs(10));
    within_a_minute(&cluster, || {
        thread::scope(|scope| {
            for records in pages.chunks_mut(PAGES * 4096) {
                scope.spawn(|| {
                    for turn in turns() {
                        let record = &mut records[turn % PAGES * 4096..][..4096];
                        record[0] = turn as u8;
                        source.read_exact_at(&mut record[96..], 0).unwrap();
                        assert_eq!((record[0], record[96]), (turn as u8, 9));
                    }
                });
            }
            for turn in turns() {
                here.set_len((1 << 20) + turn as u64 * 4096).unwrap();
                thread::sleep(Duration::from_millis(5));
            }
        })
    });
}

/// The kernel makes such a copy with plain writes, the first of which ends inside a stripe.
#[test]
fn a_hidden_callers_long_copy_within_a_file_ends() {
    if !may_switch_user() {
        return;
    }
    let data = noise(1, 3 << 20);
    let (cluster, ..) = shared_file(&[&data[..], &vec![0; data.len() + 101]].concat());
    let blind = BlindMount::new(&cluster);
    let file = File::options().read(true).write(true).open(blind.0.join("file")).unwrap();
    let (mut from, mut to) = (0, data.len() as u64 + 100);
    within_a_minute(&cluster, || {
        while let left @ 1.. = data.len() - from as usize {
            assert_ne!(copy_file_range(&file, Some(&mut from), &file, Some(&mut to), left).unwrap(), 0);
        }
    });
    assert!(contents(&cluster) == [&data[..], &[0; 100], &data, &[0]].concat());
}

#[test]
fn a_hidden_write_succeeds_where_a_copy_has_ended_short() {
    let (cluster, here, _) = shared_file(b"");
    fs::write(cluster.path(0, "source"), vec![1; 2 << 20]).unwrap();
    let (source, mut to) = (File::open(cluster.path(0, "source")).unwrap(), 1);
    while let left @ 1.. = (2 << 20) - to as usize {
        copy_file_range(&source, None, &here, Some(&mut to), left).unwrap();
    }
    super::hidden_callers::hide_own_calls();
    assert_eq!(here.write_at(b"text", 1 << 20).unwrap(), 4);
}

/// The kernel opens the file for that call, while it has the inode's lock.
#[test]
fn flags_are_refused_just_after_a_copy_or_a_truncation() {
    let (cluster, source, _) = shared_file(b"hello");
    let set_flags = |name: &str, edit: &dyn Fn(&File)| {
        let file = File::create(cluster.path(0, name)).unwrap();
        file.write_all_at(b"hello", 0).unwrap();
        edit(&file);
        assert_eq!(ioctl_setflags(&file, IFlags::NODUMP), Err(Errno::NOTTY));
    };
    within_a_minute(&cluster, || {
        set_flags("copied", &|file| _ = copy_file_range(&source, Some(&mut 0), file, None, 5).unwrap());
        set_flags("cut", &|file| file.set_len(3).unwrap());
        set_flags("hidden", &|file| {
            super::hidden_callers::hide_own_calls();
            file.set_len(3).unwrap();
        });
    });
}

/// The kernel locks more pages than one request has. Each `mmap` drops the pages, of which the mount hears nothing.
#[test]
fn a_long_read_ahead_gives_way_to_another_machines_writes() {
    let (cluster, _, there) = shared_file(b"");
    there.set_len(8 << 20).unwrap();
    let device = fs::metadata(cluster.path(0, "file")).unwrap().dev();
    let suffix = if major(device) == 0 { "" } else { "-fuseblk" };
    fs::write(format!("/sys/class/bdi/{}:{}{suffix}/read_ahead_kb", major(device), minor(device)), "4096")
        .unwrap();
    let (here, began) = (File::open(cluster.path(0, "file")).unwrap(), Instant::now());
    // SAFETY: any bytes will do, and the file never shrinks.
    let map = || unsafe { Mmap::map(&here) }.unwrap();
    let (pages, turns) = (map(), || (0..).take_while(|_| began.elapsed() < Duration::from_secs(8)));
    let work = |thread| {
        for turn in turns() {
            if thread == 0 {
                std::hint::black_box(std::hint::black_box(&pages)[turn % 2 * (3 << 20)]);
            } else {
                map();
                there.write_all_at(b"x", 3 << 19).unwrap();
                thread::sleep(Duration::from_millis(turn as u64 % 30));
            }
        }
    };
    within_a_minute(&cluster, || _ = together(2, work));
    assert_eq!(pages[3 << 19], b'x');
}

/// A write has its inode's lock while it waits for its process's address space, which a fault on the other mount may have.
/// Gives the time of the slowest call.
fn map_write_and_truncate(cluster: &Cluster, files: [File; 2], first_is_hidden: bool) -> Duration {
    let (began, slowest) = (Instant::now(), std::sync::Mutex::new(Duration::ZERO));
    let work = |index: usize| {
        let file = &files[index / 3];
        for turn in (0..).take_while(|_| began.elapsed() < Duration::from_secs(8)) {
            let called = Instant::now();
            match index % 3 {
                // SAFETY: no truncation cuts this byte off.
                0 => (unsafe { MmapOptions::new().len(1).map_mut(file) }).unwrap()[0] = 1,
                1 => file.write_all_at(&MmapOptions::new().len(1).map_anon().unwrap(), 5000).unwrap(),
                _ => {
                    // The guarantees have a hidden caller repeat a truncation that another machine's overtakes.
                    while let Err(error) = file.set_len(8192 + turn * 3571 % 9000) {
                        assert!(
                            first_is_hidden && index < 3 && error.raw_os_error() == Some(libc::ESTALE),
                            "{error}"
                        );
                    }
                }
            }
            let slowest = &mut *slowest.lock().unwrap();
            *slowest = called.elapsed().max(*slowest);
        }
    };
    within_a_minute(cluster, || _ = together(6, work));
    slowest.into_inner().unwrap()
}

#[test]
fn a_process_that_maps_writes_and_truncates_on_two_mounts_goes_on() {
    let (cluster, here, there) = shared_file(&[0; 8192]);
    map_write_and_truncate(&cluster, [here, there], false);
}

fn assert_a_hidden_one_waits_under(limit: Duration) {
    let (cluster, _, there) = shared_file(&[0; 8192]);
    let blind = BlindMount::new(&cluster);
    let here = File::options().read(true).write(true).open(blind.0.join("file")).unwrap();
    let slowest = map_write_and_truncate(&cluster, [here, there], true);
    assert!(slowest < limit, "a call has waited {slowest:?}");
}

#[test]
#[ignore = "known issue: slow-turns-on-busy-cores"]
fn so_does_one_that_is_hidden_with_no_long_wait() {
    assert_a_hidden_one_waits_under(Duration::from_secs(1));
}

#[test]
fn no_hidden_truncation_keeps_its_lease_until_that_is_forfeited() {
    assert_a_hidden_one_waits_under(Duration::from_secs(5));
}

#[test]
fn a_long_write_recalls_an_idle_mappers_lease_at_once() {
    let (_cluster, here, there) = shared_file(&[0; 8192]);
    for _ in 0..5 {
        let (_pages, began) = (map(&here), Instant::now());
        there.write_all_at(&vec![1; 300_000], 0).unwrap();
        assert!(began.elapsed() < Duration::from_secs(1), "the write has waited");
    }
}
