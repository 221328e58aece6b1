//! The kernel has a file's true end, whatever else its mount is waiting for.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Command;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use rustix::fs::{Advice, fadvise};
use rustix::process::Signal;
use sixfold_protocol::{InodeId, SetId};

use super::mappings::map;
use super::notices::send_from;
use super::open_named;
use crate::support::{Cluster, Node, Ran};

/// Makes a folder on that set, and gives its name.
pub(super) fn folder_on(cluster: &Cluster, set: u16) -> String {
    let is_there = |name: &String| {
        fs::create_dir(cluster.path(0, name)).unwrap();
        InodeId(cluster.path(0, name).metadata().unwrap().ino()).set() == SetId(set)
    };
    (0..).map(|number| format!("folder-{set}-{number}")).find(is_there).unwrap()
}

#[test]
fn unlocks_that_wait_for_one_set_leave_no_old_end_on_another() {
    let cluster = Cluster::up("--sets 2");
    let [near, far] = [0, 1].map(|set| folder_on(&cluster, set));
    let stored = Vec::from_iter((0..80).map(|number| {
        let file = open_named(&cluster, 0, &format!("{far}/{number}"));
        file.set_len(1).and_then(|()| file.lock()).unwrap();
        let mut mapping = map(&file);
        mapping[0] = 1;
        (file, mapping)
    }));
    let [mut here, there] = [0, 1].map(|mount| open_named(&cluster, mount, &format!("{near}/log")));
    here.write_all(b"old").unwrap();
    [6, 7].into_iter().for_each(|server| cluster.pause(Node::Server(server)));
    let end = thread::scope(|scope| {
        stored.iter().for_each(|(file, _)| _ = scope.spawn(|| file.unlock()));
        sleep(Duration::from_secs(1));
        let end = there.set_len(0).and_then(|()| here.seek(SeekFrom::End(0)));
        [6, 7].into_iter().for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
        end
    });
    assert_eq!(end.unwrap(), 0);
}

#[test]
fn a_file_follows_another_machine_while_the_roots_set_is_down() {
    let cluster = Cluster::up("--sets 2");
    let name = format!("{}/file", folder_on(&cluster, 1));
    let [mut here, there] = [0, 1].map(|mount| open_named(&cluster, mount, &name));
    there.set_len(8000).unwrap();
    cluster.kill((0..6).map(Node::Server));
    sleep(sixfold_protocol::timing::LEASE_MAX);
    there.set_len(10).unwrap();
    assert_eq!(here.seek(SeekFrom::End(0)).unwrap(), 10);
    there.write_all_at(b"x", 19_999).unwrap();
    assert_eq!(send_from(&here, 19_999), Ok(1));
}

fn assert_a_pipe_is_spared(truncating_mount: usize) {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(1, "file"), "12345678").unwrap();
    let (file, (mut out, into)) = (File::open(cluster.path(0, "file")).unwrap(), std::io::pipe().unwrap());
    // SAFETY: the call is given no pointer.
    assert_eq!(unsafe { libc::splice(file.as_raw_fd(), null_mut(), into.as_raw_fd(), null_mut(), 8, 0) }, 8);
    sleep(sixfold_protocol::timing::COVER_USED_FOR);
    File::options().write(true).open(cluster.path(truncating_mount, "file")).unwrap().set_len(4).unwrap();
    let mut piped = [0; 8];
    out.read_exact(&mut piped).unwrap();
    assert_eq!(&piped, b"12345678", "the pipe has zeroes");
}

#[test]
fn another_machines_truncation_spares_what_is_in_a_pipe() {
    assert_a_pipe_is_spared(1);
}

#[test]
fn this_machines_truncation_spares_what_is_in_a_pipe() {
    assert_a_pipe_is_spared(0);
}

#[test]
fn an_append_in_several_pieces_spoils_no_later_position() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let mut log = File::options().read(true).append(true).create(true).open(cluster.path(0, "log")).unwrap();
    let mut size = 0;
    for length in [4096, 20_000_000, 100, 100] {
        log.write_all(&vec![b'x'; length]).unwrap();
        size += length as u64;
        assert_eq!(log.stream_position().unwrap(), size);
    }
}

/// The job gets little of its processor, so another program can open the file before the job has let go of it.
#[test]
fn a_file_grows_although_its_creator_was_killed_inside_open() {
    let cluster = Cluster::up("--sets 1");
    let script = r#"
import fcntl, os, signal, sys, termios, time
os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
if not (hog := os.fork()):
    signal.alarm(100)
    while True: pass
try:
    for name in range(60):
        if not (job := os.fork()):
            os.nice(19)
            os.open(f"mnt/0/{name}", os.O_WRONLY | os.O_CREAT)
            os._exit(0)
        while not os.path.exists(f"mnt/1/{name}") and "fuse_create_open" not in open(f"/proc/{job}/stack").read():
            time.sleep(0.0001)
        os.kill(job, signal.SIGKILL)
        while not os.path.exists(f"mnt/1/{name}") and "fuse_create_open" in open(f"/proc/{job}/stack").read():
            time.sleep(0.0001)
        with open(f"mnt/0/{name}", "ab+") as here, open(f"mnt/1/{name}", "ab", 0) as there:
            os.waitpid(job, 0)
            there.write(b"x")
            end = time.time() + 10
            while fcntl.ioctl(here, termios.FIONREAD, bytes(4)) == bytes(4):
                assert time.time() < end, "the kernel keeps the old end"
finally:
    os.kill(hog, signal.SIGKILL)
"#;
    Ran::new(Command::new("python3").args(["-c", script]).current_dir(&cluster.dir)).succeeded();
}

/// The mount is paused, so that the notice comes while the page is locked.
#[test]
fn a_prefetch_through_a_write_only_descriptor_holds_up_no_raise() {
    let cluster = Cluster::up("--sets 1");
    for name in ["a", "b", "c"] {
        fs::write(cluster.path(1, name), "old.").unwrap();
        let [here, there] =
            [0, 1].map(|mount| File::options().write(true).open(cluster.path(mount, name)).unwrap());
        sleep(sixfold_protocol::timing::COVER_USED_FOR);
        cluster.pause(Node::Client(0));
        thread::scope(|scope| {
            scope.spawn(|| there.write_all_at(b"new.", 4).unwrap());
            scope.spawn(|| fadvise(&here, 0, None, Advice::WillNeed).unwrap());
            sleep(Duration::from_secs(1));
            cluster.signal(Node::Client(0), Signal::CONT);
        });
        assert_eq!(here.metadata().unwrap().len(), 8);
    }
}

#[test]
fn a_kernel_takes_a_smaller_size_although_its_file_is_being_unlinked() {
    let cluster = Cluster::up("--sets 1");
    let [here, there] = [0, 1].map(|mount| open_named(&cluster, mount, "file"));
    let [path, link] = ["file", "link"].map(|name| cluster.path(0, name));
    thread::scope(|scope| {
        let truncations = scope.spawn(|| {
            for size in (0..600).rev() {
                there.set_len(size).unwrap();
                assert_eq!(send_from(&here, 0).or_else(|_| send_from(&here, 0)), Ok(size as usize));
                assert_eq!((&here).seek(SeekFrom::End(0)).unwrap(), size);
            }
        });
        while !truncations.is_finished() {
            fs::hard_link(&path, &link).and_then(|()| fs::remove_file(&link)).unwrap();
        }
    });
}

#[test]
fn truncations_that_wait_for_one_set_hold_up_none_on_another() {
    let cluster = Cluster::up("--sets 2");
    let [near, far] = [0, 1].map(|set| folder_on(&cluster, set));
    let open = |name: String| [0, 1].map(|mount| open_named(&cluster, mount, &name));
    let ([sound, _elsewhere], is_over) = (open(format!("{near}/log")), AtomicBool::new(false));
    let waiting = Vec::from_iter((0..60).map(|number| open(format!("{far}/{number}"))));
    waiting.iter().map(|[file, _]| file).chain([&sound]).for_each(|file| file.set_len(1 << 20).unwrap());
    let took = thread::scope(|scope| {
        for [file, _] in &waiting {
            let sizes = (0..1 << 20).rev().take_while(|_| !is_over.load(Ordering::Relaxed));
            scope.spawn(|| sizes.for_each(|size| _ = file.set_len(size)));
        }
        sleep(Duration::from_secs(1));
        [6, 7].into_iter().for_each(|server| cluster.pause(Node::Server(server)));
        sleep(Duration::from_millis(500));
        let began = Instant::now();
        let took = sound.set_len(0).map(|()| began.elapsed());
        is_over.store(true, Ordering::Relaxed);
        [6, 7].into_iter().for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
        took.unwrap()
    });
    assert!(took < Duration::from_secs(4), "the truncation has waited {took:?}");
}

#[test]
fn a_copy_from_a_set_that_is_down_holds_up_no_truncation_of_its_target() {
    let cluster = Cluster::up("--sets 2 --hard");
    let [near, far] = [0, 1].map(|set| folder_on(&cluster, set));
    let [here, there] = [0, 1].map(|mount| open_named(&cluster, mount, &format!("{near}/log")));
    let source = open_named(&cluster, 0, &format!("{far}/source"));
    [&source, &there].into_iter().for_each(|file| file.set_len(1 << 22).unwrap());
    open_named(&cluster, 1, &format!("{far}/source")).write_all_at(&[1; 4096], 1 << 21).unwrap();
    (6..12).for_each(|server| cluster.pause(Node::Server(server)));
    let took = thread::scope(|scope| {
        scope.spawn(|| rustix::fs::copy_file_range(&source, Some(&mut (1 << 21)), &here, None, 4096));
        sleep(Duration::from_millis(500));
        let began = Instant::now();
        let took = there.set_len(10).map(|()| began.elapsed());
        (6..12).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
        took.unwrap()
    });
    assert!(took < Duration::from_secs(4), "the truncation has waited {took:?}");
}

#[test]
#[ignore = "known issue: outage-fails-a-truncation-with-stores"]
fn a_hard_mounts_truncation_outlasts_an_outage_although_its_file_has_stores() {
    let cluster = Cluster::up("--sets 1 --mounts 1 --hard");
    let file = open_named(&cluster, 0, "file");
    file.set_len(8192).unwrap();
    let mut mapping = map(&file);
    mapping[0] = 1;
    (0..6).for_each(|server| cluster.pause(Node::Server(server)));
    thread::scope(|scope| {
        scope.spawn(|| file.set_len(9000).expect("the truncation has failed"));
        sleep(Duration::from_secs(9));
        (0..6).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
    });
}

#[test]
fn a_truncation_that_waits_for_a_link_into_another_set_holds_up_no_append() {
    let cluster = Cluster::up("--sets 2 --mounts 3");
    let [near, far] = [0, 1].map(|set| folder_on(&cluster, set));
    let [log, link] = [format!("{near}/log"), format!("{far}/link")];
    let [cut, mut appended] = [0, 2]
        .map(|mount| File::options().append(true).create(true).open(cluster.path(mount, &log)).unwrap());
    cut.set_len(9000).unwrap();
    (0..3).for_each(|_| assert!(!cluster.path(1, &link).exists()));
    (6..12).for_each(|server| cluster.pause(Node::Server(server)));
    let slowest = thread::scope(|scope| {
        scope.spawn(|| fs::hard_link(cluster.path(1, &log), cluster.path(1, &link)));
        sleep(Duration::from_millis(500));
        scope.spawn(|| cut.set_len(50));
        let append = |_| {
            sleep(Duration::from_millis(50));
            let began = Instant::now();
            _ = appended.write(b"line");
            began.elapsed()
        };
        let slowest = (0..40).map(append).max().unwrap();
        (6..12).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
        slowest
    });
    assert!(slowest < Duration::from_secs(1), "an append has waited {slowest:?}");
}

#[test]
#[ignore = "known issue: rival-truncations-queue"]
fn machines_that_rewrite_one_file_each_empty_it_within_a_second() {
    let (cluster, began) = (Cluster::up("--sets 1 --mounts 20"), Instant::now());
    super::together(20, |mount| {
        while let opened = Instant::now()
            && opened - began < Duration::from_secs(7)
        {
            let mut file = File::create(cluster.path(mount, "manifest")).unwrap();
            assert!(opened.elapsed() < Duration::from_secs(1), "an open has waited for its turn");
            file.write_all(&[b'x'; 3000]).unwrap();
        }
    });
}
