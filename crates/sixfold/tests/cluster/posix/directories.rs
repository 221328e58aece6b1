//! Listing a large directory.

use std::collections::BTreeSet;
use std::fs::{self, File};

use rustix::fs::Dir;

use super::together;
use crate::support::Cluster;

const FILES: usize = 4000;

fn fill(cluster: &Cluster) -> BTreeSet<String> {
    let name = |index| format!("lasting-{index}");
    together(2, |mount| {
        (mount..FILES)
            .step_by(2)
            .for_each(|index| drop(File::create(cluster.path(mount, &name(index))).unwrap()));
    });
    (0..FILES).map(name).collect()
}

#[test]
fn a_listing_shows_each_lasting_name_once_while_others_come_and_go() {
    let cluster = Cluster::up("--sets 1");
    let mut unseen = fill(&cluster);
    let mut passing = Vec::new();
    for (index, entry) in fs::read_dir(cluster.path(0, "")).unwrap().enumerate() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        assert!(name.starts_with("passing") || unseen.remove(&name), "{name} is listed twice");
        match index % 16 {
            0 | 4 => {
                passing.push(cluster.path(1, &format!("passing-{index}")));
                File::create(passing.last().unwrap()).unwrap();
            }
            8 => fs::remove_file(passing.swap_remove(0)).unwrap(),
            // What has been listed may go too, as under `rm -r`.
            12 if name.starts_with("lasting") => fs::remove_file(cluster.path(1, &name)).unwrap(),
            _ => {}
        }
    }
    assert_eq!(unseen, BTreeSet::new());
}

#[test]
fn an_offset_in_a_listing_holds_on_another_mount_after_its_entry_has_gone() {
    let cluster = Cluster::up("--sets 1");
    fill(&cluster);
    let open = |mount| Dir::new(File::open(cluster.path(mount, "")).unwrap()).unwrap();
    let names = |dir: Dir| dir.map(|entry| entry.unwrap().file_name().to_owned()).collect::<Vec<_>>();

    let mut first = open(0);
    let middle = first.nth(FILES / 2).unwrap().unwrap();
    fs::remove_file(cluster.path(0, middle.file_name().to_str().unwrap())).unwrap();
    let mut second = open(1);
    second.seek(middle.offset()).unwrap();
    let rest = names(second);
    assert_eq!(rest.len(), FILES / 2 + 1);
    assert_eq!(rest, names(first));
}
