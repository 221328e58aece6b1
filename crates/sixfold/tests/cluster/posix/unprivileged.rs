//! A mount keeps the kernel's copy of an open file current, also if it may not open nodes by their handles, and whatever
//! has become of the file's path.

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
use crate::support::{Cluster, eventually};

/// A mount that lacks what an ordinary user's lacks, and root's in a container.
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
fn an_open_file_follows_another_machine_whatever_becomes_of_its_name() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    // The descriptors of this test are out of the mount's sight too.
    let mount = mount_without("-dac_read_search,-sys_ptrace", &cluster, "user");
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
    let mount = mount_without("-dac_read_search", &cluster, "user");
    let (here, there) = (|name: &str| mount.0.join(name), |name: &str| cluster.path(1, name));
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
