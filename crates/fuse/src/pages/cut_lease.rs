//! The page lease under which a kernel makes a cut that no turn covers. A page-in that holds the cut up then needs no other machine.

use std::sync::Arc;

use bytes::Bytes;
use fuser::INodeNo;
use sixfold_fs::Reference;

use super::lease::Holder;
use super::page_in::{Lease, Lull};
use crate::failure::Result;
use crate::kernel::page_bytes;
use crate::mount::Mount;
use crate::order::Lock;

/// The page that a cut is about to zero in part.
pub(crate) struct CutPage {
    pub(crate) start: u64,
    pub(crate) bytes: Bytes,
    /// Brings a notice before the bytes change.
    pub(crate) reference: Reference,
}

pub(crate) enum CutTerms {
    /// The file cannot grow. Or else the set is unable to give a lease, and so is unlikely to let it.
    Exclusive,
    /// No change is shown until this mount has confirmed it, and a page-in can be given the page meanwhile.
    Shared(CutPage),
    /// A change has overtaken the read of that page.
    Outdated,
}

impl Mount {
    /// Gives the terms for a cut at `size`, and what must be kept until it is over. A lease binds only other machines, so that
    /// keeps this one's writes waiting too.
    pub(crate) async fn lease_for_cut(self: &Arc<Self>, node: INodeNo, size: u64) -> (CutTerms, impl Send) {
        let Some(pages) = self.pages(node) else { return (CutTerms::Exclusive, (None, None, None)) };
        // Machines take equal turns at the exclusive lease, but one that stores can overtake a read again and again.
        let may_exclude = !self.client.is_read_only() && self.client.is_writable(pages.inode.set());
        if pages.look(|state| state.mappers > 0 || state.exclusive.is_some() || state.is_used && may_exclude)
        {
            // A page-in that has the lease may be waiting for this cut.
            let lease_use = match pages.look(|state| state.lease_uses > 0).then(|| pages.hold(Holder::Call)) {
                Some(Some(lease_use)) => Some(lease_use),
                _ => self.hold_or_take(&pages, Holder::Call).await.ok(),
            };
            return (CutTerms::Exclusive, (lease_use, Some(pages.growth.clone().write_owned().await), None));
        }
        let (growth, start) = (pages.growth.clone().write_owned().await, size - size % page_bytes());
        let lull = Lull(&self.client, pages.inode);
        let terms = match self.read_leased(&pages, start..start + page_bytes(), true).await {
            Ok((Lease::Shared(reference), epoch, bytes)) if pages.look(|state| state.epoch == epoch) => {
                CutTerms::Shared(CutPage { start, bytes, reference })
            }
            Ok(_) => CutTerms::Outdated,
            Err(_) => CutTerms::Exclusive,
        };
        (terms, (None, Some(growth), Some(lull)))
    }

    /// Must come before a write, copy or allocation begins its change, and last as long. Its answer would wait for such a cut anyway.
    pub(crate) async fn outwait_leased_cut(&self, node: INodeNo) -> Result<impl Send + use<>> {
        Lock::Turns.is_awaited();
        let growth = self.pages_or_new(node)?.growth.clone();
        if growth.try_read().is_err() {
            // The cut may need a page that an earlier edit keeps back.
            self.end_edits(node);
        }
        Ok(growth.read_owned().await)
    }
}
