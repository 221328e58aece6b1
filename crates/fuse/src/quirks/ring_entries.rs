//! Reads the entries of a process's `io_uring` rings, and refuses those whose position the kernel would not move.
//!
//! An entry stays in its ring until its place is used again. Nothing says whether it is under way, over or yet to come.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Once;

use fuser::Errno;
use sixfold_protocol::IO_BYTES_MAX;

use super::source::{Buffers, Source, Transfer, number};
use crate::failure::Result;
use crate::kernel::{behaviour, page_bytes};
use crate::mount::Mount;
use crate::ops::Position;

/// How much is read of a process's rings. One takes up to 4 MiB.
const BYTES_MAX: u64 = 16 << 20;
/// The offset at which a ring's entries are mapped, as `maps` prints it.
const ENTRIES_AT: &str = "10000000";
/// The opcodes for one buffer and then for a list, each for plain and for registered memory.
const READS: [u8; 4] = [22, 4, 1, 60];
const WRITES: [u8; 4] = [23, 5, 2, 61];
/// `IOSQE_FIXED_FILE`.
const REGISTERED_FILE: u8 = 1;

/// A read or a write.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RingEntry {
    pub(super) is_write: bool,
    /// A registered file has none.
    descriptor: Option<u32>,
    /// Nothing stands for the file's position.
    pub(super) offset: Option<u64>,
    pub(super) buffers: Buffers,
}

impl RingEntry {
    fn parse(entry: &[u8; 64]) -> Option<Self> {
        let kind = READS.iter().chain(&WRITES).position(|opcode| *opcode == entry[0])?;
        let (address, count) = (number(&entry[16..24]), number(&entry[24..28]));
        Some(Self {
            is_write: kind >= READS.len(),
            descriptor: (entry[1] & REGISTERED_FILE == 0).then(|| number(&entry[4..8]) as u32),
            offset: Some(number(&entry[8..16])).filter(|offset| *offset != u64::MAX),
            buffers: Buffers { address, count, list_word: (kind % READS.len() >= 2).then_some(8) },
        })
    }
}

/// This reads the thread's memory, so no task may call it.
pub(super) fn ring_entries(thread: u32) -> BTreeSet<RingEntry> {
    let entries_in = |line: &str| {
        let [addresses, _, ENTRIES_AT, _, _, "anon_inode:[io_uring]"] =
            Vec::from_iter(line.split_whitespace())[..]
        else {
            return None;
        };
        let (from, to) = addresses.split_once('-')?;
        let (from, to) = (u64::from_str_radix(from, 16).ok()?, u64::from_str_radix(to, 16).ok()?);
        Source::new(thread, &[from, to - from])
    };
    let maps = fs::read(format!("/proc/{thread}/maps")).unwrap_or_default();
    let maps = String::from_utf8_lossy(&maps);
    let (mut entries, mut room) = (BTreeSet::new(), BYTES_MAX);
    // A read stops at the first bad address, and another thread may have unmapped its ring by now.
    for ring in maps.lines().filter_map(entries_in) {
        let bytes = ring.read(0..ring.length().min(room));
        room -= bytes.len() as u64;
        entries.extend(bytes.as_chunks().0.iter().filter_map(RingEntry::parse));
    }
    entries
}

impl Mount {
    /// Refuses a ring's call at its file's position, on a kernel that would leave the position where it is. The next such write
    /// would overwrite this one, and the next read repeat it.
    pub(crate) async fn check_ring_position(&self, at: Position, thread: u32, is_write: bool) -> Result<()> {
        if behaviour().moves_position || !self.rings.are_used() {
            return Ok(());
        }
        if !self.is_at_position(at, thread, is_write, |done, length| done < length).await {
            return Ok(());
        }
        static LOGGED: Once = Once::new();
        LOGGED.call_once(|| {
            let path = self.handles.path(at.inode);
            tracing::error!(thread, "refusing io_uring calls at offset -1, as on {path:?}: this kernel would not move the position");
        });
        Err(Errno::EOPNOTSUPP.into())
    }

    /// Whether this request is for the rest of a ring's read that began at the file's position, and has had some bytes already.
    pub(crate) async fn completes_a_rings_read(&self, at: Position, asked: u32, thread: u32) -> bool {
        // The kernel cuts a request for a large buffer.
        let (asked, is_cut) = (u64::from(asked), u64::from(asked) + page_bytes() > IO_BYTES_MAX as u64);
        let is_rest =
            move |done, length| done > 0 && (done + asked == length || is_cut && done + asked < length);
        self.is_at_position(at, thread, false, is_rest).await
    }

    /// Whether the thread is in no plain call that covers the request, and has a ring's entry at offset -1 for this file that
    /// `fits`. That is given how far the request begins beyond the position, and the entry's length.
    async fn is_at_position(
        &self,
        at: Position,
        thread: u32,
        is_write: bool,
        fits: impl Fn(u64, u64) -> bool + Send + 'static,
    ) -> bool {
        let (seen, device) = (Box::pin(self.call_behind(at.node, thread)).await, self.kernel.device());
        let place = move |call: &Transfer, source: Option<Source>| {
            call.file(device).filter(|file| [at.inode.0, at.node.0].contains(&file.0))?;
            Some((at.offset.checked_sub(call.start()?)?, source?.length()))
        };
        let find = move || {
            let plain = seen.and_then(|seen| if is_write { seen.writes(thread) } else { seen.reads(thread) });
            let covers =
                |call: &Transfer| place(call, call.source()).is_some_and(|(done, length)| done < length);
            let is_it = |entry: &RingEntry| {
                let call = |descriptor| Transfer { thread, descriptor, ..Transfer::default() };
                let place = || place(&call(entry.descriptor?), entry.buffers.source(thread));
                (entry.is_write == is_write && entry.offset.is_none())
                    && place().is_some_and(|(done, length)| fits(done, length))
            };
            !plain.iter().flatten().any(covers) && ring_entries(thread).iter().any(is_it)
        };
        Box::pin(self.read_memory(find)).await == Some(true)
    }
}
