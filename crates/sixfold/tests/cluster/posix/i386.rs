//! The mount sees the calls of a 32-bit program as well as any other's.
#![cfg(target_arch = "x86_64")]

use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use super::turnstile::{after_a_missed_append, four_bytes, lock};
use super::{open, shell, together};
use crate::support::Cluster;

/// Runs `i386.c` with `file` open on mount 0.
struct Program(Mutex<Child>);

impl Program {
    fn start(cluster: &Cluster) -> Self {
        fs::write(cluster.dir.join("i386.c"), include_str!("i386.c")).unwrap();
        shell(&cluster.dir, "cc -m32 -static -nostdlib -fno-pic -fno-stack-protector i386.c -o i386");
        let mut command = Command::new(cluster.dir.join("i386"));
        command.current_dir(cluster.path(0, "")).stdin(Stdio::piped()).stdout(Stdio::piped());
        Self(command.stderr(open(cluster, 0)).spawn().unwrap().into())
    }

    fn call(&self, order: u8) -> i32 {
        let (mut child, mut result) = (self.0.lock().unwrap(), [0; 4]);
        child.stdin.as_mut().unwrap().write_all(&[order]).unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut result).unwrap();
        i32::from_ne_bytes(result)
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        _ = self.0.get_mut().map(Child::wait);
    }
}

#[test]
fn its_writes_at_the_end_get_no_error_beside_another_machines() {
    let (cluster, is_over) = (four_bytes(), AtomicBool::new(false));
    let (program, there) = (Program::start(&cluster), open(&cluster, 1));
    let errors = together(2, |index| {
        while index == 1 && !is_over.load(Ordering::Relaxed) {
            there.write_all_at(b"more", there.metadata().unwrap().len()).unwrap();
        }
        let error = b"wv".repeat(100).into_iter().map(|order| program.call(order)).find(|count| *count != 2);
        is_over.store(true, Ordering::Relaxed);
        error
    });
    assert_eq!(errors, [None; 2]);
}

#[test]
fn its_copy_does_not_stop_at_an_old_end() {
    let cluster = four_bytes();
    let program = Program::start(&cluster);
    assert_eq!(program.call(b'o'), 3);
    let counts = after_a_missed_append(&cluster, 1, |_| b"cc".map(|order| program.call(order)));
    assert_eq!(counts, [[-libc::EAGAIN, 4]]);
}

#[test]
fn its_locks_count_from_an_end_that_its_kernel_has_missed() {
    for (order, byte) in [(b'l', 5), (b'L', 9)] {
        let cluster = four_bytes();
        let (program, there) = (Program::start(&cluster), open(&cluster, 1));
        assert_eq!(after_a_missed_append(&cluster, 1, |_| program.call(order)), [0]);
        let is_locked = |start: &i64| lock(&there, libc::F_WRLCK, libc::SEEK_SET, *start).is_err();
        assert_eq!(Vec::from_iter((0..12).filter(is_locked)), [byte]);
    }
}
