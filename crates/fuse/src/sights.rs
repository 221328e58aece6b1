//! Spares a hot file the second of two looks in one system call.
//!
//! To open or `stat` a file, the kernel looks it up, and then at once asks for its attributes again. Those of a
//! hot file cannot be cached, so each is a round trip. But what the lookup saw is good for the whole of the
//! call that made it, and `/proc` shows whether the thread is still in that call.
//!
//! The kernel takes the second answer for the newest that it has had, and cuts its page cache to that size. So
//! a sight is void once any other answer has told it something of the file since the lookup began.

use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use rustc_hash::{FxBuildHasher, FxHashMap};
use sixfold_proto::InodeId;
use sixfold_proto::head::Attrs;

use crate::purpose::system_call;

/// The kernel goes by whichever size it was given last, so it must not get one from long ago.
const GOOD_FOR: Duration = Duration::from_millis(5);
const BUCKETS: usize = 32;

/// What each thread's lookup has just seen of a hot file.
#[derive(Default)]
pub(crate) struct Sights {
    by_thread: FxHashMap<u32, Sight>,
    answers: Answers,
}

/// How many answers have told the kernel of files. Those that share a bucket only cost each other a look.
#[derive(Clone, Copy, Default)]
pub(crate) struct Answers([u64; BUCKETS]);

struct Sight {
    inode: InodeId,
    attrs: Attrs,
    at: Instant,
    /// The count in its bucket when the lookup began.
    answers_before: u64,
    /// With its arguments, and the place that it was made from.
    system_call: String,
}

impl Sights {
    /// Returns what `note` will need.
    pub(crate) fn begin_lookup(&mut self, thread: u32) -> Answers {
        self.by_thread.retain(|other, sight| *other != thread && sight.at.elapsed() < GOOD_FOR);
        self.answers
    }

    pub(crate) fn note(&mut self, thread: u32, (inode, attrs): (InodeId, Attrs), before: &Answers) {
        let Some(system_call) = system_call(thread) else { return };
        let (at, answers_before) = (Instant::now(), before.0[bucket(inode)]);
        self.by_thread.insert(thread, Sight { inode, attrs, at, answers_before, system_call });
    }

    /// Must come between a look or a change, and any answer from which the kernel takes a size or a mode.
    pub(crate) fn note_answer(&mut self, inode: InodeId) {
        self.answers.0[bucket(inode)] += 1;
    }

    /// Each sight serves once, so a later call with the same arguments looks for itself.
    pub(crate) fn take(&mut self, thread: u32, inode: InodeId) -> Option<Attrs> {
        let sight = self.by_thread.remove(&thread).filter(|it| it.inode == inode)?;
        // The one is the lookup's own.
        let is_newest = self.answers.0[bucket(inode)] == sight.answers_before + 1;
        (is_newest && sight.at.elapsed() < GOOD_FOR && system_call(thread)? == sight.system_call)
            .then_some(sight.attrs)
    }
}

fn bucket(inode: InodeId) -> usize {
    FxBuildHasher.hash_one(inode) as usize % BUCKETS
}
