//! Overloads just beside those that the other tests have. All six servers are up throughout, so no call may fail.

use std::fmt::Debug;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use bytes::Bytes;
use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Locking, Rename, Result};
use sixfold_protocol::{InodeId, SET_SIZE, SetId};

use super::{Crowd, LINE, MILLISECOND, ROUTINES, Routine, SECOND, create};
use crate::harness::{Farm, ROOT, new};
use crate::plan::Plan;
use crate::world::{Flaw, NodeId, Stop};

/// The heavier tests leave out the programs that make files. This has them, and fewer programs in all.
#[test]
fn an_overload_with_programs_that_make_files_fails_no_call() {
    let mut crowd = Crowd::new(60, &ROUTINES.repeat(16));
    crowd.slow_down_servers(MILLISECOND);
    crowd.work(40 * SECOND);
    crowd.finish();
}

/// As many programs as 120 clients of 24 have, on twice the clients.
#[test]
fn an_overload_by_240_clients_ends_when_the_load_does() {
    let mut crowd = Crowd::new(240, &[Routine::Append, Routine::Append, Routine::Follow].repeat(4));
    crowd.slow_down_servers(MILLISECOND);
    crowd.work(20 * SECOND);
    crowd.finish();
}

/// `slow_disks_abort_no_transaction`, with disks that take twice as long.
#[test]
fn disks_that_take_a_second_fail_no_call() {
    let mut crowd = Crowd::new(60, &ROUTINES);
    (0..SET_SIZE).for_each(|server| crowd.farm.world.drive(server).slow_down(SECOND));
    crowd.work(120 * SECOND);
    crowd.finish();
}

/// The pings alone take nearly half of each server's time, and the hellos come all at once.
#[test]
fn a_quick_restart_of_all_servers_under_600_clients_fails_no_call() {
    restart_all_servers_under_600_clients(MILLISECOND / 4);
}

#[test]
fn a_restart_under_clients_whose_pings_take_most_of_the_servers_time_fails_no_call() {
    restart_all_servers_under_600_clients(MILLISECOND / 2);
}

fn restart_all_servers_under_600_clients(message_time: Duration) {
    let mut crowd = Crowd::new(600, &[Routine::Append]);
    crowd.slow_down_servers(message_time);
    crowd.work(5 * SECOND);
    (0..SET_SIZE).for_each(|server| crowd.farm.world.stop(server, Stop::Crash));
    crowd.work(SECOND / 2);
    (0..SET_SIZE).for_each(|server| crowd.farm.world.start(server));
    crowd.work(5 * SECOND);
    crowd.finish();
}

/// Renames `from` in the root, which is in a quick set, while another mount keeps looking that name up. The rename goes to
/// the directory that `prepare` returns, which is given one in a set whose disks then become slow.
fn rename_beside_a_reader(from: Kind, prepare: impl FnOnce(&mut Farm, usize, InodeId) -> InodeId) {
    let mut farm = Farm::slower_with(1, |plan| Plan { sets: 2, ..plan });
    let [maker, renamer, reader] = [(); 3].map(|()| farm.idle_mount());
    let mut make = |name: String, kind| {
        farm.answer(maker, async move |client| create(&client, ROOT, name, kind).await).unwrap()
    };
    make("from".into(), from);
    let slow = (0..).map(|name| make(format!("{name}"), Kind::Directory)).find(|dir| dir.set() == SetId(1));
    let dir = prepare(&mut farm, maker, slow.unwrap());
    (SET_SIZE..2 * SET_SIZE).for_each(|server| farm.world.drive(server).slow_down(1200 * MILLISECOND));
    farm.start(maker, async move |client| {
        while create(&client, slow.unwrap(), format!("{:?}", client.now()), Kind::File).await.is_ok() {}
    });
    farm.pass(5 * SECOND);
    farm.start(reader, async |client| {
        while client.lookup(ROOT, "from".into()).await.is_ok() {
            client.sleep(100 * MILLISECOND).await;
        }
    });
    let rename = async move |client: Client| {
        client.rename(ROOT, "from".into(), dir, "to".into(), Rename::Replace).await
    };
    let renamed = farm.start(renamer, rename);
    assert_eq!(farm.wait(renamed, 200 * SECOND), Some(Ok(())));
    // The first attempt may begin before the mount has heard from the slow set.
    assert!(
        farm.world.client(renamer).unwrap().stats().transactions_retried <= 1,
        "the rename has been aborted"
    );
}

#[test]
fn readers_starve_no_transaction_that_a_slow_set_decides() {
    [Kind::File, Kind::Directory]
        .into_iter()
        .for_each(|from| rename_beside_a_reader(from, |_, _, slow| slow));
}

#[test]
fn readers_starve_no_transaction_whose_victim_is_in_a_slow_set() {
    rename_beside_a_reader(Kind::File, |farm, maker, slow| {
        let prepare = async move |client: Client| {
            let mut quick = slow;
            for name in 0.. {
                quick = create(&client, ROOT, format!("quick {name}"), Kind::Directory).await?;
                if quick.set() == ROOT.set() {
                    break;
                }
            }
            create(&client, slow, "to", Kind::File).await?;
            client.rename(slow, "to".into(), quick, "to".into(), Rename::Replace).await.map(|()| quick)
        };
        farm.answer(maker, prepare).unwrap()
    });
}

#[test]
fn an_overload_by_mounts_that_are_streaming_fails_no_call() {
    let mut crowd = Crowd::new(60, &ROUTINES.repeat(16));
    for node in SET_SIZE..SET_SIZE + 60 {
        let make = async move |client| create(&client, ROOT, format!("{node}"), Kind::File).await;
        let (file, data) = (crowd.farm.answer(SET_SIZE, make).unwrap(), Bytes::from(vec![7; 140_000]));
        crowd.farm.start(node, async move |client| {
            let end = client.now() + 25 * SECOND;
            client.sleep(2 * SECOND).await;
            while client.now() < end {
                _ = client.write(file, 0, data.clone()).await;
            }
        });
    }
    crowd.slow_down_servers(MILLISECOND);
    crowd.work(20 * SECOND);
    crowd.finish();
}

/// Each holder needs several round trips, and neither the servers nor their disks are busy.
#[test]
fn no_call_fails_in_a_long_queue_for_a_lock() {
    let mut farm = Farm::slower(1);
    let maker = farm.idle_mount();
    let file = farm.create(maker, ROOT, "file", new(Kind::File));
    let mounts = Vec::from_iter((0..550).map(|_| farm.world.add_node(None, Locking::Eager)));
    let append = |&mount: &NodeId| {
        farm.world.network.set_flaw(mount, Some(Flaw::Delay(110 * MILLISECOND)));
        farm.start(mount, async move |client| client.append(file, LINE).await)
    };
    let mut calls = Vec::from_iter(mounts.iter().map(append));
    // The home joins the end of that queue, for a mount that forwards its write.
    farm.pass(3 * SECOND);
    calls.push(farm.start(maker, async move |client| client.append(file, LINE).await));
    assert_all_succeed(farm, calls);
}

/// Each call takes the lock anew, in five round trips, so this queue is inside the mount.
#[test]
fn no_call_fails_behind_many_others_of_its_own_mount_that_each_take_the_lock() {
    let mut farm = Farm::slower(1);
    let (maker, mount) = (farm.idle_mount(), farm.world.add_node(None, Locking::PerOp));
    let file = farm.create(maker, ROOT, "file", new(Kind::File));
    farm.world.network.set_flaw(mount, Some(Flaw::Delay(50 * MILLISECOND)));
    let append = |_| farm.start(mount, async move |client| client.append(file, LINE).await);
    let calls = Vec::from_iter((0..400).map(append));
    assert_all_succeed(farm, calls);
}

fn assert_all_succeed<T: Debug>(mut farm: Farm, calls: Vec<Receiver<Result<T>>>) {
    for call in calls {
        let answer = farm.wait(call, 600 * SECOND).expect("the call ends");
        assert!(answer.is_ok(), "a call has failed for waiting its turn: {answer:?}");
    }
}
