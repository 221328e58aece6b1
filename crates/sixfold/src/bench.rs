//! `sixfold bench`: runs a workload, on a cluster of its own if it is given no mounts.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::mpsc;
use std::{fs, thread};

use anyhow::{Context, Result, anyhow};
use sixfold_bench::Report;
use sixfold_fs::Locking;
use sixfold_transport::random;

use crate::dev::{Cluster, Shape};
use crate::process::{on_termination, say};

/// The ports avoid the default ones, on which a real server may be listening at every address.
const BASE_PORT: u16 = 17400;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Args {
    #[command(flatten)]
    load: sixfold_bench::Args,
    /// How the mounts of its own cluster take locks.
    #[arg(long, value_name = "MODE", conflicts_with = "mounts")]
    locking: Option<Locking>,
    /// Sets of six servers in its own cluster [default: 2].
    #[arg(long, conflicts_with = "mounts")]
    sets: Option<u16>,
    /// Leave its own cluster's traffic unencrypted, to see what encryption costs.
    #[arg(long, conflicts_with = "mounts")]
    insecure: bool,
    /// Make its own cluster inside this folder, whose disk is thus the one measured.
    #[arg(long, conflicts_with = "mounts", default_value = "/var/tmp")]
    dir: PathBuf,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let json = args.load.json;
    let print = |report: Report| say(if json { report.to_json() } else { report.to_string() });
    if !args.load.mounts.is_empty() || args.load.mounts_needed() == 0 {
        return sixfold_bench::run(&args.load, &args.load.mounts).map(print);
    }

    let cluster = Cluster::create(&args.dir.join(format!("sixfold-bench-{:08x}", random() as u32)))?;
    let outcome = run_on(&cluster, args).map(print);
    cluster.down()?;
    fs::remove_dir_all(cluster.dir())
        .with_context(|| format!("cannot remove {}", cluster.dir().display()))?;
    outcome
}

/// Also returns at Ctrl-C, so that the caller removes the cluster.
fn run_on(cluster: &Cluster, args: Args) -> Result<Report> {
    let (end, ended) = mpsc::channel();
    let interrupted = end.clone();
    on_termination(move || drop(interrupted.send(Err(anyhow!("interrupted")))))?;

    let count = u16::try_from(args.load.mounts_needed()).context("too many clients for one machine")?;
    eprintln!("Starting a cluster in {}. Mounts: {count}.", cluster.dir().display());
    // With a loopback address of its own, the cluster cannot collide with another one.
    let [second, third, ..] = random().to_le_bytes();
    let mounts = cluster.up(&Shape {
        metrics_port: None,
        sets: args.sets,
        mounts: Some(count),
        host: Some(Ipv4Addr::new(127, second, third, 6).into()),
        base_port: Some(BASE_PORT),
        locking: args.locking,
        insecure: args.insecure,
    })?;
    // The whole cluster is about to go, so removing the files one by one would only waste time.
    let load = sixfold_bench::Args { keep: true, ..args.load };
    thread::Builder::new()
        .name("bench".into())
        .spawn(move || drop(end.send(sixfold_bench::run(&load, &mounts))))?;
    ended.recv()?
}
