//! Forty mounts that all rename over one name, or all rename one file. There is no fault, so no call may take a second.

use bytes::Bytes;
use sixfold_fs::identity::{Identity, Privileges};
use sixfold_fs::inode::Kind;
use sixfold_fs::ops::SetAttrs;
use sixfold_fs::{Locking, Rename};
use sixfold_protocol::InodeId;

use super::slowest_call::Slowest;
use super::{Farm, MILLISECOND, SECOND, create, on_cases, slowest};
use crate::plan::Plan;

/// `replacers` mounts keep renaming new files over one name, and `exchangers` keep exchanging it with names of their own.
fn contend(cases: u64, replacers: (usize, Locking), exchangers: (usize, Locking)) {
    contend_on(Farm::new, cases, replacers, exchangers);
}

fn contend_on(farm: fn(u64) -> Farm, cases: u64, replacers: (usize, Locking), exchangers: (usize, Locking)) {
    on_cases(cases, |seed| {
        let mut farm = farm(seed);
        let dir = farm.make(async move |client| {
            let dir = create(&client, InodeId::ROOT, "dir", Kind::Directory).await?;
            for name in (0..exchangers.0).map(|it| it.to_string()).chain(["latest".into()]) {
                create(&client, dir, name, Kind::File).await?;
            }
            Ok(dir)
        });
        let (slowest, mut programs) = (Slowest::default(), Vec::new());
        for index in 0..exchangers.0 + replacers.0 {
            let exchanges = index < exchangers.0;
            let node = farm.world.add_node(None, if exchanges { exchangers.1 } else { replacers.1 });
            let slowest = slowest.clone();
            programs.push(farm.repeat(node, MILLISECOND, move |client| {
                let (slowest, own) = (slowest.clone(), Bytes::from(index.to_string()));
                async move {
                    let (name, how) =
                        if exchanges { ("exchange", Rename::Exchange) } else { ("replace", Rename::Replace) };
                    if !exchanges {
                        slowest.of("create", &client, create(&client, dir, own.clone(), Kind::File)).await?;
                    }
                    slowest.of(name, &client, client.rename(dir, own, dir, "latest".into(), how)).await
                }
            }));
        }
        farm.pass(5 * SECOND);
        // This ends the programs. The calls that are under way still count.
        assert!(programs.into_iter().all(|program| program.times().count() > 0), "a program has starved");
        farm.pass(20 * SECOND);
        slowest.check_all(SECOND)
    });
}

#[test]
fn twenty_exchangers_among_twenty_replacers_wait_under_a_second() {
    contend(12, (20, Locking::Home), (20, Locking::Home));
}

#[test]
fn exchangers_among_replacers_wait_under_a_second_where_round_trips_take_2_ms() {
    let farm = |seed| Farm::slower_with(seed, |plan| Plan { network_micros: 2000, ..plan });
    contend_on(farm, 4, (20, Locking::Home), (20, Locking::Home));
}

#[test]
fn twenty_eager_exchangers_among_twenty_replacers_wait_under_a_second() {
    contend(4, (20, Locking::Home), (20, Locking::Eager));
}

#[test]
fn twenty_exchangers_among_twenty_eager_replacers_wait_under_a_second() {
    contend(4, (20, Locking::Eager), (20, Locking::Home));
}

#[test]
fn forty_replacers_that_lock_for_each_operation_wait_under_a_second() {
    contend(4, (39, Locking::PerOp), (1, Locking::PerOp));
}

/// Each mount renames a link of its own, so the file is never without intents. In a sticky directory, those vouch for its owner.
#[test]
fn a_file_whose_links_are_all_being_renamed_can_be_changed_and_locked() {
    on_cases(2, |case| {
        let mut farm = Farm::new(case);
        let mode = Some([0o777, 0o1777][case as usize]);
        let user = Identity { uid: 7, gid: 7, privileges: Privileges::Known(Default::default()) };
        let mounts = farm.mounts(40);
        let chown = SetAttrs { uid: Some(user.uid), ..SetAttrs::default() };
        let names = |node| ["here", "there"].map(|name| Bytes::from(format!("{name}-{node}")));
        let links = Vec::from_iter(mounts.iter().map(|&node| names(node)[0].clone()));
        let file = farm.make(async move |client| {
            client.set_attrs(InodeId::ROOT, SetAttrs { mode, ..SetAttrs::default() }).await?;
            let file = create(&client, InodeId::ROOT, "file", Kind::File).await?;
            for name in links {
                client.link(file, InodeId::ROOT, name).await?;
            }
            client.set_attrs(file, chown).await.map(|_| file)
        });
        let programs = Vec::from_iter(mounts.into_iter().map(|node| {
            let user = user.clone();
            farm.repeat(node, MILLISECOND, move |client| {
                let (client, [here, there]) = (client.acting_as(user.clone()), names(node));
                async move {
                    client
                        .rename(InodeId::ROOT, here.clone(), InodeId::ROOT, there.clone(), Rename::Replace)
                        .await?;
                    client.rename(InodeId::ROOT, there, InodeId::ROOT, here, Rename::Replace).await
                }
            })
        }));
        let other = farm.mount();
        farm.pass(SECOND / 5);
        for _ in 0..4 {
            let began = farm.world.now();
            farm.call(other, async move |client| client.set_attrs(file, chown).await);
            assert!(farm.try_lock(other, file));
            let took = farm.world.now() - began;
            assert!(took < SECOND / 10, "a chown and a lock took {took:.2?} in case {case}");
        }
        assert!(slowest(&programs) < SECOND);
        Ok(())
    });
}
