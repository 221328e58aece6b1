//! Owners, permissions, links, special files and extended attributes.

use std::fs::{self, File};

use rustix::fs::{XattrFlags, getxattr, getxattr_query, listxattr, removexattr, setxattr};
use rustix::io::Errno;

use super::stale_ends::BlindMount;
use super::unprivileged::blindfolded;
use super::{AS_NOBODY, errno, may_switch_user, shell};
use crate::support::Cluster;

#[test]
fn links_and_special_files_look_the_same_on_every_mount() {
    let cluster = Cluster::up("");
    shell(
        &cluster.path(0, ""),
        "umask 022; mkdir -p a/b a/c; echo text > a/file; ln a/file a/b/second; ln -s ../file a/c/link
         mkfifo a/pipe; touch -d '1969-07-20 20:17:40.123456789 UTC' a/file; mv a/c a/b",
    );
    let seen = shell(&cluster.path(1, "a"), "stat -c '%n %A %h' . b file pipe b/c/link; readlink b/c/link");
    let expected = ". drwxr-xr-x 3\nb drwxr-xr-x 3\nfile -rw-r--r-- 2\npipe prw-r--r-- 1\nb/c/link lrwxrwxrwx 1\n../file\n";
    assert_eq!(seen, expected);
    assert_eq!(
        shell(&cluster.path(1, "a"), "TZ=UTC stat -c %y b/second"),
        "1969-07-20 20:17:40.123456789 +0000\n"
    );
    let numbers = |mount| shell(&cluster.path(mount, ""), "find . -printf '%i %p\n'");
    assert_eq!(numbers(0), numbers(1));
    assert_eq!(errno(File::create(cluster.path(0, &"n".repeat(256)))), Errno::NAMETOOLONG);
    assert_eq!(errno(cluster.path(0, &"n".repeat(256)).metadata()), Errno::NAMETOOLONG);
}

#[test]
fn extended_attributes_are_shared_and_those_that_would_not_be_enforced_are_refused() {
    let cluster = Cluster::up("--sets 1");
    let (ours, theirs) = (cluster.path(0, "file"), cluster.path(1, "file"));
    fs::write(&ours, "").unwrap();
    let mut room = [0; 64];

    assert_eq!(setxattr(&ours, "user.take", b"1", XattrFlags::REPLACE), Err(Errno::NODATA));
    setxattr(&ours, "user.take", b"12", XattrFlags::CREATE).unwrap();
    assert_eq!(setxattr(&theirs, "user.take", b"3", XattrFlags::CREATE), Err(Errno::EXIST));
    assert_eq!(getxattr_query(&theirs, "user.take"), Ok(2));
    assert_eq!(getxattr(&theirs, "user.take", &mut room[..1]), Err(Errno::RANGE));
    assert_eq!((getxattr(&theirs, "user.take", &mut room), &room[..2]), (Ok(2), &b"12"[..]));
    assert_eq!((listxattr(&theirs, &mut room), &room[..10]), (Ok(10), &b"user.take\0"[..]));
    removexattr(&theirs, "user.take").unwrap();
    assert_eq!(getxattr(&ours, "user.take", &mut room), Err(Errno::NODATA));
    assert_eq!(getxattr(&ours, "system.nfs4_acl", &mut room), Err(Errno::OPNOTSUPP));
    assert_eq!(getxattr(&ours, "system.posix_acl_access", &mut room), Err(Errno::NODATA));
}

#[test]
fn a_change_of_permissions_binds_every_mount_at_once() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let try_to_read = || shell(&cluster.path(1, ""), &format!("{AS_NOBODY} cat dir/file || echo denied"));
    for (change, expected) in [
        ("umask 022; mkdir dir; echo text > dir/file", "text\n"),
        ("chmod 600 dir/file", "denied\n"),
        ("chown 65534 dir/file", "text\n"),
        ("chmod 700 dir", "denied\n"),
    ] {
        shell(&cluster.path(0, ""), change);
        assert_eq!(try_to_read(), expected, "after {change}");
    }
}

#[test]
fn a_program_that_an_ordinary_user_changes_is_no_longer_set_id() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let theirs = cluster.path(1, "program");
    for (user, change, expected) in [
        ("", "echo more >&3", "6777\n"),
        (AS_NOBODY, "echo more >&3", "777\n"),
        (AS_NOBODY, "truncate -s 1 program", "777\n"),
        (AS_NOBODY, "true > program", "777\n"),
        (AS_NOBODY, "fallocate -l 9000 program", "777\n"),
        ("", "chown 1 program", "777\n"),
    ] {
        // The bits are set from another machine, after the file has been opened here.
        let script = format!(
            "exec 3>> program; chmod 6777 {theirs:?}; {user} sh -c '{change}'; stat -c %a {theirs:?}"
        );
        assert_eq!(shell(&cluster.path(0, ""), &script), expected, "after {user} {change}");
    }
}

#[test]
fn a_chown_that_names_nobody_drops_the_set_id_bits_but_not_for_a_stranger() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    for (user, setup, expected) in [
        ("", "touch it; chown 1:1 it; chmod 6755 it", "755\n"),
        ("", "touch it; chown 1:1 it; chmod 6745 it", "2745\n"),
        ("", "mkdir it; chmod 6755 it", "6755\n"),
        (AS_NOBODY, "touch it; chown 65534:65534 it; chmod 6755 it", "755\n"),
        (AS_NOBODY, "touch it; chown 65534:1 it; chmod 2745 it", "745\n"),
        (AS_NOBODY, "touch it; chmod 6777 it", "refused\n6777\n"),
    ] {
        let script = format!(
            "rm -rf it; {setup}; {user} chown : it || echo refused; stat -c %a {:?}",
            cluster.path(1, "it")
        );
        assert_eq!(shell(&cluster.path(0, ""), &script), expected, "after {setup}; {user}");
    }
}

#[test]
fn a_hidden_chown_that_names_nobody_is_refused_to_a_stranger() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let blind = BlindMount::under(blindfolded("env"), &cluster, "blind");
    let script = format!("touch it; chmod 6777 it; {AS_NOBODY} chown : it || echo refused; stat -c %a it");
    assert_eq!(shell(&blind.0, &script), "refused\n6777\n");
}
