//! Between names and inodes, for commands that have no mount.

use sixfold_client::Client;
use sixfold_proto::op::Listed;
use sixfold_proto::{InodeId, Result};

/// Every entry of a directory.
pub(crate) async fn list_all(client: &Client, dir: InodeId) -> Result<Vec<Listed>> {
    let mut entries = Vec::<Listed>::new();
    loop {
        let page = client.list(dir, entries.last().map_or(0, |last| last.position)).await?;
        if page.is_empty() {
            return Ok(entries);
        }
        entries.extend(page);
    }
}
