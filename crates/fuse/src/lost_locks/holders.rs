//! Which processes have certain files of a mount open or mapped. This may wait for the mount, so no task may call it.

use std::collections::BTreeSet;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::{fs, io, iter};

use fuser::INodeNo;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::CWD;
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, Signal, pidfd_getfd, pidfd_open, pidfd_send_signal};
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;

use crate::devices::{Device, device_of};
use crate::handles::Opening;
use crate::mount_point::control_file;

/// An `ioctl` that succeeds only on an open file through which a lost lock was taken. `/proc` does not tell.
pub(crate) const HAS_LOST_LOCK: u32 = libc::_IO(b'6' as u32, 1) as u32;

/// A field of `/proc/PID/stat`, numbered as in proc(5).
const STARTED_AT: usize = 22;

#[derive(Clone, Copy)]
pub(crate) struct LockedFile {
    pub(crate) inode: InodeId,
    pub(crate) node: INodeNo,
    pub(crate) user: u32,
    pub(crate) taker: u32,
    /// Otherwise the taker's children share its open file, but not its lock.
    pub(crate) is_flock: bool,
    pub(crate) opening: Opening,
}

impl LockedFile {
    /// Unless it was sent the file through a socket, a process that is older than the open file must have opened it.
    fn may_be_open_in(&self, pid: u32) -> bool {
        let tick = 1_000_000_000 / rustix::param::clock_ticks_per_second();
        self.is_taker_or_opener(pid)
            || stat_field(pid, STARTED_AT).is_none_or(|ticks| ticks >= self.opening.at / tick)
    }

    fn is_taker_or_opener(&self, pid: u32) -> bool {
        pid == self.taker || Path::new(&format!("/proc/{pid}/task/{}", self.opening.thread)).exists()
    }
}

/// The mount through which files were locked.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Origin<'a> {
    This,
    /// An earlier one that still serves its open files.
    Detached,
    /// It was of the volume with this name in the table of mounts.
    Dead(&'a str),
}

/// Why a process counts as a holder, from the weakest reason to the strongest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Evidence {
    /// It runs as the lock's user and may have the file, but its files cannot be seen.
    Hidden,
    /// It can reach the volume, and descriptors wait in one of its sockets. Nothing shows of which files they are.
    InSocket,
    /// It has the file through another mount, which does not say whose the lock is.
    OnAnotherMount,
    Mapped,
    Open,
    /// It has the very open file through which the lock was taken.
    Shares,
    Took,
}

pub(super) struct Holder {
    pub(super) pid: u32,
    pub(super) inode: InodeId,
    pub(super) evidence: Evidence,
    /// Opened before its files were read, so that a kill cannot hit a newer process with the same id.
    process: Option<OwnedFd>,
}

impl Holder {
    pub(super) fn may_be_killed(&self) -> bool {
        self.evidence > Evidence::OnAnotherMount
    }

    pub(super) fn has_exited(&self) -> bool {
        let is_ready =
            |process| poll(&mut [PollFd::new(process, PollFlags::IN)], Some(&Timespec::default())) != Ok(0);
        self.process.as_ref().is_none_or(is_ready)
    }

    pub(super) fn kill(&self) -> bool {
        self.process.as_ref().is_some_and(|process| pidfd_send_signal(process, Signal::KILL).is_ok())
    }
}

pub(super) struct Sought<'a> {
    origin: Origin<'a>,
    device: Device,
    /// By each number under which `/proc` may show the file.
    pub(super) files: HashMap<u64, LockedFile>,
    /// A file may have been locked through several open files.
    all: HashMap<InodeId, Vec<LockedFile>>,
}

impl<'a> Sought<'a> {
    pub(super) fn new(
        origin: Origin<'a>,
        device: Device,
        files: impl IntoIterator<Item = LockedFile>,
    ) -> Self {
        let mut sought = Self { origin, device, files: HashMap::default(), all: HashMap::default() };
        for file in files {
            sought.files.extend([(file.inode.0, file), (file.node.0, file)]);
            sought.all.entry(file.inode).or_default().push(file);
        }
        sought
    }

    pub(super) fn holders(&self, processes: &[u32]) -> Vec<Holder> {
        if self.is_void() {
            return Vec::new();
        }
        processes.iter().filter_map(|&pid| self.holder(pid)).collect()
    }

    /// Whether any process has one of the files. The `known` holders are looked at first.
    ///
    /// A descriptor can move to a new process, or to another number, during the search. So there is a second look at
    /// the new processes and the known holders, or at all if none is known.
    pub(super) fn has_holder(&self, known: &[u32]) -> bool {
        if self.is_void() {
            return false;
        }
        let (first, holds) = (BTreeSet::from_iter(processes()), |pid: &u32| self.holder(*pid).is_some());
        let is_suspect = |pid: &&u32| known.is_empty() || known.contains(pid) || !first.contains(pid);
        known.iter().chain(&first).any(holds) || processes().iter().filter(is_suspect).any(holds)
    }

    pub(super) fn is_void(&self) -> bool {
        self.files.is_empty() || self.is_dead() && has_ended(self.device)
    }

    fn is_dead(&self) -> bool {
        matches!(self.origin, Origin::Dead(_))
    }

    fn holder(&self, pid: u32) -> Option<Holder> {
        let process = pidfd_open(Pid::from_raw(pid as i32)?, PidfdFlags::empty()).ok();
        // A first thread that has exited shows no files.
        let status_of = |thread: u32| text_of(format!("/proc/{thread}/status")).ok();
        let mut threads = numbers_in(format!("/proc/{pid}/task")).ok()?.into_iter();
        let (first, status) = threads
            .find_map(|it| Some((it, status_of(it).filter(|status| field(status, "VmSize:").is_some())?)))?;
        let apart = threads.filter(|&thread| !share_descriptors(first, thread));
        let mut finds = iter::once(first)
            .chain(apart)
            .map(|thread| self.find_in(thread, pid, process.as_ref().filter(|_| thread == pid)))
            .filter(|found| {
                !found.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::PermissionDenied)
            });
        let (evidence, inode) = match finds.find_map(Result::transpose)? {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                let users =
                    Vec::from_iter(field(&status, "Uid:")?.split_whitespace().flat_map(str::parse::<u32>));
                (
                    Evidence::Hidden,
                    self.files
                        .values()
                        .find(|file| users.contains(&file.user) && file.may_be_open_in(pid))?
                        .inode,
                )
            }
            found => found.ok()?,
        };
        Some(Holder { pid, inode, evidence, process })
    }

    fn find_in(
        &self,
        thread: u32,
        pid: u32,
        process: Option<&OwnedFd>,
    ) -> io::Result<Option<(Evidence, InodeId)>> {
        let mut best = self.mapped_in(thread, &text_of(format!("/proc/{thread}/maps"))?);
        for descriptor in numbers_in(format!("/proc/{thread}/fd"))? {
            let Ok(info) = text_of(format!("/proc/{thread}/fdinfo/{descriptor}")) else { continue };
            if let Origin::Dead(source) = self.origin
                && field(&info, "scm_fds:").is_some_and(|count| count != "0")
            {
                let sees_volume = text_of(format!("/proc/{thread}/mounts"))?.contains(source);
                let file = self.files.values().find(|file| sees_volume || file.is_taker_or_opener(pid));
                best = best.max(file.map(|file| (Evidence::InSocket, file.inode)));
            }
            let Some(file) = self.opened_as(thread, pid, descriptor, &info) else { continue };
            let evidence = match self.origin {
                Origin::Detached | Origin::Dead(_) => Evidence::OnAnotherMount,
                Origin::This if !file.is_flock && file.taker == pid => Evidence::Took,
                Origin::This => match process.and_then(|process| has_lost_lock(process, descriptor)) {
                    Some(true) => Evidence::Shares,
                    Some(false) => continue,
                    None => Evidence::Open,
                },
            };
            best = best.max(Some((evidence, file.inode)));
        }
        Ok(best)
    }

    fn opened_as(&self, thread: u32, pid: u32, descriptor: u32, info: &str) -> Option<&LockedFile> {
        let file = self.files.get(&field(info, "ino:")?.parse().ok()?)?;
        let flags = i32::from_str_radix(field(info, "flags:")?, 8).ok()?;
        let link = format!("/proc/{thread}/fd/{descriptor}");
        // An `fcntl` lock is its process's, whichever of its descriptors remain.
        let is_like_a_locked_one = |it: &LockedFile| {
            !it.is_flock && it.taker == pid
                || it.opening.access.is_none_or(|mode| mode == flags & libc::O_ACCMODE)
        };
        let is_it = flags & libc::O_PATH == 0
            && self.all[&file.inode].iter().any(is_like_a_locked_one)
            && device_of(CWD, &link) == Ok(self.device);
        (is_it && (!self.is_dead() || may_be_dead(&link))).then_some(file)
    }

    fn mapped_in(&self, thread: u32, maps: &str) -> Option<(Evidence, InodeId)> {
        let own = format!("{:02x}:{:02x}", self.device.0, self.device.1);
        let file = maps.lines().find_map(|line| {
            let mut columns = line.split(' ');
            let (addresses, device, number) = (columns.next()?, columns.nth(2)?, columns.next()?);
            let file = self.files.get(&number.parse().ok()?).filter(|_| device == own)?;
            let (start, end) = addresses.split_once('-')?;
            let [start, end] = [start, end].map(|address| address.trim_start_matches('0'));
            let link = format!("/proc/{thread}/map_files/{start}-{end}");
            (!self.is_dead() || may_be_dead(&link)).then_some(file)
        })?;
        let evidence = if self.origin == Origin::This { Evidence::Mapped } else { Evidence::OnAnotherMount };
        Some((evidence, file.inode))
    }
}

/// Whether nothing uses a dead mount any more.
pub(super) fn has_ended(device: Device) -> bool {
    matches!(control_file(device), Ok(None))
}

/// A dead mount's device number goes to another once its last file is closed. Another user's mount tells us nothing,
/// and only root may follow the link of a mapping.
fn may_be_dead(link: &str) -> bool {
    match rustix::fs::statfs(link) {
        Ok(found) => found.f_namelen == 0,
        Err(error) => [Errno::NOTCONN, Errno::CONNABORTED, Errno::PERM].contains(&error),
    }
}

/// Whether two threads are known to have one table of descriptors.
fn share_descriptors(one: u32, other: u32) -> bool {
    const KCMP_FILES: i32 = 2;
    // SAFETY: the call takes only numbers.
    unsafe { libc::syscall(libc::SYS_kcmp, one, other, KCMP_FILES, 0_usize, 0_usize) == 0 }
}

/// Gives nothing if the mount may not borrow the descriptor.
fn has_lost_lock(process: &OwnedFd, descriptor: u32) -> Option<bool> {
    let copy = pidfd_getfd(process, descriptor as i32, PidfdGetfdFlags::empty()).ok()?;
    // SAFETY: the descriptor is open, and this request has no argument.
    Some(unsafe { libc::ioctl(copy.as_raw_fd(), HAS_LOST_LOCK as _, 0) } == 0)
}

/// Every process but the mount's own.
pub(super) fn processes() -> Vec<u32> {
    numbers_in("/proc").into_iter().flatten().filter(|&pid| pid != std::process::id()).collect()
}

pub(crate) fn command_of(pid: u32) -> String {
    text_of(format!("/proc/{pid}/comm")).unwrap_or_default().trim_end().into()
}

fn stat_field(pid: u32, number: usize) -> Option<u64> {
    // The second field is the command, which may hold anything.
    let stat = text_of(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(')')?.1.split_whitespace().nth(number - 3)?.parse().ok()
}

fn numbers_in(directory: impl AsRef<Path>) -> io::Result<Vec<u32>> {
    Ok(fs::read_dir(directory)?.flatten().filter_map(|it| it.file_name().to_str()?.parse().ok()).collect())
}

fn text_of(path: String) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(path)?).into_owned())
}

fn field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}
