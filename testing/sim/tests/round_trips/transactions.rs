//! The rules of transactions whose races the seeds seldom line up, by their numbers in docs/design/transactions.md. Client 1 makes each
//! transaction, and client 0 gets in its way.

use std::sync::mpsc::{Receiver, channel};

use bytes::Bytes;
use sixfold_fs::inode::{Attrs, Decider, Intent, Kind, Role};
use sixfold_fs::item::DirEntry;
use sixfold_fs::ops::{
    Birth, CollectOrphan, Conditions, Decide, Earmark, Edit, Forget, HasVoted, LockTerm, Prune, SetName,
    Unlink, Vote,
};
use sixfold_fs::{Client, Conflict, Error, InodeState, Locking, Rename, Result};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{InodeId, ServerId, SetId, WallTime};

use crate::lockstep::{Lockstep, NAME, ROUND};

const ROOT: InodeId = InodeId::ROOT;

/// A world with its locks at the homes, in which client 1 has just looked the file up.
fn world() -> Lockstep {
    let mut world = Lockstep::new(Locking::Home);
    world.call(1, async |client, _| client.lookup(ROOT, NAME).await).0.unwrap();
    world.round_takes = 10 * ROUND;
    world
}

/// Starts a call of client 1, and lets it send its first requests.
fn begin<F>(world: &mut Lockstep, call: impl FnOnce(Client, InodeId) -> F) -> Receiver<Result<()>>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let (call, (answer, answered)) = (call(world.clients[1].clone(), world.file), channel());
    world.clients[1].spawn(async move { answer.send(call.await).unwrap() });
    world.round();
    answered
}

fn finish(world: &mut Lockstep, call: Receiver<Result<()>>) -> Result<()> {
    let poll = |_| {
        world.round();
        call.try_recv().ok()
    };
    (0..10_000).find_map(poll).expect("the call ends")
}

fn links(world: &mut Lockstep) -> u32 {
    world.call(0, async |client, file| client.stat(file).await).0.unwrap().links
}

/// Finishes any transaction on the file's name, and tells whether the name is still there.
fn has_name(world: &mut Lockstep) -> bool {
    world.call(0, async |client, _| client.entry(ROOT, &NAME).await).0.unwrap().is_some()
}

/// Does what garbage collection would.
fn delete_file(world: &mut Lockstep) {
    assert_eq!(links(world), 0);
    world
        .call(0, async |client, file| {
            client.apply(file, CollectOrphan { was_born: true, kept_before: None }).await
        })
        .0
        .unwrap();
}

fn intent(client: &Client, deciders: &[(InodeId, Role)], edit: impl Into<Edit>) -> Intent {
    let deciders = deciders.iter().map(|&(inode, role)| Decider { inode, role, seen: 0 }).collect();
    Intent {
        tx: client.new_id(),
        slot: 0,
        rank: 0,
        deciders,
        edits: vec![edit.into()],
        time: WallTime(0),
        mtime: None,
        patience_ms: 0,
        laid_at: None,
        host: None,
    }
}

/// Rule 3. It takes a thread that stalls between the two votes, so the test sends the vote itself.
#[test]
fn a_new_inode_that_has_said_no_is_never_born() {
    [false, true].into_iter().for_each(ask_and_then_give_birth);
}

fn ask_and_then_give_birth(under_own_lock: bool) {
    let (mut world, new) = (world(), InodeId::new(1 << 40, SetId(0), false));
    let birth = Birth {
        attrs: Attrs::new(Kind::File, 0, WallTime(0)),
        target: Bytes::new(),
        pointer: None,
        lists: Default::default(),
    };
    let intent = intent(&world.clients[1], &[(ROOT, Role::Directory), (new, Role::NewInode)], birth);
    if under_own_lock {
        world.clients[1].advise_lock(new);
    }
    let term = world.call(1, async move |client, _| client.apply(new, LockTerm).await).0.unwrap();
    assert_eq!(world.clients[1].is_ours(new), under_own_lock);
    let conditions = Conditions { term, ..Conditions::default() };

    let question = HasVoted { tx: intent.tx, slot: 0, decider: intent.deciders[1], asker: ROOT };
    assert_eq!(world.call(0, async move |client, _| client.apply(new, Decide(question)).await).0, Ok(false));
    let vote = Vote { decides: Some(Vec::new()), conditions, ..Vote::new(intent) };
    let ballot = world.call(1, async move |client, _| client.apply(new, vote).await).0;
    assert_eq!(ballot, Err(Error::Conflict(Conflict::Aborted)));
}

/// Rule 7. The attempt has guessed that the file is its victim, and its driver has died before it could take that back.
#[test]
fn a_record_commits_no_intent_on_an_inode_that_it_does_not_name() {
    let mut world = world();
    let stamp =
        world.call(0, async |client, _| client.entry(ROOT, &NAME).await).0.unwrap().map(|it| it.stamp);
    let guess = intent(&world.clients[1], &[(ROOT, Role::Directory)], Unlink { stamp, dir: Some(ROOT) });
    let edits = vec![SetName { name: "other".into(), from: None, to: None }.into()];
    let decision = Vote { decides: Some(vec![InodeId(77)]), ..Vote::new(Intent { edits, ..guess.clone() }) };
    let votes = async move |client: Client, file| {
        client.apply(file, Vote::new(guess)).await.and(client.apply(ROOT, decision).await)
    };
    world.call(1, votes).0.unwrap();
    assert_eq!(links(&mut world), 1);
    assert_eq!(world.clients[0].stats().transactions_aborted, 1);
}

/// Has client 0 vote on a name, for a transaction of this rank that goes no further. Gives how many rounds that took.
fn hold(world: &mut Lockstep, dir: InodeId, name: Bytes, entry: Option<DirEntry>, rank: u64) -> usize {
    let intent = Intent { rank, ..intent(&world.clients[0], &[], SetName { name, from: entry, to: entry }) };
    let vote = Vote { waits_below: rank, ..Vote::new(intent) };
    world.call(0, async move |client, _| client.apply(dir, vote).await.unwrap()).1.len()
}

/// Rule 8. Any victim's vote may wait for a link, so a link that waited could close a circle.
#[test]
fn a_link_drops_its_intent_before_it_waits_for_the_lowest_rank() {
    let mut world = world();
    hold(&mut world, ROOT, "link".into(), None, 1);
    let link = begin(&mut world, async |client, file| client.link(file, ROOT, "link".into()).await.map(drop));
    (0..5).for_each(|_| drop(world.round()));
    let (attrs, rounds) = world.call(0, async |client, file| client.stat(file).await.unwrap());
    assert!(attrs.links == 1 && rounds.len() < 10, "{rounds:?}");
    assert_eq!(finish(&mut world, link), Ok(()));
}

/// Rules 8 and 9. Client 0 acts as an exchange of the replace's two names would.
#[test]
fn a_replace_that_has_its_place_gives_way_to_an_intent_on_its_target() {
    let mut world = world();
    let dir = world.create_kind(ROOT, "dir".into(), Kind::Directory);
    world.create_kind(dir, NAME, Kind::File);
    world
        .call(1, async move |client, _| client.lookup(dir, NAME).await.and(client.lookup(ROOT, NAME).await))
        .0
        .unwrap();
    let [moved, victim] = [dir, ROOT]
        .map(|dir| world.call(0, async move |client, _| client.entry(dir, &NAME).await).0.unwrap().unwrap());

    hold(&mut world, ROOT, NAME, Some(victim), u64::MAX / 2);
    world.clients[1].note_crowd(ROOT);
    let replace =
        begin(&mut world, async move |client, _| client.rename(dir, NAME, ROOT, NAME, Rename::Replace).await);
    (0..5).for_each(|_| drop(world.round()));
    let rounds = hold(&mut world, dir, NAME, Some(moved), u64::MAX / 2);
    assert!(rounds < 20, "each has waited for the other, for {rounds} rounds");
    assert_eq!(finish(&mut world, replace), Ok(()));
}

/// Has client 0 lay an earmark that outranks every call, and never drop it.
fn abandon_earmark(world: &mut Lockstep, name: Bytes) -> Result<()> {
    let vote = Vote::new(Intent { rank: u64::MAX / 2, ..intent(&world.clients[0], &[], Earmark(name)) });
    world.call(0, async move |client, _| client.apply(ROOT, vote).await).0
}

/// Rule 12.
#[test]
fn an_abandoned_earmark_delays_only_changes_of_its_name_and_is_cleared_away() {
    let mut world = world();
    abandon_earmark(&mut world, NAME).unwrap();
    world.create("other".into());
    assert!(has_name(&mut world) && world.count_aborts() == 0);
    let unlink = begin(&mut world, async |client, _| client.unlink(ROOT, NAME).await);
    assert_eq!((finish(&mut world, unlink), world.count_aborts()), (Ok(()), 1));
}

/// A vote that meets the limit on intents does not wait for earmarks, so they must not be able to fill a directory.
#[test]
fn a_directory_takes_only_so_many_earmarks() {
    let mut world = world();
    let refusal = (0..512).find_map(|_| abandon_earmark(&mut world, NAME).err());
    assert_eq!(refusal, Some(Error::Conflict(Conflict::Busy)));
}

/// Has an unlink commit, and its file deleted, before its client hears the file's vote.
fn lose_the_victims_answer(world: &mut Lockstep) -> Receiver<Result<()>> {
    world.lost_answers = Some(world.file);
    let unlink = begin(world, async |client, _| client.unlink(ROOT, NAME).await);
    assert!(!has_name(world));
    delete_file(world);
    unlink
}

#[test]
fn an_unlink_whose_victim_is_deleted_before_it_is_heard_to_vote_succeeds() {
    let mut world = world();
    let unlink = lose_the_victims_answer(&mut world);
    world.lost_answers = None;
    assert_eq!(finish(&mut world, unlink), Ok(()));
}

#[test]
fn an_unlink_whose_record_has_gone_too_does_not_say_that_the_name_was_missing() {
    let mut world = world();
    let unlink = lose_the_victims_answer(&mut world);
    let forget = async |client: Client, _| {
        client.apply(ROOT, Prune { before: u64::MAX, keep: 0 }).await?;
        client.sleep(LEASE_MAX).await;
        let Ok(Answer::Inspected(inspected)) = client.ask(ServerId(0), Query::Inspect(vec![ROOT])).await
        else {
            panic!()
        };
        let records = InodeState::decode(ROOT, &inspected[0].metadata).unwrap().tx_records;
        client.apply(ROOT, Forget(records.iter().map(|record| record.tx).collect())).await
    };
    world.call(0, forget).0.unwrap();
    world.lost_answers = None;
    assert!(finish(&mut world, unlink).unwrap_err().is_unknown());
}

/// A deleted victim counts as having voted (rule 6), but here it is another unlink that has emptied it.
#[test]
fn an_unlink_that_was_aborted_takes_no_credit_for_the_next() {
    let mut world = world();
    world.lost_requests = Some(world.file);
    let unlink = begin(&mut world, async |client, _| client.unlink(ROOT, NAME).await);
    assert_eq!(world.call(0, async |client, _| client.unlink(ROOT, NAME).await).0, Ok(()));
    delete_file(&mut world);
    world.lost_requests = None;
    assert_eq!(finish(&mut world, unlink), Err(Error::NotFound));
}

/// Its client can confirm none of the later answers meanwhile.
#[test]
fn a_write_that_waits_makes_no_later_entry_larger() {
    let mut world = Lockstep::new(Locking::Eager);
    let (client, earmark) = (world.clients[0].clone(), intent(&world.clients[0], &[], Earmark(NAME)));
    let tx = earmark.tx;
    world.call(0, async move |client, _| client.apply(ROOT, Vote::new(earmark)).await).0.unwrap();
    client.clone().spawn(async move { _ = client.apply(ROOT, sixfold_fs::ops::AwaitResolved(tx)).await });
    let sizes = Vec::from_iter((0..200).map(|_| {
        world.call(0, async |client, _| client.set_attrs(ROOT, Default::default()).await).0.unwrap();
        world.last_entry_bytes
    }));
    assert_eq!(world.count_aborts(), 0, "the write has stopped waiting");
    assert!(sizes[199] < sizes[0] + 20, "the entries have grown from {} to {} bytes", sizes[0], sizes[199]);
}
