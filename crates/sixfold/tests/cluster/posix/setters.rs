//! After a `chmod`, the mount watches its caller until that thread has handed the kernel the size in the answer. Whatever
//! the thread does next must hold nobody up.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::sync::mpsc;
use std::thread;

use rustix::fs::{Advice, fadvise, sendfile};
use rustix::mount::{UnmountFlags, mount_bind, unmount};
use rustix::thread::gettid;

use super::{may_switch_user, open, shell};
use crate::support::{Cluster, eventually};

/// The file grows behind the setter's back, so that a `stat` has to wait for the setter.
fn grow(cluster: &Cluster) {
    File::options().append(true).open(cluster.path(1, "file")).unwrap().write_all(b"line").unwrap();
}

#[test]
fn a_setter_that_goes_on_to_work_in_the_kernel_holds_up_no_stat() {
    let cluster = Cluster::up("--sets 1");
    let (file, (changed, has_changed)) = (open(&cluster, 0), mpsc::channel());
    let (source, sink) = (File::open("/dev/urandom").unwrap(), File::create("/dev/null").unwrap());
    thread::scope(|scope| {
        let (cluster, file) = (&cluster, &file);
        let stat = scope.spawn(move || {
            has_changed.recv().unwrap();
            grow(cluster);
            file.metadata().unwrap().len()
        });
        file.set_permissions(Permissions::from_mode(0o600)).unwrap();
        changed.send(()).unwrap();
        let has_ended =
            (0..200).any(|_| sendfile(&sink, &source, None, 1 << 26).is_ok() && stat.is_finished());
        assert!(has_ended);
        assert_eq!(stat.join().unwrap(), 4);
    });
}

/// On some kernels that read waits for an `execve`, which waits for the mount. Here a FIFO makes it wait.
#[test]
fn the_mount_goes_on_while_it_cannot_read_a_setters_state() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    shell(&cluster.dir, "mkfifo gate");
    let (file, gate) = (open(&cluster, 0), cluster.dir.join("gate"));
    let state = format!("/proc/{0}/task/{0}/stat", gettid().as_raw_nonzero());
    file.set_permissions(Permissions::from_mode(0o600)).unwrap();
    grow(&cluster);
    // A reader of the FIFO waits for as long as this is open.
    let _shut = File::options().read(true).write(true).open(&gate).unwrap();
    mount_bind(&gate, &state).unwrap();
    let path = cluster.path(0, "file");
    let stat = thread::spawn(move || fs::metadata(path).unwrap().len());
    eventually("the stat returns", || stat.is_finished());
    unmount(&state, UnmountFlags::DETACH).unwrap();
    assert_eq!(stat.join().unwrap(), 4);
}

/// The same goes for a thread that has asked for pages ahead of need.
#[test]
fn the_mount_goes_on_while_it_cannot_read_a_prefetchers_call() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    shell(&cluster.dir, "mkfifo gate; echo text > mnt/0/file");
    let (file, gate) = (open(&cluster, 0), cluster.dir.join("gate"));
    let call = format!("/proc/{}/syscall", gettid().as_raw_nonzero());
    let _shut = File::options().read(true).write(true).open(&gate).unwrap();
    mount_bind(&gate, &call).unwrap();
    fadvise(&file, 0, None, Advice::WillNeed).unwrap();
    let path = cluster.path(0, "dir");
    let mkdir = thread::spawn(move || fs::create_dir(path).unwrap());
    eventually("the mkdir returns", || mkdir.is_finished());
    unmount(&call, UnmountFlags::DETACH).unwrap();
    mkdir.join().unwrap();
}
