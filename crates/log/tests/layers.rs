//! The crate's modules form layers, so that each can be read knowing only those below it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// A state machine is given an object, which is a view of the cache, which holds the machine's state.
const THE_ONLY_CIRCLE: [&str; 3] = ["cache", "object", "state_machine"];

/// The code of a file, or of all the files under a directory, without comments.
fn code_of(path: &Path) -> String {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().map(|entry| code_of(&entry.unwrap().path())).collect();
    }
    let text = fs::read_to_string(path).unwrap();
    text.lines().filter(|line| !line.trim_start().starts_with("//")).collect()
}

/// The names in each statement of `code` that begins with `start`.
fn statements<'a>(code: &'a str, start: &'a str) -> impl Iterator<Item = Vec<&'a str>> {
    let paths = code.split(start).skip(1).filter_map(|rest| rest.split(';').next());
    paths.map(|path| {
        path.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|it| !it.is_empty()).collect()
    })
}

/// The modules that each module uses, by their own names or through the crate's exports.
fn uses() -> BTreeMap<String, BTreeSet<String>> {
    let mut code = BTreeMap::<String, String>::new();
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap() {
        let path = entry.unwrap().path();
        *code.entry(path.file_stem().unwrap().to_str().unwrap().into()).or_default() += &code_of(&path);
    }
    let root = code.remove("lib").unwrap();
    let mut homes = BTreeMap::from_iter(code.keys().map(|module| (module.as_str(), module.as_str())));
    for names in statements(&root, "pub use ") {
        homes.extend(names.iter().map(|name| (*name, names[0])));
    }
    let used_by = |code| statements(code, "use crate::").flatten().filter_map(|name| homes.get(name));
    code.iter()
        .map(|(module, code)| (module.clone(), used_by(code).map(|it| it.to_string()).collect()))
        .collect()
}

#[test]
fn no_module_uses_itself_through_others() {
    let uses = uses();
    let is_in_circle = |start: &&String| {
        let (mut seen, mut next) = (BTreeSet::new(), vec![*start]);
        while let Some(module) = next.pop() {
            next.extend(uses[module].iter().filter(|&used| used != module && seen.insert(used)));
        }
        seen.contains(start)
    };
    assert_eq!(Vec::from_iter(uses.keys().filter(is_in_circle)), THE_ONLY_CIRCLE);
}
