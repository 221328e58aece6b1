//! Runs jobs side by side, and stops waiting for those that hang.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;

pub(super) type Job<T> = Box<dyn FnOnce() -> Result<T> + Send>;

pub(super) struct Crew<T> {
    outcomes: Receiver<(usize, Result<T>)>,
    size: usize,
}

impl<T: Send + 'static> Crew<T> {
    /// Starts every job at once.
    pub(super) fn start(jobs: Vec<Job<T>>) -> Result<Self> {
        Self::start_with_at_most(jobs.len(), jobs)
    }

    /// No job starts after one has failed. If a mount has gone, the rest would write to the directory beneath it.
    pub(super) fn start_with_at_most(threads: usize, jobs: Vec<Job<T>>) -> Result<Self> {
        let (sender, outcomes) = mpsc::channel();
        let size = jobs.len();
        let queue = Arc::new(Mutex::new(jobs.into_iter().enumerate()));
        for _ in 0..threads.min(size) {
            let (sender, queue) = (sender.clone(), queue.clone());
            let work = move || {
                for (index, job) in std::iter::from_fn(|| queue.lock().next()) {
                    let outcome = job();
                    if outcome.is_err() {
                        let never_started = Vec::from_iter(&mut *queue.lock());
                        drop(never_started);
                    }
                    drop(sender.send((index, outcome)));
                }
            };
            thread::Builder::new().name("bench".into()).spawn(work).context("cannot start another thread")?;
        }
        Ok(Self { outcomes, size })
    }

    /// Returns the results in the order of the jobs, or the first failure. It is a failure when no job
    /// ends for `patience`.
    pub(super) fn finish(self, patience: Duration) -> Result<Vec<T>> {
        let mut results = Vec::with_capacity(self.size);
        let mut failure = None;
        for waiting in (1..=self.size).rev() {
            let stuck = match self.outcomes.recv_timeout(patience) {
                Ok((index, Ok(result))) => {
                    results.push((index, result));
                    continue;
                }
                Ok((_, Err(error))) => {
                    failure.get_or_insert(error);
                    continue;
                }
                Err(RecvTimeoutError::Timeout) => anyhow!("{waiting} threads have hung for {patience:?}"),
                Err(RecvTimeoutError::Disconnected) => anyhow!("{waiting} threads panicked"),
            };
            failure.get_or_insert(stuck);
            break;
        }
        if let Some(failure) = failure {
            // The results may hold open files, and closing one can hang like any other call.
            drop(within(patience, move || {
                drop(results);
                Ok(())
            }));
            return Err(failure);
        }
        results.sort_by_key(|&(index, _)| index);
        Ok(results.into_iter().map(|(_, result)| result).collect())
    }
}

/// Runs one job, and fails if it takes longer than `patience`.
pub(super) fn within<T: Send + 'static>(
    patience: Duration,
    job: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let crew = Crew::start(vec![Box::new(job)])?;
    crew.outcomes.recv_timeout(patience).map_err(|_| anyhow!("still waiting after {patience:?}"))?.1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_hangs_fails_the_crew() {
        let (_never_sent, forever) = mpsc::channel::<()>();
        let jobs: Vec<Job<()>> = vec![Box::new(|| Ok(())), Box::new(move || Ok(forever.recv()?))];
        let error = Crew::start(jobs).unwrap().finish(Duration::from_millis(100)).unwrap_err();
        assert!(error.to_string().contains("hung"), "{error}");
    }
}
