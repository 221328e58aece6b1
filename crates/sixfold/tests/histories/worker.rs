//! A process that makes system calls as one user on one mount, and records each.
//!
//! It is this test program, started again. It reads an `Identity` and then `Script`s from its standard input, which
//! is a socket, and answers each with its records.

use std::collections::HashSet;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::{AsFd, AsRawFd, IntoRawFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::FileExt;
use std::os::unix::net::{SocketAddr, UnixDatagram, UnixStream};
use std::path::PathBuf;
use std::time::Duration;
use std::{io, ptr, thread};

use rustix::fs::{self, AtFlags, FileType, FlockOperation, Gid, Mode, OFlags, RenameFlags, StatxFlags, Uid};
use rustix::io::{Errno, Result};
use rustix::process::{Pid, Signal, WaitOptions};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::asynchronous_io::Interface;
use crate::call::*;

/// The most calls that one process makes in one span of a race.
const CALLS_MAX: usize = 1500;
/// No trial appends this many bytes to a file.
const FILE_SIZE_MAX: usize = 65_536;
pub(crate) const XATTR: &str = "user.histories";
/// A wait for a lock is interrupted after this long.
const LOCK_PATIENCE: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
pub(crate) struct Identity {
    pub(crate) caller: Caller,
    pub(crate) top: PathBuf,
    /// A file to lock around each call on attributes or bytes, which a local file system does not make atomic.
    pub(crate) mutex: Option<PathBuf>,
    /// How many equal bytes of a real file stand for each byte of the model's.
    pub(crate) scale: usize,
    pub(crate) rings: Rings,
}

/// Calls to make in turn, until one fails.
pub(crate) type Phrase = Vec<Call>;

#[derive(Serialize, Deserialize)]
pub(crate) enum Script {
    Once(Vec<Phrase>),
    Race(Race),
}

/// Repeats phrases in each of some spans of time.
#[derive(Serialize, Deserialize)]
pub(crate) struct Race {
    pub(crate) habit: Habit,
    pub(crate) spans: Vec<(Time, Time)>,
    pub(crate) seed: u64,
    /// The core on which to run at the lowest priority, if any.
    pub(crate) niced_on: Option<usize>,
    /// If it is a late caller, the abstract socket on which it hears that a change has returned.
    pub(crate) listens_on: Option<String>,
    /// The sockets of the late callers that it tells of its own changes.
    pub(crate) tells: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Habit {
    pub(crate) phrases: Vec<Phrase>,
    /// Whether it goes on with a phrase after a call has failed.
    pub(crate) ignores_failures: bool,
    /// The longest rest before a phrase.
    pub(crate) rest: Time,
    /// How long it waits at the start of the race, so that the others' caches can settle first.
    pub(crate) delay: Time,
}

pub(crate) fn now() -> Time {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    time.tv_sec as Time * 1000 * MILLISECOND + time.tv_nsec as Time
}

pub(crate) fn sleep_until(time: Time) {
    thread::sleep(Duration::from_nanos(time.saturating_sub(now())));
}

pub(crate) fn pin_to(core: usize) {
    let mut cores = rustix::thread::CpuSet::new();
    cores.set(core);
    rustix::thread::sched_setaffinity(None, &cores).unwrap();
}

/// One end of the socket between a worker and the test. Each message is a line of JSON.
pub(crate) struct Channel(pub(crate) BufReader<UnixStream>);

impl Channel {
    pub(crate) fn send(&mut self, message: &impl Serialize) {
        self.0.get_mut().write_all((serde_json::to_string(message).unwrap() + "\n").as_bytes()).unwrap();
    }

    pub(crate) fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut line = String::new();
        self.0.read_line(&mut line)?;
        Ok(serde_json::from_str(&line)?)
    }
}

pub(crate) fn serve() {
    let mut channel = Channel(BufReader::new(io::stdin().as_fd().try_clone_to_owned().unwrap().into()));
    let mut worker = Worker::new(channel.receive().unwrap());
    while let Ok(script) = channel.receive() {
        match script {
            Script::Once(phrases) => {
                phrases.iter().for_each(|phrase| _ = phrase.iter().all(|call| worker.make(call)))
            }
            Script::Race(race) => worker.race(&race),
        }
        channel.send(&std::mem::take(&mut worker.records));
    }
}

struct Descriptor {
    fd: OwnedFd,
    description: Description,
    access: Access,
    is_directory: bool,
    /// When its `open` started, until `sendfile` has been used on it.
    opened: Option<Time>,
}

struct Worker {
    caller: Caller,
    mutex: Option<File>,
    scale: usize,
    rings: Rings,
    slots: [Option<Descriptor>; SLOTS.len()],
    opens: u32,
    /// The inode numbers that it has opened.
    numbers: HashSet<u64>,
    /// The child, and the descriptions that it holds.
    child: Option<(Pid, Vec<Description>)>,
    records: Vec<Record>,
}

impl Worker {
    fn new(Identity { caller, top, mutex, scale, rings }: Identity) -> Self {
        let mutex = mutex.map(|path| File::open(path).unwrap());
        let (slots, numbers, records) = Default::default();
        let mut worker = Self { caller, mutex, scale, rings, slots, opens: 0, numbers, child: None, records };
        worker.keep(File::open(top).unwrap().into(), Access::Read, TOP, 0).unwrap();
        rustix::process::umask(Mode::empty());
        if rustix::process::geteuid().is_root() {
            let (uid, groups) = (Uid::from_raw(caller.user.uid), caller.user.groups.map(Gid::from_raw));
            rustix::thread::set_thread_groups(&groups).unwrap();
            rustix::thread::set_thread_res_gid(groups[0], groups[0], groups[0]).unwrap();
            rustix::thread::set_thread_res_uid(uid, uid, uid).unwrap();
        }
        worker
    }

    fn race(&mut self, race: &Race) {
        let (mut rng, habit) = (fastrand::Rng::with_seed(race.seed), &race.habit);
        let cores = rustix::thread::sched_getaffinity(None).unwrap();
        if let Some(core) = race.niced_on {
            pin_to(core);
            rustix::process::nice(19).unwrap();
        }
        let address = |name: &String| SocketAddr::from_abstract_name(name).unwrap();
        let heard = race.listens_on.as_ref().map(|name| UnixDatagram::bind_addr(&address(name)).unwrap());
        let teller = UnixDatagram::unbound().unwrap();
        teller.set_nonblocking(true).unwrap();
        for &(from, to) in &race.spans {
            sleep_until(from.max(race.spans[0].0 + habit.delay));
            let limit = self.records.len() + CALLS_MAX;
            for _ in 0..CALLS_MAX {
                let rested = to.min(now() + rng.u64(..=habit.rest));
                match &heard {
                    Some(socket) => await_change(socket, to),
                    None => sleep_until(rested),
                }
                if now() >= to || self.records.len() >= limit {
                    break;
                }
                let phrase = rng.choice(&habit.phrases).unwrap();
                _ = phrase.iter().all(|call| {
                    let succeeded = self.make(call);
                    if succeeded && self.records.last().is_some_and(|record| !record.is_look()) {
                        // A late caller that is stuck in a call, or has finished, need not hear.
                        race.tells.iter().for_each(|name| _ = teller.send_to_addr(&[], &address(name)));
                    }
                    succeeded || habit.ignores_failures
                });
            }
        }
        rustix::thread::sched_setaffinity(None, &cores).unwrap();
    }

    /// Makes a call unless the descriptors do not suit it. Says whether it was made and succeeded.
    fn make(&mut self, call: &Call) -> bool {
        let mut call = call.clone();
        match &mut call {
            Call::Open(.., slot) => _ = self.make(&Call::Close(*slot)),
            Call::Fork => _ = self.make(&Call::Reap),
            // Successive writes differ, so that a read of an old one shows.
            Call::Pwrite(_, _, byte) | Call::Store(_, _, byte) | Call::SetXattr(_, Some(byte)) => {
                *byte = b'A' + ((self.records.len() + usize::from(*byte)) % 26) as u8
            }
            _ => {}
        }
        let used =
            call.slots().into_iter().map(|slot| Some(self.slots[slot].as_ref()?.description)).collect();
        let Some(used) = Option::filter(used, |_| self.suits(&call)) else { return false };
        let (held, opened) = (self.descriptions(), self.open_time_for(&call));

        let mutex = self.mutex.take_if(|_| must_run_alone(&call));
        let start = now();
        mutex.iter().for_each(|file| file.lock().unwrap());
        let outcome =
            self.perform(&call, start).unwrap_or_else(|errno| Outcome::Failed(errno.raw_os_error()));
        let end = now();
        if let Some(file) = mutex {
            self.mutex.insert(file).unlock().unwrap();
        }

        let still_held = self.descriptions();
        let released = held.into_iter().filter(|description| !still_held.contains(description)).collect();
        let succeeded = !matches!(outcome, Outcome::Failed(_));
        let start = opened.unwrap_or(start);
        self.records.push(Record { caller: self.caller, call, used, released, outcome, start, end });
        succeeded
    }

    fn open_time_for(&mut self, call: &Call) -> Option<Time> {
        let Call::Sendfile(slot) = call else { return None };
        self.slots[*slot].as_mut()?.opened.take()
    }

    /// All that this process or its child holds.
    fn descriptions(&self) -> Vec<Description> {
        let mut all: Vec<_> = self.slots.iter().flatten().map(|descriptor| descriptor.description).collect();
        all.extend(self.child.iter().flat_map(|(_, held)| held));
        all.sort_by_key(|description| description.serial);
        all.dedup();
        all
    }

    /// Calls that the kernel would refuse for the kind of their descriptor never reach a file system.
    fn suits(&self, call: &Call) -> bool {
        let is_file_for = |slot: &Slot, bits: u32| {
            self.slots[*slot].as_ref().is_some_and(|it| !it.is_directory && it.access.bits() & bits == bits)
        };
        match call {
            Call::Pwrite(slot, ..) | Call::Append(slot) | Call::Truncate(slot, _) => is_file_for(slot, 2),
            Call::Store(slot, ..) | Call::CopyRange(slot, _) => is_file_for(slot, 6),
            Call::Pread(slot) | Call::PreadByte(slot, _) => is_file_for(slot, 4),
            Call::SetXattr(slot, _) | Call::GetXattr(slot) => is_file_for(slot, 0),
            Call::Sendfile(slot) => {
                is_file_for(slot, 4) && self.slots[*slot].as_ref().unwrap().opened.is_some()
            }
            Call::Readdir(slot) => !is_file_for(slot, 0),
            Call::GetLock(slot, _) | Call::AwaitUnlocked(slot) => is_file_for(slot, 0),
            Call::Lock(slot, request) | Call::LockWait(slot, request) => match request.mode {
                _ if request.api == LockApi::Flock => true,
                LockMode::Shared => is_file_for(slot, 4),
                LockMode::Exclusive => is_file_for(slot, 2),
                LockMode::Unlock => is_file_for(slot, 0),
            },
            Call::Reap => self.child.is_some(),
            _ => true,
        }
    }

    fn fd(&self, slot: Slot) -> &OwnedFd {
        &self.slots[slot].as_ref().unwrap().fd
    }

    fn perform(&mut self, call: &Call, start: Time) -> Result<Outcome> {
        let (none, scale) = (AtFlags::empty(), self.scale);
        let attributes = |stat| attributes(stat, scale);
        match call {
            Call::Open(path, access, opening, slot) => {
                return self.open(path, *access, *opening, *slot, start);
            }
            Call::Close(slot) => {
                let fd = self.slots[*slot].take().unwrap().fd.into_raw_fd();
                // SAFETY: the descriptor was owned, and is not used again.
                checked(unsafe { libc::close(fd) })?;
            }
            Call::Mkdir(path, mode) => fs::mkdirat(self.fd(path.from), path.relative(), Mode::from(*mode))?,
            Call::Symlink(path, to) => {
                fs::symlinkat(NAMES[usize::from(*to)], self.fd(path.from), path.relative())?
            }
            Call::Link(old, new) => {
                fs::linkat(self.fd(old.from), old.relative(), self.fd(new.from), new.relative(), none)?;
            }
            Call::Unlink(path) => fs::unlinkat(self.fd(path.from), path.relative(), none)?,
            Call::Rmdir(path) => fs::unlinkat(self.fd(path.from), path.relative(), AtFlags::REMOVEDIR)?,
            Call::Rename(old, new, how) => {
                let flags = match how {
                    Renaming::Replace => RenameFlags::empty(),
                    Renaming::NoReplace => RenameFlags::NOREPLACE,
                    Renaming::Exchange => RenameFlags::EXCHANGE,
                };
                fs::renameat_with(
                    self.fd(old.from),
                    old.relative(),
                    self.fd(new.from),
                    new.relative(),
                    flags,
                )?;
            }
            Call::Stat(path) if path.names.is_empty() => {
                return fs::fstat(self.fd(path.from)).map(attributes);
            }
            Call::Stat(path) => return fs::statat(self.fd(path.from), path.relative(), none).map(attributes),
            Call::Lstat(path) => {
                return fs::statat(self.fd(path.from), path.relative(), AtFlags::SYMLINK_NOFOLLOW)
                    .map(attributes);
            }
            Call::Readlink(path) => {
                let target = fs::readlinkat(self.fd(path.from), path.relative(), Vec::new())?;
                let name = NAMES.iter().position(|name| name.as_bytes() == target.as_bytes());
                let nonsense = || Outcome::Nonsense(format!("a link to {target:?}"));
                return Ok(name.map_or_else(nonsense, |name| Outcome::Target(name as Name)));
            }
            Call::Readdir(slot) => return list(self.fd(*slot)),
            Call::Access(path, access) => {
                let access = fs::Access::from_bits_retain(access.bits());
                fs::accessat(self.fd(path.from), path.relative(), access, none)?;
            }
            Call::Chmod(path, mode) if path.names.is_empty() => {
                fs::fchmod(self.fd(path.from), Mode::from(*mode))?
            }
            Call::Chmod(path, mode) => {
                fs::chmodat(self.fd(path.from), path.relative(), Mode::from(*mode), none)?
            }
            Call::Chown(path, uid) => self.chown(path, Some(Uid::from_raw(*uid)), None)?,
            Call::Chgrp(path, gid) => self.chown(path, None, Some(Gid::from_raw(*gid)))?,
            Call::Truncate(slot, size) => fs::ftruncate(self.fd(*slot), u64::from(*size) * scale as u64)?,
            Call::Pwrite(slot, offset, byte) => {
                return self.write(*slot, Some(*offset), &vec![*byte; scale]);
            }
            Call::Append(slot) => return self.write(*slot, None, &vec![APPENDED; scale]),
            Call::Store(slot, offset, byte) => return store(self.fd(*slot), *offset, *byte),
            Call::CopyRange(slot, offset) => return copy(self.fd(*slot), *offset),
            Call::Pread(slot) => {
                let count = if scale == 1 { FILE_SIZE_MAX } else { HEAD };
                return self.read(*slot, 0, count, contents);
            }
            Call::PreadByte(slot, offset) => {
                return self.read(*slot, *offset, 1, |bytes| Outcome::Byte(bytes.first().copied()));
            }
            Call::SetXattr(slot, Some(byte)) => {
                fs::fsetxattr(self.fd(*slot), XATTR, &[*byte], fs::XattrFlags::empty())?
            }
            Call::SetXattr(slot, None) => fs::fremovexattr(self.fd(*slot), XATTR)?,
            Call::GetXattr(slot) => {
                let mut value = [0];
                let size = fs::fgetxattr(self.fd(*slot), XATTR, &mut value)?;
                return Ok(Outcome::Byte(value[..size].first().copied()));
            }
            Call::Sendfile(slot) => return send(self.fd(*slot)),
            Call::Lock(slot, request) => lock(self.fd(*slot), request, false)?,
            Call::LockWait(slot, request) => with_timer(|| lock(self.fd(*slot), request, true))?,
            Call::GetLock(slot, request) => return get_lock(self.fd(*slot), request),
            Call::AwaitUnlocked(slot) => await_unlocked(self.fd(*slot))?,
            Call::Fork => self.child = Some((fork()?, self.descriptions())),
            Call::Reap => {
                let (child, _) = self.child.take().unwrap();
                rustix::process::kill_process(child, Signal::KILL)?;
                rustix::process::waitpid(Some(child), WaitOptions::empty())?;
            }
            Call::FallBehind | Call::LoseLeases | Call::LoseLocks | Call::CutOff => {
                unreachable!("only the test itself records a pause")
            }
        }
        Ok(Outcome::Done)
    }

    fn open(
        &mut self,
        path: &Path,
        access: Access,
        opening: Opening,
        slot: Slot,
        start: Time,
    ) -> Result<Outcome> {
        let access_flags = match access {
            Access::Read => OFlags::RDONLY,
            Access::Write => OFlags::WRONLY,
            Access::ReadWrite => OFlags::RDWR,
        };
        let (flags, mode) = match opening {
            Opening::Existing => (OFlags::empty(), 0),
            Opening::Truncate => (OFlags::TRUNC, 0),
            Opening::Create(mode) => (OFlags::CREATE | OFlags::NOFOLLOW, mode),
            Opening::Exclusive(mode) => (OFlags::CREATE | OFlags::EXCL, mode),
        };
        let fd = fs::openat(self.fd(path.from), path.relative(), access_flags | flags, Mode::from(mode))?;
        self.keep(fd, access, slot, start)
    }

    fn keep(&mut self, fd: OwnedFd, access: Access, slot: Slot, start: Time) -> Result<Outcome> {
        // An `fstat` refreshes the kernel's attributes, and so would hide stale ones from the next call. It is made
        // only for an inode that is new to this process, because the kernel's copy of a number may be inexact.
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let found = fs::statx(&fd, "", flags, StatxFlags::INO | StatxFlags::TYPE)?;
        let is_directory = FileType::from_raw_mode(found.stx_mode.into()).is_dir();
        self.opens += 1;
        let mut number = found.stx_ino;
        if !self.numbers.contains(&number) {
            number = fs::fstat(&fd).map_or(number, |stat| stat.st_ino);
            self.numbers.insert(number);
        }
        let description = Description { serial: self.opens, number };
        self.slots[slot] = Some(Descriptor { fd, description, access, is_directory, opened: Some(start) });
        Ok(Outcome::Opened(number))
    }

    /// `bytes` stand for one byte of the model's.
    fn write(&self, slot: Slot, offset: Option<u8>, bytes: &[u8]) -> Result<Outcome> {
        let (file, offset) = (self.fd(slot), offset.map(|offset| u64::from(offset) * bytes.len() as u64));
        let is_asynchronous = self.caller.is_asynchronous();
        fs::fcntl_setfl(
            file,
            if offset.is_none() && !is_asynchronous { OFlags::APPEND } else { OFlags::empty() },
        )?;
        let written = match offset {
            _ if is_asynchronous => self.submit_write(file, offset, bytes)?,
            Some(offset) => rustix::io::pwrite(file, bytes, offset)?,
            None => rustix::io::write(file, bytes)?,
        };
        Ok(if written == bytes.len() {
            Outcome::Done
        } else {
            Outcome::Nonsense(format!("{written} bytes written"))
        })
    }

    /// Some of these writes follow one that fails. That must change nothing.
    fn submit_write(&self, file: &OwnedFd, offset: Option<u64>, bytes: &[u8]) -> Result<usize> {
        if self.records.len().is_multiple_of(3) {
            Interface::Native.append_from_nowhere(file).unwrap_err();
        }
        match offset {
            // In a ring, this flag would meet the known issue `ring-overwrites`.
            None => Interface::Native.write(file, bytes, 0, libc::RWF_APPEND),
            Some(offset) => self.interface(Rings::Write).write(file, bytes, offset, 0),
        }
    }

    /// Asynchronous callers use the kernel's interfaces in turn.
    fn interface(&self, needed: Rings) -> Interface {
        let all = [Interface::Native, Interface::Ring, Interface::LinkedRing];
        if self.rings >= needed { all[self.records.len() / 2 % all.len()] } else { Interface::Native }
    }

    /// Reads `count` of the model's bytes in one call.
    fn read(&self, slot: Slot, offset: u8, count: usize, outcome: fn(&[u8]) -> Outcome) -> Result<Outcome> {
        let (file, scale) = (self.fd(slot), self.scale);
        let (mut bytes, offset) = (vec![0; count * scale], u64::from(offset) * scale as u64);
        let size = if self.caller.is_asynchronous() {
            self.interface(Rings::WriteAndRead).read(file, &mut bytes, offset)?
        } else {
            rustix::io::pread(file, &mut bytes, offset)?
        };
        let runs = bytes[..size].chunks(scale);
        if runs.clone().any(|run| run.len() < scale || run[1..] != run[..scale - 1]) {
            return Ok(Outcome::Nonsense(format!("{size} bytes, with a part of a write")));
        }
        Ok(outcome(&Vec::from_iter(runs.map(|run| run[0]))))
    }

    fn chown(&self, path: &Path, uid: Option<Uid>, gid: Option<Gid>) -> Result<()> {
        fs::chownat(self.fd(path.from), path.relative(), uid, gid, AtFlags::EMPTY_PATH)
    }
}

fn must_run_alone(call: &Call) -> bool {
    use Call::*;
    matches!(call, Stat(_) | Lstat(_) | Chmod(..) | Chown(..) | Chgrp(..) | Open(_, _, Opening::Truncate, _))
        || matches!(call, Truncate(..) | Pwrite(..) | Append(_) | Pread(_) | PreadByte(..))
        || matches!(call, Store(..) | CopyRange(..))
}

/// Waits until another process says that a change has just returned. News that has come already is too old.
fn await_change(socket: &UnixDatagram, until: Time) {
    socket.set_nonblocking(true).unwrap();
    while socket.recv(&mut [0]).is_ok() {}
    socket.set_nonblocking(false).unwrap();
    socket.set_read_timeout(Some(Duration::from_nanos(until.saturating_sub(now()).max(1)))).unwrap();
    _ = socket.recv(&mut [0]);
}

fn checked(result: i32) -> Result<i32> {
    if result < 0 { Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap()) } else { Ok(result) }
}

fn attributes(stat: fs::Stat, scale: usize) -> Outcome {
    let kind = match FileType::from_raw_mode(stat.st_mode) {
        FileType::RegularFile => Kind::File,
        FileType::Directory => Kind::Directory,
        FileType::Symlink => Kind::Symlink,
        other => return Outcome::Nonsense(format!("a {other:?}")),
    };
    let (number, uid, gid) = (stat.st_ino, stat.st_uid, stat.st_gid);
    let (mode, links, size) = (stat.st_mode & 0o7777, stat.st_nlink as u32, stat.st_size as u64);
    if kind == Kind::File && !size.is_multiple_of(scale as u64) {
        return Outcome::Nonsense(format!("a size of {size}, from a change that is half done"));
    }
    Outcome::Attributes(Attributes { number, kind, mode, uid, gid, links, size: size / scale as u64 })
}

/// A name that goes and comes back during a listing may show twice, so only a first batch is checked for that.
fn list(directory: &OwnedFd) -> Result<Outcome> {
    fs::seek(directory, fs::SeekFrom::Start(0))?;
    let mut buffer = Vec::with_capacity(4096);
    let mut entries = fs::RawDir::new(directory, buffer.spare_capacity_mut());
    let (mut listed, mut is_first_batch) = ([false; NAMES.len()], true);
    while let Some(entry) = entries.next() {
        let name = match entry {
            // The directory has been removed, which `readdir` takes for the end.
            Err(Errno::NOENT) => break,
            entry => entry?.file_name().to_string_lossy().into_owned(),
        };
        match NAMES.iter().position(|known| *known == name) {
            Some(index) if !(listed[index] && is_first_batch) => listed[index] = true,
            None if name == "." || name == ".." => {}
            _ => return Ok(Outcome::Nonsense(format!("a listing with {name:?} once too often"))),
        }
        is_first_batch &= !entries.is_buffer_empty();
    }
    Ok(Outcome::Listing(listed))
}

/// The kernel makes the store, from a pipe, so that a truncation causes an error and no signal.
fn store(file: &OwnedFd, offset: u8, byte: u8) -> Result<Outcome> {
    if fs::fstat(file)?.st_size <= offset.into() {
        return Ok(Outcome::Byte(None));
    }
    let errno = |error| Errno::from_io_error(&error).unwrap();
    let (from, mut to) = io::pipe().map_err(errno)?;
    to.write_all(&[byte]).map_err(errno)?;
    // SAFETY: only the kernel touches the mapping.
    let mut map = unsafe { memmap2::MmapOptions::new().len(HEAD).map_mut(file) }.map_err(errno)?;
    match rustix::io::read(from, &mut map[offset.into()..]) {
        Err(Errno::FAULT) => Ok(Outcome::Byte(None)),
        stored => stored.and_then(|_| map.flush().map_err(errno)).map(|()| Outcome::Done),
    }
}

fn copy(file: &OwnedFd, offset: u8) -> Result<Outcome> {
    fs::fcntl_setfl(file, OFlags::empty())?;
    fs::fstat(file)?;
    let copied = fs::copy_file_range(file, Some(&mut COPIED.into()), file, Some(&mut offset.into()), 1)?;
    Ok(if copied == 0 { Outcome::Byte(None) } else { Outcome::Done })
}

fn contents(bytes: &[u8]) -> Outcome {
    let (start, tail) = bytes.split_at(HEAD.min(bytes.len()));
    if tail.iter().any(|&byte| byte != APPENDED) {
        return Outcome::Nonsense(format!("bytes that nobody wrote: \"{}\"", bytes.escape_ascii()));
    }
    let mut head = [0; HEAD];
    head[..start.len()].copy_from_slice(start);
    Outcome::Contents(Contents { size: bytes.len() as u64, head })
}

fn send(file: &OwnedFd) -> Result<Outcome> {
    let copy = File::from(fs::memfd_create("copy", fs::MemfdFlags::empty())?);
    let mut bytes = vec![0; fs::sendfile(&copy, file, Some(&mut 0), FILE_SIZE_MAX)?];
    copy.read_exact_at(&mut bytes, 0).unwrap();
    Ok(contents(&bytes))
}

fn range_lock(file: &OwnedFd, command: i32, request: &LockRequest) -> Result<libc::flock> {
    let kind = match request.mode {
        LockMode::Shared => libc::F_RDLCK,
        LockMode::Exclusive => libc::F_WRLCK,
        LockMode::Unlock => libc::F_UNLCK,
    };
    let is_endless = usize::from(request.bytes.end) == HEAD;
    let (l_start, l_len) =
        (request.bytes.start.into(), if is_endless { 0 } else { request.bytes.len() as i64 });
    let mut lock =
        libc::flock { l_type: kind as i16, l_whence: libc::SEEK_SET as i16, l_start, l_len, l_pid: 0 };
    // SAFETY: each of the commands takes a pointer to a `flock`, which outlives the call.
    checked(unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) })?;
    Ok(lock)
}

fn lock(file: &OwnedFd, request: &LockRequest, waits: bool) -> Result<()> {
    use FlockOperation::*;
    let command = match (request.api, request.mode, waits) {
        (LockApi::Flock, LockMode::Unlock, _) => return fs::flock(file, Unlock),
        (LockApi::Flock, LockMode::Shared, true) => return fs::flock(file, LockShared),
        (LockApi::Flock, LockMode::Shared, false) => return fs::flock(file, NonBlockingLockShared),
        (LockApi::Flock, LockMode::Exclusive, true) => return fs::flock(file, LockExclusive),
        (LockApi::Flock, LockMode::Exclusive, false) => return fs::flock(file, NonBlockingLockExclusive),
        (LockApi::Fcntl, _, true) => libc::F_SETLKW,
        (LockApi::Fcntl, _, false) => libc::F_SETLK,
        (LockApi::Ofd, _, true) => libc::F_OFD_SETLKW,
        (LockApi::Ofd, _, false) => libc::F_OFD_SETLK,
    };
    range_lock(file, command, request).map(drop)
}

fn get_lock(file: &OwnedFd, request: &LockRequest) -> Result<Outcome> {
    let command = if request.api == LockApi::Ofd { libc::F_OFD_GETLK } else { libc::F_GETLK };
    let found = range_lock(file, command, request)?;
    let mode = match found.l_type.into() {
        libc::F_UNLCK => return Ok(Outcome::Conflict(None)),
        libc::F_RDLCK => LockMode::Shared,
        _ => LockMode::Exclusive,
    };
    Ok(match (u8::try_from(found.l_start), u8::try_from(found.l_start + found.l_len)) {
        (Ok(start), Ok(_)) if found.l_len == 0 => Outcome::Conflict(Some((mode, start..HEAD as u8))),
        (Ok(start), Ok(end)) if usize::from(end) < HEAD => Outcome::Conflict(Some((mode, start..end))),
        _ => Outcome::Nonsense(format!("a lock on {} bytes from {}", found.l_len, found.l_start)),
    })
}

fn await_unlocked(file: &OwnedFd) -> Result<()> {
    let everything = LockRequest { api: LockApi::Ofd, mode: LockMode::Exclusive, bytes: 0..HEAD as u8 };
    let deadline = now() + 10_000 * MILLISECOND;
    while now() < deadline {
        match fs::flock(file, FlockOperation::NonBlockingLockExclusive) {
            Ok(()) if get_lock(file, &everything)? == Outcome::Conflict(None) => {
                return fs::flock(file, FlockOperation::Unlock);
            }
            Ok(()) | Err(Errno::AGAIN) => thread::sleep(Duration::from_millis(5)),
            Err(errno) => return Err(errno),
        }
    }
    Err(Errno::AGAIN)
}

/// Runs `wait` while a timer keeps sending this thread a signal whose handler does not restart calls.
fn with_timer<T>(wait: impl FnOnce() -> T) -> T {
    extern "C" fn ignore(_: i32) {}
    let period = libc::timespec { tv_sec: 0, tv_nsec: LOCK_PATIENCE.as_nanos() as i64 };
    let times = libc::itimerspec { it_interval: period, it_value: period };
    // SAFETY: zeros are valid for both structures, the handler does nothing, and the timer is deleted only once.
    unsafe {
        let (mut action, mut event): (libc::sigaction, libc::sigevent) = std::mem::zeroed();
        action.sa_sigaction = ignore as extern "C" fn(i32) as usize;
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGALRM);
        event.sigev_notify_thread_id = libc::gettid();
        let mut timer = ptr::null_mut();
        checked(libc::sigaction(libc::SIGALRM, &action, ptr::null_mut())).unwrap();
        checked(libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut timer)).unwrap();
        checked(libc::timer_settime(timer, 0, &times, ptr::null_mut())).unwrap();
        let result = wait();
        libc::timer_delete(timer);
        result
    }
}

/// The child sleeps until it is killed, or for longer than any trial lasts.
fn fork() -> Result<Pid> {
    // SAFETY: the child makes only calls that are safe in a signal handler, and never returns.
    unsafe {
        Ok(Pid::from_raw(checked(libc::fork())?).unwrap_or_else(|| {
            libc::sleep(120);
            libc::_exit(0)
        }))
    }
}
