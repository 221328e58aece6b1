//! Joins two descriptions that were made from the same one, by two copies of the administrator's folder.

use super::{Volume, VolumeError};

impl Volume {
    /// A description that supersedes both, with all their revocations and sets. Where both have given one server a
    /// credential, the description that is further on decides, and the other credential is revoked.
    pub fn merged_with(&self, other: &Self) -> Result<Self, VolumeError> {
        let progress = |volume: &Self| (volume.open_sets(), volume.version);
        let (ahead, behind) = if progress(self) > progress(other) { (self, other) } else { (other, self) };
        let mut merged = Self { version: self.version.max(other.version), ..ahead.clone() };
        merged.revoked.extend(&behind.revoked);
        merged.issued = behind.issued.clone().into_iter().chain(ahead.issued.clone()).collect();
        merged.stage = merged.stage.joined_with(behind.stage);
        let mut addresses = ahead.addresses.clone();
        addresses.extend(behind.addresses.iter().skip(ahead.addresses.len()).cloned());
        for (&server, &credential) in &behind.server_credentials {
            match merged.server_credential(server) {
                Some(same) if same == credential => {}
                Some(rival) if !merged.has_revoked(rival) => _ = merged.revoked.insert(credential),
                _ => {
                    merged.appoint(server, credential);
                    addresses[usize::from(server.0)].clone_from(&behind.addresses[usize::from(server.0)]);
                }
            }
        }
        merged.with_addresses(&addresses)
    }
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::{CredentialId, ServerId, VolumeId};

    use super::*;

    fn replace(volume: &Volume, server: u16, credential: u64) -> Volume {
        let mut addresses = volume.addresses().to_vec();
        addresses[usize::from(server)] = format!("new:{credential}");
        let mut next = volume.with_addresses(&addresses).unwrap();
        next.appoint(ServerId(server), CredentialId(credential));
        next
    }

    #[test]
    fn a_merge_keeps_each_revocation_and_leaves_each_server_one_credential() {
        let addresses = Vec::from_iter((1..=12).map(|port| format!("old:{port}")));
        let common = replace(&Volume::new(VolumeId(1), &addresses[..6]).unwrap(), 0, 100);
        let grown = common.with_addresses(&[common.addresses(), &addresses[6..]].concat()).unwrap();
        let behind = replace(&replace(&replace(&grown, 0, 101), 1, 102), 2, 103);
        let ahead =
            (1..=5).map(CredentialId).fold(replace(&common, 2, 104), |next, id| next.with_revoked(id));
        assert!(!ahead.supersedes(&behind) && !behind.supersedes(&ahead));

        let merged = behind.merged_with(&ahead).unwrap();
        assert_eq!(merged, ahead.merged_with(&behind).unwrap());
        assert!(merged.supersedes(&ahead) && merged.supersedes(&behind));
        assert_eq!(merged.addresses()[..4], ["new:101", "new:102", "new:104", "old:4"]);
        assert_eq!((merged.sets(), merged.open_sets()), (2, 1));
        let good = (100..=104).filter(|&id| !merged.has_revoked(CredentialId(id)));
        assert_eq!(Vec::from_iter(good), [101, 102, 104]);
    }
}
