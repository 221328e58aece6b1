//! `sixfold drive`: adding and draining a server's drives, on that server's machine.

use std::os::unix::fs::{MetadataExt, lchown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::{env, fs, process};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags};
use rustix::process::geteuid;
use sixfold_store::{FolderBay, FolderDisk, Identity};

use crate::advice::program;
use crate::process::say;
use crate::{lists, trust};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Make a drive of an empty folder. A running server takes it within seconds, and stops waiting for any that is away.
    Add {
        /// The data folder of the server that is to have it.
        #[arg(long, value_name = "FOLDER")]
        data: PathBuf,
        /// Where the drive is mounted: a folder in the one that the server's --drives names.
        #[arg(value_name = "FOLDER", required = true)]
        drives: Vec<PathBuf>,
    },
    /// Make a drive of a stopped server's data folder. Its large part stays in place, and the rest moves to a new data folder.
    Convert {
        /// The new data folder, which must be empty. Put it on flash.
        #[arg(long, value_name = "FOLDER")]
        data: PathBuf,
        /// The old data folder, now mounted in the folder that the server's --drives will name.
        #[arg(value_name = "FOLDER")]
        old: PathBuf,
    },
    /// Have the server move all that a drive holds to its other drives.
    Drain {
        /// Use the drive again instead.
        #[arg(long)]
        cancel: bool,
        /// Where the drive is mounted.
        #[arg(value_name = "FOLDER")]
        drive: PathBuf,
    },
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Add { data, drives } => {
            let store =
                Identity::of_folder(&data)?.with_context(|| format!("{} holds no store", data.display()));
            let (_, owner) = store?;
            for drive in lists::paths(&drives) {
                check_is_mounted(&drive, &data)?;
                add(&drive, owner, Some(data.metadata()?.uid()))?;
                say(format_args!("{} is now a drive of {owner}.", drive.display()));
            }
        }
        Command::Convert { data, old } => {
            become_owner_of(&old, &data)?;
            let owner = sixfold_store::convert_to_drive(&old, &data)?;
            let drives = old.canonicalize()?.with_file_name("");
            say(format_args!(
                "{} is now a drive of {owner}. Start the server with --data {} --drives {}",
                old.display(),
                data.display(),
                drives.display()
            ));
        }
        Command::Drain { cancel, drive } => {
            // A drive that was a data folder belongs to the server's user.
            let facts = drive.metadata().with_context(|| format!("cannot find {}", drive.display()))?;
            if geteuid().is_root() && facts.uid() != 0 {
                return Err(start_again_as(&facts));
            }
            trust::check_file(&drive)?;
            let label =
                FolderBay::label(&drive)?.with_context(|| format!("{} holds no drive", drive.display()))?;
            FolderBay::set_draining(&drive, label, !cancel)?;
            if cancel {
                say(format_args!("{} takes data again.", drive.display()));
            } else {
                say(format_args!(
                    "{} is draining. Remove it once `{} status` calls it drained.",
                    drive.display(),
                    program()
                ));
            }
        }
    }
    Ok(())
}

/// A drive that has failed to mount leaves a bare folder on the system's disk. Only a trial has those, with all on one disk.
fn check_is_mounted(bay: &Path, data: &Path) -> Result<()> {
    let is_mounted = |folder: &Path| {
        let facts = rustix::fs::statx(CWD, folder, AtFlags::empty(), StatxFlags::empty());
        facts.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
    };
    let device = bay.metadata().with_context(|| format!("cannot find {}", bay.display()))?.dev();
    if !is_mounted(bay) {
        let mut neighbours = fs::read_dir(bay.join(".."))?.flatten();
        let is_trial = device == data.metadata()?.dev() && !neighbours.any(|it| is_mounted(&it.path()));
        ensure!(is_trial, "nothing is mounted on {}; mount the drive there first", bay.display());
        say(format_args!("Nothing is mounted on {}, so it shares the data folder's disk.", bay.display()));
    }
    Ok(())
}

/// Has root give `new` to the server's user, and start again as that user, who must own all that is made.
fn become_owner_of(old: &Path, new: &Path) -> Result<()> {
    let facts = old.metadata().with_context(|| format!("cannot find {}", old.display()))?;
    trust::close_new_file_system(new, FolderDisk::is_expected)?;
    if geteuid().is_root() && facts.uid() != 0 {
        ensure!(new.metadata()?.uid() == facts.uid() || is_empty(new)?, "{} is not empty", new.display());
        lchown(new, Some(facts.uid()), Some(facts.gid()))?;
        return Err(start_again_as(&facts));
    }
    trust::check_own_folder(old).and_then(|()| trust::check_own_folder(new))
}

fn start_again_as(owner: &fs::Metadata) -> anyhow::Error {
    let again = |program| {
        process::Command::new(program).args(env::args_os().skip(1)).uid(owner.uid()).gid(owner.gid()).exec()
    };
    env::current_exe().map_or_else(|error| error, again).into()
}

pub(crate) fn add(bay: &Path, owner: Identity, user: Option<u32>) -> Result<()> {
    if let Some(label) = FolderBay::label(bay)? {
        bail!("{} is a drive of {} already", bay.display(), label.owner);
    }
    ensure!(is_empty(bay)?, "{} is not empty", bay.display());
    trust::close_new_file_system(bay, |name| name == "lost+found")?;
    trust::check_folder(bay)?;
    Ok(FolderBay::format(bay, owner, user)?)
}

pub(crate) fn is_empty(bay: &Path) -> Result<bool> {
    let names = fs::read_dir(bay)?.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()?;
    Ok(names.iter().all(|name| name == "lost+found"))
}
