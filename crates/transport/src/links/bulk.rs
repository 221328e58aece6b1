//! A second connection to a server, for the requests whose replies would hold up all others.
//!
//! The machine does not know of this **bulk link**. A [bulk request](Policy::is_bulk) is as good on the main link, and
//! may be repeated. So it takes the main link while the bulk link is not up, and is sent there again if the bulk link
//! fails or falls silent. Only the main link's failure is reported, and the bulk link ends with it.

use std::collections::BTreeMap;

use sixfold_machine::LinkId;

use super::{Dial, Links, Peer};
use crate::policy::{Reply, Request, ServerId};
use crate::timing::{BULK_IDLE_TICKS_MAX, BULK_SILENT_TICKS_MAX};
use crate::{Outgoing, Policy};

pub(super) struct Bulk<P: Policy> {
    pub(super) server: ServerId<P>,
    /// By serial.
    unanswered: BTreeMap<u64, Request<P>>,
    /// The ticks since a byte arrived, or since the link began to wait for one.
    quiet_ticks: u8,
}

impl<P: Policy> Bulk<P> {
    pub(super) fn note_bytes(&mut self) {
        self.quiet_ticks = 0;
    }

    /// Whether the machine is to have a reply. Anything else, such as a refusal, concerns only this link.
    pub(super) fn take_reply(&mut self, reply: &Reply<P>) -> bool {
        P::serial(reply).and_then(|serial| self.unanswered.remove(&serial)).is_some()
    }

    /// Returns whether the link has been quiet for too long.
    pub(super) fn tick(&mut self) -> bool {
        self.quiet_ticks += 1;
        let most = if self.unanswered.is_empty() { BULK_IDLE_TICKS_MAX } else { BULK_SILENT_TICKS_MAX };
        self.quiet_ticks >= most
    }
}

impl<P: Policy> Links<P> {
    /// The link on which a request for `server` is to go, if that is not the main one.
    pub(super) fn bulk_link_for(
        &mut self,
        server: ServerId<P>,
        request: &Request<P>,
        dial: Dial<P>,
    ) -> Option<LinkId> {
        let cost = P::cost(request).filter(|_| P::is_bulk(request))?;
        let Some(&id) = self.bulk_links.get(&server) else {
            let id = self.add(Peer::Bulk(Bulk { server, unanswered: BTreeMap::new(), quiet_ticks: 0 }), None);
            self.bulk_links.insert(server, id);
            dial(id, server, &self.policy).unwrap_or_else(|fault| self.fail(id, &fault));
            return None;
        };
        let link = self.links.get_mut(&id).filter(|link| link.pipe.is_attached())?;
        let Peer::Bulk(bulk) = &mut link.peer else { return None };
        if bulk.unanswered.is_empty() {
            bulk.quiet_ticks = 0;
        }
        bulk.unanswered.insert(cost.serial, request.clone());
        Some(id)
    }

    /// Repeats on the main link what a bulk link has left unanswered.
    pub(super) fn fall_back(&mut self, bulk: Bulk<P>) {
        if let Some(&main) = self.servers.get(&bulk.server) {
            bulk.unanswered.into_values().for_each(|request| self.push(main, Outgoing::Request(request)));
        }
    }

    pub(super) fn end_bulk_link(&mut self, server: ServerId<P>) {
        if let Some(link) = self.bulk_links.remove(&server).and_then(|id| self.links.remove(&id)) {
            link.pipe.abort();
        }
    }
}
