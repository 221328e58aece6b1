//! A note outside the data folder of how far the store has come.
//!
//! To a set by itself, a restore looks just like a power cut, after which it should serve although another set is down.
//! The note tells the two apart. It may lag or be lost, and the set then relies on the others' marks alone.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use sixfold_protocol::BootId;
use sixfold_protocol::generation::Generation;

const NOTE_EVERY: Duration = Duration::from_millis(50);

pub(crate) fn read(file: &Path) -> Option<Generation> {
    let numbers: Vec<u64> =
        fs::read_to_string(file).ok()?.split_whitespace().map_while(|it| it.parse().ok()).collect();
    let [rebuilds, boot, number] = numbers[..] else { return None };
    Some(Generation { rebuilds, boot: BootId(boot.try_into().ok()?), number, ended_at: None })
}

/// Keeps the note up to date for as long as the process runs.
pub(crate) fn keep(
    file: PathBuf,
    latest: impl Fn() -> Option<Generation> + Send + 'static,
) -> io::Result<()> {
    let (mut noted, mut has_warned) = (None, false);
    let note = move || {
        loop {
            thread::sleep(NOTE_EVERY);
            let Some(latest) = latest().filter(|latest| noted.replace(*latest) != Some(*latest)) else {
                continue;
            };
            let text = format!("{:20} {:10} {:20}\n", latest.rebuilds, latest.boot.0, latest.number);
            if let Err(error) = overwrite(&file, &text)
                && !std::mem::replace(&mut has_warned, true)
            {
                tracing::warn!(%error, file = %file.display(), "cannot note how far the store has come; see --spare-folder");
            }
        }
    };
    thread::Builder::new().spawn(note).map(drop)
}

/// Every note has the same length and lies in one sector, so a power cut leaves the old one or the new.
fn overwrite(file: &Path, text: &str) -> io::Result<()> {
    let mut file = fs::File::options().write(true).create(true).truncate(false).open(file)?;
    file.write_all(text.as_bytes()).and_then(|()| file.sync_data())
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Instant;

    use super::*;

    /// The fastest of several looks, so that a busy machine does not matter.
    #[test]
    fn each_generation_is_noted_promptly() {
        let file = std::env::temp_dir().join(format!("sixfold-{}.generation", std::process::id()));
        let generation = Generation { rebuilds: 1, boot: BootId(2), number: 3, ended_at: None };
        let (looked, looks) = mpsc::channel();
        keep(file.clone(), move || looked.send(Instant::now()).ok().map(|()| generation)).unwrap();
        let times = Vec::from_iter(looks.iter().take(6));
        let noted = read(&file);
        fs::remove_file(file).unwrap();
        assert_eq!(noted, Some(generation));
        assert!(times.windows(2).any(|it| it[1] - it[0] < sixfold_protocol::timing::ADVANCE_EVERY));
    }
}
