//! A busy home sends its peers few packets.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use sixfold_protocol::message::{InodeRequest, Request};

use super::*;
use crate::world::Flaw;

const FILES: usize = 100;
const ONE_WAY: Duration = MILLISECOND;

/// Files of one home, which is a little way from everybody, and mounts that take turns, so that none takes a lock.
struct Setting {
    farm: Farm,
    files: Vec<InodeId>,
    mounts: Vec<NodeId>,
    /// How many shares of log entries the home has sent.
    shares: Arc<AtomicU64>,
}

impl Setting {
    fn new() -> Self {
        let mut farm = Farm::new(0);
        let files = farm.make(async |client| {
            let mut files = Vec::new();
            for name in 0..FILES {
                files.push(create(&client, InodeId::ROOT, name.to_string(), Kind::File).await?);
            }
            Ok(files)
        });
        let (home, mounts, shares) = (home_of(files[0]), farm.mounts(20), Arc::new(AtomicU64::new(0)));
        let files = Vec::from_iter(files.into_iter().filter(|&file| home_of(file) == home));
        assert!(files.len() >= 10, "the test is wrong");
        let counted = shares.clone();
        farm.world.tamper(home, move |request| {
            let is_share = matches!(request, Request::Inode(_, InodeRequest::Append { .. }));
            counted.fetch_add(is_share.into(), Relaxed);
        });
        farm.world.network.set_flaw(home, Some(Flaw::Delay(ONE_WAY)));
        let mut setting = Self { farm, files, mounts, shares };
        setting.append(2 * FILES, 10 * MILLISECOND);
        setting.farm.pass(SECOND);
        setting
    }

    /// Begins one append in each `gap`. Returns their mean time, and at how many moments the home sent log entries.
    fn append(&mut self, count: usize, gap: Duration) -> (Duration, usize) {
        let (mut programs, mut moments) = (Vec::new(), 0);
        for call in 0..count {
            let file = self.files[call % self.files.len()];
            let mount = self.mounts[(call + call / self.files.len()) % self.mounts.len()];
            programs.push(self.farm.begin(mount, async move |client| client.append(file, LINE).await));
            let end = self.farm.world.now() + gap;
            while let before = self.shares.load(Relaxed)
                && self.farm.world.step(end)
            {
                moments += usize::from(self.shares.load(Relaxed) > before);
            }
        }
        self.farm.pass(SECOND);
        let times = Vec::from_iter(programs.iter().flat_map(Program::times));
        assert_eq!(times.len(), count);
        (times.iter().sum::<Duration>() / count as u32, moments)
    }
}

#[test]
fn a_busy_home_sends_many_inodes_entries_together_at_a_fraction_of_a_round_trip() {
    let mut setting = Setting::new();
    let (idle_time, idle_moments) = setting.append(200, 10 * MILLISECOND);
    let (busy_time, busy_moments) = setting.append(3000, MILLISECOND / 5);
    println!("idle: {idle_time:.2?}, {idle_moments} waves; busy: {busy_time:.2?}, {busy_moments} waves");
    assert!(idle_moments >= 200);
    assert!(busy_moments < 3000 / 4, "{busy_moments} waves");
    assert!(busy_time < idle_time + 3 * ONE_WAY / 2, "{busy_time:?} against {idle_time:?}");
}
