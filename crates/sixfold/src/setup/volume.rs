//! `sixfold volume`: which servers a volume has. Each change says what to do next.

use std::collections::BTreeMap;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use sixfold_net::{Volume, credential_path, random};
use sixfold_proto::access::Role;
use sixfold_proto::{SET_SIZE, ServerId, VolumeId};

use super::{Args, Office};
use crate::access::address;
use crate::process::say;
use crate::survey::POLL_EVERY;
use crate::words::name_servers;

/// How long new servers get to start listening.
const START_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Make a volume file and its credentials.
    Create {
        /// The servers. Each six in a row are a set.
        #[arg(value_name = "HOST[:PORT]", required = true, value_parser = address)]
        addresses: Vec<String>,
    },
    /// List the servers, and the version of the volume that each has.
    Show,
    /// Put a new server in the place of one that has stopped, and revoke the old one.
    Replace {
        /// The server's number.
        server: u16,
        /// Where the new one will listen.
        #[arg(value_name = "HOST[:PORT]", value_parser = address)]
        address: String,
    },
    /// Add six servers. They take no files until `sixfold volume open`.
    AddSet {
        /// Where they will listen.
        #[arg(value_name = "HOST[:PORT]", required = true, num_args = SET_SIZE, value_parser = address)]
        addresses: Vec<String>,
    },
    /// Let new files go to the sets that have been added, now that their servers are running.
    Open,
}

pub(crate) fn run(Args { volume: file, command }: Args<Command>) -> Result<()> {
    match command {
        Command::Create { addresses } => create(&file, &addresses),
        Command::Show => show(Office::open(&file)?),
        Command::Replace { server, address } => replace(&file, ServerId(server), address),
        Command::AddSet { addresses } => add_set(&file, &addresses),
        Command::Open => open(Office::open(&file)?),
    }
}

fn create(file: &Path, addresses: &[String]) -> Result<()> {
    let volume = Office::create(file, Volume::new(VolumeId(random()), addresses)?)?.volume;
    say(format_args!("Made volume {}.", volume.id()));
    introduce(file, &volume, volume.servers());
    let client = credential_path(file, Role::Client);
    say(format_args!("Clients need only {}, and the address of any server.", client.display()));
    Ok(())
}

fn show(mut office: Office) -> Result<()> {
    let (held, volume) = (office.synchronize()?, &office.volume);
    say(format_args!("Volume {}, version {}.", volume.id(), volume.version()));
    for ((server, address), held) in volume.servers().zip(volume.addresses()).zip(held) {
        let state = held.map_or_else(|cause| cause, |theirs| format!("has version {}", theirs.version()));
        let note = if usize::from(server.set().0) < volume.open_sets() { "" } else { " (not open yet)" };
        say(format_args!("  set {}{note}, server {server} at {address}: {state}", server.set()));
    }
    Ok(())
}

fn replace(file: &Path, server: ServerId, address: String) -> Result<()> {
    let (mut office, index, role) = (Office::open(file)?, usize::from(server.0), Role::Server(server));
    let held = office.synchronize()?;
    let old = held.get(index).with_context(|| format!("the volume has no server {server}"))?;
    ensure!(old.is_err(), "server {server} is still running; stop it first");
    let mut addresses = office.volume.addresses().to_vec();
    addresses[index] = address;
    let credential = office.badge(&role.to_string())?.credential;
    office.adopt(office.volume.with_addresses(&addresses)?.with_revoked(credential))?;
    // The old server must be shut out before there can be a new one.
    office.publish().context("the new server has no credential yet; run this command again")?;
    office.issue(&role.to_string(), role)?;
    introduce(file, &office.volume, [server]);
    say("It fills itself from the others; `sixfold heal` shows how far it is.");
    Ok(())
}

fn add_set(file: &Path, addresses: &[String]) -> Result<()> {
    let mut office = Office::open(file)?;
    office.synchronize()?;
    let grown = office.volume.with_addresses(&[office.volume.addresses(), addresses].concat())?;
    let added: Vec<_> = grown.servers().skip(office.volume.addresses().len()).collect();
    office.adopt(grown)?;
    for role in added.iter().copied().map(Role::Server) {
        office.issue(&role.to_string(), role)?;
    }
    introduce(file, &office.volume, added);
    say("Then run `sixfold volume open`.");
    office.publish()
}

fn open(mut office: Office) -> Result<()> {
    let started = Instant::now();
    loop {
        let (held, volume) = (office.synchronize()?, &office.volume);
        ensure!(volume.open_sets() < volume.sets(), "every set is open already");
        let mut waiting = volume.servers().zip(held).skip(volume.open_sets() * SET_SIZE);
        let Some((server, Err(cause))) = waiting.find(|(_, held)| held.is_err()) else { break };
        ensure!(started.elapsed() < START_PATIENCE, "server {server} is not ready: {cause}");
        thread::sleep(POLL_EVERY);
    }
    office.adopt(office.volume.with_sets_open())?;
    office.publish()
}

/// Says what new servers need, and warns if the loss of one host would cost a set several servers.
fn introduce(file: &Path, volume: &Volume, new: impl IntoIterator<Item = ServerId>) {
    let mut hosts = BTreeMap::<_, Vec<_>>::new();
    for (server, address) in volume.servers().zip(volume.addresses()) {
        let host = address.rsplit_once(':').unwrap_or_default().0;
        hosts.entry((server.set(), host)).or_default().push(server);
    }
    for ((set, host), servers) in hosts.into_iter().filter(|(_, servers)| servers.len() > 1) {
        let servers = name_servers(servers);
        eprintln!("sixfold: warning: {servers} share the host {host}, so set {set} cannot write without it");
    }
    say(format_args!("Start these servers, each with a copy of {} and its own credential:", file.display()));
    for server in new {
        let (address, path) =
            (&volume.addresses()[usize::from(server.0)], credential_path(file, Role::Server(server)));
        say(format_args!("  {address}  {}", path.display()));
    }
}
