//! One server's disk. `docs/STORAGE.md` has the layout and the reasons.
//!
//! An [`Entry`] goes two ways at once: into the **log**, which makes it durable, and into a **layer**
//! in memory, which makes it visible. A **checkpoint** later moves a whole layer to the **heap**, which
//! has the cells, and the **table**, which has everything else. Its part of the log is then reused.
//!
//! The [`Store`] has no threads or clocks, and hands out each write as a [`Job`]. The same code thus
//! runs on a [`FolderDisk`] in production and on a [`MemoryDisk`] in the simulator.

mod checkpoint;
mod disk;
mod entry;
mod error;
mod frame;
mod heap;
mod identity;
mod job;
mod layer;
mod log;
mod options;
mod read;
mod reclaim;
mod recover;
mod replicas;
mod row;
mod scrub;
mod span;
mod state;
mod storage;
mod store;
mod superblock;
mod tombstones;
mod view;

pub use disk::{Batch, Cache, Disk, FileName, FolderDisk, MemoryDisk, Scan, Snapshot, Table};
pub use entry::{Entry, Patch, Replica};
pub use error::StoreError;
pub use identity::Identity;
pub use job::{Done, Job};
pub use log::Position;
pub use options::Options;
pub use read::Read;
pub use recover::Format;
pub use replicas::Counts;
pub use store::{Stats, Store};
pub use tombstones::TombstoneBatch;
