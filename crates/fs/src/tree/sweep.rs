//! The first pass, which reads every inode's state and every directory once.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::ops::Range;

use parking_lot::Mutex;
use sixfold_protocol::metadata::Life;
use sixfold_protocol::query::Inspected;
use sixfold_protocol::{InodeId, ServerId, SetId};

use super::inventory::Pass;
use super::{Fault, Goal, Walk};
use crate::inode::{Attrs, InodeState};
use crate::ops::{ListPointers, RaiseNumbers};
use crate::pointer::Pointer;
use crate::{Result, numbers};

/// For each set that has gone back, the inode numbers that it may have given out and that nothing is known to
/// have. Each number that turns up shortens the range from below.
#[derive(Default)]
struct LostNumbers(Mutex<BTreeMap<SetId, Range<u64>>>);

impl LostNumbers {
    fn note(&self, inode: InodeId) {
        if let Some(range) = self.0.lock().get_mut(&inode.set()).filter(|it| it.contains(&inode.number())) {
            range.start = inode.number() + 1;
        }
    }
}

impl Walk<'_> {
    /// Fills the sieve. A check also notes what is wrong with each inode by itself. A mend raises the counters
    /// of inode numbers here, since its next pass drops the names that remember lost numbers.
    pub(super) async fn sweep(&self) -> Result<()> {
        let lost = LostNumbers::default();
        let gone_back = if let Goal::Mend { gone_back, .. } = self.goal { gone_back } else { &[] };
        for &set in gone_back {
            self.raise_numbers(set, &lost).await?;
        }
        let mut pass = Pass::new("reading");
        while let Some(inodes) = self.next_inodes(&mut pass).await? {
            let mut unread = &inodes[..];
            while !unread.is_empty() {
                let (inspected, mut directories) = (self.inspect(unread).await?, Vec::new());
                for (&inode, copies) in unread.iter().zip(&inspected) {
                    // It has been deleted, and only snapshots have it.
                    if copies.iter().all(|(_, copy)| copy.has_history && copy.metadata.life == Life::Gone) {
                        continue;
                    }
                    let at_rest = self.sweep_inode(inode, copies, &lost);
                    if inode.is_directory() {
                        directories.push(self.sweep_directory(inode, at_rest, &lost));
                    }
                }
                self.together(directories).await?;
                unread = &unread[inspected.len()..];
            }
        }
        let mut pass = Pass::new("looking in quarantine").with_quarantined();
        while !gone_back.is_empty()
            && let Some(inodes) = self.next_inodes(&mut pass).await?
        {
            for inode in inodes {
                lost.note(inode);
            }
        }
        for &set in gone_back {
            self.raise_numbers(set, &lost).await?;
        }
        Ok(())
    }

    async fn raise_numbers(&self, set: SetId, lost: &LostNumbers) -> Result<()> {
        let (counter, known) = (InodeId::counter(set), lost.0.lock().get(&set).map_or(0, |it| it.start));
        let count = self.client.apply(counter, RaiseNumbers(known)).await;
        let noted = count.map(|count| _ = lost.0.lock().insert(set, numbers::within_reach(count)));
        self.pass_over(counter, "cannot raise its count", noted)
    }

    /// Returns the inode's attributes, if it is alive and no change of it is half made.
    fn sweep_inode(
        &self,
        inode: InodeId,
        copies: &[(ServerId, Inspected)],
        lost: &LostNumbers,
    ) -> Option<Attrs> {
        let all = || copies.iter().map(|(_, copy)| copy);
        let newest = all().max_by_key(|copy| (!copy.replica_state.partial, copy.replica_state.committed))?;
        let Ok(state) = InodeState::decode(inode, &newest.metadata) else {
            self.note_problem(Fault::Unreadable, inode, "has a state that cannot be decoded".into());
            return None;
        };
        let is_at_rest = state.intents.is_empty()
            && all().all(|it| it.replica_state.last <= newest.replica_state.committed);
        let (is_open, unlisted) = (all().any(|copy| copy.referenced), state.unlisted_names(inode));

        self.sieve.lock().add_inode(inode, &state);
        if self.goal == Goal::Check {
            self.note_leftovers(inode, &state, copies, is_open);
        } else if unlisted > 0 || !is_at_rest {
            self.sieve.lock().accuse(inode);
        }
        if let Some(attrs) = state.attrs() {
            lost.note(attrs.parent);
        }

        let (mut report, mut hasher) = (self.report.lock(), std::hash::DefaultHasher::new());
        for at in all().map(|copy| copy.replica_state) {
            (inode, at.committed, at.last, at.partial).hash(&mut hasher);
        }
        report.digest ^= hasher.finish();
        let totals = &mut report.totals;
        totals.changing += u64::from(!is_at_rest);
        totals.unlisted_names += u64::from(unlisted);
        match state.attrs().filter(|_| !inode.is_counter()) {
            None => {}
            Some(Attrs { links: 0, .. }) => totals.open_without_name += u64::from(is_open),
            Some(_) if inode.is_directory() => totals.directories += 1,
            Some(attrs) => {
                totals.files += 1;
                totals.bytes = totals.bytes.saturating_add(attrs.size);
            }
        }
        state.attrs().filter(|_| is_at_rest)
    }

    /// Notes what the servers should have collected or repaired.
    fn note_leftovers(
        &self,
        inode: InodeId,
        state: &InodeState,
        copies: &[(ServerId, Inspected)],
        is_open: bool,
    ) {
        for intent in &state.intents {
            let deciders = Vec::from_iter(intent.deciders.iter().map(|it| format!("inode {}", it.inode)));
            let detail = match deciders.is_empty() {
                true => format!("is paused by {:?}", intent.tx),
                false => format!("waits for {} to decide {:?}", deciders.join(" and "), intent.tx),
            };
            self.note_problem(Fault::LeftoverIntent, inode, detail);
        }
        for record in &state.tx_records {
            self.note_problem(Fault::LeftoverCommit, inode, format!("has not forgotten {:?}", record.tx));
        }
        if state.attrs().is_none_or(|attrs| attrs.links == 0 && !is_open) {
            let bytes = state.attrs().filter(|_| !inode.is_directory()).map_or(0, |attrs| attrs.size);
            let detail = format!("is neither linked nor open, but is kept with {bytes} bytes");
            self.note_problem(Fault::LeakedSpace, inode, detail);
        }
        let newest = copies.iter().map(|(_, copy)| copy.replica_state.last).max();
        let (servers, versions): (Vec<_>, Vec<_>) = copies
            .iter()
            .filter(|(_, copy)| copy.replica_state.partial || Some(copy.replica_state.committed) != newest)
            .map(|(server, copy)| (server.to_string(), copy.replica_state.committed))
            .unzip();
        if !servers.is_empty() {
            let (plural, servers) = (if servers.len() > 1 { "s" } else { "" }, servers.join(", "));
            let detail =
                format!("is behind on server{plural} {servers}, at {versions:?}; try `sixfold heal`");
            self.note_problem(Fault::UnequalCopies, inode, detail);
        }
    }

    async fn sweep_directory(&self, dir: InodeId, at_rest: Option<Attrs>, lost: &LostNumbers) -> Result<()> {
        let (mut page, mut entries, mut links) = (Vec::new(), 0, 2);
        loop {
            page = match self.next_entries(dir, &page).await {
                Ok(page) if page.is_empty() => break,
                Ok(page) => page,
                Err(error) => return self.pass_over(dir, "cannot be listed", Err(error)),
            };
            let mut sieve = self.sieve.lock();
            for listed in &page {
                sieve.add_entry(listed.entry, &Pointer::to(dir, &listed.name, listed.entry));
                lost.note(listed.entry.inode);
                entries += 1;
                links += u64::from(listed.entry.inode.is_directory());
            }
        }
        let is_off = |attrs: &Attrs| attrs.links > 0 && (attrs.size, attrs.links.into()) != (entries, links);
        // The counts need match the listing only if the directory has kept still.
        if let Some(attrs) = at_rest.filter(is_off)
            && self.goal == Goal::Check
            && self.client.stat(dir).await.is_ok()
            && self.client.apply(dir, ListPointers(0)).await.is_ok_and(|now| now.attrs == attrs)
        {
            if u64::from(attrs.links) != links {
                let detail = format!("counts {} links, but has {links}", attrs.links);
                self.note_problem(Fault::WrongLinkCount, dir, detail);
            }
            if attrs.size != entries {
                let detail = format!("counts {} entries, but has {entries}", attrs.size);
                self.note_problem(Fault::WrongEntryCount, dir, detail);
            }
        }
        Ok(())
    }
}
