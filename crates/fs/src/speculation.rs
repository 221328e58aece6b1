//! Speculative intents: intents that are laid before the program asks, so that its call is left with one round trip.
//!
//! Each belongs to an ordinary transaction between a file and its directory, which pauses before its commit. A wrong
//! guess changes nothing. Its intent is withdrawn shortly, whatever else is happening, so it cannot be part of a
//! deadlock. `unlink_ahead` guesses unlinks, and `create_ahead` guesses creates.

use std::collections::hash_map::Entry;

use futures::channel::oneshot;
use parking_lot::Mutex;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::timing::SPECULATION_MAX;
use sixfold_protocol::{InodeId, OpId};

use crate::inode::{Attrs, Edit, TxRecord};
use crate::ops::StatBefore;
use crate::transaction::{Attempt, conclude};
use crate::{Client, Locking, Result};

const GUESS_AFTER: usize = 2;

#[derive(Default)]
pub(crate) struct Speculation {
    /// By file, the speculative intents that no call has taken yet. None of these can commit.
    untaken: Mutex<HashMap<InodeId, SpeculativeIntent>>,
    guess_after: Mutex<Option<usize>>,
}

pub(crate) struct SpeculativeIntent {
    dir: InodeId,
    attempt: Attempt,
    /// Cancelled if the intent could not be laid.
    laid: oneshot::Receiver<()>,
}

impl SpeculativeIntent {
    /// The transaction, once the file has its intent.
    pub(crate) async fn laid(self) -> Option<Attempt> {
        self.laid.await.ok().map(|()| self.attempt)
    }
}

impl Speculation {
    pub(crate) fn guess_after(&self, calls: usize) {
        *self.guess_after.lock() = Some(calls);
    }

    /// Whether to guess again, when this many guesses would lately have been right.
    pub(crate) fn is_worth_guessing(&self, client: &Client, evidence: usize) -> bool {
        evidence >= self.guess_after.lock().unwrap_or(GUESS_AFTER) && client.locking() != Locking::PerOp
    }

    /// The transaction of the speculative intent on a file, unless a call has taken it.
    pub(crate) fn untaken(&self, file: InodeId) -> Option<OpId> {
        self.untaken.lock().get(&file).map(|intent| intent.attempt.tx())
    }

    /// From now on, the caller must finish the intent's transaction.
    pub(crate) fn take(&self, dir: InodeId, file: InodeId) -> Option<SpeculativeIntent> {
        let untaken = &mut *self.untaken.lock();
        untaken.get(&file).filter(|intent| intent.dir == dir)?;
        untaken.remove(&file)
    }

    /// Stats a file if it has a speculative intent, which would hold up a plain stat.
    pub(crate) async fn stat(&self, client: &Client, file: InodeId) -> Option<Result<Attrs>> {
        let tx = self.untaken(file)?;
        let result = client.apply(file, StatBefore(tx)).await;
        // If an unlink has taken the intent meanwhile, the transaction may have committed before the stat.
        (result.is_err() || self.untaken(file) == Some(tx)).then_some(result)
    }

    /// Lays an intent on `file` in the background, and withdraws it unless a call takes it in time.
    pub(crate) fn lay(&self, client: &Client, dir: InodeId, file: InodeId, edit: Edit) {
        let (attempt, (say_laid, laid)) = (Attempt::begin(client, &[dir]), oneshot::channel());
        let (tx, intend) = (attempt.tx(), attempt.intend(client, vec![edit]));
        match self.untaken.lock().entry(file) {
            Entry::Vacant(entry) => entry.insert(SpeculativeIntent { dir, attempt, laid }),
            // The file has several names in this directory.
            Entry::Occupied(_) => return,
        };
        let client = client.clone();
        client.clone().spawn(async move {
            let is_laid = client.apply_under_file_locks(file, intend).await.is_ok();
            if let Some(say_laid) = is_laid.then_some(say_laid) {
                _ = say_laid.send(());
                client.sleep(SPECULATION_MAX).await;
            }
            let speculation = client.speculation();
            let is_unused = speculation.untaken(file) == Some(tx) && speculation.take(dir, file).is_some();
            if is_unused || !is_laid {
                client.count(|stats| stats.speculative_intents_withdrawn += 1);
                _ = conclude(&client, dir, TxRecord { tx, others: vec![file] }, false).await;
            }
        });
    }
}
