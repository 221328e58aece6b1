//! Tests with real processes, sockets, disks and mounts. `support` has the cluster that they share out.

mod appends;
mod commands;
mod errors;
mod support;
mod tree;
