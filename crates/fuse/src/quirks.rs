//! Keeps the kernel from answering a program wrongly out of its own state.
//!
//! The kernel is told to cache nothing. It still keeps a tree of inodes and a copy of their attributes, and answers
//! some calls from those without asking the mount. On a local disk that is right, but here another machine may have
//! changed the file. [`KernelTree`] guards the tree, [`notices`](crate::notices) the attributes, and [`pages`](crate::pages) the page cache.

mod hidden_calls;
mod history;
#[cfg(target_arch = "x86_64")]
mod i386;
mod link_count;
mod links;
mod moves;
mod proc_readers;
mod refreshes;
mod repeats;
pub(crate) mod searches;
mod source;
mod syscall;
mod tree;
mod waking;

pub(crate) use hidden_calls::{MAY_HAVE_RINGS, Worker};
pub(crate) use link_count::LinkCount;
pub(crate) use proc_readers::ProcReaders;
pub(crate) use source::{Source, Transfer};
pub(crate) use syscall::{IS_PROC_OURS, Look, Syscall, is_removing};
pub(crate) use tree::KernelTree;
pub(crate) use waking::{Progress, Waking};
