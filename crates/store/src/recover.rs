//! Opening a store: the index, then the WAL over it, then a checkpoint so that the WAL can start afresh.
//!
//! Damage never keeps a store from opening. A damaged WAL ends where the damage is, and a damaged index means
//! starting empty. Either way the superblock then says that the store has lost data.
//!
//! An empty disk is formatted only on request, since it is just as likely to be a mount point with nothing mounted.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use sixfold_protocol::InodeId;
use sixfold_protocol::generation::{Loss, Superblock};

use crate::checkpoint::Mark;
use crate::disk::{Cache, Disk, FileName};
use crate::error::{Result, StoreError};
use crate::extent_store::SEGMENT;
use crate::memtable::Memtable;
use crate::record::Logged;
use crate::replicas::Replicas;
use crate::span::{Span, gaps, merged};
use crate::state::State;
use crate::storage::Storage;
use crate::superblock::Numbered;
use crate::wal_batch::{Found, Start};
use crate::{Identity, Options, Store, read, row};

/// How far beyond the extent store's files the WAL may point, as it does when the last of them have been lost.
const LOST_EXTENT_STORE_BYTES_MAX: u64 = 1 << 36;

/// A store's state as of the last good WAL record in its WAL.
pub(crate) struct Recovered {
    pub storage: Arc<Storage>,
    pub superblock: Numbered,
    pub replicas: Replicas,
    /// What the WAL adds to the index.
    pub memtable: Memtable,
    /// The last checkpoint's.
    pub mark: Mark,
    pub wal_start: Start,
    pub wal_lengths: [u64; 2],
    pub extent_store_end: u64,
}

/// What an empty disk is formatted as.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// One of the six stores of a set that has never held anything. It lacks nothing.
    New,
    /// The successor of a store that has been lost. It must catch up with its peers.
    Replacement,
}

impl Store {
    /// Opens the store on `disk`, and refuses an empty disk. Opening alone blocks on writes.
    pub fn open(disk: impl Disk, identity: Identity, options: Options) -> Result<Self> {
        Self::open_as(Arc::new(disk), identity, options, None)
    }

    /// Opens the store on `disk`, or makes one if the disk is empty.
    pub fn open_or_format(
        disk: impl Disk,
        identity: Identity,
        options: Options,
        format: Format,
    ) -> Result<Self> {
        let loss = (format == Format::Replacement).then_some(Loss::Empty);
        Self::open_as(Arc::new(disk), identity, options, Some(Superblock { loss, ..Superblock::default() }))
    }

    /// `first` is the superblock that an empty disk gets.
    fn open_as(
        disk: Arc<dyn Disk>,
        identity: Identity,
        options: Options,
        first: Option<Superblock>,
    ) -> Result<Self> {
        let open = |first| Self::resume(Recovered::from(disk.clone(), identity, &options, first)?, options);
        match open(first) {
            Err(StoreError::Damaged(why)) => {
                tracing::error!(why, "the store is damaged; setting its files aside and starting empty");
                disk.set_aside()?;
                open(Some(Superblock { loss: Some(Loss::Damaged), ..Superblock::default() }))
            }
            opened => opened,
        }
    }
}

impl Recovered {
    fn from(
        disk: Arc<dyn Disk>,
        identity: Identity,
        options: &Options,
        first: Option<Superblock>,
    ) -> Result<Self> {
        let files = disk.files()?;
        let is_new = files.iter().all(|&file| file == FileName::Identity);
        let damaged = |why: &str| Err(StoreError::Damaged(why.into()));
        match identity.is_on(&*disk)? {
            false if is_new && first.is_none() => return Err(StoreError::Unformatted),
            false if is_new => identity.write(&*disk)?,
            false => return damaged("its identity cannot be read"),
            true if files.contains(&FileName::Damaged) => return damaged("found so while it last ran"),
            true => {}
        }
        let storage = Arc::new(Storage::open(disk, identity.seed())?);
        let mark = match storage.get::<Mark>(&row::mark())? {
            Some(mark) => mark,
            None if is_new => Mark::default(),
            None => return damaged("the index is empty, and the WAL is not"),
        };
        let mut superblock = Numbered::read(&storage)?.unwrap_or_else(|| {
            let is_blank = is_new && mark.counts.inodes == 0;
            let unknown = Superblock { loss: Some(Loss::Damaged), ..Superblock::default() };
            Numbered { number: 0, superblock: first.filter(|_| is_blank).unwrap_or(unknown) }
        });

        let found = Found::read(&storage)?;
        let replay = found.replay(mark.start)?;
        if replay.cut_short {
            // Once the WAL has started afresh, nothing else would show the loss.
            superblock =
                superblock.next(Superblock { loss: Some(Loss::Damaged), ..superblock.superblock.clone() });
            superblock.write(&storage)?;
            tracing::error!("the WAL is damaged; going back to the last WAL record before the damage");
            if let Err(error) = found.copy_aside(&*storage.disk) {
                tracing::error!(%error, "cannot keep a copy of the damaged WAL");
            }
        }
        let segments_end = files.iter().filter_map(|file| match file {
            FileName::Segment(number) => Some((number + 1) * SEGMENT),
            _ => None,
        });
        let mut recovered = Self {
            replicas: Replicas::open(storage.clone(), &mark, options.cached_replicas)?,
            memtable: Memtable::default(),
            extent_store_end: segments_end.fold(mark.extent_store_end, u64::max),
            wal_start: replay.next,
            wal_lengths: found.lengths(),
            storage,
            superblock,
            mark,
        };
        let with_bulk = recovered.storage.values::<InodeId>(row::all(row::Kind::Bulk));
        let mut with_bulk = with_bulk.collect::<Result<BTreeSet<_>>>()?;
        recovered.replay(&replay.records)?;
        // The WAL may name fragments that the last process wrote and did not live to sync.
        let recent = FileName::Segment(recovered.mark.extent_store_end / SEGMENT);
        files
            .iter()
            .filter(|&&file| file >= recent)
            .try_for_each(|&file| recovered.storage.disk.sync(file))?;
        with_bulk.extend(recovered.memtable.deltas.keys());
        for inode in with_bulk {
            recovered.load_prepared_fragments(inode)?;
        }
        Ok(recovered)
    }

    fn replay(&mut self, records: &[&[u8]]) -> Result<()> {
        let mut placed: Vec<Range<u64>> = Vec::new();
        for bytes in records {
            let logged: Logged = self.storage.decode(bytes)?;
            if !logged.is_sound(self.extent_store_end + LOST_EXTENT_STORE_BYTES_MAX) {
                return Err(self.storage.damaged("a WAL record in the WAL makes no sense".into()));
            }
            let Logged { serial, inode, record, bulk } = logged;
            if serial > self.mark.serial {
                placed.extend(bulk.iter().filter_map(Span::addresses));
                self.replicas.update(inode, |state| state.apply(inode, record, bulk, &mut self.memtable))?;
            }
        }
        // Fragments were written for WAL records that never reached the WAL, or by a checkpoint that did not
        // finish.
        let placed = merged(placed);
        self.extent_store_end =
            self.extent_store_end.max(placed.last().map_or(0, |last| last.end.next_multiple_of(SEGMENT)));
        self.memtable
            .dead
            .extend(gaps(self.mark.extent_store_end..self.extent_store_end, placed.into_iter()));
        Ok(())
    }

    /// Makes prepared entries whole again. One with a bad fragment is forgotten along with those after it,
    /// as if the disk were older, for a recovery must be able to rely on all of a log entry that it is shown.
    fn load_prepared_fragments(&mut self, inode: InodeId) -> Result<()> {
        if !self.replicas.get(inode)?.has_bulk() {
            return Ok(());
        }
        self.memtable.deltas.entry(inode).or_default();
        self.replicas.update(inode, |state: &mut State| {
            let bad = state.replica.entries_mut().zip(&state.bulk).position(|(entry, bulk)| {
                let fragments = read::load(&self.storage, inode, bulk, Cache::Bypass);
                let runs = &mut Arc::make_mut(entry).change.runs;
                bulk.iter().flat_map(|span| fragments.within(span.stripes.clone())).for_each(
                    |(first, run)| {
                        runs.insert(first, run);
                    },
                );
                fragments.count() as u64 != bulk.iter().map(Span::count).sum::<u64>()
            });
            if let Some(count) = bad {
                tracing::warn!(%inode, "a prepared entry's fragments are torn or damaged; forgetting it");
                let mut before = 0..count;
                state.retain(&mut self.memtable.dead, |_| before.next().is_some());
            }
        })
    }
}
