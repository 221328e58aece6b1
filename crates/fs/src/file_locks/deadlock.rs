//! Finding owners that wait for each other's locks, on any files and machines.
//!
//! An owner that has waited for a while notes, beside each lock that it holds, on which file it waits. It then follows those
//! notes from holder to holder. Every member of a circle does so, and only the one with the highest id gives up.

use std::time::Duration;

use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashSet;

use crate::inode::{FileLock, FileLockOwner};
use crate::ops::{NoteWait, TraceWait};
use crate::{Client, Result};

const SEARCH_EVERY: Duration = Duration::from_secs(1);
/// The most owners that one search looks at. Linux stops at ten.
const SEARCHED_MAX: usize = 64;

/// On a file, an owner waits for another's lock.
#[derive(Clone)]
struct Wait {
    at: InodeId,
    waiter: FileLockOwner,
    held: FileLock,
}

impl Client {
    /// Returns if an owner that is waiting for a lock on a file must give up, to end a deadlock.
    pub async fn await_deadlock(&self, inode: InodeId, owner: FileLockOwner) {
        let (mut noted, began) = (HashSet::default(), self.now());
        loop {
            let holds_any = self.note_wait(inode, owner, &mut noted).await;
            if holds_any
                && let Some(circle) = self.find_circle(inode, owner).await
                && self.still_stands(circle).await
            {
                return;
            }
            // Only another thread can give a lock to a waiter that has none.
            self.sleep(if holds_any {
                SEARCH_EVERY
            } else {
                (self.now() - began).clamp(SEARCH_EVERY, 30 * SEARCH_EVERY)
            })
            .await;
        }
    }

    /// Returns whether the owner holds any lock. A note lasts as long as the serial under which it was `noted`.
    async fn note_wait(&self, at: InodeId, owner: FileLockOwner, noted: &mut HashSet<u64>) -> bool {
        let mut held = Vec::new();
        for (&inode, states) in self.file_locks().states.lock().iter() {
            let own = states.iter().filter(|state| state.owner == owner && state.has_record());
            held.extend(own.map(|state| (inode, state.token(), state.belief.lock().serial)));
        }
        for &(inode, token, serial) in &held {
            if !noted.contains(&serial) && self.apply_once(inode, NoteWait { token, at }).await.is_ok() {
                noted.insert(serial);
            }
        }
        !held.is_empty()
    }

    async fn find_circle(&self, inode: InodeId, owner: FileLockOwner) -> Option<Vec<Wait>> {
        let rank = |owner: FileLockOwner| (owner.client, owner.token);
        let (mut seen, mut to_follow) = (HashSet::default(), vec![(inode, owner, Vec::new())]);
        while let Some((at, waiter, path)) = to_follow.pop() {
            for (held, next) in self.awaited_by(at, waiter).await.unwrap_or_default() {
                let holder = held.owner;
                let path = [&path[..], &[Wait { at, waiter, held }]].concat();
                if holder == owner {
                    return Some(path);
                } else if rank(holder) < rank(owner) && seen.len() < SEARCHED_MAX && seen.insert(holder) {
                    to_follow.push((next, holder, path));
                }
            }
        }
        None
    }

    /// The waits were seen one after another. If each is seen again, all were there at once.
    async fn still_stands(&self, circle: Vec<Wait>) -> bool {
        for Wait { at, waiter, held } in circle {
            if !self.awaited_by(at, waiter).await.is_ok_and(|all| all.iter().any(|(lock, _)| *lock == held)) {
                return false;
            }
        }
        true
    }

    /// The locks that keep an owner waiting, each with the file on which its own owner may wait.
    async fn awaited_by(&self, at: InodeId, waiter: FileLockOwner) -> Result<Vec<(FileLock, InodeId)>> {
        // Any writer can store any note.
        let is_file = |it: &InodeId| {
            *it < InodeId::END
                && usize::from(it.set().0) < self.sets()
                && !it.is_counter()
                && !it.is_directory()
        };
        let holders = self.apply(at, TraceWait(waiter)).await?.into_iter();
        Ok(holders.filter_map(|mut it| it.locks.pop().zip(it.waits_at.filter(is_file))).collect())
    }
}
