//! Keeps the kernel's repeat of a call from meeting a second `ESTALE`.
//!
//! A lookup takes no open reference, so what it has found can be replaced and deleted before a slow call goes on to use
//! it. The kernel then repeats the call, but only once. So a thread that has met `ESTALE` has what it finds kept for it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use parking_lot::Mutex;
use sixfold_fs::{Client, Open};
use sixfold_protocol::Instant;
use sixfold_protocol::hash::HashMap;

/// A call has two names at most, and a directory for each.
const KEPT_MAX: usize = 4;
/// For how long after `ESTALE` the mount keeps the last few inodes that the thread finds. That is longer, since to keep them
/// in vain only delays their deletion.
const KEPT_FOR_REPEAT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub(super) struct Repeats {
    client: Client,
    by_thread: Arc<Mutex<HashMap<u32, Repeat>>>,
}

struct Repeat {
    until: Instant,
    /// What the thread has found last, the newest first.
    kept: VecDeque<(INodeNo, Open)>,
}

impl Repeats {
    pub(super) fn new(client: Client) -> Self {
        Self { client, by_thread: Arc::default() }
    }

    /// Notes that the thread's next lookups may belong to a repeat.
    pub(super) fn expect(&self, thread: u32) {
        let (until, mut by_thread) = (self.client.now() + KEPT_FOR_REPEAT, self.by_thread.lock());
        match by_thread.get_mut(&thread) {
            Some(repeat) => repeat.until = until,
            None => {
                by_thread.insert(thread, Repeat { until, kept: VecDeque::new() });
                self.client.spawn(self.clone().end_in_time(thread));
            }
        }
    }

    async fn end_in_time(self, thread: u32) {
        loop {
            let left = {
                let (now, mut by_thread) = (self.client.now(), self.by_thread.lock());
                match by_thread.get(&thread) {
                    Some(repeat) if now < repeat.until => repeat.until - now,
                    _ => return drop(by_thread.remove(&thread)),
                }
            };
            self.client.sleep(left).await;
        }
    }

    pub(super) fn is_expected(&self, thread: u32) -> bool {
        self.by_thread.lock().contains_key(&thread)
    }

    pub(super) fn keep(&self, thread: u32, node: INodeNo, open: Open) {
        if let Some(Repeat { kept, .. }) = self.by_thread.lock().get_mut(&thread) {
            kept.retain(|(other, _)| *other != node);
            kept.truncate(KEPT_MAX - 1);
            kept.push_front((node, open));
        }
    }

    /// No call can use a node that the kernel has forgotten.
    pub(super) fn forget(&self, node: INodeNo) {
        self.by_thread.lock().values_mut().for_each(|repeat| repeat.kept.retain(|(other, _)| *other != node));
    }
}
