//! Tests with real processes, sockets, disks and mounts. `support` starts clusters and hurts them.

mod appends;
mod asynchronous_io;
mod backups;
mod budgets;
mod busy_link;
mod changes;
mod commands;
mod credentials;
mod dev_folders;
mod disks;
mod errors;
mod faults;
mod formats;
mod fsck;
mod hostile;
mod hostile_readers;
mod interruptions;
mod lifetime;
mod monitoring;
mod mount_options;
mod packages;
mod posix;
mod restores;
mod seeing;
mod support;
mod tree;
