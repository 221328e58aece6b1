//! Records, heads and cells, which travel in both directions.

use std::ops::Range;

use super::op::{attrs, commit, file_lock, intent};
use super::{Checked, HEAD_BYTES_MAX, KEY_BYTES_MAX, STEP_MAX, STRIPES_END, count, ensure, range};
use crate::head::{FILE_LOCKS_MAX, Head, Life};
use crate::item::Key;
use crate::record::{Change, Extent, Fragment, Record, Spare};
use crate::runs::Runs;
use crate::wire::{self, MESSAGE_BYTES_MAX};

/// Leaves room for a record to come back in a promise, beside a head.
const RECORD_BYTES_MAX: usize = MESSAGE_BYTES_MAX - 2 * HEAD_BYTES_MAX;

/// So many items, holes and runs keep a record within [`wire::STRUCTURE_BYTES_MAX`], beside the largest head.
const PARTS_MAX: usize = 120_000;

/// Whether a record keeps to the limits that a holder can pass by building on its predecessor's.
pub(super) fn is_within_bounds(record: &Record) -> bool {
    let Record { stamp, prev, members: _, change, spare: _ } = record;
    let Some((records, epochs)) = stamp.seq.checked_sub(prev.seq).zip(stamp.epoch.checked_sub(prev.epoch))
    else {
        return false;
    };
    // A takeover that adopts a barrier adds one to its sequence number, and at least one to its epoch.
    let follows = match record.is_barrier() {
        true => (1..=STEP_MAX.saturating_add(epochs)).contains(&records),
        false => (records, epochs) == (1, 0),
    };
    // A floor or a fence ahead of the log would refuse every later update or transaction.
    let marks = change.head.floor.max(change.head.fence) <= stamp.seq;
    let parts = change.items.len() + change.holes.len() + change.runs.iter().count();
    follows
        && marks
        && parts <= PARTS_MAX
        && wire::size(&change.head) <= HEAD_BYTES_MAX
        && wire::size(record) <= RECORD_BYTES_MAX
}

pub(super) fn record(Record { stamp, prev, members: _, change, spare }: &Record) -> Checked {
    let Change { head: new, items, holes, runs: cells } = change;
    ensure(prev.seq < stamp.seq && prev.epoch <= stamp.epoch, "a record does not follow the one before it")?;
    head(new)?;
    items.keys().try_for_each(item_key)?;
    holes.iter().try_for_each(|hole| stripes(hole, u64::MAX))?;
    runs(cells)?;
    match spare {
        Spare::None => Ok(()),
        Spare::Neighbour(cells) => runs(cells),
        Spare::Whole(stripes) => runs(stripes),
    }
}

pub(super) fn head(head: &Head) -> Checked {
    let Head { life, floor: _, fence: _, intents, commits, file_locks, permits: _ } = head;
    match life {
        Life::Alive(alive) => attrs(alive)?,
        Life::Unborn | Life::Gone => {}
    }
    intents.iter().try_for_each(intent)?;
    commits.iter().try_for_each(commit)?;
    count("the number of file locks", file_locks.len(), FILE_LOCKS_MAX)?;
    file_locks.iter().try_for_each(file_lock)
}

/// Checks a key, or with `extra` bytes a bound on keys. The table could not even compare a long one.
pub(super) fn key(Key(bytes): &Key, extra: usize) -> Checked {
    count("the length of a key", bytes.len(), KEY_BYTES_MAX + extra)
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

fn runs<const UNIT: usize>(runs: &Runs<UNIT>) -> Checked {
    ensure(runs.is_well_formed(), "runs of cells overlap, or are not whole")?;
    runs.spans().try_for_each(|span| stripes(&span, u64::MAX))
}

pub(super) fn extents(extents: &[Extent]) -> Checked {
    ensure(extents.is_sorted_by(|a, b| a.stripes.end <= b.stripes.start), "extents are out of order")?;
    extents.iter().try_for_each(|Extent { stripes: written, version: _ }| stripes(written, u64::MAX))
}

pub(super) fn fragment(Fragment { extents: versions, cells }: &Fragment) -> Checked {
    extents(versions)?;
    runs(cells)
}
