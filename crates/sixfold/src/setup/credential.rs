//! `sixfold credential`: who may use a volume.

use anyhow::{Result, bail, ensure};
use sixfold_cluster::credential_path;
use sixfold_protocol::access::Role;

use super::risk::{self, Consent};
use super::{AdminDir, Args};
use crate::process::say;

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
                "server {server} has the credential {other}; use `sixfold volume replace` to give it another"
            );
        }
        // A credential that this folder lacks may be in use all the same.
        ensure!(
            admin_dir.can_keep(name, role)?,
            "use `sixfold volume replace` to give server {server} a credential"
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
    admin_dir.publish(&sets)?;
    if let Some(server) = server {
        say(format_args!("Server {server} is shut out. Next: `sixfold volume replace {server} HOST`."));
    }
    Ok(())
}
