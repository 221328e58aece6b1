//! `sixfold heal --give-up`: says what a set keeps aside, asks, and has its servers erase that.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use sixfold_protocol::SetId;
use sixfold_protocol::level::Level;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::timing::LEASE_MAX;

use crate::process::confirm;
use crate::survey::Survey;

/// Returns once all six servers have been told. Gives how long the operator took to answer.
pub(crate) fn run(set: SetId, force: bool, survey: &Survey) -> Result<Duration> {
    ensure!(survey.sets().any(|known| known == set), "the volume has no set {set}");
    // A server that has just started is silent at first.
    survey.health_within(2 * LEASE_MAX);
    let (servers, mut disputed, mut copies) = (Vec::from_iter(set.servers()), BTreeSet::new(), 0);
    for (server, activity) in servers.iter().zip(survey.activity_of(&servers)) {
        let refusal = format!("nothing has been changed, because of server {server}");
        let activity = activity.with_context(|| refusal.clone())?;
        ensure!(activity.levels.newest >= Level::THIRD, "{refusal}: it runs an earlier release");
        let health = activity.health;
        ensure!(health.loss.is_none() && health.salvage.is_none(), "{refusal}: it has yet to catch up");
        disputed.extend(health.set_aside);
        copies += health.quarantined;
    }
    if disputed.is_empty() && copies == 0 {
        eprintln!("Set {set} keeps nothing aside.");
        return Ok(Duration::ZERO);
    }
    for inode in &disputed {
        eprintln!("Inode {inode} would go on without the change that is disputed.");
    }
    eprintln!(
        "Copies in quarantine that would be erased: {copies}. No salvage can bring any of this back afterwards."
    );
    let asked = Instant::now();
    if !force {
        confirm("Give it up?", "Add --force to give it up without being asked")?;
    }
    let waited = asked.elapsed();
    let answers =
        survey.ask_patiently(&servers, &Query::GiveUp(disputed), |it| (it == Answer::Done).then_some(()));
    for (server, answer) in servers.iter().zip(answers) {
        answer.with_context(|| format!("server {server} has not been told; run this again"))?;
    }
    Ok(waited)
}
