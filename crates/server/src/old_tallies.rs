//! Reading the tallies that mounts of disk format 9 kept in each set's counter.
//!
//! Sets that were restored to different times before the upgrade have no marks of each other. Their tallies,
//! which nothing changes any more, still show that.

use std::collections::BTreeMap;

use sixfold_fs::item::Family;
use sixfold_protocol::admission::OldTally;
use sixfold_protocol::{InodeId, SetId, wire};
use sixfold_store::{Store, StoreError};

/// The store's tally of each other set. A store that has lost data has none that can be believed.
pub(crate) fn read(store: &mut Store, set: SetId) -> Result<Option<BTreeMap<SetId, OldTally>>, StoreError> {
    let counter = InodeId::counter(set);
    let state = store.replica(counter)?.replica_state;
    if state.partial || store.superblock().loss.is_some() {
        return Ok(None);
    }
    let (mut tallies, mut keys) = (BTreeMap::new(), Family::Xattr.keys());
    while !keys.is_empty() {
        let Some(read) = store.items(counter, state.last, keys.clone())? else { return Ok(None) };
        let page = read.load()?;
        for (key, value) in page.items {
            let name = key.0.strip_prefix(&Family::Xattr.key(b"tally.").0[..]);
            let peer = name.and_then(|name| std::str::from_utf8(name).ok()?.parse().ok());
            tallies.extend(peer.map(SetId).zip(wire::decode(&value).ok()));
        }
        keys.start = page.end;
    }
    Ok(Some(tallies))
}
