//! The short cuts of a new file: its lock is taken ahead, and its creator keeps a lease from the birth on.

use std::sync::mpsc;

use futures::StreamExt;
use sixfold_fs::identity::{Identity, Privileges};
use sixfold_fs::ops::{Resolve, SetAttrs, Write};
use sixfold_fs::{NewInode, News, Reference};
use sixfold_protocol::reference::Flags;

use super::*;
use crate::harness::{ROOT, new};

const PLAIN: u16 = 0o644;

/// A farm whose first mount has made a file already.
fn warm_farm(seed: u64) -> (Farm, [NodeId; 2]) {
    let mut farm = Farm::new(seed);
    let [creator, other] = farm.mounts(2)[..] else { unreachable!() };
    farm.create(creator, ROOT, "first", new(Kind::File));
    farm.call(other, async |client| client.stat(ROOT).await);
    farm.pass(2 * SECOND);
    (farm, [creator, other])
}

/// Creates a file and writes to it as a mount does, and leaves it open.
async fn create_and_write(client: Client, mode: u16) -> Result<(InodeId, Reference)> {
    let (open, _) = client.create_open(ROOT, "file".into(), NewInode { mode, ..new(Kind::File) }).await?;
    let reference = client.refer(open.inode(), Flags::ATTRIBUTES | Flags::SIZE | Flags::WRITES);
    reference.stand().await?;
    client.write(open.inode(), 0, LINE).await.map(|()| (open.inode(), reference))
}

#[test]
fn a_creator_hears_of_anothers_write_before_that_returns() {
    on_cases(16, |seed| {
        let (mut farm, [creator, other]) = warm_farm(seed);
        let (heard, sizes) = mpsc::channel();
        farm.start(creator, async move |client| {
            let mut notices = client.notices();
            while let Some(notice) = notices.next().await {
                if let News::Changed { value: Some(attrs), .. } = notice.news {
                    _ = heard.send(attrs.size as usize);
                }
            }
        });
        let ((file, reference), _) = farm.call(creator, |client| create_and_write(client, PLAIN));
        farm.call(other, async move |client| client.append(file, LINE).await);
        assert!(reference.is_sure());
        assert_eq!(sizes.try_iter().last(), Some(2 * LINE.len()));
        Ok(())
    });
}

#[test]
fn a_creator_does_not_read_its_copy_once_another_has_seen_its_write() {
    on_cases(16, |seed| {
        let (mut farm, [creator, other]) = warm_farm(seed);
        let ((file, _reference), _) = farm.call(creator, |client| create_and_write(client, PLAIN));
        farm.world.network.block(&[(home_of(file), creator)]);
        let _unanswered = farm.begin(creator, async move |client| client.append(file, LINE).await);
        farm.pass(20 * MILLISECOND);
        let size = async move |client: Client| Ok(client.stat(file).await?.size as usize);
        assert_eq!(farm.call(other, size).0, 2 * LINE.len());
        assert_eq!(farm.call(creator, size).0, 2 * LINE.len());
        Ok(())
    });
}

#[test]
fn a_creator_knows_the_mode_of_what_it_has_written_until_anybody_changes_that() {
    let mode = |file| async move |client: Client| Ok(client.permissions(file).await?.mode);
    for (made_with, is_by_other) in [(PLAIN, false), (PLAIN, true), (0o4755, false)] {
        let (mut farm, [creator, other]) = warm_farm(0);
        let new = NewInode { mode: made_with, ..new(Kind::File) };
        let file = farm.create(creator, ROOT, "file", new);
        farm.pass(PROMPT);
        // The answer would bring a new lease.
        farm.world.network.block(&[(home_of(file), creator)]);
        let forwarded = farm.client(creator).stats().log.forwarded;
        let write = Write { offset: None, data: LINE, drop_set_id: true };
        let user = Identity { uid: 7, gid: 7, privileges: Privileges::Known(Default::default()) };
        let _unanswered =
            farm.begin(creator, async move |client| client.acting_as(user).write_with(file, write).await);
        farm.pass(20 * MILLISECOND);
        if made_with != PLAIN {
            assert_eq!(farm.call(other, mode(file)).0, 0o755);
            assert_eq!(farm.call(creator, mode(file)).0, 0o755);
            continue;
        }
        assert_eq!(farm.call(creator, mode(file)).0, PLAIN);
        assert_eq!(farm.client(creator).stats().log.forwarded, forwarded + 1);
        let (changer, private) = (
            if is_by_other { other } else { creator },
            SetAttrs { mode: Some(0o600), ..SetAttrs::default() },
        );
        farm.call(changer, async move |client| client.set_attrs(file, private).await);
        assert_eq!(farm.call(creator, mode(file)).0, 0o600);
    }
}

/// The write and the lease cross on the network, and the home gets the write together with the resolve.
#[test]
fn a_resolve_keeps_no_copy_that_lacks_an_earlier_write() {
    let (mut farm, [writer, other]) = warm_farm(0);
    let file = farm.create(writer, ROOT, "file", new(Kind::File));
    farm.pass(2 * SECOND);
    farm.client(writer).give_back(file, &[]);
    let size = async move |client: Client| Ok(client.stat(file).await?.size as usize);
    let (given, end) = (farm.of_homes().leases_given, farm.world.now() + SECOND);
    let _looking = farm.begin(writer, size);
    while farm.of_homes().leases_given == given {
        assert!(farm.world.step(end), "no lease is given");
    }
    let _writing = farm.begin(writer, async move |client| client.append(file, LINE).await);
    farm.world.pause(home_of(file));
    farm.pass(10 * MILLISECOND);
    let _resolving = farm.begin(writer, async move |client| {
        client.apply(file, Resolve { tx: client.new_id(), committed: false }).await
    });
    farm.pass(10 * MILLISECOND);
    farm.world.network.block(&[(home_of(file), writer)]);
    farm.world.resume(home_of(file));
    farm.pass(20 * MILLISECOND);
    let seen = farm.call(other, size).0;
    assert!(farm.call(writer, size).0 >= seen);
}

#[test]
fn a_program_that_is_still_being_written_cannot_be_run() {
    for made_with in [0o755, PLAIN] {
        let (mut farm, [creator, other]) = warm_farm(0);
        let ((file, _reference), _) = farm.call(creator, move |client| create_and_write(client, made_with));
        if made_with == PLAIN {
            let runnable = SetAttrs { mode: Some(0o755), ..SetAttrs::default() };
            farm.call(creator, async move |client| client.set_attrs(file, runnable).await);
        }
        let claim = farm.call(other, async move |client| client.claim(file, Flags::RUNS).await).0;
        assert!(claim.is_none(), "it was made with {made_with:o}");
    }
}

/// The creator's copy has the resolve that the home has lost, and the same version as the log.
#[test]
fn a_creator_that_takes_the_lock_from_a_dead_home_builds_on_the_log_and_not_on_its_copy() {
    for is_errand in [false, true] {
        let (mut farm, [creator, other]) = warm_farm(0);
        if is_errand {
            farm.client(creator).note_crowd(ROOT);
        }
        let link = farm.create(creator, ROOT, "link", NewInode { target: LINE, ..new(Kind::Symlink) });
        farm.pass(PROMPT);
        farm.client(creator).advise_lock(link);
        farm.world.stop(home_of(link), Stop::Crash);
        let given_away = SetAttrs { uid: Some(7), ..SetAttrs::default() };
        farm.call(creator, async move |client| client.set_attrs(link, given_away).await);
        assert_eq!(farm.call(other, async move |client| client.read_link(link).await).0, LINE);
    }
}

#[test]
fn a_create_does_without_a_lock_that_was_taken_ahead_and_lost() {
    on_cases(8, |seed| {
        let (mut farm, [creator, other]) = warm_farm(seed);
        farm.create(creator, ROOT, "second", new(Kind::File));
        farm.pass(SECOND);
        farm.world.stop(home_of(ROOT), if seed % 2 == 0 { Stop::Crash } else { Stop::PowerCut });
        let (file, took) =
            farm.call(creator, async |client| create(&client, ROOT, "third", Kind::File).await);
        assert_eq!(farm.call(other, async |client| client.lookup(ROOT, "third".into()).await).0.0, file);
        (took < SECOND).then_some(()).ok_or(format!("the create took {took:?}"))
    });
}

#[test]
fn a_create_does_without_its_directorys_dead_home() {
    let (mut farm, [creator, other]) = warm_farm(0);
    farm.world.stop(home_of(ROOT), Stop::Crash);
    let file = farm.create(creator, ROOT, "second", new(Kind::File));
    assert_eq!(farm.call(other, async |client| client.lookup(ROOT, "second".into()).await).0.0, file);
}
