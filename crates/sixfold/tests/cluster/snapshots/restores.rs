//! Restores into a tree that has changed since its snapshot.

use std::time::{Duration, SystemTime};

use super::*;
use crate::support::{PROGRAM, sixfold};

fn put(cluster: &Cluster, names: &[&str]) {
    for name in names {
        let path = cluster.path(0, name);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, name)).unwrap();
    }
}

fn inode(cluster: &Cluster, name: &str) -> u64 {
    cluster.path(0, name).metadata().unwrap().ino()
}

#[test]
fn a_restore_goes_on_past_what_it_cannot_do_and_lists_it() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let at = |name| cluster.path(0, name);
    let removed =
        ["show/tools/scratch", "show/private/pay", "show/was-folder/file", "show/a/frame", "show/z/frame"];
    put(&cluster, &removed);
    fs::set_permissions(at("show/private"), PermissionsExt::from_mode(0o700)).unwrap();
    cluster.tool("snapshot create before").succeeded();
    removed.iter().for_each(|name| fs::remove_file(at(name)).unwrap());
    sixfold("seal {}", &[&at("show/tools")]).succeeded();
    fs::remove_dir(at("show/private")).and_then(|()| fs::create_dir(at("show/private"))).unwrap();
    fs::remove_dir(at("show/was-folder")).and_then(|()| fs::write(at("show/was-folder"), "")).unwrap();

    let ran = cluster.tool("snapshot restore before /show --json");
    let report: Value = serde_json::from_slice(&ran.output.stdout).unwrap();
    let failed =
        Vec::from_iter(report["failed"].as_array().unwrap().iter().map(|it| it["path"].as_str().unwrap()));
    assert_eq!(ran.output.status.code(), Some(1));
    assert_eq!(failed, ["/show/private/pay", "/show/tools/scratch", "/show/was-folder"]);
    assert_eq!(removed.map(|name| at(name).exists()), [false, false, false, true, true]);
    cluster.tool("snapshot restore before /show/private/pay").failed_with(&["not complete"]);

    fs::set_permissions(at("show/private"), PermissionsExt::from_mode(0o700)).unwrap();
    cluster.tool("snapshot restore before /show/private").succeeded();
    assert!(at("show/private/pay").exists());
    cluster.tool("snapshot restore before /show/a/frame --to /show/z").failed_with(&["not complete"]);
    cluster.tool("snapshot restore before /show/a --to /.snapshots").failed_with(&["hide"]);
}

#[test]
fn a_restore_gives_a_file_its_names_back_and_splits_none() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let at = |name| cluster.path(0, name);
    put(&cluster, &["show/a/file", "show/b/other", "show/c/other"]);
    for name in ["show/b/file", "show/c/file"] {
        fs::hard_link(at("show/a/file"), at(name)).unwrap();
    }
    cluster.tool("snapshot create before").succeeded();
    let original = inode(&cluster, "show/a/file");
    for (removed, restored) in [("a", "/show"), ("c", "/show"), ("b", "/show/b")] {
        fs::remove_dir_all(at("show").join(removed)).unwrap();
        cluster.tool(&format!("snapshot restore before {restored}")).succeeded();
        assert_eq!(inode(&cluster, &format!("show/{removed}/file")), original, "{removed}");
    }

    // A copy elsewhere is a file of its own, also when its restore is cut short and run again.
    cluster.tool("snapshot restore before /show --to /copy").succeeded();
    fs::remove_dir_all(at("copy/a")).unwrap();
    cluster.tool("snapshot restore before /show --to /copy").succeeded();
    let copies = ["copy/a/file", "copy/b/file", "copy/c/file"].map(|name| inode(&cluster, name));
    assert!(copies == [copies[0]; 3] && copies[0] != original, "{copies:?}");

    // A name elsewhere may have other bytes by now, whatever its time says.
    fs::remove_dir_all(at("show/a")).unwrap();
    let file = File::options().write(true).open(at("show/b/file")).unwrap();
    let time = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(b"SHOW", 0).and_then(|()| file.set_modified(time)).unwrap();
    cluster.tool("snapshot restore before /show/a").succeeded();
    assert_eq!(fs::read_to_string(at("show/a/file")).unwrap(), "show/a/file");
}

#[test]
fn a_restore_brings_back_quotas_and_write_behind() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let at = |name| cluster.path(0, name);
    put(&cluster, &["show/renders/frame", "show/renders/exact/log", "show/tools/program"]);
    fs::write(at("show/large"), noise(1, 300_000)).unwrap();
    let settings = || {
        let quotas =
            ["show", "show/renders"].map(|name| sixfold("quota --json {}", &[&at(name)]).succeeded());
        let policies = ["show", "show/renders", "show/renders/frame", "show/renders/exact/log"];
        (quotas, policies.map(|name| sixfold("policy {}", &[&at(name)]).succeeded()))
    };
    sixfold("policy {} --write-behind on", &[&at("show/renders")]).succeeded();
    sixfold("policy {} --write-behind off", &[&at("show/renders/exact")]).succeeded();
    sixfold("quota {} --files 50", &[&at("show/renders")]).succeeded();
    sixfold("quota {} --bytes 100K", &[&at("show")]).succeeded();
    eventually("the show is above its quota", || {
        File::options().append(true).open(at("show/large")).unwrap().write(&[0; 5000]).is_err()
    });
    let bytes = at("show/large").metadata().unwrap().len().next_multiple_of(4096) + 3 * 4096;
    eventually("all is counted", || {
        serde_json::from_str::<Value>(&settings().0[0]).unwrap()["bytes"] == bytes
    });
    let before = settings();
    cluster.tool("snapshot create before").succeeded();
    fs::remove_dir_all(at("show")).unwrap();
    eventually("the quotas have ended", || {
        sixfold("quota --all --json {}", &[&at("")]).succeeded().trim() == "[]"
    });
    cluster.tool("snapshot restore before /show").succeeded();
    eventually("all is as it was", || settings() == before);

    put(&cluster, &["other/file"]);
    cluster.tool("snapshot restore before /show/renders --to /other").succeeded();
    sixfold("quota {}", &[&at("other")]).failed_with(&["has no quota"]);
}

#[test]
fn the_nightly_backup_of_the_manual_has_a_write_from_the_second_of_the_one_before() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let manual = include_str!("../../../../../docs/snapshots.md");
    let recipe = manual.split("## Back up every night").nth(1).and_then(|it| it.split("```").nth(1)).unwrap();
    let (backups, manifest) = (cluster.dir.join("backups"), cluster.path(0, "manifest"));
    fs::create_dir(&backups).unwrap();
    for (night, state) in [(1, "rendering"), (2, "approved!")] {
        fs::write(&manifest, state).unwrap();
        File::open(&manifest)
            .unwrap()
            .set_modified(SystemTime::UNIX_EPOCH + Duration::new(1 << 30, night))
            .unwrap();
        let script = (recipe.trim_start_matches("sh").replace("$(date +%F)", &format!("night{night}")))
            .replace("/shows", cluster.path(0, "").to_str().unwrap())
            .replace("/backups", backups.to_str().unwrap())
            .replace("sixfold snapshot", &format!("{PROGRAM} snapshot"));
        Ran::new(Command::new("sh").args(["-ec", &script]).current_dir(&cluster.dir)).succeeded();
        assert_eq!(fs::read_to_string(backups.join("latest/manifest")).unwrap(), state);
    }
}
