//! A file to which every writer appends numbered lines.
//!
//! A reader must find only whole lines, each author's in order with none missing or repeated, and every
//! line that was acknowledged in this part before it began to read. No size may fall below one that was
//! acknowledged or seen earlier.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::SeqCst};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rustix::fs::OFlags;

use super::content::Record;
use super::hot::{Habit, Handle, HotFile, STREAM_BYTES, Spec};
use super::{Done, Program, files, keys};
use crate::fs::{self, File};
use crate::kind::{Kind, Mix};

const LINE_BYTES: Range<usize> = 60..400;
const READ_BYTES: usize = 64 << 10;

pub(crate) struct Log {
    spec: Spec,
    /// How many lines of each author in this part have been acknowledged.
    acknowledged_lines: Mutex<Vec<(u32, Arc<AtomicU32>)>>,
    acknowledged_bytes: AtomicUsize,
    largest_size_seen: AtomicUsize,
}

pub(super) struct Writer {
    log: Arc<Log>,
    pub(super) handle: Handle,
    habit: Habit,
    author: u32,
    acknowledged_lines: Arc<AtomicU32>,
}

struct Follower {
    log: Arc<Log>,
    file: File,
    /// The end of the last whole line.
    offset: usize,
    lines_seen: BTreeMap<u32, u32>,
}

impl Log {
    /// Checks the whole file, to which others may be appending.
    pub(super) fn count_lines(self: Arc<Self>, root: &Path) -> Result<u32> {
        let mut follower = Follower::new(self.clone(), root)?;
        follower.catch_up(self.spec.allow_torn_reads)?;
        Ok(follower.lines_seen.values().sum())
    }

    /// Checks files that together are this log, once nobody is writing.
    pub(super) fn audit_in_turn(self: Arc<Self>, paths: impl Iterator<Item = PathBuf>) -> Result<()> {
        let mut lines_seen = BTreeMap::new();
        for path in paths {
            let mut follower =
                Follower { log: self.clone(), file: File::open(&path)?, offset: 0, lines_seen };
            follower
                .read_to_end()
                .with_context(|| format!("at byte {} of {}", follower.offset, path.display()))?;
            files::expect_stat(&path, follower.offset)?;
            lines_seen = follower.lines_seen;
        }
        for (author, lines) in self.acknowledged() {
            let (seen, path) = (lines_seen.get(&author).copied().unwrap_or(0), self.spec.path.display());
            ensure!(seen == lines, "{path} has {seen} of the {lines} lines of author {author}");
        }
        Ok(())
    }

    fn acknowledged(&self) -> Vec<(u32, u32)> {
        self.acknowledged_lines.lock().iter().map(|(author, lines)| (*author, lines.load(SeqCst))).collect()
    }

    /// Checks the size that `find` finds against all that was known before it began.
    fn check_size(&self, find: impl FnOnce() -> Result<usize>) -> Result<()> {
        let known = self.acknowledged_bytes.load(SeqCst).max(self.largest_size_seen.load(SeqCst));
        let size = find()?;
        let path = self.spec.path.display();
        ensure!(size >= known, "{path} is stale: it ends at {size}, after it had reached {known}");
        self.largest_size_seen.fetch_max(size, SeqCst);
        Ok(())
    }
}

impl HotFile for Log {
    const WRITING: Mix = &[(Kind::HotAppend, 1)];
    const WATCHING: Mix = &[(Kind::Tail, 1), (Kind::HotStat, 1)];

    fn new(spec: Spec) -> Self {
        Self {
            spec,
            acknowledged_lines: Mutex::default(),
            acknowledged_bytes: 0.into(),
            largest_size_seen: 0.into(),
        }
    }

    fn spec(&self) -> &Spec {
        &self.spec
    }

    fn create(&self, root: &Path) -> Result<()> {
        files::create_deep(&root.join(&self.spec.path), &[])
    }

    fn writer(self: Arc<Self>, root: PathBuf, author: u32, habit: Habit) -> Result<impl Program + 'static> {
        Writer::new(self, &root, author, habit)
    }

    fn watcher(self: Arc<Self>, root: PathBuf) -> Result<impl Program + 'static> {
        Follower::new(self, &root)
    }

    fn audit(self: Arc<Self>, root: PathBuf) -> Result<()> {
        let path = root.join(&self.spec.path);
        self.audit_in_turn([path].into_iter())
    }
}

impl Writer {
    pub(super) fn new(log: Arc<Log>, root: &Path, author: u32, habit: Habit) -> Result<Self> {
        let handle = Handle::new(&log.spec, root, OFlags::APPEND, habit)?;
        let acknowledged_lines = Arc::new(AtomicU32::new(0));
        log.acknowledged_lines.lock().push((author, acknowledged_lines.clone()));
        Ok(Self { log, handle, habit, author, acknowledged_lines })
    }
}

impl Program for Writer {
    fn operate(&mut self, kind: Kind, random: &mut SmallRng) -> Result<Done> {
        let length = if self.habit == Habit::Streams { STREAM_BYTES } else { keys::size(random, LINE_BYTES) };
        let sequence = self.acknowledged_lines.load(SeqCst);
        let line = Record { author: self.author, sequence, length: length as u32 };
        self.handle.write(None, &line.encode(self.log.spec.salt), random)?;
        self.acknowledged_lines.fetch_add(1, SeqCst);
        self.log.acknowledged_bytes.fetch_add(length, SeqCst);
        Ok(Done::moved(kind, length))
    }
}

impl Follower {
    fn new(log: Arc<Log>, root: &Path) -> Result<Self> {
        Ok(Self { file: File::open(root.join(&log.spec.path))?, log, offset: 0, lines_seen: BTreeMap::new() })
    }

    fn seen(&self, author: u32) -> u32 {
        self.lines_seen.get(&author).copied().unwrap_or(0)
    }

    fn catch_up(&mut self, allow_torn: bool) -> Result<()> {
        let log = self.log.clone();
        let (acknowledged, path) = (log.acknowledged(), log.spec.path.display());
        log.check_size(|| {
            let size = self.read_to_end().with_context(|| format!("at byte {} of {path}", self.offset))?;
            ensure!(size == self.offset || allow_torn, "{path} ends in a torn line at byte {}", self.offset);
            Ok(size)
        })?;
        for (author, lines) in acknowledged {
            let seen = self.seen(author);
            ensure!(seen >= lines, "{path} lacks line {seen} of author {author}, which was acknowledged");
        }
        Ok(())
    }

    /// Returns the size of the file.
    fn read_to_end(&mut self) -> Result<usize> {
        let mut unparsed = Vec::new();
        loop {
            let more = files::read(&self.file, self.offset + unparsed.len(), READ_BYTES)?;
            unparsed.extend_from_slice(&more);
            let mut rest = unparsed.as_slice();
            while let Some(length) = self.take_line(rest)? {
                rest = &rest[length..];
            }
            unparsed = rest.to_vec();
            if more.len() < READ_BYTES {
                return Ok(self.offset + unparsed.len());
            }
        }
    }

    /// Checks the line at the start of `bytes` and returns its length, unless it is incomplete.
    fn take_line(&mut self, bytes: &[u8]) -> Result<Option<usize>> {
        let Some(length) = Record::peek(bytes).map(|header| header.length as usize) else { return Ok(None) };
        ensure!(length <= STREAM_BYTES, "a line is damaged");
        let Some(line) = bytes.get(..length) else { return Ok(None) };
        let Record { author, sequence, .. } =
            Record::decode(line, self.log.spec.salt).context("a line is damaged")?;
        let next = self.lines_seen.entry(author).or_default();
        ensure!(sequence == *next, "author {author} has line {sequence} where line {next} belongs");
        *next += 1;
        self.offset += length;
        Ok(Some(length))
    }
}

impl Program for Follower {
    fn operate(&mut self, kind: Kind, _: &mut SmallRng) -> Result<Done> {
        let before = self.offset;
        if kind == Kind::HotStat {
            self.log.check_size(|| Ok(fs::stat(self.file.path())?.size as usize))?;
        } else {
            self.catch_up(self.log.spec.allow_torn_reads)?;
        }
        Ok(Done::moved(kind, self.offset - before))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::super::testing::{Scratch, assert_caught};
    use super::*;

    /// Writes a log, lets `spoil` change its lines, and then looks at it with an operation of `kind`.
    fn look_after(kind: Kind, spoil: fn(&mut Vec<Vec<u8>>)) -> Result<()> {
        let scratch = Scratch::new();
        let (log, path) = scratch.hot_file::<Log>();
        scratch.repeat(&mut log.clone().writer(scratch.root(), 7, Habit::KEEPS_OPEN)?, Kind::HotAppend)?;
        let bytes = fs::read(&path)?;
        let mut rest = bytes.as_slice();
        let mut lines =
            std::iter::from_fn(|| Some(rest.split_off(..Record::peek(rest)?.length as usize)?.to_vec()))
                .collect();
        spoil(&mut lines);
        fs::write(&path, lines.concat())?;
        scratch.repeat(&mut log.watcher(scratch.root())?, kind)
    }

    #[test]
    fn a_lost_repeated_damaged_or_torn_line_is_caught() {
        look_after(Kind::Tail, |_| ()).unwrap();
        assert_caught(look_after(Kind::Tail, |lines| drop(lines.remove(3))), "line 4 where line 3");
        assert_caught(
            look_after(Kind::Tail, |lines| lines.insert(3, lines[3].clone())),
            "line 3 where line 4",
        );
        assert_caught(look_after(Kind::Tail, |lines| lines[3][40] ^= 1), "damaged");
        assert_caught(look_after(Kind::Tail, |lines| lines.push(lines[0][..30].to_vec())), "torn");
    }

    #[test]
    fn a_read_or_stat_that_misses_the_last_append_is_caught() {
        for kind in [Kind::Tail, Kind::HotStat] {
            assert_caught(look_after(kind, |lines| drop(lines.pop())), "stale");
        }
    }

    #[test]
    fn a_lost_line_is_caught_when_another_parts_lines_make_up_the_size() {
        let spoil = |lines: &mut Vec<Vec<u8>>| {
            lines.pop();
            lines.push(Record { author: 8, sequence: 0, length: 1000 }.encode(Scratch::SALT));
        };
        assert_caught(look_after(Kind::Tail, spoil), "lacks line");
    }
}
