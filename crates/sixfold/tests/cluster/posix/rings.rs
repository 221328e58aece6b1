//! Reads and writes that `/proc` does not show, such as those of `io_uring`, are refused unless the mount has the option `io-uring`.

use std::fs::{self, File};
use std::io::{IoSlice, IoSliceMut, Seek, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use libc::{O_APPEND, O_DIRECT, O_NONBLOCK, RWF_APPEND, RWF_NOAPPEND};
use rustix::fs::{OFlags, copy_file_range, fcntl_setfl};
use rustix::io::{Errno, ReadWriteFlags, pwritev, pwritev2};
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use sixfold_protocol::STRIPE;

use super::hidden_callers::hide_own_calls;
use super::mappings::map;
use super::notices::lose_touch;
use super::stale_ends::BlindMount;
use super::turnstile::{after_a_missed_append, four_bytes, lock};
use super::unprivileged::blindfolded;
use super::{may_switch_user, open, open_named, shell, together};
use crate::asynchronous_io::Interface::{self, LinkedRing, Native, Ring};
use crate::asynchronous_io::{
    has_rings, read_registered, ring_list, ring_read_list, submit_list, truncate_through_ring,
};
use crate::support::{Cluster, Node, Ran};

const REFUSED: rustix::io::Result<usize> = Err(Errno::OPNOTSUPP);
const AT_POSITION: u64 = u64::MAX;

fn open_with(cluster: &Cluster, flags: i32) -> File {
    File::options().read(true).write(true).custom_flags(flags).open(cluster.path(0, "file")).unwrap()
}

fn four_bytes_with_rings() -> Cluster {
    let cluster = Cluster::up("--sets 1 --io-uring");
    fs::write(cluster.path(1, "file"), "old.").unwrap();
    cluster
}

#[test]
fn every_kind_of_ring_call_is_refused_and_changes_nothing() {
    if !has_rings() {
        return;
    }
    let (cluster, large) = (four_bytes(), vec![1; 3 << 20]);
    let state = || fs::read(cluster.path(1, "file")).unwrap();
    let changed_at = || cluster.path(1, "file").metadata().unwrap().modified().unwrap();
    let written_at = changed_at();
    for flags in [0, O_NONBLOCK, O_DIRECT, O_APPEND, O_NONBLOCK | O_DIRECT] {
        // Each has a descriptor of its own, since the first call through one is the hardest to notice.
        let refuses = |name: &str, call: &dyn Fn(&File) -> rustix::io::Result<usize>| {
            let mut file = open_with(&cluster, flags);
            assert_eq!(call(&file), REFUSED, "{name}, with the flags {flags:o}");
            assert_eq!((file.stream_position().unwrap(), state()), (0, b"old.".into()), "{name}");
            assert_eq!(file.read_at(&mut [0; 9], 0).unwrap(), 4, "a plain read after {name}");
        };
        for ring in [Ring, LinkedRing] {
            for offset in [0, AT_POSITION] {
                if flags & O_NONBLOCK == 0 {
                    refuses("a read", &|file| ring.read(file, &mut [0; 2], offset));
                } else {
                    // Nothing gives this one away, and it needs no hidden fact.
                    let (mut file, mut bytes) = (open_with(&cluster, flags), [0; 2]);
                    let outcome =
                        (ring.read(&file, &mut bytes, offset), bytes, file.stream_position().unwrap());
                    let served = (Ok(2), *b"ol", offset.min(2));
                    assert!(outcome == served || outcome == (REFUSED, [0; 2], 0), "{outcome:?}");
                }
                refuses("a short read", &|file| ring.read(file, &mut [0; 9], offset));
                refuses("a write", &|file| ring.write(file, b"N", offset, 0));
            }
            refuses("a large write", &|file| ring.write(file, &large, 1, 0));
            refuses("an append", &|file| ring.write(file, b"N", 0, RWF_APPEND));
            refuses("a write at the end", &|file| ring.write(file, b"N", 4, RWF_NOAPPEND));
        }
        for later in [OFlags::from_bits_retain(flags as u32), OFlags::empty()] {
            refuses("a registered file's read", &|file| read_registered(file, later, &mut [0; 9]));
        }
    }
    assert_eq!(changed_at(), written_at);
    assert!(cluster.log(Node::Client(0)).contains("the mount option `io-uring`"));
}

#[test]
fn a_ring_is_refused_through_a_descriptor_that_has_served_plain_calls() {
    if !has_rings() {
        return;
    }
    let cluster = four_bytes();
    for flags in [0, O_NONBLOCK, O_DIRECT, O_NONBLOCK | O_DIRECT] {
        let used = || {
            let file = open_with(&cluster, flags);
            file.write_all_at(b"old.", 0).and_then(|()| file.read_exact_at(&mut [0; 4], 0)).unwrap();
            file
        };
        assert_eq!(
            [Ring.read(used(), &mut [0; 9], AT_POSITION), Ring.write(used(), b"N", 0, 0)],
            [REFUSED; 2]
        );
    }
}

#[test]
fn a_rings_read_moves_the_position_if_its_file_was_nonblocking_only_while_it_was_registered() {
    let (cluster, mut buffer) = (four_bytes(), vec![0; 1 << 19]);
    let mut log = open_with(&cluster, O_APPEND);
    thread::scope(|scope| {
        let appender = scope.spawn(move || (0..5000).for_each(|_| log.write_all(b"+").unwrap()));
        while !appender.is_finished() {
            let mut file = File::open(cluster.path(0, "file")).unwrap();
            fcntl_setfl(&file, OFlags::NONBLOCK).unwrap();
            let count = read_registered(&file, OFlags::empty(), &mut buffer).unwrap_or(0);
            assert_eq!(file.stream_position().unwrap(), count as u64, "the position is wrong");
        }
    });
}

/// The call's first request is full. If that were served, a refusal of the rest would give a count, and leave the position.
#[test]
fn a_rings_read_of_several_requests_is_refused_from_its_first() {
    if !has_rings() {
        return;
    }
    let (cluster, mut buffer) = (four_bytes(), vec![0; 12 << 20]);
    fs::write(cluster.path(1, "file"), &buffer[..10 << 20]).unwrap();
    let used = || {
        let file = open_with(&cluster, O_NONBLOCK);
        file.read_exact_at(&mut [0; 4], 0).map(|()| file).unwrap()
    };
    assert_eq!(Ring.read(used(), &mut buffer, AT_POSITION), REFUSED);
    let (tiny, rest) = buffer.split_at_mut(300);
    let mut list = Vec::from_iter(tiny.chunks_mut(1).chain([rest]).map(IoSliceMut::new));
    assert_eq!(ring_read_list(used(), &mut list), REFUSED);
}

/// `/proc` still shows the system call that the thread has just finished.
#[test]
fn a_linked_append_overwrites_none_that_its_mount_has_missed() {
    if has_rings() {
        let cluster = four_bytes();
        // Without this flag, a worker would make the write.
        let file = open_with(&cluster, O_DIRECT);
        let append = |_| LinkedRing.write(&file, b"ring", 0, RWF_APPEND);
        assert_eq!(after_a_missed_append(&cluster, 1, append), [REFUSED]);
        assert_eq!(fs::read_to_string(cluster.path(1, "file")).unwrap(), "old.new.");
    }
}

#[test]
fn a_write_whose_flags_or_further_bytes_are_hidden_is_refused_and_changes_nothing() {
    if !may_switch_user() {
        return;
    }
    let (cluster, large) = (four_bytes(), vec![1; 10 << 20]);
    let blind = BlindMount::under(blindfolded("env"), &cluster, "blind");
    let file = File::options().read(true).write(true).open(blind.0.join("file")).unwrap();
    let write = |buffers: &[IoSlice], flags| pwritev2(&file, buffers, 1, flags);
    assert_eq!(write(&[IoSlice::new(b"N")], ReadWriteFlags::APPEND), REFUSED);
    assert_eq!(write(&[IoSlice::new(&large)], ReadWriteFlags::empty()), REFUSED);
    assert_eq!(Native.write(&file, &large, 1, 0), REFUSED);
    assert_eq!(fs::read_to_string(blind.0.join("file")).unwrap(), "old.");
}

/// Gives each hidden caller's way to write, and the mount that it goes through.
fn with_hidden_writers(cluster: &Cluster, check: impl Fn(Interface, &Path)) {
    if may_switch_user() {
        check(Native, &BlindMount::under(blindfolded("env"), cluster, "blind").0);
    }
    if has_rings() {
        check(Ring, &cluster.path(0, ""));
    }
}

/// The first request of such a call has 2 KiB, and lies well inside the file.
#[test]
fn a_hidden_list_of_tiny_buffers_does_not_pass_for_a_small_overwrite() {
    let (cluster, old) = (Cluster::up("--sets 1"), vec![1; 4 * STRIPE]);
    fs::write(cluster.path(1, "file"), &old).unwrap();
    with_hidden_writers(&cluster, |interface, mount| {
        let file = File::options().write(true).open(mount.join("file")).unwrap();
        let list = [IoSlice::new(&[2; 8]); STRIPE / 8];
        if interface == Ring {
            assert_eq!(ring_list(&file, &list, 0), REFUSED);
        } else {
            assert_eq!([submit_list(&file, &list, 0), pwritev(&file, &list, 0)], [REFUSED; 2]);
        }
        assert!(fs::read(cluster.path(1, "file")).unwrap() == old, "{interface:?}");
    });
}

/// A notice or a `stat` can raise the kernel's size between the moment at which an append reads that size and its request.
#[test]
fn nor_does_a_hidden_append_that_races_with_appends_or_truncations() {
    const ROUNDS: usize = 150;
    let cluster = Cluster::up("--sets 1");
    with_hidden_writers(&cluster, |interface, mount| {
        for (flags, cuts) in [(0, false), (0, true), (O_NONBLOCK, false), (O_DIRECT, true)] {
            let name = format!("{interface:?} {flags} {cuts}");
            let other = File::options().create(true).append(true).open(cluster.path(1, &name)).unwrap();
            let open = || File::options().write(true).custom_flags(flags).open(mount.join(&name)).unwrap();
            let (watched, is_over) = (open(), AtomicBool::new(false));
            let extend = |round| {
                if cuts && round % 3 == 0 {
                    other.set_len(0).unwrap();
                }
                (&other).write_all(b"new.").unwrap();
            };
            together(3, |role| {
                if role == 0 {
                    (0..ROUNDS).for_each(extend);
                    is_over.store(true, Ordering::Relaxed);
                }
                while !is_over.load(Ordering::Relaxed) {
                    if role == 1 {
                        watched.metadata().unwrap();
                    } else {
                        assert_eq!(interface.write(open(), b"own.", 0, RWF_APPEND), REFUSED, "{name}");
                        interface.append_from_nowhere(&watched).unwrap_err();
                    }
                }
            });
            let expected = "new.".repeat(if cuts { 3 } else { ROUNDS });
            assert_eq!(fs::read_to_string(cluster.path(1, &name)).unwrap(), expected, "{name}");
        }
    });
}

#[test]
fn neither_a_hidden_copy_nor_a_hidden_lock_goes_by_an_old_end() {
    if !may_switch_user() {
        return;
    }
    let cluster = four_bytes();
    let (file, target) = (open(&cluster, 0), open_named(&cluster, 0, "copy"));
    let outcomes = after_a_missed_append(&cluster, 2, |index| {
        hide_own_calls();
        match index {
            0 => copy_file_range(&file, Some(&mut 4), &target, None, 100).map(drop),
            _ => lock(&file, libc::F_WRLCK, libc::SEEK_END, 1),
        }
    });
    assert_eq!(outcomes, [Err(Errno::AGAIN), Err(Errno::NOLCK)]);
}

/// `/proc` shows no write of a program's for any of these.
#[test]
fn a_loop_device_and_a_core_dump_are_not_refused() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let script = "head -c 5000000 /dev/urandom >data; mkdir inside; trap 'umount -q inside || true' EXIT
        truncate -s 32m mnt/0/image; mkfs.ext4 -q mnt/0/image
        mount -o loop mnt/0/image inside; cp data inside; umount inside
        mount -o loop,ro mnt/1/image inside; cmp data inside/data";
    shell(&cluster.dir, script);
    if fs::read_to_string("/proc/sys/kernel/core_pattern").unwrap().starts_with(['|', '/', '@']) {
        return eprintln!("this machine keeps its core dumps elsewhere");
    }
    // The first dies in a call, and the second outside any.
    for death in ["os.abort()", "ctypes.string_at(0)"] {
        let crash = format!("ulimit -c unlimited; python3 -c 'import ctypes, os; {death}' || true");
        shell(&cluster.path(0, ""), &format!("mkdir dumps; cd dumps; {crash}"));
        shell(&cluster.path(1, ""), "test $(cat dumps/* | wc -c) -gt 1000000; rm -r dumps");
    }
}

/// An EROFS image whose one file `f` has these bytes. Its three blocks hold the superblock and the inodes, the root, and the file.
fn erofs_image(bytes: &[u8]) -> Vec<u8> {
    let mut image = vec![0; 3 << 12];
    let mut put = |at: usize, words: &[u32]| {
        image.splice(at..at + 4 * words.len(), words.iter().flat_map(|word| word.to_le_bytes()));
    };
    put(1024, &[0xE0F5_E1E2, 0, 0, 36 << 16 | 12, 2, 0, 0, 0, 0, 3]);
    put(36 * 32, &[0, 2 << 16 | 0o40755, 13, 0, 1]);
    put(37 * 32, &[0, 1 << 16 | 0o100644, bytes.len() as u32, 0, 2]);
    put(1 << 12, &[37, 0, 1 << 16 | 12, b'f'.into()]);
    image[2 << 12..][..bytes.len()].copy_from_slice(bytes);
    image
}

/// The thread is in no system call, and a writable mapping makes the mount look at every read.
#[test]
fn a_fault_in_an_image_that_needs_no_loop_device_is_not_refused() {
    if !may_switch_user() {
        return;
    }
    let cluster = four_bytes();
    let (image, inside) = (cluster.path(0, "image"), cluster.dir.join("inside"));
    fs::write(&image, erofs_image(b"seen")).and_then(|()| fs::create_dir(&inside)).unwrap();
    match mount(&image, &inside, "erofs", MountFlags::RDONLY, None) {
        Err(Errno::NODEV | Errno::NOTBLK) => return eprintln!("this kernel mounts no such image"),
        mounted => mounted.unwrap(),
    }
    let file = File::open(inside.join("f"));
    unmount(&inside, UnmountFlags::DETACH).unwrap();
    let mut stores = map(&open(&cluster, 0));
    stores[0] = b'N';
    let load = "import mmap; assert mmap.mmap(0, 0, prot=mmap.PROT_READ)[:] == b'seen'";
    Ran::new(Command::new("python3").args(["-c", load]).stdin(file.unwrap())).succeeded();
}

#[test]
#[ignore = "known issue: hidden-calls-refused"]
fn a_ring_can_write_and_read_without_an_option() {
    let cluster = four_bytes();
    let file = open(&cluster, 0);
    assert_eq!(
        [Ring.write(&file, b"N", 0, 0), Ring.read(&file, &mut [0], 0)],
        [Ok(1); 2],
        "a call is refused"
    );
}

#[test]
fn with_the_option_fio_verifies_what_its_rings_wrote_through_another_mount() {
    if !has_rings() {
        return;
    }
    let cluster = Cluster::up("--io-uring");
    for shape in [
        "--rw randwrite --bs 12k",
        "--rw randwrite --bs 12k --direct 1 --registerfiles --fixedbufs",
        "--rw write --bs 3m --iomem_align 16",
    ] {
        let job =
            format!("fio --name job --ioengine io_uring --iodepth 16 {shape} --size 6m --verify crc32c");
        shell(&cluster.path(0, ""), &job);
        shell(&cluster.path(1, ""), &format!("{job} --verify_only; rm job.*"));
    }
}

#[test]
fn with_the_option_a_rings_writes_through_o_append_overwrite_none_that_its_mount_has_missed() {
    if has_rings() {
        let cluster = four_bytes_with_rings();
        let log = open_with(&cluster, O_APPEND);
        assert_eq!(after_a_missed_append(&cluster, 1, |_| Ring.write(&log, b"ring", 0, 0)), [Ok(4)]);
        (&log).write_all(b"!").unwrap();
        assert_eq!(fs::read_to_string(cluster.path(1, "file")).unwrap(), "old.new.ring!");
    }
}

#[test]
#[ignore = "known issue: ring-overwrites"]
fn with_the_option_a_rings_write_that_asks_to_append_overwrites_no_append_that_its_mount_has_missed() {
    if has_rings() {
        let cluster = four_bytes_with_rings();
        let log = open_with(&cluster, O_DIRECT);
        after_a_missed_append(&cluster, 1, |_| LinkedRing.write(&log, b"ring", 0, RWF_APPEND));
        let bytes = fs::read_to_string(cluster.path(1, "file")).unwrap();
        assert!(bytes.starts_with("old.new."), "an append is overwritten: {bytes}");
    }
}

#[test]
#[ignore = "known issue: ring-tears"]
fn with_the_option_nobody_sees_half_of_a_rings_write_to_one_stripe() {
    if !has_rings() {
        return;
    }
    let (cluster, is_over) = (four_bytes_with_rings(), AtomicBool::new(false));
    fs::write(cluster.path(1, "file"), [0; STRIPE]).unwrap();
    let (file, other) = (open_with(&cluster, 0), File::open(cluster.path(1, "file")).unwrap());
    thread::scope(|scope| {
        scope.spawn(|| {
            for turn in 1..=200 {
                let bytes = [turn; STRIPE];
                _ = ring_list(&file, &Vec::from_iter(bytes.chunks(8).map(IoSlice::new)), 0);
            }
            is_over.store(true, Ordering::SeqCst);
        });
        let mut seen = [0; STRIPE];
        while !is_over.load(Ordering::SeqCst) {
            other.read_exact_at(&mut seen, 0).unwrap();
            assert!(seen == [seen[0]; STRIPE], "a stripe has bytes of two writes");
        }
    });
}

#[test]
fn with_the_option_a_rings_read_ends_at_no_old_size() {
    if !has_rings() {
        return;
    }
    let cluster = four_bytes_with_rings();
    let (file, rings) = (File::open(cluster.path(0, "file")).unwrap(), [Ring, LinkedRing]);
    assert_eq!(rings.map(|ring| ring.read(&file, &mut [0; 4], 0)), [Ok(4); 2]);
    assert_eq!(
        after_a_missed_append(&cluster, 2, |index| rings[index].read(&file, &mut [0; 4], 4)),
        [Ok(4); 2]
    );
    lose_touch(&cluster);
    assert_eq!(LinkedRing.read(&file, &mut [0; 4], 8).ok(), None);
}

#[test]
#[ignore = "known issue: hidden-calls-refused"]
fn a_rings_truncation_to_an_old_end_is_not_refused() {
    let cluster = four_bytes();
    let file = open(&cluster, 0);
    let outcomes = after_a_missed_append(&cluster, 1, |_| truncate_through_ring(&file, 4));
    assert_eq!(outcomes, [Ok(0)], "a call is refused");
}
