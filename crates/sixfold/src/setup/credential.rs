//! `sixfold credential`: who may use a volume.

use anyhow::Result;
use sixfold_proto::access::Role;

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
    },
    /// List the credentials that have been issued.
    List,
}

pub(crate) fn run(args: Args<Command>) -> Result<()> {
    let mut office = Office::open(&args.volume)?;
    match args.command {
        Command::Issue { name, role } => say(format_args!("Wrote {}.", office.issue(&name, role)?.display())),
        Command::Revoke { name } => {
            let credential = office.badge(&name)?.credential;
            office.synchronize()?;
            office.adopt(office.volume.with_revoked(credential))?;
            office.publish()?;
        }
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
