//! What one thread of the load does to its files.

use std::cell::Cell;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use fastrand::Rng;
use memmap2::{Advice, MmapOptions, MmapRaw};
use rustix::fs::{self, FallocateFlags, FlockOperation, Mode, SeekFrom, Timespec, Timestamps, XattrFlags};
use rustix::io::{Errno, Result, pread, pwrite};

use crate::asynchronous_io::{Interface, truncate_through_ring};

/// A long call is cut into several requests.
const LONG: usize = 1_200_000;
/// Calls begin below this offset, so that they often meet on a page.
const BUSY: usize = 40_000;
const MAPPED: usize = BUSY + LONG;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Call {
    Load,
    Store,
    Remap,
    Msync,
    Prefetch,
    Read,
    ReadIntoMapping,
    Write,
    WriteFromMapping,
    Append,
    Truncate,
    Punch,
    Allocate,
    Seek,
    Copy,
    Sendfile,
    Stat,
    Touch,
    Chmod,
    SetXattr,
    Fsync,
    Flock,
    Reopen,
}

impl Call {
    #[rustfmt::skip]
    pub(super) const ALL: [Self; 23] = [
        Self::Load, Self::Store, Self::Remap, Self::Msync, Self::Prefetch, Self::Read, Self::ReadIntoMapping, Self::Write,
        Self::WriteFromMapping, Self::Append, Self::Truncate, Self::Punch, Self::Allocate, Self::Seek, Self::Copy,
        Self::Sendfile, Self::Stat, Self::Touch, Self::Chmod, Self::SetXattr, Self::Fsync, Self::Flock, Self::Reopen,
    ];
}

/// What the threads choose from.
#[derive(Clone, Debug)]
pub(super) struct Mix {
    pub(super) calls: Vec<Call>,
    pub(super) interfaces: Vec<Option<Interface>>,
    pub(super) files: usize,
    pub(super) has_long_calls: bool,
    /// The mount cannot tell the threads' calls.
    pub(super) is_hidden: bool,
    /// The threads get signals that they handle, and now and then a program is killed and started again.
    pub(super) has_signals: bool,
    /// Its mounts lack the option `io-uring`, even if it has hidden calls.
    pub(super) meets_refusals: bool,
}

impl Mix {
    fn may_store(&self) -> bool {
        self.calls.contains(&Call::Store) || self.calls.contains(&Call::ReadIntoMapping)
    }
}

/// A call with its arguments.
#[derive(Clone, Copy, Debug)]
pub(super) struct Step {
    call: Call,
    /// Without one, it is a plain system call.
    through: Option<Interface>,
    file: usize,
    offset: usize,
    length: usize,
    /// The file and the offset of the mapping, or of a copy's source.
    other: (usize, usize),
    may_store: bool,
    may_be_refused: bool,
}

impl Step {
    pub(super) fn draw(mix: &Mix, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let (call, through) = (*rng.choice(&mix.calls).unwrap(), *rng.choice(&mix.interfaces).unwrap());
        let length = if mix.has_long_calls && rng.u8(..8) == 0 { LONG } else { rng.usize(1..10_000) };
        let mut place = || (rng.usize(..mix.files), rng.usize(..BUSY));
        let ((file, offset), other) = (place(), place());
        let may_be_refused = mix.meets_refusals && (mix.is_hidden || through == Some(Interface::Ring));
        Self { call, through, file, offset, length, other, may_store: mix.may_store(), may_be_refused }
    }

    /// Whether the call is only to be repeated, is hidden from its mount, or a local disk could give that error too.
    pub(super) fn may_fail_with(&self, error: Errno) -> bool {
        match error {
            Errno::INTR => true,
            Errno::OPNOTSUPP | Errno::AGAIN | Errno::NOLCK if self.may_be_refused => true,
            Errno::FAULT => matches!(self.call, Call::ReadIntoMapping | Call::WriteFromMapping),
            Errno::AGAIN => self.call == Call::Flock,
            Errno::OPNOTSUPP => self.call == Call::Punch && self.may_store,
            Errno::NXIO => self.call == Call::Seek,
            _ => false,
        }
    }
}

struct Opened {
    path: PathBuf,
    file: File,
    /// Without `O_RDWR`, a mount serves its pages under shared leases.
    may_store: bool,
    readable: File,
    direct: File,
    appended: File,
    mapping: MmapRaw,
}

impl Opened {
    fn new(path: &Path, may_store: bool) -> Result<Self> {
        let open = |reads, writes, flags| {
            File::options().read(reads).write(writes).custom_flags(flags).open(path).map_err(errno)
        };
        let (file, readable) = (open(may_store, true, 0)?, open(true, may_store, 0)?);
        let (direct, appended) = (open(true, false, libc::O_DIRECT)?, open(false, true, libc::O_APPEND)?);
        Ok(Self {
            path: path.into(),
            mapping: map(&readable, may_store)?,
            file,
            may_store,
            readable,
            direct,
            appended,
        })
    }
}

pub(super) struct Caller {
    files: Vec<Opened>,
    buffer: Vec<u8>,
    sink: File,
}

impl Caller {
    pub(super) fn new(mix: &Mix, paths: &[PathBuf]) -> Result<Self> {
        let files = paths.iter().map(|path| Opened::new(path, mix.may_store())).collect::<Result<_>>()?;
        Ok(Self { files, buffer: vec![1; LONG], sink: File::create("/dev/null").unwrap() })
    }

    pub(super) fn take(&mut self, step: Step) -> Result<()> {
        let Step { call, through, length, other, .. } = step;
        let (Opened { path, file, may_store, readable, direct, appended, mapping }, offset) =
            (&self.files[step.file], step.offset as u64);
        let (source, buffer) = (&self.files[other.0], &mut self.buffer[..length]);
        // SAFETY: the range is mapped, and only the kernel gets to see it.
        let mapped =
            || unsafe { std::slice::from_raw_parts_mut(source.mapping.as_mut_ptr().add(other.1), length) };
        let pages = (step.offset..step.offset + length).step_by(4096).take(16);
        let pages = pages.map(|at| mapping.as_mut_ptr().wrapping_add(at)).take_while(|_| !IS_PATCHED.get());
        let read = |file, buffer: &mut [u8]| match through {
            Some(interface) => interface.read(file, buffer, offset),
            None => pread(file, buffer, offset),
        };
        let write = |file, bytes: &[u8]| match through {
            Some(interface) => interface.write(file, bytes, offset, 0),
            None => pwrite(file, bytes, offset),
        };
        let allocate = |flags| fs::fallocate(file, flags, offset, length as u64);
        match call {
            // SAFETY: these pages are mapped, and one beyond the file's end gets patched.
            Call::Load => pages.for_each(|at| _ = unsafe { at.read_volatile() }),
            // SAFETY: the same.
            Call::Store => pages.for_each(|at| unsafe { at.write_volatile(length as u8) }),
            Call::Remap => {}
            Call::Msync => mapping.flush().map_err(errno)?,
            Call::Prefetch => mapping.advise(Advice::WillNeed).map_err(errno)?,
            Call::Read => _ = read(readable, buffer)?,
            Call::ReadIntoMapping => _ = read(direct, mapped())?,
            Call::Write => _ = write(file, buffer)?,
            Call::WriteFromMapping => _ = write(file, mapped())?,
            Call::Append => _ = write(appended, buffer)?,
            Call::Truncate => {
                let size = offset + length as u64;
                // Older kernels have no such request.
                if through != Some(Interface::Ring) || truncate_through_ring(file, size) == Err(Errno::INVAL)
                {
                    fs::ftruncate(file, size)?;
                }
            }
            Call::Punch => allocate(FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE)?,
            Call::Allocate => allocate(FallocateFlags::empty())?,
            Call::Seek => _ = fs::seek(file, [SeekFrom::End(0), SeekFrom::Hole(offset)][length % 2])?,
            Call::Copy => {
                let (mut from, mut to) = (other.1 as u64, offset + (other.1 + length) as u64);
                fs::copy_file_range(&source.readable, Some(&mut from), file, Some(&mut to), length)?;
            }
            Call::Sendfile => _ = fs::sendfile(&self.sink, readable, Some(&mut { offset }), length)?,
            Call::Stat => _ = fs::fstat(file)?,
            Call::Touch => {
                let time = Timespec { tv_sec: offset as i64, tv_nsec: 0 };
                fs::futimens(file, &Timestamps { last_access: time, last_modification: time })?;
            }
            Call::Chmod => fs::fchmod(file, Mode::from([0o600, 0o644][length % 2]))?,
            Call::SetXattr => fs::fsetxattr(file, "user.mixed", &offset.to_le_bytes(), XattrFlags::empty())?,
            Call::Fsync => fs::fsync(file)?,
            Call::Flock => {
                fs::flock(file, FlockOperation::NonBlockingLockExclusive)?;
                fs::flock(file, FlockOperation::Unlock)?;
            }
            Call::Reopen => self.files[step.file] = Opened::new(path, *may_store)?,
        }
        if IS_PATCHED.take() || call == Call::Remap {
            let opened = &mut self.files[step.file];
            opened.mapping = map(&opened.readable, opened.may_store)?;
        }
        Ok(())
    }
}

fn map(file: &File, may_store: bool) -> Result<MmapRaw> {
    let map = if may_store { MmapOptions::map_raw } else { MmapOptions::map_raw_read_only };
    map(MmapOptions::new().len(MAPPED), file.as_raw_fd()).map_err(errno)
}

#[expect(clippy::needless_pass_by_value, reason = "it is for `map_err`")]
fn errno(error: std::io::Error) -> Errno {
    Errno::from_io_error(&error).unwrap()
}

thread_local!(static IS_PATCHED: Cell<bool> = const { Cell::new(false) });

/// A handler for `SIGBUS`, which a truncation brings. It puts plain memory there, until the file is mapped again.
pub(super) extern "C" fn patch_page(_: i32, fault: &libc::siginfo_t, _: usize) {
    let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    // SAFETY: the page belongs to a mapping of this thread's.
    unsafe {
        let size = libc::sysconf(libc::_SC_PAGESIZE) as usize;
        let page = fault.si_addr().map_addr(|at| at - at % size);
        libc::mmap(page, size, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0);
    }
    IS_PATCHED.set(true);
}
