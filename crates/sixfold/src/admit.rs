//! `sixfold heal --admit`: has a set that is unsure take changes, although another set is silent.

use anyhow::{Result, bail, ensure};
use sixfold_protocol::admission::Admission;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{SetId, WRITE_QUORUM};

use crate::advice::command;
use crate::process::{confirm, say};
use crate::survey::Survey;

pub(crate) fn run(set: SetId, force: bool, survey: &Survey) -> Result<()> {
    survey.check_set(set)?;
    // A server that has just started is silent at first.
    survey.health_within(2 * LEASE_MAX);
    let servers = Vec::from_iter(set.servers());
    let health = Vec::from_iter(survey.health_of(&servers).into_iter().flatten());
    if health.iter().filter(|it| it.admission.serves_mounts()).count() < WRITE_QUORUM {
        bail!(
            "nothing has been changed, because set {set} is down or has stopped; see {}",
            command("status")
        );
    }
    if health.iter().all(|it| it.admission != Admission::Unsure) {
        say(format_args!("Set {set} takes changes already."));
        return Ok(());
    }
    eprintln!(
        "Set {set} cannot tell whether it has gone back in time. If its folders or machines are from a backup, files \
         that have moved to another set since have their old names again, and a write to one destroys the moved file."
    );
    if !force {
        confirm("Are all its folders the newest?", "Add --force to admit the set without being asked")?;
    }
    let answers = survey.ask_patiently(&servers, &Query::Admit, |it| (it == Answer::Done).then_some(()));
    let told = answers.iter().flatten().count();
    ensure!(told >= WRITE_QUORUM, "only {told} servers of set {set} have agreed; see {}", command("status"));
    say(format_args!("Set {set} takes changes now. It frees no space until it has heard every other set."));
    Ok(())
}
