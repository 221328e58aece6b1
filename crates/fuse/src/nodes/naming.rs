//! Where the kernel has each node, and which of them a lookup is answered with.
//!
//! An inode normally has one node, whose number is the inode's id. The page cache, a FIFO's pipe and the locks on a
//! directory all belong to the node, so programs need to share it. A lookup gets a second node, an **alias**, only
//! where the first would make the kernel give a wrong answer:
//!
//! - The lookup is for the target of a rename whose source has the first node, so the kernel would skip the rename.
//! - A rename's target that the kernel did not have was answered with made-up attributes, which nobody else may see.
//! - The kernel is repeating the removal of a directory that is not in use, and will take that node for dead.
//! - The inode is a directory that another machine has given a new parent, and the kernel cannot follow. To move a
//!   node the kernel *tries* for its rename lock and the old parent's lock, and fails the call with `ESTALE` if any
//!   thread holds one (`__d_unalias`).
//!
//! If the kernel has a name already, any answer but that name's node makes the kernel drop the name, show it as deleted
//! in `/proc`, and detach every mount beneath it (`d_invalidate`). So an alias is given for a name only after another
//! machine has moved something. A directory's first node stays the one that lookups are offered, so that its users
//! follow the move at the next lookup. The alias takes over only if a program may be keeping it, and none is seen in the first.
//! Whoever is left behind in another node gets `ESTALE` once that has the wrong parent.

use std::hash::BuildHasher;
use std::sync::LazyLock;
use std::time::Instant;

use fuser::INodeNo;
use sixfold_fs::item::Name;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::KeyedHasher;

use super::{NodeRecord, NodeTable};
use crate::ops::{Place, is_database_name};
use crate::quirks::LinkCount;

/// How far the mount ever walks up a tree, whose depth is up to its users. No directory can be moved to deeper than this.
pub(crate) const LEVELS_MAX: usize = sixfold_fs::DEPTH_MAX + 1;

/// The part of a record that says where the kernel has the node.
pub(super) enum Naming {
    Root,
    Directory(Directory),
    Other(File),
}

pub(super) struct File {
    links: LinkCount,
    /// A hash of the only name under which the kernel has had this node. It is `None` once there has been a second.
    only_name: Option<u64>,
    /// The last name under which the node was found, of those that a database's journal or shared memory could have.
    database_name: Option<Box<Place>>,
}

pub(super) struct Directory {
    /// Where the kernel last had the directory for certain.
    place: Place,
    /// The kernel has since been asked to move the directory to this other parent, and may have done so.
    moving_to: Option<Box<Place>>,
    /// A call has been refused so that the node could be moved away from `place`, and that has not helped.
    was_refused_in_vain: bool,
    /// When this machine last renamed the directory. A lookup that began earlier is no news of its place.
    renamed_at: Option<Instant>,
    /// How many of this machine's renames of it are under way.
    renames: u32,
    opens: u32,
}

/// A lookup's answer, for which a node is needed.
pub(crate) struct Found<'a> {
    pub(crate) place: &'a Place,
    pub(crate) inode: InodeId,
    pub(crate) began: Instant,
    /// A node that the kernel wrongly has above the other directory of this rename.
    pub(crate) false_ancestor: Option<INodeNo>,
    /// The kernel may be asked to move a directory's node here from another parent.
    pub(crate) may_move: bool,
    /// The caller may keep a directory's node, as its working directory or as a mount point.
    pub(crate) may_keep: bool,
    /// The node must be a new one, which no later lookup gets.
    pub(crate) is_private: bool,
}

impl<'a> Found<'a> {
    /// An answer that puts no condition on the node.
    pub(crate) fn plain(place: &'a Place, inode: InodeId, began: Instant) -> Self {
        Self {
            place,
            inode,
            began,
            false_ancestor: None,
            may_move: false,
            may_keep: false,
            is_private: false,
        }
    }
}

impl NodeTable {
    /// Chooses the node for a name and counts the lookup. Also says whether that asks the kernel to move the
    /// node from another parent, which must then be [confirmed](Self::note_reached).
    pub(crate) fn enter(&mut self, found: &Found) -> (INodeNo, bool) {
        self.count_naming(found.place);
        let number = self.choose(found).filter(|_| !found.is_private).unwrap_or_else(|| {
            self.add(found.inode, Naming::new(found.inode, found.place), found.is_private)
        });
        if found.may_keep && !self.is_open_as_other(number) {
            self.prefer(number);
        }
        let node = self.get_mut(number).expect("the node was just chosen or added");
        node.is_retired = found.is_private;
        node.lookups += 1;
        let dir = match &mut node.naming {
            Naming::Root => return (number, false),
            Naming::Directory(dir) => dir,
            Naming::Other(file) => {
                file.only_name.take_if(|name| *name != hash_of(found.place));
                if is_database_name(&found.place.name) {
                    file.database_name = Some(Box::new(found.place.clone()));
                }
                return (number, false);
            }
        };
        if dir.was_renamed_since(found.began) {
            return (number, false);
        }
        let is_moving = dir.needs_move(found.place);
        if is_moving {
            dir.moving_to = Some(Box::new(found.place.clone()));
        } else {
            self.put(number, found.place);
        }
        (number, is_moving)
    }

    /// How many answers have given a node a name in this directory. The count wraps.
    pub(crate) fn namings_in(&self, dir: INodeNo) -> u32 {
        self.get(dir).map_or(0, |dir| dir.namings)
    }

    fn count_naming(&mut self, place: &Place) {
        self.get_mut(place.node).into_iter().for_each(|dir| dir.namings = dir.namings.wrapping_add(1));
    }

    /// Counts the lookup of a node that the kernel reaches by a [handle](crate::exports), and has yet to find a name for.
    pub(crate) fn enter_unnamed(
        &mut self,
        inode: InodeId,
        number: Option<INodeNo>,
        parent: InodeId,
    ) -> INodeNo {
        let naming = Naming::new(inode, &Place { dir: parent, node: INodeNo(parent.0), name: Name::new() });
        let number = match number.or(self.of(inode).iter().find(|it| !it.is_retired).map(|it| it.number)) {
            Some(number) if self.get(number).is_some() => number,
            Some(number) => {
                self.by_inode.entry(inode).or_default().push(NodeRecord::new(inode, number, naming));
                number
            }
            None => self.add(inode, naming, false),
        };
        if number != INodeNo::ROOT {
            self.enter_again(number);
        }
        number
    }

    /// The same for the directory above such a node. The kernel looks the node's name up there next.
    pub(crate) fn enter_above(&mut self, below: INodeNo, inode: InodeId, parent: InodeId) -> INodeNo {
        let node = self.enter_unnamed(inode, None, parent);
        self.unlist(below);
        if let Some(dir) = self.directory_mut(below) {
            (dir.place, dir.moving_to) = (Place { dir: inode, node, name: Name::new() }, None);
        }
        node
    }

    /// Notes that the kernel has a directory's node at this place for certain.
    fn put(&mut self, number: INodeNo, place: &Place) {
        self.unlist(number);
        let Some(dir) = self.directory_mut(number) else { return };
        (dir.place, dir.moving_to) = (place.clone(), None);
        dir.was_refused_in_vain = false;
        self.directories.insert(hash_of(place), number);
    }

    /// Notes that a thread has got to a directory's node by this name.
    pub(crate) fn note_reached(&mut self, number: INodeNo, place: &Place) {
        if self.directory_mut(number).is_some_and(|dir| dir.moving_to.as_deref() == Some(place)) {
            self.put(number, place);
        }
    }

    pub(super) fn unlist(&mut self, number: INodeNo) {
        let name = self.get(number).and_then(NodeRecord::directory).map(|dir| hash_of(&dir.place));
        name.filter(|name| self.directories.get(name) == Some(&number))
            .inspect(|name| _ = self.directories.remove(name));
    }

    pub(crate) fn directory_at(&self, place: &Place) -> Option<INodeNo> {
        let number = *self.directories.get(&hash_of(place))?;
        (self.place_to_follow_from(number) == Some(place)).then_some(number)
    }

    pub(crate) fn note_dropped(&mut self, place: &Place) {
        self.directories.remove(&hash_of(place));
    }

    /// Where the kernel has a directory's node, unless that is of no further use.
    pub(crate) fn place_of(&self, number: INodeNo) -> Option<&Place> {
        Some(&self.get(number).filter(|node| !node.is_retired)?.directory()?.place)
    }

    /// The same, if a lookup of the directory elsewhere may move that node.
    pub(crate) fn place_to_follow_from(&self, number: INodeNo) -> Option<&Place> {
        let first = self.of(self.inode(number)).iter().find(|node| !node.is_retired)?;
        self.place_of(number).filter(|_| first.number == number)
    }

    /// Whether the kernel might follow a directory's move, if a call were refused and so let go of its locks.
    pub(crate) fn may_refusal_help(&self, number: INodeNo) -> bool {
        self.place_to_follow_from(number).is_some()
            && self.get(number).and_then(NodeRecord::directory).is_some_and(|dir| !dir.was_refused_in_vain)
    }

    pub(crate) fn note_refused(&mut self, number: INodeNo, from: &Place) {
        self.directory_mut(number).into_iter().for_each(|dir| dir.was_refused_in_vain |= dir.place == *from);
    }

    fn choose(&self, Found { place, inode, began, false_ancestor, may_move, .. }: &Found) -> Option<INodeNo> {
        // A mounted subfolder can be moved into a directory that has left it. The kernel takes its root from no lookup.
        let is_usable = |node: &&NodeRecord| {
            !node.is_retired && node.number != INodeNo::ROOT && *false_ancestor != Some(node.number)
        };
        let mut usable = self.of(*inode).iter().filter(is_usable);
        // The kernel refuses to move a node beneath itself, with `ELOOP`.
        let can_move = |node: &NodeRecord| {
            let mut path = self.path_up(place.node).zip(1..);
            *may_move && path.all(|((above, _), level)| above != node.number && level < LEVELS_MAX)
        };
        let fits = |node: &NodeRecord| {
            node.directory().is_none_or(|dir| dir.was_renamed_since(*began) || !dir.needs_move(place))
        };
        let first = usable.next().filter(|node| fits(node) || can_move(node));
        first.or_else(|| usable.find(|node| fits(node))).map(|node| node.number)
    }

    /// The node that lookups of this directory are offered, if the kernel may have it under another parent.
    pub(crate) fn node_to_move(&self, inode: InodeId, place: &Place) -> Option<(INodeNo, Place)> {
        let first = self.of(inode).iter().find(|node| !node.is_retired)?;
        first.directory().filter(|dir| dir.needs_move(place)).map(|dir| (first.number, dir.place.clone()))
    }

    /// Makes this the node that lookups are offered.
    pub(crate) fn prefer(&mut self, number: INodeNo) {
        let nodes = self.by_inode.get_mut(&self.inode(number));
        nodes.into_iter().for_each(|nodes| nodes.sort_by_key(|node| node.number != number));
    }

    /// Counts the lookup that comes with the answer to a `link`.
    pub(crate) fn enter_again(&mut self, number: INodeNo) {
        let Some(node) = self.get_mut(number) else { return };
        node.lookups += 1;
        if let Naming::Other(file) = &mut node.naming {
            file.only_name = None;
        }
    }

    /// Counts a rename on this machine that may move a node, as it begins or ends.
    pub(crate) fn count_renames(&mut self, number: INodeNo, change: i32) {
        if let Some(dir) = self.directory_mut(number) {
            dir.renames = dir.renames.saturating_add_signed(change);
        }
    }

    /// Whether this machine has moved a directory since `time`, or may be moving it.
    pub(crate) fn may_have_renamed(&self, number: INodeNo, time: Instant) -> bool {
        let dir = self.get(number).and_then(NodeRecord::directory);
        dir.is_some_and(|dir| dir.renames > 0 || dir.was_renamed_since(time))
    }

    /// Follows a rename on this machine, after which the kernel moves the node that it had found.
    pub(crate) fn note_rename(&mut self, number: INodeNo, to: &Place) {
        self.count_naming(to);
        let Some(node) = self.get_mut(number) else { return };
        match &mut node.naming {
            Naming::Directory(dir) => {
                dir.renamed_at = Some(Instant::now());
                self.put(number, to);
            }
            Naming::Root => {}
            Naming::Other(file) => file.only_name = file.only_name.map(|_| hash_of(to)),
        }
    }

    /// Follows the removal or replacement of a name on this machine. The kernel takes a link from the node that
    /// it had found there, even if another machine has since moved that inode away.
    pub(crate) fn note_removal(&mut self, number: INodeNo) {
        let Some(node) = self.get_mut(number) else { return };
        match &mut node.naming {
            // The kernel marks the node dead, and looks nothing up in that directory node again.
            Naming::Directory(_) => node.is_retired = true,
            Naming::Root => {}
            Naming::Other(file) => file.links.end_unlink(),
        }
    }

    /// Counts an open of a directory, unless another of its nodes is open.
    pub(crate) fn open_directory(&mut self, number: INodeNo) -> bool {
        let may_open = !self.is_open_as_other(number);
        self.directory_mut(number).into_iter().for_each(|dir| dir.opens += u32::from(may_open));
        may_open
    }

    fn is_open_as_other(&self, number: INodeNo) -> bool {
        let is_open = |node: &NodeRecord| node.directory().is_some_and(|dir| dir.opens > 0);
        self.of(self.inode(number)).iter().any(|node| node.number != number && is_open(node))
    }

    pub(crate) fn is_open_directory(&self, number: INodeNo) -> bool {
        self.get(number).and_then(NodeRecord::directory).is_some_and(|dir| dir.opens > 0)
    }

    /// Whether more than one lookup may be given this node.
    pub(crate) fn is_shared(&self, number: INodeNo) -> bool {
        self.get(number).is_some_and(|node| !node.is_retired)
    }

    pub(crate) fn close_directory(&mut self, number: INodeNo) {
        self.directory_mut(number).into_iter().for_each(|dir| dir.opens = dir.opens.saturating_sub(1));
    }

    /// A directory's node and those above it, each with its name, as the kernel has them. It ends after [`LEVELS_MAX`].
    pub(crate) fn path_up(&self, from: INodeNo) -> impl Iterator<Item = (INodeNo, &Place)> {
        let step = |node| Some((node, &self.get(node)?.directory()?.place));
        // A move that was never confirmed can leave a loop here.
        let limit = self.by_inode.len().min(LEVELS_MAX);
        std::iter::successors(step(from), move |(_, below)| step(below.node)).take(limit)
    }

    /// The names from the top of the mount down to this one, as the kernel has them. Gives nothing if a move has left them
    /// in doubt, or they are too many.
    pub(crate) fn path_to(&self, place: &Place) -> Option<Vec<Name>> {
        let (mut names, mut top) = (vec![place.name.clone()], place.node);
        for (node, above) in self.path_up(place.node) {
            self.get(node)?.directory().filter(|dir| dir.moving_to.is_none())?;
            names.push(above.name.clone());
            top = above.node;
        }
        names.reverse();
        (top == INodeNo::ROOT).then_some(names)
    }

    /// Gives nothing for a directory.
    pub(crate) fn link_count(&mut self, number: INodeNo) -> Option<&mut LinkCount> {
        let Naming::Other(file) = &mut self.get_mut(number)?.naming else { return None };
        Some(&mut file.links)
    }

    pub(crate) fn database_name(&self, number: INodeNo) -> Option<&Place> {
        let Naming::Other(file) = &self.get(number)?.naming else { return None };
        file.database_name.as_deref()
    }

    /// Whether the kernel may have this inode under this name now.
    pub(crate) fn may_have_at(&self, inode: InodeId, place: &Place) -> bool {
        self.of(inode).iter().filter(|node| !node.is_retired).any(|node| match &node.naming {
            Naming::Directory(dir) => dir.moving_to.is_some() || dir.place == *place,
            Naming::Root => false,
            Naming::Other(file) => file.only_name.is_none_or(|name| name == hash_of(place)),
        })
    }

    fn directory_mut(&mut self, number: INodeNo) -> Option<&mut Directory> {
        let Naming::Directory(dir) = &mut self.get_mut(number)?.naming else { return None };
        Some(dir)
    }
}

fn hash_of(place: &Place) -> u64 {
    static HASHER: LazyLock<KeyedHasher> = LazyLock::new(KeyedHasher::default);
    HASHER.hash_one((place.dir, &place.name))
}

impl Naming {
    fn new(inode: InodeId, place: &Place) -> Self {
        if !inode.is_directory() {
            return Self::Other(File {
                links: LinkCount::new(),
                only_name: Some(hash_of(place)),
                database_name: None,
            });
        }
        Self::Directory(Directory {
            place: place.clone(),
            moving_to: None,
            was_refused_in_vain: false,
            renamed_at: None,
            renames: 0,
            opens: 0,
        })
    }
}

impl NodeRecord {
    fn directory(&self) -> Option<&Directory> {
        let Naming::Directory(dir) = &self.naming else { return None };
        Some(dir)
    }
}

impl Directory {
    /// The kernel needs no lock to give a node another name under the same parent.
    fn needs_move(&self, to: &Place) -> bool {
        self.moving_to.is_some() || self.place.node != to.node
    }

    fn was_renamed_since(&self, time: Instant) -> bool {
        self.renamed_at.is_some_and(|at| at >= time)
    }
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::SetId;

    use super::*;

    fn at(parent: INodeNo, name: &'static str) -> Place {
        Place { dir: InodeId(parent.0), node: parent, name: name.into() }
    }

    fn enter(nodes: &mut NodeTable, place: &Place, inode: InodeId) -> (INodeNo, bool) {
        nodes.enter(&Found { may_move: true, ..Found::plain(place, inode, Instant::now()) })
    }

    #[test]
    fn a_directorys_alias_takes_over_only_if_its_caller_may_keep_it() {
        for may_keep in [false, true] {
            let (mut nodes, dir) = (NodeTable::default(), InodeId::new(7, SetId(0), true));
            let (first, _) = enter(&mut nodes, &at(INodeNo::ROOT, "job"), dir);
            let new = at(INodeNo(9), "job");
            let (alias, _) = nodes.enter(&Found { may_keep, ..Found::plain(&new, dir, Instant::now()) });
            assert_ne!(alias, first);
            assert_eq!(enter(&mut nodes, &new, dir), if may_keep { (alias, false) } else { (first, true) });
        }
    }

    #[test]
    fn a_private_node_leaves_the_inodes_own_number_to_the_next_lookup() {
        let (mut nodes, file) = (NodeTable::default(), InodeId::new(7, SetId(0), false));
        let place = at(INodeNo::ROOT, "target");
        let (private, _) =
            nodes.enter(&Found { is_private: true, ..Found::plain(&place, file, Instant::now()) });
        assert_ne!(private.0, file.0);
        assert_eq!(enter(&mut nodes, &place, file).0.0, file.0);
    }

    #[test]
    fn a_directory_is_never_moved_beneath_itself() {
        let (mut nodes, [outer, inner]) =
            (NodeTable::default(), [7, 8].map(|id| InodeId::new(id, SetId(0), true)));
        let (above, _) = enter(&mut nodes, &at(INodeNo::ROOT, "outer"), outer);
        let (below, _) = enter(&mut nodes, &at(above, "inner"), inner);
        let (alias, is_moving) = enter(&mut nodes, &at(below, "outer"), outer);
        assert!(alias != above && !is_moving);
        assert_eq!(nodes.inode(alias), outer);
    }

    #[test]
    fn no_walk_up_a_tree_grows_with_its_depth() {
        let (mut nodes, mut chain) = (NodeTable::default(), vec![INodeNo::ROOT]);
        for level in 0..3 * LEVELS_MAX {
            let dir = InodeId::new(7 + level as u64, SetId(0), true);
            chain.push(enter(&mut nodes, &at(chain[level], "d"), dir).0);
        }
        assert_eq!(nodes.path_up(chain[3 * LEVELS_MAX]).count(), LEVELS_MAX);
        assert!(nodes.path_to(&at(chain[3 * LEVELS_MAX], "x")).is_none());
        assert!(nodes.path_to(&at(chain[LEVELS_MAX], "x")).is_some());
    }

    #[test]
    fn a_node_lasts_until_the_kernel_has_forgotten_every_lookup() {
        let (mut nodes, dir) = (NodeTable::default(), InodeId::new(7, SetId(0), true));
        // The kernel may not be asked to move the node, so the second parent gets an alias.
        let [plain, alias, again] = [3, 5, 5]
            .map(|parent| nodes.enter(&Found::plain(&at(INodeNo(parent), "a"), dir, Instant::now())).0);
        assert!(plain != alias && alias == again);
        assert_eq!([plain, alias, alias].map(|node| nodes.forget(node, 1).is_some()), [true, false, true]);
        assert!(nodes.by_inode.is_empty() && nodes.aliases.is_empty());
    }
}
