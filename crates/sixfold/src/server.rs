//! `sixfold server`: one server.

mod releases;

use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, anyhow, bail, ensure};
use sixfold_cluster::{Access, credential_path};
use sixfold_protocol::ServerId;
use sixfold_protocol::access::Role;
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_server::{KeptVolumes, Probe, ServeError};
use sixfold_store::{FolderDisk, Format, Options, StoreError};

use self::releases::check_no_old_peer_runs;
use crate::access::{load_credential, load_volume};
use crate::metrics::{self, Page};
use crate::process::{SERVER_NICENESS, ask_for_priority, on_termination, say};
use crate::{clock, trust};

/// How long a server that is told to stop may wait for its disk, and for the pings with which leaders announce commits.
const DRAIN_MAX: Duration = Duration::from_secs(1);
/// How long its home may then take to hand its locks back. After that they have run out.
const RETIRE_MAX: Duration = LEASE_MAX;
/// How long a server that is starting waits for its last process to end.
const PREDECESSOR_ENDS_WITHIN: Duration = Duration::from_secs(5);
const PREDECESSOR_POLL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The volume file.
    #[arg(long, value_name = "FILE")]
    volume: PathBuf,
    /// The server's credential, which says which server it is.
    #[arg(long, value_name = "FILE", required_unless_present = "id")]
    credential: Option<PathBuf>,
    /// Use this server's credential from the folder `credentials` beside the volume file.
    #[arg(long, conflicts_with = "credential")]
    id: Option<u16>,
    /// The folder for all that this server stores, or with --drives for all but large files at rest. Put it on flash.
    #[arg(long, value_name = "FOLDER")]
    data: PathBuf,
    /// A folder that has one folder for each drive, with the drive mounted on it. See `sixfold drive add`.
    #[arg(long, value_name = "FOLDER")]
    drives: Option<PathBuf>,
    /// A folder that is not restored with the data, for the volume's newest description and a note of how far the store
    /// has come. With --credential, the default is that of the volume file.
    #[arg(long, value_name = "FOLDER")]
    spare_folder: Option<PathBuf>,
    /// Make a store if the folder is empty. Without this an empty folder is refused, since it may be a mount point
    /// whose disk is not mounted. Give it for one start only.
    // Gains a first start on an empty disk; nothing was measured. Off because three servers that started before their
    // disks were mounted once cost a set its files. Turn it on for one start of a new server or disk. See
    // journal/decisions/wrong-folders.md.
    #[arg(long, value_name = "AS", num_args = 0..=1, default_missing_value = "replacement")]
    format: Option<FormatAs>,
    /// Migrate a store of disk format 7 although its WAL is not empty. Anybody who could write to the volume
    /// can have forged records in that WAL.
    // Gains an upgrade without the old program. Off because a forged record cannot be told from a real one.
    // Turn it on for one start, if the old program is gone. See journal/decisions/old-stores.md.
    #[arg(long)]
    replay_old_wal: bool,
    // Gains a set that serves although it is older than the others. Off because a live set could then lose files. Only
    // `backup open` turns it on. See journal/decisions/opening-backups.md.
    #[arg(long, hide = true)]
    opened_backup: bool,
    /// Listen here, if this server's address in the volume file leads here but cannot be listened on.
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    #[command(flatten)]
    clock: clock::Args,
    #[command(flatten)]
    metrics: metrics::Args,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum FormatAs {
    /// The server's old store is lost. The new one is filled from the other five.
    Replacement,
    /// The server's whole set is new, and has never held a file.
    New,
}

const UNFORMATTED: &str = "Is its disk mounted? If the disk replaces one that is lost, start the server once with \
                           --format. If the whole set is new, use --format=new";

pub(crate) fn run(args: &Args) -> Result<()> {
    // On a shared machine, each reply wakes a client that would otherwise take the processor from the server.
    ask_for_priority(SERVER_NICENESS);
    let kept = credential_path(&args.volume, Role::Server(ServerId(args.id.unwrap_or_default())));
    let access =
        Access::new(load_volume(&args.volume)?, load_credential(args.credential.as_ref().unwrap_or(&kept))?)?;
    check_data_folder(args)?;
    args.drives.as_deref().map_or(Ok(()), trust::check_file)?;
    args.spare_folder.as_deref().map_or(Ok(()), |folder| trust::make_folder(folder, 0o700))?;
    // A volume file beside the credentials is the administrator's own, and so the newest.
    let own_file = args.credential.as_ref().map(|_| std::path::absolute(&args.volume)).transpose()?;
    let spare = args.spare_folder.as_deref().or_else(|| own_file.as_ref()?.parent());
    let kept = KeptVolumes::new(&access, &args.data, spare);
    let access = kept.update(&access);
    let (volume, role) = (access.volume(), access.principal().role);
    let Role::Server(server) = role else { bail!("a server needs a server's credential, not a {role} one") };
    ensure!(!access.is_revoked(), "this credential for server {server} is revoked");
    let address = volume.address(server).with_context(|| {
        format!("the volume has no server {server}: its servers are 0 to {}", volume.servers().count() - 1)
    })?;
    // Without `--listen`, a second claimant fails to open the port.
    if args.listen.is_some() && access.answers(server) {
        if let Err(error @ StoreError::InUse(_)) = FolderDisk::identify(&args.data) {
            bail!(error);
        }
        bail!(
            "server {server} is running already, at {address}, and a volume takes only one. If {} is a backup, read it \
             with `sixfold backup open`",
            args.data.display()
        );
    }
    let address = args.listen.as_deref().unwrap_or(address);
    check_no_old_peer_runs(&access, server, &args.data)?;
    let listener = outlast_predecessor(|| Ok(sixfold_transport::listen(address)?))
        .with_context(|| format!("server {server} cannot listen on {address}"))?;
    let metrics = outlast_predecessor(|| args.metrics.listen())?;
    // Whatever else is wrong with the folder is reported when the store is opened.
    _ = outlast_predecessor(|| Ok(FolderDisk::identify(&args.data)?));

    let (started, running) = mpsc::channel();
    on_termination(move |_| stop(&running))?;
    let ready = |probe: Probe| {
        _ = started.send(probe.clone());
        metrics.serve(move || {
            let (stats, health) = probe.read()?;
            probe.test_disk();
            Some(Page::of_server(server, &stats, &health))
        });
        say(format_args!("Server {server} is listening on {address}."));
        if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
            tracing::warn!(%error, "cannot tell systemd that the server is ready");
        }
    };
    let format = args.format.map(|format| match format {
        FormatAs::Replacement => Format::Replacement,
        FormatAs::New => Format::New,
    });
    let (replay_old_wal, level_max) = (args.replay_old_wal, sixfold_cluster::this_release().level);
    let options = Options { replay_old_wal, level_max, is_backup: args.opened_backup, ..Options::default() };
    let Err(error) = sixfold_server::serve(
        &access,
        server,
        &listener,
        (&args.data, args.drives.as_deref(), &kept),
        format,
        (options, args.clock.is_doubted()),
        Box::new(ready),
    );
    let error = match error {
        ServeError::Open(StoreError::Unformatted) => anyhow!("{error}. {UNFORMATTED}"),
        error => error.into(),
    };
    Err(error.context(format!("server {server} cannot run on {}", args.data.display())))
}

/// Tries again while a port or the data folder is in use, as it is until the server's last process has quite ended.
fn outlast_predecessor<T>(take: impl Fn() -> Result<T>) -> Result<T> {
    let is_in_use = |error: &anyhow::Error| {
        matches!(error.downcast_ref(), Some(StoreError::InUse(_)))
            || error.downcast_ref().is_some_and(|error: &io::Error| error.kind() == io::ErrorKind::AddrInUse)
    };
    let began = Instant::now();
    loop {
        match take() {
            Err(error) if is_in_use(&error) && began.elapsed() < PREDECESSOR_ENDS_WITHIN => {
                thread::sleep(PREDECESSOR_POLL)
            }
            outcome => return outcome,
        }
    }
}

/// A folder that is missing is made only for a new store, since it may be on a disk that is not mounted.
fn check_data_folder(Args { data, format, .. }: &Args) -> Result<()> {
    trust::close_new_file_system(data, FolderDisk::is_expected)?;
    if format.is_some() { trust::make_folder(data, 0o755) } else { trust::check_folder(data) }
}

/// Ends the process. Every acknowledged log entry is synced already, but the mark that it is committed may not be.
/// Waiting for those marks spares the next start some recoveries, and lets a salvage use all that a copy of the folder holds.
/// The home then hands its locks back, which spares the mounts the wait for its lease.
/// The set loses nothing if there is no time for either.
fn stop(running: &Receiver<Probe>) {
    if let Ok(probe) = running.try_recv() {
        for (step, limit) in [(Probe::drain as fn(&Probe), DRAIN_MAX), (Probe::retire_home, RETIRE_MAX)] {
            let (probe, (done, is_done)) = (probe.clone(), mpsc::channel());
            thread::spawn(move || {
                step(&probe);
                done.send(())
            });
            _ = is_done.recv_timeout(limit);
        }
    }
    std::process::exit(0);
}
