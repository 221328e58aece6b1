//! Any plan, while administrators take, read and delete snapshots among its calls and faults.
//!
//! A snapshot must show the same whenever it is read: at once, after the servers have healed, and from any four of them.
//! That must be what the reference has at one instant of the command that took it. Once all are deleted, nothing is left.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use fastrand::Rng;
use sixfold_fs::snapshots::{self, Snapshot};
use sixfold_fs::{Client, Locking, Result};
use sixfold_protocol::access::Role;
use sixfold_protocol::id::Era;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::snapshot::{Frozen, agreed};
use sixfold_protocol::{InodeId, SET_SIZE};

use super::Run;
use super::bursts::Cue;
use crate::check::Picture;
use crate::dice::Dice;
use crate::fault::{Fault, some_of_set};
use crate::plan::{Plan, Scenario};
use crate::trace::Detail;
use crate::world::{Damage, NodeId, Stop};
use crate::{Report, Verdict};

/// Time for the servers to hear of a deletion, and to drop what it frees.
const FREED_WITHIN: Duration = Duration::from_secs(30);

pub(crate) fn run_snapshots(seed: u64, detail: Detail) -> Report {
    let mut rng = Rng::with_seed(seed.rotate_left(20)).fork();
    let mut plan = if rng.one_in(8) { Plan::for_popular_names(&mut rng) } else { Plan::draw(&mut rng) };
    if seed % 7 == 6 {
        plan = Plan::for_drives(&mut rng);
    }
    plan.sets = rng.usize(1..=2);
    plan.scenario = plan.sequel.take().filter(|_| rng.one_in(3)).unwrap_or(plan.scenario);
    // A thief with an administrator's or a server's credential may delete snapshots.
    if let Scenario::Attack(role) = &mut plan.scenario {
        *role = Role::Client.min(*role);
    }
    if let Scenario::Storm(faults) = &mut plan.scenario {
        let forgets = [Damage::Empty, Damage::Rollback, Damage::FlippedBits].map(Fault::Forget);
        faults.extend(rng.bool().then(|| rng.pick(&forgets)));
    }
    Run::new(plan, rng, detail).follow_script(Run::play_with_snapshots)
}

/// The administrators, and what they have seen.
pub(super) struct Album {
    admins: Vec<NodeId>,
    /// By era, the first picture that was read.
    pictures: BTreeMap<Era, (Snapshot, Picture)>,
    /// Those whose commands have returned, and that nobody has tried to delete.
    taken: Vec<Snapshot>,
    orders: u32,
    reporter: Sender<Outcome>,
    outcomes: Receiver<Outcome>,
}

enum Outcome {
    Taken(NodeId, Result<Snapshot>, Duration),
    Read(Snapshot, Result<Picture>),
}

impl Run {
    fn play_with_snapshots(&mut self) -> Verdict {
        self.set_up()?;
        let admins = (0..self.rng.usize(1..=2)).map(|_| self.world.add_node(None, Locking::Home)).collect();
        let (pictures, taken, (reporter, outcomes)) = (BTreeMap::new(), Vec::new(), channel());
        self.album = Some(Album { admins, pictures, taken, orders: 0, reporter, outcomes });
        self.run_bursts()?;
        self.pass(Duration::from_secs(2))?;
        self.check_progress()?;
        self.check_long_outage()?;
        self.check_healing()?;
        self.hear_admins()?;
        self.check_nothing_was_mended()?;
        let admin = self.world.add_node(None, Locking::Home);
        let listed = self.on(admin, async |client| snapshots::catalog(&client).await)?.snapshots;
        if let Some(lost) = self.album().taken.iter().find(|taken| !listed.contains(taken)) {
            return Err(format!("{lost:?} has been taken, and is not listed"));
        }
        self.check_all_six_keep(admin, &listed)?;
        self.check_any_four_show(&listed)?;
        self.check_deletion_frees(listed)?;
        self.check_durability()
    }

    fn album(&mut self) -> &mut Album {
        self.album.as_mut().expect("this run has snapshots")
    }

    /// Most fall among the calls of the burst that has just been handed out.
    pub(super) fn plan_snapshots(&mut self) {
        for _ in 0..self.album.as_ref().map_or(0, |_| self.rng.pick(&[0, 1, 1, 2])) {
            let span = if self.rng.one_in(4) { 1_000_000 } else { 30 * self.plan.network_micros };
            self.cues.book(self.world.now() + self.rng.micros(1..span), Cue::Snapshot);
        }
    }

    /// An administrator takes a snapshot, or reads or deletes one.
    pub(super) fn use_snapshots(&mut self) {
        let (dice, album) = (&mut self.rng, self.album.as_mut().expect("this run has snapshots"));
        let node = dice.pick(&album.admins);
        let Some(client) = self.world.client(node) else { return };
        let (reporter, old) = (album.reporter.clone(), dice.choice(0..album.taken.len()));
        album.orders += 1;
        let name = format!("{node}-{}", album.orders);
        match (dice.u32(..6), old) {
            (0, Some(old)) => {
                let era = album.taken.remove(old).era;
                self.world.tally.add("snapshots.deleted", 1);
                client.clone().spawn(async move { _ = snapshots::delete(&client, vec![era]).await });
            }
            (1, Some(old)) => client.clone().spawn(read(client, album.taken[old].clone(), reporter)),
            (choice, _) => client.clone().spawn(async move {
                let began = client.now();
                let taken = snapshots::take(&client, &name, false).await;
                _ = reporter.send(Outcome::Taken(node, taken.clone(), client.now() - began));
                if let (Ok(snapshot), 0..=3) = (taken, choice) {
                    read(client, snapshot, reporter).await;
                }
            }),
        }
    }

    pub(super) fn hear_admins(&mut self) -> Verdict {
        while let Some(outcome) = self.album.as_ref().and_then(|album| album.outcomes.try_recv().ok()) {
            let service = self.plan.scenario.service();
            match outcome {
                Outcome::Taken(node, Ok(snapshot), took) => {
                    self.world.note(format_args!("node {node} has taken {snapshot:?} in {took:?}"));
                    self.world.tally.add("snapshots.taken", 1);
                    self.album().taken.push(snapshot);
                }
                Outcome::Taken(node, Err(error), _) if service.writes_succeed && self.lost != Some(node) => {
                    return Err(format!("node {node} could not take a snapshot: {error}"));
                }
                Outcome::Read(snapshot, Ok(picture)) => self.compare_picture(snapshot, picture)?,
                // It is an error only if the volume answers, and says something wrong.
                Outcome::Read(snapshot, Err(error))
                    if self.album().taken.contains(&snapshot)
                        && (service.reads_succeed && !service.is_tied && self.lost.is_none()
                            || !matches!(Err(error.clone()).into(), crate::call::Ending::Failed(_))) =>
                {
                    return Err(format!("{snapshot:?} could not be read: {error}"));
                }
                Outcome::Taken(..) | Outcome::Read(..) => self.world.tally.add("snapshots.failed", 1),
            }
        }
        Ok(())
    }

    fn compare_picture(&mut self, snapshot: Snapshot, picture: Picture) -> Verdict {
        self.world.tally.add("snapshots.read", 1);
        if let Some((_, first)) = self.album().pictures.get(&snapshot.era) {
            return first
                .difference(&picture)
                .map_or(Ok(()), |it| Err(format!("{snapshot:?} has changed: {it}")));
        }
        let taker = snapshot.name.split('-').next().and_then(|node| node.parse().ok());
        let instant = self.world.cuts[&(taker.expect("it is named after its taker"), snapshot.era)];
        self.history.pictures.push((self.world.announced[&snapshot.era]..instant, picture.clone()));
        self.album().pictures.insert(snapshot.era, (snapshot, picture));
        Ok(())
    }

    fn check_all_six_keep(&mut self, admin: NodeId, listed: &[Snapshot]) -> Verdict {
        let inodes = self.world.inodes.iter().filter(|inode| !inode.is_counter());
        let all = Vec::from_iter(inodes.flat_map(|inode| listed.iter().map(|it| (it.era, *inode))));
        let differing = self.on(admin, async |client| {
            let deadline = client.now() + FREED_WITHIN;
            for (era, inode) in all {
                let mut found = Vec::new();
                for server in inode.set().servers() {
                    // A promise for an inode that a server has never stored is tidied last, after its peers' tombstones.
                    let mut frozen = Frozen::Unsettled;
                    while let Answer::Frozen(answer) = client.ask(server, Query::Frozen(inode, era)).await? {
                        frozen = *answer;
                        if frozen != Frozen::Unsettled || client.now() >= deadline {
                            break;
                        }
                        client.sleep(Duration::from_secs(1)).await;
                    }
                    found.push((server, frozen));
                }
                if agreed(&found, SET_SIZE).is_none() {
                    return Ok(Some(format!("the servers differ on inode {inode} in era {era}: {found:?}")));
                }
            }
            Ok(None)
        })?;
        differing.map_or(Ok(()), Err)
    }

    /// Each set is read without two of its servers, and then without two others.
    fn check_any_four_show(&mut self, listed: &[Snapshot]) -> Verdict {
        let orders = Vec::from_iter(
            (0..self.plan.sets).map(|set| some_of_set(set * SET_SIZE, SET_SIZE, &mut self.rng)),
        );
        for pair in [1..3, 3..5] {
            let away = Vec::from_iter(orders.iter().flat_map(|order| order[pair.clone()].to_vec()));
            away.iter().for_each(|server| self.world.stop(*server, Stop::Crash));
            let reader = self.world.add_read_only_node();
            for snapshot in listed {
                let era = snapshot.era;
                let picture = self.on(reader, async move |client| Picture::read(&client, era).await)?;
                self.compare_picture(snapshot.clone(), picture)?;
            }
            self.world.stop(reader, Stop::Crash);
            away.iter().for_each(|server| self.world.start(*server));
            self.check_healing()?;
        }
        Ok(())
    }

    fn check_deletion_frees(&mut self, listed: Vec<Snapshot>) -> Verdict {
        let admin = self.world.add_node(None, Locking::Home);
        let eras = listed.into_iter().map(|snapshot| snapshot.era).collect();
        self.on(admin, async |client| snapshots::delete(&client, eras).await)?;
        let deadline = self.world.now() + FREED_WITHIN;
        loop {
            self.pass(Duration::from_secs(1))?;
            let inodes = Vec::from_iter(self.world.inodes.iter().copied());
            match self.on(admin, async |client| first_with_history(&client, inodes).await)? {
                None => return self.check_healing(),
                Some(inode) if self.world.now() >= deadline => {
                    return Err(format!("inode {inode} still has kept versions"));
                }
                Some(_) => {}
            }
        }
    }

    fn on<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &mut self,
        node: NodeId,
        work: impl FnOnce(Client) -> F,
    ) -> std::result::Result<T, String> {
        let client = self.world.client(node).expect("the faults have stopped");
        let (work, (sender, done)) = (work(client.clone()), channel());
        client.spawn(async move { _ = sender.send(work.await) });
        self.run_until(|_| done.try_recv().ok())?.map_err(|error| format!("after the faults: {error}"))
    }
}

async fn read(client: Client, snapshot: Snapshot, reporter: Sender<Outcome>) {
    let picture = Picture::read(&client, snapshot.era).await;
    _ = reporter.send(Outcome::Read(snapshot, picture));
}

async fn first_with_history(client: &Client, inodes: Vec<InodeId>) -> Result<Option<InodeId>> {
    for inode in inodes {
        for server in inode.set().servers() {
            match client.ask(server, Query::Inspect(vec![inode])).await? {
                Answer::Inspected(copies) if copies.iter().all(|copy| !copy.has_history) => {}
                _ => return Ok(Some(inode)),
            }
        }
    }
    Ok(None)
}
