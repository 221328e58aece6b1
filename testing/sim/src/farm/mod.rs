//! Up to 600 mounts whose programs work at a set pace, to time and count what homes and read leases do for them.
//!
//! Each test prints its figures, which `journal/experiments/lease-timing.md` records.

mod access_lists;
mod audits;
mod births;
mod blackouts;
mod catching_up;
mod clocks;
mod contended_names;
mod disputes;
mod errands;
mod everyday;
mod failover;
mod freeing;
mod full_sets;
mod hand_overs;
mod hard_waits;
mod holes;
mod hostile_writers;
mod hot_files;
mod inode_numbers;
mod kept_copies;
mod last_copies;
mod limping;
mod lock_moves;
mod mends;
mod mixes;
mod name_costs;
mod notices;
mod page_leases;
mod pauses;
mod peak;
mod power_cuts;
mod quotas;
mod readers_locks;
mod rebuilds;
mod recalls;
mod recoveries;
mod refills;
mod refusals;
mod relays;
mod removals;
mod repairs;
mod restores;
mod returned_writes;
mod reverts;
mod rollbacks;
mod seals;
mod slowest_call;
mod snapshots;
mod split_sets;
mod streams;
mod turns;
mod unsound_fifth;
mod write_behind;

use std::time::Duration;

use bytes::Bytes;
use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Locking, Result};
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{InodeId, SET_SIZE};

use crate::harness::{
    Farm, LINE, MILLISECOND, PROMPT, Program, SECOND, both_ways, create, home_of, on_cases, outcome, slowest,
};
use crate::world::{NodeId, Stop};
