//! Which version of an inode a snapshot has, as far as one server can tell. Nobody takes a lock for this.
//!
//! A server answers only once it has ended the snapshot's era, and so accepts no more of its ordinary entries. If four such
//! servers show one version, with no entry of that era prepared after it and no recovery under way, then any later entry
//! of the era is on two servers at most, and no recovery will keep it.

use sixfold_protocol::id::Era;
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::snapshot::Frozen;
use sixfold_protocol::{InodeId, Version, unless_planted};
use sixfold_store::Store;

use crate::Result;
use crate::context::Context;

/// Gives nothing if the server's word would count for nothing.
pub(crate) fn find(cx: &mut Context, inode: InodeId, era: Era) -> Result<Option<Frozen>> {
    if cx.store.ledger().eras().is_dead(era) {
        return Ok(Some(Frozen::Dead));
    }
    if !cx.gate.has_ended(era) || cx.replica_state(inode)?.partial {
        return Ok(None);
    }
    let at = |version, metadata, recovery, until| Ok(Some(Frozen::At { version, metadata, recovery, until }));
    if let found @ Frozen::At { .. } = kept(cx.store, inode, era)? {
        return Ok(Some(found));
    }
    let copy = cx.store.replica(inode)?;
    let (state, tag) = (copy.replica_state, copy.metadata.tag);
    // Every server that has erased a tombstone must say the same as those that have yet to.
    if era < tag.born || copy.metadata.life == Life::Gone && tag.era <= era {
        return at(Version::ZERO, Metadata::initial(inode), None, None);
    }
    if era < tag.era {
        return Ok(Some(Frozen::Lost));
    }
    let is_in_snapshot = |metadata: &Metadata| metadata.tag.era <= era;
    let has_tail = copy.prepared.first().is_some_and(|entry| is_in_snapshot(&entry.change.metadata));
    match copy.recovery_entry() {
        _ if state.promised > state.last.epoch => Ok(Some(Frozen::Unsettled)),
        Some(entry) if has_tail => {
            at(entry.version, entry.change.metadata.clone(), Some(entry.version), None)
        }
        None if unless_planted!(has_tail, "snapshot-overlook-prepared-entries", false) => {
            Ok(Some(Frozen::Unsettled))
        }
        recovery => at(state.committed, copy.metadata.clone(), recovery.map(|entry| entry.version), None),
    }
}

/// The version that the store has kept for an era. A copy that is not whole may have those of another chain.
pub(crate) fn kept(store: &mut Store, inode: InodeId, era: Era) -> Result<Frozen> {
    let copy = store.replica(inode)?;
    let Some(kept) = copy.history.of(era).filter(|_| !copy.replica_state.partial).cloned() else {
        return Ok(Frozen::Lost);
    };
    let metadata = store.kept_metadata(inode, &kept)?;
    Ok(Frozen::At { version: kept.version, metadata, recovery: None, until: Some(kept.eras.end) })
}
