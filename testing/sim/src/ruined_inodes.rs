//! An honest client uses the very inodes that a hostile writer is ruining.
//!
//! No answer about such an inode is wrong, so the seeds keep their clients away from them. Here any answer will do. No
//! node may panic, and the world checks that no server ends an honest client's session.

mod planted;

use std::pin::Pin;
use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rayon::prelude::*;
use sixfold_fs::inode::Kind;
use sixfold_fs::ops::SetAttrs;
use sixfold_fs::{Client, Locking, NewInode, Rename};
use sixfold_protocol::access::Role;

use crate::Verdict;
use crate::fault::some_of_set;
use crate::harness::{Farm, SECOND, on_cases};
use crate::hostile::{Attacker, Forge};
use crate::plan::{Plan, Scenario};
use crate::trace::{Detail, Trace};
use crate::world::{Damage, Stop, World};

/// Any call on the attacker's inodes. It gives whether it succeeded.
fn any_call(client: Client, forge: &mut Forge) -> Pin<Box<dyn Future<Output = bool> + Send>> {
    let [inode, other] = [(); 2].map(|()| forge.pick(&Attacker::inodes()[..4]));
    let [name, to] = [(); 2].map(|()| Bytes::from(forge.pick(&["user.a", "user.b"])));
    let (kind, offset, choice) = (forge.pick(&[Kind::File, Kind::Directory]), forge.any(), forge.below(16));
    let (attrs, allocate, lock): (SetAttrs, _, _) = forge.any();
    let new = NewInode { kind, mode: 0o777, uid: 0, gid: 0, device: 0, target: Bytes::new() };
    Box::pin(async move {
        match choice {
            0 => client.read(inode, offset, 10_000).await.is_ok(),
            1 => client.write(inode, offset, name).await.is_ok(),
            2 => client.append(inode, name).await.is_ok(),
            3 => client.set_attrs(inode, attrs).await.is_ok(),
            4 => client.allocate(inode, allocate).await.is_ok(),
            5 => client.read_link(inode).await.is_ok(),
            6 => client.set_xattr(inode, name, to, None).await.is_ok(),
            7 => client.try_file_lock(inode, lock).await.is_ok(),
            8 => client.list(inode, 0).await.is_ok(),
            9 => client.lookup_with(inode, name, |found| found.is_directory(), || true).await.is_ok(),
            10 | 11 => client.create(inode, name, new).await.is_ok(),
            12 => client.link(other, inode, name).await.is_ok(),
            13 => client.unlink(inode, name).await.is_ok(),
            14 => client.rmdir(inode, name).await.is_ok(),
            _ => client.rename(inode, name, other, to, Rename::Replace).await.is_ok(),
        }
    })
}

/// Returns how many calls succeeded.
fn run(seed: u64) -> usize {
    let mut rng = Rng::with_seed(seed);
    let plan = Plan { scenario: Scenario::Attack(Role::Client), sets: 1, ..Plan::draw(&mut rng) };
    let mut world = World::new(&plan, rng.fork(), Trace::new(Detail::Silent));
    let nodes = [Locking::Eager, Locking::default()].map(|locking| world.add_node(None, locking));
    let (inodes, (sender, results)) = (Attacker::inodes(), mpsc::channel());
    while world.step(Duration::from_secs(3)) {}
    for _ in 0..400 {
        world.attack(Role::Client);
        if rng.u8(..4) == 0 {
            let (client, sender) = (world.client(nodes[rng.usize(..2)]).unwrap(), sender.clone());
            let call =
                any_call(client.clone(), &mut Forge::new(&mut |end| rng.usize(..end), &inodes, client.id()));
            client.spawn(async move { _ = sender.send(call.await) });
        }
        let end = world.now() + Duration::from_millis(10);
        while world.step(end) {}
    }
    results.try_iter().filter(|succeeded| *succeeded).count()
}

#[test]
fn no_client_panics_or_loses_its_session_over_what_a_hostile_writer_has_stored() {
    let succeeded: usize = (0..60).into_par_iter().map(run).sum();
    assert!(succeeded > 100, "only {succeeded} calls found an inode that they could use");
}

/// Has a hostile writer do its worst, also during the first rebuild, and then replaces two more disks in turn.
fn replace_disks(seed: u64) -> Verdict {
    let mut rng = Rng::with_seed(seed);
    let plan = Plan { scenario: Scenario::Attack(Role::Client), sets: 1, ..Plan::draw(&mut rng) };
    let mut world = World::new(&plan, rng.fork(), Trace::new(Detail::Silent));
    let pass = |world: &mut World, millis| {
        let end = world.now() + Duration::from_millis(millis);
        while world.step(end) {}
    };
    let attack = |world: &mut World| {
        for _ in 0..400 {
            world.attack(Role::Client);
            pass(world, 10);
        }
    };
    pass(&mut world, 3000);
    attack(&mut world);
    for (turn, server) in some_of_set(0, 3, &mut rng).into_iter().enumerate() {
        world.damage(server, Damage::Empty);
        world.stop(server, Stop::Crash);
        world.start(server);
        if turn == 0 {
            attack(&mut world);
            world.attack_with(Role::Client, |attacker, _| attacker.leave());
        }
        let mut farm = Farm { world, rng: rng.clone(), patience: 60 * SECOND };
        let has_caught_up = (0..180).any(|second| {
            pass(&mut farm.world, 1000);
            // A lie may have stopped the set, and then no entry can be settled.
            if second % 60 == 59 && farm.world.server(server).health().dispute.is_some() {
                farm.give_up();
            }
            farm.world.server(server).health().loss.is_none()
        });
        world = farm.world;
        if !has_caught_up {
            return Err(format!("server {server} has not caught up: {:?}", world.server(server).health()));
        }
    }
    Ok(())
}

#[test]
fn replaced_disks_catch_up_beside_whatever_a_hostile_writer_has_stored() {
    on_cases(30, replace_disks);
}
