//! Naming the files that a backup lacks, as they are now and in its snapshots.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use sixfold_fs::Client;
use sixfold_fs::ops::{List, Listed};
use sixfold_fs::snapshots::{Reader, catalog};
use sixfold_fs::tree::{UNREADABLE_IN_SNAPSHOT_MAX, Unreadable, Unreadables};
use sixfold_protocol::id::Era;
use sixfold_protocol::{InodeId, SetId};

use crate::process::say;
use crate::words::{printable, size};

/// What is wrong with a backup's inodes, of which only those count that have a name.
pub(super) struct Lacks<'a> {
    pub unreadable: Unreadables,
    /// The inodes that may lack their last write.
    pub cut_short: &'a BTreeSet<InodeId>,
    /// The eras of the snapshots that each set has.
    pub snapshots: &'a BTreeMap<SetId, BTreeSet<Era>>,
    pub lacks_later_sets: bool,
}

impl Lacks<'_> {
    /// Prints a line for each, and returns how many that are.
    pub(super) async fn tell(&self, client: &Client) -> Result<usize> {
        let (reader, mut count) = (Reader::new(client), 0);
        let listed = catalog(client).await?.snapshots.into_iter();
        let snapshots = listed.map(|it| (Some(it.era), format!("/.snapshots/{}", it.name)));
        for (era, top) in [(None, String::new())].into_iter().chain(snapshots) {
            let lines = self.lines_of(&Tree { client, reader: &reader, era, top }).await;
            lines.iter().for_each(say);
            count += lines.len();
        }
        Ok(count)
    }

    /// Searches from the top, since an inode does not list a name from before format 10, or from a rename that is not resolved.
    /// The check of the names has told of the present's directories that cannot be listed, and of its files on later sets.
    async fn lines_of(&self, tree: &Tree<'_>) -> BTreeSet<String> {
        let (era, top, mut lines) = (tree.era, &tree.top, BTreeSet::new());
        let lacks = self.unreadable.get(&era).into_iter().flatten();
        let cut_short = self.cut_short.iter().filter(|_| era.is_none()).map(|inode| (*inode, None));
        let wanted = BTreeMap::from_iter(cut_short.chain(lacks.map(|(inode, lack)| (*inode, Some(*lack)))));
        let is_on = |set| era.is_none_or(|era| self.snapshots.get(&set).is_some_and(|it| it.contains(&era)));
        let is_on_all = era.is_none() || !self.lacks_later_sets && self.snapshots.keys().copied().all(is_on);
        if wanted.is_empty() && is_on_all {
            return lines;
        }
        let (mut waiting, mut seen) = (vec![(top.clone(), InodeId::ROOT)], BTreeSet::new());
        let mut has_seen_all = true;
        while let Some((path, inode)) = waiting.pop() {
            let lack = wanted.get(&inode);
            if !is_on(inode.set()) {
                lines.insert(format!("{top} has files on set {}, whose folders lack them", inode.set()));
                continue;
            }
            lines.extend(lack.map(|lack| format!("{path:/<1} (inode {inode}) {}", words(*lack))));
            let is_new = (inode.is_directory() || lack.is_some()) && seen.insert(inode);
            if !(is_new && inode.is_directory()) || lack == Some(&Some(Unreadable::Version)) {
                continue;
            }
            match tree.list(inode).await {
                Ok(listed) => waiting.extend(listed.into_iter().map(|Listed { name, entry, .. }| {
                    (format!("{path}/{}", printable(&String::from_utf8_lossy(&name))), entry.inode)
                })),
                Err(error) if era.is_some() => {
                    lines.insert(format!("{path} (inode {inode}) cannot be listed: {error}"));
                }
                Err(_) => has_seen_all = false,
            }
        }
        let unseen = wanted.iter().filter(|(inode, _)| !has_seen_all && !seen.contains(inode));
        lines.extend(unseen.map(|(inode, lack)| format!("inode {inode} {}", words(*lack))));
        if era.is_some() && wanted.len() >= UNREADABLE_IN_SNAPSHOT_MAX {
            lines.insert(format!("{top} lacks more than is listed"));
        }
        lines
    }
}

fn words(lack: Option<Unreadable>) -> String {
    match lack {
        Some(Unreadable::Bytes(bytes)) => {
            format!("cannot be read in full: {} of it is on fewer than four of these folders", size(bytes))
        }
        Some(Unreadable::Version) => "cannot be read: fewer than four of these folders have it".into(),
        None => "may lack its last write, which too few of these folders have".into(),
    }
}

/// The files as they are now, or as the snapshot of an era has them.
struct Tree<'a> {
    client: &'a Client,
    reader: &'a Reader,
    era: Option<Era>,
    top: String,
}

impl Tree<'_> {
    async fn list(&self, dir: InodeId) -> sixfold_fs::Result<Vec<Listed>> {
        if let Some(era) = self.era {
            return self.reader.list_all(era, dir).await;
        }
        let mut all = Vec::<Listed>::new();
        loop {
            let list = all.last().map_or(List::AfterPosition(0), |last| List::AfterName(last.name.clone()));
            match self.client.apply(dir, list).await? {
                page if page.is_empty() => return Ok(all),
                page => all.extend(page),
            }
        }
    }
}
