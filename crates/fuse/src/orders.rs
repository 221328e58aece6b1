//! What a command can have a mount do to a tree, by an `ioctl` on its top. The mount acts as the command's user.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use fuser::{Errno, INodeNo, ReplyIoctl, Request, RequestId};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, openat};
use sixfold_fs::Error;
use sixfold_fs::ops::Seal;
use sixfold_fs::subtree::{Stopped, Subtree};
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashSet;

use crate::caller::Requester;
use crate::clearances::ask_clearance;
use crate::dispatch::{Dispatcher, bytes};
use crate::failure::Result;
use crate::mount::Mount;
use crate::reply::Reply;

/// The order and its answer are each a text in one buffer, which a zero ends.
const BUFFER_BYTES: usize = 8192;
pub(crate) const ORDER: u32 = libc::_IOWR::<[u8; BUFFER_BYTES]>(b'6' as u32, 120) as u32;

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
            if *self != Self::Show {
                ask_clearance(top, &text)?;
            }
            if let Self::Remove(name) = self {
                // A tree that is being removed cannot be opened, and needs no clearance.
                let open = |how| openat(top, name, how | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty());
                let tree = open(OFlags::DIRECTORY).or_else(|_| open(OFlags::PATH));
                tree.map_or(Ok(()), |tree| ask_clearance(&tree, &text))?;
            }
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

/// An order counts as [running](Running) while this lives.
struct Begun {
    mount: Arc<Mount>,
    id: RequestId,
}

impl Begun {
    fn new(mount: &Arc<Mount>, id: RequestId) -> Self {
        mount.orders.0.lock().insert(id);
        Self { mount: mount.clone(), id }
    }
}

impl Drop for Begun {
    fn drop(&mut self) {
        self.mount.orders.interrupt(self.id);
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
        let (id, caller, text) = (request.request_id(), Requester::of(request), text_of(argument));
        self.on_command(
            "order",
            (request, node),
            (order != Order::Show).then_some(text),
            Answer(reply),
            |inode| {
                self.mount.clone().obey((order, text.to_vec()), inode, Begun::new(&self.mount, id), caller)
            },
        );
    }
}

impl Mount {
    async fn obey(
        self: Arc<Self>,
        (order, text): (Order, Vec<u8>),
        inode: InodeId,
        begun: Begun,
        caller: Requester,
    ) -> Result<std::result::Result<String, String>> {
        let goes_on = &|| self.orders.0.lock().contains(&begun.id);
        match self.carry_out((order, &text), inode, goes_on, caller).await {
            Err(_) if !goes_on() => Err(Errno::EINTR.into()),
            outcome => Ok(outcome.unwrap_or_else(|stopped| Err(explain(stopped)))),
        }
    }

    async fn carry_out(
        &self,
        (order, text): (Order, &[u8]),
        inode: InodeId,
        goes_on: &(dyn Fn() -> bool + Sync),
        caller: Requester,
    ) -> std::result::Result<std::result::Result<String, String>, Stopped> {
        let client = &self.client_for(caller, caller.privileges_without_kernel());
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
                let unsealed = if attrs.is_being_sealed { "being sealed" } else { policy };
                return Ok(Ok(if attrs.seal == Seal::None { unsealed } else { "sealed" }.into()));
            }
            Order::Remove(name) => {
                let (top, attrs) = client.lookup(inode, bytes(&name)).await?;
                match attrs.seal {
                    _ if !attrs.is_closed() => {
                        return Ok(Err("it is not sealed, so `rm -r` removes it".into()));
                    }
                    Seal::None | Seal::Top | Seal::Ending if top.is_directory() => {}
                    _ => {
                        return Ok(Err(
                            "it is inside a sealed tree, which can only be removed as a whole".into()
                        ));
                    }
                }
                // The tree may be a read-only mount point in a directory that is not.
                if !self.clearances.take(caller, top, text) && attrs.seal != Seal::Ending {
                    return Ok(Err("the mount is read-only".into()));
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
        Error::StaleName(_) => "it is being removed; finish that with `sixfold seal --remove`".into(),
        Error::NotPermitted | Error::Undetermined(_) => "only its owner or root may do that".into(),
        cause => cause.to_string(),
    };
    if path.is_empty() { cause } else { format!("{:?}: {cause}", OsStr::from_bytes(&path)) }
}
