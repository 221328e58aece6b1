//! What a mount asks of the leader and of other mounts in a truncation's [turn](crate::ops::TurnId).

use std::pin::pin;

use futures::StreamExt;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use sixfold_protocol::InodeId;
use sixfold_protocol::reference::Flags;
use sixfold_protocol::timing::TURN_ANNOUNCED_EVERY;

use crate::ops::{EndTurn, Pass, Phase, StatSettled, TurnId};
use crate::retries::Retries;
use crate::{Client, Result};

/// An announcement for this flag is confirmed once the mount has its hold.
pub const ASKS_FOR_HOLDS: Flags = Flags::ATTRIBUTES;
/// One for this is confirmed once the mount's kernel has cut its pages.
pub const ASKS_FOR_CUTS: Flags = Flags::SIZE;

impl Client {
    /// The same client, whose changes of a file's contents are refused if they are out of turn.
    pub fn with_pass(self, pass: Pass) -> Self {
        Self { pass: Some(pass), ..self }
    }

    /// Waits until each other mount that has a file open has confirmed a `question`, or has been given up. Returns whether there is any.
    ///
    /// The question is repeated meanwhile, which shows them that the turn has not been abandoned.
    pub async fn ask_mounts(&self, inode: InodeId, question: Flags) -> Result<bool> {
        let (mut asked, mut retries) = (FuturesUnordered::new(), Retries::default());
        loop {
            asked.push(self.try_announce(inode, question));
            let answer = match select(asked.next(), pin!(self.sleep(TURN_ANNOUNCED_EVERY))).await {
                Either::Left((answer, _)) => answer.flatten(),
                Either::Right(_) => continue,
            };
            if let Some(is_open) = answer {
                return Ok(is_open);
            }
            // This waits for the servers, or fails as any call in an outage does.
            self.apply(inode, StatSettled).await?;
            retries.next(self, inode).await?;
            asked.clear();
        }
    }

    /// Waits until the other mounts' cuts in a turn are over.
    pub async fn await_cuts(&self, inode: InodeId, turn: TurnId) -> Result<()> {
        if turn.phase() == Phase::Cutting {
            self.ask_mounts(inode, ASKS_FOR_CUTS).await?;
        }
        Ok(())
    }

    /// Ends anybody's turn, once its cuts are over. Gives a later id.
    pub async fn end_turn(&self, inode: InodeId, turn: TurnId) -> Result<TurnId> {
        self.await_cuts(inode, turn).await?;
        self.apply(inode, EndTurn(turn)).await.map(TurnId)
    }
}
