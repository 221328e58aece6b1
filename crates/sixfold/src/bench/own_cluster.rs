//! The cluster that `sixfold bench` starts for itself. It is driven only through its commands and its folder, so
//! that it can be another build's.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use rustix::fs::{Advice, fadvise};
use rustix::process::Pid;
use sixfold_transport::random;

use crate::trust;

/// The ports avoid the default ones, on which a real server may be listening at every address.
const BASE_PORT: u16 = 17400;
const METRICS_PORT: u16 = 19000;
const HEAL_SECONDS: &str = "120";

#[derive(clap::Args)]
#[group(skip)]
pub(super) struct Args {
    /// Run its own cluster with this build of Sixfold [default: this one].
    #[arg(long, value_name = "FILE", conflicts_with = "mounts")]
    program: Option<PathBuf>,
    /// How the mounts of its own cluster take locks.
    #[arg(long, value_name = "MODE", conflicts_with = "mounts")]
    locking: Option<String>,
    /// Sets of six servers in its own cluster.
    #[arg(long, conflicts_with = "mounts", default_value_t = 2)]
    sets: u16,
    /// Leave its own cluster's traffic unencrypted, to see what encryption costs.
    // Gained about a sixth more writes in `manifest`, and nothing clear in `lone` or `frames` (journal/experiments/results-of-0.1.md). Off
    // because real volumes are encrypted. Turn it on to compare the two. See journal/decisions/encryption.md.
    #[arg(long, conflicts_with = "mounts")]
    insecure: bool,
    /// Make its own cluster inside this folder, whose disk is thus the one measured.
    #[arg(long, conflicts_with = "mounts", default_value = "/var/tmp")]
    dir: PathBuf,
}

pub(super) struct OwnCluster {
    program: PathBuf,
    dir: PathBuf,
    /// The flags of `dev up`.
    shape: Vec<String>,
    /// Held during each command, so that an interrupted run cannot start nodes behind `remove`.
    is_removed: Mutex<bool>,
}

impl OwnCluster {
    pub(super) fn create(args: Args) -> Result<Self> {
        args.program.as_deref().map(trust::check_file).transpose()?;
        let program = args.program.map_or_else(std::env::current_exe, fs::canonicalize);
        let program = program.context("cannot find the program")?;
        let dir = args.dir.join(format!("sixfold-bench-{:08x}", random() as u32));
        trust::make_folder(&dir, 0o755)?;
        // With a loopback address of its own, the cluster cannot collide with another one.
        let [second, third, ..] = random().to_le_bytes();
        let mut shape = vec![
            format!("--sets={}", args.sets),
            format!("--host=127.{second}.{third}.6"),
            format!("--base-port={BASE_PORT}"),
            format!("--metrics-port={METRICS_PORT}"),
        ];
        shape.extend(args.locking.map(|mode| format!("--locking={mode}")));
        shape.extend(args.insecure.then(|| "--insecure".into()));
        Ok(Self { program, dir: dir.canonicalize()?, shape, is_removed: Mutex::new(false) })
    }

    pub(super) fn dir(&self) -> &Path {
        &self.dir
    }

    pub(super) fn volume_file(&self) -> PathBuf {
        self.dir.join("volume.toml")
    }

    /// Returns the mount points, once every server has caught up.
    pub(super) fn up(&self, mounts: usize) -> Result<Vec<PathBuf>> {
        eprintln!("Starting a cluster in {}. Mounts: {mounts}.", self.dir.display());
        let count = format!("--mounts={mounts}");
        let shape = self.shape.iter().map(String::as_str);
        self.run(&Vec::from_iter(["dev", "up", &count].into_iter().chain(shape)), "--dir", &self.dir)?;
        self.await_health()?;
        Ok((0..mounts).map(|index| self.dir.join(format!("mnt/{index}"))).collect())
    }

    pub(super) fn await_health(&self) -> Result<()> {
        self.run(&["heal", "--wait", HEAL_SECONDS], "--volume", &self.volume_file())
    }

    pub(super) fn check_tree(&self) -> Result<()> {
        self.run(&["fsck"], "--volume", &self.volume_file())
    }

    /// Starts those that are not running.
    pub(super) fn start_servers(&self) -> Result<()> {
        self.run(&["dev", "start", "--servers"], "--dir", &self.dir)
    }

    /// Returns the new mount's top and process.
    pub(super) fn add_mount(&self, index: usize) -> Result<(PathBuf, Pid)> {
        self.run(&["dev", "start", &format!("--mount={index}")], "--dir", &self.dir)?;
        let pid = fs::read_to_string(self.dir.join(format!("client/{index}/pid")))?.trim().parse()?;
        Ok((self.dir.join(format!("mnt/{index}")), Pid::from_raw(pid).context("the mount has no process")?))
    }

    pub(super) fn empty_disk(&self, server: usize) -> Result<()> {
        let data = self.dir.join(format!("server/{server}/data"));
        fs::remove_dir_all(&data).with_context(|| format!("cannot remove {}", data.display()))
    }

    /// Stops every node, and drops the servers' files from the kernel's cache.
    pub(super) fn stop_and_cool(&self) -> Result<()> {
        self.run(&["dev", "down"], "--dir", &self.dir)?;
        evict(&self.dir.join("server")).context("cannot drop the servers' files from the cache")
    }

    pub(super) fn remove(&self) -> Result<()> {
        let mut is_removed = self.is_removed.lock().expect("a panic ends the process");
        *is_removed = true;
        run(&self.program, &["dev", "down"], "--dir", &self.dir)?;
        fs::remove_dir_all(&self.dir).with_context(|| format!("cannot remove {}", self.dir.display()))
    }

    fn run(&self, words: &[&str], flag: &str, path: &Path) -> Result<()> {
        let is_removed = self.is_removed.lock().expect("a panic ends the process");
        ensure!(!*is_removed, "the cluster has been removed");
        run(&self.program, words, flag, path)
    }
}

fn run(program: &Path, words: &[&str], flag: &str, path: &Path) -> Result<()> {
    let output = Command::new(program).args(words).args([OsStr::new(flag), path.as_os_str()]).output();
    let output = output.with_context(|| format!("cannot run {}", program.display()))?;
    let complaint = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{} {}` failed: {complaint}", program.display(), words.join(" "));
    Ok(())
}

fn evict(path: &Path) -> Result<()> {
    if path.is_dir() {
        return path.read_dir()?.try_for_each(|entry| evict(&entry?.path()));
    }
    // The kernel drops only clean pages.
    let file = File::open(path)?;
    file.sync_all()?;
    Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
}
