//! `sixfold credential`: who may use a volume.

use std::collections::{BTreeSet, HashMap};
use std::thread;

use anyhow::{Result, bail, ensure};
use sixfold_cluster::credential_path;
use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::timing::{FORWARD_OVER_AFTER, REVOKED_WITHIN};
use sixfold_protocol::{CredentialId, ServerId};

use super::admin_dir::Held;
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
            match issue(&mut admin_dir, &name, role)? {
                true => say(format_args!("Wrote {}.", path.display())),
                false => {
                    say(format_args!("Kept {}, which is a good {role} credential already.", path.display()))
                }
            }
        }
        Command::Revoke { name, consent } => revoke(&mut admin_dir, &name, consent)?,
        Command::List => list(&mut admin_dir)?,
    }
    Ok(())
}

fn list(admin_dir: &mut AdminDir) -> Result<()> {
    admin_dir.synchronize()?;
    let (volume, mut here) = (admin_dir.volume(), BTreeSet::new());
    for name in admin_dir.names()? {
        let credential = admin_dir.credential(&name)?;
        let principal = credential.principal();
        let note = if credential.is_revoked(volume) { " (revoked)" } else { "" };
        say(format_args!("{}  {:10} {name}{note}", principal.credential, principal.role.to_string()));
        here.insert(principal.credential);
    }
    for (id, name) in volume.issued().filter(|(id, _)| !here.contains(id) && !volume.has_revoked(*id)) {
        say(format_args!("{id}  {:10} {name} (good, but not in this folder)", "?"));
    }
    warn_of_shared_prefixes(admin_dir)
}

/// Releases up to 0.2.0 chose each credential's prefix at random.
pub(super) fn warn_of_shared_prefixes(admin_dir: &AdminDir) -> Result<()> {
    let mut by_prefix = HashMap::new();
    for (name, Principal { credential, .. }) in admin_dir.principals()? {
        let earlier = by_prefix.insert(credential.prefix(), (credential, name.clone()));
        if let Some((_, other)) = earlier.filter(|(id, _)| *id != credential) {
            eprintln!(
                "sixfold: warning: the holders of {other} and {name} can end each other's sessions; revoke one of \
                 the two, and issue it again"
            );
        }
    }
    Ok(())
}

fn issue(admin_dir: &mut AdminDir, name: &str, role: Role) -> Result<bool> {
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
        return Ok(false);
    }
    admin_dir.issue(name, role)
}

fn revoke(admin_dir: &mut AdminDir, name: &str, consent: Consent) -> Result<()> {
    let held = admin_dir.synchronize()?;
    // The name may have been given to a credential that this folder lacks. One whose file has been renamed goes by its new name.
    let mut credentials = admin_dir.recorded_as(name);
    admin_dir.principals()?.iter().for_each(|(_, it)| _ = credentials.remove(&it.credential));
    let is_here = admin_dir.names()?.iter().any(|it| it == name);
    ensure!(
        is_here || !credentials.is_empty(),
        "no credential is called {name}; {} shows them",
        command("credential list")
    );
    if is_here {
        let principal = admin_dir.credential(name)?.principal();
        if let Role::Server(server) = principal.role
            && admin_dir.volume().address(server).is_some()
        {
            return revoke_server(admin_dir, name, (server, principal.credential), &held, consent);
        }
        credentials.insert(principal.credential);
    }
    let (volume, sets) = (admin_dir.volume(), admin_dir.open_sets());
    let is_on_record = volume.issued().any(|(id, _)| credentials.contains(&id));
    let is_news = credentials.iter().any(|id| !volume.has_revoked(*id));
    if is_news {
        consent.ask(risk::of_going_unheard(&held, &sets, None))?;
        admin_dir.adopt(volume.with_name_revoked(name, &credentials))?;
    } else {
        credentials.iter().for_each(|id| say(format_args!("The credential {id} was revoked already.")));
    }
    outwait(admin_dir.publish(&sets)?);
    ensure!(
        is_news || is_on_record,
        "that was before the volume kept a record of credentials, which takes level 3. So if this folder has been \
         restored, {name} may have been issued again, and still be good. To revoke that one, put a copy of its file here"
    );
    Ok(())
}

fn revoke_server(
    admin_dir: &mut AdminDir,
    name: &str,
    (server, in_file): (ServerId, CredentialId),
    held: &Held,
    consent: Consent,
) -> Result<()> {
    let (volume, sets) = (admin_dir.volume(), admin_dir.open_sets());
    // The usual name stands for the server, which may have been given a credential that this folder lacks.
    let is_usual = name == Role::Server(server).to_string();
    let credential = volume.server_credential(server).filter(|_| is_usual).unwrap_or(in_file);
    let next =
        if is_usual { volume.with_shut_out(server, credential) } else { volume.with_revoked(credential) };
    if volume.keeps_revocations_of(&next) {
        say(format_args!("The credential {credential} was revoked already."));
    } else {
        let loss = risk::of_losing(admin_dir, server)?;
        consent.ask(risk::of_going_unheard(held, &sets, Some(server)).into_iter().chain(loss))?;
        admin_dir.adopt(next)?;
    }
    outwait(admin_dir.publish(&sets)?.into_iter().filter(|&unheard| unheard != server));
    say(format_args!(
        "Server {server} is shut out. Next: {}.",
        command(format!("volume replace {server} HOST"))
    ));
    Ok(())
}

/// Waits until the servers that a published revocation has not reached have either heard of it, or stopped
/// serving. Then waits until no change that a server has taken from the credential can still start.
pub(super) fn outwait(unheard: impl IntoIterator<Item = ServerId>) {
    let unheard = Vec::from_iter(unheard);
    if !unheard.is_empty() {
        let (unheard, seconds) = (name_servers(unheard), REVOKED_WITHIN.as_secs());
        say(format_args!("Waiting {seconds} s for {unheard} to hear of that, or to stop serving."));
        thread::sleep(REVOKED_WITHIN);
    }
    thread::sleep(FORWARD_OVER_AFTER);
}
