//! Lets a read lease cover a new [reference](crate::references) until the servers have that.
//!
//! The lease ends at its recall, as always. But the answer, for which the writer waits, is kept back until the
//! reference stands, or until the recall runs out at the home.

use std::collections::BTreeMap;

use sixfold_protocol::message::InodeRequest;
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::{InodeId, ServerId};

use crate::session::Sessions;

/// A home recalls a lease once for a write, and once more if it then gives up its lock.
const RECALLS_MAX: usize = 2;

#[derive(Default)]
pub(crate) struct DelayedRecalls(BTreeMap<InodeId, Delay>);

#[derive(Default)]
struct Delay {
    copies: usize,
    recalls: Vec<Recall>,
}

struct Recall {
    home: ServerId,
    /// In another session the serial could name a newer lease.
    session: Option<u64>,
    serial: u64,
}

impl DelayedRecalls {
    /// Counts a copy, unless a recall is waiting already. Copies that overlap could keep that one waiting for ever.
    pub(crate) fn begin(&mut self, inode: InodeId) -> bool {
        let delay = self.0.entry(inode).or_default();
        delay.copies += usize::from(delay.recalls.is_empty());
        delay.recalls.is_empty()
    }

    pub(crate) fn end(&mut self, sessions: &mut Sessions, inode: InodeId) {
        let Some(mut delay) = self.0.remove(&inode) else { return };
        delay.copies -= 1;
        if delay.copies > 0 {
            self.0.insert(inode, delay);
            return;
        }
        for Recall { home, session, serial } in delay.recalls {
            if sessions[home].serial() == session {
                sessions.send_about(inode, home.slot(), InodeRequest::ReturnLease(Part::Whole, serial));
            }
        }
    }

    /// Answers a recall, now or when the last copy has gone.
    pub(crate) fn answer(
        &mut self,
        sessions: &mut Sessions,
        home: ServerId,
        inode: InodeId,
        part: &Part,
        serial: u64,
    ) {
        match self.0.get_mut(&inode) {
            Some(delay) if *part == Part::Whole && delay.recalls.len() < RECALLS_MAX => {
                delay.recalls.push(Recall { home, session: sessions[home].serial(), serial });
            }
            _ => sessions.send_about(inode, home.slot(), InodeRequest::ReturnLease(part.clone(), serial)),
        }
    }
}
