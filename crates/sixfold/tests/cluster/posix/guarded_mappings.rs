//! Mapped files that a lock on another file guards, and those that nothing guards.

use std::fs::{self, File};
use std::num::NonZero;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use memmap2::Mmap;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc::{F_RDLCK, F_UNLCK, F_WRLCK};
use rustix::fs::{Advice, FlockOperation, fadvise, fcntl_lock};
use rustix::io::Errno;
use rustix::process::Signal;
use sixfold_protocol::{InodeId, SetId};

use super::file_locks::{range, try_range};
use super::mappings::{contents, map, shared_file};
use super::{errno, open_named, shell, together};
use crate::support::{Cluster, Node, eventually};

/// Two machines count in one mapped byte, each time inside `guard`.
fn assert_counts_right(guard: impl Fn(File, &mut dyn FnMut()) + Sync) {
    let (cluster, here, there) = shared_file(&[0]);
    together(2, |mount| {
        let mut counter = map([&here, &there][mount]);
        (0..50).for_each(|_| guard(open_named(&cluster, mount, "lock"), &mut || counter[0] += 1));
    });
    assert_eq!(contents(&cluster), [100]);
}

#[test]
fn a_counter_in_a_mapping_counts_right_under_a_lock_on_another_file() {
    assert_counts_right(|lock, count| {
        lock.lock().unwrap();
        count();
        lock.unlock().unwrap();
    });
}

#[test]
fn a_counter_in_a_mapping_counts_right_under_a_flock_that_a_close_frees() {
    assert_counts_right(|lock, count| {
        lock.lock().unwrap();
        count();
    });
}

#[test]
fn a_counter_in_a_mapping_counts_right_under_a_record_lock_that_a_close_frees() {
    assert_counts_right(|lock, count| {
        fcntl_lock(&lock, FlockOperation::LockExclusive).unwrap();
        count();
    });
}

#[test]
fn a_lock_on_another_file_makes_a_read_only_mapping_current_even_after_a_pause() {
    let (cluster, _, there) = shared_file(b"old");
    let (file, lock) = (File::open(cluster.path(0, "file")).unwrap(), open_named(&cluster, 0, "lock"));
    // SAFETY: any bytes will do.
    let view = unsafe { Mmap::map(&file) }.unwrap();
    for text in [b"one", b"two"] {
        std::hint::black_box(view[0]);
        cluster.pause(Node::Client(0));
        there.write_all_at(text, 0).unwrap();
        cluster.signal(Node::Client(0), Signal::CONT);
        lock.lock_shared().unwrap();
        assert_eq!(&view[..], text);
        lock.unlock().unwrap();
    }
}

fn open_on_set(cluster: &Cluster, set: u16) -> File {
    let files = (0..).map(|number| {
        let folder = format!("{set}-{number}");
        fs::create_dir(cluster.path(0, &folder)).unwrap();
        open_named(cluster, 0, &format!("{folder}/file"))
    });
    { files }.find(|file| InodeId(file.metadata().unwrap().ino()).set() == SetId(set)).unwrap()
}

#[test]
fn a_mapping_waits_out_its_sets_outage_and_holds_up_no_lock_on_another_set() {
    let cluster = Cluster::up("--sets 2");
    let [lock, library] = [0, 1].map(|set| open_on_set(&cluster, set));
    library.write_all_at(b"code", 0).unwrap();
    let code = map(&library);
    cluster.kill([6, 7, 8, 9, 10, 11].map(Node::Server));
    eventually("the file is out of reach", || library.metadata().is_err());
    lock.lock().unwrap();
    std::thread::sleep(Duration::from_secs(3));
    std::thread::scope(|scope| {
        // The kernel copies the bytes for this call, and gives an error where a program would get a signal.
        let copy = scope.spawn(|| fs::write(cluster.dir.join("copy"), &code));
        std::thread::sleep(Duration::from_secs(8));
        let has_waited = !copy.is_finished();
        cluster.dev("start --servers").succeeded();
        assert!(copy.join().unwrap().is_ok(), "the program would have been killed");
        assert!(has_waited, "a page has outlasted its lease");
    });
}

/// The mount cannot tell that set's outage from a cut, in which another machine gets the lock.
#[test]
fn a_store_waits_while_a_lock_on_another_set_may_be_lost() {
    let cluster = Cluster::up("--sets 2");
    let [data, lock] = [0, 1].map(|set| open_on_set(&cluster, set));
    data.write_all_at(b"old", 0).unwrap();
    lock.lock().unwrap();
    let (mut page, servers) = (map(&data), [6, 7, 8, 9, 10, 11].map(Node::Server));
    page[0] = b'O';
    servers.into_iter().for_each(|server| cluster.pause(server));
    std::thread::sleep(Duration::from_secs(7));
    std::thread::scope(|scope| {
        let store = scope.spawn(|| page[1] = b'L');
        std::thread::sleep(Duration::from_secs(1));
        let has_waited = !store.is_finished();
        servers.into_iter().for_each(|server| cluster.signal(server, Signal::CONT));
        assert!(has_waited, "a store was made under a lock that may have been lost");
    });
    page.flush().unwrap();
    assert_eq!(&page[..], b"OLd");
}

#[test]
fn a_set_that_can_only_be_read_serves_reads_and_kills_no_writable_mapping() {
    let (cluster, here, there) = shared_file(b"old");
    drop(there);
    let servers = [1, 4].map(Node::Server);
    servers.into_iter().for_each(|server| cluster.pause(server));
    let mut page = std::thread::scope(|scope| {
        let (mapper, mut read) = (scope.spawn(|| map(&here)), [0; 3]);
        std::thread::sleep(Duration::from_secs(12));
        here.read_exact_at(&mut read, 0).unwrap();
        // SAFETY: any bytes will do.
        let view = unsafe { Mmap::map(&File::open(cluster.path(1, "file")).unwrap()) }.unwrap().to_vec();
        servers.into_iter().for_each(|server| cluster.signal(server, Signal::CONT));
        assert!(read == *b"old" && view == b"old");
        mapper.join().unwrap()
    });
    assert_eq!(&page[..], b"old");
    page[0] = b'O';
    page.flush().unwrap();
    assert_eq!(contents(&cluster), b"Old");
}

#[test]
#[ignore = "known issue: loads-wait-with-two-down"]
fn a_set_that_can_only_be_read_serves_a_load_from_a_writable_mapping() {
    let (cluster, here, _) = shared_file(b"old");
    let servers = [1, 4].map(Node::Server);
    servers.into_iter().for_each(|server| cluster.pause(server));
    std::thread::scope(|scope| {
        let load = scope.spawn(|| assert_eq!(&map(&here)[..], b"old"));
        std::thread::sleep(Duration::from_secs(30));
        let is_served = load.is_finished();
        servers.into_iter().for_each(|server| cluster.signal(server, Signal::CONT));
        assert!(is_served, "the load has waited for the servers");
    });
}

/// Has the kernel ask for the first 128 MiB of a file, in a thousand requests.
fn prefetch(file: &File) {
    const PIECE: u64 = 128 << 10;
    (0..1024).for_each(|piece| fadvise(file, piece * PIECE, NonZero::new(PIECE), Advice::WillNeed).unwrap());
}

#[test]
fn a_prefetch_from_a_set_that_is_down_fails_soon_and_lets_go_of_its_file() {
    let cluster = Cluster::up("--sets 2");
    let [lock, large] = [0, 1].map(|set| open_on_set(&cluster, set));
    large.set_len(1 << 30).unwrap();
    cluster.kill([6, 7, 8].map(Node::Server));
    prefetch(&large);
    drop(large);
    eventually("the lock can be taken", || lock.lock().is_ok());
}

/// Runs `steps` in a process of their own, since the children of other tests would inherit a descriptor from this one.
fn run_with_prefetch(steps: &str) {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let program = format!(
        "import fcntl, mmap, os, threading, time
PIECE, PIECES = 128 << 10, 1024
again = os.open('file', os.O_RDWR | os.O_CREAT)
os.ftruncate(again, PIECE * PIECES)
def locked(): file = os.open('file', os.O_RDONLY); fcntl.flock(file, fcntl.LOCK_EX); return file
def prefetch(file): [os.posix_fadvise(file, n * PIECE, PIECE, os.POSIX_FADV_WILLNEED) for n in range(PIECES)]
def assert_free():
    try: fcntl.flock(again, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError: raise SystemExit('the lock has outlived' + ' its file')
{steps}"
    );
    shell(&cluster.path(0, ""), &format!("python3 -c \"{program}\""));
}

#[test]
fn a_flock_goes_with_its_last_close_although_a_prefetch_is_under_way() {
    run_with_prefetch("file = locked(); prefetch(file); os.close(file); assert_free()");
}

#[test]
fn a_flock_goes_with_its_process_although_several_threads_have_prefetched() {
    run_with_prefetch(
        "if not os.fork():
    file, done = locked(), threading.Barrier(3)
    for _ in range(2): threading.Thread(target=lambda: (prefetch(file), done.wait(), time.sleep(99))).start()
    prefetch(file); done.wait(); os._exit(0)
os.wait(); assert_free()",
    );
}

#[test]
fn a_close_that_ends_a_prefetch_leaves_the_bytes_and_the_lock_to_other_descriptors_and_mappings() {
    run_with_prefetch(
        "places = range(PIECE * PIECES - 4, 0, -PIECE * 16)
for at in places: os.pwrite(again, b'text', at)
file, (piped, pipe) = locked(), os.pipe()
pages = mmap.mmap(file, 0, prot=mmap.PROT_READ); twin = os.dup(file)
prefetch(file); os.close(file)
for at in places[::2]: assert pages[at:at + 4] == b'text'
for at in places[1::2]: assert os.sendfile(pipe, twin, at, 4) == 4 and os.read(piped, 4) == b'text'
try: assert_free()
except SystemExit: os._exit(0)
exit('the lock has gone')",
    );
}

#[test]
fn a_flock_goes_with_its_last_close_although_another_thread_has_prefetched() {
    run_with_prefetch(
        "file, done = locked(), threading.Event()
threading.Thread(target=lambda: (prefetch(file), done.set(), time.sleep(99)), daemon=True).start()
done.wait(); os.close(file); assert_free()",
    );
}

/// There are more of these than the kernel has background requests.
#[test]
fn many_locks_that_are_closed_at_once_beside_stores_all_come_free() {
    let (cluster, here, _) = shared_file(&[0; 40]);
    let open_all = || Vec::from_iter((0..40).map(|name| open_named(&cluster, 0, &name.to_string())));
    let (locks, again, mut map) = (open_all(), open_all(), map(&here));
    locks.iter().for_each(|lock| lock.lock().unwrap());
    map.fill(1);
    drop(locks);
    again.iter().for_each(|lock| lock.lock().unwrap());
    assert_eq!(contents(&cluster), [1; 40]);
}

/// Takes the locks that `mdb_env_open` does, and gives the table of readers and the data.
fn open_lmdb(cluster: &Cluster, mount: usize) -> nix::Result<[File; 2]> {
    let table = open_named(cluster, mount, "lock.mdb");
    let share = || share_table(&table);
    let is_first = try_range(&table, F_WRLCK, 0, 1);
    if is_first {
        table.set_len(8192).unwrap();
        map(&table)[..4].copy_from_slice(&0xBEEF_C0DE_u32.to_ne_bytes());
    } else {
        share()?;
    }
    let data = open_named(cluster, mount, "data.mdb");
    share()?;
    Ok([table, data])
}

fn share_table(table: &File) -> nix::Result<i32> {
    fcntl(table, FcntlArg::F_SETLKW(&range(F_RDLCK, 0, 1)))
}

/// Only a first user fills the table in. A later one would start from the commit that the silent machine last wrote back.
#[test]
fn lmdb_does_not_inherit_the_table_of_a_machine_that_has_fallen_silent() {
    let cluster = Cluster::up("--sets 1");
    let _open = open_lmdb(&cluster, 0).unwrap();
    let table = open_named(&cluster, 1, "lock.mdb");
    assert!(!try_range(&table, F_WRLCK, 0, 1));
    cluster.pause(Node::Client(0));
    let is_free = |file: &File| {
        let mut lock = range(F_WRLCK, 0, 1);
        fcntl(file, FcntlArg::F_GETLK(&mut lock)).unwrap();
        i32::from(lock.l_type) == F_UNLCK
    };
    eventually("the silent machine loses its locks", || is_free(&table));
    let joined = share_table(&table);
    drop(table);
    // Each file's locks lapse by themselves, and a machine that is back in time keeps its claim on the data.
    eventually("a new attempt succeeds", || open_lmdb(&cluster, 1).is_ok());
    cluster.signal(Node::Client(0), Signal::CONT);
    assert_eq!(joined, Err(nix::Error::ENOLCK));
    eventually("so does one after the machine is back", || open_lmdb(&cluster, 1).is_ok());
}

#[test]
fn lmdb_goes_with_a_programs_own_flock_on_its_files() {
    let cluster = Cluster::up("--sets 1");
    let own = open_named(&cluster, 0, "data.mdb");
    own.lock().unwrap();
    let [table, _data] = open_lmdb(&cluster, 0).unwrap();
    table.try_lock().unwrap();
}

#[test]
fn lmdb_works_on_one_machine_at_a_time() {
    let cluster = Cluster::up("--sets 1");
    let open = open_lmdb(&cluster, 0).unwrap();
    assert_eq!(open_lmdb(&cluster, 1).err(), Some(nix::Error::ENOLCK));
    drop(open);
    eventually("the other machine can open the database", || open_lmdb(&cluster, 1).is_ok());
}

#[test]
fn lmdb_cannot_commit_after_another_machine_has_taken_over() {
    let cluster = Cluster::up("--sets 1");
    let [_table, data] = open_lmdb(&cluster, 0).unwrap();
    cluster.pause(Node::Client(0));
    eventually("the other machine can open the database", || open_lmdb(&cluster, 1).is_ok());
    cluster.signal(Node::Client(0), Signal::CONT);
    assert_eq!(errno(data.write_at(b"commit", 0)), Errno::IO);
}

#[test]
fn machines_share_a_lock_on_the_first_byte_of_any_other_file() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "lock.mdb"), "plain").unwrap();
    let files = [0, 1].map(|mount| open_named(&cluster, mount, "lock.mdb"));
    assert!(files.iter().all(|file| try_range(file, F_RDLCK, 0, 1)));
}

/// On a local disk the two mappings would be one memory. Here each machine has a copy, and the mount hears of neither store in time.
#[test]
fn a_counter_in_a_mapping_counts_right_with_no_call_between_two_machines_stores() {
    let (cluster, here, there) = shared_file(&[0]);
    let mut counters = [&here, &there].map(map);
    counters.iter_mut().for_each(|counter| counter[0] += 1);
    counters.iter().for_each(|counter| counter.flush().unwrap());
    assert_eq!(contents(&cluster), [2], "an update of shared memory is lost");
}
