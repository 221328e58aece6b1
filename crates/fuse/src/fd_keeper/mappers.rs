//! Finds the processes that map some of the mount's files.

use std::collections::HashSet;
use std::fs::File;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use rustix::fs::{Dir, Mode, OFlags, openat};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use rustix::process::{Pid, Signal, getpid, getppid, kill_process};

use super::Bequest;
use super::watch::{Watch, read_proc};

/// One thread's wait for a mount can keep a process's mappings from being read, while its others run.
pub(super) const UNREAD_MAX: Duration = Duration::from_millis(400);

pub(super) struct Mappers {
    pub(super) proc: &'static File,
    /// As `maps` shows them.
    device: String,
    /// Every number that the kernel may show for the files.
    numbers: HashSet<u64>,
}

/// A `/proc` that numbers processes as this one does, whatever is mounted at that path.
pub(super) fn private_proc() -> Option<File> {
    let context = fsopen("proc", FsOpenFlags::FSOPEN_CLOEXEC).ok()?;
    fsconfig_create(&context).ok()?;
    fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty()).ok().map(File::from)
}

/// The keeper and the mount, which must run whatever they map.
pub(super) fn own_processes() -> HashSet<Pid> {
    HashSet::from_iter([getpid()].into_iter().chain(getppid()))
}

impl Mappers {
    pub(super) fn of(runs: &[Bequest], watch: &Watch, proc: Option<&'static File>) -> Option<Self> {
        let (major, minor) = watch.fenced_device(proc)?;
        let numbers = HashSet::from_iter(runs.iter().flat_map(|it| [it.node.0, it.inode.0]));
        (!runs.is_empty()).then_some(Self {
            proc: proc?,
            device: format!("{major:02x}:{minor:02x}"),
            numbers,
        })
    }

    /// A process's first thread may have ended, and then shows no mappings.
    pub(super) fn include(&self, process: Pid) -> bool {
        let maps_of =
            |thread| read_proc(Some(self.proc), &format!("{thread}/maps")).filter(|it| !it.is_empty());
        let is_of_files = |line: &str| {
            let mut words = line.split(' ').skip(3);
            words.next() == Some(&self.device)
                && words.next().and_then(|it| it.parse().ok()).is_some_and(|it| self.numbers.contains(&it))
        };
        let threads = self.list(&format!("{process}/task"));
        threads.into_iter().find_map(maps_of).is_some_and(|maps| maps.lines().any(is_of_files))
    }

    /// Looks again after each find, since that process may just have forked.
    pub(super) fn kill(self) {
        let (this, mut seen) = (Arc::new(self), own_processes());
        loop {
            let (report, reported) = mpsc::channel();
            for process in this.list(".").into_iter().filter(|it| seen.insert(*it)) {
                let (this, report) = (this.clone(), report.clone());
                let kill = move || {
                    _ = report.send(this.include(process) && kill_process(process, Signal::KILL).is_ok());
                };
                if thread::Builder::new().spawn(kill.clone()).is_err() {
                    kill();
                }
            }
            drop(report);
            let reports = std::iter::from_fn(|| reported.recv_timeout(UNREAD_MAX).ok());
            if reports.filter(|is_killed| *is_killed).count() == 0 {
                return;
            }
        }
    }

    pub(super) fn list(&self, dir: &str) -> Vec<Pid> {
        let entries = openat(self.proc, dir, OFlags::CLOEXEC, Mode::empty()).and_then(Dir::new);
        let number =
            |entry: rustix::fs::DirEntry| Pid::from_raw(entry.file_name().to_str().ok()?.parse().ok()?);
        entries.into_iter().flatten().map_while(Result::ok).filter_map(number).collect()
    }
}
