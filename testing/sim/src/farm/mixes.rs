//! Mixes of calls and locking modes, drawn at random, that all meet in one directory. There is no fault, so no call may take a second.

use bytes::Bytes;
use fastrand::Rng;
use sixfold_fs::inode::Kind;
use sixfold_fs::ops::{SetAttrs, SetTime};
use sixfold_fs::{Client, Error, Locking, Rename, Result};
use sixfold_protocol::InodeId;

use super::slowest_call::Slowest;
use super::{Farm, LINE, MILLISECOND, SECOND, create, on_cases};
use crate::Verdict;
use crate::dice::Dice;

const LOCKINGS: [Locking; 3] = [Locking::Home, Locking::Eager, Locking::PerOp];

/// What all the mounts use. The busy directory also has the popular names `latest`, of a file, and `sub`, of a directory.
#[derive(Clone, Copy)]
struct Tree {
    busy: InodeId,
    other: InodeId,
    file: InodeId,
}

/// What one mount keeps doing.
#[derive(Clone, Copy, Debug)]
enum Routine {
    Replace,
    ReplaceFromElsewhere,
    Exchange,
    ExchangeWithElsewhere,
    RenameAway,
    TakePopularName,
    LinkToPopularName,
    MakeOwn(Kind),
    TakePopularDirectory,
    ReplacePopularDirectory,
    FillPopularDirectory,
    MoveOwnDirectory,
    MoveBusyDirectory,
    RemoveBusyDirectory,
    Link,
    Chmod,
    Touch,
    Append,
    Truncate,
    Stat,
    List,
    Read,
}

impl Routine {
    const CHANGES: [Self; 20] = [
        Self::Replace,
        Self::ReplaceFromElsewhere,
        Self::Exchange,
        Self::ExchangeWithElsewhere,
        Self::RenameAway,
        Self::TakePopularName,
        Self::LinkToPopularName,
        Self::MakeOwn(Kind::File),
        Self::MakeOwn(Kind::Directory),
        Self::TakePopularDirectory,
        Self::ReplacePopularDirectory,
        Self::FillPopularDirectory,
        Self::MoveOwnDirectory,
        Self::MoveBusyDirectory,
        Self::RemoveBusyDirectory,
        Self::Link,
        Self::Chmod,
        Self::Touch,
        Self::Append,
        Self::Truncate,
    ];
    const READS: [Self; 3] = [Self::Stat, Self::List, Self::Read];
}

/// One mount's view of the tree, which times its calls.
struct Program {
    client: Client,
    tree: Tree,
    /// A name that no other mount uses.
    own: Bytes,
    slowest: Slowest,
}

impl Program {
    async fn run(&self, routine: Routine) {
        let (Self { client, own, .. }, Tree { busy, other, file }) = (self, self.tree);
        let (latest, sub) = (&Bytes::from("latest"), &Bytes::from("sub"));
        match routine {
            Routine::Replace => self.publish(Kind::File, busy, latest, Rename::Replace).await,
            Routine::ReplaceFromElsewhere => self.publish(Kind::File, other, latest, Rename::Replace).await,
            Routine::Exchange => self.publish(Kind::File, busy, latest, Rename::Exchange).await,
            Routine::ExchangeWithElsewhere => self.publish(Kind::File, other, latest, Rename::Exchange).await,
            Routine::RenameAway => self.move_and_back((busy, latest), (other, own)).await,
            Routine::TakePopularName => self.make_and_remove(Kind::File, busy, latest).await,
            Routine::LinkToPopularName => self.link_and_unlink(latest).await,
            Routine::MakeOwn(kind) => self.make_and_remove(kind, busy, own).await,
            Routine::TakePopularDirectory => self.make_and_remove(Kind::Directory, busy, sub).await,
            Routine::ReplacePopularDirectory => {
                self.publish(Kind::Directory, other, sub, Rename::Replace).await
            }
            Routine::FillPopularDirectory => {
                if let Some((dir, _)) = self.time("lookup", client.lookup(busy, sub.clone())).await {
                    self.make_and_remove(Kind::File, dir, own).await;
                }
            }
            Routine::MoveOwnDirectory => {
                self.time("mkdir", create(client, other, own.clone(), Kind::Directory)).await;
                self.move_and_back((other, own), (busy, own)).await;
            }
            Routine::MoveBusyDirectory => {
                self.move_and_back((InodeId::ROOT, &"busy".into()), (other, own)).await
            }
            Routine::RemoveBusyDirectory => {
                _ = self.time("rmdir", client.rmdir(InodeId::ROOT, "busy".into())).await
            }
            Routine::Link => self.link_and_unlink(own).await,
            Routine::Chmod => self.set_attrs(SetAttrs { mode: Some(0o777), ..SetAttrs::default() }).await,
            Routine::Touch => {
                self.set_attrs(SetAttrs { mtime: Some(SetTime::Now), ..SetAttrs::default() }).await
            }
            Routine::Append => _ = self.time("append", client.append(file, LINE)).await,
            Routine::Truncate => {
                let empty = SetAttrs { size: Some(0), ..SetAttrs::default() };
                self.time("truncate", client.set_attrs(file, empty)).await;
            }
            Routine::Stat => {
                self.time("stat of the directory", client.stat(busy)).await;
                self.time("stat of the file", client.stat(file)).await;
            }
            Routine::List => _ = self.time("list", client.list(busy, 0)).await,
            Routine::Read => {
                self.time("lookup", client.lookup(busy, latest.clone())).await;
                self.time("read", client.read(file, 0, LINE.len())).await;
            }
        }
    }

    async fn publish(&self, kind: Kind, dir: InodeId, name: &Bytes, how: Rename) {
        let Self { client, own, tree, .. } = self;
        self.time("create", create(client, dir, own.clone(), kind)).await;
        self.time("rename", client.rename(dir, own.clone(), tree.busy, name.clone(), how)).await;
    }

    async fn move_and_back(&self, one: (InodeId, &Bytes), other: (InodeId, &Bytes)) {
        for (from, to) in [(one, other), (other, one)] {
            self.time(
                "move",
                self.client.rename(from.0, from.1.clone(), to.0, to.1.clone(), Rename::Replace),
            )
            .await;
        }
    }

    async fn make_and_remove(&self, kind: Kind, dir: InodeId, name: &Bytes) {
        self.time("create", create(&self.client, dir, name.clone(), kind)).await;
        match kind {
            Kind::Directory => self.time("rmdir", self.client.rmdir(dir, name.clone())).await,
            _ => self.time("unlink", self.client.unlink(dir, name.clone())).await,
        };
    }

    async fn link_and_unlink(&self, name: &Bytes) {
        let Self { client, tree, .. } = self;
        self.time("link", client.link(tree.file, tree.busy, name.clone())).await;
        self.time("unlink", client.unlink(tree.busy, name.clone())).await;
    }

    async fn set_attrs(&self, set: SetAttrs) {
        for inode in [self.tree.busy, self.tree.file] {
            self.time("setattr", self.client.set_attrs(inode, set)).await;
        }
    }

    /// Makes a call, which may be refused for a race that it has lost, but not fail.
    async fn time<T>(&self, name: &'static str, call: impl Future<Output = Result<T>>) -> Option<T> {
        match self.slowest.of(name, &self.client, call).await {
            Err(Error::NotFound | Error::Exists | Error::NotEmpty) => None,
            result => Some(result.expect(name)),
        }
    }
}

/// Up to forty mounts in a few groups, each with its routine and its locking. A group that has no locking is read-only.
fn draw_groups(rng: &mut Rng) -> Vec<(usize, Routine, Option<Locking>)> {
    let (writers, readers, usual) = (rng.usize(1..=4), rng.usize(..=2), rng.pick(&LOCKINGS));
    let group = |index| {
        let locking = if rng.bool() { usual } else { rng.pick(&LOCKINGS) };
        let count = if rng.one_in(4) { 1 } else { 40 / (writers + readers) };
        match index < writers {
            true => (count, rng.pick(&Routine::CHANGES), Some(locking)),
            false => (count, rng.pick(&Routine::READS), rng.bool().then_some(locking)),
        }
    };
    (0..writers + readers).map(group).collect()
}

fn play(mut farm: Farm, groups: &[(usize, Routine, Option<Locking>)]) -> Verdict {
    let tree = farm.make(async |client| {
        let busy = create(&client, InodeId::ROOT, "busy", Kind::Directory).await?;
        create(&client, busy, "latest", Kind::File).await?;
        create(&client, busy, "sub", Kind::Directory).await?;
        let other = create(&client, InodeId::ROOT, "other", Kind::Directory).await?;
        Ok(Tree { busy, other, file: create(&client, busy, "file", Kind::File).await? })
    });
    let (slowest, mut programs) = (Slowest::default(), Vec::new());
    for &(count, routine, locking) in groups {
        for _ in 0..count {
            let node = match locking {
                Some(locking) => farm.world.add_node(None, locking),
                None => farm.world.add_read_only_node(),
            };
            let slowest = slowest.clone();
            programs.push(farm.repeat(node, MILLISECOND, move |client| {
                let program =
                    Program { client, tree, own: node.to_string().into(), slowest: slowest.clone() };
                async move {
                    program.run(routine).await;
                    Ok(())
                }
            }));
        }
    }
    farm.pass(2 * SECOND);
    // This ends the programs. The calls that are under way still count.
    drop(programs);
    farm.pass(5 * SECOND);
    slowest.check_all(SECOND).map_err(|figures| format!("{figures} in {groups:?}"))
}

#[test]
fn no_call_waits_a_second_in_any_mix_of_calls_and_locking_modes() {
    on_cases(8, |seed| {
        let mut farm = Farm::of_sets(seed, 1 + seed as usize % 2);
        let groups = draw_groups(&mut farm.rng);
        play(farm, &groups)
    });
}

#[test]
fn a_read_only_mount_can_stat_a_directory_in_which_others_that_lock_for_themselves_make_directories() {
    let cases = [(20, Locking::Eager), (20, Locking::PerOp), (4, Locking::Eager), (2, Locking::Eager)];
    on_cases(cases.len() as u64, |case| {
        let (count, locking) = cases[case as usize];
        play(
            Farm::new(case),
            &[(count, Routine::MakeOwn(Kind::Directory), Some(locking)), (1, Routine::Stat, None)],
        )
    });
}
