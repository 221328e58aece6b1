//! The cast of a hot file, and the `manifest` and `log` workloads, which are nothing else.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::Planner;
use crate::harness::pace::{Pace, Schedule};
use crate::kind::Kind;
use crate::programs::content::Salt;
use crate::programs::hot::{Habit, HotFile, Spec};
use crate::programs::log::Log;
use crate::programs::rotation::{self, Logger, Rotator};
use crate::site::View;
use crate::{Args, Greedy};

/// Paced, so that a quicker file system does not bring more readers upon itself.
pub(super) const READS_PER_SECOND: f64 = 100.0;
const GREEDY_THREADS: u32 = 64;

/// Who uses one hot file.
pub(super) struct Cast {
    pub(super) writers: Range<u32>,
    pub(super) writing: Pace,
    pub(super) watchers: Range<u32>,
    pub(super) watching: Pace,
}

/// The `index`th of `count` shares of `clients`, as even as can be.
pub(super) fn share(clients: Range<u32>, index: u32, count: u32) -> Range<u32> {
    let edge =
        |index: u32| clients.start + (clients.len() as u64 * u64::from(index) / u64::from(count)) as u32;
    edge(index)..edge(index + 1)
}

impl Planner<'_> {
    /// The clients are the writers, then the readers, then the greedy one.
    pub(super) fn hot_files<F: HotFile>(&mut self, name: &str) -> Result<()> {
        let (writers, files) = (self.args.writers(), self.args.files);
        let readers = writers..writers + self.args.readers();
        ensure!(files <= writers, "there are more hot files than writers");
        for index in 0..files {
            let cast = Cast {
                writers: share(0..writers, index, files),
                writing: Pace::share_of(self.args.rate, writers),
                watchers: share(readers.clone(), index, files),
                watching: Pace::steady(READS_PER_SECOND),
            };
            let file = self.hot_file::<F>(name, index, cast);
            if let (0, Some(greedy), Some(view)) = (index, self.args.greedy, self.site.view(readers.end)) {
                self.greedy(file, greedy, view);
            }
        }
        Ok(())
    }

    pub(super) fn hot_file<F: HotFile>(&mut self, name: &str, index: u32, cast: Cast) -> Arc<F> {
        let spec = self.spec(format!("shows/shot-{index}/render/{name}"), self.site.salt(name).with(index));
        let file = Arc::new(F::new(spec));
        if let Some(View { root, .. }) = self.site.view(cast.writers.start) {
            let file = file.clone();
            self.plan.fixture(move || file.create(&root));
        }
        for View { client, root, .. } in self.site.views(cast.writers.clone()) {
            let (file, habit) = (file.clone(), Habit::Ordinary { reopening_percent: self.args.reopening });
            self.plan.program(client, cast.writing.of(F::WRITING), move || file.writer(root, client, habit));
        }
        for View { client, root, .. } in self.site.views(cast.watchers) {
            let file = file.clone();
            self.plan.program(client, cast.watching.of(F::WATCHING), move || file.watcher(root));
        }
        if let Some(view) = self.site.views(cast.writers).next() {
            self.audit_hot_file(file.clone(), view);
        }
        file
    }

    pub(super) fn spec(&self, path: String, salt: Salt) -> Spec {
        let Args { allow_torn_reads, write_only, .. } = *self.args;
        Spec { path: path.into(), salt, part: self.site.part, allow_torn_reads, is_write_only: write_only }
    }

    /// A log to which `writers` only append, and which the first of them rotates.
    pub(super) fn rotated_log(&mut self, writers: Range<u32>, pace: Pace, period: Duration) {
        let spec = self
            .spec(format!("logs/group-{}/log", writers.start), self.site.salt("rotated").with(writers.start));
        let log = Arc::new(Log::new(Spec { is_write_only: true, ..spec }));
        if let Some(View { client, root, .. }) = self.site.view(writers.start) {
            let (made, rotator) = (log.clone(), Rotator::new(&log, &root));
            self.plan.fixture(move || made.create(&root));
            let schedule =
                Schedule::Fixed { kinds: &[Kind::Rotation], steps: Box::new(rotation::steps(period)) };
            self.plan.program(client, schedule, move || Ok(rotator));
        }
        for View { client, root, .. } in self.site.views(writers.clone()) {
            let log = log.clone();
            self.plan.program(client, pace.of(rotation::WRITING), move || Logger::new(log, &root, client));
        }
        if let Some(View { witness, .. }) = self.site.views(writers).next() {
            self.plan.audit(move || rotation::audit(log, &witness));
        }
    }

    fn audit_hot_file<F: HotFile>(&mut self, file: Arc<F>, writer: View) {
        self.plan.compare(writer.witness.clone(), file.spec().path.clone());
        self.plan.audit(move || file.audit(writer.witness));
    }

    fn greedy<F: HotFile>(&mut self, file: Arc<F>, greedy: Greedy, view: View) {
        let (threads, habit) = match greedy {
            Greedy::Threads => (GREEDY_THREADS, Habit::KEEPS_OPEN),
            Greedy::Stream => (1, Habit::Streams),
        };
        // The greedy client is the last, so the numbers from its own upwards are free for its threads.
        for author in view.client..view.client + threads {
            let (file, root) = (file.clone(), view.root.clone());
            self.plan.program(view.client, Pace::Closed.of(&[(Kind::GreedyWrite, 1)]), move || {
                file.writer(root, author, habit)
            });
        }
        self.audit_hot_file(file, view);
    }
}
