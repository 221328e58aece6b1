//! A volume is set up as the guide says, and changes while it is in use.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use sixfold_cluster::Volume;
use sixfold_protocol::access::Role;

use crate::support::{BASE_PORT, Cluster, Node, PROGRAM, Ran, eventually, sixfold, unshare};

#[test]
fn the_deployment_guide_works_as_written_and_no_client_sees_an_error() {
    follow_guide("guide.sh");
}

pub(crate) fn follow_guide(script: &str) {
    let (place, here) = (Cluster::planned(), Path::new(env!("CARGO_MANIFEST_DIR")));
    let mut command = unshare("--mount --net --pid --mount-proc --kill-child timeout 800");
    command.arg(here.join("tests/cluster").join(script)).arg(here.join("../..")).arg(PROGRAM).arg(&place.dir);
    println!("{}", Ran::new(&mut command).succeeded());
}

#[test]
fn servers_of_a_set_that_share_a_host_are_warned_of() {
    let place = Cluster::planned();
    let create = || place.tool("volume create a b c d:1 d:2 e g h i d j k");
    let warnings = String::from_utf8(create().output.stderr).unwrap();
    assert_eq!(warnings.lines().count(), 1, "{warnings}");
    assert!(warnings.contains("servers 3, 4 share the host d"), "{warnings}");

    let before = fs::read(place.credential("authority")).unwrap();
    assert!(create().succeeded().contains("Kept volume"));
    place.tool("volume create a b c d e f").failed_with(&["exists already"]);
    assert_eq!(fs::read(place.credential("authority")).unwrap(), before);
}

#[test]
fn servers_may_be_listed_with_commas() {
    let place = Cluster::planned();
    place.tool("volume create a, b, c,d:1 , e f,").succeeded();
    assert!(place.tool("volume create a b c d:1 e f").succeeded().contains("Kept volume"));
    place.tool("volume add-set g, h, i").failed_with(&["a set has 6 servers, not 3"]);
    place.tool("volume add-set g;h;i").failed_with(&["is not of the form HOST or HOST:PORT"]);
}

#[test]
fn a_change_that_would_hurt_clients_is_refused() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    cluster.tool("volume replace 2 elsewhere").failed_with(&["server 2 is still running"]);
    let absent: Vec<_> = (1..=6).map(|port| format!("{}:{port}", cluster.host)).collect();
    cluster.tool(&format!("volume add-set {}", absent.join(" "))).succeeded();
    cluster.tool("volume open").failed_with(&["server 6 is not ready"]);
    (0..50).for_each(|name| fs::write(cluster.path(0, &name.to_string()), "text").unwrap());
}

#[test]
fn a_set_that_was_away_hears_of_a_change_and_remembers_it() {
    let cluster = Cluster::up("--sets 2 --mounts 0");
    let old = fs::read(cluster.volume_file()).unwrap();
    cluster.kill((6..12).map(Node::Server));
    cluster.tool("credential revoke client").failed_with(&["too few servers of set 1", "--force"]);
    assert_eq!(fs::read(cluster.volume_file()).unwrap(), old);
    cluster
        .tool("credential revoke client --force")
        .failed_with(&["too few servers of set 1 have version 2"]);
    fs::write(cluster.volume_file(), old).unwrap();
    cluster.dev("start --servers").succeeded();
    let kept = |server| Volume::load(&cluster.data(server).join("sixfold-volume.toml"));
    eventually("set 1 hears", || (6..12).all(|server| kept(server).is_ok()));

    cluster.dev("down").succeeded();
    cluster.dev("start --servers").succeeded();
    let line = format!(
        "mount --server {} --credential {{}} /nowhere",
        cluster.access(Role::Admin).volume().addresses()[7]
    );
    sixfold(&line, &[&cluster.credential("client")]).failed_with(&["is revoked"]);
}

/// The volume file and every credential.
fn papers(cluster: &Cluster) -> BTreeMap<PathBuf, Vec<u8>> {
    let credentials = fs::read_dir(cluster.dir.join("credentials")).unwrap().map(|file| file.unwrap().path());
    credentials.chain([cluster.volume_file()]).map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[test]
fn a_replacement_that_cannot_finish_changes_nothing_and_can_be_forced() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::write(cluster.path(0, "file"), "kept").unwrap();
    cluster.kill((0..3).map(Node::Server));
    let (before, addresses) = (papers(&cluster), cluster.access(Role::Admin).volume().addresses().to_vec());
    let replace =
        |server: usize, flag| cluster.tool(&format!("volume replace {server} {} {flag}", addresses[server]));
    replace(0, "").failed_with(&[
        "unable to read or write",
        "servers 1, 2",
        "nothing has been changed",
        "--force",
    ]);
    cluster.tool("volume add-set a b c d e f").failed_with(&["nothing has been changed"]);
    assert!(papers(&cluster) == before);

    // Three machines have died, and their disks have been put into new ones.
    (0..3).for_each(|server| drop(replace(server, "--force").succeeded()));
    cluster.dev("start --servers").succeeded();
    cluster.tool("heal --wait 120").succeeded();
    cluster.crash_and_remount(0);
    assert_eq!(fs::read_to_string(cluster.path(0, "file")).unwrap(), "kept");
}

#[test]
fn revoking_a_server_that_a_set_needs_for_writing_is_asked_about_first() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    cluster.kill([Node::Server(0)]);
    let before = papers(&cluster);
    cluster.tool("credential revoke server-1").failed_with(&["unable to write", "not server 0", "--force"]);
    cluster.tool("credential issue twin --role server-1").failed_with(&["has the credential server-1"]);
    let on_a_terminal = |answer: &str| {
        let script = r#"echo "$2" | script --quiet --return --command "$0 credential revoke server-1 --volume $1" /dev/null"#;
        Ran::new(Command::new("sh").args(["-c", script, PROGRAM]).arg(cluster.volume_file()).arg(answer))
    };
    on_a_terminal("").failed_with(&["unable to write", "[y/N]"]);
    assert!(papers(&cluster) == before);
    fs::write(cluster.path(0, "file"), "still writable").unwrap();

    assert!(on_a_terminal("y").succeeded().contains("Server 1 is shut out"));
    assert!(cluster.tool("credential list").succeeded().contains("server-1 (revoked)"));
}

#[test]
fn an_eviction_that_cannot_reach_enough_servers_leaves_the_client_alone() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::write(cluster.path(0, "file"), "kept").unwrap();
    cluster.kill((0..4).map(Node::Server));
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let client = format!("{host}:{}", cluster.pid(Node::Client(0)).unwrap().as_raw_nonzero());
    cluster.tool(&format!("evict {client}")).failed_with(&["servers 0, 1, 2, 3"]);
    cluster.dev("start --servers").succeeded();
    eventually("the client writes again", || fs::write(cluster.path(0, "file"), "again").is_ok());
}

#[test]
fn a_start_that_fails_stops_what_it_started_and_nothing_else() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    cluster.kill([Node::Server(0)]);
    fs::write(cluster.dir.join("mnt/1"), "a file is in the way").unwrap();
    cluster.dev("up --mounts 2").failed_with(&["mnt/1"]);
    assert!(cluster.pid(Node::Server(0)).is_none());
    fs::write(cluster.path(0, "file"), "the rest still runs").unwrap();
}

/// A cluster of one set, to which a second has been added but not started.
fn cluster_with_an_added_set() -> Cluster {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    add_a_set(&cluster);
    cluster
}

fn add_a_set(cluster: &Cluster) {
    let added: Vec<_> = (6..12).map(|server| format!("{}:{}", cluster.host, BASE_PORT + server)).collect();
    cluster.tool(&format!("volume add-set {}", added.join(" "))).succeeded();
}

#[test]
fn a_set_that_has_been_added_can_be_started_and_opened() {
    let cluster = cluster_with_an_added_set();
    cluster.dev("start --servers").succeeded();
    cluster.tool("volume open").succeeded();
    cluster.tool("heal --wait 20").succeeded();
    (0..50).for_each(|name| fs::write(cluster.path(0, &name.to_string()), "text").unwrap());
    cluster.tool("fsck").succeeded();
}

#[test]
fn a_volume_file_from_before_a_set_was_added_does_not_hide_that_set() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let old = fs::read(cluster.volume_file()).unwrap();
    add_a_set(&cluster);
    cluster.dev("start --servers").succeeded();
    cluster.tool("volume open").succeeded();
    cluster.kill((6..12).map(Node::Server));
    let new = fs::read(cluster.volume_file()).unwrap();
    fs::write(cluster.volume_file(), old).unwrap();
    let [status, heal, fsck] = ["status", "heal --wait 1", "fsck"].map(|line| cluster.tool(line));
    fs::write(cluster.volume_file(), new).unwrap();
    status.failed_with(&["is unavailable", "set 1"]);
    heal.failed_with(&["no answer from servers 6, 7"]);
    fsck.failed_with(&["needs every server", "server 6"]);
}

/// Server 0 goes on answering, and its last pass, made while its peers were there, is only a moment old.
#[test]
fn a_server_that_reaches_too_few_peers_is_not_called_in_sync() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    cluster.tool("heal --wait 120").succeeded();
    cluster.kill((3..6).map(Node::Server));
    let address = cluster.access(Role::Admin).volume().addresses()[5].clone();
    cluster
        .tool(&format!("volume replace 5 {address}"))
        .failed_with(&["has 0 servers that are up and in sync"]);
    cluster.tool("status").failed_with(&["server 0 at", "comparing its disk"]);
}

#[test]
fn a_set_that_was_formatted_as_replacements_is_not_opened() {
    let cluster = cluster_with_an_added_set();
    // `dev down` ends these servers too, because their folders are laid out as its own.
    for server in 6..12 {
        fs::create_dir_all(cluster.data(server)).unwrap();
        let script = r#""$0" server --format=replacement --id $1 --volume "$2" --data "$3" >"$3/../log" 2>&1 &
                        echo $! >"$3/../pid""#;
        let mut command = Command::new("sh");
        command.args(["-c", script, PROGRAM, &server.to_string()]);
        Ran::new(command.args([cluster.volume_file(), cluster.data(server)])).succeeded();
    }
    let before = papers(&cluster);
    cluster.tool("volume open").failed_with(&["server 6 is not ready", "formatted empty", "--format=new"]);
    assert!(papers(&cluster) == before);
}

#[test]
fn a_revocation_succeeds_only_once_four_servers_have_saved_it() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    // No file can be renamed over a directory, so these servers fail to save as they would on a full disk.
    let obstacles = [0, 1, 2].map(|server| cluster.data(server).join("sixfold-volume.toml"));
    obstacles.iter().for_each(|obstacle| fs::create_dir(obstacle).unwrap());
    let revoke = || cluster.tool("credential revoke client");
    revoke().failed_with(&["is on 3 of 6 servers", "have saved version 2", "servers 0, 1, 2"]);
    assert_eq!(
        cluster.tool("volume show").succeeded().matches("has version 2, but has not saved it").count(),
        3
    );
    let line = format!("mount --server {}:{BASE_PORT} --credential {{}} /nowhere", cluster.host);
    sixfold(&line, &[&cluster.credential("client")]).failed_with(&["is revoked"]);

    fs::remove_dir(&obstacles[0]).unwrap();
    eventually("the revocation succeeds", || revoke().output.status.success());
    assert_eq!(Volume::load(&obstacles[0]).unwrap().version(), 2);
}

#[test]
fn a_set_that_has_been_added_and_not_started_holds_up_no_command() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::write(cluster.path(0, "file"), "text").unwrap();
    let absent: Vec<_> = (1..=6).map(|port| format!("{}:{port}", cluster.host)).collect();
    cluster.tool(&format!("volume add-set {}", absent.join(" "))).succeeded();
    assert!(cluster.tool("heal --wait 30").succeeded().contains("No answer from servers 6, 7"));
    assert!(cluster.tool("fsck").succeeded().contains("Files: 1"));
    let host = fs::read_to_string("/proc/sys/kernel/hostname").unwrap();
    let pid = cluster.pid(Node::Client(0)).unwrap().as_raw_nonzero();
    cluster.tool(&format!("evict {}:{pid}", host.trim())).succeeded();
    assert!(fs::write(cluster.path(0, "file"), "evicted").is_err());
}
