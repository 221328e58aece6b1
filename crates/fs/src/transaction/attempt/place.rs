//! How an errand's attempt learns its victim from the line for its name, and asks the anchor in that order (rule 9).

use std::pin::pin;

use futures::future::{pending, select};
use sixfold_protocol::timing::HELD_UP;
use sixfold_protocol::unless_planted;

use super::Attempt;
use crate::inode::Kind;
use crate::ops::{Peek, SetName};
use crate::transaction::lines::{Entry, Spot, Turn};
use crate::{Conflict, Error, Result};

const OUTDATED: Error = Error::Conflict(Conflict::Outdated);
/// The first place is given up once other drivers have changed the name so often just ahead of it (rule 10).
const RACES_MAX: u32 = 3;

impl<'a> Attempt<'a> {
    /// Takes a place, so that the victim can vote beside the source.
    pub(super) async fn take_place(&mut self, turn: &'a Turn<'a>) {
        let spot = turn.join(self.transaction.target.1.to);
        let guess = match spot.forecast() {
            None => self.peek().await.ok(),
            forecast => forecast,
        };
        if let Some(guess) = guess.filter(|guess| self.may_replace(*guess)) {
            self.transaction.target.1.from = guess;
        }
        self.spot = Some(spot);
    }

    /// Keeps the place and the source's vote until the anchor has decided. An attempt that has been passed over goes to the back.
    pub(super) async fn decide_in_line(&mut self, turn: &'a Turn<'a>) -> Result<()> {
        let mut spot = self.spot.take().filter(Spot::note_ready).unwrap_or_else(|| {
            let last = turn.join(self.transaction.target.1.to);
            last.note_ready();
            last
        });
        let (client, voting_took) = (self.client, self.client.now() - self.began_at);
        client.count(|stats| stats.transactions_queued += u64::from(!spot.is_first()));
        // Another victim's vote would take about as long again, unless a fault has made these slow.
        let lose_patience = async {
            client.sleep(voting_took.min(HELD_UP)).await;
            spot.pass_unready();
            pending().await
        };
        let outcome = select(pin!(self.ask_in_order(&spot)), pin!(lose_patience)).await.factor_first().0;
        spot.has_committed = outcome.is_ok();
        outcome
    }

    async fn ask_in_order(&mut self, spot: &Spot<'_>) -> Result<()> {
        let mut races = 0;
        loop {
            let victim = match spot.forecast() {
                Some(victim) => victim,
                None => spot.note_found(self.peek().await?),
            };
            if victim != self.transaction.target.1.from {
                self.change_victim(victim).await?;
            }
            if !spot.await_asking(victim).await.ok_or(OUTDATED)? {
                continue;
            }
            match self.ask_directory().await {
                Err(OUTDATED) => races += u32::from(spot.note_outdated(victim).ok_or(OUTDATED)?),
                outcome => return outcome,
            }
            if races == RACES_MAX {
                return Err(OUTDATED);
            }
        }
    }

    async fn peek(&self) -> Result<Entry> {
        self.client.guess(self.directory(), Peek(self.transaction.target.1.name.clone())).await
    }

    /// With any other victim, the call has more to decide than which file loses a link. And no file votes twice in an attempt.
    fn may_replace(&self, victim: Entry) -> bool {
        let SetName { name: _, from, to } = &self.transaction.target.1;
        let is_victim = |entry: &Entry| entry.map(|it| it.inode) == victim.map(|it| it.inode);
        let has_voted =
            victim.is_some_and(|it| self.laid.contains(&it.inode) || self.spared.contains(&it.inode));
        !(is_victim(to) || has_voted || victim.is_some_and(|it| it.kind == Kind::Directory))
            || victim == *from
    }

    async fn change_victim(&mut self, victim: Entry) -> Result<()> {
        if !self.may_replace(victim) {
            return Err(OUTDATED);
        }
        self.client.count(|stats| stats.victims_changed += 1);
        let wrong = std::mem::replace(&mut self.transaction.target.1.from, victim);
        self.spared.extend(unless_planted!(
            wrong.and_then(|it| self.laid.take(&it.inode)),
            "transaction-09-take-a-link-from-a-wrong-guess",
            None
        ));
        self.find_parts();
        self.check_parts()?;
        let Some(victim) = victim else { return Ok(()) };
        // The victim is only a forecast, so its refusal may be beside the point.
        self.ask_first(&[victim.inode])
            .await
            .map_err(|error| if error.may_be_outdated() { OUTDATED } else { error })
    }
}
