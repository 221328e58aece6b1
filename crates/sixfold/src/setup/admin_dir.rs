//! The administrator's folder, from which a volume is made and changed.
//!
//! ```text
//! volume.toml                 the newest description
//! credentials/authority.pem   the key that signs credentials and descriptions
//! credentials/NAME.pem        each credential that has been issued
//! ```
//!
//! A command may be killed between any two writes, so each step is either skipped or harmless when it is run again.
//!
//! The folder may have been restored from a backup, so a command that changes the volume first learns what the servers have.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use sixfold_cluster::{
    Access, Authority, CREDENTIALS_MAX, Credential, Volume, credential_path, replace_file,
};
use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::{CredentialId, READ_QUORUM, SET_SIZE, ServerId, SetId};

use crate::access::{load_credential, load_volume};
use crate::advice::{self, command};
use crate::process::say;
use crate::trust;
use crate::words::name_servers;

pub(crate) const AUTHORITY: &str = "authority";
/// The volume file while the volume is being made. As long as it exists, nobody can have used the credentials
/// beside it.
const UNFINISHED: &str = "unfinished-volume.toml";

/// The description that each server holds, or why it did not say.
pub(crate) type Held = Vec<Result<Volume, String>>;

/// Servers, and the texts of their new credentials.
pub(crate) struct Appointed(Vec<(ServerId, String)>);

pub(crate) struct AdminDir {
    file: PathBuf,
    volume: Volume,
    authority: Authority,
    /// Keeps two commands from making different descriptions with one version.
    _lock: File,
}

impl AdminDir {
    /// Makes the credentials of a new volume, and last of all its file. What an interrupted try left is replaced.
    pub(crate) fn create(file: &Path, volume: Volume) -> Result<Self> {
        let refuse =
            |taken: &Path| anyhow!("{} exists already; a new volume needs its own folder", taken.display());
        let check_file = || if file.exists() { Err(refuse(file)) } else { Ok(()) };
        let (folder, authority) = (folder(file), Authority::generate(volume.id()));
        check_file()?;
        trust::make_folder(&folder, 0o700)?;
        let first = [Role::Admin, Role::Client, Role::ReadOnly].map(|role| (authority.new_id(), role));
        let volume = volume.with_first_issued(first.map(|(id, role)| (id, role.to_string())));
        let admin_dir =
            Self { file: file.into(), volume: authority.sign(volume), authority, _lock: lock(file)? };
        // Another command may have made a volume while this one waited for the lock.
        check_file()?;
        let unfinished = folder.join(UNFINISHED);
        for old in files_ending_in("pem", &folder)? {
            ensure!(unfinished.exists(), refuse(&old));
            fs::remove_file(old)?;
        }
        admin_dir.volume.save(&unfinished)?;
        write_secret(&credential_path(file, AUTHORITY), &admin_dir.authority.key())?;
        let servers = admin_dir.volume.servers().map(|it| (admin_dir.authority.new_id(), Role::Server(it)));
        for (id, role) in first.into_iter().chain(servers) {
            write_secret(&credential_path(file, role), &admin_dir.authority.issue_as(id, role))?;
        }
        let moved = fs::rename(&unfinished, file).and_then(|()| File::open(folder.join(".."))?.sync_all());
        moved.with_context(|| format!("cannot write {}", file.display()))?;
        Ok(admin_dir)
    }

    pub(crate) fn open(file: &Path) -> Result<Self> {
        advice::remember(Some(file), &[], None);
        trust::check_folder(&folder(file))?;
        trust::check_file(&credential_path(file, AUTHORITY))?;
        let (_lock, volume) = (lock(file)?, load_volume(file)?);
        let authority = Authority::load(volume.id(), &credential_path(file, AUTHORITY))?;
        Ok(Self { file: file.into(), volume, authority, _lock })
    }

    /// Writes a volume file for a volume that is not running, with a signature if the authority's key is at hand. Nodes
    /// that all read this very file need none.
    pub(crate) fn rewrite(file: &Path, volume: Volume) -> Result<()> {
        match credential_path(file, AUTHORITY).exists() {
            true => Self::open(file)?.adopt(volume),
            false => Ok(volume.save(file)?),
        }
    }

    /// The newest description that this folder has.
    pub(crate) fn volume(&self) -> &Volume {
        &self.volume
    }

    /// Writes a new credential, which may take the name of one that is revoked. Returns false, and keeps the old one,
    /// if that is still good and has this role.
    ///
    /// The servers are told first, so that any copy of this folder can revoke it. Only a name's first credential does without them.
    pub(crate) fn issue(&mut self, name: &str, role: Role) -> Result<bool> {
        let held = self.synchronize()?;
        if self.can_keep(name, role)? {
            return Ok(false);
        }
        ensure!(
            self.note_credentials_in_use()? < CREDENTIALS_MAX,
            "a volume can have {CREDENTIALS_MAX} credentials; revoke some first"
        );
        let credential = self.authority.new_id();
        let is_first = !credential_path(&self.file, name).exists() && self.recorded_as(name).is_empty();
        let is_in_reach = held[..SET_SIZE].iter().flatten().count() >= READ_QUORUM;
        let names = self.to_record()?.chain([(credential, name.into())]);
        match self.volume.with_issued(names) {
            Some(next) if is_in_reach => {
                self.adopt(next)?;
                self.publish(&[SetId(0)])
                    .context("no credential has been written; run this command again")?;
            }
            Some(_) if is_first => eprintln!(
                "sixfold: warning: too few servers answer, so only this folder knows of {name}; back it up"
            ),
            Some(_) => bail!(
                "{name} has been issued before, and too few servers of set 0 answer to put another on record. \
                 Bring them back first, or choose another name"
            ),
            None => {}
        }
        write_secret(&credential_path(&self.file, name), &self.authority.issue_as(credential, role))?;
        Ok(true)
    }

    /// The good credentials in the folder that are not servers', each with its name.
    pub(crate) fn to_record(&self) -> Result<impl Iterator<Item = (CredentialId, String)> + use<>> {
        let known = self.principals()?.into_iter().filter(|(_, it)| !matches!(it.role, Role::Server(_)));
        Ok(known.map(|(name, it)| (it.credential, name)))
    }

    /// Keeps the authority from giving a new credential the prefix of a good one. Gives how many prefixes are taken.
    fn note_credentials_in_use(&self) -> Result<usize> {
        let here = self.principals()?.into_iter().map(|(_, it)| it.credential);
        Ok(self.authority.note_in_use(here.chain(self.volume.good_credentials())))
    }

    /// The credentials that the description has under this name, revoked or not.
    pub(crate) fn recorded_as(&self, name: &str) -> BTreeSet<CredentialId> {
        self.volume.issued().filter(|(_, recorded)| *recorded == name).map(|(id, _)| id).collect()
    }

    /// Whether there is a good credential of this name and role. It is an error if a new one could not be issued.
    pub(crate) fn can_keep(&self, name: &str, role: Role) -> Result<bool> {
        let is_plain = |letter: char| letter.is_alphanumeric() || "-_.".contains(letter);
        ensure!(
            !name.is_empty() && name.chars().all(is_plain),
            "a name is made of letters, digits, and the marks - _ ."
        );
        let path = credential_path(&self.file, name);
        match load_credential(&path) {
            Ok(old) if old.is_revoked(&self.volume) => Ok(false),
            Ok(old) if old.principal().role == role => Ok(true),
            _ if path.exists() => {
                bail!("{} exists already; revoke it first, or choose another name", path.display())
            }
            _ => Ok(false),
        }
    }

    /// Adopts `next`, with a new credential for each of `servers`. Returns those credentials, for [`Self::hand_out`].
    /// If they are lost meanwhile, the next try revokes them.
    pub(crate) fn appoint(&mut self, mut next: Volume, servers: &[ServerId]) -> Result<Appointed> {
        self.note_credentials_in_use()?;
        let appoint = |&server: &ServerId| (server, self.authority.appoint(server, &mut next));
        let appointed = Appointed(servers.iter().map(appoint).collect());
        self.adopt(next).map(|()| appointed)
    }

    pub(crate) fn hand_out(&self, Appointed(credentials): Appointed) -> Result<()> {
        let path = |server| credential_path(&self.file, Role::Server(server));
        credentials.into_iter().try_for_each(|(server, text)| write_secret(&path(server), &text))
    }

    /// The credentials in the folder that have this role and have not been revoked.
    pub(crate) fn good_credentials(&self, role: Role) -> Result<Vec<(String, CredentialId)>> {
        let with_role = self.principals()?.into_iter().filter(|(_, it)| it.role == role);
        Ok(with_role.map(|(name, it)| (name, it.credential)).collect())
    }

    /// The name and the holder of each credential in the folder that has not been revoked.
    pub(crate) fn principals(&self) -> Result<Vec<(String, Principal)>> {
        let good = |name: String| {
            let credential = self.credential(&name).ok().filter(|it| !it.is_revoked(&self.volume))?;
            Some((name, credential.principal()))
        };
        Ok(self.names()?.into_iter().filter_map(good).collect())
    }

    pub(crate) fn credential(&self, name: &str) -> Result<Credential> {
        load_credential(&credential_path(&self.file, name))
    }

    /// The names of the credentials, in order.
    pub(crate) fn names(&self) -> Result<Vec<String>> {
        let files = files_ending_in("pem", &folder(&self.file))?;
        let names = files.iter().filter_map(|file| Some(file.file_stem()?.to_str()?.to_owned()));
        let mut names: Vec<_> = names.filter(|name| name != AUTHORITY).collect();
        names.sort();
        Ok(names)
    }

    /// Issues an admin credential for this command alone, so that the command can revoke any credential that is
    /// on disk.
    pub(crate) fn access(&self) -> Result<Access> {
        Ok(Access::new(self.volume.clone(), self.authority.issue_in_memory(Role::Admin))?)
    }

    pub(crate) fn open_sets(&self) -> Vec<SetId> {
        (0..self.volume.open_sets() as u16).map(SetId).collect()
    }

    /// Brings the file and the servers to one description, which has all that any of them has.
    pub(crate) fn synchronize(&mut self) -> Result<Held> {
        if self.authority.sign(self.volume.clone()) != self.volume {
            // Only a file from before there were signatures has none. What is handed out can never be taken back.
            ensure!(
                !self.volume.is_signed(),
                "{} has been edited, and only commands may change it; nothing has been handed out. Undo the edit, or \
                 take the volume file of a server",
                self.file.display()
            );
            self.adopt(self.volume.clone())?;
        }
        let (held, ours) = (self.access()?.publish(), &self.volume);
        let is_news = |theirs: &&Volume| theirs.is_signed() && *theirs != ours && !ours.supersedes(theirs);
        let next = match held.iter().flatten().find(is_news) {
            None => {
                self.warn_of_unsigned_revocations(&held);
                return Ok(held);
            }
            Some(theirs) if theirs.supersedes(ours) => theirs.clone(),
            Some(theirs) => {
                eprintln!(
                    "sixfold: warning: another copy of this folder has changed the volume too; merging the changes"
                );
                ours.merged_with(theirs)
                    .context("cannot merge this folder's description with the servers'")?
            }
        };
        self.adopt(next)?;
        self.synchronize()
    }

    /// Those servers take no description that lacks their revocations. Only the operator can tell whether
    /// they are thieves.
    fn warn_of_unsigned_revocations(&self, held: &Held) {
        let has_more = |server: &ServerId| {
            held[usize::from(server.0)].as_ref().is_ok_and(|theirs| !self.volume.keeps_revocations_of(theirs))
        };
        let servers = Vec::from_iter(self.volume.servers().filter(has_more));
        if !servers.is_empty() {
            eprintln!(
                "sixfold: warning: nobody has signed the revocations on {}, and this folder lacks them. Read \
                 sixfold-volume.toml in such a server's data folder. If it is right, copy it to {} and run this command \
                 again. If not, delete it and restart that server",
                name_servers(servers),
                self.file.display()
            );
        }
    }

    /// Signs `volume`, and writes it to the volume file. No server is told yet.
    pub(crate) fn adopt(&mut self, volume: Volume) -> Result<()> {
        let volume = self.authority.sign(volume);
        volume.save(&self.file)?;
        self.volume = volume;
        Ok(())
    }

    /// Succeeds once four servers of each of `sets` have the description on disk. Every quorum then includes one of those
    /// servers, which refuses a revoked client and tells any other client of the change. Returns the rest of
    /// `sets`' servers, as far as they do not go by it yet.
    pub(crate) fn publish(&mut self, sets: &[SetId]) -> Result<Vec<ServerId>> {
        let (held, version) = (self.synchronize()?, self.volume.version());
        let is_informed = |server: &ServerId| held[usize::from(server.0)].as_ref() == Ok(&self.volume);
        let informed = Vec::from_iter(self.volume.servers().filter(is_informed));
        let saved = self.access()?.saved_on(&informed);
        say(format_args!("Version {version} is on {} of {} servers.", saved.len(), held.len()));
        for set in sets {
            ensure!(
                set.servers().filter(is_informed).count() >= READ_QUORUM,
                "too few servers of set {set} have version {version}. It will spread to them when they are \
                 back; {} says who has it",
                command("volume show")
            );
            ensure!(
                set.servers().filter(|server| saved.contains(server)).count() >= READ_QUORUM,
                "too few servers of set {set} have saved version {version}, so a restart could undo it. Check that \
                 the disks of {} have room, and run this command again",
                name_servers(set.servers().filter(|server| is_informed(server) && !saved.contains(server)))
            );
        }
        Ok(sets.iter().flat_map(|set| set.servers()).filter(|server| !is_informed(server)).collect())
    }
}

fn files_ending_in(extension: &str, folder: &Path) -> Result<Vec<PathBuf>> {
    let files = fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))?;
    let paths = files.flatten().map(|file| file.path());
    Ok(paths.filter(|path| path.extension().is_some_and(|found| found == extension)).collect())
}

fn folder(file: &Path) -> PathBuf {
    credential_path(file, AUTHORITY).with_file_name("")
}

fn lock(file: &Path) -> Result<File> {
    let folder = folder(file);
    let locked = File::open(&folder).and_then(|opened| opened.lock().map(|()| opened));
    let locked = locked.with_context(|| format!("cannot lock {}", folder.display()))?;
    // A command that was killed may have left a draft of a credential, which works but could never be revoked.
    files_ending_in("draft", &folder)?.into_iter().try_for_each(fs::remove_file)?;
    Ok(locked)
}

fn write_secret(path: &Path, text: &str) -> Result<()> {
    replace_file(path, text, 0o600).with_context(|| format!("cannot write {}", path.display()))
}
