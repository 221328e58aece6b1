//! `sixfold heal --give-up`: says what a set keeps aside, asks, and has its servers erase that.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use sixfold_protocol::query::{Answer, Health, Query};
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{InodeId, READ_QUORUM, ServerId, SetId};

use crate::process::confirm;
use crate::survey::Survey;

/// Returns once the servers have been told. Gives how long the operator took to answer.
pub(crate) fn run(set: SetId, force: bool, survey: &Survey) -> Result<Duration> {
    ensure!(survey.sets().any(|known| known == set), "the volume has no set {set}");
    // A server that has just started is silent at first.
    survey.health_within(2 * LEASE_MAX);
    let all = Vec::from_iter(set.servers());
    let mut heard = Vec::new();
    for (&server, activity) in all.iter().zip(survey.activity_of(&all)) {
        match activity {
            Ok(activity) => heard.push((server, activity)),
            Err(_) => eprintln!("Server {server} does not answer, and keeps whatever it has aside."),
        }
    }
    ensure!(
        heard.len() >= READ_QUORUM,
        "nothing has been changed, because too few servers of set {set} answer"
    );
    if let Some(inode) = heard.iter().find_map(|(_, it)| it.health.unkept) {
        eprintln!(
            "The salvage would overwrite a version of inode {inode}, and every further one that there is no room to \
             keep. No salvage can bring those back afterwards."
        );
        return ask_and_tell(
            &Vec::from_iter(heard.iter().map(|(server, _)| *server)),
            BTreeSet::new(),
            force,
            survey,
        );
    }
    let is_unfinished = |health: &Health| health.loss.is_some() || health.salvage.is_some();
    let unfinished = heard.iter().find(|(_, it)| is_unfinished(&it.health)).map(|(server, _)| *server);
    let (mut servers, mut disputed, mut copies, mut refusal) = (Vec::new(), BTreeSet::new(), 0, None);
    for (server, activity) in heard {
        let health = activity.health;
        if health.disputed_inodes().next().is_none() && health.quarantined == 0 {
            continue;
        }
        // Until the set is whole, a copy may yet be needed. So only what keeps it from getting there is given up.
        let is_stuck = is_unfinished(&health) && (health.is_full() || !health.in_place.is_empty());
        let reason = match unfinished {
            Some(other) if !is_stuck => format!("server {other} has yet to catch up"),
            _ => {
                servers.push(server);
                disputed.extend(health.disputed_inodes());
                copies += health.quarantined;
                continue;
            }
        };
        eprintln!("Server {server} keeps what it has aside, because {reason}.");
        refusal = Some(server);
    }
    if servers.is_empty() {
        if let Some(server) = refusal {
            bail!("nothing has been changed, because of server {server}");
        }
        eprintln!("No server of set {set} that answers keeps anything aside.");
        return Ok(Duration::ZERO);
    }
    for inode in &disputed {
        eprintln!("Inode {inode} would go on without the change that is disputed.");
    }
    eprintln!(
        "Copies in quarantine that would be erased: {copies}. No salvage can bring any of this back afterwards."
    );
    ask_and_tell(&servers, disputed, force, survey)
}

fn ask_and_tell(
    servers: &[ServerId],
    disputed: BTreeSet<InodeId>,
    force: bool,
    survey: &Survey,
) -> Result<Duration> {
    let asked = Instant::now();
    if !force {
        confirm("Give it up?", "Add --force to give it up without being asked")?;
    }
    let waited = asked.elapsed();
    let answers =
        survey.ask_patiently(servers, &Query::GiveUp(disputed), |it| (it == Answer::Done).then_some(()));
    for (server, answer) in servers.iter().zip(answers) {
        answer.with_context(|| format!("server {server} has not been told; run this again"))?;
    }
    Ok(waited)
}
