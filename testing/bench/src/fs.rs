//! The file calls that programs make. A path leads to the kernel, or to a [`FileSystem`] inside this process.

mod kernel;

use std::ffi::OsString;
use std::io::{self, ErrorKind, Result};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::RwLock;
pub use rustix::fs::OFlags;

/// The kernel has nothing below this, so a call that goes there by mistake fails.
const ATTACHED_UNDER: &str = "/dev/null";
const CHUNK_BYTES: usize = 128 << 10;

static ATTACHED: RwLock<Vec<Arc<dyn FileSystem>>> = RwLock::new(Vec::new());

/// What one client sees. Each call means what the one of `std::fs` or POSIX does.
#[expect(missing_docs, reason = "see above")]
pub trait FileSystem: Send + Sync {
    fn open(&self, path: &Path, flags: OFlags) -> Result<Box<dyn OpenFile>>;
    fn stat(&self, path: &Path, follows: bool) -> Result<Stat>;
    /// Each name, and whether it is a directory's.
    fn list(&self, path: &Path) -> Result<Vec<(OsString, bool)>>;
    fn create_dir(&self, path: &Path) -> Result<()>;
    fn symlink(&self, target: &Path, path: &Path) -> Result<()>;
    fn rename(&self, from: &Path, to: &Path, replaces: bool) -> Result<()>;
    fn remove_file(&self, path: &Path) -> Result<()>;
    fn remove_dir_all(&self, path: &Path) -> Result<()>;
}

/// A file that a [`FileSystem`] has opened.
#[expect(missing_docs, reason = "these are POSIX's")]
pub trait OpenFile: Send + Sync {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<usize>;
    /// With no offset, at the file's position.
    fn write(&self, bytes: &[u8], offset: Option<u64>) -> Result<usize>;
    fn stat(&self) -> Result<Stat>;
    fn set_modified(&self, time: SystemTime) -> Result<()>;
    fn sync_data(&self) -> Result<()>;
    /// Waits for an exclusive `flock`, which lasts until the file is closed.
    fn lock(&self) -> Result<()>;
    /// Unlike dropping the file, this reports an error, which is how some file systems refuse a write.
    fn close(self: Box<Self>) -> Result<()>;
}

/// What programs check of a file's attributes.
pub struct Stat {
    /// The inode's number.
    pub inode: u64,
    /// In bytes.
    pub size: u64,
    /// The mtime.
    pub modified: SystemTime,
}

/// Gives a path that stands for the top of `system`, and can be given to [`run`](crate::run) as a mount.
pub fn attach(system: Arc<dyn FileSystem>) -> PathBuf {
    let mut attached = ATTACHED.write();
    attached.push(system);
    Path::new(ATTACHED_UNDER).join((attached.len() - 1).to_string())
}

/// The file system that was attached at the start of `path`, and the rest of the path.
fn split(path: &Path) -> Option<(Arc<dyn FileSystem>, &Path)> {
    let mut names = path.strip_prefix(ATTACHED_UNDER).ok()?.iter();
    let index: usize = names.next()?.to_str()?.parse().ok()?;
    Some((ATTACHED.read().get(index)?.clone(), names.as_path()))
}

fn failed(verb: &str, path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot {verb} {}: {error}", path.display()))
}

fn call<T>(verb: &str, path: &Path, call: impl FnOnce(&dyn FileSystem, &Path) -> Result<T>) -> Result<T> {
    match split(path) {
        Some((system, rest)) => call(&*system, rest),
        None => call(&kernel::Kernel, path),
    }
    .map_err(|error| failed(verb, path, error))
}

/// An open file, whose errors name it.
pub(crate) struct File {
    open: Box<dyn OpenFile>,
    path: PathBuf,
}

impl File {
    pub(crate) fn open(path: impl AsRef<Path>) -> Result<Self> {
        Self::open_with(path.as_ref(), OFlags::RDONLY)
    }

    pub(crate) fn create_new(path: impl AsRef<Path>) -> Result<Self> {
        Self::open_with(path.as_ref(), OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)
    }

    pub(crate) fn open_with(path: &Path, flags: OFlags) -> Result<Self> {
        Ok(Self { open: call("open", path, |system, path| system.open(path, flags))?, path: path.into() })
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<usize> {
        self.open.read_at(bytes, offset).map_err(|error| failed("read", &self.path, error))
    }

    /// Reads from the start, until the end or until it has `most` bytes.
    pub(crate) fn read_up_to(&self, most: usize) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        loop {
            let start = bytes.len();
            bytes.resize(most.min(start + CHUNK_BYTES), 0);
            let length = self.read_at(&mut bytes[start..], start as u64)?;
            bytes.truncate(start + length);
            if length == 0 || bytes.len() == most {
                return Ok(bytes);
            }
        }
    }

    pub(crate) fn write(&self, bytes: &[u8], offset: Option<u64>) -> Result<usize> {
        self.open.write(bytes, offset).map_err(|error| failed("write", &self.path, error))
    }

    pub(crate) fn stat(&self) -> Result<Stat> {
        self.open.stat().map_err(|error| failed("stat", &self.path, error))
    }

    pub(crate) fn set_modified(&self, time: SystemTime) -> Result<()> {
        self.open.set_modified(time).map_err(|error| failed("set the time of", &self.path, error))
    }

    pub(crate) fn sync_data(&self) -> Result<()> {
        self.open.sync_data().map_err(|error| failed("sync", &self.path, error))
    }

    pub(crate) fn lock(&self) -> Result<()> {
        self.open.lock().map_err(|error| failed("lock", &self.path, error))
    }

    pub(crate) fn close(self) -> Result<()> {
        self.open.close().map_err(|error| failed("close", &self.path, error))
    }
}

pub(crate) fn read(path: impl AsRef<Path>) -> Result<Vec<u8>> {
    File::open(path)?.read_up_to(usize::MAX)
}

pub(crate) fn stat(path: impl AsRef<Path>) -> Result<Stat> {
    call("stat", path.as_ref(), |system, path| system.stat(path, true))
}

/// Whether the name is there, even if it is a symlink to nothing.
pub(crate) fn exists(path: impl AsRef<Path>) -> Result<bool> {
    call("stat", path.as_ref(), |system, path| match system.stat(path, false) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        found => found.map(|_| true),
    })
}

pub(crate) fn list(path: impl AsRef<Path>) -> Result<Vec<(OsString, bool)>> {
    call("list", path.as_ref(), |system, path| system.list(path))
}

pub(crate) fn create_dir(path: impl AsRef<Path>) -> Result<()> {
    call("make", path.as_ref(), |system, path| system.create_dir(path))
}

/// Others may be making the same directories meanwhile.
pub(crate) fn create_dir_all(path: impl AsRef<Path>) -> Result<()> {
    let path = path.as_ref();
    let made = match (create_dir(path), path.parent()) {
        (Err(error), Some(parent)) if error.kind() == ErrorKind::NotFound => {
            create_dir_all(parent).and_then(|()| create_dir(path))
        }
        (made, _) => made,
    };
    match made {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => stat(path).map(drop),
        made => made,
    }
}

pub(crate) fn symlink(target: impl AsRef<Path>, path: impl AsRef<Path>) -> Result<()> {
    call("make", path.as_ref(), |system, path| system.symlink(target.as_ref(), path))
}

pub(crate) fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> Result<()> {
    rename_with(from.as_ref(), to.as_ref(), true)
}

/// Both paths must be of one client.
pub(crate) fn rename_with(from: &Path, to: &Path, replaces: bool) -> Result<()> {
    let rest = split(to).map_or(to, |(_, rest)| rest);
    call("rename", from, |system, from| system.rename(from, rest, replaces))
        .map_err(|error| io::Error::new(error.kind(), format!("{error}, on its way to {}", to.display())))
}

pub(crate) fn remove_file(path: impl AsRef<Path>) -> Result<()> {
    call("remove", path.as_ref(), |system, path| system.remove_file(path))
}

pub(crate) fn remove_dir_all(path: impl AsRef<Path>) -> Result<()> {
    call("remove", path.as_ref(), |system, path| system.remove_dir_all(path))
}
