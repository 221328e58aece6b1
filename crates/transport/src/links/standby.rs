//! Replacing a connection that has died unnoticed, while its server lives.
//!
//! A server that is busy or paused still has a kernel that acknowledges what is sent to it. So only a link that
//! is resending gets a **standby**: a second connection, which says nothing. The link is ended only if the
//! standby has got through and it still has not. An outage that strikes both therefore costs no session.

use sixfold_protocol::ServerId;
use sixfold_protocol::machine::LinkId;

use super::{Dial, Links};
use crate::channel::Channel;
use crate::fault::Fault;

pub(super) struct Standby {
    id: LinkId,
    /// Absent until its handshake is over, and for good if that fails.
    pub(super) channel: Option<Channel>,
}

impl Links {
    pub(super) fn doubt(&mut self, server: ServerId, may_end: bool, dial: impl Dial) {
        let is_resending = |id: &&LinkId| self.links.get(id).is_some_and(|link| link.pipe.is_resending());
        let Some(&link) = self.servers.get(&server).filter(is_resending) else { return };
        match self.standbys.get(&server) {
            None => {
                let id = self.new_id();
                self.standbys.insert(server, Standby { id, channel: None });
                // Without one, the machine gives the link up in its own time.
                let _ = dial(id, server, self.access.clone());
            }
            Some(Standby { channel: Some(_), .. }) if may_end => self.fail(link, &Fault::Dead),
            Some(_) => {}
        }
    }

    /// Gives a standby the outcome of its handshake, unless it has been dropped meanwhile.
    pub(super) fn attach_standby(&mut self, id: LinkId, channel: Option<Channel>) {
        if let Some(standby) = self.standbys.values_mut().find(|standby| standby.id == id) {
            standby.channel = channel;
        }
    }
}
