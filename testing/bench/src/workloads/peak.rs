//! The whole studio at once. The clients work in groups, each with a hot manifest, a hot log and its own
//! queue directories, and a group's programs burst together. The library is shared by all.

use std::ops::Range;

use rand::Rng;

use super::Planner;
use super::hot::{Cast, share};
use crate::harness::pace::Pace;
use crate::programs::content::Salt;
use crate::programs::library::{self, Library};
use crate::programs::log::Log;
use crate::programs::manifest::Manifest;
use crate::site::View;

const GROUP: u32 = 40;
/// One client in this many watches its group's manifest, and another its log.
const WATCHER_EVERY: u32 = 10;
const OWN_FILES: usize = 2;

// Operations a second for the average client, bursts included. With 600 clients they make 20,000 small
// writes (14,400 on hot files, and 70% of `OWN`) and 5,000 renames (90% of `QUEUES`).
const CLIENT: f64 = 150.0;
const HOT_WRITES: f64 = 12.0;
const WATCHING: f64 = 2.0;
const OWN: f64 = 40.0 / 3.0;
const QUEUES: f64 = 250.0 / 27.0;
const SEARCHING: f64 = 80.0;
const FRAMES: f64 = 0.005;
const READING: f64 = CLIENT - 2.0 * (HOT_WRITES + WATCHING + FRAMES) - OWN - QUEUES - SEARCHING;

impl Planner<'_> {
    pub(super) fn peak(&mut self) {
        let clients = self.args.clients();
        let scale = self.args.rate.map_or(1.0, |rate| f64::from(rate) / f64::from(clients) / CLIENT);
        let groups = ((clients + GROUP / 2) / GROUP).max(1);
        let mut phases = Salt(self.args.seed).stream();
        for group in 0..groups {
            let burst_phase = Some(phases.random());
            let pace = |rate: f64| Pace::Open { per_second: rate * scale, burst_phase };
            self.group(group, share(0..clients, group, groups), pace);
        }

        let salt = self.site.salt("library");
        for directory in 0..library::DIRECTORIES {
            if let Some(View { root, .. }) = self.site.view(directory as u32 % clients) {
                self.plan.fixture(move || Library::new(&root, salt).create_directory(directory));
            }
        }

        // A reader gets its frames from the writers of its own part, so each part has some of both.
        let local: Vec<View> = self.site.views(0..clients).collect();
        let pairs = local.len().div_ceil(GROUP as usize);
        let pace = Pace::steady(FRAMES * scale * local.len() as f64 / pairs as f64);
        let spread = |views: Vec<View>| views.into_iter().step_by(GROUP as usize);
        self.frames((spread(local.clone()), pace), (spread(local.into_iter().rev().collect()), pace));
    }

    fn group(&mut self, group: u32, clients: Range<u32>, pace: impl Fn(f64) -> Pace) {
        let size = clients.end - clients.start;
        let watchers = size.div_ceil(WATCHER_EVERY);
        let cast = |first_watcher: u32| Cast {
            writers: clients.clone(),
            writing: pace(HOT_WRITES),
            watchers: first_watcher..first_watcher + watchers,
            watching: pace(WATCHING * f64::from(size) / f64::from(watchers)),
        };
        self.hot_file::<Manifest>("manifest", group, cast(clients.start));
        self.hot_file::<Log>("log", group, cast(clients.end - watchers));
        self.own_files(clients.clone(), OWN_FILES, pace(OWN));
        self.queues(group, clients.clone(), pace(QUEUES));
        for view in self.site.views(clients) {
            for (mix, rate) in [(library::SEARCHING, SEARCHING), (library::READING, READING)] {
                let library = Library::new(&view.root, self.site.salt("library"));
                self.plan.program(mix, pace(rate), move || Ok(library));
            }
        }
    }
}
