//! How much a server keeps for its peers.
//!
//! Quotas are for each credential, because a peer can take as many client ids and connections as it likes.
//! Machines that share a credential share its quota, and the defaults are far above what 600 busy mounts need.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use sixfold_protocol::InodeId;
use sixfold_protocol::access::CredentialPrefix;
use sixfold_protocol::machine::LinkId;

use crate::core::Core;

/// The most that a server keeps for one credential, unless a field says otherwise.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Sessions, including those that have ended and whose open references still count. One more is refused.
    pub sessions: usize,
    /// Locks that are held or waited for. The session that asks for one more is ended.
    pub locks: usize,
    /// Open references. The session that adds one more is ended.
    pub open_refs: usize,
    /// Promises on inodes that have no log entry, each of which takes a row until the GC tasks remove it.
    pub bare_promises: usize,
    /// Reads that wait for the disk. One more is answered as if the server lacked the version.
    pub reads: usize,
    /// Bytes of items and answers that one batch of requests may ask for. The rest are refused in the same way.
    pub answer_bytes: usize,
    /// Bytes of forwarded operations and their results. One more is handed back as late, to be sent again.
    pub forward_bytes: usize,
    /// Bytes of buffered entries and versions, from all peers together. The inodes that have most lose their
    /// oldest.
    pub buffered_bytes: usize,
    /// Bytes in the metadata and prepared entries of unsettled inodes, in all. Beyond it, as on a full disk, the
    /// server takes only the log entries with which servers tidy up.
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
            forward_bytes: 2 << 30,
            buffered_bytes: 256 << 20,
            // A mount that streams to a file has 2 or 3 MiB prepared on each server.
            unsettled_bytes: 4 << 30,
            wanted_repairs: 65_536,
            evictions: 65_536,
        }
    }
}

impl Limits {
    /// Limits that a few honest clients keep to, and that a short flood meets.
    pub fn tiny() -> Self {
        Self {
            sessions: 48,
            locks: 400,
            open_refs: 400,
            bare_promises: 24,
            reads: 1024,
            answer_bytes: 4 << 20,
            forward_bytes: 8 << 20,
            buffered_bytes: 1 << 20,
            unsettled_bytes: 256 << 20,
            wanted_repairs: 200,
            evictions: 48,
        }
    }
}

/// What a server keeps for all its peers together, counted from the tables themselves.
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

/// What one credential has in use.
#[derive(Default)]
pub(crate) struct Account {
    /// By [`Resource`], what it had at the last [`Core::recount`] and all that it has asked for since.
    used: [usize; 3],
    pub(crate) reads: usize,
    pub(crate) answer_bytes: usize,
    /// The inodes that had no log entry when they were promised, oldest first.
    pub(crate) bare_promises: VecDeque<InodeId>,
}

/// There are 65,536 prefixes at most, and only those of issued credentials can come up.
pub(crate) type Accounts = FxHashMap<CredentialPrefix, Account>;

impl Core {
    /// The credential of an open session.
    pub(crate) fn credential(&mut self, link: LinkId) -> CredentialPrefix {
        self.sessions.get_mut(link).map(|session| session.hello.client.credential()).unwrap_or_default()
    }

    pub(crate) fn account(&mut self, link: LinkId) -> &mut Account {
        let credential = self.credential(link);
        self.accounts.entry(credential).or_default()
    }

    /// Counts more of a resource for a credential, or ends the session on `link` if that would pass its limit.
    pub(crate) fn charge(
        &mut self,
        link: LinkId,
        credential: CredentialPrefix,
        resource: Resource,
        count: usize,
    ) -> bool {
        let (what, limit) = match resource {
            Resource::Sessions => ("sessions", self.limits.sessions),
            Resource::Locks => ("locks", self.limits.locks),
            Resource::OpenRefs => ("open files", self.limits.open_refs),
        };
        let total =
            |core: &mut Self| core.accounts.entry(credential).or_default().used[resource as usize] + count;
        // What has been given up since the last count must not be held against the credential.
        if total(self) > limit {
            self.recount();
        }
        let total = total(self);
        if total > limit {
            self.reject(link, format!("its credential would have more than {limit} {what} on this server"));
            return false;
        }
        self.accounts.entry(credential).or_default().used[resource as usize] = total;
        true
    }

    /// Counts sessions, locks and sends its open references afresh, so that the many places that free them need
    /// keep no account.
    fn recount(&mut self) {
        self.accounts.values_mut().for_each(|account| account.used = Default::default());
        for session in self.sessions.all() {
            let used = &mut self.accounts.entry(session.hello.client.credential()).or_default().used;
            used[Resource::Sessions as usize] += 1;
            used[Resource::Locks as usize] += session.inodes.len();
            used[Resource::OpenRefs as usize] += session.referenced.len();
        }
    }

    pub(crate) fn footprint(&self) -> Footprint {
        Footprint {
            sessions: self.sessions.all().count(),
            locks: self.locks.values().map(|lock| lock.count().max(1)).sum(),
            open_refs: self.sessions.count_open_refs(),
            buffered_bytes: self.buffered.values().map(|buffered| buffered.bytes()).sum(),
            wanted_repairs: self.backlog.count_wanted(),
            evictions: self.sessions.evicted.len(),
        }
    }
}
