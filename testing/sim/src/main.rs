//! The simulator's command line.

use std::ops::Range;
use std::process::ExitCode;

use clap::Parser;
use sixfold_sim::{Detail, Runs, simulate, simulate_all};

/// Runs Sixfold in a simulated world, and checks its promises.
#[derive(Parser)]
struct Arguments {
    /// The seeds to run, on all cores unless RAYON_NUM_THREADS says otherwise.
    #[arg(long, value_name = "A..B", value_parser = parse_range, default_value = "0..1000")]
    seeds: Range<u64>,
    /// Which runs of each seed to make.
    #[arg(long, default_value = "drawn")]
    runs: Runs,
    /// Stop once this many seeds have failed.
    #[arg(long, value_name = "COUNT", default_value_t = 20)]
    failures: usize,
    /// Run just this seed, and print what happens.
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// How much to print of that seed.
    #[arg(long, requires = "seed", default_value = "calls")]
    detail: Detail,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let failures = match arguments.seed {
        Some(seed) => simulate(seed, arguments.runs, arguments.detail)
            .verdict
            .err()
            .map(|why| (seed, why))
            .into_iter()
            .collect(),
        None => {
            let summary = simulate_all(arguments.seeds, arguments.runs, arguments.failures);
            println!("{:<32} {:>14} {:>9}", "path", "times", "in runs");
            for ((name, times), (_, runs)) in summary.times.counts().zip(summary.runs.counts()) {
                println!("{name:<32} {times:>14} {runs:>9}");
            }
            summary.failures
        }
    };
    failures.iter().for_each(|(seed, why)| println!("seed {seed} failed: {why}"));
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn parse_range(text: &str) -> Result<Range<u64>, &'static str> {
    let range = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    range.ok_or("give two numbers, as in 0..1000")
}
