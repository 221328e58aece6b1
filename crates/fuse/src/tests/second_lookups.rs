//! The kernel asks twice for a name that has been replaced, with no check of its directory in between.

use fuser::{INodeNo, Owner};
use sixfold_fs::Rename;
use sixfold_fs::inode::Kind;
use sixfold_protocol::InodeId;

use super::Studio;
use super::kernel::NAME;
use crate::caller::Requester;
use crate::ops::{Place, new_inode};

/// Thread numbers that `/proc` does not have.
const CALLER: u32 = 1 << 23;
const RIVAL: u32 = CALLER + 1;

fn replace(studio: &mut Studio) -> InodeId {
    studio.on(1, async |machine| {
        let (client, owner) = (&machine.mount.client, Owner { uid: 1, gid: 1, supplementary_gid: None });
        let (file, _) =
            client.create(InodeId::ROOT, "draft".into(), new_inode(Kind::File, 0o666, owner)).await?;
        client.rename(InodeId::ROOT, "draft".into(), InodeId::ROOT, NAME, Rename::Replace).await?;
        Ok(file)
    })
}

fn look_again(studio: &mut Studio, thread: u32) -> InodeId {
    studio.on(0, async move |machine| {
        let place = Place { dir: InodeId::ROOT, node: INodeNo::ROOT, name: NAME };
        let attr = machine.mount.clone().lookup(place, Requester { uid: 1, gid: 1, thread }).await?;
        Ok(machine.mount.nodes.inode(attr.ino))
    })
}

fn look(studio: &mut Studio, thread: u32) -> InodeId {
    studio.machines[0].mount.tree.note_getattr(thread, INodeNo::ROOT);
    look_again(studio, thread)
}

#[test]
fn only_the_second_lookup_of_one_step_gets_the_first_ones_file() {
    let studio = &mut Studio::new(0, 1, &[libc::O_RDONLY; 2]);
    let (first, found, second) = (replace(studio), look(studio, CALLER), replace(studio));
    assert_eq!([found, look_again(studio, CALLER), look_again(studio, CALLER)], [first, first, second]);

    look(studio, CALLER);
    assert_eq!(replace(studio), look(studio, CALLER), "a new call has got an old file");

    let newest = replace(studio);
    assert_eq!(look(studio, RIVAL), newest);
    assert_eq!(look_again(studio, CALLER), newest, "the kernel would drop the name that the rival has found");
}
