//! Whether quotas count rightly and hold, while servers fail and trees change, and what they cost.

mod delays;

use sixfold_fs::quotas::{self, Order, Report, Stage};
use sixfold_fs::{Error, Rename};
use sixfold_protocol::STRIPE;
use sixfold_protocol::project::QUOTA_NEWS_WITHIN;

use super::*;
use crate::harness::ROOT;
use crate::world::Damage;

const PIECE: u64 = 16 * STRIPE as u64;

impl Farm {
    fn add(&mut self, node: NodeId, dir: InodeId, name: impl ToString, kind: Kind) -> Result<InodeId> {
        let name = name.to_string();
        self.answer(node, async move |client| create(&client, dir, name, kind).await)
    }

    fn put(&mut self, node: NodeId, file: InodeId, piece: u64) -> Result<()> {
        self.answer(node, async move |it| it.write(file, piece * PIECE, vec![7; PIECE as usize].into()).await)
    }

    fn quota(&mut self, node: NodeId, dir: InodeId, order: Order) -> Result<Report> {
        self.answer(node, async move |client| quotas::obey(&client, dir, order).await)
    }

    fn limit(&mut self, node: NodeId, dir: InodeId, bytes: Option<u64>, files: Option<u64>) {
        self.quota(node, dir, Order::Limit { bytes, files }).unwrap();
    }

    /// Its bytes and files, once it has been counted.
    fn counted(&mut self, node: NodeId, dir: InodeId) -> (u64, u64) {
        for _ in 0..60 {
            let report = self.quota(node, dir, Order::Show).unwrap();
            if report.project.stage == Stage::Counted {
                return (report.bytes, report.files);
            }
            self.pass(SECOND);
        }
        panic!("the tree is never counted");
    }

    /// The same by a walk.
    fn walked(&mut self, node: NodeId, top: InodeId) -> (u64, u64) {
        let walk = async move |client: Client| {
            let (mut waiting, mut sum) = (vec![top], (0, 0));
            while let Some(inode) = waiting.pop() {
                sum = (sum.0 + client.stat(inode).await?.stripes * STRIPE as u64, sum.1 + 1);
                let mut after = 0;
                while inode.is_directory()
                    && let page @ [.., last] = &client.list(inode, after).await?[..]
                {
                    waiting.extend(page.iter().map(|line| line.entry.inode));
                    after = last.position;
                }
            }
            Ok(sum)
        };
        self.call(node, walk).0
    }

    fn rename_across(&mut self, node: NodeId, from: InodeId, to: InodeId, name: &'static str) -> Result<()> {
        self.answer(node, async move |it| {
            it.rename(from, name.into(), to, name.into(), Rename::Replace).await
        })
    }
}

#[test]
fn a_file_can_be_saved_again_at_the_quota_unless_another_has_had_its_room_meanwhile() {
    on_cases(6, |seed| {
        let mut farm = Farm::of_sets(seed, 2);
        let locking = [Locking::Home, Locking::Eager, Locking::PerOp][seed as usize % 3];
        let (mount, other) = (farm.world.add_node(None, locking), farm.mount());
        let show = farm.add(mount, ROOT, "show", Kind::Directory).unwrap();
        farm.limit(mount, show, Some(20 * PIECE), None);
        let [manifest, render, next] =
            ["manifest", "render", "next"].map(|it| farm.add(mount, show, it, Kind::File).unwrap());
        let empty = |file| {
            let cut = sixfold_fs::ops::SetAttrs { size: Some(0), ..Default::default() };
            async move |client: Client| client.set_attrs(file, cut).await
        };
        let overdraw = |farm: &mut Farm, file| {
            let refusal = (0..5000).find_map(|piece| farm.put(mount, file, piece).err());
            assert_eq!(refusal, Some(Error::QuotaExceeded));
            farm.pass(2 * SECOND);
        };
        farm.put(mount, manifest, 0).unwrap();
        overdraw(&mut farm, render);
        for writer in [mount, other] {
            farm.call(mount, empty(manifest));
            farm.pass(2 * SECOND);
            assert_eq!(
                [0, 1].map(|piece| farm.put(writer, manifest, piece)),
                [Ok(()), Err(Error::QuotaExceeded)]
            );
        }
        farm.call(mount, empty(render));
        farm.pass(2 * SECOND);
        overdraw(&mut farm, next);
        assert_eq!(farm.put(mount, render, 0), Err(Error::QuotaExceeded));
        Ok(())
    });
}

#[test]
fn writers_stop_within_the_slack_also_when_the_warden_has_died_and_a_removal_makes_room_at_once() {
    on_cases(6, |seed| {
        let mut farm = Farm::of_sets(seed, 2);
        let mounts = [Locking::Home, Locking::PerOp].map(|locking| farm.world.add_node(None, locking));
        let show = farm.add(mounts[0], ROOT, "show", Kind::Directory).unwrap();
        farm.limit(mounts[0], show, Some(100 * PIECE), None);
        let files = [0, 1].map(|it| farm.add(mounts[it], show, it, Kind::File).unwrap());
        let (mut pieces, mut reached_at) = (0, None);
        let refusal = loop {
            match (pieces, seed % 3) {
                (30, 1) => farm.world.stop(0, Stop::Crash),
                (30, 2) => farm.world.pause(0),
                (100, _) => reached_at = Some(farm.world.now()),
                _ => {}
            }
            match farm.put(mounts[pieces % 2], files[pieces % 2], pieces as u64 / 2) {
                Ok(()) if pieces < 300 => pieces += 1,
                outcome => break outcome,
            }
            farm.pass(40 * MILLISECOND);
        };
        let slack = farm.world.now() - reached_at.expect("nothing is refused below the limit");
        println!("seed {seed}: refused {slack:.1?} after the limit was reached");
        assert_eq!((refusal, slack < QUOTA_NEWS_WITHIN), (Err(Error::QuotaExceeded), true));
        assert_eq!(farm.counted(mounts[1], show), (pieces as u64 * PIECE, 3));

        assert_eq!(farm.put(mounts[0], files[0], 0), Ok(()), "an overwrite takes no more room");
        let outside = farm.add(mounts[0], ROOT, "outside", Kind::File).unwrap();
        assert_eq!(farm.put(mounts[0], outside, 0), Ok(()));
        farm.call(mounts[0], async move |client| client.unlink(show, "1".into()).await);
        assert_eq!(farm.put(mounts[0], files[0], 500), Ok(()));
        Ok(())
    });
}

#[test]
fn a_limit_on_files_binds_the_quotas_within_and_names_stay_inside_their_quota() {
    let mut farm = Farm::of_sets(0, 2);
    let [admin, mount] = [(); 2].map(|()| farm.mount());
    let shows = farm.add(admin, ROOT, "shows", Kind::Directory).unwrap();
    let [show, other] = ["show", "other"].map(|name| farm.add(admin, shows, name, Kind::Directory).unwrap());
    let shot = farm.add(admin, show, "shot", Kind::Directory).unwrap();
    let file = farm.add(admin, show, "file", Kind::File).unwrap();
    farm.limit(admin, show, None, Some(100));
    farm.limit(admin, shows, None, Some(6));
    assert_eq!([shows, show].map(|dir| farm.counted(admin, dir).1), [5, 3]);

    // A mount that has not heard of any quota is told by the votes.
    for (node, from, to) in [(mount, show, shot), (farm.world.add_node(None, Locking::Home), shot, show)] {
        assert_eq!(farm.rename_across(node, from, other, "file"), Err(Error::OtherProject));
        assert_eq!(farm.rename_across(node, from, to, "file"), Ok(()));
    }
    let link = farm.answer(mount, async move |client| client.link(file, other, "twin".into()).await);
    assert_eq!(link, Err(Error::OtherProject));
    assert_eq!(farm.rename_across(mount, shows, other, "show"), Ok(()), "a top moves with its quota");

    farm.add(mount, shot, "last", Kind::File).unwrap();
    farm.pass(2 * QUOTA_NEWS_WITHIN);
    let refusals = ["more", "last"].map(|name| farm.add(mount, shot, name, Kind::File));
    assert_eq!(refusals, [Err(Error::QuotaExceeded), Err(Error::Exists)]);

    farm.quota(admin, show, Order::Remove).unwrap();
    farm.pass(5 * SECOND);
    assert_eq!(farm.quota(admin, shot, Order::Show).map(|it| (it.project.top, it.files)), Ok((shows, 6)));
    assert_eq!(farm.rename_across(mount, show, other, "file"), Ok(()));
}

#[test]
fn a_tree_in_use_is_counted_exactly_while_servers_crash_and_lose_their_disks() {
    on_cases(8, |seed| {
        let mut farm = Farm::of_sets(seed, 2);
        let mounts = [Locking::Home, Locking::Eager].map(|locking| farm.world.add_node(None, locking));
        let mut dirs = vec![farm.add(mounts[0], ROOT, "show", Kind::Directory).unwrap()];
        let mut files: Vec<(InodeId, String, InodeId)> = Vec::new();
        let server = [0, 1, 7, 0][seed as usize % 4];
        for step in 0..500 {
            match step {
                200 => drop(farm.start(mounts[0], {
                    let (top, order) = (dirs[0], Order::Limit { bytes: None, files: None });
                    async move |client| quotas::obey(&client, top, order).await
                })),
                _ if step == 230 + 20 * seed => farm.world.stop(server, Stop::PowerCut),
                400 => {
                    farm.world.damage(server, Damage::Empty);
                    farm.world.start(server);
                }
                _ => {}
            }
            let (node, dir) = (mounts[farm.rng.usize(..2)], dirs[farm.rng.usize(..dirs.len())]);
            match (farm.rng.u32(..10), farm.rng.choice(0..files.len())) {
                (0, _) => dirs.push(farm.add(node, dir, step, Kind::Directory).unwrap()),
                (1 | 2, Some(index)) => farm.put(node, files[index].2, step % 3).unwrap(),
                (3, Some(index)) => {
                    let (from, name, _) = files.swap_remove(index);
                    farm.call(node, async move |client| client.unlink(from, name.into()).await);
                }
                (4..=6, Some(index)) => {
                    let (from, name) = (files[index].0, Bytes::from(files[index].1.clone()));
                    match farm.answer(node, async move |it| {
                        it.rename(from, name.clone(), dir, name, Rename::Replace).await
                    }) {
                        Ok(()) => files[index].0 = dir,
                        refused => assert!(refused == Err(Error::OtherProject) && step >= 200, "{refused:?}"),
                    }
                }
                _ => files.push((dir, step.to_string(), farm.add(node, dir, step, Kind::File).unwrap())),
            }
        }
        farm.pass(30 * SECOND);
        let walked = farm.walked(mounts[1], dirs[0]);
        assert_eq!(farm.counted(mounts[0], dirs[0]), walked);

        // Every store has the counts, and a power cut keeps them and the limit.
        farm.limit(mounts[0], dirs[0], Some(walked.0), None);
        (0..2).for_each(|set| farm.cut_power(set));
        (0..2).for_each(|set| farm.start_set(set));
        farm.pass(20 * SECOND);
        farm.world.stop(server + 1, Stop::Crash);
        farm.pass(5 * SECOND);
        assert_eq!(farm.counted(mounts[1], dirs[0]), walked);
        assert_eq!(farm.put(mounts[1], files[0].2, 9), Err(Error::QuotaExceeded));
        Ok(())
    });
}

#[test]
fn nothing_leaves_an_ending_quota_with_its_label() {
    on_cases(8, |seed| {
        let mut farm = Farm::new(seed);
        let mount = farm.mount();
        let show = farm.add(mount, ROOT, "show", Kind::Directory).unwrap();
        let sequence = farm.add(mount, show, "sequence", Kind::Directory).unwrap();
        let shots =
            Vec::from_iter((0..200).map(|it| farm.add(mount, sequence, it, Kind::Directory).unwrap()));
        for dir in [show, sequence] {
            farm.limit(mount, dir, None, Some(1000));
            farm.counted(mount, dir);
        }
        farm.quota(mount, sequence, Order::Remove).unwrap();
        farm.answer(mount, async move |client| {
            let move_up = async |number: usize| {
                let name = || Bytes::from(number.to_string());
                while client.rename(sequence, name(), show, name(), Rename::Replace).await.is_err() {
                    client.sleep(MILLISECOND).await;
                }
            };
            for number in 0..200 {
                move_up(number).await;
            }
        });
        farm.pass(10 * SECOND);
        let strays = farm.attempt(mount, async move |client| {
            let (outer, mut strays) = (client.project_of(show).await?, 0);
            for shot in shots {
                strays += usize::from(client.project_of(shot).await? != outer);
            }
            Ok(strays)
        })?;
        if strays == 0 { Ok(()) } else { Err(format!("{strays} folders have kept the old label")) }
    });
}

#[test]
fn a_quota_ends_with_its_tree() {
    let mut farm = Farm::new(0);
    let mount = farm.mount();
    let show = farm.add(mount, ROOT, "show", Kind::Directory).unwrap();
    farm.limit(mount, show, Some(PIECE), None);
    let first = Order::Next(Default::default());
    assert_eq!(farm.quota(mount, ROOT, first).unwrap().path.as_deref(), Some("/show"));
    farm.call(mount, async |client| client.rmdir(ROOT, "show".into()).await);
    farm.pass(30 * SECOND);
    assert_eq!(farm.quota(mount, ROOT, first), Err(Error::NotFound));
}

#[test]
fn a_quota_costs_a_mounts_calls_no_entry_and_no_request() {
    let [plain, limited] = [false, true].map(|has_quota| {
        let mut farm = Farm::new(0);
        let (admin, mount) = (farm.mount(), farm.mount());
        let show = farm.add(admin, ROOT, "show", Kind::Directory).unwrap();
        if has_quota {
            farm.limit(admin, show, Some(1 << 40), Some(1 << 20));
        }
        let [from, to] = ["from", "to"].map(|name| farm.add(mount, show, name, Kind::Directory).unwrap());
        let work = async move |client: Client| {
            for _ in 0..20 {
                // The kernel asks for these on its way to any name.
                client.permissions(from).await.and(client.permissions(to).await)?;
                client.write(create(&client, from, "file", Kind::File).await?, 0, LINE).await?;
                client.rename(from, "file".into(), to, "file".into(), Rename::Replace).await?;
                client.unlink(to, "file".into()).await?;
                client.sleep(100 * MILLISECOND).await;
            }
            let stats = client.stats().log;
            Ok([stats.entries, stats.forwarded, stats.terms])
        };
        let earlier = farm.call(mount, work).0;
        let later = farm.call(mount, work).0;
        [0, 1, 2].map(|index| later[index] - earlier[index])
    });
    assert_eq!(limited, plain);
}
