//! What a mount's cache really holds, and what it must not drop.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use sixfold_fs::ops::SetAttrs;
use sixfold_protocol::STRIPE;

use super::*;

/// Makes buffers to write, and counts the bytes of those that anybody still holds a part of.
#[derive(Clone, Default)]
struct Buffers(Arc<AtomicUsize>);

struct Buffer(Vec<u8>, Buffers);

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.1.0.fetch_sub(self.0.len(), Ordering::Relaxed);
    }
}

impl Buffers {
    fn make(&self, bytes: usize) -> Bytes {
        self.0.fetch_add(bytes, Ordering::Relaxed);
        Bytes::from_owner(Buffer(vec![1; bytes], self.clone()))
    }

    fn held(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }
}

fn truncation(size: usize) -> SetAttrs {
    SetAttrs { size: Some(size as u64), ..SetAttrs::default() }
}

/// Each write leaves one stripe of the one before, or a truncation does.
#[test]
fn the_rest_of_a_write_does_not_keep_its_whole_buffer() {
    for truncates in [false, true] {
        let (mut farm, buffers) = (Farm::new(1), Buffers::default());
        let (file, mount) = (farm.make_file(), farm.world.add_node(None, Locking::Eager));
        for offset in (0..100).map(|step| step * STRIPE) {
            let data = buffers.make(MIB / 2);
            farm.call(mount, async move |client| client.write(file, offset as u64, data).await);
            if truncates {
                farm.call(mount, async move |client| {
                    client.set_attrs(file, truncation(offset + STRIPE)).await
                });
            }
        }
        assert!(buffers.held() < 4 * MIB, "{} bytes are held for a file of under 1 MiB", buffers.held());
    }
}

/// Each file has two writers, so one of them is always waiting. It has less than one inode may cache.
#[test]
fn files_that_are_always_busy_share_the_cache() {
    let (mut farm, buffers) = (Farm::new(1), Buffers::default());
    let (files, mount) = (farm.make_large_files(20, 0), farm.mounts(1)[0]);
    let write = |file| {
        let buffers = buffers.clone();
        farm.begin(mount, async move |client| {
            for _ in 0..5 {
                client.append(file, buffers.make(MIB)).await?;
            }
            Ok(())
        })
    };
    let (mut writers, mut most) = (Vec::from_iter(files.repeat(2).into_iter().map(write)), 0);
    while !writers.is_empty() {
        farm.pass(MILLISECOND);
        writers.retain(|writer| writer.times().next().is_none());
        most = most.max(buffers.held());
    }
    assert!(most < 128 * MIB, "{most} bytes were held, with a cache of 64 MiB and 40 MiB being written");
}

/// The truncation needs forty fetches to count the file's stripes, and the readers fill the cache sooner than that.
#[test]
fn readers_do_not_starve_the_truncation_of_a_sparse_file() {
    const EXTENTS: usize = 80_000;
    let mut farm = Farm::new(1);
    let (file, mount) = (farm.make_file(), farm.world.add_node(None, Locking::Eager));
    farm.call(mount, async move |client| {
        let write = |extent| client.write(file, (64 * extent * STRIPE) as u64, LINE);
        for first in (0..EXTENTS).step_by(200) {
            futures::future::try_join_all((first..first + 200).map(write)).await?;
        }
        Ok(())
    });
    farm.client(mount).leave();
    farm.pass(2 * LEASE_MAX);
    let (mount, reads) = (farm.world.add_node(None, Locking::Eager), Arc::new(AtomicUsize::new(0)));
    let read = move |client: Client| {
        let offset = reads.fetch_add(1, Ordering::Relaxed) * 7 % (EXTENTS / 4) * MIB;
        async move { client.read(file, offset as u64, MIB).await }
    };
    let _readers = Vec::from_iter((0..12).map(|_| farm.repeat(mount, MILLISECOND / 10, read.clone())));
    let truncate = farm.begin(mount, async move |client| client.set_attrs(file, truncation(MIB)).await);
    let limit = farm.world.now() + SECOND / 2;
    while truncate.times().next().is_none() {
        assert!(farm.world.step(limit), "the truncation is still waiting");
    }
}
