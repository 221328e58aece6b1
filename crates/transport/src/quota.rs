//! How many connections, and how many bytes in their buffers, the callers of one [account](crate::Caller) may have.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use sixfold_machine::hash::HashMap;

use crate::Fault;

/// Thousands of mounts may share a credential. Each has one connection to a server, and two while it reads a stream.
const CONNECTIONS_MAX: usize = 8192;
/// Hundreds of mounts that all stream at once have a few MiB under way each.
pub(crate) const BUFFERED_BYTES_MAX: usize = 4 << 30;
/// A connection that buffers no more than this is never dropped for the sake of the others.
const FAIR_BYTES: usize = BUFFERED_BYTES_MAX / CONNECTIONS_MAX;

/// The bytes that each account has in buffers. Each connection holds a reference, so references count connections.
#[derive(Default)]
pub(crate) struct Quotas(HashMap<u64, Arc<AtomicUsize>>);

impl Quotas {
    /// The share of one more connection, unless the account has too many.
    pub(crate) fn admit(&mut self, account: u64) -> Result<Share, Fault> {
        let total = self.0.entry(account).or_default();
        if Arc::strong_count(total) > CONNECTIONS_MAX {
            return Err(Fault::Refused(format!("its credential has {CONNECTIONS_MAX} connections already")));
        }
        Ok(Share { total: total.clone(), received: 0, unsent: 0 })
    }
}

/// What one connection has in its buffers. The replies that it has spent credit on count as unsent already.
pub(crate) struct Share {
    total: Arc<AtomicUsize>,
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

    /// Most calls change nothing, and so do not contend for the count that the I/O threads share.
    fn update_total(&self, before: usize, now: usize) -> Result<(), Fault> {
        if now < before {
            self.total.fetch_sub(before - now, Ordering::Relaxed);
        } else if now > before {
            let total = self.total.fetch_add(now - before, Ordering::Relaxed) + now - before;
            if total > BUFFERED_BYTES_MAX && self.received + self.unsent > FAIR_BYTES {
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
        self.total.fetch_sub(self.received + self.unsent, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_credential_has_only_so_many_connections_and_keeps_no_other_out() {
        let mut quotas = Quotas::default();
        let mut shares: Vec<Share> = std::iter::from_fn(|| quotas.admit(1).ok()).collect();
        assert_eq!(shares.len(), CONNECTIONS_MAX);
        assert!(quotas.admit(2).is_ok());
        shares.pop();
        assert!(quotas.admit(1).is_ok());
    }

    #[test]
    fn full_buffers_cost_only_a_credentials_large_connections() {
        let mut quotas = Quotas::default();
        let [mut hog, mut small, mut large] = [(); 3].map(|()| quotas.admit(1).unwrap());
        hog.set_received(BUFFERED_BYTES_MAX).unwrap();
        assert!(small.set_unsent(FAIR_BYTES).is_ok() && large.set_unsent(FAIR_BYTES + 1).is_err());
        drop(hog);
        assert!(large.set_unsent(100 * FAIR_BYTES).is_ok());
    }
}
