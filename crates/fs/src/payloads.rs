//! Checks the state and the requests that the protocol carries as opaque bytes.

#![deny(clippy::rest_pat_in_fully_bound_structs)]

use sixfold_protocol::InodeId;
use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::validate::{Checked, Invalid, Payloads, Sender, ensure};

use crate::inode::{InodeState, Life};
use crate::ops::Request;
use crate::validate::{attrs, intent, lists, tx_record};

impl Payloads for InodeState {
    fn check_state(metadata: &Metadata) -> Result<u64, Invalid> {
        let state = Self::decode(InodeId::ROOT, metadata)?;
        let Self {
            life,
            abort_watermark,
            intents,
            tx_records,
            file_locks: _,
            lapsed_locks: _,
            exclusive_grants: _,
            numbering: _,
            pointers: _,
            lists: stored_lists,
            permissions_changed_after: _,
            page_holder: _,
            extender: _,
            refill: _,
            scribe: _,
            lulls: _,
            decoded_locks: _,
            intents_seen_at: _,
            awaited: _,
        } = &state;
        match life {
            Life::Alive(alive) => attrs(alive)?,
            Life::Unborn | Life::Gone => {}
        }
        lists(stored_lists)?;
        intents.iter().try_for_each(intent)?;
        tx_records.iter().try_for_each(tx_record)?;
        // Replicas go by the plain fields, and leaders by the state, so the two must say the same.
        let Metadata { low_water_mark, tag, is_recovered, .. } = *metadata;
        let described = state.describe(metadata.state.clone());
        let expected = Metadata { low_water_mark, tag, is_recovered, ..described };
        ensure(*metadata == expected, "metadata does not match the state in it")?;
        Ok(*abort_watermark)
    }

    fn check_op(inode: InodeId, op: &[u8], sender: Sender) -> Checked {
        Request::decode(op)?.validate(inode, sender)
    }
}
