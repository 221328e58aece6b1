//! Requests that wait while a job reads their inodes from the index, so that the server goes on meanwhile.
//!
//! An inode's requests keep their order: once one waits, all later ones wait behind it. Otherwise a release could overtake
//! the log entry before it. A query needs no order, and waits only for its own inodes.

use std::collections::VecDeque;

use sixfold_protocol::hash::HashMap;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{InodeRequest, Request};
use sixfold_protocol::query::Query;
use sixfold_protocol::{InodeId, wire};
use sixfold_store::Store;

pub(crate) type Waiting = (LinkId, Request);

pub(crate) struct Parked {
    by_inode: HashMap<InodeId, Vec<Waiting>>,
    queries: VecDeque<Waiting>,
    bytes: usize,
    bytes_max: usize,
}

impl Parked {
    pub(crate) fn new(bytes_max: usize) -> Self {
        Self { by_inode: HashMap::default(), queries: VecDeque::new(), bytes: 0, bytes_max }
    }

    /// Keeps a request that must wait. Otherwise returns it, with the earlier requests that must be served before it.
    /// There are some only if there is no room left, and the server then reads the index itself.
    pub(crate) fn offer(
        &mut self,
        store: &mut Store,
        link: LinkId,
        request: Request,
    ) -> Option<(Vec<Waiting>, Request)> {
        let ordered = if let Request::Inode(inode, _) = request { Some(inode) } else { None };
        let is_behind = ordered.is_some_and(|inode| self.by_inode.contains_key(&inode));
        let needed = needed_rows(&request);
        if !is_behind && needed.iter().all(|&inode| store.is_in_memory(inode)) {
            return Some((Vec::new(), request));
        }
        let weight = weight(&request);
        if self.bytes + weight > self.bytes_max {
            return Some((ordered.map_or_else(Vec::new, |inode| self.take(inode)), request));
        }
        needed.iter().for_each(|&inode| store.prefetch(inode));
        if !is_behind && !is_waiting(store, &request) {
            return Some((Vec::new(), request));
        }
        self.bytes += weight;
        match request {
            Request::Inode(inode, _) => self.by_inode.entry(inode).or_default().push((link, request)),
            _ => self.queries.push_back((link, request)),
        }
        None
    }

    /// The requests about an inode whose row has been read.
    pub(crate) fn take(&mut self, inode: InodeId) -> Vec<Waiting> {
        let waiting = self.by_inode.remove(&inode).unwrap_or_default();
        self.bytes -= waiting.iter().map(|(_, request)| weight(request)).sum::<usize>();
        waiting
    }

    /// The oldest query or bulk fetch, if its rows have been read. Rows are read in order, so a later one is hardly ready sooner.
    pub(crate) fn poll_query(&mut self, store: &Store) -> Option<Waiting> {
        let ready = self.queries.pop_front_if(|(_, request)| !is_waiting(store, request))?;
        self.bytes -= weight(&ready.1);
        Some(ready)
    }
}

/// The inodes whose rows the server reads when it serves a request. A request for a lock waits in the lock's queue instead.
fn needed_rows(request: &Request) -> &[InodeId] {
    use InodeRequest::{Append, Attest, Committed, Fetch, RequestPromise};
    match request {
        Request::Inode(
            inode,
            Append { .. } | Committed(_) | RequestPromise { .. } | Fetch { .. } | Attest(..),
        )
        | Request::Query(_, Query::Copy(inode, ..) | Query::RecoveryEntry(inode))
        | Request::Query(_, Query::Frozen(inode, _) | Query::Kept(inode, _) | Query::ReadFrozen(inode, ..)) => {
            std::slice::from_ref(inode)
        }
        Request::BulkFetch(fetch) => std::slice::from_ref(&fetch.inode),
        Request::Query(_, Query::Inspect(inodes)) => inodes,
        _ => &[],
    }
}

fn is_waiting(store: &Store, request: &Request) -> bool {
    needed_rows(request).iter().any(|&inode| store.is_prefetching(inode))
}

fn weight(request: &Request) -> usize {
    size_of::<Waiting>() + wire::size(request)
}
