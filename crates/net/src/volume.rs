//! The volume file, which tells every node who the servers are.
//!
//! ```toml
//! id = "5f0c2a9e41d7b368"
//! sets = [["a:7400", "b:7400", "c:7400", "d:7400", "e:7400", "f:7400"]]
//! ```

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};
use sixfold_proto::{SET_SIZE, ServerId, SetId, VolumeId};

/// A volume's name, and the address of each of its servers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Volume {
    id: VolumeId,
    addresses: Vec<String>,
}

/// Why there is no volume to use.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum VolumeError {
    #[error("cannot use the volume file {}: {cause}", path.display())]
    File { path: PathBuf, cause: Box<VolumeError> },
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("the id {0:?} is not 16 hexadecimal digits")]
    Id(String),
    #[error("a volume has 1 to {max} sets, not {0}", max = SetId::COUNT_MAX)]
    SetCount(usize),
    #[error("set {set} has {servers} servers, but a set has {SET_SIZE}")]
    SetSize { set: usize, servers: usize },
    #[error("the address {0:?} is not of the form HOST:PORT")]
    Address(String),
    #[error("two servers have the address {0}")]
    SharedAddress(String),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Text {
    id: String,
    sets: Vec<Vec<String>>,
}

impl Volume {
    /// A volume on servers at these addresses. Each is `HOST:PORT`, and each set has six.
    pub fn new(id: VolumeId, sets: Vec<Vec<String>>) -> Result<Self, VolumeError> {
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
        Ok(Self { id, addresses })
    }

    /// Reads a volume file.
    pub fn load(path: &Path) -> Result<Self, VolumeError> {
        let text = fs::read_to_string(path).map_err(VolumeError::from);
        text.and_then(|text| Self::parse(&text)).map_err(|cause| cause.in_file(path))
    }

    /// Writes a volume file, and syncs it.
    pub fn save(&self, path: &Path) -> Result<(), VolumeError> {
        let sets = self.addresses.chunks(SET_SIZE).map(<[String]>::to_vec).collect();
        let text = toml::to_string_pretty(&Text { id: self.id.to_string(), sets }).expect("strings encode");
        let saved = fs::write(path, text).and_then(|()| fs::File::open(path)?.sync_all());
        saved.map_err(|cause| VolumeError::from(cause).in_file(path))
    }

    /// Its name.
    pub fn id(&self) -> VolumeId {
        self.id
    }

    /// How many sets it has.
    pub fn sets(&self) -> usize {
        self.addresses.len() / SET_SIZE
    }

    /// All its servers, in order.
    pub fn servers(&self) -> impl Iterator<Item = ServerId> + use<> {
        (0..self.addresses.len() as u16).map(ServerId)
    }

    /// Where a server listens, if the volume has that server.
    pub fn address(&self, server: ServerId) -> Option<&str> {
        self.addresses.get(usize::from(server.0)).map(String::as_str)
    }

    fn parse(text: &str) -> Result<Self, VolumeError> {
        let Text { id, sets } = toml::from_str(text)?;
        match u64::from_str_radix(&id, 16) {
            Ok(number) if id.len() == 16 => Self::new(VolumeId(number), sets),
            _ => Err(VolumeError::Id(id)),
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

    #[test]
    fn each_mistake_in_the_file_is_named() {
        for (right, wrong, complaint) in [
            ("00ff", "ff", "16 hexadecimal digits"),
            ("\"a:1\", ", "", "set 0 has 5 servers"),
            ("a:1", "a", "HOST:PORT"),
            ("a:1", "a:70000", "HOST:PORT"),
            ("a:1", "b:1", "two servers have the address b:1"),
            ("sets", "stes", "unknown field `stes`"),
        ] {
            let error = Volume::parse(&GOOD.replace(right, wrong)).unwrap_err().to_string();
            assert!(error.contains(complaint), "{error}");
        }
    }
}
