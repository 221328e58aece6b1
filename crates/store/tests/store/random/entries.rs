//! Random entries that a server could log.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use sixfold_proto::head::{Head, Life};
use sixfold_proto::item::{Family, Key};
use sixfold_proto::record::{Change, Extent, Fragment, Record, Spare};
use sixfold_proto::runs::Stripes;
use sixfold_proto::{CELL, Stamp, TenureId};
use sixfold_store::{Entry, Patch};

use crate::model::Model;
use crate::support::alive;

pub(super) fn entry(rng: &mut Rng, model: &Model) -> Entry {
    match rng.u8(..100) {
        0..90 if model.quarantined.is_some() => Entry::Restore,
        _ if model.quarantined.is_some() => Entry::Erase,
        99 if model.last() != Stamp::ZERO && model.head.life != Life::Gone => Entry::Quarantine,
        0..35 if !model.partial => Entry::Accept(record(rng, model.last(), model.promised, Spare::None)),
        35..40 if !model.partial => {
            Entry::Accept(record(rng, model.saved, model.promised + 1, Spare::Whole(Stripes::default())))
        }
        40..70 if !model.records.is_empty() => {
            Entry::Saved(model.records[rng.usize(..model.records.len())].stamp)
        }
        70..73 => Entry::Promise(model.promised + 1),
        73..76 => Entry::Partial,
        76..85 => Entry::Patch(patch(rng)),
        85..98 if model.partial => Entry::Whole(next(rng, model.saved, model.saved.epoch), head(rng)),
        98 => Entry::Erase,
        _ => Entry::Learn(record(rng, model.saved, model.saved.epoch, Spare::None)),
    }
}

pub(super) fn stripes(rng: &mut Rng) -> Range<u64> {
    let (first, longest) = (rng.u64(..40), if rng.bool() { 2 } else { 12 });
    first..first + rng.u64(1..=longest)
}

pub(super) fn key(rng: &mut Rng) -> Key {
    Family::Xattr.key(&[rng.u8(..6), 0][..rng.usize(1..=2)])
}

fn next(rng: &mut Rng, prev: Stamp, epoch: u64) -> Stamp {
    Stamp { epoch, seq: prev.seq + 1, tenure: TenureId(rng.u64(..)) }
}

fn head(rng: &mut Rng) -> Head {
    let life = if rng.u8(..30) == 0 { Life::Gone } else { alive().life };
    Head { life, floor: rng.i128(..) as u64, ..alive() }
}

fn cells(rng: &mut Rng, stripes: &Range<u64>) -> Bytes {
    let mut cells = vec![0; (stripes.end - stripes.start) as usize * CELL];
    let zeros = [0, rng.usize(..CELL), CELL][rng.usize(..3)];
    rng.fill(&mut cells.split_at_mut(CELL).0[..CELL - zeros]);
    cells.chunks_mut(CELL).skip(1).for_each(|cell| rng.fill(&mut cell[..CELL - zeros]));
    cells.into()
}

fn change(rng: &mut Rng) -> Change<CELL> {
    let mut change = Change { head: head(rng), ..Change::default() };
    for _ in 0..rng.u8(..4) {
        let stripes = stripes(rng);
        match rng.u8(..16) {
            0 => change.holes.push(stripes.start..u64::MAX),
            1 | 2 => change.holes.push(stripes),
            3..7 => drop(
                change.items.insert(key(rng), rng.bool().then(|| vec![rng.u8(..); rng.usize(..3)].into())),
            ),
            _ => change.runs.insert(stripes.start, cells(rng, &stripes)),
        }
    }
    change
}

fn record(rng: &mut Rng, prev: Stamp, epoch: u64, spare: Spare) -> Arc<Record> {
    Arc::new(Record { stamp: next(rng, prev, epoch), prev, members: [None; 6], change: change(rng), spare })
}

fn patch(rng: &mut Rng) -> Patch {
    let Change { items, holes, runs: mut cells, .. } = change(rng);
    let mut extents = Vec::new();
    for Range { start, end } in cells.spans() {
        let cut = rng.u64(start..=end);
        let halves = [start..cut, cut..end].into_iter().filter(|half| !half.is_empty());
        extents.extend(halves.map(|stripes| Extent { stripes, version: rng.u64(1..4) }));
    }
    if rng.u8(..4) == 0 {
        cells.remove(stripes(rng));
    }
    Patch { items, holes, fragment: Fragment { extents, cells } }
}
