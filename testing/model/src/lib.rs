//! Small models of the rules in `docs/design/`, and a search of every state that they can reach.
//!
//! Each model takes the ones before it for granted:
//!
//! - [`queue`]: tickets, yields and recalls give everybody a turn at a lock.
//! - [`leases`]: a cache is current while its lock is trusted, whichever servers restart.
//! - [`read_leases`]: so is a mount's copy under a lease from the inode's home, which holds the lock.
//! - [`spared_leases`]: it stays so if that mount's own writes do not recall the lease.
//! - [`entries`]: committed entries survive any recovery, and a lost disk.
//! - [`lives`]: a deleted inode stays deleted, and a living one alive, whichever disks go back in turn.
//! - [`forward`]: a write operation that is sent to several homes happens at most once.
//! - [`names`]: calls on names are atomic, keep the tree a tree, and end.
//! - [`admission`]: a set that has gone back to a backup is mended before it changes a name.
//! - [`audit`]: one that has gone back while it ran is mended before any file is deleted.
//! - [`unrecorded_locks`]: a shared file lock that is taken on four servers keeps a writer out.
//! - [`pages`]: a mapped file is one memory on all machines, whatever their kernels do meanwhile.
//! - [`notices`]: a kernel has each change of an open file before anybody is shown that change, or else asks.
//! - [`rounds`]: it gets no size that is lost, and no read that passes a write goes behind what it has shown.
//! - [`holds`]: no append starts from a false end, whoever truncates meanwhile.
//! - [`behind`]: writes that are answered early are seen by others, land in order, and are never lost unreported.
//! - [`snapshots`]: a snapshot is one instant, never changes, and has no half of a rename.
//!
//! Each has a `Flaw` type that weakens one rule at a time. The tests require the search to catch
//! every flaw, which shows both that the rule is needed and that the model can fail.

pub mod admission;
pub mod audit;
pub mod behind;
pub mod entries;
pub mod forward;
pub mod holds;
pub mod leases;
pub mod lives;
pub mod names;
pub mod notices;
pub mod pages;
pub mod queue;
pub mod read_leases;
pub mod rounds;
pub mod search;
pub mod set;
pub mod snapshots;
pub mod spared_leases;
pub mod unrecorded_locks;
