//! Finds the bytes of a direct read whose buffer is a shared mapping of a file on this mount.
//!
//! The kernel pins a buffer's pages before it sends the read, and copies the reply into them even if they have left the
//! page cache since (`invalidate_inode_pages2` ignores pins). Nothing would then write those bytes back. Every `mmap`
//! empties the cache without a request, so the mount cannot keep the pages in place, and must commit such bytes itself.
//!
//! All of this reads `/proc`, which may wait for the mount, so no task may call it.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::os::fd::AsRawFd;

use fuser::INodeNo;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use super::submission::field;
use super::syscall::Syscall;
use crate::mount_point::Device;

const VECTORS_MAX: u64 = libc::UIO_MAXIOV as u64;

/// The arguments of one read.
#[derive(Clone, Copy)]
pub(super) struct ReadCall {
    pub(super) descriptor: u32,
    /// Nothing stands for the descriptor's position, which moves only when the call returns.
    pub(super) offset: Option<u64>,
    /// The address and length of a buffer, or of a list of `iovec`s.
    pub(super) address: u64,
    pub(super) count: u64,
    pub(super) is_vectored: bool,
}

/// Bytes of a file and the place in memory that they have, or are about to get.
#[derive(Debug, PartialEq)]
struct Span {
    offset: u64,
    addresses: Range<u64>,
}

/// Bytes of a reply that land in a mapped file.
#[derive(Debug, PartialEq)]
pub(super) struct MappedPart {
    pub(super) of_reply: Range<usize>,
    /// The kernel's number for that file, which is that of its inode or of its node.
    pub(super) file: INodeNo,
    pub(super) offset: u64,
}

/// The thread that waits for a read's reply, and the device number of the mount.
pub(super) struct BufferOwner {
    pub(super) thread: u32,
    pub(super) device: Device,
}

impl BufferOwner {
    /// Where the reply with these `bytes` of a file lands in shared mappings. `is_source` knows that file by its number.
    pub(super) fn mapped_parts(
        &self,
        call: &Syscall,
        bytes: Range<u64>,
        is_source: impl Fn(INodeNo) -> bool,
    ) -> Option<Vec<MappedPart>> {
        let calls = call.reads(self.thread)?.into_iter();
        let calls = calls.filter(|call| self.file_of(call.descriptor).is_some_and(&is_source));
        let mut candidates = calls.filter_map(|call| self.buffers(call, bytes.clone()));
        // Nothing says which of the reads in an `io_submit` has sent the request.
        let buffers = candidates.next().filter(|_| candidates.next().is_none())?;
        let addresses = buffers.iter().flat_map(|buffer| [buffer.addresses.start, buffer.addresses.end]);
        let mappings = self.mappings(addresses.clone().min()?..addresses.max()?)?;
        let pairs = buffers.iter().flat_map(|buffer| mappings.iter().map(move |mapping| (buffer, mapping)));
        let parts = pairs.filter_map(|(buffer, (file, mapping))| {
            let shared = overlap(&buffer.addresses, &mapping.addresses)?;
            let [start, end] =
                [shared.start, shared.end].map(|at| (buffer.offset_of(at) - bytes.start) as usize);
            Some(MappedPart { of_reply: start..end, file: *file, offset: mapping.offset_of(shared.start) })
        });
        Some(parts.collect())
    }

    /// Gives nothing for a file system that is stacked on the mount, which may read into buffers of its own.
    fn file_of(&self, descriptor: u32) -> Option<INodeNo> {
        let path = format!("/proc/{}/fd/{descriptor}", self.thread);
        let seen = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
        ((seen.stx_dev_major, seen.stx_dev_minor) == self.device).then_some(INodeNo(seen.stx_ino))
    }

    /// Where a call puts these bytes of its file, if it asks for them all. The kernel cuts a large call into several requests.
    fn buffers(&self, call: ReadCall, bytes: Range<u64>) -> Option<Vec<Span>> {
        let mut offset = call.offset.or_else(|| self.position(call.descriptor))?;
        let mut spans = Vec::new();
        for [address, length] in self.vectors(call)? {
            let filled = offset..offset.checked_add(length)?;
            if let Some(Range { start, end }) = overlap(&filled, &bytes) {
                let addresses = address.checked_add(start - offset)?..address.checked_add(end - offset)?;
                spans.push(Span { offset: start, addresses });
            }
            offset = filled.end;
        }
        (spans.first()?.offset == bytes.start && bytes.end <= offset).then_some(spans)
    }

    fn position(&self, descriptor: u32) -> Option<u64> {
        let text = fs::read_to_string(format!("/proc/{}/fdinfo/{descriptor}", self.thread)).ok()?;
        text.lines().find_map(|line| line.strip_prefix("pos:"))?.trim().parse().ok()
    }

    fn vectors(&self, ReadCall { address, count, is_vectored, .. }: ReadCall) -> Option<Vec<[u64; 2]>> {
        if !is_vectored {
            return Some(vec![[address, count]]);
        }
        let memory = File::open(format!("/proc/{}/mem", self.thread)).ok()?;
        let word = |index: u64| field(&memory, address, index * 8).map(u64::from_ne_bytes);
        (0..count.min(VECTORS_MAX)).map(|index| Some([word(2 * index)?, word(2 * index + 1)?])).collect()
    }

    /// The writable shared mappings of this mount's files that have any of these addresses, and perhaps others.
    fn mappings(&self, addresses: Range<u64>) -> Option<Vec<(INodeNo, Span)>> {
        let maps = File::open(format!("/proc/{}/maps", self.thread)).ok()?;
        let found =
            Mapping::query_all(&maps, &addresses).unwrap_or_else(|| Mapping::read_all(&maps, addresses.end));
        let ours = found.into_iter().filter(|mapping| mapping.takes_stores && mapping.device == self.device);
        Some(ours.map(|mapping| (mapping.file, mapping.span)).collect())
    }
}

/// The numbers of the files on a device that a thread has mapped in any way, unless its mappings are hidden.
pub(crate) fn files_mapped_by(thread: u32, device: Device) -> Option<Vec<INodeNo>> {
    let maps = fs::read(format!("/proc/{thread}/maps")).ok()?;
    let maps = String::from_utf8_lossy(&maps);
    Some(maps.lines().filter_map(Mapping::parse).filter(|it| it.device == device).map(|it| it.file).collect())
}

impl Span {
    fn offset_of(&self, address: u64) -> u64 {
        self.offset.saturating_add(address - self.addresses.start)
    }
}

/// A line of `/proc/PID/maps`.
#[derive(Debug, PartialEq)]
struct Mapping {
    span: Span,
    takes_stores: bool,
    device: Device,
    file: INodeNo,
}

/// The kernel's `procmap_query`.
#[repr(C)]
#[derive(Default)]
struct Query {
    bytes: u64,
    flags: u64,
    address: u64,
    start: u64,
    end: u64,
    rights: u64,
    page_bytes: u64,
    offset: u64,
    file: u64,
    device: [u32; 2],
    names: [u64; 3],
}

impl Mapping {
    /// The mappings that have any of these addresses. This needs Linux 6.11.
    fn query_all(maps: &File, addresses: &Range<u64>) -> Option<Vec<Self>> {
        let (mut found, mut next) = (Vec::new(), addresses.start);
        while next < addresses.end {
            let mapping = Self::query(maps, next)?;
            next = mapping.span.addresses.end;
            found.push(mapping);
        }
        Some(found)
    }

    /// The mapping at an address, or else the next above it.
    fn query(maps: &File, address: u64) -> Option<Self> {
        const PROCMAP_QUERY: libc::Ioctl = libc::_IOWR::<Query>(b'f' as u32, 17);
        const COVERING_OR_NEXT: u64 = 0x10;
        const WRITABLE_AND_SHARED: u64 = 0x2 | 0x8;
        let mut query =
            Query { bytes: size_of::<Query>() as u64, flags: COVERING_OR_NEXT, address, ..Query::default() };
        // SAFETY: the query is as long as it says, and asks for no name, so the kernel writes nowhere else.
        let is_found = unsafe { libc::ioctl(maps.as_raw_fd(), PROCMAP_QUERY, &raw mut query) } == 0;
        is_found.then_some(Self {
            span: Span { offset: query.offset, addresses: query.start..query.end },
            takes_stores: query.rights & WRITABLE_AND_SHARED == WRITABLE_AND_SHARED,
            device: query.device.into(),
            file: INodeNo(query.file),
        })
    }

    /// The mappings that start below the address `end`. With thousands of libraries, this takes milliseconds.
    fn read_all(maps: &File, end: u64) -> Vec<Self> {
        // A file's name need not be text.
        let lines = BufReader::new(maps).split(b'\n').map_while(Result::ok);
        let mappings = lines.filter_map(|line| Self::parse(&String::from_utf8_lossy(&line)));
        mappings.take_while(|mapping| mapping.span.addresses.start < end).collect()
    }

    fn parse(line: &str) -> Option<Self> {
        let hex = |word| u64::from_str_radix(word, 16).ok();
        let mut words = line.split(' ');
        let ((start, end), rights, offset) = (words.next()?.split_once('-')?, words.next()?, words.next()?);
        let ((major, minor), file) = (words.next()?.split_once(':')?, words.next()?);
        Some(Self {
            span: Span { offset: hex(offset)?, addresses: hex(start)?..hex(end)? },
            takes_stores: rights.contains('w') && rights.contains('s'),
            device: (hex(major)? as u32, hex(minor)? as u32),
            file: INodeNo(file.parse().ok()?),
        })
    }
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> Option<Range<u64>> {
    Some(one.start.max(other.start)..one.end.min(other.end)).filter(|shared| !shared.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_finds_what_the_list_of_mappings_shows() {
        let (maps, code) = (File::open("/proc/self/maps").unwrap(), Mapping::parse as *const () as u64);
        if crate::kernel::is_at_least([6, 11]) {
            assert_eq!(Mapping::query(&maps, code), Mapping::read_all(&maps, code + 1).pop());
        }
    }

    #[test]
    fn only_a_mapping_that_is_shared_and_writable_takes_stores() {
        let parse = |rights| Mapping::parse(&format!("a000-c000 {rights} 00003000 00:2a 17   /mnt/rw-s"));
        let span = Span { offset: 0x3000, addresses: 0xa000..0xc000 };
        assert_eq!(
            parse("rw-s"),
            Some(Mapping { span, takes_stores: true, device: (0, 42), file: INodeNo(17) })
        );
        assert!(!parse("rw-p").unwrap().takes_stores && !parse("r--s").unwrap().takes_stores);
    }
}
