//! What a mount's references do for its programs, also while it is out of touch or its appends race.

use std::fs::{self, File, Permissions};
use std::io::{ErrorKind, Seek, SeekFrom, Write};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use rustix::fs::{MemfdFlags, memfd_create, sendfile};
use rustix::io::ioctl_fionread;

use super::stale_copies::kernel_size;
use super::{shell, together};
use crate::asynchronous_io::Interface;
use crate::support::Cluster;

/// Logs that three machines have open, and to which they have raced to append. The last can only append.
fn raced_logs(cluster: &Cluster) -> [File; 3] {
    let open = |mount| File::options().read(mount < 2).append(true).create(true).open(cluster.path(mount, "log"));
    let logs = [0, 1, 2].map(|mount| open(mount).unwrap());
    together(3, |mount| (0..200).for_each(|_| (&logs[mount]).write_all(b"line").unwrap()));
    assert!(kernel_size(&logs[0]) > 2400, "the appends have not raced");
    logs
}

#[test]
fn no_read_by_a_racing_appender_ends_early() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    let [first, mut second, mut third] = raced_logs(&cluster);
    let mut size = 2400;
    for length in [1, 40_000, 23_135, 1, 200_000, 7] {
        third.write_all(&vec![b'x'; length]).unwrap();
        size += length as u64;
        for interface in Interface::all() {
            assert_eq!(interface.read(&first, &mut [0; 9], size - 1), Ok(1));
        }
        assert_eq!(first.metadata().unwrap().len(), size);
    }
    let sink = memfd_create("sink", MemfdFlags::CLOEXEC).unwrap();
    assert_eq!(sendfile(&sink, &first, Some(&mut (size - 5)), 4096), Ok(5));
    assert_eq!(second.seek(SeekFrom::End(0)).unwrap(), size);
}

#[test]
fn an_appender_gets_exact_positions_again_under_a_lock_or_once_the_file_is_quiet() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    let logs = raced_logs(&cluster);
    let append = |mut log: &File| log.write_all(b"line").and_then(|()| log.stream_position()).unwrap();
    append(&logs[2]);
    logs[0].lock().unwrap();
    assert_eq!(append(&logs[0]), 2408);
    sleep(Duration::from_millis(10_500));
    assert_eq!([2, 1, 2].map(|mount| append(&logs[mount])), [2412, 2416, 2420]);
    (&logs[1]).rewind().unwrap();
    assert_eq!(ioctl_fionread(&logs[1]), Ok(2420));
}

#[test]
fn a_running_program_is_busy_in_every_way_and_no_longer_than_it_runs() {
    let cluster = Cluster::up("--sets 1");
    shell(&cluster.path(1, ""), "cp /bin/sleep .");
    let path = cluster.path(1, "sleep");
    let error_of = |options: &mut fs::OpenOptions| options.open(&path).err().map(|error| error.kind());
    for round in 0..20 {
        fs::set_permissions(&path, Permissions::from_mode(0o755)).unwrap();
        let mut running = Command::new(cluster.path(0, "sleep")).arg("60").spawn().unwrap();
        if round % 2 == 1 {
            fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        }
        let errors = [error_of(File::options().append(true)), error_of(File::options().write(true).truncate(true))];
        let truncate = Command::new("perl").args(["-e", "truncate($ARGV[0], 0) or exit $!"]).arg(&path).status();
        running.kill().and_then(|()| running.wait()).unwrap();
        assert_eq!(errors, [Some(ErrorKind::ExecutableFileBusy); 2]);
        assert_eq!(truncate.unwrap().code(), Some(libc::ETXTBSY));
        shell(&cluster.path(1, ""), ": >> sleep");
    }
}

/// A shell has the descriptor, since the other tests' children could inherit one of this process.
#[test]
fn a_file_cannot_be_run_while_another_machine_has_it_open_for_writing() {
    let cluster = Cluster::up("--sets 1");
    let script = "for round in $(seq 20); do
        exec 3>mnt/1/$round; cat /bin/true >&3; chmod +x mnt/$((round % 2))/$round
        mnt/0/$round 3>&- 2>&1 | grep -q 'Text file busy' || exit 1
        exec 3>&-; mnt/0/$round || exit 2
    done";
    shell(&cluster.dir, script);
}
