//! A tree whose sets are from different times is mended, and loses nothing that any set still has.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use fastrand::Rng;
use sixfold_fs::inode::{Attrs, Decider, Intent, Kind, Role};
use sixfold_fs::item::DirEntry;
use sixfold_fs::ops::{Birth, Edit, ListPointers, SetName, Vote};
use sixfold_fs::pointer::Pointer;
use sixfold_fs::{Client, Rename, Result, tree};
use sixfold_protocol::{InodeId, SET_SIZE, SetId};

use super::{Farm, MILLISECOND, SECOND, create, on_cases};
use crate::world::Stop;

/// The names of each inode that can be reached from the top.
type Names = BTreeMap<InodeId, Vec<Pointer>>;

async fn read_names(client: Client) -> Result<Names> {
    let (mut names, mut dirs) = (Names::new(), vec![InodeId::ROOT]);
    while let Some(dir) = dirs.pop() {
        for line in client.list(dir, 0).await? {
            let known = names.entry(line.entry.inode).or_default();
            if line.entry.inode.is_directory() && known.is_empty() {
                dirs.push(line.entry.inode);
            }
            known.push(Pointer::to(dir, &line.name, line.entry));
            known.sort_by_key(|name| name.stamp.id);
        }
    }
    Ok(names)
}

/// Makes random calls on a few names in each directory. Many are refused.
async fn change_names(client: Client, mut rng: Rng, calls: usize) -> Result<()> {
    for _ in 0..calls {
        let names = read_names(client.clone()).await?;
        let dirs =
            Vec::from_iter(names.keys().copied().filter(|it| it.is_directory()).chain([InodeId::ROOT]));
        let (dir, name) = (dirs[rng.usize(..dirs.len())], Bytes::from(rng.u8(..4).to_string()));
        let old = rng.choice(&names).map(|(inode, names)| (*inode, names[rng.usize(..names.len())].clone()));
        let how = [Rename::Replace, Rename::Replace, Rename::Exchange][rng.usize(..3)];
        _ = match (rng.u8(..12), old) {
            (0..5, Some((_, old))) => client.rename(old.dir, old.name, dir, name, how).await,
            (5, Some((inode, _))) => client.link(inode, dir, name).await.map(drop),
            (6..8, Some((inode, old))) if inode.is_directory() => client.rmdir(old.dir, old.name).await,
            (6..8, Some((_, old))) => client.unlink(old.dir, old.name).await,
            (8..10, _) => create(&client, dir, name, Kind::File).await.map(drop),
            _ => create(&client, dir, name, Kind::Directory).await.map(drop),
        };
    }
    Ok(())
}

impl Farm {
    /// Returns the names that a new mount leaves. It dies at once, so its last intents stay unresolved.
    fn change_names(&mut self, calls: usize) -> Names {
        let (mount, rng) = (self.mount(), self.rng.fork());
        let (names, _) = self.call(mount, async move |client| {
            change_names(client.clone(), rng, calls).await?;
            read_names(client).await
        });
        self.world.stop(mount, Stop::Crash);
        names
    }
}

pub(super) async fn mend_until_done(client: Client, set: SetId) -> Result<tree::Report> {
    loop {
        match tree::mend(&client, &[set]).await {
            Ok(report) => return Ok(report),
            Err(_) => client.sleep(SECOND).await,
        }
    }
}

/// Another mend runs beside the one that counts, and dies at a random moment.
#[test]
fn a_mend_keeps_every_file_and_every_name_that_a_restore_has_not_taken() {
    on_cases(128, |seed| {
        let (mut farm, set) = (Farm::of_sets(seed, 2), SetId(seed as u16 % 2));
        let servers = Vec::from_iter((0..SET_SIZE).map(|slot| usize::from(set.server(slot).0)));
        let backed_up = farm.change_names(60);
        let backup = Vec::from_iter(servers.iter().map(|&server| farm.world.drive(server).disk.snapshot()));
        let latest = farm.change_names(60);
        // A restore of its decider takes an unresolved call back whole, so that the latest names prove nothing.
        let is_resolved = seed % 8 >= 2;
        if is_resolved {
            let reader = farm.mount();
            for &inode in latest.keys() {
                farm.call(reader, async move |client| client.stat(inode).await);
            }
        }
        farm.pass_some_of(if is_resolved { 20 * SECOND } else { SECOND });
        for (&server, folder) in servers.iter().zip(&backup) {
            farm.world.stop(server, Stop::PowerCut);
            farm.world.drive(server).disk.restore(folder);
        }
        for &server in &servers {
            farm.world.start(server);
        }
        farm.pass(5 * SECOND);

        let (rival, admin) = (farm.admin(), farm.admin());
        farm.begin(rival, move |client| mend_until_done(client, set));
        let mending = farm.begin(admin, async move |client| {
            let left = mend_until_done(client, set).await?.problems;
            let is_kept = |it: &tree::Problem| it.kind == tree::Fault::DanglingName && it.inode.set() != set;
            assert!(left.iter().all(is_kept), "case {seed}: {left:?}");
            Ok(())
        });
        farm.pass_some_of(500 * MILLISECOND);
        farm.world.stop(rival, Stop::Crash);
        farm.pass(40 * SECOND);
        mending.0.try_recv().map_err(|_| "the mend has not ended")?.expect("it has returned `Ok`");

        let (repair, _) = farm.call(admin, async |client| {
            let dangling = tree::check(&client, &|_| {}).await?.problems;
            let repair = tree::mend_telling(&client, &[], &|_| {}).await?;
            Ok((dangling, repair.mended))
        });
        if repair.0.iter().any(|it| it.kind != tree::Fault::DanglingName) || repair.1 != repair.0.len() as u64
        {
            return Err(format!("the mend has left this to an operator: {repair:?}"));
        }
        farm.pass(3 * SECOND);
        let (found, _) = farm.call(admin, async |client| tree::check(&client, &|_| {}).await);
        if !found.problems.is_empty() {
            return Err(format!("a check finds {:?}", found.problems));
        }
        let (mended, _) = farm.call(admin, read_names);
        for (&inode, names) in &mended {
            let (page, _) = farm.call(admin, async move |client| client.apply(inode, ListPointers(0)).await);
            assert_eq!(page.pointers, *names, "case {seed}");
        }
        if !is_resolved {
            return Ok(());
        }
        let survives =
            |inode: InodeId| inode == InodeId::ROOT || inode.set() != set || backed_up.contains_key(&inode);
        let places =
            |names: &Names| BTreeSet::from_iter(names.values().flatten().map(|it| (it.dir, it.name.clone())));
        let (old_places, taken) = (places(&backed_up), places(&mended));
        for (&inode, names) in latest.iter().filter(|(inode, _)| survives(**inode)) {
            let kept = mended.get(&inode).ok_or(format!("inode {inode} is lost"))?;
            for name in names.iter().filter(|name| survives(name.dir) && !kept.contains(name)) {
                // A restored directory gets a name back if the inode knows of it, and the backup has no rival.
                let place = (name.dir, name.name.clone());
                let has_rival = old_places.contains(&place) && taken.contains(&place);
                let is_taken_by_restore = name.dir.set() == set && (inode.set() == set || has_rival);
                if !(is_taken_by_restore || is_out_of_loop(inode, name, kept)) {
                    return Err(format!("inode {inode} has lost {name:?}, and is {kept:?}"));
                }
            }
        }
        Ok(())
    });
}

/// Only a directory that was inside itself is renamed by a mend.
fn is_out_of_loop(inode: InodeId, name: &Pointer, kept: &[Pointer]) -> bool {
    inode.is_directory()
        && kept[0].stamp.renames == name.stamp.renames + 1
        && kept[0].name == inode.to_string()
}

/// Makes one edit as a program before disk format 10 would have left it.
async fn plant(client: &Client, inode: InodeId, edit: Edit) -> Result<()> {
    let (tx, time, edits) = (client.new_id(), client.wall(), vec![edit]);
    let deciders = vec![Decider { inode, role: Role::Directory, seen: u64::MAX }];
    let intent = Intent {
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
    };
    client.apply(inode, Vote { decides: Some(Vec::new()), ..Vote::new(intent) }).await.map(drop)
}

/// One makes the entry again. The other takes the file's set to have gone back too, and so names it in `/lost+found`.
#[test]
fn two_mends_at_once_give_a_file_one_name() {
    on_cases(40, |seed| {
        let (mut farm, file) = (Farm::of_sets(seed, 2), InodeId::new(77, SetId(0), false));
        let (dir, admins) = (farm.make_dirs()[1], [farm.admin(), farm.admin()]);
        farm.call(admins[0], async move |client| {
            let attrs = Attrs::new(Kind::File, 0o644, client.wall());
            let pointer = Some(Pointer::to(dir, &"lost".into(), DirEntry::new(file, Kind::File)));
            let birth = Birth { attrs, target: Bytes::new(), pointer, lists: Default::default() };
            plant(&client, file, birth.into()).await
        });
        farm.pass(SECOND);
        farm.start(admins[0], async |client| tree::mend(&client, &[SetId(0), SetId(1)]).await.is_ok());
        farm.pass(seed as u32 * MILLISECOND / 2);
        farm.start(admins[1], async |client| tree::mend(&client, &[SetId(1)]).await.is_ok());
        farm.pass(5 * SECOND);
        let found = farm.attempt(admins[0], super::restores::names)?.remove(&file).unwrap_or_default();
        if found.len() == 1 { Ok(()) } else { Err(format!("the file has the names {found:?}")) }
    });
}

/// Any writer can call for such a mend. And the set may be one that the mending server has yet to hear of.
#[test]
fn a_mend_across_sets_leaves_a_name_on_an_unknown_set_alone() {
    let (mut farm, file) = (Farm::of_sets(0, 2), InodeId::new(77, SetId(0), false));
    let admin = farm.admin();
    farm.call(admin, async move |client| {
        let (attrs, dir) = (Attrs::new(Kind::File, 0o644, client.wall()), InodeId::new(78, SetId(7), true));
        let pointer = Some(Pointer::to(dir, &"far".into(), DirEntry::new(file, Kind::File)));
        plant(
            &client,
            file,
            Birth { attrs, target: Bytes::new(), pointer, lists: Default::default() }.into(),
        )
        .await?;
        assert_eq!(tree::mend_across_sets(&client, &[SetId(1)]).await?.mended, 0);
        assert_eq!(tree::mend(&client, &[SetId(1)]).await?.mended, 1);
        Ok(())
    });
}

#[test]
fn old_names_can_be_renamed_and_removed_while_their_pointers_are_filled_in() {
    const NAMES: [&str; 4] = ["kept", "removed", "renamed", "renamed and removed"];
    on_cases(60, |seed| {
        let (mut farm, top, file) = (Farm::new(seed), InodeId::ROOT, InodeId::new(77, SetId(0), false));
        farm.make(async move |client| {
            let attrs = Attrs { links: NAMES.len() as u32, ..Attrs::new(Kind::File, 0o644, client.wall()) };
            plant(
                &client,
                file,
                Birth { attrs, target: Bytes::new(), pointer: None, lists: Default::default() }.into(),
            )
            .await?;
            for name in NAMES {
                let to = Some(DirEntry::new(file, Kind::File));
                plant(&client, top, SetName { name: name.into(), from: None, to }.into()).await?;
            }
            Ok(())
        });
        let (mount, admin) = (farm.mount(), farm.admin());
        let [calls_at, walk_at] = [(); 2].map(|()| MILLISECOND * farm.rng.u32(..60));
        let walk = farm.begin(admin, async move |client| {
            client.sleep(walk_at).await;
            tree::fill_in(&client).await
        });
        let (changed, _) = farm.call(mount, async move |client| {
            client.sleep(calls_at).await;
            client.unlink(top, NAMES[1].into()).await?;
            client.rename(top, NAMES[3].into(), top, "new".into(), Rename::Replace).await?;
            client.unlink(top, "new".into()).await?;
            client.rename(top, NAMES[2].into(), top, "new".into(), Rename::Replace).await?;
            client.stat(file).await
        });
        super::outcome(&mut farm, walk)?;
        let (page, _) = farm.call(admin, async move |client| client.apply(file, ListPointers(0)).await);
        assert_eq!((page.attrs, changed.links, page.unlisted), (changed, 2, 0), "case {seed}");
        assert_eq!(page.pointers, farm.call(admin, read_names).0[&file], "case {seed}");
        Ok(())
    });
}

/// A restore before the upgrade has brought back the name from which the directory was moved.
#[test]
fn filling_in_leaves_an_old_directory_only_its_name_in_its_parent() {
    let (mut farm, moved) = (Farm::new(0), InodeId::new(77, SetId(0), true));
    let parent = farm.make(async move |client| {
        let parent = create(&client, InodeId::ROOT, "parent", Kind::Directory).await?;
        let attrs = Attrs { parent, ..Attrs::new(Kind::Directory, 0o755, client.wall()) };
        plant(
            &client,
            moved,
            Birth { attrs, target: Bytes::new(), pointer: None, lists: Default::default() }.into(),
        )
        .await?;
        for dir in [InodeId::ROOT, parent] {
            let to = Some(DirEntry::new(moved, Kind::Directory));
            plant(&client, dir, SetName { name: "moved".into(), from: None, to }.into()).await?;
        }
        Ok(parent)
    });
    let admin = farm.admin();
    farm.call(admin, async |client| tree::fill_in(&client).await);
    let (names, _) = farm.call(admin, read_names);
    assert_eq!(Vec::from_iter(names[&moved].iter().map(|name| name.dir)), [parent]);
}
