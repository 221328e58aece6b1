//! What a check or a mend has found and done.

use std::collections::BTreeSet;
use std::fmt;

use serde::Serialize;
use sixfold_protocol::{InodeId, SetId};

use crate::Client;
use crate::ops::ListPointers;

/// The most problems that a report lists.
const PROBLEMS_MAX: usize = 10_000;

/// The result of a check or a mend.
#[derive(Debug, Default)]
pub struct Report {
    /// What the volume held before any mending.
    pub totals: Totals,
    /// What is wrong. After a mend, this is what could not be mended.
    pub problems: Vec<Problem>,
    /// How many more problems there are than a report lists.
    pub more_problems: u64,
    /// How many steps have mended something.
    pub mended: u64,
    /// A set that had no room for a step.
    pub full_set: Option<SetId>,
    /// Two reports have the same if no server's copy of any inode has changed between them.
    pub digest: u64,
    /// The problems before this index will not pass by themselves.
    pub(super) lasting: usize,
    pub(super) has_other_than_dangling: bool,
}

impl Report {
    /// Whether nothing is wrong, but for names that lead nowhere.
    pub fn has_only_dangling_names(&self) -> bool {
        !self.has_other_than_dangling
    }

    /// A flood of problems that may pass pushes out none that will not.
    pub(super) fn add(&mut self, problem: Problem) {
        let (may_pass, last) = (problem.kind.may_pass(), self.problems.len());
        self.has_other_than_dangling |= problem.kind != Fault::DanglingName;
        self.problems.push(problem);
        if !may_pass && self.lasting < PROBLEMS_MAX {
            self.problems.swap(self.lasting, last);
            self.lasting += 1;
        }
        if last == PROBLEMS_MAX {
            self.problems.pop();
            self.more_problems += 1;
        }
    }
}

/// What a volume holds.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Totals {
    /// With the top directory.
    pub directories: u64,
    /// All else that has a name.
    pub files: u64,
    /// Their sizes, added up.
    pub bytes: u64,
    /// Files that live on only because they are open.
    pub open_without_name: u64,
    /// Inodes that had a change under way when they were read.
    pub changing: u64,
    /// Names from before disk format 10 that their inodes do not list yet.
    pub unlisted_names: u64,
}

/// Something that is wrong with one inode.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Problem {
    /// The inode.
    pub inode: InodeId,
    /// The kind of fault.
    pub kind: Fault,
    /// Goes on from "inode 7". It has no control characters.
    pub detail: String,
}

/// The kinds of [`Problem`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Fault {
    /// No entry leads to the inode.
    Orphan,
    /// A directory is inside itself.
    Loop,
    /// An entry leads to no inode.
    DanglingName,
    /// An entry is left of a name that has moved, or the inode has missed that move.
    StaleName,
    /// The inode has more names or fewer than it counts.
    WrongLinkCount,
    /// A directory has more entries or fewer than it counts.
    WrongEntryCount,
    /// A directory is named where it does not belong.
    WrongParent,
    /// The inode cannot be judged or mended.
    Unreadable,
    /// A transaction has not been finished.
    LeftoverIntent,
    /// A transaction has not been forgotten.
    LeftoverCommit,
    /// An inode that nobody can use has not been deleted.
    LeakedSpace,
    /// Some servers are behind on the inode.
    UnequalCopies,
}

impl Fault {
    /// Whether the servers may put this right by themselves.
    pub fn may_pass(self) -> bool {
        self >= Self::Unreadable
    }
}

/// News of the work.
#[expect(missing_docs, reason = "each variant's documentation covers its fields")]
pub enum Event {
    /// A pass has come to so many of a set's inodes.
    Progress { pass: &'static str, set: SetId, inodes: u64 },
    /// A step has mended an inode. The deed goes on from "inode 7".
    Mended { inode: InodeId, deed: String },
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Progress { pass, set, inodes } => write!(f, "{pass}: {inodes} inodes of set {set} so far"),
            Self::Mended { inode, deed } => write!(f, "inode {inode} {deed}"),
        }
    }
}

/// A path that leads from the top to an inode, if its pointers give one. It has no control characters.
pub async fn path_of(client: &Client, mut inode: InodeId) -> Option<String> {
    let (mut names, mut seen) = (Vec::new(), BTreeSet::new());
    'upwards: while inode != InodeId::ROOT {
        for pointer in client.apply_once(inode, ListPointers(0)).await.ok()?.pointers {
            let entry = client.entry(pointer.dir, &pointer.name).await;
            if matches!(entry, Ok(Some(entry)) if entry.inode == inode) && seen.insert(inode) {
                names.push(printable(&pointer.name));
                inode = pointer.dir;
                continue 'upwards;
            }
        }
        return None;
    }
    names.reverse();
    Some(format!("/{}", names.join("/")))
}

/// A name and its directory, in words.
pub(super) fn place(dir: InodeId, name: &[u8]) -> String {
    format!("{:?} in directory {dir}", printable(name))
}

/// Whoever chooses a name must not steer an operator's terminal with it.
pub(super) fn printable(name: &[u8]) -> String {
    String::from_utf8_lossy(name).replace(char::is_control, "?")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_passing_problems_is_bounded_and_hides_no_lasting_one() {
        let (mut report, flood) = (Report::default(), vec![Fault::LeakedSpace; PROBLEMS_MAX]);
        for kind in [&flood[..], &[Fault::Orphan], &flood, &[Fault::Loop]].concat() {
            report.add(Problem { inode: InodeId::ROOT, kind, detail: String::new() });
        }
        assert_eq!((report.problems.len(), report.more_problems), (PROBLEMS_MAX, PROBLEMS_MAX as u64 + 2));
        assert_eq!(report.problems.iter().filter(|problem| !problem.kind.may_pass()).count(), 2);
    }
}
