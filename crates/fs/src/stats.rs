//! Counts of what a client has done.

sixfold_log::counts! {
    /// What the leader has done.
    #[serde(flatten)]
    log: sixfold_log::Stats;
    /// Calls that waited for the servers to free the space of overwritten or deleted data.
    waits_for_room,
    /// Calls that were refused for lack of room.
    refusals_for_room,
    /// Scheduled snapshots that this server has deleted for room.
    snapshots_deleted_for_room,
    /// Looks at the schedule of snapshots that have found it stopped.
    schedule_stops,
    /// Attempts at transactions that met a conflict, and were made again.
    transactions_retried,
    /// Replaces and unlinks that took a place behind another.
    transactions_queued,
    /// Places whose victim had not voted beside the source.
    victims_changed,
    /// Other clients' transactions that this one aborted.
    transactions_aborted,
    /// Reads that went by what the deciders said, because an intent could not be resolved.
    reads_past_intents,
    /// Changes of subdirectories that a `stat` left out of a link count, because an outage kept them unresolved.
    links_in_doubt,
    /// Requests for a block of inode numbers.
    number_requests,
}

impl std::ops::Deref for Stats {
    type Target = sixfold_log::Stats;

    fn deref(&self) -> &Self::Target {
        &self.log
    }
}
