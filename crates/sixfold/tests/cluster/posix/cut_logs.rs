//! Machines keep shortening and extending a log that never holds a zero, while others look at it through their page caches.

use std::fs::{self, File};
use std::hint::black_box;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use memmap2::MmapOptions;
use rustix::fs::{MemfdFlags, SeekFrom, copy_file_range, memfd_create, seek, sendfile};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::Signal;

use super::stale_copies::kernel_size;
use super::{open, open_named, together};
use crate::support::{Cluster, Node};

/// No truncation cuts these bytes off.
const KEPT: u64 = 100;
/// The log never gets so long.
const BEYOND: usize = 1 << 22;

/// A program, which makes a step that is then repeated.
type Role = for<'a> fn(&'a Cluster) -> Step<'a>;
type Step<'a> = Box<dyn FnMut() + 'a>;

/// Gives the time of the slowest step.
fn play(roles: &[Role]) -> Duration {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    fs::write(cluster.path(0, "file"), [b'x'; 3000]).unwrap();
    let began = Instant::now();
    let slowest = together(roles.len(), |index| {
        let (mut step, mut slowest) = (roles[index](&cluster), Duration::ZERO);
        while let stepped = Instant::now()
            && stepped - began < Duration::from_secs(15)
        {
            step();
            slowest = slowest.max(stepped.elapsed());
            sleep(Duration::from_micros(fastrand::u64(..2000)));
        }
        slowest
    });
    println!("{slowest:?}");
    slowest.into_iter().max().unwrap()
}

fn shorten(file: &File) {
    file.set_len(fastrand::u64(KEPT..=file.metadata().unwrap().len())).unwrap();
}

fn cutter(cluster: &Cluster) -> Step<'_> {
    let file = File::options().write(true).open(cluster.path(0, "file")).unwrap();
    Box::new(move || shorten(&file))
}

fn emptier<const MOUNT: usize>(cluster: &Cluster) -> Step<'_> {
    Box::new(|| {
        sleep(Duration::from_millis(fastrand::u64(..100)));
        File::options().write(true).open(cluster.path(MOUNT, "file")).unwrap().set_len(0).unwrap();
    })
}

fn seeker<const MOUNT: usize>(cluster: &Cluster) -> Step<'_> {
    let file = File::open(cluster.path(MOUNT, "file")).unwrap();
    Box::new(move || assert!(matches!(seek(&file, SeekFrom::Data(0)), Ok(0) | Err(Errno::NXIO))))
}

fn storing_cutter(cluster: &Cluster) -> Step<'_> {
    let file = open(cluster, 0);
    // SAFETY: no truncation cuts these bytes off.
    let mut kept = unsafe { MmapOptions::new().len(KEPT as usize).map_mut(&file) }.unwrap();
    Box::new(move || {
        kept[0] = fastrand::u8(1..);
        shorten(&file);
    })
}

fn appender(cluster: &Cluster) -> Step<'_> {
    Box::new(|| {
        let mut file = File::options().append(true).open(cluster.path(1, "file")).unwrap();
        file.write_all(&vec![b'a'; fastrand::usize(1..3000)]).unwrap();
    })
}

fn loader(cluster: &Cluster) -> Step<'_> {
    let file = File::open(cluster.path(1, "file")).unwrap();
    // SAFETY: no truncation cuts these bytes off.
    let kept = unsafe { MmapOptions::new().len(KEPT as usize).map(&file) }.unwrap();
    Box::new(move || {
        assert_ne!(black_box(&kept)[0], 0, "a load has given a zero");
        assert!(kernel_size(&file) < BEYOND as u64, "a 32-bit open would overflow");
    })
}

#[track_caller]
fn assert_no_zeroes(copy: &File, length: usize) {
    let mut bytes = vec![0; length];
    copy.read_exact_at(&mut bytes, 0).unwrap();
    let zeroes = [bytes.iter().position(|byte| *byte == 0), bytes.iter().rposition(|byte| *byte == 0)];
    assert_eq!(zeroes, [None; 2], "a copy of {length} bytes has zeroes");
}

fn sender(cluster: &Cluster) -> Step<'_> {
    Box::new(|| {
        let file = File::open(cluster.path(2, "file")).unwrap();
        for _ in 0..fastrand::u8(1..4) {
            fastrand::bool().then(|| file.metadata().unwrap());
            let sink = File::from(memfd_create("sink", MemfdFlags::empty()).unwrap());
            let length = retry_on_intr(|| sendfile(&sink, &file, Some(&mut 0), BEYOND)).unwrap();
            assert_no_zeroes(&sink, length);
        }
    })
}

/// The kernel shortens this copy to nothing by its own size. With a larger size, the two ranges would overlap.
fn copier_within(cluster: &Cluster) -> Step<'_> {
    let [from, to] = [true, false]
        .map(|reads| File::options().read(reads).write(!reads).open(cluster.path(1, "file")).unwrap());
    Box::new(move || {
        let mut starts = [BEYOND as u64; 2];
        let [from_start, to_start] = starts.each_mut().map(Some);
        assert_eq!(copy_file_range(&from, from_start, &to, to_start, 10), Ok(0), "the copy is refused");
    })
}

#[test]
fn sendfile_neither_stalls_nor_sends_zeroes_beside_a_machine_that_stores_and_truncates() {
    let slowest = play(&[storing_cutter, appender, loader, sender, sender]);
    assert!(slowest < Duration::from_secs(3), "a call has stalled for {slowest:?}");
}

/// The target's mount is paused, so that the source's page waits in the kernel's pipe.
#[test]
fn a_copy_to_another_mount_has_no_zeroes_beside_a_truncation() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "file"), [b'x'; 3000]).unwrap();
    let (file, copy) = (File::open(cluster.path(0, "file")).unwrap(), open_named(&cluster, 1, "copy"));
    cluster.pause(Node::Client(1));
    thread::scope(|scope| {
        let copied = scope.spawn(|| copy_file_range(&file, None, &copy, None, BEYOND).unwrap());
        sleep(Duration::from_millis(300));
        cutter(&cluster)();
        cluster.signal(Node::Client(1), Signal::CONT);
        assert_no_zeroes(&copy, copied.join().unwrap());
    });
}

#[test]
fn a_small_file_keeps_a_small_size_beside_truncations_and_loads() {
    play(&[cutter, appender, loader, loader]);
}

#[test]
fn a_copy_within_a_file_is_not_refused_beside_truncations() {
    play(&[cutter, appender, loader, copier_within]);
}

#[test]
fn seeks_for_data_stall_no_call_beside_truncations() {
    let slowest = play(&[emptier::<0>, seeker::<0>, appender, appender, emptier::<2>, seeker::<2>]);
    assert!(slowest < Duration::from_secs(1), "a call has stalled for {slowest:?}");
}

#[test]
fn a_mapping_has_a_tail_that_is_cut_and_written_again_beside_unlinks() {
    let cluster = Cluster::up("--sets 1");
    let ([path, link], there) = (["file", "link"].map(|name| cluster.path(0, name)), open(&cluster, 1));
    there.write_all_at(&[b'x'; 3000], 0).unwrap();
    // SAFETY: no truncation cuts this page off.
    let page = unsafe { MmapOptions::new().map(&File::open(&path).unwrap()) }.unwrap();
    let began = Instant::now();
    together(3, |role| {
        while began.elapsed() < Duration::from_secs(15) {
            match role {
                0 => fs::hard_link(&path, &link).and_then(|()| fs::remove_file(&link)).unwrap(),
                1 => assert_eq!(black_box(&page)[0], b'x'),
                _ => {
                    there.set_len(KEPT).and_then(|()| there.write_all_at(&[b'x'; 2900], KEPT)).unwrap();
                    assert!(!black_box(&page).contains(&0), "the mapping has kept zeroes");
                }
            }
            sleep(Duration::from_micros(fastrand::u64(..2000)));
        }
    });
}
