//! Head starts: intents that are laid before the program asks, so that its call is left with one round trip.
//!
//! These are ordinary transactions, between a file and its directory, that have paused before their commit.
//! A wrong guess changes nothing: its intent is withdrawn shortly, whatever else is happening, so it cannot
//! be part of a deadlock. `clearing` guesses unlinks.

use std::collections::hash_map::Entry;
use std::time::Duration;

use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use sixfold_protocol::metadata::{Commit, Edit};
use sixfold_protocol::op::{Outcome, ReadOp, WriteOp};
use sixfold_protocol::{InodeId, OpId, Result};

use super::transaction::Begun;
use crate::{Client, Locking};

/// How long an intent waits for its call, and so how long it can hold up another machine's `stat`.
const UNUSED_MAX: Duration = Duration::from_millis(100);

/// By file, those that no call has taken yet. None of these can commit.
#[derive(Default)]
pub(super) struct HeadStarts(FxHashMap<InodeId, HeadStart>);

pub(super) struct HeadStart {
    dir: InodeId,
    begun: Begun,
    /// Cancelled if the intent could not be laid.
    laid: oneshot::Receiver<()>,
}

impl HeadStarts {
    pub(super) fn has(&self, file: InodeId) -> bool {
        self.0.contains_key(&file)
    }

    /// From then on its transaction is the caller's to finish.
    pub(super) fn take(&mut self, dir: InodeId, file: InodeId) -> Option<HeadStart> {
        self.0.get(&file).filter(|start| start.dir == dir)?;
        self.0.remove(&file)
    }

    fn is_untaken(&self, file: InodeId, tx: OpId) -> bool {
        self.0.get(&file).is_some_and(|start| start.begun.tx == tx)
    }
}

impl HeadStart {
    /// Its transaction, once that has its intent.
    pub(super) async fn laid(self) -> Option<Begun> {
        self.laid.await.ok().map(|()| self.begun)
    }
}

impl Client {
    /// Whether to guess again, when this many guesses would lately have been right.
    pub(super) fn is_worth_guessing(&self, evidence: usize) -> bool {
        let config = &self.engine().shared.config;
        evidence >= config.guess_after && config.locking != Locking::PerOp
    }

    /// Stats a file if it has metadata start, whose intent would hold up a plain read.
    pub(super) async fn stat_past_head_start(&self, file: InodeId) -> Option<Result<Outcome>> {
        let tx = self.local().head_starts.lock().0.get(&file)?.begun.tx;
        let result = self.read_op(file, ReadOp::StatBefore(tx)).await;
        // If an unlink has taken it meanwhile, it may have committed before the read.
        (result.is_err() || self.local().head_starts.lock().is_untaken(file, tx)).then_some(result)
    }

    pub(super) fn give_head_start(&self, dir: InodeId, file: InodeId, edit: Edit) {
        let (client, begun, (say_laid, laid)) = (self.clone(), self.begin(&[dir]), oneshot::channel());
        let (tx, intend) = (begun.tx, WriteOp::Intend(self.intent(&begun, vec![edit])));
        match self.local().head_starts.lock().0.entry(file) {
            Entry::Vacant(entry) => entry.insert(HeadStart { dir, begun, laid }),
            // It has several names here.
            Entry::Occupied(_) => return,
        };
        self.spawn(async move {
            let is_laid = client.write_under_file_locks(file, intend).await == Ok(Outcome::Done);
            if let Some(say_laid) = is_laid.then_some(say_laid) {
                _ = say_laid.send(());
                client.sleep(UNUSED_MAX).await;
            }
            let is_unused = {
                let head_starts = &mut *client.local().head_starts.lock();
                head_starts.is_untaken(file, tx) && head_starts.take(dir, file).is_some()
            };
            if is_unused || !is_laid {
                client.engine().shared.stats.head_starts_withdrawn += 1;
                _ = client.conclude(dir, Commit { tx, others: vec![file] }, false).await;
            }
        });
    }
}
