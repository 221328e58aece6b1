//! Reads `/proc/PID/mountinfo`. A path there can be any bytes, and `procfs-core` takes only text.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

/// The table shows this and the volume's id as a mount's source.
pub const SOURCE_PREFIX: &str = "sixfold:";

/// One mount, with its fields as they stand in the table.
pub struct Row<'a> {
    pub(crate) id: &'a [u8],
    pub(crate) parent: &'a [u8],
    /// Its major and minor numbers, with a colon.
    pub(crate) device: &'a [u8],
    /// What it shows of its file system.
    pub root: &'a [u8],
    /// Where it is mounted.
    pub point: &'a [u8],
    /// What it was mounted from.
    pub source: &'a [u8],
}

/// The table's mounts, in its order.
pub fn rows(table: &[u8]) -> impl Iterator<Item = Row<'_>> {
    table.split(|byte| *byte == b'\n').filter_map(|line| {
        let mut fields = line.split(|byte| *byte == b' ');
        let (id, parent, device) = (fields.next()?, fields.next()?, fields.next()?);
        Some(Row {
            id,
            parent,
            device,
            root: fields.next()?,
            point: fields.next()?,
            source: fields.nth_back(1)?,
        })
    })
}

/// The path in a field. Each backslash begins the three octal digits of a byte.
pub fn unescape(field: &[u8]) -> PathBuf {
    let mut pieces = field.split(|byte| *byte == b'\\');
    let mut path = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(<[u8]>::split_first_chunk::<3>) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}
