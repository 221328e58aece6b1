//! The changes that a transaction can make to one inode. Each kind declares all its rules in its [`Rules`].
//!
//! An edit is checked when its inode votes. From then on its intent holds off everything that could make the check
//! untrue, so making the edit cannot fail.
//!
//! An edit lacks its [pointer](crate::pointer) or its stamp only if it was stored before disk format 10.

use bytes::Bytes;
use serde::Deserialize;
use sixfold_log::Growth;
use sixfold_protocol::validate::{Checked, count};
use sixfold_protocol::{FILE_BYTES_MAX, InodeId, unless_planted, wire};

use super::directory::search;
use super::view::refuse;
use super::{Step, View, pointers};
use crate::access_list::Lists;
use crate::inode::{Attrs, Kind, Life};
use crate::item::{DirEntry, Family, Name, TARGET_BYTES_MAX, entry_key};
use crate::permission::Rights;
use crate::pointer::{Pointer, Stamp};
use crate::{Conflict, Error, validate};

const LINKS_MAX: u32 = 65_000;
/// Well below the limit on intents, because a vote that meets that limit must have others than earmarks to wait for.
const EARMARKS_MAX: usize = 256;

/// All that there is to say about one kind of edit.
pub(crate) trait Rules {
    /// Checks the fields against their limits.
    fn validate(&self) -> Checked {
        Ok(())
    }

    /// Whether the edit must wait for an intent that has the edit `laid` on the same `inode`.
    fn waits_for(&self, laid: &Edit, inode: InodeId) -> bool;

    /// Whether a vote that has intents elsewhere can be waiting for this edit of `inode`.
    fn can_deadlock(&self, inode: InodeId) -> bool;

    /// Whether a `stat` must know if the edit happens.
    fn changes_stat(&self) -> bool;

    /// What the edit adds to the link count. Removing a directory counts as one.
    fn added_links(&self) -> i64 {
        0
    }

    /// What the edit adds to the length of a directory's names.
    fn added_bytes(&self) -> i64 {
        0
    }

    /// Checks that the edit is possible now.
    fn check(&self, inode: &mut View) -> Step<()>;

    /// Checks that the caller may make the edit.
    fn check_permission(&self, _: &View) -> Step<()> {
        Ok(())
    }

    /// Makes the edit, which has passed both checks.
    fn make(&self, inode: &mut View);
}

macro_rules! edits {
    ($($name:ident,)*) => {
        /// One of the changes that a transaction makes to an inode.
        #[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
        pub enum Edit {
            $($name($name),)*
        }

        $(impl From<$name> for Edit {
            fn from(edit: $name) -> Self {
                Self::$name(edit)
            }
        })*

        impl Edit {
            pub(crate) fn rules(&self) -> &dyn Rules {
                match self { $(Self::$name(edit) => edit,)* }
            }
        }
    };
}

edits! { SetName, Birth, Link, Unlink, Move, PauseNames, Queued, Earmark, Touch, Repoint, }

impl Edit {
    pub(crate) fn changes_stat(&self) -> bool {
        self.rules().changes_stat()
    }

    /// A birth brings its own times.
    pub(crate) fn moves_ctime(&self) -> bool {
        self.changes_stat() && !matches!(self, Self::Birth(_))
    }

    pub(crate) fn changes_links(&self) -> bool {
        self.rules().added_links() != 0
    }

    pub(crate) fn changes_name(&self) -> bool {
        matches!(self, Self::SetName(edit) if edit.from != edit.to)
    }

    /// Whether the edit changes one of the inode's own names, on the strength of a check that the inode has made.
    pub(crate) fn changes_own_name(&self) -> bool {
        matches!(
            self,
            Self::Link(_) | Self::Unlink(_) | Self::Move(_) | Self::Repoint(Repoint { adds_link: true, .. })
        )
    }

    pub(crate) fn changes_pointers(&self) -> bool {
        self.changes_own_name() || matches!(self, Self::Touch(_) | Self::Repoint(_))
    }

    /// The stamp of the inode's own name that the edit renames or removes.
    pub(crate) fn ended_stamp(&self) -> Option<Stamp> {
        match self {
            Self::Unlink(unlink) => unlink.stamp,
            Self::Touch(touch) => touch.stamp().map(Stamp::previous),
            _ => None,
        }
    }

    pub(crate) fn is_move(&self) -> bool {
        matches!(self, Self::Move(_))
    }

    /// The name that the edit sets, if any.
    pub(crate) fn name(&self) -> Option<&Name> {
        if let Self::SetName(edit) = self { Some(&edit.name) } else { None }
    }

    /// The name that the edit is an earmark on, if it is one.
    pub(crate) fn earmarked_name(&self) -> Option<&Name> {
        if let Self::Earmark(earmark) = self { Some(&earmark.0) } else { None }
    }
}

/// Points a name of a directory elsewhere, provided that it points where the transaction thought.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct SetName {
    pub name: Name,
    pub from: Option<DirEntry>,
    pub to: Option<DirEntry>,
}

impl Rules for SetName {
    fn validate(&self) -> Checked {
        let Self { name, from: _, to: _ } = self;
        validate::name(name)
    }

    fn waits_for(&self, laid: &Edit, _: InodeId) -> bool {
        laid.name() == Some(&self.name) || matches!(laid, Edit::Unlink(_) | Edit::PauseNames(_))
    }

    fn can_deadlock(&self, _: InodeId) -> bool {
        true
    }

    fn changes_stat(&self) -> bool {
        self.from != self.to
    }

    fn added_links(&self) -> i64 {
        i64::from(subdirectories(self.to)) - i64::from(subdirectories(self.from))
    }

    fn added_bytes(&self) -> i64 {
        (i64::from(self.to.is_some()) - i64::from(self.from.is_some())) * self.name.len() as i64
    }

    fn check(&self, inode: &mut View) -> Step<()> {
        linked(inode)?;
        if search(inode, &self.name)? == self.from { Ok(()) } else { refuse(Conflict::Outdated) }
    }

    fn check_permission(&self, inode: &View) -> Step<()> {
        if self.from != self.to {
            inode.check_unsealed()?;
            inode.permission()?.access(unless_planted!(
                Rights::WRITE | Rights::EXECUTE,
                "trust-a-search-made-before-the-change",
                Rights::EXECUTE
            ))?;
        }
        Ok(())
    }

    fn make(&self, inode: &mut View) {
        let (&Self { from, to, .. }, Some(mut attrs)) = (self, inode.state().attrs()) else { return };
        // The arithmetic saturates, because a faulty leader may have stored false counts.
        let size = (attrs.size + u64::from(to.is_some())).saturating_sub(from.is_some().into());
        attrs.size = size.min(FILE_BYTES_MAX);
        attrs.links = attrs.links.saturating_add(subdirectories(to)).saturating_sub(subdirectories(from));
        inode.state_mut().life = Life::Alive(attrs);
        inode.store_item(entry_key(&self.name), to.map(|entry| wire::encode(&entry).into()));
    }
}

/// Creates the inode.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Birth {
    pub attrs: Attrs,
    /// Where the inode points, if it is a symlink.
    pub target: Bytes,
    pub pointer: Option<Pointer>,
    pub lists: Lists,
}

impl Rules for Birth {
    fn validate(&self) -> Checked {
        let Self { attrs, target, pointer, lists } = self;
        validate::lists(lists)?;
        pointer.iter().try_for_each(validate::pointer)?;
        count("the length of a symlink's target", target.len(), TARGET_BYTES_MAX)?;
        validate::attrs(attrs)
    }

    fn waits_for(&self, _: &Edit, _: InodeId) -> bool {
        false
    }

    /// Nobody else knows of the inode before its transaction has committed.
    fn can_deadlock(&self, _: InodeId) -> bool {
        false
    }

    fn changes_stat(&self) -> bool {
        true
    }

    fn check(&self, inode: &mut View) -> Step<()> {
        inode.check_room(Growth::Data)?;
        let is_new = inode.state().life == Life::Unborn && inode.state().intents.is_empty();
        if is_new { Ok(()) } else { Err(Error::Gone(inode.id()).into()) }
    }

    fn make(&self, inode: &mut View) {
        inode.state_mut().life = Life::Alive(self.attrs);
        inode.state_mut().lists = self.lists.clone();
        if self.attrs.kind == Kind::Symlink {
            inode.store_item(Family::Target.key(&[]), Some(self.target.clone()));
        }
        if let Some(pointer) = &self.pointer {
            pointers::add(inode, pointer);
        }
    }
}

/// Counts one more name of a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Link {
    pub pointer: Option<Pointer>,
}

impl Rules for Link {
    fn validate(&self) -> Checked {
        self.pointer.iter().try_for_each(validate::pointer)
    }

    /// The name that is going may be the file's last.
    fn waits_for(&self, laid: &Edit, _: InodeId) -> bool {
        matches!(laid, Edit::Link(_) | Edit::Unlink(_) | Edit::Repoint(_))
    }

    fn can_deadlock(&self, _: InodeId) -> bool {
        true
    }

    fn changes_stat(&self) -> bool {
        true
    }

    fn added_links(&self) -> i64 {
        1
    }

    fn check(&self, inode: &mut View) -> Step<()> {
        match linked(inode)? {
            Attrs { kind: Kind::Directory, .. } => Err(Error::NotPermitted.into()),
            Attrs { links: LINKS_MAX.., .. } => Err(Error::TooManyLinks.into()),
            _ => Ok(()),
        }
    }

    fn check_permission(&self, inode: &View) -> Step<()> {
        inode.check_unsealed()
    }

    fn make(&self, inode: &mut View) {
        update(inode, |attrs| attrs.links = attrs.links.saturating_add(1));
        if let Some(pointer) = &self.pointer {
            pointers::add(inode, pointer);
        }
    }
}

/// Counts one name fewer, unless that name is not the inode's own. A directory must be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Unlink {
    pub stamp: Option<Stamp>,
    /// The name's directory. If the name is a file's last, the file notes this for a mend.
    pub dir: Option<InodeId>,
}

impl Rules for Unlink {
    /// Two of these need not wait for each other, because a directory lets only one transaction take each name.
    fn waits_for(&self, laid: &Edit, inode: InodeId) -> bool {
        matches!(laid, Edit::Link(_) | Edit::Repoint(_))
            || inode.is_directory() && matches!(laid, Edit::SetName(_) | Edit::Move(_))
    }

    /// On a file, only a [`Link`] waits for this edit, and that is its transaction's first.
    fn can_deadlock(&self, inode: InodeId) -> bool {
        inode.is_directory()
    }

    fn changes_stat(&self) -> bool {
        true
    }

    fn added_links(&self) -> i64 {
        -1
    }

    fn check(&self, inode: &mut View) -> Step<()> {
        match inode.attrs()? {
            Attrs { links: 0, .. } => Err(Error::Gone(inode.id()).into()),
            Attrs { kind: Kind::Directory, size: 1.., .. } => Err(Error::NotEmpty.into()),
            _ => Ok(()),
        }
    }

    fn make(&self, inode: &mut View) {
        let is_own = match self.stamp {
            Some(stamp) => pointers::is_own(inode, stamp).unwrap_or(false),
            None => inode.state().unlisted_names(inode.id()) > 0,
        };
        if !is_own {
            return;
        }
        if let Some(Stamp { id, .. }) = self.stamp {
            if let Ok(Some(stored)) = pointers::stored_stamp(inode, id) {
                pointers::remove(inode, stored);
            }
            // An earlier rename that is resolved later must not bring the pointer back.
            for edit in inode.state_mut().intents.iter_mut().flat_map(|intent| &mut intent.edits) {
                if let Edit::Touch(touch) = edit {
                    touch.pointer.take_if(|pointer| pointer.stamp.id == id);
                }
            }
        }
        update(inode, |attrs| {
            attrs.links = if attrs.kind == Kind::Directory { 0 } else { attrs.links.saturating_sub(1) };
            if attrs.links == 0 && attrs.kind != Kind::Directory {
                attrs.parent = self.dir.unwrap_or(attrs.parent);
            }
        });
    }
}

/// Gives an inode a say in the move of one of its names into this directory. A [`Touch`] comes with it.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Move(pub InodeId);

impl Rules for Move {
    fn waits_for(&self, laid: &Edit, inode: InodeId) -> bool {
        inode.is_directory() && matches!(laid, Edit::Move(_) | Edit::Unlink(_))
    }

    fn can_deadlock(&self, inode: InodeId) -> bool {
        inode.is_directory()
    }

    fn changes_stat(&self) -> bool {
        true
    }

    fn check(&self, inode: &mut View) -> Step<()> {
        linked(inode).map(drop)
    }

    /// A move to another parent rewrites a directory's `..`.
    fn check_permission(&self, inode: &View) -> Step<()> {
        if inode.id().is_directory() && inode.attrs()?.parent != self.0 {
            inode.permission()?.access(Rights::WRITE)?;
        }
        Ok(())
    }

    fn make(&self, inode: &mut View) {
        update(inode, |attrs| attrs.parent = self.0);
    }
}

/// Moves the pointer and the ctime of an inode that is renamed. No change of the inode's attributes waits for it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Touch {
    /// The name after the rename.
    pub pointer: Option<Pointer>,
}

impl Touch {
    pub(super) fn stamp(&self) -> Option<Stamp> {
        self.pointer.as_ref().map(|pointer| pointer.stamp)
    }
}

impl Rules for Touch {
    fn validate(&self) -> Checked {
        self.pointer.iter().try_for_each(validate::pointer)
    }

    /// Both have the lowest rank, so any vote may wait for them.
    fn waits_for(&self, laid: &Edit, _: InodeId) -> bool {
        let is_same_link = |made: &Pointer| self.stamp().is_some_and(|own| own.id == made.stamp.id);
        match laid {
            Edit::Link(link) => link.pointer.as_ref().is_none_or(is_same_link),
            _ => matches!(laid, Edit::Repoint(_)),
        }
    }

    /// Only a [`Repoint`] waits for this edit, and that is its transaction's first.
    fn can_deadlock(&self, _: InodeId) -> bool {
        false
    }

    fn changes_stat(&self) -> bool {
        true
    }

    /// If a stale name could be renamed, it could come to have the stamp of the true one.
    fn check(&self, inode: &mut View) -> Step<()> {
        linked(inode)?;
        match self.stamp() {
            Some(stamp) if !pointers::is_own(inode, stamp.previous())? => {
                Err(Error::StaleName(inode.id()).into())
            }
            _ => Ok(()),
        }
    }

    /// Renames of one link may be resolved in any order, so the higher count wins.
    fn make(&self, inode: &mut View) {
        let Some(pointer) = &self.pointer else { return };
        if let Ok(Some(stored)) = pointers::stored_stamp(inode, pointer.stamp.id) {
            if unless_planted!(
                stored.renames >= pointer.stamp.renames,
                "pointers-let-the-last-resolve-win",
                false
            ) {
                return;
            }
            pointers::remove(inode, stored);
        }
        pointers::add(inode, pointer);
        update(inode, |attrs| attrs.parent = pointer.dir);
    }
}

/// Sets a pointer, in place of `from`. No program can ask for this: it mends a tree, or fills in an old one.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Repoint {
    pub from: Option<Pointer>,
    pub to: Pointer,
    /// The inode does not count the name yet.
    pub adds_link: bool,
}

impl Rules for Repoint {
    fn validate(&self) -> Checked {
        let Self { from, to, adds_link: _ } = self;
        from.iter().chain([to]).try_for_each(validate::pointer)
    }

    fn waits_for(&self, laid: &Edit, _: InodeId) -> bool {
        laid.changes_pointers()
    }

    fn can_deadlock(&self, _: InodeId) -> bool {
        true
    }

    /// Programs that copy what has changed go by the ctime, so filling in a pointer must not move it.
    fn changes_stat(&self) -> bool {
        self.adds_link
    }

    fn added_links(&self) -> i64 {
        self.adds_link.into()
    }

    fn check(&self, inode: &mut View) -> Step<()> {
        // No orphan is deleted while a set may have gone back, so that a mend can give it its name again.
        if self.adds_link && self.from.is_none() && inode.attrs()?.links == 0 {
            return Ok(());
        }
        linked(inode)?;
        // An uncounted name puts its file at risk, so it may use all of the reserve.
        if self.from.is_none() && !self.adds_link {
            inode.check_room(Growth::Slight)?;
        }
        let is_counted = self.from.is_some() || inode.state().unlisted_names(inode.id()) > 0;
        let id = self.from.as_ref().unwrap_or(&self.to).stamp.id;
        if pointers::stored(inode, id)? != self.from || !(is_counted || self.adds_link) {
            return refuse(Conflict::Outdated);
        }
        if self.adds_link { Link::default().check(inode) } else { Ok(()) }
    }

    fn make(&self, inode: &mut View) {
        if let Some(from) = &self.from {
            pointers::remove(inode, from.stamp);
        }
        pointers::add(inode, &self.to);
        update(inode, |attrs| {
            let gains_dot = attrs.links == 0 && attrs.kind == Kind::Directory;
            attrs.links = attrs.links.saturating_add(u32::from(self.adds_link) + u32::from(gains_dot));
            attrs.parent = self.to.dir;
        });
    }
}

/// Changes nothing, but keeps new edits of names out of a directory, so that a `chmod` gets its turn.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct PauseNames;

/// Changes nothing. Up to disk format 10, a directory stored the places in a queue for a name as these.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Queued {
    pub name: Name,
    pub to: Option<DirEntry>,
}

/// Changes nothing, but has the votes of lower ranks on a name refused, so that a call can rely on its lookup (rule 12).
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Earmark(pub Name);

impl Rules for PauseNames {
    fn waits_for(&self, _: &Edit, _: InodeId) -> bool {
        false
    }

    fn can_deadlock(&self, _: InodeId) -> bool {
        true
    }

    fn changes_stat(&self) -> bool {
        false
    }

    fn check(&self, inode: &mut View) -> Step<()> {
        inode.directory().map(drop)
    }

    fn make(&self, _: &mut View) {}
}

impl Rules for Queued {
    fn validate(&self) -> Checked {
        let Self { name, to: _ } = self;
        validate::name(name)
    }

    fn waits_for(&self, _: &Edit, _: InodeId) -> bool {
        false
    }

    fn can_deadlock(&self, _: InodeId) -> bool {
        false
    }

    fn changes_stat(&self) -> bool {
        false
    }

    fn check(&self, _: &mut View) -> Step<()> {
        Err(Error::Invalid.into())
    }

    fn make(&self, _: &mut View) {}
}

impl Rules for Earmark {
    fn validate(&self) -> Checked {
        validate::name(&self.0)
    }

    /// The lookup that comes next waits for the intents that are on the name already.
    fn waits_for(&self, _: &Edit, _: InodeId) -> bool {
        false
    }

    fn can_deadlock(&self, _: InodeId) -> bool {
        false
    }

    fn changes_stat(&self) -> bool {
        false
    }

    fn check(&self, inode: &mut View) -> Step<()> {
        inode.directory()?;
        let earmarks = inode.state().edits().filter_map(Edit::earmarked_name).count();
        if earmarks < EARMARKS_MAX { Ok(()) } else { refuse(Conflict::Busy) }
    }

    fn make(&self, _: &mut View) {}
}

/// What an entry adds to its directory's link count.
fn subdirectories(entry: Option<DirEntry>) -> u32 {
    entry.is_some_and(|entry| entry.kind == Kind::Directory).into()
}

/// The attributes of an inode that still has a name.
fn linked(inode: &View) -> Step<Attrs> {
    let attrs = inode.attrs()?;
    if attrs.links == 0 { Err(Error::NotFound.into()) } else { Ok(attrs) }
}

/// Changes the attributes. The times are those of the intent, and are set with it.
fn update(inode: &mut View, change: impl FnOnce(&mut Attrs)) {
    if let Some(mut attrs) = inode.state().attrs() {
        change(&mut attrs);
        inode.state_mut().life = Life::Alive(attrs);
    }
}
