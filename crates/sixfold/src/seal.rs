//! `sixfold seal`: makes a tree on a mount immutable, or removes one that is.

use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use rustix::fs::{StatVfsMountFlags, statvfs};
use rustix::io::Errno;
use sixfold_fuse::mount_table::{SOURCE_PREFIX, rows, unescape};
use sixfold_fuse::orders::Order;

use crate::process::say;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Remove the sealed tree, with all that is in it. A seal cannot be undone in any other way.
    #[arg(long)]
    remove: bool,
    /// A directory on a mount. It can still be renamed. If the command is interrupted, run it again.
    path: PathBuf,
}

pub(crate) fn run(Args { remove, path }: &Args) -> Result<()> {
    let shown = path.display();
    check_writable_throughout(path)?;
    if *remove {
        let (above, name) =
            path.parent().zip(path.file_name()).context("give a path that ends in the tree's name")?;
        give(&Order::Remove(name.into()), &Path::new(".").join(above))
            .with_context(|| format!("cannot remove {shown}"))?;
        say(format_args!("Removed {shown}."));
    } else {
        give(&Order::Seal, path).with_context(|| format!("cannot seal {shown}"))?;
        say(format_args!("Sealed {shown}."));
    }
    Ok(())
}

/// Fails if a part of the tree is bound read-only onto itself. A mount sees only how its caller has reached the top.
pub(crate) fn check_writable_throughout(path: &Path) -> Result<()> {
    let (Ok(top), Ok(table)) = (path.canonicalize(), std::fs::read("/proc/self/mountinfo")) else {
        return Ok(());
    };
    let is_barred = |point: &PathBuf| {
        point.starts_with(&top)
            && *point != top
            && statvfs(point).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::RDONLY))
    };
    let ours = rows(&table).filter(|mount| mount.source.starts_with(SOURCE_PREFIX.as_bytes()));
    match ours.map(|mount| unescape(mount.point)).find(is_barred) {
        Some(point) => bail!("{} is mounted read-only", point.display()),
        None => Ok(()),
    }
}

/// Gives an order to the mount that has `path`, and returns its answer.
pub(crate) fn give(order: &Order, path: &Path) -> Result<String> {
    let kind = path.metadata()?.file_type();
    if !kind.is_dir() && !kind.is_file() {
        bail!("it is neither a directory nor a file");
    }
    match order.give(&File::open(path)?) {
        Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::NOTTY | Errno::NOSYS)) => {
            bail!("it is not on a Sixfold mount")
        }
        Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => bail!("the mount is read-only"),
        answer => answer?.map_err(|refusal| anyhow!(refusal)),
    }
}
