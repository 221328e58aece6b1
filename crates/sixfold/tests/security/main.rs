//! What docs/security.md promises about credentials that are misused, checked on real processes.

#![allow(missing_docs)]

mod leftovers;
mod peer;
mod readers;
mod revoking;
#[allow(dead_code)]
#[path = "../cluster/support.rs"]
mod support;
mod writers;
