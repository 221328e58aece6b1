//! Which descriptions of the volume are believed, of those that come from the network.
//!
//! Whoever passes one on may hold a credential that was revoked without this node's knowledge, so the sender's word
//! counts for nothing. A description is believed for the authority's signature, and for nothing else.
//!
//! The exception is for volumes from before there were signatures, which get one from the administrator's next command.
//! Until a node has seen a signed description, it also believes one on which several servers agree.

use std::collections::BTreeMap;

use sixfold_protocol::{SET_SIZE, ServerId};

use crate::Volume;

/// A change is on four servers of a set, and one of those may since have lost its disk.
const WITNESSES: usize = SET_SIZE / 2;

/// The last unsigned description that each server has shown.
#[derive(Debug, Default)]
pub(crate) struct Hearsay(BTreeMap<ServerId, Volume>);

impl Hearsay {
    /// Returns whether a description is to be believed now. A false signature must have been taken off it.
    pub(crate) fn confirms(&mut self, server: ServerId, volume: &Volume) -> bool {
        if volume.signature().is_some() {
            return true;
        }
        self.0.insert(server, volume.clone());
        self.0.values().filter(|shown| *shown == volume).count() >= WITNESSES
    }
}

/// The descriptions that deserve belief, of those that [`Access::publish`](crate::Access::publish) has returned. The
/// signed ones come first.
pub fn credible(held: &[Result<Volume, String>]) -> Vec<&Volume> {
    let mut hearsay = Hearsay::default();
    let answers =
        (0..).map(ServerId).zip(held).filter_map(|(server, held)| Some((server, held.as_ref().ok()?)));
    let mut credible = Vec::from_iter(
        answers.filter_map(|(server, volume)| hearsay.confirms(server, volume).then_some(volume)),
    );
    credible.sort_by_key(|volume| volume.signature().is_none());
    credible
}
