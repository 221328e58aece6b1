//! The numbers of the nodes whose contents never change.

use fuser::INodeNo;

/// The node of `.snapshots`. Those of the snapshots' files lie above it, far beyond any alias.
pub(crate) const FOLDER: INodeNo = INodeNo(0b11 << 62);

/// Whether a node is `.snapshots`, is in it, or is a sealed file's.
pub(crate) fn is_frozen(node: INodeNo) -> bool {
    node.0 >= FOLDER.0
}
