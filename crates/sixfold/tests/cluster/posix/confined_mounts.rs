//! Mounts that squash root, and mounts of one folder.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::time::{Duration, Instant};

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{Access, AtFlags, OFlags};
use rustix::io::Errno;

use super::extra_mount::ExtraMount;
use super::{errno, may_switch_user, shell};
use crate::gateways::Handle;
use crate::restores::{make_dir, two_sets_with};
use crate::support::{Cluster, Node, sixfold};

const FAILS: &str = r#"fails() { if "$@" 2>/dev/null; then echo "$* has worked" >&2; exit 1; fi; }"#;

#[test]
fn a_squashed_root_can_do_only_what_nobody_can() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let mount = ExtraMount::start(&cluster, &["--root-squash"]);
    let set_up = "mkdir -m 1777 tmp; mkdir -m 770 closed; touch closed/file tmp/{secret,program,theirs}
        chmod 660 tmp/secret; chmod 4777 tmp/program; chown 5 tmp/theirs; setfattr -n trusted.mark tmp/theirs";
    shell(&cluster.path(0, ""), set_up);
    let tries = "fails touch new; fails ls closed; fails stat closed/file; cd tmp; fails cat secret
        fails chmod 777 theirs; fails chown 6 theirs; fails rm theirs; fails mv theirs moved; fails touch theirs
        fails truncate -s 1 theirs; fails setfacl -m u:0:rw theirs; fails setfattr -n user.mark theirs
        fails setpriv --reuid 5 --regid 0 --groups 0 cat secret
        fails setpriv --reuid 5 --inh-caps +dac_override --ambient-caps +dac_override cat secret
        fails mknod disk b 8 0; touch mine; mkdir dir; fails chown 0 mine; fails setfattr -n trusted.mark mine
        echo >> program; setpriv --reuid 5 chmod 600 theirs; getfattr -m - theirs; stat -c '%a %u %g' program theirs
        stat -c '%u %g' mine dir";
    let seen = shell(&mount.path, &format!("{FAILS}; {tries}"));
    assert_eq!(seen, "777 0 0\n600 5 0\n65534 65534\n65534 65534\n");
}

#[test]
fn a_squashed_root_passes_no_check_that_only_the_kernel_makes() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let mount = ExtraMount::start(&cluster, &["--root-squash"]);
    let set_up = "chmod 777 .; mkdir -m 700 closed; mkfifo -m 600 private; mkfifo -m 666 public
        touch secret; chmod 600 secret; chown 5 private";
    shell(&cluster.path(0, ""), set_up);
    // A socket's path must be short.
    let top = File::open(&mount.path).unwrap();
    let path = |name| format!("/proc/self/fd/{}/{name}", top.as_raw_fd());
    let _listener = UnixListener::bind(path("socket")).unwrap();
    UnixStream::connect(path("socket")).unwrap();
    shell(&cluster.path(0, ""), "chown 5 socket; chmod 600 socket");
    assert_eq!(errno(UnixStream::connect(path("socket"))), Errno::ACCESS);
    assert_eq!(errno(File::options().read(true).write(true).open(path("private"))), Errno::ACCESS);
    let watches = inotify::init(CreateFlags::empty()).unwrap();
    for name in ["closed", "secret"] {
        assert_eq!(inotify::add_watch(&watches, path(name), WatchFlags::ALL_EVENTS), Err(Errno::ACCESS));
    }
    let tries = "fails cd closed; fails test -r secret; fails test -x closed; test -e secret -a -d closed -a -w public
        exec 3<>public; setpriv --reuid 5 sh -c 'exec 3<>private'; stat private socket closed
        if grep -q 1 /proc/sys/fs/protected_hardlinks; then fails ln secret stolen; fi; touch mine; ln mine too";
    shell(&mount.path, &format!("{FAILS}; {tries}"));
}

#[test]
#[ignore = "known issue: root-squash-leaks"]
fn a_squashed_root_is_not_told_that_it_may_write_to_a_directory_that_it_may_only_search() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let mount = ExtraMount::start(&cluster, &["--root-squash"]);
    shell(&cluster.path(0, ""), "mkdir -m 711 dir");
    assert!(
        rustix::fs::access(mount.path.join("dir"), Access::WRITE_OK).is_err(),
        "root has passed the check"
    );
}

#[test]
fn a_handle_of_a_cached_file_leads_out_of_no_subfolder() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 2 --mounts 1");
    let whole = cluster.path(0, "");
    shell(&whole, "mkdir -p show/shot/tools archive; cd show; touch lone moved shot/deep shot/tools/sealed");
    sixfold("seal {}", &[&whole.join("show/shot/tools")]).succeeded();
    let mount = ExtraMount::start(&cluster, &["--subfolder", "show"]);
    let (top, opened) = (File::open(&mount.path).unwrap(), File::open(mount.path.join("shot/deep")).unwrap());
    let names = ["moved", "lone", "shot/deep", "shot/tools/sealed", "shot/tools"];
    let [moved, outside @ ..] = names.map(|name| Handle::of(&mount.path.join(name)));
    let paths = outside.each_ref().map(|handle| handle.open_beside(&top, libc::O_PATH).unwrap());
    outside.iter().for_each(|handle| drop(handle.open(&mount.path).unwrap()));
    shell(&whole, "mv show/lone show/shot archive; mkdir show/new; mv show/moved show/new");

    assert_eq!(moved.read(&mount.path).as_deref(), Ok(""));
    for (handle, name) in outside.iter().zip(&names[1..]) {
        assert_eq!(handle.open(&mount.path).err(), Some(Some(libc::ESTALE)), "{name}");
    }
    let lone = format!("/proc/self/fd/{}", paths[0].as_raw_fd());
    assert_eq!(errno(fs::metadata(&lone)), Errno::STALE);
    assert_eq!(rustix::fs::chmod(&lone, 0o777.into()), Err(Errno::STALE));
    assert_eq!(rustix::fs::linkat(&top, &lone, &top, "back", AtFlags::SYMLINK_FOLLOW), Err(Errno::STALE));
    opened.metadata().unwrap();
}

#[test]
#[ignore = "known issue: tops-share-a-handle"]
fn the_handle_of_a_subfolders_top_opens_no_other_directory() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    shell(&cluster.path(0, ""), "mkdir show");
    let mount = ExtraMount::start(&cluster, &["--subfolder", "show"]);
    let opened = Handle::of(&mount.path).open(&cluster.path(0, "")).map(|dir| dir.metadata().unwrap().ino());
    assert!(
        opened.is_err() || opened == Ok(mount.path.metadata().unwrap().ino()),
        "another directory has opened"
    );
}

/// The handle of a node that another user has had the kernel look up, beneath a directory that is closed to root.
fn handle_of_anothers(mount: &ExtraMount, name: &str) -> (Handle, File) {
    let find = || {
        rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(5)).unwrap();
        let path = mount.path.join(name);
        (Handle::of(&path), rustix::fs::open(&path, OFlags::PATH, 0.into()).unwrap().into())
    };
    std::thread::scope(|scope| scope.spawn(find).join().unwrap())
}

#[test]
fn a_handle_takes_a_squashed_root_to_no_file_in_a_closed_directory() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let mount = ExtraMount::start(&cluster, &["--root-squash"]);
    shell(
        &cluster.path(0, ""),
        "mkdir -p private/tools; touch private/{notes,tools/sealed}; chown 5 private; chmod 700 private",
    );
    sixfold("seal {}", &[&cluster.path(0, "private/tools")]).succeeded();
    cluster.tool("snapshot create a").succeeded();
    for name in ["private/notes", "private/tools/sealed", ".snapshots/a/private/notes"] {
        let (handle, _cached) = handle_of_anothers(&mount, name);
        assert_eq!(handle.read(&mount.path), Err(Some(libc::ESTALE)), "{name}");
    }
}

#[test]
fn a_squashed_root_that_works_below_a_closed_folder_reads_its_sealed_files() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let mount = ExtraMount::start(&cluster, &["--root-squash"]);
    shell(&cluster.path(0, ""), "umask 022; mkdir -p home/project/tools; touch home/project/tools/sealed");
    sixfold("seal {}", &[&cluster.path(0, "home/project/tools")]).succeeded();
    let home = cluster.path(0, "home");
    let script =
        format!("chown 5 {0} && chmod 700 {0} && cat tools/sealed tools/sealed tools/sealed", home.display());
    shell(&mount.path.join("home/project"), &script);
}

#[test]
#[ignore = "known issue: root-squash-leaks"]
fn a_handle_takes_a_squashed_root_to_no_directory_in_a_closed_one() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let mount = ExtraMount::start(&cluster, &["--root-squash"]);
    shell(&cluster.path(0, ""), "mkdir -p private/open; chown 5 private; chmod 700 private");
    let (handle, _cached) = handle_of_anothers(&mount, "private/open");
    assert!(handle.open(&mount.path).is_err(), "root has opened the directory");
}

#[test]
fn a_program_cannot_go_on_in_a_tree_that_has_left_the_mounted_folder() {
    let cluster = Cluster::up("--sets 2 --mounts 1");
    shell(&cluster.path(0, ""), "mkdir -p show/shot/a/b archive; touch show/shot/a/b/old");
    let mount = ExtraMount::start(&cluster, &["--subfolder", "show"]);
    let steps = "cd shot/a/b; mv $whole/show/shot $whole/archive; echo secret > $whole/archive/shot/a/b/new
        fails cat new; fails cat ../b/new; fails touch mine; fails rm old; fails ls
        mv $whole/archive/shot $whole/show/back; ls";
    assert_eq!(
        shell(&mount.path, &format!("{FAILS}; whole={:?}; {steps}", cluster.path(0, ""))),
        "new\nold\n"
    );
}

#[test]
fn a_mount_of_a_folder_stays_with_it_and_shows_nothing_outside() {
    let cluster = Cluster::up("--sets 2 --mounts 1");
    shell(&cluster.path(0, ""), "mkdir -p shows/one/{a/shot/deep,b} shows/two; echo old > shows/one/file");
    let mount = ExtraMount::start(&cluster, &["--subfolder", "/shows/one/"]);
    let steps = r#"
        ls; test $(stat -c %i .) = $(stat -c %i $whole/shows/one)
        exec 3<file; echo new >> $whole/shows/one/file; cat <&3
        chmod 750 $whole/shows/one; stat -c %a .
        mv $whole/shows/one $whole/moved; touch made; test -f $whole/moved/made
        top=$PWD; cd a/shot; mv $whole/moved/a/shot $whole/moved/b; test .. -ef $top/b
        cd deep; mv $whole/moved/b/shot $whole/shows/two; fails ls ../..
        mv $whole/moved $whole/shows/two/shot/deep; fails ls moved/made; cd $top; ls made
        rm -r $whole/shows; fails touch late"#;
    let seen = shell(&mount.path, &format!("{FAILS}; whole={:?}; {steps}", cluster.path(0, "")));
    assert_eq!(seen, "a\nb\nfile\nold\nnew\n750\nmade\n");
}

#[test]
fn only_a_folder_that_is_named_outright_can_be_mounted() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    shell(&cluster.path(0, ""), "mkdir dir; touch file; ln -s dir link");
    let at = cluster.dir.join("at");
    fs::create_dir(&at).unwrap();
    for folder in ["missing", "file", "file/below", "link", "dir/.."] {
        sixfold(&format!("mount --subfolder {folder} --volume {{}} {{}}"), &[&cluster.volume_file(), &at])
            .failed_with(&[folder, "no symlink"]);
    }
}

#[test]
#[ignore = "known issue: subfolder-escape"]
fn nor_can_it_go_on_while_the_set_of_a_folder_above_is_down() {
    let (cluster, [show, archive]) = two_sets_with("--mounts 1");
    let shot = make_dir(&show, 1);
    let inner = make_dir(&make_dir(&shot, 0), 0);
    let mount = ExtraMount::start(&cluster, &["--subfolder", show.file_name().unwrap().to_str().unwrap()]);
    let held = File::open(mount.path.join(inner.strip_prefix(&show).unwrap())).unwrap();
    fs::rename(shot, archive.join("shot")).unwrap();
    cluster.kill((6..12).map(Node::Server));
    let written = fs::write(format!("/proc/self/fd/{}/frame", held.as_raw_fd()), "");
    assert!(written.is_err(), "a file was made outside the mounted folder");
}

#[test]
#[ignore = "known issue: subfolder-crawls-while-another-set-is-down"]
fn a_job_on_a_sound_set_keeps_its_pace_while_the_set_of_a_folder_above_is_down() {
    let (cluster, [show, _]) = two_sets_with("--mounts 1");
    let shot = make_dir(&show, 1);
    let frame = (0..4).fold(shot.clone(), |dir, _| make_dir(&dir, 1)).join("frame");
    fs::write(&frame, "pixels").unwrap();
    let mount = ExtraMount::start(&cluster, &["--subfolder", show.file_name().unwrap().to_str().unwrap()]);
    let held = File::open(mount.path.join(shot.file_name().unwrap())).unwrap();
    let path = format!("/proc/self/fd/{}/{}", held.as_raw_fd(), frame.strip_prefix(&shot).unwrap().display());
    let time_read = |_| {
        let began = Instant::now();
        assert_eq!(fs::read(&path).unwrap(), b"pixels");
        began.elapsed()
    };
    time_read(0);
    cluster.kill((0..6).map(Node::Server));
    std::thread::sleep(Duration::from_secs(10));
    let least = (0..3).map(time_read).min().unwrap();
    assert!(least < Duration::from_secs(1), "each read took {least:?} or more");
}

const OVERLAY: &str = "mkdir seen above; mount -t tmpfs none above; mkdir above/{upper,work}
    mount -t overlay none -o lowerdir=$lower,upperdir=above/upper,workdir=above/work seen
    top=$PWD; trap 'umount -l $top/{seen,above}' EXIT; cd seen; as_5='setpriv --reuid 5 --regid 5 --clear-groups'";

#[test]
#[ignore = "known issue: overlay-refuses-what-is-allowed"]
fn an_owner_is_told_that_it_may_write_through_an_overlay_on_a_mount_that_squashes_root() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let mount = ExtraMount::start(&cluster, &["--root-squash"]);
    shell(&cluster.path(0, ""), "touch own; chown 5:5 own; chmod 644 own");
    let ask = format!("lower={}; {OVERLAY}; $as_5 test -w own || echo refused", mount.path.display());
    assert_eq!(shell(&cluster.dir, &ask), "", "a false refusal");
}

#[test]
#[ignore = "known issue: overlay-refuses-what-is-allowed"]
fn a_reader_through_an_overlay_is_not_refused_while_another_users_entry_changes() {
    let cluster = Cluster::up("--sets 1");
    shell(&cluster.path(0, ""), "touch lib; chown 7:7 lib; chmod 640 lib; setfacl -m u:5:r lib");
    let race = "for user in {100..300}; do setfacl --set u::rw,u:5:r,u:$user:r,g::r,o::- ../mnt/1/lib; done &
        $as_5 sh -c 'while [ -e /proc/$0/fd ]; do true < lib || { echo refused; break; }; done' $! & wait";
    assert_eq!(shell(&cluster.dir, &format!("lower=mnt/0; {OVERLAY}; {race}")), "", "a false refusal");
}

#[test]
fn an_overlay_copies_trusted_attributes_up_for_a_root_without_its_powers() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    shell(&cluster.path(0, ""), "mkdir -p dir/child; setfattr -n trusted.tag -v 1 dir");
    let steps =
        "setpriv --bounding-set=-sys_admin rmdir dir/child; getfattr -n trusted.tag dir >&2 || echo gone";
    assert_eq!(shell(&cluster.dir, &format!("lower=mnt/0; {OVERLAY}; {steps}")), "", "the attribute");
}

#[test]
fn so_it_does_for_an_open_through_a_ring() {
    const OPEN: &str = "import ctypes, mmap, struct
libc, parameters, name = ctypes.CDLL(None), (ctypes.c_uint * 30)(), ctypes.create_string_buffer(b'file')
ring = libc.syscall(425, 1, parameters)
queue, entries = mmap.mmap(ring, 4096), mmap.mmap(ring, 64, offset=1 << 28)
entries[:32] = struct.pack('B3xiQQII', 18, -100, 0, ctypes.addressof(name), 0, 1)
queue[parameters[11]] = 1
assert libc.syscall(426, ring, 1, 1, 1, None, None) == 1";
    if !crate::asynchronous_io::has_rings() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let program = cluster.dir.join("open.py");
    std::fs::write(&program, OPEN).unwrap();
    shell(&cluster.path(0, ""), "touch file; setfattr -n trusted.tag -v 1 file");
    let steps = format!(
        "setpriv --bounding-set=-sys_admin python3 {program:?} && getfattr -n trusted.tag file >&2 || echo gone"
    );
    assert_eq!(shell(&cluster.dir, &format!("lower=mnt/0; {OVERLAY}; {steps}")), "");
}
