//! Everything that was measured, in a form that can be sent to part 0 and added up there.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::machine::CpuTime;
use super::sighting::Sighting;
use crate::kind::Kind;
use crate::programs::Done;
use crate::{Args, Costs, Machine, combine_costs};

/// Keeps every latency to within 1%.
const SIGNIFICANT_DIGITS: u8 = 2;

pub(super) struct Sample {
    pub(super) done: Done,
    pub(super) latency: Duration,
    /// The latency without the wait for its thread's earlier calls.
    pub(super) took: Duration,
    /// It ended before time was up.
    pub(super) in_time: bool,
    /// It ended in time or, in an open loop, within the grace after that.
    pub(super) served: bool,
    /// The kind that an open loop asked for.
    pub(super) offered: Option<Kind>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub(crate) headline: Vec<Kind>,
    pub(crate) kinds: BTreeMap<Kind, Count>,
    /// One entry for each second, and a last one for what was unfinished when time was up.
    pub(crate) timeline: Vec<Interval>,
    /// For each program that competes, how many headline operations it was served.
    pub(crate) scores: Vec<Option<u64>>,
    /// The operations that ended before time was up, which is when `cpu` and `costs` were read.
    pub(crate) in_time: u64,
    pub(crate) cpu: CpuTime,
    pub(crate) costs: Costs,
    pub(crate) mounts: usize,
    pub(crate) machines: Vec<Machine>,
    pub(super) sightings: Vec<Sighting>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Count {
    pub(crate) served: u64,
    pub(crate) bytes: u64,
    pub(crate) took: Duration,
    pub(crate) took_max: Duration,
    pub(crate) latencies: Latencies,
    /// These two go by the kind that an open loop asked for, since an operation that never ran has no outcome.
    pub(crate) offered: u64,
    pub(crate) offered_and_served: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Interval {
    pub(crate) served: u64,
    pub(crate) headline: Count,
}

/// In nanoseconds.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(crate) struct Latencies(Histogram<u64>);

impl Tally {
    pub(super) fn new(args: &Args, competing: impl Iterator<Item = bool>) -> Self {
        Self {
            headline: Kind::headline(args.workload).to_vec(),
            scores: competing.map(|competes| competes.then_some(0)).collect(),
            ..Self::default()
        }
    }

    /// Takes each program's samples, in the order of the programs.
    pub(super) fn add_second(&mut self, programs: impl Iterator<Item = Vec<Sample>>) {
        let mut interval = Interval::default();
        for (samples, score) in programs.zip(&mut self.scores) {
            for sample in samples {
                let served = u64::from(sample.served);
                self.kinds.entry(sample.done.kind).or_default().record(&sample);
                if let Some(kind) = sample.offered {
                    let count = self.kinds.entry(kind).or_default();
                    count.offered += 1;
                    count.offered_and_served += served;
                }
                self.in_time += u64::from(sample.in_time);
                interval.served += served;
                if self.headline.contains(&sample.done.kind) {
                    interval.headline.record(&sample);
                    *score = score.map(|score| score + served);
                }
            }
        }
        self.timeline.push(interval);
    }

    /// Keeps this machine's own figures, before they are added to the others'.
    pub(super) fn note_machine(&mut self, args: &Args) {
        let (cores, headline) =
            (|seconds| seconds / args.seconds as f64, self.total(|kind| self.headline.contains(kind)));
        let quantile_ms = |quantile| args.server.is_none().then(|| headline.latencies.quantile_ms(quantile));
        self.machines.push(Machine {
            name: args.server.map_or(format!("part {}", args.part.index), |index| format!("server {index}")),
            busy_cores: cores(self.cpu.machine_seconds),
            stolen_cores: cores(self.cpu.stolen_seconds),
            disk_wait_cores: cores(self.cpu.disk_wait_seconds),
            p50_ms: quantile_ms(0.5),
            p99_ms: quantile_ms(0.99),
        });
    }

    pub(super) fn add(&mut self, other: Self) {
        for (kind, count) in &other.kinds {
            self.kinds.entry(*kind).or_default().add(count);
        }
        for (ours, theirs) in self.timeline.iter_mut().zip(&other.timeline) {
            ours.served += theirs.served;
            ours.headline.add(&theirs.headline);
        }
        self.scores.extend(other.scores);
        self.in_time += other.in_time;
        self.costs = combine_costs(&self.costs, &other.costs, |ours, theirs| ours + theirs);
        self.cpu = self.cpu.combined(other.cpu, |ours, theirs| ours + theirs);
        self.machines.extend(other.machines);
        self.mounts += other.mounts;
        self.sightings.extend(other.sightings);
    }

    pub(crate) fn total(&self, wanted: impl Fn(&Kind) -> bool) -> Count {
        let mut total = Count::default();
        self.kinds.iter().filter(|(kind, _)| wanted(kind)).for_each(|(_, count)| total.add(count));
        total
    }
}

impl Count {
    fn record(&mut self, sample: &Sample) {
        self.latencies.record(sample.latency.as_nanos() as u64, 1);
        self.took_max = self.took_max.max(sample.took);
        if sample.served {
            self.served += 1;
            self.bytes += sample.done.bytes;
            self.took += sample.took;
        }
    }

    fn add(&mut self, other: &Self) {
        self.served += other.served;
        self.bytes += other.bytes;
        self.took += other.took;
        self.took_max = self.took_max.max(other.took_max);
        self.offered += other.offered;
        self.offered_and_served += other.offered_and_served;
        self.latencies.0 += &other.latencies.0;
    }
}

impl Latencies {
    fn record(&mut self, nanoseconds: u64, times: u64) {
        self.0.record_n(nanoseconds, times).expect("the histogram grows to fit any value");
    }

    pub(crate) fn quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e6
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is valid"))
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        buckets.into_iter().for_each(|(nanoseconds, times)| latencies.record(nanoseconds, times));
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(Latencies(histogram): Latencies) -> Self {
        histogram
            .iter_recorded()
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .collect()
    }
}
