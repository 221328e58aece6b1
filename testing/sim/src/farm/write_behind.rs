//! Writes that are answered before they are saved, as readers and snapshots see them while nodes fail.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, mpsc};

use fastrand::Rng;
use sixfold_fs::Error;
use sixfold_fs::behind::{SAVE_EVERY, Writer};
use sixfold_fs::ops::SetWriteBehind;
use sixfold_fs::snapshots::{self, Reader};
use sixfold_protocol::message::{InodeRequest, Request};

use super::*;
use crate::Verdict;
use crate::dice::Dice;
use crate::fault::{Fault, Remedy};
use crate::harness::ROOT;

const WRITER: Writer = Writer(1);
const FILE_BYTES: usize = 300_000;

/// What the writer has done.
#[derive(Default)]
struct Record {
    /// The offset and bytes of each write that has begun.
    writes: Vec<(usize, Vec<u8>)>,
    returned: usize,
    early: usize,
    saved: usize,
    failure: Option<Error>,
    is_to_stop: bool,
    has_stopped: bool,
}

type Shared = Arc<Mutex<Record>>;

impl Record {
    /// Checks that a file has a prefix of the writes, and at least so many.
    fn check(&self, found: &[u8], least: usize) -> Verdict {
        let (mut file, mut matched) = (Vec::new(), found.is_empty().then_some(0));
        for (count, (offset, data)) in (1..).zip(&self.writes) {
            file.resize(file.len().max(offset + data.len()), 0);
            file[*offset..][..data.len()].copy_from_slice(data);
            matched = (found.get(*offset..offset + data.len()) == Some(data) && file == found)
                .then_some(count)
                .or(matched);
        }
        match matched {
            Some(count) if count >= least => Ok(()),
            Some(count) => Err(format!("the file has {count} writes, and should have {least}")),
            None => Err("the file has no prefix of the writes".into()),
        }
    }
}

async fn write(client: &Client, file: InodeId, offset: usize, data: Vec<u8>) -> Result<bool> {
    let is_early = client.write_behind(file, WRITER, Some(offset as u64), &data).await?;
    if !is_early {
        // A home would advise this only after a second without readers.
        client.advise_lock(file);
        client.write(file, offset as u64, data.into()).await?;
    }
    Ok(is_early)
}

/// Mostly writes on where it has stopped, in bursts. Now and then it saves, or reads its own writes.
async fn keep_writing(client: Client, file: InodeId, shared: &Shared, mut rng: Rng) -> Result<()> {
    let (record, mut offset) = (|| shared.lock().unwrap(), 0);
    while !record().is_to_stop {
        let mut data = vec![0; rng.scale(16..120_000) as usize];
        rng.fill(&mut data);
        if offset + data.len() > FILE_BYTES || rng.one_in(5) {
            offset = rng.usize(..FILE_BYTES - data.len());
        }
        record().writes.push((offset, data.clone()));
        offset += data.len();
        let is_early = write(&client, file, offset - data.len(), data).await?;
        let returned = record().writes.len();
        record().returned = returned;
        record().early += usize::from(is_early);
        if rng.one_in(150) {
            let own = client.read(file, 0, FILE_BYTES).await?;
            client.save_writes(file).await?;
            record().check(&own, returned).unwrap();
            record().saved = returned;
        }
        if rng.one_in(30) {
            client.sleep(rng.millis(1..150)).await;
        }
    }
    client.save_writes_of(file, WRITER).await?;
    let record = &mut *record();
    record.saved = record.returned;
    Ok(())
}

impl Farm {
    pub(super) fn make_file_behind(&mut self) -> InodeId {
        self.make(async |client| {
            client.apply(ROOT, SetWriteBehind(true)).await?;
            create(&client, ROOT, "frame", Kind::File).await
        })
    }

    /// Has one fault strike while a mount writes and another reads. Gives how many writes were answered early.
    ///
    /// If the writer `may_be_lost`, readers need only see what it has saved.
    fn write_through(&mut self, faults: &[Fault], may_be_lost: bool) -> std::result::Result<usize, String> {
        let (file, shared) = (self.make_file_behind(), Shared::default());
        let (admin, writer, reader, rng) = (self.admin(), self.mount(), self.mount(), self.rng.fork());
        let record = shared.clone();
        self.start(writer, async move |client| {
            let outcome = keep_writing(client, file, &record, rng).await;
            let record = &mut *record.lock().unwrap();
            (record.failure, record.has_stopped) = (outcome.err(), true);
        });
        let due = |record: &Record| if may_be_lost { record.saved } else { record.returned };
        let look = |farm: &mut Self| {
            let least = due(&shared.lock().unwrap());
            match farm.answer(reader, async move |client| client.read(file, 0, FILE_BYTES).await) {
                Ok(found) => shared.lock().unwrap().check(&found, least),
                Err(_) if may_be_lost => Ok(()),
                Err(error) => Err(format!("a read gave {error}")),
            }
        };
        for _ in 0..3 {
            self.pass_some_of(300 * MILLISECOND);
            look(self)?;
        }
        if may_be_lost {
            let saved = shared.lock().unwrap().saved;
            let era = self.attempt(admin, async |client| snapshots::take(&client, "one", false).await)?.era;
            let read =
                async move |client: Client| Reader::new(&client).read(era, file, 0..FILE_BYTES as u64).await;
            let kept = self.attempt(admin, read)?;
            shared.lock().unwrap().check(&kept, saved)?;
        }
        self.pass(300 * MILLISECOND);
        self.pass_some_of(300 * MILLISECOND);
        let victim = if may_be_lost && self.rng.bool() { writer } else { self.rng.usize(..SET_SIZE) };
        let remedies = self.rng.pick(faults).strike(victim, &mut self.world, &mut self.rng);
        let cure_at = self.world.now() + if may_be_lost { Remedy::delay(&mut self.rng) } else { 2 * SECOND };
        for _ in 0..4 {
            self.pass_some_of(400 * MILLISECOND);
            look(self)?;
        }
        shared.lock().unwrap().is_to_stop = true;
        self.pass(cure_at.saturating_sub(self.world.now()));
        remedies.into_iter().for_each(|remedy| remedy.apply(&mut self.world));
        self.pass(30 * SECOND);
        let found = self.attempt(reader, async move |client| client.read(file, 0, FILE_BYTES).await)?;
        let record = shared.lock().unwrap();
        match &record.failure {
            Some(error) if !may_be_lost => Err(format!("the writer got {error}")),
            None if !record.has_stopped && victim != writer => Err("the writer hangs".into()),
            _ => record.check(&found, record.saved).map(|()| record.early),
        }
    }
}

#[test]
fn readers_miss_no_early_write_while_one_server_fails() {
    let faults = [
        Fault::Crash,
        Fault::PowerCut,
        Fault::Pause,
        Fault::Isolate,
        Fault::SlowDisk,
        Fault::FailedSyncs,
        Fault::BadLink,
    ];
    on_cases(100, |seed| {
        let early = Farm::new(seed).write_through(&faults, false)?;
        if early > 0 { Ok(()) } else { Err("no write was answered early".into()) }
    });
}

#[test]
fn a_lost_writer_or_set_leaves_a_prefix_with_all_that_was_saved_and_so_does_a_snapshot() {
    let faults =
        [Fault::LOSSES, &[Fault::SetPowerCut, Fault::TwoDown, Fault::BreakConnections, Fault::LastWords]]
            .concat();
    on_cases(100, |seed| Farm::new(seed).write_through(&faults, true).map(drop));
}

/// Gives a mount whose second write, of twos, is unsaved.
fn write_early(farm: &mut Farm, file: InodeId) -> NodeId {
    let writer = farm.mount();
    farm.call(writer, async move |client| write(&client, file, 0, vec![1; 10]).await);
    assert!(farm.call(writer, async move |client| write(&client, file, 0, vec![2; 10]).await).0);
    writer
}

#[test]
fn an_early_write_never_lands_over_a_later_one_and_its_loss_sticks() {
    for rival_writes in [false, true] {
        let mut farm = Farm::new(1);
        let file = farm.make_file_behind();
        let (writer, rival) = (write_early(&mut farm, file), farm.mount());
        farm.world.pause(writer);
        farm.call(rival, async move |client| match rival_writes {
            true => client.write(file, 0, vec![3; 10].into()).await,
            false => client.stat(file).await.map(drop),
        });
        farm.world.resume(writer);
        let outcomes = farm.answer(writer, async move |client| {
            let saved = client.save_writes_of(file, WRITER).await;
            let later = client.write_behind(file, WRITER, None, &[4]).await.map(drop);
            let synced = client.save_writes(file).await;
            client.close_writer(file, WRITER).await;
            ([saved, later, synced], client.save_writes(file).await)
        });
        let expected = if rival_writes { Err(Error::WritesLost(file)) } else { Ok(()) };
        assert_eq!(outcomes, ([expected.clone(), expected.clone(), expected], Ok(())));
        let found = farm.call(rival, async move |client| client.read(file, 0, 100).await).0;
        assert_eq!(found, vec![2 + u8::from(rival_writes); 10]);
    }
}

#[test]
fn a_run_keeps_its_lock_through_a_stall_and_uses_no_stripe_version_twice() {
    on_cases(10, |seed| {
        let mut farm = Farm::new(seed);
        let file = farm.make_file_behind();
        let (writer, reader) = (write_early(&mut farm, file), farm.mount());
        let (versions, sent) = mpsc::channel();
        // No server gets an entry until the recovery, which therefore drops them all.
        farm.world.tamper(writer, move |request| {
            if let Request::Inode(inode, InodeRequest::Append { entry, .. }) = request {
                _ = versions.send(entry.version);
                if entry.version.epoch == 0 {
                    *request = Request::Inode(*inode, InodeRequest::CatchUp);
                }
            }
        });
        for piece in 3..6 {
            farm.pass(SAVE_EVERY + MILLISECOND);
            assert!(farm.call(writer, async move |client| write(&client, file, 0, vec![piece; 10]).await).0);
        }
        let found = farm.attempt(reader, async move |client| client.read(file, 0, 100).await)?;
        let sent = BTreeSet::from_iter(sent.try_iter());
        let is_reused = BTreeSet::from_iter(sent.iter().map(|it| it.stripe_version())).len() < sent.len();
        if found == vec![5; 10] && !is_reused { Ok(()) } else { Err(format!("{sent:?} have left {found:?}")) }
    });
}

#[test]
fn an_early_write_is_saved_soon_unasked_and_survives_a_power_cut_of_everything() {
    let mut farm = Farm::new(1);
    let file = farm.make_file_behind();
    let writer = write_early(&mut farm, file);
    farm.pass(SAVE_EVERY + PROMPT);
    farm.world.stop(writer, Stop::PowerCut);
    let remedies = Fault::SetPowerCut.strike(0, &mut farm.world, &mut farm.rng);
    remedies.into_iter().for_each(|remedy| remedy.apply(&mut farm.world));
    let reader = farm.mount();
    assert_eq!(farm.call(reader, async move |client| client.read(file, 0, 100).await).0, vec![2; 10]);
}

#[test]
fn a_file_that_another_mount_has_open_or_that_lacks_the_policy_stays_strict() {
    let mut farm = Farm::new(1);
    let plain = farm.make(async |client| create(&client, ROOT, "plain", Kind::File).await);
    let (shared, [writer, holder]) = (farm.make_file_behind(), [farm.mount(), farm.mount()]);
    let _open = farm.call(holder, async move |client| {
        let reference = client.refer(shared, sixfold_protocol::reference::Flags::SIZE);
        reference.stand().await.map(|_| reference)
    });
    for file in [plain, shared].repeat(20) {
        assert!(!farm.call(writer, async move |client| write(&client, file, 0, vec![1; 10]).await).0);
    }
}

#[test]
fn a_stream_of_small_writes_costs_an_entry_for_each_mebibyte() {
    let mut farm = Farm::new(1);
    let (file, writer) = (farm.make_file_behind(), farm.mount());
    farm.call(writer, async move |client| {
        for call in 0..4000 {
            write(&client, file, call * 10_000, vec![call as u8; 10_000]).await?;
        }
        client.save_writes(file).await
    });
    let entries = farm.of_mounts(&[writer]).entries;
    assert!(entries <= 45, "{entries} log entries for 40 MB");
}
