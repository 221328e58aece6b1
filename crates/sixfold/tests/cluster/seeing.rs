//! `top` and `locks` show who is doing what, and `evict` puts an end to it.

use std::fs::{self, File};
use std::process::Command;
use std::thread;

use serde_json::Value;
use sixfold_cluster::{Connection, Options};
use sixfold_fs::LogError;
use sixfold_protocol::access::Role;
use sixfold_protocol::query::Query;
use sixfold_protocol::{ClientId, InodeId, ServerId};

use crate::support::{Cluster, Node, PROGRAM, Ran, eventually, sixfold, unshare};

fn json(ran: Ran) -> Value {
    serde_json::from_str(&ran.succeeded()).unwrap()
}

fn is_mount(line: &Value, mount: usize) -> bool {
    line["name"].as_str().is_some_and(|name| name.ends_with(&format!("mnt/{mount}")))
}

/// Keeps mount 1 writing to a file for as long as `watch` runs.
fn while_writing(cluster: &Cluster, name: &str, watch: impl FnOnce() + Send) {
    thread::scope(|scope| {
        let watcher = scope.spawn(watch);
        while !watcher.is_finished() {
            fs::write(cluster.path(1, name), "busy").unwrap();
        }
    });
}

#[test]
fn top_names_the_hottest_file_and_the_busiest_client_in_a_real_terminal() {
    let cluster = Cluster::up("");
    fs::create_dir(cluster.path(0, "shots")).unwrap();
    let tmux = |words: &[&str]| {
        // The path of a socket must be short, so it is given from the cluster's folder.
        Ran::new(Command::new("tmux").current_dir(&cluster.dir).args(["-S", "tmux"]).args(words))
    };
    while_writing(&cluster, "shots/\x1b[2Jlog", || {
        eventually("top --json shows them", || {
            let top = json(cluster.tool("top --json"));
            let is_busy = |figure: &Value| figure.as_f64().is_some_and(|figure| figure > 0.0);
            top["files"][0]["path"] == "/shots/?[2Jlog"
                && is_mount(&top["clients"][0], 1)
                && [&top["total"]["written_bytes"], &top["total"]["p99"]].into_iter().all(is_busy)
                && top["servers"].as_array().unwrap().iter().any(|server| is_busy(&server["mean_flush"]))
        });
        cluster.kill([Node::Server(9)]);
        tmux(&["new-session", "-d", "-x", "200", "-y", "24", PROGRAM, "top", "--volume", "volume.toml"])
            .succeeded();
        eventually("the screen shows them", || {
            let screen = tmux(&["capture-pane", "-p"]).succeeded();
            ["/shots/?[2Jlog", "mnt/1", "server 9 down"].iter().all(|phrase| screen.contains(phrase))
        });
    });
    tmux(&["send-keys", "q"]).succeeded();
    eventually("top quits", || !tmux(&["has-session"]).output.status.success());
    cluster.tool("top").failed_with(&["needs a terminal"]);
}

#[test]
fn locks_shows_the_holder_without_disturbing_it() {
    let cluster = Cluster::up("--sets 1");
    while_writing(&cluster, "file", || {
        eventually("the writer has held the lock for a while", || {
            let ran =
                sixfold("locks --json {} --volume {}", &[&cluster.path(0, "file"), &cluster.volume_file()]);
            let locks: Value = serde_json::from_slice(&ran.output.stdout).unwrap_or_default();
            let claim = &locks["claims"][0];
            is_mount(claim, 1)
                && (&claim["held"], &claim["exclusive"]) == (&true.into(), &true.into())
                && claim["seconds"].as_f64() > Some(2.0)
                && is_mount(&locks["users"][0], 1)
        });
    });
    cluster.tool("locks /file/below").failed_with(&["cannot find /file/below", "not a directory"]);
    cluster.tool("locks missing").failed_with(&["cannot find /missing"]);
}

#[test]
fn locks_shows_a_file_lock_as_soon_as_it_has_been_granted() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    for name in 0..10 {
        let file = fs::File::create(cluster.path(0, &name.to_string())).unwrap();
        file.lock().unwrap();
        assert!(cluster.tool(&format!("locks /{name}")).succeeded().contains("holds flock to write"));
    }
}

#[test]
fn locks_finds_a_file_under_a_bind_mount_of_a_subdirectory() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (shot, bound) = (cluster.path(0, "shot"), cluster.dir.join("bound"));
    [&shot, &bound].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
    ["file", "shot/file"].into_iter().for_each(|name| fs::write(cluster.path(0, name), "").unwrap());
    let script = r#"mount --bind "$1" "$2" && "$0" locks --json "$2/file" --volume "$3""#;
    let mut command = unshare("--mount sh -c");
    command.args([script, PROGRAM]).args([shot, bound, cluster.volume_file()]);
    assert_eq!(json(Ran::new(&mut command))["path"], "/shot/file");
}

#[test]
fn locks_refuses_a_path_on_a_mount_of_another_volume() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let locks =
        sixfold("locks {} --volume {}", &[&cluster.path(0, ""), &crate::errors::other_volume(&cluster)]);
    locks.failed_with(&["is on a mount of volume"]);
}

#[test]
fn locks_says_so_if_a_mount_has_too_many_waiters_to_report() {
    let cluster = Cluster::up("--sets 1");
    let holder = File::create(cluster.path(0, "queue")).unwrap();
    holder.lock().unwrap();
    let crowded = || json(cluster.tool("locks --json /queue"))["may_have_more_waits"][0].clone();
    assert!(crowded().is_null());
    let wait = |path| thread::spawn(move || File::open(path)?.lock());
    let waiters: Vec<_> = (0..20).map(|_| wait(cluster.path(1, "queue"))).collect();
    eventually("the mount is named", || is_mount(&crowded(), 1));
    assert!(cluster.tool("locks /queue").succeeded().contains("only its 16 longest waits"));
    drop(holder);
    waiters.into_iter().for_each(|waiter| waiter.join().unwrap().unwrap());
}

#[test]
fn evicting_a_client_frees_its_file_lock_and_it_stays_out_even_after_the_servers_restart() {
    let cluster = Cluster::up("--sets 1");
    let stuck = File::create(cluster.path(0, "queue")).unwrap();
    stuck.lock().unwrap();
    let path = cluster.path(1, "queue");
    let waiter = thread::spawn(move || File::open(path)?.lock());
    let locks = || json(cluster.tool("locks --json /queue"));
    eventually("the waiter is shown", || is_mount(&locks()["file_lock_waits"][0], 1));
    let holder = &locks()["file_locks"][0];
    assert!(is_mount(holder, 0));
    assert!(cluster.tool("locks /queue").succeeded().contains("holds flock to write"));

    let client = cluster.access(Role::Client);
    for query in [Query::Activity, Query::Claims(InodeId::ROOT), Query::Evict(ClientId(1))] {
        let connection = Connection::open(&client, Options::default()).unwrap();
        let client = connection.client().clone();
        let answer = connection.block_on(async move { client.ask(ServerId(0), query).await });
        assert!(matches!(answer, Err(LogError::Rejected { .. })), "only an administrator may: {answer:?}");
    }
    cluster.tool("evict nobody").failed_with(&["knows a client \"nobody\""]);
    let evicted = json(cluster.tool(&format!("evict --json {}", holder["client"].as_str().unwrap())));
    assert!(is_mount(&evicted, 0));
    eventually("the waiter gets the lock", || waiter.is_finished());
    waiter.join().unwrap().unwrap();

    cluster.kill((0..6).map(Node::Server));
    cluster.dev("start --servers").succeeded();
    cluster.tool("heal --wait 120").succeeded();
    fs::write(cluster.path(1, "queue"), "free").unwrap();
    fs::read(cluster.path(0, "queue")).unwrap_err();
    assert!(cluster.log(Node::Client(0)).contains("an administrator has evicted it"));

    cluster.crash_and_remount(0);
    fs::read(cluster.path(0, "queue")).unwrap_err();
    drop(stuck);
    assert_eq!(fs::read_to_string(cluster.path(0, "queue")).unwrap(), "free");
}
