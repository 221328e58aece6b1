//! What a mount's cache keeps, and what it fetches ahead, for programs that go through folders, trees and frames.

use sixfold_protocol::timing::UNUSED_LOCK_MAX;

use super::*;
use crate::harness::ROOT;

const MIB: usize = 1 << 20;

fn frame(number: usize) -> Bytes {
    format!("beauty.{number:04}.exr").into()
}

async fn read_all(client: &Client, file: InodeId) -> Result<()> {
    let mut offset = 0;
    while client.read(file, offset as u64, MIB / 8).await?.len() == MIB / 8 {
        offset += MIB / 8;
    }
    Ok(())
}

async fn list_all(client: &Client, dir: InodeId) -> Result<Vec<Bytes>> {
    let (mut names, mut after) = (Vec::new(), 0);
    while let [lines @ .., last] = &client.list(dir, after).await?[..] {
        names.extend(lines.iter().chain([last]).map(|line| line.name.clone()));
        after = last.position;
    }
    Ok(names)
}

impl Farm {
    /// Gives a new folder, and its frames.
    fn make_frames(&mut self, name: &'static str, count: usize, bytes: usize) -> (InodeId, Vec<InodeId>) {
        let made = self.make(async move |client| {
            let (dir, mut frames) = (create(&client, ROOT, name, Kind::Directory).await?, Vec::new());
            for number in 0..count {
                frames.push(create(&client, dir, frame(number), Kind::File).await?);
                for start in (0..bytes).step_by(MIB) {
                    client.append(frames[number], vec![number as u8; MIB.min(bytes - start)].into()).await?;
                }
            }
            Ok((dir, frames))
        });
        self.pass(SECOND);
        made
    }

    /// Gives how many calls the reads have forwarded, and how many fetches they have made.
    fn read_files(&mut self, mount: NodeId, files: &[InodeId]) -> (u64, u64) {
        let before = self.of_mounts(&[mount]);
        for &file in files {
            self.call(mount, async move |client| read_all(&client, file).await);
        }
        let after = self.of_mounts(&[mount]);
        (after.forwarded - before.forwarded, after.fetches - before.fetches)
    }
}

#[test]
fn a_long_listing_of_a_folder_that_gains_frames_asks_little() {
    let mut farm = Farm::new(1);
    let (dir, [lister, renderer]) = (farm.make_frames("shot", 2000, 0).0, [farm.mount(), farm.mount()]);
    let list = async move |client: Client| {
        for name in list_all(&client, dir).await? {
            client.stat(dir).await?;
            client.lookup(dir, name).await?;
            client.sleep(MILLISECOND / 2).await;
        }
        Ok(())
    };
    farm.call(lister, list);
    let render = move |client: Client| async move {
        create(&client, dir, format!("new.{}", client.now().0), Kind::File).await
    };
    let renderer = farm.repeat(renderer, SECOND / 2, render);
    farm.pass(SECOND);
    let before = farm.of_mounts(&[lister]).forwarded;
    farm.call(lister, list);
    let forwarded = farm.of_mounts(&[lister]).forwarded - before;
    assert!(forwarded < 400, "{forwarded} calls were forwarded");
    assert!(slowest([&renderer]) < PROMPT);
}

#[test]
fn a_rest_costs_the_cache_nothing_and_a_long_one_only_its_leases() {
    let mut farm = Farm::new(1);
    let (files, mount) = (farm.make_frames("textures", 1, 40 * MIB).1, farm.mount());
    farm.client(mount).limit_cache(256 * MIB);
    farm.read_files(mount, &files);
    farm.pass(60 * SECOND);
    assert_eq!(farm.read_files(mount, &files), (0, 0));
    farm.pass(UNUSED_LOCK_MAX + SECOND);
    assert_eq!(farm.read_files(mount, &files), (1, 0));

    farm.pass(UNUSED_LOCK_MAX + SECOND);
    let (writer, file) = (farm.mount(), files[0]);
    farm.call(writer, async move |client| client.write(file, 0, LINE).await);
    assert_eq!(farm.call(mount, async move |client| client.read(file, 0, LINE.len()).await).0, LINE);
}

#[test]
fn streams_push_out_nothing_that_is_read_again_and_the_cache_keeps_its_limit() {
    let mut farm = Farm::new(1);
    let (textures, mount) = (farm.make_frames("textures", 8, 3 * MIB).1, farm.mount());
    let streams =
        [farm.make_frames("movie", 1, 100 * MIB).1, farm.make_frames("shot", 25, 4 * MIB).1].concat();
    farm.read_files(mount, &textures.repeat(2));
    for stream in streams {
        farm.read_files(mount, &[stream]);
        assert!(farm.client(mount).cached_bytes() <= 64 * MIB);
    }
    assert_eq!(farm.read_files(mount, &textures), (0, 0));
    farm.client(mount).limit_cache(8 * MIB);
    farm.pass(SECOND);
    assert!(farm.client(mount).cached_bytes() <= 8 * MIB);
}

#[test]
fn a_player_waits_for_no_frame_after_the_third() {
    let mut farm = Farm::new(1);
    let (dir, mount) = (farm.make_frames("shot", 12, 2 * MIB + 5).0, farm.mount());
    for number in 0..12 {
        let play =
            async move |client: Client| read_all(&client, client.lookup(dir, frame(number)).await?.0).await;
        let took = farm.call(mount, play).1;
        assert!(number < 3 || took < MILLISECOND, "frame {number} took {took:?}");
        farm.pass(40 * MILLISECOND);
    }
}

#[test]
fn a_walk_of_a_cold_tree_waits_about_once_in_each_directory() {
    const UNITS: u32 = 60;
    let mut farm = Farm::slower(1);
    let top = farm.make(async |client| {
        let top = create(&client, ROOT, "tree", Kind::Directory).await?;
        for unit in 0..UNITS {
            let dir = create(&client, top, format!("unit-{unit}"), Kind::Directory).await?;
            for name in ["a", "b", "c", "d", "e", "f"] {
                client.append(create(&client, dir, name, Kind::File).await?, LINE).await?;
            }
        }
        Ok(top)
    });
    let walk = async move |client: Client| {
        let mut waits = 0;
        let mut step = async |began| {
            waits += u32::from(client.now() - began > MILLISECOND / 2);
            client.sleep(2 * MILLISECOND).await;
            client.now()
        };
        let mut began = client.now();
        for unit in list_all(&client, top).await? {
            let dir = client.lookup(top, unit).await?.0;
            let names = list_all(&client, dir).await?;
            began = step(began).await;
            for name in names {
                let file = client.lookup(dir, name).await?.0;
                began = step(began).await;
                read_all(&client, file).await?;
                began = step(began).await;
            }
        }
        Ok(waits)
    };
    let mount = farm.mount();
    let waits = farm.call(mount, walk).0;
    assert!(waits < UNITS * 3 / 2, "{waits} waits in {UNITS} directories");
}
