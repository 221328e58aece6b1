//! Limits on the bytes and files of a tree. `docs/design/quotas.md` has the rules.
//!
//! Such a tree is a **project**, and each of its inodes has the project's id. The stores count by those ids, and one
//! server, the [`Warden`], adds the counts up and says which projects may not grow.

mod accounts;
mod labels;
mod warden;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use sixfold_protocol::id::ProjectId;
use sixfold_protocol::timing::OUTAGE_GRACE;
use sixfold_protocol::{InodeId, LogError, wire};

use self::accounts::Accounts;
pub(crate) use self::labels::awaits_label;
pub use self::warden::Warden;
use crate::ops::{EditQuotas, Label, Operation, ReadQuotas, ReadQuotasOfDeleted};
pub use crate::ops::{Order, Project, Quotas, Report, Stage, UNLIMITED};
use crate::{Capacity, Client, Error, Result, tree};

const NEWS_POLL: Duration = Duration::from_millis(20);

/// Carries an order out, and reports on its quota. It fails with [`Error::NotFound`] if there is none.
pub async fn obey(client: &Client, dir: InodeId, order: Order) -> Result<Report> {
    let (mut quotas, within) = (read(client).await?, client.project_of(dir).await?);
    let own = quotas.at(dir).ok_or(Error::NotFound);
    let id = match order {
        Order::Show => own.map_or(within, |(id, _)| id),
        Order::Next(after) => *quotas.projects.keys().find(|id| **id > after).ok_or(Error::NotFound)?,
        Order::Limit { .. } if !dir.is_directory() => return Err(Error::NotDirectory),
        Order::Limit { bytes, files } => {
            quotas = on_list(client, EditQuotas::Limit { top: dir, parent: within, bytes, files }).await?;
            let (id, project) = quotas.at(dir).ok_or(Error::NotFound)?;
            if project.stage == Stage::Counting {
                // This also wakes the warden. An empty tree need not wait for it, while it goes through a large one.
                client.apply_with_pause(dir, Label(id)).await?;
                if client.list(dir, 0).await?.is_empty() {
                    quotas = advance(client, id, project.stage, Some(Stage::Counted)).await?;
                }
            }
            id
        }
        Order::Recount | Order::Remove => {
            let (id, project) = own?;
            let stage = if order == Order::Remove { Stage::Ending } else { Stage::Counting };
            quotas = advance(client, id, project.stage, Some(stage)).await?;
            id
        }
    };
    let (project, deadline) =
        (*quotas.projects.get(&id).ok_or(Error::NotFound)?, client.now() + OUTAGE_GRACE);
    while matches!(order, Order::Limit { .. })
        && !client.knows_quotas(dir.set(), quotas.edition)
        && client.now() < deadline
    {
        client.sleep(NEWS_POLL).await;
    }
    let (bytes, files) = Accounts::fetch(client, quotas).await?.taken_by(id);
    Ok(Report { id, project, bytes, files, path: tree::path_of(client, project.top).await })
}

/// What `df` shows at an inode: the volume, as far as the quotas around the inode allow.
pub async fn space_at(client: &Client, inode: InodeId) -> Result<Capacity> {
    let volume = client.space().await?;
    if !client.has_quotas() {
        return Ok(volume);
    }
    match client.project_of(inode).await {
        Ok(ProjectId(0)) | Err(Error::Gone(_)) => Ok(volume),
        project => Ok(Accounts::fetch(client, read(client).await?).await?.narrow(volume, project?)),
    }
}

pub(crate) async fn read(client: &Client) -> Result<Quotas> {
    on_list(client, ReadQuotas).await
}

/// The last limits of each tree that has a quota, or had one when it was deleted, by its top.
pub(crate) async fn last_limits(client: &Client) -> Result<BTreeMap<InodeId, Project>> {
    let (live, deleted) = (read(client).await?, on_list(client, ReadQuotasOfDeleted).await?);
    let all = deleted.projects.into_values().chain(live.projects.into_values());
    Ok(all.filter(|it| it.stage != Stage::Ending).map(|it| (it.top, it)).collect())
}

async fn advance(client: &Client, id: ProjectId, from: Stage, to: Option<Stage>) -> Result<Quotas> {
    on_list(client, EditQuotas::Advance { id, from, to }).await
}

async fn on_list(client: &Client, op: impl Operation<Output = Bytes>) -> Result<Quotas> {
    wire::decode(&client.apply(InodeId::VOLUME, op).await?)
        .map_err(|_| LogError::Damaged(InodeId::VOLUME).into())
}
