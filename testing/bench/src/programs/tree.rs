//! A small source tree, unpacked as `tar` does it, listed from another mount as `ls -lR` does it, and
//! removed as `rm -r` does it, over and over. Each of the three is one operation.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;

use super::content::Salt;
use super::keys::small_file_size;
use super::{Done, Program, files};
use crate::fs::{self, File};
use crate::kind::{Kind, Mix};
use crate::site::View;

/// The three operations come in turn, whichever is asked for.
pub(crate) const MIX: Mix = &[(Kind::Untar, 1)];

const DIRECTORIES: usize = 10;
const FILES_PER_DIRECTORY: usize = 20;
const ARCHIVE_AGE: Duration = Duration::from_secs(1_600_000_000);

pub(crate) struct Tree {
    view: View,
    salt: Salt,
    next: Kind,
}

impl Tree {
    pub(crate) fn new(view: View, salt: Salt) -> Self {
        Self { salt: salt.with(view.client), view, next: Kind::Untar }
    }

    fn top(&self, root: &Path) -> PathBuf {
        root.join(format!("sources/client-{}/tree", self.view.client))
    }

    fn directory(&self, root: &Path, directory: usize) -> PathBuf {
        self.top(root).join(format!("module-{}/unit-{directory}", directory % 3))
    }

    fn contents(&self, file: usize) -> Vec<u8> {
        self.salt.with(file as u32).bytes(small_file_size(file))
    }

    fn untar(&mut self) -> Result<()> {
        self.salt = self.salt.with(0);
        for index in 0..DIRECTORIES {
            let directory = self.directory(&self.view.root, index);
            fs::create_dir_all(&directory)?;
            for number in files_in(index) {
                let file = File::create_new(directory.join(name(number)))?;
                files::write(&file, None, &self.contents(number))?;
                file.set_modified(SystemTime::UNIX_EPOCH + ARCHIVE_AGE)?;
                files::close(file)?;
            }
        }
        Ok(())
    }

    fn list(&self) -> Result<()> {
        for index in 0..DIRECTORIES {
            let directory = self.directory(&self.view.witness, index);
            files::expect_names(&directory, |_| true, files_in(index).map(name))?;
            for number in files_in(index) {
                let path = directory.join(name(number));
                let stat = fs::stat(&path)?;
                files::expect_size(&path, stat.size, small_file_size(number))?;
                let kept_its_time = stat.modified == SystemTime::UNIX_EPOCH + ARCHIVE_AGE;
                ensure!(kept_its_time, "{} lost the time that it was given", path.display());
            }
        }
        Ok(())
    }
}

fn files_in(directory: usize) -> Range<usize> {
    directory * FILES_PER_DIRECTORY..(directory + 1) * FILES_PER_DIRECTORY
}

fn name(file: usize) -> String {
    format!("source-{file}.c")
}

impl Program for Tree {
    fn operate(&mut self, _: Kind, _: &mut SmallRng) -> Result<Done> {
        let kind = self.next;
        self.next = match kind {
            Kind::Untar => self.untar().map(|()| Kind::ListTree)?,
            Kind::ListTree => self.list().map(|()| Kind::RemoveTree)?,
            _ => {
                fs::remove_dir_all(self.top(&self.view.root))?;
                files::expect_absent(&self.top(&self.view.witness)).map(|()| Kind::Untar)?
            }
        };
        Ok(kind.into())
    }

    /// Nothing timed reads the files, so one tree is read here.
    fn audit(mut self: Box<Self>) -> Result<()> {
        if self.next == Kind::Untar {
            self.untar()?;
        }
        (0..DIRECTORIES).try_for_each(|index| {
            let directory = self.directory(&self.view.witness, index);
            files_in(index)
                .try_for_each(|file| files::expect_file(&directory.join(name(file)), &self.contents(file)))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::super::testing::{Scratch, assert_caught};
    use super::*;

    #[test]
    fn a_file_with_the_wrong_time_or_contents_is_caught() {
        let scratch = Scratch::new();
        let mut tree = Box::new(Tree::new(scratch.view(0), Scratch::SALT));
        tree.operate(Kind::Untar, &mut Scratch::SALT.stream()).unwrap();
        tree.list().unwrap();
        fs::write(tree.directory(&scratch.root(), 0).join(name(0)), vec![0; small_file_size(0)]).unwrap();
        assert_caught(tree.list(), "lost the time");
        assert_caught(tree.audit(), "other bytes");
    }
}
