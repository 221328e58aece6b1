//! What one person does in a day, step by step and over and over: a tree of small files is unpacked, read twice from another
//! mount and removed, and a large file is written in calls of two sizes and read in three ways. Each step is one operation.
//!
//! Unlike the other programs, this one asks for nothing to be durable until it closes a file, as ordinary tools do.

use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;

use super::content::Salt;
use super::keys::small_file_size;
use super::{Done, Program, files};
use crate::fs::{self, File};
use crate::kind::{Kind, Mix};
use crate::site::View;

/// The steps come in turn, whichever is asked for.
pub(crate) const MIX: Mix = &[(Kind::Untar, 1)];

const STEPS: [Kind; 11] = [
    Kind::WriteBy8k,
    Kind::WriteBy128k,
    Kind::ColdRead,
    Kind::RereadBy8k,
    Kind::RereadByEightThreads,
    Kind::Untar,
    Kind::ColdTreeRead,
    Kind::WarmTreeRead,
    Kind::ListTree,
    Kind::ThousandStats,
    Kind::RemoveTree,
];

const FILES: usize = 2400;
const FILES_PER_UNIT: usize = 12;
const FILES_PER_MODULE: usize = 20 * FILES_PER_UNIT;
const SMALL_CALL: usize = 8 << 10;
const MEDIUM_CALL: usize = 128 << 10;
const LARGE_CALL: usize = 1 << 20;
const SHORT_FILE: usize = 16 << 20;
const LONG_FILE: usize = 256 << 20;
const THREADS: usize = 8;

pub(crate) struct Day {
    view: View,
    step: usize,
    /// Every file is a part of this. It is made beforehand, since that takes as long as a local disk does.
    bytes: Vec<u8>,
    /// Each round's files begin a little further into `bytes`.
    round: usize,
}

impl Day {
    pub(crate) fn new(view: View, salt: Salt) -> Self {
        Self { bytes: salt.with(view.client).bytes(LONG_FILE + LARGE_CALL), view, step: 0, round: 0 }
    }

    fn folder(&self, root: &Path) -> PathBuf {
        root.join(format!("desk-{}/day-{}", self.view.client, self.round))
    }

    fn contents(&self, from: usize, length: usize) -> &[u8] {
        &self.bytes[from + self.round % LARGE_CALL..][..length]
    }

    fn source(&self, number: usize) -> &[u8] {
        self.contents(number * (LONG_FILE / FILES), small_file_size(number))
    }

    fn source_path(&self, root: &Path, number: usize) -> PathBuf {
        let (module, unit) = (number / FILES_PER_MODULE, number / FILES_PER_UNIT);
        self.folder(root).join(format!("tree/module-{module}/unit-{unit}/{number}"))
    }

    fn write(&self, path: &Path, bytes: &[u8], call: usize) -> Result<usize> {
        let file = File::create_new(path)?;
        bytes.chunks(call).try_for_each(|chunk| files::write(&file, None, chunk))?;
        files::close(file).map(|()| bytes.len())
    }

    /// Reads one of so many equal `parts` of the long file.
    fn read(&self, (part, parts): (usize, usize), call: usize) -> Result<usize> {
        let (file, mut buffer) = (File::open(self.folder(&self.view.witness).join("long"))?, vec![0; call]);
        for offset in (part * LONG_FILE / parts..(part + 1) * LONG_FILE / parts).step_by(call) {
            let length = file.read_at(&mut buffer, offset as u64)?;
            files::expect_bytes(file.path(), &buffer[..length], self.contents(offset, call))?;
        }
        Ok(LONG_FILE / parts)
    }

    fn untar(&self) -> Result<usize> {
        let unpack = |number| {
            let path = self.source_path(&self.view.root, number);
            path.parent().filter(|_| number % FILES_PER_UNIT == 0).map_or(Ok(()), fs::create_dir_all)?;
            self.write(&path, self.source(number), SMALL_CALL)
        };
        (0..FILES).map(unpack).sum()
    }

    /// Has each file of the tree checked against its contents, in the order of the listings.
    fn walk(&self, check: impl Fn(&Path, &[u8]) -> Result<()>) -> Result<usize> {
        let (mut left, mut count, mut bytes) =
            (vec![(self.folder(&self.view.witness).join("tree"), true)], 0, 0);
        while let Some((path, is_directory)) = left.pop() {
            if is_directory {
                left.extend(fs::list(&path)?.into_iter().rev().map(|(name, kind)| (path.join(name), kind)));
                continue;
            }
            let number: usize = path.file_name().unwrap_or_default().to_string_lossy().parse()?;
            ensure!(number < FILES, "{} is a stray", path.display());
            check(&path, self.source(number))?;
            (count, bytes) = (count + 1, bytes + self.source(number).len());
        }
        ensure!(count == FILES, "the tree has {count} files, not {FILES}");
        Ok(bytes)
    }

    /// Gives how many bytes the step has moved.
    fn take(&self, step: Kind) -> Result<usize> {
        let (own, other) = (self.folder(&self.view.root), self.folder(&self.view.witness));
        match step {
            Kind::WriteBy8k => {
                fs::create_dir_all(&own)?;
                self.write(&own.join("short"), self.contents(0, SHORT_FILE), SMALL_CALL)
            }
            Kind::WriteBy128k => self.write(&own.join("long"), self.contents(0, LONG_FILE), MEDIUM_CALL),
            Kind::ColdRead => self.read((0, 1), LARGE_CALL),
            Kind::RereadBy8k => self.read((0, 1), SMALL_CALL),
            Kind::RereadByEightThreads => thread::scope(|scope| {
                let start = |part| scope.spawn(move || self.read((part, THREADS), SMALL_CALL));
                let readers = Vec::from_iter((0..THREADS).map(start));
                readers.into_iter().map(|reader| reader.join().expect("a reader does not panic")).sum()
            }),
            Kind::Untar => self.untar(),
            Kind::ColdTreeRead | Kind::WarmTreeRead => self.walk(files::expect_file),
            Kind::ListTree => self.walk(|path, bytes| files::expect_stat(path, bytes.len())).map(|_| 0),
            Kind::ThousandStats => {
                let path = self.source_path(&self.view.witness, 0);
                (0..1000).try_for_each(|_| files::expect_stat(&path, self.source(0).len())).map(|()| 0)
            }
            _ => {
                files::expect_file(&other.join("short"), self.contents(0, SHORT_FILE))?;
                fs::remove_dir_all(&own)?;
                files::expect_absent(&other).map(|()| 0)
            }
        }
    }
}

impl Program for Day {
    fn operate(&mut self, _: Kind, _: &mut SmallRng) -> Result<Done> {
        let kind = STEPS[self.step];
        let bytes = self.take(kind)?;
        self.step = (self.step + 1) % STEPS.len();
        self.round += usize::from(self.step == 0);
        Ok(Done::moved(kind, bytes))
    }

    fn is_unfinished(&self) -> bool {
        self.round == 0
    }
}
