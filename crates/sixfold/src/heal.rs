//! `sixfold heal`: waits until every server holds everything acknowledged before the call.
//!
//! Servers heal by themselves. This asks each for a fresh anti-entropy pass, and waits for that pass to end. It also waits
//! until the homes have replaced the grants that they lost with a restarted server. Otherwise the third restart in a set would leave
//! their inodes with three grants, and so recall all their read leases at once.

mod bar;

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;
use sixfold_protocol::admission::Admission;
use sixfold_protocol::drive::DriveState;
use sixfold_protocol::message::Participation;
use sixfold_protocol::query::Health;
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{READ_QUORUM, SET_SIZE, ServerId, SetId};

use self::bar::Bar;
use crate::advice::command;
use crate::process::{Progress, say};
use crate::salvage;
use crate::survey::{AntiEntropyPasses, Heard, POLL_EVERY, Survey};
use crate::words::{name_servers, size};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    inquiry: crate::access::Inquiry,
    /// Give up after this long. The servers carry on healing.
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    wait: u64,
    /// Let a set that is unsure take changes, although another set is down. Do this only if it has not been restored.
    // Gains changes while another set is down. Off because a set that has gone back could then cost the others their files.
    // Turn it on after a power cut, if that set will be down for long. See journal/decisions/stopping-in-doubt.md.
    #[arg(long, value_name = "SET", group = "decision")]
    admit: Option<u16>,
    #[command(flatten)]
    salvage: salvage::Args,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let access = args.inquiry.access.as_admin()?;
    let (survey, mut started) = (Survey::start(&access)?, Instant::now());
    if let Some(set) = args.admit {
        return crate::admit::run(SetId(set), args.salvage.force, &survey);
    }
    let wait = Duration::from_secs(args.wait.min(u32::MAX.into()));
    started += salvage::begin(&args.salvage, &survey)?;
    let deadline = started + wait;
    let (mut progress, mut passes) = (Progress::start(), AntiEntropyPasses::request(&survey));
    let mut bar = Bar::default();
    loop {
        let health = passes.poll();
        // A server that has just started is silent at first.
        let is_late = started.elapsed() >= wait.min(2 * LEASE_MAX);
        let (unstarted, unfinished): (Vec<_>, Vec<_>) =
            passes.unfinished().iter().partition(|it| is_late && is_unstarted(&survey, it.set(), &health));
        let (waiting, seconds) = (&awaited(&unfinished, &health), started.elapsed().as_secs_f64());
        let is_stopped = |health: &Health| health.dispute.is_some() && health.salvage.is_none();
        let is_disputed = health.iter().flatten().filter(|it| is_stopped(it)).count() >= READ_QUORUM;
        let healed = waiting.is_empty() && !is_disputed;
        if waiting.is_empty() || is_disputed || Instant::now() >= deadline {
            if args.inquiry.json {
                say(json!({ "healed": healed, "seconds": seconds, "waiting_for": waiting }));
            } else if healed {
                say(format_args!(
                    "Healed in {seconds:.1} s: every server holds everything{}.",
                    describe_rest(&health)
                ));
                if !unstarted.is_empty() {
                    say(format_args!("No answer from {}, which hold no files yet.", name_servers(unstarted)));
                }
            }
            ensure!(
                !is_disputed,
                "a change is disputed, which only an operator can end; see {}",
                command("status")
            );
            ensure!(
                waiting.is_empty(),
                "not healed after {} s: {}",
                args.wait,
                describe_wait(waiting, &health, bar.line(&health, started.elapsed()))
            );
            return Ok(());
        }
        progress.tell(|| describe_wait(waiting, &health, bar.line(&health, started.elapsed())));
        thread::sleep(POLL_EVERY);
    }
}

/// Whether a set has been added, is not open yet, and has no server that answers.
fn is_unstarted(survey: &Survey, set: SetId, health: &[Heard<Health>]) -> bool {
    !survey.is_open(set) && set.servers().all(|server| health[usize::from(server.0)].is_err())
}

/// The servers whose passes are `unfinished`, or else those whose homes still lack grants.
fn awaited(unfinished: &[ServerId], health: &[Heard<Health>]) -> Vec<ServerId> {
    if !unfinished.is_empty() {
        return unfinished.to_vec();
    }
    let is_short = |health: &Heard<Health>| health.as_ref().is_ok_and(|health| health.short_of_grants > 0);
    (0..).zip(health).filter(|(_, health)| is_short(health)).map(|(server, _)| ServerId(server)).collect()
}

fn describe_rest(health: &[Heard<Health>]) -> String {
    let is_damaged = health.iter().flatten().any(|health| health.unrepairable + health.ruined > 0);
    if is_damaged {
        format!(" that is left. Some files cannot be rebuilt; see {}", command("status"))
    } else {
        String::new()
    }
}

fn describe_wait(waiting: &[ServerId], health: &[Heard<Health>], bar: Option<String>) -> String {
    let total = |count: fn(&Health) -> u64| health.iter().flatten().map(count).sum::<u64>();
    let progress = bar.unwrap_or_else(|| {
        format!(
            "{} inodes known to be behind, {} repaired ({})",
            total(|health| health.behind),
            total(|health| health.repaired_inodes),
            size(total(|health| health.repaired_bytes)),
        )
    });
    let mut line = format!("waiting for {}; {progress}", name_servers(waiting.iter().copied()));
    if total(|health| {
        health
            .drives
            .iter()
            .filter(|it| it.state == DriveState::Away)
            .map(|it| it.held_bytes - it.owed_bytes)
            .sum()
    }) > 0
    {
        line += "; a drive is away, and is awaited for ten minutes unless one is added";
    }
    if let short @ 1.. = total(|health| health.short_of_grants) {
        line += &format!("; {short} leased inodes to lock again");
    }
    if health.iter().flatten().any(|health| health.admission == Admission::Mending) {
        line += "; a set that has gone back is being mended";
    }
    let down: Vec<_> =
        waiting.iter().copied().filter(|server| health[usize::from(server.0)].is_err()).collect();
    if !down.is_empty() {
        line += &format!("; no answer from {}, so start or replace what is down", name_servers(down.clone()));
    }
    for (server, health) in
        waiting.iter().filter_map(|&it| Some((it, health[usize::from(it.0)].as_ref().ok()?)))
    {
        let unreached = Vec::from_iter(health.unreached.iter().copied().filter(|peer| !down.contains(peer)));
        if !unreached.is_empty() {
            line += &format!(
                "; server {server} does not reach {}, so check those links",
                name_servers(unreached)
            );
        }
        if health.disk_fails() {
            line += &format!("; the disk of server {server} hangs or cannot be read");
        }
        let give_up = command(format!("heal --give-up {}", server.set()));
        if let Some(folder) = health.kept_copies.iter().chain(&health.damaged_stores).next()
            && health.is_full()
        {
            line += &format!(
                "; server {server} is full, so enlarge its disk, or move or remove its {}",
                folder.escape_debug()
            );
        } else if health.is_full() && health.quarantined > 0 && health.salvage.is_none() {
            line += &format!(
                "; server {server} is full, so enlarge its disk or free its quarantine with {give_up}"
            );
        } else if health.is_full() {
            line += &format!("; server {server} is full, so delete files or make room on its disk");
        }
        if let Some(set) = health.awaited_set {
            line += &format!("; server {server} must hear from set {set}");
        }
        if let Some(obstacle) = &health.obstacle {
            line += &format!(
                "; server {server} says: {}",
                obstacle.escape_debug().to_string().replace("\\'", "'")
            );
        }
    }
    // One server that is being rebuilt does not vote either, until it has heard from its peers.
    let is_in_trouble = |set: &[Heard<Health>]| {
        let has_several = set.iter().flatten().filter(|it| it.loss.is_some()).count() > 1;
        set.iter()
            .flatten()
            .any(|it| it.disputed > 0 || has_several && it.participation == Participation::LostData)
    };
    if health.chunks(SET_SIZE).any(is_in_trouble) {
        line += &format!("; several servers have lost data, so see {}", command("status"));
    }
    line
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_that_cannot_end_by_itself_is_explained() {
        let obstacle = Some("inode 7: too few servers can supply it".into());
        let stuck = Health { unreached: vec![ServerId(1), ServerId(2)], obstacle, ..Health::default() };
        let line = describe_wait(&[ServerId(0)], &[Ok(stuck)], None);
        assert!(
            line.contains("server 0 does not reach servers 1, 2") && line.contains("inode 7: too few"),
            "{line}"
        );
    }

    #[test]
    fn a_home_that_lacks_grants_is_awaited_once_the_passes_have_ended() {
        let health = [0, 7, 0].map(|short_of_grants| Ok(Health { short_of_grants, ..Health::default() }));
        assert_eq!(awaited(&[ServerId(2)], &health), [ServerId(2)]);
        assert_eq!(awaited(&[], &health), [ServerId(1)]);
        assert_eq!(awaited(&[], &health[..1]), []);
    }
}
