//! The volume's description, which tells every node where the servers are and which credentials are revoked.
//!
//! ```toml
//! id = "5f0c2a9e41d7b368"
//! version = 3
//! sets = [["a:7400", "b:7400", "c:7400", "d:7400", "e:7400", "f:7400"]]
//! revoked = ["9d1e6a0b7c55f2e4"]
//! level = 5
//! floor = 5
//! signature = "c41f..."
//! issued_signature = "7be0..."
//!
//! [server_credentials]
//! 3 = "07b3e1d09a6c4f28"
//!
//! [issued]
//! 9d1e6a0b7c55f2e4 = "farm"
//! ```
//!
//! Every change raises the version, and is signed by the volume's authority. A node goes by the highest
//! signed version that it is shown, but never by one that would undo a revocation.

mod merge;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use sixfold_format::{Map, Sparse};
use sixfold_protocol::level::{Level, Stage};
use sixfold_protocol::wire::{self, Form, Malformed};
use sixfold_protocol::{CredentialId, SET_SIZE, ServerId, SetId, VolumeId};
use sixfold_transport::random;

use crate::release::stage_in_force;

/// One version of a volume's description.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Volume {
    id: VolumeId,
    version: u64,
    addresses: Vec<String>,
    /// The last few sets, whose servers may not be running yet.
    waiting_sets: usize,
    revoked: BTreeSet<CredentialId>,
    /// The one credential of each server that has been replaced or added.
    server_credentials: BTreeMap<ServerId, CredentialId>,
    /// The name of each credential that has been issued or revoked since level 3, unless it is a server's.
    issued: BTreeMap<CredentialId, String>,
    // Saves the cost of encryption: a round trip of 2 KiB took 11.2 µs of CPU instead of 14.1, and one of 1 MiB 1.1 ms
    // instead of 1.9. Off because anybody on the network could then read and alter files. Turn it on only to measure
    // that cost. See journal/decisions/encryption.md.
    insecure: bool,
    /// The servers take snapshots on a schedule, unless the catalog of snapshots says otherwise.
    snapshots: bool,
    stage: Stage,
    /// In hexadecimal. Only a credential can tell whether it is the authority's.
    signature: Option<String>,
    /// This one covers `issued` too, if that has anything. Release 0.2.0 skips both, and must still be able to verify the rest.
    issued_signature: Option<String>,
}

/// Why a description of a volume cannot be used.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum VolumeError {
    #[error("cannot use the volume file {}: {cause}", path.display())]
    File { path: PathBuf, cause: Box<VolumeError> },
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("{0}")]
    Id(String),
    #[error("a volume has 1 to {max} sets, not {0}", max = SetId::COUNT_MAX)]
    SetCount(usize),
    #[error("set {set} has {servers} servers, but a set has {SET_SIZE}")]
    SetSize { set: usize, servers: usize },
    #[error("the address {0:?} is not of the form HOST:PORT")]
    Address(String),
    #[error("two servers have the address {0}")]
    SharedAddress(String),
    #[error("a volume's level is at least 1 and at most its floor, which is {}, not {}", .0.floor, .0.level)]
    Stage(Stage),
}

/// The layout of the volume file.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Text {
    id: String,
    version: u64,
    sets: Vec<Vec<String>>,
    waiting_sets: usize,
    revoked: Vec<String>,
    insecure: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    snapshots: bool,
    #[serde(skip_serializing_if = "is_first")]
    level: Level,
    #[serde(skip_serializing_if = "is_first")]
    floor: Level,
    signature: Option<String>,
    issued_signature: Option<String>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    server_credentials: BTreeMap<String, String>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    issued: BTreeMap<String, String>,
}

/// The record of credentials in a file from release 0.2.0, which hid it from older programs in comments that begin with `#3 `.
fn hidden_record(file: &str) -> Option<Text> {
    let entries = |part: &str| -> BTreeMap<String, String> {
        let marked = part.lines().filter_map(|line| line.trim_start().strip_prefix("#3 "));
        marked.flat_map(|line| toml::from_str::<BTreeMap<_, _>>(line).unwrap_or_default()).collect()
    };
    let mut issued = entries(file.split_once("#3 [issued]")?.1);
    issued.retain(|key, _| key.parse::<CredentialId>().is_ok());
    Some(Text { issued, issued_signature: entries(file).remove("issued_signature"), ..Text::default() })
}

/// A release from before levels refuses a file that names one.
fn is_first(level: &Level) -> bool {
    *level == Level::FIRST
}

sixfold_format::forms! {
    struct TextForm for Text {
        0 id: String, 1 version: u64, 2 sets: Vec<Vec<String>>, 3 waiting_sets: usize, 4 revoked: Vec<String>, 5 insecure: bool,
        6 signature: Option<String>, 7 server_credentials: Map<String, String>,
        8 level: Sparse<wire::forms::Level>, 9 floor: Sparse<wire::forms::Level>,
        10 issued: Sparse<Map<String, String>>, 11 issued_signature: Option<String>, 12 snapshots: Sparse<bool>,
    }
}

impl Volume {
    /// Appends the description's form on the wire.
    pub(crate) fn encode_into(&self, buffer: &mut Vec<u8>) {
        TextForm::append(&self.clone().into(), buffer);
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        TextForm::parse(wire::bounded(bytes)?)?
            .try_into()
            .map_err(|error: VolumeError| Malformed(error.to_string()))
    }

    /// A volume on servers at these addresses. Each is `HOST:PORT`, and each six in a row are a set.
    pub fn new(id: VolumeId, addresses: &[String]) -> Result<Self, VolumeError> {
        Ok(Self {
            stage: Stage::at(crate::this_release().level),
            ..Self::from_sets(id, &in_sets(addresses))?
        })
    }

    fn from_sets(id: VolumeId, sets: &[Vec<String>]) -> Result<Self, VolumeError> {
        if !(1..=SetId::COUNT_MAX).contains(&sets.len()) {
            return Err(VolumeError::SetCount(sets.len()));
        }
        if let Some(set) = sets.iter().position(|set| set.len() != SET_SIZE) {
            return Err(VolumeError::SetSize { set, servers: sets[set].len() });
        }
        let addresses = sets.concat();
        let mut seen = HashSet::new();
        for address in &addresses {
            let (host, port) = address.rsplit_once(':').unwrap_or_default();
            if host.is_empty() || !port.parse::<u16>().is_ok_and(|port| port > 0) {
                return Err(VolumeError::Address(address.clone()));
            }
            if !seen.insert(address) {
                return Err(VolumeError::SharedAddress(address.clone()));
            }
        }
        let (revoked, server_credentials, issued, insecure, signature) = Default::default();
        Ok(Self {
            id,
            version: 1,
            addresses,
            waiting_sets: 0,
            revoked,
            server_credentials,
            issued,
            insecure,
            snapshots: false,
            stage: Stage::default(),
            signature,
            issued_signature: None,
        })
    }

    /// Reads a volume file.
    pub fn load(path: &Path) -> Result<Self, VolumeError> {
        let text = fs::read_to_string(path).map_err(VolumeError::from);
        text.and_then(|text| Self::parse(&text)).map_err(|cause| cause.in_file(path))
    }

    /// Writes a volume file, and syncs it.
    pub fn save(&self, path: &Path) -> Result<(), VolumeError> {
        let text = toml::to_string_pretty(&Text::from(self.clone())).expect("strings and numbers encode");
        replace_file(path, &text, 0o644).map_err(|cause| VolumeError::from(cause).in_file(path))
    }

    /// The next version, in which the servers have these addresses. Added sets take no inodes until they are opened.
    pub fn with_addresses(&self, addresses: &[String]) -> Result<Self, VolumeError> {
        let checked = Self::new(self.id, addresses)?;
        let waiting_sets = checked.sets().saturating_sub(self.open_sets());
        Ok(Self { addresses: checked.addresses, waiting_sets, ..self.next() })
    }

    /// The next version, in which every set takes new inodes.
    pub fn with_sets_open(&self) -> Self {
        Self { waiting_sets: 0, ..self.next() }
    }

    /// The next version, in which a credential is revoked.
    pub fn with_revoked(&self, credential: CredentialId) -> Self {
        Self { revoked: self.revoked.iter().copied().chain([credential]).collect(), ..self.next() }
    }

    /// The next version, which has these credentials on record. Gives nothing if it would be the same.
    pub fn with_issued(&self, names: impl IntoIterator<Item = (CredentialId, String)>) -> Option<Self> {
        let issued = BTreeMap::from_iter(names.into_iter().chain(self.issued.clone()));
        (issued != self.issued).then(|| Self { issued, ..self.next() })
    }

    /// The same version of a volume that is being made, with its first credentials on record.
    pub fn with_first_issued(self, names: impl IntoIterator<Item = (CredentialId, String)>) -> Self {
        self.with_issued(names).map(|next| Self { version: self.version, ..next }).unwrap_or(self)
    }

    /// The next version, in which these credentials are revoked, and on record under `name` if they had none.
    pub fn with_name_revoked(&self, name: &str, credentials: &BTreeSet<CredentialId>) -> Self {
        let next = self.with_issued(credentials.iter().map(|id| (*id, name.into())));
        Self { revoked: &self.revoked | credentials, ..next.unwrap_or_else(|| self.next()) }
    }

    /// The credentials that are on record, revoked or not, each with its name.
    pub fn issued(&self) -> impl Iterator<Item = (CredentialId, &str)> {
        self.issued.iter().map(|(id, name)| (*id, name.as_str()))
    }

    /// Every credential that the description names, but for those that it revokes.
    pub fn good_credentials(&self) -> impl Iterator<Item = CredentialId> {
        self.issued
            .keys()
            .chain(self.server_credentials.values())
            .copied()
            .filter(|id| !self.has_revoked(*id))
    }

    /// The next version, in which a server has no good credential: `last` is revoked, and displaces any other.
    pub fn with_shut_out(&self, server: ServerId, last: CredentialId) -> Self {
        let mut next = self.with_revoked(last);
        next.appoint(server, last);
        next
    }

    /// The next version, in which traffic is or is not left unencrypted. A node reads this setting only when it starts.
    pub fn with_insecure(&self, insecure: bool) -> Self {
        Self { insecure, ..self.next() }
    }

    /// The same version of a volume that is being made, whose servers take snapshots on a schedule.
    #[must_use]
    pub fn with_snapshot_schedule(self) -> Self {
        Self { snapshots: true, ..self }
    }

    /// Whether the servers take snapshots on a schedule, as long as no administrator has set another.
    pub fn has_snapshot_schedule(&self) -> bool {
        self.snapshots
    }

    /// The next version, in which the upgrade has come at least as far as `stage`.
    pub fn with_stage(&self, stage: Stage) -> Self {
        Self { stage: self.stage.joined_with(stage), ..self.next() }
    }

    /// Makes `credential` the only one of `server`, in a version that has yet to be signed.
    pub(crate) fn appoint(&mut self, server: ServerId, credential: CredentialId) {
        self.revoked.extend(self.server_credentials.insert(server, credential));
    }

    /// Whether this is a later description of the same volume. One that closes a set never is, since files may
    /// be there, and nor is one that undoes a revocation or an upgrade, or forgets a credential.
    /// Each of its signatures makes a description a later one.
    pub fn supersedes(&self, other: &Self) -> bool {
        let rank =
            |volume: &Self| (volume.version, volume.signature.is_some(), volume.issued_signature.is_some());
        self.id == other.id
            && rank(self) > rank(other)
            && self.open_sets() >= other.open_sets()
            && self.stage.joined_with(other.stage) == self.stage
            && self.keeps_revocations_of(other)
            && other.issued.keys().all(|id| self.issued.contains_key(id))
    }

    /// Whether this refuses every credential that `other` refuses.
    pub fn keeps_revocations_of(&self, other: &Self) -> bool {
        let is_followed = |(&server, &theirs): (&ServerId, &CredentialId)| {
            self.server_credential(server).is_some_and(|ours| ours == theirs || self.has_revoked(theirs))
        };
        self.revoked.is_superset(&other.revoked) && other.server_credentials.iter().all(is_followed)
    }

    /// A server's one credential, if one has been named since the volume was made.
    pub fn server_credential(&self, server: ServerId) -> Option<CredentialId> {
        self.server_credentials.get(&server).copied()
    }

    /// Whether it bears a signature. One that is not the authority's is taken off whatever a server shows.
    pub fn is_signed(&self) -> bool {
        self.signature.is_some()
    }

    /// Whether `verifies` holds for each statement and its signature.
    pub(crate) fn is_signed_so_that(&self, verifies: impl Fn(&str, &str) -> bool) -> bool {
        let holds = |statement: Option<String>, signature: &Option<String>| match (statement, signature) {
            (Some(statement), Some(signature)) => verifies(&statement, signature),
            (statement, signature) => statement.is_none() && signature.is_none(),
        };
        holds(Some(self.statement()), &self.signature)
            && holds(self.issued_statement(), &self.issued_signature)
    }

    /// The same description, with what `sign` gives for each of its statements.
    pub(crate) fn signed_by(self, sign: impl Fn(String) -> Option<String>) -> Self {
        Self {
            signature: sign(self.statement()),
            issued_signature: self.issued_statement().and_then(sign),
            ..self
        }
    }

    fn issued_statement(&self) -> Option<String> {
        let lines = self.issued.iter().map(|(id, name)| format!("\nissued {id} {} {name}", name.len()));
        (!self.issued.is_empty()).then(|| self.statement() + &String::from_iter(lines))
    }

    /// What the authority signs. Signatures outlive releases, so this is neither the file's layout nor the wire's.
    fn statement(&self) -> String {
        let Self {
            id,
            version,
            addresses,
            waiting_sets,
            revoked,
            server_credentials,
            issued: _,
            insecure,
            snapshots,
            stage,
            signature: _,
            issued_signature: _,
        } = self;
        let mut lines = vec![format!(
            "Sixfold volume {id}, version {version}, waiting {waiting_sets}, insecure {insecure}"
        )];
        // The length keeps an address from passing for further lines.
        lines.extend(addresses.iter().map(|address| format!("address {} {address}", address.len())));
        lines.extend(revoked.iter().map(|credential| format!("revoked {credential}")));
        lines.extend(
            server_credentials.iter().map(|(server, credential)| format!("server {server} {credential}")),
        );
        if *stage != Stage::default() {
            lines.push(format!("level {}, floor {}", stage.level, stage.floor));
        }
        lines.extend(snapshots.then(|| "snapshots on a schedule".into()));
        lines.join("\n")
    }

    /// The number of this description, which rises with every change.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// The level and floor at which this release serves the volume.
    pub fn stage(&self) -> Stage {
        stage_in_force(self.stage)
    }

    /// The level and floor that the description names. They are lower if it is from before the last upgrade with a stop.
    pub fn signed_stage(&self) -> Stage {
        self.stage
    }

    /// Whether a credential is on the list of revoked ones. [`Credential::is_revoked`](crate::Credential::is_revoked) also
    /// knows a server's credential that another has displaced.
    pub fn has_revoked(&self, credential: CredentialId) -> bool {
        self.revoked.contains(&credential)
    }

    /// Whether connections go on unencrypted after their handshake. That is only for measuring.
    pub fn is_insecure(&self) -> bool {
        self.insecure
    }

    /// How many sets take new inodes. The open sets come before the others.
    pub fn open_sets(&self) -> usize {
        self.sets() - self.waiting_sets
    }

    /// Where each server listens, in order.
    pub fn addresses(&self) -> &[String] {
        &self.addresses
    }

    /// The volume's id, which never changes.
    pub fn id(&self) -> VolumeId {
        self.id
    }

    /// How many sets there are, open or not.
    pub fn sets(&self) -> usize {
        self.addresses.len() / SET_SIZE
    }

    /// All the servers, in order.
    pub fn servers(&self) -> impl Iterator<Item = ServerId> + use<> {
        (0..self.addresses.len() as u16).map(ServerId)
    }

    /// Where a server listens, if the volume has that server.
    pub fn address(&self, server: ServerId) -> Option<&str> {
        self.addresses.get(usize::from(server.0)).map(String::as_str)
    }

    fn parse(file: &str) -> Result<Self, VolumeError> {
        let text: Text = toml::from_str(file)?;
        match hidden_record(file).filter(|_| text.issued.is_empty()) {
            Some(Text { issued, issued_signature, .. }) => Text { issued, issued_signature, ..text },
            None => text,
        }
        .try_into()
    }

    fn next(&self) -> Self {
        Self {
            version: self.version.saturating_add(1),
            signature: None,
            issued_signature: None,
            ..self.clone()
        }
    }
}

/// Gives a file these contents and permissions. A power cut leaves the old file or the new.
pub fn replace_file(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let draft = std::path::absolute(path)?.with_extension(format!("{:x}.draft", random()));
    let mut file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
    let written = file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
    written.and_then(|()| fs::rename(&draft, path)).inspect_err(|_| drop(fs::remove_file(&draft)))?;
    draft.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

fn in_sets(addresses: &[String]) -> Vec<Vec<String>> {
    addresses.chunks(SET_SIZE).map(<[String]>::to_vec).collect()
}

impl TryFrom<Text> for Volume {
    type Error = VolumeError;

    fn try_from(
        Text {
            id,
            version,
            sets,
            waiting_sets,
            revoked,
            insecure,
            snapshots,
            level,
            floor,
            signature,
            issued_signature,
            server_credentials,
            issued,
        }: Text,
    ) -> Result<Self, VolumeError> {
        let volume = Self::from_sets(id.parse().map_err(VolumeError::Id)?, &sets)?;
        let revoked =
            revoked.iter().map(|id| id.parse()).collect::<Result<_, _>>().map_err(VolumeError::Id)?;
        if waiting_sets >= volume.sets() {
            return Err(VolumeError::SetCount(0));
        }
        let parse = |(number, credential): (String, String)| {
            let server = number.parse().ok().map(ServerId).filter(|&server| volume.address(server).is_some());
            Ok((server.ok_or(format!("the volume has no server {number}"))?, credential.parse()?))
        };
        let server_credentials =
            server_credentials.into_iter().map(parse).collect::<Result<_, _>>().map_err(VolumeError::Id)?;
        let parse = |(id, name): (String, String)| Ok((id.parse()?, name));
        let issued = issued.into_iter().map(parse).collect::<Result<_, _>>().map_err(VolumeError::Id)?;
        let stage = Stage { level, floor };
        if !(Level::FIRST..=floor).contains(&level) {
            return Err(VolumeError::Stage(stage));
        }
        Ok(Self {
            version,
            waiting_sets,
            revoked,
            server_credentials,
            issued,
            insecure,
            snapshots,
            stage,
            signature,
            issued_signature,
            ..volume
        })
    }
}

impl From<Volume> for Text {
    fn from(volume: Volume) -> Self {
        let spell =
            |(server, credential): (&ServerId, &CredentialId)| (server.to_string(), credential.to_string());
        Self {
            id: volume.id.to_string(),
            version: volume.version,
            sets: in_sets(&volume.addresses),
            waiting_sets: volume.waiting_sets,
            revoked: volume.revoked.iter().map(ToString::to_string).collect(),
            insecure: volume.insecure,
            snapshots: volume.snapshots,
            level: volume.stage.level,
            floor: volume.stage.floor,
            server_credentials: volume.server_credentials.iter().map(spell).collect(),
            issued: volume.issued.into_iter().map(|(id, name)| (id.to_string(), name)).collect(),
            signature: volume.signature,
            issued_signature: volume.issued_signature,
        }
    }
}

impl VolumeError {
    fn in_file(self, path: &Path) -> Self {
        Self::File { path: path.to_owned(), cause: Box::new(self) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOOD: &str = r#"id = "00000000000000ff"
        sets = [["a:1", "b:1", "c:1", "d:1", "10.0.0.1:1", "[::1]:1"]]"#;

    #[test]
    fn servers_are_numbered_in_the_order_written() {
        let volume = Volume::parse(GOOD).unwrap();
        assert_eq!((volume.id(), volume.sets()), (VolumeId(255), 1));
        assert_eq!(volume.address(ServerId(5)), Some("[::1]:1"));
        assert_eq!(volume.address(ServerId(6)), None);
    }

    /// Every description that has ever been signed would fail its check if this changed.
    #[test]
    fn the_signed_statement_is_as_it_always_was() {
        let mut volume = Volume::parse(GOOD).unwrap().with_revoked(CredentialId(1));
        volume.appoint(ServerId(3), CredentialId(2));
        assert_eq!(
            volume.statement(),
            "Sixfold volume 00000000000000ff, version 1, waiting 0, insecure false\naddress 3 a:1\naddress 3 b:1\n\
             address 3 c:1\naddress 3 d:1\naddress 10 10.0.0.1:1\naddress 7 [::1]:1\nrevoked 0000000000000001\n\
             server 3 0000000000000002"
        );
    }

    /// It skips the fields that it does not know, and must still learn that it is too old.
    #[test]
    fn the_release_before_can_verify_a_description_with_a_record_of_credentials() {
        let authority = crate::Authority::generate(VolumeId(255));
        let credential = authority.issue_in_memory(sixfold_protocol::access::Role::Client);
        let plain = Volume::parse(GOOD).unwrap().with_stage(Stage::at(Level::NEWEST));
        let whole = authority.sign(plain.with_issued([(CredentialId(1), "farm".into())]).unwrap());
        let Text { id, version, sets, level, floor, signature, .. } = whole.clone().into();
        let seen =
            Volume::try_from(Text { id, version, sets, level, floor, signature, ..Text::default() }).unwrap();
        assert!(credential.verifies(&whole) && credential.verifies(&seen));
        assert!(whole.supersedes(&seen) && !seen.supersedes(&whole));
        let forged = Volume { issued: [(CredentialId(1), "other".into())].into(), ..whole };
        assert!(!credential.verifies(&forged));
        assert!(!credential.verifies(&Volume { issued: forged.issued, ..seen }));
    }

    #[test]
    fn a_comment_may_begin_like_the_record_of_credentials() {
        let volume = Volume::parse(GOOD).unwrap().with_issued([(CredentialId(1), "farm".into())]).unwrap();
        let volume = volume.signed_by(|_| Some("7be0".into()));
        let text = toml::to_string_pretty(&Text::from(volume.clone())).unwrap();
        let hidden = text.replace("\nissued_", "\n#3 issued_").replace("\n[issued]\n", "\n#3 [issued]\n#3 ");
        assert!(toml::from_str::<Text>(&hidden).unwrap().issued.is_empty());
        let comments = "#3 racks in room B\n#3 spares = 2\n#3 [issued]\n#3 0000000000000002 = the old farm\n";
        let lookalikes = "#3 issued_signature = \"00\"\n#3 0000000000000002 = \"other\"\n";
        for (text, comments) in [(&text, comments), (&hidden, comments), (&text, lookalikes)] {
            assert_eq!(Volume::parse(&format!("{comments}{text}{comments}")).unwrap(), volume);
        }
    }

    #[test]
    fn each_mistake_in_the_file_is_named() {
        for (right, wrong, complaint) in [
            ("00ff", "ff", "16 hexadecimal digits"),
            ("\"a:1\", ", "", "set 0 has 5 servers"),
            ("a:1", "a", "HOST:PORT"),
            ("a:1", "a:70000", "HOST:PORT"),
            ("a:1", "b:1", "two servers have the address b:1"),
            ("sets", "level = 2\nsets", "at most its floor"),
            ("sets", "stes", "unknown field `stes`"),
        ] {
            let error = Volume::parse(&GOOD.replace(right, wrong)).unwrap_err().to_string();
            assert!(error.contains(complaint), "{error}");
        }
    }
}
