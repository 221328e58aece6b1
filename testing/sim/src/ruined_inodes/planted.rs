//! Inodes that a hostile writer has made to look sound. Every call on them must end, and no client may panic.

use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use sixfold_fs::inode::{Attrs, Kind, Life};
use sixfold_fs::item::{DirEntry, entry_key};
use sixfold_fs::ops::{Made, Output, SetAttrs};
use sixfold_fs::{Error, InodeState, LogError, Rename, Result};
use sixfold_log::{StateMachine, forge_replies};
use sixfold_protocol::access::Role;
use sixfold_protocol::entry::Change;
use sixfold_protocol::ledger::LANES;
use sixfold_protocol::timing::WAIT_MAX;
use sixfold_protocol::{ClientId, InodeId, OpId, SET_SIZE, SetId, WallTime, wire};

use super::any_call;
use crate::harness::{Farm, ROOT, SECOND, new};
use crate::hostile::{Attacker, Forge};
use crate::world::NodeId;

const PLANTED_REPLIES: u64 = 1000;
/// A mount with few writes at a time uses only its first lanes.
const PLANTED_LANES: u64 = 4;
/// A call may use up one deadline for each of a few steps.
const CALL_MAX: Duration = WAIT_MAX.saturating_mul(4);

fn entry(inode: InodeId) -> DirEntry {
    DirEntry::new(inode, if inode.is_directory() { Kind::Directory } else { Kind::File })
}

/// The attacker's two files and two directories. In each directory the name `user.a` leads to the first file.
/// Each inode has cached the `answer` for every operation that the mount is going to send it.
fn plant_replies(farm: &mut Farm, mount: NodeId, mut answer: impl FnMut() -> Result<Output>) {
    let (client, inodes) = (farm.world.client(mount).unwrap().id(), Attacker::inodes());
    for &inode in &inodes[..4] {
        let attrs = Attrs { size: 1, ..Attrs::new(entry(inode).kind, 0o777, WallTime(0)) };
        let metadata = InodeState { life: Life::Alive(attrs), ..InodeState::default() }.encode();
        let answer = InodeState::encode_answer(&answer());
        let count = (PLANTED_REPLIES * PLANTED_LANES).min(60_000 / (answer.len() as u64 + 10));
        let counters = (0..count).map(|it| it / PLANTED_LANES * u64::from(LANES) + it % PLANTED_LANES);
        let replies = forge_replies(client, counters.map(|counter| (counter, answer.clone())).collect());
        let name = (entry_key(b"user.a"), wire::encode(&entry(inodes[0])).into());
        let items = [replies, name].into_iter().map(|(key, value)| (key, Some(value))).collect();
        let change = Change { metadata, items, ..Change::default() };
        farm.world
            .attack_with(Role::Client, |attacker, _| attacker.plant_change(inode, 1, 0..SET_SIZE, change));
        farm.pass(SECOND / 10);
        // Any write makes the home read the reply cache.
        let home = SetId(0).server(inode.group().homes()[0]);
        let touch = SetAttrs::default().into();
        farm.world.attack_with(Role::Client, |attacker, _| attacker.forward_to(home, inode, Some(1), touch));
        farm.pass(SECOND / 10);
    }
}

/// Renames the first file within a directory that has cached this answer.
fn rename_answered_with(answer: Result<Output>) -> Option<Result<()>> {
    let (mut farm, dir) = (Farm::slower(0), Attacker::inodes()[2]);
    let mount = farm.idle_mount();
    plant_replies(&mut farm, mount, || answer.clone());
    farm.client(mount).note_crowd(dir);
    let rename = farm.start(mount, async move |client| {
        client.rename(dir, "user.a".into(), dir, "user.b".into(), Rename::Replace).await
    });
    farm.wait(rename, WAIT_MAX + 10 * SECOND)
}

#[test]
fn a_rename_takes_no_other_transactions_commit_for_its_own() {
    let renamed = rename_answered_with(Ok(made(Vec::new())));
    assert!(matches!(renamed, Some(Err(_))), "{renamed:?}");
}

fn made(unshown: Vec<InodeId>) -> Output {
    Made { tx: OpId { client: ClientId(1), counter: 1 }, unshown }.into()
}

#[test]
fn every_call_ends_whatever_well_formed_replies_have_been_cached_for_it() {
    (0..200).into_par_iter().for_each(|seed| {
        let (mut farm, mut rng, inodes) = (Farm::slower(seed), Rng::with_seed(seed), Attacker::inodes());
        let (mount, choose) = (farm.idle_mount(), &mut |end| rng.usize(..end));
        let forge = &mut Forge::new(choose, &inodes, farm.world.client(mount).unwrap().id());
        // Chance alone would seldom give an errand its type of answer.
        plant_replies(&mut farm, mount, || match forge.below(3) {
            0 => Ok(made(vec![forge.pick(&inodes)])),
            1 => Err(Error::Conflict(forge.any())),
            _ => forge.any(),
        });
        let calls = [(); 8].map(|()| farm.start(mount, |client| any_call(client, forge)));
        for call in calls {
            assert!(farm.wait(call, CALL_MAX).is_some(), "a call hangs under the seed {seed}");
        }
    });
}

#[test]
fn a_move_into_a_directory_with_a_false_parent_fails_at_once() {
    let [file, _, ruined, never_made, _] = Attacker::inodes();
    for parent in [never_made, file] {
        let mut farm = Farm::slower(0);
        for (inode, parent) in [(ruined, parent), (file, ROOT)] {
            let attrs = Attrs { parent, ..Attrs::new(entry(inode).kind, 0o777, WallTime(0)) };
            let state = InodeState { life: Life::Alive(attrs), ..InodeState::default() };
            farm.world.attack_with(Role::Client, |attacker, _| attacker.plant(inode, 1, 0..SET_SIZE, &state));
        }
        let mount = farm.idle_mount();
        farm.create(mount, ROOT, "moved", new(Kind::Directory));
        let rename = farm.start(mount, async move |client| {
            client.rename(ROOT, "moved".into(), ruined, "moved".into(), Rename::Replace).await
        });
        assert_eq!(farm.wait(rename, SECOND), Some(Err(LogError::Damaged(ruined).into())));
    }
}

#[test]
fn a_rival_commit_on_one_server_is_discarded_if_nobody_has_restarted() {
    let (mut farm, file) = (Farm::slower(0), Attacker::inodes()[0]);
    let attrs = Attrs::new(Kind::File, 0o777, WallTime(0));
    let state = InodeState { life: Life::Alive(attrs), ..InodeState::default() };
    farm.pass(5 * SECOND);
    farm.world.attack_with(Role::Client, |attacker, _| {
        attacker.plant(file, 1, 0..1, &state);
        attacker.plant(file, 2, 1..SET_SIZE, &state);
    });
    farm.pass(120 * SECOND);
    let health = farm.world.server(0).health();
    assert!(health.dispute.is_none() && health.disputed == 0 && health.repaired_inodes == 1, "{health:?}");
}
