//! The rules that a copy of a log must obey, asserted where the copy is written and again where it is shown.
//!
//! The code that takes a request has refused whatever would break these rules, so no peer can trip them. A failure is
//! a bug in this server, and stopping is safe: the set works on five servers, but not on one that lies.

use sixfold_protocol::InodeId;
use sixfold_protocol::entry::{FragmentRange, ReplicaState};
use sixfold_store::{Patch, Replica, Store, WalRecord};

use crate::Result;

/// Appends a record to the write-ahead log. Every change to a copy comes through here.
pub(crate) fn append_checked(store: &mut Store, inode: InodeId, record: WalRecord) -> Result<()> {
    // No client is shown a copy that is kept aside, and it follows no log.
    if store.asides().contains_key(&inode) {
        return store.log(inode, record);
    }
    // A copy that shows as absent must act so. A recovery may write to it, and after a salvage a new inode may need its id.
    if store.replica(inode)?.is_written_off() && !matches!(record, WalRecord::Restore | WalRecord::Erase) {
        tracing::warn!(%inode, "erasing a copy that has been written off, because its id is in use again");
        store.log(inode, WalRecord::Erase)?;
    }
    let copy = store.replica(inode)?;
    let before = copy.replica_state;
    assert!(is_allowed(&record, copy), "inode {inode}: a WAL record does not suit its copy at {before:?}");
    if let WalRecord::Patch(patch) = &record {
        check_fragments(inode, &patch.fragment_range);
    }
    let erases =
        matches!(record, WalRecord::Erase | WalRecord::Discard | WalRecord::WriteOff | WalRecord::Forget);
    store.log(inode, record)?;

    // A recovery has relied on each promise, and a reader on each committed version of a whole copy.
    let after = store.replica(inode)?.replica_state;
    let holds = after.promised >= before.promised && (after.committed >= before.committed || before.partial);
    assert!(holds || erases, "inode {inode} has gone back from {before:?} to {after:?}");
    Ok(())
}

/// Committed data is overwritten only by its committed successor, or by a repair that has first made the copy partial.
pub(crate) fn is_allowed(record: &WalRecord, copy: &Replica) -> bool {
    let ReplicaState { committed, last, promised, partial, .. } = copy.replica_state;
    match record {
        WalRecord::Accept(entry) => {
            let follows = entry.prev == last || entry.is_recovery_entry() && entry.prev <= committed;
            !partial && follows && entry.version > last && entry.version.epoch >= promised
        }
        WalRecord::Committed(version) => !partial && copy.holds(*version),
        WalRecord::Learn(entry) => partial || entry.prev <= committed,
        WalRecord::Promise(epoch) => *epoch > promised,
        // On a whole copy, a patch only replaces damaged fragments.
        WalRecord::Patch(Patch { items, holes, .. }) => {
            partial || last == Default::default() || items.is_empty() && holes.is_empty()
        }
        WalRecord::Erase => copy.is_tombstone() || copy.quarantined.is_some(),
        WalRecord::Keep(keep) => {
            let era = keep.metadata.tag.era;
            let follows = copy.history.kept.last().is_none_or(|last| last.eras.end <= era);
            follows && era < keep.until && (partial || committed == keep.version)
        }
        WalRecord::SetAside(_) => copy.replica_state == ReplicaState::default(),
        WalRecord::Partial
        | WalRecord::Whole(..)
        | WalRecord::Quarantine
        | WalRecord::WriteOff
        | WalRecord::Forget
        | WalRecord::Restore
        | WalRecord::Note(_)
        | WalRecord::Eras(_)
        | WalRecord::Unkeep(_)
        | WalRecord::Mend(_)
        | WalRecord::Discard => true,
    }
}

/// The prepared entries are one chain that lies beyond the committed version, and the promise covers all of them.
pub(crate) fn check_copy(inode: InodeId, copy: &Replica) {
    let ReplicaState { committed, last, promised, .. } = copy.replica_state;
    let is_chain = copy.prepared.is_sorted_by(|earlier, later| later.prev == earlier.version);
    let is_ahead = copy.prepared.first().is_none_or(|first| first.version > committed);
    let end = copy.prepared.last().map_or(committed, |entry| entry.version);
    assert!(
        is_chain && is_ahead && end == last && last.epoch <= promised,
        "inode {inode}: the prepared entries do not match {:?}",
        copy.replica_state
    );
}

/// Every fragment that is stored or served comes with its version. Fragments are decoded together only if their versions
/// are equal, so one without a version could be mixed with those of another write.
pub(crate) fn check_fragments(inode: InodeId, FragmentRange { extents, fragments }: &FragmentRange) {
    let mut extents = extents.iter().map(|extent| &extent.stripes).peekable();
    for mut rest in fragments.spans() {
        while !rest.is_empty() {
            while extents.next_if(|extent| extent.end <= rest.start).is_some() {}
            let covering = extents.peek().filter(|extent| extent.start <= rest.start);
            rest.start =
                covering.unwrap_or_else(|| panic!("inode {inode}: stripes {rest:?} have no version")).end;
        }
    }
}
