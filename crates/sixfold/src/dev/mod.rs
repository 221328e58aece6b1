//! `sixfold dev`: a whole cluster on one machine, in which every server and mount is its own process.

mod cluster;
mod node;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::ArgGroup;

pub(crate) use self::cluster::{Cluster, Shape};
use crate::advice::program;
use crate::process::say;
use crate::words::quoted;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Start a cluster, and return when its mounts work. An existing folder keeps its volume.
    Up {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        shape: Shape,
    },
    /// Start nodes that have died. Nothing does so by itself.
    #[command(group = ArgGroup::new("nodes").required(true).multiple(true))]
    Start {
        #[command(flatten)]
        place: Place,
        /// Start each server that is not running, on whatever its data folder holds.
        #[arg(long, group = "nodes")]
        servers: bool,
        /// Mount these clients again.
        #[arg(long, value_name = "I", group = "nodes", value_delimiter = ',')]
        mount: Vec<usize>,
    },
    /// Unmount and stop everything. The data is kept.
    Down {
        #[command(flatten)]
        place: Place,
    },
}

#[derive(clap::Args)]
pub(crate) struct Place {
    /// The cluster's folder, for its data, logs and mounts.
    #[arg(long, default_value = "/var/tmp/sixfold-dev")]
    dir: PathBuf,
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Up { place, shape } => {
            ensure!(rustix::process::geteuid().is_root(), "only root can mount; run this with sudo");
            let cluster = Cluster::create(&place.dir)?;
            let mounts = cluster.up(&shape)?;
            introduce(&cluster, &mounts)
        }
        Command::Start { place, servers, mount } => {
            let cluster = Cluster::open(&place.dir)?;
            if servers {
                say(format_args!("Servers started: {}.", cluster.start_servers()?));
            }
            for index in mount {
                say(format_args!("Mounted at {}.", cluster.remount(index)?.display()));
            }
            Ok(())
        }
        Command::Down { place } => {
            let cluster = Cluster::open(&place.dir)?;
            cluster.down()?;
            say(format_args!("The cluster is down. Its data stays in {}.", cluster.dir().display()));
            Ok(())
        }
    }
}

fn introduce(cluster: &Cluster, mounts: &[PathBuf]) -> Result<()> {
    let sudo = if std::env::var_os("SUDO_UID").is_some() { "sudo " } else { "" };
    let (program, dir) = (format!("{sudo}{}", program()), quoted(cluster.dir()));
    let servers = cluster.volume()?.servers().count();
    say(format_args!("The cluster is up in {dir}, with {servers} servers. Mounts: {}.", mounts.len()));
    say("\nThings to try:");
    if let Some((first, last)) = mounts.first().zip(mounts.last()) {
        say(format_args!("  echo hello > {}/greeting", quoted(first)));
        say(format_args!("  {sudo}kill -9 $(cat {dir}/server/0/pid)"));
        say(format_args!("  cat {}/greeting", quoted(last)));
    }
    say(format_args!("  {program} status --volume {}", quoted(cluster.volume_file())));
    say(format_args!("  {program} dev start --dir {dir} --servers"));
    say(format_args!("  {program} dev down --dir {dir}"));
    Ok(())
}
