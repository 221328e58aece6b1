//! Deciding whether this server may vote, and which of its peers to believe.
//!
//! The quorums allow for one store of a set that has lost synced data. Several such stores would outvote the
//! rest: three empty ones agree that no file exists, and four old ones that nothing has been written since.
//! So the servers of a set exchange [`Greeting`]s, from which each learns whose store is not intact.
//!
//! - A server that has started votes only once three intact peers have seen its history.
//! - A store that has lost data votes only while it is the only one, and then only on inodes that it has
//!   **confirmed** with three intact peers.
//! - Two such stores abstain until they have caught up, and three do not even catch up. The right data
//!   folders can then be put back, and will have missed nothing.
//! - A store that has **diverged** from the folder that served in its place may be the right folder, and its peers the
//!   wrong ones. It is treated like an old store once its peers rule out such a fork, or if a pass has repaired it
//!   already. Otherwise an operator decides.
//! - So an operator does if the set has been salvaged or restored while another folder served in the store's place.

mod admission;
mod alibis;
mod disputes;
mod lacks;
mod proofs;
mod salvage;
mod stints;

use std::collections::BTreeSet;
use std::time::Duration;

use sixfold_protocol::chronicle::Stint;
use sixfold_protocol::generation::{Generation, Greeting, History, Loss, Pass, Superblock};
use sixfold_protocol::message::Participation;
use sixfold_protocol::salvage::{Plan, Step};
use sixfold_protocol::timing::{ADVANCE_EVERY, REVOCATIONS_KNOWN_FOR};
use sixfold_protocol::{
    BootId, FORGETFUL_MAX, InodeId, Instant, READ_QUORUM, SET_SIZE, ServerId, unless_planted,
};
use sixfold_store::Store;

use self::admission::Inquiry;
use crate::roll_call::Heard;

/// Any quorum that this server was part of has three other members, and so shares one with this many peers.
pub(crate) const WITNESSES_MIN: usize = 3;
const _: () = assert!(WITNESSES_MIN + (READ_QUORUM - 1) > SET_SIZE - 1);
/// How often a server greets each peer.
const GREET_EVERY: Duration = Duration::from_secs(2);
/// The pause after a greeting that failed.
const GREET_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// A revocation reaches four servers, so at most one peer has missed it together with this server.
const COMPANIONS_MIN: usize = SET_SIZE - READ_QUORUM;

/// Beyond this many, confirmations that no lock depends on are forgotten.
const CONFIRMED_MAX: usize = 1 << 16;

/// As much of a `claimed` count of rebuilds as one greeting can prove. A store is rebuilt by passing every count that
/// its peers remember, so one false greeting with the largest count would otherwise keep the store old for ever.
pub(crate) fn believable(claimed: u64, known: u64) -> u64 {
    claimed.min(known.saturating_add(1 << 24))
}

pub(crate) struct Peering {
    id: ServerId,
    boot: BootId,
    /// The superblock as it is to be written next.
    superblock: Superblock,
    /// The part of its history that has reached the disk. Peers are shown only this, because a peer that remembered a
    /// generation which a power cut then undid would take the store for an old copy.
    synced: History,
    /// That history as it was last signed.
    signed: History,
    /// The loss from which the store has caught up, until the superblock that says so is synced. The loss counts until
    /// then. Otherwise an operator who was told that server 0 is healed could replace the disk of server 1, and a crash
    /// would bring the loss of server 0 back as a second one.
    ending_loss: Option<Loss>,
    /// A loss has ended in this run.
    has_ended_loss: bool,
    /// The history must count this many rebuilds to supersede all that peers remember of earlier stores.
    rebuilds: u64,
    /// When the superblock was last handed to the store.
    written_at: Instant,
    /// How many WAL records the store had logged, and bytes moved to drives, when the history last advanced.
    changes: u64,
    /// An anti-entropy pass has finished in this run.
    is_compared: bool,
    /// The number of this run's first WAL batch.
    batches_at_start: u64,
    /// The last stint that this folder had on record when the server started.
    stored_stint: Option<Stint>,
    /// The store's present stint, once that has a number.
    stint: Option<Stint>,
    is_vouched_for: bool,
    /// The server has heard too few peers for so long that it may have missed a revocation.
    is_cut_off: bool,
    votes: bool,
    confirmed: BTreeSet<InodeId>,
    peers: [Peer; SET_SIZE],
    /// The step of a salvage that has reached the disk. Peers are shown only this.
    synced_salvage: Option<(Step, Plan)>,
    inquiry: Inquiry,
}

#[derive(Default)]
struct Peer {
    /// The peer's last greeting.
    greeting: Option<Greeting>,
    /// The run in which the peer first greeted this run of the server.
    first_boot: Option<BootId>,
    /// The peer's history includes every generation that this server, or any peer in reach, remembers of it.
    is_current: bool,
    is_reachable: bool,
    /// Until then, the peer's last answer counts as news of which credentials are revoked.
    heard_until: Instant,
    /// The same for its last answer through a client, and whether it voted then.
    relayed: Option<(Instant, bool)>,
    /// The last anti-entropy pass relied on the peer, which has been intact and on the same folder ever since.
    is_witness: bool,
    is_being_greeted: bool,
    /// How many commits the store had counted when the last greeting was sent.
    commits_when_greeted: u64,
    sighting: Option<alibis::Sighting>,
    greet_at: Instant,
}

impl Peer {
    fn admits_loss(&self) -> bool {
        self.greeting.as_ref().is_some_and(|greeting| greeting.superblock.loss.is_some())
    }

    fn is_intact(&self) -> bool {
        self.is_current && !self.admits_loss()
    }

    /// Whether the peer votes, if its news of revocations still counts.
    fn news(&self, now: Instant) -> Option<bool> {
        let direct = (self.heard_until, self.greeting.as_ref().is_some_and(|it| it.votes));
        let (until, votes) = self.relayed.filter(|(until, _)| *until > self.heard_until).unwrap_or(direct);
        (now < until).then_some(votes)
    }
}

impl Peering {
    pub(crate) fn new(id: ServerId, boot: BootId, mut superblock: Superblock) -> Self {
        if let Some(loss) = superblock.loss {
            superblock.outlived_by = superblock.outlived_by.map(|it| it && loss == Loss::Old);
            tracing::warn!("this store must catch up with its peers, because {loss}");
        }
        Self {
            id,
            boot,
            synced: superblock.history.clone(),
            signed: History::default(),
            synced_salvage: superblock.salvage,
            stored_stint: superblock.chronicle.stints[id.slot()].last().copied(),
            rebuilds: superblock.history.rebuilds(),
            superblock,
            ending_loss: None,
            has_ended_loss: false,
            written_at: Instant(0),
            changes: 0,
            is_compared: false,
            batches_at_start: 0,
            stint: None,
            is_vouched_for: false,
            is_cut_off: false,
            votes: false,
            confirmed: BTreeSet::new(),
            peers: Default::default(),
            inquiry: Inquiry::default(),
        }
    }

    pub(crate) fn id(&self) -> ServerId {
        self.id
    }

    pub(crate) fn boot(&self) -> BootId {
        self.boot
    }

    pub(crate) fn is_peer(&self, server: ServerId) -> bool {
        server.set() == self.id.set() && server != self.id
    }

    pub(crate) fn loss(&self) -> Option<Loss> {
        self.superblock.loss.or(self.ending_loss)
    }

    /// Whether the store may have lost an entry that is still unsettled. A salvage leaves such entries for later, so a loss
    /// that it has ended counts across restarts, until an ordinary pass has waited for them.
    pub(crate) fn has_had_loss(&self) -> bool {
        let is_newly_rebuilt = self.superblock.history.rebuilds() > 0 && self.superblock.last_pass.is_none();
        self.has_ended_loss || self.loss().is_some() || is_newly_rebuilt
    }

    /// Whether three intact peers have seen this store's history, since the server started or was found to be old.
    pub(crate) fn is_vouched_for(&self) -> bool {
        self.is_vouched_for
    }

    /// Whether three peers have greeted this run of the server, and it has not been cut off since. Each first sends its
    /// description of the volume, and one of any three has every revocation that this server may have missed or lost.
    pub(crate) fn knows_revocations(&self) -> bool {
        self.has_met_witnesses() && !self.is_cut_off
    }

    fn has_met_witnesses(&self) -> bool {
        self.peers.iter().filter(|peer| peer.greeting.is_some()).count() >= WITNESSES_MIN
    }

    /// A peer passes a new description on before it says anything else. Its answer may then wait in a socket
    /// for any time, so it counts from when it was `asked` for.
    pub(crate) fn note_heard(&mut self, peer: ServerId, asked: Instant) {
        if self.is_peer(peer) {
            self.peers[peer.slot()].heard_until = asked + REVOCATIONS_KNOWN_FOR;
        }
    }

    pub(crate) fn note_heard_through_client(&mut self, Heard { peer, votes, since }: Heard) {
        if self.is_peer(peer) {
            self.peers[peer.slot()].relayed = Some((since + REVOCATIONS_KNOWN_FOR, votes));
        }
    }

    pub(crate) fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    /// Whether so few peers have been heard lately that all of them may lack a revocation. One that does not vote may have
    /// lost it with its disk, so it then takes three.
    pub(crate) fn hears_too_few(&self, now: Instant) -> bool {
        let heard = || self.peers.iter().filter_map(|peer| peer.news(now));
        let voters = || heard().filter(|votes| *votes);
        heard().count() < WITNESSES_MIN && voters().count() < COMPANIONS_MIN && self.has_met_witnesses()
    }

    pub(crate) fn set_cut_off(&mut self, is_cut_off: bool) {
        self.is_cut_off = is_cut_off;
    }

    pub(crate) fn votes(&self) -> bool {
        self.votes
    }

    pub(crate) fn participation(&self) -> Participation {
        match (self.votes, self.loss()) {
            (true, _) => Participation::Voting,
            (false, None) => Participation::Starting,
            (false, Some(_)) => Participation::LostData,
        }
    }

    /// Whether the store's copy of an inode, or its lack of one, may be counted.
    pub(crate) fn votes_on(&self, inode: InodeId) -> bool {
        self.votes
            && (self.loss().is_none()
                || unless_planted!(
                    self.confirmed.contains(&inode),
                    "let-every-store-that-lost-data-vote",
                    true
                ))
    }

    /// Whether a vote that a peer cast in the run `boot` may be counted. A peer can claim to vote although this server
    /// knows its store to be old, because the peer may not have heard that yet.
    pub(crate) fn believes(&self, peer: ServerId, boot: BootId) -> bool {
        let Peer { greeting, is_current, .. } = &self.peers[peer.slot()];
        *is_current && greeting.as_ref().is_some_and(|greeting| greeting.boot == boot)
    }

    pub(crate) fn is_intact(&self, peer: ServerId) -> bool {
        self.peers[peer.slot()].is_intact()
    }

    pub(crate) fn has_lost_data(&self, peer: ServerId) -> bool {
        self.peers[peer.slot()].admits_loss()
    }

    /// Whether a peer was intact and voted when it last greeted, so that a repair can copy any inode from it.
    pub(crate) fn is_source(&self, peer: ServerId) -> bool {
        self.is_intact(peer) && self.peers[peer.slot()].greeting.as_ref().is_some_and(|it| it.votes)
    }

    /// Whether a peer has greeted this server from a store that is older than one which it had before.
    pub(crate) fn is_old(&self, peer: ServerId) -> bool {
        let Peer { greeting, is_current, .. } = &self.peers[peer.slot()];
        greeting.is_some() && !is_current
    }

    /// Whether all five peers are there and intact, so that nothing that is kept aside here can be needed.
    pub(crate) fn are_all_peers_intact(&self) -> bool {
        self.count_intact_in_reach() == SET_SIZE - 1
    }

    pub(crate) fn unreached(&self) -> Vec<ServerId> {
        self.id.set().servers().filter(|&it| it != self.id && !self.peers[it.slot()].is_reachable).collect()
    }

    pub(crate) fn are_all_peers_in_reach(&self) -> bool {
        self.peers.iter().filter(|peer| peer.is_reachable).count() == SET_SIZE - 1
    }

    /// Whether all six servers are there, one has been formatted in place of a disk that was lost, and a second has lost data too.
    pub(crate) fn has_two_lost_disks(&self) -> bool {
        let of_peers = self.peers.iter().map(|peer| peer.greeting.as_ref()?.superblock.loss);
        let losses = of_peers.chain([self.loss()]).flatten();
        let plain =
            losses.clone().filter(|loss| matches!(loss, Loss::Empty | Loss::Old | Loss::Damaged)).count();
        plain == SET_SIZE - READ_QUORUM
            && self.losses() == plain
            && losses.into_iter().any(|loss| loss == Loss::Empty)
            && self.are_all_peers_in_reach()
    }

    /// Whether a full disk may be rid of the copies that expire. With one server down, the set cannot write without this one.
    /// So four intact peers are enough, if no store at all is known to have lost data, or this one needs room to catch up.
    pub(crate) fn may_free_quarantine(&self) -> bool {
        let is_catching_up = self.loss().is_some() && self.may_catch_up();
        self.are_all_peers_intact()
            || self.count_intact_in_reach() >= READ_QUORUM && (self.losses() == 0 || is_catching_up)
    }

    /// Whether a peer has heard the original of this folder go on, after the folder was copied from it. An inode that the
    /// folder has and the peer lacks was then deleted, or else the original had it in its own quarantine.
    pub(crate) fn has_outlived(&self, peer: ServerId) -> bool {
        self.superblock.outlived_by[peer.slot()]
    }

    /// Whether healing may change this store. If too few intact stores would be left to read from, the others
    /// are kept exactly as they were found.
    pub(crate) fn may_heal(&self) -> bool {
        match self.salvage() {
            // Until then, the peers still have the versions that the salvage is to discard.
            Some((step, _)) => step == Step::Run,
            None => self.loss().is_none() || self.may_catch_up(),
        }
    }

    fn may_catch_up(&self) -> bool {
        self.is_vouched_for && self.losses() <= SET_SIZE - READ_QUORUM
    }

    /// Takes note of a peer's greeting, and says whether that has shown this store to have lost data.
    pub(crate) fn handle_greeting(&mut self, peer: ServerId, greeting: &Greeting) -> bool {
        self.check_salvage(peer, greeting);
        self.merge_disputes(greeting.superblock.disputes);
        // The store's own timeline is all that shows this after a restart.
        if !self.is_left_behind_by(greeting) && !self.was_left_behind() {
            self.follow_timelines(peer, greeting);
        }
        self.add_to_chronicle(peer, greeting);
        let Superblock { history, peers, .. } = &greeting.superblock;
        let remembered = &mut self.superblock.peers[peer.slot()];
        // A right folder that is put back may meet rebuilt peers before it hears that it has diverged. It must not take
        // them for the ones that it knew.
        let may_follow = self.is_vouched_for || history.rebuilds() == remembered.rebuilds();
        if greeting.votes && history.is_current(remembered) && may_follow {
            let rebuilds = believable(history.rebuilds(), remembered.rebuilds());
            remembered.clone_from(history);
            remembered.runs.iter_mut().for_each(|run| run.rebuilds = rebuilds);
        }
        let known = &mut self.peers[peer.slot()];
        known.first_boot.get_or_insert(greeting.boot);
        let was_intact = known.greeting.is_none() || known.is_intact();
        known.is_witness &= known.greeting.as_ref().is_some_and(|last| last.boot == greeting.boot);
        (known.greeting, known.is_reachable) = (Some(greeting.clone()), true);
        self.judge_peers();
        if was_intact && !self.is_intact(peer) {
            tracing::warn!(%peer, "a peer's store has lost data, and is no evidence until it has caught up");
        }

        let (own, remembered) = (&self.superblock.history, &peers[self.id.slot()]);
        if unless_planted!(own.is_current(remembered), "trust-an-old-store", own.is_current(own)) {
            return false;
        }
        self.rebuilds = self.rebuilds.max(believable(remembered.rebuilds(), self.rebuilds).saturating_add(1));
        let loss = match self.loss() {
            Some(Loss::Rejected) => Loss::Rejected,
            _ if own.has_diverged(remembered) => Loss::Diverged,
            known => known.unwrap_or(Loss::Old),
        };
        let is_news = self.superblock.loss != Some(loss);
        let was_replaced = own.was_replaced(remembered);
        if is_news || was_replaced {
            self.superblock.outlived_by = Default::default();
        }
        self.superblock.outlived_by[peer.slot()] = loss == Loss::Old && !was_replaced;
        // The folder may be a copy from after its last pass, unless what it lacks branched off before that pass.
        let may_be_later = |pass: &mut Pass| remembered.includes(pass.own);
        self.superblock.last_pass.take_if(may_be_later);
        if is_news {
            // A virtual machine that is reverted with its memory loses data within a run, and so after its last pass.
            if remembered.rebuilds() > own.rebuilds()
                || remembered.runs.iter().any(|run| run.boot == self.boot)
            {
                self.note_pass(&[]);
            }
            tracing::error!(%peer, "this store counts for nothing until it has caught up, because {loss}");
            self.note_loss(loss);
        }
        is_news
    }

    /// A drive remembers its store as a peer does, and does not go back with the set's data folders. Says whether one has
    /// just shown this store to have lost data.
    pub(crate) fn compare_with_drives(&mut self, store: &Store) -> bool {
        let lacked = store.noted_on_drives().filter(|noted| !self.superblock.history.includes(*noted));
        let Some(rebuilds) = lacked.map(|noted| noted.rebuilds).max().filter(|_| !self.is_backup()) else {
            return false;
        };
        self.rebuilds = self.rebuilds.max(rebuilds.saturating_add(1));
        let is_news = self.superblock.loss.is_none();
        if is_news {
            tracing::error!(
                "this store counts for nothing until it has caught up, because a later one has used its drives"
            );
            self.superblock.outlived_by = Default::default();
            self.note_pass(&[]);
            self.note_loss(Loss::Old);
        }
        is_news
    }

    fn note_loss(&mut self, loss: Loss) {
        self.superblock.last_pass.take_if(|_| loss != Loss::Diverged);
        self.superblock.matched_runs = Default::default();
        self.end_stint_for(loss);
        (self.superblock.loss, self.ending_loss, self.is_vouched_for) = (Some(loss), None, false);
        self.greet_all();
    }

    /// A folder that is old only because another has served in its place still has all that it had itself.
    pub(crate) fn may_lack_its_own(&self) -> bool {
        self.loss().is_some_and(|loss| loss != Loss::Old || self.superblock.outlived_by.contains(&true))
    }

    pub(crate) fn has_synced_loss(&self, store: &Store) -> bool {
        store.superblock().loss == self.loss()
    }

    /// What one peer remembers counts against all the others at once. Otherwise five old stores that met a newer one
    /// in turn could each catch up from the four that had not yet been found out, or had caught up before it.
    fn judge_peers(&mut self) {
        for slot in 0..SET_SIZE {
            self.peers[slot].is_current = self.is_current(slot);
            self.peers[slot].is_witness &= self.peers[slot].is_intact();
            // A peer passes for intact again when its accuser is out of reach, so its fall must be remembered.
            let has_fallen = self.peers[slot].greeting.is_some() && !self.peers[slot].is_intact();
            if let Some(pass) = self.superblock.last_pass.as_mut().filter(|_| has_fallen) {
                pass.witnesses[slot] = None;
            }
        }
    }

    fn is_current(&self, slot: usize) -> bool {
        let Some(greeting) = &self.peers[slot].greeting else { return false };
        let in_reach = self.peers.iter().filter(|peer| peer.is_reachable);
        let superblocks = in_reach.filter_map(|peer| Some(&peer.greeting.as_ref()?.superblock));
        superblocks.chain([&self.superblock]).all(|it| !proofs::condemns(&it.peers[slot], greeting))
    }

    /// A peer that is due a greeting, and is not being greeted already.
    pub(crate) fn poll_greeting(&mut self, now: Instant, commits: u64) -> Option<ServerId> {
        let is_due = |peer: &Peer| !peer.is_being_greeted && now >= peer.greet_at;
        let slot = (0..SET_SIZE).find(|&slot| slot != self.id.slot() && is_due(&self.peers[slot]))?;
        (self.peers[slot].is_being_greeted, self.peers[slot].greet_at) = (true, now + GREET_EVERY);
        self.peers[slot].commits_when_greeted = commits;
        Some(self.id.set().server(slot))
    }

    pub(crate) fn note_greeted(&mut self, peer: ServerId, answer: Option<&Greeting>, now: Instant) {
        if let Some(answer) = answer {
            self.note_sighting(peer, answer);
        }
        let peer = &mut self.peers[peer.slot()];
        peer.is_being_greeted = false;
        if answer.is_none() {
            (peer.is_reachable, peer.greet_at) = (false, now + GREET_AGAIN_AFTER);
            self.judge_peers();
        }
    }

    /// Decides anew whether the server votes. `has_waited` says that the leases of its last run have ended,
    /// which has also given every running peer the time to greet it.
    pub(crate) fn review(&mut self, has_waited: bool) {
        let is_repaired = (0..SET_SIZE).filter(|&slot| self.is_witness(slot)).count() >= WITNESSES_MIN;
        let has_diverged = self.loss() == Some(Loss::Diverged) && !is_repaired && !self.is_fork_ruled_out();
        let needs_salvage = has_diverged || self.loss() == Some(Loss::Rejected) || self.was_left_behind();
        self.is_vouched_for |= has_waited && !needs_salvage && self.count_intact_in_reach() >= WITNESSES_MIN;
        if self.may_catch_up() && is_repaired {
            self.note_caught_up();
        }
        let votes = self.is_vouched_for
            && !self.is_cut_off
            && (self.loss().is_none()
                || unless_planted!(
                    self.losses() <= FORGETFUL_MAX,
                    "let-every-store-that-lost-data-vote",
                    true
                ));
        if votes != std::mem::replace(&mut self.votes, votes) {
            self.confirmed.clear();
            self.greet_all();
        }
        self.update_stint();
    }

    /// Announces the generations that have reached the disk, and has the store write the next.
    pub(crate) fn tick(&mut self, store: &mut Store, now: Instant) {
        if self.synced != store.superblock().history {
            self.synced = store.superblock().history.clone();
            self.greet_all();
        }
        if self.synced_salvage != store.superblock().salvage {
            self.synced_salvage = store.superblock().salvage;
            self.greet_all();
        }
        if now - self.written_at >= ADVANCE_EVERY {
            // Only a voter's history advances, so a folder that abstains never supersedes the one that it stands in for.
            let changes = store.stats().records
                + unless_planted!(store.stats().moved_bytes, "count-no-moves-to-drives", 0);
            if self.votes && (changes != self.changes || self.rebuilds > self.superblock.history.rebuilds()) {
                self.superblock.history.advance(self.boot, self.rebuilds);
                self.changes = changes;
            }
            self.written_at = now;
            store.write_superblock(&self.superblock);
        }
    }

    /// Notes that the store has all that three intact peers have of an inode. Returns whether that is news.
    pub(crate) fn confirm(&mut self, inode: InodeId, is_locked: impl Fn(InodeId) -> bool) -> bool {
        if self.confirmed.len().is_multiple_of(CONFIRMED_MAX) {
            self.confirmed.retain(|&other| is_locked(other));
        }
        self.loss().is_some() && self.confirmed.insert(inode)
    }

    /// Notes that an anti-entropy pass has finished, which relied on these peers.
    ///
    /// The pass has repaired any loss from before this run, even one that a returning peer reveals only later.
    /// A new pass might never finish then: if a second store has lost data meanwhile, neither votes, and the other four
    /// may be unable to settle the entries that were in flight.
    pub(crate) fn note_pass(&mut self, witnesses: &[ServerId]) {
        for (slot, peer) in self.peers.iter_mut().enumerate() {
            peer.is_witness = witnesses.iter().any(|witness| witness.slot() == slot);
        }
        let generation =
            |peer: &Peer| peer.greeting.as_ref()?.superblock.history.latest().filter(|_| peer.is_witness);
        let (own, witnesses) =
            (self.synced.latest().filter(|_| self.loss().is_none()), self.peers.each_ref().map(generation));
        self.superblock.last_pass = own.map(|own| Pass { own, witnesses });
    }

    /// Whether a pass that has repaired the store's loss relied on this peer, and was right to.
    ///
    /// Restarts may have hidden a change of folders since a pass on record. So the peer must still have what it had
    /// then, must not have been rebuilt, and must remember nothing of this store that this folder lacks.
    fn is_witness(&self, slot: usize) -> bool {
        let peer = &self.peers[slot];
        let on_record = self.superblock.last_pass.as_ref().and_then(|pass| pass.witnesses[slot]);
        let still_vouches = |(then, greeting): (Generation, &Greeting)| {
            let Superblock { history, peers, .. } = &greeting.superblock;
            history.rebuilds() == then.rebuilds
                && history.includes(then)
                && self.superblock.history.is_current(&peers[self.id.slot()])
        };
        peer.is_witness
            || peer.is_intact() && on_record.zip(peer.greeting.as_ref()).is_some_and(still_vouches)
    }

    /// Notes that the store has synced all that was acknowledged before it lost data.
    pub(crate) fn note_caught_up(&mut self) {
        if let Some(loss) = self.superblock.loss.take() {
            // Until its history supersedes what the peers remember, they would take it for old again.
            self.superblock.history.advance(self.boot, self.rebuilds);
            (self.ending_loss, self.written_at) = (Some(loss), Instant(0));
        }
    }

    /// A salvage may leave entries unsettled that the store has lost, so [`has_had_loss`](Self::has_had_loss) must outlast a restart.
    /// The store therefore counts as rebuilt, even if no peer remembers more of it than it has.
    pub(crate) fn note_salvaged(&mut self) {
        if let Some((_, plan)) = self.salvage() {
            self.take_step(Step::Done, plan);
            self.note_holding(false);
            self.end_dispute(self.superblock.disputes.begun);
        }
        if self.superblock.loss.is_some() {
            self.rebuilds = self.rebuilds.max(self.superblock.history.rebuilds().saturating_add(1));
            self.superblock.last_pass = None;
        }
        self.note_caught_up();
    }

    /// Makes a store that has caught up intact, if its superblock now says so on disk. Returns whether it did.
    pub(crate) fn end_loss_if_synced(&mut self, store: &Store) -> bool {
        let Superblock { loss, history, .. } = store.superblock();
        let has_ended = self.ending_loss.is_some() && loss.is_none() && history.rebuilds() >= self.rebuilds;
        if has_ended {
            tracing::info!("this store has caught up with its peers");
            (self.ending_loss, self.has_ended_loss, self.synced) = (None, true, history.clone());
            self.confirmed.clear();
            self.greet_all();
        }
        has_ended
    }

    /// How many stores of the set are known to have lost data. One that has said so counts while it is out of reach
    /// too, or several would each take themselves for the only one whenever their connections broke.
    fn losses(&self) -> usize {
        let has_lost_data = |peer: &&Peer| peer.admits_loss() || peer.is_reachable && !peer.is_current;
        usize::from(self.loss().is_some()) + self.peers.iter().filter(has_lost_data).count()
    }

    /// Whether a store that has diverged cannot be the right folder among peers that have forked from it.
    ///
    /// A fork takes a quorum, and only one of its four members can have missed a write by being down. So at least three
    /// served on wrong folders: this server and two peers. Each of those two is now either not intact, or has been
    /// rebuilt, after which a store passes for intact whatever it was rebuilt from. All five peers must be heard,
    /// because the member that had been down is intact, and may be alone in remembering the wrong folders.
    fn is_fork_ruled_out(&self) -> bool {
        let is_as_remembered = |(peer, remembered): &(&Peer, &History)| {
            let rebuilds = peer.greeting.as_ref().map(|greeting| greeting.superblock.history.rebuilds());
            peer.is_intact() && rebuilds == Some(remembered.rebuilds())
        };
        unless_planted!(
            self.are_all_peers_in_reach(),
            "trust-a-diverged-store-before-all-its-peers-are-heard",
            self.peers.iter().filter(|peer| peer.is_reachable).count() >= WITNESSES_MIN
        ) && self.losses() <= SET_SIZE - READ_QUORUM
            && self.peers.iter().zip(&self.superblock.peers).filter(is_as_remembered).count() >= WITNESSES_MIN
    }

    /// Whether the set has been salvaged or restored while another folder stood in this one's place. This one may then have
    /// the last copies of all that the set went on without.
    pub(crate) fn was_left_behind(&self) -> bool {
        let greetings = self.peers.iter().filter_map(|peer| peer.greeting.as_ref());
        self.loss().is_some() && greetings.into_iter().any(|greeting| self.is_left_behind_by(greeting))
    }

    fn is_left_behind_by(&self, Greeting { superblock: theirs, .. }: &Greeting) -> bool {
        theirs.timelines.begun > self.timelines().begun
            && self.superblock.history.was_replaced(&theirs.peers[self.id.slot()])
    }

    fn count_intact_in_reach(&self) -> usize {
        self.peers.iter().filter(|peer| peer.is_reachable && peer.is_intact()).count()
    }

    pub(crate) fn greet_all(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.greet_at = Instant(0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first_generation(boot: u32, rebuilds: u64) -> History {
        let mut history = History::default();
        history.advance(BootId(boot), rebuilds);
        history
    }

    /// Only server 1 remembers the folder that server 0 had before. The rest remember nothing of server 0.
    fn may_heal_after_diverging(mut own: Superblock, peers_rebuilds: u64) -> bool {
        own.history = first_generation(10, 0);
        let mut peering = Peering::new(ServerId(0), BootId(10), own);
        for peer in 1..SET_SIZE as u16 {
            let history = first_generation(peer.into(), peers_rebuilds);
            let mut superblock = Superblock { history, ..Superblock::default() };
            if peer == 1 {
                superblock.peers[0] = first_generation(20, 0);
            }
            peering.handle_greeting(
                ServerId(peer),
                &Greeting {
                    boot: BootId(peer.into()),
                    votes: true,
                    batches: 0,
                    standing: Default::default(),
                    evicted: Vec::new(),
                    superblock,
                },
            );
        }
        peering.review(true);
        assert_eq!(peering.loss(), Some(Loss::Diverged));
        peering.may_heal()
    }

    #[test]
    fn a_store_that_lost_its_first_generation_catches_up_unless_its_peers_may_be_the_wrong_ones() {
        assert!(may_heal_after_diverging(Superblock::default(), 0));
        assert!(!may_heal_after_diverging(Superblock::default(), 1));
        let mut knows_other_folders = Superblock::default();
        knows_other_folders.peers[2] = first_generation(30, 0);
        assert!(may_heal_after_diverging(knows_other_folders.clone(), 0));
        knows_other_folders.peers[3] = first_generation(40, 0);
        assert!(!may_heal_after_diverging(knows_other_folders, 0));
    }

    fn greeting_of(peer: u16, history: History, remembered: History) -> Greeting {
        let mut superblock = Superblock { history, ..Superblock::default() };
        superblock.peers[0] = remembered;
        Greeting {
            boot: BootId(peer.into()),
            votes: true,
            batches: 0,
            standing: Default::default(),
            evicted: Vec::new(),
            superblock,
        }
    }

    /// Server 0 starts on a folder that knew each peer in the run which `boot_of` gives.
    fn put_back(boot_of: impl Fn(u32) -> u32) -> Peering {
        let peers = std::array::from_fn(|slot| match slot {
            0 => History::default(),
            peer => first_generation(boot_of(peer as u32), 0),
        });
        Peering::new(
            ServerId(0),
            BootId(11),
            Superblock { loss: None, history: first_generation(10, 0), peers, ..Superblock::default() },
        )
    }

    /// All five peers were rebuilt from wrong folders, and only the last to greet has met server 0's stand-in.
    #[test]
    fn a_right_folder_does_not_catch_up_from_rebuilt_peers_that_it_has_only_just_met() {
        let mut peering = put_back(|peer| 100 + peer);
        for peer in 1..SET_SIZE as u16 {
            let remembered = if peer == 5 { first_generation(20, 0) } else { History::default() };
            peering.handle_greeting(
                ServerId(peer),
                &greeting_of(peer, first_generation(peer.into(), 1), remembered),
            );
        }
        peering.review(true);
        assert!(peering.are_all_peers_intact() && !peering.may_heal());
    }

    /// Server 1 has been down since the set was made. Server 2 was rebuilt, and met the stand-in before that had changed.
    #[test]
    fn a_peer_that_has_never_served_does_not_help_a_rebuilt_one_to_outvote_a_right_folder() {
        let mut peering = put_back(|peer| 100 + peer);
        peering.superblock.peers[1] = History::default();
        for peer in (1..SET_SIZE as u16).rev() {
            let (history, remembered) = match peer {
                1 => (History::default(), History::default()),
                2 => (first_generation(2, 1), first_generation(10, 0)),
                _ => (first_generation(peer.into(), 1), first_generation(20, 0)),
            };
            peering.handle_greeting(ServerId(peer), &greeting_of(peer, history, remembered));
        }
        peering.review(true);
        assert!(peering.are_all_peers_intact() && !peering.may_heal());
    }

    /// Server 0 finishes a pass with servers 1 to 3, in run 11. Then `change` strikes server 1, and server 5 shows that
    /// server 0 has lost a generation of the run `lost_in`.
    fn is_caught_up_by_an_earlier_pass(lost_in: u32, change: impl Fn(&mut Greeting)) -> bool {
        let mut peering = put_back(|peer| peer);
        let greeting = |peer: u16| greeting_of(peer, first_generation(peer.into(), 0), History::default());
        (1..=4).for_each(|peer| _ = peering.handle_greeting(ServerId(peer), &greeting(peer)));
        peering.review(true);
        peering.note_pass(&[1, 2, 3].map(ServerId));

        let (mut changed, mut accusing) = (greeting(1), greeting(5));
        change(&mut changed);
        peering.handle_greeting(ServerId(1), &changed);
        peering.handle_greeting(ServerId(1), &greeting(1));
        accusing.superblock.peers[0] = first_generation(10, 0);
        accusing.superblock.peers[0].advance(BootId(lost_in), 0);
        assert!(peering.handle_greeting(ServerId(5), &accusing));
        peering.review(true);
        peering.ending_loss.is_some()
    }

    #[test]
    fn an_earlier_pass_repairs_a_loss_unless_one_of_its_witnesses_may_have_had_a_wrong_folder() {
        assert!(is_caught_up_by_an_earlier_pass(10, |_| {}));
        assert!(!is_caught_up_by_an_earlier_pass(10, |greeting| greeting.boot = BootId(99)));
        assert!(!is_caught_up_by_an_earlier_pass(10, |greeting| greeting.superblock.loss = Some(Loss::Old)));
    }

    /// Server 0 changes in run 11, finishes a pass with servers 1 to 3, and restarts. Server 4 stays down. Server 5 then
    /// remembers another history of server 0, which branches off before that change, unless it `is_after`.
    fn is_caught_up_by_a_pass_on_record(is_after: bool, change: impl Fn(&mut Greeting)) -> bool {
        let mut peering = put_back(|peer| peer);
        let greeting = |peer: u16| greeting_of(peer, first_generation(peer.into(), 0), History::default());
        (1..=3).for_each(|peer| _ = peering.handle_greeting(ServerId(peer), &greeting(peer)));
        let before = peering.synced.clone();
        peering.superblock.history.advance(BootId(11), 0);
        peering.synced = peering.superblock.history.clone();
        peering.note_pass(&[1, 2, 3].map(ServerId));

        let (mut changed, mut accusing) = (greeting(1), greeting(5));
        change(&mut changed);
        accusing.superblock.peers[0] = if is_after { peering.synced.clone() } else { before };
        accusing.superblock.peers[0].advance(BootId(20), 0);
        let mut peering = Peering::new(ServerId(0), BootId(12), peering.superblock);
        peering.superblock.history.advance(BootId(12), 0);
        for (peer, greeting) in [(1, changed), (2, greeting(2)), (3, greeting(3)), (5, accusing)] {
            peering.handle_greeting(ServerId(peer), &greeting);
        }
        assert_eq!(peering.loss(), Some(Loss::Diverged));
        peering.review(true);
        peering.ending_loss.is_some()
    }

    #[test]
    fn a_pass_on_record_repairs_only_an_earlier_loss_and_only_while_its_witnesses_vouch() {
        assert!(is_caught_up_by_a_pass_on_record(false, |greeting| greeting.boot = BootId(99)));
        assert!(!is_caught_up_by_a_pass_on_record(true, |_| {}));
        assert!(!is_caught_up_by_a_pass_on_record(false, |it| it.superblock.history = first_generation(1, 1)));
        assert!(
            !is_caught_up_by_a_pass_on_record(false, |it| it.superblock.peers[0] = first_generation(20, 0))
        );
    }

    #[test]
    fn an_earlier_pass_does_not_repair_a_loss_within_its_own_run() {
        assert!(!is_caught_up_by_an_earlier_pass(11, |_| {}));
    }

    #[test]
    fn a_diverged_store_that_votes_again_notices_when_all_its_peers_go_back() {
        let mut peering = put_back(|peer| peer);
        let greet = |peering: &mut Peering, changes: usize, restarts: u32| {
            for peer in 1..SET_SIZE as u16 {
                let mut greeting =
                    greeting_of(peer, first_generation(peer.into(), 0), first_generation(20, 0));
                (0..changes).for_each(|_| greeting.superblock.history.advance(greeting.boot, 0));
                greeting.boot.0 += 100 * restarts;
                peering.handle_greeting(ServerId(peer), &greeting);
            }
            peering.review(true);
        };
        greet(&mut peering, 0, 0);
        assert!(peering.loss() == Some(Loss::Diverged) && peering.votes() && peering.may_heal());
        greet(&mut peering, 50, 0);
        greet(&mut peering, 0, 1);
        assert!(!peering.votes() && !peering.may_heal());
    }
}
