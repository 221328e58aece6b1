//! A command that changes the volume can be killed, or find its disk full, at any step, and is then simply run again.
//!
//! Each file that a command writes is synced just before it gets its name and just after. So `strace` strikes at the
//! first sync, then in a new try at the second, and so on until the command has no more.

use std::fs;
use std::process::Command;

use sixfold_cluster::{Credential, Volume};
use sixfold_protocol::access::Role;

use crate::support::{BASE_PORT, Cluster, Node, PROGRAM, Ran, eventually};

const BLOWS: [&str; 2] = ["signal=KILL", "error=ENOSPC"];

/// Runs `sixfold` with a blow at its `step`th use of a system call, and says whether that stopped it.
fn is_stopped(line: &str, call: &str, blow: &str, step: usize) -> bool {
    let mut command = Command::new("strace");
    command.args(["--output=/dev/null", &format!("--inject={call}:{blow}:when={step}"), PROGRAM]);
    !Ran::new(command.args(line.split_whitespace())).output.status.success()
}

/// For each step, gets a command from `prepare`, stops it there, runs it again, and has `check` look at the result.
fn interrupt_at_every_step(cluster: &Cluster, mut prepare: impl FnMut() -> String, check: impl Fn()) {
    for blow in BLOWS {
        for step in 1.. {
            let line = prepare();
            if !is_stopped(
                &format!("{line} --volume {}", cluster.volume_file().display()),
                "fsync",
                blow,
                step,
            ) {
                assert!(step > 2, "`{line}` failed to be interrupted");
                break;
            }
            assert!(step < 100, "`{line}` never succeeds");
            cluster.tool(&line).succeeded();
            check();
        }
    }
}

fn volume(cluster: &Cluster) -> Volume {
    Volume::load(&cluster.volume_file()).unwrap()
}

/// Whether a credential is for this volume, and not revoked.
fn is_good(cluster: &Cluster, name: &str) -> bool {
    let (principal, volume) =
        (Credential::load(&cluster.credential(name)).unwrap().principal(), volume(cluster));
    principal.volume == volume.id() && !volume.has_revoked(principal.credential)
}

fn assert_complete(cluster: &Cluster) {
    assert!(volume(cluster).servers().all(|server| is_good(cluster, &Role::Server(server).to_string())));
    for file in fs::read_dir(cluster.dir.join("credentials")).unwrap() {
        assert!(file.unwrap().file_name().to_string_lossy().ends_with(".pem"), "something is left over");
    }
}

fn assert_published(cluster: &Cluster, servers: usize) {
    let shown = cluster.tool("volume show").succeeded();
    assert_eq!(
        shown.matches(&format!("has version {}\n", volume(cluster).version())).count(),
        servers,
        "{shown}"
    );
}

#[test]
fn making_a_volume_can_be_interrupted_anywhere() {
    let place = Cluster::planned();
    let prepare = || {
        fs::remove_dir_all(&place.dir).and_then(|()| fs::create_dir(&place.dir)).unwrap();
        "volume create a b c d e f".into()
    };
    interrupt_at_every_step(&place, prepare, || assert_complete(&place));

    // A finished volume whose file has been mislaid is not taken for an unfinished one.
    fs::remove_file(place.volume_file()).unwrap();
    place.tool("volume create a b c d e f").failed_with(&["exists already"]);
}

#[test]
fn changing_a_volume_can_be_interrupted_anywhere() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let issue = || {
        _ = fs::remove_file(cluster.credential("farm"));
        "credential issue farm".to_string()
    };
    interrupt_at_every_step(&cluster, issue, || assert!(is_good(&cluster, "farm")));

    let revoke = || {
        cluster.tool("credential issue farm").succeeded();
        "credential revoke farm".into()
    };
    interrupt_at_every_step(&cluster, revoke, || {
        assert!(!is_good(&cluster, "farm"));
        assert_published(&cluster, 6);
    });

    cluster.tool("heal --wait 120").succeeded();
    cluster.kill([Node::Server(5)]);
    let principal = || Credential::load(&cluster.credential("server-5")).unwrap().principal();
    let old = std::cell::Cell::new(principal());
    let replace = || {
        old.set(principal());
        format!("volume replace 5 {}:{}", cluster.host, BASE_PORT + 5)
    };
    interrupt_at_every_step(&cluster, replace, || {
        assert!(volume(&cluster).has_revoked(old.get().credential));
        assert_complete(&cluster);
        assert_published(&cluster, 5);
    });

    let sets = std::cell::Cell::new(1);
    let add_set = || {
        let first = BASE_PORT + 6 * sets.replace(sets.get() + 1);
        (first..first + 6)
            .fold("volume add-set".into(), |line, port| format!("{line} {}:{port}", cluster.host))
    };
    interrupt_at_every_step(&cluster, add_set, || {
        assert_eq!(volume(&cluster).sets(), usize::from(sets.get()));
        assert_complete(&cluster);
    });
}

#[test]
fn opening_a_set_can_be_interrupted_once_its_file_is_written() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let added = (6..12).map(|server| format!(" {}:{}", cluster.host, BASE_PORT + server));
    let add_set = format!("volume add-set{}", added.collect::<String>());
    cluster.tool(&add_set).succeeded();
    cluster.dev("up --mounts 0").succeeded();
    for step in [1, 2] {
        assert!(is_stopped(
            &format!("volume open --volume {}", cluster.volume_file().display()),
            "fsync",
            BLOWS[0],
            step
        ));
    }
    cluster.tool("volume open").succeeded();
    assert_eq!(volume(&cluster).open_sets(), 2);
    assert!(cluster.tool(&add_set).succeeded().contains("set 1 already"));
    assert_eq!(volume(&cluster).sets(), 2);
    assert_published(&cluster, 12);
}

/// The first try is killed while it makes the volume, and the next ones just after each has started one more server.
#[test]
fn starting_a_cluster_can_be_interrupted() {
    let cluster = Cluster::planned();
    let flags = format!("up --sets 1 --mounts 1 --host {} --base-port {BASE_PORT}", cluster.host);
    let line = format!("dev {flags} --dir {}", cluster.dir.display());
    assert!(is_stopped(&line, "fsync", BLOWS[0], 7));
    // A parent reads from a socket to learn that its child has run the program.
    for _ in 0..3 {
        assert!(is_stopped(&line, "recvfrom", BLOWS[0], 1));
    }
    eventually("each child has written its pid", || {
        (0..3).all(|server| cluster.pid(Node::Server(server)).is_some())
    });
    cluster.dev(&flags).succeeded();
    fs::write(cluster.path(0, "file"), "text").unwrap();
}
