//! What a salvage may lose: only stripes that are on too few stores, and never in silence.

use sixfold_fs::Locking;
use sixfold_protocol::STRIPE;

use super::wrong_folders::{NEWS, SETTLING};
use super::{Run, check_calm_runs};
use crate::Verdict;
use crate::call::{Call, Ending};
use crate::check::Service;
use crate::ink::Ink;
use crate::world::NodeId;

const STRIPES: u64 = 24;

impl Run {
    /// Writes some stripes of the first shared file, with bytes that no other `round` has.
    fn write_stripes(&mut self, writer: NodeId, round: u64, first: u64, count: u64) -> Verdict {
        let stripe = STRIPE as u64;
        let ink = Ink::default().part(round * STRIPES * stripe, count * stripe);
        let call = Call::Write(self.workload.shared[0], first * stripe, ink);
        self.probe(writer, call, Service::DELAYED).map(drop)
    }

    /// The history checks any bytes that come back.
    fn read_stripes(&mut self, first: u64, count: u64) -> Result<Ending, String> {
        let (reader, stripe) = (self.world.add_node(None, Locking::Eager), STRIPE as u64);
        let call = Call::Read(self.workload.shared[0], first * stripe..(first + count) * stripe);
        self.probe(reader, call, Service::BOUNDED)
    }

    /// Returns the writer, once all six servers have applied its write.
    fn fill_file(&mut self) -> Result<NodeId, String> {
        self.set_up()?;
        let writer = self.world.add_node(None, Locking::Eager);
        self.write_stripes(writer, 0, 0, STRIPES)?;
        self.pass(SETTLING).map(|()| writer)
    }
}

#[test]
fn a_salvage_keeps_the_stripes_between_two_that_it_loses() {
    check_calm_runs(4, |run| {
        let (writer, servers) = (run.fill_file()?, run.some_servers(3));
        let old = servers.into_iter().map(|it| (it, run.world.drive(it).disk.snapshot())).collect();
        run.write_stripes(writer, 1, 0, 1)?;
        run.write_stripes(writer, 2, STRIPES - 1, 1)?;
        run.pass(NEWS)?;
        run.stop_clients();
        run.swap(old);
        run.salvage_if_needed()?;
        match run.read_stripes(1, STRIPES - 2)? {
            Ending::Ok(_) => Ok(()),
            other => Err(format!("stripes that were on all six stores give {other:?}")),
        }
    });
}
