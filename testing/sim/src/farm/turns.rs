//! Forty mounts, 2 ms apart, that each want one lock at the same moment, in order to rewrite a small file.

use sixfold_fs::Error;
use sixfold_fs::inode::{FileLock, FileLockOwner};

use super::*;
use crate::plan::Plan;

const MOUNTS: usize = 40;
const ALL_DONE_WITHIN: Duration = Duration::from_millis(1500);
const LOCK_FILE: Bytes = Bytes::from_static(b"lock");

/// Two mounts that did this at once would lose a count.
async fn count_turn(client: &Client, file: InodeId) -> Result<()> {
    let turns = client.read(file, 0, 1).await?[0];
    client.write(file, 0, vec![turns + 1].into()).await.map(drop)
}

async fn under_flock(client: Client, _: InodeId, file: InodeId) -> Result<()> {
    let (_open, owner) = (client.open(file), FileLockOwner { client: client.id(), token: 1, flock: true });
    let lock = FileLock { owner, bytes: 0..u64::MAX, exclusive: true, pid: 0, serial: 0 };
    client.wait_for_file_lock(file, lock, std::future::pending::<()>()).await?;
    count_turn(&client, file).await?;
    client.free_file_lock(file, owner, 0..u64::MAX).await.map(drop)
}

/// The kernel looks a name up before it makes or removes it.
async fn under_lock_file(client: Client, dir: InodeId, file: InodeId) -> Result<()> {
    loop {
        let taken = match client.lookup(dir, LOCK_FILE).await {
            Err(Error::NotFound) => create(&client, dir, LOCK_FILE, Kind::File).await.map(drop),
            found => found.and(Err(Error::Exists)),
        };
        match taken {
            Err(Error::Exists) => client.sleep((5 + client.new_id().counter % 11) as u32 * MILLISECOND).await,
            taken => break taken?,
        }
    }
    count_turn(&client, file).await?;
    client.lookup(dir, LOCK_FILE).await?;
    client.unlink(dir, LOCK_FILE).await
}

fn take_turns<F: Future<Output = Result<()>> + Send + 'static>(turn: fn(Client, InodeId, InodeId) -> F) {
    on_cases(4, |seed| {
        let mut farm =
            Farm::slower_with(seed, |plan| Plan { network_micros: 2000, disk_micros: 500, ..plan });
        let (dir, file) = farm.make(async |client| {
            let file = create(&client, InodeId::ROOT, "turns", Kind::File).await?;
            client.write(file, 0, vec![0].into()).await?;
            Ok((create(&client, InodeId::ROOT, "locks", Kind::Directory).await?, file))
        });
        let mounts = farm.mounts(MOUNTS);
        let programs =
            Vec::from_iter(mounts.iter().map(|&node| farm.begin(node, |client| turn(client, dir, file))));
        farm.pass(20 * SECOND);
        let took = slowest(&programs);
        assert_eq!(
            farm.call(mounts[0], async move |client| client.read(file, 0, 1).await).0,
            [MOUNTS as u8][..]
        );
        println!("the last was done after {took:.2?}");
        if took < ALL_DONE_WITHIN { Ok(()) } else { Err(format!("the last was done after {took:.2?}")) }
    });
}

#[test]
fn forty_mounts_have_their_turns_under_one_flock_within_a_second_and_a_half() {
    take_turns(under_flock);
}

#[test]
fn forty_mounts_have_their_turns_under_one_lock_file_within_a_second_and_a_half() {
    take_turns(under_lock_file);
}
