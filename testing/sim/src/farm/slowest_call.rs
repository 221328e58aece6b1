//! Holding every call of a load to a limit of time.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use sixfold_fs::{Client, Result};

use crate::Verdict;

/// The slowest call so far, its name, and the numbers of calls that have ended and begun.
#[derive(Clone, Default)]
pub(super) struct Slowest(Arc<Mutex<(Duration, &'static str, usize, usize)>>);

impl Slowest {
    pub(super) async fn of<T>(
        &self,
        name: &'static str,
        client: &Client,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.0.lock().unwrap().3 += 1;
        let (began, result) = (client.now(), call.await);
        let (took, mut slowest) = (client.now() - began, self.0.lock().unwrap());
        slowest.2 += 1;
        if took > slowest.0 {
            (slowest.0, slowest.1) = (took, name);
        }
        result
    }

    /// Like [`check`](Self::check), once every call should have ended.
    pub(super) fn check_all(&self, limit: Duration) -> Verdict {
        let (.., ended, begun) = *self.0.lock().unwrap();
        if ended < begun { Err(format!("{} calls hang", begun - ended)) } else { self.check(limit) }
    }

    pub(super) fn check(&self, limit: Duration) -> Verdict {
        let (took, name, calls, _) = *self.0.lock().unwrap();
        let figures = format!("the slowest of {calls} calls ({name}) took {took:.2?}");
        println!("{figures}");
        if took < limit { Ok(()) } else { Err(figures) }
    }
}
