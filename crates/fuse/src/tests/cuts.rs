//! Faults beside the cuts of a log that keeps growing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use sixfold_fs::Client;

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
/// a file with these `flags` that it `reopens` or keeps. Its threads are slow to make their cuts.
///
/// Linux lets a fault take its page's lock again ahead of a cut. So if one page-in fails, its other tries can too.
fn load_beside_cuts(flags: i32, reopens: bool, cutter: Cutter) {
    on_seeds(|seed| {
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

macro_rules! each { ($($n:ident $f:expr, $r:expr, $c:ident;)*) => {$( #[test] fn $n() { load_beside_cuts($f, $r, Cutter::$c) } )*} }
each! {
 rw_keep_plain libc::O_RDWR, false, Plain;
 rw_keep_stores libc::O_RDWR, false, WithStores;
 rw_keep_noturn libc::O_RDWR, false, WithoutTurns;
 rw_re_plain libc::O_RDWR, true, Plain;
 rw_re_stores libc::O_RDWR, true, WithStores;
 rw_re_noturn libc::O_RDWR, true, WithoutTurns;
 ro_keep_plain libc::O_RDONLY, false, Plain;
 ro_keep_stores libc::O_RDONLY, false, WithStores;
 ro_keep_noturn libc::O_RDONLY, false, WithoutTurns;
 ro_re_plain libc::O_RDONLY, true, Plain;
 ro_re_stores libc::O_RDONLY, true, WithStores;
 ro_re_noturn libc::O_RDONLY, true, WithoutTurns;
 cred_keep_plain READ_ONLY_CREDENTIAL, false, Plain;
 cred_keep_stores READ_ONLY_CREDENTIAL, false, WithStores;
 cred_keep_noturn READ_ONLY_CREDENTIAL, false, WithoutTurns;
}
