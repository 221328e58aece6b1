//! Short-lived files, which many clients create and remove in a few shared directories.
//!
//! A listing must show exactly those of the client's own files that it has created and not removed.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rand::rngs::SmallRng;

use super::content::Salt;
use super::{Done, Program, files, keys};
use crate::fs;
use crate::kind::{Kind, Mix};
use crate::site::View;

pub(crate) const MIX: Mix = &[(Kind::SpoolCreate, 5), (Kind::SpoolUnlink, 5), (Kind::SpoolList, 2)];

const DIRECTORIES: usize = 4;
const FILES_MAX: usize = 4;
const FILE_BYTES: usize = 900;

pub(crate) struct Spooler {
    view: View,
    group: u32,
    salt: Salt,
    created: u32,
    /// The directory and the number of each of its files, oldest first.
    files: VecDeque<(usize, u32)>,
}

pub(crate) fn create(root: &Path, group: u32) -> Result<()> {
    (0..DIRECTORIES).try_for_each(|index| Ok(fs::create_dir_all(directory(root, group, index))?))
}

fn directory(root: &Path, group: u32, index: usize) -> PathBuf {
    root.join(format!("spools/group-{group}/tmp-{index}"))
}

impl Spooler {
    pub(crate) fn new(view: View, group: u32, salt: Salt) -> Self {
        Self { salt: salt.with(view.client), view, group, created: 0, files: VecDeque::new() }
    }

    fn prefix(&self) -> String {
        format!("client-{}.", self.view.client)
    }

    fn name(&self, number: u32) -> String {
        self.prefix() + &number.to_string()
    }

    fn path(&self, root: &Path, (index, number): (usize, u32)) -> PathBuf {
        directory(root, self.group, index).join(self.name(number))
    }

    fn contents(&self, number: u32) -> Vec<u8> {
        self.salt.with(number).bytes(FILE_BYTES)
    }

    fn list(&self, root: &Path, index: usize) -> Result<()> {
        let (prefix, here) = (self.prefix(), self.files.iter().filter(|file| file.0 == index));
        let names = here.map(|&(_, number)| self.name(number));
        files::expect_names(&directory(root, self.group, index), |name| name.starts_with(&prefix), names)
    }
}

impl Program for Spooler {
    /// It creates a file if it has none to remove, and removes one if it has too many.
    fn operate(&mut self, kind: Kind, random: &mut SmallRng) -> Result<Done> {
        let index = keys::zipf(random, DIRECTORIES);
        if kind == Kind::SpoolList {
            return self.list(&self.view.root, index).map(|()| kind.into());
        }
        if (kind == Kind::SpoolUnlink || self.files.len() == FILES_MAX)
            && let Some(oldest) = self.files.pop_front()
        {
            fs::remove_file(self.path(&self.view.root, oldest))?;
            return Ok(Kind::SpoolUnlink.into());
        }
        self.created += 1;
        self.files.push_back((index, self.created));
        files::create(&self.path(&self.view.root, (index, self.created)), &self.contents(self.created))?;
        Ok(Done::moved(Kind::SpoolCreate, FILE_BYTES))
    }

    fn audit(self: Box<Self>) -> Result<()> {
        (0..DIRECTORIES).try_for_each(|index| self.list(&self.view.witness, index))?;
        self.files.iter().try_for_each(|&file| {
            files::expect_file(&self.path(&self.view.witness, file), &self.contents(file.1))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::super::testing::{Scratch, assert_caught};
    use super::*;

    #[test]
    fn a_removed_file_that_comes_back_or_a_lost_one_is_caught() {
        let scratch = Scratch::new();
        create(&scratch.root(), 0).unwrap();
        let mut spooler = Box::new(Spooler::new(scratch.view(0), 0, Scratch::SALT));
        for kind in [Kind::SpoolUnlink, Kind::SpoolCreate, Kind::SpoolList] {
            scratch.repeat(&mut *spooler, kind).unwrap();
        }
        let removed = spooler.path(&scratch.root(), (0, 1));
        fs::write(&removed, "").unwrap();
        assert_caught(scratch.repeat(&mut *spooler, Kind::SpoolList), "stray");
        fs::remove_file(removed).unwrap();
        fs::remove_file(spooler.path(&scratch.root(), spooler.files[0])).unwrap();
        assert_caught(spooler.audit(), "lacks");
    }
}
