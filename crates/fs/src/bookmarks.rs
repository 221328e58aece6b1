//! Resuming a listing among names that have the same position.
//!
//! A program resumes a listing from a number, and the kernel may cut a page anywhere. A position will do as that number unless
//! the next name has the same one. Such a line gets a **bookmark** instead: a number under which the client remembers its name.

use std::collections::VecDeque;

use parking_lot::Mutex;

use crate::item::{Name, POSITIONS};
use crate::ops::{List, Listed};
use crate::{Error, Result};

/// A listing needs only those of its latest page, so this is enough for 256 at a time.
const BOOKMARKS_MAX: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Bookmarks(Mutex<Remembered>);

#[derive(Default)]
struct Remembered {
    /// How many have been forgotten.
    first: u64,
    names: VecDeque<Name>,
}

impl Bookmarks {
    /// Gives a bookmark to each line that has the position of the next.
    pub(crate) fn insert_into(&self, lines: &mut [Listed]) {
        for next in 1..lines.len() {
            if lines[next - 1].position == lines[next].position {
                lines[next - 1].position = self.remember(&lines[next - 1].name);
            }
        }
    }

    fn remember(&self, name: &[u8]) -> u64 {
        let Remembered { first, names } = &mut *self.0.lock();
        if names.len() == BOOKMARKS_MAX {
            names.pop_front();
            *first += 1;
        }
        // A copy, or the name would keep its whole page in memory.
        names.push_back(Name::copy_from_slice(name));
        POSITIONS.end + *first + names.len() as u64 - 1
    }

    /// The listing that goes on after a position or a bookmark. To guess at a forgotten one could leave names out.
    pub(crate) fn resume(&self, after: u64) -> Result<List> {
        let Some(number) = after.checked_sub(POSITIONS.end) else { return Ok(List::AfterPosition(after)) };
        let Remembered { first, names } = &*self.0.lock();
        let index = number.checked_sub(*first).ok_or(Error::Invalid)?;
        Ok(names.get(index as usize).cloned().map_or(List::AfterPosition(after), List::AfterName))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forgotten_bookmark_is_an_error_and_not_the_end_of_the_listing() {
        let bookmarks = Bookmarks::default();
        let marks = Vec::from_iter((0..=BOOKMARKS_MAX).map(|count| bookmarks.remember(&count.to_be_bytes())));
        assert_eq!(bookmarks.resume(marks[0]), Err(Error::Invalid));
        assert_eq!(bookmarks.resume(marks[1]), Ok(List::AfterName(1_usize.to_be_bytes().to_vec().into())));
    }
}
