//! Tools that every client runs through one symlink, which a release points at a new directory.
//!
//! A reader must get a whole tool, of a release no older than one that its part had made or seen before.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;

use super::content::{Record, Salt};
use super::{Done, Program, files, keys};
use crate::fs::{self, File};
use crate::kind::Kind;

const TOOLS: usize = 4;
const TOOL_BYTES: usize = 9000;

/// What the clients of one part know about the releases.
pub(crate) struct Releases {
    salt: Salt,
    newest: AtomicU32,
}

/// The one program in the whole farm that makes releases.
pub(crate) struct Releaser {
    pub(crate) releases: Arc<Releases>,
    pub(crate) root: PathBuf,
}

impl Releases {
    pub(crate) fn new(salt: Salt) -> Self {
        Self { salt, newest: 0.into() }
    }

    pub(crate) fn release(&self, root: &Path, number: u32) -> Result<()> {
        let (tools, name) = (root.join("tools"), format!("release-{number}"));
        fs::create_dir_all(tools.join(&name))?;
        for tool in 0..TOOLS {
            let record = Record { author: 0, sequence: number, length: TOOL_BYTES as u32 };
            let bytes = record.encode(self.salt.with(tool as u32));
            files::create(&tools.join(format!("{name}/tool-{tool}")), &bytes)?;
        }
        fs::symlink(name, tools.join("next"))?;
        fs::rename(tools.join("next"), tools.join("current"))?;
        self.newest.fetch_max(number, SeqCst);
        Ok(())
    }

    /// Returns the size of the tool that it read.
    pub(super) fn read(&self, root: &Path, random: &mut SmallRng) -> Result<usize> {
        let (known, tool) = (self.newest.load(SeqCst), keys::zipf(random, TOOLS));
        let file = File::open(root.join(format!("tools/current/tool-{tool}")))?;
        let path = file.path().display();
        let Record { sequence, .. } =
            Record::decode(&files::read(&file, 0, TOOL_BYTES + 1)?, self.salt.with(tool as u32))
                .with_context(|| format!("{path} is damaged"))?;
        ensure!(sequence >= known, "{path} is stale: it shows release {sequence} after release {known}");
        self.newest.fetch_max(sequence, SeqCst);
        Ok(TOOL_BYTES)
    }
}

impl Program for Releaser {
    fn operate(&mut self, kind: Kind, _: &mut SmallRng) -> Result<Done> {
        self.releases.release(&self.root, self.releases.newest.load(SeqCst) + 1)?;
        Ok(Done::moved(kind, TOOLS * TOOL_BYTES))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::super::testing::{Scratch, assert_caught};
    use super::*;

    #[test]
    fn an_old_release_is_caught_by_a_part_that_has_only_seen_the_new_one() {
        let scratch = Scratch::new();
        let [maker, reader] = [(); 2].map(|()| Arc::new(Releases::new(Scratch::SALT)));
        let (root, mut random) = (scratch.root(), Scratch::SALT.stream());
        maker.release(&root, 0).unwrap();
        Releaser { releases: maker, root: root.clone() }.operate(Kind::Release, &mut random).unwrap();
        reader.read(&root, &mut random).unwrap();

        fs::remove_file(root.join("tools/current")).unwrap();
        std::os::unix::fs::symlink("release-0", root.join("tools/current")).unwrap();
        assert_caught(reader.read(&root, &mut random), "stale");
    }
}
