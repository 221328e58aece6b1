//! One call at a time through Linux's two interfaces for asynchronous I/O, waiting for each.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd};
use std::sync::LazyLock;
use std::sync::atomic::{Ordering, fence};

use libc::{c_long, syscall};
use memmap2::MmapOptions;
use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{Errno, Result};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Interface {
    /// `io_submit`, which runs the call on the caller's thread.
    Native,
    /// `io_uring`, which may run it on a worker thread.
    Ring,
    /// `io_uring`, behind a link. The caller's thread runs it on its way out of a plain read or write of another file.
    LinkedRing,
}

/// The arguments of a read or a write.
#[derive(Clone, Copy)]
struct Transfer {
    is_write: bool,
    address: usize,
    length: usize,
    offset: u64,
    flags: i32,
}

/// Says that the test has been skipped if this kernel lets us use none.
pub(crate) fn has_rings() -> bool {
    new_ring().inspect_err(|error| eprintln!("skipped: no io_uring: {error}")).is_ok()
}

impl Interface {
    pub(crate) fn read(self, file: impl AsFd, buffer: &mut [u8], offset: u64) -> Result<usize> {
        let (address, length) = (buffer.as_mut_ptr().expose_provenance(), buffer.len());
        self.run(file, Transfer { is_write: false, address, length, offset, flags: 0 })
    }

    pub(crate) fn write(self, file: impl AsFd, bytes: &[u8], offset: u64, flags: i32) -> Result<usize> {
        let (address, length) = (bytes.as_ptr().expose_provenance(), bytes.len());
        self.run(file, Transfer { is_write: true, address, length, offset, flags })
    }

    /// Appends from an address at which nothing is mapped.
    pub(crate) fn append_from_nowhere(self, file: impl AsFd) -> Result<usize> {
        self.run(file, Transfer { is_write: true, address: 8, length: 1, offset: 0, flags: libc::RWF_APPEND })
    }

    fn run(self, file: impl AsFd, transfer: Transfer) -> Result<usize> {
        let Transfer { is_write, address, length, offset, flags } = transfer;
        let (fd, address, length) = (file.as_fd().as_raw_fd() as u64, address as u64, length as u64);
        let (opcode, flags) = (u64::from(is_write), flags as u64);
        let entry = [(22 + opcode) | fd << 32, offset, address, length | flags << 32, 0, 0, 0, 0];
        match self {
            Self::Native => submit([0, flags << 32, opcode | fd << 32, address, length, offset, 0, 0]),
            Self::Ring => enter(entry),
            Self::LinkedRing => enter_behind_a_poll(entry, is_write),
        }
    }
}

/// Links a request to the poll of a counter, which a plain write or read then makes ready.
fn enter_behind_a_poll(request: [u64; 8], is_write: bool) -> Result<usize> {
    const LINKED_POLL: u64 = 6 | 4 << 8;
    let counter = eventfd(0, EventfdFlags::CLOEXEC)?;
    let fill = || rustix::io::write(&counter, &(u64::MAX - 1).to_ne_bytes());
    let event = if is_write { libc::POLLIN } else { fill().map(|_| libc::POLLOUT)? };
    let poll = [LINKED_POLL | (counter.as_raw_fd() as u64) << 32, 0, 0, (event as u64) << 32, 0, 0, 0, 0];
    enter_on(new_ring()?, &[poll, request], || {
        if is_write { fill() } else { rustix::io::read(&counter, &mut [0; 1 << 16]) }.unwrap();
    })
}

/// Writes a list of buffers through `io_submit`.
pub(crate) fn submit_list(file: impl AsFd, buffers: &[io::IoSlice], offset: u64) -> Result<usize> {
    submit(list_request(file, buffers, offset))
}

/// Gives one `io_submit` two such writes.
pub(crate) fn submit_lists(writes: [(&File, &[io::IoSlice], u64); 2]) {
    submit_all(&writes.map(|(file, buffers, offset)| list_request(file, buffers, offset)), || ()).unwrap();
}

/// A write through `io_submit`, with `meanwhile` between its submission and the wait for it.
pub(crate) fn write_around(
    file: impl AsFd,
    bytes: &[u8],
    offset: u64,
    meanwhile: impl FnOnce(),
) -> Result<usize> {
    submit_all(&[list_request(file, &[io::IoSlice::new(bytes)], offset)], meanwhile)
}

/// Writes a list of buffers through `io_uring`.
pub(crate) fn ring_list(file: impl AsFd, buffers: &[io::IoSlice], offset: u64) -> Result<usize> {
    let (fd, list) = (file.as_fd().as_raw_fd() as u64, buffers.as_ptr().expose_provenance() as u64);
    enter([2 | fd << 32, offset, list, buffers.len() as u64, 0, 0, 0, 0])
}

/// Reads from the position into a list of buffers through `io_uring`.
pub(crate) fn ring_read_list(file: impl AsFd, buffers: &mut [io::IoSliceMut]) -> Result<usize> {
    let (fd, list) = (file.as_fd().as_raw_fd() as u64, buffers.as_mut_ptr().expose_provenance() as u64);
    enter([1 | fd << 32, u64::MAX, list, buffers.len() as u64, 0, 0, 0, 0])
}

fn list_request(file: impl AsFd, buffers: &[io::IoSlice], offset: u64) -> [u64; 8] {
    const VECTORED_WRITE: u64 = 8;
    let (fd, list) = (file.as_fd().as_raw_fd() as u64, buffers.as_ptr().expose_provenance() as u64);
    [0, 0, VECTORED_WRITE | fd << 32, list, buffers.len() as u64, offset, 0, 0]
}

/// `ftruncate` through `io_uring`, which Linux has had since 6.9.
pub(crate) fn truncate_through_ring(file: impl AsFd, size: u64) -> Result<usize> {
    enter([55 | (file.as_fd().as_raw_fd() as u64) << 32, size, 0, 0, 0, 0, 0, 0])
}

/// A read from the position of a file that is registered with the ring, and is then given these `flags`.
pub(crate) fn read_registered(file: impl AsFd, flags: OFlags, buffer: &mut [u8]) -> Result<usize> {
    const REGISTER_FILES: u32 = 2;
    const REGISTERED_FILE: u64 = 1 << 8;
    let (ring, files) = (new_ring()?, [file.as_fd().as_raw_fd()]);
    // SAFETY: the kernel reads one descriptor.
    checked(unsafe {
        syscall(libc::SYS_io_uring_register, ring.0.as_raw_fd(), REGISTER_FILES, files.as_ptr(), 1)
    })?;
    fcntl_setfl(&file, flags)?;
    let address = buffer.as_mut_ptr().expose_provenance() as u64;
    enter_on(ring, &[[22 | REGISTERED_FILE, u64::MAX, address, buffer.len() as u64, 0, 0, 0, 0]], || ())
}

fn submit(request: [u64; 8]) -> Result<usize> {
    submit_all(&[request], || ())
}

/// Runs one or two `iocb`s, and gives the result of the last to end. Each thread keeps its context, because destroying one
/// takes tens of milliseconds.
fn submit_all(requests: &[[u64; 8]], meanwhile: impl FnOnce()) -> Result<usize> {
    thread_local!(static CONTEXT: LazyLock<u64> = LazyLock::new(|| {
        let mut context = 0;
        // SAFETY: the kernel writes one word.
        checked(unsafe { syscall(libc::SYS_io_setup, 2, &raw mut context) }).unwrap();
        context
    }));
    let (context, mut event) = (CONTEXT.with(|it| **it), [0_i64; 4]);
    let requests = Vec::from_iter(requests.iter().map(std::ptr::from_ref));
    // SAFETY: a request has the layout of an `iocb` and the event that of an `io_event`, and the buffers outlive the wait.
    unsafe {
        let submitted = checked(syscall(libc::SYS_io_submit, context, requests.len(), requests.as_ptr()))?;
        meanwhile();
        for _ in 0..submitted {
            while checked(syscall(libc::SYS_io_getevents, context, 1_u64, 1_u64, &raw mut event, 0_u64))
                != Ok(1)
            {}
        }
    }
    completed(event[2])
}

/// Gives a ring of two entries, and its `io_uring_params`.
fn new_ring() -> Result<(File, [u32; 30])> {
    let mut parameters = [0; 30];
    // SAFETY: the array is as large as the parameters, and the descriptor has no other owner.
    unsafe {
        let ring = checked(syscall(libc::SYS_io_uring_setup, 2, &raw mut parameters))?;
        Ok((File::from_raw_fd(ring as i32), parameters))
    }
}

/// Runs an `io_uring_sqe` on a new ring.
fn enter(request: [u64; 8]) -> Result<usize> {
    enter_on(new_ring()?, &[request], || ())
}

/// Runs one or two, and gives the result of the last to end.
fn enter_on(
    (ring, parameters): (File, [u32; 30]),
    entries: &[[u64; 8]],
    meanwhile: impl FnOnce(),
) -> Result<usize> {
    const REQUESTS_AT: u64 = 0x1000_0000;
    const WAIT: u32 = 1;
    let [submitted_at, order_at, completed_at, first_completion_at] =
        [11, 16, 21, 25].map(|word| parameters[word] as usize);
    let map = |offset| MmapOptions::new().offset(offset).len(4096).map_raw(&ring).unwrap();
    let (queues, requests, count) = (map(0), map(REQUESTS_AT), entries.len() as u32);
    // SAFETY: the kernel has given these offsets, and the buffer outlives the wait.
    unsafe {
        for (index, entry) in entries.iter().enumerate() {
            requests.as_mut_ptr().cast::<[u64; 8]>().add(index).write_volatile(*entry);
            queues.as_mut_ptr().add(order_at).cast::<u32>().add(index).write_volatile(index as u32);
        }
        queues.as_mut_ptr().add(submitted_at).cast::<u32>().write_volatile(count);
        fence(Ordering::SeqCst);
        checked(syscall(libc::SYS_io_uring_enter, ring.as_raw_fd(), count, 0, 0, 0_u64, 0_u64))?;
        meanwhile();
        // A signal ends the wait.
        while queues.as_ptr().add(completed_at).cast::<u32>().read_volatile() < count {
            syscall(libc::SYS_io_uring_enter, ring.as_raw_fd(), 0, count, WAIT, 0_u64, 0_u64);
        }
        fence(Ordering::SeqCst);
        let result_at = first_completion_at + 16 * entries.len() - 8;
        completed(queues.as_ptr().add(result_at).cast::<i32>().read_volatile().into())
    }
}

fn checked(result: c_long) -> Result<usize> {
    usize::try_from(result).map_err(|_| Errno::from_io_error(&io::Error::last_os_error()).unwrap())
}

fn completed(result: i64) -> Result<usize> {
    usize::try_from(result).map_err(|_| Errno::from_raw_os_error(-result as i32))
}
