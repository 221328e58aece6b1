//! Counts of what a client has done.

use sixfold_protocol::histogram::Histogram;

/// Declares a `Stats` of counters that can be added up, with one more field that has a `merge` method.
/// Each counter's comment is its help on the metrics page.
#[macro_export]
macro_rules! counts {
    ($(#[$meta:meta])* $more:ident: $type:ty; $($(#[$doc:meta])* $name:ident,)*) => {
        /// Counts since the client started.
        #[derive(Clone, Debug, Default, serde::Serialize, documented::DocumentedFields)]
        pub struct Stats {
            $(#[$meta])* pub $more: $type,
            $($(#[$doc])* pub $name: u64,)*
        }

        impl Stats {
            /// Adds another client's counts to these.
            pub fn merge(&mut self, other: &Self) {
                self.$more.merge(&other.$more);
                $(self.$name += other.$name;)*
            }
        }

        impl std::ops::Add for Stats {
            type Output = Self;

            fn add(mut self, other: Self) -> Self {
                self.merge(&other);
                self
            }
        }
    };
}

counts! {
    /// How many operations each committed entry answered.
    #[serde(skip)]
    batches: Histogram;
    /// Operations on single inodes.
    calls,
    /// Forwarded operations that had to wait for credit.
    throttled,
    /// Requests for a lock.
    terms,
    /// Locks given up because somebody else waited.
    handoffs,
    /// Operations handed to a home.
    forwarded,
    /// Forwarded operations that had to be tried again elsewhere.
    forwards_failed,
    /// Forwarded operations that had to be sent again, because the home was too busy to start them in time.
    forwards_late,
    /// Operations taken on for other clients.
    executed,
    /// Groups that a home with a queue has handed over to a peer.
    groups_handed_over,
    /// Answers that told their client to take the lock.
    locks_advised,
    /// Messages that gave read leases.
    leases_given,
    /// Recalls of read leases.
    leases_recalled,
    /// Recalls that were waited for, and that ran out before their client answered.
    recalls_run_out,
    /// Renewals of read leases that a client asked for by themselves.
    renewals,
    /// Reads that were answered under a read lease.
    leased_reads,
    /// Notices that log entries have waited for.
    notices_sent,
    /// Log entries sent.
    entries,
    /// Log entries that did not reach five servers, so that their operations were tried again.
    entries_failed,
    /// Reads from the servers.
    fetches,
    /// Recovery entries sent.
    recoveries,
    /// Recoveries with only four servers.
    recoveries_on_four,
    /// Recoveries that adopted an earlier one's recovery entry.
    recovery_entries_adopted,
    /// Recoveries that kept a prepared entry.
    tails_kept,
    /// Recoveries that dropped a prepared entry.
    tails_dropped,
    /// Recoveries that had to wait for more servers.
    recoveries_undecided,
    /// Write operations that a cached reply stopped from happening twice.
    repeats_stopped,
}
