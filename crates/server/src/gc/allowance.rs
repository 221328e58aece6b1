//! Limiting the calls with which garbage collection finishes transactions.
//!
//! Any number of inodes can each have thousands of intents and records that name ruined inodes. Each such call waits for
//! many seconds, and fails. So an inode begins with a few calls, and gets more only as those succeed. All inodes share one
//! limit, of which those that have failed before may use only a part, so that they cannot keep the others out.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use futures::future::{BoxFuture, join_all};
use sixfold_protocol::InodeId;

/// How many calls an inode may have under way at first, and after its steps have kept succeeding.
const FIRST_CALLS: usize = 16;
const INODE_CALLS_MAX: usize = 256;
/// How many calls may be under way in all, and before an inode that has failed gets another try.
const CALLS_MAX: usize = 4096;
const RETRIED_CALLS_MAX: usize = CALLS_MAX / 4;
/// Inodes that others have settled stay among the failed, so beyond this many all are forgotten.
const FAILED_MAX: usize = 1 << 16;

/// The finishing of one intent or record, and how many calls it makes at once.
pub(super) type Step<'a> = (usize, BoxFuture<'a, sixfold_fs::Result<()>>);

#[derive(Default)]
pub(super) struct Allowance(Mutex<Spent>);

#[derive(Default)]
struct Spent {
    calls: usize,
    /// By inode whose last try has failed, how many of its steps have. The next try begins after those, so that steps
    /// which can never succeed hide no others.
    failed: BTreeMap<InodeId, usize>,
}

impl Allowance {
    /// Takes an inode's `count` steps until one fails or the limit is reached, and returns how many have succeeded.
    pub(super) async fn spend_on<'a>(
        &self,
        inode: InodeId,
        count: usize,
        step: impl Fn(usize) -> Step<'a>,
    ) -> u64 {
        let skipped = self.spent().failed.get(&inode).copied();
        let limit = if skipped.is_some() { RETRIED_CALLS_MAX } else { CALLS_MAX };
        let mut places = (0..count).map(|place| (place + skipped.unwrap_or(0)) % count).peekable();
        let (mut allowed, mut done) = (FIRST_CALLS, 0);
        while places.peek().is_some() {
            if self.spent().calls >= limit {
                return done;
            }
            let (mut calls, mut steps) = (0, Vec::new());
            while let Some((more, work)) = places.next_if(|_| calls < allowed).map(&step) {
                calls += more;
                steps.push(work);
            }
            self.spent().calls += calls;
            let results = join_all(steps).await;
            self.spent().calls -= calls;
            let failures = results.iter().filter(|result| result.is_err()).count();
            done += (results.len() - failures) as u64;
            if failures > 0 {
                self.spent().note_failures(inode, failures);
                return done;
            }
            allowed = INODE_CALLS_MAX.min(2 * allowed);
        }
        self.spent().failed.remove(&inode);
        done
    }

    fn spent(&self) -> MutexGuard<'_, Spent> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Spent {
    fn note_failures(&mut self, inode: InodeId, failures: usize) {
        if self.failed.len() >= FAILED_MAX {
            self.failed.clear();
        }
        *self.failed.entry(inode).or_default() += failures;
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn inodes_that_keep_failing_are_limited_and_keep_no_other_out() {
        let (allowance, ruined) = (Allowance::default(), || (1..2000).map(InodeId));
        let fail = |_| (16, ready(Err(sixfold_fs::Error::Invalid)).boxed());
        ruined().for_each(|inode| _ = allowance.spend_on(inode, 6000, fail).now_or_never());
        let tries =
            ruined().map(|inode| allowance.spend_on(inode, 6000, |_| (16, pending().boxed())).boxed());
        let mut tries = Vec::from_iter(tries);
        tries.iter_mut().for_each(|it| _ = it.now_or_never());
        assert_eq!(allowance.spent().calls, RETRIED_CALLS_MAX);
        let sound = allowance.spend_on(InodeId(0), 1000, |_| (2, ready(Ok(())).boxed()));
        assert_eq!(sound.now_or_never(), Some(1000));
    }
}
