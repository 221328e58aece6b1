//! What a mount's references do for its programs, also while it is out of touch or its appends race.

use std::fs::{self, File, Permissions};
use std::io::{ErrorKind, IoSlice, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use rustix::fs::{MemfdFlags, memfd_create, sendfile};
use rustix::io::{Errno, ReadWriteFlags, ioctl_fionread, pwritev2};
use rustix::process::Signal;

use super::stale_copies::kernel_size;
use super::{open, shell, together};
use crate::asynchronous_io::Interface;
use crate::support::{Cluster, Node, eventually};

pub(super) fn send_from(file: &File, mut offset: u64) -> Result<usize, Errno> {
    sendfile(memfd_create("sink", MemfdFlags::CLOEXEC).unwrap(), file, Some(&mut offset), 4096)
}

/// Pauses the first set until none of its servers vouches for anybody.
pub(super) fn lose_touch(cluster: &Cluster) {
    (0..6).for_each(|server| cluster.pause(Node::Server(server)));
    sleep(sixfold_protocol::timing::LEASE_MAX);
}

/// Files of four bytes that are open on mount 0. The kernel has the page of the second.
fn followed_files(cluster: &Cluster) -> [File; 2] {
    let files = ["plain", "paged"].map(|name| {
        fs::write(cluster.path(1, name), "old.").unwrap();
        File::open(cluster.path(0, name)).unwrap()
    });
    assert_eq!(send_from(&files[1], 0), Ok(4));
    files
}

#[test]
fn a_mount_that_is_cut_off_reports_no_end_of_file_until_it_is_back() {
    let cluster = Cluster::up("--sets 1");
    let files = followed_files(&cluster);
    lose_touch(&cluster);
    together(2, |index| {
        let file = &files[index];
        assert_eq!(kernel_size(file), 4);
        assert_eq!(ioctl_fionread(file), Ok(4));
        assert_eq!(send_from(file, [4, 0][index]).ok(), None);
    });
    (0..6).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
    for file in &files {
        eventually("the mount is back", || file.metadata().is_ok());
        assert_eq!([0, 4].map(|offset| send_from(file, offset)), [Ok(4), Ok(0)]);
    }
}

/// Starts a call on a file of four bytes while the mount is out of touch, and lets it get in touch again.
fn across_a_gap(cluster: &Cluster, call: impl Fn(&File) -> Result<(), Errno> + Sync) -> File {
    let file = open(cluster, 0);
    file.set_len(4).unwrap();
    lose_touch(cluster);
    together(2, |role| {
        if role == 0 {
            return call(&file).unwrap();
        }
        sleep(Duration::from_millis(200));
        (0..6).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
    });
    file
}

#[test]
fn an_append_that_begins_out_of_touch_leaves_the_position_at_its_end() {
    let cluster = Cluster::up("--sets 1");
    let append =
        |file: &File| pwritev2(file, &[IoSlice::new(b"new.")], u64::MAX, ReadWriteFlags::APPEND).map(drop);
    assert_eq!(across_a_gap(&cluster, append).stream_position().unwrap(), 8);
}

#[test]
fn a_lock_that_begins_out_of_touch_counts_from_the_true_end() {
    let cluster = Cluster::up("--sets 1");
    let lock = |file: &File| {
        let (l_type, l_whence) = (libc::F_WRLCK as _, libc::SEEK_END as _);
        let lock = libc::flock { l_type, l_whence, l_start: 0, l_len: 1, l_pid: 0 };
        // SAFETY: the pointer is valid.
        let result = unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &lock) };
        if result == 0 {
            Ok(())
        } else {
            Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap())
        }
    };
    let _holder = across_a_gap(&cluster, lock);
    assert_eq!(lock(&open(&cluster, 1)), Err(Errno::AGAIN));
}

#[test]
fn a_silent_machines_program_gets_no_new_page_whatever_its_mtime_says() {
    let cluster = Cluster::up("--sets 1");
    shell(&cluster.path(1, ""), "cp -p /bin/sleep touched; cp -p /bin/sleep changed");
    let names = ["touched", "changed"].map(|name| cluster.path(0, name));
    let running = names.each_ref().map(|name| Command::new(name).arg("60").spawn().unwrap());
    cluster.pause(Node::Client(0));
    sleep(sixfold_protocol::timing::OPEN_REF_LEASE + Duration::from_secs(1));
    shell(&cluster.path(1, ""), "touch touched; echo new 1<>changed; touch -r /bin/sleep changed");
    cluster.signal(Node::Client(0), Signal::CONT);
    let touched = File::open(format!("/proc/{}/exe", running[0].id())).unwrap();
    eventually("the mount has noticed", || cluster.log(Node::Client(0)).contains("was overwritten"));
    let changed = || File::open(format!("/proc/{}/exe", running[1].id()));
    eventually("the old pages have gone", || !changed().is_ok_and(|file| send_from(&file, 0).is_ok()));
    let touched = send_from(&touched, 0);
    for mut program in running {
        program.kill().and_then(|()| program.wait()).unwrap();
    }
    assert_eq!(touched, Ok(4096));
}

#[test]
fn a_mount_that_is_cut_off_reports_no_end_of_a_file_that_it_also_has_open_to_append() {
    let cluster = Cluster::up("--sets 1");
    let [file, _] = followed_files(&cluster);
    let _log = File::options().append(true).open(cluster.path(0, "plain")).unwrap();
    lose_touch(&cluster);
    let sent = send_from(&file, 4);
    for server in 0..6 {
        cluster.signal(Node::Server(server), Signal::CONT);
    }
    assert_ne!(sent, Ok(0), "the kernel went by a size that nobody vouches for");
}

#[test]
fn an_append_to_a_file_that_is_being_read_waits_for_the_end_of_a_short_gap() {
    let cluster = Cluster::up("--sets 1");
    let log = File::options().read(true).append(true).create(true).open(cluster.path(0, "log")).unwrap();
    for size in 1..=3 {
        lose_touch(&cluster);
        let appended = std::thread::scope(|scope| {
            let append = scope.spawn(|| rustix::io::write(&log, b"+"));
            sleep(Duration::from_millis(200));
            (0..6).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
            append.join().unwrap()
        });
        assert_eq!(appended, Ok(1));
        assert_eq!((&log).stream_position().unwrap(), size);
    }
}

#[test]
fn a_dead_mount_shows_neither_old_pages_nor_an_old_end_of_file() {
    let cluster = Cluster::up("--sets 1");
    let files = followed_files(&cluster);
    let can_abort = !cluster.log(Node::Client(0)).contains("may hang until");
    cluster.crash_and_remount(0);
    // The keeper drops no pages if nothing could end its wait for one.
    for file in &files[..1 + usize::from(can_abort)] {
        file.metadata().unwrap_err();
        assert_eq!([0, 4].map(|offset| send_from(file, offset).ok()), [None; 2]);
    }
}

/// Logs that three machines have open, and to which they have raced to append. The last can only append.
pub(super) fn raced_logs(cluster: &Cluster) -> [File; 3] {
    let open =
        |mount| File::options().read(mount < 2).append(true).create(true).open(cluster.path(mount, "log"));
    let logs = [0, 1, 2].map(|mount| open(mount).unwrap());
    together(3, |mount| (0..200).for_each(|_| (&logs[mount]).write_all(&[mount as u8; 4]).unwrap()));
    assert_eq!(logs.each_ref().map(kernel_size), [2400; 3]);
    let turns = std::fs::read(cluster.path(0, "log")).unwrap().chunk_by(u8::eq).count();
    assert!(turns > 20, "the appends have not raced");
    logs
}

#[test]
fn no_read_by_a_racing_appender_ends_early() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    let [first, mut second, mut third] = raced_logs(&cluster);
    let mut size = 2400;
    for length in [1, 40_000, 23_135, 1, 200_000, 7] {
        third.write_all(&vec![b'x'; length]).unwrap();
        size += length as u64;
        assert_eq!(Interface::Native.read(&first, &mut [0; 9], size - 1), Ok(1));
        assert_eq!(first.metadata().unwrap().len(), size);
    }
    assert_eq!(send_from(&first, size - 5), Ok(5));
    assert_eq!(second.seek(SeekFrom::End(0)).unwrap(), size);
}

#[test]
fn an_appender_gets_exact_positions_as_soon_as_a_race_is_over() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    let logs = raced_logs(&cluster);
    let append = |mut log: &File| log.write_all(b"line").and_then(|()| log.stream_position()).unwrap();
    assert_eq!(append(&logs[2]), 2404);
    logs[0].lock().unwrap();
    assert_eq!(append(&logs[0]), 2408);
    assert_eq!([2, 1, 2].map(|mount| append(&logs[mount])), [2412, 2416, 2420]);
    (&logs[1]).rewind().unwrap();
    assert_eq!(ioctl_fionread(&logs[1]), Ok(2420));
}

#[test]
fn a_running_program_is_busy_in_every_way_and_no_longer_than_it_runs() {
    let cluster = Cluster::up("--sets 1");
    shell(&cluster.path(1, ""), "cp /bin/sleep .");
    let path = cluster.path(1, "sleep");
    let error_of = |options: &mut fs::OpenOptions| options.open(&path).err().map(|error| error.kind());
    for round in 0..20 {
        fs::set_permissions(&path, Permissions::from_mode(0o755)).unwrap();
        let mut running = Command::new(cluster.path(0, "sleep")).arg("60").spawn().unwrap();
        if round % 2 == 1 {
            fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        }
        let errors =
            [error_of(File::options().append(true)), error_of(File::options().write(true).truncate(true))];
        let truncate =
            Command::new("perl").args(["-e", "truncate($ARGV[0], 0) or exit $!"]).arg(&path).status();
        running.kill().and_then(|()| running.wait()).unwrap();
        assert_eq!(errors, [Some(ErrorKind::ExecutableFileBusy); 2]);
        assert_eq!(truncate.unwrap().code(), Some(libc::ETXTBSY));
        shell(&cluster.path(1, ""), ": >> sleep");
    }
}

/// A shell has the descriptor, since the other tests' children could inherit one of this process.
#[test]
fn a_file_cannot_be_run_while_another_machine_has_it_open_for_writing() {
    let cluster = Cluster::up("--sets 1");
    let script = "for round in $(seq 20); do
        exec 3>mnt/1/$round; cat /bin/true >&3; chmod +x mnt/$((round % 2))/$round
        (mnt/0/$round || true) 3>&- 2>&1 | grep 'Text file busy' || exit 1
        exec 3>&-; mnt/0/$round || exit 2
    done";
    shell(&cluster.dir, script);
}
