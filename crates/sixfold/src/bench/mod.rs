//! `sixfold bench`: runs a workload, on a cluster of its own if it is given no mounts.

mod distance;
mod nodes;
mod own_cluster;

use std::cell::RefCell;
use std::io::Write;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, ensure};
use sixfold_bench::{Costs, Floor, Report, Stage, Workload};

use self::nodes::Nodes;
use self::own_cluster::OwnCluster;
use crate::process::{on_termination, say};
use crate::trust;

/// More mounts than this would set up no sooner, and take longer to start.
const SET_UP_MOUNTS_MAX: usize = 32;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Args {
    #[command(flatten)]
    load: sixfold_bench::Args,
    #[command(flatten)]
    cluster: own_cluster::Args,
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
    /// Also write the report to this file, as JSON.
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Show beside each figure the same from this saved report of `farm-floor`. On its own cluster, `peak` otherwise
    /// runs the floor first.
    #[arg(long, value_name = "FILE")]
    floor: Option<PathBuf>,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let Args { load, cluster, nodes, round_trip, slow_server, save, floor } = args;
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
    if !load.mounts.is_empty() || load.mounts_needed() == 0 {
        return publish(measure(
            &load,
            &load.mounts,
            nodes.as_deref().map(Nodes::find).transpose()?.as_ref(),
        )?);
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
        drop(end.send(match load.workload {
            Workload::Peak => peak_from_cold(&measured, load, wants_floor, slow_server),
            _ => start_and_measure(&measured, &load, slow_server),
        }));
    })?;
    let outcome = ended.recv()?.and_then(publish);
    cluster.remove()?;
    outcome
}

fn peak_from_cold(
    cluster: &OwnCluster,
    load: sixfold_bench::Args,
    wants_floor: bool,
    slow_server: Option<usize>,
) -> Result<Option<Report>> {
    let run_name = load.run_name.clone().or(Some("peak".into()));
    let stage =
        |stage| sixfold_bench::Args { stage: Some(stage), run_name: run_name.clone(), ..load.clone() };
    measure(&stage(Stage::SetUp), &cluster.up(load.mounts_needed().min(SET_UP_MOUNTS_MAX))?, None)?;
    cluster.stop_and_cool()?;

    // While the cluster is down, since hundreds of idle mounts would raise the floor.
    let floor = sixfold_bench::Args { workload: Workload::FarmFloor, ..load.clone() };
    let floor = if wants_floor { measure(&floor, &[cluster.dir().into()], None)? } else { None };
    let report = start_and_measure(cluster, &stage(Stage::Load), slow_server)?;
    Ok(report.map(|report| Report { floor: floor.map(Floor::from), ..report }))
}

fn start_and_measure(
    cluster: &OwnCluster,
    load: &sixfold_bench::Args,
    slow_server: Option<usize>,
) -> Result<Option<Report>> {
    let mounts = cluster.up(load.mounts_needed())?;
    let nodes = Nodes::find(cluster.dir())?;
    let _slowed = slow_server.map(|server| nodes.slow_down(server)).transpose()?;
    measure(load, &mounts, Some(&nodes))
}

fn measure(load: &sixfold_bench::Args, mounts: &[PathBuf], nodes: Option<&Nodes>) -> Result<Option<Report>> {
    let Some(nodes) = nodes else { return sixfold_bench::run(load, mounts, &Costs::new) };
    let readings = RefCell::new(Vec::new());
    let report = sixfold_bench::run(load, mounts, &|| {
        readings.borrow_mut().push((Instant::now(), nodes.servers_processor_seconds()));
        nodes.costs()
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
