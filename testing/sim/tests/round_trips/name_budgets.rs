//! The budgets for changes of names.

use bytes::Bytes;
use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Locking, NewInode, Rename, Result};
use sixfold_protocol::timing::{FREQUENT_WRITE_GAP, LEASE_MAX};
use sixfold_protocol::{Clock, InodeId};

use crate::budgets::look_up;
use crate::lockstep::{Lockstep, ROUND};

/// A directory, and a name in it.
type Place = (InodeId, &'static str);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Create,
    /// The client has lately made two files in the directory. One of its requests is for the next file's lock.
    CreateInRun,
    Mkdir,
    Link,
    Unlink,
    Rmdir,
    RenameWithin,
    ReplaceWithin,
    RenameBetween,
    ReplaceBetween,
    MoveDirectory,
}

/// The syncs in series, round trips and requests before the call returns, and its log entries, however late. Those leave out
/// the entry with which garbage collection deletes a victim.
type Counts = [usize; 4];

/// The counts with the locks at the homes, and with all of them at the caller.
const BUDGETS: [(Change, Counts, Counts); 11] = [
    (Change::Create, [1, 2, 3, 4], [1, 1, 18, 4]),
    (Change::CreateInRun, [1, 1, 3, 4], [1, 1, 18, 4]),
    (Change::Mkdir, [1, 2, 13, 4], [1, 2, 24, 4]),
    (Change::Link, [2, 3, 4, 3], [2, 2, 12, 3]),
    (Change::Unlink, [1, 1, 2, 4], [1, 1, 12, 4]),
    (Change::Rmdir, [1, 1, 2, 4], [1, 1, 12, 4]),
    (Change::RenameWithin, [2, 2, 2, 3], [2, 2, 12, 3]),
    (Change::ReplaceWithin, [2, 2, 3, 5], [2, 2, 18, 5]),
    (Change::RenameBetween, [2, 2, 3, 5], [2, 2, 18, 5]),
    (Change::ReplaceBetween, [2, 2, 4, 7], [2, 2, 24, 7]),
    (Change::MoveDirectory, [2, 2, 3, 5], [2, 2, 18, 5]),
];

/// The counts in a crowded directory, whose home drives the change, and the requests between homes.
const ERRAND_BUDGETS: [(Change, Counts, u64); 10] = [
    (Change::Create, [2, 1, 1, 3], 0),
    (Change::Mkdir, [3, 1, 1, 3], 2),
    (Change::Link, [2, 2, 2, 3], 0),
    (Change::Unlink, [2, 1, 1, 3], 0),
    (Change::Rmdir, [2, 1, 1, 3], 0),
    (Change::RenameWithin, [2, 1, 1, 3], 0),
    (Change::ReplaceWithin, [2, 1, 1, 5], 0),
    (Change::RenameBetween, [2, 1, 1, 5], 6),
    (Change::ReplaceBetween, [2, 1, 1, 7], 6),
    (Change::MoveDirectory, [2, 1, 1, 5], 6),
];

impl Change {
    /// The name that the change is about, and the new name if there is one.
    fn places(self, [here, there]: [InodeId; 2]) -> (Place, Option<Place>) {
        match self {
            Self::Create | Self::CreateInRun | Self::Mkdir => ((here, "free"), None),
            Self::Unlink => ((here, "file"), None),
            Self::Rmdir => ((here, "directory"), None),
            Self::Link | Self::RenameWithin => ((here, "file"), Some((here, "free"))),
            Self::ReplaceWithin => ((here, "file"), Some((here, "victim"))),
            Self::RenameBetween => ((here, "file"), Some((there, "free"))),
            Self::ReplaceBetween => ((here, "file"), Some((there, "victim"))),
            Self::MoveDirectory => ((here, "directory"), Some((there, "free"))),
        }
    }

    async fn make(self, client: Client, dirs: [InodeId; 2], found: Option<InodeId>) -> Result<()> {
        let ((dir, name), new) = self.places(dirs);
        let name = Bytes::from(name);
        match (self, new) {
            (Self::Create | Self::CreateInRun, _) => {
                client.create(dir, name, new_inode(Kind::File)).await.map(drop)
            }
            (Self::Mkdir, _) => client.create(dir, name, new_inode(Kind::Directory)).await.map(drop),
            (Self::Rmdir, _) => client.rmdir(dir, name).await,
            (_, None) => client.unlink(dir, name).await,
            (Self::Link, Some(new)) => client.link(found.unwrap(), new.0, new.1.into()).await.map(drop),
            (_, Some(new)) => client.rename(dir, name, new.0, new.1.into(), Rename::Replace).await,
        }
    }
}

fn new_inode(kind: Kind) -> NewInode {
    NewInode { kind, mode: 0o755, uid: 0, gid: 0, device: 0, target: Bytes::new() }
}

fn count(change: Change, locking: Locking) -> Counts {
    count_with_relays(change, locking, false).0
}

/// Client 0 makes two directories with a few names. With [`Locking::Home`] it then leaves, and client 1 makes the change.
fn count_with_relays(change: Change, locking: Locking, is_crowded: bool) -> (Counts, u64) {
    let mut world = Lockstep::new(locking);
    let dirs = ["here", "there"].map(|name| world.create_kind(InodeId::ROOT, name.into(), Kind::Directory));
    for (name, kind) in [("directory", Kind::Directory), ("file", Kind::File), ("victim", Kind::File)] {
        dirs.iter().for_each(|dir| _ = world.create_kind(*dir, name.into(), kind));
    }
    let caller = usize::from(locking == Locking::Home);
    // A client's first create reserves its inode numbers. An eager one also takes the lock of its next file.
    let earlier = match (change, locking) {
        (Change::CreateInRun, _) => vec![(dirs[0], "first"), (dirs[0], "second")],
        (Change::Create, Locking::Home) => vec![(InodeId::ROOT, "first")],
        _ => vec![(dirs[0], "first")],
    };
    for (index, (dir, name)) in earlier.into_iter().enumerate() {
        world.pass(FREQUENT_WRITE_GAP * index as u32);
        world.call(caller, async move |client, _| {
            client.create(dir, name.into(), new_inode(Kind::File)).await.unwrap()
        });
    }
    world.pass(LEASE_MAX);
    if locking == Locking::Home {
        world.clients[0].leave();
        world.pass(LEASE_MAX);
    }

    // The kernel looks the names up first.
    let (old, new) = change.places(dirs);
    let mut find = |(dir, name): Place| {
        world.call(caller, async move |client, _| look_up(&client, dir, name).await.ok()).0
    };
    let found = find(old);
    new.map(find);
    world.pass(10 * ROUND);

    let entries = |world: &Lockstep| world.of_homes().entries + world.clients[caller].stats().entries;
    let (entries_before, syncs_before, began) = (entries(&world), world.syncs_in_series, world.time.now());
    dirs.iter().filter(|_| is_crowded).for_each(|dir| world.clients[caller].note_crowd(*dir));
    let relayed_before = world.of_homes().forwarded;
    let mut rounds =
        world.call(caller, async move |client, _| change.make(client, dirs, found).await.unwrap()).1;
    // The call returns at the start of the last round, and what goes out then is not waited for.
    rounds.truncate((world.time.now() - began).div_duration_f32(ROUND).round() as usize - 1);
    let requests =
        rounds.concat().into_iter().filter(|kind| !["renew", "return lease"].contains(kind)).count();
    let syncs = world.syncs_in_series - syncs_before;
    world.pass(LEASE_MAX);
    let counts = [syncs, rounds.len(), requests, (entries(&world) - entries_before) as usize];
    (counts, world.of_homes().forwarded - relayed_before)
}

#[test]
fn each_change_of_a_name_costs_what_the_table_says() {
    let counted =
        BUDGETS.map(|(change, ..)| (change, count(change, Locking::Home), count(change, Locking::Eager)));

    assert_eq!(counted, BUDGETS);
}

#[test]
fn each_errand_costs_what_its_table_says() {
    let counted = ERRAND_BUDGETS.map(|(change, ..)| {
        let (counts, relayed) = count_with_relays(change, Locking::Home, true);
        (change, counts, relayed)
    });

    assert_eq!(counted, ERRAND_BUDGETS);
}

#[test]
fn making_or_removing_a_file_is_one_sync_deep_and_a_link_or_a_rename_two() {
    use Change::{Create, CreateInRun, Mkdir, Rmdir, Unlink};
    for (change, ..) in BUDGETS {
        let syncs_max = if matches!(change, Create | CreateInRun | Mkdir | Unlink | Rmdir) { 1 } else { 2 };
        for locking in [Locking::Home, Locking::Eager] {
            let [syncs, ..] = count(change, locking);
            assert!(syncs <= syncs_max, "{change:?} with {locking:?} took {syncs} syncs in series");
        }
    }
}
