//! Work on a whole tree of files.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// A sync of each file flushes the drive each time, and one of the file system waits for all that other programs have
/// written. So only a tree with more files than this gets the second.
const SYNCED_SINGLY_MAX: usize = 256;

/// Makes all that is in a folder durable, with the names that lead to it.
pub(super) fn sync(folder: &Path) -> io::Result<()> {
    match open_all(folder) {
        Ok(files) => files.iter().try_for_each(File::sync_all),
        Err(_) => Ok(rustix::fs::syncfs(File::open(folder)?)?),
    }
}

/// Opens the files and folders in a folder, and those above it on its file system. Fails if they are too many.
fn open_all(folder: &Path) -> io::Result<Vec<File>> {
    let (folder, mut files) = (folder.canonicalize()?, Vec::new());
    let mut unseen = vec![folder.clone()];
    while let Some(next) = unseen.pop() {
        for entry in fs::read_dir(&next)? {
            let (kind, path) = entry.and_then(|entry| Ok((entry.file_type()?, entry.path())))?;
            if files.len() > SYNCED_SINGLY_MAX {
                return Err(io::ErrorKind::QuotaExceeded.into());
            } else if kind.is_file() {
                files.push(File::open(path)?);
            } else if kind.is_dir() && !path.ends_with("lost+found") {
                unseen.push(path);
            }
        }
        files.push(File::open(next)?);
    }
    let device = folder.metadata()?.dev();
    for above in folder.ancestors().skip(1) {
        if above.metadata()?.dev() != device {
            break;
        }
        files.push(File::open(above)?);
    }
    Ok(files)
}

/// Makes the folders of a tree anew at `to`, and gives each file with its new path to `place`. The index's library deletes
/// the files that it has replaced at any moment, so one that has gone is left out.
pub(super) fn mirror(
    from: &Path,
    to: &Path,
    place: &mut impl FnMut(&Path, &Path) -> io::Result<()>,
) -> io::Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let (entry, to) = entry.map(|entry| (entry.path(), to.join(entry.file_name())))?;
        if entry.is_dir() {
            mirror(&entry, &to, place)?;
        } else if let Err(error) = place(&entry, &to)
            && entry.try_exists()?
        {
            return Err(error);
        }
    }
    Ok(())
}
