//! Tests with real processes, sockets, disks and mounts. `support` starts clusters and hurts them.

mod appends;
mod commands;
mod disks;
mod errors;
mod faults;
mod fsck;
mod posix;
mod support;
mod tree;
