//! What a server asks its peers about releases, before it touches its disk.
//!
//! It asks before it listens, so that servers which start together do not wait for each other.

use std::path::Path;
use std::thread;

use anyhow::{Result, ensure};
use sixfold_cluster::Access;
use sixfold_protocol::ServerId;
use sixfold_store::Identity;
use sixfold_transport::{Fault, Policy};

use crate::words::name_servers;

/// The first disk format of the releases that can talk to this one.
const FORMAT_OF_THIS_PROTOCOL: u32 = 12;

/// Earlier releases cannot talk to this one, and a migration has no way back. So each server of a rolling restart
/// would be lost to its set, and the second would stop the set's writes.
pub(super) fn check_no_old_peer_runs(access: &Access, own: ServerId, data: &Path) -> Result<()> {
    let Some((format @ ..FORMAT_OF_THIS_PROTOCOL, _)) = Identity::of_folder(data)? else { return Ok(()) };
    let is_old = |peer| matches!(access.call(peer), Err(Fault::Version { theirs, ours }) if theirs < ours);
    let old: Vec<_> = thread::scope(|scope| {
        let peers = access.volume().servers().filter(|&peer| peer != own);
        let calls = Vec::from_iter(peers.map(|peer| scope.spawn(move || (peer, is_old(peer)))));
        let answers = calls.into_iter().map(|call| call.join().expect("a call does not panic"));
        answers.filter(|&(_, is_old)| is_old).map(|(peer, _)| peer).collect()
    });
    ensure!(
        old.is_empty(),
        "a release that cannot talk to this one still runs on {}. {} has been left as it is, in format \
         {format}, so the old program can be put back. To upgrade, unmount the volume everywhere, stop every \
         server, and only then start them with this program. See \
         docs/upgrade.md",
        name_servers(old),
        data.display()
    );
    Ok(())
}
