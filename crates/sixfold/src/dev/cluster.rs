//! A dev cluster's folder, which is all the state that it has.
//!
//! ```text
//! volume.toml               the volume
//! credentials/              one for each role and server
//! locking                   the mode in which it is mounted
//! new                       exists until the servers of a new volume have all been formatted
//! read-only                 exists if this is an opened backup
//! hard                      exists if they are to wait through any outage
//! io-uring                  exists if they are to serve rings
//! metrics                   the first address for metrics, if they are wanted
//! server/I/{pid,log,data}   server I
//! server/I/drives/J         its drive J, if it has any
//! client/I/{pid,log}        the process that mounts mnt/I
//! ```

use std::fs::{self, DirBuilder, File};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use rustix::fs::Mode;
use rustix::process::umask;
use sixfold_cluster::{Access, Connection, Options, Volume, credential_path, replace_file};
use sixfold_fs::Locking;
use sixfold_fs::inode::Attrs;
use sixfold_fs::ops::SetAttrs;
use sixfold_fuse::{clear_dead_mount, is_dead_mount};
use sixfold_protocol::access::Role;
use sixfold_protocol::{InodeId, SET_SIZE, ServerId, VolumeId};
use sixfold_store::Identity;
use sixfold_transport::random;

use super::node::{self, DevProcess};
use crate::advice::program;
use crate::setup::{AUTHORITY, AdminDir};
use crate::survey::Survey;
use crate::words::quoted;
use crate::{drive, trust};

/// The options of `sixfold mount` that are on while a file of their name exists.
const MOUNT_SWITCHES: [&str; 2] = ["hard", "io-uring"];
const FIRST_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7400);
const START_PATIENCE: Duration = Duration::from_secs(60);

/// The settings of a cluster. In an existing cluster, a setting that is left out stays as it was.
#[derive(clap::Args)]
pub(crate) struct Shape {
    /// Sets of six servers [default: 2].
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    pub(crate) sets: Option<u16>,
    /// Mounts, each a client of its own [default: 2].
    #[arg(long)]
    pub(crate) mounts: Option<u16>,
    /// Give each server at least so many drives, which are folders unless you have mounted something on them [default: 0].
    #[arg(long)]
    pub(crate) drives: Option<u16>,
    /// The address of all the servers. Any that begins with 127 will do [default: 127.0.0.1].
    #[arg(long)]
    pub(crate) host: Option<IpAddr>,
    /// Server I listens on this port plus I [default: 7400].
    #[arg(long, value_name = "PORT")]
    pub(crate) base_port: Option<u16>,
    /// How the mounts take locks.
    #[arg(long, value_name = "MODE")]
    pub(crate) locking: Option<Locking>,
    /// Leave traffic unencrypted after each handshake, to see what encryption costs. It is never remembered.
    // Gains a fifth of a small round trip's CPU (11.2 µs against 14.1). Off so that a trial cluster behaves as a real
    // one. Turn it on only to measure, with no real data. See journal/decisions/encryption.md.
    #[arg(long)]
    pub(crate) insecure: bool,
    /// Give `--hard` to the mounts that start from now on, until a `dev up` without it finds the cluster down.
    // Gains mounts that outlive any outage. Off, and to be turned on, as for `sixfold mount`. See
    // journal/decisions/hard-mounts.md.
    #[arg(long)]
    pub(crate) hard: bool,
    /// The same for `--io-uring`.
    // Gains programs that insist on rings. Off, and to be turned on, as for `sixfold mount`. See journal/decisions/refusing-rings.md.
    #[arg(long)]
    pub(crate) io_uring: bool,
    /// Serve metrics from nodes that start from now on: the servers' from this port up, and then the mounts'.
    #[arg(long, value_name = "PORT")]
    pub(crate) metrics_port: Option<u16>,
}

pub(crate) struct Cluster {
    dir: PathBuf,
    /// Keeps two commands from starting the same node.
    _lock: File,
}

impl Cluster {
    /// The cluster in `dir`, which need not exist yet.
    pub(crate) fn create(dir: &Path) -> Result<Self> {
        check_folder(dir)?;
        let made = DirBuilder::new().recursive(true).mode(0o755).create(dir);
        made.with_context(|| format!("cannot make the folder {}", dir.display()))?;
        Self::open(dir)
    }

    pub(crate) fn open(dir: &Path) -> Result<Self> {
        // The folders that a cluster makes for itself must pass the same check.
        umask(umask(Mode::empty()) | Mode::WGRP | Mode::WOTH);
        // Resolving the path first means that it exists when it is checked, so nobody can make it afterwards.
        let real = dir.canonicalize().with_context(|| format!("there is no cluster in {}", dir.display()))?;
        [dir, &real].into_iter().try_for_each(check_folder)?;
        let lock = File::open(&real).and_then(|folder| folder.lock().map(|()| folder));
        let _lock = lock.with_context(|| format!("cannot lock {}", real.display()))?;
        let cluster = Self { dir: real, _lock };
        for node in cluster.servers().into_iter().chain(cluster.clients()) {
            check_folder(node.folder())?;
        }
        for name in ["credentials", "server", "client", "mnt"] {
            check_folder(&cluster.dir.join(name))?;
        }
        Ok(cluster)
    }

    pub(crate) fn dir(&self) -> &Path {
        &self.dir
    }

    pub(crate) fn volume_file(&self) -> PathBuf {
        self.dir.join("volume.toml")
    }

    fn new_file(&self) -> PathBuf {
        self.dir.join("new")
    }

    fn read_only_file(&self) -> PathBuf {
        self.dir.join("read-only")
    }

    pub(crate) fn data_folder(&self, server: ServerId) -> PathBuf {
        self.server(server.0.into()).subject().into()
    }

    pub(crate) fn drives_folder(&self, server: ServerId) -> PathBuf {
        self.data_folder(server).with_file_name("drives")
    }

    /// Makes a drive of each empty folder that is in the place for one, as an operator would have to.
    fn add_drives(&self, volume: &Volume) -> Result<()> {
        for server in volume.servers() {
            for bay in fs::read_dir(self.drives_folder(server)).into_iter().flatten() {
                let bay = bay?.path();
                if drive::is_empty(&bay).unwrap_or(false) {
                    drive::add(&bay, Identity { volume: volume.id(), server }, None)?;
                }
            }
        }
        Ok(())
    }

    pub(crate) fn volume(&self) -> Result<Volume> {
        Ok(Volume::load(&self.volume_file())?)
    }

    /// Starts whatever is not running, and returns the mount points once writes work.
    pub(crate) fn up(&self, shape: &Shape) -> Result<Vec<PathBuf>> {
        let running =
            Vec::from_iter(self.servers().into_iter().chain(self.clients()).filter(DevProcess::is_running));
        self.settle(shape, !running.is_empty())?;
        let access = Access::load(&self.volume_file(), Role::Admin)?;
        let count = shape.mounts.map_or(self.count("client").max(2), usize::from);
        let clients: Vec<_> = (0..count).map(|index| self.client(index)).collect();
        let start = || {
            self.start_servers()?;
            await_answers(&access)?;
            claim_top_directory(&access)?;
            self.mount(0, &clients)
        };
        let started = start();
        if started.is_err()
            && let Err(error) = self.stop(|node| !running.contains(node))
        {
            eprintln!("sixfold: warning: while stopping what had been started: {error:#}");
        }
        started.map(|()| clients.iter().map(|client| client.subject().into()).collect())
    }

    /// Starts only these servers, whose folders must hold copied stores. Any mount will be read-only.
    pub(crate) fn start_on_backup(&self, servers: &[ServerId]) -> Result<()> {
        self.start_on(servers, |_| Some("--opened-backup"))?;
        fs::write(self.read_only_file(), "").context("cannot note that the mounts are read-only")
    }

    /// Starts the servers that are not running, and returns how many were started.
    pub(crate) fn start_servers(&self) -> Result<usize> {
        let volume = self.volume()?;
        self.add_drives(&volume)?;
        // A set that is not open has never held a file.
        let first_new = if self.new_file().exists() { 0 } else { volume.open_sets() * SET_SIZE };
        let started = self.start_on(&Vec::from_iter(volume.servers()), |index| {
            Some(if index >= first_new { "--format=new" } else { "--format=replacement" })
        })?;
        if self.new_file().exists() {
            fs::remove_file(self.new_file()).context("cannot note that the servers have been formatted")?;
        }
        Ok(started)
    }

    /// `flag` gives any further flag for the server of that number.
    fn start_on(&self, servers: &[ServerId], flag: impl Fn(usize) -> Option<&'static str>) -> Result<usize> {
        let nodes = Vec::from_iter(servers.iter().map(|server| self.server(server.0.into())));
        node::start_all(&nodes, |place, command| {
            let index = usize::from(servers[place].0);
            command.arg("server").args(flag(index)).args(["--id", &index.to_string(), "--volume"]);
            command.arg(self.volume_file()).args(self.metrics_flag(index));
            let drives = self.drives_folder(servers[place]);
            command
                .args(drives.exists().then_some([Path::new("--drives"), &drives]).into_iter().flatten())
                .arg("--data");
        })
    }

    /// Starts a client unless it is running, and returns its mount point.
    pub(crate) fn remount(&self, index: usize) -> Result<PathBuf> {
        self.mount(index, &[self.client(index)])?;
        Ok(self.client(index).subject().into())
    }

    pub(crate) fn down(&self) -> Result<()> {
        self.stop(|_| true)
    }

    /// Deletes what an opened backup needs and makes, once the cluster is down. Links are not
    /// followed, and whatever else has been put beside those files stays.
    pub(crate) fn delete(&self, copied: &[ServerId]) -> Result<()> {
        let copies = || copied.iter().map(|server| self.server(server.0.into()));
        let servers = copied.iter().flat_map(|server| server.set().servers()).map(Role::Server);
        let names = servers.chain([Role::Admin, Role::Client, Role::ReadOnly]).map(|role| role.to_string());
        let credentials =
            names.chain([AUTHORITY.into()]).map(|name| credential_path(&self.volume_file(), &name));
        let nodes = Vec::from_iter(copies().chain([self.client(0)]));
        let made = (copies().map(|server| server.subject().into()))
            .chain(nodes.iter().flat_map(|node| ["pid", "log"].map(|name| node.folder().join(name))))
            .chain(copied.iter().map(|server| self.drives_folder(*server)).filter(|it| it.is_symlink()))
            .chain(credentials)
            .chain([self.volume_file(), self.read_only_file()]);
        for path in made.filter(|it: &PathBuf| it.symlink_metadata().is_ok()) {
            let removed = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
            removed.with_context(|| format!("cannot delete {}", path.display()))?;
        }
        let tops = ["mnt/0", "mnt", "server", "client", "credentials"].map(|name| self.dir.join(name));
        for folder in nodes.iter().map(|node| node.folder().into()).chain(tops) {
            _ = fs::remove_dir::<PathBuf>(folder);
        }
        Ok(())
    }

    /// Clients are stopped first, so that they can still release their locks at the servers.
    fn stop(&self, chosen: impl Fn(&DevProcess) -> bool) -> Result<()> {
        let [clients, servers] =
            [self.clients(), self.servers()].map(|nodes| Vec::from_iter(nodes.into_iter().filter(&chosen)));
        let unmounted = node::stop_all(&clients)
            .and_then(|()| clients.iter().try_for_each(|client| Ok(clear_dead_mount(client.subject())?)));
        unmounted.and(node::stop_all(&servers))
    }

    /// `first` is the index of the first of `clients`.
    fn mount(&self, first: usize, clients: &[DevProcess]) -> Result<()> {
        let first_place = self.count("server") + first;
        let locking = self.locking().to_string();
        let cache =
            (crate::cache_size::usual_bytes(clients.len().max(self.count("client"))) >> 20).to_string();
        for client in clients.iter().filter(|client| !client.is_running() && !is_dead_mount(client.subject()))
        {
            fs::create_dir_all(client.subject())
                .with_context(|| format!("cannot make the mount point {}", client.subject().display()))?;
        }
        node::start_all(clients, |index, command| {
            command.args(["mount", "--locking", &locking, "--volume"]).arg(self.volume_file());
            command.args(["--cache", &cache, "--machine", &format!("dev-{}", first + index)]);
            command.args(self.metrics_flag(first_place + index));
            command.args(
                MOUNT_SWITCHES.iter().filter(|it| self.dir.join(it).exists()).map(|it| format!("--{it}")),
            );
            if self.read_only_file().exists() {
                command.args(["--read-only", "--opened-backup"]);
            }
        })?;
        Ok(())
    }

    /// Writes down the cluster's settings. Its servers may move while it is down, but their number is fixed.
    fn settle(&self, shape: &Shape, is_running: bool) -> Result<()> {
        let old = self.volume_file().exists().then(|| self.volume()).transpose()?;
        let mut volume = shape.volume(old.as_ref())?;
        if volume.is_insecure() != shape.insecure {
            volume = volume.with_insecure(shape.insecure);
        }
        let locking = shape.locking.unwrap_or(self.locking());
        ensure!(
            !is_running || (old.as_ref() == Some(&volume) && locking == self.locking()),
            "the cluster in {} is running with other settings; stop it first with `{} dev down --dir {}`",
            self.dir.display(),
            program(),
            quoted(&self.dir)
        );
        for (server, drive) in
            volume.servers().flat_map(|it| (0..shape.drives.unwrap_or(0)).map(move |drive| (it, drive)))
        {
            let has_started =
                self.server(server.0.into()).is_running() && !self.drives_folder(server).exists();
            ensure!(!has_started, "server {server} is running without drives; stop the cluster first");
            fs::create_dir_all(self.drives_folder(server).join(drive.to_string()))
                .context("cannot make a drive's folder")?;
        }
        if old.is_none() {
            fs::write(self.new_file(), "").context("cannot note that the volume is new")?;
            AdminDir::create(&self.volume_file(), volume)?;
        } else if old.as_ref() != Some(&volume) {
            AdminDir::rewrite(&self.volume_file(), volume)?;
        }
        if locking != self.locking() {
            replace_file(&self.dir.join("locking"), &locking.to_string(), 0o644)
                .context("cannot save the locking mode")?;
        }
        for (name, is_on) in MOUNT_SWITCHES.into_iter().zip([shape.hard, shape.io_uring]) {
            let file = self.dir.join(name);
            if is_on {
                replace_file(&file, "", 0o644).with_context(|| format!("cannot save the option {name}"))?;
            } else if !is_running && file.exists() {
                fs::remove_file(file).with_context(|| format!("cannot remove the option {name}"))?;
            }
        }
        if let Some(port) = shape.metrics_port {
            let first = SocketAddr::new(first_address(Some(&self.volume()?)).ip(), port);
            replace_file(&self.dir.join("metrics"), &first.to_string(), 0o644)
                .context("cannot save the metrics port")?;
        }
        Ok(())
    }

    /// The `--metrics` flag for a node, if metrics are wanted. `place` counts the servers and then the mounts.
    fn metrics_flag(&self, place: usize) -> Option<String> {
        let first: SocketAddr = fs::read_to_string(self.dir.join("metrics")).ok()?.parse().ok()?;
        Some(format!("--metrics={}", SocketAddr::new(first.ip(), (first.port()..=u16::MAX).nth(place)?)))
    }

    fn locking(&self) -> Locking {
        let text = fs::read_to_string(self.dir.join("locking")).unwrap_or_default();
        text.trim().parse().unwrap_or_default()
    }

    fn servers(&self) -> Vec<DevProcess> {
        (0..self.count("server")).map(|index| self.server(index)).collect()
    }

    fn clients(&self) -> Vec<DevProcess> {
        (0..self.count("client")).map(|index| self.client(index)).collect()
    }

    /// One more than the highest index that a node of this role has had.
    fn count(&self, role: &str) -> usize {
        let folders = fs::read_dir(self.dir.join(role)).into_iter().flatten().flatten();
        let indices = folders.filter_map(|folder| folder.file_name().to_str()?.parse::<u16>().ok());
        indices.max().map_or(0, |last| usize::from(last) + 1)
    }

    fn server(&self, index: usize) -> DevProcess {
        let folder = self.dir.join(format!("server/{index}"));
        DevProcess::new(format!("server {index}"), folder.clone(), folder.join("data"))
    }

    fn client(&self, index: usize) -> DevProcess {
        let (folder, subject) =
            (self.dir.join(format!("client/{index}")), self.dir.join(format!("mnt/{index}")));
        DevProcess::new(format!("client {index}"), folder, subject)
    }
}

impl Shape {
    fn volume(&self, old: Option<&Volume>) -> Result<Volume> {
        let sets = self.sets.map(usize::from).or(old.map(Volume::sets)).unwrap_or(2);
        if let Some(old) = old {
            ensure!(
                sets == old.sets(),
                "this cluster has --sets {}; use another --dir for {sets}",
                old.sets()
            );
            if self.host.is_none() && self.base_port.is_none() {
                return Ok(old.clone());
            }
        }
        let first = first_address(old);
        let (host, base_port) = (self.host.unwrap_or(first.ip()), self.base_port.unwrap_or(first.port()));
        let ports = (base_port..=u16::MAX).take(sets * SET_SIZE);
        let addresses: Vec<_> = ports.map(|port| SocketAddr::new(host, port).to_string()).collect();
        ensure!(addresses.len() == sets * SET_SIZE, "there are too few ports above {base_port}");
        Ok(match old {
            Some(old) if old.addresses() == addresses => old.clone(),
            Some(old) => old.with_addresses(&addresses)?,
            None => Volume::new(VolumeId(random()), &addresses)?,
        })
    }
}

fn check_folder(folder: &Path) -> Result<()> {
    trust::check_own_folder(folder)
        .context("the cluster needs a folder that only you control; name one with --dir")
}

fn first_address(volume: Option<&Volume>) -> SocketAddr {
    volume.and_then(|volume| volume.address(ServerId(0))?.parse().ok()).unwrap_or(FIRST_ADDRESS)
}

/// A server that has just started answers nobody until the leases that it may have granted before have run out.
fn await_answers(access: &Access) -> Result<()> {
    for (server, health) in
        access.volume().servers().zip(Survey::start(access)?.health_within(START_PATIENCE))
    {
        health.with_context(|| format!("server {server} has started, but is not serving"))?;
    }
    Ok(())
}

/// A new volume belongs to root, so a user who had started a cluster with `sudo` could not otherwise write to it.
fn claim_top_directory(access: &Access) -> Result<()> {
    let id = |name| std::env::var(name).ok()?.parse().ok();
    let (uid @ Some(1..), gid) = (id("SUDO_UID"), id("SUDO_GID")) else { return Ok(()) };
    let connection = Connection::start(access, Options::default())?;
    let client = connection.client().clone();
    let owner = SetAttrs { uid, gid, ..SetAttrs::default() };
    let claimed = connection.block_on(async move {
        match client.stat(InodeId::ROOT).await? {
            Attrs { uid: 0, .. } => client.set_attrs(InodeId::ROOT, owner).await,
            claimed_already => Ok(claimed_already),
        }
    });
    connection.close();
    claimed.map(drop).context("cannot take ownership of the volume's top directory")
}
