//! The [receipts](sixfold_protocol::ledger), [marks](sixfold_protocol::admission) and debts that log entries bring.
//!
//! They reach the WAL inside their entries, so they cost no sync of their own, and are exactly as durable.
//! A checkpoint moves them to rows, which outlast the entries and their inodes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use sixfold_format::Form;
use sixfold_protocol::admission::{Dependencies, Marks, Word, raise};
use sixfold_protocol::audit::Arrears;
use sixfold_protocol::chronicle::Stint;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::ledger::{LANES, Lane, LedgerPage, PAGE_RECEIPTS_MAX};
use sixfold_protocol::snapshot::Eras;
use sixfold_protocol::{ClientId, OpId, ServerId, SetId};

use crate::WalRecord;
use crate::annals::Annals;
use crate::debts::{DebtBook, FrozenDebts};
use crate::disk::Batch;
use crate::error::Result;
use crate::format::{self, row};
use crate::lookup::Deferred;
use crate::storage::Storage;

/// A store's receipts, and its marks of the other sets.
pub struct Ledger {
    storage: Arc<Storage>,
    /// The counters of the receipts that have come since the last checkpoint began.
    receipts: HashMap<Lane, u64>,
    /// What the last checkpoint was given, which may still be running.
    frozen: Arc<LedgerChanges>,
    marks: BTreeMap<SetId, Marks>,
    changed_marks: BTreeSet<SetId>,
    /// The hearsay about each server that has come since that server was last asked for its word.
    since_asked: Dependencies,
    debts: DebtBook,
    annals: Annals,
    eras: Eras,
}

/// The ledger's share of a checkpoint.
#[derive(Default)]
pub(crate) struct LedgerChanges {
    receipts: HashMap<Lane, u64>,
    marks: Vec<(SetId, Marks)>,
    debts: FrozenDebts,
    stints: Vec<(u16, Stint)>,
    eras: Eras,
}

impl Ledger {
    pub(crate) fn open(storage: Arc<Storage>) -> Result<Self> {
        let marks = storage.values::<format::MarksRow>(row::all(row::Kind::Marks)).collect::<Result<_>>()?;
        let (receipts, frozen, changed_marks, since_asked) = Default::default();
        let (debts, annals) = (DebtBook::new(storage.clone()), Annals::open(&storage)?);
        let eras = storage.get::<format::Eras>(&row::eras())?.unwrap_or_default();
        Ok(Self { storage, receipts, frozen, marks, changed_marks, since_asked, debts, annals, eras })
    }

    /// Takes what a record has for the ledger. Returns the record, if it concerns an inode too.
    pub(crate) fn apply(&mut self, record: WalRecord) -> Option<WalRecord> {
        if let WalRecord::Eras(eras) = record {
            self.eras = eras;
            return None;
        }
        if let WalRecord::Note(page) = &record {
            self.add_receipts(&page.receipts);
            for (set, marks) in &page.marks {
                self.marks_mut(*set).merge(marks);
            }
            page.debts.iter().for_each(|&(set, debt)| self.debts.add(set, debt));
            page.stints.iter().for_each(|&(slot, stint)| self.annals.add(slot, stint));
            return None;
        }
        if let Some(entry) = record.entry() {
            self.add_receipts(&entry.change.receipts);
            entry.change.debts.iter().for_each(|&(set, debt)| self.debts.add(set, debt));
            for (set, positions) in &entry.change.dependencies {
                raise(&mut self.marks_mut(*set).hearsay, positions);
                raise(self.since_asked.entry(*set).or_default(), positions);
            }
        }
        Some(record)
    }

    fn add_receipts(&mut self, receipts: &[OpId]) {
        for receipt in receipts {
            let counter = self.receipts.entry(receipt.lane()).or_default();
            *counter = receipt.counter.max(*counter);
        }
    }

    fn marks_mut(&mut self, set: SetId) -> &mut Marks {
        self.changed_marks.insert(set);
        self.marks.entry(set).or_default()
    }

    /// What the store knows of the eras.
    pub fn eras(&self) -> &Eras {
        &self.eras
    }

    /// What the sets owe.
    pub fn debts(&self) -> &DebtBook {
        &self.debts
    }

    /// The stints that the chronicle has dropped, or soon will.
    pub fn annals(&self) -> &Annals {
        &self.annals
    }

    /// Prepares to compare some debts of the store's own `set` with its receipts.
    pub fn arrears(&self, set: SetId, mut debts: Vec<OpId>) -> Deferred<Arrears> {
        debts.retain(|debt| !self.covers_in_memory(debt));
        let forgiven = debts.extract_if(.., |debt| self.debts.has_in_memory(set, *debt)).collect();
        let (mut arrears, storage) = (Arrears { forgiven, ..Arrears::default() }, self.storage.clone());
        Deferred::new(!debts.is_empty(), move || {
            for debt in debts {
                if !row_covers(&storage, &row::receipt(debt.lane()), debt)? {
                    let is_forgiven = row_covers(&storage, &row::debt(set, debt.lane()), debt)?;
                    if is_forgiven { &mut arrears.forgiven } else { &mut arrears.lacked }.insert(debt);
                }
            }
            Ok(arrears)
        })
    }

    /// What the store knows of another set.
    pub fn marks(&self, set: SetId) -> Marks {
        self.marks.get(&set).copied().unwrap_or_default()
    }

    /// Notes that a server is about to be asked for its word.
    pub fn note_asked(&mut self, server: ServerId) {
        self.since_asked.entry(server.set()).or_default()[server.slot()] = None;
    }

    /// Takes a server's answer in place of the hearsay that came before the question. That is saved with the
    /// next checkpoint, until which the WAL still has the hearsay.
    pub fn take_word(&mut self, server: ServerId, word: Word) {
        let (set, slot) = (server.set(), server.slot());
        let mut marks = self.marks(set);
        // A server that was reverted with its memory still takes itself for admitted, and must see the mark.
        let is_retracted =
            |old: Word| old.rebuilds >= word.rebuilds && word.synced.falls_short_of(old.synced);
        if !marks.words[slot].is_some_and(is_retracted) {
            marks.words[slot] = Some(word);
        }
        marks.hearsay[slot] = self.since_asked.get(&set).and_then(|positions| positions[slot]);
        if marks != self.marks(set) {
            *self.marks_mut(set) = marks;
        }
    }

    /// One client's receipts, in the order of their lanes. This reads the index.
    pub fn receipts_of(&self, client: ClientId) -> Result<Vec<OpId>> {
        self.receipts_in((client, 0)..=(client, LANES)).load()
    }

    /// Those of these writes that no receipt covers. This reads the index.
    pub fn lacked(&self, writes: &[OpId]) -> Result<Vec<OpId>> {
        let mut lacked = Vec::new();
        for write in writes.iter().filter(|write| !self.covers_in_memory(write)) {
            if !row_covers(&self.storage, &row::receipt(write.lane()), *write)? {
                lacked.push(*write);
            }
        }
        Ok(lacked)
    }

    /// Whether a receipt that has lately come covers a write.
    pub fn covers_in_memory(&self, write: &OpId) -> bool {
        self.receipts.get(&write.lane()).max(self.frozen.receipts.get(&write.lane())) >= Some(&write.counter)
    }

    /// Prepares to read the first receipts from a lane on, with all the marks.
    pub fn page(&self, from: Lane) -> Deferred<LedgerPage> {
        let marks = self.marks.clone();
        self.receipts_in(from..=(ClientId(u64::MAX), LANES)).map(|receipts| LedgerPage {
            receipts,
            marks,
            ..LedgerPage::default()
        })
    }

    fn receipts_in(&self, lanes: RangeInclusive<Lane>) -> Deferred<Vec<OpId>> {
        let in_memory = self.receipts.iter().chain(&self.frozen.receipts);
        let found = Vec::from_iter(in_memory.filter(|(lane, _)| lanes.contains(lane)).map(receipt));
        read_page(self.storage.clone(), row::receipt(*lanes.start())..row::receipt(*lanes.end()), found)
    }

    pub(crate) fn freeze(&mut self) -> Arc<LedgerChanges> {
        let marks = std::mem::take(&mut self.changed_marks).into_iter().map(|set| (set, self.marks[&set]));
        self.frozen = Arc::new(LedgerChanges {
            marks: marks.collect(),
            receipts: std::mem::take(&mut self.receipts),
            debts: self.debts.freeze(),
            stints: self.annals.take_new(),
            eras: self.eras.clone(),
        });
        self.frozen.clone()
    }
}

fn receipt((&(client, _), &counter): (&Lane, &u64)) -> OpId {
    OpId { client, counter }
}

/// The latest of each of the first lanes.
pub(crate) fn first_page(mut found: Vec<OpId>) -> Vec<OpId> {
    found.sort_unstable_by_key(|it| (it.lane(), std::cmp::Reverse(it.counter)));
    found.dedup_by_key(|it| it.lane());
    found.truncate(PAGE_RECEIPTS_MAX);
    found
}

/// Prepares to make a page of the receipts or debts in these rows, and of those that were `found` in memory.
pub(crate) fn read_page(
    storage: Arc<Storage>,
    keys: Range<Vec<u8>>,
    mut found: Vec<OpId>,
) -> Deferred<Vec<OpId>> {
    Deferred::new(true, move || {
        for stored in storage.values::<format::OpId>(keys).take(PAGE_RECEIPTS_MAX) {
            found.push(stored?);
        }
        Ok(first_page(found))
    })
}

fn row_covers(storage: &Storage, key: &[u8], receipt: OpId) -> Result<bool> {
    Ok(storage.get::<format::OpId>(key)?.is_some_and(|stored| stored.counter >= receipt.counter))
}

/// A recovery may bring an old write's receipt long after its lane has been used again.
pub(crate) fn raise_row(storage: &Storage, batch: &mut Batch, key: Vec<u8>, receipt: OpId) -> Result<()> {
    if !row_covers(storage, &key, receipt)? {
        batch.insert(key, Some(format::OpId::to_bytes(&receipt)));
    }
    Ok(())
}

impl LedgerChanges {
    pub(crate) fn write(&self, storage: &Storage, batch: &mut Batch) -> Result<()> {
        for receipt in self.receipts.iter().map(receipt) {
            raise_row(storage, batch, row::receipt(receipt.lane()), receipt)?;
        }
        for marks in &self.marks {
            batch.insert(row::marks(marks.0), Some(format::MarksRow::to_bytes(marks)));
        }
        for row @ (slot, stint) in &self.stints {
            batch.insert(row::stint(*slot, stint.number), Some(format::StintRow::to_bytes(row)));
        }
        if self.eras != Eras::default() {
            batch.insert(row::eras(), Some(format::Eras::to_bytes(&self.eras)));
        }
        self.debts.write(storage, batch)
    }
}
