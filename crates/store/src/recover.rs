//! Opening a store: read the index, then replay the WAL over it.
//!
//! Damage never keeps a store from opening. A damaged WAL ends where the damage is, and a damaged index is
//! [rescued](crate::rescue) in part, or else the store starts empty. Either way the superblock then says that the store has lost data, so it does not vote on what it
//! has forgotten. Damage means bytes that were read and found wrong. A read or a write that fails only ends the attempt.
//!
//! An empty disk is formatted only on request, since it is just as likely to be a mount point with nothing mounted.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeSet;
use sixfold_protocol::InodeId;
use sixfold_protocol::generation::{Loss, Superblock};
use sixfold_protocol::level::Level;
use sixfold_protocol::query::bucket_of;

use crate::checkpoint::Mark;
use crate::disk::{BLOCK, Disk, FileName};
use crate::error::{Result, StoreError};
use crate::extent_store::ExtentStore;
use crate::format::{self, MIGRATIONS, row};
use crate::ledger::Ledger;
use crate::memtable::Memtables;
use crate::migrate::unsealed_wal;
use crate::record::LoggedRecord;
use crate::replicas::Replicas;
use crate::rescue::rescue;
use crate::span::{SEGMENT, Span, not_empty};
use crate::storage::Storage;
use crate::superblock::SuperblockFile;
use crate::wal::Wal;
use crate::wal_batch::{Seal, WalFiles};
use crate::{Identity, Options, Patch, leftover, read};

/// How far beyond the extent store's files the WAL may point, as it does when the last of them have been lost.
const LOST_EXTENT_STORE_BYTES_MAX: u64 = 1 << 36;

/// What an empty disk is formatted as.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// One of the six stores of a set that has never held anything. It lacks nothing.
    New,
    /// The successor of a store that has been lost. It must catch up with its peers.
    Replacement,
}

/// A store's parts as of the last good record in its WAL.
pub(crate) struct Recovered {
    pub storage: Arc<Storage>,
    pub superblock: SuperblockFile,
    pub replicas: Replicas,
    pub memtables: Memtables,
    pub ledger: Ledger,
    pub wal: Wal,
    pub extent_store: ExtentStore,
    /// The mark of the last checkpoint, with the level of the WAL's records.
    pub mark: Mark,
    /// The blocks beyond that checkpoint's to which no record refers.
    pub unused: Vec<Range<u64>>,
}

/// Recovers a store and hands it to `resume`. If either finds the index damaged, starts again with what is left.
pub(crate) fn recover<T>(
    disk: Arc<dyn Disk>,
    identity: Identity,
    options: &Options,
    format: Option<Format>,
    resume: impl Fn(Recovered) -> Result<T>,
) -> Result<T> {
    let open = |blank| resume(Recovered::read(disk.clone(), identity, options, blank)?);
    let opened =
        match open(format.map(|format| with_loss((format == Format::Replacement).then_some(Loss::Empty)))) {
            // To set the store aside takes no room.
            Err(StoreError::Damaged(why))
                if !options.is_backup && disk.files()?.contains(&FileName::Damaged) =>
            {
                match rescue(&disk, identity) {
                    Err(error) if error.is_full() => Err(StoreError::Damaged(why)),
                    rescued => rescued.and_then(|()| open(None)),
                }
            }
            opened => opened,
        };
    match opened {
        // The last process has ended between the two steps below.
        Err(StoreError::Unformatted) if !disk.other_stores()?.damaged.is_empty() => {
            open(Some(with_loss(Some(Loss::Damaged))))
        }
        Err(StoreError::Damaged(why)) => {
            tracing::error!(why, "the store is damaged; setting its files aside and starting empty");
            disk.set_aside()?;
            open(Some(with_loss(Some(Loss::Damaged))))
        }
        opened => opened,
    }
}

/// A store that opens rewrites rows, and would leave out the fields that it does not know.
fn check_level(level: Level, options: &Options) -> Result<()> {
    if level <= options.level_max { Ok(()) } else { Err(StoreError::Level(level)) }
}

fn with_loss(loss: Option<Loss>) -> Superblock {
    Superblock { loss, ..Superblock::default() }
}

impl Recovered {
    /// `blank` is the superblock that an empty disk gets. Without one, an empty disk is refused.
    fn read(
        disk: Arc<dyn Disk>,
        identity: Identity,
        options: &Options,
        blank: Option<Superblock>,
    ) -> Result<Self> {
        let has_identity = identity.check_and_migrate(&disk, MIGRATIONS, options)?;
        let files = disk.files()?;
        let is_new = files.iter().all(|&file| file == FileName::Identity);
        let damaged = |why: &str| Err(StoreError::Damaged(why.into()));
        match has_identity {
            false if is_new && blank.is_none() => return Err(StoreError::Unformatted),
            false if is_new => identity.write(&*disk)?,
            false => return damaged("its identity cannot be read"),
            true if files.contains(&FileName::Damaged) => return damaged("found so while it last ran"),
            true => {}
        }
        // The last process may have failed to sync these. If a power cut undid them, the store would look damaged.
        let trusted = files.iter().filter(|file| matches!(file, FileName::Identity | FileName::Superblock));
        trusted.copied().try_for_each(|file| disk.sync(file))?;
        let storage = Arc::new(Storage::open(disk, identity.seed())?);
        let mark = match storage.get::<format::Mark>(&row::mark())? {
            Some(mark) => mark,
            None if is_new => Mark::default(),
            None => return damaged("the index is empty, and the WAL is not"),
        };
        check_level(mark.level, options)?;
        // The power may have failed while the store was being formatted. The WAL's files are made last.
        let is_unused = mark.counts.inodes == 0
            && files.iter().all(|file| matches!(file, FileName::Identity | FileName::Superblock));
        let fallback = match is_unused {
            true => blank.unwrap_or(with_loss(Some(Loss::Empty))),
            false => with_loss(Some(Loss::Damaged)),
        };
        let mut superblock = SuperblockFile::read(&storage, fallback, mark.number)?;

        let seal = mark.wal_secret.map_or(unsealed_wal::seal(storage.seed()), Seal::of_secret);
        let wal_files = WalFiles::read(storage.disk(), seal)?;
        let replay = match mark.wal_secret {
            Some(_) => {
                wal_files.replay(mark.start, superblock.notes().map(|notes| notes.wal_synced_below))?
            }
            None => unsealed_wal::replay(&wal_files, mark.start)?,
        };
        if replay.cut_short || wal_files.is_older_than(mark.wal_firsts) {
            // This is synced first. Once the WAL has started afresh, nothing else would show the loss.
            superblock.write_damaged(&storage)?;
            tracing::error!("the WAL is damaged; going back to the last record before the damage");
            if let Err(error) = wal_files.copy_aside(storage.disk()) {
                tracing::error!(%error, "cannot keep a copy of the damaged WAL");
            }
        }
        // The first checkpoint stores a new secret, before any batch is sealed with it.
        let secret = mark
            .wal_secret
            .map_or_else(getrandom::u64, Ok)
            .map_err(|error| io::Error::other(error.to_string()))?;
        let mut recovered = Self {
            replicas: Replicas::open(storage.clone(), &mark, options)?,
            memtables: Memtables::over(leftover::read_all(&storage)?),
            ledger: Ledger::open(storage.clone())?,
            wal: Wal::new(secret, replay.next, wal_files.lengths(), wal_files.firsts()),
            extent_store: ExtentStore::new(mark.extent_store_end),
            storage,
            superblock,
            mark,
            unused: Vec::new(),
        };
        recovered.repeat_carried_deletions()?;
        recovered.replay(&replay.records, &files, options)?;
        recovered.load_bulk_fragments(&files)?;
        Ok(recovered)
    }

    /// Up to format 11, a checkpoint noted in its mark what it had not finished deleting.
    fn repeat_carried_deletions(&mut self) -> Result<()> {
        let holes = self.mark.carried_holes.iter().map(|(inode, stripes)| (*inode, Some(stripes.clone())));
        for (inode, hole) in holes.chain(self.mark.carried_inodes.iter().map(|inode| (*inode, None))) {
            self.replicas.update(inode, |_| ())?;
            self.memtables.edit(inode, 0, |delta, dead| {
                match hole {
                    Some(hole) => {
                        delta.patch(Patch { holes: vec![hole], ..Patch::default() }, Vec::new(), dead)
                    }
                    None => delta.clear(dead),
                }
                0
            });
        }
        Ok(())
    }

    /// Applies the records, and moves the end of the extent store past every address that may have been written.
    fn replay(&mut self, records: &[&[u8]], files: &[FileName], options: &Options) -> Result<()> {
        let segment_ends = files.iter().filter_map(|file| match file {
            FileName::Segment(number) => Some((number + 1) * SEGMENT),
            _ => None,
        });
        // Writing on in a segment that has been lost would make a file of that name again, and hide the loss.
        let files_end = segment_ends.fold(self.mark.extent_store_end.next_multiple_of(SEGMENT), u64::max);
        let mut placed = RangeSet::new();
        for bytes in records {
            let logged = self.storage.decode::<format::LoggedRecord>(bytes)?;
            if !logged.is_sound(files_end + LOST_EXTENT_STORE_BYTES_MAX) {
                return Err(StoreError::Bug("a record in the WAL makes no sense".into()));
            }
            check_level(logged.record.level(), options)?;
            self.mark.level = self.mark.level.max(logged.record.level());
            let LoggedRecord { serial, inode, record, bulk } = logged;
            if serial > self.mark.serial
                && let Some(record) = self.ledger.apply(record)
                && !self.mark.lost_buckets.contains(&bucket_of(inode))
            {
                placed.extend(bulk.iter().filter_map(Span::addresses));
                self.replicas.update(inode, |state| state.apply(inode, record, bulk, &mut self.memtables))?;
            }
        }
        let end = files_end.max(placed.last().map_or(0, |last| last.end.next_multiple_of(SEGMENT)));
        self.extent_store = ExtentStore::new(end);
        // The gaps may hold fragments of records that never reached the WAL, or of a checkpoint that did not finish.
        for gap in placed.gaps(&(self.mark.extent_store_end..end)) {
            self.unused.extend(not_empty(Some(gap.start.next_multiple_of(BLOCK)..gap.end / BLOCK * BLOCK)));
            self.memtables.dead().insert(gap);
        }
        Ok(())
    }

    /// Makes the prepared entries whole again, since neither the WAL nor the index holds their bulk fragments.
    fn load_bulk_fragments(&mut self, files: &[FileName]) -> Result<()> {
        // The last process may have written fragments and died before syncing them. They would read back well from
        // the page cache, and then be lost to a power cut.
        let recent = FileName::Segment(self.mark.extent_store_end / SEGMENT);
        files.iter().filter(|&&file| file >= recent).try_for_each(|&file| self.storage.disk().sync(file))?;
        let mut inodes = self.storage.inodes(row::Kind::Bulk, InodeId(0)).collect::<Result<BTreeSet<_>>>()?;
        inodes.extend(self.memtables.active().deltas().map(|(inode, _)| inode));
        for inode in inodes {
            let state = self.replicas.get(inode)?;
            if !state.has_bulk() {
                continue;
            }
            let load = |spans: &Vec<Span>| read::try_load(&self.storage, inode, spans);
            let loaded = state.bulk().iter().map(load).collect::<io::Result<Vec<_>>>()?;
            self.replicas.update(inode, |state| {
                self.memtables.edit(inode, 0, |_, dead| {
                    if !state.load_bulk(dead, loaded) {
                        tracing::warn!(%inode, "a prepared entry's fragments are torn or damaged; forgetting it");
                    }
                    0
                })
            })?;
        }
        Ok(())
    }
}
