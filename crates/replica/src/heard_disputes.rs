//! The inodes that this server's peers dispute.
//!
//! A dispute must outlast its holder's absence, and a restart of all the others meanwhile. So greetings carry it, and each
//! server that hears of it stores an empty [`Aside`], and tells its own clients.

use std::collections::BTreeSet;

use sixfold_protocol::generation::Disputed;
use sixfold_protocol::query::DISPUTED_MAX;
use sixfold_protocol::{InodeId, Instant, ServerId};
use sixfold_store::{Aside, Store, WalRecord};

use crate::heal::add_aside;
use crate::{Result, invariants};

pub(crate) struct HeardDisputes {
    /// Each with its holder's slot.
    heard: BTreeSet<(u16, InodeId)>,
    is_saved: bool,
    has_news: bool,
}

impl HeardDisputes {
    /// Nobody can decide a dispute in a backup.
    pub(crate) fn stored_in(store: &Store) -> Self {
        let asides = store.asides().values().filter(|_| !store.options().is_backup);
        Self { heard: asides.filter_map(dispute_of).collect(), is_saved: true, has_news: false }
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = InodeId> {
        self.heard.iter().map(|(_, inode)| *inode)
    }

    pub(crate) fn of(&self, holder: ServerId) -> impl Iterator<Item = InodeId> {
        let slot = holder.slot() as u16;
        self.heard.range((slot, InodeId(0))..(slot + 1, InodeId(0))).map(|(_, inode)| *inode)
    }

    pub(crate) fn hear(&mut self, holder: ServerId, said: &Disputed) {
        let (slot, known) = (holder.slot() as u16, BTreeSet::from_iter(self.of(holder)));
        let inodes = if said.is_complete { said.inodes.clone() } else { &known | &said.inodes };
        if inodes != known {
            self.heard.retain(|(from, _)| *from != slot);
            self.heard.extend(inodes.into_iter().take(DISPUTED_MAX).map(|inode| (slot, inode)));
            (self.is_saved, self.has_news) = (false, true);
        }
    }

    /// A holder that has not been told disputes them again when it is back.
    pub(crate) fn give_up(&mut self, inodes: &BTreeSet<InodeId>) {
        self.heard.retain(|(_, inode)| !inodes.contains(inode));
        (self.is_saved, self.has_news) = (false, true);
    }

    /// Whether anything has changed since this was last asked.
    pub(crate) fn poll_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    pub(crate) fn save(&mut self, store: &mut Store, now: Instant) -> Result<()> {
        if self.is_saved || !store.has_room() {
            return Ok(());
        }
        self.is_saved = true;
        let mut unsaved = self.heard.clone();
        for (id, aside) in store.asides().clone() {
            if dispute_of(&aside).is_some_and(|dispute| !unsaved.remove(&dispute)) {
                invariants::append_checked(store, id, WalRecord::Erase)?;
            }
        }
        for (slot, inode) in unsaved {
            add_aside(
                store,
                Aside { inode, is_disputed: true, heard_from: Some(slot), ..Aside::default() },
                now,
            )?;
        }
        Ok(())
    }
}

fn dispute_of(aside: &Aside) -> Option<(u16, InodeId)> {
    Some((aside.heard_from?, aside.inode))
}
