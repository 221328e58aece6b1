//! Whether a quota begins and ceases to bind within its slack, whatever else the servers are doing.

use super::*;

/// A tree with room for four pieces, and a file in it.
fn small_tree(farm: &mut Farm, mount: NodeId) -> (InodeId, InodeId) {
    let show = farm.add(mount, ROOT, "show", Kind::Directory).unwrap();
    let file = farm.add(mount, show, "file", Kind::File).unwrap();
    farm.limit(mount, show, Some(4 * PIECE), None);
    (show, file)
}

fn assert_binds(farm: &mut Farm, mount: NodeId, file: InodeId) {
    let is_refused = (0..100).any(|piece| {
        farm.pass(100 * MILLISECOND);
        farm.put(mount, file, piece) == Err(Error::QuotaExceeded)
    });
    assert!(is_refused, "the quota does not bind");
}

#[test]
#[ignore = "known issue: cut-off-warden-freezes-quotas"]
fn a_quota_binds_while_the_first_server_lacks_three_links() {
    let mut farm = Farm::new(0);
    let mount = farm.mount();
    let (show, file) = small_tree(&mut farm, mount);
    farm.counted(mount, show);
    farm.world.network.block(&both_ways((3..SET_SIZE).map(|peer| (0, peer))));
    farm.pass(15 * SECOND);
    assert_binds(&mut farm, mount, file);
}

#[test]
#[ignore = "known issue: deleted-quotas-hold-up-a-new-one"]
fn a_new_quota_binds_just_after_many_have_been_deleted() {
    let mut farm = Farm::new(0);
    let mount = farm.mount();
    for shot in 0..100 {
        let dir = farm.add(mount, ROOT, shot, Kind::Directory).unwrap();
        farm.limit(mount, dir, Some(PIECE), None);
    }
    for shot in 0..100 {
        farm.call(mount, async move |client| client.rmdir(ROOT, shot.to_string().into()).await);
    }
    farm.pass(2 * SECOND);
    let (_, file) = small_tree(&mut farm, mount);
    assert_binds(&mut farm, mount, file);
}

#[test]
#[ignore = "known issue: closed-temporary-file-keeps-its-quota"]
fn closing_a_nameless_file_makes_room_in_its_quota_at_once() {
    let mut farm = Farm::new(0);
    let mount = farm.mount();
    let (show, file) = small_tree(&mut farm, mount);
    let temporary = farm.add(mount, show, "temporary", Kind::File).unwrap();
    let open = farm.client(mount).open(temporary);
    farm.call(mount, async move |client| client.unlink(show, "temporary".into()).await);
    farm.counted(mount, show);
    (0..4).for_each(|piece| farm.put(mount, temporary, piece).unwrap());
    farm.pass(5 * SECOND);
    drop(open);
    assert_eq!(farm.put(mount, file, 0), Ok(()), "the closed file still counts");
}
