//! How many connections, and how many bytes in their buffers, the callers of one [account](crate::Terms) may have.
//!
//! A server that cannot open a file has to stop. So connections get only shares of the limit on open files: an eighth for
//! strangers, and five eighths for clients. The last quarter is for the store and for other servers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use sixfold_machine::hash::HashMap;
use sixfold_machine::quota::Usage;

use crate::{Fault, Memory};

/// Thousands of mounts may share a credential. Each has one connection to a server, and two while it reads a stream.
const CONNECTIONS_MAX: usize = 8192;
/// Hundreds of mounts that all stream at once have a few MiB under way each.
pub(crate) const BUFFERED_BYTES_MAX: usize = 4 << 30;
/// Another server may have this many connections however full this one is. It needs about four.
const SERVER_CONNECTIONS: usize = 16;

/// How many callers may be proving who they are at one time.
pub(crate) fn strangers_max(file_limit: usize) -> usize {
    (file_limit / 8).min(1024)
}

pub(crate) struct PeerLimits {
    /// The bytes that each account has in buffers. Each connection holds a reference, so references count connections.
    accounts: HashMap<u64, Arc<AtomicUsize>>,
    /// The same for all accounts together.
    all: Arc<AtomicUsize>,
    file_limit: usize,
    buffered_bytes_max: usize,
}

impl PeerLimits {
    pub(crate) fn new(file_limit: usize, memory: Memory) -> Self {
        let buffered_bytes_max = memory.scale(BUFFERED_BYTES_MAX);
        Self { accounts: HashMap::default(), all: Arc::default(), file_limit, buffered_bytes_max }
    }

    /// The share of one more connection, unless the account or the server has too many.
    pub(crate) fn admit(&mut self, account: u64, is_server: bool) -> Result<Share, Fault> {
        let total = self.accounts.entry(account).or_default();
        let (own, own_max) = (Arc::strong_count(total), CONNECTIONS_MAX.min(self.file_limit / 2));
        if own > own_max {
            return Err(Fault::Refused(format!("its credential has {own_max} connections already")));
        }
        let is_full = Arc::strong_count(&self.all) > self.file_limit / 8 * 5;
        if is_full && !(is_server && own <= SERVER_CONNECTIONS) {
            return Err(Fault::Refused("this server is near its limit on open files".into()));
        }
        Ok(Share {
            total: total.clone(),
            total_max: self.buffered_bytes_max,
            all: self.all.clone(),
            is_server,
            received: 0,
            unsent: 0,
        })
    }
}

/// What one connection has in its buffers. The replies that it has spent credit on count as unsent already.
pub(crate) struct Share {
    total: Arc<AtomicUsize>,
    total_max: usize,
    all: Arc<AtomicUsize>,
    /// No crowd of clients may cut a server off.
    is_server: bool,
    received: usize,
    unsent: usize,
}

impl Share {
    pub(crate) fn set_received(&mut self, bytes: usize) -> Result<(), Fault> {
        let before = std::mem::replace(&mut self.received, bytes);
        self.update_total(before, bytes)
    }

    pub(crate) fn set_unsent(&mut self, bytes: usize) -> Result<(), Fault> {
        let before = std::mem::replace(&mut self.unsent, bytes);
        self.update_total(before, bytes)
    }

    /// Most calls change nothing, and so do not contend for the count that the I/O stations share.
    fn update_total(&self, before: usize, now: usize) -> Result<(), Fault> {
        if now < before {
            self.total.fetch_sub(before - now, Ordering::Relaxed);
            self.all.fetch_sub(before - now, Ordering::Relaxed);
        } else if now > before {
            let [own, all] = [&self.total, &self.all]
                .map(|it| it.fetch_add(now - before, Ordering::Relaxed) + now - before);
            let fits = Usage { own, all: if self.is_server { own } else { all } }.fits(self.total_max);
            // A connection that buffers only its fair share is never dropped for the sake of the others.
            if !fits && self.received + self.unsent > self.total_max / CONNECTIONS_MAX {
                return Err(Fault::Refused(
                    "its credential has too many bytes in this server's buffers".into(),
                ));
            }
        }
        Ok(())
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        _ = self.update_total(self.received + self.unsent, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_credential_has_only_so_many_connections_and_keeps_no_other_out() {
        let mut limits = PeerLimits::new(usize::MAX, Memory(u64::MAX));
        let mut shares: Vec<Share> = std::iter::from_fn(|| limits.admit(1, false).ok()).collect();
        assert_eq!(shares.len(), CONNECTIONS_MAX);
        assert!(limits.admit(2, false).is_ok());
        shares.pop();
        assert!(limits.admit(1, false).is_ok());
    }

    #[test]
    fn clients_leave_descriptors_for_the_store_and_for_other_servers() {
        let mut limits = PeerLimits::new(1024, Memory(u64::MAX));
        let mut fill =
            |account, is_server| Vec::from_iter(std::iter::from_fn(|| limits.admit(account, is_server).ok()));
        let shares = [fill(1, false), fill(2, false), fill(3, false), fill(4, true)];
        assert_eq!(shares.each_ref().map(Vec::len), [512, 128, 0, SERVER_CONNECTIONS]);
    }

    #[test]
    fn a_small_server_has_small_buffers() {
        let mut share = PeerLimits::new(usize::MAX, Memory(6 << 30)).admit(1, false).unwrap();
        assert!(share.set_received(512 << 20).is_ok() && share.set_received(513 << 20).is_err());
    }

    #[test]
    fn many_credentials_together_cannot_buffer_more_than_a_server_has_memory() {
        let mut limits = PeerLimits::new(usize::MAX, Memory(6 << 30));
        let mut shares = Vec::from_iter((0..13).map(|account| limits.admit(account, false).unwrap()));
        assert!(shares.iter_mut().any(|share| share.set_received(512 << 20).is_err()), "none was refused");
    }

    #[test]
    fn credentials_that_take_all_they_can_leave_room_for_modest_ones_and_for_servers() {
        let mut limits = PeerLimits::new(usize::MAX, Memory(6 << 30));
        let mut take = |account, is_server, bytes| {
            let mut share = limits.admit(account, is_server).unwrap();
            share.set_received(bytes).ok().map(|()| share)
        };
        let hogs = Vec::from_iter((0..13).filter_map(|account| take(account, false, 256 << 20)));
        assert_eq!(hogs.len(), 4);
        assert!(take(20, false, 8 << 20).is_some() && take(21, true, 512 << 20).is_some());
    }

    #[test]
    fn full_buffers_cost_only_a_credentials_large_connections() {
        const FAIR_BYTES: usize = BUFFERED_BYTES_MAX / CONNECTIONS_MAX;
        let mut limits = PeerLimits::new(usize::MAX, Memory(u64::MAX));
        let [mut hog, mut small, mut large] = [(); 3].map(|()| limits.admit(1, false).unwrap());
        hog.set_received(BUFFERED_BYTES_MAX).unwrap();
        assert!(small.set_unsent(FAIR_BYTES).is_ok() && large.set_unsent(FAIR_BYTES + 1).is_err());
        drop(hog);
        assert!(large.set_unsent(100 * FAIR_BYTES).is_ok());
    }
}
