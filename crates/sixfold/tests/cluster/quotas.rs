//! Quotas through the command and the mounts.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::process::Command;
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use rustix::fs::statvfs;
use rustix::io::Errno;
use serde_json::Value;

use crate::support::{Cluster, Node, PROGRAM, Ran, eventually, noise, sixfold};

const MIB: u64 = 1 << 20;

fn errno<T>(result: io::Result<T>) -> Option<Errno> {
    Errno::from_io_error(&result.err()?)
}

fn taken(path: &Path) -> [u64; 2] {
    let quota: Value = serde_json::from_str(&sixfold("quota --json {}", &[path]).succeeded()).unwrap();
    ["bytes", "files"].map(|key| quota[key].as_u64().unwrap())
}

#[test]
fn a_tree_is_counted_and_stopped_at_its_quota_until_something_is_deleted() {
    let cluster = Cluster::up("--sets 2 --mounts 2");
    let (show, far) = (cluster.path(0, "show"), cluster.path(1, "show"));
    fs::create_dir_all(show.join("shot")).unwrap();
    fs::write(show.join("shot/old"), noise(1, 4 * MIB as usize)).unwrap();
    sixfold("quota {}", &[&show]).failed_with(&["has no quota"]);
    assert!(sixfold("quota --bytes 16MiB {}", &[&show]).succeeded().contains("4.2 MB of 16.8 MB, 3 files"));
    fs::write(far.join("new"), noise(2, MIB as usize)).unwrap();
    eventually("a write counts", || taken(&far.join("shot")) == [5 * MIB, 4]);
    let space = statvfs(far.join("shot")).unwrap();
    assert_eq!([space.f_blocks, space.f_bavail].map(|it| it * space.f_frsize), [16 * MIB, 11 * MIB]);

    cluster.kill([Node::Server(0)]);
    let (mut log, piece) = (File::create(far.join("log")).unwrap(), noise(3, MIB as usize));
    (0..11).for_each(|_| log.write_all(&piece).unwrap());
    eventually("a write is refused", || errno(log.write_all(&piece[..4096])) == Some(Errno::DQUOT));
    assert_eq!(errno(log.set_len(1 << 30)), Some(Errno::DQUOT));
    assert_eq!(statvfs(&show).unwrap().f_bavail, 0);
    assert!(sixfold("quota --all {}", &[&show]).succeeded().contains("/show: "));
    fs::write(cluster.path(1, "outside"), &piece).unwrap();

    // A snapshot's data counts against no quota.
    cluster.tool("snapshot create a").succeeded();
    drop(log);
    fs::remove_file(far.join("log")).unwrap();
    fs::write(far.join("again"), &piece).unwrap();

    assert_eq!(errno(fs::rename(show.join("new"), cluster.path(0, "new"))), Some(Errno::XDEV));
    assert_eq!(errno(fs::hard_link(cluster.path(0, "outside"), show.join("twin"))), Some(Errno::XDEV));
    Ran::new(Command::new("mv").arg(show.join("shot")).arg(cluster.path(0, ""))).succeeded();
    eventually("what was moved out counts no more", || taken(&show) == [2 * MIB, 3]);

    sixfold("quota --files 3 {}", &[&show]).succeeded();
    assert_eq!(statvfs(&show).unwrap().f_ffree, 0);
    assert_eq!(errno(fs::create_dir(show.join("more"))), Some(Errno::DQUOT));
    sixfold("quota --remove {}", &[&show]).succeeded();
    fs::create_dir(far.join("more")).unwrap();
    fs::rename(show.join("new"), cluster.path(0, "new")).unwrap();
    cluster.start_server(0);
    cluster.tool("heal --wait 60").succeeded();
    cluster.tool("fsck").succeeded();
}

#[test]
fn anybody_sees_a_quota_and_only_root_sets_one() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let home = cluster.path(0, "home");
    fs::create_dir(&home).unwrap();
    std::os::unix::fs::chown(&home, Some(1000), None).unwrap();
    sixfold("quota --bytes 1G {}", &[&home]).succeeded();
    let as_user = |flags: &str| {
        let script =
            format!("exec setpriv --reuid 1000 --regid 1000 --clear-groups /proc/self/fd/0 quota . {flags}");
        let program = File::open(PROGRAM).unwrap();
        Ran::new(Command::new("sh").args(["-c", &script]).current_dir(&home).stdin(program))
    };
    assert!(as_user("").succeeded().contains("0 bytes of 1.0 GB"));
    ["--bytes none", "--remove", "--all"].into_iter().for_each(|it| as_user(it).failed_with(&["needs root"]));
    sixfold("quota {}", &[&cluster.dir]).failed_with(&["not on a Sixfold mount"]);
}

#[test]
fn top_names_the_user_and_the_program_that_write_most() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let log = File::create(cluster.path(0, "log")).unwrap();
    let mut command = Command::new("setpriv");
    command.args("--reuid 4242 --regid 4242 --clear-groups tee".split(' '));
    let mut writer = command.stdin(std::process::Stdio::piped()).stdout(log).spawn().unwrap();
    let (mut input, is_over) = (writer.stdin.take().unwrap(), std::sync::mpsc::channel::<()>());
    std::thread::spawn(move || {
        while is_over.1.recv_timeout(Duration::from_millis(10)) == Err(RecvTimeoutError::Timeout) {
            input.write_all(&[7; 4096]).unwrap();
        }
    });
    eventually("top shows them", || {
        let top: Value = serde_json::from_str(&cluster.tool("top --json").succeeded()).unwrap();
        let first = &top["programs"][0];
        first["uid"] == 4242 && first["command"] == "tee" && first["written_bytes"].as_f64() > Some(0.0)
    });
    drop(is_over.0);
    writer.wait().unwrap();
}
