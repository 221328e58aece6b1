//! Calls on names that another machine is changing give only the errors that a local disk could.

use std::fs::{self, File};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, RenameFlags, link, linkat, mkdir, rename, renameat_with, rmdir, statat,
    symlink, unlink,
};
use rustix::io::Errno;
use rustix::process::Signal;
use sixfold_protocol::SetId;

use super::hidden_callers::hide_own_calls;
use super::in_use::{Worker, beside, cluster, directory_in, hold, shown_path};
use super::together;
use super::unprivileged::mount_without_open_tree;
use crate::support::{Cluster, Node};

fn turns() -> impl Iterator<Item = usize> {
    let began = Instant::now();
    (0..).take_while(move |_| began.elapsed() < Duration::from_secs(8))
}

#[test]
fn an_open_file_that_has_no_name_is_not_found_for_a_link() {
    let cluster = cluster("touch 0 1");
    for remover in [0, 1] {
        let file = File::open(cluster.path(0, &remover.to_string())).unwrap();
        unlink(cluster.path(remover, &remover.to_string())).unwrap();
        let (old, new) = (format!("/proc/self/fd/{}", file.as_raw_fd()), cluster.path(0, "new"));
        for _ in 0..2 {
            assert_eq!(linkat(CWD, &old, CWD, &new, AtFlags::SYMLINK_FOLLOW), Err(Errno::NOENT));
            assert_eq!(linkat(&file, "", CWD, &new, AtFlags::EMPTY_PATH), Err(Errno::NOENT));
        }
    }
}

#[test]
#[ignore = "known issue: racing-names-refused"]
fn a_name_is_taken_while_another_machine_swaps_a_directory_that_is_in_use() {
    let cluster = cluster("mkdir -p a/job b/job; touch file");
    let _workers = ["a/job", "b/job"].map(|name| Worker::start(&cluster.path(0, name)));
    let names = |mount| ["a/job", "b/job"].map(|name| cluster.path(mount, name));
    let ([one, other], file) = (names(1), cluster.path(0, "file"));
    let make = |index: usize| {
        let name = &names(0)[index % 2];
        for turn in turns() {
            let made = match turn % 4 {
                0 => mkdir(name, Mode::RWXU),
                1 => symlink(&file, name),
                2 => link(&file, name),
                // This has the kernel try to follow.
                _ => {
                    _ = name.exists();
                    continue;
                }
            };
            assert_eq!(made, Err(Errno::EXIST), "a name that is taken");
        }
    };
    beside(|| renameat_with(CWD, &one, CWD, &other, RenameFlags::EXCHANGE).unwrap(), || together(4, make));
}

#[test]
#[ignore = "known issue: racing-names-refused"]
fn a_create_follows_a_symlink_that_comes_and_goes() {
    let cluster = cluster("touch file");
    let [name, rival] = [0, 1].map(|mount| cluster.path(mount, "name"));
    let create = |_| rustix::fs::open(&name, OFlags::CREATE | OFlags::WRONLY, Mode::RWXU).map(drop);
    let come_and_go = || _ = (symlink("file", &rival), unlink(&rival));
    assert_eq!(beside(come_and_go, || turns().try_for_each(create)), Ok(()), "a create");
}

#[test]
#[ignore = "known issue: stat-of-a-moving-folder-is-stale"]
fn a_folder_that_two_machines_keep_swapping_can_be_looked_at() {
    let cluster = cluster("mkdir -p a/job b/job c/job p q; touch p/file q/file");
    together(6, |program| {
        let (at, mut rng) = (|name: &str| cluster.path(program % 2, name), fastrand::Rng::new());
        let swap = |one, other| _ = renameat_with(CWD, at(one), CWD, at(other), RenameFlags::EXCHANGE);
        for _ in turns() {
            let mut names = ["a/job", "b/job", "c/job"];
            rng.shuffle(&mut names);
            match (program, rng.u8(..3)) {
                (..2, _) => swap("p/file", "q/file"),
                (_, 0) => swap(names[0], names[1]),
                _ => assert_eq!(rustix::fs::lstat(at(names[0])).err(), None, "an lstat"),
            }
        }
    });
}

#[test]
#[ignore = "known issue: moved-folder-stalls-its-users"]
fn a_race_for_a_folder_in_which_a_program_works_holds_no_rename_up() {
    let cluster = cluster("mkdir -p new/job 0 1");
    let job = File::open(cluster.path(0, "new/job")).unwrap();
    let work = || {
        _ = rustix::fs::mknodat(&job, "frame", rustix::fs::FileType::RegularFile, Mode::RWXU, 0);
        _ = rustix::fs::unlinkat(&job, "frame", AtFlags::empty());
    };
    let claim = |mount: usize| {
        thread::sleep(Duration::from_micros(fastrand::u64(..4000)));
        let began = Instant::now();
        _ = rename(cluster.path(mount, "new/job"), cluster.path(mount, &format!("{mount}/job")));
        assert!(began.elapsed() < Duration::from_secs(1), "a rename has taken a second");
    };
    beside(work, || {
        for _ in turns() {
            together(2, claim);
            ["0/job", "1/job"]
                .iter()
                .for_each(|it| _ = rename(cluster.path(1, it), cluster.path(1, "new/job")));
        }
    });
}

/// Two mounts claim a file by renames whose flags they cannot see. Each lost claim must give one of these `errors`.
fn lose_hidden_claims(errors: &[Errno]) {
    let cluster = cluster("touch free");
    together(2, |mount| {
        hide_own_calls();
        let [free, taken] = ["free", "taken"].map(|name| cluster.path(mount, name));
        for _ in turns() {
            match renameat_with(CWD, &free, CWD, &taken, RenameFlags::NOREPLACE) {
                Ok(()) => rename(&taken, &free).unwrap(),
                Err(errno) => assert!(errors.contains(&errno), "a lost claim gives {errno:?}"),
            }
        }
    });
}

#[test]
fn a_hidden_rename_is_not_refused_for_its_own_source() {
    lose_hidden_claims(&[Errno::NOENT, Errno::INTR]);
}

#[test]
#[ignore = "known issue: racing-names-refused"]
fn a_hidden_rename_that_loses_a_race_is_not_interrupted() {
    lose_hidden_claims(&[Errno::NOENT]);
}

#[test]
fn removals_that_race_with_other_removals_are_not_refused() {
    let cluster = cluster("true");
    together(4, |index| {
        let [name, own] = ["name".into(), index.to_string()].map(|name| cluster.path(index % 2, &name));
        for _ in turns() {
            mkdir(&own, Mode::RWXU).unwrap();
            assert_eq!(rename(&own, &name), Ok(()));
            assert_eq!(rmdir(&name).err().filter(|errno| *errno != Errno::NOENT), None);
        }
    });
}

#[test]
fn a_held_directory_outlives_the_removal_of_another_that_took_its_name() {
    let cluster = cluster("mkdir name; touch name/file");
    let held = hold(&cluster.path(0, "name"));
    let [name, aside] = ["name", "aside"].map(|name| cluster.path(1, name));
    let swap_until_one_is_removed = |_| {
        _ = mkdir(&aside, Mode::RWXU);
        if (0..100).any(|_| renameat_with(CWD, &aside, CWD, &name, RenameFlags::EXCHANGE).is_err()) {
            rename(&aside, &name).unwrap();
        }
    };
    beside(|| _ = rmdir(cluster.path(0, "name")), || turns().for_each(swap_until_one_is_removed));
    assert_eq!(statat(&held, "file", AtFlags::empty()).map(drop), Ok(()), "a file of a live directory");
}

/// Has mount 1 move `old/job` to `new/job`, and runs `meanwhile`, while a removal on mount 0 has `old` locked.
fn move_behind_a_lock<K, T: Send>(
    cluster: &Cluster,
    keep: impl FnOnce(&Path) -> K,
    meanwhile: impl FnOnce(&Path) -> T + Send,
) -> (K, T) {
    for (name, set) in [("old", 0), ("new", 0), ("old/job", 0), ("old/slow", 1)] {
        rename(directory_in(cluster, 1, SetId(set)), cluster.path(1, name)).unwrap();
    }
    let kept = keep(&cluster.path(0, "old/job"));
    let slow = cluster.path(0, "old/slow");
    (6..12).for_each(|server| cluster.pause(Node::Server(server)));
    thread::scope(|scope| {
        scope.spawn(|| rmdir(slow));
        thread::sleep(Duration::from_millis(500));
        rename(cluster.path(1, "old/job"), cluster.path(1, "new/job")).unwrap();
        let outcome = scope.spawn(|| meanwhile(&cluster.path(0, "new/job")));
        turns().take_while(|_| !outcome.is_finished()).for_each(|_| thread::sleep(Duration::from_millis(10)));
        (6..12).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
        (kept, outcome.join().unwrap())
    })
}

/// A search of `/proc` that runs out of time counts the directory as in use, so each call has a few tries.
/// Each has a thread of its own, or it would pass for the kernel's repeat of the last.
#[test]
fn the_name_of_an_unused_directory_is_taken_although_the_kernel_cannot_follow_it_there() {
    let cluster = Cluster::up("--sets 2 --hard");
    let (_held, made) = move_behind_a_lock(&cluster, hold, |name| {
        assert!(name.exists());
        let calls: [&(dyn Fn() -> Result<(), Errno> + Sync); 2] =
            [&|| mkdir(name, Mode::RWXU), &|| symlink("file", name)];
        calls.map(|call| (0..5).map(|_| together(1, |_| call())[0]).find(|made| *made != Err(Errno::STALE)))
    });
    assert_eq!(made, [Some(Err(Errno::EXIST)); 2]);
}

#[test]
#[ignore = "known issue: racing-names-refused"]
fn an_open_directory_can_be_opened_at_its_new_path_while_its_old_parent_is_locked() {
    let cluster = Cluster::up("--sets 2 --hard");
    let open = |path: &Path| rustix::fs::open(path, OFlags::RDONLY, Mode::empty());
    let (_first, second) = move_behind_a_lock(&cluster, |path| open(path).unwrap(), open);
    assert_eq!(second.map(drop), Ok(()), "an open of the new path");
}

/// Holds the directory as `chdir` would.
fn enter(path: &Path) -> Result<OwnedFd, Errno> {
    rustix::fs::open(path, OFlags::PATH, Mode::empty())
}

#[test]
fn a_working_directory_follows_a_move_although_another_program_has_entered_it_first() {
    let cluster = Cluster::up("--sets 2 --hard");
    let (first, second) = move_behind_a_lock(&cluster, Worker::start, enter);
    fs::write(cluster.path(1, "new/state"), "").unwrap();
    assert!(first.dir().join("../state").exists(), "the kernel went by the directory's old place");
    let second = second.or_else(|errno| {
        assert_eq!(errno, Errno::STALE);
        enter(&cluster.path(0, "new/job"))
    });
    statat(second.unwrap(), "../state", AtFlags::empty()).unwrap();
}

/// `/proc` shows no working directory there, so the newcomer is let in.
#[test]
fn a_held_directory_that_is_left_behind_by_a_move_does_not_lead_to_its_old_parent() {
    let cluster = Cluster::up("--sets 2 --hard");
    let (first, _second) = move_behind_a_lock(&cluster, hold, enter);
    fs::write(cluster.path(1, "new/state"), "").unwrap();
    let look = statat(&first, "../state", AtFlags::empty()).map(drop);
    assert!(matches!(look, Ok(()) | Err(Errno::STALE)), "the kernel went by the directory's old place");
}

#[test]
#[ignore = "known issue: racing-names-refused"]
fn a_working_directory_can_be_entered_at_its_new_path_while_its_old_parent_is_locked() {
    let cluster = Cluster::up("--sets 2 --hard");
    let (_first, second) = move_behind_a_lock(&cluster, Worker::start, enter);
    assert_eq!(second.map(drop), Ok(()), "an open of the new path");
}

#[test]
fn a_working_directory_shows_its_new_place_where_its_mount_may_not_go() {
    let cluster = cluster("mkdir -p queue/job closed/today");
    let mount = mount_without_open_tree(&cluster);
    super::shell(&mount.0, "mount -t tmpfs none closed");
    let job = hold(&mount.0.join("queue/job"));
    rename(cluster.path(1, "queue/job"), cluster.path(1, "closed/today/job")).unwrap();
    let look = statat(&job, "..", AtFlags::empty()).map(drop);
    assert!(shown_path(&job).ends_with("closed/today/job"), "it shows its old place");
    assert_eq!(look, Ok(()));
}
