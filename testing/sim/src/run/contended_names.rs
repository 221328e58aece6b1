//! Runs in which many clients want one name.
//!
//! The other runs spread their calls over a dozen names, so a name's queue is seldom two long. In the first run here, bursts of
//! every kind of call meet on two names. In the second, up to 40 clients replace one name as fast as they can. In the
//! third, crowds and lone holders have a directory in turn, amid all the faults.

#[cfg(test)]
mod staged;

use std::time::Duration;

use sixfold_fs::Rename;
use sixfold_fs::inode::Kind;
use sixfold_protocol::timing::ALONE_AFTER;

use super::Run;
use super::bursts::{CONTENDERS_MAX, Cue};
use crate::Verdict;
use crate::call::{Call, Handle, Place};
use crate::check::Service;
use crate::dice::Dice;
use crate::fault::Fault;
use crate::history::Caller;
use crate::plan::Scenario;

/// How often each client of a crowd replaces the name.
const REPLACES_EACH: u8 = 4;
const READERS: usize = 2;
/// A client that makes and removes so many files alone is given its directory's lock.
const LONE_FILES: u8 = 6;

/// What a crowd has been through.
#[derive(Debug, Default)]
struct Rush {
    /// The clients, in the order in which their replaces ended.
    winners: Vec<usize>,
    longest_lookup: Duration,
}

impl Run {
    pub(super) fn play_contended_names(&mut self) -> Verdict {
        self.set_up_for_everybody()?;
        self.run_bursts()?;
        self.check_aftermath()
    }

    /// Each crowd may find a directory's lock with a client that has just had the directory to itself.
    pub(super) fn play_busy_directories(&mut self) -> Verdict {
        self.set_up_for_everybody()?;
        for _ in 0..3 {
            if self.rng.bool() {
                self.work_alone()?;
            }
            // The others send errands only for names that they find contended.
            for node in self.world.servers()..self.world.nodes() {
                if let Some(client) = self.world.client(node).filter(|_| !self.rng.one_in(4)) {
                    self.workload.known[..3].iter().for_each(|dir| client.note_crowd(dir.inode));
                }
            }
            self.run_bursts()?;
        }
        self.check_aftermath()
    }

    fn set_up_for_everybody(&mut self) -> Verdict {
        self.set_up()?;
        for dir in self.workload.known.clone() {
            self.probe(self.tasks[0].node, Call::SetMode(dir, 0o777), Service::PROMPT)?;
        }
        Ok(())
    }

    fn work_alone(&mut self) -> Verdict {
        self.pass(2 * ALONE_AFTER.least())?;
        let node = self.rng.usize(self.world.servers()..self.world.nodes());
        let place = Place { dir: self.workload.known[self.rng.usize(1..=2)], letter: b'o' };
        for _ in 0..LONE_FILES {
            for call in [Call::Create(place, self.workload.tag(), Kind::File), Call::Unlink(place)] {
                self.probe(node, call, Service::TIED)?;
            }
        }
        let holds = self.world.client(node).is_some_and(|client| client.is_ours(place.dir.inode));
        self.world.tally.add("world.lone_holders", holds.into());
        Ok(())
    }

    /// In half the runs, a few clients are lost in the middle, and perhaps a server.
    pub(super) fn play_crowd_of_replacers(&mut self) -> Verdict {
        let elsewhere = self.rng.pick(&[0, 1, 2]);
        let (name, mut drafts) = self.prepare_drafts(elsewhere)?;
        let mut lost = Vec::new();
        if self.plan.scenario != Scenario::Calm {
            lost.extend(
                (0..self.rng.usize(1..=3)).map(|_| self.rng.usize(self.world.servers()..self.world.nodes())),
            );
            lost.extend(self.rng.one_in(3).then(|| self.rng.usize(..self.world.servers())));
        }
        for &node in &lost {
            let (wait, fault) =
                (self.rng.micros(200..40 * self.plan.disk_micros), self.rng.pick(Fault::LOSSES));
            self.cues.book(self.world.now() + wait, Cue::Strike(fault, node));
        }
        if self.rng.one_in(3) && drafts.len() <= CONTENDERS_MAX {
            drafts[0].fill(Call::Unlink(name));
        }
        self.rush(name, drafts, &lost)?;
        self.check_aftermath()
    }

    /// Makes the popular name, and the files that each client will rename over it. Of every two clients, so many have theirs
    /// `elsewhere`, in another directory.
    fn prepare_drafts(&mut self, elsewhere: usize) -> Result<(Place, Vec<Vec<Call>>), String> {
        self.plan.tasks_per_client = 1;
        self.set_up()?;
        let name = Place { dir: self.workload.known[1], letter: b'!' };
        self.create(name, Kind::File)?;
        let own = self.create(Place { dir: Handle::ROOT, letter: b'!' }, Kind::Directory)?;
        let mut letters = (b'0'..=u8::MAX).filter(|letter| !letter.is_ascii_lowercase());
        let mut drafts = vec![Vec::new(); self.tasks.len()];
        for (task, drafts) in drafts.iter_mut().enumerate() {
            for letter in letters.by_ref().take(REPLACES_EACH.into()) {
                let draft = Place { dir: if task % 2 < elsewhere { own } else { name.dir }, letter };
                let create = Call::Create(draft, self.workload.tag(), Kind::File);
                self.probe(self.tasks[task].node, create, Service::PROMPT)?;
                drafts.push(Call::Rename(draft, name, Rename::Replace));
            }
        }
        Ok((name, drafts))
    }

    /// Has each client make its `calls` one after another, while the first few also keep looking the `name` up. Returns once the
    /// `lost` nodes are back.
    fn rush(&mut self, name: Place, mut calls: Vec<Vec<Call>>, lost: &[usize]) -> Result<Rush, String> {
        let (clients, mut rush) = (calls.len(), Rush::default());
        let (mut began, mut last_win) = (vec![None; clients + READERS], self.world.now());
        while calls.iter().any(|calls| !calls.is_empty()) || began.iter().any(Option::is_some) {
            let is_on = calls.iter().any(|calls| !calls.is_empty());
            for (id, began) in began.iter_mut().enumerate() {
                let (task, node, now) =
                    (self.tasks.len() + id, self.tasks[id % clients].node, self.world.now());
                if self.history.is_running(task) {
                    continue;
                }
                match began.take() {
                    Some(_) if id < clients => {
                        rush.winners.push(id);
                        last_win = now;
                    }
                    Some(began) => rush.longest_lookup = rush.longest_lookup.max(now - began),
                    None => {}
                }
                let has_more = calls.get(id).map_or(is_on, |calls| !calls.is_empty());
                if has_more && self.world.client(node).is_some() {
                    let call = calls.get_mut(id).and_then(Vec::pop).unwrap_or(Call::Lookup(name));
                    let service = match lost {
                        [] => Service::PROMPT,
                        _ if lost.contains(&node) => Service::TIED,
                        _ => Service::DELAYED,
                    };
                    self.history.begin(
                        &mut self.world,
                        Caller { task, node, service, referenced: false },
                        call,
                    );
                    *began = Some(now);
                }
            }
            // The readers slow down while a lost client holds everybody up, or they would fill the history.
            let pause = Duration::from_micros(self.plan.network_micros / 2);
            self.pass(pause.max((self.world.now() - last_win) / 8))?;
        }
        self.run_until(|run| (run.cues.next_time() == Duration::MAX).then_some(()))?;
        Ok(rush)
    }

    /// Without faults, only a deadlock could make anybody wait so long for an intent that it aborts the transaction.
    fn check_aborts(&mut self) -> Verdict {
        if self.plan.scenario == Scenario::Calm {
            let of_servers = (0..self.world.servers()).map(|node| self.world.server(node).stats().client);
            let mut all = Vec::from_iter(of_servers);
            all.extend((0..self.world.nodes()).filter_map(|node| Some(self.world.client(node)?.stats())));
            if all.iter().any(|stats| stats.transactions_aborted > 0) {
                return Err("a transaction was aborted, although no fault has struck".into());
            }
        }
        Ok(())
    }

    fn check_aftermath(&mut self) -> Verdict {
        self.check_aborts()?;
        self.world.tally.add("world.contended_names", 1);
        self.check_progress()?;
        self.check_healing()?;
        self.check_durability()
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;
    use sixfold_fs::Locking;

    use super::*;
    use crate::Detail;
    use crate::plan::Plan;

    const CLIENTS: usize = 40;

    /// A run of forty clients, without faults.
    fn crowd(seed: u64, lockings: impl Fn(usize) -> Locking) -> Run {
        let mut rng = Rng::with_seed(seed).fork();
        let (scenario, lockings) = (Scenario::Calm, (0..CLIENTS).map(lockings).collect());
        let (network_micros, disk_micros, cache_bytes) = (400, 1000, 64 << 20);
        let drawn = Plan::for_crowd_of_replacers(&mut rng);
        // With two sets, the first calls would also measure how the clients connect to the second.
        let plan = Plan { scenario, sets: 1, lockings, network_micros, disk_micros, cache_bytes, ..drawn };
        Run::new(plan, rng, Detail::Silent)
    }

    /// Has forty clients replace one name, and gives how that went and how many log entries the name's directory took.
    fn rush(seed: u64, lockings: impl Fn(usize) -> Locking, elsewhere: usize) -> (Rush, u64) {
        let mut outcome = Default::default();
        let report = crowd(seed, lockings).follow_script(|run| {
            let (name, drafts) = run.prepare_drafts(elsewhere)?;
            let last_entry = |run: &mut Run| {
                let node = run.tasks[0].node;
                run.probe(node, Call::SetMode(name.dir, 0o755), Service::PROMPT).unwrap();
                run.world.client(node).unwrap().seen(name.dir.inode).unwrap()
            };
            let before = last_entry(run);
            outcome = (run.rush(name, drafts, &[])?, last_entry(run) - before);
            run.check_aftermath()
        });
        assert_eq!(report.verdict, Ok(()), "seed {seed}");
        outcome
    }

    /// The most replaces that ended while one client waited for its own.
    fn longest_wait(rush: &Rush) -> usize {
        let waits = |client| rush.winners.split(move |it| *it == client).take(REPLACES_EACH.into());
        (0..CLIENTS).flat_map(waits).map(<[usize]>::len).max().unwrap()
    }

    #[test]
    fn forty_replacers_share_log_entries_and_take_turns_and_hold_no_reader_up() {
        for (seed, elsewhere) in (0..).zip([0, 1, 2].repeat(3)) {
            let (rush, entries) = rush(seed, |_| Locking::Home, elsewhere);
            let (replaces, wait, lookup) = (rush.winners.len(), longest_wait(&rush), rush.longest_lookup);
            println!(
                "{elsewhere} in 2 from elsewhere: {replaces} in {entries} entries, {wait} passed one, a lookup took {lookup:?}"
            );
            // Each replace writes to the directory twice, for its place and for its vote.
            assert!(entries < replaces as u64 && wait <= 2 * CLIENTS && lookup < Duration::from_millis(20));
        }
    }

    #[test]
    fn eager_holders_among_the_replacers_starve_nobody() {
        for (seed, (one_in, elsewhere)) in
            (0..).zip([1, 2, 10].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]))
        {
            let locking = |client| if client % one_in == 0 { Locking::Eager } else { Locking::Home };
            let (rush, entries) = rush(seed, locking, elsewhere);
            let (replaces, wait, lookup) = (rush.winners.len(), longest_wait(&rush), rush.longest_lookup);
            println!(
                "1 in {one_in} eager, {elsewhere} in 2 from elsewhere: {replaces} in {entries} entries, {wait} passed one, a lookup took {lookup:?}"
            );
            assert!(wait <= 2 * CLIENTS);
        }
    }

    /// The first `movers` clients rename the popular name onto a name of their own, in this way. Each does so four times, with
    /// pauses. Until they have all finished, every other client makes a file and renames it over the popular name, again and
    /// again. Fails if too many replaces end during any one rename.
    fn move_among_replacers(run: &mut Run, elsewhere: usize, movers: usize, how: Rename) -> Verdict {
        const PASSED_MAX: usize = 3 * CLIENTS;
        let (name, drafts) = run.prepare_drafts(elsewhere)?;
        let (mut replaces, mut moves_left, mut most) = (0, vec![4; movers], 0);
        // For each client, whether it is in a rename, and how many replaces had ended when its present call or pause began.
        let mut clients = [(false, 0); CLIENTS];
        let is_busy = |run: &Run, id| run.history.is_running(CLIENTS + id);
        while moves_left.iter().any(|left| *left > 0) || (0..CLIENTS).any(|id| is_busy(run, id)) {
            for (id, (is_renaming, since)) in clients.iter_mut().enumerate() {
                most = most.max(if *is_renaming { replaces - *since } else { 0 });
                if most > PASSED_MAX {
                    return Err(format!("over {PASSED_MAX} replaces have passed a rename of client {id}"));
                }
                let Call::Rename(own, ..) = drafts[id][0] else { unreachable!() };
                if is_busy(run, id) {
                    continue;
                }
                let has_renamed = std::mem::take(is_renaming);
                if has_renamed {
                    replaces += usize::from(id >= movers);
                    moves_left.get_mut(id).into_iter().for_each(|left| *left -= 1);
                    *since = replaces;
                }
                let call = match moves_left.get(id) {
                    None if moves_left.iter().all(|left| *left == 0) => continue,
                    None if has_renamed => Call::Create(own, run.workload.tag(), Kind::File),
                    None => Call::Rename(own, name, Rename::Replace),
                    Some(1..) if replaces - *since >= CLIENTS / 2 => Call::Rename(name, own, how),
                    Some(_) => continue,
                };
                (*is_renaming, *since) = (matches!(call, Call::Rename(..)), replaces);
                let (task, node) = (CLIENTS + id, run.tasks[id].node);
                let caller = Caller { task, node, service: Service::PROMPT, referenced: false };
                run.history.begin(&mut run.world, caller, call);
            }
            run.pass(Duration::from_micros(200))?;
        }
        println!("{how:?} by {movers}, {elsewhere} in 2 from elsewhere: {most} of {replaces} passed one");
        run.check_aborts()
    }

    /// A mover is worst off if it must take the directory's lock between its lookup and its vote, or if the replacers must.
    fn check_movers(how: Rename) {
        use Locking::{Eager, Home, PerOp};
        let cases = [(PerOp, Home, 0), (Home, Eager, 1), (Home, Home, 1)];
        for (movers, (mover, replacer, elsewhere)) in
            [1, 6].into_iter().flat_map(|it| cases.map(|case| (it, case)))
        {
            let run = crowd(elsewhere as u64, |client| if client < movers { mover } else { replacer });
            let report = run.follow_script(|run| move_among_replacers(run, elsewhere, movers, how));
            assert_eq!(report.verdict, Ok(()), "{movers} {mover:?} among {replacer:?}");
        }
    }

    #[test]
    fn a_rename_away_gets_its_turn_among_replacers_that_never_stop() {
        check_movers(Rename::Replace);
    }

    #[test]
    fn an_exchange_gets_its_turn_among_replacers_that_never_stop() {
        check_movers(Rename::Exchange);
    }
}
