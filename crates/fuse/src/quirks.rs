//! Keeps the kernel from answering a program wrongly out of its own state.
//!
//! The kernel is told to cache nothing. It still keeps a tree of inodes and a copy of their attributes, and answers
//! some calls from those without asking the mount. On a local disk that is right, but here another machine may have
//! changed the file. [`KernelTree`] guards the tree, [`notices`](crate::notices) the attributes, and [`Pages`] the page cache.

mod attributes;
mod buffers;
mod history;
mod link_count;
mod pages;
mod proc_readers;
mod refreshes;
mod repeats;
pub(crate) mod searches;
mod short_reads;
mod source;
mod syscall;
mod tree;
mod twins;
mod waking;

pub(crate) use attributes::{BY_NUMBER, MappedRead};
pub(crate) use link_count::LinkCount;
pub(crate) use pages::Pages;
pub(crate) use proc_readers::ProcReaders;
pub(crate) use short_reads::{Rings, ShortReads};
pub(crate) use source::{Source, Transfer};
pub(crate) use syscall::{IS_PROC_OURS, Syscall, is_opening_to_read, is_removing};
pub(crate) use tree::KernelTree;
