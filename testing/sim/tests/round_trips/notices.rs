//! What notices cost a writer, also if a read-only client follows its file and heeds nothing.

use std::sync::mpsc;
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use sixfold_fs::{Locking, News, Notice};
use sixfold_protocol::message::{Hello, Request};
use sixfold_protocol::reference::Flags;
use sixfold_protocol::timing::{NOTICE_PATIENCE, REPLICA_IDLE_TICK};
use sixfold_protocol::{ClientId, SetId};

use crate::lockstep::{Lockstep, ROUND, VOLUME};

#[test]
fn an_append_with_three_followers_takes_at_most_18_messages() {
    const APPENDS: usize = 100;
    let (mut world, (heard, sizes)) = (Lockstep::new(Locking::Home), mpsc::channel());
    let _references = [0, 1, 2, 3].map(|number| {
        let (client, heard) = (world.clients[number].clone(), heard.clone());
        client.spawn(client.notices().for_each(move |notice| {
            if let News::Changed { value: Some(attrs), .. } = notice.news {
                heard.send((number, attrs.size)).unwrap();
            }
            async {}
        }));
        world.call(number, async |client, file| {
            let reference = client.refer(file, Flags::ATTRIBUTES | Flags::SIZE);
            reference.stand().await.unwrap();
            reference
        })
    });
    let append = |world: &mut Lockstep| {
        world.call(0, async |client, file| client.append(file, "line".into()).await.unwrap() + 4).0
    };
    // The first takes the lock for the home, and recalls the followers' leases.
    append(&mut world);
    world.pass(10 * ROUND);
    sizes.try_iter().for_each(drop);
    let mut counts = Vec::from_iter((0..APPENDS).map(|_| {
        let (before, end) = (world.messages, append(&mut world));
        assert_eq!(Vec::from_iter(sizes.try_iter()), [(1, end), (2, end), (3, end)]);
        world.messages - before
    }));
    // The home's pings tell its five peers of the last commit, whatever the rate of appends.
    counts.retain(|count| *count > 18);
    assert!(counts.len() <= APPENDS / 20 && counts.iter().all(|count| *count == 18 + 5), "{counts:?}");
}

#[test]
fn an_append_does_not_wait_for_a_notice_to_its_own_author_and_every_other_call_does() {
    let (mut world, (heard, unheeded)) = (Lockstep::new(Locking::Home), mpsc::channel());
    let author = world.clients[0].clone();
    author.spawn(author.notices().for_each(move |notice| {
        if matches!(notice.news, News::Changed { .. }) {
            heard.send(notice).unwrap();
        }
        async {}
    }));
    let _reference = world.call(0, async |client, file| {
        let reference = client.refer(file, Flags::ATTRIBUTES | Flags::SIZE | Flags::GROWTH);
        reference.stand().await.unwrap();
        reference
    });
    let end = world.call(0, async |client, file| client.append(file, "line".into()).await.unwrap() + 4).0;
    let (shown, sizes) = mpsc::channel();
    for client in &world.clients[..2] {
        let (reader, file, shown) = (client.clone(), world.file, shown.clone());
        client.spawn(async move { shown.send(reader.stat(file).await.unwrap().size).unwrap() });
    }
    world.pass(10 * ROUND);
    assert_eq!((sizes.try_iter().count(), unheeded.try_iter().count()), (0, 1));
    world.pass(10 * ROUND);
    assert_eq!(Vec::from_iter(sizes.try_iter()), [end; 2]);
}

#[test]
fn a_new_holder_reads_a_changing_file_once() {
    let mut world = Lockstep::new(Locking::Home);
    let mut notices = world.clients[1].notices();
    let _reference = world.call(1, async |client, file| {
        let reference = client.refer(file, Flags::ATTRIBUTES | Flags::SIZE);
        reference.stand().await.unwrap();
        reference
    });
    let is_review = |notice: Notice| matches!(notice.news, News::Review { .. });
    assert!(!std::iter::from_fn(|| notices.next().now_or_never()?).any(is_review));
}

#[test]
fn a_reader_that_follows_again_and_again_leaves_a_writer_most_of_its_time() {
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
            release: Default::default(),
            borrowed: Vec::new(),
            is_home: false,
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
        let follow = Request::References { serial: Some(0), references: vec![(file, Flags::FOLLOWS)] };
        SetId(0).servers().for_each(|server| world.send_as_stranger(server, follow.clone()));
        world.round();
    }
    let delays = Vec::from_iter(times.try_iter().filter(|took| *took > 10 * ROUND));
    assert!(delays.len() > 1, "the reader has delayed too little for this to prove anything");
    assert!(delays.iter().all(|took| *took < NOTICE_PATIENCE + REPLICA_IDLE_TICK), "{delays:?}");
    assert!(delays.iter().sum::<Duration>() < ROUND * ROUNDS * 2 / 5, "{delays:?}");
}

#[test]
fn a_write_waits_longer_only_for_a_holder_of_many_pages() {
    const SWEEP: Duration = Duration::from_secs(8);
    for flags in [Flags::PAGES, Flags::PAGES | Flags::MANY_PAGES] {
        let mut world = Lockstep::new(Locking::Home);
        let holder = world.clients[1].clone();
        let mut notices = Box::pin(holder.notices());
        holder.clone().spawn(async move {
            while let Some(notice) = notices.next().await {
                let sweeper = holder.clone();
                holder.spawn(async move {
                    if let News::Changed { .. } = notice.news {
                        sweeper.sleep(SWEEP).await;
                    }
                    drop(notice);
                });
            }
        });
        let _reference = world.call(1, async move |client, file| {
            let reference = client.refer(file, flags);
            reference.stand().await.unwrap();
            reference
        });
        world.round_takes = Duration::from_millis(10);
        let (took, _) = world.call(0, async |client, file| {
            let began = client.now();
            client.write(file, 0, "line".into()).await.unwrap();
            client.now() - began
        });
        assert_eq!(took >= SWEEP, flags.contains(Flags::MANY_PAGES), "{took:?}");
    }
}

/// Gives how long each of two announcements takes, and whether the holder had been told by its end that it is out of touch.
fn announce_to_a_holder_that_needs(time: Duration) -> [(Duration, bool); 2] {
    let (mut world, (doubt, doubts)) = (Lockstep::new(Locking::Home), mpsc::channel());
    let holder = world.clients[1].clone();
    let mut notices = Box::pin(holder.notices());
    holder.clone().spawn(async move {
        while let Some(notice) = notices.next().await {
            let (heeder, doubt) = (holder.clone(), doubt.clone());
            holder.spawn(async move {
                match notice.news {
                    News::Announced(_) => heeder.sleep(time).await,
                    News::OutOfTouch => _ = doubt.send(()),
                    _ => {}
                }
                drop(notice);
            });
        }
    });
    let _reference = world.call(1, async move |client, file| {
        let reference = client.refer(file, Flags::SIZE);
        reference.stand().await.unwrap();
        reference
    });
    world.round_takes = Duration::from_millis(10);
    [(); 2].map(|()| {
        let (took, _) = world.call(0, async |client, file| {
            let began = client.now();
            client.announce(file, Flags::SIZE).await;
            client.now() - began
        });
        (took, doubts.try_iter().count() > 0)
    })
}

#[test]
fn an_announcement_waits_for_a_slow_holder_that_goes_on_pinging() {
    const NEEDED: Duration = Duration::from_secs(7);
    let waits = announce_to_a_holder_that_needs(NEEDED);
    assert!(waits.iter().all(|(took, has_doubted)| *took >= NEEDED && !has_doubted), "{waits:?}");
}

#[test]
fn a_holder_that_never_confirms_is_out_of_touch_before_it_is_given_up_and_gets_that_time_once() {
    let [(first, has_doubted), (second, _)] = announce_to_a_holder_that_needs(Duration::from_secs(99));
    assert!(has_doubted && first < Duration::from_secs(9), "{first:?}");
    assert!(second < Duration::from_secs(1), "{second:?}");
}
