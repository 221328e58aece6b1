//! Going through what the servers store, a page at a time and without any lock.

use std::collections::BTreeSet;

use futures::future::join_all;
use sixfold_protocol::inventory::Cursor;
use sixfold_protocol::query::{Answer, INSPECT_MAX, Inspected, Query};
use sixfold_protocol::timing::{LEASE_MAX, RECONNECT_AFTER};
use sixfold_protocol::{InodeId, SET_SIZE, ServerId, SetId};

use super::{Event, Walk};
use crate::ops::{List, Listed};
use crate::{Error, LogError, Result};

/// How far a pass has come through the volume's inodes.
pub(super) struct Pass {
    name: &'static str,
    with_quarantined: bool,
    set: SetId,
    cursor: Cursor,
    inodes: u64,
}

impl Pass {
    pub(super) fn new(name: &'static str) -> Self {
        Self { name, with_quarantined: false, set: SetId(0), cursor: Cursor::over_all_buckets(), inodes: 0 }
    }

    pub(super) fn with_quarantined(self) -> Self {
        Self { with_quarantined: true, ..self }
    }
}

impl Walk<'_> {
    /// Some more inodes, all of one set, unless the pass has ended.
    pub(super) async fn next_inodes(&self, pass: &mut Pass) -> Result<Option<Vec<InodeId>>> {
        while self.has_set(pass.set) {
            let Some(scope) = pass.cursor.scope() else {
                (pass.set, pass.cursor, pass.inodes) = (SetId(pass.set.0 + 1), Cursor::over_all_buckets(), 0);
                continue;
            };
            let query = if pass.with_quarantined { Query::Holdings(scope) } else { Query::Inventory(scope) };
            let pick = |answer| if let Answer::Inventory(page) = answer { Some(page) } else { None };
            let mut pages = self.ask_set(pass.set, query, pick).await?;
            pass.cursor.advance(pages.iter_mut().map(|(_, page)| page));
            let mut inodes = BTreeSet::from_iter(pages.into_iter().flat_map(|(_, it)| it.inodes.into_keys()));
            // The root exists before anything has been stored about it.
            if pass.set == InodeId::ROOT.set() && pass.inodes == 0 {
                inodes.insert(InodeId::ROOT);
            } else {
                inodes.remove(&InodeId::ROOT);
            }
            if !inodes.is_empty() {
                pass.inodes += inodes.len() as u64;
                (self.listener)(Event::Progress { pass: pass.name, set: pass.set, inodes: pass.inodes });
                return Ok(Some(Vec::from_iter(inodes)));
            }
        }
        Ok(None)
    }

    /// For the first few of these inodes of one set, and for at least one, each server's copy.
    pub(super) async fn inspect(&self, inodes: &[InodeId]) -> Result<Vec<Vec<(ServerId, Inspected)>>> {
        let asked = &inodes[..inodes.len().min(INSPECT_MAX)];
        let pick = |answer| match answer {
            Answer::Inspected(copies) if !copies.is_empty() => Some(copies),
            _ => None,
        };
        let answers = self.ask_set(asked[0].set(), Query::Inspect(asked.to_vec()), pick).await?;
        let answered = answers.iter().map(|(_, copies)| copies.len()).fold(asked.len(), usize::min);
        let mut by_inode = vec![Vec::new(); answered];
        for (server, copies) in answers {
            for (all, copy) in by_inode.iter_mut().zip(copies) {
                all.push((server, copy));
            }
        }
        Ok(by_inode)
    }

    /// The entries of a directory that come after the page `before`. One that has been deleted has none.
    pub(super) async fn next_entries(&self, dir: InodeId, before: &[Listed]) -> Result<Vec<Listed>> {
        let list = before.last().map_or(List::AfterPosition(0), |last| List::AfterName(last.name.clone()));
        match self.client.apply(dir, list).await {
            Err(Error::Gone(_)) => Ok(Vec::new()),
            listed => listed,
        }
    }

    pub(super) async fn ask_set<T>(
        &self,
        set: SetId,
        query: Query,
        pick: fn(Answer) -> Option<T>,
    ) -> Result<Vec<(ServerId, T)>> {
        let (client, began) = (self.client, self.client.now());
        let needed = self.servers_min;
        loop {
            // A dead server would cost a timeout for each page.
            let mut down =
                Some(client.down(set)).filter(|it| it.len() + needed <= SET_SIZE).unwrap_or_default();
            let asked = Vec::from_iter(set.servers().filter(|server| !down.contains(server)));
            let questions = Vec::from_iter(asked.iter().map(|server| client.ask(*server, query.clone())));
            let (mut answers, mut failure) = (Vec::new(), None);
            for (server, answer) in asked.into_iter().zip(join_all(questions).await) {
                match answer.and_then(|answer| pick(answer).ok_or(LogError::Silent(server))) {
                    Ok(answer) => answers.push((server, answer)),
                    Err(error) => {
                        down.push(server);
                        failure.get_or_insert(error);
                    }
                }
            }
            if answers.len() >= needed {
                return Ok(answers);
            }
            // A server that has just started is silent for one lease.
            if client.now() - began >= 2 * LEASE_MAX {
                let of_one = failure.filter(|_| needed == SET_SIZE);
                return Err(of_one.unwrap_or(LogError::Unreachable { set, down }).into());
            }
            client.sleep(RECONNECT_AFTER).await;
        }
    }
}
