//! Intents that an outage or a death has left behind, and the calls that meet them.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use sixfold_fs::inode::{Attrs, Decider, FileLock, FileLockOwner, Intent, Kind, Life, Role};
use sixfold_fs::item::{DirEntry, vote_slot_key};
use sixfold_fs::ops::{SetAttrs, SetName, Touch, Vote};
use sixfold_fs::{Client, Error, InodeState, Locking, LogError, Rename};
use sixfold_protocol::entry::Change;
use sixfold_protocol::reference::Flags;
use sixfold_protocol::{InodeId, SET_SIZE, SetId, WallTime, access};

use crate::harness::{Farm, ROOT, SECOND, new};
use crate::hostile::Attacker;
use crate::plan::Plan;
use crate::world::{NodeId, Stop};

const SECOND_SET: Range<NodeId> = SET_SIZE..2 * SET_SIZE;

/// Has the top directory vote for a new name, in a transaction whose `decider` is never asked.
fn leave_intent(farm: &mut Farm, mount: NodeId, name: impl Into<Bytes>, decider: InodeId) -> Intent {
    let name = name.into();
    let vote = farm.answer(mount, async move |client| {
        let to = Some(DirEntry::new(InodeId::new(1 << 30, SetId(0), false), Kind::File));
        let edits = vec![SetName { name, from: None, to }.into()];
        let deciders = vec![Decider { inode: decider, role: Role::Directory, seen: 0 }];
        let intent = Intent {
            tx: client.new_id(),
            slot: 0,
            rank: 0,
            deciders,
            edits,
            time: client.wall(),
            mtime: None,
            patience_ms: 0,
            laid_at: None,
            host: None,
        };
        client.apply(ROOT, Vote::new(intent.clone())).await.map(|_| intent)
    });
    vote.unwrap()
}

fn directory_in(farm: &mut Farm, mount: NodeId, set: SetId) -> InodeId {
    let mkdir = |count: usize| {
        let name = Bytes::from(format!("dir-{count}"));
        farm.answer(mount, async move |client| client.create(ROOT, name, new(Kind::Directory)).await)
            .unwrap()
            .0
    };
    (0..).map(mkdir).find(|dir| dir.set() == set).unwrap()
}

#[test]
fn a_busy_directory_can_be_listed_past_an_intent_whose_decider_is_read_only() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let lister = farm.idle_mount();
    let decider = directory_in(&mut farm, lister, SetId(1));
    for _ in 0..8 {
        let node = farm.idle_mount();
        farm.start(node, async move |client| {
            for count in 0u64.. {
                let name = Bytes::from(format!("{node}-{count}"));
                client.create(ROOT, name.clone(), new(Kind::File)).await.unwrap();
                client.unlink(ROOT, name).await.unwrap();
            }
        });
    }
    farm.pass(SECOND / 2);
    [SET_SIZE, SET_SIZE + 1].into_iter().for_each(|server| farm.world.stop(server, Stop::Crash));
    leave_intent(&mut farm, lister, "stuck", decider);
    // Only the first listing waits for that intent.
    for patience in [2 * SECOND, SECOND / 2] {
        let listing = farm.start(lister, async |client| client.list(ROOT, 0).await.map(drop));
        assert_eq!(farm.wait(listing, patience), Some(Ok(())));
    }
}

/// Each intent costs the listing one more try.
#[test]
fn a_directory_can_be_listed_past_many_intents_whose_decider_is_read_only() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let lister = farm.idle_mount();
    let decider = directory_in(&mut farm, lister, SetId(1));
    [SET_SIZE, SET_SIZE + 1].into_iter().for_each(|server| farm.world.stop(server, Stop::Crash));
    (0..120).for_each(|number| _ = leave_intent(&mut farm, lister, number.to_string(), decider));
    let listing = farm.start(lister, async |client| client.list(ROOT, 0).await.map(drop));
    assert_eq!(farm.wait(listing, 200 * SECOND), Some(Ok(())));
}

#[test]
fn a_call_waits_once_for_all_the_intents_that_were_abandoned_together() {
    let mut farm = Farm::slower(0);
    let (mount, lister) = (farm.idle_mount(), farm.idle_mount());
    let decider = directory_in(&mut farm, mount, SetId(0));
    ["a", "b", "c"].into_iter().for_each(|name| _ = leave_intent(&mut farm, mount, name, decider));
    let listing = farm.start(lister, async |client| client.list(ROOT, 0).await.map(|lines| lines.len()));
    assert_eq!(farm.wait(listing, 3 * SECOND / 2), Some(Ok(1)));
}

/// Moves `file` from the top directory into the second set, which is paused before it can answer.
fn leave_move_in_doubt(farm: &mut Farm, mount: NodeId, dir: InodeId) {
    farm.pass(3 * SECOND);
    farm.answer(mount, async move |client| {
        client.lookup(ROOT, "file".into()).await.unwrap();
        client.lookup(dir, "file".into()).await.unwrap_err();
    });
    SECOND_SET.for_each(|server| farm.world.pause(server));
    let renamed = farm.answer(mount, async move |client| {
        client.rename(ROOT, "file".into(), dir, "file".into(), Rename::Replace).await
    });
    assert!(renamed.as_ref().is_err_and(|error| error.is_unknown()), "{renamed:?}");
}

#[test]
fn a_file_can_be_truncated_and_locked_while_its_move_into_another_set_is_in_doubt() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let (mount, other) = (farm.idle_mount(), farm.idle_mount());
    let dir = directory_in(&mut farm, mount, SetId(1));
    let file = farm.create(mount, ROOT, "file", new(Kind::File));
    leave_move_in_doubt(&mut farm, mount, dir);
    let calls = farm.start(other, async move |client| {
        client.set_attrs(file, SetAttrs { size: Some(1), ..SetAttrs::default() }).await?;
        let owner = FileLockOwner { client: client.id(), token: 1, flock: true };
        client
            .try_file_lock(file, FileLock { owner, bytes: 0..u64::MAX, exclusive: true, pid: 0, serial: 0 })
            .await
    });
    assert_eq!(farm.wait(calls, SECOND / 2), Some(Ok(None)));
}

#[test]
fn a_file_that_is_open_or_has_another_name_has_a_stat_while_its_move_is_in_doubt() {
    for case in 0..3 {
        let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
        let (mount, other) = (farm.idle_mount(), farm.idle_mount());
        let dir = directory_in(&mut farm, mount, SetId(1));
        let file = farm.create(mount, ROOT, "file", new(Kind::File));
        let _open = [mount, other].get(case).map(|node| farm.client(*node).refer(file, Flags::SIZE));
        if _open.is_none() {
            farm.call(mount, async move |client| client.link(file, ROOT, "second".into()).await);
        }
        let stat = async move |client: Client| client.stat(file).await;
        let before = farm.call(other, stat).0;
        leave_move_in_doubt(&mut farm, mount, dir);
        assert_eq!(farm.answer(other, stat), Ok(before), "case {case}");
    }
}

#[test]
fn a_client_finishes_its_own_attempt_as_soon_as_the_outage_is_over() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let (mount, reader) = (farm.idle_mount(), farm.idle_mount());
    let dir = directory_in(&mut farm, mount, SetId(1));
    farm.create(mount, ROOT, "file", new(Kind::File));
    leave_move_in_doubt(&mut farm, mount, dir);
    SECOND_SET.for_each(|server| farm.world.resume(server));
    farm.pass(3 * SECOND);
    let lookup = farm.start(reader, async |client| client.entry(ROOT, &"file".into()).await.map(drop));
    assert_eq!(farm.wait(lookup, SECOND / 10), Some(Ok(())));
}

/// The mount's lookup is outdated, so it holds its names. The outage begins before the ends of those holds are stored.
#[test]
fn a_client_drops_its_own_holds_as_soon_as_the_outage_is_over() {
    let mut farm = Farm::slower(0);
    let (mount, other) = (farm.world.add_node(None, Locking::Eager), farm.idle_mount());
    farm.create(other, ROOT, "file", new(Kind::File));
    farm.call(mount, async |client| client.lookup(ROOT, "file".into()).await);
    farm.call(other, async |client| {
        client.rename(ROOT, "file".into(), ROOT, "moved".into(), Rename::Replace).await
    });
    let unlinked = farm.answer(mount, async |client| client.unlink(ROOT, "file".into()).await);
    assert_eq!(unlinked, Err(Error::NotFound));
    (0..3).for_each(|server| farm.world.stop(server, Stop::Crash));
    farm.pass(12 * SECOND);
    (0..3).for_each(|server| farm.world.start(server));
    farm.pass(8 * SECOND);
    let (_, took) =
        farm.call(other, async |client| client.create(ROOT, "file".into(), new(Kind::File)).await);
    assert!(took < SECOND / 2, "a create took {took:.1?}");
}

/// The first mount dies before it has resolved its intent, so the other's later change is carried out first.
#[test]
fn a_late_resolve_moves_a_directorys_times_to_the_call_and_never_back() {
    for has_later_change in [false, true] {
        let mut farm = Farm::slower(0);
        let (mount, other) = (farm.idle_mount(), farm.idle_mount());
        farm.create(other, ROOT, "first", new(Kind::File));
        let stat = async |client: Client| client.stat(ROOT).await.unwrap();
        let before = farm.answer(other, stat);
        let pairs = Vec::from_iter((0..SET_SIZE).map(|server| (mount, server)));
        let (_, born) = farm
            .answer(mount, async |client| client.create(ROOT, "second".into(), new(Kind::File)).await)
            .unwrap();
        farm.world.network.block(&pairs);
        farm.world.stop(mount, Stop::PowerCut);
        farm.pass(SECOND / 2);
        if has_later_change {
            farm.create(other, ROOT, "third", new(Kind::File));
        }
        let after = farm.answer(other, stat);
        let is_late = after.mtime.0 - born.mtime.0 > (SECOND / 4).as_nanos() as i128;
        assert!(after.mtime > before.mtime && after.ctime == after.mtime && is_late == has_later_change);
    }
}

/// Half a second after a mount has made a file in a directory, and died before the resolve, another makes a `change` to the directory.
fn assert_mtime_stays<F: Future<Output = sixfold_fs::Result<()>> + Send + 'static>(
    change: impl FnOnce(Client, InodeId) -> F + Send + 'static,
) {
    let mut farm = Farm::slower(0);
    let (mount, other) = (farm.idle_mount(), farm.idle_mount());
    let dir = farm.create(other, ROOT, "dir", new(Kind::Directory));
    farm.create(other, dir, "first", new(Kind::File));
    farm.answer(other, async move |client| client.set_xattr(dir, "user.a".into(), "a".into(), None).await)
        .unwrap();
    let (_, born) = farm
        .answer(mount, async move |client| client.create(dir, "second".into(), new(Kind::File)).await)
        .unwrap();
    farm.world.network.block(&Vec::from_iter((0..SET_SIZE).map(|server| (mount, server))));
    farm.world.stop(mount, Stop::PowerCut);
    farm.pass(SECOND / 2);
    farm.answer(other, async move |client| change(client, dir).await).unwrap();
    let after = farm.answer(other, async move |client| client.stat(dir).await).unwrap();
    let is_late = |time: WallTime| time.0 - born.mtime.0 > (SECOND / 4).as_nanos() as i128;
    assert!(is_late(after.ctime));
    assert!(!is_late(after.mtime), "the mtime has moved with the ctime");
}

#[test]
fn a_change_of_an_extended_attribute_leaves_a_directorys_mtime_alone() {
    assert_mtime_stays(async |client, dir| client.set_xattr(dir, "user.b".into(), "b".into(), None).await);
    assert_mtime_stays(async |client, dir| client.remove_xattr(dir, "user.a".into()).await);
}

#[test]
fn a_rename_of_a_directory_leaves_its_mtime_alone() {
    assert_mtime_stays(async |client, _| {
        client.rename(ROOT, "dir".into(), ROOT, "new".into(), Rename::Replace).await.map(drop)
    });
}

#[test]
fn a_directory_has_a_stat_although_an_intent_in_it_waits_for_a_set_that_is_down() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let mount = farm.idle_mount();
    let decider = directory_in(&mut farm, mount, SetId(1));
    farm.pass(SECOND);
    SECOND_SET.for_each(|server| farm.world.stop(server, Stop::Crash));
    leave_intent(&mut farm, mount, "stuck", decider);
    // Only the first waits for the set to come back.
    for patience in [7 * SECOND, SECOND / 10] {
        let stat = farm.start(mount, async |client| client.stat(ROOT).await.map(drop));
        assert_eq!(farm.wait(stat, patience), Some(Ok(())));
    }
}

#[test]
fn a_directory_never_shows_the_times_of_a_change_that_did_not_happen() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let mount = farm.idle_mount();
    let decider = directory_in(&mut farm, mount, SetId(1));
    let stat = async |client: Client| client.stat(ROOT).await.unwrap();
    let before = farm.answer(mount, stat);
    farm.pass(SECOND);
    SECOND_SET.for_each(|server| farm.world.stop(server, Stop::Crash));
    leave_intent(&mut farm, mount, "stuck", decider);
    assert_eq!(farm.answer(mount, stat), before, "a change that never happens has moved the times");
}

#[test]
fn a_directory_has_a_stat_although_the_move_of_a_subdirectory_is_in_doubt() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let mount = farm.idle_mount();
    let dir = directory_in(&mut farm, mount, SetId(1));
    while farm.create(mount, ROOT, "file", new(Kind::Directory)).set() != ROOT.set() {
        farm.answer(mount, async |client| client.rmdir(ROOT, "file".into()).await).unwrap();
    }
    let before = farm.answer(mount, async |client| client.stat(ROOT).await.unwrap());
    leave_move_in_doubt(&mut farm, mount, dir);
    let stat = farm.answer(mount, async |client| client.stat(ROOT).await);
    assert!(stat.is_ok(), "a directory is lost with another set: {stat:?}");
    assert_eq!(stat.unwrap(), before, "the times or the count of subdirectories are a guess");
    SECOND_SET.for_each(|server| farm.world.resume(server));
    farm.pass(3 * SECOND);
    farm.answer(mount, async |client| {
        let subdirectories = client.list(ROOT, 0).await.unwrap().len() as u32;
        assert_eq!(client.stat(ROOT).await.unwrap().links, 2 + subdirectories);
    });
}

/// Before disk format 9, both directories of a move decided together. Their intents may outlast an upgrade.
#[test]
fn a_move_that_two_directories_decide_is_finished_after_its_client_has_died() {
    for voters in 1..=2 {
        let mut farm = Farm::slower(0);
        let (mount, other) = (farm.idle_mount(), farm.idle_mount());
        let dir = farm.create(mount, ROOT, "dir", new(Kind::Directory));
        farm.create(mount, ROOT, "file", new(Kind::File));
        let file = farm.answer(mount, async |client| client.entry(ROOT, &"file".into()).await.unwrap());
        farm.answer(mount, async move |client| {
            let deciders =
                Vec::from([dir, ROOT].map(|inode| Decider { inode, role: Role::Directory, seen: 0 }));
            let intent = Intent {
                tx: client.new_id(),
                slot: 9,
                rank: 1,
                deciders,
                edits: Vec::new(),
                time: client.wall(),
                mtime: None,
                patience_ms: 0,
                laid_at: None,
                host: None,
            };
            for (inode, from, to) in [(ROOT, file, None), (dir, None, file)].into_iter().take(voters) {
                let edits = vec![SetName { name: "file".into(), from, to }.into()];
                let vote =
                    Vote { decides: Some(Vec::new()), ..Vote::new(Intent { edits, ..intent.clone() }) };
                client.apply(inode, vote).await.unwrap();
            }
        });
        farm.world.stop(mount, Stop::Crash);
        let found = [ROOT, dir].map(|dir| {
            farm.answer(other, async move |client| client.entry(dir, &"file".into()).await.unwrap())
        });
        assert_eq!(found, if voters == 2 { [None, file] } else { [file, None] });
    }
}

/// Ranks come from this clock. A mount whose clock was behind would lose every race, or win it.
#[test]
fn mounts_read_one_ticket_clock_while_the_first_set_is_down() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let mounts = [farm.idle_mount(), farm.idle_mount()];
    directory_in(&mut farm, mounts[0], SetId(1));
    (0..SET_SIZE).for_each(|server| farm.world.stop(server, Stop::Crash));
    let mut read = || {
        farm.pass(SECOND);
        mounts.map(|mount| farm.world.client(mount).unwrap().ticket().0)
    };
    let [_, [one, other]] = [read(), read()];
    assert!(u128::from(one.abs_diff(other)) < (SECOND / 100).as_nanos(), "they read {one} and {other}");
}

#[test]
fn a_lookup_after_a_listing_does_not_wait_for_the_set_of_another_entry() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let (maker, lister) = (farm.idle_mount(), farm.idle_mount());
    directory_in(&mut farm, maker, SetId(1));
    let file = farm.create(maker, ROOT, "file", new(Kind::File));
    // The listing then leases the whole directory, so no lookup goes to the home and brings the file's attributes.
    farm.pass(3 * SECOND);
    SECOND_SET.for_each(|server| farm.world.stop(server, Stop::Crash));
    farm.answer(lister, async |client| client.list(ROOT, 0).await).unwrap();
    let lookup = farm.start(lister, async |client| client.lookup(ROOT, "file".into()).await.unwrap().0);
    assert_eq!(farm.wait(lookup, SECOND / 2), Some(file));
}

/// By its number, a mount looks a popular name up, lists its directory, or replaces it from there or from elsewhere.
async fn use_popular_name(client: &Client, mount: NodeId, dir: InodeId, draft: Bytes) {
    let from = match mount % 4 {
        0 => return drop(client.lookup(dir, "x".into()).await),
        1 => return drop(client.list(dir, 0).await),
        2 => dir,
        _ => ROOT,
    };
    _ = client.create(from, draft.clone(), new(Kind::File)).await;
    _ = client.rename(from, draft, dir, "x".into(), Rename::Replace).await;
}

/// The outage fails the calls that are under way, and leaves their intents behind.
#[test]
fn calls_on_names_are_prompt_two_seconds_after_all_servers_have_restarted() {
    for seed in 0..8 {
        let mut farm = Farm::slower(seed);
        let maker = farm.idle_mount();
        let dir = farm.create(maker, ROOT, "dir", new(Kind::Directory));
        let (is_timed, (report, times)) = (Arc::new(AtomicBool::new(false)), mpsc::channel());
        for _ in 0..8 {
            let (mount, is_timed, report) = (farm.idle_mount(), is_timed.clone(), report.clone());
            farm.start(mount, async move |client| {
                for count in 0u64.. {
                    client.sleep(SECOND / 100).await;
                    let (counts, began) = (is_timed.load(Ordering::Relaxed), client.now());
                    use_popular_name(&client, mount, dir, format!("{mount}-{count}").into()).await;
                    if counts {
                        _ = report.send(client.now() - began);
                    }
                }
            });
        }
        farm.pass(SECOND / 2);
        (0..SET_SIZE).for_each(|server| farm.world.stop(server, Stop::Crash));
        farm.pass(8 * SECOND);
        (0..SET_SIZE).for_each(|server| farm.world.start(server));
        farm.pass(2 * SECOND);
        is_timed.store(true, Ordering::Relaxed);
        farm.pass(2 * SECOND);
        let slowest = times.try_iter().max().expect("calls end");
        assert!(slowest < SECOND / 2, "a call took {slowest:?} under seed {seed}");
    }
}

/// The mount dies before it has resolved its intent. The first `stat` reads past that, and the second comes after the resolve.
#[test]
fn a_files_ctime_does_not_depend_on_when_its_intent_is_resolved() {
    for call in ["rename", "link", "unlink"] {
        let mut farm = Farm::slower(0);
        let (mount, other) = (farm.idle_mount(), farm.idle_mount());
        let file = farm.create(other, ROOT, "file", new(Kind::File));
        farm.answer(other, async move |client| client.link(file, ROOT, "second".into()).await).unwrap();
        let stat = async move |client: Client| client.stat(file).await.unwrap();
        let before = farm.answer(other, stat);
        farm.pass(SECOND);
        let changed = farm.answer(mount, async move |client| match call {
            "rename" => {
                client.rename(ROOT, "file".into(), ROOT, "new".into(), Rename::Replace).await.map(drop)
            }
            "link" => client.link(file, ROOT, "new".into()).await.map(drop),
            _ => client.unlink(ROOT, "file".into()).await.map(drop),
        });
        changed.unwrap();
        farm.world.network.block(&Vec::from_iter((0..SET_SIZE).map(|server| (mount, server))));
        farm.world.stop(mount, Stop::PowerCut);
        (0..2).for_each(|server| farm.world.stop(server, Stop::Crash));
        let during = farm.answer(other, stat);
        (0..2).for_each(|server| farm.world.start(server));
        farm.pass(20 * SECOND);
        assert!(during.ctime > before.ctime, "after a {call}");
        assert_eq!(farm.answer(other, stat), during, "after a {call}");
    }
}

/// The mount dies as its call returns, and the decider's set with it.
#[test]
fn a_move_across_sets_that_has_returned_shows_without_its_decider() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let (mount, other) = (farm.idle_mount(), farm.idle_mount());
    let dir = directory_in(&mut farm, other, SetId(1));
    let file = farm.create(other, ROOT, "file", new(Kind::File));
    let ctimes = |farm: &mut Farm| {
        [ROOT, file]
            .map(|inode| farm.answer(other, async move |client| client.stat(inode).await).unwrap().ctime)
    };
    let before = ctimes(&mut farm);
    farm.pass(SECOND);
    farm.answer(mount, async move |client| {
        client.rename(ROOT, "file".into(), dir, "file".into(), Rename::Replace).await
    })
    .unwrap();
    farm.world.network.block(&Vec::from_iter((0..SET_SIZE).map(|server| (mount, server))));
    for node in SECOND_SET.chain([mount]) {
        farm.world.stop(node, Stop::PowerCut);
    }
    let after = ctimes(&mut farm);
    assert!(after[0] != before[0] && after[1] != before[1], "a call that has returned does not show");
}

/// The decider votes while the top directory's set is read-only, and goes down between two calls of `stat`.
#[test]
fn a_stat_with_four_servers_shows_nothing_that_an_outage_of_the_decider_takes_back() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let mount = farm.idle_mount();
    let decider = directory_in(&mut farm, mount, SetId(1));
    let intent = leave_intent(&mut farm, mount, "stuck", decider);
    for server in 0..2 {
        farm.world.stop(server, Stop::Crash);
    }
    let vote = Vote { decides: Some(vec![ROOT]), ..Vote::new(intent) };
    farm.answer(mount, async move |client| client.apply(decider, vote).await).unwrap();
    let stat = async |client: Client| client.stat(ROOT).await.unwrap();
    let first = farm.answer(mount, stat);
    for server in SECOND_SET {
        farm.world.stop(server, Stop::Crash);
    }
    farm.pass(3 * SECOND);
    assert_eq!(farm.answer(mount, stat), first);
}

/// The decider has committed, and the directory's own set has too few servers left to store that.
#[test]
#[ignore = "known issue: stat-in-doubt"]
fn a_directory_whose_listing_shows_a_new_name_has_new_times() {
    let mut farm = Farm::slower_with(0, |plan| Plan { sets: 2, ..plan });
    let mount = farm.idle_mount();
    let decider = directory_in(&mut farm, mount, SetId(1));
    let look = async |client: Client| {
        (client.list(ROOT, 0).await.unwrap().len(), client.stat(ROOT).await.unwrap().mtime)
    };
    let (names, mtime) = farm.answer(mount, look);
    let intent = leave_intent(&mut farm, mount, "new", decider);
    (0..2).for_each(|server| farm.world.stop(server, Stop::Crash));
    let vote = Vote { decides: Some(vec![ROOT]), ..Vote::new(intent) };
    farm.answer(mount, async move |client| client.apply(decider, vote).await).unwrap();
    let after = farm.answer(mount, look);
    assert_eq!(after.0, names + 1);
    assert!(after.1 > mtime, "the directory has a new name and its old mtime");
}

/// The rename may have returned, so the old ctime would be a guess too.
#[test]
fn a_stat_of_a_file_whose_decider_is_ruined_fails() {
    let (mut farm, ruined) = (Farm::slower(0), Attacker::inodes()[2]);
    let mount = farm.idle_mount();
    let file = farm.create(mount, ROOT, "file", new(Kind::File));
    let life = Life::Alive(Attrs::new(Kind::Directory, 0o777, WallTime(0)));
    let state = InodeState { life, ..InodeState::default() };
    let slot = vote_slot_key(farm.world.client(mount).unwrap().id(), 0);
    let mut change = Change { metadata: state.encode(), ..Change::default() };
    change.items.insert(slot, Some("nonsense".into()));
    farm.world.attack_with(access::Role::Client, |attacker, _| {
        attacker.plant_change(ruined, 1, 0..SET_SIZE, change)
    });
    farm.pass(SECOND);
    let stat = farm.answer(mount, async move |client| {
        let (tx, time, edits) = (client.new_id(), client.wall(), vec![Touch::default().into()]);
        let deciders = vec![Decider { inode: ruined, role: Role::Directory, seen: 0 }];
        client
            .apply(
                file,
                Vote::new(Intent {
                    tx,
                    slot: 0,
                    rank: 0,
                    deciders,
                    edits,
                    time,
                    mtime: None,
                    patience_ms: 0,
                    laid_at: None,
                    host: None,
                }),
            )
            .await?;
        client.stat(file).await
    });
    assert!(matches!(stat, Err(Error::Log(LogError::Damaged(inode))) if inode == ruined), "{stat:?}");
}
