//! Lets a write's answer outlive its place in an inode's reply cache.
//!
//! A client may be paused for any time between a write and its retry. Meanwhile the inode can be deleted, or its reply
//! cache pruned. So whoever does either first copies the replies to the set's counter, which is never deleted. A retry
//! whose inode has forgotten it asks there, and then asks the stores whether the write has left a receipt.
//!
//! Only the difference between the true answer and an unknown outcome rests on this. So a set whose counter is damaged deletes
//! and prunes all the same.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sixfold_log::Leader;
use sixfold_protocol::ledger::OWN_RECEIPTS_MAX;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::timing::{OUTAGE_GRACE, RECHECK_AFTER};
use sixfold_protocol::validate::Sender;
use sixfold_protocol::{ClientId, InodeId, LogError, OpId, SET_SIZE, SetId, WRITE_QUORUM, is_planted};

use crate::identity::Identity;
use crate::inode::Life;
use crate::ops::{
    CollectOrphan, FindReply, KeepLastReplies, KeepReplies, ListReplies, Operation, Output, Prune, ReplyPage,
    Request,
};
use crate::{Client, Conflict, Error, InodeState, Result, forms, validate};

impl Client {
    /// Deletes an inode that has no names, and keeps its replies to the clients that `may_be_waiting`.
    pub async fn collect_orphan(
        &self,
        inode: InodeId,
        last_seen: &InodeState,
        may_be_waiting: impl Fn(ClientId) -> bool,
    ) -> Result<()> {
        let all = ListReplies { before: u64::MAX, keep: 0, from: None };
        let kept_before = keep_replies(self, inode, all, may_be_waiting, KeepLastReplies).await.ok();
        let collect = CollectOrphan { was_born: last_seen.life != Life::Unborn, kept_before };
        match last_seen.file_locks > 0 {
            true => self.collect_with_locks(inode, collect).await,
            false => self.apply(inode, collect).await,
        }
    }

    /// Empties an inode's reply cache now, in the way that its leader prunes it from time to time.
    pub async fn prune_all(&self, inode: InodeId) -> Result<()> {
        try_prune(self, inode, u64::MAX, 0).await
    }

    /// The outcome of a write that its inode has [forgotten](Conflict::Forgotten). That conflict comes back only if the write has
    /// never run. No copy of it can run any more, so it may be made anew.
    pub(crate) async fn find_reply(&self, inode: InodeId, write: OpId) -> Result<Output> {
        let unknown = Err(LogError::Unknown { inode, down: Vec::new() }.into());
        if write.client != self.id() {
            return unknown;
        }
        let kept = call(self, InodeId::counter(inode.set()), FindReply(write)).await.ok();
        let is_sound = |answer: &Result<Output>| {
            validate::answer(answer).is_ok()
                && !matches!(answer, Err(Error::Conflict(Conflict::Forgotten(_))))
        };
        match kept.and_then(|bytes| forms::decode_answer(&bytes).ok()).filter(is_sound) {
            Some(answer) => answer,
            None if self.has_left_no_receipt(inode.set(), write).await => {
                Err(Error::Conflict(Conflict::Forgotten(write)))
            }
            None => unknown,
        }
    }

    /// Not even a recovery commits an entry that fewer than three stores have taken. One of those may have lost its receipt, so
    /// any five stores include one that has it.
    async fn has_left_no_receipt(&self, set: SetId, write: OpId) -> bool {
        let Some(receipts) = self.receipts_of(write).filter(|it| it.len() <= OWN_RECEIPTS_MAX) else {
            return false;
        };
        let (receipts, until) = (&receipts, self.now() + OUTAGE_GRACE);
        // A broken connection may have taken the question with it.
        let lacks_all = async |server| loop {
            match self.ask(server, Query::Arrears(receipts.clone())).await {
                Ok(Answer::Arrears(it)) => return receipts.iter().all(|own| it.lacked.contains(own)),
                Err(_) if self.now() < until && !is_planted!("ask-once-for-a-receipt") => {
                    self.sleep(RECHECK_AFTER).await
                }
                _ => return false,
            }
        };
        let mut answers = FuturesUnordered::from_iter(set.servers().map(lacks_all));
        let (mut lacking, mut others) = (0, 0);
        while lacking < WRITE_QUORUM && others <= SET_SIZE - WRITE_QUORUM {
            *if answers.next().await == Some(true) { &mut lacking } else { &mut others } += 1;
        }
        lacking == WRITE_QUORUM
    }
}

/// Runs a [`Prune`], and keeps the replies that it drops.
pub(crate) async fn prune(leader: Leader<InodeState>, inode: InodeId, before: u64, keep: usize) {
    _ = try_prune(&leader, inode, before, keep).await;
}

async fn try_prune(leader: &Leader<InodeState>, inode: InodeId, before: u64, keep: usize) -> Result<()> {
    let kept_before =
        keep_replies(leader, inode, ListReplies { before, keep, from: None }, |_| true, |keep| keep).await;
    call(leader, inode, Prune { before: kept_before.unwrap_or(before), keep }).await
}

/// Returns the `seq` before which every reply has been dealt with.
async fn keep_replies<O: Operation<Output = ()>>(
    leader: &Leader<InodeState>,
    inode: InodeId,
    mut list: ListReplies,
    is_wanted: impl Fn(ClientId) -> bool,
    keep: impl Fn(KeepReplies) -> O,
) -> Result<u64> {
    loop {
        let ReplyPage { before, mut replies, next } = call(leader, inode, list.clone()).await?;
        replies.retain(|reply| is_wanted(reply.write.client));
        if !replies.is_empty() {
            call(leader, InodeId::counter(inode.set()), keep(KeepReplies(replies))).await?;
        }
        if next <= list.from {
            return Ok(before);
        }
        list = ListReplies { before, keep: 0, from: next };
    }
}

async fn call<O: Operation>(leader: &Leader<InodeState>, inode: InodeId, op: O) -> Result<O::Output> {
    let request = Request::new(op, Identity::default());
    request.validate(inode, Sender::new(leader.role(), leader.id()))?;
    leader.call(inode, request).await?.try_into()
}
