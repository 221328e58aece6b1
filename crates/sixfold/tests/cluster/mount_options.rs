//! What `mount -t sixfold` makes of the options that mount(8) has for every file system.

use crate::support::{Cluster, Node, PROGRAM, Ran, unshare};

/// It runs in a mount namespace of its own, where it installs the helper and writes an fstab.
const SCRIPT: &str = r#"
    mkdir -p at more/etc more/bin more/sbin more/log
    echo "$PWD/volume.toml $PWD/at sixfold noauto,cache=32,$OPTIONS" >more/etc/fstab
    ln -s "$PROGRAM" more/sbin/mount.sixfold
    ln -s "$PROGRAM" more/bin/sixfold
    mount -t overlay overlay -o lowerdir=more/etc:/etc /etc
    mount -t overlay overlay -o lowerdir=more/sbin:/usr/sbin /usr/sbin
    mount -t overlay overlay -o lowerdir=more/bin:/usr/bin /usr/bin
    mount --bind more/log /var/log
    works() { if "$@" 2>/dev/null; then echo -n "yes "; else echo -n "no "; fi; }
    mount "$PWD/at"
    trap 'umount --lazy at' EXIT
    cp /bin/true at/program
"#;

fn run(options: &str, steps: &str) -> String {
    run_on(&Cluster::up("--sets 1 --mounts 1"), options, steps)
}

fn run_on(cluster: &Cluster, options: &str, steps: &str) -> String {
    let mut bash = unshare("--mount bash -euo pipefail -c");
    bash.arg(format!("{SCRIPT}{steps}"))
        .current_dir(&cluster.dir)
        .env("PROGRAM", PROGRAM)
        .env("OPTIONS", options);
    Ran::new(&mut bash).succeeded()
}

#[test]
fn a_remount_takes_effect_or_fails() {
    let steps = r#"
        works mount -o ro "$PWD/at"
        mount -o remount,ro at; works touch at/file
        mount -o remount,rw,noexec at; works touch at/file; works at/program
        mount -o remount,exec at; works at/program
        works mount -o remount,cache=64 at
        works mount -o remount,strictatime at"#;
    assert_eq!(run("defaults", steps), "no no yes no yes no no ");
}

#[test]
fn no_command_changes_the_volume_through_a_read_only_mount_point() {
    let steps = r#"
        mkdir -p at/home/{free,sealed} bound; touch at/home/{free,sealed}/file; sixfold seal at/home/sealed >&2
        tries() {
            works sixfold seal $1/free; works sixfold seal --remove $1/sealed
            works sixfold policy --write-behind on $1/free; works sixfold quota --files 9 $1/free
        }
        mount --bind -o ro at bound; tries bound/home; umount bound
        mount -o remount,ro at; tries at/home; sixfold policy at/home/free; mount -o remount,rw at
        for tree in at/home/*; do mount --bind -o ro $tree $tree; done
        tries at/home; works sixfold seal at/home; works sixfold policy --write-behind on at/home
        umount at/home/*; sixfold policy at/home/free; ls at/home/sealed"#;
    let (refused, policy) = ("no ".repeat(4), "at/home/free: write-behind off\n");
    assert_eq!(run("defaults", steps), format!("{refused}{refused}{policy}{refused}no no {policy}file\n"));
}

#[test]
#[ignore = "known issue: order-passes-an-inner-bind"]
fn a_program_that_does_not_look_seals_no_tree_with_a_read_only_bind_in_it() {
    let steps = r#"
        mkdir -p at/tree/part; mount --bind -o ro at/tree/part at/tree/part
        works unshare --mount sh -c 'mount -t tmpfs none /proc; sixfold seal at/tree >&2'"#;
    assert_eq!(run("defaults", steps), "no ", "the read-only part is sealed");
}

#[test]
fn a_second_mount_succeeds_only_if_it_asks_for_what_is_there() {
    let steps = r#"
        works mount "$PWD/at"
        mount -o remount,noexec at; works mount "$PWD/at"
        works mount -t sixfold -o cache=32 elsewhere "$PWD/at"
        works mount -t sixfold -o cache=32,credential=/missing.pem "$PWD/volume.toml" "$PWD/at"
        works mount -t sixfold "$PWD/volume.toml" "$PWD/at"
        grep -c " $PWD/at " /proc/mounts"#;
    assert_eq!(run("defaults", steps), "yes yes no no no 1\n");
}

#[test]
fn a_second_mount_does_not_cover_the_first_while_a_set_is_down() {
    let cluster = Cluster::up("--sets 2 --mounts 1");
    let pids = (6..9).map(|server| format!(" {}", cluster.pid(Node::Server(server)).unwrap().as_raw_pid()));
    let steps = r#"
        works stat -f --printf= at
        works mount "$PWD/at"
        grep -c " $PWD/at " /proc/mounts"#;
    assert_eq!(
        run_on(&cluster, "defaults", &format!("kill -9{}{steps}", String::from_iter(pids))),
        "no yes 1\n"
    );
}

#[test]
fn a_second_mount_replaces_a_dead_one() {
    let steps = r#"
        kill -9 $(grep -lszxF "$PWD/at" /proc/[0-9]*/cmdline | while read -r line; do
            if grep -qszxF -- --cache=32 "$line"; then echo "${line//[^0-9]/}"; fi
        done)
        while stat -f at >/dev/null 2>&1; do sleep 0.1; done
        works mount "$PWD/at"; works at/program"#;
    assert_eq!(run("defaults", steps), "yes yes ");
}

#[test]
fn the_generic_options_in_fstab_are_honoured() {
    assert_eq!(run("user,relatime,sync,noexec", "works at/program; works touch at/file"), "no yes ");
}

#[test]
fn the_log_is_for_root_alone() {
    assert_eq!(run("defaults", "stat --format=%a /var/log/sixfold-mount.log"), "600\n");
}

/// Where another user may write to `/var/log`, the log's name may lead to any of root's files.
#[test]
fn a_log_that_is_a_link_is_refused() {
    let steps = r#"
        echo secret >more/log/victim; chmod 644 more/log/victim; mkdir other
        for link in "ln -sf" "ln -f"; do
            $link /var/log/victim /var/log/sixfold-mount.log
            works mount -t sixfold "$PWD/volume.toml" other
            rm /var/log/sixfold-mount.log
        done
        stat --format='%a %s' more/log/victim"#;
    assert_eq!(run("defaults", steps), "no no 644 7\n");
}

/// An automounter lets only its own process group near the folder, until `mount` has returned.
#[test]
fn a_mount_stays_in_its_callers_process_group_until_it_works() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let pids = (0..6).map(|server| format!(" {}", cluster.pid(Node::Server(server)).unwrap().as_raw_pid()));
    let steps = r#"
        is_in_my_group() { pgrep --pgroup 0 --full "^sixfold mount .*$PWD/at" >/dev/null; }
        umount at
        kill -STOP $servers
        mount "$PWD/at" &
        until grep -q " $PWD/at " /proc/mounts; do sleep 0.1; done
        works is_in_my_group
        kill -CONT $servers
        wait $!
        works is_in_my_group"#;
    assert_eq!(
        run_on(&cluster, "defaults", &format!("servers='{}'{steps}", String::from_iter(pids))),
        "yes no "
    );
}
