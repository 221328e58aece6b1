//! Letting a silent client's locks lapse while the servers of their set cannot hear each other, or have too many to get through.
//!
//! That is garbage collection's work, which takes five servers that each hear four peers. Without those, a mount that
//! reaches five can still write. So a mount that is kept out asks them itself, and goes by the same rule.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::query::{Answer, Inspected, Query};
use sixfold_protocol::timing::Timeout;
use sixfold_protocol::{InodeId, Instant, is_planted};

use crate::Client;
use crate::ops::LapseFileLocks;

const ASK_EVERY: Duration = Duration::from_millis(500);
/// A server whose disk hangs answers no question.
const ANSWERED_WITHIN: Timeout = Timeout::new(250, 4);

/// The files that the servers have lately been asked about, and when.
#[derive(Default)]
pub(super) struct Inquiries(HashMap<InodeId, Instant>);

impl Inquiries {
    fn begin(&mut self, inode: InodeId, now: Instant) -> bool {
        self.0.retain(|_, asked_at| now - *asked_at < ASK_EVERY);
        !self.0.contains_key(&inode) && self.0.insert(inode, now).is_none()
    }
}

impl Client {
    /// For a call that another client's lock or page lease keeps out. Returns whether any lock has lapsed.
    pub(crate) async fn lapse_locks_if_split(&self, inode: InodeId) -> bool {
        let is_left_to_us = !self.is_read_only()
            && self.is_split(inode.set())
            && !is_planted!("leave-silent-holders-to-split-servers");
        if !is_left_to_us || !self.file_locks().inquiries.lock().begin(inode, self.now()) {
            return false;
        }
        let lapsed = lapsed_in(&self.inspect_everywhere(inode).await);
        !lapsed.is_empty()
            && Box::pin(self.unfenced().apply_once(inode, LapseFileLocks(lapsed))).await.is_ok()
    }

    pub(crate) async fn inspect_everywhere(&self, inode: InodeId) -> Vec<Inspected> {
        let (set, down) = (inode.set(), self.down(inode.set()));
        let query = Query::Inspect(vec![inode]);
        // A faulty writer can make a directory seem to have a lease, and a server would end the session of a mount that asked.
        if self.role() < query.role() {
            return Vec::new();
        }
        let in_reach = set.servers().filter(|server| !down.contains(server));
        let asked = FuturesUnordered::from_iter(in_reach.map(|it| self.ask(it, query.clone())));
        let answers: Vec<_> = asked.take_until(self.sleep(self.allow(ANSWERED_WITHIN, set))).collect().await;
        let view = |answer| if let Ok(Answer::Inspected(mut views)) = answer { views.pop() } else { None };
        answers.into_iter().filter_map(view).collect()
    }
}

/// A server is a witness against a lock only if it has that lock. Otherwise the lock may be newer than the silence.
fn lapsed_in(views: &[Inspected]) -> BTreeSet<AdvisoryLockId> {
    let is_silent = |lock: &&AdvisoryLockId| {
        Inspected::find_silent(views.iter().filter(|view| view.locks.contains(lock)), lock.client)
    };
    let absent =
        views.iter().flat_map(|view| view.locks.iter().filter(|it| view.absent.contains(&it.client)));
    absent.filter(is_silent).chain(views.iter().flat_map(|view| &view.given_up)).copied().collect()
}
