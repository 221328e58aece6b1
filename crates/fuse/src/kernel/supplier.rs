//! Gives the fd keeper a spare descriptor of each file that has pages.
//!
//! One thread opens and sends them all, so the keeper's orders arrive as they were meant.

use std::cell::RefCell;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use fuser::INodeNo;
use parking_lot::Mutex;
use rustix::fs::OFlags;
use rustix::process::{Resource, getrlimit};
use sixfold_protocol::hash::HashMap;

use super::door::{Door, open_node};
use super::waiters::{Waiters, Waker};
use crate::fd_keeper::Orders;

pub(super) struct Supplier {
    thread: Waiters,
    shared: Arc<Shared>,
}

struct Shared {
    door: Arc<Door>,
    orders: Arc<Orders>,
    wanted: Mutex<HashMap<INodeNo, Wanted>>,
}

#[derive(Clone, Copy)]
struct Wanted {
    generation: u32,
    is_sent: bool,
}

/// A private mount, while any spare is wanted.
struct Way {
    /// To close this takes a millisecond, which no page-in should wait for.
    _top: OwnedFd,
    last_opened: OwnedFd,
}

thread_local!(static WAY: RefCell<Option<Way>> = const { RefCell::new(None) });

impl Supplier {
    pub(super) fn new(door: Arc<Door>, orders: Arc<Orders>, waker: Arc<Waker>) -> Self {
        let thread = Waiters::standing("supplier", 1, &[door.channel, orders.descriptor()], waker);
        Self { thread, shared: Arc::new(Shared { door, orders, wanted: Mutex::default() }) }
    }

    pub(super) async fn keep(&self, node: INodeNo, generation: u32) -> bool {
        if !self.shared.wanted.lock().entry(node).or_insert(Wanted { generation, is_sent: false }).is_sent {
            let shared = self.shared.clone();
            self.thread.run(move || shared.settle(node)).await;
        }
        self.shared.wanted.lock().get(&node).is_some_and(|it| it.is_sent)
    }

    pub(super) fn release(&self, node: INodeNo) {
        if self.shared.wanted.lock().remove(&node).is_some() {
            self.settle_soon(node);
        }
    }

    /// For a keeper that takes the place of a dead one.
    pub(super) fn send_all_again(&self) {
        for (node, wanted) in self.shared.wanted.lock().iter_mut() {
            wanted.is_sent = false;
            self.settle_soon(*node);
        }
    }

    fn settle_soon(&self, node: INodeNo) {
        let shared = self.shared.clone();
        self.thread.submit(move || shared.settle(node));
    }
}

impl Shared {
    /// Has the keeper hold a node's spare if that is wanted now, and otherwise none.
    fn settle(&self, node: INodeNo) {
        let wanted = self.wanted.lock().get(&node).copied();
        match wanted {
            Some(Wanted { is_sent: true, .. }) => {}
            Some(Wanted { generation, .. }) => {
                match WAY.with_borrow_mut(|way| self.send(way, node, generation)) {
                    Ok(()) => _ = self.wanted.lock().entry(node).and_modify(|it| it.is_sent = true),
                    // A program's `F_SETLEASE` can cause this. The next page-in tries again.
                    Err(error) => tracing::debug!(%error, node = node.0, "cannot give the fd keeper a spare"),
                }
            }
            None => {
                _ = self.orders.send(node, None);
                if self.wanted.lock().is_empty() {
                    self.door.lend_top(None);
                    WAY.take();
                }
            }
        }
    }

    fn send(&self, way: &mut Option<Way>, node: INodeNo, generation: u32) -> io::Result<()> {
        // The keeper has the same hard limit, and would drop the spare without a word.
        if getrlimit(Resource::Nofile).maximum.is_some_and(|most| self.wanted.lock().len() as u64 > most / 2)
        {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        let Way { last_opened, .. } = match way {
            Some(way) => way,
            None => {
                let top = self.door.open_private_top().ok_or(io::ErrorKind::NotFound)?;
                let last_opened = self.door.enter(&top)?;
                self.door.lend_top(Some(&top));
                way.insert(Way { last_opened, _top: top })
            }
        };
        *last_opened = open_node(last_opened, node, generation, OFlags::RDONLY | OFlags::NONBLOCK)?;
        self.orders.send(node, Some(last_opened.as_fd()))
    }
}
