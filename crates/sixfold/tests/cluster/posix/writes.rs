//! Where a write lands, and the space that it takes.

use std::fs::{self, File};
use std::io::{IoSlice, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use memmap2::{MmapMut, MmapRaw};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, ReadWriteFlags, pwritev2};
use sixfold_protocol::STRIPE;

use super::in_use::beside;
use super::{open, shell, together};
use crate::asynchronous_io::{Interface, has_rings, submit_list, submit_lists, write_around};
use crate::support::{Cluster, Node, noise};

const MEBIBYTE: usize = 1 << 20;

#[test]
fn the_flags_of_a_write_decide_whether_it_appends() {
    const NO_APPEND: ReadWriteFlags = ReadWriteFlags::from_bits_retain(libc::RWF_NOAPPEND as u32);
    let cluster = Cluster::up("--sets 1");
    let (plain, other) = (open(&cluster, 0), open(&cluster, 1));
    let appending = File::options().append(true).open(cluster.path(0, "file")).unwrap();
    let write = |file: &File, text: &str, offset, flags| {
        pwritev2(file, &[IoSlice::new(text.as_bytes())], offset, flags)
    };

    write(&appending, "aaaa", 0, ReadWriteFlags::empty()).unwrap();
    // Linux has had this flag since 6.9.
    if write(&appending, "B", 1, NO_APPEND) == Err(Errno::OPNOTSUPP) {
        plain.write_all_at(b"B", 1).unwrap();
    }
    // From here on, the size that the first mount's kernel has is too small.
    other.write_all_at(b"cc", 4).unwrap();
    write(&plain, "D", 0, ReadWriteFlags::APPEND).unwrap();
    other.write_all_at(b"ee", 7).unwrap();
    plain.write_all_at(b"F", 5).unwrap();
    assert_eq!(fs::read_to_string(cluster.path(1, "file")).unwrap(), "aBaacFDee");

    // The offset is now exactly the first mount's size, as it would be for an append.
    assert_eq!(plain.metadata().unwrap().len(), 9);
    other.write_all_at(b"gg", 9).unwrap();
    if write(&appending, "H", 9, NO_APPEND) != Err(Errno::OPNOTSUPP) {
        assert_eq!(fs::read_to_string(cluster.path(1, "file")).unwrap(), "aBaacFDeeHg");
    }
}

#[test]
fn an_append_just_after_an_open_ends_at_the_true_position() {
    let cluster = Cluster::up("--sets 1");
    for round in 0..10 {
        let mut log = File::options().create(true).append(true).open(cluster.path(round % 2, "log")).unwrap();
        log.write_all(b"line").unwrap();
        assert_eq!(log.stream_position().unwrap(), 4 * (round as u64 + 1));
    }
}

/// Has `write` fill a file again and again from memory that holds one value, while another machine reads the stripes at
/// which the kernel cuts such calls.
fn overwrite_beside_a_reader(writer: &File, reader: &File, write: impl Fn(&File, &[u8]) + Sync) {
    overwrite_across(MEBIBYTE, writer, reader, write);
}

/// The same, for a kernel whose requests hold `request` bytes.
fn overwrite_across(request: usize, writer: &File, reader: &File, write: impl Fn(&File, &[u8]) + Sync) {
    let is_writing = AtomicBool::new(true);
    writer.set_len(3 * request as u64).unwrap();
    together(2, |role| {
        let (mut memory, mut stripes) = (MmapMut::map_anon(4 * request).unwrap(), [0; 2 * STRIPE]);
        for round in (1..=25).filter(|_| role == 0) {
            memory.fill(round);
            write(writer, &memory);
        }
        is_writing.fetch_and(role == 1, Ordering::Relaxed);
        for cut in [request, 2 * request].iter().cycle().take_while(|_| is_writing.load(Ordering::Relaxed)) {
            reader.read_exact_at(&mut stripes, (cut - STRIPE) as u64).unwrap();
            let is_whole = |stripe: &[u8]| stripe.iter().all(|&byte| byte == stripe[0]);
            assert!(stripes.chunks(STRIPE).all(is_whole), "a stripe is torn");
        }
    });
}

#[test]
fn a_large_write_from_an_unaligned_buffer_tears_no_stripe() {
    let cluster = Cluster::up("--sets 1");
    let [writer, reader] = [0, 1].map(|mount| open(&cluster, mount));
    for (address, length, offset) in [(16, MEBIBYTE, 0), (16, 3 * MEBIBYTE, 0), (0, 3 * MEBIBYTE - 100, 100)]
    {
        let write =
            |file: &File, memory: &[u8]| file.write_all_at(&memory[address..][..length], offset).unwrap();
        overwrite_beside_a_reader(&writer, &reader, write);
    }
    overwrite_beside_a_reader(&writer, &reader, |file, memory| {
        assert_eq!(Interface::Native.write(file, &memory[16..][..3 * MEBIBYTE], 0, 0), Ok(3 * MEBIBYTE));
    });
    overwrite_beside_a_reader(&writer, &reader, |file, memory| {
        let buffers = Vec::from_iter(memory[..3 * MEBIBYTE].chunks(4090).map(IoSlice::new));
        assert_eq!(pwritev2(file, &buffers, 0, ReadWriteFlags::empty()), Ok(3 * MEBIBYTE));
    });
}

/// With the package's `fs.fuse.max_pages_limit`, the kernel cuts only calls of over 9 MiB.
#[test]
fn a_write_beyond_the_largest_request_tears_no_stripe() {
    const REQUEST: usize = 9 * MEBIBYTE;
    let cluster = Cluster::up("--sets 1");
    let [writer, reader] = [0, 1].map(|mount| open(&cluster, mount));
    let length = REQUEST + MEBIBYTE;
    overwrite_across(REQUEST, &writer, &reader, |file, memory| {
        file.write_all_at(&memory[16..][..length], 0).unwrap();
    });
    overwrite_across(REQUEST, &writer, &reader, |file, memory| {
        assert_eq!(Interface::Native.write(file, &memory[16..][..length], 0, 0), Ok(length));
    });
}

#[test]
fn a_long_list_of_small_buffers_through_libaio_tears_no_stripe() {
    const BUFFER: usize = 512;
    let cluster = &Cluster::up("--sets 1");
    let writer = open(cluster, 0);
    let reader = open(cluster, 1);
    // A request holds 256 buffers, which end in the middle of the second stripe that the reader looks at.
    let first_cut = MEBIBYTE + STRIPE / 2;
    overwrite_beside_a_reader(&writer, &reader, |file, memory| {
        let buffers =
            Vec::from_iter(memory.chunks(2 * BUFFER).take(512).map(|it| IoSlice::new(&it[..BUFFER])));
        assert_eq!(submit_list(file, &buffers, (first_cut - 256 * BUFFER) as u64), Ok(512 * BUFFER));
    });
}

#[test]
fn an_append_takes_no_bytes_from_another_write_in_its_io_submit() {
    let cluster = Cluster::up("--sets 1");
    for buffer in [16, STRIPE] {
        let (memory, path) = (MmapMut::map_anon(300 * buffer).unwrap(), cluster.path(0, &buffer.to_string()));
        let buffers = Vec::from_iter(memory.chunks(buffer).map(IoSlice::new));
        fs::write(&path, "old.").unwrap();
        let log = File::options().append(true).open(&path).unwrap();
        submit_lists([(&log, &buffers[..256], 0), (&open(&cluster, 0), &buffers, 4)]);
        assert_eq!(log.metadata().unwrap().len(), 4 + 256 * buffer as u64);
    }
}

/// Each call starts where the last has ended, so the requests look like those of one call without an end.
#[test]
fn a_stream_of_long_lists_is_read_whole_while_it_lasts() {
    const RECORD: usize = 700;
    let cluster = Cluster::up("--sets 1");
    let writer = File::options().create(true).append(true).open(cluster.path(0, "file")).unwrap();
    let paths = [cluster.path(0, "file"), cluster.path(1, "file")];
    std::thread::scope(|scope| {
        let readers = paths.map(|path| {
            scope.spawn(move || {
                let (file, mut buffer, mut end) = (File::open(path).unwrap(), vec![0; 1000 * RECORD], 0);
                let mut read = || file.read_at(&mut buffer, end).inspect(|it| end += *it as u64).unwrap();
                let lengths = std::iter::repeat_with(&mut read).filter(|length| *length > 0);
                assert!(lengths.take(20).all(|length| length % RECORD == 0), "a stripe is torn");
            })
        });
        let is_read = |_: &u32| !readers.iter().all(|reader| reader.is_finished());
        let append = |_: &u32| {
            assert_eq!((&writer).write_vectored(&[IoSlice::new(b"x"); RECORD]).unwrap(), RECORD);
        };
        eprintln!("{} appends", (0..).take_while(is_read).inspect(append).count());
    });
}

#[test]
fn a_large_write_has_each_of_its_bytes_once_and_in_place() {
    let cluster = Cluster::up("--sets 1");
    let (memory, mut rng) = (noise(1, 4 * MEBIBYTE), fastrand::Rng::with_seed(1));
    let (mut plain, mut expected) = (open(&cluster, 0), Vec::new());
    let mut appending = [0, 1].map(|it| File::options().append(true).open(cluster.path(it, "file")).unwrap());
    for round in 0..12 {
        let bytes = &memory[rng.usize(..5000)..][..rng.usize(MEBIBYTE - 5000..3 * MEBIBYTE)];
        let buffers = Vec::from_iter(bytes.chunks([bytes.len(), 3100][round / 6]).map(IoSlice::new));
        let (file, offset) = match round % 3 {
            2 => (&mut plain, rng.usize(..expected.len())),
            mount => (&mut appending[mount], expected.len()),
        };
        file.seek(SeekFrom::Start(offset as u64)).unwrap();
        assert_eq!(file.write_vectored(&buffers).unwrap(), bytes.len());
        expected.resize(expected.len().max(offset + bytes.len()), 0);
        expected[offset..][..bytes.len()].copy_from_slice(bytes);
    }
    assert!(fs::read(cluster.path(1, "file")).unwrap() == expected);
}

/// Some programs save memory that their other threads are changing.
#[test]
fn a_large_write_from_a_buffer_that_keeps_changing_is_neither_refused_nor_short() {
    let cluster = Cluster::up("--sets 1");
    let memory = MmapRaw::from(MmapMut::map_anon(10 * MEBIBYTE).unwrap());
    // SAFETY: only the kernel and the mount read these bytes, and any values will do.
    let (bytes, count) = unsafe {
        let counter = AtomicU64::from_ptr(memory.as_mut_ptr().add(16).cast());
        (std::slice::from_raw_parts(memory.as_ptr().add(16), memory.len() - 16), || {
            _ = counter.fetch_add(1, Ordering::Relaxed)
        })
    };
    let (file, mut log) =
        (open(&cluster, 0), File::options().append(true).open(cluster.path(0, "file")).unwrap());
    beside(count, || {
        assert_eq!(file.write_at(bytes, 0).unwrap(), bytes.len());
        assert_eq!(log.write(bytes).unwrap(), bytes.len());
        assert_eq!(Interface::Native.write(&file, bytes, 0, libc::RWF_APPEND), Ok(bytes.len()));
    });
    assert_eq!(open(&cluster, 1).metadata().unwrap().len(), 3 * bytes.len() as u64);
}

#[test]
fn a_large_write_that_ends_early_has_written_exactly_what_it_reports() {
    let cluster = Cluster::up("--sets 1");
    let (file, memory) = (open(&cluster, 0), MmapMut::map_anon(3 * MEBIBYTE).unwrap());
    let unreadable = memory[MEBIBYTE + 2 * STRIPE..].as_ptr().cast_mut().cast();
    // SAFETY: only the kernel reads these pages, and it checks.
    assert_eq!(unsafe { libc::mprotect(unreadable, MEBIBYTE, libc::PROT_NONE) }, 0);
    let length = file.write_at(&memory[16..], 100).unwrap();
    assert_eq!(open(&cluster, 1).metadata().unwrap().len(), 100 + length as u64);

    let limited = "trap '' XFSZ; ulimit -f 1030; dd if=/dev/zero of=limited bs=3M count=1 seek=100 oflag=seek_bytes || true";
    shell(&cluster.path(0, ""), limited);
    assert_eq!(cluster.path(1, "limited").metadata().unwrap().len(), 1030 << 10);
}

#[test]
fn a_file_shows_exactly_the_blocks_that_hold_data() {
    const BLOCK: u64 = 4096;
    let cluster = Cluster::up("--sets 1");
    let files = [open(&cluster, 0), open(&cluster, 1)];
    let mut holds_data = [false; 64];
    let mut rng = fastrand::Rng::with_seed(1);
    for step in 0..300 {
        let (file, first) = (&files[rng.usize(..2)], rng.usize(..56));
        let blocks = first..first + rng.usize(1..8);
        let (offset, length) = (first as u64 * BLOCK, blocks.len() as u64 * BLOCK);
        match rng.u8(..8) {
            0 => {
                file.set_len(offset).unwrap();
                holds_data[first..].fill(false);
            }
            1 | 2 => {
                let punch = rustix::fs::FallocateFlags::PUNCH_HOLE | rustix::fs::FallocateFlags::KEEP_SIZE;
                rustix::fs::fallocate(file, punch, offset, length).unwrap();
                holds_data[blocks].fill(false);
            }
            _ => {
                let margin = rng.u64(..2) * 100;
                file.write_all_at(&vec![1; (length - 2 * margin) as usize], offset + margin).unwrap();
                holds_data[blocks].fill(true);
            }
        }
        let expected = holds_data.iter().filter(|holds| **holds).count() as u64 * BLOCK / 512;
        assert_eq!(file.metadata().unwrap().blocks(), expected, "step {step}");
    }
}

/// The count is of the mount's `read` calls, each of which takes one request from the kernel.
#[test]
fn a_write_through_a_ring_does_not_poll_the_mount_hundreds_of_times() {
    if !has_rings() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1 --io-uring");
    let (file, mount) = (open(&cluster, 0), cluster.pid(Node::Client(0)).unwrap().as_raw_pid());
    let reads = || {
        let counts = fs::read_to_string(format!("/proc/{mount}/io")).unwrap_or_default();
        counts.lines().find_map(|line| line.strip_prefix("syscr: ")?.parse::<u64>().ok()).unwrap_or(0)
    };
    let before = reads();
    (0..100).for_each(|offset| assert_eq!(Interface::Ring.write(&file, b"x", offset, 0), Ok(1)));
    assert!(reads() - before < 100 * 100);
}

#[test]
fn a_plain_read_of_the_rest_of_a_buffer_sees_the_newest_bytes() {
    let cluster = Cluster::up("--sets 1");
    let (reader, writer, mut buffer) = (open(&cluster, 0), open(&cluster, 1), [0; 64]);
    writer.write_all_at(b"old.", 0).unwrap();
    assert_eq!(reader.read_at(&mut buffer, 0).unwrap(), 4);
    let mut polled = [PollFd::new(&reader, PollFlags::IN | PollFlags::OUT)];
    assert_eq!(poll(&mut polled, Some(&Timespec::default())), Ok(1));
    assert_eq!(polled[0].revents(), PollFlags::IN | PollFlags::OUT);
    assert!(Interface::Ring.read(&reader, &mut [0], 0).is_err());
    writer.write_all_at(b"new.+", 0).unwrap();
    assert_eq!(reader.read_at(&mut buffer[4..], 4).unwrap(), 1);
}

#[test]
fn an_asynchronous_read_that_reaches_the_end_has_each_byte_once() {
    let cluster = &Cluster::up("--sets 1");
    let file = open(cluster, 0);
    file.write_all_at(b"abcde", 0).unwrap();
    let mut buffer = [0; 9];
    assert_eq!((Interface::Native.read(&file, &mut buffer, 0), &buffer), (Ok(5), b"abcde\0\0\0\0"));
}

#[test]
fn a_large_asynchronous_write_tears_no_stripe() {
    let cluster = &Cluster::up("--sets 1");
    let writer = open(cluster, 0);
    overwrite_beside_a_reader(&writer, &open(cluster, 1), |file, memory| {
        let bytes = &memory[16..][..3 * MEBIBYTE - 100];
        assert_eq!(Interface::Native.write(file, bytes, 100, 0), Ok(bytes.len()));
    });
}

#[test]
fn a_large_asynchronous_append_has_its_pieces_in_order() {
    let cluster = &Cluster::up("--sets 1");
    let plain = open(cluster, 0);
    let mut expected = Vec::new();
    let appending = File::options().append(true).open(cluster.path(0, "file")).unwrap();
    for (file, flags) in [(&appending, 0), (&plain, libc::RWF_APPEND)] {
        let bytes = noise(expected.len() as u64, 4 * MEBIBYTE + 77);
        assert_eq!(Interface::Native.write(file, &bytes, 0, flags), Ok(bytes.len()));
        expected.extend(bytes);
    }
    assert!(fs::read(cluster.path(1, "file")).unwrap() == expected);
}

#[test]
fn an_asynchronous_write_is_not_taken_for_the_append_that_its_thread_goes_on_to() {
    let cluster = &Cluster::up("--sets 1");
    let file = open(cluster, 0);
    file.set_len(1000).unwrap();
    for round in 0..200 {
        let append = || assert_eq!(pwritev2(&file, &[IoSlice::new(b"x")], 0, ReadWriteFlags::APPEND), Ok(1));
        assert_eq!(write_around(&file, b"x", 999 + round, append), Ok(1));
    }
    assert_eq!(file.metadata().unwrap().len(), 1200);
}
