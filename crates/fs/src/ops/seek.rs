//! Finding the holes of a file. A hole is a stripe that the servers do not store, or the end of the file.

use std::ops::Range;

use serde::Deserialize;
use sixfold_log::Properties;
use sixfold_protocol::STRIPE;
use sixfold_protocol::validate::{Checked, Sender, range};

use super::{Operation, Step, View};
use crate::Error;

/// Looks for the first byte of data, or of a hole, from an offset on.
///
/// It gives the range in which that place must lie, and so an empty one once it has found it. The servers may list a long
/// run of data as millions of extents, which no single operation has the time to fetch.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Seek {
    pub from: u64,
    pub wants_data: bool,
    /// These bytes count as data, because the caller's machine may have stores to them that it has not saved.
    pub unsaved: Range<u64>,
}

impl Operation for Seek {
    type Output = Range<u64>;
    const PROPERTIES: Properties = Properties::READ;

    fn validate(&self, _: Sender) -> Checked {
        let Self { from: _, wants_data: _, unsaved } = self;
        range("the unsaved bytes", unsaved, u64::MAX)
    }

    fn apply(&self, inode: &mut View) -> Step<Range<u64>> {
        let (&Self { from, wants_data, ref unsaved }, size) = (self, inode.file()?.size);
        if from >= size {
            return Err(Error::NothingAhead.into());
        }
        let (stripe, is_found) = inode.find_stripe(from / STRIPE as u64, wants_data)?;
        let reached = stripe.saturating_mul(STRIPE as u64).clamp(from, size);
        let first_unsaved = unsaved.start.max(from);
        match wants_data {
            true if first_unsaved < unsaved.end.min(reached) => Ok(first_unsaved..first_unsaved),
            true if reached == size => Err(Error::NothingAhead.into()),
            false if unsaved.contains(&reached) => Ok(unsaved.end.min(size)..size),
            _ => Ok(reached..if is_found { reached } else { size }),
        }
    }
}
