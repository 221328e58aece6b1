//! What the servers and mounts on this machine have spent. It relies only on their command lines and their metrics,
//! so they can be another build's.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;
use rustix::process::{self, Signal, kill_process};
use sixfold_bench::{Cost, Costs, combine_costs};

/// A slowed server is stopped for this long, and then runs for as long.
const SLOW_PHASE: Duration = Duration::from_millis(10);
const READERS: usize = 16;
/// After this a node's counts are missing, as when it is paused.
const PATIENCE: Duration = Duration::from_secs(5);

pub(super) struct Nodes(Vec<MeasuredProcess>);

struct MeasuredProcess {
    pid: Pid,
    is_server: bool,
    /// The number that a server has been given with `--id`.
    id: Option<usize>,
    metrics: Option<String>,
}

impl Nodes {
    /// Those whose command lines name a path in `folder`.
    pub(super) fn find(folder: &Path) -> Result<Self> {
        let processes = fs::read_dir("/proc").context("cannot list the processes")?.flatten();
        let mut nodes: Vec<_> =
            processes.filter_map(|process| MeasuredProcess::at(&process.path(), folder)).collect();
        ensure!(!nodes.is_empty(), "no server or mount names a path in {}", folder.display());
        nodes.sort_by_key(|node| node.id);
        Ok(Self(nodes))
    }

    /// Each server's number and process.
    pub(super) fn servers(&self) -> impl Iterator<Item = (usize, process::Pid)> {
        self.0.iter().filter_map(|node| node.id.zip(process::Pid::from_raw(node.pid.as_raw())))
    }

    /// Leaves a server half of the time, until the result is dropped.
    pub(super) fn slow_down(&self, server: usize) -> Result<Sender<()>> {
        let found = self.servers().find(|&(id, _)| id == server);
        let (_, pid) = found.with_context(|| format!("the cluster has no server {server}"))?;
        let (keep_on, dropped) = mpsc::channel::<()>();
        thread::spawn(move || {
            while dropped.recv_timeout(SLOW_PHASE) == Err(RecvTimeoutError::Timeout) {
                _ = kill_process(pid, Signal::STOP);
                thread::sleep(SLOW_PHASE);
                _ = kill_process(pid, Signal::CONT);
            }
        });
        Ok(keep_on)
    }

    /// In the order of the servers. One that has ended has no number.
    pub(super) fn servers_processor_seconds(&self) -> Vec<f64> {
        let servers = self.0.iter().filter(|node| node.is_server);
        servers.map(|node| node.processor_micros().map_or(f64::NAN, |micros| micros / 1e6)).collect()
    }

    pub(super) fn costs(&self) -> Costs {
        let add = |left: Costs, right: Costs| combine_costs(&left, &right, |left, right| left + right);
        thread::scope(|scope| {
            let shares = self.0.chunks(self.0.len().div_ceil(READERS));
            let readers: Vec<_> = shares
                .map(|nodes| scope.spawn(move || nodes.iter().map(MeasuredProcess::costs).reduce(add)))
                .collect();
            readers
                .into_iter()
                .filter_map(|reader| reader.join().expect("a panic ends the process"))
                .reduce(add)
        })
        .unwrap_or_default()
    }
}

impl MeasuredProcess {
    fn at(process: &Path, folder: &Path) -> Option<Self> {
        let pid = Pid::from_raw(process.file_name()?.to_str()?.parse().ok()?);
        let command_line = fs::read_to_string(process.join("cmdline")).ok()?;
        let words: Vec<_> = command_line.split('\0').flat_map(|word| word.splitn(2, '=')).collect();
        let role = *words.get(1).filter(|role| ["server", "mount"].contains(role))?;
        let value_of = |flag| words.iter().skip_while(|&&word| word != flag).nth(1).copied();
        let (metrics, id) =
            (value_of("--metrics").map(Into::into), value_of("--id").and_then(|id| id.parse().ok()));
        let is_ours = words[2..].iter().any(|word| Path::new(word).starts_with(folder));
        is_ours.then_some(Self { pid, is_server: role == "server", id, metrics })
    }

    fn costs(&self) -> Costs {
        let page = self.metrics.as_deref().and_then(fetch);
        let metric = |name| sum_of(page.as_deref()?, name);
        let amount = |cost| match (cost, self.is_server) {
            (Cost::MountUs, false) | (Cost::ServerUs, true) => self.processor_micros(),
            // A mount lists only the kinds of request that it has had.
            (Cost::FuseRequests, false) => metric("mount_call_seconds_count").or(page.as_ref().map(|_| 0.0)),
            (Cost::Messages, _) => metric("messages_received_total"),
            (Cost::LogEntries, _) => metric("client_entries_total"),
            (Cost::Syncs, true) => metric("store_syncs_total"),
            (Cost::MountUs | Cost::FuseRequests, true) | (Cost::ServerUs | Cost::Syncs, false) => Some(0.0),
        };
        Cost::ALL.into_iter().filter_map(|cost| Some((cost, amount(cost)?))).collect()
    }

    /// The scheduler's own count, and not sampled ticks. It is the sum of what `schedstat` shows for each thread, but
    /// also keeps the threads that have ended.
    fn processor_micros(&self) -> Option<f64> {
        let time = clock_getcpuclockid(self.pid).and_then(|clock| clock.now()).ok()?;
        Some(Duration::from(time).as_secs_f64() * 1e6)
    }
}

fn fetch(address: &str) -> Option<String> {
    let (mut stream, mut page) = (TcpStream::connect(address).ok()?, String::new());
    stream.set_read_timeout(Some(PATIENCE)).ok()?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
    stream.read_to_string(&mut page).ok()?;
    (page.split(' ').nth(1) == Some("200")).then_some(page)
}

/// A metric's value, added up over its labels.
fn sum_of(page: &str, name: &str) -> Option<f64> {
    let value = |line: &str| {
        let rest =
            line.strip_prefix("sixfold_")?.strip_prefix(name).filter(|rest| rest.starts_with([' ', '{']))?;
        rest.rsplit_once(' ')?.1.parse::<f64>().ok()
    };
    page.lines().filter_map(value).reduce(|sum, value| sum + value)
}
