//! Calls that go to the kernel, and so to any mounted file system.

use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::io::{Result, Write};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::Path;
use std::time::SystemTime;

use rustix::fs::{CWD, Mode, OFlags, RenameFlags, renameat_with};

use super::{FileSystem, OpenFile, Stat};

pub(super) struct Kernel;

fn stat(metadata: Metadata) -> Result<Stat> {
    Ok(Stat { inode: metadata.ino(), size: metadata.len(), modified: metadata.modified()? })
}

impl FileSystem for Kernel {
    fn open(&self, path: &Path, flags: OFlags) -> Result<Box<dyn OpenFile>> {
        Ok(Box::new(File::from(rustix::fs::open(path, flags | OFlags::CLOEXEC, Mode::from(0o666))?)))
    }

    fn stat(&self, path: &Path, follows: bool) -> Result<Stat> {
        if follows { fs::metadata(path) } else { fs::symlink_metadata(path) }.and_then(stat)
    }

    fn list(&self, path: &Path) -> Result<Vec<(OsString, bool)>> {
        let line = |entry: fs::DirEntry| Ok((entry.file_name(), entry.file_type()?.is_dir()));
        fs::read_dir(path)?.map(|entry| line(entry?)).collect()
    }

    fn create_dir(&self, path: &Path) -> Result<()> {
        fs::create_dir(path)
    }

    fn symlink(&self, target: &Path, path: &Path) -> Result<()> {
        symlink(target, path)
    }

    fn rename(&self, from: &Path, to: &Path, replaces: bool) -> Result<()> {
        if replaces {
            fs::rename(from, to)
        } else {
            Ok(renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE)?)
        }
    }

    fn remove_file(&self, path: &Path) -> Result<()> {
        fs::remove_file(path)
    }

    fn remove_dir_all(&self, path: &Path) -> Result<()> {
        fs::remove_dir_all(path)
    }
}

impl OpenFile for File {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<usize> {
        FileExt::read_at(self, bytes, offset)
    }

    fn write(&self, bytes: &[u8], offset: Option<u64>) -> Result<usize> {
        match offset {
            Some(offset) => self.write_at(bytes, offset),
            None => Write::write(&mut &*self, bytes),
        }
    }

    fn stat(&self) -> Result<Stat> {
        self.metadata().and_then(stat)
    }

    fn set_modified(&self, time: SystemTime) -> Result<()> {
        File::set_modified(self, time)
    }

    fn sync_data(&self) -> Result<()> {
        File::sync_data(self)
    }

    fn lock(&self) -> Result<()> {
        File::lock(self)
    }

    fn close(self: Box<Self>) -> Result<()> {
        // SAFETY: the descriptor was just taken from its only owner, and is not used again.
        Ok(unsafe { rustix::io::try_close(self.into_raw_fd()) }?)
    }
}
