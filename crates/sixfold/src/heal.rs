//! `sixfold heal`: waits until every server holds everything acknowledged before the call.
//!
//! Servers heal by themselves. This asks each for a fresh anti-entropy pass, and waits for that pass to end.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use sixfold_protocol::message::Participation;
use sixfold_protocol::query::{Answer, Health, Query, Salvage};
use sixfold_protocol::{ServerId, SetId};

use crate::process::{Progress, say};
use crate::survey::{AntiEntropyPasses, Heard, POLL_EVERY, Survey};
use crate::words::{name_servers, size};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    inquiry: crate::access::Inquiry,
    /// Give up after this long. The servers carry on healing.
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    wait: u64,
    /// Bring back a set that has stopped because several of its servers have lost data, from what its folders hold now.
    ///
    /// Every file gets the newest version that any of the six has. Parts of it that are on fewer than four are lost for
    /// good, and reading them fails. If old folders have served in place of others, the smaller side of that fork is
    /// discarded. None of this can be undone, so first put back all the newest folders that you can find.
    #[arg(long, value_name = "SET")]
    salvage: Option<u16>,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let access = args.inquiry.access.as_admin()?;
    let (survey, started) = (Survey::start(&access)?, Instant::now());
    let deadline = started + Duration::from_secs(args.wait.min(u32::MAX.into()));
    if let Some(set) = args.salvage {
        ensure!(usize::from(set) < access.volume().sets(), "the volume has no set {set}");
        begin_salvage(&survey, SetId(set), deadline)?;
    }
    let (mut progress, mut passes) = (Progress::start(), AntiEntropyPasses::request(&survey));
    loop {
        let health = passes.poll();
        let (waiting, seconds) = (passes.unfinished(), started.elapsed().as_secs_f64());
        let healed = waiting.is_empty();
        if healed || Instant::now() >= deadline {
            if args.inquiry.json {
                say(json!({ "healed": healed, "seconds": seconds, "waiting_for": waiting }));
            } else if healed {
                say(format_args!(
                    "Healed in {seconds:.1} s: every server holds everything{}.",
                    describe_rest(&health)
                ));
            }
            ensure!(healed, "not healed after {} s: {}", args.wait, describe_wait(waiting, &health));
            return Ok(());
        }
        progress.tell(|| describe_wait(waiting, &health));
        thread::sleep(POLL_EVERY);
    }
}

/// Each step can be taken again, so a salvage that is cut short only has to be run once more.
fn begin_salvage(survey: &Survey, set: SetId, deadline: Instant) -> Result<()> {
    let servers = Vec::from_iter(set.servers());
    let needed = |server| format!("a salvage needs all six servers of set {set}, but server {server}");
    let health = || -> Result<Vec<Health>> {
        let answers = survey.ask_patiently(&servers, &Query::Health, |answer| match answer {
            Answer::Health(health) => Some(health),
            _ => None,
        });
        servers.iter().zip(answers).map(|(server, health)| health.with_context(|| needed(server))).collect()
    };
    let take = |step| {
        let answers =
            survey.ask_patiently(&servers, &Query::Salvage(step), |it| (it == Answer::Done).then_some(()));
        servers.iter().zip(answers).try_for_each(|(server, answer)| answer.with_context(|| needed(server)))
    };
    if !health()?.iter().any(|health| health.loss.is_some() || health.disputed > 0) {
        eprintln!("No server of set {set} has lost data, so there is nothing to salvage.");
        return Ok(());
    }
    for step in [Salvage::Prepare, Salvage::Settle] {
        take(step)?;
        loop {
            let health = health()?;
            let is_salvaging = health.iter().all(|health| health.salvage.is_some());
            ensure!(is_salvaging, "a server of set {set} has restarted during the salvage; run this again");
            if health.iter().all(|health| health.quarantined == 0 && health.salvage == Some(Salvage::Prepare))
            {
                break;
            }
            ensure!(
                Instant::now() < deadline,
                "set {set} is still preparing for the salvage; run this again"
            );
            thread::sleep(POLL_EVERY);
        }
    }
    take(Salvage::Run)
}

fn describe_rest(health: &[Heard<Health>]) -> &'static str {
    let is_damaged = health.iter().flatten().any(|health| health.unrepairable > 0);
    if is_damaged { " that is left. Some files cannot be rebuilt; see `sixfold status`" } else { "" }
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
    if health
        .iter()
        .flatten()
        .any(|health| health.participation == Participation::LostData || health.disputed > 0)
    {
        line += "; several servers have lost data, so see `sixfold status`";
    }
    line
}
