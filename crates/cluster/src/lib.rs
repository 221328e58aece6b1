//! What makes a group of servers and clients one volume, and how a program connects to it.
//!
//! A [`Volume`] says where the servers are, a [`Credential`] says who a node is, and an [`Access`] holds both. An
//! `Access` is also the transport's [`Policy`](sixfold_transport::Policy): it decides who may connect, and encodes and
//! validates every message. A program that uses a volume without mounting it starts from [`Connection`].

mod access;
mod claim;
mod connection;
mod credential;
mod policy;
mod release;
mod volume;

pub use access::{Access, AccessError, credential_path};
pub use connection::{Connection, OpenError, Options, client_config, is_outage};
pub use credential::{Authority, CREDENTIALS_MAX, Credential, CredentialError};
pub use release::{check_trial_level, this_release};
pub use volume::{Volume, VolumeError, replace_file};

/// A machine that runs as a member of a volume.
pub type Runtime<M> = sixfold_transport::Runtime<M, Access>;
