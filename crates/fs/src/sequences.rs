//! Fetching ahead of a program that reads numbered files in order, as a player does with frames.
//!
//! Once it has begun the third, the next ones are looked up, and as much of each is cached as it has read of the last.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use sixfold_protocol::{IO_BYTES_MAX, InodeId};

use crate::inode::Kind;
use crate::item::Name;
use crate::ops::{Preload, Read};
use crate::{Client, Found, Result};

/// A compositor reads several passes side by side.
const SEQUENCES_MAX: usize = 8;
/// So many files in a row are no accident.
const LENGTH_MIN: u32 = 3;
const FILES_AHEAD: u64 = 2;
/// Of each file, no more than this fraction of the cache is fetched ahead.
const CACHE_DIVISOR: u64 = 8;
/// After a file that is newer than this, the next may still be being written, and a look would take its writer's lock.
const FINISHED_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Sequences(Mutex<State>);

#[derive(Default)]
struct State {
    /// The finished files that were looked up last, the newest first, each with its directory and name.
    found: VecDeque<(InodeId, InodeId, Name)>,
    /// The newest first.
    sequences: VecDeque<Sequence>,
}

struct Sequence {
    dir: InodeId,
    /// The name of the file that is being read, and that file.
    name: Numbered,
    file: InodeId,
    /// How far it has been read.
    reach: u64,
    length: u32,
}

/// A name, around the last number before its extension.
#[derive(Clone, Debug, PartialEq)]
struct Numbered {
    before: Name,
    number: u64,
    digits: usize,
    after: Name,
}

impl Numbered {
    fn parse(name: &Name) -> Option<Self> {
        let last_digit = |part: &[u8]| part.iter().rposition(u8::is_ascii_digit);
        let stem = name.iter().rposition(|&byte| byte == b'.').unwrap_or(name.len());
        let end = last_digit(&name[..stem]).or_else(|| last_digit(name))? + 1;
        let digits = name[..end].iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
        let number = str::from_utf8(&name[end - digits..end]).ok()?.parse::<u32>().ok()?.into();
        Some(Self { before: name.slice(..end - digits), number, digits, after: name.slice(end..) })
    }

    fn is_followed_by(&self, next: &Self) -> bool {
        (self.number + 1, &self.before, &self.after) == (next.number, &next.before, &next.after)
    }

    /// The name that comes so many `steps` later.
    fn later(&self, steps: u64) -> Name {
        let number = format!("{:01$}", self.number + steps, self.digits);
        [&self.before, number.as_bytes(), &self.after].concat().into()
    }
}

impl Sequences {
    /// Notes what a program's lookup has found.
    pub(crate) fn note_found(&self, client: &Client, dir: InodeId, name: &Name, found: &Found) {
        let is_finished =
            || client.wall().0.saturating_sub(found.attrs.mtime.0) > FINISHED_AFTER.as_nanos() as i128;
        if found.attrs.kind == Kind::File && name.iter().any(u8::is_ascii_digit) && is_finished() {
            let files = &mut self.0.lock().found;
            files.truncate(SEQUENCES_MAX - 1);
            files.push_front((found.inode, dir, name.clone()));
        }
    }

    /// Notes that a program is reading a file up to `end`.
    pub(crate) fn note_read(&self, client: &Client, file: InodeId, end: u64) {
        let State { found, sequences } = &mut *self.0.lock();
        if let Some(sequence) = sequences.iter_mut().find(|it| it.file == file) {
            sequence.reach = sequence.reach.max(end);
            return;
        }
        let Some(&(_, dir, ref name)) = found.iter().find(|(other, ..)| *other == file) else { return };
        let Some(name) = Numbered::parse(name) else { return };
        let place = sequences.iter().position(|it| it.dir == dir && it.name.is_followed_by(&name));
        let last = place.and_then(|place| sequences.remove(place));
        let (length, reach) = last.map_or((1, 0), |last| (last.length.saturating_add(1), last.reach));
        if length >= LENGTH_MIN {
            for steps in if length == LENGTH_MIN { 1 } else { FILES_AHEAD }..=FILES_AHEAD {
                let (fetcher, next) = (client.clone(), name.later(steps));
                client.spawn(async move { _ = fetch(&fetcher, dir, next, reach).await });
            }
        }
        sequences.truncate(SEQUENCES_MAX - 1);
        sequences.push_front(Sequence { dir, name, file, reach: end, length });
    }
}

async fn fetch(client: &Client, dir: InodeId, name: Name, reach: u64) -> Result<()> {
    let Some(entry) = client.entry(dir, &name).await?.filter(|it| it.kind == Kind::File) else {
        return Ok(());
    };
    let end = reach.min(client.cache_limit() as u64 / CACHE_DIVISOR);
    for start in (0..end).step_by(IO_BYTES_MAX) {
        client.apply(entry.inode, Preload(Read(start..end.min(start + IO_BYTES_MAX as u64)))).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_name_keeps_its_padding_and_its_extension() {
        for (name, next) in [
            ("shot_v2.0099.exr", Some("shot_v2.0100.exr")),
            ("9.jp2", Some("10.jp2")),
            ("frame.41", Some("frame.42")),
            ("README.md", None),
            ("99999999999999999999999.exr", None),
        ] {
            assert_eq!(Numbered::parse(&name.into()).map(|it| it.later(1)), next.map(Name::from));
        }
    }
}
