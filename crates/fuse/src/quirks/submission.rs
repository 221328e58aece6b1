//! Reads the flags of `libaio`'s writes, and the buffers of its reads, from the memory of a thread that is in `io_submit`.
//!
//! The kernel runs those requests one by one on that thread (`FUSE_ASYNC_DIO` is off), so the request that it is waiting for is
//! still in its list. Nothing says which one it is.

use std::fs::File;
use std::os::unix::fs::FileExt;

use super::buffers::ReadCall;
use super::source::Buffers;

/// A longer list is not read.
const REQUESTS_MAX: u64 = 4096;
/// `IOCB_CMD_PWRITE` and `IOCB_CMD_PWRITEV`.
const WRITES: [u16; 2] = [WRITE, VECTORED_WRITE];
const WRITE: u16 = 1;
const VECTORED_WRITE: u16 = 8;
/// `IOCB_CMD_PREAD` and `IOCB_CMD_PREADV`.
const READ: u16 = 0;
const VECTORED_READ: u16 = 7;
/// The offsets of an `iocb`'s fields.
const FLAGS_AT: u64 = if cfg!(target_endian = "little") { 12 } else { 8 };
const OPCODE_AT: u64 = 16;
const DESCRIPTOR_AT: u64 = 20;
const ADDRESS_AT: u64 = 24;
const COUNT_AT: u64 = 32;
const OFFSET_AT: u64 = 40;

/// The arguments of an `io_submit`.
pub(super) struct Submission {
    pub(super) thread: u32,
    pub(super) list_at: u64,
    pub(super) count: u64,
}

impl Submission {
    /// The flags that say where to write, if all the writes agree on them.
    ///
    /// The memory may be a mapping of a file on this mount, so no task may call this.
    pub(super) fn write_flags(&self) -> Option<i32> {
        let (memory, requests) = self.requests()?;
        let mut agreed = None;
        for request_at in requests {
            if WRITES.contains(&u16::from_ne_bytes(field(&memory, request_at, OPCODE_AT)?)) {
                let flags = i32::from_ne_bytes(field(&memory, request_at, FLAGS_AT)?);
                let flags = flags & (libc::RWF_APPEND | libc::RWF_NOAPPEND);
                if *agreed.get_or_insert(flags) != flags {
                    return None;
                }
            }
        }
        agreed
    }

    /// No task may call this either.
    pub(super) fn reads(&self) -> Option<Vec<ReadCall>> {
        let (memory, requests) = self.requests()?;
        let read = |request_at| {
            let word = |offset| field(&memory, request_at, offset).map(u64::from_ne_bytes);
            let opcode = u16::from_ne_bytes(field(&memory, request_at, OPCODE_AT)?);
            [READ, VECTORED_READ].contains(&opcode).then_some(ReadCall {
                descriptor: u32::from_ne_bytes(field(&memory, request_at, DESCRIPTOR_AT)?),
                offset: Some(word(OFFSET_AT)?),
                address: word(ADDRESS_AT)?,
                count: word(COUNT_AT)?,
                is_vectored: opcode == VECTORED_READ,
            })
        };
        Some(requests.into_iter().filter_map(read).collect())
    }

    /// The buffers of the only write, or else of the only one that starts at `offset`. No task may call this.
    pub(super) fn write_at(&self, offset: Option<u64>) -> Option<Buffers> {
        let mut writes = self.writes()?;
        if writes.len() > 1 {
            writes.retain(|&(start, _)| Some(start) == offset);
        }
        let [(_, buffers)] = writes[..] else { return None };
        Some(buffers)
    }

    /// The offset and the buffers of each write. No task may call this.
    pub(super) fn writes(&self) -> Option<Vec<(u64, Buffers)>> {
        let (memory, requests) = self.requests()?;
        let write = |request_at| {
            let request: [u8; OFFSET_AT as usize + 8] = field(&memory, request_at, 0)?;
            let word = |at: u64| request[at as usize..].first_chunk().copied().map(u64::from_ne_bytes);
            let (address, count) = (word(ADDRESS_AT)?, word(COUNT_AT)?);
            let buffers = match u16::from_ne_bytes(*request[OPCODE_AT as usize..].first_chunk()?) {
                WRITE => Buffers::One { address, length: count },
                VECTORED_WRITE => Buffers::Listed { list_at: address, count },
                _ => return None,
            };
            Some((word(OFFSET_AT)?, buffers))
        };
        Some(requests.into_iter().filter_map(write).collect())
    }

    /// The thread's memory, and the address of each `iocb` in it.
    fn requests(&self) -> Option<(File, Vec<u64>)> {
        let memory = File::open(format!("/proc/{}/mem", self.thread)).ok()?;
        let indexes = 0..Some(self.count).filter(|&count| count <= REQUESTS_MAX)?;
        let address = |index| field(&memory, self.list_at, index * 8).map(u64::from_ne_bytes);
        let requests = indexes.map(address).collect::<Option<_>>()?;
        Some((memory, requests))
    }
}

pub(super) fn field<const LENGTH: usize>(memory: &File, address: u64, offset: u64) -> Option<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    memory.read_exact_at(&mut bytes, address.checked_add(offset)?).ok().map(|()| bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write_flags(requests: &[(u16, i32)]) -> Option<i32> {
        let lay_out = |&(opcode, flags): &(u16, i32)| {
            let mut request = [0; 64];
            request[FLAGS_AT as usize..][..4].copy_from_slice(&flags.to_ne_bytes());
            request[OPCODE_AT as usize..][..2].copy_from_slice(&opcode.to_ne_bytes());
            request
        };
        let requests = Vec::from_iter(requests.iter().map(lay_out));
        let list = Vec::from_iter(requests.iter().map(|request| request.as_ptr().expose_provenance() as u64));
        let (list_at, count) = (list.as_ptr().expose_provenance() as u64, list.len() as u64);
        Submission { thread: std::process::id(), list_at, count }.write_flags()
    }

    #[test]
    fn flags_count_only_if_every_write_in_the_list_has_them() {
        let (read, plain, append) = ((0, 0), (1, libc::RWF_DSYNC), (8, libc::RWF_APPEND));
        assert_eq!(write_flags(&[plain, read, plain]), Some(0));
        assert_eq!(write_flags(&[read, append]), Some(libc::RWF_APPEND));
        assert_eq!(write_flags(&[plain, append]), None);
    }
}
