//! `sixfold heal`: waits until every server holds everything acknowledged before the call.
//!
//! Servers heal by themselves. This asks each for a fresh sweep, and watches for that sweep's end.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use serde_json::json;
use sixfold_proto::ServerId;
use sixfold_proto::query::Health;

use crate::process::{Progress, say};
use crate::survey::{Heard, POLL_EVERY, Survey};
use crate::words::{name_servers, size};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    inquiry: crate::access::Inquiry,
    /// Give up after this long. The servers carry on healing.
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    wait: u64,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let access = args.inquiry.access.as_admin()?;
    let volume = access.volume();
    let (survey, started) = (Survey::start(&access)?, Instant::now());
    let mut progress = Progress::start();
    let mut goals = BTreeMap::<ServerId, u64>::new();
    let mut unasked: BTreeSet<_> = volume.servers().collect();
    loop {
        let asked: Vec<_> = unasked.iter().copied().collect();
        for (server, sweep) in asked.iter().zip(survey.sweep(&asked)) {
            // Any sweep that began after the call will do, so the lower number stands.
            let Ok(sweep) = sweep else { continue };
            goals.entry(*server).and_modify(|goal| *goal = sweep.min(*goal)).or_insert(sweep);
            unasked.remove(server);
        }

        let (health, mut waiting) = (survey.health(), Vec::new());
        for (server, health) in volume.servers().zip(&health) {
            if health.is_err() {
                // It may be restarting, and will then count its sweeps afresh.
                unasked.insert(server);
            }
            if health.as_ref().ok().zip(goals.get(&server)).is_none_or(|(health, &goal)| health.swept < goal)
            {
                waiting.push(server);
            }
        }
        let (healed, seconds) = (waiting.is_empty(), started.elapsed().as_secs_f64());
        if healed || seconds >= args.wait as f64 {
            if args.inquiry.json {
                say(json!({ "healed": healed, "seconds": seconds, "waiting_for": waiting }));
            } else if healed {
                say(format_args!("Healed in {seconds:.1} s: every server holds everything."));
            }
            ensure!(healed, "not healed after {} s: {}", args.wait, describe_wait(&waiting, &health));
            return Ok(());
        }
        progress.tell(|| describe_wait(&waiting, &health));
        thread::sleep(POLL_EVERY);
    }
}

fn describe_wait(waiting: &[ServerId], health: &[Heard<Health>]) -> String {
    let total = |count: fn(&Health) -> u64| health.iter().flatten().map(count).sum::<u64>();
    let mut line = format!(
        "waiting for {}; {} inodes known to be behind, {} repaired ({})",
        name_servers(waiting.iter().copied()),
        total(|health| health.behind),
        total(|health| health.repaired_inodes),
        size(total(|health| health.repaired_bytes)),
    );
    let down: Vec<_> =
        waiting.iter().copied().filter(|server| health[usize::from(server.0)].is_err()).collect();
    if !down.is_empty() {
        line += &format!("; no answer from {}", name_servers(down));
    }
    line
}
