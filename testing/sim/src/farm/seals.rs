//! Sealing a tree and removing it, while others keep changing it and nodes fail.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use fastrand::Rng;

use sixfold_fs::identity::{Identity, Privileges};
use sixfold_fs::inode::Attrs;
use sixfold_fs::ops::{Seal, SetAttrs, SetSeal};
use sixfold_fs::subtree::Subtree;
use sixfold_fs::{Error, Rename, tree};

use super::*;
use crate::dice::Dice;
use crate::fault::{Fault, Remedy};
use crate::harness::ROOT;

const NAMES: [&str; 4] = ["a", "b", "c", "d"];
const FAULTS: [Fault; 6] = [
    Fault::Crash,
    Fault::PowerCut,
    Fault::Pause,
    Fault::Isolate,
    Fault::SetPowerCut,
    Fault::BreakConnections,
];

/// What a kernel would keep of an inode, from its first look at it under a seal.
#[derive(Clone, Debug, PartialEq)]
enum Kept {
    Names(Vec<(Bytes, InodeId)>),
    Attrs(Attrs),
    Contents(Bytes),
}

#[derive(Default)]
struct Record {
    kept: BTreeMap<(InodeId, u8), Kept>,
    wrong: Vec<String>,
}

/// Looks at a tree as a kernel would, and compares that with every earlier look. Gives whether all of it is sealed.
async fn look(client: &Client, top: InodeId, record: &Mutex<Record>) -> Result<bool> {
    let keep = |inode, slot, now: Kept| {
        let Record { kept, wrong } = &mut *record.lock().unwrap();
        let first = kept.entry((inode, slot)).or_insert(now.clone());
        wrong.extend((*first != now).then(|| format!("inode {inode} had {first:?}, and has {now:?}")));
    };
    let (mut left, mut is_whole) = (vec![top], true);
    while let Some(inode) = left.pop() {
        let seal = client.permissions(inode).await?.seal;
        is_whole &= seal != Seal::None;
        if seal == Seal::Fixed {
            keep(inode, 0, Kept::Attrs(client.stat(inode).await?));
        }
        if seal != Seal::None && inode.is_directory() {
            let names =
                Vec::from_iter(client.list(inode, 0).await?.into_iter().map(|it| (it.name, it.entry.inode)));
            left.extend(names.iter().map(|(_, inode)| inode));
            keep(inode, 1, Kept::Names(names));
        } else if seal != Seal::None {
            keep(inode, 1, Kept::Contents(client.read(inode, 0, 1 << 20).await?));
        }
    }
    Ok(is_whole)
}

/// One change of any kind. The first of the `dirs` is outside the tree.
async fn change(client: Client, dirs: [InodeId; 4], mut rng: Rng) -> Result<()> {
    let [(dir, name), to] = [0, 1].map(|_| (rng.pick(&dirs), Bytes::from(rng.pick(&NAMES))));
    let file = async || client.entry(dir, &name).await?.map(|entry| entry.inode).ok_or(Error::NotFound);
    match rng.u8(..7) {
        0 | 1 => create(&client, dir, name.clone(), Kind::File).await.map(drop),
        2 => client.unlink(dir, name.clone()).await,
        3 | 4 => client.rename(dir, name.clone(), to.0, to.1, Rename::Replace).await,
        5 => client.append(file().await?, LINE).await.map(drop),
        _ => {
            let set = SetAttrs { mode: Some(0o700 | rng.u16(..0o100)), ..SetAttrs::default() };
            client.set_attrs(if rng.bool() { dir } else { file().await? }, set).await.map(drop)
        }
    }
}

impl Farm {
    /// Has new mounts try `work` until one succeeds. Each of the first tries meets a fault.
    fn insist<F: Future<Output = bool> + Send + 'static>(&mut self, work: impl Fn(Client) -> F) {
        for tries in 0..20 {
            let mount = self.mount();
            let answer = self.start(mount, &work);
            if tries < 3 && !self.rng.one_in(3) {
                self.pass_some_of(100 * MILLISECOND);
                let victim = if self.rng.bool() { mount } else { self.rng.usize(..self.world.servers()) };
                let remedies = self.rng.pick(&FAULTS).strike(victim, &mut self.world, &mut self.rng);
                let delay = Remedy::delay(&mut self.rng);
                self.pass(delay);
                remedies.into_iter().for_each(|remedy| remedy.apply(&mut self.world));
            }
            if self.wait(answer, 40 * SECOND) == Some(true) {
                return;
            }
        }
        panic!("twenty tries have failed");
    }
}

#[test]
fn what_is_sealed_never_changes_and_stopped_work_can_be_begun_again() {
    on_cases(60, |seed| {
        let mut farm = Farm::of_sets(seed, 1 + seed as usize % 2);
        let dirs = farm.make(async |client| {
            let top = create(&client, ROOT, "top", Kind::Directory).await?;
            let inner = create(&client, top, "inner", Kind::Directory).await?;
            let dirs = [ROOT, top, inner, create(&client, inner, "innermost", Kind::Directory).await?];
            let linked = create(&client, top, "linked", Kind::File).await?;
            client.link(linked, inner, "again".into()).await.map(|_| dirs)
        });
        let (top, record, mounts) = (dirs[1], Arc::<Mutex<Record>>::default(), farm.mounts(4));
        let mut programs = Vec::new();
        for &mount in &mounts[1..] {
            let rng = Mutex::new(farm.rng.fork());
            programs.push(farm.repeat(mount, 15 * MILLISECOND, move |client| {
                change(client, dirs, rng.lock().unwrap().fork())
            }));
        }
        let kernel = record.clone();
        programs.push(farm.repeat(mounts[0], 10 * MILLISECOND, move |client| {
            let kernel = kernel.clone();
            async move { look(&client, top, &kernel).await }
        }));
        farm.pass(SECOND / 2);
        farm.insist(move |client| async move {
            Subtree { client: &client, top, goes_on: &|| true }.seal().await.is_ok()
        });
        farm.pass(SECOND / 2);
        drop(programs);
        farm.pass(10 * SECOND);
        let (mount, kernel) = (farm.mount(), record.clone());
        let is_whole = farm.attempt(mount, async move |client| look(&client, top, &kernel).await)?;
        let wrong = record.lock().unwrap().wrong.first().cloned();
        wrong.or((!is_whole).then(|| "a part of the tree has no seal".into())).map_or(Ok(()), Err)?;

        let rename = async |client: Client| {
            client.rename(ROOT, "top".into(), ROOT, "old".into(), Rename::Replace).await
        };
        farm.attempt(mount, rename)?;
        farm.insist(move |client| async move {
            _ = Subtree { client: &client, top, goes_on: &|| true }.remove(ROOT, "old".into()).await;
            client.entry(ROOT, &"old".into()).await == Ok(None)
        });
        farm.pass(40 * SECOND);
        let admin = farm.admin();
        let problems = farm.attempt(admin, async |client| tree::check(&client, &|_| {}).await)?.problems;
        if problems.is_empty() { Ok(()) } else { Err(format!("{problems:?}")) }
    });
}

const ANN: u32 = 1000;
const BOB: u32 = 1001;

fn as_user(client: &Client, uid: u32) -> Client {
    client.acting_as(Identity { uid, gid: uid, privileges: Privileges::Known(Arc::default()) })
}

/// Makes a chain of inodes that are a user's, each in the one before.
async fn chain(
    client: &Client,
    mut dir: InodeId,
    uid: u32,
    links: &[(&'static str, Kind)],
) -> Result<Vec<InodeId>> {
    let mut made = Vec::new();
    for &(name, kind) in links {
        dir = create(client, dir, name, kind).await?;
        client.set_attrs(dir, SetAttrs { uid: Some(uid), ..SetAttrs::default() }).await?;
        made.push(dir);
    }
    Ok(made)
}

const FOLDER_WITH_A_FILE: [(&str, Kind); 2] = [("folder", Kind::Directory), ("file", Kind::File)];

#[test]
fn a_seal_that_a_race_refuses_leaves_nothing_closed() {
    let refusals = &Mutex::new(0);
    on_cases(40, |seed| {
        let mut farm = Farm::new(seed);
        let anns = farm.make(async |client| {
            chain(&client, ROOT, BOB, &FOLDER_WITH_A_FILE).await?;
            let mut anns = chain(&client, ROOT, ANN, &[("ann", Kind::Directory); 8]).await?;
            for dir in anns.clone() {
                anns.push(chain(&client, dir, ANN, &[("file", Kind::File)]).await?[0]);
            }
            Ok(anns)
        });
        let (top, drop_box, [sealer, mover]) = (anns[0], anns[3], [farm.mount(), farm.mount()]);
        let sealed = farm.start(sealer, async move |client| {
            Subtree { client: &as_user(&client, ANN), top, goes_on: &|| true }.seal().await.is_ok()
        });
        farm.pass(seed as u32 * 3 * MILLISECOND);
        let moved = farm.answer(mover, async move |client| {
            client.rename(ROOT, "folder".into(), drop_box, "folder".into(), Rename::Replace).await
        });
        let is_sealed = farm.wait(sealed, 60 * SECOND).expect("the seal ends");
        assert_ne!(is_sealed, moved.is_ok());
        *refusals.lock().unwrap() += usize::from(!is_sealed);
        for inode in anns {
            let attrs = farm.attempt(mover, async move |client| client.stat(inode).await)?;
            if attrs.is_being_sealed || (attrs.seal != Seal::None) != is_sealed {
                return Err(format!("sealed: {is_sealed}, but {attrs:?}"));
            }
        }
        Ok(())
    });
    assert!(*refusals.lock().unwrap() > 0);
}

#[test]
fn a_removal_spares_anothers_folder_that_was_never_made_a_part_of_the_tree() {
    for seal_of_bobs in [Seal::None, Seal::Top] {
        Farm::new(0).make(async move |client| {
            let anns =
                chain(&client, ROOT, ANN, &[("top", Kind::Directory), ("box", Kind::Directory)]).await?;
            let bobs = chain(&client, anns[1], BOB, &FOLDER_WITH_A_FILE).await?;
            client.apply(bobs[0], SetSeal(seal_of_bobs)).await?;
            client.apply(anns[0], SetSeal(Seal::Top)).await?;
            let tree = Subtree { client: &as_user(&client, ANN), top: anns[0], goes_on: &|| true };
            client.set_attrs(ROOT, SetAttrs { mode: Some(0o777), ..SetAttrs::default() }).await?;
            let stopped = tree.remove(ROOT, "top".into()).await.unwrap_err();
            assert_eq!((&stopped.path[..], stopped.cause), (&b"box/folder"[..], Error::NotPermitted));
            assert_eq!(client.stat(bobs[1]).await?.links, 1);
            assert_eq!(client.stat(anns[0]).await?.seal, Seal::Top);
            assert!(!client.stat(anns[1]).await?.is_closed());
            Subtree { client: &client, ..tree }.remove(ROOT, "top".into()).await.map_err(|it| it.cause)
        });
    }
}

#[test]
fn a_tree_around_an_interrupted_removal_is_not_sealed() {
    Farm::new(0).make(async |client| {
        let dirs = chain(&client, ROOT, 0, &[("tree", Kind::Directory); 3]).await?;
        let [outer, inner] =
            [dirs[0], dirs[1]].map(|top| Subtree { client: &client, top, goes_on: &|| true });
        inner.seal().await.unwrap();
        client.apply(inner.top, SetSeal(Seal::Ending)).await?;
        assert_eq!(outer.seal().await.unwrap_err().cause, Error::StaleName(inner.top));
        assert!(!client.stat(outer.top).await?.is_closed());
        inner.remove(outer.top, "tree".into()).await.unwrap();
        outer.seal().await.map_err(|it| it.cause)
    });
}
