//! A mistake gives a message that names it, and harms no data.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use sixfold_protocol::access::Role;
use sixfold_protocol::wire::VERSION;

use crate::support::{BASE_PORT, Cluster, Node, PROGRAM, Ran, eventually, noise, sixfold, unshare};

/// Makes mistakes on a cluster that holds a file, and then checks that every server still has its share.
fn harms_no_data(mistakes: impl FnOnce(&Cluster)) {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    fs::write(cluster.path(0, "precious"), noise(1, 100_000)).unwrap();
    cluster.tool("heal --wait 120").succeeded();
    mistakes(&cluster);

    cluster.dev("down").succeeded();
    cluster.dev("up").succeeded();
    cluster.tool("heal --wait 120").succeeded();
    let report = cluster.tool("status --json").succeeded();
    assert_eq!(report.matches("\"repaired_inodes\": 0,").count(), 6, "{report}");
    assert!(fs::read(cluster.path(0, "precious")).unwrap() == noise(1, 100_000));
}

/// A copy of the cluster's volume file with one thing changed.
fn altered_volume(cluster: &Cluster, from: &str, to: &str) -> PathBuf {
    let path = cluster.dir.join("altered.toml");
    fs::write(&path, fs::read_to_string(cluster.volume_file()).unwrap().replace(from, to)).unwrap();
    path
}

/// Another volume with the cluster's addresses, and credentials of its own.
pub(crate) fn other_volume(cluster: &Cluster) -> PathBuf {
    let (path, addresses) =
        (cluster.dir.join("other/volume.toml"), cluster.access(Role::Admin).volume().addresses().join(" "));
    sixfold(&format!("volume create --volume {{}} {addresses}"), &[&path]).succeeded();
    path
}

fn preamble(version: u32) -> Vec<u8> {
    [&b"sixfold\n"[..], &version.to_le_bytes()].concat()
}

/// A connection to server 0 under a good credential, on which any bytes at all can be sent.
fn authenticated(cluster: &Cluster) -> StreamOwned<ClientConnection, TcpStream> {
    let pem = fs::read(cluster.credential("client")).unwrap();
    let mut chain: Vec<_> = CertificateDer::pem_slice_iter(&pem).map(Result::unwrap).collect();
    let mut roots = RootCertStore::empty();
    roots.add(chain.pop().unwrap()).unwrap();
    let key = PrivateKeyDer::from_pem_slice(&pem).unwrap();
    let builder = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let config = builder.with_root_certificates(roots).with_client_auth_cert(chain, key);
    let tls = ClientConnection::new(Arc::new(config.unwrap()), "server.sixfold".try_into().unwrap());

    let mut socket = TcpStream::connect((cluster.host, BASE_PORT)).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    socket.write_all(&preamble(VERSION)).unwrap();
    socket.read_exact(&mut preamble(0)).unwrap();
    StreamOwned::new(tls.unwrap(), socket)
}

#[test]
fn a_wrong_address_or_volume_is_named() {
    harms_no_data(|cluster| {
        let mount = |volume: &Path| sixfold("mount --volume {} {}", &[volume, &cluster.dir.join("client")]);
        let nowhere = altered_volume(cluster, ":274", ":275");
        mount(&nowhere).failed_with(&[&format!("server 0 at {}:27500", cluster.host), "refused"]);
        mount(&other_volume(cluster)).failed_with(&["not issued for the same volume"]);
        mount(Path::new("/no/such.toml")).failed_with(&["/no/such.toml", "No such file"]);

        let elsewhere = altered_volume(cluster, &cluster.host.to_string(), "192.0.2.1");
        let server = |id| {
            sixfold(&format!("server --id {id} --volume {{}} --data {{}}"), &[&elsewhere, &cluster.data(0)])
        };
        server(0).failed_with(&["cannot listen on 192.0.2.1:27400"]);
        server(6).failed_with(&["server-6.pem", "No such file"]);
    });
}

#[test]
fn a_port_in_use_is_named_and_nothing_is_left_running() {
    let cluster = Cluster::planned();
    let _squatter = TcpListener::bind((cluster.host, BASE_PORT + 4)).unwrap();
    let up = |port: u16| cluster.dev(&format!("up --sets 1 --host {} --base-port {port}", cluster.host));
    up(BASE_PORT).failed_with(&["server 4", ":27404", "in use"]);
    assert!((0..6).all(|server| cluster.pid(Node::Server(server)).is_none()));
    up(BASE_PORT + 100).succeeded();
}

#[test]
fn a_data_folder_that_is_in_use_or_belongs_to_another_is_refused() {
    harms_no_data(|cluster| {
        let server = |volume: &Path, id| {
            let line = format!("server --id {id} --listen {}:0 --volume {{}} --data {{}}", cluster.host);
            sixfold(&line, &[volume, &cluster.data(0)])
        };
        server(&cluster.volume_file(), 0).failed_with(&["server/0/data", "in use"]);
        cluster.dev("down").succeeded();
        server(&other_volume(cluster), 0).failed_with(&["server/0/data", "belongs to"]);
        server(&cluster.volume_file(), 1).failed_with(&["server/0/data", "belongs to server 0"]);
    });
}

#[test]
fn a_missing_fuse_device_is_named() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let mut command = unshare("--mount sh -c");
    command.arg(r#"mount -t tmpfs none /dev && exec "$0" mount --volume "$1" "$2""#);
    command.arg(PROGRAM).arg(cluster.volume_file()).arg(cluster.dir.join("server"));
    Ran::new(&mut command).failed_with(&["/dev/fuse is missing", "modprobe"]);
}

#[test]
fn a_malformed_handshake_is_logged_and_ends_only_its_connection() {
    harms_no_data(|cluster| {
        for (bytes, complaint) in [
            (noise(2, 500), "does not speak Sixfold's protocol"),
            (preamble(999), "speaks version 999"),
            ([preamble(VERSION), vec![2, 0, 0, 0, 2, 99, 99]].concat(), "TLS failed"),
        ] {
            let mut socket = TcpStream::connect((cluster.host, BASE_PORT)).unwrap();
            socket.write_all(&bytes).unwrap();
            let _ = socket.read_to_end(&mut Vec::new());
            eventually(complaint, || cluster.log(Node::Server(0)).contains(complaint));
        }
        cluster.tool("status").succeeded();
    });
}

#[test]
fn a_malformed_message_from_an_authenticated_peer_is_logged_and_ends_only_its_connection() {
    harms_no_data(|cluster| {
        let pid = cluster.pid(Node::Server(0));
        for (bytes, complaint) in
            [(&[255; 4][..], "claims 4294967295 bytes"), (&[2, 0, 0, 0, 99, 99], "malformed message")]
        {
            let mut peer = authenticated(cluster);
            peer.write_all(bytes).and_then(|()| peer.flush()).unwrap();
            let ended = peer.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
            assert_ne!(ended, Err(ErrorKind::WouldBlock), "the connection has stayed open");
            eventually(complaint, || cluster.log(Node::Server(0)).contains(complaint));
        }
        cluster.tool("status").succeeded();
        assert_eq!(cluster.pid(Node::Server(0)), pid);
        assert!(!cluster.log(Node::Client(0)).contains("lost the session"));
    });
}
