//! A mount that is cut off, paused or killed lets no read end at an old size or show an old page, and gives its kernel no false size.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::thread::{self, sleep};
use std::time::Duration;

use memmap2::{Advice, Mmap};
use rustix::fs::copy_file_range;
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, Signal, kill_process, pidfd_getfd, pidfd_open};
use sixfold_protocol::timing::{COVER_USED_FOR, OUTAGE_GRACE};

use super::mappings::map;
use super::notices::{lose_touch, send_from};
use super::stale_copies::kernel_size;
use super::true_ends::folder_on;
use super::{errno, open, open_named, shell, together};
use crate::asynchronous_io::Interface;
use crate::lifetime::children;
use crate::support::{Cluster, Node, PROGRAM, Ran, eventually};

/// A call that does not wait is over by then.
const A_WHILE: Duration = Duration::from_millis(300);

fn keeper_of(cluster: &Cluster) -> Option<Pid> {
    children(cluster.pid(Node::Client(0)).unwrap()).pop()
}

fn resume_servers(cluster: &Cluster) {
    (0..6).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
}

/// Pauses mount 0, takes `file` from four bytes to eight elsewhere, and starts so many calls before the mount runs again.
pub(super) fn after_a_missed_append<T: Send>(
    cluster: &Cluster,
    count: usize,
    call: impl Fn(usize) -> T + Sync,
) -> Vec<T> {
    cluster.pause(Node::Client(0));
    open(cluster, 1).write_all_at(b"new.", 4).unwrap();
    thread::scope(|scope| {
        let calls = scope.spawn(|| together(count, &call));
        sleep(A_WHILE);
        cluster.signal(Node::Client(0), Signal::CONT);
        calls.join().unwrap()
    })
}

pub(super) fn four_bytes() -> Cluster {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(1, "file"), "old.").unwrap();
    cluster
}

/// The first read opens the turnstile.
fn open_and_read(path: &Path) -> File {
    let file = File::open(path).unwrap();
    assert_eq!(send_from(&file, 4), Ok(0));
    file
}

/// At first the file's reference rests on a lease, and the servers know nothing of it.
#[test]
fn no_read_on_a_paused_mount_ends_at_an_old_size() {
    for age in [Duration::ZERO, 2 * COVER_USED_FOR] {
        let cluster = four_bytes();
        let file = open_and_read(&cluster.path(0, "file"));
        sleep(age);
        assert_eq!(Interface::Native.read(&file, &mut [0; 4], 0), Ok(4));
        let counts = after_a_missed_append(&cluster, 2, |index| match index {
            0 => Interface::Native.read(&file, &mut [0; 4], 4),
            _ => send_from(&file, 4),
        });
        assert_eq!(counts, [Ok(4); 2]);
    }
}

#[test]
fn nor_does_one_through_a_bind_mount_or_an_overlay() {
    let cluster = four_bytes();
    let layers = "mkdir bound empty merged; mount --bind mnt/0 bound; mount -t overlay -o lowerdir=mnt/0:empty none merged";
    shell(&cluster.dir, layers);
    let files = ["bound", "merged"].map(|top| open_and_read(&cluster.dir.join(top).join("file")));
    shell(&cluster.dir, "umount --lazy bound merged");
    assert_eq!(after_a_missed_append(&cluster, 2, |index| send_from(&files[index], 4)), [Ok(4); 2]);
}

#[test]
fn a_copy_that_has_measured_the_old_size_is_refused_and_can_be_repeated() {
    let cluster = four_bytes();
    let (file, target) = (open_and_read(&cluster.path(0, "file")), open_named(&cluster, 0, "copy"));
    let copy = |_| copy_file_range(&file, Some(&mut 4), &target, None, 100);
    assert_eq!(after_a_missed_append(&cluster, 1, |it| [copy(it), copy(it)]), [[Err(Errno::AGAIN), Ok(4)]]);
}

pub(super) fn lock(file: &File, kind: i32, whence: i32, l_start: i64) -> Result<(), Errno> {
    let lock = libc::flock { l_type: kind as _, l_whence: whence as _, l_start, l_len: 1, l_pid: 0 };
    // SAFETY: the pointer is valid.
    match unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &lock) } {
        0 => Ok(()),
        _ => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap()),
    }
}

#[test]
fn a_lock_counts_from_an_end_that_its_kernel_has_missed() {
    let cluster = four_bytes();
    let [here, there] = [0, 1].map(|mount| open(&cluster, mount));
    let lock_from = |index: usize| lock(&here, libc::F_WRLCK, [libc::SEEK_SET, libc::SEEK_END][index], 1);
    assert_eq!(after_a_missed_append(&cluster, 2, lock_from), [Ok(()); 2]);
    let is_locked = |start: &i64| lock(&there, libc::F_WRLCK, libc::SEEK_SET, *start).is_err();
    assert_eq!(Vec::from_iter((0..12).filter(is_locked)), [1, 9]);
}

#[test]
fn so_does_that_of_a_racing_appender() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    let [first, second, _] = super::notices::raced_logs(&cluster);
    assert_eq!(lock(&first, libc::F_WRLCK, libc::SEEK_END, -1), Ok(()));
    assert_eq!(lock(&second, libc::F_WRLCK, libc::SEEK_SET, 2399), Err(Errno::AGAIN));
}

/// The room is a hole, which a write at the old end could fill without destroying anything.
#[test]
fn no_append_lands_in_room_that_was_made_during_a_gap() {
    let cluster = four_bytes();
    let [here, there] = [0, 1].map(|mount| open(&cluster, mount));
    assert_eq!(Interface::Native.write(&here, &[1; 4096], 0, 0), Ok(4096));
    cluster.pause(Node::Client(0));
    there.set_len(1 << 16).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| Interface::Native.write(&here, b"+", 0, libc::RWF_APPEND).unwrap());
        sleep(A_WHILE);
        cluster.signal(Node::Client(0), Signal::CONT);
    });
    assert_eq!(there.metadata().unwrap().len(), 1 + (1 << 16));
}

#[test]
fn a_range_beyond_4_gib_can_be_unlocked_in_a_gap() {
    let cluster = Cluster::up("--sets 1");
    let [here, there] = [0, 1].map(|mount| open(&cluster, mount));
    let change = |file, kind| lock(file, kind, libc::SEEK_SET, 5 << 30);
    here.set_len(20 << 30).unwrap();
    change(&here, libc::F_WRLCK).unwrap();
    lose_touch(&cluster);
    thread::scope(|scope| {
        let unlock = scope.spawn(|| change(&here, libc::F_UNLCK));
        sleep(A_WHILE);
        resume_servers(&cluster);
        assert_eq!(unlock.join().unwrap(), Ok(()));
    });
    assert_eq!(change(&there, libc::F_WRLCK), Ok(()));
}

#[test]
fn hundreds_of_appenders_keep_their_positions_through_a_long_gap() {
    let cluster = Cluster::up("--sets 1 --mounts 1 --hard");
    let open = |number: usize| {
        File::options().read(true).append(true).create(true).open(cluster.path(0, &number.to_string()))
    };
    let logs = Vec::from_iter((0..300).map(|number| open(number).unwrap()));
    lose_touch(&cluster);
    let positions = together(1 + logs.len(), |index| {
        let Some(mut log) = logs.get(index) else {
            sleep(OUTAGE_GRACE);
            resume_servers(&cluster);
            return 1;
        };
        assert_eq!(log.write(b"+").unwrap(), 1);
        log.stream_position().unwrap()
    });
    assert_eq!(positions, [1; 301]);
}

#[test]
fn one_sets_outage_holds_up_no_read_of_another() {
    let cluster = Cluster::up("--sets 2");
    let names = [0, 1].map(|set| format!("{}/file", folder_on(&cluster, set)));
    let [stuck, sound] = names.each_ref().map(|name| open_named(&cluster, 0, name));
    let writer = open_named(&cluster, 1, &names[1]);
    lose_touch(&cluster);
    thread::scope(|scope| {
        let waiting = scope.spawn(|| together(100, |_| send_from(&stuck, 0)));
        sleep(A_WHILE);
        let sent = writer.write_all_at(b"new.", 0).map(|()| send_from(&sound, 0));
        let has_waited = !waiting.is_finished();
        resume_servers(&cluster);
        assert_eq!((sent.unwrap(), has_waited), (Ok(4), true));
    });
}

/// This sends the mount no request.
pub(super) fn is_cached(byte: &u8) -> bool {
    let (page, mut state) = (std::ptr::from_ref(byte) as usize & !(rustix::param::page_size() - 1), 0);
    // SAFETY: the page is mapped, and there is room for its state.
    assert_eq!(unsafe { libc::mincore(page as _, 1, &mut state) }, 0);
    state & 1 == 1
}

/// The first page is being read, and so is locked.
#[test]
fn a_paused_or_killed_mount_keeps_no_page_behind_one_that_it_has_yet_to_serve() {
    const LAST: usize = (1 << 20) - 1;
    for is_killed in [false, true] {
        let cluster = Cluster::up("--sets 1");
        let writer = open(&cluster, 1);
        writer.write_all_at(&[1; LAST + 1], 0).unwrap();
        // SAFETY: any bytes will do, and only the kernel touches a page that may fail.
        let mapping = unsafe { Mmap::map(&File::open(cluster.path(0, "file")).unwrap()) }.unwrap();
        mapping.advise(Advice::Random).unwrap();
        assert!(mapping[LAST] == 1);
        cluster.pause(Node::Client(0));
        let is_kept = thread::scope(|scope| {
            scope.spawn(|| mapping.advise_range(Advice::PopulateRead, 0, 1));
            sleep(Duration::from_millis(50));
            cluster.signal(Node::Client(0), if is_killed { Signal::KILL } else { Signal::STOP });
            let is_kept = writer.write_all_at(&[2], LAST as u64).map(|()| is_cached(&mapping[LAST]));
            (!is_killed).then(|| cluster.signal(Node::Client(0), Signal::CONT));
            is_kept
        });
        assert!(!is_kept.unwrap(), "a load would give an old byte; killed: {is_killed}");
    }
}

#[test]
fn a_killed_mount_keeps_no_page_behind_those_with_stores() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let file = open(&cluster, 0);
    file.set_len(1 << 20).unwrap();
    let mut mapping = map(&file);
    mapping[..1 << 19].fill(1);
    assert_eq!(mapping.last(), Some(&0));
    cluster.signal(Node::Client(0), Signal::KILL);
    eventually("calls fail", || file.metadata().is_err());
    assert!(!mapping.iter().step_by(4096).any(is_cached), "a load would give an old byte");
}

#[test]
fn a_killed_mount_gives_no_false_end_and_its_keeper_stays_until_the_unmount() {
    let cluster = four_bytes();
    let (mut file, keeper) = (open_and_read(&cluster.path(0, "file")), keeper_of(&cluster).unwrap());
    cluster.kill([Node::Client(0)]);
    sleep(A_WHILE);
    let dead = [Errno::NOTCONN, Errno::CONNABORTED];
    assert!(
        dead.contains(&errno(file.read_at(&mut [0], 0)))
            && dead.contains(&errno(file.seek(SeekFrom::End(0))))
    );
    assert_eq!((kernel_size(&file), send_from(&file, 4)), (4, Err(Errno::IO)));
    drop(file);
    unmount(cluster.path(0, ""), UnmountFlags::empty()).unwrap();
    let command_line = format!("/proc/{}/cmdline", keeper.as_raw_nonzero());
    eventually("the keeper ends", || fs::read(&command_line).unwrap_or_default().is_empty());
}

/// The test takes the request from the device, as the mount might have done in its last moment.
#[test]
fn a_read_at_the_turnstile_learns_of_the_death_of_a_mount_that_had_taken_its_open() {
    let cluster = four_bytes();
    let file = open_and_read(&cluster.path(0, "file"));
    let keeper = pidfd_open(keeper_of(&cluster).unwrap(), PidfdFlags::empty()).unwrap();
    let device = pidfd_getfd(keeper, 1, PidfdGetfdFlags::empty()).unwrap();
    cluster.pause(Node::Client(0));
    open(&cluster, 1).write_all_at(b"new.", 4).unwrap();
    if rustix::io::write(&device, [16, 7, 0, 0].map(u32::to_ne_bytes).as_flattened()).is_err() {
        cluster.signal(Node::Client(0), Signal::CONT);
        return eprintln!("skipped: this kernel cannot send requests again");
    }
    let reader = thread::spawn(move || errno(file.read_at(&mut [0], 0)));
    let mut request = vec![0; 17 << 20];
    while request[4..8] != 14_u32.to_ne_bytes() {
        rustix::io::read(&device, &mut request[..]).unwrap();
    }
    cluster.signal(Node::Client(0), Signal::KILL);
    let error = reader.join().unwrap();
    assert!(matches!(error, Errno::NOTCONN | Errno::CONNABORTED), "{error}");
}

#[test]
#[ignore = "known issue: dead-mount-says-not-permitted"]
fn a_late_read_on_a_killed_mount_gets_the_error_of_every_other_call() {
    let cluster = four_bytes();
    let file = open_and_read(&cluster.path(0, "file"));
    cluster.signal(Node::Client(0), Signal::KILL);
    eventually("calls fail", || file.metadata().is_err());
    assert_eq!(errno(file.read_at(&mut [0], 0)), Errno::NOTCONN, "the error hides the mount's death");
}

#[test]
fn a_keeper_that_is_killed_is_replaced() {
    let cluster = four_bytes();
    let first = keeper_of(&cluster).unwrap();
    kill_process(first, Signal::KILL).unwrap();
    eventually("there is another", || keeper_of(&cluster).is_some_and(|keeper| keeper != first));
    let file = open_and_read(&cluster.path(0, "file"));
    assert_eq!(after_a_missed_append(&cluster, 1, |_| send_from(&file, 4)), [Ok(4)]);
}

#[test]
fn a_mount_that_cannot_have_a_turnstile_is_refused() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::create_dir(cluster.dir.join("at")).unwrap();
    let mut command = Command::new("timeout");
    command.args([
        "20",
        "unshare",
        "--map-root-user",
        "--mount",
        PROGRAM,
        "mount",
        "--volume",
        "volume.toml",
        "at",
    ]);
    Ran::new(command.current_dir(&cluster.dir)).failed_with(&["only root can mount"]);
}

#[test]
fn a_reader_with_a_lease_holds_up_no_other() {
    let cluster = four_bytes();
    let script = "import fcntl, os, signal; signal.signal(signal.SIGIO, signal.SIG_IGN); own = os.open('own', os.O_RDWR | os.O_CREAT); \
        fcntl.fcntl(own, fcntl.F_SETLEASE, fcntl.F_WRLCK); print(flush=True); os.read(own, 1)";
    let read = format!(
        "{{ python3 -c \"{script}\" || true; }} | {{ read -r || true; sleep 0.3; timeout 30 cat file; }}"
    );
    assert_eq!(shell(&cluster.path(0, ""), &read), "old.");
}

#[test]
fn a_handled_signal_fails_no_read_at_the_turnstile_of_a_hard_mount() {
    let cluster = Cluster::up("--sets 1 --mounts 1 --hard");
    let script = "import os, signal, time; signal.signal(signal.SIGALRM, lambda *_: 0); file = os.open('mnt/0/file', os.O_CREAT); \
        print(flush=True); time.sleep(2.5); signal.setitimer(0, 0.3); os.sendfile(os.memfd_create('sink'), file, 0, 1)";
    let outage = "read -r; kill -STOP $(cat server/*/pid); sleep 6; kill -CONT $(cat server/*/pid)";
    shell(&cluster.dir, &format!("python3 -c \"{script}\" | {{ {outage}; }}"));
}

#[test]
#[ignore = "known issue: short-cut-kills-a-mapper"]
fn a_load_waits_for_an_end_that_its_mount_has_missed() {
    let cluster = Cluster::up("--sets 1");
    File::create(cluster.path(1, "file")).unwrap();
    // SAFETY: only the kernel touches the page.
    let mapping =
        unsafe { memmap2::MmapOptions::new().len(8).map(&File::open(cluster.path(0, "file")).unwrap()) }
            .unwrap();
    let loaded = after_a_missed_append(&cluster, 1, |_| mapping.advise(Advice::PopulateRead).is_ok());
    assert_eq!(loaded, [true], "a load would get SIGBUS");
}

#[test]
#[ignore = "known issue: refusals-after-a-gap"]
fn neither_a_copy_nor_a_lock_is_refused_for_an_end_that_its_mount_has_missed() {
    let cluster = four_bytes();
    let (file, target) = (open(&cluster, 0), open_named(&cluster, 0, "copy"));
    let outcomes = after_a_missed_append(&cluster, 2, |index| match index {
        0 => copy_file_range(&file, Some(&mut 4), &target, None, 100).map(drop),
        _ => lock(&file, libc::F_WRLCK, libc::SEEK_END, -6),
    });
    assert_eq!(outcomes, [Ok(()); 2], "a call is refused");
}

#[test]
#[ignore = "known issue: lease-holders-read-is-refused"]
fn the_holder_of_a_write_lease_can_read() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let script = "import fcntl, os, signal; signal.signal(signal.SIGIO, signal.SIG_IGN); own = os.open('own', os.O_RDWR | os.O_CREAT); \
        fcntl.fcntl(own, fcntl.F_SETLEASE, fcntl.F_WRLCK); os.read(own, 1)";
    shell(&cluster.path(0, ""), &format!("python3 -c \"{script}\""));
}

#[test]
fn a_hidden_copy_does_not_stop_at_an_old_end() {
    let cluster = four_bytes();
    let mut command = super::unprivileged::blindfolded("sh");
    command.args(["-c", r#"echo $$ > "$0"; exec "$@""#]).arg(cluster.dir.join("pid"));
    let blind = super::stale_ends::BlindMount::under(command, &cluster, "blind");
    let mount =
        Pid::from_raw(fs::read_to_string(cluster.dir.join("pid")).unwrap().trim().parse().unwrap()).unwrap();
    let (file, target) =
        (File::open(blind.0.join("file")).unwrap(), File::create(blind.0.join("copy")).unwrap());
    kill_process(mount, Signal::STOP).unwrap();
    sleep(sixfold_protocol::timing::LEASE_MAX);
    open(&cluster, 1).write_all_at(b"new.", 4).unwrap();
    thread::scope(|scope| {
        let copy = scope.spawn(|| copy_file_range(&file, Some(&mut 4), &target, None, 100));
        sleep(3 * A_WHILE);
        kill_process(mount, Signal::CONT).unwrap();
        assert_ne!(copy.join().unwrap(), Ok(0), "the copy has ended early");
    });
}

#[test]
fn any_number_of_reads_can_wait_for_one_set_beside_a_read_of_another() {
    let cluster = Cluster::up("--sets 2 --mounts 1 --hard");
    let [stuck, sound] =
        [0, 1].map(|set| open_named(&cluster, 0, &format!("{}/file", folder_on(&cluster, set))));
    let (_out, sink) = std::io::pipe().unwrap();
    lose_touch(&cluster);
    thread::scope(|scope| {
        (0..1200).for_each(|_| _ = scope.spawn(|| rustix::fs::sendfile(&sink, &stuck, Some(&mut 0), 1)));
        sleep(OUTAGE_GRACE);
        let read = scope.spawn(|| sound.read_at(&mut [0], 0));
        sleep(OUTAGE_GRACE);
        let has_returned = read.is_finished();
        resume_servers(&cluster);
        assert!(has_returned, "a read of a sound set has waited");
    });
}

#[test]
fn a_paused_mount_keeps_no_page_however_many_faults_wait() {
    const STEP: usize = 1 << 19;
    let cluster = Cluster::up("--sets 1");
    let (writer, starts) = (open(&cluster, 1), (0..128 * STEP).step_by(STEP));
    writer.set_len(128 * STEP as u64).unwrap();
    // SAFETY: any bytes will do.
    let mapping = &unsafe { Mmap::map(&File::open(cluster.path(0, "file")).unwrap()) }.unwrap();
    let loaded = Vec::from_iter(starts.clone().map(|start| &mapping[start + 66 * 4096]));
    assert!(loaded.iter().all(|byte| **byte == 0));
    cluster.pause(Node::Client(0));
    thread::scope(|scope| {
        starts.for_each(|start| {
            _ = scope.spawn(move || mapping.advise_range(Advice::PopulateRead, start + 36 * 4096, 1))
        });
        let is_kept = writer.write_all_at(&[1], 0).map(|()| mapping.iter().step_by(4096).any(is_cached));
        cluster.signal(Node::Client(0), Signal::CONT);
        assert!(!is_kept.unwrap(), "a page is kept");
    });
}

#[test]
fn a_keeper_is_replaced_although_it_was_killed_while_a_read_waited() {
    let cluster = Cluster::up("--sets 2 --mounts 1 --hard");
    let [stuck, sound] =
        [0, 1].map(|set| open_named(&cluster, 0, &format!("{}/file", folder_on(&cluster, set))));
    lose_touch(&cluster);
    thread::scope(|scope| {
        scope.spawn(|| send_from(&stuck, 0));
        sleep(A_WHILE);
        kill_process(keeper_of(&cluster).unwrap(), Signal::KILL).unwrap();
        sleep(A_WHILE);
        let read = scope.spawn(|| sound.read_at(&mut [0], 0).unwrap());
        sleep(OUTAGE_GRACE);
        let has_returned = read.is_finished();
        resume_servers(&cluster);
        assert!(has_returned, "a read of a sound set has waited");
    });
}

#[test]
#[ignore = "known issue: signal-spares-a-sendfile"]
fn a_handled_signal_ends_a_wait_at_the_turnstile_of_a_hard_mount() {
    let cluster = Cluster::up("--sets 1 --mounts 1 --hard");
    let script = "import os, signal, time; signal.signal(signal.SIGALRM, lambda *_: os.mkdir('handled')); \
        file = os.open('mnt/0/file', os.O_CREAT); print(flush=True); time.sleep(2.5); signal.setitimer(0, 0.3); \
        os.sendfile(os.memfd_create('sink'), file, 0, 1)";
    let outage = "read -r; kill -STOP $(cat server/*/pid); sleep 8; test -d handled || echo waits; kill -CONT $(cat server/*/pid)";
    let said = shell(&cluster.dir, &format!("python3 -c \"{script}\" | {{ {outage}; }}"));
    assert_eq!(said, "", "the wait goes on");
}
