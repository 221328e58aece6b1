//! Runs each request as a task on the client, which answers the kernel and logs what went wrong.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use fuser::{FileAttr, INodeNo, ReplyEntry};
use futures::{FutureExt, TryFutureExt};
use sixfold_cluster::Connection;
use sixfold_protocol::InodeId;

use crate::kernel_copies::Answer;
use crate::meter::Meter;
use crate::mount::Mount;
use crate::names::Place;
use crate::reply::Reply;
use crate::{failure, paths};

pub(crate) struct Dispatcher {
    connection: Connection,
    pub(crate) mount: Arc<Mount>,
}

/// What a request is about, for the log.
enum Subject {
    Inode(InodeId),
    Name(Place),
}

impl Dispatcher {
    pub(crate) fn new(connection: Connection) -> Self {
        let mount = Arc::new(Mount::new(connection.client().clone()));
        connection.spawn(mount.clone().report_for_ever());
        Self { mount, connection }
    }

    pub(crate) fn meter(&self) -> Meter {
        self.mount.meter.clone()
    }

    pub(crate) fn inode(&self, node: INodeNo) -> InodeId {
        self.mount.nodes.lock().inode(node)
    }

    pub(crate) fn place(&self, node: INodeNo, name: &OsStr) -> Place {
        Place { dir: self.inode(node), node, name: bytes(name) }
    }

    /// Serves a request about an inode.
    pub(crate) fn on_inode<R: Reply, T>(
        &self,
        call: &'static str,
        ino: INodeNo,
        reply: R,
        task: impl FnOnce(Arc<Mount>, InodeId) -> T,
    ) where
        T: Future<Output = failure::Result<R::Value>> + Send + 'static,
    {
        let inode = self.inode(ino);
        self.spawn(call, Subject::Inode(inode), reply, task(self.mount.clone(), inode));
    }

    /// Serves a request about a name.
    pub(crate) fn on_name<R: Reply, T>(
        &self,
        call: &'static str,
        place: Place,
        reply: R,
        task: impl FnOnce(Arc<Mount>, Place) -> T,
    ) where
        T: Future<Output = failure::Result<R::Value>> + Send + 'static,
    {
        self.spawn(call, Subject::Name(place.clone()), reply, task(self.mount.clone(), place));
    }

    /// Serves a request that gives a name to a file, and the file's node to the kernel.
    pub(crate) fn on_new_name<T>(
        &self,
        call: &'static str,
        place: Place,
        reply: ReplyEntry,
        task: impl FnOnce(Arc<Mount>, Place) -> T,
    ) where
        T: Future<Output = failure::Result<FileAttr>> + Send + 'static,
    {
        self.on_name(call, place, reply, |mount, place| {
            task(mount.clone(), place).inspect_ok(move |attr| mount.note_copy(attr.ino, attr, Answer::Entry))
        });
    }

    fn spawn<R: Reply>(
        &self,
        call: &'static str,
        subject: Subject,
        reply: R,
        task: impl Future<Output = failure::Result<R::Value>> + Send + 'static,
    ) {
        let (mount, began) = (self.mount.clone(), Instant::now());
        self.connection.spawn(task.map(move |result| {
            let (Subject::Inode(inode) | Subject::Name(Place { dir: inode, .. })) = subject;
            match result {
                Ok(value) => reply.succeed(value),
                Err(failure) => {
                    if let Some(cause) = failure.cluster_error() {
                        let path = match subject {
                            Subject::Inode(_) => mount.path(inode).to_string(),
                            Subject::Name(place) => paths::join(&mount.path(inode), &place.name),
                        };
                        tracing::error!("{call} of {path:?} failed: {cause}");
                        mount.meter.note(|usage| usage.failures += 1);
                    }
                    reply.fail(failure.errno());
                }
            }
            mount.meter.note_request(call, inode, began.elapsed());
        }));
    }
}

pub(crate) fn bytes(text: &OsStr) -> Bytes {
    Bytes::copy_from_slice(text.as_bytes())
}
