//! Commits the pages that the kernel writes back.
//!
//! A write-back is answered once it is committed, because `munmap` waits for nothing else. It is answered **early** only
//! if the servers are away, and the kernel cannot wait for them: its pages must go before their lease can lapse, or the
//! outage has outlasted a call's patience. The mount then keeps the stores until the servers take them, and whatever
//! could tell the difference waits for that, or fails.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{TryStreamExt, stream};
use sixfold_fs::ops::WriteBack;
use sixfold_fs::{Error, HardWait, LogError};
use sixfold_protocol::{IO_BYTES_MAX, InodeId};

use super::{Pages, State};
use crate::failure::{Failure, Result};
use crate::kernel::page_bytes;
use crate::mount::Mount;
use crate::ops::Position;

/// How long faults, and calls that save stores, wait for servers that are away. An error can cost a program its life.
const RETRY_FOR: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_millis(200);
const COMMITS_AT_ONCE_MAX: usize = 16;

pub(super) struct Setback {
    error: Error,
    /// Calls wait no longer.
    is_overdue: bool,
}

impl State {
    pub(super) fn overdue(&self) -> Option<&Error> {
        self.setback.as_ref().filter(|it| it.is_overdue).map(|it| &it.error)
    }
}

impl Pages {
    pub(super) async fn await_early_answers(&self) -> sixfold_fs::Result<()> {
        self.await_saved(self.look(|state| state.answered_early)).await
    }

    /// Waits until so many write-backs are committed, or lost.
    pub(super) async fn await_saved(&self, count: u64) -> sixfold_fs::Result<()> {
        self.until(|state| state.saved >= count || state.overdue().is_some()).await;
        self.look(|state| state.overdue().filter(|_| state.saved < count).cloned()).map_or(Ok(()), Err)
    }
}

impl Mount {
    pub(crate) async fn write_back(self: Arc<Self>, to: Position, data: Bytes) -> Result<u32> {
        let (pages, page) = (self.pages_or_new(to.node)?, page_bytes() as usize);
        pages.check_alive()?;
        self.note_write_back(&pages);
        let (number, is_first) = pages.update(|state| {
            let each = data.chunks(page).map(|page| data.slice_ref(page));
            state.unsaved.extend((to.offset..).step_by(page).zip(each));
            state.arrived += 1;
            (state.arrived, state.arrived == state.saved + 1)
        });
        if is_first {
            self.client.spawn(self.clone().save_all(pages.clone()));
        }
        let cannot_wait =
            |it: &State| it.is_doubted && it.sweeps > 0 || it.overdue().is_some() || it.death.is_some();
        pages.until(|state| state.saved >= number || cannot_wait(state)).await;
        let death = pages.update(|state| {
            state.answered_early = state.answered_early.max(number);
            state.death
        });
        death.map_or(Ok(data.len() as u32), |errno| Err(errno.into()))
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
            pages.update(|state| (state.saved, state.setback) = (arrived, None));
        }
    }

    async fn save(&self, pages: &Pages, run: WriteBack) -> sixfold_fs::Result<()> {
        while pages.check_alive().is_ok() {
            let saved = match pages.look(|state| state.exclusive.clone()) {
                Some(lease) => lease.apply(run.clone()).await,
                None => Err(Error::FileLockLost(pages.inode)),
            };
            let Err(error) = saved else {
                self.end_outage(pages.inode);
                self.meter.note(|usage| usage.written_bytes += run.data.len() as u64);
                break;
            };
            if !is_outage(&error) {
                return Err(error);
            }
            let is_overdue = error.is_ruin() || self.note_outage(pages.inode);
            if is_overdue && pages.look(|state| state.overdue().is_none()) {
                let path = self.handles.path(pages.inode);
                tracing::error!(
                    "stores into a mapping of {path:?} are unsaved, so keep this mount running: {error}"
                );
            }
            pages.update(|state| state.setback = Some(Setback { error, is_overdue }));
            self.client.sleep(RETRY_AFTER).await;
        }
        Ok(())
    }

    fn lose_stores(self: &Arc<Self>, pages: &Pages, error: &Error) {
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

    /// Pauses before another try, or gives the error back.
    pub(crate) async fn wait_out(&self, inode: InodeId, error: Error) -> sixfold_fs::Result<()> {
        // A set with no room at all refuses the exclusive lease, even for a load.
        let may_pass = is_outage(&error) || matches!(error, Error::Log(LogError::Full(_)));
        HardWait::meet_outage();
        if !may_pass || error.is_ruin() || self.note_outage(inode) || HardWait::is_over() {
            return Err(error);
        }
        self.client.sleep(RETRY_AFTER).await;
        Ok(())
    }

    /// Returns whether calls have waited for long enough. The time is counted by the outage, and not for each page.
    fn note_outage(&self, inode: InodeId) -> bool {
        let now = self.client.now();
        let outages = &mut *self.page_cache.outages.lock();
        let earlier = outages.get(&inode.set()).filter(|(_, last)| now - *last < RETRY_FOR);
        let began = earlier.map_or(now, |(first, _)| *first);
        outages.insert(inode.set(), (began, now));
        now - began >= RETRY_FOR && self.hard.get().is_none()
    }

    pub(crate) fn end_outage(&self, inode: InodeId) {
        if self.client.is_writable(inode.set()) {
            self.page_cache.outages.lock().remove(&inode.set());
        }
    }
}

/// Whether a later try may succeed. An error that is new counts as such, so that it loses no store.
fn is_outage(error: &Error) -> bool {
    use LogError::{Damaged, Full, Gone, Rejected, RolledBack};
    let is_final =
        |it: &LogError| matches!(it, Gone(_) | Full(_) | Damaged(_) | Rejected { .. } | RolledBack { .. });
    matches!(error, Error::Log(error) if !is_final(error))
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
