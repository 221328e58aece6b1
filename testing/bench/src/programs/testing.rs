//! For tests that spoil a file behind a program's back, to show that its checks can fail.

use std::fmt::Debug;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use tempfile::TempDir;

use super::Program;
use super::content::Salt;
use super::hot::{HotFile, Spec};
use crate::Part;
use crate::kind::Kind;
use crate::site::View;

pub(super) struct Scratch(TempDir);

impl Scratch {
    pub(super) const SALT: Salt = Salt(6);
    pub(super) const PART: Part = Part { index: 0, count: 1 };

    pub(super) fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub(super) fn root(&self) -> PathBuf {
        self.0.path().into()
    }

    pub(super) fn view(&self, client: u32) -> View {
        View { client, root: self.root(), witness: self.root() }
    }

    pub(super) fn spec(&self) -> Spec {
        Spec {
            path: "hot".into(),
            salt: Self::SALT,
            part: Self::PART,
            allow_torn_reads: false,
            is_write_only: false,
        }
    }

    pub(super) fn hot_file<F: HotFile>(&self) -> (Arc<F>, PathBuf) {
        let file = F::new(self.spec());
        file.create(&self.root()).unwrap();
        (Arc::new(file), self.root().join("hot"))
    }

    /// Enough operations to reach the popular keys.
    pub(super) fn repeat(&self, program: &mut impl Program, kind: Kind) -> Result<()> {
        let mut random = Self::SALT.stream();
        (0..50).try_for_each(|_| program.operate(kind, &mut random).map(drop))
    }
}

#[track_caller]
pub(super) fn assert_caught(outcome: Result<impl Debug>, complaint: &str) {
    let error = format!("{:#}", outcome.unwrap_err());
    assert!(error.contains(complaint), "expected {complaint:?} in: {error}");
}
