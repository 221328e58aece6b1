//! A mutex in a shared mapping sleeps and wakes by `futex`.

use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;
use std::time::Duration;

use rustix::fs::Timespec;
use rustix::io::Errno;
use rustix::thread::futex::{self, Flags};

use super::mappings::{map, shared_file};

#[test]
#[ignore = "known issue: mapped-mutex-sleeper"]
fn a_sleeper_on_a_mapped_word_is_woken_from_another_machine() {
    let (_cluster, here, there) = shared_file(&[0; 4]);
    let mut mappings = [map(&here), map(&there)];
    // SAFETY: a mapping is aligned, and is used only through this word.
    let [here, there] = mappings.each_mut().map(|it| unsafe { AtomicU32::from_ptr(it.as_mut_ptr().cast()) });
    let woken = thread::scope(|scope| {
        let (about_to_sleep, sleeps) = std::sync::mpsc::channel();
        scope.spawn(move || {
            sleeps.recv().unwrap();
            thread::sleep(Duration::from_secs(3));
            there.store(1, Ordering::SeqCst);
            futex::wake(there, Flags::empty(), 1).unwrap();
        });
        assert_eq!(here.load(Ordering::SeqCst), 0);
        about_to_sleep.send(()).unwrap();
        futex::wait(here, Flags::empty(), 0, Some(&Timespec { tv_sec: 13, tv_nsec: 0 }))
    });
    assert_ne!(woken, Err(Errno::TIMEDOUT), "the sleeper has not been woken");
}
