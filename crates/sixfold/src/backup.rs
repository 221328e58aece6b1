//! `sixfold backup`: reading copies of the servers' data folders, while the volume that they came from runs.
//!
//! The copies become a cluster on loopback, laid out as `sixfold dev` does it. It has the volume's id, which
//! the stores demand, but an authority of its own. So no node of it can complete a handshake with a node of
//! the live volume.

mod align;
mod folder;
mod lacks;
mod review;
mod snapshots;

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use sixfold_cluster::{Access, Volume, this_release};
use sixfold_protocol::access::Role;
use sixfold_protocol::{READ_QUORUM, SET_SIZE, ServerId, SetId, VolumeId};
use sixfold_store::{FolderBay, FolderDisk, Identity, Options};

use self::review::{Review, await_readable};
use crate::advice::program;
use crate::dev::Cluster;
use crate::process::say;
use crate::setup::AdminDir;
use crate::survey::Survey;
use crate::words::quoted;

/// Marks a cluster's folder as one that `close` may delete, and has the numbers of the servers that `open` has copied.
const MARK: &str = "opened-backup";

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Mount a backup on this machine, read-only. It needs no volume file and no credential.
    Open(Opening),
    /// Unmount a backup, and delete all that `open` made.
    Close {
        #[command(flatten)]
        place: Place,
    },
}

#[derive(clap::Args)]
pub(crate) struct Opening {
    #[command(flatten)]
    place: Place,
    /// Read the files' data from the folders themselves, which must then stay. Only the rest is copied into --dir.
    // Gains most of the time and room of a copy, where the file system has no reflinks; nothing was measured. Off
    // because the mount then depends on the folders. Turn it on for a large backup. See
    // journal/decisions/opening-backups.md.
    #[arg(long)]
    in_place: bool,
    /// As for `sixfold server`: take folders of disk format 7 although their WAL is not empty.
    // Gains a backup that was copied from running servers of that format. Off because a forged record cannot be told from a
    // real one. Turn it on if the command asks for it, and you trust all who could write. See journal/decisions/old-stores.md.
    #[arg(long)]
    replay_old_wal: bool,
    /// A copy of one server's folder of drives, which is only read, and must stay. Repeat it for each server. The default
    /// is a folder `drives` beside each data folder.
    #[arg(long, value_name = "FOLDER")]
    drives: Vec<PathBuf>,
    /// Copies of data folders, in any order: at least four of each set, from set 0 up.
    #[arg(value_name = "FOLDER", required = true)]
    folders: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub(crate) struct Place {
    /// A new or empty folder, for the copies, the logs and the mount.
    #[arg(long, default_value = "/var/tmp/sixfold-backup")]
    dir: PathBuf,
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Open(opening) => {
            let (drives, folders) =
                (crate::lists::paths(&opening.drives), crate::lists::paths(&opening.folders));
            open(&Opening { drives, folders, ..opening })
        }
        Command::Close { place } if fs::read_dir(&place.dir).is_ok_and(|mut it| it.next().is_none()) => {
            say("No backup is open there.");
            Ok(())
        }
        Command::Close { place } => {
            close(&Cluster::open(&place.dir)?)?;
            say("The backup is closed.");
            Ok(())
        }
    }
}

/// Data folders of one volume, of which each set has enough to be read.
struct Backup {
    volume: VolumeId,
    sets: u16,
    folders: BTreeMap<ServerId, PathBuf>,
}

impl Backup {
    fn find(paths: &[PathBuf]) -> Result<Self> {
        let (mut volume, mut folders) = (None, BTreeMap::new());
        for path in paths {
            let name = path.display();
            let identity =
                FolderDisk::identify(path).with_context(|| format!("cannot open {name} as a backup"))?;
            let first = *volume.get_or_insert(identity.volume);
            ensure!(
                identity.volume == first,
                "{name} belongs to {identity}, and the first folder to volume {first}"
            );
            if let Some(other) = folders.insert(identity.server, path.canonicalize()?) {
                bail!(
                    "{} and {name} both belong to server {}; name only one",
                    other.display(),
                    identity.server
                );
            }
        }
        let (volume, last) = volume.zip(folders.keys().next_back()).context("name some folders")?;
        let sets = last.set().0 + 1;
        for set in (0..sets).map(SetId) {
            let count = set.servers().filter(|server| folders.contains_key(server)).count();
            ensure!(
                count >= READ_QUORUM,
                "{count} of these folders belong to set {set}, and reading takes {READ_QUORUM}"
            );
        }
        Ok(Self { volume, sets, folders })
    }

    /// Returns the mount point, once every set can be read.
    fn start(&self, cluster: &Cluster, opening: &Opening) -> Result<(PathBuf, Review, Survey)> {
        for (&server, folder) in &self.folders {
            let data = cluster.data_folder(server);
            fs::create_dir_all(data.with_file_name(""))?;
            if opening.in_place {
                copy_thinly(folder, &data).context("where room is short, name another --dir")?;
            } else {
                copy(folder, &data).context("where room is short, name another --dir, or see --in-place")?;
            }
            let (owner, beside) = (Identity { volume: self.volume, server }, folder.with_file_name("drives"));
            if let Some(drives) = opening.drives.iter().chain([&beside]).find(|it| has_drive_of(it, owner)) {
                symlink(drives.canonicalize()?, cluster.drives_folder(server))?;
            }
            sixfold_server::forget_kept_volume(&data).with_context(|| {
                format!("cannot remove the live volume's description from {}", data.display())
            })?;
        }
        let addresses =
            free_addresses(usize::from(self.sets) * SET_SIZE).context("cannot find free ports")?;
        AdminDir::create(&cluster.volume_file(), Volume::new(self.volume, &addresses)?)?;
        let (replay_old_wal, level_max) = (opening.replay_old_wal, this_release().level);
        let review = Review::prepare(
            self,
            cluster,
            Options { replay_old_wal, level_max, is_backup: true, ..Options::default() },
        )?;
        cluster.start_on_backup(&review.servers)?;
        let survey = Survey::start(&Access::load(&cluster.volume_file(), Role::Admin)?)?;
        await_readable(&survey, &review.servers)?;
        Ok((cluster.remount(0)?, review, survey))
    }
}

fn has_drive_of(drives: &Path, owner: Identity) -> bool {
    let mut labels = fs::read_dir(drives)
        .into_iter()
        .flatten()
        .filter_map(|bay| FolderBay::label(&bay.ok()?.path()).ok()?);
    labels.any(|label| label.owner == owner)
}

fn open(opening: &Opening) -> Result<()> {
    let (dir, backup) = (&opening.place.dir, Backup::find(&opening.folders)?);
    let nearest =
        std::path::absolute(dir)?.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
    ensure!(!backup.folders.values().any(|it| nearest.starts_with(it)), "--dir must lie outside the backup");
    let cluster = Cluster::create(dir)?;
    let (dir, mark) = (cluster.dir(), cluster.dir().join(MARK));
    let closing = format!("{} backup close --dir {}", program(), quoted(dir));
    ensure!(
        !mark.exists(),
        "a backup is open there already, or half open; name another --dir, or run `{closing}`"
    );
    ensure!(fs::read_dir(dir)?.next().is_none(), "{} is not empty; name another --dir", dir.display());
    fs::write(mark, String::from_iter(backup.folders.keys().map(|server| format!("{}\n", server.0))))?;
    let (mount, review, survey) = backup.start(&cluster, opening).or_else(|error| {
        cluster.down()?;
        Err(error.context(format!("the backup did not open; `{closing}` deletes its copies and logs")))
    })?;
    say(format_args!("The backup of volume {} is mounted at {}, read-only.", backup.volume, mount.display()));
    say(format_args!("It ends with set {}. Any files on later sets cannot be read.", backup.sets - 1));
    say("Reading all of it, to see what it lacks. You can copy files meanwhile, and Ctrl-C leaves it open.");
    drop(cluster);
    let is_whole =
        review.finish(&survey).context("the backup is open, but not all of it could be checked")?;
    say(format_args!("Next: copy out what you need, and run `{closing}`."));
    ensure!(is_whole, "the backup is open, but not all of it can be read");
    Ok(())
}

/// Deletes only what `open` makes, and follows no link. Somebody may have copied files out into the same
/// folder.
fn close(cluster: &Cluster) -> Result<()> {
    let mark = cluster.dir().join(MARK);
    ensure!(mark.exists(), "no backup is open in {}", cluster.dir().display());
    cluster.down()?;
    let mut copied = Vec::from_iter(fs::read_to_string(&mark)?.lines().flat_map(str::parse).map(ServerId));
    // Release 0.2.0 left the mark empty.
    if copied.is_empty() {
        copied.extend(cluster.volume().iter().flat_map(Volume::servers));
    }
    cluster.delete(&copied)?;
    Ok(fs::remove_file(mark)?)
}

/// Aligning and mending drop whatever the other folders lack, so they never run on the backup itself.
fn copy_thinly(from: &Path, to: &Path) -> Result<()> {
    for (part, may_link) in FolderDisk::parts(from)? {
        let (from, to) = (from.join(&part), to.join(&part));
        DirBuilder::new().recursive(true).mode(0o700).create(to.with_file_name(""))?;
        if may_link { symlink(from, to)? } else { copy(&from, &to)? }
    }
    Ok(())
}

/// A store's files have large holes, which `cp` keeps. It also shares their blocks where the file system can.
fn copy(from: &Path, to: &Path) -> Result<()> {
    let mut command = std::process::Command::new("cp");
    command.args(["--recursive", "--dereference", "--reflink=auto", "--no-target-directory", "--"]);
    let status = command.args([from, to]).status().context("cannot run cp")?;
    ensure!(status.success(), "cannot copy {}", from.display());
    Ok(())
}

/// On an address that outgoing connections do not use, so that none takes a port before its server has.
fn free_addresses(count: usize) -> std::io::Result<Vec<String>> {
    let host = Ipv4Addr::new(127, 6, sixfold_transport::random() as u8, 6);
    let listeners = (0..count).map(|_| TcpListener::bind((host, 0))).collect::<Result<Vec<_>, _>>()?;
    listeners.iter().map(|listener| Ok(listener.local_addr()?.to_string())).collect()
}
