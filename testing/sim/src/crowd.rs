//! Hundreds of programs at once, on servers that take time over each message.
//!
//! The seeds have a few callers, and servers that are infinitely quick, so nothing in them ever queues. These
//! tests are about what queues do. They have too many calls at once for the search in `check`, so each
//! program checks its own answers.

mod gates;
mod jams;
mod overloads;

use std::sync::mpsc::Receiver;
use std::time::Duration;

use bytes::Bytes;
use rayon::prelude::*;
use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Error, LogError, Rename, Result};
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{InodeId, SET_SIZE};

use crate::harness::{Farm, LINE, MILLISECOND, SECOND, create};
use crate::world::{Damage, NodeId, Stop};

const ROUTINES: [Routine; 4] = [Routine::Append, Routine::Append, Routine::Follow, Routine::Publish];

/// What a program does again and again.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Routine {
    /// Adds a line to the log that all share.
    Append,
    /// Reads that log.
    Follow,
    /// Makes a file in a directory that all share, writes it, and moves it to another.
    Publish,
}

struct Program {
    node: NodeId,
    routine: Routine,
    /// How many have ended.
    done: usize,
    /// Where the result of its present routine will arrive.
    under_way: Option<Receiver<Result<()>>>,
}

/// A routine that has ended.
struct Ended {
    routine: Routine,
    result: Result<()>,
}

/// A farm whose programs each begin a routine as soon as the last has ended.
struct Crowd {
    farm: Farm,
    programs: Vec<Program>,
    log: InodeId,
    dirs: [InodeId; 2],
    begun: u64,
    ended: Vec<Ended>,
}

impl Crowd {
    /// One set, and clients that each have a program for each of `routines`.
    fn new(clients: usize, routines: &[Routine]) -> Self {
        let mut farm = Farm::unseeded();
        let nodes: Vec<_> = (0..clients).map(|_| farm.idle_mount()).collect();
        let programs = nodes
            .iter()
            .flat_map(|&node| {
                routines.iter().map(move |&routine| Program { node, routine, done: 0, under_way: None })
            })
            .collect();
        let (log, dirs) = (InodeId::ROOT, [InodeId::ROOT; 2]);
        let mut crowd = Self { farm, programs, log, dirs, begun: 0, ended: Vec::new() };
        crowd.rest();
        let mut make = |name: &'static str, kind| {
            crowd
                .farm
                .answer(SET_SIZE, async move |client| create(&client, InodeId::ROOT, name, kind).await)
                .unwrap()
        };
        let made = (make("log", Kind::File), ["new", "done"].map(|name| make(name, Kind::Directory)));
        (crowd.log, crowd.dirs) = made;
        crowd
    }

    /// Three clients that append, the first of which could not reach any server until now.
    fn after_lost_packets() -> Self {
        let mut crowd = Self::new(3, &[Routine::Append]);
        let unheard = Vec::from_iter((0..SET_SIZE).map(|server| (SET_SIZE, server)));
        crowd.work(SECOND / 2);
        crowd.farm.world.network.block(&unheard);
        crowd.work(1200 * MILLISECOND);
        crowd.farm.world.network.unblock(&unheard);
        crowd
    }

    /// Keeps every program busy for `time`.
    fn work(&mut self, time: Duration) {
        let end = self.farm.world.now() + time;
        while self.farm.world.now() < end {
            for index in 0..self.programs.len() {
                if self.programs[index].under_way.is_none() {
                    self.begin(index);
                }
            }
            self.pass_a_moment();
        }
    }

    fn begin(&mut self, index: usize) {
        self.begun += 1;
        let (Program { node, routine, .. }, log, [new, done]) = (&self.programs[index], self.log, self.dirs);
        let (routine, name) = (*routine, Bytes::from(self.begun.to_string()));
        let answered = self.farm.start(*node, async move |client| match routine {
            Routine::Append => client.append(log, LINE).await.map(drop),
            Routine::Follow => client.read(log, 0, LINE.len()).await.map(drop),
            Routine::Publish => {
                let file = create(&client, new, name.clone(), Kind::File).await?;
                client.write(file, 0, LINE).await?;
                client.rename(new, name.clone(), done, name, Rename::Replace).await
            }
        });
        self.programs[index].under_way = Some(answered);
    }

    /// Waits until servers that have just started are serving.
    fn rest(&mut self) {
        self.farm.pass(2 * LEASE_MAX);
    }

    fn pass_a_moment(&mut self) {
        self.farm.pass(10 * MILLISECOND);
        for Program { routine, done, under_way, .. } in &mut self.programs {
            let Some(answered) = under_way else { continue };
            if let Ok(result) = answered.try_recv() {
                self.ended.push(Ended { routine: *routine, result });
                (*done, *under_way) = (*done + 1, None);
            }
        }
    }

    /// Lets the routines that are under way end. None may have failed, and each append must have happened once.
    fn finish(&mut self) {
        let limit = self.farm.world.now() + 300 * SECOND;
        while self.programs.iter().any(|program| program.under_way.is_some()) {
            assert!(self.farm.world.now() < limit, "routines hang");
            self.pass_a_moment();
        }
        let errors: Vec<&Error> = self.ended.iter().filter_map(|ended| ended.result.as_ref().err()).collect();
        assert!(errors.is_empty(), "{} routines failed, the first with: {}", errors.len(), errors[0]);
        let (log, appends) = (self.log, self.ended.iter().filter(|it| it.routine == Routine::Append).count());
        let size = self.farm.answer(SET_SIZE, async move |client| client.stat(log).await).unwrap().size;
        assert_eq!(size as usize, appends * LINE.len());
    }

    /// Ends every node, and adds up one of their counts.
    fn count(mut self, name: &str) -> u64 {
        (0..self.farm.world.nodes()).for_each(|node| self.farm.world.stop(node, Stop::Crash));
        self.farm.world.tally.counts().find(|(counted, _)| *counted == name).expect("a count of that name").1
    }

    fn slow_down_servers(&mut self, message_time: Duration) {
        (0..SET_SIZE).for_each(|server| self.farm.world.slow_down(server, message_time));
    }

    /// Pauses the log's home, and says for each program whether it ends a routine in the next second.
    fn gets_past_a_paused_home(&mut self) -> Vec<bool> {
        self.farm.world.pause(self.log.group().homes()[0]);
        // What it had answered already is still on its way.
        self.work(20 * MILLISECOND);
        let before: Vec<usize> = self.programs.iter().map(|program| program.done).collect();
        self.work(980 * MILLISECOND);
        self.programs.iter().zip(before).map(|(program, before)| program.done > before).collect()
    }

    /// Appends a line, and returns the error and how long that took.
    fn fail_to_append(&mut self) -> (Error, Duration) {
        let (log, began) = (self.log, self.farm.world.now());
        let error =
            self.farm.answer(SET_SIZE, async move |client| client.append(log, LINE).await).unwrap_err();
        (error, self.farm.world.now() - began)
    }
}

#[test]
fn a_long_overload_slows_every_program_down_and_fails_none() {
    let mut crowd = Crowd::new(60, &ROUTINES.repeat(4));
    crowd.slow_down_servers(MILLISECOND);
    crowd.work(120 * SECOND);
    assert!(crowd.programs.iter().all(|program| program.done > 0), "a program has starved");
    crowd.finish();
}

#[test]
fn a_forwarded_request_that_is_late_again_and_again_keeps_waiting() {
    let mut crowd = Crowd::new(60, &[Routine::Append, Routine::Append, Routine::Follow].repeat(16));
    crowd.slow_down_servers(MILLISECOND);
    crowd.work(240 * SECOND);
    crowd.finish();
}

/// The first home is silent for seconds. A second that was would make an outage.
#[test]
fn a_crowd_that_swamps_one_home_does_not_swamp_the_next() {
    let mut crowd = Crowd::new(60, &[Routine::Append, Routine::Append, Routine::Follow].repeat(32));
    crowd.slow_down_servers(MILLISECOND);
    crowd.work(150 * SECOND);
    crowd.finish();
}

/// The pings alone take over half of each server's time.
#[test]
fn a_crowd_on_many_clients_does_not_keep_a_set_busy_after_it_has_stopped() {
    let mut crowd = Crowd::new(180, &[Routine::Append, Routine::Append, Routine::Follow].repeat(8));
    crowd.slow_down_servers(MILLISECOND);
    crowd.work(30 * SECOND);
    crowd.finish();
}

/// A lost home has closed the window down, and a dead holder then keeps the first calls waiting.
#[test]
fn calls_that_wait_for_another_client_keep_no_credit_from_the_rest() {
    let mut crowd = Crowd::new(2, &[]);
    let (log, holder, waiter) = (crowd.log, SET_SIZE, SET_SIZE + 1);
    let append = move |client: Client| async move { client.append(log, LINE).await };
    let home = log.group().homes()[0];
    crowd.farm.world.client(waiter).unwrap().connect(log.set());
    crowd.rest();
    crowd.farm.world.pause(home);
    let failed_over = crowd.farm.start(waiter, append);
    crowd.work(SECOND);
    assert!(matches!(failed_over.try_recv(), Ok(Ok(_))));
    crowd.farm.world.resume(home);
    crowd.rest();
    let other = crowd
        .farm
        .answer(SET_SIZE, async |client| create(&client, InodeId::ROOT, "other", Kind::File).await)
        .unwrap();
    crowd.farm.start(waiter, async move |client| client.append(other, LINE).await);
    crowd.work(3 * SECOND);
    crowd.farm.answer(SET_SIZE, async move |client| {
        client.advise_lock(log);
        append(client).await.unwrap()
    });
    crowd.farm.world.pause(holder);
    let held_up = Vec::from_iter((0..20).map(|_| crowd.farm.start(waiter, append)));
    crowd.work(10 * MILLISECOND);
    let passing = crowd.farm.start(waiter, async move |client| client.append(other, LINE).await);
    crowd.work(50 * MILLISECOND);
    assert!(matches!(passing.try_recv(), Ok(Ok(_))) && held_up.iter().all(|call| call.try_recv().is_err()));
    assert!(crowd.farm.world.client(waiter).unwrap().stats().throttled > 0, "the window was never full");
}

#[test]
fn a_client_with_hundreds_of_forwarded_requests_gets_past_a_paused_home_within_a_second() {
    let mut crowd = Crowd::new(4, &[Routine::Append; 250]);
    crowd.work(SECOND / 4);
    assert!(!crowd.gets_past_a_paused_home().contains(&false));
    crowd.finish();
}

#[test]
fn an_overload_ends_no_healthy_lease() {
    assert_overload_ends_no_lease([4, 3]);
}

#[test]
fn an_overload_ends_no_healthy_lease_wherever_the_directories_have_their_homes() {
    (0..SET_SIZE * SET_SIZE)
        .into_par_iter()
        .for_each(|pair| assert_overload_ends_no_lease([pair / SET_SIZE, pair % SET_SIZE]));
}

/// The two shared directories have these `homes`, and the log has server 0.
fn assert_overload_ends_no_lease(homes: [usize; 2]) {
    let mut crowd = Crowd::new(60, &ROUTINES);
    let mut dirs = (0..).map(|name| {
        let name = format!("{name}");
        crowd
            .farm
            .answer(SET_SIZE, async |client| create(&client, InodeId::ROOT, name, Kind::Directory).await)
            .unwrap()
    });
    let dirs = homes.map(|home| dirs.find(|dir| dir.group().homes()[0] == home).unwrap());
    crowd.dirs = dirs;
    crowd.slow_down_servers(MILLISECOND);
    crowd.work(40 * SECOND);
    crowd.finish();
    assert_eq!(crowd.count("server.revocations"), 0, "healthy holders have lost grants");
}

/// The log's home has by far the longest queue, but its work would only swamp the next.
#[test]
fn an_overload_has_no_server_passed_over() {
    let hot_log = [Routine::Append, Routine::Append, Routine::Follow].repeat(8);
    let loads = [(60, &ROUTINES[..]), (60, &hot_log), (20, &ROUTINES.repeat(4)), (180, &hot_log[..3])];
    let message_times = [MILLISECOND, MILLISECOND / 2, MILLISECOND / 5];
    crate::harness::on_cases((loads.len() * message_times.len()) as u64, |case| {
        let (clients, routines) = loads[case as usize % loads.len()];
        let mut crowd = Crowd::new(clients, routines);
        crowd.slow_down_servers(message_times[case as usize / loads.len()]);
        crowd.work(8 * SECOND);
        crowd.finish();
        let reports = |server| crowd.farm.world.server(server).stats().replica.lag_reports;
        match (0..SET_SIZE).map(reports).sum::<u64>() {
            0 => Ok(()),
            reports => Err(format!("{reports} reports")),
        }
    });
}

#[test]
fn slow_disks_abort_no_transaction() {
    let mut crowd = Crowd::new(60, &ROUTINES);
    (0..SET_SIZE).for_each(|server| crowd.farm.world.drive(server).slow_down(500 * MILLISECOND));
    crowd.work(30 * SECOND);
    crowd.finish();
    assert_eq!(crowd.count("client.transactions_aborted"), 0);
}

#[test]
fn a_call_ends_even_if_its_servers_answer_and_their_disks_hang() {
    let mut crowd = Crowd::new(1, &[]);
    (0..2).for_each(|server| crowd.farm.world.drive(server).slow_down(1000 * SECOND));
    // The first is cut short, and the second waits for a lock that the two cannot grant.
    for _ in 0..2 {
        let (error, took) = crowd.fail_to_append();
        assert!(
            matches!(error, Error::Log(LogError::Stalled(_)) | Error::Log(LogError::Unknown { .. })),
            "{error}"
        );
        assert!(took < 27 * SECOND, "{took:?}");
    }
}

#[test]
fn a_change_goes_on_if_its_fifth_server_is_behind_and_reaches_no_peer() {
    let (mut crowd, laggard) = (Crowd::new(1, &[Routine::Append]), 0);
    let to_laggard = Vec::from_iter((1..crowd.farm.world.nodes()).map(|node| (node, laggard)));
    crowd.farm.world.network.block(&to_laggard);
    // The connections end first. Otherwise the entries could still reach the laggard when the block is lifted.
    crowd.rest();
    crowd.rest();
    crowd.work(SECOND / 10);
    crowd.finish();
    crowd.farm.world.network.block(&Vec::from_iter((1..SET_SIZE).map(|peer| (laggard, peer))));
    crowd.farm.world.network.unblock(&to_laggard);
    crowd.farm.world.stop(1, Stop::Crash);
    crowd.rest();
    crowd.work(SECOND / 10);
    crowd.finish();
}

/// A store that has lost data copies only from its peers, and this one reaches three.
#[test]
fn a_change_fails_in_20_seconds_if_its_fifth_server_cannot_catch_up() {
    let (mut crowd, laggard, lonely) = (Crowd::new(1, &[Routine::Append]), 0, 2);
    crowd.work(SECOND / 10);
    crowd.finish();
    crowd.rest();
    let others = (0..SET_SIZE).filter(|&peer| peer != lonely);
    crowd.farm.world.network.block(&Vec::from_iter(others.flat_map(|peer| [(lonely, peer), (peer, lonely)])));
    crowd.farm.world.stop(1, Stop::Crash);
    crowd.farm.world.damage(laggard, Damage::Empty);
    crowd.farm.world.stop(laggard, Stop::PowerCut);
    crowd.farm.world.start(laggard);
    crowd.rest();
    let (error, took) = crowd.fail_to_append();
    assert!(matches!(error, Error::Log(LogError::Undecided { .. })), "{error}");
    assert!(took < 21 * SECOND, "{took:?}");
}

#[test]
fn a_server_that_restarts_out_of_reach_of_its_peers_counts_as_down() {
    let (mut crowd, laggard) = (Crowd::new(1, &[Routine::Append]), 0);
    crowd.farm.world.stop(laggard, Stop::Crash);
    crowd.work(SECOND / 10);
    crowd.finish();
    crowd.farm.world.network.block(&Vec::from_iter((1..SET_SIZE).map(|peer| (laggard, peer))));
    crowd.farm.world.start(laggard);
    crowd.farm.world.stop(1, Stop::Crash);
    crowd.rest();
    let (error, took) = crowd.fail_to_append();
    assert!(matches!(error, Error::Log(LogError::ReadOnly { .. })), "{error}");
    assert!(took < 21 * SECOND, "{took:?}");
}

#[test]
fn with_one_server_down_a_hiccup_of_another_is_waited_for() {
    let mut crowd = Crowd::new(20, &ROUTINES);
    crowd.farm.world.stop(0, Stop::Crash);
    crowd.slow_down_servers(MILLISECOND / 10);
    for server in 1..SET_SIZE {
        crowd.work(2 * SECOND);
        crowd.farm.world.pause(server);
        crowd.work(600 * MILLISECOND);
        crowd.farm.world.resume(server);
    }
    crowd.finish();
    assert_eq!(crowd.count("client.entries_failed"), 0);
}

#[test]
fn a_client_that_has_just_lost_packets_gets_past_a_paused_home_within_a_second() {
    for calm in (0..30).map(|tenths| tenths * SECOND / 10) {
        let mut crowd = Crowd::after_lost_packets();
        let cut_off = crowd.programs[0].done;
        while crowd.programs[0].done == cut_off {
            crowd.work(MILLISECOND);
        }
        crowd.work(calm);
        assert!(crowd.gets_past_a_paused_home()[0], "after {calm:?} of calm");
    }
}

/// Its long wait was not for a crowd, so it has no reason to be patient.
#[test]
fn a_call_that_was_itself_cut_off_gets_past_a_paused_home_within_a_second() {
    for calm in (0..60).map(|step| step * 20 * MILLISECOND) {
        let mut crowd = Crowd::after_lost_packets();
        crowd.work(calm);
        assert!(crowd.gets_past_a_paused_home()[0], "after {calm:?} of calm");
    }
}

/// The waiter must not take its long wait for an overload, and pause as long again.
#[test]
fn a_dead_holder_and_then_a_paused_home_delay_a_waiter_for_under_7_seconds() {
    for run in 0..200 {
        // Each number of clients gives the last one other pauses.
        let (others, paused_after) = (1 + run as usize % 20, (1100 + 6 * run) * MILLISECOND);
        let mut crowd = Crowd::new(others + 1, &[]);
        let (log, holder, waiter) = (crowd.log, SET_SIZE, SET_SIZE + others);
        let append_under_own_lock = async move |client: Client| {
            client.advise_lock(log);
            client.append(log, LINE).await
        };
        crowd.farm.answer(SET_SIZE, append_under_own_lock).unwrap();
        crowd.work(run % 7 * SECOND / 10);
        crowd.farm.world.pause(holder);
        let answered = crowd.farm.start(waiter, async move |client| client.append(log, LINE).await);
        crowd.work(SECOND);
        assert!(answered.try_recv().is_err(), "run {run}: the paused client did not hold the lock");
        crowd.work(paused_after - SECOND);
        crowd.farm.world.pause(log.group().homes()[0]);
        crowd.work(7 * SECOND - paused_after);
        assert!(matches!(answered.try_recv(), Ok(Ok(_))), "run {run}");
    }
}
