//! `sixfold credential`: who may use a volume.

use std::thread;

use anyhow::{Result, bail, ensure};
use sixfold_cluster::credential_path;
use sixfold_protocol::ServerId;
use sixfold_protocol::access::Role;
use sixfold_protocol::timing::REVOKED_WITHIN;

use super::risk::{self, Consent};
use super::{AdminDir, Args};
use crate::advice::command;
use crate::process::say;
use crate::words::name_servers;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Make a credential. It works at once, and any number of machines may share it.
    Issue {
        /// What to call it.
        name: String,
        /// What it allows: read-only, client or admin.
        #[arg(long, default_value_t = Role::Client)]
        role: Role,
    },
    /// Make a credential invalid, and end the connections of those who use it.
    Revoke {
        /// What it is called.
        name: String,
        #[command(flatten)]
        consent: Consent,
    },
    /// List the credentials that have been issued.
    List,
}

pub(crate) fn run(args: Args<Command>) -> Result<()> {
    let mut admin_dir = AdminDir::open(&args.volume)?;
    match args.command {
        Command::Issue { name, role } => {
            let path = credential_path(&args.volume, &name);
            match issue(&admin_dir, &name, role)? {
                true => say(format_args!("Wrote {}.", path.display())),
                false => {
                    say(format_args!("Kept {}, which is a good {role} credential already.", path.display()))
                }
            }
        }
        Command::Revoke { name, consent } => revoke(&mut admin_dir, &name, consent)?,
        Command::List => {
            for name in admin_dir.names()? {
                let credential = admin_dir.credential(&name)?;
                let principal = credential.principal();
                let note = if credential.is_revoked(admin_dir.volume()) { " (revoked)" } else { "" };
                say(format_args!("{}  {:10} {name}{note}", principal.credential, principal.role.to_string()));
            }
        }
    }
    Ok(())
}

fn issue(admin_dir: &AdminDir, name: &str, role: Role) -> Result<bool> {
    if let Role::Server(server) = role {
        ensure!(admin_dir.volume().address(server).is_some(), "the volume has no server {server}");
        // Two processes that both passed for one server could each grant the same lock.
        if let Some((other, _)) = admin_dir.good_credentials(role)?.iter().find(|(other, _)| other != name) {
            bail!(
                "server {server} has the credential {other}; use {} to give it another",
                command(format!("volume replace {server} HOST"))
            );
        }
        // A credential that this folder lacks may be in use all the same.
        ensure!(
            admin_dir.can_keep(name, role)?,
            "use {} to give server {server} a credential",
            command(format!("volume replace {server} HOST"))
        );
    }
    admin_dir.issue(name, role)
}

fn revoke(admin_dir: &mut AdminDir, name: &str, consent: Consent) -> Result<()> {
    let (principal, held) = (admin_dir.credential(name)?.principal(), admin_dir.synchronize()?);
    let (volume, sets) = (admin_dir.volume(), admin_dir.open_sets());
    let server = if let Role::Server(server) = principal.role { Some(server) } else { None };
    let server = server.filter(|&server| volume.address(server).is_some());
    // The usual name stands for the server, which may have been given a credential that this folder lacks.
    let named = server.filter(|_| name == principal.role.to_string());
    let credential = named.and_then(|it| volume.server_credential(it)).unwrap_or(principal.credential);
    let next =
        named.map_or_else(|| volume.with_revoked(credential), |it| volume.with_shut_out(it, credential));
    if volume.keeps_revocations_of(&next) {
        say(format_args!("The credential {credential} was revoked already."));
    } else {
        let loss = server.map(|server| risk::of_losing(admin_dir, server)).transpose()?.flatten();
        consent.ask(risk::of_going_unheard(&held, &sets, server).into_iter().chain(loss))?;
        admin_dir.adopt(next)?;
    }
    let unheard = admin_dir.publish(&sets)?;
    outwait(unheard.into_iter().filter(|&unheard| Some(unheard) != server));
    if let Some(server) = server {
        say(format_args!(
            "Server {server} is shut out. Next: {}.",
            command(format!("volume replace {server} HOST"))
        ));
    }
    Ok(())
}

/// Waits until the servers that a published revocation has not reached have either heard of it, or stopped
/// serving.
pub(super) fn outwait(unheard: impl IntoIterator<Item = ServerId>) {
    let unheard = Vec::from_iter(unheard);
    if !unheard.is_empty() {
        let (unheard, seconds) = (name_servers(unheard), REVOKED_WITHIN.as_secs());
        say(format_args!("Waiting {seconds} s for {unheard} to hear of that, or to stop serving."));
        thread::sleep(REVOKED_WITHIN);
    }
}
