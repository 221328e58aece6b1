//! The packages install, with all that the manual says they have.

use std::path::Path;
use std::process::Command;

use crate::posix::may_switch_user;
use crate::support::{Cluster, PROGRAM, Ran, unshare};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[test]
fn the_debian_package_installs() {
    install("deb");
}

#[test]
fn the_rpm_installs() {
    install("rpm");
}

fn install(kind: &str) {
    if !may_switch_user() {
        return;
    }
    let place = Cluster::planned();
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/packages.sh");
    let mut command = unshare("--mount --net --pid --mount-proc --kill-child timeout 600");
    Ran::new(command.arg(script).args([SOURCE, PROGRAM]).arg(&place.dir).arg(kind)).succeeded();
}

/// That is the glibc of Rocky 9 and its kin.
#[test]
fn the_program_needs_no_more_than_glibc_2_34() {
    let minor_release = |command: &mut Command| -> u32 {
        Ran::new(command).succeeded().trim().split('.').nth(1).unwrap().parse().unwrap()
    };
    if minor_release(Command::new("getconf").arg("GNU_LIBC_VERSION")) >= 38 {
        return eprintln!("skipped: what is built with glibc 2.38 or later needs that release's `strtol`");
    }
    let needed = minor_release(Command::new(Path::new(SOURCE).join("packaging/glibc-needed")).arg(PROGRAM));
    assert!(needed <= 34, "it needs glibc 2.{needed}; `objdump -T {PROGRAM}` shows for what");
}
