//! What a server tells its store, and what it gets back.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use sixfold_protocol::entry::{Change, Extent, FragmentRange, LogEntry, ReplicaState};
use sixfold_protocol::id::Era;
use sixfold_protocol::item::Key;
use sixfold_protocol::ledger::LedgerPage;
use sixfold_protocol::level::Level;
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::runs::Fragments;
use sixfold_protocol::snapshot::Eras;
use sixfold_protocol::wire::MESSAGE_BYTES_MAX;
use sixfold_protocol::{FRAGMENT, InodeId, SET_SIZE, STRIPE, Version};

use crate::kept::{History, Keep};
use crate::span::{Place, Span};

/// One change to one replica. The server has checked that it is allowed.
///
/// A record that brings a version also raises the promise to that version's epoch. A record that moves the committed
/// version drops the log entries that no longer follow on from it, but never a recovery entry with a later version.
#[derive(Clone, Debug)]
pub enum WalRecord {
    /// Makes a log entry prepared. A recovery entry supersedes the ordinary entries that were prepared before it, and
    /// replaces an earlier recovery entry. So an inode's row never holds more than one tail and one recovery entry.
    Accept(Arc<LogEntry>),
    /// Applies the log entries, prepared or superseded, that lead to this version. Nobody waits for its sync.
    Committed(Version),
    /// Applies this committed entry. A partial copy stays partial.
    Learn(Arc<LogEntry>),
    /// Raises the promise.
    Promise(u64),
    /// Repair begins: drops all log entries but recovery entries, and marks the copy partial.
    Partial,
    /// Overwrites items and fragments, to fill a partial copy or to repair a whole one. No version changes.
    Patch(Patch),
    /// Repair ends: the copy is this committed version.
    Whole(Version, Metadata),
    /// Keeps the copy aside: it shows as partial and anti-entropy skips it, but all that it holds stays.
    Quarantine,
    /// Puts the copy in quarantine, and shows it as absent instead of partial. Only `Restore` or `Erase` may follow.
    WriteOff,
    /// Like `WriteOff`, for a stale copy of an inode that the peers have deleted. It is not among the store's holdings.
    Forget,
    /// Ends the quarantine.
    Restore,
    /// Leaves no trace of the inode, not even its promise.
    Erase,
    /// Forgets the copy's versions and log entries, and marks it partial. Its items and fragments stay, so that a repair
    /// can keep those that are right.
    Discard,
    /// Makes an unused id the place of an [`Aside`]. The records that follow fill it, and it stays partial until it is erased.
    SetAside(Aside),
    /// Adds receipts and marks that no log entry has brought. It changes no replica.
    Note(LedgerPage),
    /// Replaces what the store knows of the eras. It changes no replica.
    Eras(Eras),
    /// Keeps the copy's items and fragments, as they are now, as this version. The store logs this by itself when a whole
    /// copy enters a later era, so only a repair needs to.
    Keep(Box<Keep>),
    /// Drops the kept versions that are in no snapshots but those of these eras.
    Unkeep(Range<Era>),
    /// Replaces fragments of kept versions, wherever a stripe has the same version as here.
    Mend(FragmentRange),
}

/// A second copy of an inode, which the store keeps under an id of its own and shows in no list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Aside {
    /// The inode that it is a copy of.
    pub inode: InodeId,
    /// The version for which it has made way, or zero once a salvage has decided. Only release 0.2.0 reads it.
    pub replaced_by: Version,
    /// If a salvage has replaced it: by slot, the stores whose version won. Release 0.2.0 skips this, and lets the aside expire.
    pub outvoted_by: Option<[bool; SET_SIZE]>,
    /// The inode is refused until an operator has decided. Release 0.2.0 serves past its asides, and never sets this.
    pub is_disputed: bool,
    /// The copy is on the peer in this slot, and this aside stays empty. Release 0.2.0 erases it as unfinished.
    pub heard_from: Option<u16>,
    /// The store had no copy until a salvage gave it one. This aside stays empty too.
    pub is_absence: bool,
}

/// Part of an inode, copied from other servers.
#[derive(Clone, Debug, Default)]
pub struct Patch {
    /// Items that are set, or removed.
    pub items: BTreeMap<Key, Option<Bytes>>,
    /// Stripes that become holes, before `fragment_range` is written.
    pub holes: Vec<Range<u64>>,
    /// Stripes that are written. One that has a version and no fragment is stored as damaged.
    pub fragment_range: FragmentRange,
}

/// This server's copy of an inode, but for its items and fragments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Replica {
    /// Its versions and its promise.
    pub replica_state: ReplicaState,
    /// The metadata at `replica_state.committed`.
    pub metadata: Metadata,
    /// The log entries after the committed version, in order.
    pub prepared: Vec<Arc<LogEntry>>,
    /// The ordinary entries that the prepared recovery entry has superseded, in order. They count for nothing in a
    /// recovery. But one may be committed without this server knowing it, and then its fragments are still needed.
    pub superseded: Vec<Arc<LogEntry>>,
    /// While the copy is in quarantine, the replica state that it had before.
    pub quarantined: Option<ReplicaState>,
    /// The earlier versions that are kept for snapshots.
    pub history: History,
}

impl Replica {
    /// Whether this is the committed version, or that of a prepared or superseded entry.
    pub fn holds(&self, version: Version) -> bool {
        self.entries_through(version).is_some()
    }

    /// Whether this is a whole copy of an inode that has been deleted.
    pub fn is_deleted(&self) -> bool {
        self.metadata.life == Life::Gone && !self.replica_state.partial
    }

    /// Whether no snapshot has that inode either. Until then it is **retired**, and is compared like a live one.
    pub fn is_tombstone(&self) -> bool {
        self.is_deleted() && self.history.kept.is_empty()
    }

    /// Whether this stands in for a copy that has been [written off](WalRecord::WriteOff).
    pub fn is_written_off(&self) -> bool {
        self.quarantined.is_some() && !self.replica_state.partial
    }

    /// The prepared entry, if that is a recovery entry and nothing follows it.
    pub fn recovery_entry(&self) -> Option<&Arc<LogEntry>> {
        self.prepared.last().filter(|last| last.is_recovery_entry())
    }

    /// The log entries that lead from the committed version to `version`, if any do.
    pub(crate) fn entries_through(&self, version: Version) -> Option<&[Arc<LogEntry>]> {
        if version == self.replica_state.committed {
            return Some(&[]);
        }
        [&self.prepared, &self.superseded]
            .into_iter()
            .find_map(|entries| Some(&entries[leading_to(entries, version)?]))
    }

    /// The superseded entries, then the prepared ones.
    pub(crate) fn entries_mut(&mut self) -> impl Iterator<Item = &mut Arc<LogEntry>> {
        self.superseded.iter_mut().chain(&mut self.prepared)
    }
}

/// The places of those `entries` that lead from the committed version to `version`, if one of them has that version.
pub(crate) fn leading_to(entries: &[Arc<LogEntry>], version: Version) -> Option<Range<usize>> {
    let end = entries.iter().position(|entry| entry.version == version)? + 1;
    Some(last_recovery_entry(&entries[..end])..end)
}

/// Where the log entries that count begin: at the last recovery entry, if there is one.
pub(crate) fn last_recovery_entry(entries: &[Arc<LogEntry>]) -> usize {
    entries.iter().rposition(|entry| entry.is_recovery_entry()).unwrap_or(0)
}

/// A record as the WAL has it. Its bulk fragments are left out, and `bulk` says where they went.
pub(crate) struct LoggedRecord {
    /// Counts the records since the store was opened.
    pub serial: u64,
    pub inode: InodeId,
    pub record: WalRecord,
    pub bulk: Vec<Span>,
}

impl LoggedRecord {
    /// A good checksum shows only that these bytes were written. This checks that the bulk spans are safe to replay.
    pub(crate) fn is_sound(&self, extent_store_end_max: u64) -> bool {
        let is_placed = |span: &Span| {
            matches!(span.place, Place::ExtentStore { address, .. } if address < extent_store_end_max)
                && span.count() <= (MESSAGE_BYTES_MAX / FRAGMENT) as u64
                && span.stripes.start <= u64::MAX / STRIPE as u64
        };
        let has_fragments =
            matches!(self.record, WalRecord::Accept(_) | WalRecord::Learn(_) | WalRecord::Patch(_));
        self.bulk.iter().all(|span| has_fragments && is_placed(span))
    }
}

impl WalRecord {
    pub(crate) fn entry(&self) -> Option<&LogEntry> {
        if let Self::Accept(entry) | Self::Learn(entry) = self { Some(entry) } else { None }
    }

    /// The level that a program must speak to keep all of the record.
    pub(crate) fn level(&self) -> Level {
        match self {
            Self::Whole(_, metadata) => metadata.tag.level,
            _ => self.entry().map_or(Level::FIRST, |entry| entry.change.metadata.tag.level),
        }
    }

    /// The runs of fragments that the record writes, if they have at least `count` fragments.
    pub(crate) fn spans_of_at_least(&self, count: u64) -> Vec<Span> {
        match self {
            Self::Accept(entry) | Self::Learn(entry) => {
                change_spans(&entry.change, entry.version).filter(|span| span.count() >= count).collect()
            }
            Self::Patch(patch) => {
                fragment_range_spans(&patch.fragment_range).filter(|span| span.count() >= count).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The keys of the items that the record sets or removes.
    pub(crate) fn keys(&self) -> impl Iterator<Item = &Key> {
        let items = match self {
            Self::Accept(entry) | Self::Learn(entry) => Some(&entry.change.items),
            Self::Patch(patch) => Some(&patch.items),
            _ => None,
        };
        items.into_iter().flat_map(BTreeMap::keys)
    }

    /// Whether the record only adds a prepared entry, so that a restart can undo it by dropping that entry. The first
    /// entry of an inode or of an epoch does more: it makes the inode exist, or raises the promise.
    pub(crate) fn can_be_forgotten(&self) -> bool {
        let Self::Accept(entry) = self else { return false };
        entry.prev != Version::ZERO && entry.prev.epoch == entry.version.epoch && !entry.is_recovery_entry()
    }

    /// The record without the fragments of `bulk`.
    pub(crate) fn without(&self, bulk: &[Span]) -> Self {
        match self {
            Self::Accept(entry) => Self::Accept(entry_without(entry, bulk)),
            Self::Learn(entry) => Self::Learn(entry_without(entry, bulk)),
            Self::Patch(patch) => {
                let mut patch = patch.clone();
                remove(&mut patch.fragment_range.fragments, bulk);
                Self::Patch(patch)
            }
            other => other.clone(),
        }
    }
}

pub(crate) fn fragment_range_spans(fragment_range: &FragmentRange) -> impl Iterator<Item = Span> {
    fragment_range.extents.iter().flat_map(|extent| spans_of(&fragment_range.fragments, extent.clone()))
}

pub(crate) fn change_spans(change: &Change<FRAGMENT>, version: Version) -> impl Iterator<Item = Span> {
    change.extents(version).flat_map(|extent| spans_of(&change.runs, extent))
}

fn spans_of(fragments: &Fragments, Extent { stripes, version }: Extent) -> impl Iterator<Item = Span> {
    fragments.within(stripes).map(move |(first, fragments)| Span::in_memory(first, version, fragments))
}

/// The stripes to which a fragment range gives a version, as if it had none of their fragments.
pub(crate) fn lost_spans(fragment_range: &FragmentRange) -> impl Iterator<Item = Span> {
    let extents = fragment_range.extents.iter();
    extents.map(|extent| Span {
        stripes: extent.stripes.clone(),
        version: extent.version,
        place: Place::Lost,
    })
}

pub(crate) fn entry_without(entry: &Arc<LogEntry>, bulk: &[Span]) -> Arc<LogEntry> {
    let mut entry = entry.clone();
    if !bulk.is_empty() {
        remove(&mut Arc::make_mut(&mut entry).change.runs, bulk);
    }
    entry
}

fn remove(fragments: &mut Fragments, bulk: &[Span]) {
    bulk.iter().for_each(|span| fragments.remove(span.stripes.clone()));
}
