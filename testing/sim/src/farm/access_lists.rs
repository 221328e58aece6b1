//! A change of an access list recalls the leases that rest on it, and no create overtakes it.

use sixfold_fs::access_list::{AccessList, Grants, ListKind};
use sixfold_fs::identity::{Identity, KnownPrivileges, Privileges};
use sixfold_fs::inode::Kind;
use sixfold_fs::ops::SetList;
use sixfold_fs::{Client, Error, Locking};
use sixfold_protocol::InodeId;

use super::{Farm, MILLISECOND, SECOND, create, home_of, on_cases};
use crate::world::Stop;

const USER: u32 = 5;

fn granting(kind: ListKind, bits: u16) -> SetList {
    let grants = Grants { users: vec![(USER, bits)], ..Grants::default() };
    SetList { kind, list: Some(AccessList { mode: 0o770, grants: Some(grants.into()) }) }
}

fn as_user(client: &Client) -> Client {
    let privileges = Privileges::Known(KnownPrivileges::default().into());
    client.acting_as(Identity { uid: USER, gid: USER, privileges })
}

#[test]
fn a_list_that_has_been_changed_binds_every_client_whatever_has_failed() {
    on_cases(12, |seed| {
        let mut farm = Farm::new(seed);
        let dir = farm.make(async |client| create(&client, InodeId::ROOT, "dir", Kind::Directory).await);
        let (owner, user) =
            (farm.world.add_node(None, [Locking::Home, Locking::Eager][seed as usize % 2]), farm.mount());
        let look = move |client: Client| async move { as_user(&client).entry(dir, &"name".into()).await };
        farm.call(owner, async move |client| client.set_list(dir, granting(ListKind::Access, 7)).await);
        farm.pass_some_of(5 * SECOND);
        farm.call(user, look);
        match seed / 2 % 3 {
            1 => farm.world.pause(user),
            2 => farm.world.stop(home_of(dir), Stop::Crash),
            _ => {}
        }
        farm.call(owner, async move |client| client.set_list(dir, granting(ListKind::Access, 6)).await);
        if seed / 2 % 3 == 1 {
            farm.world.resume(user);
        }
        assert_eq!(farm.answer(user, look), Err(Error::Denied));
        let made = farm.answer(user, async move |it| create(&as_user(&it), dir, "name", Kind::File).await);
        assert_eq!(made, Err(Error::Denied));
        Ok(())
    });
}

#[test]
fn a_name_that_appears_after_a_new_default_list_has_inherited_that() {
    on_cases(60, |seed| {
        let mut farm = Farm::new(seed);
        let dir = farm.make(async |client| create(&client, InodeId::ROOT, "dir", Kind::Directory).await);
        let [owner, maker] = farm.mounts(2).try_into().unwrap();
        farm.call(maker, async move |client| create(&client, dir, "first", Kind::File).await);
        let made = farm.start(maker, async move |client| create(&client, dir, "name", Kind::File).await);
        farm.pass_some_of(3 * MILLISECOND);
        farm.world.pause(maker);
        farm.call(owner, async move |client| client.set_list(dir, granting(ListKind::Default, 6)).await);
        let was_there = farm.call(owner, async move |it| it.entry(dir, &"name".into()).await).0.is_some();
        farm.world.resume(maker);
        let file = farm.wait(made, 30 * SECOND).unwrap().unwrap();
        let access = farm.call(owner, async move |client| client.access(file).await).0;
        if access.lists.grants.is_none() == was_there { Ok(()) } else { Err(format!("{access:?}")) }
    });
}
