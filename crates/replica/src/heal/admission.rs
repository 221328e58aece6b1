//! The tasks behind [admission](sixfold_protocol::admission): asking the other sets, and running the mend.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use sixfold_protocol::admission::{Admission, Leftover};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{SET_SIZE, ServerId, SetId, WRITE_QUORUM};

use super::Healer;

/// How often a server asks while its set waits for the answers, and looks whether a mend is due.
const POLL: Duration = Duration::from_millis(100);
/// How soon it asks again if a mount waits, and the last question has led to nothing.
const RETRY_AFTER: Duration = Duration::from_millis(20);
/// An admitted server asks each server of so many sets once a second, and those of more sets less often.
const SETS_EACH_SECOND: usize = 8;
/// Each server leaves the mend this long to the slot before it. Two at once would only waste work.
const TURN: Duration = Duration::from_millis(500);
/// How often a server looks for the room that a mend has lacked.
const ROOM_POLL: Duration = Duration::from_secs(10);

impl Healer {
    /// Watches every server of the other sets, as the volume gains them.
    pub(super) async fn follow_sets(self) {
        loop {
            let new = self.local().note_sets(self.peers.sets());
            for witness in new.into_iter().flat_map(SetId::servers) {
                self.spawn(self.clone().watch(witness));
            }
            self.peers.sleep(POLL).await;
        }
    }

    /// Keeps the word of one server of another set, and compares this store with that server's marks.
    async fn watch(self, witness: ServerId) {
        loop {
            self.local().note_asked(witness);
            let now = self.now();
            let question = self.local().audit().question(now);
            if let Some(Answer::Testimony(said)) = self.ask_witness(witness).await {
                if self.with_local(|local| local.handle_testimony(witness, &said, question.at)).is_err() {
                    return;
                }
                let now = self.now();
                if said.is_intact && self.local().audit().handle_accounts(witness, question.at, &said, now) {
                    self.spawn(self.clone().audit(witness, question, said.accounts.latest));
                }
            }
            let is_admitted = self.local().peering().admission() == Admission::Admitted;
            let rounds = self.peers.sets().div_ceil(SETS_EACH_SECOND) as u32;
            let rest = self.peers.sleep(rounds * if is_admitted { Duration::from_secs(1) } else { POLL });
            let needed = pin!(async {
                self.await_need(witness).await;
                if !self.local().audit().is_outdated(question) {
                    self.peers.sleep(RETRY_AFTER).await;
                }
            });
            select(rest, needed).await;
        }
    }

    /// Waits until a mount's session waits for a witness.
    async fn await_need(&self, witness: ServerId) {
        loop {
            let (now, alarm) = (self.now(), self.local().audit().alarm(witness));
            if self.local().audit().needs(witness, now) {
                return;
            }
            _ = alarm.await;
        }
    }

    /// After a revert the old connection may be dead and show nothing of that, so a mount does not wait in vain for it.
    async fn ask_witness(&self, witness: ServerId) -> Option<Answer> {
        let redial = pin!(async {
            loop {
                self.await_need(witness).await;
                let patience = self.local().audit().patience(witness);
                self.peers.sleep(RETRY_AFTER).await;
                self.peers.redial_if_silent(witness, patience / 2);
            }
        });
        select(self.peers.ask(witness, Query::Testimony), redial).await.factor_first().0
    }

    /// Lets mounts in as soon as a peer's mend is over, and not only at this server's turn to run one.
    pub(super) async fn follow_mends(self) {
        loop {
            self.peers.sleep(POLL).await;
            if self.local().audit().stops_mounts() {
                self.has_unmended_losses().await;
            }
        }
    }

    pub(super) async fn mend_when_due(self) {
        let mut look_for_room_at = self.now();
        loop {
            self.peers.sleep(POLL).await;
            let looks_for_room =
                self.local().peering().leftover().full_set.is_some() && self.now() >= look_for_room_at;
            if looks_for_room {
                look_for_room_at = self.now() + ROOM_POLL;
            } else if !self.local().peering().may_mend() && self.local().audit().lost.is_empty() {
                continue;
            }
            self.peers.sleep(self.id.slot() as u32 * TURN).await;
            let is_due = self.is_mend_due().await || looks_for_room && self.may_finish_mend().await;
            if is_due && !self.mend_set().await {
                // A peer may reach what this server cannot.
                self.peers.sleep(SET_SIZE as u32 * TURN).await;
            }
        }
    }

    /// A writer can make a debt up, so a set that only lacks one begins no new timeline.
    async fn is_mend_due(&self) -> bool {
        let may_begin = || self.local().peering().may_mend_while_serving();
        may_begin() && self.has_unmended_losses().await && may_begin() || self.local().peering().may_mend()
    }

    /// Nobody can delete anything in a set that is being mended, so the names for which there is no room are made later.
    async fn may_finish_mend(&self) -> bool {
        let full_set = self.local().peering().leftover().full_set;
        let Some(set) = full_set.filter(|set| usize::from(set.0) < self.peers.sets()) else { return false };
        let health = join_all(set.servers().map(|server| self.peers.ask(server, Query::Health))).await;
        let peers = self.ask_each(&self.others(), Query::Arrears(Vec::new())).await;
        health.iter().filter(|it| matches!(it, Some(Answer::Health(it)) if !it.is_full())).count()
            >= WRITE_QUORUM
            && !peers.iter().any(|it| matches!(it, (_, Answer::Arrears(it)) if it.is_mending))
            && self.local().peering().may_mend_while_serving()
    }

    /// Returns whether the mend has finished.
    async fn mend_set(&self) -> bool {
        let timelines = self.local().peering().timelines();
        let mut gone_back = self.local().begin_mend();
        let lost = Vec::from_iter(self.local().audit().lost.clone());
        let last = self.local().peering().leftover();
        let unfinished = last.full_set.map(|_| last);
        let is_whole = timelines.is_mend_due() || unfinished.is_some_and(|it| it.is_whole);
        // A name is made again only if its inode's set is known not to have gone back too.
        if unfinished.is_some_and(|it| !it.was_alone) && lost.is_empty() && !timelines.is_mend_due() {
            gone_back.clear();
        }
        let was_alone = gone_back.len() == 1;
        match lost.first() {
            _ if timelines.is_mend_due() => {
                tracing::warn!(?gone_back, "mending the names; this set serves no mount until that is done")
            }
            Some(write) => {
                tracing::error!(
                    ?write,
                    "mending the names, because this set lacks a write on which another set rests"
                )
            }
            None => tracing::info!("making the names for which the last mend had no room"),
        }
        let overtaken = pin!(async {
            while self.local().peering().timelines() == timelines {
                self.peers.sleep(POLL).await;
            }
        });
        let is_mended = match select(self.peers.mend(gone_back, is_whole), overtaken).await {
            Either::Left((Ok(full_set), _)) => {
                full_set.inspect(
                    |set| tracing::error!(%set, "some files get their names only when this set has room"),
                );
                let serial = last.serial.saturating_add(1);
                self.local().note_leftover(Leftover { serial, full_set, is_whole, was_alone });
                true
            }
            Either::Left((Err(error), _)) => {
                tracing::warn!(error, "the mend was cut short, and will begin again");
                false
            }
            Either::Right(_) => false,
        };
        self.local().end_mend(Some(timelines.begun).filter(|_| is_mended));
        is_mended && self.forgive(lost).is_ok()
    }
}
