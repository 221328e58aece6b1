//! The keeper's own process.

use std::fs::File;
use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, FromRawFd, OwnedFd};
use std::sync::LazyLock;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use rustix::mount::{UnmountFlags, unmount};
use rustix::process::{Resource, Rlimit, Signal, getpid, getrlimit, kill_process, setrlimit};
use sixfold_protocol::Instant;
use sixfold_protocol::timing::FORWARD_OVER_AFTER;

use super::census::IS_BLIND;
use super::mappers::private_proc;
use super::spares::Spares;
use super::sweep::Sweeper;
use super::{Watch, last_requests, readers};
use crate::dead_mount::leave_mount_namespace;
use crate::quirks::IS_PROC_OURS;

const LOOKS_FOR_UNMOUNT_EVERY: Duration = Duration::from_millis(200);

/// The whole life of a keeper. Its standard input is the mount's last will, its standard output the device, and its
/// standard error the file that aborts the connection. Its arguments are the numbers of further descriptors.
pub fn keep_device() {
    _ = rustix::thread::set_name(c"fd-keeper");
    let numbers = std::env::args().skip(1).filter_map(|number| number.parse().ok());
    // SAFETY: the mount has passed these descriptors on, and nothing else here takes them.
    let mut files = numbers.map(|number: u32| unsafe { OwnedFd::from_raw_fd(number as i32) });
    let Ok(watched) = Vec::from_iter(files.by_ref().take(4)).try_into() else { return };
    let watch: &Watch = Box::leak(Box::new(Watch::of_files(watched)));
    watch.keeper.store(std::process::id(), Ordering::Relaxed);
    let Some(socket) = files.next() else { return };
    LazyLock::force(&IS_BLIND);
    let (is_proc_ours, proc) = (*IS_PROC_OURS, leave_all_mounts().map(|proc| &*Box::leak(Box::new(proc))));
    let own_proc = private_proc().map(|it| &*Box::leak(Box::new(it))).or(proc.filter(|_| is_proc_ours));
    let spares: &Spares = Box::leak(Box::new(Spares::new(socket, watch, own_proc)));
    let sweeper = Sweeper { watch, spares, proc: own_proc };
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    thread::spawn(|| spares.serve());
    let Some(pulse) = files.next() else { return };
    thread::spawn(move || {
        // The thread whose end sends the signal may be waiting for `FUSE_DESTROY`, but the mount's descriptors have closed by then.
        _ = io::copy(&mut File::from(pulse), &mut io::sink());
        _ = kill_process(getpid(), Signal::USR1);
    });

    let of_first_keeper = (files.next(), files.next());
    thread::spawn(move || {
        match of_first_keeper {
            (Some(top), Some(report)) => {
                let errno = watch.marks.erect(top.as_fd()).err().and_then(|error| error.raw_os_error());
                drop(top);
                _ = rustix::io::write(report, &[errno.unwrap_or(0) as u8]);
            }
            _ => readers::fail_those_of_last_keeper(watch),
        }
        readers::serve(watch, proc);
    });
    thread::spawn(|| {
        run_first();
        loop {
            watch.marks.shut();
            watch.turnstile_alarm.wait();
        }
    });
    for (alarm, is_shared) in [(&watch.shared_alarm, true), (&watch.exclusive_alarm, false)] {
        thread::spawn(move || {
            loop {
                alarm.wait();
                sweeper.drop_pages(is_shared, Some(alarm));
            }
        });
    }

    // SAFETY: both pointers are valid.
    unsafe { libc::sigwait(&signals(&[libc::SIGUSR1]), &mut 0) };
    watch.turnstile_alarm.set(Instant(0));
    watch.marks.shut();
    for is_shared in [true, false] {
        _ = thread::Builder::new().spawn(move || sweeper.drop_pages(is_shared, None));
    }
    _ = thread::Builder::new().spawn(|| last_requests::answer(watch));
    fail_calls_in_time(io::stderr());
    spares.drop_pages_after_abort();
    // The kernel of a dead mount goes on ending reads at its old sizes.
    while watch.stands(proc) {
        thread::sleep(LOOKS_FOR_UNMOUNT_EVERY);
    }
}

/// Puts this thread before all plain ones. Where that is refused, it has the mount's priority.
pub(super) fn run_first() {
    // SAFETY: the pointer is valid.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &libc::sched_param { sched_priority: 1 }) };
}

/// The keeper stays until the volume is unmounted, so it must not keep a namespace alive in which that is mounted. Gives `/proc`.
fn leave_all_mounts() -> Option<File> {
    let (has_own_namespace, proc) = (leave_mount_namespace().is_ok(), File::open("/proc").ok());
    if has_own_namespace {
        _ = unmount("/", UnmountFlags::DETACH);
    }
    proc
}

/// Waits until nothing that a dead mount has sent can take effect, and then aborts its connection.
pub fn fail_calls_in_time(mut abort: impl Write) {
    thread::sleep(FORWARD_OVER_AFTER);
    // A connection that has ended needs no abort.
    _ = abort.write_all(b"1");
}

pub(super) fn signals(numbers: &[i32]) -> libc::sigset_t {
    let mut set = MaybeUninit::uninit();
    // SAFETY: the first call initialises the set.
    unsafe {
        libc::sigemptyset(set.as_mut_ptr());
        for &number in numbers {
            libc::sigaddset(set.as_mut_ptr(), number);
        }
        set.assume_init()
    }
}
