//! The options by which a command finds a volume, and proves who runs it.

use std::net::Ipv6Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sixfold_cluster::{Access, Credential, Volume, credential_path};
use sixfold_protocol::access::Role;

use crate::{advice, trust};

const USUAL_PORT: u16 = 7400;

#[derive(Clone, clap::Args)]
#[group(skip)]
pub(crate) struct Args {
    /// The volume file.
    #[arg(long, value_name = "FILE", required_unless_present = "server")]
    volume: Option<PathBuf>,
    /// Learn the volume from a server instead. Give several, with commas, in case one is down.
    #[arg(long, value_name = "HOST[:PORT]", value_delimiter = ',', value_parser = address)]
    #[arg(conflicts_with = "volume", requires = "credential")]
    server: Vec<String>,
    /// The credential [default: the usual one, in the folder `credentials` beside the volume file].
    #[arg(long, value_name = "FILE")]
    credential: Option<PathBuf>,
}

/// The options of every command that tells an administrator something.
#[derive(clap::Args)]
pub(crate) struct Inquiry {
    #[command(flatten)]
    pub(crate) access: Args,
    /// Print one report as JSON, for a script.
    #[arg(long)]
    pub(crate) json: bool,
}

impl Args {
    /// For a command that only an administrator may run.
    pub(crate) fn as_admin(&self) -> Result<Access> {
        let access = self.load(Role::Admin)?;
        let role = access.principal().role;
        ensure!(role >= Role::Admin, "this command takes an admin credential, not a {role} one");
        Ok(access)
    }

    /// Unless a credential has been named, it is the one that is kept for the role `usual`.
    pub(crate) fn load(&self, usual: Role) -> Result<Access> {
        advice::remember(self.volume.as_deref(), &self.server, self.credential.as_deref());
        let volume = self.volume.as_deref().map(load_volume).transpose()?;
        let kept = self.volume.as_ref().map(|file| credential_path(file, usual));
        let credential = load_credential(&self.credential.clone().or(kept).context("name a credential")?)?;
        Ok(match volume {
            Some(volume) => Access::new(volume, credential)?,
            None => Access::fetch(&self.server, credential)?,
        })
    }
}

pub(crate) fn load_volume(file: &Path) -> Result<Volume> {
    trust::check_file(file)?;
    Ok(Volume::load(file)?)
}

pub(crate) fn load_credential(file: &Path) -> Result<Credential> {
    trust::check_file(file)?;
    Ok(Credential::load(file)?)
}

/// Reads a server's address from the command line, where the port may be left out.
pub(crate) fn address(text: &str) -> Result<String> {
    let is_plain = |sign: char| sign.is_alphanumeric() || ".-_:[]%".contains(sign);
    ensure!(text.chars().all(is_plain), "{text:?} is not of the form HOST or HOST:PORT");
    // Its last part would pass for a port.
    if text.parse::<Ipv6Addr>().is_ok() {
        return Ok(format!("[{text}]:{USUAL_PORT}"));
    }
    let has_port = text.contains(':') && !text.ends_with(']');
    Ok(if has_port { text.into() } else { format!("{text}:{USUAL_PORT}") })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_part_of_an_ipv6_address_is_taken_for_a_port() {
        let read = ["fd00::1", "[fd00::1]", "[fd00::1]:9"].map(|text| address(text).unwrap());
        assert_eq!(read, ["[fd00::1]:7400", "[fd00::1]:7400", "[fd00::1]:9"]);
    }
}
