//! A program at work on files that nobody else touches. It keeps a copy of each in memory, so every
//! read and stat has exactly one right answer.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore};
use rustix::fs::OFlags;

use super::content::Salt;
use super::{Done, Program, files, keys};
use crate::fs::File;
use crate::kind::{Kind, Mix};
use crate::site::View;

/// Seven operations in ten are writes.
pub(crate) const MIX: Mix = &[
    (Kind::Write, 35),
    (Kind::Append, 15),
    (Kind::OpenWriteClose, 15),
    (Kind::Rewrite, 5),
    (Kind::Read, 10),
    (Kind::OpenReadClose, 5),
    (Kind::Stat, 15),
];

const WRITE_BYTES: Range<usize> = 100..4096;
const APPEND_BYTES: Range<usize> = 60..400;
const OPEN_FILE_BYTES: usize = 60_000;
const CLOSED_FILE_BYTES: Range<usize> = 4096..16_384;

pub(crate) struct OwnFiles {
    view: View,
    data: SmallRng,
    open: Vec<OpenFile>,
    /// These are apart from the open ones, since a file system may be quicker on a file that is open anyway.
    closed: Vec<Model>,
}

struct OpenFile {
    model: Model,
    in_place: File,
    appending: File,
}

struct Model {
    path: PathBuf,
    bytes: Vec<u8>,
}

impl OwnFiles {
    /// Makes `count` files to keep open, and as many to open for each use.
    pub(crate) fn create(view: &View, salt: Salt, count: usize) -> Result<()> {
        let (_, models) = first_contents(view, salt, count);
        models.iter().flatten().try_for_each(|model| files::create_deep(&model.path, &model.bytes))
    }

    /// Takes the same arguments as `create`.
    pub(crate) fn open(view: View, salt: Salt, count: usize) -> Result<Self> {
        let (data, models) = first_contents(&view, salt, count);
        let (mut open, mut closed) = (Vec::new(), Vec::new());
        for [model, other] in models {
            let in_place = files::open(&model.path, OFlags::empty())?;
            open.push(OpenFile { in_place, appending: files::open(&model.path, OFlags::APPEND)?, model });
            closed.push(other);
        }
        Ok(Self { view, data, open, closed })
    }
}

/// Returns the rest of the client's stream of data, and pairs of a file to keep open and one to keep closed.
fn first_contents(view: &View, salt: Salt, count: usize) -> (SmallRng, Vec<[Model; 2]>) {
    let mut data = salt.with(view.client).stream();
    let pair = |index| {
        [("cache", OPEN_FILE_BYTES), ("settings", CLOSED_FILE_BYTES.start)].map(|(name, length)| {
            let path = view.root.join(format!("homes/client-{}/scene/{name}-{index}", view.client));
            let mut model = Model { path, bytes: Vec::new() };
            model.change(0..length, &mut data);
            model
        })
    };
    let models = (0..count).map(pair).collect();
    (data, models)
}

impl Model {
    fn pick_range(&self, random: &mut SmallRng) -> Range<usize> {
        let length = keys::size(random, WRITE_BYTES);
        let start = random.random_range(0..=self.bytes.len() - length);
        start..start + length
    }

    /// Puts fresh bytes in `range`, and returns them.
    fn change(&mut self, range: Range<usize>, data: &mut SmallRng) -> &[u8] {
        self.bytes.resize(self.bytes.len().max(range.end), 0);
        data.fill_bytes(&mut self.bytes[range.clone()]);
        &self.bytes[range]
    }
}

impl OpenFile {
    fn operate(&mut self, kind: Kind, random: &mut SmallRng, data: &mut SmallRng) -> Result<usize> {
        let size = self.model.bytes.len();
        let range = match kind {
            Kind::Append => size..size + keys::size(random, APPEND_BYTES),
            _ => self.model.pick_range(random),
        };
        match kind {
            Kind::Write => {
                files::write(&self.in_place, Some(range.start), self.model.change(range.clone(), data))?
            }
            Kind::Append => files::write(&self.appending, None, self.model.change(range.clone(), data))?,
            _ => {
                let found = files::read(&self.in_place, range.start, range.len())?;
                files::expect_bytes(&self.model.path, &found, &self.model.bytes[range.clone()])?;
            }
        }
        Ok(range.len())
    }
}

impl Program for OwnFiles {
    fn operate(&mut self, kind: Kind, random: &mut SmallRng) -> Result<Done> {
        let index = keys::zipf(random, self.open.len());
        let (open, closed) = (&mut self.open[index], &mut self.closed[index]);
        let bytes = match kind {
            Kind::OpenWriteClose | Kind::Rewrite => {
                let (flags, range) = if kind == Kind::Rewrite {
                    closed.bytes.clear();
                    (OFlags::TRUNC, 0..keys::size(random, CLOSED_FILE_BYTES))
                } else {
                    (OFlags::empty(), closed.pick_range(random))
                };
                closed.change(range.clone(), &mut self.data);
                files::open_write_close(
                    &closed.path,
                    flags,
                    Some(range.start),
                    &closed.bytes[range.clone()],
                )?;
                range.len()
            }
            Kind::OpenReadClose => {
                files::expect_file(&closed.path, &closed.bytes).map(|()| closed.bytes.len())?
            }
            Kind::Stat => {
                let model = if random.random() { &open.model } else { &*closed };
                files::expect_stat(&model.path, model.bytes.len()).map(|()| 0)?
            }
            _ => open.operate(kind, random, &mut self.data)?,
        };
        Ok(Done::moved(kind, bytes))
    }

    fn audit(self: Box<Self>) -> Result<()> {
        for model in self.open.iter().map(|open| &open.model).chain(&self.closed) {
            files::expect_file(
                &self.view.witness.join(model.path.strip_prefix(&self.view.root)?),
                &model.bytes,
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::testing::{Scratch, assert_caught};
    use super::*;

    #[test]
    fn lost_writes_are_caught() {
        let scratch = Scratch::new();
        OwnFiles::create(&scratch.view(0), Scratch::SALT, 1).unwrap();
        let mut own = Box::new(OwnFiles::open(scratch.view(0), Scratch::SALT, 1).unwrap());
        let paths = [own.open[0].model.path.clone(), own.closed[0].path.clone()];
        let old = paths.clone().map(|path| std::fs::read(path).unwrap());
        for kind in [Kind::Write, Kind::OpenWriteClose, Kind::Read, Kind::OpenReadClose] {
            scratch.repeat(&mut *own, kind).unwrap();
        }
        paths.iter().zip(old).for_each(|(path, old)| std::fs::write(path, old).unwrap());
        assert_caught(scratch.repeat(&mut *own, Kind::Read), "other bytes");
        assert_caught(scratch.repeat(&mut *own, Kind::OpenReadClose), "other bytes");

        std::fs::write(&paths[0], "short").unwrap();
        assert_caught(scratch.repeat(&mut *own, Kind::Stat), "size of 5");
        assert_caught(own.audit(), "size of 5");
    }
}
