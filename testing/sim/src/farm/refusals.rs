//! A call is refused only for a reason that held at some moment, and then has changed nothing.

use futures::future::try_join_all;
use sixfold_fs::identity::{Identity, Privileges};
use sixfold_fs::inode::Kind;
use sixfold_fs::ops::SetAttrs;
use sixfold_fs::{Client, Error, Rename, Result};
use sixfold_protocol::InodeId;

use super::{Farm, MILLISECOND, Program, SECOND, create, home_of, on_cases, outcome};
use crate::world::{Bait, NodeId, Trap};

/// Has a mount begin a call, and stops it before it sends its request number `request`. Gives `None` if the call needs fewer.
fn stop_in<F: Future<Output = Result<()>> + Send + 'static>(
    farm: &mut Farm,
    node: NodeId,
    request: u64,
    call: impl FnOnce(Client) -> F,
) -> Option<Program> {
    farm.world.trap = Some(Trap { bait: Bait::Forward, spared: request as u32 });
    let program = farm.begin(node, call);
    farm.pass(10 * MILLISECOND);
    farm.world.trap.take().is_none().then_some(program)
}

/// A user renames a file of their own to a free name in a sticky directory. Meanwhile root clears the sticky bit, and only then makes a
/// file of that name. The rename is allowed at every moment. Seed 5010718 found this.
#[test]
fn a_directory_that_is_no_longer_sticky_refuses_no_rename() {
    on_cases(8, |request| {
        let mut farm = Farm::new(0);
        let set_mode = |dir, mode| {
            async move |client: Client| {
                client.set_attrs(dir, SetAttrs { mode: Some(mode), ..SetAttrs::default() }).await
            }
        };
        let (dir, file) = farm.make(async |client| {
            let dir = create(&client, InodeId::ROOT, "dir", Kind::Directory).await?;
            Ok((dir, create(&client, dir, "own", Kind::File).await?))
        });
        let [user, root] = farm.mounts(2)[..] else { unreachable!() };
        farm.call(root, async move |client| {
            client.set_attrs(file, SetAttrs { uid: Some(7), ..SetAttrs::default() }).await
        });
        farm.call(root, set_mode(dir, 0o1777));
        let rename = async move |client: Client| {
            let user = Identity { uid: 7, gid: 7, privileges: Privileges::Known(Default::default()) };
            client.acting_as(user).rename(dir, "own".into(), dir, "new".into(), Rename::Replace).await
        };
        let Some(rename) = stop_in(&mut farm, user, request, rename) else { return Ok(()) };
        farm.call(root, set_mode(dir, 0o777));
        _ = farm.attempt(root, async move |client| create(&client, dir, "new", Kind::File).await);
        farm.world.resume(user);
        outcome(&mut farm, rename)
    });
}

/// The name leads to an empty directory at every moment. The directory has a file only while it has another name.
#[test]
fn the_rmdir_of_a_name_that_always_leads_to_an_empty_directory_succeeds() {
    on_cases(4, |request| {
        let mut farm = Farm::new(0);
        let (top, dir) = farm.make(async |client| {
            let top = create(&client, InodeId::ROOT, "top", Kind::Directory).await?;
            create(&client, top, "b", Kind::Directory).await?;
            loop {
                let dir = create(&client, top, "a", Kind::Directory).await?;
                if home_of(dir) != home_of(top) {
                    return Ok((top, dir));
                }
                client.rename(top, "a".into(), top, format!("{dir}").into(), Rename::Replace).await?;
            }
        });
        let [remover, other] = farm.mounts(2)[..] else { unreachable!() };
        let exchange = async move |client: Client| {
            client.rename(top, "a".into(), top, "b".into(), Rename::Exchange).await
        };
        (0..2).for_each(|_| _ = farm.call(other, exchange));
        farm.pass(300 * MILLISECOND);
        let rmdir = async move |client: Client| client.rmdir(top, "a".into()).await;
        let Some(rmdir) = stop_in(&mut farm, remover, request, rmdir) else { return Ok(()) };
        if farm.attempt(other, exchange).is_ok()
            && farm.attempt(other, async move |client| create(&client, dir, "file", Kind::File).await).is_ok()
        {
            // One of the remover's requests is some milliseconds late.
            let slow_link = [(remover, home_of(top))];
            farm.world.network.block(&slow_link);
            farm.world.resume(remover);
            farm.pass(10 * MILLISECOND);
            farm.call(other, async move |client| client.unlink(dir, "file".into()).await);
            _ = farm.attempt(other, exchange);
            farm.world.network.unblock(&slow_link);
        }
        farm.world.resume(remover);
        outcome(&mut farm, rmdir)
    });
}

#[test]
fn a_call_that_is_refused_for_a_directory_that_is_not_empty_moves_no_time() {
    let mut farm = Farm::new(0);
    let inodes @ [top, full, _, other, _] = farm.make(async |client| {
        let mkdir = async |dir, name: &'static str| create(&client, dir, name, Kind::Directory).await;
        let (top, other) = (mkdir(InodeId::ROOT, "top").await?, mkdir(InodeId::ROOT, "other").await?);
        Ok([top, mkdir(top, "full").await?, mkdir(top, "near").await?, other, mkdir(other, "far").await?])
    });
    let mount = farm.mount();
    farm.call(mount, async move |client| create(&client, full, "file", Kind::File).await);
    let stat_all = async move |client: Client| try_join_all(inodes.map(|inode| client.stat(inode))).await;
    let before = farm.call(mount, stat_all).0;
    farm.call(mount, async move |client| {
        assert_eq!(client.rmdir(top, "full".into()).await, Err(Error::NotEmpty));
        for (dir, name) in [(top, "near"), (other, "far")] {
            let renamed = client.rename(dir, name.into(), top, "full".into(), Rename::Replace).await;
            assert_eq!(renamed, Err(Error::NotEmpty));
        }
        Ok(())
    });
    farm.pass(SECOND);
    assert_eq!(farm.call(mount, stat_all).0, before);
}

/// Another machine takes the new name between the mover's lookup and its votes.
#[test]
fn a_rename_that_loses_a_race_moves_no_time() {
    let mut farm = Farm::new(0);
    let (from, file, to) = farm.make(async |client| {
        let from = create(&client, InodeId::ROOT, "from", Kind::Directory).await?;
        let file = create(&client, from, "file", Kind::File).await?;
        Ok((from, file, create(&client, InodeId::ROOT, "to", Kind::Directory).await?))
    });
    let [mover, other] = farm.mounts(2)[..] else { unreachable!() };
    let stat = async move |client: Client| try_join_all([from, file].map(|inode| client.stat(inode))).await;
    let before = farm.call(other, stat).0;
    farm.call(mover, async move |client| {
        client.lookup(from, "file".into()).await?;
        Ok(client.lookup(to, "file".into()).await.unwrap_err())
    });
    farm.call(other, async move |client| create(&client, to, "file", Kind::File).await);
    farm.call(mover, async move |client| {
        let renamed = client.rename(from, "file".into(), to, "file".into(), Rename::NoReplace).await;
        assert_eq!(renamed, Err(Error::Exists));
        Ok(())
    });
    assert_eq!(farm.call(other, stat).0, before, "a rename that failed has moved times");
}

/// Another machine makes a file in the victim, at each point of the `rmdir` in turn.
#[test]
fn an_rmdir_that_loses_a_race_moves_no_time() {
    on_cases(4, |request| {
        let mut farm = Farm::new(0);
        let dir = farm.make(async |client| create(&client, InodeId::ROOT, "dir", Kind::Directory).await);
        let [remover, other] = farm.mounts(2)[..] else { unreachable!() };
        let stat = async |client: Client| client.stat(InodeId::ROOT).await;
        let before = farm.call(other, stat).0;
        farm.call(remover, async |client| client.lookup(InodeId::ROOT, "dir".into()).await);
        let rmdir = async |client: Client| client.rmdir(InodeId::ROOT, "dir".into()).await;
        let Some(rmdir) = stop_in(&mut farm, remover, request, rmdir) else { return Ok(()) };
        _ = farm.attempt(other, async move |client| create(&client, dir, "file", Kind::File).await);
        farm.world.resume(remover);
        let is_refused = outcome(&mut farm, rmdir).is_err();
        let has_moved = farm.call(other, stat).0 != before;
        if is_refused == has_moved { Err(format!("refused and moved are both {has_moved}")) } else { Ok(()) }
    });
}
