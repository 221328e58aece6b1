//! Walks of one path, six names deep, that another mount made and nobody changes.

use std::path::{Path, PathBuf};

use anyhow::Result;
use rand::rngs::SmallRng;

use super::{Done, Program, files};
use crate::kind::{Kind, Mix};

pub(crate) const MIX: Mix = &[(Kind::Stat, 1), (Kind::FailedLookup, 1)];

/// The run's directory is the first of the six names.
const FILE: &str = "show/sequence/shot/lighting/scene";
const FILE_BYTES: usize = 1000;

pub(crate) struct Walker {
    present: PathBuf,
    missing: PathBuf,
}

impl Walker {
    pub(crate) fn create(root: &Path) -> Result<()> {
        files::create_deep(&root.join(FILE), &[0; FILE_BYTES])
    }

    pub(crate) fn new(root: &Path) -> Self {
        Self { present: root.join(FILE), missing: root.join(FILE).with_file_name("missing") }
    }
}

impl Program for Walker {
    fn operate(&mut self, kind: Kind, _: &mut SmallRng) -> Result<Done> {
        match kind {
            Kind::Stat => files::expect_stat(&self.present, FILE_BYTES)?,
            _ => files::expect_absent(&self.missing)?,
        }
        Ok(kind.into())
    }
}
