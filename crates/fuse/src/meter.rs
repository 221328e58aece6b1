//! Counts what programs ask of the mount: in all, for metrics, and lately, for `sixfold top`.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sixfold_fs::Client;
use sixfold_protocol::activity::{FileLockWait, FileUsage, LostLock, ProgramUsage, Usage};
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::histogram::Histogram;
use sixfold_protocol::query::Query;
use sixfold_protocol::timing::ACTIVITY_REPORT_EVERY;
use sixfold_protocol::{InodeId, SET_SIZE};

use crate::handles::Handles;
use crate::lost_locks::command_of;
use crate::quirks::IS_PROC_OURS;

/// The requests of one mount. Clones share the counts.
#[derive(Clone, Default)]
pub struct Meter(Arc<Mutex<Counts>>);

/// Counts since the volume was mounted.
#[derive(Clone, Default)]
pub struct Totals {
    /// By kind of request, how many there were and how long they took together.
    pub calls: HashMap<&'static str, (u64, Duration)>,
    /// How long requests took, but for those that take file locks, which wait as long as programs like.
    pub latency: Histogram,
    /// How long the oldest of those that are unanswered has waited.
    pub oldest_request: Duration,
    /// Requests that failed through a fault of the cluster.
    pub failures: u64,
    /// Bytes that programs read.
    pub read_bytes: u64,
    /// Bytes that programs wrote.
    pub written_bytes: u64,
    /// The processes that keep the mount cut off now, by holding on to lost file locks.
    pub lost_lock_holders: u64,
}

#[derive(Default)]
struct Counts {
    /// Each usage is added to these as it is taken, so they lag by a second at most.
    totals: Totals,
    usage: Usage,
    files: HashMap<InodeId, (u64, Duration)>,
    /// When each unanswered request came, and its id.
    under_way: BTreeSet<(Instant, u64)>,
    /// By user and thread.
    callers: HashMap<(u32, u32), ProgramUsage>,
    waits: Vec<Wait>,
    lost_locks: Vec<LostLock>,
}

type Wait = (InodeId, u32, Instant);

/// A program waits for a file lock as long as this lives.
pub(crate) struct Waiting(Meter, Wait);

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.0.lock().waits.retain(|wait| *wait != self.1);
    }
}

/// A request is unanswered as long as this lives.
pub(crate) struct UnderWay(Meter, (Instant, u64));

impl UnderWay {
    pub(crate) fn elapsed(&self) -> Duration {
        self.1.0.elapsed()
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.0.0.lock().under_way.remove(&self.1);
    }
}

impl Meter {
    /// What has been counted so far.
    pub fn totals(&self) -> Totals {
        let Counts { totals, under_way, .. } = &*self.0.lock();
        let oldest_request = under_way.first().map_or(Duration::ZERO, |(came_at, _)| came_at.elapsed());
        Totals { oldest_request, ..totals.clone() }
    }

    pub(crate) fn begin_request(&self, call: &str, id: u64) -> UnderWay {
        let request = (Instant::now(), id);
        if !may_wait_for_programs(call) {
            self.0.lock().under_way.insert(request);
        }
        UnderWay(self.clone(), request)
    }

    pub(crate) fn note_request(
        &self,
        call: &'static str,
        inode: InodeId,
        time: Duration,
        caller: (u32, u32),
        [read_bytes, written_bytes]: [u64; 2],
    ) {
        let counts = &mut *self.0.lock();
        let part = ProgramUsage { requests: 1, read_bytes, written_bytes, ..ProgramUsage::default() };
        counts.callers.entry(caller).or_default().add(&part);
        let add = |(count, sum): &mut (u64, Duration)| (*count, *sum) = (*count + 1, *sum + time);
        add(counts.totals.calls.entry(call).or_default());
        if !may_wait_for_programs(call) && inode < InodeId::END {
            add(counts.files.entry(inode).or_default());
            counts.usage.latency.add_time(time);
        }
    }

    pub(crate) fn note(&self, count: impl FnOnce(&mut Usage)) {
        count(&mut self.0.lock().usage);
    }

    pub(crate) fn note_lost_locks(&self, lost_locks: Vec<LostLock>) {
        let counts = &mut *self.0.lock();
        (counts.totals.lost_lock_holders, counts.lost_locks) = (lost_locks.len() as u64, lost_locks);
    }

    pub(crate) fn note_wait(&self, inode: InodeId, pid: u32) -> Waiting {
        let wait = (inode, pid, Instant::now());
        self.0.lock().waits.push(wait);
        Waiting(self.clone(), wait)
    }

    /// Reports usage to a server of the root's set, for `sixfold top`. An idle mount sends nothing.
    pub(crate) async fn report_for_ever(self, client: Client, handles: Arc<Handles>) {
        // Every client talks to the root's set anyway.
        let (mut slot, mut since) = ((client.id().0 % SET_SIZE as u64) as usize, Instant::now());
        loop {
            client.sleep(ACTIVITY_REPORT_EVERY).await;
            let usage = self.take_usage(std::mem::replace(&mut since, Instant::now()).elapsed(), &handles);
            if usage.files.is_empty() && usage.waits.is_empty() && usage.lost_locks.is_empty() {
                continue;
            }
            let server = InodeId::ROOT.set().server(slot);
            if client.ask(server, Query::Report(Box::new(usage))).await.is_err() {
                slot = (slot + 1) % SET_SIZE;
            }
        }
    }

    fn take_usage(&self, span: Duration, handles: &Handles) -> Usage {
        let callers = std::mem::take(&mut self.0.lock().callers);
        let programs = programs_of(callers.into_iter().collect());
        let Counts { totals, usage, files, waits, lost_locks, .. } = &mut *self.0.lock();
        totals.latency.merge(&usage.latency);
        totals.failures += usage.failures;
        totals.read_bytes += usage.read_bytes;
        totals.written_bytes += usage.written_bytes;

        let mut files: Vec<_> = files.drain().collect();
        files.sort_unstable_by_key(|(_, (_, time))| Reverse(*time));
        let file = |(inode, (requests, time))| FileUsage {
            inode,
            path: handles.path(inode).to_string(),
            requests,
            time,
        };
        let wait = |&(inode, pid, since): &Wait| FileLockWait { inode, pid, time: since.elapsed() };
        Usage {
            span,
            programs,
            files: files.into_iter().take(Usage::LISTED_MAX).map(file).collect(),
            waits: waits.iter().take(Usage::LISTED_MAX).map(wait).collect(),
            lost_locks: lost_locks.iter().take(Usage::LISTED_MAX).cloned().collect(),
            ..std::mem::take(usage)
        }
    }
}

/// Only the busiest threads are named, since each name takes a read of `/proc`.
fn programs_of(mut threads: Vec<((u32, u32), ProgramUsage)>) -> Vec<ProgramUsage> {
    threads.sort_unstable_by_key(|(_, part)| Reverse(part.weight()));
    let mut programs = HashMap::<_, ProgramUsage>::default();
    for (rank, ((uid, thread), part)) in threads.into_iter().enumerate() {
        let mut command =
            if rank < Usage::LISTED_MAX && *IS_PROC_OURS { command_of(thread) } else { String::new() };
        command.truncate(command.floor_char_boundary(Usage::COMMAND_BYTES_MAX));
        programs.entry((uid, command)).or_default().add(&part);
    }
    let mut programs = Vec::from_iter(programs.into_iter().map(|((uid, command), sum)| ProgramUsage {
        uid,
        command,
        ..sum
    }));
    programs.sort_unstable_by_key(|program| Reverse(program.weight()));
    programs.truncate(Usage::LISTED_MAX);
    programs
}

/// A request for a file lock takes as long as another program keeps the lock, so its time says nothing about Sixfold.
pub(crate) fn may_wait_for_programs(call: &str) -> bool {
    matches!(call, "flock" | "fcntl")
}
