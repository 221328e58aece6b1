//! What manifests and logs have in common: many clients write one file, while a few watch it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use rustix::fs::OFlags;

use super::content::Salt;
use super::{Program, files};
use crate::Part;
use crate::fs::File;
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
    /// Its writers open it with `O_WRONLY`, and not `O_RDWR`.
    pub(crate) is_write_only: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Habit {
    /// Small writes, for a share of which the file is opened and closed.
    Ordinary { reopening_percent: u32 },
    /// Large writes on an open file.
    Streams,
}

impl Habit {
    pub(crate) const KEEPS_OPEN: Self = Self::Ordinary { reopening_percent: 0 };
}

/// What the clients of one part know about a hot file. It decides which answers are too old.
pub(crate) trait HotFile: Send + Sync + 'static {
    const WRITING: Mix;
    const WATCHING: Mix;

    fn new(spec: Spec) -> Self;
    fn spec(&self) -> &Spec;
    fn create(&self, root: &Path) -> Result<()>;
    /// No two writers of a file, in any part, may have the same `author`.
    fn writer(self: Arc<Self>, root: PathBuf, author: u32, habit: Habit) -> Result<impl Program + 'static>;
    fn watcher(self: Arc<Self>, root: PathBuf) -> Result<impl Program + 'static>;
    /// Reads the whole file once nobody is writing, when not even a torn read can be excused.
    fn audit(self: Arc<Self>, root: PathBuf) -> Result<()>;
}

/// A writer's way to its file. Every writer mixes the two ways alike, so their counts can be compared.
pub(super) struct Handle {
    pub(super) kept_open: Option<File>,
    path: PathBuf,
    flags: OFlags,
    reopening_percent: u32,
}

impl Handle {
    pub(super) fn new(spec: &Spec, root: &Path, flags: OFlags, habit: Habit) -> Result<Self> {
        let (path, flags) =
            (root.join(&spec.path), if spec.is_write_only { flags | OFlags::WRONLY } else { flags });
        let reopening_percent =
            if let Habit::Ordinary { reopening_percent } = habit { reopening_percent } else { 0 };
        let kept_open = (reopening_percent < 100).then(|| files::open(&path, flags)).transpose()?;
        Ok(Self { kept_open, path, flags, reopening_percent })
    }

    pub(super) fn write(&self, offset: Option<usize>, bytes: &[u8], random: &mut SmallRng) -> Result<()> {
        match &self.kept_open {
            Some(file) if !random.random_ratio(self.reopening_percent, 100) => {
                files::write(file, offset, bytes)
            }
            _ => files::open_write_close(&self.path, self.flags, offset, bytes),
        }
    }
}
