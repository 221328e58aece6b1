//! A mount of a test's cluster with options of its own.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Cluster, PROGRAM};

/// It must be dropped before its cluster.
pub(crate) struct ExtraMount {
    pub(crate) path: PathBuf,
    process: Child,
}

impl ExtraMount {
    pub(crate) fn start(cluster: &Cluster, options: &[&str]) -> Self {
        Self::by(Command::new(PROGRAM), cluster, options)
    }

    /// The `command` must run the program with the arguments that are added to it.
    pub(super) fn by(mut command: Command, cluster: &Cluster, options: &[&str]) -> Self {
        let path = cluster.dir.join(format!("extra-{}", fastrand::u32(..)));
        fs::create_dir(&path).unwrap();
        command.args(["mount", "--volume"]).arg(cluster.volume_file()).args(options).arg(&path);
        let (process, mut line) = (command.stdout(Stdio::piped()).spawn().unwrap(), String::new());
        let mut mount = Self { path, process };
        BufReader::new(mount.process.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        assert!(line.starts_with("Mounted"), "the mount has failed");
        mount
    }

    pub(crate) fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }

    /// Whether all its threads have stopped.
    pub(crate) fn is_stopped(&self) -> bool {
        let mut threads = fs::read_dir(format!("/proc/{}/task", self.process.id())).unwrap().flatten();
        threads.all(|it| fs::read_to_string(it.path().join("stat")).is_ok_and(|it| it.contains(") T ")))
    }

    pub(super) fn kill(mut self) {
        self.process.kill().unwrap();
    }
}

impl Drop for ExtraMount {
    fn drop(&mut self) {
        _ = kill_process(Pid::from_child(&self.process), Signal::TERM);
        _ = self.process.wait();
    }
}
