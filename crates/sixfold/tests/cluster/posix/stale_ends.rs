//! Calls in which the kernel uses its own size for a file destroy nothing that another machine has appended since.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, IoSlice, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::sleep;
use std::time::Instant;

use rustix::fs::{FallocateFlags, Mode, OFlags, copy_file_range, fallocate, fcntl_setfl, fgetxattr};
use rustix::io::{Errno, ReadWriteFlags, ioctl_fionread, pwritev2, retry_on_intr};
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::Signal;
use sixfold_protocol::timing::{COVER_USED_FOR, REFILL_WAIT_MAX, THREAD_WAIT_MAX, UNUSED_FLAGS_MAX};

use super::{may_switch_user, together};
use crate::asynchronous_io::{Interface, has_rings, truncate_through_ring};
use crate::support::{Cluster, Node, PROGRAM, eventually};

/// A file that one machine has open, with "old." in it as far as that machine's kernel knows.
struct Log {
    file: File,
    elsewhere: PathBuf,
}

impl Log {
    /// `mount` is the first machine's, and the other machine is mount 1.
    fn new(cluster: &Cluster, mount: PathBuf) -> Self {
        let name = fastrand::u64(..).to_string();
        fs::write(mount.join(&name), "old.").unwrap();
        let file = File::options().read(true).write(true).open(mount.join(&name)).unwrap();
        Self { file, elsewhere: cluster.path(1, &name) }
    }

    /// The same, after the other machine has appended "new.".
    fn grown(cluster: &Cluster, mount: PathBuf) -> Self {
        let log = Self::new(cluster, mount);
        log.append_elsewhere();
        log
    }

    fn append_elsewhere(&self) {
        File::options().append(true).open(&self.elsewhere).unwrap().write_all(b"new.").unwrap();
    }

    fn text(&self) -> String {
        fs::read_to_string(&self.elsewhere).unwrap()
    }
}

/// A further mount that may not trace its callers, so that `/proc` hides their calls and their memory.
pub(super) struct BlindMount(pub(super) PathBuf);

impl BlindMount {
    /// It serves their writes all the same.
    pub(super) fn new(cluster: &Cluster) -> Self {
        Self::with(super::unprivileged::blindfolded("env"), cluster, "blind", &["--io-uring"])
    }

    /// A mount that is run by a `command` which takes some other power from it.
    pub(super) fn under(command: Command, cluster: &Cluster, name: &str) -> Self {
        Self::with(command, cluster, name, &[])
    }

    fn with(mut command: Command, cluster: &Cluster, name: &str, options: &[&str]) -> Self {
        let at = cluster.dir.join(name);
        fs::create_dir_all(&at).unwrap();
        command.args([PROGRAM, "mount", "--volume"]).arg(cluster.volume_file()).args(options).arg(&at);
        let log = at.with_extension("log");
        let mut process = command.stdout(Stdio::piped()).stderr(File::create(&log).unwrap()).spawn().unwrap();
        let is_ready = BufReader::new(process.stdout.take().unwrap()).lines().next().is_some();
        assert!(is_ready, "{at:?} is not mounted: {}", fs::read_to_string(log).unwrap());
        std::thread::spawn(move || process.wait());
        Self(at)
    }
}

impl Drop for BlindMount {
    fn drop(&mut self) {
        if unmount(&self.0, UnmountFlags::DETACH).is_err() {
            assert!(Command::new("fusermount3").arg("-uz").arg(&self.0).status().unwrap().success());
        }
    }
}

/// Runs `check` with `libaio` on an ordinary mount, and with each interface on those that serve hidden calls. For root, one is blind.
fn in_every_way(check: impl Fn(&Cluster, Interface, PathBuf)) {
    let cluster = Cluster::up("--sets 1");
    check(&cluster, Interface::Native, cluster.path(0, ""));
    let blind = may_switch_user().then(|| BlindMount::new(&cluster));
    let for_rings = BlindMount::with(Command::new("env"), &cluster, "rings", &["--io-uring"]);
    for BlindMount(mount) in blind.iter().chain([&for_rings]) {
        for interface in [Interface::Native].into_iter().chain(has_rings().then_some(Interface::Ring)) {
            eprintln!("{interface:?} on {mount:?}");
            check(&cluster, interface, mount.clone());
        }
    }
}

/// A hidden `RWF_APPEND` may lose a race, so those callers get `O_APPEND` too.
fn prepare_to_race(cluster: &Cluster, mount: &Path, log: &Log) {
    if mount != cluster.path(0, "") {
        fcntl_setfl(&log.file, OFlags::APPEND).unwrap();
    }
}

#[test]
fn an_asynchronous_write_from_a_bad_address_leaves_the_size_alone() {
    in_every_way(|cluster, interface, mount| {
        let log = Log::grown(cluster, mount.clone());
        assert_eq!(interface.append_from_nowhere(&log.file), Err(Errno::FAULT));
        assert_eq!(log.text(), "old.new.");

        let log = Log::grown(cluster, mount.clone());
        fallocate(&log.file, FallocateFlags::empty(), 0, 1).unwrap();
        assert_eq!(interface.append_from_nowhere(&log.file), Err(Errno::FAULT));
        assert_eq!(log.text(), "old.new.");

        let log = Log::new(cluster, mount);
        fs::write(&log.elsewhere, "").unwrap();
        assert_eq!(interface.append_from_nowhere(&log.file), Err(Errno::FAULT));
        assert_eq!(log.text(), "");
    });
}

/// To a mount that cannot see its caller, these two requests are those of an `ftruncate`.
#[test]
fn a_stray_question_about_capabilities_excuses_no_truncation() {
    in_every_way(|cluster, interface, mount| {
        let log = Log::grown(cluster, mount);
        fgetxattr(&log.file, "security.capability", &mut [0_u8; 0]).unwrap_err();
        assert_eq!(interface.append_from_nowhere(&log.file), Err(Errno::FAULT));
        assert_eq!(log.text(), "old.new.", "a failed write cut off another machine's append");
    });
}

#[test]
fn an_asynchronous_append_that_fails_in_an_outage_leaves_the_size_alone() {
    let cluster = Cluster::up("--sets 1");
    let log = Log::grown(&cluster, cluster.path(0, ""));
    [0, 1].into_iter().for_each(|server| cluster.pause(Node::Server(server)));
    together(2, |role| match role {
        0 => drop(Interface::Native.write(&log.file, b"mine.", 1 << 20, 0).unwrap_err()),
        _ => {
            eventually("the write fails", || cluster.log(Node::Client(0)).contains("write of"));
            [0, 1].into_iter().for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
        }
    });
    assert!(log.text().starts_with("old.new."));
}

#[test]
fn a_program_may_truncate_to_the_size_that_its_kernel_has() {
    in_every_way(|cluster, interface, mount| {
        let log = Log::grown(cluster, mount.clone());
        if interface == Interface::Native || truncate_through_ring(&log.file, 4) == Err(Errno::INVAL) {
            log.file.set_len(4).unwrap();
        }
        assert_eq!(log.text(), "old.");

        let log = Log::new(cluster, mount);
        fallocate(&log.file, FallocateFlags::empty(), 0, 100).unwrap();
        log.file.set_len(4).unwrap();
        assert_eq!(log.text(), "old.");
    });
}

#[test]
fn an_asynchronous_write_at_an_old_end_lands_where_it_was_meant_to() {
    in_every_way(|cluster, interface, mount| {
        let write = |log: &Log, offset, flags| {
            let write = || interface.write(&log.file, b"me", offset, flags);
            assert_eq!(
                write().or_else(|errno| if errno == Errno::INTR { write() } else { Err(errno) }),
                Ok(2)
            );
            log.text()
        };
        assert_eq!(write(&Log::grown(cluster, mount.clone()), 0, libc::RWF_APPEND), "old.new.me");
        assert_eq!(write(&Log::grown(cluster, mount.clone()), 4, 0), "old.mew.");
        for (flags, expected) in [(libc::RWF_APPEND, "me"), (0, "\0\0\0\0me")] {
            let log = Log::new(cluster, mount.clone());
            fs::write(&log.elsewhere, "").unwrap();
            assert_eq!(write(&log, 4, flags), expected);
        }
    });
}

#[test]
fn an_asynchronous_write_is_not_refused_unless_it_is_in_doubt() {
    in_every_way(|cluster, interface, mount| {
        let log = Log::new(cluster, mount.clone());
        assert_eq!(interface.write(&log.file, b"a", 0, libc::RWF_APPEND), Ok(1));
        assert_eq!(interface.write(&log.file, b"b", 5, 0), Ok(1));
        log.append_elsewhere();
        assert_eq!(interface.write(&log.file, b"c", 7, 0), Ok(1));
        log.append_elsewhere();
        let reopened =
            File::options().write(true).open(mount.join(log.elsewhere.file_name().unwrap())).unwrap();
        assert_eq!(interface.write(&reopened, b"d", 8, 0), Ok(1));
        assert_eq!(interface.write(&reopened, b"e", 9, 0), Ok(1));
        assert_eq!(log.text(), "old.abncdenew.");
    });
}

#[test]
fn machines_that_each_fill_a_part_of_a_file_are_never_refused() {
    in_every_way(|cluster, interface, mount| {
        for length in [10, 5000, 100_000] {
            let (log, part) = (Log::new(cluster, mount.clone()), vec![b'a'; length]);
            let other = File::options().write(true).open(&log.elsewhere).unwrap();
            other.write_all_at(b"b", 4 + 2 * length as u64).unwrap();
            for offset in [4, 4 + length as u64] {
                assert_eq!(interface.write(&log.file, &part, offset, 0), Ok(length));
            }
            assert!(log.text() == format!("old.{}b", "a".repeat(2 * length)));
        }
    });
}

#[test]
fn stripes_of_zeroes_that_another_machine_has_appended_are_no_gap() {
    const LENGTH: usize = 10_000;
    in_every_way(|cluster, interface, mount| {
        let log = Log::new(cluster, mount);
        File::options().append(true).open(&log.elsewhere).unwrap().write_all(&[0; LENGTH]).unwrap();
        retry_on_intr(|| interface.write(&log.file, &[b'a'; LENGTH], 0, libc::RWF_APPEND)).unwrap();
        assert_eq!(log.text().find('a'), Some(4 + LENGTH));
    });
}

#[test]
fn a_write_through_io_submit_that_proc_shows_is_never_refused() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    for (flags, expected) in [(libc::RWF_APPEND, "old.new.me"), (0, "old.mew.")] {
        let log = Log::grown(&cluster, cluster.path(0, ""));
        assert_eq!(Interface::Native.write(&log.file, b"me", 4, flags), Ok(2));
        assert_eq!(log.text(), expected);
    }
}

/// A shell's `echo` does not repeat a write after `EINTR`.
#[test]
fn a_hidden_shell_may_redirect_to_a_file_that_another_machine_is_changing() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let blind = BlindMount::new(&cluster);
    let run = |script| {
        let mut shell = Command::new("bash");
        shell.args(["-ec", script, "bash"]).args([blind.0.join("status"), cluster.path(1, "status")]);
        assert!(shell.status().unwrap().success(), "{script}");
        fs::read_to_string(cluster.path(1, "status")).unwrap()
    };
    // The first of these creates the file.
    for _ in 0..2 {
        assert_eq!(run(r#"exec 3>"$1"; echo them >"$2"; echo mine >&3"#), "mine\n");
    }
    assert_eq!(run(r#"exec 3<>"$1"; echo first >&3; : >"$2"; echo next >&3"#), "\0\0\0\0\0\0next\n");
}

/// After each, the mount takes the kernel's lock on the file with a call of its own, whose end `/proc` does not show.
#[test]
fn appends_do_not_wait_for_a_blind_mounts_own_calls() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let blind = BlindMount::new(&cluster);
    let log = Log::grown(&cluster, blind.0.clone());
    let is_quick = |_: &u32| {
        let began = Instant::now();
        log.append_elsewhere();
        began.elapsed() < THREAD_WAIT_MAX / 2
    };
    assert!((0..30).filter(is_quick).count() > 5);
}

/// A machine that stalls between its `open` and its write loses its turn, and only then may a write be refused.
#[test]
fn hidden_callers_that_race_to_replace_a_files_contents_are_not_refused() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let blind = BlindMount::new(&cluster);
    let (paths, start) = ([blind.0.join("status"), cluster.path(1, "status")], Barrier::new(2));
    let refusals = AtomicUsize::new(0);
    together(2, |role| {
        for _ in 0..60 {
            start.wait();
            let began = Instant::now();
            let written = File::create(&paths[role]).and_then(|mut file| file.write(b"status"));
            refusals
                .fetch_add((written.is_err() && began.elapsed() < REFILL_WAIT_MAX).into(), Ordering::Relaxed);
        }
    });
    assert_eq!((refusals.into_inner(), fs::read_to_string(&paths[1]).unwrap()), (0, "status".into()));
}

#[test]
fn an_append_whose_flag_is_unseen_neither_fills_nor_leaves_a_gap() {
    in_every_way(|cluster, interface, mount| {
        for size in [0, 100] {
            let log = Log::new(cluster, mount.clone());
            File::options().write(true).open(&log.elsewhere).unwrap().set_len(size).unwrap();
            retry_on_intr(|| interface.write(&log.file, b"me", 0, libc::RWF_APPEND)).unwrap();
            assert_eq!(log.text().find("me"), Some(size as usize), "the append went to the old end");
        }
    });
}

#[test]
fn an_append_through_a_descriptor_that_emptied_its_file_overwrites_nothing() {
    in_every_way(|cluster, interface, mount| {
        let elsewhere = cluster.path(1, "log");
        let log = Log { file: File::create(mount.join("log")).unwrap(), elsewhere };
        log.append_elsewhere();
        retry_on_intr(|| interface.write(&log.file, b"me", 0, libc::RWF_APPEND)).unwrap();
        assert_eq!(log.text(), "new.me", "the append replaced another machine's");
    });
}

#[test]
fn a_hidden_callers_append_overwrites_nothing() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let blind = BlindMount::new(&cluster);
    let log = Log::grown(&cluster, blind.0.clone());
    retry_on_intr(|| pwritev2(&log.file, &[IoSlice::new(b"me")], 0, ReadWriteFlags::APPEND)).unwrap();
    log.append_elsewhere();
    log.file.write_all_at(b"N", 10).unwrap();
    assert_eq!(log.text(), "old.new.meNew.");
}

/// Each `stat` raises the kernel's size, also between the moment at which an append reads that size and its request.
#[test]
fn asynchronous_appends_all_survive_a_race_with_another_machine_and_with_stat() {
    const APPENDS: usize = 150;
    in_every_way(|cluster, interface, mount| {
        let log = Log::new(cluster, mount.clone());
        prepare_to_race(cluster, &mount, &log);
        together(3, |role| {
            for _ in 0..APPENDS {
                match role {
                    0 => log.append_elsewhere(),
                    1 => (0..3).for_each(|_| _ = log.file.metadata().unwrap()),
                    _ => {
                        assert_eq!(interface.append_from_nowhere(&log.file), Err(Errno::FAULT));
                        retry_on_intr(|| interface.write(&log.file, b"own.", 0, libc::RWF_APPEND)).unwrap();
                    }
                }
            }
        });
        assert_eq!(["new.", "own."].map(|line| log.text().matches(line).count()), [APPENDS; 2]);
    });
}

/// The kernel cannot have followed a change that races with the call.
#[test]
fn racing_appends_survive_whatever_their_descriptors_have_asked_before() {
    const APPENDS: usize = 60;
    in_every_way(|cluster, interface, mount| {
        let name = fastrand::u64(..).to_string();
        let log = Log { file: File::create(mount.join(&name)).unwrap(), elsewhere: cluster.path(1, &name) };
        let other = File::options().append(true).open(&log.elsewhere).unwrap();
        prepare_to_race(cluster, &mount, &log);
        together(2, |role| {
            for _ in 0..APPENDS {
                if role == 0 {
                    (&other).write_all(b"new.").and_then(|()| (&other).write_all(&[0; 4])).unwrap();
                } else {
                    fgetxattr(&log.file, "security.capability", &mut [0_u8; 0]).unwrap_err();
                    assert_eq!(interface.append_from_nowhere(&log.file), Err(Errno::FAULT));
                    retry_on_intr(|| interface.write(&log.file, b"own.", 0, libc::RWF_APPEND)).unwrap();
                }
            }
        });
        let counts = ["new.", "own.", "\0\0\0\0"].map(|line| log.text().matches(line).count());
        assert_eq!(counts, [APPENDS; 3]);
    });
}

#[test]
fn a_copy_or_an_asynchronous_reader_that_starts_inside_a_file_goes_on_to_its_true_end() {
    in_every_way(|cluster, interface, mount| {
        let (log, mut buffer) = (Log::grown(cluster, mount.clone()), [0; 4]);
        assert_eq!(
            [0, 4, 8].map(|offset| interface.read(&log.file, &mut buffer, offset)),
            [Ok(4), Ok(4), Ok(0)]
        );
        let (copy, log) = (Log::new(cluster, mount.clone()), Log::grown(cluster, mount));
        while copy_file_range(&log.file, None, &copy.file, None, 100).unwrap() > 0 {}
        assert_eq!(copy.text(), "old.new.");
    });
}

/// The kernel ends such a read by its own size, and sends no request.
#[test]
fn an_asynchronous_read_sees_what_another_machine_has_appended() {
    in_every_way(|cluster, interface, mount| {
        let read = interface.read(&Log::grown(cluster, mount).file, &mut [0; 4], 4);
        assert_eq!(read, Ok(4), "the kernel went by its old size");
    });
}

#[test]
fn a_copy_from_the_old_end_and_fionread_see_what_another_machine_has_appended() {
    let cluster = Cluster::up("--sets 1");
    let grown = || Log::grown(&cluster, cluster.path(0, "")).file;
    let copy = File::create(cluster.path(0, "copy")).unwrap();
    let copied = copy_file_range(grown(), Some(&mut 4), copy, None, 4).unwrap();
    assert_eq!((copied, ioctl_fionread(grown()).unwrap()), (4, 8), "the kernel went by its old size");
}

/// The kernel checks the limit against its own size, and sends no request.
#[test]
fn an_append_to_a_log_that_another_machine_has_emptied_is_within_a_small_file_size_limit() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "log"), [0; 10_000]).unwrap();
    let mut shell = Command::new("bash");
    shell.args(["-ec", r#"exec 3>>"$1"; : >"$2"; ulimit -f 1; echo line >&3"#, "bash"]);
    assert!(shell.args([0, 1].map(|mount| cluster.path(mount, "log"))).status().unwrap().success());
    assert_eq!(fs::read_to_string(cluster.path(1, "log")).unwrap(), "line\n");
}

/// Where an append leaves the file position, after another machine's append.
fn position_after_append(may_read: bool) -> u64 {
    let cluster = Cluster::up("--sets 1");
    let log = Log::new(&cluster, cluster.path(0, ""));
    // Any other descriptor would keep the size current too.
    drop(log.file);
    let name = log.elsewhere.file_name().unwrap().to_str().unwrap();
    let log = Log {
        file: File::options().read(may_read).append(true).open(cluster.path(0, name)).unwrap(),
        elsewhere: log.elsewhere,
    };
    sleep(2 * UNUSED_FLAGS_MAX);
    log.append_elsewhere();
    (&log.file).write_all(b"me").and_then(|()| (&log.file).stream_position()).unwrap()
}

#[test]
fn an_append_through_a_readable_descriptor_leaves_its_position_at_the_end() {
    assert_eq!(position_after_append(true), 10);
}

#[test]
fn an_append_through_a_write_only_descriptor_leaves_its_position_at_the_end() {
    assert_eq!(position_after_append(false), 10, "the kernel went by its old size");
}

/// What `FIONREAD` gives to one of many machines that append to a log, after another's append.
fn size_in_a_crowd(has_read: bool) -> u64 {
    let cluster = Cluster::up("--sets 1 --mounts 5");
    let open = |mount| File::options().read(true).append(true).create(true).open(cluster.path(mount, "log"));
    let mut logs = Vec::from_iter((0..5).map(|mount| open(mount).unwrap()));
    logs[0].write_all(b"old.").unwrap();
    if has_read {
        logs[1].read_exact_at(&mut [0], 0).unwrap();
    }
    sleep(5 * COVER_USED_FOR);
    logs[0].write_all(b"new.").unwrap();
    ioctl_fionread(&logs[1]).unwrap()
}

#[test]
fn one_of_many_appenders_sees_the_others_appends_once_it_has_read() {
    assert_eq!(size_in_a_crowd(true), 8);
}

#[test]
fn one_of_many_appenders_sees_the_others_appends_before_it_has_read() {
    assert_eq!(size_in_a_crowd(false), 8, "the kernel went by its old size");
}

#[test]
fn a_mount_that_was_paused_gives_the_kernel_what_it_has_missed() {
    let cluster = Cluster::up("--sets 1");
    let log = Log::new(&cluster, cluster.path(0, ""));
    cluster.pause(Node::Client(0));
    log.append_elsewhere();
    let in_pause = ioctl_fionread(&log.file);
    cluster.signal(Node::Client(0), Signal::CONT);
    assert_eq!(in_pause, Ok(4), "docs/limits.md says that the kernel answers this by itself");
    eventually("the kernel has the true size", || ioctl_fionread(&log.file) == Ok(8));
}

/// A writer may die between its commit and its notice, which the next leader then repeats.
#[test]
fn fionread_sees_the_last_append_of_a_machine_that_has_died() {
    const WRITERS: usize = 6;
    let cluster = Cluster::up(&format!("--sets 1 --mounts {}", 2 + WRITERS));
    together(WRITERS, |writer| {
        let (name, mount) = (writer.to_string(), 2 + writer);
        let log = File::create(cluster.path(mount, &name)).unwrap();
        let watched = File::open(cluster.path(0, &name)).unwrap();
        together(2, |role| {
            if role == 0 {
                while (&log).write_all(b"line").is_ok() {}
            } else {
                sleep(5 * COVER_USED_FOR);
                cluster.signal(Node::Client(mount), Signal::KILL);
            }
        });
        let size = fs::metadata(cluster.path(1, &name)).unwrap().len();
        assert_eq!(ioctl_fionread(&watched), Ok(size), "the kernel went by its old size");
    });
}

#[test]
fn every_machine_that_races_to_create_a_file_learns_its_size() {
    const MOUNTS: usize = 5;
    let (cluster, began) = (Cluster::up(&format!("--sets 1 --mounts {MOUNTS}")), Instant::now());
    let pause = || sleep(std::time::Duration::from_micros(fastrand::u64(..3000)));
    together(4, |group| {
        for round in (0..).take_while(|_| began.elapsed().as_secs() < 12) {
            let files = together(MOUNTS, |index| {
                let path = cluster.path((group + index) % MOUNTS, &format!("{group}-{round}"));
                let access = if index == 0 { OFlags::WRONLY } else { OFlags::RDONLY };
                (index > 0).then(pause);
                let file = File::from(rustix::fs::open(path, access | OFlags::CREATE, Mode::RWXU).unwrap());
                if index == 0 {
                    pause();
                    file.write_all_at(&[1; 6000], 0).unwrap();
                }
                file
            });
            // A mount that is far behind is not waited for, but catches up.
            eventually("each kernel has the size", || {
                files.iter().all(|file| ioctl_fionread(file) == Ok(6000))
            });
        }
    });
}
