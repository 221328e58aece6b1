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
                let principal = admin_dir.principal(&name)?;
                let note =
                    if admin_dir.volume().has_revoked(principal.credential) { " (revoked)" } else { "" };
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
    }
    admin_dir.issue(name, role)
}

fn revoke(admin_dir: &mut AdminDir, name: &str, consent: Consent) -> Result<()> {
    let (principal, held) = (admin_dir.principal(name)?, admin_dir.synchronize()?);
    // A server's credential is of use only in its own set.
    let server = if let Role::Server(server) = principal.role { Some(server) } else { None };
    let server = server.filter(|&server| admin_dir.volume().address(server).is_some());
    let mut sets = admin_dir.open_sets();
    sets.retain(|&set| server.is_none_or(|server| server.set() == set));
    if !admin_dir.volume().has_revoked(principal.credential) {
        let loss = server.map(|server| risk::of_losing(admin_dir, server)).transpose()?.flatten();
        consent.ask(risk::of_going_unheard(&held, &sets, server).into_iter().chain(loss))?;
        admin_dir.adopt(admin_dir.volume().with_revoked(principal.credential))?;
    }
    admin_dir.publish(&sets)?;
    if let Some(server) = server {
        say(format_args!("Server {server} is shut out. Next: `sixfold volume replace {server} HOST`."));
    }
    Ok(())
}
