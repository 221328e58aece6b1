//! Counts of what a client has done.

sixfold_log::counts! {
    /// What the leader has done.
    #[serde(flatten)]
    log: sixfold_log::Stats;
    /// Calls that waited for the servers to free the space of overwritten or deleted data.
    waits_for_room,
    /// Renames that lost a race for a name, and waited their turn for it.
    reservations,
    /// Renames that were put to the vote of their two directories.
    votes,
    /// Other clients' transactions that this one aborted.
    transactions_aborted,
    /// Unlinks and creates whose intent had been laid beforehand.
    speculative_intents_used,
    /// The creates among those.
    speculative_creates,
    /// Intents that were laid for a call that did not come.
    speculative_intents_withdrawn,
    /// Reads that went by what the primaries said, because an intent could not be resolved.
    reads_past_intents,
}

impl std::ops::Deref for Stats {
    type Target = sixfold_log::Stats;

    fn deref(&self) -> &Self::Target {
        &self.log
    }
}
