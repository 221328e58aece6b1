//! The older stints of all six slots, for clients that have missed more restarts than the chronicle holds.
//!
//! None is ever dropped, since any one of them may be what shows that a store has gone back.

use std::collections::BTreeMap;

use sixfold_protocol::SET_SIZE;
use sixfold_protocol::chronicle::{Chronicle, PAGE_STINTS_MAX, Stint};

use crate::error::Result;
use crate::format::{self, row};
use crate::storage::Storage;

/// A stint is filed once so many have followed it. That leaves several starts to spare before the chronicle
/// drops it, in case the power fails during some.
const UNFILED_MAX: usize = Chronicle::STINTS_MAX * 2 / 3;

/// A store's part of the ledger for stints.
pub struct Annals {
    /// By slot and number.
    stints: BTreeMap<(u16, u32), Stint>,
    /// Those that have come since the last checkpoint began.
    new: Vec<(u16, Stint)>,
}

impl Annals {
    pub(crate) fn open(storage: &Storage) -> Result<Self> {
        let rows = storage.values::<format::StintRow>(row::all(row::Kind::Stint));
        let stints = rows.map(|row| row.map(|(slot, stint)| ((slot, stint.number), stint)));
        Ok(Self { stints: stints.collect::<Result<_>>()?, new: Vec::new() })
    }

    pub(crate) fn add(&mut self, slot: u16, stint: Stint) {
        self.stints.insert((slot, stint.number), stint);
        self.new.push((slot, stint));
    }

    pub(crate) fn take_new(&mut self) -> Vec<(u16, Stint)> {
        std::mem::take(&mut self.new)
    }

    /// The chronicle's stints that are due to be filed, each with its slot.
    pub fn unfiled(&self, chronicle: &Chronicle) -> Vec<(u16, Stint)> {
        let due = (0..SET_SIZE as u16).zip(&chronicle.stints).flat_map(|(slot, stints)| {
            stints.iter().rev().skip(UNFILED_MAX).map(move |stint| (slot, *stint))
        });
        due.filter(|(slot, stint)| self.stints.get(&(*slot, stint.number)) != Some(stint)).collect()
    }

    /// A slot's stints from this number backwards, as far as there is no gap.
    pub fn back_from(&self, chronicle: &Chronicle, slot: u16, number: u32) -> impl Iterator<Item = Stint> {
        (1..=number).rev().map_while(move |number| {
            let listed = chronicle.stints.get(usize::from(slot))?.iter().find(|it| it.number == number);
            listed.or_else(|| self.stints.get(&(slot, number))).copied()
        })
    }

    /// As many of those as one message takes.
    pub fn page(&self, chronicle: &Chronicle, slot: u16, number: u32) -> Vec<Stint> {
        self.back_from(chronicle, slot, number).take(PAGE_STINTS_MAX).collect()
    }
}
