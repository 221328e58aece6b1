//! `sixfold evict`: ends a client's sessions for good. Everybody else sees that as a crash of the client.

use std::fmt;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use sixfold_protocol::activity::ClientActivity;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::timing::{LEASE_MAX, OPEN_REF_LEASE};
use sixfold_protocol::{READ_QUORUM, SET_SIZE, ServerId};

use crate::advice::command;
use crate::callers::Callers;
use crate::process::{self, Progress};
use crate::survey::{Heard, POLL_EVERY, Survey};
use crate::words::name_servers;

/// How long to wait for the client's sessions to end. This is far longer than the leases that have to run out.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    inquiry: crate::access::Inquiry,
    /// The client's id or its HOST:PID, as `top` and `locks` show them.
    client: String,
}

#[derive(Serialize)]
struct Report {
    client: String,
    name: String,
    silent_servers: Vec<ServerId>,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let survey = Survey::start(&args.inquiry.access.as_admin()?)?;
    let ClientActivity { client, name, .. } = choose(&Callers::new(&survey.activity()), &args.client)?;
    // Check before changing anything. A client that only some servers evict gets errors, yet may keep all its locks.
    let healths = survey.health_within(2 * LEASE_MAX);
    let servers = survey.servers();
    check_enough_answer(&survey, &servers, &healths).context("nothing has been changed")?;
    let told = survey
        .ask_patiently(&servers, &Query::Evict(client), |answer| (answer == Answer::Done).then_some(()));
    let untold = check_enough_answer(&survey, &servers, &told)?;

    let (started, mut progress) = (Instant::now(), Progress::start());
    // A set that cannot write keeps even a closed session, for the sake of its open files.
    while Callers::new(&survey.activity()).get(client).is_some_and(|it| it.silent < OPEN_REF_LEASE) {
        ensure!(started.elapsed() < PATIENCE, "a server still has a session with {client}; try again");
        progress.tell(|| format!("waiting for the leases of {client} to run out"));
        thread::sleep(POLL_EVERY);
    }
    process::report(&Report { client: client.to_string(), name, silent_servers: untold }, args.inquiry.json)
}

/// Returns the servers that have not answered, or fails if they alone would give the client a read quorum in an open set.
fn check_enough_answer<T>(
    survey: &Survey,
    servers: &[ServerId],
    answers: &[Heard<T>],
) -> Result<Vec<ServerId>> {
    let silent = servers.iter().zip(answers).filter(|(_, answer)| answer.is_err()).map(|(id, _)| *id);
    let silent: Vec<ServerId> = silent.collect();
    ensure!(
        silent
            .chunk_by(|a, b| a.set() == b.set())
            .all(|silent| silent.len() < READ_QUORUM || !survey.is_open(silent[0].set())),
        "{} cannot be told, and the client needs only {READ_QUORUM} of a set's {SET_SIZE}; try again",
        name_servers(silent)
    );
    Ok(silent)
}

fn choose(callers: &Callers, wanted: &str) -> Result<ClientActivity> {
    let is_wanted = |one: &&ClientActivity| {
        one.client.to_string() == wanted || one.name.split(' ').next() == Some(wanted)
    };
    match &callers.all().filter(is_wanted).collect::<Vec<_>>()[..] {
        [] => bail!("no server that answers knows a client {wanted:?}; {} names them", command("top")),
        [ClientActivity { host: Some(server), .. }] => {
            bail!("that is a part of server {server}; restart the server instead")
        }
        [one] => Ok(ClientActivity::clone(one)),
        many => bail!("{} clients are called {wanted}; give an id", many.len()),
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Evicted {} ({}). ", self.client, self.name)?;
        write!(f, "Its locks are free, and its programs' file locks will be within a few seconds.")?;
        if !self.silent_servers.is_empty() {
            write!(f, "\nNo answer from {}.", name_servers(self.silent_servers.iter().copied()))?;
        }
        write!(f, "\nNext: on its machine, unmount the volume and mount it again.")
    }
}
