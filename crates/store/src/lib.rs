//! One server's disk. `docs/design/store.md` has the layout and the reasons.
//!
//! A [`WalRecord`] goes two ways at once: into the write-ahead log (**WAL**), which makes it durable, and into a
//! **memtable**, which makes it visible. A **checkpoint** later moves a whole memtable to the **extent store**, which
//! holds the fragments, and to the **index**, which holds everything else. That part of the WAL is then reused.
//!
//! A **run** is the fragments of neighbouring stripes. A long run is **bulk**, and skips the WAL: it is written straight
//! to the extent store, and its record holds only the address.
//!
//! The [`Store`] has no threads or clocks, and hands out each write as a [`Job`]. So the same code runs on a
//! [`FolderDisk`] in production and on a [`Disk`] in memory in the simulator.

mod annals;
mod capacity;
mod checkpoint;
mod debts;
mod disk;
mod drives;
mod error;
mod extent_store;
mod format;
mod identity;
mod job;
mod kept;
mod kept_copies;
mod ledger;
mod leftover;
mod lock_keys;
mod lookup;
mod memtable;
mod migrate;
mod options;
mod prefetch;
mod read;
mod reclaim;
mod record;
mod recover;
mod replicas;
mod rescue;
mod run_ends;
mod schedule;
mod scrub;
mod segments;
mod span;
mod state;
mod storage;
mod store;
mod superblock;
mod tombstones;
mod used_numbers;
mod uses;
mod verify;
mod view;
mod wal;
mod wal_batch;

pub use annals::Annals;
pub use debts::DebtBook;
pub use disk::{
    AWAY, BLOCK, Batch, Bay, Bays, Blocks, Cache, Disk, DriveId, FileName, FolderBay, FolderDisk, Found,
    Index, Label, OtherStores, Scan, convert_to_drive,
};
pub use error::StoreError;
pub use format::FORMAT;
pub use identity::Identity;
pub use job::{Done, Job};
pub use kept::{History, Keep, Kept};
pub use ledger::Ledger;
pub use lookup::Deferred;
pub use options::Options;
pub use read::Read;
pub use record::{Aside, Patch, Replica, WalRecord};
pub use recover::Format;
pub use replicas::{Counts, InventoryRows};
pub use store::{At, Extents, Stats, Store};
pub use tombstones::TombstoneBatch;
pub use wal::Position;
