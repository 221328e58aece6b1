//! Finds the inconsistencies in a census.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;
use sixfold_fs::inode::Attrs;
use sixfold_fs::item::Name;
use sixfold_fs::ops::RaiseLinks;
use sixfold_protocol::{InodeId, SetId, Version};

use super::census::{Census, Stored};
use crate::words::name_servers;
use crate::words::printable;

#[derive(Clone, Serialize)]
pub(super) struct Problem {
    kind: Kind,
    inode: InodeId,
    /// One of its names, if any leads to it from the root.
    path: Option<String>,
    detail: String,
    /// Whether it has more names than it counts.
    #[serde(skip)]
    is_in_danger: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub(super) enum Kind {
    GoneBack,
    Orphan,
    Loop,
    DanglingName,
    WrongLinkCount,
    WrongEntryCount,
    WrongParent,
    Unreadable,
    LeftoverIntent,
    LeftoverCommit,
    LeakedSpace,
    UnequalCopies,
}

impl Problem {
    pub(super) fn of_set_that_went_back(behind: SetId, ahead: SetId) -> Self {
        let detail = format!(
            "shows that set {behind} has gone back in time and set {ahead} has not; mounts remove and move no names \
             until `sixfold fsck --repair` has run"
        );
        Self {
            kind: Kind::GoneBack,
            inode: InodeId::counter(behind),
            path: None,
            detail,
            is_in_danger: false,
        }
    }

    pub(super) fn set(&self) -> SetId {
        self.inode.set()
    }

    /// Whether the servers repair this kind of problem by themselves.
    pub(super) fn may_pass(&self) -> bool {
        self.kind >= Kind::Unreadable
    }

    /// A key by which the next census recognises this same problem. A busy directory has a different intent in
    /// every census, which is normal, so an intent's key includes its details. A wrong count stays wrong as its
    /// value changes.
    pub(super) fn identity(&self) -> (InodeId, Kind, Option<String>) {
        let is_particular = self.may_pass() || self.kind == Kind::DanglingName;
        (self.inode, self.kind, is_particular.then(|| self.detail.clone()))
    }

    /// Whether the problem may be an artefact of the census. A directory's metadata, entries and name are read at
    /// different moments, so they need agree only if the directory has not changed.
    pub(super) fn is_blurred(&self, census: &Census) -> bool {
        let compares = matches!(
            self.kind,
            Kind::WrongLinkCount | Kind::WrongEntryCount | Kind::WrongParent | Kind::Orphan
        );
        compares && self.inode.is_directory() && census.has_changed(self.inode)
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let path = self.path.as_ref().map_or(String::new(), |path| format!(" ({path})"));
        write!(f, "{}: inode {}{path} {}", self.kind, self.inode, self.detail)?;
        match self.kind {
            _ if self.is_in_danger => {
                write!(f, "; removing a name can delete it, so first run `sixfold fsck --repair`")
            }
            Kind::Orphan | Kind::Loop | Kind::WrongParent => write!(f, "; try `sixfold fsck --repair`"),
            _ => Ok(()),
        }
    }
}

pub(super) fn find(census: &Census) -> Vec<Problem> {
    let tree = Tree::new(census);
    let mut problems = Vec::new();
    for (&inode, stored) in census.inodes() {
        let mut found = leftovers(inode, stored);
        if let Some(attrs) = stored.attrs().filter(|_| !inode.is_counter()) {
            found.extend(tree.check_place(inode, attrs));
            found.extend(tree.check_counts(inode, stored, attrs));
        }
        let problem = |(kind, detail)| {
            let is_in_danger = match kind {
                Kind::WrongLinkCount => stored.attrs().and_then(|attrs| tree.raise(inode, attrs)).is_some(),
                Kind::WrongParent => tree.named_in(inode).len() > 1,
                _ => false,
            };
            Problem { kind, inode, path: tree.path(inode), detail, is_in_danger }
        };
        problems.extend(found.into_iter().map(problem));
    }
    problems
}

/// Finds what the servers should have collected or repaired.
fn leftovers(inode: InodeId, stored: &Stored) -> Vec<(Kind, String)> {
    let mut found = Vec::new();
    for intent in &stored.state.intents {
        let deciders =
            Vec::from_iter(intent.deciders.iter().map(|decider| format!("inode {}", decider.inode)));
        let detail = match deciders.is_empty() {
            true => format!("is paused by {:?}", intent.tx),
            false => format!("waits for {} to decide {:?}", deciders.join(" and "), intent.tx),
        };
        found.push((Kind::LeftoverIntent, detail));
    }
    for commit in &stored.state.tx_records {
        found.push((Kind::LeftoverCommit, format!("has not forgotten {:?}", commit.tx)));
    }
    if stored.attrs().is_none_or(|attrs| attrs.links == 0 && !stored.open) {
        let bytes = stored.attrs().filter(|_| !inode.is_directory()).map_or(0, |attrs| attrs.size);
        found
            .push((Kind::LeakedSpace, format!("is neither linked nor open, but is kept with {bytes} bytes")));
    }
    let newest =
        stored.replica_states.iter().map(|replica_state| replica_state.last).max().unwrap_or(Version::ZERO);
    let copies = inode.set().servers().zip(stored.replica_states);
    let (servers, versions): (Vec<_>, Vec<_>) = copies
        .filter(|(_, at)| at.partial || at.committed != newest)
        .map(|(id, at)| (id, at.committed))
        .unzip();
    if !servers.is_empty() {
        let detail = format!("is behind on {}, at {versions:?}; try `sixfold heal`", name_servers(servers));
        found.push((Kind::UnequalCopies, detail));
    }
    found
}

pub(super) struct Tree<'a> {
    census: &'a Census,
    /// For each inode, the directory of every name that leads to it.
    named_in: BTreeMap<InodeId, Vec<InodeId>>,
    /// For each inode but the root that can be reached from the root, the last step of one way there.
    reached_by: BTreeMap<InodeId, (InodeId, &'a Name)>,
}

impl<'a> Tree<'a> {
    pub(super) fn new(census: &'a Census) -> Self {
        let mut tree = Self { census, named_in: BTreeMap::new(), reached_by: BTreeMap::new() };
        for (&dir, stored) in census.inodes() {
            stored.entries().iter().for_each(|to| tree.named_in.entry(to.entry.inode).or_default().push(dir));
        }
        let mut unwalked = vec![InodeId::ROOT];
        while let Some(dir) = unwalked.pop() {
            for listed in census.inodes().get(&dir).map_or(&[][..], Stored::entries) {
                let inode = listed.entry.inode;
                if !tree.is_reached(inode) {
                    tree.reached_by.insert(inode, (dir, &listed.name));
                    unwalked.push(inode);
                }
            }
        }
        tree
    }

    pub(super) fn is_reached(&self, inode: InodeId) -> bool {
        inode == InodeId::ROOT || self.reached_by.contains_key(&inode)
    }

    pub(super) fn named_in(&self, inode: InodeId) -> &[InodeId] {
        self.named_in.get(&inode).map_or(&[], Vec::as_slice)
    }

    fn path(&self, mut inode: InodeId) -> Option<String> {
        let mut names = Vec::new();
        while inode != InodeId::ROOT {
            let (dir, name) = self.reached_by.get(&inode)?;
            names.insert(0, String::from_utf8_lossy(name));
            inode = *dir;
        }
        Some(printable(&format!("/{}", names.join("/"))))
    }

    /// Checks that an inode is named where it should be. Of a lost subtree, only the top is reported.
    fn check_place(&self, inode: InodeId, attrs: &Attrs) -> Option<(Kind, String)> {
        let named_in = self.named_in(inode);
        if inode.is_directory() && self.is_own_ancestor(inode) {
            Some((Kind::Loop, "is inside itself".into()))
        } else if named_in.is_empty() {
            let detail = || format!("has no name; it was last known in directory {}", attrs.parent);
            (attrs.links > 0 && inode != InodeId::ROOT).then(|| (Kind::Orphan, detail()))
        } else {
            let detail = || format!("has parent {}, but is named in {named_in:?}", attrs.parent);
            (inode.is_directory() && named_in != [attrs.parent]).then(|| (Kind::WrongParent, detail()))
        }
    }

    pub(super) fn is_own_ancestor(&self, dir: InodeId) -> bool {
        let (mut seen, mut above) = (BTreeSet::new(), self.named_in(dir).to_vec());
        while let Some(ancestor) = above.pop() {
            if seen.insert(ancestor) {
                above.extend(self.named_in(ancestor));
            }
        }
        seen.contains(&dir)
    }

    /// A set that has gone back to a backup has the names that files of other sets have lost since.
    pub(super) fn raise(&self, inode: InodeId, attrs: &Attrs) -> Option<RaiseLinks> {
        let (from, to) = (attrs.links, u32::try_from(self.named_in(inode).len()).ok()?);
        (!inode.is_directory() && (1..to).contains(&from)).then_some(RaiseLinks { from, to })
    }

    fn check_counts(&self, inode: InodeId, stored: &Stored, attrs: &Attrs) -> Vec<(Kind, String)> {
        let entries = match &stored.listing {
            Ok(entries) => entries,
            Err(error) => return vec![(Kind::Unreadable, format!("cannot be listed: {error}"))],
        };
        let mut found = Vec::new();
        let names = self.named_in(inode).len() + usize::from(inode == InodeId::ROOT);
        let subdirectories = entries.iter().filter(|listed| listed.entry.inode.is_directory()).count();
        let links = names + usize::from(inode.is_directory()) + subdirectories;
        if names > 0 && links != attrs.links as usize {
            found.push((Kind::WrongLinkCount, format!("counts {} links, but has {links}", attrs.links)));
        }
        if inode.is_directory() && entries.len() as u64 != attrs.size {
            let detail = format!("counts {} entries, but has {}", attrs.size, entries.len());
            found.push((Kind::WrongEntryCount, detail));
        }
        for listed in entries {
            let (name, to) = (printable(&String::from_utf8_lossy(&listed.name)), listed.entry);
            let target = self.census.inodes().get(&to.inode).and_then(Stored::attrs);
            if target.is_none_or(|target| target.kind != to.kind) {
                let detail =
                    format!("has the name {name:?} for {:?} {}, which does not exist", to.kind, to.inode);
                found.push((Kind::DanglingName, detail));
            }
        }
        found
    }
}
