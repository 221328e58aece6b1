//! Callers and ids that a mount cannot see, or not at once.

use std::fs::{self, File};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use rustix::fs::{FileType, Mode, mknodat};
use rustix::io::Errno;
use rustix::process::Signal;
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};

use super::{may_switch_user, shell};
use crate::support::{Cluster, Node, PROGRAM, Ran, eventually, unshare};

/// Has `/proc` show no call of this thread, as with a worker of `io_uring`. That lasts until the thread ends.
pub(crate) fn hide_own_calls() {
    let line = format!("/proc/{}/syscall", rustix::thread::gettid().as_raw_nonzero());
    rustix::mount::mount_bind("/dev/null", line).unwrap();
}

/// Mounts the volume on `apart`, until the script ends.
fn mount_apart() -> String {
    format!(
        "mkdir apart; {PROGRAM} mount --volume volume.toml apart >/dev/null 2>&1 &
        timeout 60 sh -c 'until mountpoint -q apart; do sleep 0.01; done'; trap 'umount -l apart' EXIT"
    )
}

/// A look at a thread's call waits for its `execve`, which may be waiting for the mount. Here a FIFO makes it wait.
#[test]
fn the_mount_goes_on_while_a_look_at_a_writers_call_waits() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let steps = "mkfifo gate
        (exec 4>>apart/log; own=$BASHPID; mount --bind gate /proc/$own/syscall; echo line >&4) & writer=$!
        exec 3>gate; umount -l /proc/$writer/syscall
        (test -d apart; touch answered) 3>&- &
        timeout 20 sh -c 'until test -f answered; do sleep 0.01; done' || echo unanswered
        exec 3>&-; wait $writer || true";
    let script = format!("{}; {steps}", mount_apart());
    let ran = Ran::new(unshare("--mount timeout -k 5 60 bash -ec").arg(script).current_dir(&cluster.dir));
    assert_eq!(ran.succeeded(), "");
}

/// The kernel's check stands in for a root whom its own capabilities do not let through. The pause often comes just after that check.
#[test]
fn no_name_is_made_by_an_access_list_that_another_machine_has_replaced() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    for name in (0..8).map(|round: u32| round.to_string()) {
        let there = cluster.path(1, &name);
        fs::create_dir(&there).unwrap();
        shell(&there, "chown 7:7 .; setfacl --set u::rwx,u:0:rwx,g::-,o::- .");
        let (dir, tries) = (File::open(cluster.path(0, &name)).unwrap(), Arc::new(AtomicUsize::new(0)));
        let counter = tries.clone();
        let maker = thread::spawn(move || {
            let sets = CapabilitySets { effective: CapabilitySet::empty(), ..capabilities(None).unwrap() };
            set_capabilities(None, sets).unwrap();
            let next = || counter.fetch_add(1, Ordering::Relaxed).to_string();
            (0..usize::MAX).find_map(|_| mknodat(&dir, next(), FileType::RegularFile, Mode::RUSR, 0).err())
        });
        eventually("names are made", || tries.load(Ordering::Relaxed) > 2);
        cluster.pause(Node::Client(0));
        shell(&there, "setfacl --set u::rwx,u:9:rwx,g::-,o::- .");
        let names = fs::read_dir(&there).unwrap().count();
        cluster.signal(Node::Client(0), Signal::CONT);
        assert_eq!(maker.join().unwrap(), Some(Errno::ACCESS));
        assert_eq!(fs::read_dir(&there).unwrap().count(), names, "a name was made under the new list");
    }
}
