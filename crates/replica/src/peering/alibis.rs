//! Proof that a peer which lacks a version never had it.
//!
//! A faulty writer can tell one server of a commit that never was. But that server's disk looks just the same
//! after a true commit that its peers have lost unnoticed, and then its copy must be kept. A true commit is
//! synced on five servers before any hears of it. So a peer has an **alibi** if it was not behind this store
//! at some pass, and has since either kept running, or restarted with all that it had synced when it answered
//! a greeting which was sent after the commit arrived here.

use sixfold_protocol::generation::{Greeting, Synced};
use sixfold_protocol::unless_planted;
use sixfold_protocol::{BootId, SET_SIZE, ServerId};

use super::Peering;

/// How far a peer's WAL had come, at some moment after this store had counted so many `commits`.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    synced: Synced,
    commits: u64,
}

impl Peering {
    /// By slot, the run in which each peer has last greeted this server.
    pub(crate) fn runs(&self) -> [Option<BootId>; SET_SIZE] {
        self.peers.each_ref().map(|peer| Some(peer.greeting.as_ref()?.boot))
    }

    /// Notes that a pass has found this store nowhere ahead of most of its `witnesses`, which were in these
    /// `runs` when it began. A server that has just started hears of them only during its first pass.
    pub(crate) fn note_matched(&mut self, witnesses: &[ServerId], runs: [Option<BootId>; SET_SIZE]) {
        let is_witness = |slot: usize| witnesses.iter().any(|witness| witness.slot() == slot);
        let run = |slot: usize| runs[slot].or(self.peers[slot].first_boot);
        self.superblock.matched_runs = std::array::from_fn(|slot| run(slot).filter(|_| is_witness(slot)));
    }

    /// The last answer in a matched run is kept until a pass has matched another.
    pub(super) fn note_sighting(&mut self, peer: ServerId, &Greeting { boot, batches, .. }: &Greeting) {
        let (matched, peer) = (self.superblock.matched_runs[peer.slot()], &mut self.peers[peer.slot()]);
        if matched == Some(boot) || peer.sighting.is_none_or(|last| matched != Some(last.synced.boot)) {
            peer.sighting =
                Some(Sighting { synced: Synced { boot, batches }, commits: peer.commits_when_greeted });
        }
    }

    /// Whether a peer has an alibi, or has only just started and has yet to show where its last run ended.
    pub(crate) fn may_have_alibi(&self, peer: ServerId, commit: u64) -> bool {
        self.peers[peer.slot()].greeting.as_ref().is_none_or(|Greeting { boot, superblock, .. }| {
            superblock.history.latest().is_some_and(|run| run.boot != *boot && run.ended_at.is_none())
                || self.has_alibi(peer, *boot, commit)
        })
    }

    /// Whether a peer, in the run `boot`, cannot have lost the version that was this store's `commit` by
    /// count.
    pub(crate) fn has_alibi(&self, peer: ServerId, boot: BootId, commit: u64) -> bool {
        let (matched, peer) = (self.superblock.matched_runs[peer.slot()], &self.peers[peer.slot()]);
        let has_kept_all = |(Sighting { synced, commits }, present): (Sighting, &Greeting)| {
            let end = present.superblock.history.end_of(synced.boot);
            matched == Some(synced.boot)
                && commits >= commit
                && present.boot == boot
                && unless_planted!(end >= Some(synced.batches), "give-an-old-store-an-alibi", end.is_some())
        };
        matched == Some(boot)
            || peer.is_intact() && peer.sighting.zip(peer.greeting.as_ref()).is_some_and(has_kept_all)
    }
}
