//! The faults that `sixfold bench` can inflict on its own cluster, in the middle half of the load.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use sixfold_protocol::SET_SIZE;

use super::distance;
use super::nodes::Nodes;
use super::own_cluster::OwnCluster;

/// How many files of each of the run's directories a mount has open when it falls silent, and of how many directories.
const HELD_MAX: usize = 16;
const GONE_POLL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub(super) enum Fault {
    /// The victims are killed, and started again.
    Crash,
    /// They fall silent, as in a power cut, and come back as new processes.
    Vanish,
    /// They are paused, and go on.
    Pause,
    /// They run for half of the time.
    HalfSpeed,
    /// Their packets are 50 ms late. This needs --round-trip.
    Far,
    /// They restart with empty disks.
    EmptyDisk,
    /// All servers are stopped and started in turn, each once the last has caught up.
    RestartEach,
    /// The same, but they are killed.
    CrashEach,
    /// All servers are killed at once, and started again.
    CrashAll,
    /// A further mount opens the load's files, and falls silent.
    SilentMount,
}

#[derive(Clone, Copy)]
pub(super) struct Trouble<'a> {
    pub(super) cluster: &'a OwnCluster,
    pub(super) fault: Fault,
    /// The victims' slot in each set.
    pub(super) slot: usize,
    /// How many mounts the load has.
    pub(super) mounts: usize,
}

impl Trouble<'_> {
    /// Returns when the fault is over, which may be after the time for which it `lasts`.
    pub(super) fn inflict(self, lasts: Duration) -> Result<()> {
        let victims = self.servers(Some(self.slot))?;
        match self.fault {
            Fault::Crash => self.restart(&victims, Signal::KILL, lasts),
            Fault::Vanish => {
                signal(&victims, Signal::STOP)?;
                sleep(lasts);
                self.restart(&victims, Signal::KILL, Duration::ZERO)
            }
            Fault::Pause => pause(&victims, lasts),
            Fault::HalfSpeed => {
                let nodes = Nodes::find(self.cluster.dir())?;
                let slowed = victims.iter().map(|&(server, _)| nodes.slow_down(server));
                slowed.collect::<Result<Vec<_>>>().map(|_slowed| sleep(lasts))
            }
            Fault::Far => distance::hold_back(&Vec::from_iter(victims.iter().map(|it| it.1)), lasts),
            Fault::EmptyDisk => {
                end(&victims, Signal::KILL)?;
                victims.iter().try_for_each(|&(server, _)| self.cluster.empty_disk(server))?;
                self.cluster.start_servers()
            }
            Fault::RestartEach => self.restart_each(Signal::TERM, lasts),
            Fault::CrashEach => self.restart_each(Signal::KILL, lasts),
            Fault::CrashAll => self.restart(&self.servers(None)?, Signal::KILL, Duration::ZERO),
            Fault::SilentMount => {
                let (top, pid) = self.cluster.add_mount(self.mounts)?;
                let mut held = Vec::new();
                hold(&top, &mut held);
                pause(&[(self.mounts, pid)], lasts)
            }
        }
    }

    fn servers(self, slot: Option<usize>) -> Result<Vec<(usize, Pid)>> {
        let is_chosen = |(server, _): &(usize, Pid)| slot.is_none_or(|slot| server % SET_SIZE == slot);
        Ok(Nodes::find(self.cluster.dir())?.servers().filter(is_chosen).collect())
    }

    fn restart(self, servers: &[(usize, Pid)], by: Signal, after: Duration) -> Result<()> {
        end(servers, by)?;
        sleep(after);
        self.cluster.start_servers()
    }

    /// Begins no restart once the time is up.
    fn restart_each(self, by: Signal, lasts: Duration) -> Result<()> {
        let until = Instant::now() + lasts;
        for turn in (0..SET_SIZE).take_while(|_| Instant::now() < until) {
            self.restart(&self.servers(Some((self.slot + turn) % SET_SIZE))?, by, Duration::ZERO)?;
            self.cluster.await_health()?;
        }
        Ok(())
    }
}

fn signal(nodes: &[(usize, Pid)], signal: Signal) -> Result<()> {
    nodes.iter().try_for_each(|&(node, pid)| {
        kill_process(pid, signal).with_context(|| format!("node {node} has ended by itself"))
    })
}

fn pause(nodes: &[(usize, Pid)], lasts: Duration) -> Result<()> {
    signal(nodes, Signal::STOP)?;
    sleep(lasts);
    signal(nodes, Signal::CONT)
}

fn end(nodes: &[(usize, Pid)], by: Signal) -> Result<()> {
    signal(nodes, by)?;
    // A process that nobody has waited for has no command line.
    let runs =
        |(_, pid): &(usize, Pid)| fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|it| !it.is_empty());
    while nodes.iter().any(runs) {
        sleep(GONE_POLL);
    }
    Ok(())
}

/// Opens and reads some files of each directory. Others rename and remove them meanwhile.
fn hold(dir: &Path, held: &mut Vec<File>) {
    for entry in fs::read_dir(dir).into_iter().flatten().flatten().take(HELD_MAX) {
        match entry.file_type() {
            Ok(kind) if kind.is_dir() && entry.file_name() != "library" => hold(&entry.path(), held),
            Ok(kind) if kind.is_file() => held.extend(File::open(entry.path()).ok().inspect(|mut file| {
                _ = file.read(&mut [0]);
            })),
            _ => {}
        }
    }
}
