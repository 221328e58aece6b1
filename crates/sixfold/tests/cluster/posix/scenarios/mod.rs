//! Real programs that race on three mounts, and may say only what they say on a local disk.
//!
//! Each scenario is a script beside this file, written with the functions of `prelude.sh`. It passes if it succeeds and
//! prints nothing but the messages that it tolerates. It runs first on a local directory, where a failure means that
//! the script demands too much, and then on the mounts.

use std::fs;
use std::path::Path;
use std::time::Instant;

use super::together;
use crate::support::{Cluster, unshare};

/// Docker's default set. It lacks `CAP_DAC_READ_SEARCH` and `CAP_SYS_ADMIN`, among others.
const AS_CONTAINER_ROOT: &str = "setpriv --inh-caps -all --bounding-set -all,+audit_write,+chown,+dac_override,\
    +fowner,+fsetid,+kill,+mknod,+net_bind_service,+net_raw,+setfcap,+setgid,+setpcap,+setuid,+sys_chroot";

/// The limit only turns a hang into a failure.
const TIME_LIMIT: &str = "300s";
const LINES_SHOWN_MAX: usize = 20;

/// Whom the programs run as, and the command that makes them so.
///
/// If the test is not run by root, all three are the person who runs it, with different capabilities in a user
/// namespace. Then no file belongs to anybody else.
fn identities() -> [(&'static str, &'static str); 3] {
    let as_user = if rustix::process::geteuid().is_root() {
        "setpriv --reuid 1234 --regid 1234 --groups 60"
    } else {
        "unshare --map-user 1234 --map-group 1234"
    };
    [("user", as_user), ("root", "env"), ("container-root", AS_CONTAINER_ROOT)]
}

/// Runs `script` on three `views` of one directory, which are relative to `dir`. Gives what went wrong, if anything.
fn run(script: &str, dir: &Path, views: [String; 3], become_identity: &str) -> Option<String> {
    let began = Instant::now();
    // The PID namespace ends whatever a failed script leaves running, and the mount namespace takes its mounts away.
    let output = unshare("--mount --pid --fork --kill-child --mount-proc timeout --verbose")
        .args([TIME_LIMIT, "bash", "-c", &[include_str!("prelude.sh"), script].concat(), "scenario"])
        .args(&views)
        .current_dir(dir)
        .env_clear()
        .env("PATH", std::env::var_os("PATH").unwrap())
        .env("BECOME_IDENTITY", become_identity)
        .env("HAS_OTHER_USERS", rustix::process::geteuid().is_root().to_string())
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    let (tolerated, mut wrong): (Vec<_>, Vec<_>) =
        text.lines().partition(|line| line.starts_with("tolerated: "));
    println!("{}: {:.1?}, {} messages tolerated", views[0], began.elapsed(), tolerated.len());
    let heading = format!("{}: {}, and {} unexpected lines", views[0], output.status, wrong.len());
    wrong.truncate(LINES_SHOWN_MAX);
    (!output.status.success() || !wrong.is_empty()).then(|| format!("{heading}\n{}\n", wrong.join("\n")))
}

/// Each identity has mounts of its own, since a rename anywhere on a mount can keep its kernel from following a move.
fn check(script: &str) {
    let (cluster, identities) = (Cluster::up("--sets 1 --mounts 9"), identities());
    let run_all = |top: fn(usize) -> String| {
        together(identities.len(), |index| {
            let (name, become_identity) = identities[index];
            let views = [0, 1, 2].map(|view| format!("{}/{name}", top(3 * index + view)));
            fs::create_dir_all(cluster.dir.join(&views[0])).unwrap();
            run(script, &cluster.dir, views, become_identity)
        })
    };
    let outcomes = [run_all(|_| "local".into()), run_all(|mount| format!("mnt/{mount}"))];
    let failures: Vec<_> = outcomes.into_iter().flatten().flatten().collect();
    assert!(failures.is_empty(), "\n{}", failures.join("\n"));
}

#[test]
fn each_job_that_mv_claims_has_one_winner_and_the_losers_unmount_nothing() {
    check(include_str!("claims.sh"));
}

#[test]
fn a_chmod_or_chown_that_takes_no_right_away_disturbs_no_program() {
    check(include_str!("permissions.sh"));
}

#[test]
fn a_shell_goes_on_working_in_a_directory_that_another_machine_moves() {
    check(include_str!("shells.sh"));
}

#[test]
fn find_du_tar_and_rsync_miss_only_what_moves_while_they_walk() {
    check(include_str!("walks.sh"));
}

#[test]
fn files_in_use_keep_their_identity_while_cp_makes_farms_of_hard_links() {
    check(include_str!("link_farms.sh"));
}

#[test]
fn a_file_that_is_being_replaced_is_never_missing_or_mixed() {
    check(include_str!("replaces.sh"));
}

#[test]
fn racing_git_pushes_lose_no_commit() {
    check(include_str!("pushes.sh"));
}
