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

use crate::names::Place;

/// The kernel counts a timeout from when the caller next runs, and rounds it up to a tick.
const MARGIN: Duration = Duration::from_millis(100);

/// The way to make the kernel forget. It exists only once the volume is mounted.
#[derive(Clone, Default)]
pub(crate) struct Borrower(Arc<OnceLock<Notifier>>);

/// Attributes for the kernel, with the loan of them or of their name, if there is one.
pub(crate) struct Lent {
    pub(crate) attr: FileAttr,
    pub(crate) loan: Option<Loan>,
}

pub(crate) struct Loan {
    pub(crate) client: Client,
    pub(crate) borrower: Borrower,
    pub(crate) until: Instant,
    /// The name that is lent. Without one, the attributes are.
    pub(crate) name: Option<Place>,
}

impl Borrower {
    pub(crate) fn attach(&self, notifier: Notifier, client: &Client) {
        self.0.get_or_init(|| notifier);
        let borrower = self.clone();
        client.call_in_with(move |inode| borrower.forget_attrs(inode));
    }

    /// This takes no lock that a caller can hold, and also voids an answer that is on its way.
    fn forget_attrs(&self, inode: InodeId) {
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

impl From<FileAttr> for Lent {
    fn from(attr: FileAttr) -> Self {
        Self { attr, loan: None }
    }
}

impl Lent {
    /// Has `send` answer the kernel, with the timeout that the loan allows.
    pub(crate) fn send(self, send: impl FnOnce(&Duration, &FileAttr)) {
        let Some(Loan { client, borrower, until, name }) = self.loan else {
            return send(&Duration::ZERO, &self.attr);
        };
        let before = client.now();
        send(&(until - before).saturating_sub(MARGIN), &self.attr);
        // A timeout is relative. If we were paused just before sending it, it would outlast the loan.
        if client.now() - before > MARGIN / 2 {
            match name {
                Some(name) => borrower.forget_name(name),
                None => borrower.forget_attrs(InodeId(self.attr.ino.0)),
            }
        }
    }
}
