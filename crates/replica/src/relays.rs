//! Leaders' offers to relay a repair, and the reads that this server has asked of them.

use std::collections::BTreeMap;

use futures::channel::oneshot::{self, Receiver, Sender};
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{Data, RelayOffer};
use sixfold_protocol::timing::BUFFERED_MAX;
use sixfold_protocol::{InodeId, Instant};

/// Bounds the memory of the offers. A leader repeats one that has been dropped.
const OFFERED_BYTES_MAX: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Relays {
    /// The latest offer for each inode, and when it came.
    offers: BTreeMap<InodeId, (LinkId, RelayOffer, Instant)>,
    offered_bytes: usize,
    reads: BTreeMap<(LinkId, u64), Sender<Option<Data>>>,
    last_serial: u64,
}

impl Relays {
    pub(crate) fn add_offer(&mut self, inode: InodeId, link: LinkId, offer: RelayOffer, now: Instant) {
        self.take_offer(inode);
        if self.offered_bytes < OFFERED_BYTES_MAX {
            self.offered_bytes += weight(&offer);
            self.offers.insert(inode, (link, offer, now));
        }
    }

    pub(crate) fn take_offer(&mut self, inode: InodeId) -> Option<(LinkId, RelayOffer)> {
        let (link, offer, _) = self.offers.remove(&inode)?;
        self.offered_bytes -= weight(&offer);
        Some((link, offer))
    }

    /// The serial for a read, and where its answer will arrive.
    pub(crate) fn add_read(&mut self, link: LinkId) -> (u64, Receiver<Option<Data>>) {
        let (sender, answer) = oneshot::channel();
        self.last_serial += 1;
        self.reads.insert((link, self.last_serial), sender);
        (self.last_serial, answer)
    }

    pub(crate) fn handle_relayed(&mut self, link: LinkId, serial: u64, data: Option<Data>) {
        if let Some(sender) = self.reads.remove(&(link, serial)) {
            // A repair that has given up needs no answer.
            let _ = sender.send(data);
        }
    }

    pub(crate) fn handle_closed(&mut self, link: LinkId) {
        self.reads.retain(|(asked, _), _| *asked != link);
    }

    pub(crate) fn tick(&mut self, now: Instant) {
        self.reads.retain(|_, sender| !sender.is_canceled());
        for (_, (_, offer, _)) in self.offers.extract_if(.., |_, (_, _, at)| now - *at >= BUFFERED_MAX) {
            self.offered_bytes -= weight(&offer);
        }
    }
}

fn weight(offer: &RelayOffer) -> usize {
    2 * size_of::<RelayOffer>() + offer.metadata.weight()
}
