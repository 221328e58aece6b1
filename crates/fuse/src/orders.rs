//! What a command can have a mount do to a tree, by an `ioctl` on its top. The mount acts as the command's user.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use fuser::{Errno, INodeNo, ReplyIoctl, Request, RequestId};
use parking_lot::Mutex;
use sixfold_fs::Error;
use sixfold_fs::ops::Seal;
use sixfold_fs::subtree::{Stopped, Subtree};
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashSet;

use crate::caller::Requester;
use crate::dispatch::{Dispatcher, bytes};
use crate::failure::Result;
use crate::mount::Mount;
use crate::reply::Reply;

/// The order and its answer are each a text in one buffer, which a zero ends.
const BUFFER_BYTES: usize = 8192;
pub(crate) const ORDER: u32 = libc::_IOWR::<[u8; BUFFER_BYTES]>(b'6' as u32, 120) as u32;
const SEALED: &str = "sealed";

/// What to do with the directory that is given.
#[derive(Clone, Debug, PartialEq)]
pub enum Order {
    /// Make it immutable, with all that is beneath it.
    Seal,
    /// Remove the sealed tree that has this name in it.
    Remove(OsString),
    /// Turn write-behind on or off for it and all that is beneath it. It may be a file.
    WriteBehind(bool),
    /// Say what its policy is, and whether it is sealed.
    Show,
}

impl Order {
    /// Has the mount of `top` do this. Gives its answer, or else why it has refused.
    pub fn give(&self, top: &File) -> io::Result<std::result::Result<String, String>> {
        let text = match self {
            Self::Seal => b"S".into(),
            Self::Remove(name) => [b"R", name.as_bytes()].concat(),
            Self::WriteBehind(is_on) => if *is_on { b"W1" } else { b"W0" }.into(),
            Self::Show => b"?".into(),
        };
        loop {
            let mut buffer = [0; BUFFER_BYTES];
            buffer.get_mut(..text.len()).ok_or(io::ErrorKind::InvalidFilename)?.copy_from_slice(&text);
            // SAFETY: the buffer has the size that the command names.
            let result = unsafe { libc::ioctl(top.as_raw_fd(), ORDER as _, buffer.as_mut_ptr()) };
            let (error, answer) =
                (io::Error::last_os_error(), String::from_utf8_lossy(text_of(&buffer)).into());
            match result {
                0 => return Ok(Ok(answer)),
                1.. => return Ok(Err(answer)),
                // Any order can be given again.
                _ if error.kind() == io::ErrorKind::Interrupted => {}
                _ => return Err(error),
            }
        }
    }

    fn parse(buffer: &[u8]) -> Option<Self> {
        match text_of(buffer).split_first()? {
            (b'S', b"") => Some(Self::Seal),
            (b'W', [digit @ (b'0' | b'1')]) => Some(Self::WriteBehind(*digit == b'1')),
            (b'?', b"") => Some(Self::Show),
            (b'R', name) => Some(Self::Remove(OsStr::from_bytes(name).into())),
            _ => None,
        }
    }
}

fn text_of(buffer: &[u8]) -> &[u8] {
    buffer.split(|&byte| byte == 0).next().unwrap_or_default()
}

/// The orders that are under way, and whose callers have had no signal.
#[derive(Default)]
pub(crate) struct Running(Mutex<HashSet<RequestId>>);

impl Running {
    pub(crate) fn interrupt(&self, id: RequestId) {
        self.0.lock().remove(&id);
    }
}

struct Answer(ReplyIoctl);

impl Reply for Answer {
    type Value = std::result::Result<String, String>;

    const SHOWS_VOLUME: bool = false;

    fn succeed(self, answer: Self::Value) {
        let (Ok(text) | Err(text)) = &answer;
        let mut text = text.as_bytes()[..text.len().min(BUFFER_BYTES - 1)].to_vec();
        text.push(0);
        self.0.ioctl(answer.is_err().into(), &text);
    }

    fn fail(self, errno: Errno) {
        self.0.error(errno);
    }
}

impl Dispatcher {
    pub(crate) fn on_order(&self, request: &Request, node: INodeNo, argument: &[u8], reply: ReplyIoctl) {
        let Some(order) = Order::parse(argument) else { return reply.error(Errno::EINVAL) };
        if order == Order::Show && self.mount.snapshots.sealed_file(node).is_some() {
            return Answer(reply).succeed(Ok(SEALED.into()));
        }
        let (id, caller) = (request.request_id(), Requester::of(request));
        self.on_inode("order", request, node, Answer(reply), |inode| {
            self.mount.orders.0.lock().insert(id);
            self.mount.clone().obey(order, inode, id, caller)
        });
    }
}

impl Mount {
    async fn obey(
        self: Arc<Self>,
        order: Order,
        inode: InodeId,
        id: RequestId,
        caller: Requester,
    ) -> Result<std::result::Result<String, String>> {
        let outcome = match self.is_read_only && order != Order::Show {
            true => Ok(Err("the mount is read-only".into())),
            false => self.carry_out(order, inode, id, caller).await,
        };
        match (outcome, self.orders.0.lock().remove(&id)) {
            (Err(_), false) => Err(Errno::EINTR.into()),
            (outcome, _) => Ok(outcome.unwrap_or_else(|stopped| Err(explain(stopped)))),
        }
    }

    async fn carry_out(
        &self,
        order: Order,
        inode: InodeId,
        id: RequestId,
        caller: Requester,
    ) -> std::result::Result<std::result::Result<String, String>, Stopped> {
        let client = &self.client_for(caller, caller.privileges_without_kernel());
        let goes_on = &|| self.orders.0.lock().contains(&id);
        match order {
            Order::Seal if inode == InodeId::ROOT => return Ok(Err("it is the top of the volume".into())),
            Order::Seal => {
                // The kernel reports a close only after it has returned.
                self.kernel.drain().await;
                Subtree { client, top: inode, goes_on }.seal().await?;
            }
            Order::WriteBehind(is_on) => {
                Subtree { client, top: inode, goes_on }.set_write_behind(is_on).await?
            }
            Order::Show => {
                let attrs = client.permissions(inode).await?;
                let policy = if attrs.writes_behind { "write-behind on" } else { "write-behind off" };
                return Ok(Ok(if attrs.seal == Seal::None { policy } else { SEALED }.into()));
            }
            Order::Remove(name) => {
                let (top, attrs) = client.lookup(inode, bytes(&name)).await?;
                match attrs.seal {
                    Seal::None => return Ok(Err("it is not sealed, so `rm -r` removes it".into())),
                    Seal::Top | Seal::Ending if top.is_directory() => {}
                    _ => {
                        return Ok(Err(
                            "it is inside a sealed tree, which can only be removed as a whole".into()
                        ));
                    }
                }
                Subtree { client, top, goes_on }.remove(inode, bytes(&name)).await?;
            }
        }
        Ok(Ok(String::new()))
    }
}

fn explain(Stopped { path, cause }: Stopped) -> String {
    let cause = match cause {
        Error::TooManyLinks => "it has a further name outside the tree; replace it with a copy".into(),
        Error::NotPermitted | Error::Undetermined(_) => "only its owner or root may do that".into(),
        cause => cause.to_string(),
    };
    if path.is_empty() { cause } else { format!("{:?}: {cause}", OsStr::from_bytes(&path)) }
}
