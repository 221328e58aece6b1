//! The directory of the volume that a mount shows at its mount point.

use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path};
use std::sync::Arc;

use sixfold_fs::item::Name;
use sixfold_fs::{Client, Error, Result};
use sixfold_protocol::InodeId;

use crate::paths;

/// The mount stays with this directory, wherever that is moved.
#[derive(Clone, Debug)]
pub struct Top {
    pub(crate) inode: InodeId,
    /// Where it was when it was mounted.
    pub(crate) path: Arc<str>,
}

impl Default for Top {
    fn default() -> Self {
        Self { inode: InodeId::ROOT, path: "/".into() }
    }
}

impl Top {
    /// Walks a path from the top of the volume. It follows no symlink, with which a user could send the mount elsewhere.
    pub(crate) async fn find(client: &Client, folder: &Path) -> Result<Self> {
        let mut top = Self::default();
        for step in folder.components().filter(|it| !matches!(it, Component::RootDir | Component::CurDir)) {
            let Component::Normal(name) = step else { return Err(Error::Invalid) };
            let (inode, _) = client.lookup(top.inode, Name::copy_from_slice(name.as_bytes())).await?;
            top = Self { inode, path: paths::join(&top.path, name.as_bytes()).into() };
        }
        if top.inode.is_directory() { Ok(top) } else { Err(Error::NotDirectory) }
    }
}
