//! The things that a load writes and reads. Each version of each has contents of its own, so that any
//! bytes read back name their version, or show that they are torn.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::support::noise;

/// Contents begin with their writer and their version.
const HEADER: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    /// Entries in a log that all writers append to.
    Append,
    /// A row of a file, whose stripes it shares with other writers' rows.
    Row,
    /// A file overwritten in one call, too large for a home to take.
    Bulk,
    /// A name onto which each version is renamed.
    Name,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Subject {
    pub(super) kind: Kind,
    /// The one mount that writes it.
    pub(super) writer: usize,
}

impl Subject {
    pub(super) fn all(writers: usize) -> impl Iterator<Item = Self> {
        let kinds = [Kind::Append, Kind::Row, Kind::Bulk, Kind::Name];
        kinds.into_iter().flat_map(move |kind| (0..writers).map(move |writer| Self { kind, writer }))
    }

    pub(super) fn path(self, root: &Path) -> PathBuf {
        root.join(match self.kind {
            Kind::Append => "log".into(),
            Kind::Row => "rows".into(),
            Kind::Bulk => format!("bulk-{}", self.writer),
            Kind::Name => format!("name-{}", self.writer),
        })
    }

    fn length(self) -> usize {
        match self.kind {
            Kind::Append | Kind::Name => 301,
            Kind::Row => 5_003,
            Kind::Bulk => 300_007,
        }
    }

    fn offset(self) -> u64 {
        if self.kind == Kind::Row { (self.writer * self.length()) as u64 } else { 0 }
    }

    fn contents(self, version: u64) -> Vec<u8> {
        let header = [self.writer as u64, version].map(u64::to_le_bytes);
        [header.as_flattened(), &noise(version << 8 | self.writer as u64, self.length() - HEADER)].concat()
    }

    fn version_of(self, contents: &[u8]) -> u64 {
        assert_eq!(contents.len(), self.length(), "{self:?} is cut short");
        let version = u64::from_le_bytes(contents[8..HEADER].try_into().unwrap());
        assert!(contents == self.contents(version), "{self:?} is torn at version {version}");
        version
    }
}

/// Writes a subject through one descriptor, which stays open whatever happens to the servers.
pub(super) struct Writer {
    subject: Subject,
    path: PathBuf,
    file: File,
}

impl Writer {
    /// Makes the subject, at version 0.
    pub(super) fn create(subject: Subject, root: &Path) -> Self {
        let writer = Self::open(subject, root);
        writer.write(0).unwrap();
        writer
    }

    pub(super) fn open(subject: Subject, root: &Path) -> Self {
        let (path, appends) = (subject.path(root), subject.kind == Kind::Append);
        let file = File::options().create(true).write(true).append(appends).open(&path).unwrap();
        Self { subject, path, file }
    }

    pub(super) fn write(&self, version: u64) -> io::Result<()> {
        let contents = self.subject.contents(version);
        let written = match self.subject.kind {
            Kind::Append => (&self.file).write(&contents)?,
            Kind::Row | Kind::Bulk => self.file.write_at(&contents, self.subject.offset())?,
            Kind::Name => {
                let draft = self.path.with_extension(version.to_string());
                return fs::write(&draft, contents).and_then(|()| fs::rename(draft, &self.path));
            }
        };
        assert_eq!(written, contents.len());
        Ok(())
    }
}

/// Reads a subject, and panics at contents that nobody wrote.
pub(super) struct Reader {
    subject: Subject,
    path: PathBuf,
    file: File,
    /// The writer's entries in the log, as far as it has been read.
    pub(super) appended: BTreeSet<u64>,
}

impl Reader {
    pub(super) fn open(subject: Subject, root: &Path) -> io::Result<Self> {
        let path = subject.path(root);
        Ok(Self { subject, file: File::open(&path)?, path, appended: BTreeSet::new() })
    }

    /// Gives the subject's version.
    pub(super) fn read(&mut self) -> io::Result<u64> {
        let contents = match self.subject.kind {
            Kind::Append => return self.follow_log(),
            // `fs::read` would hide an error of its `fstat`, and go on.
            Kind::Name => {
                let (file, mut contents) =
                    (File::open(&self.path)?, Vec::with_capacity(self.subject.length()));
                assert_eq!(file.metadata()?.len(), self.subject.length() as u64, "{:?}", self.subject);
                file.take(u64::MAX).read_to_end(&mut contents)?;
                contents
            }
            Kind::Row | Kind::Bulk => {
                let mut contents = vec![0; self.subject.length()];
                let length = self.file.read_at(&mut contents, self.subject.offset())?;
                contents.truncate(length);
                contents
            }
        };
        Ok(self.subject.version_of(&contents))
    }

    fn follow_log(&mut self) -> io::Result<u64> {
        let mut entries = vec![0; 500 * self.subject.length()];
        loop {
            let length = self.file.read(&mut entries)?;
            for entry in entries[..length].chunks(self.subject.length()) {
                let author = Subject { writer: entry[0].into(), ..self.subject };
                let version = author.version_of(entry);
                if author == self.subject {
                    assert!(self.appended.last() < Some(&version), "{author:?} has {version} out of turn");
                    self.appended.insert(version);
                }
            }
            if length < entries.len() {
                return Ok(*self.appended.last().expect("the log has lost its first entries"));
            }
        }
    }
}
