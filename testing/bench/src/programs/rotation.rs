//! A log that is renamed away now and then. Its writers notice that before their next line, and race to make a new one.
//!
//! The old logs and the last one together must hold every line once, and each author's in order.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rustix::fs::OFlags;

use super::hot::{Habit, HotFile};
use super::log::{Log, Writer};
use super::{Done, Program, files};
use crate::fs;
use crate::kind::{Kind, Mix};

pub(crate) const WRITING: Mix = &[(Kind::RotatedAppend, 1)];

pub(crate) struct Logger {
    path: PathBuf,
    writer: Writer,
}

pub(crate) struct Rotator {
    path: PathBuf,
    rotations: u32,
}

/// When a log is rotated, for ever.
pub(crate) fn steps(period: Duration) -> impl Iterator<Item = (Duration, Kind)> + Send {
    (0..).map(move |number| (period * number + period / 2, Kind::Rotation))
}

fn old(path: &Path, number: u32) -> PathBuf {
    path.with_extension(number.to_string())
}

pub(crate) fn audit(log: Arc<Log>, root: &Path) -> Result<()> {
    let path = root.join(&log.spec().path);
    let olds = (0..).map(|number| old(&path, number)).take_while(|old| fs::stat(old).is_ok());
    log.audit_in_turn(olds.chain(fs::exists(&path)?.then(|| path.clone())))
}

impl Logger {
    pub(crate) fn new(log: Arc<Log>, root: &Path, author: u32) -> Result<Self> {
        Ok(Self {
            path: root.join(&log.spec().path),
            writer: Writer::new(log, root, author, Habit::KEEPS_OPEN)?,
        })
    }
}

impl Program for Logger {
    fn operate(&mut self, kind: Kind, random: &mut SmallRng) -> Result<Done> {
        let file = self.writer.handle.kept_open.as_mut().expect("a logger keeps its file open");
        let is_current = match fs::stat(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => false,
            named => named?.inode == file.stat()?.inode,
        };
        if !is_current {
            let new = files::open(&self.path, OFlags::WRONLY | OFlags::APPEND | OFlags::CREATE)?;
            files::close(std::mem::replace(file, new))?;
        }
        self.writer.operate(kind, random)
    }
}

impl Rotator {
    pub(crate) fn new(log: &Log, root: &Path) -> Self {
        Self { path: root.join(&log.spec().path), rotations: 0 }
    }
}

impl Program for Rotator {
    fn operate(&mut self, kind: Kind, _: &mut SmallRng) -> Result<Done> {
        match fs::rename(&self.path, old(&self.path, self.rotations)) {
            // Nobody has logged since the last time.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            renamed => renamed.map(|()| self.rotations += 1)?,
        }
        Ok(kind.into())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::super::testing::{Scratch, assert_caught};
    use super::*;

    #[test]
    fn writers_follow_the_name_and_a_lost_log_is_caught() {
        let scratch = Scratch::new();
        let ((log, path), root) = (scratch.hot_file::<Log>(), scratch.root());
        let (mut logger, mut rotator) =
            (Logger::new(log.clone(), &root, 7).unwrap(), Rotator::new(&log, &root));
        for _ in 0..3 {
            scratch.repeat(&mut logger, Kind::RotatedAppend).unwrap();
            scratch.repeat(&mut rotator, Kind::Rotation).unwrap();
        }
        assert_eq!(rotator.rotations, 3);
        audit(log.clone(), &root).unwrap();
        fs::remove_file(old(&path, 2)).unwrap();
        assert_caught(audit(log.clone(), &root), "100 of the 150 lines");
        fs::write(old(&path, 0), "").unwrap();
        assert_caught(audit(log, &root), "line 50 where line 0");
    }
}
