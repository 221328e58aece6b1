//! Reads the bytes that a thread is writing from that thread's memory.
//!
//! The memory may be a mapping of a file on this mount, so no task may call what reads it.

use std::fs;
use std::ops::Range;

use sixfold_protocol::IO_BYTES_MAX;

use super::page_bytes;
use super::submission::Submission;

/// Linux writes at most this in one call, rounded down to a page (`MAX_RW_COUNT`).
const CALL_BYTES_MAX: u64 = i32::MAX as u64;

/// The arguments of a call that say where its bytes are.
#[derive(Clone, Copy)]
pub(super) enum Buffers {
    One { address: u64, length: u64 },
    Listed { list_at: u64, count: u64 },
    Submitted { list_at: u64, count: u64 },
}

/// The buffers of one call.
pub(super) struct Source {
    thread: u32,
    addresses: Vec<Range<u64>>,
}

/// The most pages of a caller's memory that one request holds.
pub(super) fn request_pages() -> u64 {
    IO_BYTES_MAX as u64 / page_bytes()
}

impl Buffers {
    /// Whether a call whose first request has so many bytes may have more, as far as its arguments show.
    pub(super) fn may_exceed(self, request_bytes: u64) -> bool {
        match self {
            Self::Submitted { .. } => request_bytes > IO_BYTES_MAX as u64 - page_bytes(),
            Self::One { length, .. } => length > request_bytes,
            Self::Listed { count, .. } => {
                request_bytes / page_bytes() + count.saturating_mul(2) >= request_pages()
            }
        }
    }

    /// Whether an `io_submit` has a list of buffers that may fill a request with so few bytes. No task may call this.
    pub(super) fn has_long_list(self, thread: u32, request_bytes: u64) -> bool {
        let Self::Submitted { list_at, count } = self else { return false };
        let writes = Submission { thread, list_at, count }.writes().unwrap_or_default();
        writes.iter().any(|(_, it)| matches!(it, Self::Listed { .. }) && it.may_exceed(request_bytes))
    }
}

impl Source {
    /// `offset` is where the call starts in its file, unless it may be an append.
    pub(super) fn new(thread: u32, buffers: Buffers, offset: Option<u64>) -> Option<Self> {
        let one = |address: u64, length| Some(address..address.checked_add(length)?);
        let addresses = match buffers {
            Buffers::Submitted { list_at, count } => {
                return Self::new(thread, Submission { thread, list_at, count }.write_at(offset)?, offset);
            }
            Buffers::One { address, length } => vec![one(address, length)?],
            Buffers::Listed { list_at, count } => {
                let length = count.min(libc::UIO_MAXIOV as u64) * size_of::<libc::iovec>() as u64;
                let list = Self { thread, addresses: vec![one(list_at, length)?] }.read(0..length);
                let (words, _) = list.as_chunks().0.as_chunks();
                let buffer =
                    |words: &[[u8; 8]; 2]| one(u64::from_ne_bytes(words[0]), u64::from_ne_bytes(words[1]));
                words.iter().map(buffer).collect::<Option<_>>()?
            }
        };
        Some(Self { thread, addresses })
    }

    /// How many bytes the kernel will write, if it starts at `offset`.
    pub(super) fn length_from(&self, offset: u64) -> Option<u64> {
        let length = self.addresses.iter().fold(0, |sum, it| u64::saturating_add(sum, it.end - it.start));
        let length_max = CALL_BYTES_MAX / page_bytes() * page_bytes();
        Some(length.min(length_max).min(self.file_size_limit()?.saturating_sub(offset)))
    }

    fn file_size_limit(&self) -> Option<u64> {
        let limits = fs::read_to_string(format!("/proc/{}/limits", self.thread)).ok()?;
        match limits.lines().find_map(|line| line.strip_prefix("Max file size"))?.split_whitespace().next()? {
            "unlimited" => Some(u64::MAX),
            bytes => bytes.parse().ok(),
        }
    }

    /// Whether the first `length` bytes leave no room in a request.
    pub(super) fn fills_a_request(&self, length: u64) -> bool {
        let pages = |part: Range<u64>| part.end.div_ceil(page_bytes()) - part.start / page_bytes();
        self.parts(0..length).map(pages).sum::<u64>() >= request_pages()
    }

    /// These of the call's bytes, up to the first that the thread itself could not read.
    pub(super) fn read(&self, bytes: Range<u64>) -> Vec<u8> {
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
    fn parts(&self, bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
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
