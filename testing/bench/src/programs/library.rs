//! A thousand small files that every client searches for, stats, lists and reads, and nobody changes.

use std::path::{Path, PathBuf};

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;

use super::content::Salt;
use super::keys::small_file_size;
use super::{Done, Program, files, keys};
use crate::kind::{Kind, Mix};

pub(crate) const SEARCHING: Mix = &[(Kind::Stat, 45), (Kind::FailedLookup, 35)];
pub(crate) const READING: Mix = &[(Kind::OpenReadClose, 7), (Kind::List, 1)];
pub(crate) const DIRECTORIES: usize = 32;

const FILES: usize = 1024;
/// A search tries this many directories before the right one.
const SEARCH_PATH: usize = 4;

pub(crate) struct Library {
    root: PathBuf,
    salt: Salt,
}

impl Library {
    pub(crate) fn new(root: &Path, salt: Salt) -> Self {
        Self { root: root.join("library"), salt }
    }

    pub(crate) fn create_directory(&self, directory: usize) -> Result<()> {
        fs_err::create_dir_all(self.directory(directory))?;
        files_in(directory).try_for_each(|file| files::create(&self.path(file, file), &self.contents(file)))
    }

    /// File n is in directory n, counted round and round.
    fn directory(&self, directory: usize) -> PathBuf {
        self.root.join(format!("package-{}/current/lib", directory % DIRECTORIES))
    }

    fn path(&self, directory: usize, file: usize) -> PathBuf {
        self.directory(directory).join(name(file))
    }

    fn contents(&self, file: usize) -> Vec<u8> {
        self.salt.with(file as u32).bytes(small_file_size(file))
    }
}

fn files_in(directory: usize) -> impl Iterator<Item = usize> {
    (directory % DIRECTORIES..FILES).step_by(DIRECTORIES)
}

fn name(file: usize) -> String {
    format!("plugin-{file}.so")
}

impl Program for Library {
    fn operate(&mut self, kind: Kind, random: &mut SmallRng) -> Result<Done> {
        let file = keys::zipf(random, FILES);
        match kind {
            Kind::Stat => files::expect_stat(&self.path(file, file), small_file_size(file))?,
            Kind::FailedLookup => {
                files::expect_absent(&self.path(file + random.random_range(1..=SEARCH_PATH), file))?;
            }
            Kind::List => files::expect_names(&self.directory(file), |_| true, files_in(file).map(name))?,
            _ => {
                files::expect_file(&self.path(file, file), &self.contents(file))?;
                return Ok(Done::moved(kind, small_file_size(file)));
            }
        }
        Ok(kind.into())
    }
}

#[cfg(test)]
mod tests {
    use super::super::testing::{Scratch, assert_caught};
    use super::*;

    #[test]
    fn a_file_in_the_wrong_directories_is_caught_by_every_kind_of_look() {
        let scratch = Scratch::new();
        let mut library = Library::new(&scratch.root(), Scratch::SALT);
        (0..DIRECTORIES).for_each(|directory| library.create_directory(directory).unwrap());
        std::fs::remove_file(library.path(0, 0)).unwrap();
        (1..=SEARCH_PATH).for_each(|directory| std::fs::write(library.path(directory, 0), "").unwrap());
        assert_caught(scratch.repeat(&mut library, Kind::Stat), "No such file");
        assert_caught(scratch.repeat(&mut library, Kind::OpenReadClose), "No such file");
        assert_caught(scratch.repeat(&mut library, Kind::FailedLookup), "should not exist");
        assert_caught(scratch.repeat(&mut library, Kind::List), "plugin-0.so");
    }
}
