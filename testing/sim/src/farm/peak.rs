//! The changes of a studio's peak, at their full rate. Its reads are left out.

use std::sync::mpsc;

use sixfold_fs::Rename;

use super::*;

const MOUNTS: usize = 600;
/// So many mounts share a log and a pair of directories.
const GROUP: usize = 40;
/// Each mount has four appends and a rename in this time, which makes 20,000 and 5,000 a second in all.
const ROUND: Duration = Duration::from_millis(120);
const ROUNDS: usize = 20;
/// What a server spends on each message that it gets or sends. A real home has taken twice that for a request with its answer.
const MESSAGE_TIME: Duration = Duration::from_micros(25);

/// Calls begin on time, however many are under way.
#[test]
#[ignore = "known issue: missed-peak"]
fn twelve_servers_keep_up_with_the_changes_of_a_studios_peak() {
    let mut farm = Farm::of_sets(0, 2);
    let groups = Vec::from_iter((0..MOUNTS / GROUP).map(|group| {
        farm.make(async move |client| {
            let dir = |name| create(&client, InodeId::ROOT, format!("{name} {group}"), Kind::Directory);
            let (waiting, done) = (dir("waiting").await?, dir("done").await?);
            for job in 0..GROUP * ROUNDS {
                create(&client, waiting, job.to_string(), Kind::File).await?;
            }
            Ok((waiting, done, create(&client, dir("logs").await?, "log", Kind::File).await?))
        })
    }));
    let (mounts, (ended, times)) = (farm.mounts(MOUNTS), mpsc::channel());

    (0..farm.world.servers()).for_each(|server| farm.world.slow_down(server, MESSAGE_TIME));
    let calls = 5 * ROUNDS * MOUNTS;
    for call in 0..calls {
        let (turn, mount) = (call / MOUNTS, call % MOUNTS);
        let ((waiting, done, log), ended) = (groups[mount % groups.len()], ended.clone());
        let job = Bytes::from((turn / 5 * GROUP + mount / groups.len()).to_string());
        farm.start(mounts[mount], async move |client| {
            let began = client.now();
            match (turn + mount / GROUP) % 5 {
                0 => client.rename(waiting, job.clone(), done, job, Rename::Replace).await.unwrap(),
                _ => _ = client.append(log, LINE).await.unwrap(),
            }
            ended.send(client.now() - began)
        });
        farm.pass(ROUND / 5 / MOUNTS as u32);
    }
    farm.pass(SECOND);
    let served = 100 * times.try_iter().filter(|took| *took < SECOND).count() / calls;
    assert!(served >= 99, "{served}% of the calls were served within a second");
}
