//! `sixfold heal --give-up`: says what a set keeps, asks, has its servers erase just that, and ends the set's dispute.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use sixfold_protocol::query::{Answer, Health, Query};
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{READ_QUORUM, ServerId, SetId};

use crate::process::confirm;
use crate::survey::Survey;

/// Returns once the servers have been told. Gives how long the operator took to answer.
pub(crate) fn run(set: SetId, force: bool, survey: &Survey) -> Result<Duration> {
    let heard = hear(set, survey)?;
    let dispute = heard.iter().filter_map(|(_, health)| health.dispute).max();
    let keepers = keepers(&heard)?;
    if keepers.is_empty() && dispute.is_none() {
        eprintln!("No server of set {set} that answers keeps anything aside.");
        return Ok(Duration::ZERO);
    }
    if dispute.is_some() {
        eprintln!(
            "Set {set} would go on without the changes that are disputed, which may have been acknowledged."
        );
    }
    for (server, health) in keepers.iter().filter(|(_, health)| holds_dispute(health)) {
        let named = health.beyond_repair.iter().take(health.disputed as usize).map(|it| it.to_string());
        eprintln!(
            "Inodes whose version server {server} would erase: {}, among them {}.",
            health.disputed,
            Vec::from_iter(named).join(", ")
        );
    }
    eprintln!(
        "Copies in quarantine that would be erased: {}. No salvage can bring any of this back afterwards.",
        keepers.iter().map(|(_, health)| health.quarantined).sum::<u64>()
    );
    let asked = Instant::now();
    if !force {
        confirm("Give it up?", "Add --force to give it up without being asked")?;
    }
    let waited = asked.elapsed();
    for (server, health) in keepers {
        tell(*server, &Query::GiveUp(health.last_kept_at), survey)?;
    }
    if let Some(number) = dispute {
        heard.iter().try_for_each(|(server, _)| tell(*server, &Query::EndDispute(number), survey))?;
    }
    Ok(waited)
}

fn hear(set: SetId, survey: &Survey) -> Result<Vec<(ServerId, Health)>> {
    survey.check_set(set)?;
    // A server that has just started is silent at first.
    survey.health_within(2 * LEASE_MAX);
    let (all, mut heard) = (Vec::from_iter(set.servers()), Vec::new());
    for (&server, health) in all.iter().zip(survey.health_of(&all)) {
        match health {
            Ok(health) => heard.push((server, health)),
            Err(_) => eprintln!("Server {server} does not answer, and keeps whatever it has aside."),
        }
    }
    ensure!(
        heard.len() >= READ_QUORUM,
        "nothing has been changed, because too few servers of set {set} answer"
    );
    ensure!(
        heard.iter().all(|(_, health)| health.salvage.is_none()),
        "nothing has been changed, because set {set} is being salvaged"
    );
    Ok(heard)
}

/// The servers that are to erase something. Until the set is whole, a copy may yet be needed. So only what keeps it from
/// getting there is given up then.
fn keepers(heard: &[(ServerId, Health)]) -> Result<Vec<&(ServerId, Health)>> {
    let mut keepers =
        Vec::from_iter(heard.iter().filter(|(_, health)| holds_dispute(health) || health.quarantined > 0));
    if let Some((behind, _)) =
        heard.iter().find(|(_, health)| health.loss.is_some()).filter(|_| !keepers.is_empty())
    {
        keepers.retain(|(server, health)| {
            let is_stuck = holds_dispute(health) || health.loss.is_some() && health.is_full();
            if !is_stuck {
                eprintln!(
                    "Server {server} keeps what it has aside, because server {behind} has yet to catch up."
                );
            }
            is_stuck
        });
        let is_disputed = heard.iter().any(|(_, health)| health.dispute.is_some());
        ensure!(is_disputed || !keepers.is_empty(), "nothing has been changed, because of server {behind}");
    }
    Ok(keepers)
}

fn holds_dispute(health: &Health) -> bool {
    health.dispute.is_some() && health.disputed > 0
}

fn tell(server: ServerId, query: &Query, survey: &Survey) -> Result<()> {
    for answer in survey.ask_patiently(&[server], query, |it| Some(it == Answer::Done)) {
        let is_done = answer.with_context(|| format!("server {server} has not been told; run this again"))?;
        ensure!(
            is_done,
            "server {server} has changed since that was worked out, and keeps all that it has; run this again"
        );
    }
    Ok(())
}
