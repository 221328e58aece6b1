//! Holds a caller to its credit, so that large replies are counted before they exist.
//!
//! A request spends its [`Policy::cost`](crate::Policy::cost) when it arrives. The credit comes back once the socket has
//! taken the reply. That is before the caller can have seen the reply, so a caller that counts too never overdraws.

use std::collections::VecDeque;

use sixfold_machine::hash::HashMap;

use crate::{Cost, Fault};

/// What one caller has spent.
#[derive(Default)]
pub(crate) struct Credit {
    /// The bytes of each request that has no reply yet, by its serial.
    unanswered: HashMap<u64, usize>,
    unanswered_bytes: usize,
    /// For each reply that may be unsent, where in the connection's stream it ends, and the bytes of its request.
    answered: VecDeque<(u64, usize)>,
    answered_bytes: usize,
}

impl Credit {
    /// `sent` is how much of the connection's stream the socket has taken.
    pub(crate) fn spend(&mut self, cost: Cost, limit: usize, sent: u64) -> Result<(), Fault> {
        while let Some((_, bytes)) = self.answered.pop_front_if(|(end, _)| *end <= sent) {
            self.answered_bytes -= bytes;
        }
        self.unanswered_bytes += cost.bytes;
        if self.unanswered.insert(cost.serial, cost.bytes).is_some() {
            Err(Fault::Refused("two of its reads have the same serial".into()))
        } else if self.unanswered_bytes + self.answered_bytes > limit {
            Err(Fault::Refused(format!("it has asked for more than {limit} bytes that it has not read")))
        } else {
            Ok(())
        }
    }

    /// Notes a reply that ends at `end` in the connection's stream.
    pub(crate) fn note_reply(&mut self, serial: u64, end: u64) {
        if let Some(bytes) = self.unanswered.remove(&serial) {
            self.unanswered_bytes -= bytes;
            self.answered_bytes += bytes;
            self.answered.push_back((end, bytes));
        }
    }

    /// The bytes of the replies that are still to come.
    pub(crate) fn unanswered_bytes(&self) -> usize {
        self.unanswered_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credit_comes_back_only_when_the_socket_has_taken_the_reply() {
        for (sent, is_back) in [(99, false), (100, true)] {
            let mut credit = Credit::default();
            credit.spend(Cost { serial: 1, bytes: 10 }, 10, 0).unwrap();
            credit.note_reply(1, 100);
            assert_eq!(credit.spend(Cost { serial: 2, bytes: 1 }, 10, sent).is_ok(), is_back);
        }
    }
}
