//! Finds the bytes of a direct read whose buffer is a shared mapping of a file on this mount.
//!
//! The kernel pins a buffer's pages before it sends the read, and copies the reply into them even if they have left the
//! page cache since (`invalidate_inode_pages2` ignores pins). Nothing would then write those bytes back. Every `mmap`
//! empties the cache without a request, so the mount cannot keep the pages in place, and must commit such bytes itself.
//!
//! All of this reads `/proc`, which may wait for the mount, so no task may call it.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::os::fd::AsRawFd;

use fuser::INodeNo;

use super::syscall::Syscall;
use crate::mount_point::Device;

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
        let read = call.read(self.thread).filter(|read| read.file(self.device).is_some_and(is_source))?;
        let (skipped, mut offset) = (bytes.start.checked_sub(read.start()?)?, bytes.start);
        let mut buffers = Vec::new();
        for addresses in read.source()?.parts(skipped..skipped + bytes.end - bytes.start) {
            buffers.push(Span { offset, addresses: addresses.clone() });
            offset += addresses.end - addresses.start;
        }
        if offset < bytes.end {
            return None;
        }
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

    /// The writable shared mappings of this mount's files that have any of these addresses, and perhaps others.
    fn mappings(&self, addresses: Range<u64>) -> Option<Vec<(INodeNo, Span)>> {
        let maps = File::open(format!("/proc/{}/maps", self.thread)).ok()?;
        let found =
            Mapping::query_all(&maps, &addresses).unwrap_or_else(|| Mapping::read_all(&maps, addresses.end));
        let ours = found.into_iter().filter(|mapping| mapping.takes_stores && mapping.device == self.device);
        Some(ours.map(|mapping| (mapping.file, mapping.span)).collect())
    }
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
        if Mapping::query(&maps, 0).is_some()
            || std::io::Error::last_os_error().raw_os_error() != Some(libc::ENOTTY)
        {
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
