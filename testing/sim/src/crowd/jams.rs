//! What an overload may cost those who have no part in it, and how it shares what the servers can do.

use std::time::Duration;

use sixfold_fs::inode::Kind;
use sixfold_protocol::InodeId;

use super::{Crowd, LINE, MILLISECOND, ROUTINES, Routine, SECOND, create};
use crate::harness::{ROOT, home_of, new, on_cases, slowest};
use crate::world::NodeId;

const HOT_LOG: [Routine; 3] = [Routine::Append, Routine::Append, Routine::Follow];
const JAMS: u64 = 4;

impl Crowd {
    /// One of the [`JAMS`], whose servers are still quick.
    fn for_jam(case: u64) -> Self {
        match case {
            0 => Self::new(60, &ROUTINES),
            1 => Self::new(60, &ROUTINES.repeat(4)),
            2 => Self::new(60, &HOT_LOG.repeat(16)),
            _ => Self::new(240, &HOT_LOG.repeat(4)),
        }
    }

    fn jam(&mut self, time: Duration) {
        self.slow_down_servers(MILLISECOND);
        self.work(time);
    }

    /// Makes a file that shares neither a directory nor a home with anything that the crowd uses.
    fn make_unrelated_file(&mut self, mount: NodeId) -> InodeId {
        let busy_homes = [self.log, self.dirs[0], self.dirs[1]].map(home_of);
        let make = async move |client| {
            for name in 0.. {
                let dir = create(&client, ROOT, format!("unrelated {name}"), Kind::Directory).await?;
                if !busy_homes.contains(&home_of(dir)) {
                    return create(&client, dir, "file", Kind::File).await;
                }
            }
            unreachable!("directories are spread over all homes")
        };
        self.farm.call(mount, make).0
    }
}

#[test]
#[ignore = "known issue: farm-jam"]
fn a_jam_stalls_no_file_that_has_nothing_to_do_with_it() {
    on_cases(JAMS, |case| {
        let mut crowd = Crowd::for_jam(case);
        let bystander = crowd.farm.mount();
        let file = crowd.make_unrelated_file(bystander);
        let appends = crowd.farm.keep_appending(bystander, 200 * MILLISECOND, file);
        crowd.jam(30 * SECOND);
        crowd.finish();
        let took = slowest([&appends]);
        (took < SECOND).then_some(()).ok_or(format!("an append to an unrelated file took {took:.1?}"))
    });
}

#[test]
#[ignore = "known issue: unequal-shares"]
fn machines_that_are_alike_get_alike_shares_of_a_jam() {
    on_cases(JAMS, |case| {
        let mut crowd = Crowd::for_jam(case);
        crowd.jam(60 * SECOND);
        let by_machine = crowd.programs.chunk_by(|one, other| one.node == other.node);
        let shares =
            Vec::from_iter(by_machine.map(|programs| programs.iter().map(|it| it.done).sum::<usize>()));
        let (least, mean) = (*shares.iter().min().unwrap(), shares.iter().sum::<usize>() / shares.len());
        (2 * least >= mean)
            .then_some(())
            .ok_or(format!("one machine had {least} turns, and the mean is {mean}"))
    });
}

#[test]
#[ignore = "known issue: farm-jam"]
fn a_jam_ends_within_ten_seconds_of_its_load() {
    on_cases(JAMS, |case| {
        let mut crowd = Crowd::for_jam(case);
        crowd.jam(30 * SECOND);
        let stopped_at = crowd.farm.world.now();
        crowd.finish();
        let took = crowd.farm.world.now() - stopped_at;
        (took < 10 * SECOND).then_some(()).ok_or(format!("the jam has outlasted its load by {took:.0?}"))
    });
}

#[test]
fn machines_in_a_jam_keep_their_file_locks_and_their_nameless_files() {
    on_cases(JAMS, |case| {
        let mut crowd = Crowd::for_jam(case);
        let (holder, rival) = (crowd.programs[0].node, crowd.farm.mount());
        let [locked, nameless] =
            ["locked", "nameless"].map(|name| crowd.farm.create(holder, ROOT, name, new(Kind::File)));
        let _open = [locked, nameless].map(|file| crowd.farm.client(holder).open(file));
        assert!(crowd.farm.try_lock(holder, locked));
        crowd.farm.call(rival, async |client| client.unlink(ROOT, "nameless".into()).await);
        for _ in 0..4 {
            crowd.jam(15 * SECOND);
            if crowd.farm.try_lock(rival, locked) {
                return Err("a live machine has lost its lock".into());
            }
        }
        crowd.finish();
        crowd.farm.attempt(holder, async move |client| client.append(nameless, LINE).await.map(drop))
    });
}
