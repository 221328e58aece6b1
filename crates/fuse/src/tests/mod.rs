//! Whole mounts between [simulated kernels](kernel) and simulated servers. A seed replays any failure.

mod copies;
mod cuts;
mod file_locks;
mod kernel;
mod lost_leases;
mod many_files;
mod missed_changes;
mod neighbours;
mod programs;
mod second_lookups;
mod sizes;
mod truncations;
mod unrecorded_locks;

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FileHandle, Owner};
use sixfold_fs::inode::Kind;
use sixfold_fs::ops::SetAttrs;
use sixfold_protocol::InodeId;
use sixfold_sim::stage::{Host, Stage};

use self::kernel::{NAME, SimKernel};
use crate::failure::Result;
use crate::fd_keeper::LastWill;
use crate::kernel::page_bytes;
use crate::meter::Meter;
use crate::mount::Mount;
use crate::ops::new_inode;

const SEEDS: u64 = 40;
const THREADS: usize = 4;
/// The flags of a machine that has a read-only credential. To an `open` they are `O_RDONLY`.
const READ_ONLY_CREDENTIAL: i32 = 1 << 30;
const ROUNDS: u8 = 40;

thread_local! {
    /// What the kernels of this thread's studio have done.
    static TRACE: RefCell<String> = RefCell::default();
}

/// Shows the seed and the trace of a test that fails.
struct Witness(u64);

impl Drop for Witness {
    fn drop(&mut self) {
        let trace = TRACE.take();
        if thread::panicking() {
            eprintln!("{trace}seed {} has failed", self.0);
        }
    }
}

/// `MOUNT_SEEDS` asks for more.
fn on_seeds(test: impl Fn(u64) + Sync) {
    let count = std::env::var("MOUNT_SEEDS").map_or(SEEDS, |count| SEEDS.max(count.parse().unwrap()));
    let next = AtomicU64::new(0);
    let seeds =
        || std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed)).take_while(|seed| *seed < count);
    thread::scope(|scope| (0..THREADS).for_each(|_| _ = scope.spawn(|| seeds().for_each(&test))));
}

#[derive(Clone)]
struct Machine {
    index: usize,
    host: Host,
    kernel: Arc<SimKernel>,
    mount: Arc<Mount>,
    handle: FileHandle,
}

/// Machines that each have one file open.
struct Studio {
    stage: Stage,
    file: InodeId,
    machines: Vec<Machine>,
    _witness: Witness,
}

impl Studio {
    fn new(seed: u64, size: u64, flags: &[i32]) -> Self {
        Self::after(0, seed, size, flags)
    }

    /// So many `others` are made before the file, with their numbers for names.
    fn after(others: usize, seed: u64, size: u64, flags: &[i32]) -> Self {
        Self::on_stage(Stage::new(seed), others, seed, size, flags)
    }

    fn on_stage(mut stage: Stage, others: usize, seed: u64, size: u64, flags: &[i32]) -> Self {
        let _witness = Witness(seed);
        let (maker, client) = stage.add_host();
        let made = stage.start(maker, async move {
            let new = new_inode(Kind::File, 0o666, Owner { uid: 1, gid: 1, supplementary_gid: None });
            for other in 0..others {
                client.create(InodeId::ROOT, other.to_string().into(), new.clone()).await?;
            }
            let (file, _) = client.create(InodeId::ROOT, NAME, new).await?;
            client.set_attrs(file, resize(size)).await.map(|_| file)
        });
        let file = stage.finish(made).unwrap();
        let start = |(index, &flags): (usize, &i32)| {
            let (host, client) =
                if flags == READ_ONLY_CREDENTIAL { stage.add_read_only_host() } else { stage.add_host() };
            let kernel = SimKernel::new(index, client.clone(), seed << 8 | index as u64);
            // `/proc` shows no call of a simulated thread.
            let options = crate::Options { serves_hidden_calls: true, ..Default::default() };
            let mount = Mount::new(client, kernel.clone(), Meter::default(), LastWill::default(), options);
            kernel.mount.set(Arc::downgrade(&mount)).unwrap();
            mount.start();
            let own = kernel.clone();
            let opened = stage.start(host, async move { own.open(flags).await });
            Machine { index, host, kernel, mount, handle: succeed(stage.finish(opened)) }
        };
        let machines = flags.iter().enumerate().map(start).collect();
        Self { stage, file, machines, _witness }
    }

    #[track_caller]
    fn on<T: Send + 'static, F>(&mut self, index: usize, program: impl FnOnce(Machine) -> F) -> T
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let machine = self.machines[index].clone();
        let running = self.stage.start(machine.host, program(machine));
        succeed(self.stage.finish(running))
    }

    /// Runs so many `threads` on each machine at once.
    #[track_caller]
    fn everywhere<F>(&mut self, threads: usize, program: impl Fn(Machine, usize) -> F)
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let all = self.machines.iter().flat_map(|machine| (0..threads).map(move |thread| (machine, thread)));
        let running =
            Vec::from_iter(all.map(|(it, thread)| self.stage.start(it.host, program(it.clone(), thread))));
        for thread in running {
            succeed(self.stage.finish(thread));
        }
    }

    fn contents(&mut self) -> Bytes {
        let file = self.file;
        self.on(0, async move |machine| Ok(machine.mount.client.read(file, 0, 1 << 20).await?))
    }
}

#[track_caller]
fn succeed<T>(result: Result<T>) -> T {
    result.map_err(|failure| failure.errno()).unwrap()
}

fn resize(size: u64) -> SetAttrs {
    SetAttrs { size: Some(size), ..SetAttrs::default() }
}

/// `/proc` hides the caller, so a write that might be an append can get `EINTR`.
async fn write_at(Machine { kernel, handle, .. }: &Machine, offset: u64, byte: u8) -> Result<()> {
    loop {
        match kernel.write(*handle, Some(offset), vec![byte].into()).await {
            Err(failure) if failure.errno() == Errno::EINTR => {}
            written => return written.map(drop),
        }
    }
}

/// Three machines add to two counters through mappings, beside writes, `stat`s and truncations of the last page.
fn count_through_mappings(seed: u64, prepare: fn(&SimKernel)) -> Duration {
    let (mut studio, counters) =
        (Studio::new(seed, page_bytes() + 200, &[libc::O_RDWR; 3]), [0, page_bytes()]);
    for machine in &studio.machines {
        prepare(&machine.kernel);
    }
    studio.everywhere(3, |machine, thread| async move {
        let kernel = &machine.kernel;
        for round in 1..=ROUNDS {
            if let Some(&counter) = counters.get(thread) {
                kernel.touch(counter, |count| count + 1).await?;
            } else {
                write_at(&machine, page_bytes() + 1 + machine.index as u64, round).await?;
                kernel.set_attrs(resize(page_bytes() + 100 + kernel.below(page_bytes()))).await?;
                kernel.stat().await?;
            }
            machine.mount.client.sleep(Duration::from_micros(kernel.below(20_000))).await;
        }
        Ok(())
    });
    let contents = studio.contents();
    assert_eq!(counters.map(|counter| contents[counter as usize]), [3 * ROUNDS; 2], "a store is lost");
    assert_eq!(contents[page_bytes() as usize + 1..][..3], [ROUNDS; 3], "a write is lost");
    studio.stage.now()
}

#[test]
fn no_store_and_no_write_is_lost_beside_truncations() {
    on_seeds(|seed| {
        count_through_mappings(seed, |_| {});
    });
}

#[test]
fn no_fault_starves_beside_truncations_by_threads_that_proc_hides() {
    on_seeds(|seed| {
        count_through_mappings(seed, SimKernel::hide_threads);
    });
}

/// In each round the file is cut, and a byte is written beyond the cut a moment later. An urgent cut never `has_turn`.
fn write_beside_a_truncation(has_turn: bool, check: fn(bool, bool)) {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 3001, &[libc::O_WRONLY, libc::O_WRONLY, libc::O_RDWR]);
        let (mapper, file, (host, cutter)) =
            (studio.machines[2].kernel.clone(), studio.file, studio.stage.add_host());
        for _ in 0..ROUNDS {
            studio.on(1, async |machine| write_at(&machine, 3000, 1).await);
            let cutter = cutter.clone();
            let cut = (!has_turn)
                .then(|| studio.stage.start(host, async move { cutter.set_attrs(file, resize(100)).await }));
            studio.everywhere(1, |machine, _| {
                let mapper = mapper.clone();
                async move {
                    let (kernel, client) = (&machine.kernel, &machine.mount.client);
                    client.sleep(Duration::from_micros(kernel.below(1 + 3000 * machine.index as u64))).await;
                    match machine.index {
                        0 if has_turn => kernel.set_attrs(resize(100)).await?,
                        0 => {}
                        1 => {
                            write_at(&machine, 3000, 1).await?;
                            let (loaded, read) = (mapper.size(), mapper.end_of_read().await?);
                            let size = kernel.stat().await?;
                            check(loaded >= size, read >= size);
                        }
                        _ => _ = kernel.touch(0, |byte| byte).await?,
                    }
                    Ok(())
                }
            });
            cut.into_iter().for_each(|cut| _ = studio.stage.finish(cut).unwrap());
        }
    });
}

#[test]
fn a_read_has_a_write_that_has_raced_with_a_truncation() {
    for has_turn in [false, true] {
        write_beside_a_truncation(has_turn, |_, is_read| assert!(is_read, "a read would end early"));
    }
}

#[test]
fn a_mapping_has_a_write_that_has_raced_with_a_truncation() {
    write_beside_a_truncation(true, |has_size, _| assert!(has_size, "a load would fail"));
}

#[test]
fn so_it_has_if_the_truncation_took_no_turn() {
    write_beside_a_truncation(false, |has_size, _| assert!(has_size, "a load would fail"));
}

#[test]
fn a_seed_replays_its_run() {
    assert_eq!(count_through_mappings(1, |_| {}), count_through_mappings(1, |_| {}));
}

#[test]
fn every_kernel_has_a_change_by_the_time_that_it_returns() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 100, &[libc::O_WRONLY, libc::O_RDONLY, libc::O_RDWR]);
        let others = [1, 2].map(|index| studio.machines[index].kernel.clone());
        let written = Arc::new(AtomicU64::new(0));
        studio.everywhere(2, |machine, thread| {
            let (others, written, kernel) = (others.clone(), written.clone(), machine.kernel.clone());
            async move {
                for round in (1..=ROUNDS).filter(|_| (machine.index, thread) == (0, 0)) {
                    let (size, mode) = (1 + kernel.below(2 * page_bytes()), 0o600 | u16::from(round));
                    kernel.set_attrs(SetAttrs { mode: Some(mode), ..resize(size) }).await?;
                    assert!(others.iter().all(|other| other.mode() == mode && other.size() >= size));
                    kernel.write(machine.handle, None, vec![1; 10].into()).await?;
                    assert!(others.iter().all(|other| other.size() >= size + 10), "a read would end early");
                    write_at(&machine, 0, round).await?;
                    written.store(round.into(), Ordering::Relaxed);
                }
                while let least = written.load(Ordering::Relaxed)
                    && least < ROUNDS.into()
                {
                    match thread {
                        0 => assert!(
                            u64::from(kernel.touch(0, |byte| byte).await?) >= least,
                            "a page is stale"
                        ),
                        _ => _ = kernel.stat().await?,
                    }
                    kernel.wake().await;
                }
                Ok(())
            }
        });
        studio.stage.pass(Duration::from_millis(100));
        let size = studio.contents().len() as u64;
        assert_eq!(others.map(|other| other.size()), [size; 2]);
    });
}

#[test]
fn racing_appends_are_all_kept_and_a_seek_finds_those_that_have_returned() {
    on_seeds(|seed| {
        let mut studio =
            Studio::new(seed, 0, &[libc::O_WRONLY, libc::O_RDWR, libc::O_RDWR].map(|it| it | libc::O_APPEND));
        let returned = Arc::new(AtomicU64::new(0));
        studio.everywhere(2, |Machine { kernel, handle, .. }, thread| {
            let returned = returned.clone();
            async move {
                for _ in 0..ROUNDS {
                    if thread == 0 {
                        kernel.write(handle, None, vec![1].into()).await?;
                        returned.fetch_add(1, Ordering::Relaxed);
                    } else {
                        let (least, end) = (returned.load(Ordering::Relaxed), kernel.seek_to_end().await?);
                        assert!(
                            (least..=returned.load(Ordering::Relaxed) + 3).contains(&end),
                            "a seek has found {end} after {least} appends"
                        );
                    }
                }
                Ok(())
            }
        });
        assert_eq!(studio.contents(), vec![1; 3 * usize::from(ROUNDS)]);
    });
}

#[test]
fn a_kernel_that_is_cut_off_has_no_page_and_ends_no_read_early() {
    on_seeds(|seed| {
        let mut studio = Studio::new(seed, 100, &[libc::O_WRONLY, libc::O_RDONLY]);
        let Machine { host, kernel, .. } = studio.machines[1].clone();
        studio.on(1, async |machine| machine.kernel.touch(0, |byte| byte).await);
        studio.stage.pass(Duration::from_millis(kernel.below(3000)));
        studio.stage.cut_off(host, true);
        studio.on(0, async |machine| write_at(&machine, 199, 1).await);
        assert!(!kernel.has_pages() && !kernel.ends_reads_before(200));
        assert_eq!(kernel.size(), 100, "the file has never had that size");
        let own = kernel.clone();
        let read = studio.stage.start(host, async move { own.end_of_read().await });
        studio.stage.pass(Duration::from_millis(kernel.below(1000)));
        studio.stage.cut_off(host, false);
        assert_eq!(succeed(studio.stage.finish(read)), 200);
        studio.stage.pass(Duration::from_secs(10));
        assert!(!kernel.turnstile_is_shut());
    });
}

#[test]
fn a_forgotten_node_leaves_no_record_and_no_reference() {
    let mut studio = Studio::new(0, 100, &[libc::O_RDWR]);
    studio.on(0, async |Machine { kernel, handle, .. }| {
        kernel.touch(7, |_| 1).await?;
        kernel.close(handle).await;
        Ok(())
    });
    studio.stage.pass(Duration::from_secs(10));
    let mount = studio.machines[0].mount.clone();
    assert!(mount.nodes.of(studio.file).is_empty() && mount.client.reference_flags(studio.file).is_empty());
    assert_eq!(studio.contents()[7], 1);
}
