//! `sixfold quota` gives its orders to a mount, by an `ioctl` on the directory. So it needs no volume file or credential.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use fuser::{Errno, INodeNo, ReplyIoctl, Request};
use sixfold_fs::quotas::{self, Order, Report};
use sixfold_protocol::{InodeId, wire};

use crate::caller::Requester;
use crate::clearances::ask_clearance;
use crate::dispatch::Dispatcher;
use crate::failure::Result;
use crate::mount::Mount;
use crate::reply::Reply;

/// It holds the length of an encoded [`Order`] in one byte, and then that order. It comes back with a [`Report`].
type Buffer = [u8; 8192];

/// The `ioctl`, which gives the length of the report.
pub(crate) const QUOTA: u32 = libc::_IOWR::<Buffer>(b'Q' as u32, 1) as u32;

/// Gives an order about a directory on a mount.
pub fn order_quota(dir: &File, order: Order) -> io::Result<Report> {
    let (mut buffer, is_change, order): (Buffer, _, _) = ([0; _], is_change(order), wire::encode(&order));
    if is_change {
        ask_clearance(dir, &order)?;
    }
    buffer[0] = order.len() as u8;
    buffer[1..][..order.len()].copy_from_slice(&order);
    // SAFETY: the buffer has the size that the command states.
    let length = unsafe { libc::ioctl(dir.as_raw_fd(), QUOTA as _, &mut buffer) };
    let length = usize::try_from(length).map_err(|_| io::Error::last_os_error())?;
    wire::decode(buffer.get(..length).unwrap_or_default()).map_err(|_| io::ErrorKind::InvalidData.into())
}

fn is_change(order: Order) -> bool {
    !matches!(order, Order::Show | Order::Next(_))
}

impl Dispatcher {
    pub(crate) fn on_quota(&self, request: &Request, node: INodeNo, argument: &[u8], reply: ReplyIoctl) {
        let text = argument.split_first().and_then(|(length, rest)| rest.get(..usize::from(*length)));
        let Some((text, order)) = text.and_then(|text| Some((text, wire::decode_bounded(text).ok()?))) else {
            return reply.error(Errno::ENOTTY);
        };
        let caller = Requester::of(request);
        self.on_command(
            "quota",
            (request, node),
            is_change(order).then_some(text),
            QuotaReply(reply),
            |dir| self.mount.clone().obey_quota(dir, order, caller),
        );
    }
}

impl Mount {
    /// Anybody may see a quota that binds them. A mount of a subfolder reaches only those of its own directories.
    async fn obey_quota(self: Arc<Self>, dir: InodeId, order: Order, caller: Requester) -> Result<Report> {
        let is_trusted = !self.squashes_root && caller.is_administrator();
        let sees_all = is_trusted && self.nodes.top == InodeId::ROOT;
        match order {
            Order::Show => {}
            Order::Next(_) if sees_all => {}
            Order::Limit { .. } | Order::Recount | Order::Remove if is_trusted => {}
            _ => return Err(Errno::EPERM.into()),
        }
        let report = quotas::obey(&self.client, dir, order).await?;
        let path = report.path.filter(|path| sees_all && path.len() <= size_of::<Buffer>() / 2);
        Ok(Report { path, ..report })
    }
}

struct QuotaReply(ReplyIoctl);

impl Reply for QuotaReply {
    type Value = Report;

    fn succeed(self, report: Report) {
        let encoded = wire::encode(&report);
        self.0.ioctl(encoded.len() as i32, &encoded);
    }

    fn fail(self, errno: Errno) {
        self.0.error(errno);
    }
}
