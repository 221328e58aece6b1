//! Finds the bytes of a direct read whose buffer is a shared mapping of a file on this mount.
//!
//! The kernel pins a buffer's pages before it sends the read, and copies the reply into them even if they have left the
//! page cache since (`invalidate_inode_pages2` ignores pins). Nothing would then write those bytes back. Every `mmap`
//! empties the cache without a request, so the mount cannot keep the pages in place, and must commit such bytes itself.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::os::fd::AsRawFd;

use bytes::Bytes;
use fuser::INodeNo;
use sixfold_fs::ops::WriteBack;

use crate::failure::Result;
use crate::mount::Mount;
use crate::mount_point::Device;
use crate::ops::Position;
use crate::quirks::Transfer;

impl Mount {
    /// Commits the parts of a read's reply that land in this mount's files, as far as `/proc` shows its buffers.
    pub(crate) async fn save_mapped_parts(&self, from: Position, data: &Bytes, thread: u32) -> Result<()> {
        if data.is_empty() || self.page_cache.mapped.lock().is_empty() {
            return Ok(());
        }
        Box::pin(self.find_and_save(from, data.clone(), thread)).await
    }

    async fn find_and_save(&self, from: Position, data: Bytes, thread: u32) -> Result<()> {
        let Some(call) = self.call_behind(from.node, thread).await else {
            return Ok(());
        };
        let (nodes, device) = (self.nodes.clone(), self.kernel.device());
        let find = move || {
            let is_of_file =
                |read: &Transfer| read.file(device).is_some_and(|file| nodes.inode(file) == from.inode);
            let reads = call.reads(thread)?.into_iter().filter(is_of_file);
            let mut fitting = reads.filter_map(|read| mapped_parts(read, from.offset, data.clone(), device));
            // Nothing says which of the reads in an `io_submit` has sent the request.
            fitting.next().filter(|_| fitting.next().is_none())
        };
        for (file, part) in self.read_memory(find).await.flatten().unwrap_or_default() {
            let (inode, mut changes) = (self.nodes.inode(file), Vec::new());
            let mut nodes = self.nodes.of(inode);
            nodes.retain(|node| self.page_cache.mapped.lock().contains(node));
            for node in nodes {
                changes.push(self.begin_write(node, Some(part.offset), part.data.len() as u64).await);
            }
            // A dead node saves nothing, and tells its programs so.
            if changes.iter().any(Result::is_ok) {
                self.client.confirm_read().await?;
                self.client.apply(inode, part).await?;
            }
        }
        Ok(())
    }
}

/// Where the `data` from this `offset` of a read lands in shared mappings, by the kernel's numbers for their files.
/// This reads `/proc`, which may wait for the mount, so no task may call it.
fn mapped_parts(
    read: Transfer,
    offset: u64,
    mut data: Bytes,
    device: Device,
) -> Option<Vec<(INodeNo, WriteBack)>> {
    let skipped = offset.checked_sub(read.start()?)?;
    let buffers = Vec::from_iter(read.source()?.parts(skipped..skipped + data.len() as u64));
    if buffers.iter().map(|buffer| buffer.end - buffer.start).sum::<u64>() < data.len() as u64 {
        return None;
    }
    let addresses = buffers.iter().map(|it| it.start).min()?..buffers.iter().map(|it| it.end).max()?;
    let maps = File::open(format!("/proc/{}/maps", read.thread)).ok()?;
    let mut mappings =
        Mapping::query_all(&maps, &addresses).unwrap_or_else(|| Mapping::read_all(&maps, addresses.end));
    mappings.retain(|mapping| mapping.takes_stores && mapping.device == device);
    let mut parts = Vec::new();
    for buffer in buffers {
        let bytes = data.split_to((buffer.end - buffer.start) as usize);
        for Mapping { addresses, offset, file, .. } in &mappings {
            let (start, end) = (buffer.start.max(addresses.start), buffer.end.min(addresses.end));
            if start < end {
                let data = bytes.slice((start - buffer.start) as usize..(end - buffer.start) as usize);
                parts.push((
                    *file,
                    WriteBack { offset: offset.saturating_add(start - addresses.start), data },
                ));
            }
        }
    }
    Some(parts)
}

/// A line of `/proc/PID/maps`.
#[derive(Debug, PartialEq)]
struct Mapping {
    addresses: Range<u64>,
    offset: u64,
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
            next = mapping.addresses.end;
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
            addresses: query.start..query.end,
            offset: query.offset,
            takes_stores: query.rights & WRITABLE_AND_SHARED == WRITABLE_AND_SHARED,
            device: query.device.into(),
            file: INodeNo(query.file),
        })
    }

    /// The mappings that start below the address `end`. With thousands of libraries, this takes milliseconds.
    fn read_all(maps: &File, end: u64) -> Vec<Self> {
        // A file's name need not be text.
        let lines = BufReader::new(maps).split(b'\n').map_while(|line| line.ok());
        let mappings = lines.filter_map(|line| Self::parse(&String::from_utf8_lossy(&line)));
        mappings.take_while(|mapping| mapping.addresses.start < end).collect()
    }

    fn parse(line: &str) -> Option<Self> {
        let hex = |word| u64::from_str_radix(word, 16).ok();
        let mut words = line.split(' ');
        let ((start, end), rights, offset) = (words.next()?.split_once('-')?, words.next()?, words.next()?);
        let ((major, minor), file) = (words.next()?.split_once(':')?, words.next()?);
        Some(Self {
            addresses: hex(start)?..hex(end)?,
            offset: hex(offset)?,
            takes_stores: rights.contains('w') && rights.contains('s'),
            device: (hex(major)? as u32, hex(minor)? as u32),
            file: INodeNo(file.parse().ok()?),
        })
    }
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
        assert_eq!(
            parse("rw-s"),
            Some(Mapping {
                addresses: 0xa000..0xc000,
                offset: 0x3000,
                takes_stores: true,
                device: (0, 42),
                file: INodeNo(17)
            })
        );
        assert!(!parse("rw-p").unwrap().takes_stores && !parse("r--s").unwrap().takes_stores);
    }
}
