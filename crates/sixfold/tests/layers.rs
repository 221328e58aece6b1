//! The crates are layers, and each may depend only on what this table allows. `ARCHITECTURE.md` gives the reasons.

use std::process::Command;

use serde_json::Value;

/// Each crate of the product, and the crates of this workspace that it may use, from the bottom up.
const LAYERS: &[(&str, &str)] = &[
    ("erasure", ""),
    ("format", ""),
    ("machine", ""),
    // The transport knows no Sixfold message.
    ("transport", "machine"),
    ("protocol", "erasure format machine"),
    // The log, the store and the replica know nothing of files and directories.
    ("log", "format protocol"),
    ("store", "format protocol"),
    ("replica", "protocol store"),
    // The file system knows nothing of sockets or disks.
    ("fs", "format log protocol"),
    ("cluster", "format fs protocol transport"),
    // The mount depends on neither the server nor the store.
    ("fuse", "cluster fs protocol transport"),
    ("server", "cluster fs log protocol replica store transport"),
    // Only the program uses anything in testing/: the load generator, for `sixfold bench`.
    ("sixfold", "bench cluster fs fuse log protocol server store transport"),
];

fn short_name(package: &Value) -> &str {
    package["name"].as_str().unwrap().trim_start_matches("sixfold-")
}

fn product() -> Vec<Value> {
    let output =
        Command::new(env!("CARGO")).args(["metadata", "--no-deps", "--format-version=1"]).output().unwrap();
    let metadata: Value = serde_json::from_slice(&output.stdout).unwrap();
    let testing = format!("{}/testing/", metadata["workspace_root"].as_str().unwrap());
    let is_product = |package: &&Value| !package["manifest_path"].as_str().unwrap().starts_with(&testing);
    metadata["packages"].as_array().unwrap().iter().filter(is_product).cloned().collect()
}

#[test]
fn each_crate_depends_only_on_the_layers_below_it() {
    let product = product();
    assert_eq!(product.len(), LAYERS.len(), "every crate of the product needs a row in the table");
    for package in &product {
        let name = short_name(package);
        let (_, allowed) = LAYERS.iter().find(|(layer, _)| *layer == name).expect("every crate has a row");
        // A crate's own tests may use the tools in testing/.
        let is_ours = |dependency: &&Value| dependency["path"].is_string() && dependency["kind"] != "dev";
        for dependency in package["dependencies"].as_array().unwrap().iter().filter(is_ours) {
            let used = short_name(dependency);
            assert!(allowed.split(' ').any(|it| it == used), "{name} may not depend on {used}");
        }
    }
}

/// A peer can choose keys that collide in these, and hold a server's mutex for minutes.
#[test]
fn the_product_hashes_keys_with_no_weak_hasher() {
    for package in product() {
        for dependency in package["dependencies"].as_array().unwrap() {
            let (name, used) = (short_name(&package), short_name(dependency));
            let is_weak = ["rustc-hash", "fxhash", "foldhash", "fnv", "nohash-hasher"].contains(&used);
            assert!(!is_weak, "{name} must use the tables of `sixfold_machine::hash`, not {used}");
        }
    }
}
