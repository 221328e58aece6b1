//! Queries servers on behalf of the commands that inspect a volume.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::{Either, select};
use sixfold_cluster::{Access, Connection, Options, Volume};
use sixfold_fs::Client;
use sixfold_fs::LogError;
use sixfold_protocol::activity::Activity;
use sixfold_protocol::admission::Admission;
use sixfold_protocol::message::Participation;
use sixfold_protocol::query::{Answer, Health, Query};
use sixfold_protocol::timing::{HANGS_AFTER, LEASE_MAX};
use sixfold_protocol::{ClientId, ServerId, SetId};

/// How often to ask again while waiting for servers to change.
pub(crate) const POLL_EVERY: Duration = Duration::from_millis(100);

/// A survey reads each directory once.
const CACHE_BYTES: usize = 8 << 20;

/// What a server said, or why it said nothing.
pub(crate) type Heard<T> = Result<T, Absence>;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum Absence {
    /// The server may be starting, busy, paused or cut off.
    #[error("does not answer")]
    Silent,
    #[error("{0}")]
    Refused(String),
}

/// The volume file may be older than the volume. So a survey goes by the description that the servers show it.
pub(crate) struct Survey {
    connection: Connection,
}

impl Survey {
    pub(crate) fn start(access: &Access) -> Result<Self> {
        let connection = Connection::start(
            access,
            Options { name: "survey".into(), cache_bytes: Some(CACHE_BYTES), ..Options::default() },
        )?;
        let survey = Self { connection };
        // A server shows its description before its first answer.
        survey.health();
        Ok(survey)
    }

    /// The newest description that is known. It can gain servers, and never loses any.
    pub(crate) fn volume(&self) -> Volume {
        self.connection.volume()
    }

    /// Runs a task that may meet an outage, and gives it up if it hangs.
    pub(crate) fn briefly<T: Send + 'static, F>(&self, task: impl FnOnce(Client) -> F) -> Option<T>
    where
        F: Future<Output = Option<T>> + Send + 'static,
    {
        let client = self.connection.client().clone();
        let task = task(client.clone());
        self.connection.block_on(async move {
            match select(pin!(task), pin!(client.sleep(HANGS_AFTER))).await {
                Either::Left((outcome, _)) => outcome,
                Either::Right(_) => None,
            }
        })
    }

    pub(crate) fn servers(&self) -> Vec<ServerId> {
        self.volume().servers().collect()
    }

    /// The health of every server, in order.
    pub(crate) fn health(&self) -> Vec<Heard<Health>> {
        loop {
            let volume = self.volume();
            let health = self.health_of(&Vec::from_iter(volume.servers()));
            if self.volume() == volume {
                return health;
            }
        }
    }

    /// Like [`health`](Self::health), but a server is in sync only if it shows so by a fresh anti-entropy pass, within
    /// `patience`. One that has been paused or cut off believes that it is in sync until its next pass.
    ///
    /// It takes longer if that will tell a slow disk from one that hangs.
    pub(crate) fn proven_health(&self, patience: Duration) -> Vec<Heard<Health>> {
        let (mut passes, started) = (AntiEntropyPasses::request(self), Instant::now());
        loop {
            let mut health = passes.poll();
            let mut is_any_awaited = false;
            for server in passes.unfinished() {
                let Ok(unproven) = &mut health[usize::from(server.0)] else { continue };
                is_any_awaited |= unproven.participation == Participation::Voting && unproven.loss.is_none();
                unproven.finished_pass = 0;
            }
            let may_hang = health.iter().flatten().any(|it| it.sync_seconds > 0 && !it.disk_hangs());
            if !is_any_awaited || started.elapsed() >= patience + HANGS_AFTER * u32::from(may_hang) {
                return health;
            }
            thread::sleep(POLL_EVERY);
        }
    }

    pub(crate) fn health_of(&self, servers: &[ServerId]) -> Vec<Heard<Health>> {
        self.ask(servers, &Query::Health, |answer| match answer {
            Answer::Health(health) => Some(*health),
            _ => None,
        })
    }

    /// Like [`health`](Self::health), but keeps asking for up to `patience` while any server is silent.
    pub(crate) fn health_within(&self, patience: Duration) -> Vec<Heard<Health>> {
        until_none_is_silent(patience, || self.health())
    }

    /// Fails if an operator has named a set that the volume lacks.
    pub(crate) fn check_set(&self, set: SetId) -> Result<()> {
        ensure!(self.sets().any(|known| known == set), "the volume has no set {set}");
        Ok(())
    }

    /// The id by which the servers know this survey.
    pub(crate) fn client_id(&self) -> ClientId {
        self.connection.client().id()
    }

    /// What every server is doing, in order.
    pub(crate) fn activity(&self) -> Vec<Heard<Activity>> {
        self.activity_of(&self.servers())
    }

    pub(crate) fn activity_of(&self, servers: &[ServerId]) -> Vec<Heard<Activity>> {
        self.ask(servers, &Query::Activity, |answer| match answer {
            Answer::Activity(activity) => Some(*activity),
            _ => None,
        })
    }

    pub(crate) fn sets(&self) -> impl Iterator<Item = SetId> {
        // A server that answers only after the survey has started may reveal more sets.
        (0..).take_while(|&set| usize::from(set) < self.volume().sets()).map(SetId)
    }

    /// Whether a set is open. One that has only been added holds no files, and its servers need not be running.
    pub(crate) fn is_open(&self, set: SetId) -> bool {
        usize::from(set.0) < self.volume().open_sets()
    }

    /// Runs a task that uses the volume as any client would, and waits for its result.
    pub(crate) fn run<T, F>(&self, task: impl FnOnce(Client) -> F) -> T
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        self.connection.block_on(task(self.connection.client().clone()))
    }

    /// Like [`ask`](Self::ask), but keeps asking silent servers. A server that has just started is silent for
    /// one lease.
    pub(crate) fn ask_patiently<T>(
        &self,
        servers: &[ServerId],
        query: &Query,
        pick: fn(Answer) -> Option<T>,
    ) -> Vec<Heard<T>> {
        until_none_is_silent(2 * LEASE_MAX, || self.ask(servers, query, pick))
    }

    /// Asks all `servers` at once, so that any number of silent servers costs one timeout.
    pub(crate) fn ask<T>(
        &self,
        servers: &[ServerId],
        query: &Query,
        pick: fn(Answer) -> Option<T>,
    ) -> Vec<Heard<T>> {
        let asked = servers.iter().map(|&server| {
            let (client, query) = (self.connection.client().clone(), query.clone());
            let (sender, answer) = mpsc::channel();
            self.connection.spawn(async move { drop(sender.send(client.ask(server, query).await)) });
            (server, answer)
        });
        let outcomes = asked.collect::<Vec<_>>().into_iter().map(|(server, answer)| {
            match answer.recv().expect("a task runs to its end") {
                Ok(answer) => pick(answer).ok_or(Absence::Silent),
                Err(LogError::Rejected { reason, .. }) => Err(Absence::Refused(reason)),
                Err(_) => Err(self.connection.fault(server).map_or(Absence::Silent, Absence::Refused)),
            }
        });
        outcomes.collect()
    }
}

/// A fresh anti-entropy pass on every server. A pass counts as ended once its server has synced all that was
/// acknowledged before the request, and has tried to rebuild every fragment that it knows to be damaged.
pub(crate) struct AntiEntropyPasses<'a> {
    survey: &'a Survey,
    /// By server, the number of the anti-entropy pass to wait for.
    goals: BTreeMap<ServerId, u64>,
    /// The servers that have been asked, and have not been silent since.
    asked: BTreeSet<ServerId>,
    unfinished: Vec<ServerId>,
}

impl<'a> AntiEntropyPasses<'a> {
    pub(crate) fn request(survey: &'a Survey) -> Self {
        Self { survey, goals: BTreeMap::new(), asked: BTreeSet::new(), unfinished: survey.servers() }
    }

    /// Finds out how far the passes have got, and returns the health of every server.
    pub(crate) fn poll(&mut self) -> Vec<Heard<Health>> {
        let unasked = Vec::from_iter(self.survey.servers().into_iter().filter(|it| !self.asked.contains(it)));
        let numbers = self.survey.ask(&unasked, &Query::AntiEntropy, |answer| match answer {
            Answer::AntiEntropy(number) => Some(number),
            _ => None,
        });
        for (server, number) in unasked.into_iter().zip(numbers) {
            // Any pass that began after the request will do, so the lower number stands.
            let Ok(number) = number else { continue };
            self.goals.entry(server).and_modify(|goal| *goal = number.min(*goal)).or_insert(number);
            self.asked.insert(server);
        }
        let health = self.survey.health();
        self.unfinished.clear();
        for (server, health) in (0..).map(ServerId).zip(&health) {
            // A silent server may be restarting, and will then count its passes afresh.
            // A disk that has failed its test gets another.
            if !health.as_ref().is_ok_and(|health| !health.reads_fail) {
                self.asked.remove(&server);
            }
            let has_ended = |(health, &goal): (&Health, &u64)| {
                health.finished_pass >= goal
                    && health.loss.is_none()
                    && health.salvage.is_none()
                    && health.repairable == 0
                    && !health.reads_fail
                    && health.admission == Admission::Admitted
                    && health.participation == Participation::Voting
            };
            if !health.as_ref().ok().zip(self.goals.get(&server)).is_some_and(has_ended) {
                self.unfinished.push(server);
            }
        }
        health
    }

    /// The servers whose anti-entropy passes had not ended at the last [`poll`](Self::poll).
    pub(crate) fn unfinished(&self) -> &[ServerId] {
        &self.unfinished
    }
}

impl Drop for Survey {
    fn drop(&mut self) {
        self.connection.close();
    }
}

fn until_none_is_silent<T>(patience: Duration, ask: impl Fn() -> Vec<Heard<T>>) -> Vec<Heard<T>> {
    let started = Instant::now();
    loop {
        let outcomes = ask();
        if !outcomes.iter().any(|outcome| matches!(outcome, Err(Absence::Silent)))
            || started.elapsed() >= patience
        {
            return outcomes;
        }
        thread::sleep(POLL_EVERY);
    }
}
