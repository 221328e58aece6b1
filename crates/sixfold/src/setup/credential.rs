//! `sixfold credential`: who may use a volume.

use anyhow::{Result, bail, ensure};
use sixfold_net::credential_path;
use sixfold_proto::access::Role;

use super::risk::{self, Consent};
use super::{Args, Office};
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
    /// Make a credential good for nothing, and end the connections of those who use it.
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
    let mut office = Office::open(&args.volume)?;
    match args.command {
        Command::Issue { name, role } => {
            let path = credential_path(&args.volume, &name);
            match issue(&office, &name, role)? {
                true => say(format_args!("Wrote {}.", path.display())),
                false => {
                    say(format_args!("Kept {}, which is a good {role} credential already.", path.display()))
                }
            }
        }
        Command::Revoke { name, consent } => revoke(&mut office, &name, consent)?,
        Command::List => {
            for name in office.names()? {
                let badge = office.badge(&name)?;
                let note = if office.volume.has_revoked(badge.credential) { " (revoked)" } else { "" };
                say(format_args!("{}  {:10} {name}{note}", badge.credential, badge.role.to_string()));
            }
        }
    }
    Ok(())
}

fn issue(office: &Office, name: &str, role: Role) -> Result<bool> {
    if let Role::Server(server) = role {
        ensure!(office.volume.address(server).is_some(), "the volume has no server {server}");
        // Two processes that both passed for one server could each grant the same lock.
        if let Some((other, _)) = office.good_credentials(role)?.iter().find(|(other, _)| other != name) {
            bail!(
                "server {server} has the credential {other}; use `sixfold volume replace` to give it another"
            );
        }
    }
    office.issue(name, role)
}

fn revoke(office: &mut Office, name: &str, consent: Consent) -> Result<()> {
    let (badge, held) = (office.badge(name)?, office.synchronize()?);
    // A server's credential is of use only in its own set.
    let server = if let Role::Server(server) = badge.role { Some(server) } else { None };
    let server = server.filter(|&server| office.volume.address(server).is_some());
    let mut sets = office.open_sets();
    sets.retain(|&set| server.is_none_or(|server| server.set() == set));
    if !office.volume.has_revoked(badge.credential) {
        let loss = server.map(|server| risk::of_losing(office, server)).transpose()?.flatten();
        consent.ask(risk::of_going_unheard(&held, &sets, server).into_iter().chain(loss))?;
        office.adopt(office.volume.with_revoked(badge.credential))?;
    }
    office.publish(&sets)?;
    if let Some(server) = server {
        say(format_args!("Server {server} is shut out. Next: `sixfold volume replace {server} HOST`."));
    }
    Ok(())
}
