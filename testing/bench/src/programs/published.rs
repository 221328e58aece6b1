//! A few popular names that clients all over the farm replace by rename, while others read them.
//!
//! A name must never be missing, and must lead to one whole file that is not stale.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::rngs::SmallRng;

use super::content::{Record, Salt};
use super::history::History;
use super::{Done, Program, files, keys};
use crate::fs::{self, File};
use crate::kind::{Kind, Mix};
use crate::site::View;
use crate::{Drafts, Part};

pub(crate) const MIX: Mix = &[(Kind::Publish, 1), (Kind::PublishedRead, 2)];
pub(crate) const WRITING: Mix = &[(Kind::Publish, 1)];
pub(crate) const READING: Mix = &[(Kind::PublishedRead, 1)];

pub(crate) const NAMES: usize = 6;
const FILE_BYTES: usize = 700;
/// The whole farm writes its drafts here.
const DRAFTS: &str = "published/drafts";

/// What the clients of one part know about the names.
pub(crate) struct Published {
    salt: Salt,
    part: Part,
    drafts: Drafts,
    histories: Vec<Mutex<History>>,
}

pub(crate) struct Publisher {
    pub(crate) published: Arc<Published>,
    pub(crate) view: View,
}

impl Published {
    pub(crate) fn new(salt: Salt, part: Part, names: usize, drafts: Drafts) -> Self {
        Self { salt, part, drafts, histories: (0..names).map(|_| Mutex::default()).collect() }
    }

    pub(crate) fn create(&self, root: &Path) -> Result<()> {
        fs::create_dir_all(root.join(DRAFTS))?;
        (0..self.histories.len())
            .try_for_each(|name| files::create_deep(&path(root, name), &self.encode(name, 0)))
    }

    pub(crate) fn audit(&self, root: &Path) -> Result<()> {
        (0..self.histories.len()).try_for_each(|name| self.read(root, name))?;
        files::expect_names(&root.join(DRAFTS), |_| true, [])
    }

    fn encode(&self, name: usize, sequence: u32) -> Vec<u8> {
        Record { author: self.part.index, sequence, length: FILE_BYTES as u32 }
            .encode(self.salt.with(name as u32))
    }

    fn read(&self, root: &Path, name: usize) -> Result<()> {
        let (newest, path) = (self.histories[name].lock().acknowledged.clone(), path(root, name));
        let bytes = files::read(&File::open(&path)?, 0, FILE_BYTES + 1)?;
        Record::decode(&bytes, self.salt.with(name as u32))
            .context("it is damaged")
            .and_then(|found| newest.check_later_read(found, self.part))
            .with_context(|| path.display().to_string())
    }
}

fn path(root: &Path, name: usize) -> PathBuf {
    root.join(format!("published/show/latest-{name}"))
}

impl Program for Publisher {
    fn operate(&mut self, kind: Kind, random: &mut SmallRng) -> Result<Done> {
        let (View { client, root, .. }, name) =
            (&self.view, keys::zipf(random, self.published.histories.len()));
        if kind == Kind::Publish {
            let draft = match self.published.drafts {
                Drafts::Apart => root.join(DRAFTS).join(format!("client-{client}")),
                Drafts::Beside => path(root, name).with_extension(format!("client-{client}")),
            };
            let write = self.published.histories[name].lock().begin();
            files::create(&draft, &self.published.encode(name, write.sequence))?;
            fs::rename(draft, path(root, name))?;
            self.published.histories[name].lock().acknowledge(write);
        } else {
            self.published.read(root, name)?;
        }
        Ok(Done::moved(kind, FILE_BYTES))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::super::testing::{Scratch, assert_caught};
    use super::*;

    #[test]
    fn a_stale_empty_or_missing_file_is_caught() {
        let scratch = Scratch::new();
        let (root, published) =
            (scratch.root(), Arc::new(Published::new(Scratch::SALT, Scratch::PART, NAMES, Drafts::Apart)));
        published.create(&root).unwrap();
        let mut publisher = Publisher { published: published.clone(), view: scratch.view(0) };
        scratch.repeat(&mut publisher, Kind::Publish).unwrap();
        published.audit(&root).unwrap();

        fs::write(path(&root, 0), published.encode(0, 1)).unwrap();
        assert_caught(scratch.repeat(&mut publisher, Kind::PublishedRead), "stale");
        fs::write(path(&root, 0), "").unwrap();
        assert_caught(scratch.repeat(&mut publisher, Kind::PublishedRead), "damaged");
        fs::remove_file(path(&root, 0)).unwrap();
        assert_caught(published.audit(&root), "No such file");
    }
}
