//! Counts of what a client has done.

use std::ops::Add;

use sixfold_proto::histogram::Histogram;

macro_rules! counts {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Counts since the client started.
        #[derive(Clone, Debug, Default, serde::Serialize)]
        pub struct Stats {
            $($(#[$doc])* pub $name: u64,)*
            /// How many operations each saved record answered.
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
    held_back,
    /// Calls that waited for the servers to free the space of overwritten or deleted data.
    waits_for_room,
    /// Requests for a lock.
    tenures,
    /// Locks given up because somebody else waited.
    handoffs,
    /// Operations handed to a combiner.
    relayed,
    /// Those of them that had to be tried again elsewhere.
    relays_failed,
    /// Those that had to be sent again, because the combiner was too busy to start them in time.
    relays_late,
    /// Looks at a hot directory's permissions that a permit spared a round trip.
    glances,
    /// Operations taken on for other clients.
    combined,
    /// Records sent.
    records,
    /// Records that did not reach five servers, so that their operations were tried again.
    records_failed,
    /// Reads from the servers.
    fetches,
    /// Barriers sent.
    takeovers,
    /// Takeovers with only four servers.
    takeovers_on_four,
    /// Takeovers that adopted an earlier one's barrier.
    barriers_adopted,
    /// Takeovers that kept a pending record.
    tails_kept,
    /// Takeovers that dropped a pending record.
    tails_dropped,
    /// Takeovers that had to wait for more servers.
    takeovers_undecided,
    /// Updates that a receipt stopped from happening twice.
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
    /// Looks that went by what deciders said, because an intent could not be resolved.
    looks_past_intents,
}
