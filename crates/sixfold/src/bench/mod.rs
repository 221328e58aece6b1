//! `sixfold bench`: runs a workload, on a cluster of its own if it is given no mounts.

mod crowd;
mod distance;
mod faults;
mod nodes;
mod own_cluster;
mod unmounted;

use std::cell::RefCell;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, ensure};
use sixfold_bench::{Cost, Floor, Report, Stage, Workload};
use sixfold_cluster::{Access, credential_path};
use sixfold_protocol::SET_SIZE;
use sixfold_protocol::access::Role;

use self::crowd::Crowd;
use self::faults::{Fault, Trouble};
use self::nodes::Nodes;
use self::own_cluster::OwnCluster;
use crate::process::{on_termination, say};
use crate::{access, trust};

/// More mounts than this would set up no sooner, and take longer to start.
const SET_UP_MOUNTS_MAX: usize = 32;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Args {
    #[command(flatten)]
    load: sixfold_bench::Args,
    #[command(flatten)]
    cluster: own_cluster::Args,
    /// Run the clients inside this process, with no mounts. That needs far fewer cores, and so finds the servers' limits.
    #[arg(long, conflicts_with_all = ["mounts", "program", "locking"])]
    without_fuse: bool,
    /// With --without-fuse, load this running volume, with the client's credential that is kept beside it.
    #[arg(long, value_name = "FILE", requires = "without_fuse", conflicts_with_all = ["round_trip", "slow_server"])]
    volume: Option<PathBuf>,
    /// Count what the load costs this machine's servers and mounts whose command lines name a path in this folder.
    /// For all but processor time they must serve metrics.
    #[arg(long, value_name = "FOLDER")]
    nodes: Option<PathBuf>,
    /// Add this much to every round trip, in its own cluster and in the floors.
    #[arg(long, value_name = "MICROSECONDS", conflicts_with = "meet")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    round_trip: Option<u64>,
    /// Stop this server of its own cluster for 10 ms in every 20, while the load runs.
    #[arg(long, value_name = "I", conflicts_with = "mounts")]
    slow_server: Option<usize>,
    /// Inflict this on its own cluster in the middle half of the load, and afterwards demand that it heals and passes `fsck`.
    #[arg(long, conflicts_with_all = ["mounts", "volume"], requires_if("far", "round_trip"))]
    fault: Option<Fault>,
    /// The fault's victims are the servers with this place in their sets.
    #[arg(long, value_name = "SLOT", requires = "fault", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u8).range(..SET_SIZE as i64))]
    victim: u8,
    /// Also write the report to this file, as JSON.
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Show beside each figure the same from this saved report of `farm-floor`. On its own cluster, `peak` otherwise
    /// runs the floor first.
    #[arg(long, value_name = "FILE")]
    floor: Option<PathBuf>,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let Args {
        mut load,
        cluster,
        without_fuse,
        volume,
        nodes,
        round_trip,
        slow_server,
        fault,
        victim,
        save,
        floor,
    } = args;
    load.mounts = crate::lists::paths(&load.mounts);
    load.mounts.iter().try_for_each(|mount| trust::check_mount_point(mount))?;
    let read = |path: PathBuf| {
        trust::check_file(&path)?;
        let floor = fs::read(&path).map_err(Into::into).and_then(|json| Floor::from_json(&json));
        floor.with_context(|| format!("cannot read the floor from {}", path.display()))
    };
    let floor = floor.map(read).transpose()?;
    let json = load.json;
    let publish = |report: Option<Report>| {
        let Some(mut report) = report else { return Ok(()) };
        report.floor = report.floor.or(floor.clone());
        say(if json { report.to_json() } else { report.to_string() });
        save.as_ref().map_or(Ok(()), |path| {
            let written = trust::create_file(path)
                .and_then(|mut file| Ok(file.write_all(report.to_json().as_bytes())?));
            written.with_context(|| format!("cannot write {}", path.display()))
        })
    };
    if let Some(micros) = round_trip {
        ensure!(
            load.mounts.is_empty() || load.mounts_needed() == 0,
            "--round-trip cannot reach mounts that run already"
        );
        distance::add(Duration::from_micros(micros))?;
    }
    if !load.mounts.is_empty() || load.mounts_needed() == 0 || volume.is_some() {
        let clients = match volume {
            Some(volume) => Clients::without_fuse(&volume, load.mounts_needed())?,
            None => Clients::Mounts(load.mounts.clone()),
        };
        return publish(measure(&load, &clients, nodes.as_deref().map(Nodes::find).transpose()?.as_ref())?);
    }

    let (end, ended) = mpsc::channel();
    let interrupted = end.clone();
    on_termination(move |_| drop(interrupted.send(Err(anyhow!("interrupted")))))?;
    let cluster = Arc::new(OwnCluster::create(cluster)?);
    let (measured, wants_floor) = (cluster.clone(), floor.is_none());
    // On another thread, so that this one can remove the cluster at Ctrl-C.
    thread::Builder::new().name("bench".into()).spawn(move || {
        // The whole cluster is about to go, so removing the files one by one would only waste time.
        let load = sixfold_bench::Args { keep: true, ..load };
        let mounts = if without_fuse { 0 } else { load.mounts_needed() };
        let trouble = fault.map(|fault| Trouble { cluster: &measured, fault, slot: victim.into(), mounts });
        let bench = Bench { cluster: &measured, without_fuse, slow_server, trouble };
        drop(end.send(match load.workload {
            Workload::Peak => bench.peak_from_cold(load, wants_floor),
            _ => bench.start_and_measure(&load),
        }));
    })?;
    let outcome = ended.recv()?.and_then(publish);
    cluster.remove()?;
    outcome
}

enum Clients {
    Mounts(Vec<PathBuf>),
    WithoutFuse(Crowd),
}

impl Clients {
    fn without_fuse(volume: &Path, count: usize) -> Result<Self> {
        let credential = access::load_credential(&credential_path(volume, Role::Client))?;
        Ok(Self::WithoutFuse(Crowd::start(&Access::new(access::load_volume(volume)?, credential)?, count)?))
    }

    fn tops(&self) -> &[PathBuf] {
        match self {
            Self::Mounts(mounts) => mounts,
            Self::WithoutFuse(crowd) => &crowd.tops,
        }
    }
}

/// A run on its own cluster.
struct Bench<'a> {
    cluster: &'a OwnCluster,
    without_fuse: bool,
    slow_server: Option<usize>,
    trouble: Option<Trouble<'a>>,
}

impl Bench<'_> {
    fn start(&self, clients: usize) -> Result<Clients> {
        if !self.without_fuse {
            return self.cluster.up(clients).map(Clients::Mounts);
        }
        self.cluster.up(0)?;
        Clients::without_fuse(&self.cluster.volume_file(), clients)
    }

    fn peak_from_cold(&self, load: sixfold_bench::Args, wants_floor: bool) -> Result<Option<Report>> {
        let run_name = load.run_name.clone().or(Some("peak".into()));
        let stage =
            |stage| sixfold_bench::Args { stage: Some(stage), run_name: run_name.clone(), ..load.clone() };
        measure(&stage(Stage::SetUp), &self.start(load.mounts_needed().min(SET_UP_MOUNTS_MAX))?, None)?;
        self.cluster.stop_and_cool()?;

        // While the cluster is down, since hundreds of idle mounts would raise the floor.
        let floor = sixfold_bench::Args { workload: Workload::FarmFloor, ..load.clone() };
        let disk = Clients::Mounts(vec![self.cluster.dir().into()]);
        let floor = if wants_floor { measure(&floor, &disk, None)? } else { None };
        let report = self.start_and_measure(&stage(Stage::Load))?;
        Ok(report.map(|report| Report { floor: floor.map(Floor::from), ..report }))
    }

    fn start_and_measure(&self, load: &sixfold_bench::Args) -> Result<Option<Report>> {
        let clients = self.start(load.mounts_needed())?;
        let nodes = Nodes::find(self.cluster.dir())?;
        let _slowed = self.slow_server.map(|server| nodes.slow_down(server)).transpose()?;
        let Some(trouble) = self.trouble else { return measure(load, &clients, Some(&nodes)) };
        let (begin, begun) = mpsc::channel();
        let report = thread::scope(|scope| {
            let (warm_up, quarter) =
                (Duration::from_secs(load.warm_up), Duration::from_secs(load.seconds) / 4);
            let troubled = scope.spawn(move || {
                begun.recv().map_or(Ok(()), |()| {
                    thread::sleep(warm_up + quarter);
                    trouble.inflict(2 * quarter)
                })
            });
            let report = measure_and_tell(load, &clients, Some(&nodes), move || _ = begin.send(()));
            troubled.join().expect("a panic ends the process").context("the fault has gone wrong").and(report)
        })?;
        self.cluster.await_health()?;
        self.cluster.check_tree().map(|()| report)
    }
}

fn measure(load: &sixfold_bench::Args, clients: &Clients, nodes: Option<&Nodes>) -> Result<Option<Report>> {
    measure_and_tell(load, clients, nodes, || ())
}

/// `tell` is first called just before the load begins.
fn measure_and_tell(
    load: &sixfold_bench::Args,
    clients: &Clients,
    nodes: Option<&Nodes>,
    tell: impl Fn(),
) -> Result<Option<Report>> {
    let readings = RefCell::new(Vec::new());
    let report = sixfold_bench::run(load, clients.tops(), &|| {
        tell();
        readings.borrow_mut().extend(nodes.map(|nodes| (Instant::now(), nodes.servers_processor_seconds())));
        let mut costs = nodes.map(Nodes::costs).unwrap_or_default();
        if let Clients::WithoutFuse(crowd) = clients {
            // The servers' own machines tell their share.
            if nodes.is_none() && !load.servers.is_empty() {
                costs = Cost::ALL.map(|cost| (cost, 0.0)).into();
            }
            crowd.add_costs(&mut costs);
        }
        costs
    })?;
    // The last two readings enclose the measured part of the load.
    let server_cores = match &readings.borrow()[..] {
        [.., (began, before), (ended, after)] => Vec::from_iter(
            after
                .iter()
                .zip(before)
                .map(|(after, before)| (after - before) / (*ended - *began).as_secs_f64()),
        ),
        _ => Vec::new(),
    };
    Ok(report.map(|report| Report { server_cores, ..report }))
}
