//! Lets the kernel remember directories for as long as the client can vouch for them.
//!
//! Without this, each component of each path costs two requests. Files are never lent, so what a
//! program learns of a file does not depend on any timing here.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fuser::{FileAttr, INodeNo, Notifier};
use sixfold_client::Client;
use sixfold_proto::{InodeId, Instant};

use crate::kernel::TIMEOUT;
use crate::mount::Mount;
use crate::names::Place;

/// The kernel counts a timeout from when the caller next runs, and rounds it up to a tick.
pub(crate) const MARGIN: Duration = Duration::from_millis(100);

/// The way to make the kernel forget. It exists only once the volume is mounted.
#[derive(Clone, Default)]
pub(crate) struct Borrower(Arc<OnceLock<Notifier>>);

/// Attributes for the kernel, and what it may remember.
pub(crate) struct Lent {
    attr: FileAttr,
    loans: Option<Loans>,
}

struct Loans {
    mount: Arc<Mount>,
    attrs_until: Option<Instant>,
    name_until: Option<(Instant, Place)>,
}

impl Borrower {
    pub(crate) fn attach(&self, notifier: Notifier, client: &Client) {
        self.0.get_or_init(|| notifier);
        let borrower = self.clone();
        client.call_in_with(move |inode| borrower.forget_attrs(inode));
    }

    /// This takes no lock that a caller can hold, and also voids an answer that is on its way.
    pub(crate) fn forget_attrs(&self, inode: InodeId) {
        // It fails only if the kernel has forgotten the inode altogether.
        _ = self.0.get().map(|kernel| kernel.inval_inode(INodeNo(inode.0), -1, 0));
    }

    /// This needs the kernel's lock on the directory, which a caller may hold while it waits for us.
    fn forget_name(self, Place { node, name, .. }: Place) {
        let forget = move || self.0.get().map(|kernel| kernel.expire_entry(node, OsStr::from_bytes(&name)));
        if let Err(error) = std::thread::Builder::new().spawn(forget) {
            tracing::error!(%error, "cannot make the kernel forget a name");
        }
    }
}

impl Mount {
    /// Adds the loans that can be had to an answer about a directory. `settled` says that the kernel has
    /// its node already, under the inode's own number. Otherwise a loan of the attributes could not be
    /// called in.
    ///
    /// New permissions are not lent. A call-in would void the answer that brings them, and the kernel would
    /// make its check by the old ones.
    pub(crate) fn lend(
        self: Arc<Self>,
        attr: FileAttr,
        settled: bool,
        name_until: Option<(Instant, Place)>,
    ) -> Lent {
        let inode = InodeId(attr.ino.0);
        let may_lend = settled && self.note_permissions(attr.ino, &attr);
        let lent = may_lend.then(|| self.client.lend_attrs(inode)).flatten();
        let attr = lent.map_or(attr, |(attrs, _)| self.note_answer(attr.ino, inode, &attrs));
        Lent {
            attr,
            loans: Some(Loans { mount: self, attrs_until: lent.map(|(_, until)| until), name_until }),
        }
    }
}

impl From<FileAttr> for Lent {
    fn from(attr: FileAttr) -> Self {
        Self { attr, loans: None }
    }
}

impl Lent {
    /// Has `send` answer the kernel, with timeouts for the attributes and for the name.
    pub(crate) fn send(self, send: impl FnOnce(&FileAttr, &Duration, &Duration)) {
        let Some(Loans { mount, attrs_until, name_until }) = self.loans else {
            return send(&self.attr, &TIMEOUT, &TIMEOUT);
        };
        let before = mount.client.now();
        let timeout =
            |until: Option<Instant>| until.map_or(TIMEOUT, |until| (until - before).saturating_sub(MARGIN));
        send(&self.attr, &timeout(attrs_until), &timeout(name_until.as_ref().map(|(until, _)| *until)));
        // A timeout is relative. If we were paused just before sending it, it would outlast the loan.
        if mount.client.now() - before > MARGIN / 2 {
            mount.borrower.forget_attrs(InodeId(self.attr.ino.0));
            name_until.into_iter().for_each(|(_, name)| mount.borrower.clone().forget_name(name));
        }
    }
}
