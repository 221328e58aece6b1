//! `sixfold volume`: which servers a volume has. Each change says what to do next.

use std::collections::BTreeMap;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use sixfold_cluster::{Volume, credential_path};
use sixfold_protocol::access::Role;
use sixfold_protocol::query::Health;
use sixfold_protocol::{SET_SIZE, ServerId, SetId, VolumeId};
use sixfold_transport::random;

use super::admin_dir::Held;
use super::credential::outwait;
use super::risk::{self, Consent};
use super::{AdminDir, Args};
use crate::access::address;
use crate::advice::command;
use crate::process::say;
use crate::survey::{POLL_EVERY, Survey};
use crate::words::name_servers;

/// How long new servers get to start, and to find each other.
const START_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Make a volume file and its credentials.
    Create {
        /// The servers. Each six in a row are a set.
        #[arg(value_name = "HOST[:PORT]", required = true, value_delimiter = ',')]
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
        #[command(flatten)]
        consent: Consent,
    },
    /// Add six servers. They take no files until `sixfold volume open`.
    AddSet {
        /// Where they will listen.
        #[arg(value_name = "HOST[:PORT]", required = true, value_delimiter = ',')]
        addresses: Vec<String>,
        #[command(flatten)]
        consent: Consent,
    },
    /// Let new files go to the sets that have been added, now that their servers are running.
    Open {
        #[command(flatten)]
        consent: Consent,
    },
}

pub(crate) fn run(Args { volume: file, command }: Args<Command>) -> Result<()> {
    match command {
        Command::Create { addresses } => create(&file, &listed(&addresses)?),
        Command::Show => show(AdminDir::open(&file)?),
        Command::Replace { server, address, consent } => replace(&file, ServerId(server), address, consent),
        Command::AddSet { addresses, consent } => add_set(&file, &listed(&addresses)?, consent),
        Command::Open { consent } => open(AdminDir::open(&file)?, consent),
    }
}

/// A comma and a space between two addresses leave an empty word.
fn listed(words: &[String]) -> Result<Vec<String>> {
    words.iter().map(|word| word.trim()).filter(|word| !word.is_empty()).map(address).collect()
}

fn create(file: &Path, addresses: &[String]) -> Result<()> {
    let is_made = file.exists() && AdminDir::open(file).is_ok_and(|it| it.volume().addresses() == addresses);
    if !is_made {
        AdminDir::create(file, Volume::new(VolumeId(random()), addresses)?.with_snapshot_schedule())?;
    }
    let volume = Volume::load(file)?;
    match is_made {
        true => say(format_args!(
            "Kept volume {}, which this folder has already, with these servers.",
            volume.id()
        )),
        false => say(format_args!("Made volume {}.", volume.id())),
    }
    if !is_made {
        let minutes = sixfold_fs::snapshots::USUAL_INTERVAL.as_secs() / 60;
        say(format_args!(
            "Its servers take a snapshot every {minutes} min; `sixfold snapshot schedule` changes that."
        ));
    }
    introduce(file, &volume, volume.servers());
    let client = credential_path(file, Role::Client);
    say(format_args!("Clients need only {}, and the address of any server.", client.display()));
    Ok(())
}

fn show(mut admin_dir: AdminDir) -> Result<()> {
    let (held, volume) = (admin_dir.synchronize()?, admin_dir.volume());
    say(format_args!(
        "Volume {}, version {}. Its level is {}.",
        volume.id(),
        volume.version(),
        volume.stage().level
    ));
    let informed =
        Vec::from_iter(volume.servers().filter(|it| held[usize::from(it.0)].as_ref() == Ok(volume)));
    let saved = admin_dir.access()?.saved_on(&informed);
    for ((server, address), held) in volume.servers().zip(volume.addresses()).zip(held) {
        let mut state = held.map_or_else(|cause| cause, |theirs| format!("has version {}", theirs.version()));
        if informed.contains(&server) && !saved.contains(&server) {
            state += ", but has not saved it; check that its disk has room";
        }
        let note = if usize::from(server.set().0) < volume.open_sets() { "" } else { " (not open yet)" };
        say(format_args!("  set {}{note}, server {server} at {address}: {state}", server.set()));
    }
    Ok(())
}

fn replace(file: &Path, server: ServerId, address: String, consent: Consent) -> Result<()> {
    let (mut admin_dir, index, role) = (AdminDir::open(file)?, usize::from(server.0), Role::Server(server));
    let held = admin_dir.synchronize()?;
    let old = held.get(index).with_context(|| format!("the volume has no server {server}"))?;
    let is_there = admin_dir.volume().addresses()[index] == address;
    let hint = if is_there { ". If that is the new one, nothing is left to do" } else { "" };
    ensure!(old.is_err(), "server {server} is still running; stop it first{hint}");
    let mut addresses = admin_dir.volume().addresses().to_vec();
    addresses[index] = address;
    let mut next = admin_dir.volume().with_addresses(&addresses)?;
    for (_, old) in admin_dir.good_credentials(role)? {
        next = next.with_revoked(old);
    }
    // Fail now if the new credential's name is taken.
    admin_dir.can_keep(&role.to_string(), role)?;

    // A server's credential is an admin's at every set. So the old one must be shut out of them all before there can be a
    // new one, except where the operator vouches for that.
    let mut must_hear = admin_dir.open_sets();
    let unheard = risk::of_going_unheard(&held, &must_hear, Some(server));
    must_hear.retain(|&set| risk::of_going_unheard(&held, &[set], Some(server)).is_empty());
    consent.ask(unheard.into_iter().chain(risk::of_losing(&admin_dir, server)?))?;
    let appointed = admin_dir.appoint(next, &[server])?;
    let unheard = admin_dir
        .publish(&must_hear)
        .context("the new server has no credential yet; run this command again")?;
    outwait(unheard.into_iter().filter(|&unheard| unheard != server));
    admin_dir.hand_out(appointed)?;
    say(format_args!(
        "Every earlier credential of server {server} is revoked, even one that was never used."
    ));
    introduce(file, admin_dir.volume(), [server]);
    say(format_args!("It fills itself from the others; {} shows how far it is.", command("heal")));
    Ok(())
}

fn add_set(file: &Path, addresses: &[String], consent: Consent) -> Result<()> {
    ensure!(addresses.len() == SET_SIZE, "a set has {SET_SIZE} servers, not {}", addresses.len());
    let mut admin_dir = AdminDir::open(file)?;
    let (held, sets) = (admin_dir.synchronize()?, admin_dir.open_sets());
    let mut open = admin_dir.volume().addresses().chunks(SET_SIZE).take(sets.len());
    if let Some(set @ 1..) = open.position(|theirs| theirs == addresses) {
        say(format_args!("These servers are set {set} already, and it is open."));
        return Ok(());
    }
    // An earlier try may have added the set, and stopped before it had made the credentials.
    let mut waiting = admin_dir.volume().addresses().chunks(SET_SIZE).enumerate().skip(sets.len());
    let begun = waiting.find(|(_, theirs)| *theirs == addresses).map(|(set, _)| set);
    let added = SetId(begun.unwrap_or(admin_dir.volume().sets()) as u16);
    let grown = [admin_dir.volume().addresses(), if begun.is_some() { &[] } else { addresses }].concat();
    let (next, mut lacking) = (admin_dir.volume().with_addresses(&grown)?, Vec::new());
    for server in added.servers() {
        let role = Role::Server(server);
        if !admin_dir.can_keep(&role.to_string(), role)? || begun.is_none() {
            lacking.push(server);
        }
    }
    if begun.is_none() {
        consent.ask(risk::of_going_unheard(&held, &sets, None))?;
    }
    if !lacking.is_empty() {
        let appointed = admin_dir.appoint(next, &lacking)?;
        admin_dir.hand_out(appointed)?;
    }
    introduce(file, admin_dir.volume(), added.servers());
    say(format_args!("Then run {}.", command("volume open")));
    admin_dir.publish(&sets).map(drop)
}

fn open(mut admin_dir: AdminDir, consent: Consent) -> Result<()> {
    let started = Instant::now();
    let held = loop {
        let held = admin_dir.synchronize()?;
        let Some((server, cause)) = first_unready(&admin_dir, &held)? else { break held };
        ensure!(started.elapsed() < START_PATIENCE, "server {server} is not ready: {cause}");
        thread::sleep(POLL_EVERY);
    };
    if admin_dir.volume().open_sets() < admin_dir.volume().sets() {
        consent.ask(risk::of_going_unheard(&held, &admin_dir.open_sets(), None))?;
        admin_dir.adopt(admin_dir.volume().with_sets_open())?;
    }
    admin_dir.publish(&admin_dir.open_sets())?;
    say("Every set is open.");
    Ok(())
}

/// The first server of the sets that are not open yet which could not take a file now, and why.
fn first_unready(admin_dir: &AdminDir, held: &Held) -> Result<Option<(ServerId, String)>> {
    let volume = admin_dir.volume();
    let added = Vec::from_iter(volume.servers().skip(volume.open_sets() * SET_SIZE));
    let is_silent = |&server: &ServerId| Some((server, held[usize::from(server.0)].clone().err()?));
    if let Some(silent) = added.iter().find_map(is_silent) {
        return Ok(Some(silent));
    }
    let healths = Survey::start(&admin_dir.access()?)?.health_of(&added);
    Ok(added.into_iter().zip(healths).find_map(|(server, health)| {
        let cause = match health {
            Ok(health) if health.is_in_sync() => return None,
            Ok(Health { loss: Some(loss), .. }) => format!(
                "its store has to catch up, because {loss}. The servers of a new set must be started on empty \
                 folders, with --format=new"
            ),
            Ok(_) => format!("it is not in sync with the rest of its set; see {}", command("status")),
            Err(absence) => absence.to_string(),
        };
        Some((server, cause))
    }))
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
