//! Finds the processes that map some of the mount's files.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use rustix::process::{Pid, Signal, kill_process};

use super::Bequest;
use super::census::{Census, list};
use super::watch::{Watch, try_read_proc};

/// One thread's wait for a mount can keep a process's mappings from being read, while its others run.
pub(super) const UNREAD_MAX: Duration = Duration::from_millis(400);

pub(super) struct Mappers {
    pub(super) proc: &'static File,
    /// As `maps` shows them.
    device: String,
    /// Every number that the kernel may show for the files.
    numbers: HashSet<u64>,
}

/// A `/proc` that numbers processes as this one does and hides none, whatever is mounted at that path.
pub(super) fn private_proc() -> Option<File> {
    let context = fsopen("proc", FsOpenFlags::FSOPEN_CLOEXEC).ok()?;
    fsconfig_create(&context).ok()?;
    fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty()).ok().map(File::from)
}

impl Mappers {
    pub(super) fn of(runs: &[Bequest], watch: &Watch, proc: Option<&'static File>) -> Option<Self> {
        let (major, minor) = watch.marked_device(proc)?;
        let numbers = HashSet::from_iter(runs.iter().flat_map(|it| [it.node.0, it.inode.0]));
        (!runs.is_empty()).then_some(Self {
            proc: proc?,
            device: format!("{major:02x}:{minor:02x}"),
            numbers,
        })
    }

    /// A process's first thread may have ended, and then shows no mappings. Any other may end while it is looked at.
    pub(super) fn include(&self, process: Pid) -> io::Result<bool> {
        let is_of_files = |line: &str| {
            let mut words = line.split(' ').skip(3);
            words.next() == Some(&self.device)
                && words.next().and_then(|it| it.parse().ok()).is_some_and(|it| self.numbers.contains(&it))
        };
        let mut seen = HashSet::new();
        loop {
            let mut threads = self.threads(process)?;
            threads.retain(|thread| seen.insert(*thread));
            if threads.is_empty() {
                return Ok(false);
            }
            for thread in threads {
                let read = |name| unless_ended(try_read_proc(self.proc, &format!("{thread}/{name}")));
                let is_mapper = read("maps")?.lines().any(is_of_files);
                // The list is cut short if its thread ends.
                if is_mapper || read("statm")?.starts_with(|digit| digit != '0') {
                    return Ok(is_mapper);
                }
            }
        }
    }

    pub(super) fn kill(self) {
        let (mut census, this) = (Census::new(self.proc), Arc::new(self));
        let kill = move |process, _visit| {
            if this.include(process).is_ok_and(|is_mapper| is_mapper) {
                _ = kill_process(process, Signal::KILL);
            }
        };
        census.take(UNREAD_MAX, || true, kill);
    }

    pub(super) fn threads(&self, process: Pid) -> io::Result<Vec<Pid>> {
        let threads = unless_ended(list(self.proc, &format!("{process}/task"), 0).map_err(Into::into))?;
        Ok(threads.into_iter().map(|(thread, _)| thread).collect())
    }
}

pub(super) fn unless_ended<T: Default>(read: io::Result<T>) -> io::Result<T> {
    let has_ended =
        |it: &io::Error| it.kind() == ErrorKind::NotFound || it.raw_os_error() == Some(libc::ESRCH);
    read.or_else(|error| if has_ended(&error) { Ok(T::default()) } else { Err(error) })
}
