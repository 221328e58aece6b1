//! What `dev`, `status`, `heal` and `bench` promise to the people and scripts that run them.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::TcpStream;
use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::{BASE_PORT, Cluster, Node, eventually, sixfold};

fn is_mounted(cluster: &Cluster, mount: usize) -> bool {
    fs::read_to_string("/proc/mounts").unwrap().contains(&format!("cluster-{}/mnt/{mount} ", cluster.host))
}

#[test]
fn status_and_heal_succeed_only_when_every_server_is_up_and_in_sync() {
    let cluster = Cluster::up("--mounts 0");
    cluster.tool("heal --wait 120").succeeded();
    assert!(cluster.tool("status").succeeded().contains("Your data is safe"));

    cluster.kill([Node::Server(7)]);
    // A process that is dying keeps its port for a moment, and resets whoever connects.
    eventually("its port closes", || {
        let attempt = TcpStream::connect(format!("{}:{}", cluster.host, BASE_PORT + 7));
        attempt.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    });
    cluster.tool("status").failed_with(&[
        "set 0: healthy",
        "set 1: degraded",
        "refused",
        "Next: start server 7",
    ]);
    cluster.tool("heal --wait 1").failed_with(&["not healed", "no answer from server 7"]);
    cluster.signal(Node::Server(8), Signal::STOP);
    let report: Value = serde_json::from_slice(&cluster.tool("status --json").output.stdout).unwrap();
    assert_eq!(report["condition"], "read-only");
    assert_eq!(report["sets"][1]["servers"][2]["in_sync"], false);

    cluster.signal(Node::Server(8), Signal::CONT);
    cluster.dev("start --servers").succeeded();
    cluster.tool("heal --wait 120").succeeded();
    cluster.tool("status").succeeded();
}

#[test]
fn a_mount_that_is_told_to_stop_ends_even_with_a_file_open_and_unmounts_without() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    fs::write(cluster.path(0, "note"), "kept").unwrap();
    let _open = File::open(cluster.path(0, "note")).unwrap();
    for mount in [0, 1] {
        cluster.signal(Node::Client(mount), Signal::TERM);
        eventually("the mount's process ends", || cluster.pid(Node::Client(mount)).is_none());
    }
    assert!(sixfold_fuse::is_dead_mount(&cluster.dir.join("mnt/0")));
    assert!(!is_mounted(&cluster, 1));
    assert_eq!(fs::read_to_string(cluster.path(2, "note")).unwrap(), "kept");
}

#[test]
fn down_clears_dead_and_paused_nodes_and_spares_a_stranger_with_an_old_pid() {
    let cluster = Cluster::up("--sets 1");
    cluster.kill([Node::Server(0), Node::Client(0)]);
    cluster.signal(Node::Server(1), Signal::STOP);
    cluster.signal(Node::Client(1), Signal::STOP);
    let mut stranger = Command::new("sleep").arg("600").spawn().unwrap();
    fs::write(cluster.pid_file(Node::Server(0)), stranger.id().to_string()).unwrap();

    cluster.dev("down").succeeded();
    let was_spared = stranger.try_wait().unwrap().is_none();
    stranger.kill().and_then(|()| stranger.wait()).unwrap();
    assert!(was_spared);
    assert!((0..6).all(|server| cluster.pid(Node::Server(server)).is_none()));
    assert!((0..2).all(|mount| cluster.pid(Node::Client(mount)).is_none() && !is_mounted(&cluster, mount)));
}

#[test]
fn bench_starts_and_removes_a_cluster_of_its_own_and_counts_what_peak_costs_it() {
    let place = Cluster::planned();
    let line = "bench peak --seconds 1 --clients 3 --library 160 --sets 1 --json --dir {}";
    let report: Value = serde_json::from_str(&sixfold(line, &[&place.dir]).succeeded()).unwrap();
    for cost in ["mount_us", "server_us", "fuse_requests", "messages", "log_entries", "syncs"] {
        assert!(report["costs_per_operation"][cost].as_f64() > Some(0.0), "{cost} in {report}");
    }
    assert!(report["floor"]["kinds"]["hot-write"]["served"].as_u64() > Some(0), "{report}");
    assert_eq!(place.dir.read_dir().unwrap().count(), 0);
}

#[test]
fn bench_pauses_a_server_under_its_load_and_tells_the_longest_call() {
    let place = Cluster::planned();
    let line = "bench rename --seconds 4 --clients 3 --sets 1 --fault pause --json --dir {}";
    let servers = || {
        let folders = fs::read_dir(&place.dir)
            .unwrap()
            .flat_map(|own| fs::read_dir(own.unwrap().path().join("server")));
        let pid = |folder: fs::DirEntry| {
            Pid::from_raw(fs::read_to_string(folder.path().join("pid")).ok()?.trim().parse().ok()?)
        };
        Vec::from_iter(folders.flatten().flatten().filter_map(pid))
    };
    let is_paused = |pid: &Pid| {
        fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero())).is_ok_and(|it| it.contains(") T "))
    };
    let ran = thread::scope(|scope| {
        let bench = scope.spawn(|| sixfold(line, &[&place.dir]));
        eventually("the bench pauses a server", || servers().iter().any(is_paused));
        // A set can pass one paused server over in under 200 ms. With a second, every change must wait.
        let second = servers().into_iter().find(|pid| !is_paused(pid)).unwrap();
        kill_process(second, Signal::STOP).unwrap();
        thread::sleep(Duration::from_millis(500));
        kill_process(second, Signal::CONT).unwrap();
        bench.join().unwrap()
    });
    let report: Value = serde_json::from_str(&ran.succeeded()).unwrap();
    assert!(report["all"]["own_max_ms"].as_f64() > Some(200.0), "{report}");
    assert_eq!(place.dir.read_dir().unwrap().count(), 0);
}

#[test]
fn bench_adds_a_round_trip_to_its_cluster_and_its_floor_and_slows_a_server() {
    let place = Cluster::planned();
    let line = "bench peak --seconds 1 --clients 3 --library 160 --sets 1 --round-trip 5000 --slow-server 2 --json --dir {}";
    let report: Value = serde_json::from_str(&sixfold(line, &[&place.dir]).succeeded()).unwrap();
    for figures in [&report["headline"], &report["floor"]["headline"]] {
        assert!(figures["p50_ms"].as_f64() > Some(5.0), "{report}");
    }
    let server_cores = report["server_cores"].as_array().unwrap();
    assert!(server_cores.len() == 6 && server_cores.iter().all(|it| it.as_f64() > Some(0.0)), "{report}");
    sixfold("bench lone --sets 1 --slow-server 6 --dir {}", &[&place.dir]).failed_with(&["has no server 6"]);
    assert_eq!(place.dir.read_dir().unwrap().count(), 0);
}

#[test]
fn bench_loads_the_servers_without_fuse_on_its_own_cluster_and_on_a_running_one() {
    let place = Cluster::planned();
    let line = "bench peak --without-fuse --seconds 3 --clients 6 --library 160 --sets 1 --json --dir {}";
    let report: Value = serde_json::from_str(&sixfold(line, &[&place.dir]).succeeded()).unwrap();
    let costs = &report["costs_per_operation"];
    assert!(costs["messages"].as_f64() > Some(0.0) && costs["fuse_requests"].is_null(), "{report}");

    let cluster = Cluster::up("--sets 1 --mounts 1");
    for workload in ["flock --writers 3", "rotation --writers 3", "smallfiles"] {
        let report = cluster.tool(&format!("bench {workload} --without-fuse --seconds 1 --json")).succeeded();
        let report: Value = serde_json::from_str(&report).unwrap();
        assert!(report["headline"]["p50_ms"].as_f64() > Some(0.0), "{report}");
    }
    assert_eq!(cluster.path(0, "").read_dir().unwrap().count(), 0);
}

#[test]
fn advice_can_be_pasted_as_it_stands() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    std::fs::write(cluster.path(0, "file"), "work").unwrap();
    cluster.dev("down").succeeded();
    (0..3).for_each(|server| std::fs::remove_dir_all(cluster.data(server)).unwrap());
    cluster.dev("start --servers").succeeded();
    let credential = cluster.dir.join("the admin's $key; true");
    std::fs::copy(cluster.credential("admin"), &credential).unwrap();
    let by_server = format!("status --server {}:{BASE_PORT} --credential {{}}", cluster.host);
    for status in [cluster.tool("status"), crate::support::sixfold(&by_server, &[&credential])] {
        let text = String::from_utf8(status.output.stdout).unwrap();
        let advice = text.split('`').find(|part| part.contains("--salvage")).expect(&text);
        crate::support::Ran::new(std::process::Command::new("sh").args(["-c", advice]))
            .failed_with(&["nothing has been changed"]);
    }
}

#[test]
fn no_guide_restarts_a_second_server_after_a_failed_heal() {
    for guide in [include_str!("../../../../docs/operate.md"), include_str!("../../../../docs/upgrade.md")] {
        let mut loops = guide.split("\nfor host").skip(1).filter_map(|it| Some(it.split_once("\ndone")?.0));
        let restarts = loops.find(|it| it.contains("restart sixfold-server")).unwrap();
        let stand_ins =
            "servers='a b'; ssh() { echo restart; }; install_on() { true; }; sixfold() { false; }";
        let mut bash = std::process::Command::new("bash");
        bash.args(["-c", &format!("{stand_ins}; for host{restarts}\ndone")]);
        assert_eq!(bash.output().unwrap().stdout, b"restart\n");
    }
}
