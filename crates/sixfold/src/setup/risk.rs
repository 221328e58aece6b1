//! What a change would do to a volume as it is now. A command finds that out before it changes anything, and asks.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use sixfold_protocol::{READ_QUORUM, ServerId, SetId, WRITE_QUORUM};

use super::AdminDir;
use super::admin_dir::Held;
use crate::process::confirm;
use crate::survey::{Absence, POLL_EVERY, Survey};
use crate::words::name_servers;

/// Long enough for a server that has just started to answer, and to finish its first anti-entropy pass if it
/// has missed nothing.
const IN_SYNC_PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args, Clone, Copy)]
#[group(skip)]
pub(crate) struct Consent {
    /// Go ahead without asking, even if too few servers can hear of the change, or a set is left unable to write.
    // Gains a change while servers are down; nothing was measured. Off because those that miss it may go on trusting a
    // revoked credential. Turn it on when a credential is stolen, or the machines are dead for good. See
    // journal/decisions/volume-changes.md.
    #[arg(long)]
    force: bool,
}

impl Consent {
    /// Succeeds if there is no risk, or if the operator accepts the risks.
    pub(super) fn ask(self, risks: impl IntoIterator<Item = String>) -> Result<()> {
        let risks: Vec<String> = risks.into_iter().collect();
        if risks.is_empty() {
            return Ok(());
        }
        risks.iter().for_each(|risk| eprintln!("sixfold: warning: {risk}"));
        if self.force {
            return Ok(());
        }
        confirm("Go ahead anyway?", "Bring the servers back first, or add --force to go ahead anyway")
    }
}

/// Describes each of `sets` in which too few servers would hear of a change for it to take effect. `leaving` is
/// shut out by the change, and so does not count.
pub(super) fn of_going_unheard(held: &Held, sets: &[SetId], leaving: Option<ServerId>) -> Vec<String> {
    let risk = |set: &SetId| {
        let others = || set.servers().filter(|&server| Some(server) != leaving);
        let silent: Vec<_> = others().filter(|server| held[usize::from(server.0)].is_err()).collect();
        (others().count() - silent.len() < READ_QUORUM).then(|| {
            format!(
                "too few servers of set {set} can hear of the change: there is no answer from {}. Servers and \
                 clients that have not heard could go on by the old description",
                name_servers(silent)
            )
        })
    };
    sets.iter().filter_map(risk).collect()
}

/// Describes what a set could no longer do if one of its servers were shut out for good.
pub(super) fn of_losing(admin_dir: &AdminDir, leaving: ServerId) -> Result<Option<String>> {
    let (set, survey, started) = (leaving.set(), Survey::start(&admin_dir.access()?)?, Instant::now());
    if !admin_dir.open_sets().contains(&set) {
        return Ok(None);
    }
    let unfit = loop {
        let healths = survey.proven_health(IN_SYNC_PATIENCE);
        let health = |server: &ServerId| &healths[usize::from(server.0)];
        let others = set.servers().filter(|&server| server != leaving);
        let unfit: Vec<_> =
            others.filter(|server| !health(server).as_ref().is_ok_and(|it| it.is_in_sync())).collect();
        let is_final = unfit.iter().all(|server| matches!(health(server), Err(Absence::Refused(_))));
        if is_final || started.elapsed() >= IN_SYNC_PATIENCE {
            break unfit;
        }
        thread::sleep(POLL_EVERY);
    };
    let left = set.servers().count() - 1 - unfit.len();
    let loss = match left {
        WRITE_QUORUM.. => return Ok(None),
        READ_QUORUM.. => "would be left unable to write",
        _ => {
            "would be left unable to read or write, and its files are lost unless some of these disks come back"
        }
    };
    Ok(Some(format!(
        "without server {leaving}, set {set} has {left} servers that are up and in sync (not {}). It {loss}",
        name_servers(unfit)
    )))
}
