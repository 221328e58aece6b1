//! Reads the buffers of a thread's read or write from that thread's memory.
//!
//! The memory may be a mapping of a file on this mount, so no task may call what reads it.

use std::ops::Range;

use fuser::INodeNo;
use procfs_core::FromRead;
use procfs_core::process::{LimitValue, Limits};

use super::searches::number_behind;
use crate::devices::Device;
use crate::kernel::{REQUEST_PAGES, page_bytes};

/// Linux writes at most this in one call, rounded down to a page (`MAX_RW_COUNT`).
const CALL_BYTES_MAX: u64 = i32::MAX as u64;
/// A longer list of an `io_submit` is not read.
const SUBMITTED_MAX: u64 = 4096;

/// The arguments of one read or write.
#[derive(Clone, Copy)]
pub(crate) struct Transfer {
    pub(crate) thread: u32,
    pub(crate) descriptor: u32,
    /// Nothing stands for the descriptor's position, which moves only when the call returns.
    pub(crate) offset: Option<u64>,
    /// The address and length of a buffer, or of a list of `iovec`s.
    pub(crate) address: u64,
    pub(crate) count: u64,
    pub(crate) is_vectored: bool,
    pub(crate) flags: i32,
    pub(crate) is_32_bit: bool,
}

/// The buffers of one call.
#[derive(PartialEq)]
pub(crate) struct Source {
    thread: u32,
    addresses: Vec<Range<u64>>,
}

impl Transfer {
    /// The reads or the writes among the `iocb`s of an `io_submit`. This reads memory.
    pub(crate) fn submitted(
        thread: u32,
        list_at: u64,
        count: u64,
        opcodes: [u16; 2],
        is_32_bit: bool,
    ) -> Option<Vec<Self>> {
        if count > SUBMITTED_MAX || cfg!(target_endian = "big") {
            return None;
        }
        let mut transfers = Vec::new();
        for request_at in words_of(word_bytes(is_32_bit), thread, list_at, count)? {
            // One that has ended may have been freed.
            let Some(&[_, key, kind, address, count, offset]) = words(thread, request_at, 6).as_deref()
            else {
                continue;
            };
            let (descriptor, flags, is_vectored) =
                ((kind >> 32) as u32, (key >> 32) as i32, kind as u16 == opcodes[1]);
            if opcodes.contains(&(kind as u16)) {
                transfers.push(Self {
                    thread,
                    descriptor,
                    offset: Some(offset),
                    address,
                    count,
                    is_vectored,
                    flags,
                    is_32_bit,
                });
            }
        }
        Some(transfers)
    }

    /// Whether the arguments show that a request of the call with so many bytes is its last.
    pub(crate) fn is_one_request_of(&self, bytes: u64) -> bool {
        if !self.is_vectored {
            return self.count == bytes;
        }
        self.count.saturating_mul(2) < REQUEST_PAGES.saturating_sub(bytes / page_bytes())
    }

    /// The kernel's number for the call's file. Gives nothing for another file system, even a stacked one.
    pub(crate) fn file(&self, device: Device) -> Option<INodeNo> {
        number_behind(format!("/proc/{}/fd/{}", self.thread, self.descriptor).as_ref(), device)
    }

    /// Where the call starts in its file, unless it is an append.
    pub(crate) fn start(&self) -> Option<u64> {
        self.offset.or_else(|| position(self.thread, self.descriptor))
    }

    /// This reads memory.
    pub(crate) fn source(&self) -> Option<Source> {
        if !self.is_vectored {
            return Source::new(self.thread, &[self.address, self.count]);
        }
        let words = 2 * self.count.min(libc::UIO_MAXIOV as u64);
        Source::new(self.thread, &words_of(word_bytes(self.is_32_bit), self.thread, self.address, words)?)
    }
}

pub(super) fn position(thread: u32, descriptor: u32) -> Option<u64> {
    let text = std::fs::read_to_string(format!("/proc/{thread}/fdinfo/{descriptor}")).ok()?;
    text.lines().find_map(|line| line.strip_prefix("pos:"))?.trim().parse().ok()
}

impl Source {
    /// `pairs` has each buffer's address and length.
    fn new(thread: u32, pairs: &[u64]) -> Option<Self> {
        let buffer = |&[address, length]: &[u64; 2]| Some(address..address.checked_add(length)?);
        Some(Self { thread, addresses: pairs.as_chunks().0.iter().map(buffer).collect::<Option<_>>()? })
    }

    fn length(&self) -> u64 {
        self.addresses.iter().fold(0, |sum, it| u64::saturating_add(sum, it.end - it.start))
    }

    /// How many bytes the kernel will write, if it starts at `offset`.
    pub(crate) fn length_from(&self, offset: u64) -> Option<u64> {
        let length = self.length().min(CALL_BYTES_MAX / page_bytes() * page_bytes());
        match Limits::from_file(format!("/proc/{}/limits", self.thread)).ok()?.max_file_size.soft_limit {
            LimitValue::Unlimited => Some(length),
            LimitValue::Value(size_max) => Some(length.min(size_max.saturating_sub(offset))),
        }
    }

    /// Whether the first `length` bytes leave no room in a request.
    pub(crate) fn fills_a_request(&self, length: u64) -> bool {
        let pages = |part: Range<u64>| part.end.div_ceil(page_bytes()) - part.start / page_bytes();
        self.parts(0..length).map(pages).sum::<u64>() >= *REQUEST_PAGES
    }

    pub(crate) fn starts_with(&self, bytes: &[u8]) -> bool {
        self.read(0..bytes.len() as u64) == bytes
    }

    /// These of the call's bytes, up to the first that the thread itself could not read.
    pub(crate) fn read(&self, bytes: Range<u64>) -> Vec<u8> {
        let mut data = vec![0_u8; (bytes.end - bytes.start) as usize];
        let own = libc::iovec { iov_base: data.as_mut_ptr().cast(), iov_len: data.len() };
        let theirs = Vec::from_iter(self.parts(bytes).map(|part| libc::iovec {
            iov_base: std::ptr::without_provenance_mut(part.start as usize),
            iov_len: (part.end - part.start) as usize,
        }));
        // SAFETY: the kernel writes only to `data`, and checks the other process's addresses itself.
        let length = unsafe {
            libc::process_vm_readv(self.thread as i32, &own, 1, theirs.as_ptr(), theirs.len() as _, 0)
        };
        data.truncate(length.try_into().unwrap_or(0));
        data
    }

    /// The addresses of these of the call's bytes.
    pub(crate) fn parts(&self, bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let mut before = 0_u64;
        let parts = self.addresses.iter().map(move |buffer| {
            let length = buffer.end - buffer.start;
            let [start, end] = [bytes.start, bytes.end].map(|at| at.saturating_sub(before).min(length));
            before = before.saturating_add(length);
            buffer.start + start..buffer.start + end
        });
        parts.filter(|part| !part.is_empty())
    }
}

pub(super) fn words(thread: u32, address: u64, count: u64) -> Option<Vec<u64>> {
    words_of(8, thread, address, count)
}

fn words_of(size: usize, thread: u32, address: u64, count: u64) -> Option<Vec<u64>> {
    Some(bytes_at(thread, address, size as u64 * count)?.chunks_exact(size).map(number).collect())
}

pub(super) fn bytes_at(thread: u32, address: u64, length: u64) -> Option<Vec<u8>> {
    Some(Source::new(thread, &[address, length])?.read(0..length)).filter(|it| it.len() as u64 == length)
}

fn word_bytes(is_32_bit: bool) -> usize {
    if is_32_bit { 4 } else { 8 }
}

/// A word of four or eight bytes.
pub(super) fn number(word: &[u8]) -> u64 {
    match word.try_into() {
        Ok(short) => u32::from_ne_bytes(short).into(),
        Err(_) => u64::from_ne_bytes(word.try_into().unwrap_or_default()),
    }
}
