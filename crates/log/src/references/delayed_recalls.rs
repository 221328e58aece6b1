//! Keeps back the answer to a lease's recall while a reference rests on that lease.
//!
//! The lease ends at its recall, as always. But the writer waits for the answer, which is sent once the
//! servers have the reference. The home waits no longer than the lease would have lasted.

use std::collections::BTreeMap;

use sixfold_protocol::message::InodeRequest;
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::{InodeId, ServerId};

use crate::session::Sessions;

/// A home recalls a lease once for a write, and once more if it then gives up its lock.
const RECALLS_MAX: usize = 2;

#[derive(Default)]
pub(super) struct DelayedRecalls(BTreeMap<InodeId, Vec<Recall>>);

struct Recall {
    home: ServerId,
    /// In another session the serial could name a newer lease.
    session: Option<u64>,
    serial: u64,
}

impl DelayedRecalls {
    pub(super) fn begin(&mut self, inode: InodeId) {
        self.0.entry(inode).or_default();
    }

    pub(super) fn end(&mut self, sessions: &mut Sessions, inode: InodeId) {
        for Recall { home, session, serial } in self.0.remove(&inode).unwrap_or_default() {
            if sessions[home].serial() == session {
                sessions.send_about(inode, home.slot(), InodeRequest::ReturnLease(Part::Whole, serial));
            }
        }
    }

    /// Answers a recall, now or at the end of the delay.
    pub(super) fn answer(
        &mut self,
        sessions: &mut Sessions,
        home: ServerId,
        inode: InodeId,
        part: &Part,
        serial: u64,
    ) {
        match self.0.get_mut(&inode) {
            Some(recalls) if *part == Part::Whole && recalls.len() < RECALLS_MAX => {
                recalls.push(Recall { home, session: sessions[home].serial(), serial });
            }
            _ => sessions.send_about(inode, home.slot(), InodeRequest::ReturnLease(part.clone(), serial)),
        }
    }
}
