//! A copy that was repaired under writes of every kind is as good as the others.

use std::sync::Mutex;

use bytes::Bytes;
use fastrand::Rng;
use sixfold_fs::ops::{Allocate, SetAttrs};
use sixfold_fs::{Client, Locking, Result};
use sixfold_protocol::item::Key;
use sixfold_protocol::message::Want;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{InodeId, SET_SIZE, ServerId, Version};

use super::{Farm, MILLISECOND, Program, SECOND, on_cases};
use crate::Verdict;
use crate::dice::Dice;
use crate::fault::{Fault, some_of_set};
use crate::world::{Damage, NodeId, Stop};

/// The writes fall near the starts of this many mebibytes, so that a repair takes as many steps.
const PLACES: u64 = 48;
const PLACE_BYTES: u64 = 48 << 10;
const REPAIRED: NodeId = 5;

/// Any change to the file. It may fail.
async fn change(client: Client, file: InodeId, mut rng: Rng) -> Result<()> {
    let offset = (rng.u64(..PLACES) << 20) + rng.u64(..PLACE_BYTES / 2);
    let mut data = vec![0; rng.usize(1..PLACE_BYTES as usize / 2)];
    rng.fill(&mut data);
    let (name, bytes) =
        (Bytes::from(format!("user.{}", rng.u8(..20))), offset..offset + rng.scale(1..4 << 20));
    match rng.u8(..100) {
        0 => _ = client.set_attrs(file, SetAttrs { size: Some(offset), ..SetAttrs::default() }).await,
        1..8 => _ = client.allocate(file, Allocate { bytes, zero: true, keep_size: true }).await,
        8..16 => _ = client.set_xattr(file, name, Bytes::from(data).slice(..1), None).await,
        16..22 => _ = client.remove_xattr(file, name).await,
        _ => _ = client.write(file, offset, data.into()).await,
    }
    Ok(())
}

async fn contents(client: Client, file: InodeId) -> Result<Vec<Bytes>> {
    let mut all = Vec::new();
    for place in 0..PLACES {
        all.push(client.read(file, place << 20, PLACE_BYTES as usize).await?);
    }
    Ok(all)
}

async fn items(client: Client, file: InodeId, server: NodeId) -> Result<Option<Answer>> {
    let query = Query::Copy(file, Version::ZERO, Want::Items(Key::all()));
    Ok(client.ask(ServerId(server as u16), query).await.ok())
}

impl Farm {
    fn keep_changing(&mut self, file: InodeId) -> (NodeId, [Program; 3]) {
        let node = self.world.add_node(None, self.rng.pick(&[Locking::Home, Locking::Eager]));
        let programs = [(); 3].map(|()| {
            let seeds = Mutex::new(self.rng.fork());
            self.repeat(node, 4 * MILLISECOND, move |client| {
                change(client, file, seeds.lock().unwrap().fork())
            })
        });
        (node, programs)
    }

    /// What a new mount reads of the file while these servers are down.
    fn read_without(&mut self, down: &[NodeId], file: InodeId) -> std::result::Result<Vec<Bytes>, String> {
        down.iter().for_each(|server| self.world.stop(*server, Stop::Crash));
        let reader = self.world.add_node(None, Locking::PerOp);
        let read = self.attempt(reader, move |client| contents(client, file));
        down.iter().for_each(|server| self.world.start(*server));
        self.pass(5 * SECOND);
        read
    }
}

fn repair_under_changes(seed: u64) -> Verdict {
    let mut farm = Farm::new(seed);
    let (file, mut rng) = (farm.make_file(), farm.rng.fork());
    farm.world.limits(REPAIRED).buffered_bytes = rng.scale(128 << 10..4 << 20) as usize;
    let mut writers = vec![farm.keep_changing(file), farm.keep_changing(file)];
    farm.pass_some_of(SECOND / 2);
    farm.world.drive(REPAIRED).back_up();
    if rng.bool() {
        farm.world.damage(REPAIRED, rng.pick(&[Damage::Empty, Damage::Rollback]));
    }
    farm.world.stop(REPAIRED, Stop::PowerCut);
    farm.pass(SECOND / 2);
    farm.world.drive(REPAIRED).slow_down(rng.millis(1..20));
    farm.world.start(REPAIRED);
    for _ in 0..3 {
        let limit = farm.world.now() + 3 * SECOND;
        let copied = |farm: &Farm| farm.world.server(REPAIRED).health().repaired_bytes;
        let before = copied(&farm);
        while copied(&farm) == before && farm.world.now() < limit {
            farm.pass(MILLISECOND);
        }
        farm.pass_some_of(SECOND / 5);
        let remedies = match rng.u8(..5) {
            0 => Fault::PowerCut.strike(REPAIRED, &mut farm.world, &mut rng),
            1 => Fault::BreakConnections.strike(REPAIRED, &mut farm.world, &mut rng),
            2 => Fault::Pause.strike(rng.usize(..SET_SIZE), &mut farm.world, &mut rng),
            _ => {
                farm.world.stop(writers.remove(0).0, Stop::Crash);
                writers.push(farm.keep_changing(file));
                Vec::new()
            }
        };
        farm.pass_some_of(SECOND / 4);
        remedies.into_iter().for_each(|remedy| remedy.apply(&mut farm.world));
    }
    farm.pass_some_of(SECOND / 2);
    drop(writers);
    farm.pass(30 * SECOND);

    let health = farm.world.server(REPAIRED).health();
    let admin = farm.admin();
    let [ours, theirs] =
        [REPAIRED, 0].map(|server| farm.call(admin, move |client| items(client, file, server)).0);
    if !health.is_in_sync() || ours != theirs || !matches!(ours, Some(Answer::Copied(..))) {
        return Err(format!("the items differ, or it has not healed: {health:?}"));
    }
    farm.world.stop(admin, Stop::Crash);
    let others = &some_of_set(REPAIRED, 3, &mut rng)[1..];
    let is_equal = farm.read_without(&[REPAIRED], file)? == farm.read_without(others, file)?;
    is_equal.then_some(()).ok_or("the repaired copy has other data".into())
}

#[test]
fn a_copy_that_is_repaired_under_writes_and_faults_equals_the_others() {
    on_cases(32, repair_under_changes);
}
