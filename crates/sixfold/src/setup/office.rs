//! The administrator's folder, from which a volume is made and changed.
//!
//! ```text
//! volume.toml                 the newest description
//! credentials/authority.pem   the key that signs credentials
//! credentials/NAME.pem        each credential that has been issued
//! ```

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sixfold_net::{Access, Authority, Credential, Volume, credential_path, replace_file};
use sixfold_proto::access::{Badge, Role};
use sixfold_proto::{READ_QUORUM, SET_SIZE};

use crate::process::say;

const AUTHORITY: &str = "authority";

/// The description that each server holds, or why it did not say.
pub(crate) type Held = Vec<Result<Volume, String>>;

pub(crate) struct Office {
    file: PathBuf,
    pub(crate) volume: Volume,
    authority: Authority,
    /// Keeps two commands from making different descriptions with one version.
    _lock: File,
}

impl Office {
    /// Makes the credentials of a new volume, and last of all its file.
    pub(crate) fn create(file: &Path, volume: Volume) -> Result<Self> {
        let (key, authority) = (credential_path(file, AUTHORITY), Authority::generate(volume.id()));
        for taken in [file, &key] {
            ensure!(!taken.exists(), "{} exists already; a new volume needs its own folder", taken.display());
        }
        let folder = folder(file);
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&folder);
        made.with_context(|| format!("cannot make the folder {}", folder.display()))?;
        write_secret(&key, &authority.key())?;
        let office = Self { file: file.into(), volume, authority, _lock: lock(file)? };
        let servers = office.volume.servers().map(Role::Server);
        for role in [Role::Admin, Role::Client, Role::ReadOnly].into_iter().chain(servers) {
            office.issue(&role.to_string(), role)?;
        }
        office.volume.save(file)?;
        Ok(office)
    }

    pub(crate) fn open(file: &Path) -> Result<Self> {
        let (_lock, volume) = (lock(file)?, Volume::load(file)?);
        let authority = Authority::load(volume.id(), &credential_path(file, AUTHORITY))?;
        Ok(Self { file: file.into(), volume, authority, _lock })
    }

    /// Writes a new credential. It may take the name of one that is revoked.
    pub(crate) fn issue(&self, name: &str, role: Role) -> Result<PathBuf> {
        let is_plain = |letter: char| letter.is_alphanumeric() || "-_.".contains(letter);
        ensure!(name.chars().all(is_plain), "a name is made of letters, digits, and the marks - _ .");
        let path = credential_path(&self.file, name);
        ensure!(
            !path.exists() || self.badge(name).is_ok_and(|old| self.volume.has_revoked(old.credential)),
            "{} exists already; revoke it first, or choose another name",
            path.display()
        );
        write_secret(&path, &self.authority.issue(role))?;
        Ok(path)
    }

    pub(crate) fn badge(&self, name: &str) -> Result<Badge> {
        Ok(Credential::load(&credential_path(&self.file, name))?.badge())
    }

    /// The names of the credentials, in order.
    pub(crate) fn names(&self) -> Result<Vec<String>> {
        let files = fs::read_dir(folder(&self.file))?.flatten();
        let names =
            files.filter_map(|file| Some(file.file_name().to_str()?.strip_suffix(".pem")?.to_owned()));
        let mut names: Vec<_> = names.filter(|name| name != AUTHORITY).collect();
        names.sort();
        Ok(names)
    }

    /// Brings the file and the servers to the newest description that any of them has.
    pub(crate) fn synchronize(&mut self) -> Result<Held> {
        // A credential for the occasion, so that any kept one can be revoked.
        let held = Access::new(self.volume.clone(), self.authority.issue_in_memory(Role::Admin))?.publish();
        if let Some(newer) = held.iter().flatten().find(|theirs| theirs.supersedes(&self.volume)) {
            self.adopt(newer.clone())?;
            return self.synchronize();
        }
        Ok(held)
    }

    /// Makes `volume` the newest description, as far as this folder goes.
    pub(crate) fn adopt(&mut self, volume: Volume) -> Result<()> {
        volume.save(&self.file)?;
        self.volume = volume;
        Ok(())
    }

    /// Succeeds once four servers of each open set have the description. Nobody can then gather a quorum
    /// without meeting one of them.
    pub(crate) fn publish(&mut self) -> Result<()> {
        let (held, version) = (self.synchronize()?, self.volume.version());
        let informed = |held: &[_]| held.iter().filter(|theirs| **theirs == Ok(self.volume.clone())).count();
        say(format_args!("Version {version} is on {} of {} servers.", informed(&held), held.len()));
        for (set, held) in held.chunks(SET_SIZE).take(self.volume.open_sets()).enumerate() {
            ensure!(
                informed(held) >= READ_QUORUM,
                "too few servers of set {set} have version {version}. It will spread to them when they are \
                 back; `sixfold volume show` says who has it"
            );
        }
        Ok(())
    }
}

fn folder(file: &Path) -> PathBuf {
    credential_path(file, AUTHORITY).with_file_name("")
}

fn lock(file: &Path) -> Result<File> {
    let folder = folder(file);
    let locked = File::open(&folder).and_then(|opened| opened.lock().map(|()| opened));
    locked.with_context(|| format!("cannot lock {}", folder.display()))
}

fn write_secret(path: &Path, text: &str) -> Result<()> {
    replace_file(path, text, 0o600).with_context(|| format!("cannot write {}", path.display()))
}
