//! A change whose answer is held up, while another machine removes the file and its directory.
//!
//! The record of the change is deleted with its inode. So garbage collection must wait for the call, or keep its answer.

use std::time::Duration;

use sixfold_fs::inode::Kind;
use sixfold_fs::ops::SetAttrs;
use sixfold_fs::{Client, Error, Rename};
use sixfold_protocol::timing::OPEN_REF_LEASE;
use sixfold_protocol::{InodeId, SET_SIZE};

use super::{Farm, LINE, PROMPT, SECOND, both_ways, create, home_of, on_cases, outcome};
use crate::Verdict;
use crate::world::Stop;

/// What keeps a mount from its answer. Each has a number of servers, of which the inode's home is the first.
#[derive(Clone, Copy, Debug)]
enum Hiccup {
    CutOffFrom(usize),
    DeafTo(usize),
    PausedDuringRestartOf(usize),
}

fn change_during(hiccup: Hiccup, length: Duration, is_link: bool) -> Verdict {
    let mut farm = Farm::new(0);
    let (dir, file, linked) = farm.make(async |client| {
        let linked = create(&client, InodeId::ROOT, "linked", Kind::File).await?;
        for name in 0.. {
            let dir = create(&client, InodeId::ROOT, name.to_string(), Kind::Directory).await?;
            if home_of(dir) != home_of(linked) {
                client
                    .rename(
                        InodeId::ROOT,
                        name.to_string().into(),
                        InodeId::ROOT,
                        "dir".into(),
                        Rename::Replace,
                    )
                    .await?;
                return Ok((dir, create(&client, dir, "file", Kind::File).await?, linked));
            }
        }
        unreachable!("directories are spread over all homes")
    });
    // Until the maker counts as gone, its silence holds every deletion up.
    farm.pass(OPEN_REF_LEASE);
    let [changer, remover] = farm.mounts(2)[..] else { unreachable!() };
    // A lookup would bring a lease on the name, and the removal would have to wait for that to run out.
    let changed = if is_link { dir } else { file };
    farm.call(changer, async move |client| client.set_attrs(changed, SetAttrs::default()).await);
    let first = |count| dir.group().homes().into_iter().take(count);
    let answers_of = |count| first(count).map(|server| (server, changer));
    farm.world.network.block(&Vec::from_iter(answers_of(1)));
    let change = farm.begin(changer, async move |client| match is_link {
        true => client.link(linked, dir, "link".into()).await,
        false => client.set_attrs(file, SetAttrs { mode: Some(0), ..SetAttrs::default() }).await,
    });
    farm.pass(PROMPT);
    match hiccup {
        Hiccup::CutOffFrom(count) => farm.world.network.block(&both_ways(answers_of(count))),
        Hiccup::DeafTo(count) => farm.world.network.block(&Vec::from_iter(answers_of(count))),
        Hiccup::PausedDuringRestartOf(_) => farm.world.pause(changer),
    }
    farm.call(remover, async move |client| {
        match is_link {
            true => client.unlink(dir, "link".into()).await?,
            false => assert_eq!(client.stat(file).await?.mode, 0, "the change has been made"),
        }
        client.unlink(dir, "file".into()).await?;
        client.rmdir(InodeId::ROOT, "dir".into()).await
    });
    if let Hiccup::PausedDuringRestartOf(count) = hiccup {
        first(count).for_each(|server| farm.world.stop(server, Stop::Crash));
        first(count).for_each(|server| farm.world.start(server));
    }
    farm.pass(length);
    farm.world.network.unblock(&both_ways(answers_of(SET_SIZE)));
    farm.world.resume(changer);
    outcome(&mut farm, change).map_err(|error| format!("{hiccup:?}, link {is_link}: {error}"))
}

#[test]
fn a_change_does_not_fail_when_its_inode_is_removed_before_its_answer_comes() {
    let kinds = [Hiccup::CutOffFrom, Hiccup::DeafTo, Hiccup::PausedDuringRestartOf];
    let hiccups = kinds.map(|kind| [1, 2, SET_SIZE].map(kind)).concat();
    on_cases(2 * hiccups.len() as u64, |case| {
        change_during(hiccups[case as usize / 2], 9 * SECOND / 2, case % 2 == 0)
    });
}

#[test]
fn a_change_does_not_fail_when_its_inode_is_removed_during_a_long_pause() {
    on_cases(4, |case| {
        change_during(Hiccup::PausedDuringRestartOf(1), [9, 60][case as usize / 2] * SECOND, case % 2 == 0)
    });
}

/// A mount is paused in a `chmod`, until its file has been deleted and its home has restarted. Gives the call's answer.
fn chmod_across_a_deletion(is_made: bool, before_removal: impl FnOnce(&mut Farm)) -> Result<(), Error> {
    let mut farm = Farm::new(0);
    let file = farm.make_file();
    let [changer, remover] = farm.mounts(2)[..] else { unreachable!() };
    let chmod = |mode| {
        async move |client: Client| {
            client.set_attrs(file, SetAttrs { mode, ..SetAttrs::default() }).await.map(drop)
        }
    };
    farm.call(changer, chmod(None));
    let lost = [if is_made { (home_of(file), changer) } else { (changer, home_of(file)) }];
    farm.world.network.block(&lost);
    let answer = farm.start(changer, chmod(Some(0)));
    farm.pass(PROMPT);
    farm.world.pause(changer);
    farm.restart(home_of(file)..home_of(file) + 1);
    assert_eq!(farm.call(remover, async move |client| client.stat(file).await).0.mode == 0, is_made);
    before_removal(&mut farm);
    farm.call(remover, async |client| client.unlink(InodeId::ROOT, "file".into()).await);
    farm.pass(60 * SECOND);
    assert_eq!(farm.answer(remover, async move |client| client.stat(file).await), Err(Error::Gone(file)));
    farm.world.resume(changer);
    farm.wait(answer, 30 * SECOND).expect("the call ends")
}

#[test]
fn a_change_does_not_fail_when_a_full_set_deletes_its_inode_during_a_long_pause() {
    let fill = |farm: &mut Farm| {
        let filler = farm.mount();
        crate::room::fill(farm, filler);
    };
    assert_eq!(chmod_across_a_deletion(true, fill), Ok(()));
}

#[test]
fn a_change_does_not_fail_when_its_inode_is_deleted_from_the_last_of_the_reserve() {
    let fill = |farm: &mut Farm| {
        let filler = farm.mount();
        crate::room::fill(farm, filler);
        crate::room::use_up_spare_room(farm, filler);
    };
    assert_eq!(chmod_across_a_deletion(true, fill), Ok(()));
}

#[test]
fn a_change_that_was_never_made_is_told_that_its_inode_has_gone() {
    let answer = chmod_across_a_deletion(false, |_| ());
    assert!(matches!(answer, Err(Error::Gone(_))), "a change that was never made gave {answer:?}");
}

/// Appends to several files are under way when their mount is paused, and every server restarts after their deletion.
#[test]
fn each_of_a_paused_mounts_appends_gets_its_own_answer_long_after_its_file_has_gone() {
    let mut farm = Farm::new(0);
    let [writer, remover] = farm.mounts(2)[..] else { unreachable!() };
    let files = Vec::from_iter((0..4_u64).map(|size| {
        let make = async move |client: Client| {
            let file = create(&client, InodeId::ROOT, size.to_string(), Kind::File).await?;
            client.set_attrs(file, SetAttrs { size: Some(size), ..SetAttrs::default() }).await.map(|_| file)
        };
        let file = farm.call(remover, make).0;
        farm.call(writer, async move |client| client.set_attrs(file, SetAttrs::default()).await);
        file
    }));
    let answers = Vec::from_iter((0..SET_SIZE).map(|server| (server, writer)));
    farm.world.network.block(&answers);
    let appends = Vec::from_iter((0..).zip(files.clone()).map(|(size, file)| {
        farm.begin(writer, async move |client| client.append(file, LINE).await.map(|at| assert_eq!(at, size)))
    }));
    farm.pass(PROMPT);
    farm.world.pause(writer);
    for (size, file) in files.clone().into_iter().enumerate() {
        let grown = farm.call(remover, async move |client| client.stat(file).await).0.size;
        assert_eq!(grown as usize, size + LINE.len(), "the append has not been made");
        farm.call(remover, async move |client| client.unlink(InodeId::ROOT, size.to_string().into()).await);
    }
    farm.pass(60 * SECOND);
    for file in files {
        let look = async move |client: Client| Ok(client.stat(file).await);
        assert_eq!(farm.call(remover, look).0, Err(Error::Gone(file)));
    }
    farm.restart(0..SET_SIZE);
    farm.world.network.unblock(&answers);
    farm.world.resume(writer);
    appends.into_iter().try_for_each(|append| outcome(&mut farm, append)).unwrap();
}

/// A mount sleeps on the lost answer to an append, while so many `others` write. Gives the outcome of its retry.
fn retry_after_writes_of(others: u64) -> Verdict {
    let mut farm = Farm::new(0);
    let (file, sleeper) = (farm.make_file(), farm.mount());
    farm.call(sleeper, async move |client| client.append(file, LINE).await);
    let answers = [(home_of(file), sleeper)];
    farm.world.network.block(&answers);
    let retried = farm.begin(sleeper, async move |client| client.append(file, LINE).await);
    farm.pass(PROMPT);
    farm.world.pause(sleeper);
    farm.restart(home_of(file)..home_of(file) + 1);
    for _ in 0..others {
        let other = farm.mount();
        farm.call(other, async move |client| client.append(file, LINE).await);
        farm.world.stop(other, Stop::Crash);
    }
    let busy = farm.mount();
    farm.call(busy, async move |client| {
        for _ in 0..2 * 8192 {
            client.write(file, 0, LINE).await?;
        }
        Ok(())
    });
    farm.world.network.unblock(&answers);
    farm.world.resume(sleeper);
    let answer = outcome(&mut farm, retried);
    let size = farm.call(busy, async move |client| client.stat(file).await).0.size;
    assert_eq!(size, (others + 2) * LINE.len() as u64, "the append has not happened once");
    answer
}

#[test]
fn a_retried_append_happens_once_whether_or_not_its_cached_reply_has_been_pruned() {
    retry_after_writes_of(1000).unwrap();
    _ = retry_after_writes_of(1100);
}

#[test]
fn a_retried_append_succeeds_however_many_mounts_have_written_since() {
    retry_after_writes_of(1100).unwrap();
}
