//! Mounts that go for one name, or one file, at the same moment.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use rustix::fs::{CWD, FallocateFlags, RenameFlags, fallocate, renameat_with};
use rustix::io::Errno;

use super::together;
use crate::support::Cluster;

const MOUNTS: usize = 4;
const ROUNDS: usize = 100;

/// Has every mount try the same round at once. Gives each round's results, by mount.
fn race<T: Copy + Send>(attempt: impl Fn(usize, usize) -> T + Sync) -> Vec<Vec<T>> {
    let start = Barrier::new(MOUNTS);
    let by_mount = together(MOUNTS, |mount| {
        let attempt = |round| {
            start.wait();
            attempt(mount, round)
        };
        (0..ROUNDS).map(attempt).collect::<Vec<_>>()
    });
    (0..ROUNDS).map(|round| by_mount.iter().map(|results| results[round]).collect()).collect()
}

fn cluster() -> Cluster {
    Cluster::up(&format!("--mounts {MOUNTS}"))
}

fn as_errno(error: std::io::Error) -> Errno {
    Errno::from_io_error(&error).unwrap()
}

/// Demands that one mount won each round, and that the name leads to that mount's file.
#[track_caller]
fn assert_one_winner(cluster: &Cluster, rounds: Vec<Vec<Result<(), Errno>>>) {
    for (round, results) in rounds.into_iter().enumerate() {
        let winner = usize::from(fs::read(cluster.path(0, &round.to_string())).unwrap()[0]);
        let expected: Vec<_> =
            (0..MOUNTS).map(|mount| if mount == winner { Ok(()) } else { Err(Errno::EXIST) }).collect();
        assert_eq!(results, expected, "in round {round}");
    }
}

#[test]
fn an_exclusive_create_has_one_winner() {
    let cluster = cluster();
    let rounds = race(|mount, round| {
        let file = File::create_new(cluster.path(mount, &round.to_string()));
        file.and_then(|mut file| file.write_all(&[mount as u8])).map_err(as_errno)
    });
    assert_one_winner(&cluster, rounds);
}

#[test]
fn a_rename_that_may_not_replace_has_one_winner() {
    let cluster = cluster();
    (0..MOUNTS).for_each(|mount| fs::create_dir(cluster.path(mount, &format!("from-{mount}"))).unwrap());
    let rounds = race(|mount, round| {
        let from = cluster.path(mount, &format!("from-{mount}/{round}"));
        fs::write(&from, [mount as u8]).map_err(as_errno)?;
        renameat_with(CWD, from, CWD, cluster.path(mount, &round.to_string()), RenameFlags::NOREPLACE)
    });
    assert_one_winner(&cluster, rounds);
}

/// As workers claim a job. They set off a little apart, so that one's rename falls inside another's.
#[test]
fn a_rename_of_one_name_to_one_other_has_one_winner() {
    let cluster = cluster();
    for (make, to) in [("touch", "taken/"), ("touch", "taken-"), ("mkdir", "taken/"), ("mkdir", "taken-")] {
        let script = format!("rm -rf *; mkdir taken; {make} $(seq 0 {ROUNDS})");
        super::shell(&cluster.path(0, ""), &script);
        let rounds = race(|mount, round| {
            std::thread::sleep(std::time::Duration::from_micros(fastrand::u64(..3000)));
            let path = |prefix| cluster.path(mount, &format!("{prefix}{round}"));
            rustix::fs::rename(path(""), path(to))
        });
        for results in rounds {
            let count = |outcome| results.iter().filter(|result| **result == outcome).count();
            let counts = (count(Ok(())), count(Err(Errno::NOENT)));
            assert_eq!(counts, (1, MOUNTS - 1), "{make}, to {to}: {results:?}");
        }
    }
}

#[test]
fn the_losers_of_a_plain_create_open_the_winners_file() {
    let cluster = cluster();
    let rounds = race(|mount, round| {
        let file = File::options().append(true).create(true).open(cluster.path(mount, &round.to_string()));
        file.and_then(|mut file| file.write_all(&[mount as u8])).map_err(as_errno)
    });
    for (round, results) in rounds.into_iter().enumerate() {
        assert_eq!(results, [Ok(()); MOUNTS]);
        let mut writers = fs::read(cluster.path(0, &round.to_string())).unwrap();
        writers.sort();
        assert_eq!(writers, [0, 1, 2, 3]);
    }
}

#[test]
fn a_create_that_loses_to_a_directory_says_so() {
    let cluster = cluster();
    let done = AtomicBool::new(false);
    let errors = together(MOUNTS, |mount| {
        let path = cluster.path(mount, "name");
        while mount > 0 && !done.load(Ordering::Relaxed) {
            _ = fs::create_dir(&path).and_then(|()| fs::remove_dir(&path));
        }
        let create = |_| File::create(&path).and_then(|_| fs::remove_file(&path)).map_err(as_errno).err();
        let rounds = if mount == 0 { 5 * ROUNDS } else { 0 };
        let errors: Vec<_> = (0..rounds).filter_map(create).filter(|error| *error != Errno::ISDIR).collect();
        done.store(true, Ordering::Relaxed);
        errors
    });
    assert_eq!(errors[0], []);
}

/// Has mount 0 put 300 rising versions in place, while the others read `current/version` without pause.
fn read_while_replacing(replace: impl Fn(&Cluster) -> Result<(), Errno> + Sync) {
    let cluster = cluster();
    let prepare = |dir: &str, version: u32| {
        fs::create_dir_all(cluster.path(0, dir))?;
        fs::write(cluster.path(0, &format!("{dir}/draft")), version.to_string())?;
        fs::rename(cluster.path(0, &format!("{dir}/draft")), cluster.path(0, &format!("{dir}/version")))
    };
    prepare("current", 0).unwrap();
    let done = AtomicBool::new(false);
    together(MOUNTS, |mount| {
        if mount == 0 {
            let result = (1..=300).try_for_each(|version| {
                prepare("next", version).map_err(as_errno)?;
                replace(&cluster)
            });
            done.store(true, Ordering::Relaxed);
            result.unwrap();
        }
        let read =
            || fs::read_to_string(cluster.path(mount, "current/version")).unwrap().parse::<u32>().unwrap();
        while !done.load(Ordering::Relaxed) {
            read();
        }
        assert_eq!(read(), 300);
    });
}

#[test]
fn a_file_that_is_being_replaced_is_never_missing() {
    read_while_replacing(|cluster| {
        rustix::fs::rename(cluster.path(0, "next/version"), cluster.path(0, "current/version"))
    });
}

#[test]
fn a_directory_that_is_being_exchanged_is_never_missing() {
    read_while_replacing(|cluster| {
        renameat_with(CWD, cluster.path(0, "next"), CWD, cluster.path(0, "current"), RenameFlags::EXCHANGE)
    });
}

#[test]
fn a_directory_that_another_machine_has_moved_can_be_moved_on_and_keeps_its_number() {
    let cluster = cluster();
    let path = |mount, step: usize, rest| cluster.path(mount, &format!("{}/shot{rest}", step % 3));
    super::shell(&cluster.path(0, ""), "mkdir -p 0/shot/inner 1 2; touch 0/shot/inner/file");
    let numbers =
        |mount, step| ["", "/inner"].map(|rest| fs::metadata(path(mount, step, rest)).unwrap().ino());
    let first = numbers(0, 0);
    for step in 0..ROUNDS {
        let mount = step % MOUNTS;
        fs::rename(path(mount, step, "/inner/file"), path(mount, step, "/file")).unwrap();
        fs::rename(path(mount, step, ""), path(mount, step + 1, "")).unwrap();
        fs::rename(path(mount, step + 1, "/file"), path(mount, step + 1, "/inner/file")).unwrap();
        assert_eq!(numbers(mount, step + 1), first);
        let next = (mount + 1) % MOUNTS;
        fs::rename(path(next, step + 1, ""), path(next, step + 2, "")).unwrap();
        fs::rename(path(mount, step + 2, ""), path(mount, step + 1, "")).unwrap();
    }
}

#[test]
fn directories_that_move_into_each_other_never_make_a_loop() {
    let cluster = cluster();
    for (round, mount) in (0..ROUNDS).flat_map(|round| (0..MOUNTS).map(move |mount| (round, mount))) {
        fs::create_dir_all(cluster.path(0, &format!("{round}/{mount}"))).unwrap();
    }
    let rounds = race(|mount, round| {
        let partner = mount ^ 1;
        let path = |name: String| cluster.path(mount, &format!("{round}/{name}"));
        rustix::fs::rename(path(mount.to_string()), path(format!("{partner}/{mount}")))
    });
    for results in rounds {
        assert!(results.chunks(2).all(|pair| pair[0].is_ok() != pair[1].is_ok()), "{results:?}");
    }
    let reachable = super::shell(&cluster.path(1, ""), "find . -mindepth 2").lines().count();
    assert_eq!(reachable, ROUNDS * MOUNTS);
}

/// Linux 7.3 would show its own size here, if the mount let that fall behind.
#[test]
fn a_stat_sees_another_mounts_growth_while_its_own_is_extending_the_file() {
    const STEPS: u64 = 3000;
    let cluster = cluster();
    let here = File::create(cluster.path(0, "file")).unwrap();
    let there = File::options().write(true).open(cluster.path(1, "file")).unwrap();
    let (committed, stale) = (AtomicU64::new(0), AtomicU64::new(0));
    together(4, |role| {
        while let size @ ..STEPS = committed.load(Ordering::SeqCst) {
            match role {
                0 => {
                    there.write_all_at(b"x", size).unwrap();
                    committed.store(size + 1, Ordering::SeqCst);
                }
                1 => fallocate(&here, FallocateFlags::empty(), 0, size + 1).unwrap(),
                _ => _ = stale.fetch_add((here.metadata().unwrap().len() < size).into(), Ordering::SeqCst),
            }
        }
    });
    assert_eq!(stale.into_inner(), 0);
}

/// Each size is used once, so a `stat` shows which change it saw. It must be none that had been replaced by then.
#[test]
fn a_stat_shows_no_replaced_size_while_two_mounts_truncate() {
    const CHANGES: u64 = 6000;
    const UNDER_WAY: u64 = u64::MAX;
    let cluster = cluster();
    let here = File::create(cluster.path(0, "file")).unwrap();
    let there = File::options().write(true).open(cluster.path(1, "file")).unwrap();
    let [clock, sizes_used, last_began, stale] = [0; 4].map(AtomicU64::new);
    let ended: Vec<_> = (0..2 * CHANGES).map(|_| AtomicU64::new(UNDER_WAY)).collect();
    let resize = |size: u64, change: &dyn Fn()| {
        ended[size as usize].store(UNDER_WAY, Ordering::SeqCst);
        let began = clock.fetch_add(1, Ordering::SeqCst);
        change();
        ended[size as usize].store(clock.fetch_add(1, Ordering::SeqCst), Ordering::SeqCst);
        last_began.fetch_max(began, Ordering::SeqCst);
    };
    let truncate = |file: &File| {
        // The factor shares no divisor with the modulus, so sizes go up and down but never repeat.
        let size = (sizes_used.fetch_add(1, Ordering::SeqCst) + 1) * 4999 % (2 * CHANGES);
        resize(size, &|| file.set_len(size).unwrap());
    };
    together(12, |role| {
        while sizes_used.load(Ordering::SeqCst) < CHANGES {
            match role {
                0 => truncate(&there),
                1 if fastrand::bool() => truncate(&here),
                1 => resize(0, &|| drop(File::create(cluster.path(0, "file")).unwrap())),
                _ => {
                    let replaced_before = last_began.load(Ordering::SeqCst);
                    let size = here.metadata().unwrap().len();
                    let is_stale = ended[size as usize].load(Ordering::SeqCst) < replaced_before;
                    stale.fetch_add(is_stale.into(), Ordering::SeqCst);
                }
            }
        }
    });
    assert_eq!(stale.into_inner(), 0);
}
