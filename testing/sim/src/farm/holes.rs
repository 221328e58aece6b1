//! A search for a hole gets through any number of extents, and looks past no other machine's stores.

use sixfold_fs::ops::{Seek, WriteBack};
use sixfold_protocol::{InodeId, STRIPE};

use super::{Farm, LINE, home_of, on_cases};
use crate::world::{NodeId, Stop};

const FAR: u64 = 1 << 40;

fn seek(farm: &mut Farm, node: NodeId, file: InodeId, from: u64, wants_data: bool) -> u64 {
    let seek = Seek { from, wants_data, unsaved: 0..0 };
    farm.call(node, async move |client| client.seek(file, seek).await).0
}

#[test]
fn a_hole_is_found_behind_more_extents_than_one_fetch_brings() {
    const EXTENTS: u64 = 2500;
    let mut farm = Farm::new(0);
    let file = farm.make_file();
    farm.make(async move |client| {
        // Neighbours from different log entries stay apart.
        for first in 0..2 {
            let write = |stripe| client.write(file, stripe * STRIPE as u64, LINE);
            futures::future::try_join_all((first..EXTENTS).step_by(2).map(write)).await?;
        }
        client.write(file, FAR, LINE).await
    });
    farm.world.stop(home_of(file), Stop::Crash);
    for node in [farm.mount(), farm.world.add_read_only_node()] {
        let hole = seek(&mut farm, node, file, 0, false);
        assert_eq!((hole, seek(&mut farm, node, file, hole, true)), (EXTENTS * STRIPE as u64, FAR));
    }
}

#[test]
fn a_seek_has_the_holder_of_the_pages_write_back() {
    on_cases(4, |seed| {
        let mut farm = Farm::new(seed);
        let (file, [holder, seeker]) = (farm.make_file(), farm.mounts(2).try_into().unwrap());
        farm.call(holder, async move |client| client.write(file, FAR, LINE).await);
        assert_eq!(seek(&mut farm, seeker, file, 0, true), FAR);
        let lease = farm.call(holder, async move |client| client.take_page_lease(file, None).await).0;
        farm.start(holder, async move |_| {
            lease.recalled().await;
            lease.apply(WriteBack { offset: FAR / 2, data: LINE }).await.unwrap();
            lease.give_back().await;
        });
        assert_eq!(seek(&mut farm, seeker, file, 0, true), FAR / 2);
        Ok(())
    });
}
