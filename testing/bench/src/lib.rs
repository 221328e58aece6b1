//! A load generator for shared file systems. It makes only POSIX calls, so it runs on any mounts, and
//! it checks every answer, so a fast but wrong file system gets no score.
//!
//! `programs` holds what a machine does with a file, together with the checks on it. `workloads` says
//! which client runs which programs, and how fast. `harness` runs and times them.
//! `docs/performance.md` describes all this for users.

mod args;
mod cost;
pub mod fs;
mod harness;
mod kind;
mod programs;
mod report;
mod site;
mod workloads;

use std::path::PathBuf;

pub use args::{Args, Drafts, Greedy, Part, Stage, Workload};
pub use cost::{Cost, Costs, Meter, combine_costs};
pub use harness::allow_many_open_files;
pub use kind::Kind;
pub use report::{Cpu, Figures, Floor, Machine, Report, Second};

/// Runs a workload in a directory of its own on the volume that `mounts` show. A run that only sets up has no report.
///
/// An error, a wrong answer or a call that hangs ends the run with `Err`. A thread that is stuck in
/// such a call is left behind, so the caller should exit soon after.
pub fn run(args: &Args, mounts: &[PathBuf], meter: Meter) -> anyhow::Result<Option<Report>> {
    let site = site::Site::new(args, mounts)?;
    let plan = workloads::plan(args, &site)?;
    Ok(harness::run(args, &site, plan, meter)?.map(|tally| Report::new(args, &tally)))
}
