//! Counts of what a client has done.

use std::ops::Add;

use sixfold_protocol::histogram::Histogram;

macro_rules! counts {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Counts since the client started.
        #[derive(Clone, Debug, Default, serde::Serialize)]
        pub struct Stats {
            $($(#[$doc])* pub $name: u64,)*
            /// How many operations each committed entry answered.
            #[serde(skip)]
            pub batches: Histogram,
        }

        impl Add for Stats {
            type Output = Self;

            fn add(mut self, other: Self) -> Self {
                self.batches.merge(&other.batches);
                Self { $($name: self.$name + other.$name,)* ..self }
            }
        }
    };
}

counts! {
    /// Operations on single inodes.
    calls,
    /// Those of them that waited in this client first, because their servers were overloaded.
    throttled,
    /// Calls that waited for the servers to free the space of overwritten or deleted data.
    waits_for_room,
    /// Requests for a lock.
    terms,
    /// Locks given up because somebody else waited.
    handoffs,
    /// Operations handed to an executor.
    forwarded,
    /// Those of them that had to be tried again elsewhere.
    forwards_failed,
    /// Those that had to be sent again, because the executor was too busy to start them in time.
    forwards_late,
    /// Looks at a hot directory's permissions that a permit spared a round trip.
    glances,
    /// Operations taken on for other clients.
    executed,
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
    /// Renames that lost a race for a name, and waited their turn for it.
    bids,
    /// Renames that were put to the vote of their two directories.
    votes,
    /// Other clients' transactions that this one aborted.
    transactions_aborted,
    /// Unlinks whose intent had been laid beforehand.
    head_starts_used,
    /// Intents that were laid for a call that did not come.
    head_starts_withdrawn,
    /// Looks that went by what primaries said, because an intent could not be resolved.
    reads_past_intents,
}
