//! `sixfold server`: one server.

use std::path::PathBuf;

use anyhow::{Context, Result};
use sixfold_net::Volume;
use sixfold_proto::ServerId;

use crate::process::{on_termination, say};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The volume file.
    #[arg(long, value_name = "FILE")]
    volume: PathBuf,
    /// Which server this is, counted from 0 in the order of the volume file.
    #[arg(long)]
    id: u16,
    /// The folder for all that this server stores. An empty one is filled from the other servers.
    #[arg(long, value_name = "FOLDER")]
    data: PathBuf,
    /// Listen here, and not at this server's address in the volume file.
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let (volume, server) = (Volume::load(&args.volume)?, ServerId(args.id));
    let address = volume.address(server).with_context(|| {
        format!("the volume has no server {server}: its servers are 0 to {}", volume.servers().count() - 1)
    })?;
    let address = args.listen.as_deref().unwrap_or(address);
    let listener = sixfold_net::listen(address)
        .with_context(|| format!("server {server} cannot listen on {address}"))?;

    // All that has been acknowledged is synced already, so there is nothing to finish.
    on_termination(|| std::process::exit(0))?;
    let ready = || say(format_args!("Server {server} is listening on {address}."));
    let Err(error) = sixfold_net::serve(&volume, server, &listener, &args.data, ready);
    Err(error).with_context(|| format!("server {server} cannot run on {}", args.data.display()))
}
