//! Access lists mean what they do on a local disk, on every mount, from the moment that they are set.

use std::fs::{self, File};
use std::os::unix::fs::chown;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use rustix::fs::{Access, AtFlags, XattrFlags, accessat, fgetxattr, getxattr, setxattr};
use rustix::io::Errno;
use rustix::process::{Gid, Uid};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};

use super::{may_switch_user, shell};
use crate::support::Cluster;

const LIST: &str = "system.posix_acl_access";

/// Makes random changes through descriptor 3, and prints what three users can then do through descriptor 4.
const EXERCISE: &str = r#"
    RANDOM=1 rights=(--- --x -w- -wx r-- r-x rw- rwx rwx rwx)
    as() { (cd /dev/fd/$2; setpriv --reuid $1 --regid 1$1 --groups 2$1,20 sh -c "$3" 2>&1 || true); }
    for round in {1..15}; do
        entries=
        for entry in u: u:2 u:3 g: g:12 g:20 g:23 g:24 m: o: d:u:2 d:g:23 d:g:20 d:m: d:o:; do
            ((RANDOM % 3)) || entries+=$entry:${rights[RANDOM % 10]},
        done
        as 1 3 "mkdir $round; cd $round; chgrp 20 .; chmod $((RANDOM % 2 * 2))777 .; umask 0$((RANDOM % 8))7
                setfacl -m ${entries}u::rwx .; touch f; mkdir d; mkfifo p; ln -s f l; cp -a d copy"
        for change in : "chmod $((RANDOM % 8))$((RANDOM % 8))$((RANDOM % 8)) f d; setfacl -k d; setfacl -b p"; do
            as 1 3 "cd $round; $change"
            as 1 4 "getfacl -nR $round/[cdfp]*; getfattr -hm system $round/*; stat -c '%A %u %g' $round/*"
            for user in 2 3 4; do
                as $user 4 "cd $round || exit; cat f; echo >> f; ls d; mkdir d/$user; chmod 777 d/$user; rmdir d/$user
                            setfacl -m u:$user:r f; test -r p; echo \$?; test -w p; echo \$?"
            done
        done
    done"#;

fn exercise(changed: &Path, tried: &Path) -> String {
    shell(changed, &format!("chmod 777 .; exec 3<. 4<{tried:?}; {EXERCISE}"))
}

#[test]
fn random_lists_grant_and_hand_down_what_they_do_on_a_local_disk() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 2");
    let local = cluster.dir.join("local");
    fs::create_dir(&local).unwrap();
    let (expected, seen) = (exercise(&local, &local), exercise(&cluster.path(0, ""), &cluster.path(1, "")));
    assert!(["Permission denied", "default:mask", "#effective"].iter().all(|it| expected.contains(it)));
    for (line, (seen, expected)) in seen.lines().zip(expected.lines()).enumerate() {
        assert_eq!(seen, expected, "in line {line}");
    }
    assert_eq!(seen.len(), expected.len());
}

/// Runs `work` as an ordinary user who is in the group 5.
fn as_member<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let work = || {
        set_thread_groups(&[]).unwrap();
        set_thread_gid(Gid::from_raw(5)).unwrap();
        set_thread_uid(Uid::from_raw(5)).unwrap();
        work()
    };
    thread::scope(|scope| scope.spawn(work).join().unwrap())
}

/// The values of lists that are given as for `setfacl`.
fn values<const N: usize>(cluster: &Cluster, lists: [&str; N]) -> [Vec<u8>; N] {
    lists.map(|list| {
        shell(&cluster.dir, &format!("mkdir -p sample; setfacl -d --set {list} sample"));
        let mut room = [0; 256];
        let length = getxattr(cluster.dir.join("sample"), "system.posix_acl_default", &mut room).unwrap();
        room[..length].to_vec()
    })
}

#[test]
fn a_change_that_leaves_the_mode_alone_binds_another_mount_at_once() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 2");
    let lists = values(&cluster, ["u::rw,u:5:-,g::-,m::r,o::-", "u::rw,u:5:r,g::-,m::r,o::-"]);
    shell(&cluster.path(0, ""), "touch file; mkdir dir; mkfifo fifo");
    let top = File::open(cluster.path(1, "")).unwrap();
    for name in ["file", "dir", "fifo"] {
        let held = File::options().read(true).write(name != "dir").open(cluster.path(1, name)).unwrap();
        for (list, verdict) in lists.iter().zip([Err(Errno::ACCESS), Ok(())]).cycle().take(20) {
            setxattr(cluster.path(0, name), LIST, list, XattrFlags::empty()).unwrap();
            let mut seen = vec![0; list.len()];
            fgetxattr(&held, LIST, &mut seen[..]).unwrap();
            assert_eq!(seen, *list, "{name}");
            assert_eq!(
                as_member(|| accessat(&top, name, Access::READ_OK, AtFlags::empty())),
                verdict,
                "{name}"
            );
        }
    }
}

#[test]
fn a_check_never_takes_the_mask_of_a_removed_list_for_the_groups_rights() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 2");
    let lists = values(&cluster, ["u::rw,u:6:r,g::-,m::r,o::-", "u::rw,g::-,o::-"]);
    shell(&cluster.path(0, ""), "mkfifo -m 600 fifo");
    chown(cluster.path(0, "fifo"), None, Some(5)).unwrap();
    let (top, is_over) = (File::open(cluster.path(1, "")).unwrap(), AtomicBool::new(false));
    let count_let_in = || {
        let tries = std::iter::repeat_with(|| accessat(&top, "fifo", Access::READ_OK, AtFlags::empty()));
        tries.take_while(|_| !is_over.load(Ordering::Relaxed)).filter(|it| *it != Err(Errno::ACCESS)).count()
    };
    thread::scope(|scope| {
        let checkers = [(); 3].map(|()| scope.spawn(|| as_member(count_let_in)));
        let set = |list: &Vec<u8>| setxattr(cluster.path(0, "fifo"), LIST, list, XattrFlags::empty());
        let changed = lists.iter().cycle().take(300).try_for_each(set);
        is_over.store(true, Ordering::Relaxed);
        assert_eq!((changed, checkers.map(|checker| checker.join().unwrap())), (Ok(()), [0; 3]));
    });
}

#[test]
fn the_longest_list_is_handed_down_and_outlives_every_process() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let set = "seq -f d:u:%g:r 507 | setfacl -M - .; if setfacl -m d:u:508:r .; then exit 1; fi; mkdir dir";
    shell(&cluster.path(0, ""), set);
    cluster.dev("down").succeeded();
    cluster.dev("up").succeeded();
    assert_eq!(shell(&cluster.path(0, ""), "getfacl -n dir | grep -c 'user:[0-9]'"), "1014\n");
}
