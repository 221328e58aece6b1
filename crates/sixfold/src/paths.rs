//! Resolves paths, for commands that have no mount.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use anyhow::ensure;
use sixfold_fs::{Client, Error, Result};
use sixfold_fuse::mount_table::{SOURCE_PREFIX, rows, unescape};
use sixfold_protocol::{InodeId, VolumeId};

/// Turns a path under a mount on this machine into one from the top of the volume. Any other path is taken to
/// be so already. One under a mount of another volume is an error.
pub(crate) fn in_volume(path: &Path, volume: VolumeId) -> anyhow::Result<PathBuf> {
    let absolute = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let mounts = fs::read("/proc/self/mountinfo").unwrap_or_default();
    let Some((mounted, inside)) = through_mount(&absolute, &mounts) else {
        return Ok(Path::new("/").join(path));
    };
    ensure!(
        mounted == volume.to_string(),
        "{} is on a mount of volume {mounted}, but this command was given volume {volume}",
        path.display()
    );
    Ok(inside)
}

/// The volume that a path leads into, and where, if the innermost of `mounts` that it passes is Sixfold's. A bind mount may show any
/// directory or file of the volume.
fn through_mount(absolute: &Path, mounts: &[u8]) -> Option<(String, PathBuf)> {
    let passed = rows(mounts).filter_map(|mount| {
        let (at, mut inside) = (unescape(mount.point), unescape(mount.root));
        inside.extend(absolute.strip_prefix(&at).ok()?);
        let volume = mount.source.strip_prefix(SOURCE_PREFIX.as_bytes()).map(String::from_utf8_lossy);
        Some((at.components().count(), volume.map(|volume| (volume.into(), inside))))
    });
    // Of several mounts in one place, the last is on top.
    passed.max_by_key(|(depth, _)| *depth)?.1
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_is_resolved_through_the_innermost_mount_and_from_the_directory_that_it_shows() {
        let mounts = br"20 1 8:1 / / rw shared:1 - ext4 /dev/sda1 rw
31 20 0:50 / /studio rw - fuse.sixfold sixfold:7f rw
32 20 0:50 /shows/old /my\040shot rw - fuse.sixfold sixfold:7f rw
33 32 0:50 /shows/shot\0117 /my\040shot rw shared:2 master:3 - fuse.sixfold sixfold:7f rw
34 31 0:50 /shows/notes /studio/notes rw - fuse.sixfold sixfold:7f rw
35 31 0:51 / /studio/scratch rw - tmpfs tmpfs rw
";
        for (path, expected) in [
            ("/studio/file", Some("/file")),
            ("/my shot/file", Some("/shows/shot\t7/file")),
            ("/studio/notes", Some("/shows/notes")),
            ("/studio/scratch/file", None),
            ("/studios", None),
        ] {
            let expected = expected.map(|inside| ("7f".into(), inside.into()));
            assert_eq!(through_mount(Path::new(path), mounts), expected, "{path}");
        }
    }
}
