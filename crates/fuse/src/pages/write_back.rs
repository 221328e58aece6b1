//! Commits the pages that the kernel writes back.
//!
//! A write-back is answered once it is committed, except during a sweep. The kernel then sends one page at a time,
//! and a sweep must not wait for the servers. So those pages are answered early, and are committed together. Whatever
//! could tell the difference waits for that.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use fuser::INodeNo;
use futures::future::{Either, join_all, select};
use futures::{TryStreamExt, stream};
use sixfold_fs::ops::WriteBack;
use sixfold_fs::{Error, HardWait, LogError};
use sixfold_protocol::timing::WAIT_MAX;
use sixfold_protocol::{IO_BYTES_MAX, InodeId};

use super::Pages;
use crate::failure::{Failure, Result};
use crate::kernel::{Goal, page_bytes};
use crate::mount::Mount;
use crate::ops::Position;

/// How long page-ins and stores wait for servers that are away. An error would cost a program its life or its stores.
const RETRY_FOR: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_millis(200);
const COMMITS_AT_ONCE_MAX: usize = 16;

impl Pages {
    pub(super) async fn await_early_answers(&self) {
        let answered = self.look(|state| state.answered_early);
        self.until(|state| state.saved >= answered).await;
    }
}

impl Mount {
    pub(crate) async fn write_back(self: Arc<Self>, to: Position, data: Bytes) -> Result<u32> {
        let (pages, page) = (self.pages_or_new(to.node)?, page_bytes() as usize);
        pages.check_alive()?;
        let (number, is_first) = pages.update(|state| {
            let each = data.chunks(page).map(|page| data.slice_ref(page));
            state.unsaved.extend((to.offset..).step_by(page).zip(each));
            state.arrived += 1;
            (state.arrived, state.arrived == state.saved + 1)
        });
        if is_first {
            self.client.spawn(self.clone().save_all(pages.clone()));
        }
        pages.until(|state| state.saved >= number || state.sweeps > 0).await;
        let death = pages.update(|state| {
            state.answered_early = state.answered_early.max(number);
            state.death
        });
        death.map_or(Ok(data.len() as u32), |errno| Err(errno.into()))
    }

    /// Waits until all is committed that the kernel takes to be, and fails if any store into the node has been lost.
    pub(crate) async fn await_stores(&self, node: INodeNo) -> Result<()> {
        let Some(pages) = self.pages(node) else { return Ok(()) };
        pages.await_early_answers().await;
        pages.check_alive()
    }

    /// Commits every store that has been made into a node's pages. Those stay if they can, since direct I/O may have
    /// pinned them, and its bytes would be lost with them.
    pub(crate) async fn save_stores(&self, node: INodeNo) -> Result<()> {
        if let Some(pages) = self.pages(node).filter(|pages| pages.look(|state| state.mappers > 0)) {
            let swept = pin!(pages.until(|state| state.served.is_empty()));
            let written = Box::pin(self.refresh_within(WAIT_MAX, pages.inode, node, Goal::WriteBack));
            if let Either::Right((None | Some(None), _)) = select(swept, written).await {
                self.sweep_all(&pages).await;
            }
            let arrived = pages.look(|state| state.arrived);
            pages.until(|state| state.saved >= arrived).await;
        }
        self.await_stores(node).await
    }

    /// The kernel starts its write-backs for a `syncfs`, but does not wait for them.
    pub(crate) async fn save_all_stores(self: Arc<Self>) -> Result<()> {
        let mapped = self.page_cache.mapped.lock().clone();
        join_all(mapped.into_iter().map(|node| self.save_stores(node))).await.into_iter().collect()
    }

    /// Saves every store and ends every mapping, so that no other machine waits for a mount that is stopping.
    pub(crate) async fn give_up_pages(self: Arc<Self>) {
        let mapped = self.page_cache.mapped.lock().clone();
        let give_up = async |pages: Arc<Pages>| {
            // A loss has been logged.
            _ = self.save_stores(pages.node).await;
            let lease = pages.look(|state| state.exclusive.clone());
            self.kill_node(pages.node);
            self.sweep_all(&pages).await;
            if let Some(lease) = lease {
                lease.abandon().await;
            }
        };
        join_all(Vec::from_iter(mapped.into_iter().filter_map(|node| self.pages(node)).map(give_up))).await;
    }

    async fn save_all(self: Arc<Self>, pages: Arc<Pages>) {
        while pages.look(|state| state.saved < state.arrived) {
            let (unsaved, arrived) =
                pages.update(|state| (std::mem::take(&mut state.unsaved), state.arrived));
            let runs = stream::iter(join_neighbours(unsaved).into_iter().map(Ok));
            if pages.check_alive().is_ok()
                && let Err(error) =
                    runs.try_for_each_concurrent(COMMITS_AT_ONCE_MAX, |run| self.save(&pages, run)).await
            {
                self.lose_stores(&pages, &error);
            }
            pages.update(|state| state.saved = arrived);
        }
    }

    async fn save(&self, pages: &Pages, run: WriteBack) -> sixfold_fs::Result<()> {
        let set = pages.inode.set();
        while pages.check_alive().is_ok() {
            let saved = match pages.look(|state| state.exclusive.clone()) {
                Some(lease) => lease.apply(run.clone()).await,
                None if pages.look(|state| state.is_refused) => {
                    Err(LogError::ReadOnly { set, down: self.client.down(set) }.into())
                }
                None => Err(Error::FileLockLost(pages.inode)),
            };
            let Err(error) = saved else {
                self.end_outage(pages.inode);
                self.meter.note(|usage| usage.written_bytes += run.data.len() as u64);
                break;
            };
            self.wait_out(pages.inode, error).await?;
        }
        Ok(())
    }

    pub(super) fn lose_stores(self: &Arc<Self>, pages: &Pages, error: &Error) {
        let cause = match error {
            Error::FileLockLost(_) => {
                "another machine may have used the file while this one could not hold it".into()
            }
            error => error.to_string(),
        };
        let path = self.handles.path(pages.inode);
        tracing::error!(
            "stores into a mapping of {path:?} are lost, and its programs must open it again: {cause}"
        );
        self.meter.note(|usage| usage.failures += 1);
        pages.update(|state| _ = state.death.get_or_insert(Failure::from(error.clone()).errno()));
        self.kill_node(pages.node);
    }

    /// Pauses before another try, or gives the error back. The time is counted by the outage, and not for each page.
    pub(super) async fn wait_out(&self, inode: InodeId, error: Error) -> sixfold_fs::Result<()> {
        use LogError::{Interrupted, ReadOnly, Stalled, Undecided, Unknown, Unreachable};
        let Error::Log(
            ReadOnly { .. }
            | Unreachable { .. }
            | Undecided { .. }
            | Stalled(_)
            | Unknown { .. }
            | Interrupted { .. },
        ) = error
        else {
            return Err(error);
        };
        let now = self.client.now();
        let began = {
            let outages = &mut *self.page_cache.outages.lock();
            let earlier = outages.get(&inode.set()).filter(|(_, last)| now - *last < RETRY_FOR);
            let began = earlier.map_or(now, |(first, _)| *first);
            outages.insert(inode.set(), (began, now));
            began
        };
        if now - began >= RETRY_FOR && self.hard.get().is_none() || HardWait::is_over() {
            return Err(error);
        }
        self.client.sleep(RETRY_AFTER).await;
        Ok(())
    }

    pub(super) fn end_outage(&self, inode: InodeId) {
        if self.client.is_writable(inode.set()) {
            self.page_cache.outages.lock().remove(&inode.set());
        }
    }
}

fn join_neighbours(pages: BTreeMap<u64, Bytes>) -> Vec<WriteBack> {
    let mut runs: Vec<(u64, BytesMut)> = Vec::new();
    for (offset, page) in pages {
        match runs.last_mut() {
            Some((start, run))
                if *start + run.len() as u64 == offset && run.len() + page.len() <= IO_BYTES_MAX =>
            {
                run.extend_from_slice(&page)
            }
            _ => runs.push((offset, page[..].into())),
        }
    }
    runs.into_iter().map(|(offset, data)| WriteBack { offset, data: data.freeze() }).collect()
}
