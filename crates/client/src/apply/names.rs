//! Directories, and one inode's part in a transaction.
//!
//! An edit is checked when its intent is laid, and from then on the intent holds off everything that
//! could make the check untrue. So carrying it out needs no data and cannot fail.

use sixfold_protocol::item::{DirEntry, Family, Key, Name};
use sixfold_protocol::metadata::{Attrs, Commit, Edit, Intent, Kind, Life, Metadata, Primary};
use sixfold_protocol::op::{Listed, Outcome, ReadOp};
use sixfold_protocol::validate::METADATA_BYTES_FULL;
use sixfold_protocol::{Error, FILE_BYTES_MAX, InodeId, OpId, WallTime, wire};

use super::{Step, Stop, View};
use crate::permission::{Rights, inherited_group};

/// A directory up to this size is fetched whole, so that every failed lookup in it is free.
const SMALL_DIRECTORY: u64 = 500;
const LISTED_MAX: usize = 256;
const LINKS_MAX: u32 = 65_000;

/// Whether a read must know if this edit happens.
pub(super) fn hides(edit: &Edit, read_op: &ReadOp) -> bool {
    match (read_op, edit) {
        _ if changes_nothing(edit) => false,
        (ReadOp::Lookup(wanted), Edit::Name { name, .. }) => wanted == name,
        (ReadOp::List(_), Edit::Name { .. }) => true,
        (ReadOp::Stat, Edit::Name { from, to, .. }) => subdirectories(from) != subdirectories(to),
        (ReadOp::Stat, _) => true,
        _ => false,
    }
}

/// Whether the edit `b` must wait for the edit `a`, which has been laid.
fn conflict(a: &Edit, b: &Edit) -> bool {
    match (a, b) {
        (Edit::PauseNames, Edit::Name { .. }) => true,
        (Edit::Name { name: a, .. }, Edit::Name { name: b, .. }) => a == b,
        _ if changes_nothing(a) || changes_nothing(b) => false,
        (Edit::Name { .. }, Edit::Parent(_)) | (Edit::Parent(_), Edit::Name { .. }) => false,
        _ => true,
    }
}

/// Whether an edit leaves alone all that programs can see.
fn changes_nothing(edit: &Edit) -> bool {
    matches!(
        edit,
        Edit::Bid(_)
            | Edit::HeedBids(_)
            | Edit::Vote { .. }
            | Edit::OwnerRequired
            | Edit::PauseNames
            | Edit::RequireInheritedGroup(_)
    )
}

fn subdirectories(entry: &Option<DirEntry>) -> u32 {
    entry.is_some_and(|entry| entry.kind == Kind::Directory).into()
}

impl View<'_> {
    pub(super) fn search(&mut self, name: &Name) -> Step<Option<DirEntry>> {
        self.directory()?;
        self.permission()?.access(Rights::EXECUTE)?;
        self.entry(name)
    }

    fn entry(&mut self, name: &Name) -> Step<Option<DirEntry>> {
        let key = Key::entry(name);
        let value = match self.directory()?.size {
            ..=SMALL_DIRECTORY => self.item_among(&key, Family::DirEntry.keys())?,
            _ => self.item(&key)?,
        };
        Ok(value.map(|value| self.decode(&key, &value)).transpose()?)
    }

    pub(super) fn list(&mut self, after: u64) -> Step<Vec<Listed>> {
        self.directory()?;
        let items = self.items(Key::entries_after(after), LISTED_MAX)?;
        let listed = |(key, value): (Key, bytes::Bytes)| {
            let (position, name) = key.as_entry().ok_or_else(|| self.damaged(&key))?;
            Ok(Listed { position, name, entry: self.decode(&key, &value)? })
        };
        items.into_iter().map(listed).collect()
    }

    pub(super) fn parent(&self) -> Step<Option<InodeId>> {
        let attrs = self.directory()?;
        // A directory that has been removed still names the parent that it had.
        if attrs.links == 0 {
            return Err(Error::NotFound.into());
        }
        let mut edits = self.cache.metadata.intents.iter().flat_map(|intent| &intent.edits);
        Ok((!edits.any(|edit| matches!(edit, Edit::Parent(to) if *to != attrs.parent)))
            .then_some(attrs.parent))
    }

    pub(super) fn intend(&mut self, intent: &Intent) -> Step<Outcome> {
        let is_fenced = |primary: &Primary| {
            primary.inode == self.inode && primary.seen < self.cache.metadata.abort_watermark
        };
        if intent.is_vote() && intent.primaries.iter().any(is_fenced) {
            return Ok(Outcome::BelowAbortWatermark(self.cache.metadata.abort_watermark));
        }
        if !self.check(&intent.edits)? {
            return Ok(Outcome::Outdated);
        }
        // A directory's times move now, so that a stat need not wait for every change of a name.
        self.touch_directory(&intent.edits);
        self.metadata_mut().intents.push(intent.clone());
        Ok(Outcome::Done)
    }

    pub(super) fn commit(&mut self, commit: &Commit, edits: &[Edit], seen: u64) -> Step<Outcome> {
        if seen < self.cache.metadata.abort_watermark {
            return Ok(Outcome::BelowAbortWatermark(self.cache.metadata.abort_watermark));
        }
        if !self.check(edits)? {
            return Ok(Outcome::Outdated);
        }
        self.touch_directory(edits);
        edits.iter().for_each(|edit| self.make(edit));
        if !commit.others.is_empty() {
            self.metadata_mut().commits.push(commit.clone());
        }
        Ok(Outcome::Done)
    }

    /// Intents are kept in the order in which they were laid. A bid that has been cleared away waits no more.
    pub(super) fn wait_for_turn(&self, bid: OpId) -> Step<Outcome> {
        let intents = &self.cache.metadata.intents;
        let place = intents.iter().position(|intent| intent.tx == bid).unwrap_or(0);
        let ahead = intents[..place].iter().find(|intent| intent.edits == intents[place].edits);
        ahead.map_or(Ok(Outcome::Done), |intent| Err(Stop::Blocked(Box::new(intent.clone()))))
    }

    /// Resolves intents in a copy of the cache, and looks at that.
    ///
    /// The caller asks until it gets one answer twice, so a ctime must not come from the present.
    pub(super) fn suppose(&mut self, verdicts: &[(OpId, bool)], read_op: &ReadOp) -> Step<Outcome> {
        let laid =
            |(tx, _): &(OpId, bool)| self.cache.metadata.intents.iter().find(|intent| intent.tx == *tx);
        let Some(intents) = verdicts.iter().map(laid).collect::<Option<Vec<_>>>() else {
            return Ok(Outcome::Outdated);
        };
        let ctime = if let Life::Alive(attrs) = self.cache.metadata.life { attrs.ctime } else { WallTime(0) };
        let wall = intents.iter().map(|intent| intent.time).fold(ctime, WallTime::max);
        let (identity, cache) = (self.identity.clone(), &mut self.cache.clone());
        let mut view =
            View { wall, identity, cache, batch: None, wants: Vec::new(), lack_of_room: None, ..*self };
        verdicts.iter().for_each(|&(tx, committed)| _ = view.resolve(tx, committed));
        let step = view.read_op(read_op, None);
        self.wants.append(&mut view.wants);
        if let Err(Stop::Blocked(intent)) = step { Ok(Outcome::Blocked(intent)) } else { step }
    }

    pub(super) fn resolve(&mut self, tx: OpId, committed: bool) -> Outcome {
        if let Some(index) = self.cache.metadata.intents.iter().position(|intent| intent.tx == tx) {
            let intent = self.metadata_mut().intents.remove(index);
            if committed {
                intent.edits.iter().for_each(|edit| self.make(edit));
            } else if self.cache.metadata.life == Life::Unborn {
                self.end_life();
            }
        }
        Outcome::Done
    }

    /// The volume inode counts the blocks that it has handed out in its size.
    pub(super) fn reserve(&mut self) -> Step<Outcome> {
        let attrs = self.attrs()?;
        Ok(Outcome::Number(
            self.store_attrs(Attrs { size: FILE_BYTES_MAX.min(attrs.size + 1), ..attrs }).size,
        ))
    }

    pub(super) fn collect_orphan(&mut self, was_born: bool) -> Step<Outcome> {
        let is_abandoned = match self.cache.metadata.life {
            Life::Unborn => true,
            Life::Alive(attrs) => was_born && attrs.links == 0,
            Life::Gone => false,
        };
        if is_abandoned {
            self.clear_pegs(|_| true)?;
            self.end_life();
        }
        Ok(Outcome::Done)
    }

    /// It does nothing while a transaction may still need the inode.
    fn end_life(&mut self) {
        if self.cache.metadata.intents.is_empty() && self.cache.metadata.commits.is_empty() {
            *self.metadata_mut() = Metadata { life: Life::Gone, ..Metadata::default() };
        }
    }

    fn directory(&self) -> Step<Attrs> {
        let attrs = self.attrs()?;
        if attrs.kind == Kind::Directory { Ok(attrs) } else { Err(Error::NotDirectory.into()) }
    }

    /// Whether the names lead where the edits expect. Any other obstacle is an error.
    fn check(&mut self, edits: &[Edit]) -> Step<bool> {
        self.wait_for_intents(None, |laid| edits.iter().any(|edit| conflict(laid, edit)))?;
        if wire::size(&self.cache.metadata) >= METADATA_BYTES_FULL {
            return Err(Error::Stalled(self.inode).into());
        }
        for edit in edits {
            if let Edit::Birth { .. } = edit {
                self.check_room()?;
                if self.cache.metadata.life != Life::Unborn {
                    return Err(Error::Gone(self.inode).into());
                }
                continue;
            }
            let attrs = self.attrs()?;
            let is_directory = attrs.kind == Kind::Directory;
            match edit {
                Edit::PauseNames => {}
                _ if attrs.links == 0 => return Err(Error::NotFound.into()),
                Edit::Name { name, from, .. } if self.search(name)? != *from => return Ok(false),
                Edit::HeedBids(name) if self.has_bid(name) => return Ok(false),
                Edit::Link if is_directory => return Err(Error::NotPermitted.into()),
                Edit::Link if attrs.links >= LINKS_MAX => return Err(Error::TooManyLinks.into()),
                Edit::Unlink if is_directory && attrs.size > 0 => return Err(Error::NotEmpty.into()),
                _ => {}
            }
        }
        // A transaction that has the wrong idea of a name must hear that first, for it may need no change.
        edits.iter().try_for_each(|edit| self.check_permission(edit, edits))?;
        Ok(true)
    }

    fn check_permission(&self, edit: &Edit, edits: &[Edit]) -> Step<()> {
        match edit {
            Edit::Name { from, to, .. } if from != to => {
                let check = self.permission()?;
                check.access(Rights::WRITE | Rights::EXECUTE)?;
                if from.is_some()
                    && check.is_restricted_by_sticky_bit()
                    && !edits.contains(&Edit::OwnerRequired)
                {
                    return Err(Error::Sticky(self.inode).into());
                }
            }
            // A move to another parent rewrites the directory's `..`.
            Edit::Parent(parent) if *parent != self.attrs()?.parent => {
                self.permission()?.access(Rights::WRITE)?
            }
            Edit::RequireOwner => self.permission()?.ownership()?,
            Edit::RequireInheritedGroup(gid) if *gid != inherited_group(self.permission()?.file) => {
                return Err(Error::GroupChanged.into());
            }
            _ => {}
        }
        Ok(())
    }

    fn has_bid(&self, name: &Name) -> bool {
        let mut edits = self.cache.metadata.intents.iter().flat_map(|intent| &intent.edits);
        edits.any(|edit| matches!(edit, Edit::Bid(wanted) if wanted == name))
    }

    fn touch_directory(&mut self, edits: &[Edit]) {
        if let Life::Alive(attrs) = self.cache.metadata.life
            && edits.iter().any(|edit| matches!(edit, Edit::Name { from, to, .. } if from != to))
        {
            self.store_attrs(Attrs { mtime: self.wall, ..attrs });
        }
    }

    fn make(&mut self, edit: &Edit) {
        match (edit, self.cache.metadata.life.clone()) {
            (Edit::Birth { attrs, target }, _) => {
                self.metadata_mut().life = Life::Alive(*attrs);
                if attrs.kind == Kind::Symlink {
                    self.store_item(Family::Target.key(&[]), Some(target.clone()));
                }
            }
            (Edit::Name { name, from, to }, Life::Alive(mut attrs)) => {
                // The counts are the last holder's word, and may be wrong.
                let size = (attrs.size + u64::from(to.is_some())).saturating_sub(from.is_some().into());
                attrs.size = size.min(FILE_BYTES_MAX);
                attrs.links =
                    attrs.links.saturating_add(subdirectories(to)).saturating_sub(subdirectories(from));
                self.metadata_mut().life = Life::Alive(attrs);
                self.store_item(Key::entry(name), to.map(|entry| wire::encode(&entry).into()));
            }
            (Edit::Link, Life::Alive(attrs)) => {
                _ = self.store_attrs(Attrs { links: attrs.links.saturating_add(1), ..attrs })
            }
            (Edit::Unlink, Life::Alive(attrs)) => {
                let links = if attrs.kind == Kind::Directory { 0 } else { attrs.links.saturating_sub(1) };
                self.store_attrs(Attrs { links, ..attrs });
            }
            (Edit::Parent(parent), Life::Alive(attrs)) => {
                _ = self.store_attrs(Attrs { parent: *parent, ..attrs })
            }
            (Edit::Vote { peg, commit }, _) => self.hang(*peg, commit),
            (Edit::RequireOwner | Edit::OwnerRequired | Edit::RequireInheritedGroup(_), _) => {}
            (Edit::Bid(_) | Edit::HeedBids(_) | Edit::PauseNames, _) | (_, Life::Unborn | Life::Gone) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::{ClientId, Instant, Version};

    use super::*;
    use crate::cache::Cache;

    #[test]
    fn a_stat_past_a_committed_intent_gives_one_answer_at_any_time() {
        let tx = OpId { client: ClientId::default(), counter: 1 };
        let intents = vec![Intent { tx, primaries: Vec::new(), edits: vec![Edit::Link], time: WallTime(2) }];
        let life = Life::Alive(Attrs::new(Kind::File, 0o644, WallTime(1)));
        let mut cache = Cache::new(Version::ZERO, Metadata { life, intents, ..Metadata::default() });
        let [first, second] = [WallTime(3), WallTime(4)].map(|wall| {
            let (inode, now, cache, wants) = (InodeId::ROOT, Instant(0), &mut cache, Vec::new());
            let mut view = View {
                inode,
                now,
                wall,
                identity: Default::default(),
                lack_of_room: None,
                committed: 0,
                cache,
                batch: None,
                changed: false,
                wants,
            };
            view.suppose(&[(tx, true)], &ReadOp::Stat).ok()
        });
        assert!(matches!(first, Some(Outcome::Attrs(Attrs { links: 2, .. }))), "{first:?}");
        assert_eq!(first, second);
    }
}
