//! Reading inodes' rows in jobs, ahead of their use, so that a server does not stand still while its index is read.

use std::collections::VecDeque;

use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashSet;

use crate::error::Result;
use crate::replicas::Cached;
use crate::storage::Storage;

/// Inodes that are asked for while this many jobs are out share a later job.
const JOBS_MAX: usize = 2;
const INODES_PER_JOB_MAX: usize = 64;
/// Bounds the memory that waiting inodes take while the disk is stuck. One more is read when it is used.
const WAITING_MAX: usize = 65_536;

#[derive(Default)]
pub(crate) struct Prefetcher {
    /// The inodes that are queued, or are in a job.
    waiting: HashSet<InodeId>,
    queued: VecDeque<InodeId>,
    jobs: usize,
    finished: VecDeque<InodeId>,
}

/// One job's inodes, and what it has read of them.
pub(crate) struct Prefetch {
    inodes: Vec<InodeId>,
    /// How many checkpoints had finished when the job was handed out.
    pub checkpoints: u64,
    has_tombstones: bool,
    pub found: Vec<(InodeId, Cached)>,
}

impl Prefetcher {
    pub(crate) fn add(&mut self, inode: InodeId) {
        if self.waiting.len() < WAITING_MAX && self.waiting.insert(inode) {
            self.queued.push_back(inode);
        }
    }

    pub(crate) fn is_waiting(&self, inode: InodeId) -> bool {
        self.waiting.contains(&inode)
    }

    pub(crate) fn poll_job(&mut self, checkpoints: u64, has_tombstones: bool) -> Option<Prefetch> {
        if self.queued.is_empty() || self.jobs == JOBS_MAX {
            return None;
        }
        self.jobs += 1;
        let inodes = self.queued.drain(..self.queued.len().min(INODES_PER_JOB_MAX)).collect();
        Some(Prefetch { inodes, checkpoints, has_tombstones, found: Vec::new() })
    }

    pub(crate) fn handle_done(&mut self, prefetch: &Prefetch) {
        self.jobs -= 1;
        for &inode in &prefetch.inodes {
            self.waiting.remove(&inode);
            self.finished.push_back(inode);
        }
    }

    pub(crate) fn poll_finished(&mut self) -> Option<InodeId> {
        self.finished.pop_front()
    }
}

impl Prefetch {
    pub(crate) fn run(&mut self, storage: &Storage) -> Result<()> {
        let read = |&inode: &InodeId| Ok((inode, Cached::read(storage, inode, self.has_tombstones)?));
        self.found = self.inodes.iter().map(read).collect::<Result<_>>()?;
        Ok(())
    }
}
