//! Shared mappings: what they show under a file lock, and what their write-back commits.

use std::fs::{self, File, Permissions};
use std::io::{IoSliceMut, Read, Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use memmap2::{MmapMut, MmapOptions};
use rustix::fs::{FallocateFlags, copy_file_range, fallocate, fcntl_lock};
use rustix::process::Signal;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use super::stale_ends::BlindMount;
use super::{may_switch_user, open, together};
use crate::asynchronous_io::{Interface, has_rings};
use crate::support::{Cluster, Node, eventually, noise};

/// A cluster whose file holds `contents`, and that file on mounts 0 and 1.
pub(super) fn shared_file(contents: &[u8]) -> (Cluster, File, File) {
    let cluster = Cluster::up("--sets 1");
    let [here, there] = [0, 1].map(|mount| open(&cluster, mount));
    here.write_all_at(contents, 0).unwrap();
    (cluster, here, there)
}

/// Maps the whole file, and has the kernel read its first page.
pub(super) fn map(file: &File) -> MmapMut {
    // SAFETY: any bytes will do, and no test touches a page that has been cut off.
    let map = unsafe { MmapMut::map_mut(file) }.unwrap();
    std::hint::black_box(map[0]);
    map
}

pub(super) fn contents(cluster: &Cluster) -> Vec<u8> {
    fs::read(cluster.path(1, "file")).unwrap()
}

/// Runs `work` while another thread repeats `step`.
fn beside<T: Send>(mut step: impl FnMut(), work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| {
        let worker = scope.spawn(work);
        while !worker.is_finished() {
            step();
        }
        worker.join().unwrap()
    })
}

#[test]
fn a_counter_in_a_mapping_counts_right_under_a_file_lock() {
    let (cluster, here, there) = shared_file(&[0]);
    together(2, |mount| {
        let file = [&here, &there][mount];
        let mut counter = map(file);
        for _ in 0..50 {
            file.lock().unwrap();
            counter[0] += 1;
            file.unlock().unwrap();
        }
    });
    assert_eq!(contents(&cluster), [100]);
}

#[test]
fn a_file_lock_brings_the_size_even_just_after_a_stat() {
    let (cluster, here, there) = shared_file(b"old");
    let copy = File::create(cluster.path(0, "copy")).unwrap();
    here.metadata().unwrap();
    there.write_all_at(b"NEWER", 0).unwrap();
    here.lock_shared().unwrap();
    assert_eq!(copy_file_range(&here, None, &copy, None, 100), Ok(5));
}

#[test]
fn what_a_mount_has_read_ahead_ends_with_its_lease() {
    const PIECE: usize = 64 << 10;
    let (cluster, writer, mapper) = shared_file(&vec![b'a'; 32 * PIECE]);
    // SAFETY: any bytes will do, and the file never shrinks.
    let map = unsafe { memmap2::Mmap::map(&File::open(cluster.path(1, "file")).unwrap()) }.unwrap();
    let read = |piece: usize| {
        map.advise_range(memmap2::Advice::WillNeed, piece * PIECE, PIECE).unwrap();
        char::from(map[piece * PIECE])
    };
    assert_eq!(String::from_iter((0..10).map(read)), "a".repeat(10));
    drop(mapper);
    // The lease must end by itself. A recall would bring a notice.
    thread::sleep(Duration::from_secs(1));
    writer.write_all_at(&vec![b'b'; 32 * PIECE], 0).unwrap();
    assert_eq!(String::from_iter((10..32).map(read)), "b".repeat(22));
}

#[test]
fn a_write_back_leaves_another_machines_write_to_the_same_page() {
    let (cluster, here, there) = shared_file(b"........");
    let mut map = map(&here);
    (map[0], map[7]) = (b'A', b'A');
    there.write_all_at(b"BB", 3).unwrap();
    map.flush().unwrap();
    assert_eq!(contents(&cluster), b"A..BB..A");
}

#[test]
fn a_write_back_leaves_another_machines_truncation() {
    let (cluster, here, there) = shared_file(b"secret");
    let mut map = map(&here);
    (map[0], map[5]) = (b'S', b'T');
    there.set_len(2).unwrap();
    map.flush().unwrap();
    assert_eq!(contents(&cluster), b"Se");
}

#[test]
fn a_store_of_the_value_that_an_old_page_shows_overwrites_another_machines_write() {
    let (cluster, here, there) = shared_file(b"a");
    let mut map = map(&here);
    there.write_all_at(b"B", 0).unwrap();
    map[0] = b'a';
    map.flush().unwrap();
    assert_eq!(contents(&cluster), b"a", "the store was dropped");
}

#[test]
fn a_store_of_the_old_value_counts_after_another_machines_store_hole_or_truncation() {
    let (cluster, here, there) = shared_file(b"a");
    let [mut ours, mut theirs] = [&here, &there].map(map);
    for change in 0..3 {
        std::hint::black_box(ours[0]);
        match change {
            0 => {
                theirs[0] = b'B';
                theirs.flush().unwrap();
            }
            1 => fallocate(&there, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, 1).unwrap(),
            _ => there.set_len(0).and_then(|()| there.set_len(1)).unwrap(),
        }
        ours[0] = b'a';
        ours.flush().unwrap();
        assert_eq!(contents(&cluster), b"a", "the store was dropped after change {change}");
    }
}

/// The read can find the write before its notice has come.
#[test]
fn a_store_of_the_old_value_counts_once_a_read_has_seen_another_machines_write() {
    let (cluster, here, there) = shared_file(b"a");
    let (mut map, mut seen) = (map(&here), [0]);
    for _ in 0..50 {
        std::hint::black_box(map[0]);
        thread::scope(|scope| {
            scope.spawn(|| there.write_all_at(b"B", 0).unwrap());
            while here.read_at(&mut seen, 0).map(|_| seen).unwrap() != *b"B" {}
            map[0] = b'a';
        });
        map.flush().unwrap();
        assert_eq!(contents(&cluster), b"a", "the store was dropped");
    }
}

/// A hidden caller gets a page cache for each of a file's names.
#[test]
fn a_store_of_the_old_value_counts_after_a_write_through_a_hard_link() {
    if !may_switch_user() {
        return;
    }
    let (cluster, ..) = shared_file(b"a");
    fs::hard_link(cluster.path(0, "file"), cluster.path(0, "link")).unwrap();
    let blind = BlindMount::new(&cluster);
    let [file, link] =
        ["file", "link"].map(|name| File::options().read(true).write(true).open(blind.0.join(name)).unwrap());
    let mut map = map(&file);
    link.write_all_at(b"B", 0).unwrap();
    map[0] = b'a';
    map.flush().unwrap();
    assert_eq!(contents(&cluster), b"a", "the store was dropped");
}

/// The writer does not wait for ever for a mount that is paused.
#[test]
fn a_store_of_the_old_value_counts_if_its_mount_has_lost_the_page() {
    let (cluster, here, there) = shared_file(b"aa");
    let mut map = map(&here);
    cluster.pause(Node::Client(0));
    there.write_all_at(b"BB", 0).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| map[0] = b'a');
        thread::sleep(Duration::from_millis(300));
        cluster.signal(Node::Client(0), Signal::CONT);
    });
    map.flush().unwrap();
    assert_eq!(contents(&cluster), b"aB");
}

/// The mapped file's pages keep leaving the page cache, after the kernel has pinned them.
fn assert_reads_into_a_mapping_count(read: impl Fn(&mut File, &mut [u8]) -> usize + Sync) {
    assert_reads_count_beside("", |file| drop(map(&file)), read);
}

/// Has `read` fill most of a mapping from another file, while the mapped file keeps being opened to `disturb` it.
/// The buffer takes two requests, and neither starts nor ends on a page.
fn assert_reads_count_beside(
    options: &str,
    disturb: fn(File),
    read: impl Fn(&mut File, &mut [u8]) -> usize + Sync,
) {
    const BYTES: usize = (1 << 20) + 10_000;
    let cluster = Cluster::up(&format!("--sets 1 {options}"));
    fs::write(cluster.path(0, "file"), vec![0; BYTES + 10_000]).unwrap();
    let here = open(&cluster, 0);
    // SAFETY: as in `map`.
    let mut buffer = unsafe { MmapOptions::new().offset(5000).len(BYTES).map_mut(&here) }.unwrap();
    let fill = || {
        for seed in 0..10 {
            let data = noise(seed, 100 + BYTES);
            fs::write(cluster.path(1, "source"), &data).unwrap();
            let mut source = File::open(cluster.path(0, "source")).unwrap();
            source.seek(SeekFrom::Start(100)).unwrap();
            buffer[0] = !data[100];
            assert_eq!(read(&mut source, &mut buffer), BYTES);
            let is_shown = buffer[..] == data[100..];
            buffer.flush().unwrap();
            let is_saved = contents(&cluster) == [&[0; 5000], &data[100..], &[0; 5000]].concat();
            assert!(is_shown && is_saved, "bytes that were read into a mapping are lost");
        }
    };
    beside(|| disturb(open(&cluster, 0)), fill);
}

#[test]
fn a_read_into_a_mapping_counts_while_its_file_is_mapped_again() {
    assert_reads_into_a_mapping_count(|source, buffer| source.read(buffer).unwrap());
    assert_reads_into_a_mapping_count(|source, buffer| source.read_at(buffer, 100).unwrap());
}

#[test]
fn a_scattered_read_into_a_mapping_counts_while_its_file_is_mapped_again() {
    assert_reads_into_a_mapping_count(|source, buffer| {
        let (first, rest) = buffer.split_at_mut(7000);
        let (gap, last) = rest.split_at_mut(3000);
        let mut heap = [0; 3000];
        let length = source.read_vectored(&mut [first, &mut heap, last].map(IoSliceMut::new)).unwrap();
        gap.copy_from_slice(&heap);
        length
    });
}

#[test]
fn a_read_into_a_mapping_through_libaio_counts_while_its_file_is_mapped_again() {
    assert_reads_into_a_mapping_count(|source, buffer| Interface::Native.read(source, buffer, 100).unwrap());
}

/// Nothing shows the mount where such a read's buffer is, so its pages must stay.
#[test]
fn a_read_into_a_mapping_through_io_uring_counts_while_its_file_is_opened_and_locked() {
    if has_rings() {
        assert_reads_count_beside(
            "--io-uring",
            |file| file.metadata().and_then(|_| file.lock()).and_then(|()| file.unlock()).unwrap(),
            |source, buffer| Interface::Ring.read(source, buffer, 100).unwrap(),
        );
    }
}

/// Stores into a mapped hole, and makes a `call` while a read from a paused mount waits with that page pinned.
fn assert_spares_a_pinned_page(
    before_mapping: fn(&File),
    call: impl FnOnce(&File, &dyn Fn() -> bool) + Send,
) {
    let (cluster, here, there) = shared_file(b"");
    fs::write(cluster.path(1, "source"), "new").unwrap();
    let source = File::open(cluster.path(1, "source")).unwrap();
    here.set_len(4).unwrap();
    let (inode, reader) = (here.metadata().unwrap().ino(), rustix::thread::gettid().as_raw_nonzero());
    before_mapping(&here);
    let mut page = map(&here);
    page[3] = b'!';
    cluster.pause(Node::Client(1));
    thread::scope(|scope| {
        let caller = scope.spawn(|| {
            let seen = || fs::read_to_string(format!("/proc/self/task/{reader}/syscall")).unwrap();
            eventually("the read waits", || seen().starts_with(&format!("{} ", libc::SYS_pread64)));
            call(&here, &|| super::saved_stores::saved_stripes(&cluster, inode) > 0);
        });
        scope.spawn(|| {
            let called = caller.join();
            cluster.signal(Node::Client(1), Signal::CONT);
            called.unwrap();
        });
        source.read_exact_at(&mut page[..3], 0).unwrap();
    });
    page.flush().unwrap();
    let mut saved = [0; 4];
    there.read_exact_at(&mut saved, 0).unwrap();
    assert_eq!(&saved, b"new!", "bytes that were read into a mapping are lost");
}

#[test]
fn a_call_that_saves_stores_spares_a_read_into_their_page() {
    use rustix::fs::FlockOperation::{LockExclusive, Unlock};
    let unlock: fn(&File) = |file| _ = [LockExclusive, Unlock].map(|it| fcntl_lock(file, it).unwrap());
    let unflock: fn(&File) = |file| file.lock().and_then(|()| file.unlock()).unwrap();
    for save in [unlock, unflock, |file| file.set_modified(UNIX_EPOCH).unwrap()] {
        assert_spares_a_pinned_page(
            |_| {},
            |file, is_saved| {
                save(file);
                assert!(is_saved(), "the file is still a hole");
            },
        );
    }
}

/// The program's `F_SETLEASE` keeps the mount from opening the file.
#[test]
fn an_unlock_that_cannot_save_stores_says_so_and_spares_a_read_into_their_page() {
    const F_SETSIG: i32 = 10;
    let take_lease = |file: &File| {
        for (command, value) in [(F_SETSIG, libc::SIGWINCH), (libc::F_SETLEASE, libc::F_WRLCK)] {
            // SAFETY: neither command takes a pointer.
            let is_set = unsafe { libc::fcntl(file.as_raw_fd(), command, value) } == 0;
            assert!(is_set || fs::read("/proc/sys/fs/leases-enable").unwrap() == b"0\n");
        }
    };
    assert_spares_a_pinned_page(take_lease, |file, is_saved| {
        file.lock().unwrap();
        assert!(file.unlock().is_err() || is_saved(), "the unlock has saved nothing");
    });
}

/// The read is from another mount, and waits with its buffer pinned. The mapped file's own mount is paused from before the page
/// leaves the cache until after the bytes have landed, so nothing that it could do would save them.
#[test]
#[ignore = "known issue: read-into-mapping"]
fn a_read_from_another_file_system_into_a_mapping_counts_while_its_file_is_mapped_again() {
    let (cluster, here, _) = shared_file(b"old");
    fs::write(cluster.path(1, "source"), "new").unwrap();
    let (source, mut buffer) = (File::open(cluster.path(1, "source")).unwrap(), map(&here));
    let stage = |_| {
        buffer.copy_from_slice(b"old");
        cluster.pause(Node::Client(1));
        thread::scope(|scope| {
            let (report, reported) = std::sync::mpsc::channel();
            let (source, buffer) = (&source, &mut buffer);
            scope.spawn(move || {
                report.send(rustix::thread::gettid().as_raw_nonzero()).unwrap();
                source.read_exact_at(buffer, 0).unwrap();
            });
            let wait = format!("/proc/{}/wchan", reported.recv().unwrap());
            thread::sleep(Duration::from_millis(200));
            // A read that waits at the turnstile has pinned nothing yet.
            let again = fs::read_to_string(wait).unwrap().starts_with("request_wait_answer").then(|| {
                here.sync_data().unwrap();
                cluster.pause(Node::Client(0));
                // SAFETY: as in `map`. With a length, this calls no `fstat`.
                unsafe { MmapOptions::new().len(3).map(&here) }.unwrap()
            });
            cluster.signal(Node::Client(1), Signal::CONT);
            again
        })
    };
    let _second_mapping = (0..100).find_map(stage).expect("the turnstile opens");
    cluster.signal(Node::Client(0), Signal::CONT);
    buffer.flush().unwrap();
    assert_eq!(contents(&cluster), b"new", "bytes that were read into a mapping are lost");
}

#[test]
fn a_read_into_a_private_mapping_leaves_its_file_alone() {
    let (cluster, here, _) = shared_file(b"kept");
    fs::write(cluster.path(0, "source"), "lost").unwrap();
    // SAFETY: as in `map`.
    let mut copy = unsafe { MmapOptions::new().map_copy(&here) }.unwrap();
    File::open(cluster.path(0, "source")).unwrap().read_exact(&mut copy).unwrap();
    assert_eq!((&copy[..], &contents(&cluster)[..]), (&b"lost"[..], &b"kept"[..]));
}

#[test]
fn a_stat_beside_a_store_leaves_another_machines_append() {
    let (cluster, here, there) = shared_file(b"....");
    let mut map = map(&here);
    map[..2].copy_from_slice(b"AA");
    there.write_all_at(b"BBBB", 4).unwrap();
    here.metadata().unwrap();
    map.flush().unwrap();
    assert_eq!(contents(&cluster), b"AA..BBBB");
}

/// The kernel zeroes a page beyond its old size when the reply to one of these calls has a larger one.
#[test]
fn a_chmod_or_an_extension_beside_a_store_leaves_another_machines_append() {
    let (cluster, here, there) = shared_file(b"");
    for is_chmod in [true, false] {
        here.set_len(0).and_then(|()| here.write_all_at(b".", 0)).unwrap();
        there.write_all_at(b"BBBB", 1).unwrap();
        // SAFETY: as in `map`. With a length, this calls no `fstat`, and so leaves the kernel its old size.
        let mut map = unsafe { MmapOptions::new().len(1).map_mut(&here) }.unwrap();
        map[0] = b'A';
        if is_chmod { here.set_permissions(Permissions::from_mode(0o600)) } else { here.set_len(5) }.unwrap();
        map.flush().unwrap();
        assert_eq!(contents(&cluster), b"ABBBB");
    }
}

/// Stores into the first byte of a file without a break, while `grow` fills each of the other bytes in turn.
fn assert_stores_leave_appends(grow: impl Fn(&File, &File, u64) + Sync) {
    let (cluster, here, there) = shared_file(b".");
    let mut header = map(&here);
    let count = || {
        header[0] = header[0].wrapping_add(1);
        thread::sleep(Duration::from_micros(50));
    };
    beside(count, || (1..200).for_each(|offset| grow(&here, &there, offset)));
    assert_eq!(contents(&cluster)[1..], [b'x'; 199]);
}

#[test]
fn stores_and_chmods_at_once_leave_another_machines_appends() {
    assert_stores_leave_appends(|here, there, offset| {
        there.write_all_at(b"x", offset).unwrap();
        here.set_permissions(Permissions::from_mode(0o600)).unwrap();
    });
}

/// What the kernel zeroes must not depend on which system call lies behind a `SETATTR`.
#[test]
fn stores_and_a_rare_form_of_chmod_at_once_leave_another_machines_appends() {
    const FCHMODAT2: libc::c_long = 452;
    assert_stores_leave_appends(|here, there, offset| {
        there.write_all_at(b"x", offset).unwrap();
        // SAFETY: the path outlives the call.
        let result =
            unsafe { libc::syscall(FCHMODAT2, here.as_raw_fd(), c"".as_ptr(), 0o600, libc::AT_EMPTY_PATH) };
        assert_eq!(result, 0);
    });
}

/// After each failure the kernel truncates the file to its own size, and takes the size in the reply.
#[test]
fn stores_and_failed_asynchronous_writes_at_once_leave_another_machines_appends() {
    assert_stores_leave_appends(|here, there, offset| {
        together(3, |role| match role {
            0 => there.write_all_at(b"x", offset).unwrap(),
            1 => (0..3).for_each(|_| _ = here.metadata().unwrap()),
            _ => _ = Interface::Native.append_from_nowhere(here).unwrap_err(),
        });
    });
}

#[test]
fn stores_and_extensions_at_once_leave_another_machines_appends() {
    assert_stores_leave_appends(|here, there, offset| {
        there.write_all_at(b"x", offset).unwrap();
        here.set_len(offset + 1).unwrap();
    });
}

/// Runs `call` on a thread that is slow to wake, because it only gets what another thread leaves of a core.
pub(super) fn starved(call: impl FnOnce() + Send) {
    let mut core = CpuSet::new();
    core.set(sched_getcpu());
    sched_setaffinity(None, &core).unwrap();
    beside(std::hint::spin_loop, || {
        // SAFETY: the parameters outlive the call.
        unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &libc::sched_param { sched_priority: 0 }) };
        call();
    });
}

/// The last page is read, with the other machine's new byte, before the caller of `ftruncate` has woken to zero it.
#[test]
fn a_hidden_callers_extension_beside_a_store_leaves_another_machines_later_write() {
    if !may_switch_user() {
        return;
    }
    let (cluster, _, there) = shared_file(b".");
    let blind = BlindMount::new(&cluster);
    let here = File::options().read(true).write(true).open(blind.0.join("file")).unwrap();
    let wait_for = |bytes: &[u8]| while contents(&cluster) != bytes {};
    for _ in 0..20 {
        here.set_len(1).unwrap();
        // SAFETY: as in `map`. This leaves the page unread.
        let mut header = unsafe { MmapOptions::new().len(1).map_mut(&here) }.unwrap();
        thread::scope(|scope| {
            let truncation = scope.spawn(|| starved(|| here.set_len(4).unwrap()));
            wait_for(b".\0\0\0");
            scope.spawn(|| there.write_all_at(b"xxx", 1).unwrap());
            wait_for(b".xxx");
            while !truncation.is_finished() {
                *std::hint::black_box(&mut header[0]) = b'.';
            }
        });
        header.flush().unwrap();
        assert_eq!(contents(&cluster), b".xxx");
    }
}

/// The allocation keeps the inode's lock while it waits for a mount that is paused, long after the truncation has returned.
#[test]
fn a_store_of_zero_counts_after_an_extension_while_another_call_has_the_inodes_lock() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    let [here, there, _paused] = [0, 1, 2].map(|mount| open(&cluster, mount));
    together(1, |_| here.set_len(4).unwrap());
    there.write_all_at(b"xxxx", 0).unwrap();
    // SAFETY: as in `map`. This leaves the page unread.
    let mut map = unsafe { MmapOptions::new().len(4).map_mut(&here) }.unwrap();
    cluster.pause(Node::Client(2));
    thread::scope(|scope| {
        scope.spawn(|| fallocate(&here, FallocateFlags::empty(), 0, 4).unwrap());
        thread::sleep(Duration::from_millis(50));
        map[1] = 0;
    });
    map.flush().unwrap();
    cluster.signal(Node::Client(2), Signal::CONT);
    assert_eq!(contents(&cluster), b"x\0xx");
}

#[test]
fn a_store_of_zeroes_counts_however_the_file_has_got_its_size() {
    let (cluster, here, there) = shared_file(b"x");
    // SAFETY: as in `map`.
    let mut map = unsafe { MmapOptions::new().len(100).map_mut(&here) }.unwrap();
    for size in 2..40 {
        [&here, &there][size % 2].write_all_at(&vec![b'x'; size], 0).unwrap();
        std::hint::black_box(map[0]);
        match size % 6 {
            1 => _ = here.metadata().unwrap(),
            3 => here.set_len(size as u64).unwrap(),
            5 => here.lock().and_then(|()| here.unlock()).unwrap(),
            _ => {}
        }
        map[..size].fill(0);
        map.flush().unwrap();
        assert_eq!(contents(&cluster), vec![0; size]);
    }
}

/// The reader has the page read again as soon as a rise of the size has dropped it.
#[test]
fn a_store_of_zero_counts_while_another_thread_reads_the_page_of_a_growing_file() {
    let (cluster, here, there) = shared_file(b"x");
    // SAFETY: as in `map`.
    let mut header = unsafe { MmapOptions::new().len(100).map_mut(&here) }.unwrap();
    let view = map(&here);
    let store = || {
        for offset in 1..100 {
            [&here, &there][offset % 2].write_all_at(b"x", offset as u64).unwrap();
            here.metadata().unwrap();
            header[offset] = 0;
            header.flush().unwrap();
        }
    };
    beside(|| _ = std::hint::black_box(std::hint::black_box(&view)[0]), store);
    assert_eq!(contents(&cluster)[1..], [0; 99]);
}

#[test]
fn stores_leave_this_machines_writes_to_the_same_page() {
    let (cluster, here, _) = shared_file(&[0; 200]);
    let mut header = map(&here);
    let count = || {
        header[0] = header[0].wrapping_add(1);
        thread::sleep(Duration::from_micros(100));
    };
    beside(count, || (1..200).for_each(|offset| here.write_all_at(b"x", offset).unwrap()));
    assert_eq!(contents(&cluster)[1..], [b'x'; 199]);
}

#[test]
fn a_store_puts_back_what_a_hole_or_a_truncation_has_removed() {
    let (cluster, here, _) = shared_file(b"abcdef");
    let mut map = map(&here);
    fallocate(&here, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 1, 2).unwrap();
    map[1] = b'b';
    here.set_len(4).and_then(|()| here.set_len(6)).unwrap();
    map[5] = b'f';
    map.flush().unwrap();
    assert_eq!(contents(&cluster), b"ab\0d\0f");
}

#[test]
fn a_copy_into_a_page_leaves_the_stores_to_its_other_bytes() {
    let (cluster, here, _) = shared_file(&[0; 200]);
    fs::write(cluster.path(0, "record"), "record").unwrap();
    let (record, mut map) = (File::open(cluster.path(0, "record")).unwrap(), map(&here));
    let copy = || assert_eq!(copy_file_range(&record, Some(&mut 0), &here, Some(&mut 194), 6), Ok(6));
    copy();
    beside(copy, || {
        for offset in 0..194 {
            map[offset] = b'x';
            thread::sleep(Duration::from_millis(1));
        }
        map.flush().unwrap();
    });
    assert_eq!(contents(&cluster), [&[b'x'; 194][..], b"record"].concat());
}

/// The file is opened, mapped and stored into before the copier has woken to discard the page.
fn assert_a_copy_leaves_the_stores_of_a_later_open(cluster: &Cluster, mount: &Path) {
    fs::write(mount.join("record"), "record").unwrap();
    let record = File::open(mount.join("record")).unwrap();
    for round in 0..20 {
        let (here, there) = (mount.join(round.to_string()), cluster.path(1, &round.to_string()));
        fs::write(&here, ".......").unwrap();
        let target = File::options().write(true).open(&here).unwrap();
        let copy = || assert_eq!(copy_file_range(&record, Some(&mut 0), &target, Some(&mut 1), 6), Ok(6));
        let map = thread::scope(|scope| {
            scope.spawn(|| starved(copy));
            while fs::read(&there).unwrap() != b".record" {}
            let mut map = map(&File::options().read(true).write(true).open(&here).unwrap());
            map[0] = b'x';
            map
        });
        map.flush().unwrap();
        assert_eq!(fs::read(&there).unwrap(), b"xrecord");
    }
}

#[test]
fn a_copy_into_a_page_leaves_the_stores_of_a_program_that_opens_the_file_meanwhile() {
    let cluster = Cluster::up("--sets 1");
    assert_a_copy_leaves_the_stores_of_a_later_open(&cluster, &cluster.path(0, ""));
}

#[test]
fn a_hidden_callers_copy_leaves_the_stores_of_a_program_that_opens_the_file_meanwhile() {
    if may_switch_user() {
        let cluster = Cluster::up("--sets 1");
        assert_a_copy_leaves_the_stores_of_a_later_open(&cluster, &BlindMount::new(&cluster).0);
    }
}

#[test]
fn stores_that_are_unmapped_in_an_outage_are_committed_after_it() {
    let (cluster, here, _) = shared_file(b"old");
    let (mut map, servers) = (map(&here), [1, 4].map(Node::Server));
    servers.into_iter().for_each(|server| cluster.pause(server));
    let is_refused =
        || fs::write(cluster.path(0, "other"), "").is_err_and(|it| it.raw_os_error() == Some(libc::EROFS));
    eventually("changes are refused", is_refused);
    map.copy_from_slice(b"new");
    thread::scope(|scope| {
        scope.spawn(|| drop(map));
        // By the time that a later change has been refused, so has the write-back.
        assert!(is_refused());
        thread::sleep(Duration::from_secs(1));
        servers.into_iter().for_each(|server| cluster.signal(server, Signal::CONT));
    });
    eventually("the stores are committed", || fs::read(cluster.path(1, "file")).is_ok_and(|it| it == b"new"));
}
