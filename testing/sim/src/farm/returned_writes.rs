//! A write that has returned early is lost or hidden only with its machine: by its death, or seven seconds of silence.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};

use sixfold_fs::behind::Writer;
use sixfold_fs::ops::SetWriteBehind;
use sixfold_fs::subtree::Subtree;
use sixfold_fs::{Error, LogError, snapshots};
use sixfold_protocol::timing::SILENT_CLIENT_MAX;

use super::*;
use crate::Verdict;
use crate::fault::Fault;
use crate::harness::ROOT;

const WRITER: Writer = Writer(1);
/// Other machines write here, and the writer leaves it alone.
const RIVALS_BYTES: u64 = 1;

/// A mount that keeps extending a file, and goes on after any error.
struct Render {
    file: InodeId,
    writer: NodeId,
    shared: Arc<Shared>,
    closed: mpsc::Receiver<Result<()>>,
}

#[derive(Default)]
struct Shared {
    /// Where the last write that has returned stops.
    returned: AtomicU64,
    early: AtomicU64,
    is_to_stop: AtomicBool,
}

fn byte_at(offset: u64) -> u8 {
    (offset % 251) as u8 + 1
}

/// Gives whether the write was answered early.
async fn write(client: &Client, file: InodeId, bytes: std::ops::Range<u64>) -> Result<bool> {
    let (offset, data) = (bytes.start, Vec::from_iter(bytes.map(byte_at)));
    let is_early = client.write_behind(file, WRITER, Some(offset), &data).await?;
    if !is_early {
        client.advise_lock(file);
        client.write(file, offset, data.into()).await?;
    }
    Ok(is_early)
}

impl Render {
    /// Returns once writes are being answered early.
    fn start(farm: &mut Farm, call_bytes: u64) -> Self {
        let (file, writer, shared) = (farm.make_file_behind(), farm.mount(), Arc::<Shared>::default());
        let own = shared.clone();
        let closed = farm.start(writer, async move |client| {
            while !own.is_to_stop.load(Relaxed) {
                let start = own.returned.load(Relaxed).max(RIVALS_BYTES);
                if let Ok(is_early) = write(&client, file, start..start + call_bytes).await {
                    own.returned.store(start + call_bytes, Relaxed);
                    own.early.fetch_add(is_early.into(), Relaxed);
                }
                client.sleep(7 * MILLISECOND).await;
            }
            let saved = client.save_writes_of(file, WRITER).await;
            client.close_writer(file, WRITER).await;
            saved
        });
        let render = Self { file, writer, shared, closed };
        assert!(render.is_early_within(farm, 5 * SECOND), "no write is answered early");
        farm.pass_some_of(300 * MILLISECOND);
        render
    }

    fn is_early_within(&self, farm: &mut Farm, time: Duration) -> bool {
        let (before, until) = (self.shared.early.load(Relaxed), farm.world.now() + time);
        while self.shared.early.load(Relaxed) == before && farm.world.now() < until {
            farm.pass(10 * MILLISECOND);
        }
        self.shared.early.load(Relaxed) > before
    }

    /// Has another machine use the file in one of the ways that show its size. The channel says whether that has missed a write.
    fn look(&self, farm: &mut Farm, rival: NodeId) -> mpsc::Receiver<Verdict> {
        let (file, due, way) = (self.file, self.shared.returned.load(Relaxed), farm.rng.u8(..4));
        farm.start(rival, async move |client| {
            let size = async {
                Ok::<_, Error>(match way {
                    0 => client.stat(file).await?.size,
                    1 => client.review(file).await?.size,
                    2 => due - 1 + client.read(file, due - 1, 1).await?.len() as u64,
                    _ => {
                        client.write(file, 0, vec![0; RIVALS_BYTES as usize].into()).await?;
                        client.stat(file).await?.size
                    }
                })
            };
            match size.await {
                Ok(size) if size < due => {
                    Err(format!("way {way} saw {size} bytes, after {due} had returned"))
                }
                // A change is refused below five servers.
                Ok(_) | Err(Error::Log(LogError::ReadOnly { .. } | LogError::Full(_))) => Ok(()),
                Err(error) => Err(format!("way {way} gave {error}")),
            }
        })
    }

    /// Stops the writer, whose close must succeed.
    fn finish(self, farm: &mut Farm, looks: Vec<mpsc::Receiver<Verdict>>) -> Verdict {
        looks.into_iter().try_for_each(|look| farm.wait(look, 30 * SECOND).ok_or("a reader hangs")?)?;
        farm.pass(SECOND);
        self.shared.is_to_stop.store(true, Relaxed);
        let closed = farm.wait(self.closed, 30 * SECOND).ok_or("the writer hangs")?;
        closed.map_err(|error| format!("the close gave {error}"))?;
        farm.world.stop(self.writer, Stop::PowerCut);
        check_whole(farm, self.file, self.shared.returned.load(Relaxed))
    }
}

/// The writer must have left no lease for the reader to wait out.
fn check_whole(farm: &mut Farm, file: InodeId, end: u64) -> Verdict {
    let (reader, began) = (farm.mount(), farm.world.now());
    farm.attempt(reader, async move |client| client.stat(file).await)?;
    if farm.world.now() - began > 2 * LEASE_MAX {
        return Err("the lease has outlasted its run".into());
    }
    for start in (RIVALS_BYTES..end).step_by(1 << 19) {
        let bytes = start..end.min(start + (1 << 19));
        let length = bytes.clone().count();
        let found = farm.attempt(reader, async move |client| client.read(file, start, length).await)?;
        if !found.iter().copied().eq(bytes.map(byte_at)) {
            return Err(format!("of {end} bytes that have returned, some after {start} are lost"));
        }
    }
    Ok(())
}

/// Lets time pass while other machines use the file.
fn watch(
    farm: &mut Farm,
    render: &Render,
    rivals: &[NodeId],
    time: Duration,
) -> Vec<mpsc::Receiver<Verdict>> {
    let mut looks = Vec::new();
    for &rival in rivals {
        let share = time / rivals.len() as u32;
        let before = share.mul_f32(farm.rng.f32()).min(share);
        farm.pass(before);
        looks.push(render.look(farm, rival));
        farm.pass(share - before);
    }
    looks
}

#[test]
fn a_silence_of_under_seven_seconds_or_an_outage_as_long_loses_and_hides_no_write() {
    let faults = [Fault::Pause, Fault::Isolate, Fault::TwoDown];
    on_cases(60, |seed| {
        let mut farm = Farm::new(seed);
        let (rivals, fault) = (farm.mounts(3), faults[seed as usize % faults.len()]);
        let render = Render::start(&mut farm, 1000);
        // Servers that have crashed wait out a lease before they serve again.
        let longest = SILENT_CLIENT_MAX - if fault == Fault::TwoDown { LEASE_MAX } else { Duration::ZERO };
        let time = if farm.rng.bool() { longest } else { longest.mul_f32(farm.rng.f32()) };
        let remedies = fault.strike(render.writer, &mut farm.world, &mut farm.rng);
        let looks = watch(&mut farm, &render, &rivals, time);
        remedies.into_iter().for_each(|remedy| remedy.apply(&mut farm.world));
        render.finish(&mut farm, looks).map_err(|failure| format!("{fault:?} for {time:?}: {failure}"))
    });
}

#[test]
fn a_long_outage_loses_and_hides_no_write_although_calls_fail() {
    on_cases(12, |seed| {
        let mut farm = Farm::new(seed);
        let (reader, render) = (farm.mount(), Render::start(&mut farm, 1000));
        let fault = [Fault::TwoDown, Fault::ThreeDown, Fault::SetPowerCut][seed as usize % 3];
        let remedies = fault.strike(0, &mut farm.world, &mut farm.rng);
        farm.pass(10 * SECOND);
        let (file, due) = (render.file, render.shared.returned.load(Relaxed));
        let began = farm.world.now();
        let seen = farm.answer(reader, async move |client| client.stat(file).await);
        // Four servers may be unable to decide a write that the outage has cut short. That takes longer to fail, under any policy.
        let limit = if matches!(seen, Err(Error::Log(LogError::Undecided { .. }))) { 25 } else { 10 };
        let took = farm.world.now() - began;
        if took > limit * SECOND || seen.as_ref().is_ok_and(|attrs| attrs.size < due) {
            return Err(format!("{due} bytes had returned, and a stat gave {seen:?} after {took:?}"));
        }
        // Only a call that needs these writes waits for them.
        let others = farm.call(render.writer, async |client| client.await_all_writes(|_| false).await).1;
        assert!(others < PROMPT, "{others:?}");
        assert!(farm.answer(render.writer, async |client| client.await_all_writes(|_| true).await).is_err());
        farm.pass(20 * SECOND);
        remedies.into_iter().for_each(|remedy| remedy.apply(&mut farm.world));
        farm.pass(10 * SECOND);
        render.finish(&mut farm, Vec::new())
    });
}

#[test]
fn four_servers_give_a_file_whose_writer_has_died_or_has_saved_all() {
    on_cases(12, |seed| {
        let mut farm = Farm::new(seed);
        let (file, [writer, reader]) = (farm.make_file_behind(), [farm.mount(), farm.mount()]);
        farm.call(writer, async move |client| write(&client, file, 0..10).await);
        assert!(farm.call(writer, async move |client| write(&client, file, 10..20).await).0);
        farm.pass(SECOND);
        Fault::TwoDown.strike(0, &mut farm.world, &mut farm.rng);
        if seed % 2 == 0 {
            farm.world.stop(writer, Stop::PowerCut);
        }
        let size = farm.attempt(reader, async move |client| client.stat(file).await)?.size;
        if size == 20 { Ok(()) } else { Err(format!("it has {size} bytes")) }
    });
}

#[test]
fn a_writer_that_misses_two_servers_saves_through_a_home() {
    on_cases(12, |seed| {
        let mut farm = Farm::new(seed);
        let (reader, render) = (farm.mount(), Render::start(&mut farm, 20_000));
        let missed = both_ways((0..2).map(|it| (render.writer, (seed as usize + it) % SET_SIZE)));
        farm.world.network.block(&missed);
        farm.pass_some_of(SECOND);
        let look = render.look(&mut farm, reader);
        farm.wait(look, 10 * SECOND).ok_or("a reader hangs")??;
        farm.world.network.unblock(&missed);
        render.finish(&mut farm, Vec::new())
    });
}

#[test]
fn snapshots_lose_and_hide_no_write() {
    on_cases(20, |seed| {
        let mut farm = Farm::new(seed);
        let (admin, rivals) = (farm.admin(), farm.mounts(2));
        let (render, mut looks) = (Render::start(&mut farm, 20_000), Vec::new());
        for round in 0..4 {
            assert!(render.is_early_within(&mut farm, 5 * SECOND));
            farm.pass_some_of(100 * MILLISECOND);
            let name = format!("round-{round}");
            let taken = farm.start(admin, async move |client| snapshots::take(&client, &name, false).await);
            // The writer hears of the cut too late, so its entries are refused.
            farm.world.pause(render.writer);
            looks.extend(watch(&mut farm, &render, &rivals, 60 * MILLISECOND));
            farm.world.resume(render.writer);
            farm.wait(taken, 10 * SECOND).ok_or("the snapshot hangs")?.map_err(|it| it.to_string())?;
            farm.pass(SECOND);
        }
        render.finish(&mut farm, looks)
    });
}

#[test]
fn a_change_of_policy_or_a_seal_on_either_machine_loses_no_write() {
    on_cases(40, |seed| {
        let mut farm = Farm::new(seed);
        let (render, other) = (Render::start(&mut farm, 5000), farm.mount());
        let (file, is_own, seals) = (render.file, seed % 2 == 0, seed % 4 >= 2);
        if !is_own {
            farm.world.pause(render.writer);
        }
        let changed =
            farm.start(if is_own { render.writer } else { other }, async move |client| match seals {
                true => client.apply(file, sixfold_fs::ops::SetSeal(sixfold_fs::ops::Seal::Top)).await,
                false => client.apply(file, SetWriteBehind(false)).await,
            });
        if !is_own {
            farm.pass_some_of(SILENT_CLIENT_MAX);
            farm.world.resume(render.writer);
        }
        farm.wait(changed, 10 * SECOND).ok_or("the change hangs")?.map_err(|it| it.to_string())?;
        if render.is_early_within(&mut farm, SECOND) {
            return Err("a write is still answered early".into());
        }
        render.finish(&mut farm, Vec::new())
    });
}

#[test]
fn a_set_that_fills_up_loses_and_hides_no_write() {
    on_cases(12, |seed| {
        let mut farm = Farm::new(seed);
        let rivals = farm.mounts(2);
        let render = Render::start(&mut farm, 20_000);
        // Another program takes all the room, or leaves so much that the writer meets the end itself.
        let left = [1 << 10, 1 << 20][seed as usize % 2];
        (0..SET_SIZE).for_each(|server| farm.world.drive(server).leave_only(left));
        let looks = watch(&mut farm, &render, &rivals, 8 * SECOND);
        if render.is_early_within(&mut farm, SECOND) {
            return Err("a write is answered early on a full set".into());
        }
        (0..SET_SIZE).for_each(|server| farm.world.drive(server).fix());
        farm.pass(5 * SECOND);
        render.finish(&mut farm, looks)
    });
}

#[test]
fn a_clean_stop_saves_every_write_and_leaves_no_lease() {
    on_cases(20, |seed| {
        let mut farm = Farm::new(seed);
        let render = Render::start(&mut farm, 5000);
        assert!(farm.answer(render.writer, async |client| client.end_write_behind().await));
        farm.pass_some_of(50 * MILLISECOND);
        farm.world.stop(render.writer, Stop::Crash);
        check_whole(&mut farm, render.file, render.shared.returned.load(Relaxed))
    });
}

#[test]
fn a_dead_writer_holds_a_reader_up_for_under_ten_seconds() {
    on_cases(20, |seed| {
        let mut farm = Farm::new(seed);
        let (reader, render) = (farm.mount(), Render::start(&mut farm, 1000));
        farm.world.stop(render.writer, Stop::PowerCut);
        let (_, took) = farm.call(reader, async move |client| client.stat(render.file).await);
        if took < 10 * SECOND { Ok(()) } else { Err(format!("a stat took {took:?}")) }
    });
}

#[test]
fn a_loss_outlasts_its_writer_until_an_fsync_has_reported_it() {
    let mut farm = Farm::new(1);
    let (file, [writer, rival]) = (farm.make_file_behind(), [farm.mount(), farm.mount()]);
    farm.call(writer, async move |client| write(&client, file, 0..10).await);
    assert!(farm.call(writer, async move |client| write(&client, file, 10..20).await).0);
    farm.world.pause(writer);
    farm.call(rival, async move |client| client.write(file, 0, "rival".into()).await);
    farm.world.resume(writer);
    let outcomes = farm.answer(writer, async move |client| {
        let closed = client.save_writes_of(file, WRITER).await;
        client.close_writer(file, WRITER).await;
        let [synced, synced_again] = [client.save_all_writes().await, client.save_all_writes().await];
        let [renamed, fsynced] = [client.settle_writes(file).await, client.save_writes(file).await];
        let later = [synced_again, client.save_writes(file).await, client.settle_writes(file).await];
        ([closed, synced, renamed, fsynced], later, client.count_losses())
    });
    assert_eq!(outcomes, ([(); 4].map(|()| Err(Error::WritesLost(file))), [Ok(()), Ok(()), Ok(())], 1));
}

#[test]
fn nothing_that_is_made_while_the_policy_is_turned_off_keeps_it() {
    on_cases(40, |seed| {
        let mut farm = Farm::of_sets(seed, 2);
        farm.make(async |client| client.apply(ROOT, SetWriteBehind(true)).await);
        let (admin, made) = (farm.mount(), mpsc::channel());
        let makers = Vec::from_iter(farm.mounts(4).into_iter().map(|maker| {
            let made = made.0.clone();
            farm.start(maker, async move |client| {
                for number in 0..8 {
                    let name = format!("{maker}-{number}");
                    _ = made.send(create(&client, ROOT, name, Kind::Directory).await.unwrap());
                }
            })
        }));
        farm.pass_some_of(10 * MILLISECOND);
        farm.answer(admin, async |client| {
            Subtree { client: &client, top: ROOT, goes_on: &|| true }.set_write_behind(false).await.unwrap();
        });
        makers.into_iter().try_for_each(|maker| farm.wait(maker, 10 * SECOND)).ok_or("a mkdir hangs")?;
        for dir in made.1.try_iter() {
            if farm.call(admin, async move |client| client.stat(dir).await).0.writes_behind {
                return Err(format!("{dir} has kept the policy"));
            }
        }
        Ok(())
    });
}

#[test]
fn four_servers_give_a_read_only_mount_a_file_whose_writer_has_died() {
    let mut farm = Farm::new(0);
    let (file, writer, reader) = (farm.make_file_behind(), farm.mount(), farm.world.add_read_only_node());
    farm.call(writer, async move |client| write(&client, file, 0..10).await);
    assert!(farm.call(writer, async move |client| write(&client, file, 10..20).await).0);
    farm.pass(SECOND);
    Fault::TwoDown.strike(0, &mut farm.world, &mut farm.rng);
    farm.world.stop(writer, Stop::PowerCut);
    assert_eq!(farm.attempt(reader, async move |client| client.stat(file).await).map(|it| it.size), Ok(20));
}
