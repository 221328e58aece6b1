//! What a read-only client can do to a writer by watching its file, and heeding nothing.

use std::sync::mpsc;
use std::time::Duration;

use sixfold_fs::Locking;
use sixfold_protocol::message::{Hello, InodeRequest, Request};
use sixfold_protocol::timing::{NOTICE_PATIENCE, REPLICA_IDLE_TICK};
use sixfold_protocol::watch::Interest;
use sixfold_protocol::{ClientId, SetId};

use crate::lockstep::{Lockstep, ROUND, VOLUME};

#[test]
fn a_reader_that_watches_again_and_again_leaves_a_writer_most_of_its_time() {
    const ROUNDS: u32 = 20_000;
    let mut world = Lockstep::new(Locking::Home);
    for server in SetId(0).servers() {
        let (client, name) = (ClientId(9), String::new());
        let hello = Hello {
            volume: VOLUME,
            server,
            client,
            serial: 1,
            host: None,
            name,
            read_only: true,
            levels: Default::default(),
        };
        world.send_as_stranger(server, Request::Hello(hello));
    }
    let (client, file, (ended, times)) = (world.clients[0].clone(), world.file, mpsc::channel());
    client.clone().spawn(async move {
        loop {
            let began = client.now();
            client.write(file, 0, "line".into()).await.unwrap();
            _ = ended.send(client.now() - began);
        }
    });
    for _ in 0..ROUNDS {
        let watch = Request::Inode(file, InodeRequest::Watch(0, Interest::Contents));
        SetId(0).servers().for_each(|server| world.send_as_stranger(server, watch.clone()));
        world.round();
    }
    let delays = Vec::from_iter(times.try_iter().filter(|took| *took > 10 * ROUND));
    assert!(delays.len() > 1, "the watcher has delayed too little for this to prove anything");
    assert!(delays.iter().all(|took| *took < NOTICE_PATIENCE.least() + REPLICA_IDLE_TICK), "{delays:?}");
    assert!(delays.iter().sum::<Duration>() < ROUND * ROUNDS * 2 / 5, "{delays:?}");
}
