//! `sixfold locks`: who holds a file, who waits for it, and for how long. It takes no lock on the file.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Instant;
use std::{fmt, thread};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use sixfold_fs::inode::{FileLock, LockRecord};
use sixfold_protocol::activity::{Claim, Usage};
use sixfold_protocol::item::Key;
use sixfold_protocol::message::{Data, Mode, Want};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{ClientId, FILE_BYTES_MAX, InodeId, ServerId, Version, wire};

use crate::callers::Callers;
use crate::survey::{POLL_EVERY, Survey};
use crate::words::{name_servers, seconds};
use crate::{paths, process};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    inquiry: crate::access::Inquiry,
    /// A file or directory, under a mount on this machine or from the top of the volume.
    path: PathBuf,
}

#[derive(Serialize)]
struct Report {
    path: String,
    inode: InodeId,
    silent_servers: Vec<ServerId>,
    /// The holders come first and then the waiters, each in order of how long they have held or waited.
    claims: Vec<Of<Claimed>>,
    file_locks: Vec<Of<Locked>>,
    file_lock_waits: Vec<Of<Waited>>,
    /// The mounts whose reports have no room for more waits, and which may therefore have further ones for this file.
    may_have_more_waits: Vec<Of<()>>,
    /// The mounts that used the file in the last second. A mount that forwards its operations holds no lock.
    users: Vec<Of<Used>>,
}

/// A fact about one client.
#[derive(Serialize)]
struct Of<T> {
    client: String,
    name: String,
    #[serde(flatten)]
    fact: T,
}

#[derive(Serialize)]
struct Claimed {
    held: bool,
    exclusive: bool,
    seconds: f64,
    servers: usize,
    /// The holder is one of a server's own clients, usually its home.
    home: bool,
    /// The client has not renewed its lease for longer than a lease lasts.
    silent: bool,
}

#[derive(Serialize)]
struct Locked {
    call: &'static str,
    exclusive: bool,
    pid: u32,
    bytes: Range<u64>,
}

#[derive(Serialize)]
struct Waited {
    pid: u32,
    seconds: f64,
}

#[derive(Serialize)]
struct Used {
    requests_per_second: f64,
    mean_seconds: f64,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let access = args.inquiry.access.as_admin()?;
    let (path, survey) = (paths::in_volume(&args.path, access.volume().id())?, Survey::start(&access)?);
    let inode = survey.run(|client| paths::resolve(client, path.clone()));
    let inode = inode.with_context(|| format!("cannot find {} in the volume", path.display()))?;
    let servers: Vec<_> = inode.set().servers().collect();
    let claims = survey.ask(&servers, &Query::Claims(inode), |answer| match answer {
        Answer::Claims(claims) => Some(claims),
        _ => None,
    });
    ensure!(claims.iter().any(Result::is_ok), "no server of set {} will say", inode.set());
    let newest = newest_copy(&survey, &servers, inode);
    let held = newest.map(|(version, server)| held_file_locks(&survey, server, inode, version));
    let callers = Callers::new(&survey.activity());

    let silent = servers.into_iter().zip(&claims).filter(|(_, claims)| claims.is_err());
    let mut report = Report {
        path: path.display().to_string(),
        inode,
        silent_servers: silent.map(|(server, _)| server).collect(),
        claims: merge(&callers, claims.into_iter().flatten().flatten().collect()),
        file_locks: held.iter().flatten().map(|lock| locked(&callers, lock)).collect(),
        file_lock_waits: Vec::new(),
        may_have_more_waits: Vec::new(),
        users: Vec::new(),
    };
    for (caller, usage) in callers.usages() {
        for wait in usage.waits.iter().filter(|wait| wait.inode == inode) {
            let waited = Waited { pid: wait.pid, seconds: wait.time.as_secs_f64() };
            report.file_lock_waits.push(Of::new(&callers, caller.client, waited));
        }
        if usage.waits.len() >= Usage::LISTED_MAX {
            report.may_have_more_waits.push(Of::new(&callers, caller.client, ()));
        }
        for file in usage.files.iter().filter(|file| file.inode == inode) {
            let requests_per_second = file.requests as f64 / usage.span.as_secs_f64();
            let used =
                Used { requests_per_second, mean_seconds: file.time.as_secs_f64() / file.requests as f64 };
            report.users.push(Of::new(&callers, caller.client, used));
        }
    }
    process::report(&report, args.inquiry.json)
}

/// The newest committed version of an inode, and a server that has it. Servers hear of a commit only with the leader's
/// next message, so this waits a lease for that of the entries which they have prepared already.
fn newest_copy(survey: &Survey, servers: &[ServerId], inode: InodeId) -> Option<(Version, ServerId)> {
    let (began, mut prepared) = (Instant::now(), None);
    loop {
        let copies = survey.ask(servers, &Query::Inspect(vec![inode]), |answer| match answer {
            Answer::Inspected(mut copies) => Some(copies.pop()?.replica_state),
            _ => None,
        });
        let copies =
            || copies.iter().zip(servers).filter_map(|(copy, server)| Some((copy.as_ref().ok()?, *server)));
        prepared = prepared.or(copies().map(|(copy, _)| copy.last).max());
        let newest = copies().map(|(copy, server)| (copy.committed, server)).max()?;
        if Some(newest.0) >= prepared || began.elapsed() >= LEASE_MAX {
            return Some(newest);
        }
        thread::sleep(POLL_EVERY);
    }
}

/// The file locks in one server's copy of an inode, as far as that server answers.
fn held_file_locks(survey: &Survey, server: ServerId, inode: InodeId, version: Version) -> Vec<FileLock> {
    let (mut keys, mut held) = (Key::family(Key::ADVISORY_LOCKS), Vec::new());
    let page = |answer| if let Answer::Copied(_, Data::Items(page)) = answer { Some(page) } else { None };
    while !keys.is_empty()
        && let Some(Ok(page)) =
            survey.ask(&[server], &Query::Copy(inode, version, Want::Items(keys.clone())), page).pop()
        && page.end > keys.start
    {
        let records = page.items.iter().flat_map(|(_, value)| wire::decode::<LockRecord>(value));
        // A lapsed lock keeps nobody out.
        let holders = records.filter(|record| record.place.is_none() && record.lapsed_at.is_none());
        held.extend(holders.flat_map(|record| record.locks));
        keys.start = page.end;
    }
    held
}

/// The six servers' lock tables need not agree at any one moment, so each line says how many servers report the claim.
fn merge(callers: &Callers, mut claims: Vec<Claim>) -> Vec<Of<Claimed>> {
    claims.sort_by_key(|claim| (claim.held, claim.client, claim.time));
    let alike = claims.chunk_by(|a, b| (a.held, a.client) == (b.held, b.client));
    let mut merged: Vec<_> = alike.map(|claims| (&claims[claims.len() - 1], claims.len())).collect();
    merged.sort_by_key(|(claim, _)| std::cmp::Reverse((claim.held, claim.time)));
    let claimed = |(claim, servers): (&Claim, usize)| {
        let caller = callers.get(claim.client);
        let claimed = Claimed {
            held: claim.held,
            exclusive: claim.mode == Mode::Exclusive,
            seconds: claim.time.as_secs_f64(),
            servers,
            home: caller.is_some_and(|caller| caller.host.is_some()),
            silent: caller.is_some_and(|caller| caller.silent > LEASE_MAX),
        };
        Of::new(callers, claim.client, claimed)
    };
    merged.into_iter().map(claimed).collect()
}

fn locked(callers: &Callers, lock: &FileLock) -> Of<Locked> {
    let FileLock { owner, bytes, exclusive, pid, .. } = lock.clone();
    let call = match owner.flock {
        true => "flock",
        false if lock.is_page_lease() => "mmap",
        false => "fcntl",
    };
    Of::new(callers, owner.client, Locked { call, exclusive, pid, bytes })
}

impl<T> Of<T> {
    fn new(callers: &Callers, client: ClientId, fact: T) -> Self {
        Self { client: client.to_string(), name: callers.name(client), fact }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} is inode {}, on set {}.", self.path, self.inode, self.inode.set())?;
        if !self.silent_servers.is_empty() {
            write!(f, " No answer from {}.", name_servers(self.silent_servers.iter().copied()))?;
        }
        let purpose = |exclusive| if exclusive { "write" } else { "read" };
        if self.claims.is_empty() {
            write!(f, "\nNobody holds its lock.")?;
        }
        section(f, "Its lock, which a holder keeps until another asks", &self.claims, |claim| {
            let (verb, time) = (if claim.held { "has held" } else { "has waited" }, seconds(claim.seconds));
            let home = if claim.home { "; it runs the operations that others forward to it" } else { "" };
            let silent = if claim.silent { "; it has gone silent" } else { "" };
            let (purpose, servers) = (purpose(claim.exclusive), claim.servers);
            format!("{verb} for {time}, to {purpose}, on {servers} servers{home}{silent}")
        })?;
        section(f, "Programs' file locks", &self.file_locks, |Locked { call, exclusive, pid, bytes }| {
            let end = if bytes.end > FILE_BYTES_MAX { "the end".into() } else { bytes.end.to_string() };
            format!(
                "process {pid} holds {call} to {}, from byte {} to {end}",
                purpose(*exclusive),
                bytes.start
            )
        })?;
        section(f, "Waiting for a file lock", &self.file_lock_waits, |wait| {
            format!("process {} has waited for {}", wait.pid, seconds(wait.seconds))
        })?;
        section(f, "May have more waiters", &self.may_have_more_waits, |()| {
            format!("reports only its {} longest waits, for all files together", Usage::LISTED_MAX)
        })?;
        section(f, "In use", &self.users, |used| {
            format!(
                "{:.0} requests a second, taking {} each",
                used.requests_per_second,
                seconds(used.mean_seconds)
            )
        })
    }
}

fn section<T>(
    f: &mut fmt::Formatter,
    title: &str,
    lines: &[Of<T>],
    say: impl Fn(&T) -> String,
) -> fmt::Result {
    if !lines.is_empty() {
        write!(f, "\n{title}:")?;
    }
    lines.iter().try_for_each(|Of { client, name, fact }| write!(f, "\n  {client} ({name}): {}", say(fact)))
}
