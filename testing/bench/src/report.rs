//! The result of a run in which every answer was right, as text and as JSON.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::harness::tally::{Count, Interval, Tally};
use crate::kind::Kind;
use crate::{Args, Cost, Costs, Stage, Workload};

/// A run counts only if this share of each kind of operation was served.
const SERVED_SHARE_MIN: f64 = 0.99;

/// What a run measured. Part 0 reports on all parts, and each other part on itself.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The command that was run.
    pub args: Args,
    /// The part that made this report.
    pub part: u32,
    /// How many parts the run had.
    pub parts: u32,
    /// Clients over all parts.
    pub clients: u32,
    /// The mounts that were used.
    pub mounts: usize,
    /// The operations by which this workload is scored.
    pub headline: Figures,
    /// Operations of every kind together.
    pub all: Figures,
    /// Each kind of operation by itself.
    pub kinds: BTreeMap<Kind, Figures>,
    /// The kinds of which less than 99% was served. If there are any, the run does not count.
    pub underserved: Vec<Kind>,
    /// The same load with only sockets and syncs, if the caller has measured it.
    pub floor: Option<Floor>,
    /// The slowest writer's count over the mean, where several ran as fast as they could.
    pub fairness: Option<f64>,
    /// Operations a second that open loops asked for.
    pub offered_per_second: Option<f64>,
    /// What the load cost the machines.
    pub cpu: Cpu,
    /// Each machine of the run by itself.
    pub machines: Vec<Machine>,
    /// The cores that each server on this machine kept busy, if the caller has measured that.
    pub server_cores: Vec<f64>,
    /// What the mean operation cost the file system, as far as that could be counted. A server's machine has no
    /// operations, and gives its totals.
    pub costs_per_operation: Costs,
    /// One entry for each second, and a last one for what was unfinished when time was up.
    pub timeline: Vec<Second>,
}

/// What a report of `farm-floor` says, to be shown beside a report of `peak`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Floor {
    headline: Figures,
    kinds: BTreeMap<Kind, Figures>,
}

/// The rate and latency of some operations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Figures {
    /// Operations that ended before time was up or, in an open loop, within a second of that. The latencies also
    /// cover those that did not.
    pub served: u64,
    /// The same, a second.
    pub per_second: f64,
    /// The share that was served of those that open loops asked for.
    pub served_share: Option<f64>,
    /// The data that they read or wrote, in millions of bytes a second.
    pub megabytes_per_second: f64,
    /// The median latency.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The 99.9th percentile.
    pub p999_ms: f64,
    /// The longest latency.
    pub max_ms: f64,
    /// The mean time of one that was served, without its wait for its thread's earlier calls.
    pub own_ms: f64,
    /// The longest such time, of any.
    #[serde(default)]
    pub own_max_ms: f64,
}

/// Processor time on the machines that ran the load.
#[derive(Clone, Debug, Serialize)]
pub struct Cpu {
    /// Cores kept busy by anything at all.
    pub machine_cores: f64,
    /// The same, in microseconds for each operation served.
    pub machine_us_per_operation: f64,
    /// The generator's share of that, with the kernel's work on its calls.
    pub generator_us_per_operation: f64,
}

/// How one machine spent the run, in cores, and what its own clients saw.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Machine {
    /// Such as "part 3" or "server 0".
    pub name: String,
    /// Kept busy by anything at all.
    pub busy_cores: f64,
    /// Taken by the host of a virtual machine.
    pub stolen_cores: f64,
    /// Idle while a thread waited for a disk.
    pub disk_wait_cores: f64,
    /// The median latency of its headline operations, if it has clients.
    pub p50_ms: Option<f64>,
    /// Their 99th percentile.
    pub p99_ms: Option<f64>,
}

/// The operations that ended in one second of the run.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Second {
    /// Operations of every kind.
    pub served: u64,
    /// Headline operations, which the latencies describe.
    pub headline_served: u64,
    /// The median latency.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The longest latency.
    pub max_ms: f64,
}

impl Report {
    pub(crate) fn new(args: &Args, tally: &Tally) -> Self {
        let all = tally.total(|_| true);
        // A desk finishes its first day, however long that takes.
        let day = (args.workload == Workload::Everyday).then(|| all.took / args.clients());
        let seconds = day.unwrap_or_default().as_secs_f64().max(args.seconds as f64);
        let figures = |count: &Count| Figures::new(count, seconds);
        let per_operation = |amount: f64| amount / tally.in_time.max(1) as f64;
        let us_per_operation = |cpu_seconds: f64| per_operation(cpu_seconds * 1e6);
        let kinds: BTreeMap<_, _> = tally.kinds.iter().map(|(&kind, count)| (kind, figures(count))).collect();
        let is_underserved =
            |kind: &Kind| kinds[kind].served_share.is_some_and(|share| share < SERVED_SHARE_MIN);
        Self {
            args: args.clone(),
            part: args.part.index,
            parts: args.part.count,
            clients: args.clients(),
            mounts: tally.mounts,
            headline: figures(&tally.total(|kind| tally.headline.contains(kind))),
            underserved: kinds.keys().copied().filter(is_underserved).collect(),
            kinds,
            floor: None,
            machines: tally.machines.clone(),
            server_cores: Vec::new(),
            fairness: fairness(&tally.scores.iter().flatten().copied().collect::<Vec<_>>()),
            offered_per_second: (all.offered > 0).then(|| all.offered as f64 / seconds),
            costs_per_operation: tally
                .costs
                .iter()
                .map(|(&cost, &amount)| (cost, per_operation(amount)))
                .collect(),
            cpu: Cpu {
                machine_cores: tally.cpu.machine_seconds / seconds,
                machine_us_per_operation: us_per_operation(tally.cpu.machine_seconds),
                generator_us_per_operation: us_per_operation(tally.cpu.generator_seconds),
            },
            timeline: tally.timeline.iter().map(Second::new).collect(),
            all: figures(&all),
        }
    }

    /// The whole report as one line of JSON.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a report holds only numbers and names")
    }

    fn write_table(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let columns = [
            "count",
            "per second",
            "served %",
            "MB/s",
            "p50 ms",
            "p99 ms",
            "p99.9 ms",
            "max ms",
            "own ms",
            "own max",
        ];
        let floor_columns = self.floor.iter().flat_map(|_| ["floor p99", "x floor"]);
        write!(out, "{:<17}", "operation")?;
        columns.into_iter().chain(floor_columns).try_for_each(|column| write!(out, "{column:>11}"))?;
        for (kind, figures) in &self.kinds {
            write!(out, "\n{:<17}{figures}", name_of(kind))?;
            if let Some(floor) = self.floor.as_ref().and_then(|floor| floor.kinds.get(kind)) {
                write!(out, "{:>11.3}{:>11.1}", floor.p99_ms, figures.p99_ms / floor.p99_ms)?;
            }
        }
        writeln!(out, "\n{:<17}{}", "all", self.all)
    }

    fn write_verdict(&self, out: &mut fmt::Formatter) -> fmt::Result {
        if self.args.workload == Workload::Peak && self.args.stage != Some(Stage::Load) {
            writeln!(out, "The files were made just before the load, so it did not start from cold.")?;
        }
        let share = |kind: &Kind| {
            format!("{} {:.1}%", name_of(kind), self.kinds[kind].served_share.unwrap_or_default() * 100.0)
        };
        let shares = Vec::from_iter(self.underserved.iter().map(share)).join(", ");
        match self.offered_per_second {
            None => Ok(()),
            Some(offered) if shares.is_empty() => {
                writeln!(
                    out,
                    "Of {offered:.0} operations/s in open loops, at least 99% of each kind was served."
                )
            }
            Some(offered) => {
                writeln!(
                    out,
                    "The run does not count. Of {offered:.0} operations/s, too few were served: {shares}."
                )
            }
        }
    }

    fn write_machines(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let servers = Vec::from_iter(self.machines.iter().filter(|machine| machine.p99_ms.is_none()));
        let mut list = |what, cores: Vec<f64>| match cores.is_empty() {
            true => Ok(()),
            false => {
                writeln!(out, "{what}:{}.", String::from_iter(cores.iter().map(|it| format!(" {it:.2}"))))
            }
        };
        list("Each server here kept so many cores busy", self.server_cores.clone())?;
        list(
            "Each server's machine kept so many cores busy",
            servers.iter().map(|it| it.busy_cores).collect(),
        )?;
        list("Their hosts stole", servers.iter().map(|it| it.stolen_cores).collect())?;
        match self.machines.iter().max_by(|left, right| left.stolen_cores.total_cmp(&right.stolen_cores)) {
            Some(worst) => writeln!(
                out,
                "The most that a host stole was {:.2} cores, from {}.",
                worst.stolen_cores, worst.name
            ),
            None => Ok(()),
        }
    }

    fn write_costs(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for cost in Cost::ALL {
            match self.costs_per_operation.get(&cost) {
                Some(amount) => write!(out, " {}={amount:.2}", name_of(&cost))?,
                None => write!(out, " {}=missing", name_of(&cost))?,
            }
        }
        Ok(())
    }

    /// One line for scripts, of `key=value` words. Only the total begins with `RESULT`.
    fn write_result(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Figures { per_second, p50_ms, p99_ms, p999_ms, max_ms, .. } = self.headline;
        let label = if self.args.leads() { "RESULT" } else { "PART" };
        write!(
            out,
            "{label} {} clients={} per_s={per_second:.1}",
            name_of(&self.args.workload),
            self.clients
        )?;
        write!(out, " p50_ms={p50_ms:.3} p99_ms={p99_ms:.3} p999_ms={p999_ms:.3} max_ms={max_ms:.3}")?;

        let of = |kind, figure: fn(&Figures) -> f64| self.kinds.get(&kind).map(figure);
        let particular = match self.args.workload {
            Workload::Lone => vec![("reopen_p50_ms", of(Kind::OpenWriteClose, |kind| kind.p50_ms))],
            Workload::Publish => vec![("read_p99_ms", of(Kind::PublishedRead, |kind| kind.p99_ms))],
            Workload::Frames => vec![
                ("written_mb_s", of(Kind::FrameWrite, |kind| kind.megabytes_per_second)),
                ("read_mb_s", of(Kind::FrameRead, |kind| kind.megabytes_per_second)),
            ],
            Workload::Paths => vec![
                ("stat_us", of(Kind::Stat, |kind| kind.p50_ms * 1e3)),
                ("missing_us", of(Kind::FailedLookup, |kind| kind.p50_ms * 1e3)),
            ],
            Workload::Peak | Workload::FarmFloor => vec![
                ("floor_p99_ms", self.floor.as_ref().map(|floor| floor.headline.p99_ms)),
                ("total_per_s", Some(self.all.per_second)),
                ("stat_p99_ms", of(Kind::LibraryStat, |kind| kind.p99_ms)),
                ("lookup_p99_ms", of(Kind::FailedLookup, |kind| kind.p99_ms)),
                ("rename_p99_ms", of(Kind::Rename, |kind| kind.p99_ms)),
            ],
            Workload::Smallfiles => vec![
                ("list_p50_ms", of(Kind::ListTree, |kind| kind.p50_ms)),
                ("remove_p50_ms", of(Kind::RemoveTree, |kind| kind.p50_ms)),
            ],
            _ => vec![],
        };
        let least_served = self.kinds.values().filter_map(|kind| kind.served_share).reduce(f64::min);
        let general =
            [("fairness", self.fairness), ("served", self.all.served_share), ("least_served", least_served)];
        for (key, value) in particular.into_iter().chain(general) {
            value.map_or(Ok(()), |value| write!(out, " {key}={value:.3}"))?;
        }
        write!(out, " cpu_us_per_op={:.1}", self.cpu.machine_us_per_operation)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { args, clients, mounts, cpu, .. } = self;
        if let Some(index) = args.server {
            write!(out, "SERVER {index} busy_cores={:.2}, and in the whole run:", cpu.machine_cores)?;
            return self.write_costs(out);
        }
        let workload = name_of(&args.workload);
        let warm_up =
            if args.warm_up > 0 { format!(" after {} s of warm-up", args.warm_up) } else { String::new() };
        writeln!(
            out,
            "{workload}: {clients} clients, {mounts} mounts, {} s{warm_up}, seed {}",
            args.seconds, args.seed
        )?;
        writeln!(out)?;
        self.write_table(out)?;
        writeln!(out)?;

        if let Some(fairness) = self.fairness {
            writeln!(out, "The slowest writer did {fairness:.2} of the mean.")?;
        }
        writeln!(
            out,
            "{:.1} cores were busy: {:.1} µs an operation, {:.1} µs of it in the generator.",
            cpu.machine_cores, cpu.machine_us_per_operation, cpu.generator_us_per_operation
        )?;
        self.write_machines(out)?;
        let exception = if args.allow_torn_reads { ", with torn reads allowed" } else { "" };
        writeln!(out, "Every answer passed its check{exception}.")?;
        self.write_verdict(out)?;
        if !self.costs_per_operation.is_empty() {
            write!(out, "COSTS per operation: generator_us={:.1}", cpu.generator_us_per_operation)?;
            self.write_costs(out)?;
            writeln!(out)?;
        }
        self.write_result(out)
    }
}

impl Floor {
    /// Reads a report that was saved as JSON.
    pub fn from_json(json: &[u8]) -> anyhow::Result<Self> {
        Ok(serde_json::from_slice(json)?)
    }
}

impl From<Report> for Floor {
    fn from(Report { headline, kinds, .. }: Report) -> Self {
        Self { headline, kinds }
    }
}

impl Figures {
    fn new(count: &Count, seconds: f64) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| count.latencies.quantile_ms(quantile));
        let per_second = count.served as f64 / seconds;
        let megabytes_per_second = count.bytes as f64 / 1e6 / seconds;
        let served_share =
            (count.offered > 0).then(|| count.offered_and_served as f64 / count.offered as f64);
        Self {
            served: count.served,
            per_second,
            served_share,
            megabytes_per_second,
            p50_ms,
            p99_ms,
            p999_ms,
            max_ms,
            own_ms: count.took.as_secs_f64() * 1e3 / count.served.max(1) as f64,
            own_max_ms: count.took_max.as_secs_f64() * 1e3,
        }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let share = self.served_share.map_or(String::new(), |share| format!("{:.2}", share * 100.0));
        write!(
            out,
            "{:>11}{:>11.1}{share:>11}{:>11.1}",
            self.served, self.per_second, self.megabytes_per_second
        )?;
        [self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms, self.own_ms, self.own_max_ms]
            .iter()
            .try_for_each(|ms| write!(out, "{ms:>11.3}"))
    }
}

impl Second {
    pub(crate) fn new(interval: &Interval) -> Self {
        let Figures { served, p50_ms, p99_ms, max_ms, .. } = Figures::new(&interval.headline, 1.0);
        Self { served: interval.served, headline_served: served, p50_ms, p99_ms, max_ms }
    }
}

impl fmt::Display for Second {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { served, headline_served, p99_ms, max_ms, .. } = self;
        write!(
            out,
            "{served:>8} operations; headline {headline_served}, p99 {p99_ms:.2} ms, max {max_ms:.2} ms"
        )
    }
}

fn fairness(scores: &[u64]) -> Option<f64> {
    let (slowest, total) = (*scores.iter().min()?, scores.iter().sum::<u64>());
    (scores.len() > 1 && total > 0).then(|| slowest as f64 * scores.len() as f64 / total as f64)
}

/// The name that a workload or a kind has in JSON, so that the text uses the same.
fn name_of(value: &impl Serialize) -> String {
    serde_json::json!(value).as_str().unwrap_or_default().to_owned()
}
