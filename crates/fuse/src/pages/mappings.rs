//! Finds a process's shared mappings. This reads `/proc`, which may wait for the mount, so no task may call it.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::ops::Range;
use std::os::fd::AsRawFd;

use fuser::INodeNo;

use crate::devices::Device;
use crate::quirks::IS_PROC_OURS;

/// A line of `/proc/PID/maps` for a shared mapping.
#[derive(Debug, PartialEq)]
pub(super) struct Mapping {
    pub(super) addresses: Range<u64>,
    pub(super) offset: u64,
    pub(super) is_writable: bool,
    device: Device,
    pub(super) file: INodeNo,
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
    /// All of a thread's mappings of files on a `device`, unless `/proc` hides them.
    pub(super) fn all(thread: u32, device: Device) -> Option<Vec<Self>> {
        // A process has no code while `execve` or `exit` closes its files, and its old mappings may not have gone yet.
        // Its `maps` would wait for that `execve`.
        let sizes = fs::read_to_string(format!("/proc/{thread}/statm")).ok().filter(|_| *IS_PROC_OURS)?;
        if sizes.split(' ').nth(3)? == "0" { None } else { Self::at(thread, device, 0..u64::MAX) }
    }

    /// Those that have any of these addresses.
    pub(super) fn at(thread: u32, device: Device, addresses: Range<u64>) -> Option<Vec<Self>> {
        let maps = File::open(format!("/proc/{thread}/maps")).ok()?;
        let mut found =
            Self::query_all(&maps, &addresses).unwrap_or_else(|| Self::read_all(&maps, addresses.end));
        found.retain(|it| {
            it.device == device && it.addresses.start < addresses.end && addresses.start < it.addresses.end
        });
        Some(found)
    }

    /// This needs Linux 6.11.
    fn query_all(maps: &File, addresses: &Range<u64>) -> Option<Vec<Self>> {
        let (mut found, mut next) = (Vec::new(), addresses.start);
        while next < addresses.end {
            let mapping = match Self::query(maps, next) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => break,
                mapping => mapping.ok()?,
            };
            next = mapping.addresses.end;
            found.push(mapping);
        }
        Some(found)
    }

    /// The mapping at an address, or else the next above it.
    fn query(maps: &File, address: u64) -> io::Result<Self> {
        const PROCMAP_QUERY: libc::Ioctl = libc::_IOWR::<Query>(b'f' as u32, 17);
        const WRITABLE: u64 = 0x2;
        const SHARED: u64 = 0x8;
        const COVERING_OR_NEXT: u64 = 0x10;
        let (bytes, flags) = (size_of::<Query>() as u64, COVERING_OR_NEXT | SHARED);
        let mut query = Query { bytes, flags, address, ..Query::default() };
        // SAFETY: the query is as long as it says, and asks for no name, so the kernel writes nowhere else.
        if unsafe { libc::ioctl(maps.as_raw_fd(), PROCMAP_QUERY, &raw mut query) } != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(Self {
            addresses: query.start..query.end,
            offset: query.offset,
            is_writable: query.rights & WRITABLE != 0,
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
        rights.contains('s').then_some(Self {
            addresses: hex(start)?..hex(end)?,
            offset: hex(offset)?,
            is_writable: rights.contains('w'),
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
        let (rights, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED | libc::MAP_ANONYMOUS);
        // SAFETY: the kernel chooses the address, and nothing uses the memory.
        let at = unsafe { libc::mmap(std::ptr::null_mut(), 1, rights, flags, -1, 0) } as u64;
        let maps = File::open("/proc/self/maps").unwrap();
        match Mapping::query(&maps, at) {
            Err(error) => assert_eq!(error.raw_os_error(), Some(libc::ENOTTY)),
            Ok(found) => assert_eq!(Some(found), Mapping::read_all(&maps, at + 1).pop()),
        }
    }

    #[test]
    fn only_a_mapping_that_is_shared_and_writable_takes_stores() {
        let parse = |rights| Mapping::parse(&format!("a000-c000 {rights} 00003000 00:2a 17   /mnt/rw-s"));
        let (addresses, file) = (0xa000..0xc000, INodeNo(17));
        let expected = Mapping { addresses, offset: 0x3000, is_writable: true, device: (0, 42), file };
        assert_eq!(parse("rw-s"), Some(expected));
        assert!(parse("rw-p").is_none() && !parse("r--s").unwrap().is_writable);
    }
}
