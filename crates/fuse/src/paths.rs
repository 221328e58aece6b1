//! The paths of recently used inodes, so that the log can name a file when the cluster cannot.

use std::sync::Arc;

use sixfold_protocol::InodeId;

use crate::top::Top;

/// Each inode has one slot, and pushes out whichever was there.
const SLOTS: usize = 4096;
/// A longer path starts again from its directory's number.
const PATH_BYTES_MAX: usize = 512;

pub(crate) struct Paths {
    top: Top,
    slots: Vec<Option<(InodeId, Arc<str>)>>,
}

impl Paths {
    pub(crate) fn new(top: Top) -> Self {
        Self { top, slots: vec![None; SLOTS] }
    }

    /// Notes that `name` in `dir` leads to `inode`.
    pub(crate) fn remember(&mut self, dir: InodeId, name: &[u8], inode: InodeId) {
        let above = Some(self.of(dir)).filter(|path| path.len() < PATH_BYTES_MAX);
        let is_known = |(known, path): &(InodeId, Arc<str>)| {
            *known == inode && above.as_ref().is_some_and(|above| is_joined(path, above, name))
        };
        if self.slots[slot(inode)].as_ref().is_some_and(is_known) {
            return;
        }
        let path = join(&above.unwrap_or_else(|| unknown(dir)), name);
        self.slots[slot(inode)] = Some((inode, path.into()));
    }

    /// The path from the top of the volume, as far as it is known.
    pub(crate) fn of(&self, inode: InodeId) -> Arc<str> {
        match &self.slots[slot(inode)] {
            Some((known, path)) if *known == inode => path.clone(),
            _ if inode == self.top.inode => self.top.path.clone(),
            _ => unknown(inode),
        }
    }
}

pub(crate) fn join(dir: &str, name: &[u8]) -> String {
    [dir.trim_end_matches('/'), &String::from_utf8_lossy(name)].join("/")
}

/// Whether `join` would give this path. Finding out allocates nothing.
fn is_joined(path: &str, dir: &str, name: &[u8]) -> bool {
    path.rsplit_once('/')
        .is_some_and(|(above, last)| above == dir.trim_end_matches('/') && last.as_bytes() == name)
}

fn slot(inode: InodeId) -> usize {
    inode.scatter() as usize % SLOTS
}

fn unknown(inode: InodeId) -> Arc<str> {
    format!("<inode {inode}>").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_goes_up_as_far_as_is_known() {
        let mut paths = Paths::new(Top::default());
        paths.remember(InodeId::ROOT, b"shots", InodeId(3));
        paths.remember(InodeId(3), b"a.exr", InodeId(4));
        paths.remember(InodeId(5), b"b.exr", InodeId(6));
        assert_eq!(&*paths.of(InodeId(4)), "/shots/a.exr");
        assert_eq!(&*paths.of(InodeId(6)), "<inode 5>/b.exr");
    }
}
