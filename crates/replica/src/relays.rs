//! Leaders' offers to relay a repair, and the questions that this server has asked of them.

use std::collections::BTreeMap;

use futures::channel::oneshot::{self, Receiver, Sender};
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::relay::{Offer, Signed};
use sixfold_protocol::timing::BUFFERED_MAX;
use sixfold_protocol::{InodeId, Instant, ServerId};

/// Bounds the memory of the offers. A leader repeats one that has been dropped.
const OFFERS_MAX: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Relays {
    /// The latest offer for each inode, and when it came. One that has been taken up has no link.
    offers: BTreeMap<InodeId, (Option<LinkId>, Offer, Instant)>,
    questions: BTreeMap<(LinkId, u64), Sender<Option<Box<Signed>>>>,
    last_serial: u64,
}

impl Relays {
    pub(crate) fn add_offer(&mut self, inode: InodeId, link: LinkId, offer: Offer, now: Instant) {
        if self.offers.len() < OFFERS_MAX {
            self.offers.insert(inode, (Some(link), offer, now));
        }
    }

    pub(crate) fn offer(&self, inode: InodeId) -> Option<Offer> {
        self.offers.get(&inode).and_then(|(link, offer, _)| link.map(|_| *offer))
    }

    /// Whether the latest offer, taken up or not, does without `peer`.
    pub(crate) fn leaves_out(&self, inode: InodeId, peer: ServerId) -> bool {
        self.offers.get(&inode).is_some_and(|(_, offer, _)| !offer.sources[peer.slot()])
    }

    pub(crate) fn take_offer(&mut self, inode: InodeId) -> Option<(LinkId, Offer)> {
        let (link, offer, _) = self.offers.get_mut(&inode)?;
        Some((link.take()?, *offer))
    }

    /// The serial for a question, and where its answer will arrive.
    pub(crate) fn add_question(&mut self, link: LinkId) -> (u64, Receiver<Option<Box<Signed>>>) {
        let (sender, answer) = oneshot::channel();
        self.last_serial += 1;
        self.questions.insert((link, self.last_serial), sender);
        (self.last_serial, answer)
    }

    pub(crate) fn handle_relayed(&mut self, link: LinkId, serial: u64, signed: Option<Box<Signed>>) {
        if let Some(sender) = self.questions.remove(&(link, serial)) {
            // A repair that has given up needs no answer.
            let _ = sender.send(signed);
        }
    }

    pub(crate) fn handle_closed(&mut self, link: LinkId) {
        self.questions.retain(|(asked, _), _| *asked != link);
    }

    pub(crate) fn tick(&mut self, now: Instant) {
        self.questions.retain(|_, sender| !sender.is_canceled());
        self.offers.retain(|_, (_, _, at)| now - *at < BUFFERED_MAX);
    }
}
