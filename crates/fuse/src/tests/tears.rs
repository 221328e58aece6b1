//! Writes that the kernel cuts inside a stripe, by callers that `/proc` hides.

use std::sync::atomic::AtomicBool;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::*;

const PIECE: usize = 300;
const RECORD: usize = 3 * PIECE;
const SECOND: Duration = Duration::from_secs(1);

/// Reads until the file has had so many different `versions`. Each must come within a second, and hold whole records.
async fn read_versions(machine: &Machine, versions: usize) -> Result<()> {
    let (client, mut last) = (&machine.mount.client, Bytes::new());
    for _ in 0..versions {
        let began = client.now();
        let mut data = last.clone();
        while data == last {
            data = machine.kernel.read(machine.handle).await?;
            assert!(client.now() - began < SECOND, "a reader or the writer starves");
        }
        let is_whole = |record: &[u8]| record == [record[0]; RECORD];
        assert!(data.chunks(RECORD).all(is_whole), "a stripe is torn");
        last = data;
    }
    Ok(())
}

/// Two threads of one machine `write` without a rest until they are told to stop, while both machines read.
fn beside_readers<F>(write: fn(Machine, u64, Arc<AtomicU64>) -> F)
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    for seed in 0..10 {
        let mut studio = Studio::new(seed, 0, &[libc::O_RDWR, libc::O_RDONLY]);
        let reading = Arc::new(AtomicU64::new(4));
        studio.everywhere(3, |machine, thread| {
            let reading = reading.clone();
            async move {
                if machine.index == 0 && thread < 2 {
                    return write(machine, thread as u64, reading).await;
                }
                read_versions(&machine, 5).await.map(|()| _ = reading.fetch_sub(1, Ordering::Relaxed))
            }
        });
    }
}

fn rounds(reading: &AtomicU64) -> impl Iterator<Item = u64> {
    let goes_on = |_: &u64| reading.load(Ordering::Relaxed) > 0;
    (0..).take_while(goes_on).inspect(|round| assert!(*round < 500, "the readers get no turn"))
}

fn record(round: u64) -> Vec<Bytes> {
    vec![vec![round as u8; PIECE].into(); RECORD / PIECE]
}

#[test]
fn a_stream_of_appends_in_pieces_tears_no_stripe_and_starves_no_reader() {
    beside_readers(|Machine { kernel, handle, .. }, _, reading| async move {
        for round in rounds(&reading) {
            kernel.write_pieces(handle, None, record(round), Duration::ZERO).await?;
        }
        Ok(())
    });
}

#[test]
fn an_endless_queue_of_asynchronous_writes_tears_no_stripe_and_starves_no_reader() {
    const DEPTH: usize = 4;
    beside_readers(|Machine { kernel, handle, .. }, thread, reading| async move {
        let mut queue = FuturesUnordered::new();
        for round in rounds(&reading).take_while(|_| thread == 0) {
            let answers = kernel.submit(handle, round * RECORD as u64, record(round)).await;
            queue.push(answers);
            if queue.len() == DEPTH {
                queue.next().await.transpose()?;
            }
        }
        queue.collect::<Vec<_>>().await.into_iter().collect()
    });
}

/// Two servers stop between a write's pieces, and stay away for the `outage`. Gives what another machine reads meanwhile,
/// and whether it had that before they were back.
fn read_in_an_outage(outage: Duration) -> (Bytes, bool) {
    let mut studio = Studio::new(0, 0, &[libc::O_WRONLY, libc::O_RDONLY]);
    let [writer, reader] = [0, 1].map(|index| studio.machines[index].clone());
    let (stage, is_over) = (&mut studio.stage, Arc::new(AtomicBool::new(false)));
    stage.start(writer.host, async move {
        writer.kernel.write_pieces(writer.handle, None, record(1), SECOND).await
    });
    stage.pass(SECOND / 2);
    stage.stop_servers(0..2);
    stage.pass(SECOND);
    let has_ended = is_over.clone();
    let read = stage.start(reader.host, async move {
        (succeed(reader.kernel.read(reader.handle).await), !has_ended.load(Ordering::Relaxed))
    });
    stage.pass(outage);
    is_over.store(true, Ordering::Relaxed);
    stage.start_servers(0..2);
    stage.finish(read)
}

#[test]
fn a_set_that_is_read_only_shows_a_first_piece_only_once_its_write_has_ended_there() {
    assert_eq!(read_in_an_outage(SECOND).0.len(), RECORD, "a stripe is torn");
    assert_eq!(read_in_an_outage(40 * SECOND), (vec![1; PIECE].into(), true));
}

#[test]
#[ignore = "known issue: dead-hidden-writer"]
fn a_writer_that_falls_silent_between_pieces_holds_its_file_no_longer_than_a_lock() {
    let mut studio = Studio::new(0, 0, &[libc::O_WRONLY, libc::O_RDONLY]);
    let Machine { kernel, handle, host, .. } = studio.machines[0].clone();
    studio.stage.start(host, async move { kernel.write_pieces(handle, None, record(1), SECOND).await });
    studio.stage.pass(SECOND / 2);
    studio.stage.cut_off(host, true);
    let began = studio.stage.now();
    studio.on(1, async |machine| machine.kernel.read(machine.handle).await);
    let took = studio.stage.now() - began;
    assert!(took < 3 * SECOND, "the read took {took:?}");
}
