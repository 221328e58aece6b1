//! A mount needs root's privileges. With them it keeps the kernel's copy of an open file current, whatever has become of its path.

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, fchown};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use rustix::fs::{AtFlags, Statx, StatxFlags, statx};
use rustix::mount::{UnmountFlags, mount_bind, unmount};
use sixfold_protocol::timing::PERMISSION_REFRESH_MAX;

use super::may_switch_user;
use super::stale_ends::BlindMount;
use crate::support::{Cluster, PROGRAM, Ran, eventually};

/// A program that a security module, Landlock, keeps from tracing any process but its own children.
pub(super) fn blindfolded(program: &str) -> Command {
    // The rules must forbid something, and any rule on files would forbid mounting. This one is against binding a TCP port.
    under_landlock(program, [0, 1, 0])
}

/// Such a program cannot signal those processes either (`LANDLOCK_SCOPE_SIGNAL`).
pub(super) fn handcuffed(program: &str) -> Command {
    under_landlock(program, [0, 0, 2])
}

fn under_landlock(program: &str, rules: [u64; 3]) -> Command {
    let confine = move || {
        // SAFETY: the kernel only reads the rules.
        let result = unsafe {
            let ruleset = libc::syscall(libc::SYS_landlock_create_ruleset, &rules, size_of_val(&rules), 0);
            libc::syscall(libc::SYS_landlock_restrict_self, ruleset, 0)
        };
        if result == 0 { Ok(()) } else { Err(std::io::Error::last_os_error()) }
    };
    let mut command = Command::new(program);
    // SAFETY: the child only makes system calls.
    unsafe { command.pre_exec(confine) };
    command
}

/// Has a filter fail a program's `call` with `errno`, unless its second argument is the `spared` one.
fn refuse(command: &mut Command, call: libc::c_long, spared: u32, errno: i32) {
    let confine = move || {
        let step = |code: u32, k: u32, jt, jf| libc::sock_filter { code: code as u16, jt, jf, k };
        let (load, compare) = (libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, libc::BPF_JMP | libc::BPF_JEQ);
        let mut steps = [
            step(load, 0, 0, 0),
            step(compare, call as u32, 0, 3),
            step(load, 24, 0, 0),
            step(compare, spared, 1, 0),
            step(libc::BPF_RET, libc::SECCOMP_RET_ERRNO | errno as u32, 0, 0),
            step(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0),
        ];
        let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        // SAFETY: the kernel only reads the filter.
        let result = unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, 0, &filter) };
        if result == 0 { Ok(()) } else { Err(std::io::Error::last_os_error()) }
    };
    // SAFETY: the child only makes a system call.
    unsafe { command.pre_exec(confine) };
}

fn without_call(call: libc::c_long) -> Command {
    let mut command = Command::new("env");
    refuse(&mut command, call, u32::MAX, libc::EPERM);
    command
}

pub(super) fn mount_without_open_tree(cluster: &Cluster) -> BlindMount {
    BlindMount::under(without_call(libc::SYS_open_tree), cluster, "filtered")
}

/// A mount that cannot go beneath other mounts, as if the machine had no room for one more.
pub(super) fn mount_without_private_mounts(cluster: &Cluster) -> BlindMount {
    const FSCONFIG_CMD_CREATE: u32 = 6;
    let mut command = without_call(libc::SYS_open_tree);
    refuse(&mut command, libc::SYS_fsconfig, FSCONFIG_CMD_CREATE, libc::ENOMEM);
    BlindMount::under(command, cluster, "filtered")
}

pub(super) fn mount_without(capabilities: &str, cluster: &Cluster, name: &str) -> BlindMount {
    let mut command = Command::new("setpriv");
    command.args(["--bounding-set", capabilities]);
    BlindMount::under(command, cluster, name)
}

/// This sends the mount no request.
fn kernels_copy(file: &File) -> Statx {
    statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS).unwrap()
}

/// Opens a name on both machines, lets `upset` loose, and changes the inode on the other machine.
fn assert_followed(cluster: &Cluster, mount: &Path, name: &OsStr, upset: impl FnOnce()) {
    let path = cluster.path(1, "").join(name);
    let is_file = path.is_file();
    let there = File::options().read(true).write(is_file).open(path).unwrap();
    let here = File::open(mount.join(name)).unwrap();
    upset();
    if is_file {
        there.set_len(3).unwrap();
        eventually("the kernel has the new size", || kernels_copy(&here).stx_size == 3);
    }
    fchown(&there, Some(7), None).unwrap();
    eventually("the kernel has the new owner", || kernels_copy(&here).stx_uid == 7);
}

#[test]
fn a_mount_that_lacks_a_capability_is_refused() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    fs::create_dir(cluster.dir.join("at")).unwrap();
    for (capability, words) in [
        ("sys_admin", "only root can mount"),
        ("sys_ptrace", "without CAP_SYS_PTRACE"),
        ("dac_read_search", "without CAP_DAC_READ_SEARCH"),
    ] {
        let mut command = Command::new("timeout");
        command.args(["20", "setpriv", &format!("--bounding-set=-{capability}"), PROGRAM]);
        command.args(["mount", "--volume", "volume.toml", "at"]).current_dir(&cluster.dir);
        Ran::new(&mut command).failed_with(&[words, &format!("--cap-add {}", capability.to_uppercase())]);
    }
}

#[test]
fn a_mount_that_may_not_mount_itself_again_is_refused() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    fs::create_dir(cluster.dir.join("at")).unwrap();
    let mut command = without_call(libc::SYS_fsopen);
    command
        .args(["timeout", "20", PROGRAM, "mount", "--volume", "volume.toml", "at"])
        .current_dir(&cluster.dir);
    Ran::new(&mut command).failed_with(&["without the system call fsopen"]);
}

#[test]
fn an_open_file_follows_another_machine_whatever_becomes_of_its_name() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    // The descriptors of this test are out of the mount's sight too.
    let mount = BlindMount::new(&cluster);
    let path = |name: &str| cluster.path(1, name);
    let rename = |from, to| fs::rename(path(from), path(to)).unwrap();
    ["above", "dir"].into_iter().for_each(|name| fs::create_dir(path(name)).unwrap());
    let check = |name: &[u8], upset: &dyn Fn()| {
        fs::write(path("").join(OsStr::from_bytes(name)), "long enough").unwrap();
        assert_followed(&cluster, &mount.0, OsStr::from_bytes(name), upset);
    };
    check(b"log", &|| rename("log", "log.1"));
    check(b"above/file", &|| rename("above", "elsewhere"));
    check(b"caf\xe9", &|| {});
    check(b"removed", &|| fs::remove_file(path("removed")).unwrap());
    assert_followed(&cluster, &mount.0, "dir".as_ref(), || rename("dir", "elsewhere/new"));
}

#[test]
fn an_open_file_follows_another_machine_while_its_mount_point_is_covered() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let (mount, cover) =
        (BlindMount::under(Command::new("env"), &cluster, "covered"), cluster.dir.join("cover"));
    fs::create_dir(&cover).unwrap();
    fs::write(cluster.path(1, "file"), "long enough").unwrap();
    assert_followed(&cluster, &mount.0, "file".as_ref(), || mount_bind(&cover, &mount.0).unwrap());
    unmount(&mount.0, UnmountFlags::DETACH).unwrap();
}

/// The refresher must not go by a name that is being looked up, nor need the lock of a directory that is being changed.
#[test]
fn no_call_waits_for_a_refresh_that_waits_for_it() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let (here, there) = (|name: &str| cluster.path(0, name), |name: &str| cluster.path(1, name));
    let time = |round: usize| {
        let [old, new] = ["old", "new"].map(|name| format!("{name}-{round}"));
        fs::create_dir(here(&old)).unwrap();
        fs::rename(there(&old), there(&new)).unwrap();
        fs::set_permissions(there(&new), Permissions::from_mode(0o700)).unwrap();
        fs::write(here("a"), "").and_then(|()| fs::hard_link(here("a"), here("b"))).unwrap();
        let began = Instant::now();
        fs::remove_file(here("a")).and_then(|()| fs::remove_file(here("b"))).unwrap();
        assert_eq!(fs::metadata(here(&new)).unwrap().permissions().mode() & 0o777, 0o700);
        began.elapsed()
    };
    assert!((0..5).map(time).min().unwrap() < PERMISSION_REFRESH_MAX);
}

#[test]
fn a_hidden_callers_fchmod_works_after_a_write_has_dropped_a_set_id_bit() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let blind = BlindMount::new(&cluster);
    let file = File::create(blind.0.join("file")).unwrap();
    fchown(&file, Some(7), Some(7)).unwrap();
    file.set_permissions(Permissions::from_mode(0o4777)).unwrap();
    // Most programs would call `fstat` on their output.
    let mut write = Command::new("sh");
    write.args(["-c", "echo x"]).uid(65534).gid(65534).stdout(file.try_clone().unwrap());
    assert!(write.status().unwrap().success());
    file.set_permissions(Permissions::from_mode(0o644)).unwrap();
}

#[test]
fn a_detached_mount_gives_its_kernel_the_size_of_a_file_that_is_inside_a_socket() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let mount = super::extra_mount::ExtraMount::start(&cluster, &[]);
    let script = "import fcntl, os, socket, subprocess, sys, termios
here, there = sys.argv[1:]; file, (near, far) = os.open(here + '/file', os.O_RDWR), socket.socketpair()
subprocess.run(['umount', '-l', here], check=True); socket.send_fds(near, [b'.'], [file]); os.close(file)
os.truncate(there, 1); print(fcntl.ioctl(socket.recv_fds(far, 1, 1)[1][0], termios.FIONREAD, bytes(4))[0])";
    std::fs::write(cluster.path(0, "file"), "text").unwrap();
    let mut python = Command::new("python3");
    python.args(["-c", script]).args([&mount.path, &cluster.path(0, "file")]);
    assert_eq!(Ran::new(&mut python).succeeded(), "1\n", "the kernel has an old size");
}
