//! A call is checked against the permissions that the file has now, with all that its caller is entitled to.

use std::fs::{self, File, Permissions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown, fchown};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::SystemTime;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{Access, AtFlags, Mode, OFlags, accessat, fchmod, openat};
use rustix::io::Errno;
use rustix::process::{Gid, Uid};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};

use super::{errno, may_switch_user, open, shell};
use crate::support::{Cluster, PROGRAM, Ran, unshare};

const USER: u32 = 1234;

/// Runs `work` on a thread of an ordinary user.
fn as_user<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let become_user = || {
        set_thread_groups(&[]).unwrap();
        set_thread_gid(Gid::from_raw(USER)).unwrap();
        set_thread_uid(Uid::from_raw(USER)).unwrap();
        work()
    };
    thread::scope(|scope| scope.spawn(become_user).join().unwrap())
}

fn chmod(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

#[test]
fn a_former_owner_cannot_change_a_file_through_an_open_descriptor() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    shell(&cluster.path(0, ""), &format!("touch file; mkdir dir; chown {USER}:0 file dir"));
    for name in ["file", "dir"] {
        let opened = File::open(cluster.path(0, name)).unwrap();
        chown(cluster.path(1, name), Some(0), None).unwrap();
        let before = fs::metadata(cluster.path(1, name)).unwrap();
        as_user(|| {
            assert_eq!(fchmod(&opened, Mode::from(0o4777)), Err(Errno::PERM), "{name}");
            assert_eq!(errno(fchown(&opened, Some(USER), None)), Errno::PERM, "{name}");
            assert_eq!(errno(fchown(&opened, None, Some(USER))), Errno::PERM, "{name}");
            assert_eq!(errno(opened.set_modified(SystemTime::UNIX_EPOCH)), Errno::PERM, "{name}");
        });
        let after = fs::metadata(cluster.path(1, name)).unwrap();
        assert_eq!((after.mode(), after.uid(), after.gid()), (before.mode(), 0, 0));
    }
}

/// The kernel checks a `chmod` by its copy of the owner, and does not ask for a new one first.
#[test]
fn a_new_owner_can_change_a_file_by_its_path_at_once() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let (top, _file) = (File::open(cluster.path(0, "")).unwrap(), open(&cluster, 0));
    chown(cluster.path(1, "file"), Some(USER), None).unwrap();
    as_user(|| rustix::fs::chmodat(&top, "file", Mode::RUSR, AtFlags::empty())).unwrap();
}

#[test]
fn a_chmod_elsewhere_binds_and_frees_at_once_while_this_machine_writes() {
    const ROUNDS: usize = 300;
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let (top, file) = (File::open(cluster.path(0, "")).unwrap(), open(&cluster, 0));
    file.write_all_at(&[0; 4096], 0).unwrap();
    // The kernel alone answers `access`, as it does the open of a FIFO.
    let try_to_read = |round: usize| match round % 4 {
        0 | 1 => openat(&top, "file", OFlags::RDONLY, Mode::empty()).map(drop),
        _ => accessat(&top, "file", Access::READ_OK, AtFlags::empty()),
    };
    let is_done = AtomicBool::new(false);
    let wrong: Vec<_> = thread::scope(|scope| {
        for writer in 0..4 {
            let (file, is_done) = (&file, &is_done);
            scope.spawn(move || {
                while !is_done.load(Ordering::Relaxed) {
                    file.write_all_at(b"x", writer).unwrap();
                }
            });
        }
        let wrong = (0..2 * ROUNDS).filter_map(|round| {
            let (mode, expected) = [(0o600, Err(Errno::ACCESS)), (0o666, Ok(()))][round % 2];
            chmod(&cluster.path(1, "file"), mode);
            Some((round, as_user(|| try_to_read(round)))).filter(|(_, result)| *result != expected)
        });
        let wrong = wrong.collect();
        is_done.store(true, Ordering::Relaxed);
        wrong
    });
    assert!(wrong.is_empty(), "{} wrong answers: {wrong:?}", wrong.len());
}

/// None of these calls sends the mount a request of its own, so only `default_permissions` can refuse them.
#[test]
fn a_stranger_can_use_no_private_fifo_or_socket_and_watch_no_private_directory() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    shell(&cluster.path(0, ""), "mkfifo fifo; mkdir dir");
    let top = File::open(cluster.path(0, "")).unwrap();
    let path = |name| PathBuf::from(format!("/proc/thread-self/fd/{}/{name}", top.as_raw_fd()));
    let _listener = UnixListener::bind(path("socket")).unwrap();
    for (mode, expected) in [(0o700, Err(Errno::ACCESS)), (0o777, Ok(()))] {
        ["fifo", "socket", "dir"].into_iter().for_each(|name| chmod(&path(name), mode));
        as_user(|| {
            assert_eq!(openat(&top, "fifo", OFlags::RDWR, Mode::empty()).map(drop), expected);
            let connected = UnixStream::connect(path("socket")).map(drop);
            assert_eq!(connected.map_err(|error| Errno::from_io_error(&error).unwrap()), expected);
            let watcher = inotify::init(CreateFlags::CLOEXEC).unwrap();
            assert_eq!(inotify::add_watch(&watcher, path("dir"), WatchFlags::CREATE).map(drop), expected);
        });
    }
}

/// Each of these rights is one that the request itself does not show.
const USE_RIGHTS: &str = r#"
    mkdir -m 770 team; mkdir -m 1777 sticky; mkdir -m 700 private; chown 50:60 team sticky private
    install -m 606 -o 50 -g 60 /dev/null barred; install -m 666 -o 50 /dev/null sticky/theirs
    member="setpriv --reuid 7 --regid 7 --groups 60"
    $member sh -ec 'echo one >team/a; mv team/a team/b; chgrp 60 team/b; chmod 2755 team/b; cat team/b; ls team'
    stat -c %a team/b
    $member sh -ec 'touch sticky/mine; mv sticky/mine sticky/moved; mv sticky/moved team; mkdir sticky/d; rmdir sticky/d'
    $member sh -c '! cat barred && ! rm -f sticky/theirs && ! ls private' 2>/dev/null
    touch private/root; chown 50 private/root; rm private/root
"#;

#[test]
fn supplementary_groups_and_capabilities_count() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let capable = "setpriv --reuid 7 --regid 7 --clear-groups --inh-caps +dac_override,+fowner \
        --ambient-caps +dac_override,+fowner";
    let script = format!(
        "{USE_RIGHTS}
        {capable} sh -ec 'touch private/a; chmod 600 barred; rm sticky/theirs'
        $member unshare --pid --fork --user touch team/from-a-container
        setpriv --bounding-set -sys_admin sh -ec 'touch private/b; chmod 644 barred; rm team/b'"
    );
    assert_eq!(shell(&cluster.path(0, ""), &script), "one\nb\n2755\n");
}

#[test]
fn a_caller_outside_the_mounts_pid_namespace_is_refused_and_the_log_has_the_cure() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let script = format!(
        "mkdir apart; echo text >mnt/0/file; trap 'umount --lazy apart' EXIT
        read -r < <(exec unshare --pid --fork {PROGRAM} mount --volume volume.toml apart 2>apart.log)
        for call in cat stat touch rm; do ! LC_ALL=C $call apart/file; done 2>&1 | grep -c 'Permission denied'
        until grep -c 'PID namespace.*--pid host' apart.log; do sleep 0.1; ((SECONDS < 60)); done | tail -1
        cat mnt/0/file"
    );
    assert_eq!(shell(&cluster.dir, &script), "4\n1\ntext\n");
}

/// Mount and callers share a PID namespace, and `/proc` belongs to another.
#[test]
fn a_caller_that_proc_does_not_show_keeps_its_groups() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let script = format!(
        "mkdir apart; trap 'cd /; umount --lazy {}/apart' EXIT
        read -r < <(exec {PROGRAM} mount --io-uring --volume volume.toml apart 2>/dev/null)
        cd apart
        {USE_RIGHTS}",
        cluster.dir.display()
    );
    let mut bash = unshare("--pid --fork bash -euo pipefail -c");
    assert_eq!(Ran::new(bash.arg(script).current_dir(&cluster.dir)).succeeded(), "one\nb\n2755\n");
}

#[test]
fn a_strangers_change_drops_a_set_group_id_bit_that_a_members_keeps() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let script = r#"
        echo text >source
        for groups in 61 60; do
          for change in 'echo >>file' 'truncate -s 9 file' 'fallocate -l 99 file' 'fallocate -pl 1 file' 'cp source file'; do
            install -m 2666 -g 60 source file
            setpriv --reuid 7 --regid 7 --groups $groups sh -c "$change"
            stat --printf '%a ' file
          done
        done"#;
    assert_eq!(shell(&cluster.path(0, ""), script), "666 ".repeat(5) + &"2666 ".repeat(5));
}

#[test]
fn root_in_a_container_keeps_its_rights_while_another_machine_changes_permissions() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let script = format!(
        "install -d -m 700 -o {USER} -g {USER} 0/home
        while [ ! -e 1/end ]; do chmod 750 1/home; chmod 700 1/home; done &
        trap 'touch 0/end; wait' EXIT
        setpriv --bounding-set -sys_admin,-dac_read_search sh -ec \
            'cd 0/home; for round in $(seq 100); do echo >a; mv a b; mkdir c; rm -r b c; done'"
    );
    shell(&cluster.dir.join("mnt"), &script);
}

/// Overlayfs acts with the rights of whoever mounted it, and `/proc` shows only the caller's own.
#[test]
fn overlayfs_reads_for_a_root_that_has_no_capabilities() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let script = format!(
        "mkdir -p mnt/0/lower/home top/home merged; echo text >mnt/0/lower/home/file
        chown {USER}:{USER} mnt/0/lower/home; chmod 700 mnt/0/lower/home
        unshare --mount sh -ec 'mount -t overlay overlay -o lowerdir=top:mnt/0/lower merged
            setpriv --bounding-set -all cat merged/home/file'"
    );
    assert_eq!(shell(&cluster.dir, &script), "text\n");
}

/// The overlay copies as many bytes as its own `stat` shows, which it makes in the middle of the `open`.
#[test]
fn overlayfs_copies_up_all_that_another_machine_has_just_appended() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let script = "mkdir mnt/0/lower local; unshare --mount sh -ec '
        mount -t tmpfs tmpfs local; mkdir local/upper local/work local/merged
        printf old. >mnt/0/lower/list; printf newer. >>mnt/1/lower/list
        mount -t overlay overlay -o lowerdir=mnt/0/lower,upperdir=local/upper,workdir=local/work local/merged
        printf mine. >>local/merged/list; cat local/merged/list'";
    assert_eq!(shell(&cluster.dir, script), "old.newer.mine.");
}

/// That `stat` looks like the check of a directory's permissions, which a busy directory's old attributes would do for.
#[test]
fn overlayfs_copies_up_the_time_of_a_directory_that_another_machine_has_just_changed() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let script = "mkdir -p mnt/0/lower/outer/inner local; unshare --mount sh -ec '
        mount -t tmpfs tmpfs local; mkdir local/upper local/work local/merged
        for name in $(seq 40); do mkdir mnt/1/lower/outer/$name; : >mnt/0/lower/outer/inner/file; done
        mount -t overlay overlay -o lowerdir=mnt/0/lower,upperdir=local/upper,workdir=local/work local/merged
        : >local/merged/outer/inner/new; stat --format %y local/merged/outer'";
    assert_eq!(shell(&cluster.dir, script), shell(&cluster.dir, "stat --format %y mnt/1/lower/outer"));
}

#[test]
fn only_the_machines_administrator_sees_the_names_of_trusted_attributes() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    shell(&cluster.path(0, ""), "touch file; setfattr -n trusted.label file");
    let sees =
        |who| shell(&cluster.path(0, ""), &format!("{who} getfattr -m - file")).contains("trusted.label");
    assert!(sees(""));
    assert!(!sees("setpriv --bounding-set -sys_admin"));
    assert!(!sees("unshare --map-root-user"));
    assert!(!sees("setpriv --reuid 5"));
    assert!(sees("setpriv --reuid 5 --inh-caps +sys_admin --ambient-caps +sys_admin"));
}

/// A 64-bit program can make a 32-bit call, whose number means another call in `/proc`.
#[test]
#[cfg(target_arch = "x86_64")]
fn a_listing_by_its_32_bit_number_shows_no_trusted_name() {
    use std::os::unix::process::CommandExt;

    use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};

    const FLISTXATTR: i32 = 234;
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    shell(&cluster.path(0, ""), "touch file; setfattr -n trusted.label file");
    let exit_with_length = || {
        set_capabilities(None, CapabilitySets { effective: CapabilitySet::empty(), ..capabilities(None)? })?;
        let mut length = FLISTXATTR;
        // SAFETY: the call is on standard input, and has no buffer. `rbx` is put back.
        unsafe {
            std::arch::asm!(
                "xchg rsi, rbx", "int 0x80", "xchg rsi, rbx",
                inout("eax") length, inout("rsi") 0_u64 => _, in("ecx") 0, in("edx") 0, clobber_abi("C"),
            );
            libc::_exit(length)
        }
    };
    let mut child = std::process::Command::new("true");
    // SAFETY: the child only makes system calls.
    let status = unsafe { child.stdin(open(&cluster, 0)).pre_exec(exit_with_length) }.status().unwrap();
    // A kernel without such calls sends a signal.
    assert_eq!(status.code().unwrap_or(0), 0);
}
