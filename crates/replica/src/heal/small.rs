//! Repairing many small inodes of which this server has no trace, as an empty one must.
//!
//! One by one, each would take ten queries and six jobs of its peers. Here one query to each peer inspects them all, and one
//! more brings the **supplies**: the answers that their repairs are going to want. Each repair then runs by the usual rules,
//! and asks for whatever else it needs.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use sixfold_protocol::item::Key;
use sixfold_protocol::message::{Data, Want};
use sixfold_protocol::query::{Answer, COPIES_MAX, Query, Wanted};
use sixfold_protocol::runs::stripes_of;
use sixfold_protocol::{DATA_FRAGMENTS, InodeId, ServerId, Version};

use super::repair::{Outset, four_agree, has_no_trace};
use super::{Healer, View};

/// So many inodes are inspected together.
pub(super) const BATCH_MAX: usize = 64;
/// The stripes of a small inode, and of all that are supplied together.
const SMALL_STRIPES_MAX: u64 = 64;
const SUPPLIED_STRIPES_MAX: u64 = 256;

const _: () =
    assert!(3 * BATCH_MAX <= COPIES_MAX && SUPPLIED_STRIPES_MAX + BATCH_MAX as u64 <= Want::STRIPES_MAX);

/// One source's answer to a read of the inode that is being repaired.
pub(super) struct Supply {
    source: ServerId,
    asked: Wanted,
    answer: (Version, Data),
}

/// An inode that four peers have committed at one version.
struct Small {
    inode: InodeId,
    outset: Outset,
    views: Vec<View>,
    stripes: u64,
}

impl Healer {
    /// Returns the inodes that it has repaired. The others are left to an ordinary repair.
    pub(super) async fn repair_small(&self, inodes: &[InodeId]) -> BTreeSet<InodeId> {
        self.load_copies(inodes).await;
        let claim = |&inode: &InodeId| {
            let outset = self.outset(inode).ok().filter(|it| has_no_trace(&it.ours) && !it.is_salvage)?;
            self.local().backlog().claim_if_unwanted(inode).then_some((inode, outset))
        };
        let (claimed, outsets): (Vec<_>, Vec<_>) = inodes.iter().filter_map(claim).unzip();
        let (mut groups, mut stripes) = (vec![Vec::new()], 0);
        for ((&inode, outset), views) in
            claimed.iter().zip(outsets).zip(self.inspect(&claimed, four_agree).await)
        {
            let Some(small) = Small::of(inode, outset, views) else {
                self.local().backlog().unclaim(inode);
                continue;
            };
            stripes += small.stripes;
            if stripes > SUPPLIED_STRIPES_MAX {
                groups.push(Vec::new());
                stripes = small.stripes;
            }
            groups.last_mut().into_iter().zip([small]).for_each(|(group, small)| group.push(small));
        }
        let mut repaired = BTreeSet::new();
        for group in groups {
            let mut supplies = self.fetch_supplies(&group).await;
            let repairs = group.into_iter().map(|Small { inode, outset, views, .. }| {
                let healer = Self { supplies: supplies.remove(&inode).map(Into::into), ..self.clone() };
                async move {
                    let found = healer.repair_as_shown(inode, outset, views).await;
                    found.is_ok().then(|| healer.note_whole(inode));
                    healer.local().backlog().unclaim(inode);
                    found.is_ok().then_some(inode)
                }
            });
            repaired.extend(join_all(repairs).await.into_iter().flatten());
        }
        repaired
    }

    async fn fetch_supplies(&self, group: &[Small]) -> BTreeMap<InodeId, Vec<Supply>> {
        let mut wanted = BTreeMap::<ServerId, Vec<_>>::new();
        for Small { inode, views, stripes, .. } in group {
            let (lister, target) =
                (views[inode.scatter() as usize % views.len()].0, views[0].1.replica_state.committed);
            let lists = [Want::Items(Key::all()), Want::Extents(0)].map(|want| (lister, want));
            let fragments = views
                .iter()
                .filter(|_| *stripes > 0)
                .map(|(source, _)| (*source, Want::Fragments(0..*stripes)));
            for (source, want) in lists.into_iter().chain(fragments) {
                wanted.entry(source).or_default().push(Wanted { inode: *inode, oldest: target, want });
            }
        }
        let answers = wanted.iter().map(|(source, reads)| self.ask(*source, Query::CopyMany(reads.clone())));
        let (answers, mut supplies) = (join_all(answers).await, BTreeMap::<_, Vec<_>>::new());
        for (reads, answer) in wanted.into_values().zip(answers) {
            let Some((source, Answer::CopiedMany(copies))) = answer else { continue };
            for (asked, answer) in reads.into_iter().zip(copies) {
                supplies.entry(asked.inode).or_default().extend(answer.map(|answer| Supply {
                    source,
                    asked,
                    answer,
                }));
            }
        }
        supplies
    }

    /// The answer to a [`Query::Copy`], if that is at hand.
    pub(super) fn supplied(&self, source: ServerId, asked: &Wanted) -> Option<(Version, Data)> {
        let mut supplies = self.supplies.as_deref()?.iter();
        supplies.find(|it| it.source == source && it.asked == *asked).map(|it| it.answer.clone())
    }
}

impl Small {
    fn of(inode: InodeId, outset: Outset, mut views: Vec<View>) -> Option<Self> {
        let (_, first) = views.first()?;
        let (version, stripes) = (first.replica_state.committed, stripes_of(0..first.metadata.length).end);
        let is_level = |(_, view): &View| {
            let state = view.replica_state;
            !state.partial && (state.committed, state.last) == (version, version)
        };
        let is_small =
            views.len() >= DATA_FRAGMENTS && views.iter().all(is_level) && stripes <= SMALL_STRIPES_MAX;
        views.truncate(DATA_FRAGMENTS);
        is_small.then_some(Self { inode, outset, views, stripes })
    }
}
