//! The kernel zeroes or discards pages after a copy or a hole, whenever the caller wakes. That undoes no store.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;

use memmap2::{Mmap, MmapMut};
use rustix::fs::{FallocateFlags, copy_file_range, fallocate};
use rustix::io::Errno;

use super::mappings::{map, shared_file, starved};
use super::open_named;
use crate::support::Cluster;

const PAGE: usize = 4096;
const ROUNDS: usize = 10;
/// Each edit changes this byte.
const AT: usize = 50;

fn punch(file: &File, length: usize) -> rustix::io::Result<()> {
    fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, length as u64)
}

fn punch_unless_refused(file: &File, length: usize) {
    let punched = punch(file, length);
    assert!(matches!(punched, Ok(()) | Err(Errno::OPNOTSUPP | Errno::INTR)), "{punched:?}");
}

fn byte_of(file: &File) -> u8 {
    let mut byte = [0];
    file.read_exact_at(&mut byte, AT as u64).unwrap();
    byte[0]
}

/// Runs `then` as soon as a read shows an `edit` whose caller is slow to wake.
fn once_seen<T>(file: &File, edit: impl FnOnce() + Send, then: impl FnOnce() -> T) -> T {
    thread::scope(|scope| {
        let editor = scope.spawn(|| starved(edit));
        while byte_of(file) == b'o' && !editor.is_finished() {}
        then()
    })
}

/// The kernel makes this store, and gives an error where a program would get `SIGBUS`.
pub(crate) fn store(byte: &mut u8) -> io::Result<()> {
    let (mut from, mut into) = io::pipe()?;
    into.write_all(b"s")?;
    from.read_exact(std::slice::from_mut(byte))
}

fn assert_stored(file: &File, pages: &MmapMut) {
    pages.flush().unwrap();
    assert_eq!([pages[AT], byte_of(file)], [b's'; 2], "the mapping or the file lacks the store");
}

fn map_untouched(file: &File) -> MmapMut {
    // SAFETY: any bytes will do, and the file never shrinks.
    unsafe { MmapMut::map_mut(file) }.unwrap()
}

#[test]
fn a_store_stays_after_a_copy_of_a_whole_page() {
    let (cluster, file, _) = shared_file(&[b'o'; PAGE]);
    fs::write(cluster.path(0, "source"), [b'n'; PAGE]).unwrap();
    let (source, mut pages) = (File::open(cluster.path(0, "source")).unwrap(), map(&file));
    for _ in 0..ROUNDS {
        file.write_all_at(&[b'o'; PAGE], 0).unwrap();
        let copy = || assert_eq!(copy_file_range(&source, Some(&mut 0), &file, Some(&mut 0), PAGE), Ok(PAGE));
        once_seen(&file, copy, || pages[AT] = b's');
        assert_stored(&file, &pages);
    }
}

/// A store that is written back at once leaves a clean page for the kernel to zero.
#[test]
fn a_store_stays_after_another_threads_hole() {
    let (_cluster, file, _) = shared_file(&[b'o'; PAGE]);
    let mut pages = map(&file);
    for (length, syncs) in [(PAGE, false), (100, false), (100, true)].repeat(ROUNDS) {
        file.write_all_at(&[b'o'; PAGE], 0).unwrap();
        let store = || {
            pages[AT] = b's';
            if syncs {
                pages.flush().unwrap();
            }
        };
        once_seen(&file, || punch_unless_refused(&file, length), store);
        assert_stored(&file, &pages);
    }
}

/// Gives how many of the stores have failed.
fn store_first_into_holes() -> usize {
    let cluster = Cluster::up("--sets 1");
    let fails = |&(round, length): &(usize, usize)| {
        let file = open_named(&cluster, 0, &round.to_string());
        file.write_all_at(&[b'o'; PAGE], 0).unwrap();
        let mut pages = map_untouched(&file);
        let stored = once_seen(&file, || punch_unless_refused(&file, length), || store(&mut pages[AT]));
        stored.map(|()| assert_stored(&file, &pages)).is_err()
    };
    [PAGE, 100].repeat(ROUNDS).into_iter().enumerate().filter(fails).count()
}

#[test]
fn a_files_first_store_stays_or_fails_after_a_hole() {
    store_first_into_holes();
}

#[test]
#[ignore = "known issue: fault-beside-a-hole"]
fn a_files_first_store_succeeds_after_a_hole() {
    assert_eq!(store_first_into_holes(), 0, "the fault has failed");
}

/// Nothing could store when the hole began, and the page that is served to the reader needs no second page-in.
#[test]
fn a_store_stays_if_its_file_was_opened_during_a_hole() {
    let cluster = Cluster::up("--sets 1");
    let open = |path: &Path, reads| File::options().read(reads).write(true).open(path).unwrap();
    for (round, length) in [PAGE, 100].repeat(ROUNDS).into_iter().enumerate() {
        let path = cluster.path(0, &round.to_string());
        fs::write(&path, [b'o'; PAGE]).unwrap();
        let (reader, puncher) = (File::open(&path).unwrap(), open(&path, false));
        // SAFETY: any bytes will do, and the file never shrinks.
        let view = unsafe { Mmap::map(&reader) }.unwrap();
        assert_eq!(view[AT], b'o');
        let store = || {
            let file = open(&path, true);
            let mut pages = map_untouched(&file);
            pages[AT] = b's';
            (file, pages)
        };
        let (file, pages) = once_seen(&reader, || punch_unless_refused(&puncher, length), store);
        assert_stored(&file, &pages);
    }
}

#[test]
#[ignore = "known issue: hole-beside-a-mapping"]
fn a_thread_punches_a_hole_in_a_file_that_another_has_mapped() {
    let (_cluster, file, _) = shared_file(&[b'o'; PAGE]);
    let _pages = thread::scope(|scope| scope.spawn(|| map(&file)).join().unwrap());
    assert_eq!(punch(&file, PAGE), Ok(()), "the hole is refused");
}
