//! Sealing a tree and removing it, while others keep changing it and nodes fail.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use fastrand::Rng;

use sixfold_fs::inode::Attrs;
use sixfold_fs::ops::{Seal, SetAttrs};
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
