//! A lock or a working directory on one set, while another set is out.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use rustix::fs::{FlockOperation, fcntl_lock, renameat};

use crate::restores::{make_dir, two_sets_with};
use crate::support::{Cluster, Node};

const STORE: &str = "libc.mmap.restype = ctypes.c_void_p; data = os.open(sys.argv[2], os.O_RDWR | os.O_CREAT)
os.write(data, bytes(1)); page = libc.mmap(None, 1, 3, 1, data, None); os.close(data); ctypes.memset(page, 7, 1)";
const LOCK: &str = "lock = os.open(sys.argv[1], os.O_RDWR); fcntl.lockf(lock, fcntl.LOCK_EX)";
const KEEP_MEMORY: &str = "stack = ctypes.create_string_buffer(1 << 16)
libc.clone(libc.sleep, ctypes.byref(stack, 1 << 15), 0x100, 15)";

/// A lock file on set 0 and a mapped file on set 1, whose programs run on mount 0.
struct Scene {
    rival: File,
    programs: Vec<Child>,
    cluster: Cluster,
}

fn through_second(cluster: &Cluster, path: &Path) -> std::path::PathBuf {
    cluster.path(1, "").join(path.strip_prefix(cluster.path(0, "")).unwrap())
}

impl Scene {
    /// Runs each program's first part. Then set 1 loses two servers, and the first program goes on.
    fn play(parts: &[(&[&str], &str)]) -> Self {
        let (cluster, [sound, far]) = two_sets_with("--mounts 2");
        fs::write(sound.join("lock"), "").unwrap();
        let rival = File::open(through_second(&cluster, &sound.join("lock"))).unwrap();
        let start = |(first, second): &(&[&str], &str)| {
            let (mut python, first) = (Command::new("python3"), first.join("\n"));
            let start = "import ctypes, fcntl, os, sys, time; libc = ctypes.CDLL(None)";
            python.args(["-uc", &format!("{start}\n{first}\nprint(); sys.stdin.read(1)\n{second}")]);
            python.args([sound.join("lock"), far.join("data")]).stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut program = python.spawn().unwrap();
            assert!(gets_on(&mut program));
            program
        };
        let mut programs = Vec::from_iter(parts.iter().map(start));
        cluster.kill([6, 7].map(Node::Server));
        sleep(Duration::from_millis(1500));
        std::io::Write::write_all(programs[0].stdin.as_mut().unwrap(), b"\n").unwrap();
        Self { rival, programs, cluster }
    }

    fn lock_is_free_after(&self, seconds: u64) -> bool {
        sleep(Duration::from_secs(seconds));
        fcntl_lock(&self.rival, FlockOperation::NonBlockingLockShared).is_ok()
    }
}

impl Drop for Scene {
    fn drop(&mut self) {
        self.cluster.dev("start --servers");
        self.programs.iter_mut().for_each(|program| _ = program.kill().and_then(|()| program.wait()));
    }
}

fn gets_on(program: &mut Child) -> bool {
    BufReader::new(program.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap() > 0
}

#[test]
fn an_exit_keeps_its_lock_until_its_stores_are_saved_after_a_short_outage() {
    let scene = Scene::play(&[(&[KEEP_MEMORY, LOCK, STORE], "os._exit(0)")]);
    assert!(!scene.lock_is_free_after(2), "the lock has gone before the stores");
}

#[test]
fn a_forked_program_ends_at_once_and_its_lock_follows_its_stores() {
    let fork = "if os.fork(): os.wait(); print(); sys.stdin.read()\nctypes.memset(page, 8, 1)";
    let mut scene = Scene::play(&[(&[STORE, fork, KEEP_MEMORY, LOCK], "os._exit(0)")]);
    assert!(gets_on(&mut scene.programs[0]));
    assert!(!scene.lock_is_free_after(2), "the lock has gone before the stores");
    scene.cluster.dev("start --servers").succeeded();
    crate::support::eventually("the lock is free", || scene.lock_is_free_after(0));
}

#[test]
fn an_exit_keeps_its_lock_for_a_mapped_file_that_it_closes_later() {
    let store = STORE.replace("os.close(data); ", "");
    let scene = Scene::play(&[(&[KEEP_MEMORY, LOCK, &store], "os._exit(0)")]);
    assert!(!scene.lock_is_free_after(2), "the lock has gone before the stores");
}

#[test]
fn an_exit_does_not_keep_its_lock_for_a_strangers_stores() {
    let scene = Scene::play(&[(&[LOCK], "os._exit(0)"), (&[STORE], "")]);
    crate::support::eventually("the lock is free", || scene.lock_is_free_after(0));
}

#[test]
fn a_downgrade_fails_if_a_long_outage_keeps_its_stores_unsaved() {
    let downgrade = "try: fcntl.lockf(lock, fcntl.LOCK_SH); print()\nfinally: os.close(1); sys.stdin.read()";
    let mut scene = Scene::play(&[(&[LOCK, STORE], downgrade)]);
    assert!(!gets_on(&mut scene.programs[0]), "the downgrade has succeeded");
    assert!(!scene.lock_is_free_after(0), "the lock has gone before the stores");
}

#[test]
#[ignore = "known issue: moved-folder-fails-with-the-roots-set"]
fn a_working_directory_that_is_moved_within_a_sound_set_works_while_the_roots_is_down() {
    let (cluster, [_, old]) = two_sets_with("--mounts 2");
    let (job, new) = (make_dir(&old, 1), make_dir(&cluster.path(0, ""), 1));
    fs::write(job.join("frame"), "").unwrap();
    let held = File::open(&job).unwrap();
    let [old, new] = [old, new].map(|dir| File::open(through_second(&cluster, &dir)).unwrap());
    cluster.kill((0..6).map(Node::Server));
    sleep(Duration::from_secs(1));
    renameat(old, job.file_name().unwrap(), new, "job").unwrap();
    fs::read(format!("/proc/self/fd/{}/frame", held.as_raw_fd())).expect("a read in the moved folder");
}

#[test]
#[ignore = "known issue: df-fails"]
fn df_of_a_folder_on_a_sound_set_works_while_another_is_down() {
    let (cluster, [sound, _]) = two_sets_with("--mounts 1");
    cluster.kill((6..12).map(Node::Server));
    sleep(Duration::from_secs(3));
    rustix::fs::statvfs(&sound).expect("a look at the free space");
}
