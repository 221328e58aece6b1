//! Counts of what a client has done.

use sixfold_proto::histogram::Histogram;

/// Counts since the client started.
#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct Stats {
    /// Operations on single inodes.
    pub calls: u64,
    /// Requests for a lock.
    pub tenures: u64,
    /// Locks given up because somebody else waited.
    pub handoffs: u64,
    /// Operations handed to a combiner.
    pub relayed: u64,
    /// Those of them that had to be tried again elsewhere.
    pub relays_failed: u64,
    /// Operations taken on for other clients.
    pub combined: u64,
    /// Records sent.
    pub records: u64,
    /// How many operations each saved record answered.
    #[serde(skip)]
    pub batches: Histogram,
    /// Records that did not reach five servers, so that their operations were tried again.
    pub records_failed: u64,
    /// Reads from the servers.
    pub fetches: u64,
    /// Barriers sent.
    pub takeovers: u64,
    /// Takeovers with only four servers.
    pub takeovers_on_four: u64,
    /// Takeovers that adopted an earlier one's barrier.
    pub barriers_adopted: u64,
    /// Takeovers that kept a pending record.
    pub tails_kept: u64,
    /// Takeovers that dropped a pending record.
    pub tails_dropped: u64,
    /// Takeovers that had to wait for more servers.
    pub takeovers_undecided: u64,
    /// Updates that a receipt stopped from happening twice.
    pub repeats_stopped: u64,
    /// Renames that lost a race for a name, and waited their turn for it.
    pub bids: u64,
    /// Other clients' transactions that this one aborted.
    pub transactions_aborted: u64,
    /// Unlinks whose intent had been laid beforehand.
    pub head_starts_used: u64,
    /// Intents that were laid for an unlink that did not come.
    pub head_starts_withdrawn: u64,
    /// Looks that went by what deciders said, because an intent could not be resolved.
    pub looks_past_intents: u64,
}
