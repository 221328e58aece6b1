//! Resolves paths and lists directories, for commands that have no mount.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use sixfold_fs::ops::Listed;
use sixfold_fs::{Client, Error, Result};
use sixfold_protocol::InodeId;

/// Every entry of a directory.
pub(crate) async fn list_all(client: &Client, dir: InodeId) -> Result<Vec<Listed>> {
    let mut entries = Vec::<Listed>::new();
    loop {
        let page = client.list(dir, entries.last().map_or(0, |last| last.position)).await?;
        if page.is_empty() {
            return Ok(entries);
        }
        entries.extend(page);
    }
}

/// Turns a path under a mount on this machine into one from the top of the volume. Any other path is taken to
/// be so already.
pub(crate) fn in_volume(path: &Path) -> PathBuf {
    let absolute = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let mounts = fs::read_to_string("/proc/self/mounts").unwrap_or_default();
    let under_mount = mounts.lines().find_map(|line| match line.split(' ').collect::<Vec<_>>()[..] {
        ["sixfold", at, ..] => absolute.strip_prefix(at.replace("\\040", " ")).ok(),
        _ => None,
    });
    Path::new("/").join(under_mount.unwrap_or(path))
}

/// Finds the inode at a path, without following symlinks and without taking that inode's lock from its holder.
pub(crate) async fn resolve(client: Client, path: PathBuf) -> Result<InodeId> {
    let mut inode = InodeId::ROOT;
    for component in path.components() {
        inode = match component {
            Component::Normal(name) => {
                client.entry(inode, &name.as_bytes().to_vec().into()).await?.ok_or(Error::NotFound)?.inode
            }
            Component::ParentDir => client.stat(inode).await?.parent,
            _ => inode,
        };
    }
    Ok(inode)
}
