//! The kernel's inodes, which FUSE calls nodes, and which of them a lookup is answered with.
//!
//! An inode normally has one node, whose number is the inode's id. The page cache, a FIFO's pipe and the locks on a
//! directory all belong to the node, so programs need to share it. A lookup gets a second node, an **alias**, only
//! where the first would make the kernel give a wrong answer:
//!
//! - The lookup is for the target of a rename whose source has the first node, so the kernel would skip the rename.
//! - The inode is a directory that another machine has given a new parent, and the kernel cannot follow. To move a
//!   node the kernel *tries* for its rename lock and the old parent's lock, and fails the call with `ESTALE` if any
//!   thread holds one (`__d_unalias`).
//!
//! If the kernel has a name already, any answer but that name's node makes the kernel drop the name, show it as deleted
//! in `/proc`, and detach every mount beneath it (`d_invalidate`). So an alias is given for a name only after another
//! machine has moved something. A directory's first node stays the one that lookups are offered, so that its users
//! follow the move at the next lookup. The alias takes over only if a program may be keeping it.

use std::hash::BuildHasher;
use std::sync::LazyLock;
use std::time::Instant;

use fuser::INodeNo;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::{HashMap, KeyedHasher};

use super::history::{Context, Lookup};
use super::link_count::LinkCount;
use crate::ops::{Place, is_database_name};

/// Far above any inode's id.
const ALIAS_MIN: u64 = InodeId::END.0;

/// The nodes that the kernel remembers, other than the root.
#[derive(Default)]
pub(super) struct Nodes {
    /// The first that is not retired is the one that lookups are offered.
    by_inode: HashMap<InodeId, Vec<Node>>,
    aliases: HashMap<INodeNo, InodeId>,
    aliases_made: u64,
    /// By the hash of a name, the directory's node that was put there last.
    directories: HashMap<u64, INodeNo>,
}

struct Node {
    number: INodeNo,
    /// How often the kernel has been given the node, less what it has forgotten.
    lookups: u64,
    /// No lookup gets this node again. It lasts while the threads that have it do.
    is_retired: bool,
    /// The name under which a hidden thread has this node, and may be renaming it.
    hidden_at: Option<Box<Place>>,
    /// It has had that name under two nodes of the directory, so no one lock has kept its renames apart.
    is_hidden_twice: bool,
    kind: NodeKind,
}

enum NodeKind {
    Directory(Directory),
    Other(File),
}

struct File {
    links: LinkCount,
    /// A hash of the only name under which the kernel has had this node. It is `None` once there has been a second.
    only_name: Option<u64>,
    /// The last name under which the node was found, of those that a database's journal or shared memory could have.
    database_name: Option<Box<Place>>,
}

struct Directory {
    /// Where the kernel last had the directory for certain.
    place: Place,
    /// The kernel has since been asked to move the directory to another parent, and may have done so.
    may_have_moved: bool,
    /// The refresher has failed to move the node away from `place`.
    is_stranded: bool,
    /// When this machine last renamed the directory. A lookup that began earlier is no news of its place.
    renamed_at: Option<Instant>,
    /// When the kernel last handed back a lookup of the node.
    forgotten_at: Option<Instant>,
    opens: u32,
}

/// A lookup's answer, for which a node is needed.
pub(super) struct Found<'a> {
    pub(super) place: &'a Place,
    pub(super) inode: InodeId,
    pub(super) began: Instant,
    pub(super) context: &'a Context,
    /// A node that the kernel wrongly has above the other directory of this rename.
    pub(super) false_ancestor: Option<INodeNo>,
    /// The kernel may be asked to move a directory's node here from another parent.
    pub(super) may_move: bool,
    /// The caller may keep a directory's node, as its working directory or as a mount point.
    pub(super) may_keep: bool,
    /// The node must be a new one, which no later lookup gets.
    pub(super) is_private: bool,
}

impl<'a> Found<'a> {
    /// An answer that puts no condition on the node.
    pub(super) fn plain(place: &'a Place, inode: InodeId, began: Instant, context: &'a Context) -> Self {
        Self {
            place,
            inode,
            began,
            context,
            false_ancestor: None,
            may_move: false,
            may_keep: false,
            is_private: false,
        }
    }
}

impl Nodes {
    pub(super) fn inode(&self, number: INodeNo) -> InodeId {
        self.aliases.get(&number).copied().unwrap_or(InodeId(number.0))
    }

    /// Chooses the node for a name and counts the lookup. Also says whether that asks the kernel to move the
    /// node from another parent, which must then be [confirmed](Self::confirm_move).
    pub(super) fn enter(&mut self, found: &Found) -> (INodeNo, bool) {
        let number = self.choose(found).filter(|_| !found.is_private).unwrap_or_else(|| self.add(found));
        if found.may_keep && !self.is_open_as_other(number) {
            self.prefer(number);
        }
        let node = self.get_mut(number).expect("the node was just chosen or added");
        node.is_retired = found.is_private;
        node.lookups += 1;
        if found.context.is_hidden {
            let earlier = node.hidden_at.replace(Box::new(found.place.clone()));
            node.is_hidden_twice |= earlier.is_some_and(|earlier| *earlier != *found.place);
        }
        let dir = match &mut node.kind {
            NodeKind::Directory(dir) => dir,
            NodeKind::Other(file) => {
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
        dir.may_have_moved = dir.needs_move(found.place);
        let is_moving = dir.may_have_moved;
        if !is_moving {
            self.put(number, found.place);
        }
        (number, is_moving)
    }

    /// Notes that the kernel has a directory's node at this place for certain.
    fn put(&mut self, number: INodeNo, place: &Place) {
        self.unlist(number);
        let Some(dir) = self.directory_mut(number) else { return };
        (dir.place, dir.may_have_moved, dir.is_stranded) = (place.clone(), false, false);
        self.directories.insert(hash_of(place), number);
    }

    fn unlist(&mut self, number: INodeNo) {
        let name = self.get(number).and_then(Node::directory).map(|dir| hash_of(&dir.place));
        name.filter(|name| self.directories.get(name) == Some(&number))
            .inspect(|name| _ = self.directories.remove(name));
    }

    pub(super) fn directory_at(&self, place: &Place) -> Option<INodeNo> {
        let number = *self.directories.get(&hash_of(place))?;
        (self.place_to_follow_from(number) == Some(place)).then_some(number)
    }

    pub(super) fn note_dropped(&mut self, place: &Place) {
        self.directories.remove(&hash_of(place));
    }

    /// Where the kernel has a directory's node, if a lookup of the directory elsewhere may move that node.
    pub(super) fn place_to_follow_from(&self, number: INodeNo) -> Option<&Place> {
        let first = self.of(self.inode(number)).iter().find(|node| !node.is_retired)?;
        first.directory().filter(|dir| first.number == number && !dir.is_stranded).map(|dir| &dir.place)
    }

    pub(super) fn note_tried(&mut self, number: INodeNo, from: &Place) {
        self.directory_mut(number).into_iter().for_each(|dir| dir.is_stranded |= dir.place == *from);
    }

    fn choose(
        &self,
        Found { place, inode, began, context, false_ancestor, may_move, .. }: &Found,
    ) -> Option<INodeNo> {
        // A name is the same under every node of its directory, and a rename from it to itself does nothing.
        let is_other = |other: &Place| (other.dir, &other.name) != (place.dir, &place.name);
        let may_be_source =
            |node: &Node| context.is_hidden && node.hidden_at.as_deref().is_some_and(is_other);
        let is_usable =
            |node: &&Node| !node.is_retired && !may_be_source(node) && *false_ancestor != Some(node.number);
        let mut usable = self.of(*inode).iter().filter(is_usable);
        // The kernel refuses to move a node beneath itself, with `ELOOP`.
        let can_move =
            |node: &Node| *may_move && self.path_up(place.node).all(|(above, _)| above != node.number);
        let fits = |node: &Node| {
            node.directory().is_none_or(|dir| dir.was_renamed_since(*began) || !dir.needs_move(place))
        };
        let first = usable.next().filter(|node| fits(node) || can_move(node));
        first.or_else(|| usable.find(|node| fits(node))).map(|node| node.number)
    }

    /// Whether the kernel may have the node that lookups of this directory are offered under another parent.
    pub(super) fn needs_move(&self, inode: InodeId, place: &Place) -> bool {
        let first = self.of(inode).iter().find(|node| !node.is_retired);
        first.and_then(Node::directory).is_some_and(|dir| dir.needs_move(place))
    }

    /// Makes this the node that lookups are offered.
    pub(super) fn prefer(&mut self, number: INodeNo) {
        let nodes = self.by_inode.get_mut(&self.inode(number));
        nodes.into_iter().for_each(|nodes| nodes.sort_by_key(|node| node.number != number));
    }

    fn add(&mut self, &Found { place, inode, .. }: &Found) -> INodeNo {
        let nodes = self.by_inode.entry(inode).or_insert_with(|| Vec::with_capacity(1));
        let mut number = INodeNo(inode.0);
        if !nodes.is_empty() {
            self.aliases_made += 1;
            number = INodeNo(ALIAS_MIN + self.aliases_made);
            self.aliases.insert(number, inode);
        }
        let kind = if inode.is_directory() {
            NodeKind::Directory(Directory {
                place: place.clone(),
                may_have_moved: false,
                is_stranded: false,
                renamed_at: None,
                forgotten_at: None,
                opens: 0,
            })
        } else {
            NodeKind::Other(File {
                links: LinkCount::new(),
                only_name: Some(hash_of(place)),
                database_name: None,
            })
        };
        nodes.push(Node {
            number,
            lookups: 0,
            is_retired: false,
            hidden_at: None,
            is_hidden_twice: false,
            kind,
        });
        number
    }

    /// Counts the lookup that comes with the answer to a `link`.
    pub(super) fn enter_again(&mut self, number: INodeNo) {
        let Some(node) = self.get_mut(number) else { return };
        node.lookups += 1;
        if let NodeKind::Other(file) = &mut node.kind {
            file.only_name = None;
        }
    }

    /// Counts a lookup of a node by its number, and returns whether there is such a node.
    pub(super) fn enter_by_number(&mut self, number: INodeNo) -> bool {
        self.get_mut(number).map(|node| node.lookups += 1).is_some()
    }

    /// Returns whether that was the node's last lookup.
    pub(super) fn forget(&mut self, number: INodeNo, lookups: u64) -> bool {
        let inode = self.inode(number);
        let Some(node) = self.get_mut(number) else { return true };
        node.lookups = node.lookups.saturating_sub(lookups);
        if node.lookups > 0 {
            self.directory_mut(number).into_iter().for_each(|dir| dir.forgotten_at = Some(Instant::now()));
            return false;
        }
        self.unlist(number);
        self.aliases.remove(&number);
        let nodes = self.by_inode.entry(inode).or_default();
        nodes.retain(|node| node.number != number);
        if nodes.is_empty() {
            self.by_inode.remove(&inode);
        }
        true
    }

    /// Whether the kernel has handed back a lookup of this directory's node since then.
    pub(super) fn was_handed_back(&self, number: INodeNo, since: Instant) -> bool {
        let dir = self.get(number).and_then(Node::directory);
        dir.is_none_or(|dir| dir.forgotten_at.is_some_and(|at| at >= since))
    }

    pub(super) fn confirm_move(&mut self, Lookup { place, node, .. }: Lookup) {
        self.put(node, &place);
    }

    /// Follows a rename on this machine, after which the kernel moves the node that it had found.
    pub(super) fn note_rename(&mut self, number: INodeNo, from: &Place, to: &Place) {
        let Some(node) = self.get_mut(number) else { return };
        node.unhide(from);
        match &mut node.kind {
            NodeKind::Directory(dir) => {
                dir.renamed_at = Some(Instant::now());
                self.put(number, to);
            }
            NodeKind::Other(file) => file.only_name = file.only_name.map(|_| hash_of(to)),
        }
    }

    /// Follows the removal or replacement of a name on this machine. The kernel takes a link from the node that
    /// it had found there, even if another machine has since moved that inode away.
    pub(super) fn note_removal(&mut self, number: INodeNo, place: &Place) {
        let Some(node) = self.get_mut(number) else { return };
        node.unhide(place);
        match &mut node.kind {
            // The kernel marks the node dead, and looks nothing up in that directory node again.
            NodeKind::Directory(_) => node.is_retired = true,
            NodeKind::Other(file) => file.links.end_unlink(),
        }
    }

    /// Counts an open of a directory, unless another of its nodes is open.
    pub(super) fn open_directory(&mut self, number: INodeNo) -> bool {
        let may_open = !self.is_open_as_other(number);
        self.directory_mut(number).into_iter().for_each(|dir| dir.opens += u32::from(may_open));
        may_open
    }

    fn is_open_as_other(&self, number: INodeNo) -> bool {
        let is_open = |node: &Node| node.directory().is_some_and(|dir| dir.opens > 0);
        self.of(self.inode(number)).iter().any(|node| node.number != number && is_open(node))
    }

    pub(super) fn is_open_directory(&self, number: INodeNo) -> bool {
        self.get(number).and_then(Node::directory).is_some_and(|dir| dir.opens > 0)
    }

    /// Whether more than one lookup may be given this node.
    pub(super) fn is_shared(&self, number: INodeNo) -> bool {
        self.get(number).is_some_and(|node| !node.is_retired)
    }

    pub(super) fn close_directory(&mut self, number: INodeNo) {
        self.directory_mut(number).into_iter().for_each(|dir| dir.opens = dir.opens.saturating_sub(1));
    }

    /// A directory's node and those above it, each with its name, as the kernel has them.
    pub(super) fn path_up(&self, from: INodeNo) -> impl Iterator<Item = (INodeNo, &Place)> {
        let step = |node| Some((node, &self.get(node)?.directory()?.place));
        // The limit ends a loop, which a move that was never confirmed can leave here.
        std::iter::successors(step(from), move |(_, below)| step(below.node)).take(self.by_inode.len())
    }

    /// A name's path from the top of the volume as the kernel has it, unless a move has left that in doubt.
    pub(super) fn path_to(&self, place: &Place) -> Option<Vec<u8>> {
        let (mut path, mut top) = ([b"/", &place.name[..]].concat(), place.node);
        for (node, above) in self.path_up(place.node) {
            self.get(node)?.directory().filter(|dir| !dir.may_have_moved)?;
            (path, top) = ([b"/", &above.name[..], &path].concat(), above.node);
        }
        (top == INodeNo::ROOT).then_some(path)
    }

    /// Gives nothing for a directory.
    pub(super) fn link_count(&mut self, number: INodeNo) -> Option<&mut LinkCount> {
        let NodeKind::Other(file) = &mut self.get_mut(number)?.kind else { return None };
        Some(&mut file.links)
    }

    pub(super) fn database_name(&self, number: INodeNo) -> Option<&Place> {
        let NodeKind::Other(file) = &self.get(number)?.kind else { return None };
        file.database_name.as_deref()
    }

    /// Whether the kernel may have this inode under this name now.
    pub(super) fn may_have_at(&self, inode: InodeId, place: &Place) -> bool {
        self.of(inode).iter().filter(|node| !node.is_retired).any(|node| match &node.kind {
            NodeKind::Directory(dir) => dir.may_have_moved || dir.place == *place,
            NodeKind::Other(file) => file.only_name.is_none_or(|name| name == hash_of(place)),
        })
    }

    fn of(&self, inode: InodeId) -> &[Node] {
        self.by_inode.get(&inode).map_or(&[], Vec::as_slice)
    }

    fn get(&self, number: INodeNo) -> Option<&Node> {
        self.of(self.inode(number)).iter().find(|node| node.number == number)
    }

    fn get_mut(&mut self, number: INodeNo) -> Option<&mut Node> {
        self.by_inode.get_mut(&self.inode(number))?.iter_mut().find(|node| node.number == number)
    }

    fn directory_mut(&mut self, number: INodeNo) -> Option<&mut Directory> {
        let NodeKind::Directory(dir) = &mut self.get_mut(number)?.kind else { return None };
        Some(dir)
    }
}

fn hash_of(place: &Place) -> u64 {
    static HASHER: LazyLock<KeyedHasher> = LazyLock::new(KeyedHasher::default);
    HASHER.hash_one((place.dir, &place.name))
}

impl Node {
    /// Notes that a call which has the directory's lock has taken this name from the node.
    fn unhide(&mut self, place: &Place) {
        self.hidden_at.take_if(|name| **name == *place && !self.is_hidden_twice);
    }

    fn directory(&self) -> Option<&Directory> {
        let NodeKind::Directory(dir) = &self.kind else { return None };
        Some(dir)
    }
}

impl Directory {
    /// The kernel needs no lock to give a node another name under the same parent.
    fn needs_move(&self, to: &Place) -> bool {
        self.may_have_moved || self.place.node != to.node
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

    fn enter(nodes: &mut Nodes, place: &Place, inode: InodeId, context: &Context) -> (INodeNo, bool) {
        nodes.enter(&Found { may_move: true, ..Found::plain(place, inode, Instant::now(), context) })
    }

    fn ordinary() -> Context {
        Context::default()
    }

    #[test]
    fn a_hidden_thread_never_gets_one_node_under_two_names() {
        let (mut nodes, file) = (Nodes::default(), InodeId::new(7, SetId(0), false));
        let [a, b] = ["a", "b"].map(|name| at(INodeNo::ROOT, name));
        let hidden = Context { is_hidden: true, ..Context::default() };
        let first = enter(&mut nodes, &a, file, &hidden);
        assert_eq!(enter(&mut nodes, &b, file, &ordinary()), first);
        let second = enter(&mut nodes, &b, file, &hidden);
        assert_ne!(second, first);
        assert_eq!([&a, &b].map(|name| enter(&mut nodes, name, file, &hidden)), [first, second]);
    }

    #[test]
    fn a_directorys_alias_takes_over_only_if_its_caller_may_keep_it() {
        for may_keep in [false, true] {
            let (mut nodes, dir, context) = (Nodes::default(), InodeId::new(7, SetId(0), true), ordinary());
            let (first, _) = enter(&mut nodes, &at(INodeNo::ROOT, "job"), dir, &context);
            let new = at(INodeNo(9), "job");
            let (alias, _) =
                nodes.enter(&Found { may_keep, ..Found::plain(&new, dir, Instant::now(), &context) });
            assert_ne!(alias, first);
            assert_eq!(
                enter(&mut nodes, &new, dir, &context),
                if may_keep { (alias, false) } else { (first, true) }
            );
        }
    }

    #[test]
    fn a_directory_is_never_moved_beneath_itself() {
        let (mut nodes, [outer, inner]) =
            (Nodes::default(), [7, 8].map(|id| InodeId::new(id, SetId(0), true)));
        let (above, _) = enter(&mut nodes, &at(INodeNo::ROOT, "outer"), outer, &ordinary());
        let (below, _) = enter(&mut nodes, &at(above, "inner"), inner, &ordinary());
        let (alias, is_moving) = enter(&mut nodes, &at(below, "outer"), outer, &ordinary());
        assert!(alias != above && !is_moving);
        assert_eq!(nodes.inode(alias), outer);
    }

    #[test]
    fn a_node_lasts_until_the_kernel_has_forgotten_every_lookup() {
        let (mut nodes, dir) = (Nodes::default(), InodeId::new(7, SetId(0), true));
        // The kernel may not be asked to move the node, so the second parent gets an alias.
        let [plain, alias, again] = [3, 5, 5].map(|parent| {
            nodes.enter(&Found::plain(&at(INodeNo(parent), "a"), dir, Instant::now(), &ordinary())).0
        });
        assert!(plain != alias && alias == again);
        assert_eq!([plain, alias, alias].map(|node| nodes.forget(node, 1)), [true, false, true]);
        assert!(nodes.by_inode.is_empty() && nodes.aliases.is_empty());
    }
}
