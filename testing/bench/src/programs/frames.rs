//! Large files, written from start to end by one client and then read and compared by others.
//!
//! A writer keeps only its latest frames, so that a long run does not fill the disks.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::RngCore;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::content::Salt;
use super::{Done, Program, files, keys};
use crate::fs::{self, File};
use crate::kind::{Kind, Mix};
use crate::site::View;

pub(crate) const WRITING: Mix = &[(Kind::FrameWrite, 1)];
pub(crate) const READING: Mix = &[(Kind::FrameRead, 1)];

const FRAME_BYTES: Range<usize> = 2_000_000..50_000_000;
/// Multiples of 8, so that the random stream gives the same bytes however it is cut.
const CHUNK_BYTES: [usize; 4] = [64 << 10, 128 << 10, 256 << 10, 1 << 20];
const FRAMES_KEPT: usize = 8;

/// The finished frames of one part, numbered as they were finished. A reader's `Arc` keeps the frame's
/// file from being removed.
#[derive(Default)]
pub(crate) struct Shelf(Mutex<BTreeMap<u64, Arc<Frame>>>);

struct Frame {
    /// Within the run's directory.
    path: PathBuf,
    salt: Salt,
    size: usize,
}

#[derive(Clone)]
pub(crate) struct Writer {
    shelf: Arc<Shelf>,
    view: View,
    salt: Salt,
    written: u32,
    shelved: VecDeque<u64>,
}

pub(crate) struct Reader {
    shelf: Arc<Shelf>,
    root: PathBuf,
    /// A reader goes round the whole shelf, so that a small cache cannot serve it.
    next: u64,
}

impl Shelf {
    fn put(&self, frame: Frame) -> u64 {
        let mut frames = self.0.lock();
        let number = frames.last_key_value().map_or(0, |(last, _)| last + 1);
        frames.insert(number, Arc::new(frame));
        number
    }

    /// The frame with this number or the next one, going round.
    fn borrow(&self, number: u64) -> Result<(u64, Arc<Frame>)> {
        let frames = self.0.lock();
        let (number, frame) = frames.range(number..).chain(&*frames).next().context(
            "this part has a reader of frames but no writer: ask for at least as many writers as parts",
        )?;
        Ok((*number, frame.clone()))
    }

    fn take_unless_borrowed(&self, number: u64) -> Option<Arc<Frame>> {
        let mut frames = self.0.lock();
        if Arc::strong_count(frames.get(&number)?) == 1 { frames.remove(&number) } else { None }
    }
}

impl Frame {
    /// Gives `visit` the offset and the bytes of each chunk.
    fn chunks(&self, random: &mut SmallRng, mut visit: impl FnMut(usize, &[u8]) -> Result<()>) -> Result<()> {
        let mut buffer = vec![0; *CHUNK_BYTES.choose(random).expect("there are chunk sizes")];
        let mut stream = self.salt.stream();
        for offset in (0..self.size).step_by(buffer.len()) {
            buffer.truncate(self.size - offset);
            stream.fill_bytes(&mut buffer);
            visit(offset, &buffer)?;
        }
        Ok(())
    }

    fn write(&self, root: &Path, random: &mut SmallRng) -> Result<()> {
        let file = File::create_new(root.join(&self.path))?;
        self.chunks(random, |_, chunk| files::write(&file, None, chunk))?;
        file.sync_data()?;
        files::close(file)
    }

    fn read(&self, root: &Path, random: &mut SmallRng) -> Result<()> {
        let file = File::open(root.join(&self.path))?;
        files::expect_size(file.path(), file.stat()?.size, self.size)?;
        self.chunks(random, |offset, chunk| {
            files::expect_bytes(file.path(), &files::read(&file, offset, chunk.len())?, chunk)
                .with_context(|| format!("in the chunk at byte {offset}"))
        })
    }
}

impl Writer {
    /// Shelves a first frame, so that the readers have something from the start. `create` writes it.
    pub(crate) fn new(shelf: Arc<Shelf>, view: View, salt: Salt) -> Self {
        let mut writer =
            Self { shelf, salt: salt.with(view.client), view, written: 0, shelved: VecDeque::new() };
        let first = writer.next_frame(&mut Salt(writer.view.client.into()).stream());
        writer.shelved.push_back(writer.shelf.put(first));
        writer
    }

    pub(crate) fn create(&self) -> Result<()> {
        fs::create_dir_all(self.view.root.join(self.directory()))?;
        self.shelf.borrow(self.shelved[0])?.1.write(&self.view.root, &mut self.salt.stream())
    }

    fn directory(&self) -> PathBuf {
        format!("renders/shot-{}/beauty", self.view.client).into()
    }

    fn next_frame(&mut self, random: &mut SmallRng) -> Frame {
        self.written += 1;
        let path = self.directory().join(format!("{:06}.exr", self.written));
        Frame { path, salt: self.salt.with(self.written), size: keys::size(random, FRAME_BYTES) }
    }
}

impl Program for Writer {
    fn operate(&mut self, kind: Kind, random: &mut SmallRng) -> Result<Done> {
        let frame = self.next_frame(random);
        let size = frame.size;
        frame.write(&self.view.root, random)?;
        self.shelved.push_back(self.shelf.put(frame));

        while self.shelved.len() > FRAMES_KEPT
            && let Some(oldest) = self.shelf.take_unless_borrowed(self.shelved[0])
        {
            fs::remove_file(self.view.root.join(&oldest.path))?;
            self.shelved.pop_front();
        }
        Ok(Done::moved(kind, size))
    }

    /// The last frame is the one that no reader may have got to.
    fn audit(self: Box<Self>) -> Result<()> {
        let (_, last) = self.shelf.borrow(self.shelved[self.shelved.len() - 1])?;
        last.read(&self.view.witness, &mut self.salt.stream())
    }
}

impl Reader {
    /// Readers begin at different frames, as far as the writers have made any.
    pub(crate) fn new(shelf: Arc<Shelf>, view: View, index: usize) -> Self {
        let next = (index % shelf.0.lock().len().max(1)) as u64;
        Self { shelf, root: view.root, next }
    }
}

impl Program for Reader {
    fn operate(&mut self, kind: Kind, random: &mut SmallRng) -> Result<Done> {
        let (number, frame) = self.shelf.borrow(self.next)?;
        self.next = number + 1;
        frame.read(&self.root, random)?;
        Ok(Done::moved(kind, frame.size))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::super::testing::{Scratch, assert_caught};
    use super::*;

    #[test]
    fn a_damaged_or_short_frame_is_caught() {
        let scratch = Scratch::new();
        let shelf = Arc::new(Shelf::default());
        let writer = Box::new(Writer::new(shelf.clone(), scratch.view(0), Scratch::SALT));
        writer.create().unwrap();
        let mut reader = Reader::new(shelf.clone(), scratch.view(1), 0);
        reader.operate(Kind::FrameRead, &mut Scratch::SALT.stream()).unwrap();

        let path = scratch.root().join(&shelf.borrow(0).unwrap().1.path);
        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(&path, &bytes).unwrap();
        assert_caught(scratch.repeat(&mut reader, Kind::FrameRead), "other bytes");
        fs::write(&path, &bytes[1..]).unwrap();
        assert_caught(writer.audit(), "size");
    }
}
