//! How much memory and work a server's clients may take.
//!
//! Limits are for each credential, because a peer can take as many client ids and connections as it likes.
//! Machines that share a credential share its limits, and the defaults are far above what 600 busy mounts need.
//! Those that let a credential take gigabytes also [bound all credentials together](Usage::fits).

use sixfold_protocol::access::CredentialPrefix;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::quota::Usage;
use sixfold_protocol::unless_planted;

use crate::locks::LockTable;
use crate::sessions::Sessions;

/// The most that a server keeps for one credential, unless a field says otherwise.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Sessions, including those that have ended and whose open references still count. One more is refused.
    pub sessions: usize,
    /// Locks that are held or waited for. The session that asks for one more is ended.
    pub locks: usize,
    /// References, and the advisory locks that sessions say they hold. The session that adds one more is ended.
    pub open_refs: usize,
    /// Promises on inodes that have no log entry, each of which takes a row until it is collected.
    pub bare_promises: usize,
    /// Reads that wait for the disk. One more is answered as if the server lacked the version.
    pub reads: usize,
    /// Bytes of items and answers in one tick. The rest are refused in the same way.
    pub answer_bytes: usize,
    /// Bytes of requests that wait for their inodes to be read from the index, in all. For one more, the server reads
    /// the index itself, and everybody waits.
    pub parked_bytes: usize,
    /// Bytes of forwarded operations and their results. One more is handed back as late, to be sent again.
    pub forward_bytes: usize,
    /// Bytes of the home's cache and of its records of read leases, in all. The least recently used inodes go.
    pub home_bytes: usize,
    /// Bytes of buffered entries and versions, from all peers together. The largest buffers lose their oldest.
    pub buffered_bytes: usize,
    /// Bytes in the metadata and prepared entries of unsettled inodes, in all. Beyond it, as on a full disk, the
    /// server takes only the log entries of garbage collection.
    pub unsettled_bytes: usize,
    /// Inodes that wait for repair on the word of any peer. An anti-entropy pass finds the rest.
    pub wanted_repairs: usize,
    /// Evicted clients, in all.
    pub evictions: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            sessions: 8192,
            // A mount whose cache is full of small files holds about 18,000.
            locks: 16 << 20,
            open_refs: 16 << 20,
            bare_promises: 65_536,
            // More than a thousand clients read ahead.
            reads: 16_384,
            answer_bytes: 256 << 20,
            parked_bytes: 64 << 20,
            forward_bytes: 2 << 30,
            // About 100,000 inodes, whose locks take each server of the set another 30 MB.
            home_bytes: 512 << 20,
            buffered_bytes: 256 << 20,
            // A mount that streams to a file has 2 or 3 MiB prepared on each server.
            unsettled_bytes: 4 << 30,
            wanted_repairs: 65_536,
            evictions: sixfold_protocol::generation::Greeting::EVICTED_MAX,
        }
    }
}

impl Limits {
    /// The default limits, with `scale` applied to those that let a credential take gigabytes.
    pub fn scaled(scale: impl Fn(usize) -> usize) -> Self {
        let full = Self::default();
        Self {
            locks: scale(full.locks),
            open_refs: scale(full.open_refs),
            forward_bytes: scale(full.forward_bytes),
            unsettled_bytes: scale(full.unsettled_bytes),
            ..full
        }
    }

    /// Limits that a few honest clients keep to, and that a short flood meets.
    pub fn tiny() -> Self {
        Self {
            sessions: 48,
            locks: 400,
            open_refs: 400,
            bare_promises: 24,
            reads: 1024,
            answer_bytes: 4 << 20,
            parked_bytes: 64 << 10,
            forward_bytes: 8 << 20,
            home_bytes: 8 << 20,
            buffered_bytes: 1 << 20,
            unsettled_bytes: 256 << 20,
            wanted_repairs: 200,
            evictions: 48,
        }
    }
}

/// What a server keeps for all its clients together, counted from the tables themselves.
#[derive(Clone, Copy, Debug, Default)]
#[expect(missing_docs, reason = "see `Limits`")]
pub struct Footprint {
    pub sessions: usize,
    pub locks: usize,
    pub open_refs: usize,
    pub buffered_bytes: usize,
    pub wanted_repairs: usize,
    pub evictions: usize,
}

/// What a session is ended for having too much of.
#[derive(Clone, Copy)]
pub(crate) enum Resource {
    Sessions,
    Locks,
    OpenRefs,
}

/// Keeps each credential's sessions, locks and open references within their [`Limits`].
///
/// Only additions are counted. When a count would pass its limit, all counts are taken afresh from the tables, so the
/// many places that free something need keep no account.
pub(crate) struct PeerLimits {
    limits: Limits,
    /// By [`Resource`], what a credential had at the last recount, and all that it has asked for since. There are
    /// 65,536 prefixes at most, and only those of issued credentials can come up.
    used: HashMap<CredentialPrefix, [usize; 3]>,
    /// The sums of those.
    all: [usize; 3],
}

impl PeerLimits {
    pub(crate) fn new(limits: Limits) -> Self {
        Self { limits, used: HashMap::default(), all: [0; 3] }
    }

    /// Counts more of a resource for a credential, or says why the session that asks for it must end.
    pub(crate) fn charge(
        &mut self,
        (credential, is_server): (CredentialPrefix, bool),
        resource: Resource,
        count: usize,
        sessions: &Sessions,
        locks: &LockTable,
    ) -> Result<(), String> {
        let (what, limit) = match resource {
            Resource::Sessions => ("sessions", self.limits.sessions),
            Resource::Locks => ("locks", self.limits.locks),
            Resource::OpenRefs => ("open files and file locks", self.limits.open_refs),
        };
        let limit = unless_planted!(limit, "keep-whatever-a-credential-asks-for", limit * 100);
        // Sessions are small, and no crowd of clients may cut a server off.
        let is_exempt = is_server || matches!(resource, Resource::Sessions);
        let usage = |limits: &mut Self| {
            let own = *limits.used(credential, resource) + count;
            Usage {
                own,
                all: if is_exempt || count == 0 { own } else { limits.all[resource as usize] + count },
            }
        };
        if !usage(self).fits(limit) {
            self.recount(sessions, locks);
        }
        match usage(self) {
            usage if usage.fits(limit) => {
                self.add(credential, resource, count);
                Ok(())
            }
            usage if usage.own > limit => {
                Err(format!("its credential would have more than {limit} {what} on this server"))
            }
            usage => Err(format!("this server has no memory for more than its {} {what}", usage.all - count)),
        }
    }

    fn recount(&mut self, sessions: &Sessions, locks: &LockTable) {
        (self.used, self.all) = Default::default();
        for (link, credential, open_refs) in sessions.accounts() {
            self.add(credential, Resource::Sessions, 1);
            self.add(credential, Resource::Locks, locks.count_for(link));
            self.add(credential, Resource::OpenRefs, open_refs);
        }
    }

    fn add(&mut self, credential: CredentialPrefix, resource: Resource, count: usize) {
        *self.used(credential, resource) += count;
        self.all[resource as usize] += count;
    }

    fn used(&mut self, credential: CredentialPrefix, resource: Resource) -> &mut usize {
        &mut self.used.entry(credential).or_default()[resource as usize]
    }
}
