//! What a program and its operator are told when too many servers are down.

use std::fs::{self, File};
use std::io::Read;

use rustix::io::Errno;

use super::errno;
use crate::support::{Cluster, Node, eventually};

#[test]
fn each_refusal_has_its_errno_and_a_log_line_that_names_the_file_and_the_servers() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let path = cluster.path(0, "shots/notes");
    fs::create_dir(path.parent().unwrap()).unwrap();
    fs::write(&path, "kept").unwrap();
    let mut file = File::options().read(true).write(true).open(&path).unwrap();
    cluster.tool("heal --wait 120").succeeded();
    let is_logged = |phrases: [&str; 2]| {
        cluster.log(Node::Client(0)).lines().any(|line| phrases.iter().all(|phrase| line.contains(phrase)))
    };

    cluster.kill([1, 4].map(Node::Server));
    eventually("the mount notices", || {
        [1, 4].iter().all(|server| is_logged(["no connection", &format!("server={server}")]))
    });
    assert_eq!(errno(file.set_len(0)), Errno::ROFS);
    assert_eq!(fs::read(&path).unwrap(), b"kept");
    assert!(is_logged([r#"setattr of "/shots/notes" failed"#, "[1, 4] do not answer"]));

    cluster.kill([Node::Server(5)]);
    eventually("the mount's leases end", || file.read(&mut [0]).is_err());
    assert_eq!(errno(file.read(&mut [0])), Errno::IO);
    assert!(is_logged([r#"read of "/shots/notes" failed"#, "[1, 4, 5] do not answer"]));
}
