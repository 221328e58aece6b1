//! A file or directory that is in use keeps its identity, its path and the mounts beneath it.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{
    AtFlags, CWD, FileType, Mode, OFlags, RenameFlags, mkdir, mkdirat, mknodat, openat, rename, renameat,
    renameat_with, rmdir, unlinkat,
};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::Signal;
use sixfold_protocol::timing::FOLLOW_NOTICE_MAX;
use sixfold_protocol::{InodeId, SetId};

use super::extra_mount::ExtraMount;
use super::stale_ends::BlindMount;
use super::unprivileged::{mount_without, mount_without_private_mounts};
use super::{may_switch_user, shell, together};
use crate::support::{Cluster, Node, PROGRAM, Ran, eventually, unshare};

pub(super) fn cluster(script: &str) -> Cluster {
    let cluster = Cluster::up("--sets 1");
    shell(&cluster.path(0, ""), script);
    cluster
}

/// A mount namespace, as a container has, with a tmpfs on a directory of the volume.
struct Container(Child);

impl Container {
    fn start(scratch: &Path) -> Self {
        let mut unshare = Command::new("unshare");
        unshare.args(["--mount", "sh", "-c", r#"mount -t tmpfs scratch "$0" && echo && read end"#]);
        let mut child = unshare.arg(scratch).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Self(child)
    }

    /// The namespace also has copies of other tests' mounts.
    fn has_its_mount(&self, cluster: &Cluster) -> bool {
        let mounts = fs::read_to_string(format!("/proc/{}/mountinfo", self.0.id())).unwrap();
        let folder = format!("cluster-{}/", cluster.host);
        mounts.lines().any(|line| line.contains(&folder) && line.contains(" tmpfs scratch "))
    }
}

impl Drop for Container {
    fn drop(&mut self) {
        self.0.wait().unwrap();
    }
}

/// Runs `work` while another thread repeats `disturb`.
pub(super) fn beside<T: Send>(disturb: impl Fn() + Sync, work: impl FnOnce() -> T + Send) -> T {
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                disturb();
            }
        });
        let outcome = scope.spawn(work).join();
        done.store(true, Ordering::Relaxed);
        outcome.unwrap()
    })
}

/// Holds a file or directory without opening it, as a shell holds its working directory.
pub(super) fn hold(path: &Path) -> OwnedFd {
    rustix::fs::open(path, OFlags::PATH, Mode::empty()).unwrap()
}

pub(super) fn shown_path(held: &OwnedFd) -> PathBuf {
    fs::read_link(format!("/proc/self/fd/{}", held.as_raw_fd())).unwrap()
}

/// A program that has a directory for its working directory, and does not have it open.
pub(super) struct Worker(Child);

impl Worker {
    pub(super) fn start(dir: &Path) -> Self {
        Self(Command::new("sleep").arg("600").current_dir(dir).spawn().unwrap())
    }

    pub(super) fn dir(&self) -> PathBuf {
        format!("/proc/{}/cwd", self.0.id()).into()
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// Has mount 0 `attempt` a rename between `job` and `done`, while mount 1 keeps making and removing `job`.
fn lose_renames(scratch: &str, attempt: fn(&Path, &Path)) {
    if !may_switch_user() {
        return;
    }
    let cluster = cluster(&format!("mkdir -p queue done/shot {scratch}"));
    let container = Container::start(&cluster.path(0, scratch));
    let [job, done, rival] =
        [(0, "queue/job"), (0, "done"), (1, "queue/job")].map(|(mount, name)| cluster.path(mount, name));
    let held = hold(&done);
    let attempt = || {
        attempt(&job, &done);
        assert!(shown_path(&held).ends_with("done"), "{:?}", shown_path(&held));
    };
    // The rests keep the two mounts from falling into step.
    let rest = || thread::sleep(Duration::from_micros(fastrand::u64(..2000)));
    let come_and_go = |_| _ = (mkdir(&rival, Mode::RWXU), rest(), rmdir(&rival), rest());
    beside(|| _ = (attempt(), rest()), || (0..200).for_each(come_and_go));
    assert!(container.has_its_mount(&cluster));
}

/// This is the first call of `mv queue/job done`.
#[test]
fn a_lost_rename_that_may_not_replace_detaches_no_mount_beneath_its_target() {
    lose_renames("done/shot/scratch", |job, done| {
        let result = renameat_with(CWD, job, CWD, done, RenameFlags::NOREPLACE);
        assert!(matches!(result, Err(Errno::EXIST | Errno::NOENT)), "{result:?}");
    });
}

/// Linux 7.3 itself spares a name with a mount beneath it here, and earlier versions do not. So the mount lies elsewhere,
/// and the name's path shows whether the kernel has dropped it.
#[test]
fn a_lost_rename_leaves_its_target_in_place() {
    lose_renames("scratch", |job, done| assert!(rename(job, done).is_err()));
}

#[test]
fn a_lost_exchange_leaves_its_source_in_place() {
    lose_renames("scratch", |job, done| {
        let exchange = || renameat_with(CWD, done, CWD, job, RenameFlags::EXCHANGE);
        if exchange().is_ok() {
            exchange().unwrap();
        }
    });
}

/// In crowded directories a home makes the exchange, and so its own mount hears of it while the call is under way.
#[test]
fn a_directory_has_a_path_throughout_this_machines_exchange_of_it() {
    let cluster = cluster("mkdir -p queue/job done");
    let [done, job] = ["done", "queue/job"].map(|name| cluster.path(0, name));
    // The call lasts until the other machine has followed it.
    let [held, _followed] = [0, 1].map(|mount| hold(&cluster.path(mount, "done")));
    let churn = |mount| {
        for name in ["busy", "queue/busy"].map(|name| cluster.path(mount, name)) {
            _ = (symlink("x", &name), fs::remove_file(&name));
        }
    };
    let watch = || {
        let path = shown_path(&held);
        assert!(path.ends_with("done") || path.ends_with("job"), "{path:?}");
        thread::sleep(Duration::from_micros(200));
    };
    let exchanges = || {
        (0..15).for_each(|_| churn(0));
        (0..200).for_each(|_| renameat_with(CWD, &done, CWD, &job, RenameFlags::EXCHANGE).unwrap());
    };
    beside(|| churn(1), || beside(watch, exchanges));
}

#[test]
fn a_rename_that_looks_like_a_loop_detaches_no_mount() {
    if !may_switch_user() {
        return;
    }
    let cluster = cluster("mkdir -p outer/inner/deep outer/scratch");
    let container = Container::start(&cluster.path(0, "outer/scratch"));
    let inner = hold(&cluster.path(0, "outer/inner/deep"));
    shell(&cluster.path(1, ""), "mv outer/inner .");
    let move_in = || renameat(CWD, cluster.path(0, "outer"), &inner, "outer");
    assert_eq!(retry_on_intr(move_in), Ok(()));
    assert!(container.has_its_mount(&cluster));
}

#[test]
fn a_working_directory_follows_a_move_whatever_first_uses_its_new_path() {
    let cluster = cluster("mkdir queue running");
    let uses = ["mkdir -p $new", "touch $new", "touch x; mv x $new", "mv $new $new-2; mv $new-2 $new"];
    let is_wrong = |(job, first_use): &(usize, &str)| {
        let [old, new] = ["queue", "running"].map(|dir| format!("{dir}/{job}"));
        fs::create_dir(cluster.path(0, &old)).unwrap();
        let held = hold(&cluster.path(0, &old));
        rename(cluster.path(1, &old), cluster.path(1, &new)).unwrap();
        shell(&cluster.path(0, ""), &format!("new={new}; {first_use}"));
        let _opened = File::open(cluster.path(0, &new)).unwrap();
        openat(&held, ".", OFlags::RDONLY, Mode::empty()).is_err() || !shown_path(&held).ends_with(new)
    };
    assert_eq!(uses.into_iter().enumerate().filter(is_wrong).collect::<Vec<_>>(), []);
}

/// The kernel repeats none of these calls after `ESTALE` from the lookup of its new name.
fn assert_a_moved_directory_exists(cluster: &Cluster, mount: &Path) {
    let calls: [fn(&Path) -> io::Result<()>; 5] = [
        |path| fs::create_dir(path.join("")),
        |path| symlink("target", path),
        |path| Ok(mknodat(CWD, path, FileType::Fifo, Mode::RWXU, 0)?),
        |path| fs::hard_link(path.with_file_name("file"), path),
        |path| UnixListener::bind(path).map(drop),
    ];
    // A socket's path must be short.
    let parents = ["0", "1"].map(|name| hold(&mount.join(name)));
    let path =
        |step: usize, name| PathBuf::from(format!("/proc/self/fd/{}/{name}", parents[step % 2].as_raw_fd()));
    let churn =
        |side| fs::write(path(side, "busy"), "").and_then(|()| fs::remove_file(path(side, "busy"))).unwrap();
    let is_wrong = |&step: &usize| {
        let [old, new] = [step, step + 1].map(|side| cluster.path(1, &format!("{}/job-{step}", side % 2)));
        fs::create_dir(&old).unwrap();
        let _held = hold(&path(step, "").join(old.file_name().unwrap()));
        rename(&old, &new).unwrap();
        let error =
            calls[step % calls.len()](&path(step + 1, "").join(new.file_name().unwrap())).unwrap_err();
        ![ErrorKind::AlreadyExists, ErrorKind::AddrInUse].contains(&error.kind())
    };
    // A new thread for each, since a hidden thread's next calls pass for repeats, and get aliases.
    let in_new_thread = |step: &usize| together(1, |_| is_wrong(step))[0];
    let wrong = beside(|| (0..2).for_each(churn), || Vec::from_iter((0..100).filter(in_new_thread)));
    assert!(wrong.is_empty(), "a name that exists gave another error, in steps {wrong:?}");
}

#[test]
fn a_call_that_makes_a_moved_directorys_name_is_told_that_it_exists() {
    let cluster = cluster("mkdir 0 1; touch 0/file 1/file");
    assert_a_moved_directory_exists(&cluster, &cluster.path(0, ""));
}

#[test]
fn a_hidden_call_that_makes_a_moved_directorys_name_is_told_that_it_exists() {
    if may_switch_user() {
        let cluster = cluster("mkdir 0 1; touch 0/file 1/file");
        assert_a_moved_directory_exists(&cluster, &BlindMount::new(&cluster).0);
    }
}

#[test]
fn mkdir_sees_the_mounts_beneath_a_directory_that_has_just_been_moved() {
    if !may_switch_user() {
        return;
    }
    let cluster = cluster("mkdir -p queue/job/scratch running");
    let there = cluster.path(1, "");
    let script = format!(
        "mount -t tmpfs scratch queue/job/scratch; mv {there:?}/queue/job {there:?}/running
         ! mkdir running/job; mkdir running/job/scratch/new; ! mkdir running/job; ls running/job/scratch"
    );
    let mut command = unshare("--mount sh -ec");
    assert_eq!(Ran::new(command.arg(script).current_dir(cluster.path(0, ""))).succeeded(), "new\n");
    assert!(!there.join("running/job/scratch/new").exists());
}

/// The kernel follows a move only if nobody holds the lock of the old parent.
#[test]
fn the_parent_of_a_working_directory_is_its_new_one_at_once() {
    let cluster =
        cluster("mkdir -p queue/job running/today; echo queue >queue/state; echo today >running/today/state");
    let elsewhere = cluster.path(1, "");
    let script = format!(
        "there={elsewhere:?}; cd queue/job
        mv $there/queue/job $there/running/today/renamed; cat ../state
        touch $there/running/today/renamed/busy; mv $there/running/today/renamed $there/queue/; cat ../state
        basename $(readlink /proc/self/cwd)"
    );
    assert_eq!(shell(&cluster.path(0, ""), &script), "today\nqueue\nrenamed\n");
}

#[test]
fn a_name_is_removed_from_the_new_parent_of_an_open_directory() {
    let cluster = cluster("mkdir -p queue/job running; touch queue/claim running/claim");
    let job = File::open(cluster.path(0, "queue/job")).unwrap();
    rename(cluster.path(1, "queue/job"), cluster.path(1, "running/job")).unwrap();
    unlinkat(&job, "../claim", AtFlags::empty()).unwrap();
    assert_eq!(shell(&cluster.path(1, ""), "echo */claim"), "queue/claim\n");
}

#[test]
fn a_rename_through_dot_dot_goes_by_the_new_parent_also_straight_after_a_walk() {
    let cluster = cluster("mkdir -p queue/job running; touch queue/job/result");
    let there = cluster.path(1, "");
    let job = hold(&cluster.path(0, "queue/job"));
    shell(&there, "mv queue/job running");
    renameat(&job, "result", &job, "../result").unwrap();
    assert_eq!(shell(&there, "echo */result"), "running/result\n");
}

/// A lease on a busy directory does not cover its parent, and `O_PATH` ends a call with the lookup.
#[test]
fn dot_dot_of_a_busy_directory_is_its_new_parent_in_the_first_call_after_a_lookup() {
    let cluster = cluster("mkdir -p 0/job 1; touch 0/0 1/1");
    let path = |mount, step: usize| cluster.path(mount, &format!("{}/job", step % 2));
    let job = hold(&path(1, 0));
    let goes_by_old_parent = |&step: &usize| {
        let held = hold(&path(0, step));
        rename(path(1, step), path(1, step + 1)).unwrap();
        openat(&held, format!("../{}", (step + 1) % 2), OFlags::RDONLY, Mode::empty()).is_err()
    };
    let change =
        || mkdirat(&job, "tile", Mode::RWXU).and(unlinkat(&job, "tile", AtFlags::REMOVEDIR)).unwrap();
    assert_eq!(beside(change, || (0..30).filter(goes_by_old_parent).count()), 0);
}

/// On some kernels a look at a process waits for its `execve`, which waits for the mount. Here a FIFO makes it wait.
#[test]
fn the_mount_goes_on_while_it_searches_the_processes_for_mounts() {
    if !may_switch_user() {
        return;
    }
    let cluster = cluster("mkdir -p show/{queue/job,running} archive");
    // The search waits for as long as `sleep` has the FIFO open. Other tests' mounts must not see that FIFO.
    // The mount searches only for a directory that it has not followed, so that leaves the mounted folder.
    let script = format!(
        "mkdir apart; mkfifo gate
        {PROGRAM} mount --volume volume.toml --subfolder show apart >/dev/null 2>&1 &
        timeout 60 sh -c 'until mountpoint -q apart; do sleep 0.01; done'; trap 'umount -l apart' EXIT
        test -d apart/queue/job; mv mnt/1/show/queue/job mnt/1/archive
        mount --bind gate /proc/1/mountinfo
        test -d apart/queue/job &
        exec 3>gate; umount -l /proc/1/mountinfo; sleep 30 & exec 3>&-
        test -d apart/running; kill -KILL $!"
    );
    Ran::new(unshare("--mount timeout 120 bash -ec").arg(script).current_dir(&cluster.dir)).succeeded();
}

/// A FIFO stands for a user who has any number of mounts.
#[test]
fn no_call_waits_for_a_search_of_the_processes_that_does_not_end() {
    if !may_switch_user() {
        return;
    }
    let cluster = cluster("mkdir -p show/job archive");
    let script = format!(
        "mkdir apart; mkfifo gate
        {PROGRAM} mount --volume volume.toml --subfolder show apart >/dev/null 2>&1 &
        timeout 60 sh -c 'until mountpoint -q apart; do sleep 0.01; done'; trap 'umount -l apart' EXIT
        test -d apart/job; mv mnt/1/show/job mnt/1/archive
        exec 3<>gate; mount --bind gate /proc/1/mountinfo
        (test -d apart/job || touch answered) 3>&- &
        timeout 20 sh -c 'until test -f answered; do sleep 0.01; done' || echo unanswered
        umount -l /proc/1/mountinfo"
    );
    let ran = Ran::new(unshare("--mount timeout 120 bash -ec").arg(script).current_dir(&cluster.dir));
    assert_eq!(ran.succeeded(), "");
}

/// A mount misses a move, and is asked for the old path. Its search for mounts waits at a FIFO, while the script does something `meanwhile`.
fn look_at_an_old_path_during_a_search(meanwhile: &str) {
    if !may_switch_user() {
        return;
    }
    let cluster = cluster("mkdir 0 1 2 archive");
    let script = format!(
        "mkdir apart; mkfifo gate
        {PROGRAM} mount --volume volume.toml apart >/dev/null 2>&1 & mount=$!
        timeout 60 sh -c 'until mountpoint -q apart; do sleep 0.01; done'; trap 'umount -l apart' EXIT
        unshare --mount sleep 120 & table=/proc/$!/mountinfo
        for job in 0 1 2; do
            test -d apart/$job; kill -STOP $mount; mv mnt/1/$job mnt/1/archive
            mount --bind gate $table
            (LC_ALL=C stat apart/$job 2>&1 || true; : <>gate) & caller=$!
            (sleep 0.5; kill -CONT $mount) &
            exec 3>gate; {meanwhile}; umount -l $table; exec 3>&-
            kill -CONT $mount; wait $caller
        done"
    );
    let mut apart = unshare("--pid --fork --mount-proc timeout 120 bash -ec");
    let said = Ran::new(apart.arg(script).current_dir(&cluster.dir)).succeeded();
    assert_eq!(said.matches("No such file").count(), 3, "the old path has given another error: {said}");
}

#[test]
fn a_pause_in_a_search_for_mounts_refuses_no_call() {
    look_at_an_old_path_during_a_search("kill -STOP $mount; sleep 1");
}

#[test]
#[ignore = "known issue: old-path-is-interrupted"]
fn a_slow_search_for_mounts_refuses_no_call() {
    look_at_an_old_path_during_a_search("sleep 1");
}

/// Each try has a thread of its own, as when a script repeats a command.
fn repeat_anew(call: impl Fn() -> Result<(), Errno> + Sync) -> Result<(), Errno> {
    let mut result = Err(Errno::INTR);
    eventually("the call gets no EINTR", || {
        result = together(1, |_| call())[0];
        result != Err(Errno::INTR)
    });
    result
}

#[test]
fn a_directory_that_leaves_a_mounted_folder_frees_its_name_whatever_is_mounted_beneath_it() {
    if !may_switch_user() {
        return;
    }
    let cluster = cluster("mkdir -p show/{seen,made,replaced,other}/scratch archive");
    let mount = ExtraMount::start(&cluster, &["--subfolder", "show"]);
    let path = |name: &str| mount.path.join(name);
    let _containers = ["seen", "made", "replaced"].map(|name| Container::start(&path(name).join("scratch")));
    shell(&cluster.path(1, ""), "mv show/{seen,made,replaced} archive");
    assert_eq!(rustix::fs::stat(path("seen")).map(drop), Err(Errno::NOENT));
    assert_eq!(mkdir(path("made"), Mode::RWXU), Ok(()));
    assert_eq!(repeat_anew(|| rename(path("other/scratch"), path("replaced"))), Ok(()));
}

/// The mount is barred from the inner directory's new parent, so its kernel never learns that this is no loop.
#[test]
fn a_rename_that_looks_like_a_loop_is_not_refused_for_ever() {
    if !may_switch_user() {
        return;
    }
    let cluster = cluster("mkdir -p outer/inner/deep outer/scratch closed");
    let mount = mount_without_private_mounts(&cluster);
    shell(&mount.0, "mount -t tmpfs none closed");
    let _container = Container::start(&mount.0.join("outer/scratch"));
    let inner = hold(&mount.0.join("outer/inner/deep"));
    shell(&cluster.path(1, ""), "mv outer/inner closed");
    assert_eq!(repeat_anew(|| renameat(CWD, mount.0.join("outer"), &inner, "outer")), Ok(()));
}

/// The kernel shows these paths without a request. The move waits for it only briefly, so on a busy machine it may come later.
#[test]
fn working_and_open_directories_show_their_new_places_before_they_are_used() {
    let cluster = cluster("mkdir -p queue/job/tiles queue/opened running");
    let opened = OwnedFd::from(File::open(cluster.path(0, "queue/opened")).unwrap());
    let job = cluster.path(0, "queue/job/tiles");
    let worker = Worker::start(&job);
    shell(&cluster.path(1, ""), "mv queue/job running/renamed; mv queue/opened queue/seen");
    eventually("the kernel follows", || {
        fs::read_link(worker.dir()).unwrap().ends_with("running/renamed/tiles")
            && shown_path(&opened).ends_with("queue/seen")
    });
}

/// Only a move that has given up waiting may return first.
#[test]
fn an_open_directory_shows_its_new_place_to_a_rename_and_in_proc() {
    let cluster = cluster("mkdir -p queue/job running; touch queue/job/result");
    let job = OwnedFd::from(File::open(cluster.path(0, "queue/job")).unwrap());
    let began = Instant::now();
    rename(cluster.path(1, "queue/job"), cluster.path(1, "running/job")).unwrap();
    let has_given_up = began.elapsed() >= FOLLOW_NOTICE_MAX;
    assert!(shown_path(&job).ends_with("running/job") || has_given_up, "the move has not waited");
    renameat(&job, "result", &job, "../result").unwrap();
    assert!(cluster.path(1, "running/result").exists(), "the kernel went by the directory's old place");
}

/// Each rename holds the lock that its kernel needs to follow the other, and keeps all other moves on its machine waiting.
#[test]
fn machines_that_move_each_others_open_directories_do_not_wait_for_each_other() {
    let cluster = cluster("mkdir -p 0/{0..3} 1");
    let path = |mount, step: usize, job: usize| cluster.path(mount, &format!("{}/{job}", step % 2));
    let opened = [0, 1].map(|job| OwnedFd::from(File::open(path(1 - job, 0, job)).unwrap()));
    let time = |step: usize, first_job: usize| {
        let began = Instant::now();
        let job = |mount: usize, step| path(mount, step, first_job + mount);
        together(2, |mount| rename(job(mount, step), job(mount, step + 1)).unwrap());
        began.elapsed()
    };
    // Two directories that nobody watches show how busy the machine is.
    let is_slow = |&step: &usize| time(step, 0) >= 3 * time(step, 2) + FOLLOW_NOTICE_MAX * 3 / 4;
    assert!((0..21).filter(is_slow).count() < 10);
    eventually("both kernels follow", || {
        opened.iter().all(|job| shown_path(job).parent().unwrap().ends_with("1"))
    });
}

/// Nothing uses the directory, so only the mount itself can make the kernel follow.
#[test]
fn a_working_directory_shows_its_new_place_once_its_paused_mount_runs_again() {
    let cluster = cluster("mkdir -p queue/job running");
    let worker = Worker::start(&cluster.path(0, "queue/job"));
    cluster.pause(Node::Client(0));
    rename(cluster.path(1, "queue/job"), cluster.path(1, "running/job")).unwrap();
    cluster.signal(Node::Client(0), Signal::CONT);
    eventually("the kernel follows", || fs::read_link(worker.dir()).unwrap().ends_with("running/job"));
}

/// No request tells that a program keeps these.
#[test]
fn a_working_directory_gets_its_new_parent_however_long_the_path_to_that_is() {
    let cluster = cluster("mkdir -p queue/job running");
    let worker = Worker::start(&cluster.path(0, "queue/job"));
    let bury = "job=$PWD/queue/job long=$(printf %0255d 0); cd running
        for _ in $(seq 18); do mkdir $long; cd $long; done; touch sibling; mv $job .";
    shell(&cluster.path(1, ""), bury);
    assert!(worker.dir().join("../sibling").exists(), "the kernel went by the directory's old place");
}

#[test]
fn a_working_directory_follows_a_move_to_beneath_another_mount() {
    if !may_switch_user() {
        return;
    }
    let cluster = cluster("mkdir -p queue/job running/today; echo today >running/today/state");
    let script = format!(
        "mkdir apart; {PROGRAM} mount --volume volume.toml apart >/dev/null 2>&1 &
        timeout 60 sh -c 'until mountpoint -q apart; do sleep 0.01; done'; top=$PWD; trap 'umount -l $top/apart' EXIT
        mount -t tmpfs cover apart/running; cd apart/queue/job
        mv $top/mnt/1/queue/job $top/mnt/1/running/today; cat ../state"
    );
    let ran = Ran::new(unshare("--mount timeout 120 bash -ec").arg(script).current_dir(&cluster.dir));
    assert_eq!(ran.succeeded(), "today\n");
}

#[test]
fn a_working_directory_is_refused_while_it_lies_where_its_mount_may_not_go() {
    let cluster = cluster("mkdir -p queue/job closed/today; touch queue/state");
    let mount = mount_without_private_mounts(&cluster);
    shell(&mount.0, "mount -t tmpfs none closed");
    let job = hold(&mount.0.join("queue/job"));
    let look = || openat(&job, "../state", OFlags::PATH, Mode::empty()).map(drop);
    shell(&cluster.path(1, ""), "mv queue/job closed/today");
    assert_eq!(look(), Err(Errno::STALE));
    shell(&mount.0, "umount closed");
    assert_eq!(look(), Err(Errno::NOENT));
}

#[test]
fn a_working_directory_follows_a_move_to_where_no_user_may_search() {
    if !may_switch_user() {
        return;
    }
    let cluster = cluster("mkdir -p queue/job closed/today; touch queue/state; chmod 0 closed");
    let mount = mount_without("-dac_override", &cluster, "user");
    let job = hold(&mount.0.join("queue/job"));
    let look = || openat(&job, "../state", OFlags::PATH, Mode::empty()).map(drop);
    shell(&cluster.path(1, ""), "mv queue/job closed/today");
    assert_eq!(look(), Err(Errno::NOENT));
    assert!(shown_path(&job).ends_with("closed/today/job"));
}

#[test]
fn any_number_of_held_directories_show_their_new_places_before_they_are_used() {
    let cluster = cluster("mkdir -p queue/{0..299} running");
    let held = Vec::from_iter((0..300).map(|job| hold(&cluster.path(0, &format!("queue/{job}")))));
    for job in (0..300).rev().step_by(23) {
        let [old, new] = ["queue", "running"].map(|dir| format!("{dir}/{job}"));
        let began = Instant::now();
        rename(cluster.path(1, &old), cluster.path(1, &new)).unwrap();
        assert!(
            shown_path(&held[job]).ends_with(new) || began.elapsed() >= FOLLOW_NOTICE_MAX,
            "{old} has stayed"
        );
    }
}

#[test]
fn a_look_at_the_old_path_of_a_moved_directory_leaves_its_programs_a_path() {
    let cluster = cluster("mkdir -p queue/job running");
    let worker = Worker::start(&cluster.path(0, "queue/job"));
    rename(cluster.path(1, "queue/job"), cluster.path(1, "running/job")).unwrap();
    assert!(!cluster.path(0, "queue/job").try_exists().unwrap());
    let shown = fs::read_link(worker.dir()).unwrap();
    assert!(shown.ends_with("running/job"), "{shown:?}");
}

#[test]
fn a_change_of_names_at_the_old_path_of_a_moved_directory_detaches_no_mount_beneath_it() {
    if !may_switch_user() {
        return;
    }
    let cluster = cluster("mkdir -p 0/job/scratch 1 2 3 4 5 6; touch note");
    let container = Container::start(&cluster.path(0, "0/job/scratch"));
    let (note, missing) = (cluster.path(0, "note"), Err(Errno::NOENT));
    type Change<'a> = &'a dyn Fn(&Path) -> Result<(), Errno>;
    let changes: [(Change, _); 6] = [
        (&|old| mkdir(old, Mode::RWXU), Ok(())),
        (&|old| mkdir(old.join("tiles"), Mode::RWXU), missing),
        (&|old| rmdir(old), missing),
        (&|old| rename(old, &note), missing),
        (&|old| rename(&note, old), Ok(())),
        (&|old| rustix::fs::open(old, OFlags::CREATE | OFlags::EXCL, Mode::RWXU).map(drop), Ok(())),
    ];
    let path = |mount, step| cluster.path(mount, &format!("{step}/job"));
    for (step, (change, result)) in changes.into_iter().enumerate() {
        rename(path(1, step), path(1, step + 1)).unwrap();
        assert_eq!(retry_on_intr(|| change(&path(0, step))), result, "step {step}");
        assert!(container.has_its_mount(&cluster), "step {step}");
    }
}

/// Makes directories until one is in that set.
pub(super) fn directory_in(cluster: &Cluster, mount: usize, set: SetId) -> PathBuf {
    let is_in_set = |dir: &PathBuf| {
        fs::create_dir(dir).unwrap();
        InodeId(dir.metadata().unwrap().ino()).set() == set
    };
    (0..)
        .map(|count: u32| cluster.path(mount, &format!("{}-{count}", set.0)))
        .filter(|dir| !dir.exists())
        .find(is_in_set)
        .unwrap()
}

/// The directory and both its parents are on the sound set.
#[test]
fn dot_dot_is_the_new_parent_during_and_after_an_outage_of_a_set_further_up() {
    let cluster = Cluster::up("--sets 2");
    for name in ["old", "new", "old/job"] {
        rename(directory_in(&cluster, 1, SetId(1)), cluster.path(1, name)).unwrap();
    }
    let [old, new] = ["old", "new"].map(|name| hold(&cluster.path(1, name)));
    let job = hold(&cluster.path(0, "old/job"));
    let number = |dir, path| rustix::fs::statat(dir, path, AtFlags::empty()).map(|it| it.st_ino);
    (0..6).for_each(|server| cluster.pause(Node::Server(server)));
    let during = thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_millis(2500));
            (0..6).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
        });
        renameat(&old, "job", &new, "job").unwrap();
        number(&job, "..")
    });
    assert_eq!([during, number(&job, "..")], [number(&new, "."); 2]);
}

/// The removal has the old parent's lock while it waits for the paused set.
#[test]
fn dot_dot_is_the_new_parent_although_a_slow_call_has_locked_the_old_one() {
    let cluster = Cluster::up("--sets 2");
    for (name, set) in [("old", 0), ("new", 0), ("old/job", 0), ("old/slow", 1)] {
        rename(directory_in(&cluster, 1, SetId(set)), cluster.path(1, name)).unwrap();
    }
    let [job, new] = ["old/job", "new"].map(|name| hold(&cluster.path(0, name)));
    let number = |dir, path| rustix::fs::statat(dir, path, AtFlags::empty()).map(|it| it.st_ino);
    (6..12).for_each(|server| cluster.pause(Node::Server(server)));
    let during = thread::scope(|scope| {
        scope.spawn(|| rmdir(cluster.path(0, "old/slow")));
        thread::sleep(Duration::from_millis(300));
        rename(cluster.path(1, "old/job"), cluster.path(1, "new/job")).unwrap();
        let during = scope.spawn(|| number(&job, ".."));
        thread::sleep(Duration::from_secs(3));
        (6..12).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
        during.join().unwrap()
    });
    assert!([number(&new, "."), Err(Errno::STALE)].contains(&during), "{during:?} is the old parent");
    assert_eq!(number(&job, ".."), number(&new, "."), "the kernel went by the directory's old place");
}

#[test]
fn a_mount_follows_a_move_to_beneath_a_set_that_is_briefly_down() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 2");
    for (name, set) in [("job", 0), ("far", 1)] {
        rename(directory_in(&cluster, 1, SetId(set)), cluster.path(1, name)).unwrap();
    }
    let container = Container::start(&cluster.path(0, "job"));
    cluster.pause(Node::Client(0));
    rename(cluster.path(1, "job"), cluster.path(1, "far/job")).unwrap();
    (6..12).for_each(|server| cluster.pause(Node::Server(server)));
    cluster.signal(Node::Client(0), Signal::CONT);
    thread::scope(|scope| {
        scope.spawn(|| retry_on_intr(|| rustix::fs::stat(cluster.path(0, "job"))).unwrap_err());
        thread::sleep(Duration::from_secs(4));
        (6..12).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
    });
    assert!(container.has_its_mount(&cluster));
}

#[test]
fn a_lookup_that_fails_in_an_outage_detaches_no_mount() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 2 --mounts 1");
    let dir = directory_in(&cluster, 0, SetId(1));
    let container = Container::start(&dir);
    cluster.kill((6..12).map(Node::Server));
    eventually("the mount's leases end", || dir.metadata().is_err());
    assert!(container.has_its_mount(&cluster));
}

/// The kernel looks the source up first, and refuses by itself if it then finds the target. Here the first of those lookups
/// waits for the source's attributes, whose servers are paused, until the mount is paused in their place.
fn race_with_a_target_that_comes_back<T>(keep: impl FnOnce(&Path) -> T) {
    let cluster = Cluster::up("--sets 2");
    let [source, target] = ["source", "target"].map(|name| cluster.path(0, name));
    shell(&directory_in(&cluster, 1, SetId(1)), "touch source; mv source ..");
    rename(directory_in(&cluster, 1, SetId(0)), cluster.path(1, "target")).unwrap();
    let _known = keep(&target);
    shell(&cluster.path(1, ""), "mv target target-away");
    (6..12).for_each(|server| cluster.pause(Node::Server(server)));
    let call = thread::spawn(move || renameat_with(CWD, source, CWD, target, RenameFlags::NOREPLACE));
    thread::sleep(Duration::from_millis(300));
    cluster.pause(Node::Client(0));
    (6..12).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
    shell(&cluster.path(1, ""), "mv source source-away; mv target-away target");
    cluster.signal(Node::Client(0), Signal::CONT);
    let result = call.join().unwrap();
    assert_eq!(result, Err(Errno::NOENT), "the two names never existed together");
}

#[test]
fn a_rename_is_not_refused_for_a_target_that_came_back_after_its_source_had_gone() {
    race_with_a_target_that_comes_back(hold);
}

#[test]
fn a_rename_is_not_refused_for_a_mount_point_that_came_back_after_its_source_had_gone() {
    if may_switch_user() {
        race_with_a_target_that_comes_back(Container::start);
    }
}

/// The target leaves and returns while the mount is paused, so the kernel keeps its name. The source then goes while the
/// target's lookup waits for its paused servers.
#[test]
fn a_lost_rename_detaches_no_mount_beneath_a_target_that_has_been_away() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 2");
    shell(&directory_in(&cluster, 1, SetId(0)), "touch source; mv source ..");
    shell(&directory_in(&cluster, 1, SetId(1)), "mkdir scratch; mv $PWD ../target");
    let [source, target] = ["source", "target"].map(|name| cluster.path(0, name));
    let (container, held) = (Container::start(&target.join("scratch")), hold(&target));
    cluster.pause(Node::Client(0));
    shell(&cluster.path(1, ""), "mv target away; mv away target");
    (6..12).for_each(|server| cluster.pause(Node::Server(server)));
    cluster.signal(Node::Client(0), Signal::CONT);
    let call = move || renameat_with(CWD, &source, CWD, &target, RenameFlags::NOREPLACE);
    let call = thread::spawn(move || retry_on_intr(call));
    thread::sleep(Duration::from_millis(500));
    fs::remove_file(cluster.path(1, "source")).unwrap();
    (6..12).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
    let result = call.join().unwrap();
    assert!(matches!(result, Err(Errno::NOENT | Errno::EXIST)), "{result:?}");
    assert!(container.has_its_mount(&cluster) && shown_path(&held).ends_with("target"));
}

/// The kernel takes the directory that it found for the one that was removed.
#[test]
fn a_working_directory_outlives_the_removal_of_another_that_took_its_name() {
    let cluster = cluster("mkdir name; touch name/file");
    let worker = Worker::start(&cluster.path(0, "name"));
    let [name, aside] = ["name", "aside"].map(|name| cluster.path(1, name));
    let swap_out_and_back = |_| {
        mkdir(&aside, Mode::RWXU).unwrap();
        renameat_with(CWD, &aside, CWD, &name, RenameFlags::EXCHANGE).unwrap();
        rename(&aside, &name).unwrap();
    };
    beside(|| _ = rmdir(cluster.path(0, "name")), || (0..100).for_each(swap_out_and_back));
    assert_eq!(fs::read_dir(worker.dir()).unwrap().count(), 1);
}

/// So neither can keep another machine out. A request would wait for the paused mount.
#[test]
fn the_kernel_sends_no_request_for_a_lease_or_for_a_lock_on_a_directory() {
    let cluster = cluster("mkdir job");
    let (directory, file) = (File::open(cluster.path(0, "job")).unwrap(), super::open(&cluster, 0));
    cluster.pause(Node::Client(0));
    let (sender, answers) = std::sync::mpsc::channel();
    thread::spawn(move || {
        // SAFETY: the calls take only numbers.
        let _ = [libc::F_WRLCK, libc::F_UNLCK]
            .map(|it| unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, it) });
        sender.send(directory.try_lock().is_ok())
    });
    let is_locked = answers.recv_timeout(Duration::from_secs(10));
    cluster.signal(Node::Client(0), Signal::CONT);
    assert_eq!(is_locked, Ok(true));
}

#[test]
fn a_running_program_cannot_be_opened_for_writing_on_another_machine() {
    let cluster = cluster("cp /bin/sleep .");
    let _running = Worker(Command::new(cluster.path(0, "sleep")).arg("600").spawn().unwrap());
    assert!(
        File::options().write(true).open(cluster.path(1, "sleep")).is_err(),
        "a running program can be overwritten"
    );
}

#[test]
fn a_hidden_caller_can_take_back_its_write_while_others_call_stat() {
    if !may_switch_user() {
        return;
    }
    let cluster = cluster("");
    let blind = BlindMount::new(&cluster);
    let file = File::create(blind.0.join("file")).unwrap();
    let is_refused = |&end: &u64| {
        file.write_all_at(&[1; 100], end).unwrap();
        let is_refused = rustix::fs::ftruncate(&file, end).is_err();
        file.write_all_at(&[1], end).unwrap();
        is_refused
    };
    let stat = || _ = together(3, |_| fs::metadata(blind.0.join("file")).unwrap());
    assert!(beside(stat, || (0..500).find(is_refused)).is_none(), "a truncation was refused");
}

#[test]
fn a_look_at_the_old_path_of_a_moved_directory_detaches_no_mount_beneath_it() {
    if !may_switch_user() {
        return;
    }
    let cluster = cluster("mkdir -p queue/job/scratch running");
    let container = Container::start(&cluster.path(0, "queue/job/scratch"));
    let held = hold(&cluster.path(0, "queue/job"));
    for (from, to, is_replaced) in [
        ("queue/job", "running/job", false),
        ("running/job", "running/done", false),
        ("running/done", "old", true),
    ] {
        rename(cluster.path(1, from), cluster.path(1, to)).unwrap();
        if is_replaced {
            fs::create_dir(cluster.path(1, from)).unwrap();
        }
        assert_eq!(cluster.path(0, from).try_exists().unwrap(), is_replaced);
        assert!(container.has_its_mount(&cluster), "after the move to {to}");
        assert_eq!(shown_path(&held), cluster.path(0, to).canonicalize().unwrap());
    }
}

#[test]
#[ignore = "known issue: submount-detached"]
fn a_mount_on_a_file_follows_another_machines_rename() {
    let cluster = cluster("touch old");
    let script = "echo local >cover; mount --bind cover mnt/0/old; mv mnt/1/{old,new}; test ! -e mnt/0/old; cat mnt/0/new";
    let ran = Ran::new(unshare("--mount timeout 120 bash -ec").arg(script).current_dir(&cluster.dir));
    assert_eq!(ran.succeeded(), "local\n", "the mount has gone");
}

#[test]
fn an_open_directory_can_be_opened_at_its_new_path_while_its_old_parent_is_busy() {
    let cluster = cluster("mkdir -p 0/job 1 2");
    let _opened = File::open(cluster.path(0, "0/job")).unwrap();
    let path = |mount, step: usize, name| cluster.path(mount, &format!("{}/{name}", step % 3));
    let fails = |&step: &usize| {
        rename(path(1, step, "job"), path(1, step + 1, "job")).unwrap();
        let come_and_go = || fs::write(path(0, step, "note"), "").and(fs::remove_file(path(0, step, "note")));
        beside(|| come_and_go().unwrap(), || File::open(path(0, step + 1, "job")).is_err())
    };
    assert_eq!((0..60).filter(fails).count(), 0);
}

#[test]
fn a_running_program_keeps_its_path_whatever_is_done_to_its_other_links() {
    let cluster = cluster("mkdir release; cp /bin/sleep release");
    let script = r#"
        release/sleep 600 >/dev/null & trap "kill $!" EXIT
        until [[ $(readlink /proc/$!/exe) = */release/* ]]; do sleep 0.01; done
        for step in 'cp -al release a; du a; cp -al release b' 'rm -r a; cp -al release a' \
            'ln ../1/release/sleep ../1/c; rm c; ln release/sleep c' 'ln -f c release/sleep'; do
          eval "$step" >/dev/null
          basename "$(readlink /proc/$!/exe)"
        done"#;
    assert_eq!(shell(&cluster.path(0, ""), script), "sleep\n".repeat(4));
}

#[test]
fn the_directory_beneath_a_dead_mount_never_shows_while_the_mount_is_replaced() {
    if !may_switch_user() {
        return;
    }
    let (cluster, has_shown) = (cluster("touch file"), AtomicBool::new(false));
    cluster.kill([Node::Client(0)]);
    let look = || {
        let is_missing = rustix::fs::stat(cluster.path(0, "file")).map(drop) == Err(Errno::NOENT);
        has_shown.fetch_or(is_missing, Ordering::Relaxed);
    };
    eventually("the mount is dead", || rustix::fs::statfs(cluster.path(0, "")).is_err());
    // Paused servers draw the replacement out.
    let servers = (0..6).map(Node::Server);
    servers.clone().for_each(|server| cluster.pause(server));
    thread::scope(|scope| {
        scope.spawn(|| beside(look, || cluster.dev("start --mount 0").succeeded()));
        thread::sleep(Duration::from_millis(500));
        servers.for_each(|server| cluster.signal(server, Signal::CONT));
    });
    assert!(!has_shown.into_inner());
    assert!(cluster.path(0, "file").exists());
    cluster.dev("down").succeeded();
    assert_eq!(fs::read_dir(cluster.path(0, "")).unwrap().count(), 0, "a mount was left behind");
}

/// The kernel opens a node by its handle only while it has that node.
#[test]
fn the_kernel_forgets_the_directories_of_a_large_walk_but_not_one_that_is_in_use() {
    if !may_switch_user() {
        return;
    }
    let cluster = cluster("mkdir unused used {0..15}; chmod 777 {0..15}; touch unused/file");
    // On such a mount a handle opens only what the kernel still knows.
    let mount = ExtraMount::start(&cluster, &["--root-squash"]);
    let (top, held) = (File::open(&mount.path).unwrap(), hold(&mount.path.join("used")));
    let [unused, used] = [c"unused", c"used"].map(|name| {
        let (mut handle, mut mount) = ([12_u32, 0, 0, 0, 0], 0);
        // SAFETY: the handle has room for the 12 bytes that it offers.
        let result = unsafe {
            libc::syscall(
                libc::SYS_name_to_handle_at,
                top.as_raw_fd(),
                name.as_ptr(),
                &raw mut handle,
                &raw mut mount,
                0,
            )
        };
        assert_eq!(result, 0);
        handle
    });
    // SAFETY: the kernel only reads the handle, and nothing else has the descriptor.
    let is_known = |handle: [u32; 5]| unsafe {
        libc::close(libc::syscall(
            libc::SYS_open_by_handle_at,
            top.as_raw_fd(),
            &raw const handle,
            libc::O_PATH,
        ) as i32)
            == 0
    };
    assert!(is_known(unused));
    together(16, |dir| {
        (0..520).for_each(|name| fs::create_dir(mount.path.join(format!("{dir}/{name}"))).unwrap())
    });
    eventually("the kernel forgets", || !is_known(unused));
    assert!(is_known(used) && shown_path(&held).ends_with("used"));
    // A signal would leave the mount in place while it is busy with the rest of those directories.
    rustix::mount::unmount(&mount.path, rustix::mount::UnmountFlags::DETACH).unwrap();
}
