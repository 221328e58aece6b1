//! Log entries, metadata and fragments, which travel in both directions.

use std::ops::Range;

use super::{
    Checked, ITEM_BYTES_MAX, Invalid, KEY_BYTES_MAX, METADATA_BYTES_MAX, Payloads, STEP_MAX, STRIPES_END,
    count, ensure, range, sets,
};
use crate::entry::{Change, Extent, FragmentRange, LogEntry, Redundancy};
use crate::item::Key;
use crate::level::Level;
use crate::metadata::Metadata;
use crate::runs::Runs;
use crate::unless_planted;
use crate::wire::{self, MESSAGE_BYTES_MAX};

/// Leaves room for a log entry to come back in a promise, beside metadata.
const ENTRY_BYTES_MAX: usize = MESSAGE_BYTES_MAX - 2 * METADATA_BYTES_MAX;

/// So many items, holes and runs keep a log entry within [`wire::TOKENS_MAX`], beside the largest
/// metadata.
const PARTS_MAX: usize = 120_000;

/// Whether a log entry keeps to the limits that an honest leader can pass by building on what the previous leader
/// wrote.
pub(super) fn is_within_bounds(entry: &LogEntry) -> bool {
    let LogEntry { version, prev, members: _, change, redundancy } = entry;
    let Some((entries, epochs)) =
        version.seq.checked_sub(prev.seq).zip(version.epoch.checked_sub(prev.epoch))
    else {
        return false;
    };
    // A recovery that adopts a recovery entry adds one to its sequence number, and at least one to its epoch.
    let follows = match entry.is_recovery_entry() {
        true => (1..=STEP_MAX.saturating_add(epochs)).contains(&entries),
        false => (entries, epochs) == (1, 0),
    };
    let parts = change.items.len()
        + change.holes.len()
        + change.receipts.len()
        + change.debts.len()
        + change.runs.iter().count();
    // Weighing is far quicker than measuring, and only an entry that weighs hundreds of kilobytes can be near either limit.
    let fits = entry.weight() <= METADATA_BYTES_MAX / 2
        || wire::size(&change.metadata) <= METADATA_BYTES_MAX && wire::size(entry) <= ENTRY_BYTES_MAX;
    // Whoever adopts a recovery entry sends a fragment of each of its stripes, so those must have been measured too.
    let has_its_fragments = match redundancy {
        Redundancy::Whole(stripes) => stripes.count() == change.runs.count(),
        Redundancy::None | Redundancy::Neighbour(_) | Redundancy::First(_) => true,
    };
    let do_items_fit = change.items.values().flatten().all(|value| value.len() <= ITEM_BYTES_MAX);
    follows && parts <= PARTS_MAX && fits && do_items_fit && has_its_fragments
}

/// Checks a log entry, and returns whether its metadata names no `seq` ahead of the entry. Such a `seq` would make
/// every later write or transaction look too old.
pub(super) fn entry<P: Payloads>(
    LogEntry { version, prev, members: _, change, redundancy }: &LogEntry,
) -> Result<bool, Invalid> {
    let Change { metadata: new, items, holes, runs: fragments, receipts: _, dependencies, debts, sequel } =
        change;
    sets(dependencies.keys().chain(debts.iter().map(|(set, _)| set)))?;
    ensure(
        prev.seq < version.seq && prev.epoch <= version.epoch,
        "a log entry does not follow the one before it",
    )?;
    let named = metadata::<P>(new)?;
    items.keys().try_for_each(item_key)?;
    holes.iter().try_for_each(|hole| stripes(hole, u64::MAX))?;
    runs(fragments)?;
    sequel.iter().try_for_each(|sequel| stripes(&sequel.stripes, u64::MAX))?;
    match redundancy {
        Redundancy::None => Ok(()),
        Redundancy::Neighbour(fragments) | Redundancy::First(fragments) => runs(fragments),
        Redundancy::Whole(stripes) => runs(stripes),
    }?;
    Ok(named <= version.seq)
}

/// Returns the highest `seq` that the metadata names. The state machine answers for all but the low-water mark.
pub(super) fn metadata<P: Payloads>(metadata: &Metadata) -> Result<u64, Invalid> {
    ensure((Level::FIRST..=Level::NEWEST).contains(&metadata.tag.level), "a tag has what no level allows")?;
    Ok(P::check_state(metadata)?.max(metadata.low_water_mark))
}

/// Checks a key, or with `extra` bytes a bound on keys. The index could not even compare a long one.
pub(super) fn key(Key(bytes): &Key, extra: usize) -> Checked {
    count(
        "the length of a key",
        bytes.len(),
        unless_planted!(KEY_BYTES_MAX + extra, "leave-keys-unchecked", usize::MAX),
    )
}

/// Repair copies only the items within [`Key::all`].
pub(super) fn item_key(item: &Key) -> Checked {
    ensure(item.0.first() != Some(&u8::MAX), "a key is beyond the last")?;
    key(item, 0)
}

pub(super) fn stripes(stripes: &Range<u64>, count_max: u64) -> Checked {
    ensure(stripes.end <= STRIPES_END, "stripes lie beyond the largest file")?;
    range("a number of stripes", stripes, count_max)
}

pub(super) fn runs<const UNIT: usize>(runs: &Runs<UNIT>) -> Checked {
    ensure(runs.is_well_formed(), "runs of fragments overlap, or are not whole")?;
    runs.spans().try_for_each(|span| stripes(&span, u64::MAX))
}

pub(super) fn extents(extents: &[Extent]) -> Checked {
    ensure(extents.is_sorted_by(|a, b| a.stripes.end <= b.stripes.start), "extents are out of order")?;
    extents.iter().try_for_each(|Extent { stripes: written, version: _ }| stripes(written, u64::MAX))
}

pub(super) fn fragment_range(FragmentRange { extents: versions, fragments }: &FragmentRange) -> Checked {
    extents(versions)?;
    runs(fragments)
}
