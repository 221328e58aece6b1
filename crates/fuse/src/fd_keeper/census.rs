//! A **census** visits every process, although processes come and go meanwhile.
//!
//! `/proc` lists processes by rising number, and a child's number follows its parent's. So however fast a program forks and exits,
//! each listing has one of its processes. A listing that shows nobody new proves that all have been visited.

use std::collections::HashSet;
use std::fs::{self, File};
use std::sync::{LazyLock, mpsc};
use std::thread;
use std::time::Duration;

use rustix::fs::{Dir, DirEntry, Mode, OFlags, SeekFrom, openat, seek};
use rustix::io::Result;
use rustix::process::{Pid, getpid, getppid};

use super::watch::read_proc;

/// Linux gives it a fixed number (`PROC_PID_INIT_INO`).
const FIRST_PID_NAMESPACE: &str = "pid:[4026531836]";

/// Whether the mount is **blind**: a census can miss programs, because it is in a PID namespace or under a security module's profile.
pub(crate) static IS_BLIND: LazyLock<bool> = LazyLock::new(|| {
    !fs::read_link("/proc/self/ns/pid").is_ok_and(|link| *link == *FIRST_PID_NAMESPACE)
        || fs::read_to_string("/proc/self/attr/current").is_ok_and(|label| confines(&label))
});

/// SELinux without a policy calls every process `kernel`.
fn confines(label: &str) -> bool {
    !label.contains("unconfined") && !["", "kernel"].contains(&label.trim_end_matches(['\0', '\n']))
}

/// Is dropped once its process can start no further process that matters.
pub(super) type Visit = mpsc::Sender<()>;

pub(super) struct Census {
    proc: &'static File,
    /// A process that has taken another's number has a folder with another inode.
    seen: HashSet<(Pid, u64)>,
}

impl Census {
    pub(super) fn new(proc: &'static File) -> Self {
        Self { proc, seen: HashSet::new() }
    }

    /// Gives each new process a thread that runs `visit`, while the census `goes_on`. The keeper and the mount must run whatever
    /// they map, and are left out. Returns whether it is complete, which it is not if a visit has outlasted its `patience`.
    pub(super) fn take(
        &mut self,
        patience: Duration,
        goes_on: impl Fn() -> bool,
        visit: impl FnOnce(Pid, Visit) + Clone + Send + 'static,
    ) -> bool {
        let (mut is_complete, mut from, mut newest) = (true, 0, self.newest());
        while goes_on() {
            let earlier = std::mem::replace(&mut newest, self.newest());
            let Ok(mut new) = list(self.proc, ".", from) else { return false };
            new.retain(|it| !self.seen.contains(it) && it.0 != getpid() && Some(it.0) != getppid());
            // Only a short listing can be free of news on a busy machine. But the numbers may have begun again.
            let has_wrapped = !(earlier <= newest && newest <= self.newest());
            from = match new.first() {
                _ if has_wrapped => 0,
                Some((first, _)) => first.as_raw_pid() as u64,
                None => return is_complete,
            };
            let (visits, ended) = mpsc::channel();
            for process in new {
                let (visit, visits) = (visit.clone(), visits.clone());
                if thread::Builder::new().spawn(move || visit(process.0, visits)).is_ok() {
                    self.seen.insert(process);
                }
            }
            drop(visits);
            is_complete &= ended.recv_timeout(patience) == Err(mpsc::RecvTimeoutError::Disconnected);
        }
        false
    }

    /// The number that the kernel has last given to a thread.
    fn newest(&self) -> Option<u32> {
        read_proc(Some(self.proc), "loadavg")?.split_whitespace().last()?.parse().ok()
    }
}

/// The numbers in a folder, with their inodes. In `/proc` itself, those below `from` may be left out.
pub(super) fn list(proc: &File, dir: &str, from: u64) -> Result<Vec<(Pid, u64)>> {
    let dir = openat(proc, dir, OFlags::CLOEXEC, Mode::empty())?;
    seek(&dir, SeekFrom::Start(from))?;
    let number = |it: DirEntry| Some((Pid::from_raw(it.file_name().to_str().ok()?.parse().ok()?)?, it.ino()));
    Dir::new(dir)?.filter_map(|entry| entry.map(number).transpose()).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parking_lot::Mutex;

    use super::*;

    /// Each process forks and exits just as it is visited. Their numbers keep beginning again, so each listing is whole.
    #[test]
    fn a_census_follows_a_chain_of_forks_to_its_end() {
        const FIRST: i32 = (1 << 23) + 20;
        const LAST: i32 = 1 << 23;
        let dir = tempfile::tempdir().unwrap();
        let (path, visited) = (dir.path().to_owned(), Arc::new(Mutex::new(Vec::new())));
        let start = move |number: i32| {
            _ = fs::remove_dir(path.join((number + 1).to_string()));
            fs::create_dir(path.join(number.to_string())).unwrap();
            fs::write(path.join("loadavg"), number.to_string()).unwrap();
        };
        start(FIRST);
        let own = visited.clone();
        let visit = move |process: Pid, _visit: Visit| {
            own.lock().push(process.as_raw_pid());
            if process.as_raw_pid() > LAST {
                start(process.as_raw_pid() - 1);
            }
        };
        let proc = Box::leak(Box::new(File::open(dir.path()).unwrap()));
        assert!(Census::new(proc).take(Duration::from_secs(60), || true, visit));
        assert_eq!(*visited.lock(), Vec::from_iter((LAST..=FIRST).rev()), "a process has got away");
    }

    #[test]
    fn only_the_label_of_a_profile_confines() {
        let free = ["unconfined\n", "kernel\0", "system_u:system_r:unconfined_service_t:s0\0"];
        assert_eq!(free.map(super::confines), [false; 3]);
        assert_eq!(
            ["docker-default (enforce)\n", "system_u:system_r:mount_t:s0\0"].map(super::confines),
            [true; 2]
        );
    }
}
