//! Lists on the command line, where a comma may have spaces beside it.

use std::ffi::{OsStr, OsString};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// The program's words, with each option's list made one word. The shell cuts `--keep 0, 1` in three.
pub(crate) fn joined(
    mut command: &clap::Command,
    words: impl IntoIterator<Item = OsString>,
) -> Vec<OsString> {
    let mut words = words.into_iter().peekable();
    let mut all = Vec::from_iter(words.next());
    while let Some(word) = words.next_if(|word| word != "--") {
        command = command.find_subcommand(&word).unwrap_or(command);
        let Some((name, mut list)) = list_option(command, &word) else {
            all.push(word);
            continue;
        };
        while let Some(more) = words.next_if(|next| goes_on(&list, next)) {
            list.push(more);
        }
        let items = Vec::from_iter(items(&list)).join(OsStr::new(","));
        all.extend([name.into()].into_iter().chain(Some(items).filter(|items| !items.is_empty())));
    }
    all.into_iter().chain(words).collect()
}

/// If the word is an option that takes a list: that option, and what follows any `=`.
fn list_option<'a>(command: &clap::Command, word: &'a OsStr) -> Option<(&'a str, OsString)> {
    let word = word.to_str()?;
    let (name, list) = word.split_once('=').unwrap_or((word, ""));
    let long = name.strip_prefix("--")?;
    let option = command.get_arguments().find(|option| option.get_long() == Some(long))?;
    option.get_value_delimiter().map(|_| (name, list.into()))
}

fn goes_on(list: &OsStr, next: &OsStr) -> bool {
    let (list, next) = (list.as_bytes(), next.as_bytes());
    !next.starts_with(b"-") && (list.is_empty() || list.ends_with(b",") || next.starts_with(b","))
}

/// The paths that these words name. A comma parts two, unless the word as a whole names something.
pub(crate) fn paths(words: &[PathBuf]) -> Vec<PathBuf> {
    let is_list = |word: &Path| {
        word.as_os_str().as_bytes().contains(&b',')
            && word.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
    };
    Vec::from_iter(words.iter().flat_map(|word| match is_list(word) {
        true => items(word.as_os_str()).map(PathBuf::from).collect(),
        false => vec![word.clone()],
    }))
}

fn items(list: &OsStr) -> impl Iterator<Item = &OsStr> {
    let items = list.as_bytes().split(|byte| *byte == b',').map(<[u8]>::trim_ascii);
    items.filter(|item| !item.is_empty()).map(OsStr::from_bytes)
}

#[cfg(test)]
mod tests {
    use clap::{Arg, Command};

    use super::*;

    #[test]
    fn only_an_options_list_is_joined() {
        let options = [Arg::new("server").long("server").value_delimiter(','), Arg::new("to").long("to")];
        let command = Command::new("sixfold").subcommand(Command::new("mount").args(options));
        for (typed, meant) in [
            ("--server|a,|b|,|c|/mnt", "--server|a,b,c|/mnt"),
            ("--server=a, b,|--to|c,|d", "--server|a,b|--to|c,|d"),
            ("--server|--to|c", "--server|--to|c"),
            ("--|--server|a,|b", "--|--server|a,|b"),
        ] {
            let words = joined(&command, format!("sixfold|mount|{typed}").split('|').map(OsString::from));
            assert_eq!(words[2..].join(OsStr::new("|")), meant);
        }
    }

    #[test]
    fn a_path_that_exists_keeps_its_comma() {
        let folder = tempfile::Builder::new().prefix("a,b").tempdir().unwrap();
        let words = [folder.path().into(), "/no/c, /no/d,".into()];
        assert_eq!(paths(&words), [folder.path(), "/no/c".as_ref(), "/no/d".as_ref()]);
    }
}
