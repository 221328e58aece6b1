//! Drops the pages that an abort of the connection has left, as after `umount -f`.
//!
//! The kernel then takes no notification, and opens no file. But it empties a file's cache at every `mmap`, with no request
//! (`fuse_file_mmap`). So the keeper holds a **spare** descriptor of each file that has pages, for as long as any program has
//! that file open or mapped. Spares are of a private mount, and so keep nobody from unmounting.
//!
//! A file may have none: it is under a write lease from `F_SETLEASE`, say, or the keeper has no room. Its mappers are then killed.
//! A blind mount could miss some of those, and so serves no page without a spare.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::ptr::null_mut;
use std::sync::{Arc, Once};

use fuser::INodeNo;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recv, recvmsg, send, sendmsg, socketpair,
};
use rustix::process::{Resource, getrlimit};
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::timing::OPEN_REF_LEASE;

use super::Watch;
use super::mappers::Mappers;
use super::sweep::will;

/// No node has this number. It stands for the order to drop all pages, which is the only one with an answer.
const ABORTED: INodeNo = INodeNo(0);
const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(1));

/// The mount's side.
pub(crate) struct Orders {
    socket: OwnedFd,
    dropped: Once,
}

/// The keeper's side.
pub(super) struct Spares {
    socket: OwnedFd,
    watch: &'static Watch,
    proc: Option<&'static File>,
    files: Mutex<Files>,
}

/// None are kept after the abort.
type Files = Option<HashMap<INodeNo, OwnedFd>>;

impl Orders {
    /// Also gives the keeper's end of the socket.
    pub(crate) fn new() -> io::Result<(Arc<Self>, OwnedFd)> {
        let (socket, keepers) =
            socketpair(AddressFamily::UNIX, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
        // By then other machines have stopped waiting for the mount.
        set_socket_timeout(&socket, Timeout::Recv, Some(OPEN_REF_LEASE))?;
        Ok((Arc::new(Self { socket, dropped: Once::new() }), keepers))
    }

    pub(crate) fn descriptor(&self) -> RawFd {
        self.socket.as_raw_fd()
    }

    /// Replaces a node's spare. This may wait for the keeper.
    pub(crate) fn send(&self, node: INodeNo, spare: Option<BorrowedFd>) -> io::Result<()> {
        let (mut space, number) = ([MaybeUninit::uninit(); CONTROL_BYTES], node.0.to_ne_bytes());
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(spare.as_slice()));
        retry_on_intr(|| sendmsg(&self.socket, &[IoSlice::new(&number)], &mut control, SendFlags::empty()))?;
        Ok(())
    }

    /// No page can come after an abort, so later calls only wait for the first. No task may call this.
    pub(crate) fn drop_pages_after_abort(&self) {
        self.dropped.call_once(|| {
            let answer = || Ok(retry_on_intr(|| recv(&self.socket, &mut [0], RecvFlags::empty()))?);
            if let Err(error) = self.send(ABORTED, None).and_then(|()| answer()) {
                tracing::error!(%error, "the fd keeper has dropped no pages, so mappings may show old bytes");
            }
        });
    }
}

impl Spares {
    pub(super) fn new(socket: OwnedFd, watch: &'static Watch, proc: Option<&'static File>) -> Self {
        Self { socket, watch, proc, files: Some(HashMap::default()).into() }
    }

    pub(super) fn serve(&self) -> ! {
        loop {
            _ = poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], None);
            self.take_orders(&mut self.files.lock());
        }
    }

    /// This also lets the file system go.
    pub(super) fn drop_pages_after_abort(&self) {
        let files = &mut self.files.lock();
        self.take_orders(files);
        self.empty(files);
    }

    fn take_orders(&self, files: &mut Files) {
        while let Some((node, spare)) = self.next_order() {
            if node == ABORTED {
                self.empty(files);
                _ = send(&self.socket, &[0], SendFlags::DONTWAIT);
            } else if let Some(files) = files {
                files.remove(&node);
                // Sweeps, halts and the turnstile need descriptors too.
                let has_room =
                    (files.len() as u64) < getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2;
                files.extend(spare.filter(|_| has_room).map(|spare| (node, spare)));
            }
        }
    }

    fn empty(&self, files: &mut Files) {
        let Some(files) = files.take() else { return };
        files.values().for_each(drop_pages_of);
        let left = Vec::from_iter(will().filter(|run| !files.contains_key(&run.node)));
        Mappers::of(&left, self.watch, self.proc).into_iter().for_each(Mappers::kill);
    }

    fn next_order(&self) -> Option<(INodeNo, Option<OwnedFd>)> {
        let (mut space, mut number) = ([MaybeUninit::uninit(); CONTROL_BYTES], [0; 8]);
        let mut control = RecvAncillaryBuffer::new(&mut space);
        recvmsg(&self.socket, &mut [IoSliceMut::new(&mut number)], &mut control, RecvFlags::DONTWAIT).ok()?;
        let spare = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut files) => files.next(),
            _ => None,
        });
        Some((INodeNo(u64::from_ne_bytes(number)), spare))
    }
}

fn drop_pages_of(file: &OwnedFd) {
    // SAFETY: the kernel chooses the address, and nothing uses the memory.
    unsafe {
        let at = libc::mmap(null_mut(), 1, libc::PROT_NONE, libc::MAP_PRIVATE, file.as_raw_fd(), 0);
        if at != libc::MAP_FAILED {
            libc::munmap(at, 1);
        }
    }
}
