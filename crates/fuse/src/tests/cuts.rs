//! Faults beside the cuts of a log that keeps growing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use sixfold_fs::Client;
use sixfold_fs::ops::BeginTurn;

use super::truncations::{LOGS, append, dawdle};
use super::{Machine, READ_ONLY_CREDENTIAL, Studio, on_seeds, resize, succeed};
use crate::failure::Result;

#[derive(Clone, Copy, PartialEq)]
enum Cutter {
    Plain,
    /// Its truncations wait for no hold.
    WithStores,
    /// As if the others had missed each of its turns.
    WithoutTurns,
}

async fn shorten(machine: &Machine, cutter: Cutter, client: Client) -> Result<()> {
    let Machine { kernel, mount, .. } = machine;
    for size in (10..30).rev().map(|hundreds| resize(100 * hundreds)) {
        client.sleep(Duration::from_micros(kernel.below(20_000))).await;
        if cutter == Cutter::WithStores {
            kernel.touch(1, |byte| !byte).await?;
        }
        match cutter {
            Cutter::WithoutTurns => _ = client.set_attrs(mount.nodes.inode(kernel.node()), size).await?,
            _ => kernel.set_attrs(size).await?,
        }
    }
    Ok(())
}

/// The first machine shortens a log, and the others append to it if they can. The second also maps it afresh for each load, through
/// a file with these `flags` which it keeps open for some seeds. Its threads are slow to make their cuts.
///
/// Linux lets a fault take its page's lock again ahead of a cut. So if one page-in fails, its other tries can too.
fn load_beside_cuts(flags: i32, cutter: Cutter) {
    on_seeds(|seed| {
        let reopens = seed / 4 % 2 == 0;
        let first = if flags == READ_ONLY_CREDENTIAL { flags } else { LOGS };
        let mut studio = Studio::new(seed, 3000, &[libc::O_RDWR, first, LOGS]);
        // The servers do not wait long for a read-only credential.
        let slowest = if flags == READ_ONLY_CREDENTIAL { 20 } else { 200 };
        studio.machines[1].kernel.delay_cuts(Duration::from_millis([2, 10, 20, slowest][seed as usize % 4]));
        let is_over = Arc::new(AtomicBool::new(false));
        let (first_machine, own) = (studio.machines[0].clone(), is_over.clone());
        let (host, client) = match cutter {
            Cutter::WithoutTurns => studio.stage.add_host(),
            _ => (first_machine.host, first_machine.mount.client.clone()),
        };
        let cuts = studio.stage.start(host, async move {
            let outcome = shorten(&first_machine, cutter, client).await;
            own.store(true, Ordering::Relaxed);
            outcome
        });
        studio.everywhere(3, |machine, thread| {
            let is_over = is_over.clone();
            async move {
                let (kernel, mut mapped) = (&machine.kernel, (first == flags).then_some(machine.handle));
                while !is_over.load(Ordering::Relaxed) {
                    dawdle(&machine).await;
                    match (machine.index, thread) {
                        (1, 0) => {
                            if mapped.is_none() {
                                mapped = Some(kernel.open(flags).await?);
                                dawdle(&machine).await;
                            }
                            kernel.map().await;
                            assert!(kernel.touch(0, |byte| byte).await.is_ok(), "a fault has failed");
                            mapped.take_if(|_| reopens).into_iter().for_each(|it| kernel.release(it));
                        }
                        (1, _) if first == LOGS => _ = append(&machine).await?,
                        (2, 0) => _ = append(&machine).await?,
                        _ => {}
                    }
                }
                Ok(())
            }
        });
        succeed(studio.stage.finish(cuts));
    });
}

const CUTTERS: [Cutter; 3] = [Cutter::Plain, Cutter::WithStores, Cutter::WithoutTurns];

#[test]
fn no_fault_that_could_store_fails_beside_cuts_and_appends() {
    CUTTERS.into_iter().for_each(|cutter| load_beside_cuts(libc::O_RDWR, cutter));
}

#[test]
fn nor_does_one_through_a_file_that_is_open_only_to_read() {
    CUTTERS.into_iter().for_each(|cutter| load_beside_cuts(libc::O_RDONLY, cutter));
}

#[test]
fn nor_does_one_with_a_read_only_credential() {
    CUTTERS.into_iter().for_each(|cutter| load_beside_cuts(READ_ONLY_CREDENTIAL, cutter));
}

/// A machine begins a turn and dies, and the set takes no change for a while. Only a machine with these `flags` has the file open.
fn read_after_an_abandoned_turn(flags: i32) {
    let mut studio = Studio::new(0, 3000, &[flags]);
    studio.on(0, async |machine| machine.kernel.fault(0).await);
    let (file, (host, client)) = (studio.file, studio.stage.add_host());
    let begun = studio
        .stage
        .start(host, async move { client.apply(file, BeginTurn { empties: false, own: None }).await });
    studio.stage.finish(begun).unwrap();
    studio.stage.cut_off(host, true);
    studio.stage.stop_servers(0..2);
    studio.stage.pass(Duration::from_secs(60));
    studio.stage.start_servers(0..2);
    studio.stage.pass(Duration::from_secs(30));
    assert!(!studio.machines[0].kernel.turnstile_is_shut(), "every read takes the detour");
}

#[test]
fn the_turnstile_opens_again_after_an_abandoned_turn() {
    read_after_an_abandoned_turn(libc::O_RDONLY);
}

#[test]
#[ignore = "known issue: dead-truncator-slows-readers"]
fn so_it_does_with_a_read_only_credential() {
    read_after_an_abandoned_turn(READ_ONLY_CREDENTIAL);
}
