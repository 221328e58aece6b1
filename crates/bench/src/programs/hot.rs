//! What manifests and logs have in common: many clients write one file, while a few watch it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use fs_err::File;
use rustix::fs::OFlags;

use super::content::Salt;
use super::{Program, files};
use crate::Part;
use crate::kind::Mix;

/// The size of a greedy client's large writes. It is not a multiple of any block size.
pub(super) const STREAM_BYTES: usize = 250_000;

#[derive(Clone)]
pub(crate) struct Spec {
    /// Within the run's directory.
    pub(crate) path: PathBuf,
    pub(crate) salt: Salt,
    pub(crate) part: Part,
    pub(crate) allow_torn_reads: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Habit {
    KeepsOpen,
    Reopens,
    Streams,
}

/// What the clients of one part know about a hot file. It decides which answers are too old.
pub(crate) trait HotFile: Send + Sync + 'static {
    const WRITING: Mix;
    const WATCHING: Mix;

    fn new(spec: Spec) -> Self;
    fn create(&self, root: &Path) -> Result<()>;
    /// No two writers of a file, in any part, may have the same `author`.
    fn writer(self: Arc<Self>, root: PathBuf, author: u32, habit: Habit) -> Result<impl Program + 'static>;
    fn watcher(self: Arc<Self>, root: PathBuf) -> Result<impl Program + 'static>;
    /// Reads the whole file once nobody is writing, when not even a torn read can be excused.
    fn audit(self: Arc<Self>, root: PathBuf) -> Result<()>;
}

/// A writer's way to its file.
pub(super) enum Handle {
    Open(File),
    Closed(PathBuf, OFlags),
}

impl Handle {
    pub(super) fn new(path: PathBuf, flags: OFlags, habit: Habit) -> Result<Self> {
        Ok(if habit == Habit::Reopens {
            Self::Closed(path, flags)
        } else {
            Self::Open(files::open(&path, flags)?)
        })
    }

    pub(super) fn write(&self, offset: Option<usize>, bytes: &[u8]) -> Result<()> {
        match self {
            Self::Open(file) => files::write(file, offset, bytes),
            Self::Closed(path, flags) => files::open_write_close(path, *flags, offset, bytes),
        }
    }
}
