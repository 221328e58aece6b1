//! Thousands of file locks or mappings on one mount harm no other call.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::mappings::map;
use super::{open_named, shell, together};
use crate::lifetime::{mount_command, start_mount, stop_mount};
use crate::support::Cluster;

/// Opens the files "0", "1" and so on through mount 0, and keeps what `prepare` makes of each.
fn many<T: Send>(cluster: &Cluster, count: usize, prepare: impl Fn(File) -> T + Sync) -> Vec<T> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let all = Mutex::new(Vec::new());
    together(8, |first| {
        for number in (first..count).step_by(8) {
            let prepared = prepare(open_named(cluster, 0, &number.to_string()));
            all.lock().unwrap().push(prepared);
        }
    });
    all.into_inner().unwrap()
}

fn locked(file: File) -> File {
    file.lock().unwrap();
    file
}

/// Has some threads each make ten calls a second, for a time. Gives how long the slowest call took.
fn slowest_of(threads: usize, seconds: u64, call: impl Fn(usize) + Sync) -> Duration {
    let (until, times) = (Instant::now() + Duration::from_secs(seconds), Mutex::new(Vec::new()));
    together(threads, |thread| {
        while Instant::now() < until {
            let began = Instant::now();
            call(thread);
            times.lock().unwrap().push(began.elapsed());
            thread::sleep(Duration::from_millis(100));
        }
    });
    times.into_inner().unwrap().into_iter().max().unwrap()
}

#[test]
fn a_full_disk_beneath_the_mount_point_refuses_no_lock() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    shell(&cluster.dir, "mkdir disk; mount -t tmpfs -o size=1m,mode=755 none disk");
    let at = cluster.dir.join("disk/studio");
    let mut mount = start_mount(&mut mount_command(&cluster, &at));
    let lock = |number: usize| locked(File::create(at.join(number.to_string())).unwrap());
    let first = lock(0);
    fs::write(cluster.dir.join("disk/filler"), vec![1; 2 << 20]).unwrap_err();
    drop((first, Vec::from_iter((1..200).map(lock))));
    stop_mount(&mut mount);
    shell(&cluster.dir, "umount --recursive --lazy disk");
}

#[test]
fn a_strangers_idle_mappings_do_not_slow_a_lock_holders_exit() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let _mappings = many(&cluster, 2000, |file| {
        file.write_all_at(b"x", 0).unwrap();
        map(&file)
    });
    let slowest = slowest_of(1, 3, |_| {
        drop(shell(Path::new("/"), &format!("flock {:?} true", cluster.path(0, "lock"))))
    });
    assert!(slowest < Duration::from_secs(1), "an exit took {slowest:?}");
}

#[test]
fn thousands_of_locks_are_free_once_their_files_are_closed() {
    let cluster = Cluster::up("--sets 1");
    let theirs = open_named(&cluster, 1, "first");
    let job = "import fcntl, os
from concurrent.futures import ThreadPoolExecutor
def lock(name): fcntl.flock(os.open(name, os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
lock('first')
for folder in range(32): os.mkdir(str(folder))
list(ThreadPoolExecutor(32).map(lock, [f'{number % 32}/{number}' for number in range(8000)]))";
    shell(&cluster.path(0, ""), &format!("ulimit -n hard; python3 -c \"{job}\""));
    theirs.try_lock().expect("a closed file is still locked");
}

#[test]
fn a_read_only_credentials_many_locks_do_not_slow_its_reads() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    many(&cluster, 600, |file| file.write_all_at(b"x", 0).unwrap());
    cluster.tool("credential issue --role read-only viewer").succeeded();
    let at = cluster.dir.join("viewer");
    let mut mount =
        start_mount(mount_command(&cluster, &at).arg("--credential").arg(cluster.credential("viewer")));
    let files =
        Vec::from_iter((0..600).map(|number: usize| File::open(at.join(number.to_string())).unwrap()));
    files.iter().for_each(|file| file.lock_shared().unwrap());
    let failures = Mutex::new(Vec::new());
    let slowest = slowest_of(256, 1, |number| {
        let failure = files[number].read_exact_at(&mut [0], 0).err();
        failures.lock().unwrap().extend(failure);
    });
    drop(files);
    stop_mount(&mut mount);
    sixfold_fuse::clear_dead_mount(&at).unwrap();
    let failures = failures.into_inner().unwrap();
    assert!(
        slowest < Duration::from_secs(1) && failures.is_empty(),
        "a read took {slowest:?}, and these failed: {failures:?}"
    );
}
