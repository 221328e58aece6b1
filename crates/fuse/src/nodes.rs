//! The numbers by which the kernel knows inodes.
//!
//! A node's number is normally its inode's id. But the kernel keeps a directory in one place only. Told
//! that it is somewhere else, because another machine has moved it, the kernel *tries* for its rename
//! lock, and fails the call with `ESTALE` if any rename here holds that, even the call itself.
//!
//! So a directory that turns up under a new name gets an **alias**, and the kernel takes it for another
//! directory. `stat` still shows the true number, provided that the kernel does not keep the attributes
//! that came with an alias.
//!
//! An alias also keeps the kernel from skipping a rename, as `trails` explains. A file gets one only for that.

use fuser::INodeNo;
use rustc_hash::FxHashMap;
use sixfold_proto::InodeId;
use sixfold_proto::item::Name;

/// Far above any inode's id.
const ALIAS_MIN: u64 = 1 << 63;

/// A name in a directory, as the kernel sees it.
pub(crate) type Dentry = (INodeNo, Name);

/// The directories and aliases that the kernel remembers.
#[derive(Default)]
pub(crate) struct Nodes {
    nodes: FxHashMap<INodeNo, Node>,
    dentries: FxHashMap<Dentry, INodeNo>,
    aliases_made: u64,
}

struct Node {
    inode: InodeId,
    dentry: Dentry,
    /// How often the kernel has been given the node, less what it has forgotten.
    lookups: u64,
}

impl Nodes {
    pub(crate) fn inode(&self, number: INodeNo) -> InodeId {
        self.nodes.get(&number).map_or(InodeId(number.0), |node| node.inode)
    }

    /// The number to give the kernel for a name that leads to `inode`.
    pub(crate) fn enter(&mut self, dentry: Dentry, inode: InodeId) -> INodeNo {
        let (plain, before) = (INodeNo(inode.0), self.dentries.remove(&dentry));
        if !inode.is_directory() {
            return plain;
        }
        let number = match (before, self.nodes.get(&plain)) {
            (Some(number), _) if self.inode(number) == inode => number,
            (_, Some(elsewhere)) if elsewhere.dentry != dentry => self.new_alias(),
            _ => plain,
        };
        self.count_lookup(number, dentry, inode)
    }

    /// An alias for a file that the caller has just seen under another name, which it no longer has.
    pub(crate) fn enter_moved_file(&mut self, dentry: Dentry, inode: InodeId) -> INodeNo {
        let known = self.dentries.get(&dentry).copied().filter(|&number| self.inode(number) == inode);
        let number = known.unwrap_or_else(|| self.new_alias());
        self.count_lookup(number, dentry, inode)
    }

    /// Follows a rename on this machine, after which the kernel moves its own nodes.
    pub(crate) fn rename(&mut self, from: Dentry, to: Dentry, exchange: bool) {
        let (moved, other) = (self.dentries.remove(&from), self.dentries.remove(&to));
        for (number, dentry) in [(moved, to), (other.filter(|_| exchange), from)] {
            if let Some(number) = number
                && let Some(node) = self.remove(number)
            {
                self.insert(number, Node { dentry, ..node });
            }
        }
    }

    pub(crate) fn forget(&mut self, number: INodeNo, lookups: u64) {
        match self.nodes.get_mut(&number) {
            Some(node) if node.lookups > lookups => node.lookups -= lookups,
            _ => _ = self.remove(number),
        }
    }

    fn new_alias(&mut self) -> INodeNo {
        self.aliases_made += 1;
        INodeNo(ALIAS_MIN + self.aliases_made)
    }

    fn count_lookup(&mut self, number: INodeNo, dentry: Dentry, inode: InodeId) -> INodeNo {
        let lookups = self.remove(number).map_or(0, |node| node.lookups) + 1;
        self.insert(number, Node { inode, dentry, lookups });
        number
    }

    fn insert(&mut self, number: INodeNo, node: Node) {
        self.dentries.insert(node.dentry.clone(), number);
        self.nodes.insert(number, node);
    }

    fn remove(&mut self, number: INodeNo) -> Option<Node> {
        let node = self.nodes.remove(&number)?;
        if self.dentries.get(&node.dentry) == Some(&number) {
            self.dentries.remove(&node.dentry);
        }
        Some(node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIR: InodeId = InodeId(101);
    const PLAIN: INodeNo = INodeNo(DIR.0);

    fn at(parent: u64, name: &'static str) -> Dentry {
        (INodeNo(parent), name.into())
    }

    #[test]
    fn only_a_move_by_another_machine_makes_an_alias() {
        let mut nodes = Nodes::default();
        assert_eq!(nodes.enter(at(3, "a"), DIR), PLAIN);
        nodes.rename(at(5, "c"), at(3, "a"), true);
        assert_eq!(nodes.enter(at(5, "c"), DIR), PLAIN);

        let alias = nodes.enter(at(5, "b"), DIR);
        assert_ne!(alias, PLAIN);
        assert_eq!(nodes.inode(alias), DIR);
        nodes.rename(at(5, "b"), at(9, "d"), false);
        assert_eq!(nodes.enter(at(9, "d"), DIR), alias);
    }

    #[test]
    fn a_node_lasts_until_the_kernel_has_forgotten_every_lookup() {
        let mut nodes = Nodes::default();
        let [_, alias, _] = [3, 5, 5].map(|parent| nodes.enter(at(parent, "a"), DIR));
        nodes.forget(PLAIN, 1);
        nodes.forget(alias, 1);
        assert_eq!(nodes.inode(alias), DIR);
        nodes.forget(alias, 1);
        assert!(nodes.nodes.is_empty() && nodes.dentries.is_empty());
    }
}
