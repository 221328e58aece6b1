//! Which client runs which programs, and how fast. Every part works out the same cast, and takes the
//! clients that are its own.

mod farm_floor;
mod hot;
mod peak;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use crate::harness::Plan;
use crate::harness::pace::{Pace, Schedule};
use crate::programs::everyday::{self, Day};
use crate::programs::floor::{self, Floor};
use crate::programs::frames::{self, Shelf};
use crate::programs::log::Log;
use crate::programs::manifest::Manifest;
use crate::programs::own::{self, OwnFiles};
use crate::programs::paths::{self, Walker};
use crate::programs::published::{self, Published, Publisher};
use crate::programs::queues::{self, Mover, Queues};
use crate::programs::tree::{self, Tree};
use crate::programs::turns::{self, Taker};
use crate::site::{Site, View};
use crate::{Args, Workload};

const LONE_FILES: usize = 8;

struct Planner<'a> {
    args: &'a Args,
    site: &'a Site,
    plan: Plan,
}

pub(crate) fn plan(args: &Args, site: &Site) -> Result<Plan> {
    let mut planner = Planner { args, site, plan: Plan::default() };
    if let Some(index) = args.server {
        if args.workload == Workload::FarmFloor {
            planner.farm_floor_server(index)?;
        }
        return Ok(planner.plan);
    }
    let (clients, writers) = (args.clients(), args.writers());
    let pace = Pace::share_of(args.rate, clients);
    match args.workload {
        Workload::Lone => planner.own_files(0..clients, LONE_FILES, pace),
        Workload::Manifest => planner.hot_files::<Manifest>("manifest")?,
        Workload::Log => planner.hot_files::<Log>("log")?,
        Workload::Rotation => planner.rotated_log(0..clients, pace, Duration::from_secs(1)),
        Workload::Flock => planner.turns(0..clients, |_| pace.of(turns::FLOCK)),
        Workload::LockFile => planner.turns(0..clients, |_| pace.of(turns::LOCK_FILE)),
        Workload::Rename => planner.queues(0, 0..clients, pace),
        Workload::Publish => planner.one_published_name(),
        Workload::Frames => planner.frames(
            (site.views(0..writers), Pace::share_of(args.rate, writers)),
            (site.views(writers..clients), Pace::Closed),
        ),
        Workload::Peak => planner.peak(),
        Workload::Paths => planner.paths(pace),
        Workload::Smallfiles => planner.trees(0..clients),
        Workload::Everyday => planner.desks(0..clients),
        Workload::Floor => planner.floor(pace)?,
        Workload::FarmFloor => planner.farm_floor()?,
    }
    planner.plan.retain(|kind| args.only.is_empty() || args.only.contains(&kind));
    Ok(planner.plan)
}

impl Planner<'_> {
    fn own_files(&mut self, clients: Range<u32>, count: usize, pace: Pace) {
        let salt = self.site.salt("own");
        for view in self.site.views(clients) {
            let maker = view.clone();
            self.plan.fixture(move || OwnFiles::create(&maker, salt, count));
            self.plan.program(view.client, pace.of(own::MIX), move || OwnFiles::open(view, salt, count));
        }
    }

    fn queues(&mut self, group: u32, clients: Range<u32>, pace: Pace) {
        let queues =
            Arc::new(Queues::new(format!("farm-{group}").into(), self.site.salt("queues"), self.site.part));
        if let Some(View { root, .. }) = self.site.view(clients.start) {
            let queues = queues.clone();
            self.plan.fixture(move || queues.create(&root));
        }
        for view in self.site.views(clients.clone()) {
            let (client, mover) = (view.client, Mover::new(queues.clone(), view));
            let maker = mover.clone();
            self.plan.fixture(move || maker.create());
            self.plan.program(client, pace.of(queues::MIX), move || Ok(mover));
        }
        if let Some(View { witness, .. }) = self.site.views(clients).next() {
            self.plan.audit(move || queues.audit(&witness));
        }
    }

    fn turns(&mut self, clients: Range<u32>, schedule: impl Fn(u32) -> Schedule) {
        if let Some(view) = self.site.view(clients.start) {
            let maker = Taker::new(view, clients.clone());
            self.plan.fixture(move || maker.create());
        }
        for view in self.site.views(clients.clone()) {
            let (client, taker) = (view.client, Taker::new(view, clients.clone()));
            self.plan.program(client, schedule(client), move || Ok(taker));
        }
    }

    fn one_published_name(&mut self) {
        let published =
            Arc::new(Published::new(self.site.salt("published"), self.site.part, 1, self.args.drafts));
        if let Some(View { root, witness, .. }) = self.site.view(0) {
            let (maker, auditor) = (published.clone(), published.clone());
            self.plan.fixture(move || maker.create(&root));
            self.plan.audit(move || auditor.audit(&witness));
        }
        let writers = self.args.writers();
        for view in self.site.views(0..self.args.clients()) {
            let schedule = match view.client < writers {
                true => Pace::share_of(self.args.rate, writers).of(published::WRITING),
                false => Pace::steady(hot::READS_PER_SECOND).of(published::READING),
            };
            let (client, publisher) = (view.client, Publisher { published: published.clone(), view });
            self.plan.program(client, schedule, move || Ok(publisher));
        }
    }

    fn frames(
        &mut self,
        (writers, writing): (impl Iterator<Item = View>, Pace),
        (readers, reading): (impl Iterator<Item = View>, Pace),
    ) {
        let (shelf, salt) = (Arc::new(Shelf::default()), self.site.salt("frames"));
        for view in writers {
            let (client, writer) = (view.client, frames::Writer::new(shelf.clone(), view, salt));
            let maker = writer.clone();
            self.plan.fixture(move || maker.create());
            self.plan.program(client, writing.of(frames::WRITING), move || Ok(writer));
        }
        for (index, view) in readers.enumerate() {
            let (client, reader) = (view.client, frames::Reader::new(shelf.clone(), view, index));
            self.plan.program(client, reading.of(frames::READING), move || Ok(reader));
        }
    }

    fn paths(&mut self, pace: Pace) {
        if let Some(View { witness, .. }) = self.site.view(0) {
            self.plan.fixture(move || Walker::create(&witness));
        }
        for View { client, root, .. } in self.site.views(0..self.args.clients()) {
            self.plan.program(client, pace.of(paths::MIX), move || Ok(Walker::new(&root)));
        }
    }

    fn trees(&mut self, clients: Range<u32>) {
        for view in self.site.views(clients) {
            let (client, tree) = (view.client, Tree::new(view, self.site.salt("tree")));
            self.plan.program(client, Pace::Closed.of(tree::MIX), move || Ok(tree));
        }
    }

    fn desks(&mut self, clients: Range<u32>) {
        let salt = self.site.salt("desk");
        for view in self.site.views(clients) {
            self.plan.program(view.client, Pace::Closed.of(everyday::MIX), move || Ok(Day::new(view, salt)));
        }
    }

    fn floor(&mut self, pace: Pace) -> Result<()> {
        ensure!(self.site.part.count == 1, "floor measures one machine, and cannot run in parts");
        let (directory, count) = (self.site.roots()[0].join("servers"), self.args.writers());
        let writers = Arc::new(Mutex::new(Vec::new()));
        for client in 0..count {
            let writers = writers.clone();
            self.plan.program(client, pace.of(floor::MIX), move || {
                writers.lock().pop().context("too few connections")
            });
        }
        self.plan.fixture(move || Floor::start(&directory, count).map(|started| *writers.lock() = started));
        Ok(())
    }
}
