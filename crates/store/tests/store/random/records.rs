//! Random WAL records that a server could log.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use sixfold_protocol::entry::{Change, Extent, FragmentRange, LogEntry, Redundancy};
use sixfold_protocol::item::Key;
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::runs::Stripes;
use sixfold_protocol::{FRAGMENT, TermId, Version};
use sixfold_store::{Patch, WalRecord};

use crate::model::Model;
use crate::support::alive;

pub(super) fn record(rng: &mut Rng, model: &Model) -> WalRecord {
    match rng.u8(..100) {
        0..90 if model.quarantined.is_some() => WalRecord::Restore,
        _ if model.quarantined.is_some() => WalRecord::Erase,
        99 if model.last() != Version::ZERO && model.metadata.life != Life::Gone => WalRecord::Quarantine,
        0..35 if !model.partial => {
            WalRecord::Accept(entry(rng, model.last(), model.promised, Redundancy::None))
        }
        35..40 if !model.partial => WalRecord::Accept(entry(
            rng,
            model.committed,
            model.promised + 1,
            Redundancy::Whole(Stripes::default()),
        )),
        40..70 if !model.entries.is_empty() => {
            WalRecord::Committed(model.entries[rng.usize(..model.entries.len())].version)
        }
        70..73 => WalRecord::Promise(model.promised + 1),
        73..75 => WalRecord::Partial,
        75 => WalRecord::Discard,
        76..85 => WalRecord::Patch(patch(rng)),
        85..98 if model.partial => {
            WalRecord::Whole(next(rng, model.committed, model.committed.epoch), metadata(rng))
        }
        98 => WalRecord::Erase,
        _ => WalRecord::Learn(entry(rng, model.committed, model.committed.epoch, Redundancy::None)),
    }
}

pub(crate) fn stripes(rng: &mut Rng) -> Range<u64> {
    let (first, longest) = (rng.u64(..40), if rng.bool() { 2 } else { 12 });
    first..first + rng.u64(1..=longest)
}

pub(super) fn key(rng: &mut Rng) -> Key {
    Key::new(2, &[rng.u8(..6), 0][..rng.usize(1..=2)])
}

fn next(rng: &mut Rng, prev: Version, epoch: u64) -> Version {
    Version { epoch, seq: prev.seq + 1, term: TermId(rng.u64(..)) }
}

fn metadata(rng: &mut Rng) -> Metadata {
    let life = if rng.u8(..30) == 0 { Life::Gone } else { alive().life };
    Metadata { life, low_water_mark: rng.i128(..) as u64, ..alive() }
}

fn fragments(rng: &mut Rng, stripes: &Range<u64>) -> Bytes {
    let mut fragments = vec![0; (stripes.end - stripes.start) as usize * FRAGMENT];
    let zeros = [0, rng.usize(..FRAGMENT), FRAGMENT][rng.usize(..3)];
    rng.fill(&mut fragments.split_at_mut(FRAGMENT).0[..FRAGMENT - zeros]);
    fragments.chunks_mut(FRAGMENT).skip(1).for_each(|fragment| rng.fill(&mut fragment[..FRAGMENT - zeros]));
    fragments.into()
}

pub(crate) fn change(rng: &mut Rng) -> Change<FRAGMENT> {
    let mut change = Change { metadata: metadata(rng), ..Change::default() };
    // Neighbours often get the same version, so their rows are joined.
    change.sequel =
        (change.metadata.low_water_mark % 2 == 0).then_some(Extent { stripes: 5..45, version: 1 });
    for _ in 0..rng.u8(..4) {
        let stripes = stripes(rng);
        match rng.u8(..16) {
            0 => change.holes.push(stripes.start..u64::MAX),
            1 | 2 => change.holes.push(stripes),
            3..7 => drop(
                change.items.insert(key(rng), rng.bool().then(|| vec![rng.u8(..); rng.usize(..3)].into())),
            ),
            _ => change.runs.insert(stripes.start, fragments(rng, &stripes)),
        }
    }
    change
}

fn entry(rng: &mut Rng, prev: Version, epoch: u64, redundancy: Redundancy) -> Arc<LogEntry> {
    Arc::new(LogEntry {
        version: next(rng, prev, epoch),
        prev,
        members: [None; 6],
        change: change(rng),
        redundancy,
    })
}

fn patch(rng: &mut Rng) -> Patch {
    let Change { items, holes, runs: mut fragments, .. } = change(rng);
    let mut extents = Vec::new();
    for Range { start, end } in fragments.spans() {
        let cut = rng.u64(start..=end);
        let halves = [start..cut, cut..end].into_iter().filter(|half| !half.is_empty());
        extents.extend(halves.map(|stripes| Extent { stripes, version: rng.u64(1..4) }));
    }
    if rng.u8(..4) == 0 {
        fragments.remove(stripes(rng));
    }
    Patch { items, holes, fragment_range: FragmentRange { extents, fragments } }
}
