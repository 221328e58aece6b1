//! `sixfold mount`: one client, serving one mount point.

use std::fs::File;
use std::os::fd::FromRawFd;
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use sd_notify::NotifyState;
use sixfold_cluster::{Access, AccessError, Connection, OpenError, Options, is_outage};
use sixfold_fs::Locking;
use sixfold_fuse::{MountError, Site, Top, Unmounter};
use sixfold_protocol::access::Role;

use crate::clock;
use crate::metrics::{self, Page};
use crate::process::{MOUNT_NICENESS, ask_for_priority, on_termination, say};
use crate::{allocator, cache_size, logging, trust};

/// How long a mount that is stopping waits for its own use of the mount point to end, and then for the FUSE session.
const TIDY_WITHIN: Duration = Duration::from_millis(100);
/// How long a mount that is stopping tries to save the stores into mapped files.
const SAVE_WITHIN: Duration = Duration::from_secs(10);
/// The pause between two tries to reach the servers before mounting.
const RETRY_AFTER: Duration = Duration::from_secs(1);
const USUAL_WAIT_SECONDS: u32 = 60;
/// Servers that are up answer well within this time. After it the mount point is covered.
const COVER_AFTER: Duration = Duration::from_millis(500);
pub(crate) const PATIENCE_VARIABLE: &str = "SIXFOLD_WAIT_FOR_SERVERS";
/// The names under which systemd stores the [files that the fd keeper holds](sixfold_fuse::Mounted::kept_files).
const PARKED: [&str; 2] = ["fuse-device", "fuse-abort"];

#[derive(Clone, clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    access: crate::access::Args,
    /// How to take locks: `home`, or the slower `eager` or `per-op`, which are for comparison. Every mode keeps every promise.
    #[arg(long, value_name = "MODE", default_value_t)]
    locking: Locking,
    /// The most memory to use for the cache, which shrinks when the machine runs short [default: a sixteenth, from 64 to 8192].
    #[arg(long, value_name = "MIB")]
    cache: Option<u32>,
    /// Refuse every change, as a mount with a read-only credential always does.
    // Gains a mount that no program can change by mistake; any gain in speed was not measured. Off because most
    // machines write. Turn it on where they only read, and use a read-only credential if the machine is not trusted.
    // See journal/decisions/mount-options.md.
    #[arg(long)]
    read_only: bool,
    /// Mount only this folder of the volume.
    #[arg(long, value_name = "PATH", default_value = "/")]
    subfolder: PathBuf,
    // Gains locks that are apart from the live volume's. Off because a live mount must know of lost ones. Only `backup open`
    // turns it on. See journal/decisions/opening-backups.md.
    #[arg(long, hide = true)]
    opened_backup: bool,
    /// Have root act as the user and group 65534, and honour nobody's capabilities.
    // Gains safety from root's mistakes on this machine, and no speed. Off because restores and `rsync -a` need root's
    // rights. Turn it on for workstations and render nodes. See journal/decisions/confined-mounts.md.
    #[arg(long)]
    root_squash: bool,
    /// Serve reads and writes through io_uring, and others that /proc does not show. They lose some guarantees.
    // Gains programs that insist on rings, and no speed. Off because a ring's append can then overwrite another machine's, and its
    // long write can tear. Turn it on where such programs have their files to themselves. See journal/decisions/refusing-rings.md.
    #[arg(long)]
    io_uring: bool,
    /// Let no program be run from the mount.
    // Gains safety from programs that other machines store, and no speed that was measured. Off because studios run
    // their tools from the volume. Turn it on where it holds only data. See journal/decisions/mount-options.md.
    #[arg(long)]
    noexec: bool,
    /// Let set-id programs run as their owner or group. Root on any client machine can make such a program.
    // Gains working set-id programs; nothing was measured. Off because root on one client could then become root on
    // this one. Turn it on only if you trust root on every machine that writes. See journal/decisions/mount-options.md.
    #[arg(long)]
    allow_suid: bool,
    /// Let device files be opened. Root on any client machine can make such a file.
    // Gains working device files, as in a stored root file system; nothing was measured. Off because root on one client
    // could then open this machine's disks. Turn it on only if you trust root on every machine that writes. See
    // journal/decisions/mount-options.md.
    #[arg(long)]
    allow_dev: bool,
    /// Changes nothing, since every mount lets all users in.
    #[arg(long, hide = true)]
    allow_other: bool,
    /// Kill the processes that hold on to a lost file lock. Until they let go, every call on this machine's mounts fails.
    // Gains a mount that works again within two seconds of finding a loss. Off because such a process may be an editor
    // with unsaved work. Turn it on for machines that nobody attends, such as render nodes. See
    // journal/decisions/lost-lock-is-a-crash.md.
    #[arg(long)]
    kill_on_lost_lock: bool,
    /// Act as a machine of its own: share lost file locks only with the mounts that have this name too.
    // Gains that one computer can play several, as `sixfold dev` has it do. Off because a program that has lost its lock could
    // then write on through a mount with another name. Turn it on only if no program uses both. See journal/decisions/one-fate.md.
    #[arg(long, value_name = "NAME", env = "SIXFOLD_MACHINE", value_parser = parse_machine)]
    machine: Option<String>,
    #[command(flatten)]
    clock: clock::Args,
    /// Have calls wait through any outage, instead of failing after 5 s. A signal ends the wait, as the manual's guarantees say.
    // Gains jobs that outlive any outage. Off because a studio wants changes refused below five servers, and a person is
    // better served by an error than by a window that hangs. Turn it on for render nodes. See journal/decisions/hard-mounts.md.
    #[arg(long)]
    hard: bool,
    /// For a machine that runs Samba or NFS-Ganesha. Refuse what those would get wrong, as the manual's page on gateways says.
    // Gains that NFS can serve files with access lists, and that Samba replaces and deletes nothing by mistake. Off because root then
    // sees narrower modes, and a rename can be refused. Turn it on for a gateway's mount. See journal/decisions/gateways.md.
    #[arg(long)]
    gateway: bool,
    /// For how long to keep trying before mounting, if too few servers answer [default: 60, or for ever with --hard].
    #[arg(long, value_name = "SECONDS", env = PATIENCE_VARIABLE)]
    wait_for_servers: Option<u32>,
    /// When stopped by a signal, leave the directory giving errors until it is mounted again or unmounted. A mount that is
    /// in use always does.
    // Gains that no program writes to the local disk during a restart. Off because Ctrl-C should undo a mount that was
    // made by hand. The service and `mount -t sixfold` turn it on. See journal/bugs/mount/restarted-service-bares-a-busy-folder.md.
    #[arg(long)]
    stay_in_place: bool,
    /// Leave the caller's session once the mount works. Until then, an automounter lets no other process group near the directory.
    #[arg(long, hide = true)]
    detach: bool,
    /// Its priority, as for `nice`, if it has the right. Programs wait for it, so it should run ahead of them.
    #[arg(long, value_name = "N", default_value_t = MOUNT_NICENESS, allow_negative_numbers = true)]
    #[arg(value_parser = clap::value_parser!(i32).range(-20..20))]
    nice: i32,
    #[command(flatten)]
    metrics: metrics::Args,
    /// The directory to mount on.
    #[arg(value_name = "MOUNT")]
    at: PathBuf,
}

/// The name becomes a part of files' names.
fn parse_machine(name: &str) -> Result<String> {
    let is_plain =
        name.len() <= 32 && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
    ensure!(is_plain, "a machine's name has up to 32 letters, digits, dashes and underscores");
    Ok(name.into())
}

enum End {
    Signal(i32),
    Session(std::io::Result<()>),
}

pub(crate) fn run(args: &Args) -> Result<()> {
    ensure!(rustix::process::geteuid().is_root(), sixfold_fuse::MountError::NotRoot);
    trust::check_mount_point(&args.at)?;
    ask_for_priority(args.nice);
    end_parked_connection();
    let mut site = Site::new(&args.at);
    let cover = |site: &mut Site| {
        if let Err(error) = site.cover() {
            tracing::warn!(%error, "cannot keep programs out of {} until the servers answer", args.at.display());
        }
    };
    // A mount that somebody sees fail leaves nothing. One that would wait for ever has nobody watching.
    if args.stay_in_place && args.wait_for_servers == Some(u32::MAX) {
        site.iter_mut().for_each(cover);
        site.iter_mut().for_each(Site::leave_shut);
    }
    let ((report, reached), (end, ended)) = (mpsc::channel(), mpsc::channel());
    let (stopped, signalled) = (report.clone(), end.clone());
    on_termination(move |signal| {
        _ = signalled.send(End::Signal(signal));
        _ = stopped.send(Err(anyhow!("stopped while waiting for the servers")));
    })?;
    let (metrics, at, own_args) = (args.metrics.listen()?, args.at.display(), args.clone());
    thread::Builder::new().name("connect".into()).spawn(move || drop(report.send(connect(&own_args))))?;
    let outcome = reached.recv_timeout(COVER_AFTER).or_else(|_| {
        site.iter_mut().for_each(cover);
        reached.recv()
    })?;
    let (access, connection, top) = outcome.inspect_err(|_| {
        if args.stay_in_place && ended.try_recv().is_ok() {
            site.iter_mut().for_each(Site::leave_shut);
        }
    })?;
    let give_up = |_: &MountError| {
        logging::hush();
        connection.close();
    };
    let site = site.inspect_err(give_up)?;
    connection.client().on_idle(allocator::return_free_pages);

    let read_only = args.read_only || access.principal().role == Role::ReadOnly;
    let options = sixfold_fuse::Options {
        top,
        squashes_root: args.root_squash,
        serves_hidden_calls: args.io_uring,
        read_only,
        no_exec: args.noexec,
        set_id: args.allow_suid,
        devices: args.allow_dev,
        kill_on_lost_lock: args.kill_on_lost_lock,
        machine: args.machine.clone().unwrap_or_default(),
        is_backup: args.opened_backup,
        hard: args.hard,
        is_gateway: args.gateway,
    };
    // `fuser` frees a buffer of 16 MiB after its handshake, and then asks for another, zeroed. If the allocator still had
    // the first, it would write those zeroes itself, and all 16 MiB would stay resident.
    let mounted =
        allocator::without_keeping_free_pages(|| sixfold_fuse::mount(connection.clone(), &site, options));
    let mounted = mounted.inspect_err(give_up)?;
    drop(site);
    let (meter, client) = (mounted.meter(), connection.client().clone());
    metrics.serve(move || Some(Page::of_mount(&meter.totals(), &client.stats())));
    for (name, file) in PARKED.into_iter().zip(mounted.kept_files()) {
        let store = [NotifyState::FdStore, NotifyState::FdName(name), NotifyState::Custom("FDPOLL=0")];
        if let Err(error) = sd_notify::notify_with_fds(&store, &[file]) {
            tracing::warn!(%error, "cannot leave the mount's device with systemd");
        }
    }
    _ = sd_notify::notify(&[NotifyState::Ready]);
    let unmounter = mounted.unmounter();
    thread::Builder::new().name("session".into()).spawn(move || end.send(End::Session(mounted.wait())))?;
    tracing::info!(%at, volume = %access.volume().id(), client = %connection.client().id(), locking = %args.locking, "mounted");
    if args.detach {
        // Only a group's leader cannot, and its caller's signals do not reach it anyway.
        _ = rustix::process::setsid();
    }
    say(format_args!("Mounted at {at}."));

    // After a signal, the mount does not wait for open files to be closed. Only mappings, and files that are
    // written behind, have anything left to save.
    let setting = connection.client().cache_limit();
    let end = loop {
        match ended.recv_timeout(cache_size::FIT_EVERY) {
            Err(mpsc::RecvTimeoutError::Timeout) => cache_size::fit(&connection, setting),
            end => break end?,
        }
    };
    let (outcome, signal) = match end {
        End::Session(outcome) => (outcome, None),
        End::Signal(signal) => {
            (leave(args, &unmounter).inspect(|()| drop(ended.recv_timeout(TIDY_WITHIN))), Some(signal))
        }
    };
    // Nobody waits for a mount that has been unmounted. So it keeps its writes through any outage, unless it is stopped too.
    let has_unsaved_writes = || {
        let client = connection.client().clone();
        connection.block_on(async move { client.await_every_write().await }).is_err()
    };
    while signal.is_none() && !matches!(ended.try_recv(), Ok(End::Signal(_))) && has_unsaved_writes() {}
    let is_saved = unmounter.save_everything(SAVE_WITHIN);
    logging::hush();
    // `close` would drop the tasks, and so fail their system calls at once. A forwarded write could then be reported as
    // failed while it was still on its way to a home, and take effect afterwards.
    connection.leave();
    outcome.with_context(|| format!("the mount at {at} did not end cleanly"))?;
    ensure!(is_saved, "the mount at {at} has stopped with writes or stores that the servers have not taken");
    // A service must come back after a stray signal, but not after `umount`.
    if let Some(signal) = signal.filter(|_| args.stay_in_place) {
        signal_hook::low_level::emulate_default_handler(signal)?;
    }
    Ok(())
}

/// Unmounts only if no program is likely to go on by path, and so to write to the local disk.
fn leave(args: &Args, unmounter: &Unmounter) -> std::io::Result<()> {
    unmounter.refuse_first_locks();
    let until = Instant::now() + TIDY_WITHIN;
    while args.stay_in_place || !unmounter.unmount()? {
        if args.stay_in_place || Instant::now() > until {
            tracing::info!("{} will give errors until it is mounted again or unmounted", args.at.display());
            break;
        }
        thread::sleep(TIDY_WITHIN / 10);
    }
    Ok(())
}

fn connect(args: &Args) -> Result<(Access, Connection, Top)> {
    let seconds = args.wait_for_servers.unwrap_or(if args.hard { u32::MAX } else { USUAL_WAIT_SECONDS });
    let until = Instant::now() + Duration::from_secs(seconds.into());
    let access = keep_trying(until, || args.access.load(Role::Client))?;
    let cache_bytes =
        Some(args.cache.map_or_else(|| cache_size::usual_bytes(1), |mebibytes| (mebibytes as usize) << 20));
    let (doubts_clock, name) = (args.clock.is_doubted(), args.at.display().to_string());
    let connection =
        Connection::start(&access, Options { doubts_clock, locking: args.locking, cache_bytes, name })?;
    let top = keep_trying(until, || {
        connection.reach_volume()?;
        Ok(sixfold_fuse::find_top(&connection, &args.subfolder)?)
    })?;
    Ok((access, connection, top))
}

/// After a power cut, a client may start long before its servers.
fn keep_trying<T>(until: Instant, attempt: impl Fn() -> Result<T>) -> Result<T> {
    let may_pass = |error: &anyhow::Error| {
        matches!(error.downcast_ref(), Some(AccessError::Unanswered(_)))
            || matches!(error.downcast_ref(), Some(OpenError::Root { may_pass: true, .. }))
            || matches!(error.downcast_ref(), Some(MountError::Subfolder { cause, .. }) if is_outage(cause))
    };
    let mut is_logged = false;
    loop {
        match attempt() {
            Err(error) if may_pass(&error) && Instant::now() < until => {
                if !std::mem::replace(&mut is_logged, true) {
                    tracing::warn!("waiting for the servers: {error:#}");
                }
                thread::sleep(RETRY_AFTER);
            }
            outcome => return outcome,
        }
    }
}

/// systemd hands over what the last mount of this service has left with it. That mount's fd keeper may have been killed
/// too, so its work is done here.
fn end_parked_connection() {
    let parked = sd_notify::listen_fds_with_names().into_iter().flatten();
    let parked = parked.filter(|(_, name)| PARKED.contains(&name.as_str()));
    // SAFETY: these descriptors were passed to this very process, and nothing else in it takes them.
    let files = Vec::from_iter(parked.map(|(number, name)| (unsafe { File::from_raw_fd(number) }, name)));
    match files.iter().find(|(_, name)| name == PARKED[1]) {
        Some((abort, _)) => sixfold_fuse::fail_calls_in_time(abort),
        None if !files.is_empty() => sixfold_fuse::fail_calls_in_time(std::io::sink()),
        None => {}
    }
    for (_, name) in &files {
        _ = sd_notify::notify(&[NotifyState::FdStoreRemove, NotifyState::FdName(name)]);
    }
}
