//! `sixfold drive`: adding and draining a server's drives, on that server's machine and while it runs.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use sixfold_store::{FolderBay, Identity};

use crate::advice::program;
use crate::process::say;
use crate::trust;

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
            for drive in drives {
                add(&drive, owner, Some(data.metadata()?.uid()))?;
                say(format_args!("{} is now a drive of {owner}.", drive.display()));
            }
        }
        Command::Drain { cancel, drive } => {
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
