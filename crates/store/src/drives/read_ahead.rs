//! Reading a stream's piece ahead, so that it costs its drive one seek however many requests fetch it.

use std::collections::VecDeque;
use std::ops::Range;

use parking_lot::Mutex;
use sixfold_protocol::InodeId;

use crate::disk::{BLOCK, Cache};
use crate::error::Result;
use crate::span::{SEGMENT, Span};
use crate::storage::Storage;

/// A shorter read is no part of a stream.
const STREAM_STRIPES_MIN: u64 = 64;
/// About one piece.
const AHEAD_STRIPES_MAX: u64 = 8192;
/// A reader has several requests under way, so one may overtake the others by this much.
const OVERTAKEN_STRIPES_MAX: u64 = 2048;
const STREAMS_MAX: usize = 1024;

/// For each of the latest streams, the stripes that it last read or that were then read ahead.
#[derive(Default)]
pub(crate) struct Streams(Mutex<VecDeque<(InodeId, Range<u64>)>>);

impl Streams {
    /// Reads ahead as far as the file goes on behind `spans` on their drive, if they follow on from an earlier read.
    pub(crate) fn read_ahead(
        &self,
        storage: &Storage,
        inode: InodeId,
        spans: &[Span],
        cache: Cache,
    ) -> Result<()> {
        let (Some(first), Some(last)) = (spans.first(), spans.last()) else { return Ok(()) };
        let (read, Some(mut ahead)) = (first.stripes.start..last.stripes.end, last.addresses()) else {
            return Ok(());
        };
        let segment = ahead.start / SEGMENT;
        let drive = storage.routes().drive_of(segment);
        let Some(drive) = drive.filter(|_| read.end - read.start >= STREAM_STRIPES_MIN) else {
            return Ok(());
        };
        // The lock is held during the search, so that of a reader's requests only one reads ahead.
        let mut streams = self.0.lock();
        let is_near = |known: &Range<u64>| (known.start..=known.end).contains(&read.start);
        let place = streams.iter().rposition(|(other, known)| *other == inode && is_near(known));
        if read.start > 0 && place.is_some_and(|place| read.end <= streams[place].1.end) {
            return Ok(());
        }
        let (earlier, mut end) = (place.and_then(|place| streams.remove(place)), read.end);
        if earlier.is_some() || read.start == 0 {
            for span in storage.spans(inode, end..end + AHEAD_STRIPES_MAX) {
                let Some(span) = span?.within(&(end..u64::MAX)) else { break };
                let goes_on = |next: &Range<u64>| (ahead.end..ahead.end + BLOCK).contains(&next.start);
                let Some(next) = span.addresses().filter(goes_on) else { break };
                (ahead.end, end) = (next.end, span.stripes.end);
            }
        }
        if streams.len() == STREAMS_MAX {
            streams.pop_front();
        }
        let overtaken = if earlier.is_some() { OVERTAKEN_STRIPES_MAX } else { 0 };
        streams.push_back((inode, read.start.saturating_sub(overtaken)..end));
        drop(streams);
        if end > read.end {
            storage.routes().read_ahead(
                drive,
                segment,
                ahead.start % SEGMENT..ahead.end - segment * SEGMENT,
                cache,
            );
        }
        Ok(())
    }
}
