//! A file of small rows that any writer may overwrite.
//!
//! A row that is read must be one whole write, and must not be stale.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use rustix::fs::OFlags;

use super::content::Record;
use super::history::{History, Write};
use super::hot::{Habit, Handle, HotFile, STREAM_BYTES, Spec};
use super::{Done, Program, files, keys};
use crate::fs::File;
use crate::kind::{Kind, Mix};

const SMALL_ROWS: usize = 512;
/// Only a streaming writer touches this last row.
const WIDE_ROW: usize = SMALL_ROWS;
const ROWS_PER_READ_MAX: usize = 32;

pub(crate) struct Manifest {
    spec: Spec,
    rows: Vec<Row>,
}

struct Row {
    place: Range<usize>,
    history: Mutex<History>,
}

struct Writer {
    manifest: Arc<Manifest>,
    handle: Handle,
    habit: Habit,
}

struct Watcher {
    manifest: Arc<Manifest>,
    file: File,
}

impl Manifest {
    fn encode(&self, row: usize, sequence: u32) -> Vec<u8> {
        let length = self.rows[row].place.len() as u32;
        Record { author: self.spec.part.index, sequence, length }.encode(self.spec.salt.with(row as u32))
    }

    fn size(&self) -> usize {
        self.rows[WIDE_ROW].place.end
    }

    fn read(&self, file: &File, rows: Range<usize>, allow_torn: bool) -> Result<usize> {
        let acknowledged: Vec<Write> =
            self.rows[rows.clone()].iter().map(|row| row.history.lock().acknowledged.clone()).collect();
        let span = self.rows[rows.start].place.start..self.rows[rows.end - 1].place.end;
        let bytes = files::read(file, span.start, span.len())?;
        files::expect_size(file.path(), bytes.len() as u64, span.len())?;

        let path = file.path().display();
        for (row, newest) in rows.zip(acknowledged) {
            let bytes = &bytes[self.rows[row].place.start - span.start..][..self.rows[row].place.len()];
            match Record::decode(bytes, self.spec.salt.with(row as u32)) {
                Some(found) => newest
                    .check_later_read(found, self.spec.part)
                    .with_context(|| format!("row {row} of {path}"))?,
                None if !allow_torn => bail!("row {row} of {path} is torn or damaged"),
                None => {}
            }
        }
        Ok(bytes.len())
    }
}

impl HotFile for Manifest {
    const WRITING: Mix = &[(Kind::HotWrite, 1)];
    const WATCHING: Mix = &[(Kind::HotRead, 3), (Kind::HotStat, 1)];

    fn new(spec: Spec) -> Self {
        let lengths = (0..SMALL_ROWS).map(|row| 100 + row * 37 % 300).chain([STREAM_BYTES]);
        let rows = lengths.scan(0, |end, length| {
            *end += length;
            Some(Row { place: *end - length..*end, history: Mutex::default() })
        });
        Self { spec, rows: rows.collect() }
    }

    fn spec(&self) -> &Spec {
        &self.spec
    }

    fn create(&self, root: &Path) -> Result<()> {
        let rows: Vec<_> = (0..self.rows.len()).map(|row| self.encode(row, 0)).collect();
        files::create_deep(&root.join(&self.spec.path), &rows.concat())
    }

    fn writer(self: Arc<Self>, root: PathBuf, _author: u32, habit: Habit) -> Result<impl Program + 'static> {
        let handle = Handle::new(&self.spec, &root, OFlags::empty(), habit)?;
        Ok(Writer { manifest: self, handle, habit })
    }

    fn watcher(self: Arc<Self>, root: PathBuf) -> Result<impl Program + 'static> {
        Ok(Watcher { file: File::open(root.join(&self.spec.path))?, manifest: self })
    }

    fn audit(self: Arc<Self>, root: PathBuf) -> Result<()> {
        let path = root.join(&self.spec.path);
        self.read(&File::open(&path)?, 0..self.rows.len(), false)?;
        files::expect_stat(&path, self.size())
    }
}

impl Program for Writer {
    fn operate(&mut self, kind: Kind, random: &mut SmallRng) -> Result<Done> {
        let index = if self.habit == Habit::Streams { WIDE_ROW } else { keys::scattered(random, SMALL_ROWS) };
        let row = &self.manifest.rows[index];
        let write = row.history.lock().begin();
        self.handle.write(Some(row.place.start), &self.manifest.encode(index, write.sequence), random)?;
        row.history.lock().acknowledge(write);
        Ok(Done::moved(kind, row.place.len()))
    }
}

impl Program for Watcher {
    fn operate(&mut self, kind: Kind, random: &mut SmallRng) -> Result<Done> {
        if kind == Kind::HotStat {
            return files::expect_stat(self.file.path(), self.manifest.size()).map(|()| kind.into());
        }
        let first = keys::scattered(random, SMALL_ROWS);
        let rows = first..SMALL_ROWS.min(first + random.random_range(1..=ROWS_PER_READ_MAX));
        Ok(Done::moved(kind, self.manifest.read(&self.file, rows, self.manifest.spec.allow_torn_reads)?))
    }
}

#[cfg(test)]
mod tests {
    use super::super::testing::{Scratch, assert_caught};
    use super::*;

    #[test]
    fn a_stale_row_is_caught() {
        let scratch = Scratch::new();
        let (manifest, path) = scratch.hot_file::<Manifest>();
        let mut writer = manifest.clone().writer(scratch.root(), 0, Habit::KEEPS_OPEN).unwrap();
        let mut watcher = manifest.clone().watcher(scratch.root()).unwrap();
        scratch.repeat(&mut writer, Kind::HotWrite).unwrap();
        let old = std::fs::read(&path).unwrap();
        scratch.repeat(&mut writer, Kind::HotWrite).unwrap();
        scratch.repeat(&mut watcher, Kind::HotRead).unwrap();

        std::fs::write(&path, old).unwrap();
        assert_caught(scratch.repeat(&mut watcher, Kind::HotRead), "stale");
        assert_caught(manifest.audit(scratch.root()), "stale");
    }

    #[test]
    fn a_mixture_of_two_writes_is_caught() {
        let scratch = Scratch::new();
        let (manifest, path) = scratch.hot_file::<Manifest>();
        files::open_write_close(&path, OFlags::empty(), Some(0), &manifest.encode(0, 1)[..50]).unwrap();
        let mut watcher = manifest.watcher(scratch.root()).unwrap();
        assert_caught(scratch.repeat(&mut watcher, Kind::HotRead), "torn");
    }
}
