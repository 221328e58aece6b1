//! The calls that save stores into a mapping have saved them by the time that they return.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Command;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use memmap2::{MmapMut, MmapOptions};
use rustix::fs::{FallocateFlags, FlockOperation, fallocate, fcntl_lock};
use rustix::process::Signal;
use sixfold_cluster::Connection;
use sixfold_protocol::InodeId;
use sixfold_protocol::access::Role;

use super::mappings::{contents, map, shared_file};
use super::open_named;
use crate::support::{Cluster, Node};

const PAGE: usize = 4096;

/// How many stripes of a file the servers have. This asks no mount, and so makes none save its stores.
pub(super) fn saved_stripes(cluster: &Cluster, inode: u64) -> u64 {
    let connection = Connection::open(&cluster.access(Role::Admin), <_>::default()).unwrap();
    let client = connection.client().clone();
    let attrs = connection.block_on(async move { client.stat(InodeId(inode)).await });
    connection.close();
    attrs.unwrap().stripes
}

#[test]
fn a_munmap_beside_another_machines_read_saves_every_store() {
    const BYTES: usize = 16 << 20;
    let (cluster, here, there) = shared_file(b"");
    here.set_len(BYTES as u64).unwrap();
    let mut pages = map(&here);
    pages.fill(7);
    thread::scope(|scope| {
        scope.spawn(|| there.read_exact_at(&mut [0], 0).unwrap());
        thread::sleep(Duration::from_millis(10));
        drop(pages);
        cluster.signal(Node::Client(0), Signal::KILL);
    });
    assert_eq!(contents(&cluster).into_iter().filter(|byte| *byte != 7).count(), 0, "stores are lost");
}

/// `tar --sparse` skips a file that has no blocks. But a `stat` must drop no page, which direct I/O may have pinned.
#[test]
fn a_stat_on_any_machine_allows_for_unsaved_stores_and_leaves_their_pages() {
    let (cluster, here, _) = shared_file(b"");
    here.set_len(1).unwrap();
    let mut page = map(&here);
    page[0] = 1;
    for mount in [0, 1] {
        let seen = fs::metadata(cluster.path(mount, "file")).unwrap();
        assert!(seen.blocks() > 0, "mount {mount} takes the file for a hole");
        let mut state = 0;
        // SAFETY: there is a byte for the one page.
        assert_eq!(unsafe { libc::mincore(page.as_mut_ptr().cast(), 1, &mut state) }, 0);
        assert_eq!(state & 1, 1, "the stat has dropped the page");
    }
}

/// rsync skips a file whose size and mtime it has seen before.
#[test]
#[ignore = "known issue: mtime-behind-stores"]
fn a_store_moves_the_mtime_before_it_is_saved() {
    let (_cluster, here, there) = shared_file(b"a");
    let (mut page, mtime) = (map(&here), || there.metadata().unwrap().modified().unwrap());
    let before = mtime();
    page[0] = b'b';
    assert!(mtime() > before, "the mtime is old");
}

#[test]
fn a_file_with_all_the_locks_that_it_may_have_can_be_mapped() {
    let (_cluster, here, there) = shared_file(b"abc");
    for range in 0..sixfold_fs::inode::FILE_LOCKS_MAX as i64 {
        assert!(super::file_locks::try_range(&there, libc::F_WRLCK, 2 * range, 1));
    }
    here.set_len(2).unwrap();
    assert_eq!(&map(&here)[..], b"ab");
}

#[test]
fn a_stat_in_a_set_that_can_only_be_read_does_not_call_unsaved_stores_a_hole() {
    let (cluster, here, _) = shared_file(b"");
    here.set_len(1).unwrap();
    let (mut page, servers) = (map(&here), [1, 4].map(Node::Server));
    thread::sleep(Duration::from_secs(1));
    servers.into_iter().for_each(|server| cluster.pause(server));
    page[0] = 1;
    let blocks = fs::metadata(cluster.path(0, "file")).map(|it| it.blocks());
    servers.into_iter().for_each(|server| cluster.signal(server, Signal::CONT));
    assert!(blocks.unwrap() > 0, "the file passes for a hole");
}

#[test]
fn every_way_to_free_a_lock_on_another_file_saves_the_programs_stores() {
    let (cluster, here, _) = shared_file(b"");
    here.set_len(6 * PAGE as u64).unwrap();
    let (inode, mut pages) = (here.metadata().unwrap().ino(), map(&here));
    for way in 0..6 {
        let (lock, is_flock) = (open_named(&cluster, 0, "lock"), way % 2 == 0);
        match is_flock {
            true => lock.lock().unwrap(),
            false => fcntl_lock(&lock, FlockOperation::LockExclusive).unwrap(),
        }
        pages[way * PAGE] = 1;
        match way {
            0 => lock.unlock().unwrap(),
            1 => fcntl_lock(&lock, FlockOperation::Unlock).unwrap(),
            2 => lock.lock_shared().unwrap(),
            3 => fcntl_lock(&lock, FlockOperation::LockShared).unwrap(),
            _ => drop(lock),
        }
        assert_eq!(saved_stripes(&cluster, inode), way as u64 + 1, "a store is unsaved");
    }
}

#[test]
fn an_exit_saves_stores_before_it_frees_a_lock_although_its_memory_lives_on() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let program = "import ctypes, fcntl, mmap, os
libc, stack, CLONE_VM = ctypes.CDLL(None), ctypes.create_string_buffer(1 << 16), 0x100
libc.clone(libc.sleep, ctypes.byref(stack, 1 << 15), CLONE_VM, 5)
file, lock = (os.open(name, os.O_RDWR | os.O_CREAT) for name in ('file', 'lock'))
os.ftruncate(file, 1); libc.mmap.restype = ctypes.c_void_p; page = libc.mmap(None, 1, 3, 1, file, None); os.close(file)
fcntl.lockf(lock, fcntl.LOCK_EX); ctypes.memset(page, 7, 1); os._exit(0)";
    let inode = super::open(&cluster, 0).metadata().unwrap().ino();
    let ended = Command::new("python3").args(["-c", program]).current_dir(cluster.path(0, "")).status();
    // The exit itself waits for no save, but the lock's next holder does.
    let lock = open_named(&cluster, 0, "lock");
    fcntl_lock(&lock, FlockOperation::LockExclusive).unwrap();
    let saved = saved_stripes(&cluster, inode);
    thread::sleep(Duration::from_secs(5));
    assert!(ended.unwrap().success());
    assert_eq!(saved, 1, "the store is unsaved");
}

#[test]
fn a_programs_own_changes_after_an_outage_keep_the_stores_that_it_began_in_it() {
    let cluster = Cluster::up("--sets 1");
    let changes: [fn(&File); 3] = [
        |file| file.write_all_at(b"x", 2 * PAGE as u64).unwrap(),
        |file| rustix::fs::fchmod(file, 0o600.into()).unwrap(),
        |file| file.set_len(4 * PAGE as u64).unwrap(),
    ];
    let files = [0, 1, 2].map(|name| open_named(&cluster, 0, &name.to_string()));
    files.iter().for_each(|file| file.write_all_at(&[0; 3 * PAGE], 0).unwrap());
    // SAFETY: any bytes will do, and no page is cut off.
    let mut maps = files.each_ref().map(|file| unsafe { MmapMut::map_mut(file) }.unwrap());
    let servers = [4, 5].map(Node::Server);
    thread::sleep(Duration::from_secs(1));
    servers.into_iter().for_each(|server| cluster.pause(server));
    super::deadlocks::within_a_minute(&cluster, || {
        thread::scope(|scope| {
            maps.iter_mut().for_each(|pages| _ = scope.spawn(|| pages[0] = 7));
            thread::sleep(Duration::from_secs(14));
            files.iter().zip(changes).for_each(|(file, change)| _ = scope.spawn(move || change(file)));
            servers.into_iter().for_each(|server| cluster.signal(server, Signal::CONT));
        })
    });
    for (name, pages) in maps.iter().enumerate() {
        pages.flush().unwrap();
        assert_eq!(fs::read(cluster.path(1, &name.to_string())).unwrap()[0], 7, "a store is lost");
    }
}

#[test]
#[ignore = "known issue: silent-munmap"]
fn a_munmap_reports_the_stores_that_another_machine_has_overtaken() {
    let (cluster, here, _) = shared_file(b"a");
    let mut page = std::mem::ManuallyDrop::new(map(&here));
    page[0] = b'b';
    cluster.pause(Node::Client(0));
    contents(&cluster);
    cluster.signal(Node::Client(0), Signal::CONT);
    // SAFETY: the mapping is not used again.
    let has_failed = unsafe { libc::munmap(page.as_mut_ptr().cast(), 1) } != 0;
    assert!(has_failed || contents(&cluster) == b"b", "munmap has succeeded, and its store is lost");
}

/// The mount is paused while the hole's thread waits for a page that a fault has locked.
#[test]
#[ignore = "known issue: fault-beside-a-hole"]
fn a_fault_outlives_a_hole_that_has_lost_its_lease() {
    let (cluster, _, there) = shared_file(b"abc");
    let [here, punched] = [true, false]
        .map(|reads| File::options().read(reads).write(!reads).open(cluster.path(0, "file")).unwrap());
    let (puncher, is_over) = (OnceLock::new(), AtomicBool::new(false));
    let turns = || (0..).take_while(|_| !is_over.load(Ordering::Relaxed));
    let load = |_| {
        // SAFETY: any bytes will do, and no page is cut off.
        let (page, (_piped, mut pipe)) = (unsafe { MmapOptions::new().len(3).map(&here) }?, std::io::pipe()?);
        // The kernel copies the bytes for this call, and gives an error where a program would get a signal.
        pipe.write_all(&page)
    };
    let loaded = thread::scope(|scope| {
        scope.spawn(|| {
            puncher.get_or_init(|| rustix::thread::gettid().as_raw_nonzero());
            let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            turns().for_each(|_| fallocate(&punched, hole, 1, 1).unwrap());
        });
        let (loader, wait) =
            (scope.spawn(|| turns().try_for_each(load)), format!("/proc/self/task/{}/wchan", puncher.wait()));
        for _ in 0..500 {
            thread::sleep(Duration::from_millis(3));
            // The thread that waits in a barrier does not stop.
            cluster.signal(Node::Client(0), Signal::STOP);
            thread::sleep(Duration::from_millis(20));
            if fs::read_to_string(&wait).unwrap().contains("folio") {
                break;
            }
            cluster.signal(Node::Client(0), Signal::CONT);
        }
        is_over.store(true, Ordering::Relaxed);
        there.write_all_at(b"B", 1).unwrap();
        cluster.signal(Node::Client(0), Signal::CONT);
        loader.join().unwrap()
    });
    assert!(loaded.is_ok(), "the fault has failed");
}

/// The linker's only hold on its output is the mapping, so no call could tell it of a loss.
#[test]
fn a_linker_that_closes_before_it_unmaps_loses_nothing_to_refused_starts() {
    let cluster = Cluster::up("--sets 1");
    let program = "import ctypes, os, sys, time
libc, file = ctypes.CDLL(None), os.open(sys.argv[1], os.O_RDWR | os.O_CREAT, 0o755)
libc.mmap.restype = ctypes.c_void_p
os.ftruncate(file, 400 << 12); at = libc.mmap(None, 400 << 12, 3, 1, file, None); os.close(file)
for page in range(400):
    ctypes.memset(at + (page << 12), 7, 4096); time.sleep(0.005)
    if page % 50 == 0: libc.msync(ctypes.c_void_p(at), 400 << 12, 4)
libc.munmap(ctypes.c_void_p(at), 400 << 12)";
    let mut linker =
        Command::new("python3").args(["-c", program]).arg(cluster.path(0, "file")).spawn().unwrap();
    let linked = thread::scope(|scope| {
        let linker = scope.spawn(|| linker.wait().unwrap());
        super::together(3, |_| {
            while !linker.is_finished() {
                _ = Command::new(cluster.path(0, "file")).output();
            }
        });
        linker.join().unwrap()
    });
    assert!(linked.success(), "the linker has ended with {linked}");
    assert!(contents(&cluster) == [7; 400 << 12], "stores are lost");
}
