//! A small file that clients rewrite in turn, under `flock` or a lock file.
//!
//! It has a count for each client. Whoever has the lock writes them all back, so two at once would undo each other's.

use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use rustix::fs::OFlags;

use super::{Done, Program, files};
use crate::fs::{self, File};
use crate::kind::{Kind, Mix};
use crate::site::View;

pub(crate) const KINDS: &[Kind] = &[Kind::FlockTurn, Kind::LockFileTurn];
pub(crate) const FLOCK: Mix = &[(Kind::FlockTurn, 1)];
pub(crate) const LOCK_FILE: Mix = &[(Kind::LockFileTurn, 1)];
pub(crate) const UNCONTENDED: Mix = &[(Kind::OwnLockFile, 1)];

/// All the farm's lock files are here.
const LOCKS: &str = "locks";
/// How long a client waits before it tries for a lock file again.
const RETRY_MILLISECONDS: Range<u64> = 5..15;
const COUNT_BYTES: usize = size_of::<u32>();

/// One client of a group that shares a file for each of the [`KINDS`].
pub(crate) struct Taker {
    view: View,
    group: Range<u32>,
    turns: [u32; KINDS.len()],
}

impl Taker {
    pub(crate) fn new(view: View, group: Range<u32>) -> Self {
        Self { view, group, turns: [0; _] }
    }

    /// Makes the files of the whole group.
    pub(crate) fn create(&self) -> Result<()> {
        fs::create_dir_all(self.view.root.join(LOCKS))?;
        let counts = vec![0; self.group.len() * COUNT_BYTES];
        (0..KINDS.len()).try_for_each(|which| files::create_deep(&self.path(&self.view.root, which), &counts))
    }

    fn path(&self, root: &Path, which: usize) -> PathBuf {
        root.join(format!("turns/group-{}/counts-{which}", self.group.start))
    }

    /// Returns the file's bytes, and the place of this client's count in them.
    fn read(&self, file: &File, which: usize) -> Result<(Vec<u8>, Range<usize>)> {
        let (length, start) =
            (self.group.len() * COUNT_BYTES, (self.view.client - self.group.start) as usize);
        let (bytes, place) =
            (files::read(file, 0, length + 1)?, start * COUNT_BYTES..(start + 1) * COUNT_BYTES);
        files::expect_size(file.path(), bytes.len() as u64, length)?;
        let (client, turns) = (self.view.client, self.turns[which]);
        ensure!(
            bytes[place.clone()] == turns.to_le_bytes(),
            "{} does not show the {turns} turns of client {client}",
            file.path().display()
        );
        Ok((bytes, place))
    }

    fn rewrite(&mut self, which: usize, lock: impl FnOnce(&File) -> Result<()>) -> Result<()> {
        let file = files::open(&self.path(&self.view.root, which), OFlags::empty())?;
        lock(&file)?;
        let (mut bytes, place) = self.read(&file, which)?;
        self.turns[which] += 1;
        bytes[place].copy_from_slice(&self.turns[which].to_le_bytes());
        files::write(&file, Some(0), &bytes)?;
        files::close(file)
    }

    fn lock_file(&self, name: String) -> PathBuf {
        self.view.root.join(LOCKS).join(name + ".lock")
    }
}

fn take_lock_file(path: &Path, random: &mut SmallRng) -> Result<()> {
    loop {
        match File::create_new(path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                thread::sleep(Duration::from_millis(random.random_range(RETRY_MILLISECONDS)))
            }
            taken => return files::close(taken?),
        }
    }
}

impl Program for Taker {
    fn operate(&mut self, kind: Kind, random: &mut SmallRng) -> Result<Done> {
        match kind {
            Kind::FlockTurn => self.rewrite(0, |file| Ok(file.lock()?))?,
            Kind::LockFileTurn => {
                let lock = self.lock_file(format!("group-{}", self.group.start));
                take_lock_file(&lock, random)?;
                // The others would wait for ever behind a lock that a failure had left.
                let outcome = self.rewrite(1, |_| Ok(()));
                fs::remove_file(lock)?;
                outcome?
            }
            _ => {
                let lock = self.lock_file(format!("client-{}", self.view.client));
                files::create(&lock, &[])?;
                fs::remove_file(lock)?
            }
        }
        Ok(kind.into())
    }

    fn audit(self: Box<Self>) -> Result<()> {
        let used = (0..KINDS.len()).filter(|&which| self.turns[which] > 0);
        used.into_iter().try_for_each(|which| {
            self.read(&File::open(self.path(&self.view.witness, which))?, which).map(drop)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::super::testing::{Scratch, assert_caught};
    use super::*;

    #[test]
    fn a_turn_that_a_second_holder_has_undone_is_caught() {
        for (which, &kind) in KINDS.iter().enumerate() {
            let scratch = Scratch::new();
            let [mut first, mut second] = [3, 4].map(|client| Taker::new(scratch.view(client), 3..5));
            first.create().unwrap();
            scratch.repeat(&mut first, kind).unwrap();
            let before = fs::read(first.path(&scratch.root(), which)).unwrap();
            scratch.repeat(&mut second, kind).unwrap();
            fs::write(first.path(&scratch.root(), which), before).unwrap();
            scratch.repeat(&mut first, kind).unwrap();
            assert_caught(scratch.repeat(&mut second, kind), "does not show the 50 turns of client 4");
            assert_caught(Box::new(second).audit(), "does not show");
        }
    }
}
