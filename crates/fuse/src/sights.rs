//! Spares a hot file the second of two looks in one system call.
//!
//! To open or `stat` a file, the kernel looks it up, and then at once asks for its attributes again. Those of a
//! hot file cannot be cached, so each is a round trip. But what the lookup saw is good for the whole of the
//! call that made it, and `/proc` shows whether the thread is still in that call.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use sixfold_proto::InodeId;
use sixfold_proto::head::Attrs;

use crate::purpose::system_call;

/// The kernel goes by whichever size it was given last, so it must not get one from long ago.
const GOOD_FOR: Duration = Duration::from_millis(5);

/// What each thread's lookup has just seen of a hot file.
#[derive(Default)]
pub(crate) struct Sights(FxHashMap<u32, Sight>);

struct Sight {
    inode: InodeId,
    attrs: Attrs,
    at: Instant,
    /// With its arguments, and the place that it was made from.
    system_call: String,
}

impl Sights {
    pub(crate) fn note(&mut self, thread: u32, inode: InodeId, attrs: Attrs) {
        self.0.retain(|other, sight| *other != thread && sight.at.elapsed() < GOOD_FOR);
        let sight = |system_call| (thread, Sight { inode, attrs, at: Instant::now(), system_call });
        self.0.extend(system_call(thread).map(sight));
    }

    /// Each sight serves once, so a later call with the same arguments looks for itself.
    pub(crate) fn take(&mut self, thread: u32, inode: InodeId) -> Option<Attrs> {
        let sight = self.0.remove(&thread).filter(|it| it.inode == inode && it.at.elapsed() < GOOD_FOR)?;
        (system_call(thread)? == sight.system_call).then_some(sight.attrs)
    }
}
