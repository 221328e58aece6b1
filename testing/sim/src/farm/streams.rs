//! A mount that reads streams as fast as its link allows, and the small calls beside them.

mod bad_disks;
mod caches;
mod writers;

use super::*;

const MIB: usize = 1 << 20;
const GIGABIT: u32 = 125_000_000;

/// Each mebibyte of each file has a byte of its own.
fn contents(file: usize, chunk: usize) -> Bytes {
    vec![(1 + file * 7 + chunk) as u8; MIB].into()
}

impl Farm {
    fn make_large_files(&mut self, count: usize, chunks: usize) -> Vec<InodeId> {
        let mut files = Vec::new();
        let maker = self.mount();
        for number in 0..count {
            let make =
                async move |client| create(&client, InodeId::ROOT, number.to_string(), Kind::File).await;
            let file = self.call(maker, make).0;
            for chunk in 0..chunks {
                self.call(maker, async move |client| client.append(file, contents(number, chunk)).await);
            }
            files.push(file);
        }
        self.client(maker).leave();
        self.pass(2 * LEASE_MAX);
        files
    }

    /// Has a mount read all the files at once, and returns when it is through.
    fn read_streams(&mut self, node: NodeId, files: &[InodeId], chunks: usize) -> Duration {
        let read = |(number, &file): (usize, &InodeId)| {
            self.begin(node, async move |client| {
                for chunk in 0..chunks {
                    assert!(client.read(file, (chunk * MIB) as u64, MIB).await? == contents(number, chunk));
                }
                Ok(())
            })
        };
        let (mut streams, began) = (Vec::from_iter(files.iter().enumerate().map(read)), self.world.now());
        while !streams.is_empty() {
            assert!(self.world.now() < began + 60 * SECOND, "a stream hangs");
            self.pass(10 * MILLISECOND);
            streams.retain(|stream| stream.times().next().is_none());
        }
        self.world.now() - began
    }
}

/// The link has one queue for all its connections, so it is the credits alone that keep the writes quick.
#[test]
fn streams_that_fill_a_gigabit_link_hold_no_small_write_up_and_end_no_session() {
    for streams in [5, 16, 64] {
        let (mut farm, chunks) = (Farm::new(1), 256 / streams);
        let (small, files) = (farm.make_file(), farm.make_large_files(streams, chunks));
        let mount = farm.mounts(1)[0];
        farm.world.network.limit_downlink(mount, GIGABIT);
        let writer = farm.keep_appending(mount, 20 * MILLISECOND, small);
        let took = farm.read_streams(mount, &files, chunks);
        let (slowest, floor) = (slowest([&writer]), SECOND * (streams * chunks * MIB) as u32 / GIGABIT);
        println!(
            "{streams} streams: {took:?} on a link that needs {floor:?}; the slowest write took {slowest:?}"
        );
        assert!(slowest < SECOND / 2 && took < floor * 3 / 2);
        assert_eq!(farm.world.network.count_calls(mount), SET_SIZE, "a session has ended");
    }
}

#[test]
fn a_server_whose_disk_hangs_keeps_its_credit_and_holds_no_stream_up() {
    for server in 0..SET_SIZE {
        let (mut farm, chunks) = (Farm::new(1), 24);
        let files = farm.make_large_files(2, chunks);
        let mount = farm.mounts(1)[0];
        for &file in &files {
            farm.call(mount, async move |client| client.stat(file).await);
        }
        farm.world.drive(server).slow_down(1000 * SECOND);
        let took = farm.read_streams(mount, &files, chunks);
        assert!(took < SECOND / 4, "server {server}: {took:?}");
    }
}
