//! The rules, each broken in turn.

/// Ways to weaken the rules. Each breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Rule 1: only a transaction's own client resolves its intents.
    NoFinishers,
    /// Rule 1: a finisher takes one decider's yes for a commit.
    OneDeciderIsEnough,
    /// Rule 2: a decider that has said no may still vote.
    NoAbortWatermark,
    /// Rule 3: so may a new inode.
    BirthInAnyTerm,
    /// Rule 4: a client drops its intents when a decider's answer is lost.
    DropsInDoubt,
    /// A client whose second decider's answer was lost takes that decider's later word for the outcome.
    TrustsSecondDecider,
    /// Such a client cannot tell a vote slot that was cleared from one that was never written.
    PruningLeavesNoMark,
    /// Rule 5: a vote slot is used again as soon as the call has returned.
    ForgetsAtOnce,
    /// Rule 5: a vote slot is used again once the resolves have run, though they are not committed.
    ForgetsBeforeResolvesCommit,
    /// Rule 5: a removed directory is deleted with its vote slots.
    DeletesDirectoryWithRecords,
    /// Rule 6: a new inode that is alive does not count as having voted.
    NewInodeShowsNoVote,
    /// Rule 6: nor does a victim that has no link left.
    VictimShowsNoVote,
    /// Rule 6: a victim whose own birth is still an intent counts as having no link left.
    UnbornVictimShowsVote,
    /// Rule 6: a victim that has other links keeps no record either.
    VictimKeepsNoRecord,
    /// Rule 7: a record commits every intent of its transaction.
    RecordCommitsAnyIntent,
    /// Rule 8: a vote waits whatever the ranks.
    AlwaysWaits,
    /// Rule 8: a vote is refused whatever the ranks.
    NeverWaits,
    /// Rule 8: a refused client does not wait for the other's intent to go.
    RetriesAtOnce,
    /// Rule 8: a rank rises with every attempt.
    RanksRiseForEver,
    /// Rule 8: a directory's lost link is taken to hold nothing, like a file's.
    RemovalHoldsNothing,
    /// A `chmod`'s pause ranks like a transaction, and not above all.
    PauseHasARank,
    /// An errand's deciding vote runs under an id of the home's, and so leaves no reply for the mount.
    DecidesUnderOwnId,
    /// It may start after the request's deadline.
    IgnoresDeadline,
    /// A request that is sent again is run again, and only its deciding vote consults the reply cache.
    RunsRequestInDoubt,
    /// A close that finds no reply caches nothing.
    CloseOnlyLooks,
    /// A mount that has sent a close still heeds the errand's own answer.
    HeedsClosedErrand,
    /// A home that does not know what came of its deciding vote drops its intents.
    ErrandGoesOnInDoubt,
    /// An errand takes its place first, and keeps it however long its source takes to vote.
    QueuesBeforeSourceVotes,
    /// An errand asks the directory only once the one ahead of it has its answer.
    AwaitsOutcomeAhead,
    /// An errand that can do nothing with the forecast keeps its intents while it waits for the queue to empty.
    AwaitsEmptyQueue,
    /// The errands behind one that fails lose their places. So the oldest call can always be behind one that fails.
    FallsWithItsLine,
    /// An errand stays behind one whose vote is waiting at the directory.
    PassesNobodyOver,
    /// An errand keeps the first place however often its vote is outdated.
    StaysFirstForEver,
    /// A link ranks like any transaction, and not below all. So a victim's vote can wait for a link that waits itself.
    LinkHasARank,
    /// The deciding vote of an errand that has a place checks nothing.
    TrustsForecast,
    /// Rule 11: a mover walks to the root first, and gets the votes afterwards.
    WalksBeforeVoting,
    /// Rule 11: the walk reads a parent that an intent is about to change.
    WalkPassesMoves,
    /// Rule 11: the walk reads the parent of a directory that has voted for its own removal.
    WalkPassesRemovals,
    /// Rule 11: a walk with four servers asks the deciders and goes on, as other reads do.
    WalkReadsPast,
    /// Rule 11: the walk waits for a move or a removal whatever the ranks.
    WalkAlwaysWaits,
    /// Rule 11: a mover fails the first time that it finds itself among its ancestors.
    OnePathIsEnough,
    /// Rule 11: a mover fails if its walk comes to a directory that has been removed.
    RemovedAncestorIsAnError,
    /// Rule 12: an earmark refuses every other call's votes, whatever the ranks.
    EarmarkRefusesAnyRank,
    /// Rule 12: a vote waits for an earmark that outranks it, with its own intents in place.
    VoteWaitsForEarmark,
    /// A link's vote does not wait for an intent to take a link away.
    LinkPassesLostLink,
    /// A victim's vote does not wait for an intent to add a link.
    LostLinkPassesLink,
    /// A name can be made in a directory that has voted for its own removal.
    NamePassesRemoval,
    /// A directory votes for its own removal while it has an intent on a name.
    RemovalPassesName,
    /// A `chmod` does not wait for the intents that were checked against the old mode.
    ChmodPassesIntents,
    /// A read does not even wait for the intents that came before it.
    ReadPassesAllIntents,
    /// A `stat` passes later intents, whatever they may have done to the link count.
    StatTrustsStoredCount,
    /// A read with four servers returns its first round's answer.
    ReadsPastOnce,
    /// A vote runs without recalling the leases on its names.
    VoteKeepsNameLease,
    /// A vote runs without recalling the lease on its inode's attributes.
    VoteKeepsAttributeLease,
    /// A name is leased while it has an intent.
    LeasesNameUnderIntent,
    /// An inode's attributes are leased while it has an intent.
    LeasesAttributesUnderIntent,
}
