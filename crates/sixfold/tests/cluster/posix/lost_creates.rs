//! An `open` with `O_CREAT` that finds no file, and then loses the race to create one.
//!
//! The kernel checks no permissions on a file that it takes to be new, so only the mount keeps the loser out.
//!
//! Nothing here is left to chance. A mount reads the caller's groups from `/proc` when the `CREATE` arrives, and not
//! for the lookup before it. A FIFO in place of the caller's `status` holds the mount there until the winner is done.

use std::fs::{self, File};
use std::io::Write;
use std::sync::{Barrier, mpsc};
use std::thread;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{Mode, OFlags, openat};
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, mount_bind, unmount};
use rustix::process::{Gid, Uid};
use rustix::thread::{gettid, set_thread_gid, set_thread_groups, set_thread_uid};

use super::{may_switch_user, shell};
use crate::support::Cluster;

/// The loser's user and group, and its one supplementary group.
const USER: u32 = 1234;
const TEAM: u32 = 60;

/// Opens `name` on mount 0, while mount 1 renames `winner` to it between the lookup and the creation.
fn lose_race(cluster: &Cluster, flags: OFlags) -> Result<(), Errno> {
    let (top, gate) = (File::open(cluster.path(0, "")).unwrap(), cluster.dir.join("gate"));
    let (ready, (sender, loser_id)) = (Barrier::new(2), mpsc::channel());
    thread::scope(|scope| {
        let loser = scope.spawn(|| {
            set_thread_groups(&[Gid::from_raw(TEAM)]).unwrap();
            set_thread_gid(Gid::from_raw(USER)).unwrap();
            set_thread_uid(Uid::from_raw(USER)).unwrap();
            sender.send(gettid()).unwrap();
            ready.wait();
            openat(&top, "name", flags | OFlags::CREATE, Mode::RWXU).map(drop)
        });
        let status = format!("/proc/{}/status", loser_id.recv().unwrap().as_raw_nonzero());
        let (text, covered) = (fs::read(&status), mount_bind(&gate, &status));
        ready.wait();
        covered.unwrap();

        let mut held = File::options().write(true).open(&gate).unwrap();
        unmount(&status, UnmountFlags::DETACH).unwrap();
        fs::rename(cluster.path(1, "winner"), cluster.path(1, "name")).unwrap();
        held.write_all(&text.unwrap()).unwrap();
        drop(held);
        loser.join().unwrap()
    })
}

#[test]
fn losing_a_race_to_create_grants_no_access() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    shell(&cluster.dir, "mkfifo gate; chmod 777 mnt/1");
    let (read, write, both, truncate) = (OFlags::RDONLY, OFlags::WRONLY, OFlags::RDWR, OFlags::TRUNC);
    let (allowed, denied) = (Ok(()), Err(Errno::ACCESS));
    let created = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(&created, cluster.path(0, ""), WatchFlags::CREATE).unwrap();
    for (mode, uid, gid, flags, expected) in [
        (0o600, USER, 0, both, allowed),
        (0o660, 0, USER, write, allowed),
        (0o660, 0, TEAM, both, allowed),
        (0o644, 0, 0, read, allowed),
        (0o666, 0, 0, read | truncate, allowed),
        (0o622, 0, 0, write | truncate, allowed),
        (0o600, 0, 0, read, denied),
        (0o644, 0, 0, write, denied),
        (0o644, 0, 0, both, denied),
        (0o622, 0, 0, both, denied),
        (0o644, 0, 0, read | truncate, denied),
        (0o644, 0, 0, write | truncate, denied),
        (0o622, 0, 0, read | truncate, denied),
        (0o444, USER, 0, read | truncate, denied),
        (0o466, USER, USER, write, denied),
        (0o606, 0, TEAM, write, denied),
    ] {
        let case = format!("{mode:o} {uid}:{gid} {flags:?}");
        let prepare =
            format!("rm -f name; printf text >winner; chown {uid}:{gid} winner; chmod {mode:o} winner");
        shell(&cluster.path(1, ""), &prepare);
        assert_eq!(lose_race(&cluster, flags), expected, "{case}");
        let left = if expected.is_ok() && flags.contains(truncate) { "" } else { "text" };
        assert_eq!(fs::read_to_string(cluster.path(1, "name")).unwrap(), left, "{case}");
        // The kernel reports a creation only if its lookup had found nothing, which shows that the race was lost.
        assert_eq!(rustix::io::read(&created, &mut [0; 256]).is_ok(), expected.is_ok(), "{case}");
    }

    // A symlink lets anybody through, but the file behind it does not.
    shell(&cluster.path(1, ""), "rm name; printf text >secret; chmod 600 secret; ln -s secret winner");
    assert_eq!(lose_race(&cluster, write | truncate), denied);
    assert_eq!(fs::read_to_string(cluster.path(1, "secret")).unwrap(), "text");
}
