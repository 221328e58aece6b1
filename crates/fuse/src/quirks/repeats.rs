//! Keeps the kernel's repeat of a call from meeting a second `ESTALE`.
//!
//! A lookup takes no open reference, so what it has found can be replaced and deleted before a slow call goes on to use
//! it. The kernel then repeats the call, but only once. So a thread that has met `ESTALE` has what it finds kept for it.

use std::collections::{BTreeMap, VecDeque};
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
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    by_thread: HashMap<u32, Repeat>,
    /// By node and thread, so that to forget a node takes no walk through all threads.
    opens: BTreeMap<(u64, u32), Open>,
}

struct Repeat {
    until: Instant,
    /// What the thread has found last, the newest first.
    kept: VecDeque<INodeNo>,
}

impl Repeats {
    pub(super) fn new(client: Client) -> Self {
        Self { client, state: Arc::default() }
    }

    /// Notes that the thread's next lookups may belong to a repeat.
    pub(super) fn expect(&self, thread: u32) {
        let (until, mut state) = (self.client.now() + KEPT_FOR_REPEAT, self.state.lock());
        match state.by_thread.get_mut(&thread) {
            Some(repeat) => repeat.until = until,
            None => {
                state.by_thread.insert(thread, Repeat { until, kept: VecDeque::new() });
                self.client.spawn(self.clone().end_in_time(thread));
            }
        }
    }

    async fn end_in_time(self, thread: u32) {
        loop {
            let left = {
                let (now, mut state) = (self.client.now(), self.state.lock());
                match state.by_thread.get(&thread) {
                    Some(repeat) if now < repeat.until => repeat.until - now,
                    _ => {
                        let kept = state.by_thread.remove(&thread).into_iter().flat_map(|it| it.kept);
                        return kept.for_each(|node| drop(state.opens.remove(&(node.0, thread))));
                    }
                }
            };
            self.client.sleep(left).await;
        }
    }

    pub(super) fn is_expected(&self, thread: u32) -> bool {
        self.state.lock().by_thread.contains_key(&thread)
    }

    pub(super) fn keep(&self, thread: u32, node: INodeNo, open: Open) {
        let State { by_thread, opens } = &mut *self.state.lock();
        if let Some(Repeat { kept, .. }) = by_thread.get_mut(&thread) {
            kept.retain(|other| *other != node);
            kept.push_front(node);
            opens.insert((node.0, thread), open);
            kept.drain(KEPT_MAX.min(kept.len())..).for_each(|old| drop(opens.remove(&(old.0, thread))));
        }
    }

    /// No call can use a node that the kernel has forgotten.
    pub(super) fn forget(&self, node: INodeNo) {
        self.state.lock().opens.extract_if((node.0, 0)..=(node.0, u32::MAX), |_, _| true).for_each(drop);
    }
}
