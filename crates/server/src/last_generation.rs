//! A note outside the data folder of how far the store has come.
//!
//! To a set by itself, a restore looks just like a power cut, after which it should serve although another set is down.
//! The note tells the two apart. It may lag or be lost, and the set then relies on the others' marks alone.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use sixfold_protocol::BootId;
use sixfold_protocol::generation::Generation;

const NOTE_EVERY: Duration = Duration::from_secs(2);

pub(crate) fn read(file: &Path) -> Option<Generation> {
    let numbers: Vec<u64> =
        fs::read_to_string(file).ok()?.split_whitespace().map_while(|it| it.parse().ok()).collect();
    let [rebuilds, boot, number] = numbers[..] else { return None };
    Some(Generation { rebuilds, boot: BootId(boot.try_into().ok()?), number, ended_at: None })
}

/// Keeps the note up to date for as long as the process runs.
pub(crate) fn keep(file: PathBuf, latest: impl Fn() -> Option<Generation> + Send + 'static) {
    let (draft, mut noted, mut has_warned) = (file.with_extension("draft"), None, false);
    thread::spawn(move || {
        loop {
            thread::sleep(NOTE_EVERY);
            let Some(latest) = latest().filter(|latest| noted.replace(*latest) != Some(*latest)) else {
                continue;
            };
            let text = format!("{} {} {}\n", latest.rebuilds, latest.boot.0, latest.number);
            if let Err(error) = fs::write(&draft, text).and_then(|()| fs::rename(&draft, &file))
                && !std::mem::replace(&mut has_warned, true)
            {
                tracing::warn!(%error, file = %file.display(), "cannot note how far the store has come; see --spare-folder");
            }
        }
    });
}
