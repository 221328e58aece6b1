//! File handles, and the guide to Samba and NFS-Ganesha.

use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use crate::posix::may_switch_user;
use crate::support::{Cluster, Node, PROGRAM, Ran, eventually, unshare};

/// A `struct file_handle`, with room for its bytes.
pub(crate) struct Handle([u32; 16]);

impl Handle {
    pub(crate) fn of(path: &Path) -> Self {
        let (mut words, path) = ([0; 16], CString::new(path.as_os_str().as_bytes()).unwrap());
        words[0] = 56;
        // SAFETY: the buffer has the room that its first word states.
        let result = unsafe {
            libc::syscall(libc::SYS_name_to_handle_at, libc::AT_FDCWD, path.as_ptr(), &mut words, &mut 0, 0)
        };
        assert_eq!(result, 0, "{}", io::Error::last_os_error());
        Self(words)
    }

    pub(crate) fn open(&self, mount: &Path) -> Result<File, Option<i32>> {
        self.open_beside(&File::open(mount).unwrap(), libc::O_RDONLY)
    }

    pub(crate) fn open_beside(&self, mount: &File, flags: i32) -> Result<File, Option<i32>> {
        // SAFETY: the kernel has filled the buffer, and nothing else owns a descriptor that it gives.
        match unsafe { libc::syscall(libc::SYS_open_by_handle_at, mount.as_raw_fd(), &self.0, flags) } {
            -1 => Err(io::Error::last_os_error().raw_os_error()),
            // SAFETY: as above.
            opened => Ok(unsafe { File::from_raw_fd(opened as i32) }),
        }
    }

    pub(crate) fn read(&self, mount: &Path) -> Result<String, Option<i32>> {
        self.open(mount).map(|file| io::read_to_string(file).unwrap())
    }
}

#[test]
fn a_file_handle_outlives_a_move_and_a_remount_and_ends_with_its_file() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 2 --mounts 2");
    let at = |name| cluster.path(0, name);
    fs::create_dir_all(at("show/old/shot")).unwrap();
    fs::create_dir(at("show/new")).unwrap();
    ["show/old/shot/plate", "secret", "doomed"].into_iter().for_each(|it| fs::write(at(it), it).unwrap());
    let [shot, plate, secret, doomed] =
        ["show/old/shot", "show/old/shot/plate", "secret", "doomed"].map(|name| Handle::of(&at(name)));
    fs::rename(at("show/old/shot"), at("show/new/shot")).unwrap();
    fs::remove_file(at("doomed")).unwrap();
    cluster.crash_and_remount(0);

    for mount in [0, 1].map(|index| cluster.path(index, "")) {
        assert_eq!(plate.read(&mount).as_deref(), Ok("show/old/shot/plate"));
        assert_eq!(doomed.read(&mount), Err(Some(libc::ESTALE)));
        let dir = shot.open(&mount).unwrap();
        let through = Path::new("/proc/self/fd").join(dir.as_raw_fd().to_string());
        assert_eq!(through.canonicalize().unwrap(), mount.join("show/new/shot").canonicalize().unwrap());
        assert_eq!(
            through.join("plate").metadata().unwrap().ino(),
            plate.open(&mount).unwrap().metadata().unwrap().ino()
        );
    }
    let open = plate.open(&cluster.path(1, "")).unwrap();
    fs::write(at("show/new/shot/plate"), "a longer text than before").unwrap();
    assert_eq!(io::read_to_string(open).unwrap(), "a longer text than before");

    // A handle leads out of no subfolder, and takes no squashed root past a directory.
    for (option, opens) in [("--subfolder=/show", true), ("--root-squash", false)] {
        cluster.signal(Node::Client(1), rustix::process::Signal::TERM);
        eventually("the mount ends", || cluster.pid(Node::Client(1)).is_none());
        let (mut command, mount) = (Command::new(PROGRAM), cluster.dir.join("mnt/1"));
        cluster.start(
            Node::Client(1),
            command.args(["mount", option, "--volume"]).arg(cluster.volume_file()).arg(&mount),
        );
        assert_eq!([shot.open(&mount).is_ok(), plate.open(&mount).is_ok()], [opens; 2]);
        assert_eq!(secret.read(&mount), Err(Some(libc::ESTALE)));
    }
}

#[test]
fn an_outage_does_not_make_a_handle_stale() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 2");
    fs::write(cluster.path(0, "plate"), "text").unwrap();
    let (plate, mount) = (Handle::of(&cluster.path(0, "plate")), File::open(cluster.path(1, "")).unwrap());
    cluster.kill((0..3).map(Node::Server));
    assert_eq!(plate.open_beside(&mount, libc::O_RDONLY).err(), Some(Some(libc::ENOMEM)));
}

fn follow_the_guide(section: &str) {
    if !may_switch_user() {
        return;
    }
    let (cluster, here) = (Cluster::up("--sets 1 --mounts 2 --hard"), Path::new(env!("CARGO_MANIFEST_DIR")));
    fs::write(cluster.path(0, "notes"), "first\n").unwrap();
    cluster.tool("snapshot create auto-2027-01-10T090000Z").succeeded();
    let mut command = unshare("--net --mount --pid --fork --kill-child --mount-proc bash -x");
    command.arg(here.join("tests/cluster/gateways.sh")).arg(here.join("../../docs/gateways.md")).arg(section);
    Ran::new(command.args([0, 1].map(|mount| cluster.path(mount, "")))).succeeded();
    cluster.tool("fsck").succeeded();
}

#[test]
fn samba_keeps_windows_permissions_and_shows_previous_versions() {
    follow_the_guide("Samba");
}

#[test]
fn an_nfs_client_carries_on_when_its_gateway_comes_back_on_another_mount() {
    follow_the_guide("NFS");
}
