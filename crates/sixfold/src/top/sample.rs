//! What a volume did in one second. Rates are per second, and times are in seconds.

use std::collections::BTreeMap;
use std::time::Instant;

use nix::unistd::User;
use serde::Serialize;
use sixfold_protocol::activity::{Activity, Usage};
use sixfold_protocol::histogram::Histogram;
use sixfold_protocol::{InodeId, ServerId};

use crate::callers::Callers;
use crate::survey::{Heard, Survey};
use crate::words::printable;

#[derive(Serialize)]
pub(super) struct Sample {
    pub(super) total: Load,
    /// The files on which programs spend most time come first.
    pub(super) files: Vec<File>,
    /// The busy mounts, the busiest first.
    pub(super) clients: Vec<Client>,
    /// Each user's programs on all mounts, the busiest first.
    pub(super) programs: Vec<Program>,
    pub(super) servers: Vec<Server>,
}

#[derive(Default, Serialize)]
pub(super) struct Program {
    pub(super) uid: u32,
    /// The name that this machine has for that number, or else the number.
    pub(super) user: String,
    pub(super) command: String,
    pub(super) clients: usize,
    pub(super) requests: f64,
    pub(super) read_bytes: f64,
    pub(super) written_bytes: f64,
    #[serde(skip)]
    weight: f64,
}

/// What programs ask of one mount, or of all.
#[derive(Serialize)]
pub(super) struct Load {
    pub(super) requests: f64,
    pub(super) failures: f64,
    pub(super) read_bytes: f64,
    pub(super) written_bytes: f64,
    pub(super) p50: Option<f64>,
    pub(super) p99: Option<f64>,
    pub(super) file_lock_waits: usize,
}

#[derive(Default, Serialize)]
pub(super) struct File {
    pub(super) inode: InodeId,
    pub(super) path: String,
    pub(super) clients: usize,
    pub(super) requests: f64,
    /// How many requests wait on the file at a time, on average.
    pub(super) in_flight: f64,
}

#[derive(Serialize)]
pub(super) struct Client {
    pub(super) id: String,
    pub(super) name: String,
    #[serde(flatten)]
    pub(super) load: Load,
}

#[derive(Serialize)]
pub(super) struct Server {
    pub(super) id: ServerId,
    pub(super) fault: Option<String>,
    #[serde(flatten)]
    pub(super) work: Option<ServerWork>,
}

#[derive(Serialize)]
pub(super) struct ServerWork {
    pub(super) entries: f64,
    pub(super) recalls: f64,
    pub(super) flushes: f64,
    pub(super) mean_flush: Option<f64>,
    pub(super) waiters: u64,
    pub(super) longest_wait: f64,
    pub(super) behind: u64,
    pub(super) free_bytes: u64,
}

pub(super) struct Sampler {
    survey: Survey,
    before: Vec<Heard<Activity>>,
    at: Instant,
}

impl Sampler {
    pub(super) fn start(survey: Survey) -> Self {
        Self { before: survey.activity(), at: Instant::now(), survey }
    }

    pub(super) fn take(&mut self) -> Sample {
        let now = self.survey.activity();
        let span = std::mem::replace(&mut self.at, Instant::now()).elapsed().as_secs_f64();
        let server = |(id, (now, before)): (u16, (&Heard<Activity>, &Heard<Activity>))| Server {
            id: ServerId(id),
            fault: now.as_ref().err().map(|absence| printable(&absence.to_string())),
            work: now.as_ref().ok().map(|now| ServerWork::new(now, before.as_ref().unwrap_or(now), span)),
        };
        let servers = (0..).zip(now.iter().zip(&self.before)).map(server).collect();
        let callers = Callers::new(&now);
        self.before = now;

        let mut clients: Vec<_> = (callers.usages())
            .map(|(caller, usage)| Client {
                id: caller.client.to_string(),
                name: caller.name.clone(),
                load: Load::new(&[usage]),
            })
            .collect();
        clients.sort_by(|a, b| b.load.requests.total_cmp(&a.load.requests));
        let usages: Vec<_> = callers.usages().map(|(_, usage)| usage).collect();
        Sample {
            total: Load::new(&usages),
            files: files(&usages),
            clients,
            programs: programs(&usages),
            servers,
        }
    }
}

fn files(usages: &[&Usage]) -> Vec<File> {
    let mut files = BTreeMap::<InodeId, File>::new();
    for usage in usages {
        for used in &usage.files {
            let file = files.entry(used.inode).or_insert(File { inode: used.inode, ..File::default() });
            // A mount that has forgotten the file's parents reports a relative path, so prefer another mount's.
            if !file.path.starts_with('/') {
                file.path = printable(&used.path);
            }
            file.clients += 1;
            file.requests += used.requests as f64 / usage.span.as_secs_f64();
            file.in_flight += used.time.div_duration_f64(usage.span);
        }
    }
    let mut files: Vec<_> = files.into_values().collect();
    files.sort_by(|a, b| b.in_flight.total_cmp(&a.in_flight));
    files
}

fn programs(usages: &[&Usage]) -> Vec<Program> {
    let (mut programs, mut users) = (BTreeMap::<_, Program>::new(), BTreeMap::new());
    for usage in usages {
        let rate = |count: u64| count as f64 / usage.span.as_secs_f64();
        for used in &usage.programs {
            let name_user =
                || User::from_uid(used.uid.into()).ok().flatten().map_or(used.uid.to_string(), |it| it.name);
            let program = programs.entry((used.uid, &used.command)).or_insert_with(|| Program {
                uid: used.uid,
                user: users.entry(used.uid).or_insert_with(name_user).clone(),
                command: printable(&used.command),
                ..Program::default()
            });
            program.clients += 1;
            program.requests += rate(used.requests);
            program.read_bytes += rate(used.read_bytes);
            program.written_bytes += rate(used.written_bytes);
            program.weight += rate(used.weight());
        }
    }
    let mut programs: Vec<_> = programs.into_values().collect();
    programs.sort_by(|a, b| b.weight.total_cmp(&a.weight));
    programs
}

impl Load {
    fn new(usages: &[&Usage]) -> Self {
        let rate = |count: fn(&Usage) -> u64| {
            usages.iter().fold(0.0, |sum, usage| sum + count(usage) as f64 / usage.span.as_secs_f64())
        };
        let mut latency = Histogram::default();
        usages.iter().for_each(|usage| latency.merge(&usage.latency));
        let [p50, p99] = [0.5, 0.99].map(|share| latency.quantile(share).map(|micros| micros / 1e6));
        Self {
            requests: rate(|usage| usage.latency.count()),
            failures: rate(|usage| usage.failures),
            read_bytes: rate(|usage| usage.read_bytes),
            written_bytes: rate(|usage| usage.written_bytes),
            p50,
            p99,
            file_lock_waits: usages.iter().map(|usage| usage.waits.len()).sum(),
        }
    }
}

impl ServerWork {
    fn new(now: &Activity, before: &Activity, span: f64) -> Self {
        // A server's counts go back to zero when it restarts.
        let rate = |count: fn(&Activity) -> u64| count(now).saturating_sub(count(before)) as f64 / span;
        let flushes = rate(|at| at.flushes.count());
        Self {
            entries: rate(|at| at.entries),
            recalls: rate(|at| at.recalls),
            flushes,
            mean_flush: (flushes > 0.0).then(|| rate(|at| at.flushes.sum) / flushes / 1e6),
            waiters: now.waiters,
            longest_wait: now.longest_wait.as_secs_f64(),
            behind: now.health.behind,
            free_bytes: now.health.space.free_bytes,
        }
    }
}
