//! A credential that every server knows to be revoked must stay so.

use std::fs;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use sixfold_cluster::{Access, Credential, Volume};
use sixfold_protocol::access::Role;
use sixfold_protocol::{SET_SIZE, ServerId};

use crate::support::{Cluster, Node, PROGRAM};

/// As in docs/DEPLOYMENT.md, a server has the volume file that it was installed with, and its newer one is on its disk.
#[test]
#[ignore = "known issue: security-2"]
fn a_revocation_outlasts_the_replacement_of_a_disk() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let installed = cluster.dir.join("installed.toml");
    fs::copy(cluster.volume_file(), &installed).unwrap();
    let thief = cluster.access(Role::Admin);
    cluster.tool("credential revoke admin").succeeded();
    assert_eq!(cluster.tool("volume show").succeeded().matches("has version 2").count(), SET_SIZE);

    // The thief's description has a higher version, revokes nobody but the real clients, and is offered again and again.
    let mut forged = thief.volume().with_revoked(cluster.access(Role::Client).principal().credential);
    forged = (0..100).fold(forged, |volume, _| volume.with_insecure(false));
    let thief = thief.with_volume(forged);
    assert!(thief.offer(ServerId(3)).is_err(), "the credential is refused at first");

    // The thief races the other servers, so the disk is replaced several times.
    cluster.kill([Node::Server(3)]);
    for round in 1..=20 {
        thread::sleep(Duration::from_millis(500));
        fs::remove_dir_all(cluster.data(3)).unwrap();
        let mut server = Command::new(PROGRAM);
        server.args(["server", "--format", "--volume"]).arg(&installed);
        server.arg("--credential").arg(cluster.credential("server-3")).arg("--data").arg(cluster.data(3));
        let until = Instant::now() + Duration::from_secs(2);
        let mut server = thread::scope(|scope| {
            for _ in 0..16 {
                scope.spawn(|| {
                    while thief.offer(ServerId(3)).is_err() && Instant::now() < until {
                        thread::sleep(Duration::from_millis(1));
                    }
                });
            }
            server.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
        });
        thread::sleep(Duration::from_secs(1));
        server.kill().and_then(|()| server.wait()).unwrap();

        let kept = |server| Volume::load(&cluster.data(server).join("sixfold-volume.toml")).unwrap();
        let state = |volume: Volume| (volume.version(), volume.has_revoked(thief.principal().credential));
        let states = Vec::from_iter((0..SET_SIZE).map(kept).map(state));
        assert_eq!(states, [(2, true); SET_SIZE], "(version, revoked) after replacement {round}");
    }
}

/// "The command succeeds once four servers of every set have it." A server's credential is an admin's at every set.
#[test]
#[ignore = "known issue: security-10"]
fn revoking_a_servers_credential_waits_for_every_set() {
    let cluster = Cluster::up("--sets 2 --mounts 0");
    let stolen = Credential::load(&cluster.credential("server-0")).unwrap();
    let thief = Access::new(Volume::load(&cluster.volume_file()).unwrap(), stolen).unwrap();
    assert!(thief.offer(ServerId(6)).is_ok(), "the other set admits it");
    cluster.kill((SET_SIZE..2 * SET_SIZE).map(Node::Server));
    let revoked = cluster.tool("credential revoke server-0").output;
    assert!(!revoked.status.success(), "{}", String::from_utf8_lossy(&revoked.stdout));
}
