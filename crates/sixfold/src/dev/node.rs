//! One background process of a dev cluster, known only by the files in its folder.
//!
//! A pid file can outlive its process, and an unrelated process can inherit the number. So a process is signalled
//! only through a pidfd, and only if its command line shows that it is this node.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::process::ERROR_PREFIX;

/// How long a process gets to end after each signal.
const EXIT_PATIENCE: Duration = Duration::from_secs(5);
/// Nodes are started and stopped this many at a time, which bounds the descriptors held for them.
const NODES_AT_ONCE: usize = 64;

#[derive(PartialEq)]
pub(super) struct DevProcess {
    /// Such as "server 3".
    name: String,
    /// The folder with the node's `pid` and `log` files.
    folder: PathBuf,
    /// The node's data folder or mount point, which is the last word of its command line.
    subject: PathBuf,
}

/// Starts the nodes that are not running, waits until they are ready, and returns how many were started.
///
/// `arguments` is given a node's index, and adds all of that node's command line but the last word.
pub(super) fn start_all(nodes: &[DevProcess], arguments: impl Fn(usize, &mut Command)) -> Result<usize> {
    let program = std::env::current_exe().context("cannot find this program's own file")?;
    let missing: Vec<_> = nodes.iter().enumerate().filter(|(_, node)| node.find().is_none()).collect();
    for batch in missing.chunks(NODES_AT_ONCE) {
        let children = batch.iter().map(|&(index, node)| {
            let mut command = Command::new(&program);
            arguments(index, &mut command);
            Ok((node, node.spawn(command).with_context(|| format!("cannot start {}", node.name))?))
        });
        let children = children.collect::<Result<Vec<_>>>()?;
        // Wait for them all, so that one failure does not leave the others half started.
        let outcomes: Vec<_> = children.into_iter().map(|(node, child)| node.await_ready(child)).collect();
        outcomes.into_iter().collect::<Result<()>>()?;
    }
    Ok(missing.len())
}

/// Asks the nodes to stop, and kills those that will not.
pub(super) fn stop_all(nodes: &[DevProcess]) -> Result<()> {
    for batch in nodes.chunks(NODES_AT_ONCE) {
        let mut running: Vec<_> = batch.iter().filter_map(|node| Some((node, node.find()?))).collect();
        for signal in [Signal::TERM, Signal::KILL] {
            for (_, process) in &running {
                // A paused process acts on SIGTERM only after SIGCONT. An error means that the process has just ended.
                let _ = pidfd_send_signal(process, signal).and(pidfd_send_signal(process, Signal::CONT));
            }
            let deadline = Instant::now() + EXIT_PATIENCE;
            running.retain(|(_, process)| !await_exit(process, deadline));
        }
        if let Some((node, _)) = running.first() {
            bail!("{} has not ended even after SIGKILL; it may be stuck on its disk", node.name);
        }
    }
    Ok(())
}

impl DevProcess {
    pub(super) fn new(name: String, folder: PathBuf, subject: PathBuf) -> Self {
        Self { name, folder, subject }
    }

    pub(super) fn folder(&self) -> &Path {
        &self.folder
    }

    pub(super) fn subject(&self) -> &Path {
        &self.subject
    }

    pub(super) fn is_running(&self) -> bool {
        self.find().is_some()
    }

    /// A pidfd for the node's process. If the process is dying, this waits for its end, since it still holds its port.
    fn find(&self) -> Option<OwnedFd> {
        let pid =
            fs::read_to_string(self.folder.join("pid")).ok()?.trim().parse().ok().filter(|&pid| pid > 1)?;
        let process = pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok()?;
        let facts = Path::new("/proc").join(pid.to_string());
        let command_line = fs::read(facts.join("cmdline")).ok()?;
        if command_line.is_empty() || is_being_killed(&fs::read_to_string(facts.join("status")).ok()?) {
            await_exit(&process, Instant::now() + EXIT_PATIENCE);
            return None;
        }
        let words: Vec<_> = command_line.split(|&byte| byte == 0).collect();
        let subject = self.subject.as_os_str().as_bytes();
        matches!(words[..], [_, b"server" | b"mount", .., last, b""] if last == subject).then_some(process)
    }

    fn spawn(&self, mut command: Command) -> Result<Child> {
        fs::create_dir_all(&self.folder)?;
        let log = File::options().create(true).append(true).mode(0o600).open(self.folder.join("log"))?;
        // In a process group of its own, the node is not ended by Ctrl-C at the terminal.
        command.arg(&self.subject).current_dir("/").process_group(0);
        // The child writes its own pid. If this process did, being killed just before would leave a node that holds
        // its port and that no command can find. Until the child has run the program it shares the cluster's lock.
        let pid_file = File::create(self.folder.join("pid"))?;
        // SAFETY: formatting a number into a file neither allocates nor locks.
        unsafe { command.pre_exec(move || writeln!(&pid_file, "{}", std::process::id())) };
        Ok(command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log).spawn()?)
    }

    /// A node prints one line when it is ready, and nothing if it fails.
    fn await_ready(&self, mut child: Child) -> Result<()> {
        let mut output = BufReader::new(child.stdout.take().expect("it was started with a pipe"));
        let is_ready = output.read_line(&mut String::new())? > 0;
        ensure!(is_ready, "{} did not start ({}): {}", self.name, child.wait()?, self.last_words());
        Ok(())
    }

    fn last_words(&self) -> String {
        let path = self.folder.join("log");
        let log = String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).into_owned();
        let words = log.rsplit_once(ERROR_PREFIX).map_or("", |(_, words)| words);
        format!("{words}Its log is {}", path.display())
    }
}

/// Whether the text of /proc/PID/status shows a SIGKILL on its way.
fn is_being_killed(status: &str) -> bool {
    let prepared =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
    prepared.is_some_and(|signals| signals >> (Signal::KILL.as_raw() - 1) & 1 == 1)
}

/// Returns whether every thread of the process has ended by the deadline.
fn await_exit(process: &OwnedFd, deadline: Instant) -> bool {
    let left = || deadline.saturating_duration_since(Instant::now()).try_into().ok();
    retry_on_intr(|| poll(&mut [PollFd::new(process, PollFlags::IN)], left().as_ref())) == Ok(1)
}
