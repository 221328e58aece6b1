//! Calls on names that meet a crowd, a pause or a short outage at just the wrong moment.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use sixfold_fs::identity::{Identity, KnownPrivileges, Privileges};
use sixfold_fs::inode::Kind;
use sixfold_fs::ops::{Request, SetAttrs, SetTime, Stat};
use sixfold_fs::{Client, Error, NewInode, Rename};
use sixfold_protocol::{InodeId, SET_SIZE};

use crate::fault::some_of_set;
use crate::harness::{Farm, ROOT, SECOND, new};
use crate::plan::Plan;
use crate::world::{NodeId, Stop};

impl Farm {
    /// The directory `busy`, which is never empty, and in which twenty machines keep making and removing names.
    fn with_busy_directory(kind: Kind) -> (Self, NodeId, InodeId) {
        let mut farm = Self::slower(0);
        let caller = farm.idle_mount();
        let dir = farm.create(caller, ROOT, "busy", new(Kind::Directory));
        farm.create(caller, dir, "kept", new(Kind::File));
        for _ in 0..20 {
            let node = farm.idle_mount();
            farm.start(node, async move |client| {
                for count in 0u64.. {
                    let name = Bytes::from(format!("{node}-{count}"));
                    client.create(dir, name.clone(), new(kind)).await.unwrap();
                    match kind {
                        Kind::Directory => client.rmdir(dir, name).await.unwrap(),
                        _ => client.unlink(dir, name).await.unwrap(),
                    }
                }
            });
        }
        farm.pass(SECOND);
        (farm, caller, dir)
    }
}

/// Rule 11. No client is paused. Two servers crash during the two moves, and are started again half a second later.
#[test]
fn crossing_directory_moves_make_no_loop_when_two_servers_restart() {
    let both_succeed = |&seed: &u64| {
        let (mut farm, mut rng) = (Farm::slower(seed), Rng::with_seed(seed));
        let [one, other, maker] = [(); 3].map(|()| farm.idle_mount());
        let top = (0..4).fold(ROOT, |dir, _| farm.create(maker, dir, "d", new(Kind::Directory)));
        let [a, b] = ["a", "b"].map(|name| farm.create(maker, top, name, new(Kind::Directory)));
        let moves = [(one, "a", b), (other, "b", a)].map(|(node, name, into)| {
            farm.answer(node, async move |client| client.stat(top).await).unwrap();
            (node, name, into)
        });
        let moves = moves.map(|(node, name, into)| {
            let answered = farm.start(node, async move |client| {
                client.rename(top, name.into(), into, name.into(), Rename::Replace).await
            });
            farm.pass(Duration::from_micros(rng.u64(..15_000)));
            answered
        });
        let lost = some_of_set(rng.usize(..SET_SIZE), 2, &mut rng);
        lost.iter().for_each(|server| farm.world.stop(*server, Stop::Crash));
        farm.pass(SECOND / 2);
        lost.iter().for_each(|server| farm.world.start(*server));
        moves.map(|answered| farm.wait(answered, 60 * SECOND).expect("the call ends")) == [Ok(()), Ok(())]
    };
    let loops = Vec::from_iter((0..100).filter(both_succeed));
    assert!(loops.is_empty(), "each directory has been moved into the other, under the seeds {loops:?}");
}

#[test]
fn an_rmdir_of_a_busy_directory_is_refused_within_a_second() {
    let (mut farm, caller, _) = Farm::with_busy_directory(Kind::File);
    let rmdir = farm.start(caller, async |client| client.rmdir(ROOT, "busy".into()).await);
    assert_eq!(farm.wait(rmdir, SECOND), Some(Err(Error::NotEmpty)));
}

#[test]
fn an_rmdir_of_a_busy_directory_does_not_keep_others_from_finding_it() {
    let (mut farm, caller, dir) = Farm::with_busy_directory(Kind::Directory);
    farm.start(caller, async |client| client.rmdir(ROOT, "busy".into()).await);
    farm.pass(SECOND / 2);
    let other = farm.idle_mount();
    let lookup = farm.start(other, async |client| client.entry(ROOT, &"busy".into()).await);
    let found = farm.wait(lookup, SECOND).map(|entry| entry.unwrap().unwrap().inode);
    assert_eq!(found, Some(dir), "a lookup has had no answer for a second");
}

#[test]
fn the_times_of_a_busy_directory_can_be_set() {
    let (mut farm, caller, dir) = Farm::with_busy_directory(Kind::Directory);
    let now = SetAttrs { atime: Some(SetTime::Now), mtime: Some(SetTime::Now), ..SetAttrs::default() };
    let touch = farm.start(caller, async move |client| client.set_attrs(dir, now).await.map(drop));
    assert_eq!(farm.wait(touch, SECOND), Some(Ok(())), "there has been no answer for a second");
}

#[test]
fn a_stat_of_a_busy_directory_takes_under_a_second() {
    let (mut farm, caller, dir) = Farm::with_busy_directory(Kind::Directory);
    for count in 1..=20 {
        let stat = farm.start(caller, async move |client| client.stat(dir).await.unwrap());
        assert!(farm.wait(stat, SECOND).is_some(), "stat number {count} has had no answer");
    }
}

/// The request is a read-only mount's, which cannot lay a pause.
#[test]
fn a_stat_that_cannot_pause_a_busy_directory_takes_under_a_second() {
    let (mut farm, caller, dir) = Farm::with_busy_directory(Kind::Directory);
    for count in 1..=20 {
        let request = Request::new(Stat, Identity::default());
        let stat = farm.start(caller, async move |client| client.call(dir, request).await.unwrap());
        assert!(farm.wait(stat, SECOND).is_some(), "stat number {count} has had no answer");
    }
}

/// Each exchange takes the slow disks most of a second, so some calls lose one race after another for minutes.
#[test]
fn no_exchange_fails_in_a_long_overload_of_two_names() {
    let mut farm = Farm::slower_with(0, |plan| Plan { disk_micros: 200_000, ..plan });
    let maker = farm.idle_mount();
    let dir = farm.create(maker, ROOT, "dir", new(Kind::Directory));
    farm.create(maker, dir, "a", new(Kind::Directory));
    farm.create(maker, ROOT, "b", new(Kind::Directory));
    let exchange_for_minutes = async move |client: Client| {
        let until = client.now() + 150 * SECOND;
        while client.now() < until {
            client.rename(dir, "a".into(), ROOT, "b".into(), Rename::Exchange).await?;
        }
        Ok::<_, Error>(())
    };
    let mounts = [(); 20].map(|()| farm.idle_mount());
    for ended in mounts.map(|mount| farm.start(mount, exchange_for_minutes)) {
        assert_eq!(farm.wait(ended, 300 * SECOND), Some(Ok(())));
    }
}

/// A link waits for the one before. The home hands back a call that has waited for a few, and it then joins the queue at its end.
#[test]
fn no_link_fails_in_a_long_overload_of_one_file() {
    link_one_file_for_minutes::<60>(300_000);
}

/// No pong shows this queue, since neither the servers nor their disks have one.
#[test]
fn no_link_fails_in_a_long_overload_of_one_file_on_quicker_disks() {
    link_one_file_for_minutes::<90>(200_000);
}

fn link_one_file_for_minutes<const MOUNTS: usize>(disk_micros: u64) {
    let mut farm = Farm::slower_with(1, |plan| Plan { disk_micros, ..plan });
    let maker = farm.idle_mount();
    let dir = farm.create(maker, ROOT, "dir", new(Kind::Directory));
    let file = farm.create(maker, ROOT, "file", new(Kind::File));
    let mounts = [(); MOUNTS].map(|()| farm.idle_mount());
    let link_for_minutes = |mount: NodeId| {
        farm.start(mount, async move |client| {
            let (until, name) = (client.now() + 200 * SECOND, Bytes::from(mount.to_string()));
            while client.now() < until {
                client.link(file, dir, name.clone()).await?;
                client.unlink(dir, name.clone()).await?;
            }
            Ok::<_, Error>(())
        })
    };
    for ended in mounts.map(link_for_minutes) {
        assert_eq!(farm.wait(ended, 400 * SECOND), Some(Ok(())), "a link has failed for waiting its turn");
    }
}

/// The machine is never silent. It is the servers that do not listen, as when their host is suspended.
#[test]
fn an_open_file_without_a_name_outlives_a_pause_of_all_servers() {
    let is_lost = |&seed: &u64| {
        let mut farm = Farm::slower(seed);
        let node = farm.idle_mount();
        let file = farm.create(node, ROOT, "file", new(Kind::File));
        let _open = farm.world.client(node).map(|client| client.open(file));
        farm.answer(node, async |client| client.unlink(ROOT, "file".into()).await).unwrap();
        farm.answer(node, async move |client| client.write(file, 0, "saved".into()).await).unwrap();
        farm.pass(10 * SECOND + Duration::from_millis(137 * seed));
        (0..SET_SIZE).for_each(|server| farm.world.pause(server));
        farm.pass(7 * SECOND);
        (0..SET_SIZE).for_each(|server| farm.world.resume(server));
        farm.pass(10 * SECOND);
        farm.answer(node, async move |client| client.read(file, 0, 5).await) != Ok("saved".into())
    };
    let lost = Vec::from_iter((0..100).filter(is_lost));
    assert!(lost.is_empty(), "the open file has been deleted under the seeds {lost:?}");
}

/// First the user owns the file, and then the directory is no longer sticky. So the unlink is allowed at every moment.
#[test]
fn a_directory_that_is_no_longer_sticky_refuses_nobody() {
    let mut farm = Farm::slower(0);
    let (user, root) = (farm.idle_mount(), farm.idle_mount());
    let dir = farm.create(root, ROOT, "dir", NewInode { mode: 0o1777, ..new(Kind::Directory) });
    farm.create(root, dir, "x", NewInode { uid: 1000, ..new(Kind::File) });
    farm.create(root, dir, "y", new(Kind::File));
    farm.answer(user, async move |client| client.lookup(dir, "x".into()).await).unwrap();

    let known = KnownPrivileges { groups: Vec::new(), capabilities: 0, namespace: None };
    let identity = Identity { uid: 1000, gid: 1000, privileges: Privileges::Known(known.into()) };
    let unlink =
        farm.start(user, async move |client| client.acting_as(identity).unlink(dir, "x".into()).await);
    farm.pass(Duration::from_micros(100));
    farm.world.pause(user);
    farm.pass(SECOND / 10);
    farm.answer(root, async move |client| {
        client.set_attrs(dir, SetAttrs { mode: Some(0o777), ..SetAttrs::default() }).await.unwrap();
        client.rename(dir, "y".into(), dir, "x".into(), Rename::Replace).await.unwrap();
    });
    farm.world.resume(user);
    assert_eq!(farm.wait(unlink, 10 * SECOND), Some(Ok(())));
}
