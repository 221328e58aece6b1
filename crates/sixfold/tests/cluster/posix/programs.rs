//! The programs that a studio runs.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Mutex;

use rustix::process::Signal;

use super::{shell, together};
use crate::support::{Cluster, Node, eventually};

/// Copies Sixfold's own source to `source` in the cluster's folder, and adds what archivers find hard.
fn make_source_tree(cluster: &Cluster) {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    shell(
        &cluster.dir,
        &format!(
            "cp -r {crates:?} source; cd source; ln protocol/Cargo.toml twin; ln -s protocol/src shortcut
             truncate -s 5M sparse; echo end >> sparse; mkdir empty; chmod 555 sparse"
        ),
    );
}

#[test]
fn tar_and_rsync_make_copies_that_compare_equal_on_another_mount() {
    let cluster = Cluster::up("");
    make_source_tree(&cluster);
    let differences = shell(
        &cluster.dir,
        "mkdir mnt/0/untarred; tar -c --sparse --format posix -C source . | tar -xp -C mnt/0/untarred
         rsync -aH --checksum --delete --dry-run --itemize-changes source/ mnt/1/untarred
         setfattr -n user.take -v 3 mnt/0/untarred/twin
         rsync -aHX mnt/1/untarred/ mnt/0/synced
         rsync -aHX --checksum --delete --dry-run --itemize-changes mnt/0/untarred/ mnt/1/synced
         diff -r source mnt/1/synced; getfattr --only-values -n user.take mnt/1/synced/twin
         rm -rf mnt/0/untarred mnt/1/synced; ls mnt/0",
    );
    assert_eq!(differences, "3");
}

#[test]
fn git_commits_clones_packs_and_finds_nothing_wrong() {
    let cluster = Cluster::up("");
    make_source_tree(&cluster);
    let log = shell(
        &cluster.dir,
        "unset ${!GIT_@}; export GIT_CONFIG_GLOBAL=$PWD/gitconfig
         git config --global user.name Test; git config --global user.email test@example.com
         cp -a source mnt/0/first; cd mnt/0/first; git init -q; git add .; git commit -qm one
         cd ../../1; git clone -q first second; cd second
         git mv protocol moved; echo more >> twin; git commit -qam two; git gc -q --prune=now
         cd ../../0/second; git fsck --full --strict; git status --short; git log --format=%s",
    );
    assert_eq!(log, "two\none\n");
}

#[test]
fn a_program_compiled_on_one_mount_runs_on_another_and_so_does_its_next_version() {
    let cluster = Cluster::up("");
    for version in ["first", "second"] {
        let source = format!("#include <stdio.h>\nint main() {{ puts(\"{version}\"); }}");
        std::fs::write(cluster.path(0, "main.c"), source).unwrap();
        // `cp` keeps the inode, whose old pages the other machine has seen.
        shell(&cluster.path(0, ""), "TMPDIR=$PWD cc main.c -o built; cp built program");
        assert_eq!(shell(&cluster.path(1, ""), "./program").trim(), version);
    }
}

#[test]
fn sqlite_written_from_several_mounts_at_once_stays_whole() {
    let cluster = Cluster::up("--mounts 4");
    let sql = |mount, script: &str| {
        shell(&cluster.path(mount, ""), &format!("sqlite3 -bail -cmd '.timeout 120000' db <<< \"{script}\""))
    };
    sql(0, "create table takes (number integer unique, mount, frame);");
    together(4, |mount| {
        let insert = format!("insert into takes select count(*), {mount}, randomblob(3000) from takes;");
        sql(mount, &format!("begin immediate; {insert} commit;\n").repeat(40));
    });
    assert_eq!(sql(1, "pragma integrity_check; select count(*), max(number) from takes;"), "ok\n160|159\n");
}

/// A `sqlite3` that keeps its connection to `db` from one statement to the next.
pub(crate) struct Sqlite(Child, BufReader<ChildStdout>);

impl Sqlite {
    fn open(cluster: &Cluster, mount: usize) -> Self {
        Self::open_in(&cluster.path(mount, ""))
    }

    pub(crate) fn open_in(dir: &Path) -> Self {
        Self::open_with(dir, None)
    }

    fn open_with(dir: &Path, library: Option<&Path>) -> Self {
        let mut shell = Command::new("bash");
        shell.args(["-c", "exec sqlite3 db 2>&1"]).current_dir(dir);
        shell.envs(library.map(|library| ("LD_PRELOAD", library)));
        let mut child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        Self(child, output)
    }

    /// Gives what the statements print, errors too.
    pub(crate) fn run(&mut self, statements: &str) -> String {
        writeln!(self.0.stdin.as_ref().unwrap(), "{statements}\n.print done").unwrap();
        let lines = self.1.by_ref().lines().map(Result::unwrap);
        Vec::from_iter(lines.take_while(|line| line != "done")).join("\n")
    }
}

impl Drop for Sqlite {
    fn drop(&mut self) {
        _ = self.0.wait();
    }
}

pub(super) const ADD_TAKE: &str = "insert into takes values (1); select count(*) from takes;";

#[test]
fn sqlite_with_a_mapped_database_keeps_the_commits_of_two_machines() {
    let cluster = Cluster::up("--sets 1");
    let mut machines = [0, 1].map(|mount| Sqlite::open(&cluster, mount));
    machines[0].run("create table takes (number);");
    machines.iter_mut().for_each(|machine| _ = machine.run("pragma mmap_size = 1000000;"));
    for count in 1..=20 {
        assert_eq!(machines[count % 2].run(ADD_TAKE), count.to_string());
    }
}

#[test]
fn sqlite_in_wal_mode_works_across_machines() {
    let cluster = Cluster::up("--sets 1");
    let mut users = [0, 0, 1].map(|mount| Sqlite::open(&cluster, mount));
    assert_eq!(users[0].run("pragma journal_mode = wal; create table takes (number);"), "wal");
    for count in 1..=21 {
        assert_eq!(users[count % 3].run(ADD_TAKE), count.to_string());
    }
    drop(users);
    assert_eq!(Sqlite::open(&cluster, 1).run(ADD_TAKE), "22");
}

#[test]
fn sqlite_in_wal_mode_keeps_the_commits_of_a_machine_that_dies_while_another_is_idle() {
    let cluster = Cluster::up("--sets 1");
    let [mut here, mut there] = [0, 1].map(|mount| Sqlite::open(&cluster, mount));
    here.run("pragma journal_mode = wal; create table takes (number);");
    assert_eq!([there.run(ADD_TAKE), here.run(ADD_TAKE), here.run(ADD_TAKE)], ["1", "2", "3"]);
    cluster.signal(Node::Client(0), Signal::KILL);
    there.run("pragma busy_timeout = 60000;");
    assert_eq!(there.run(ADD_TAKE), "4");
}

/// Sends `SIGNAL` to the process `MOUNT` as SQLite ends a commit, by unlocking byte 120 of its log's index.
const FAULT_AT_COMMIT: &str = "
    #define _GNU_SOURCE
    #include <fcntl.h>
    #include <signal.h>
    #include <stdarg.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int fcntl64(int file, int command, ...) {
        va_list rest;
        va_start(rest, command);
        struct flock *lock = va_arg(rest, struct flock *);
        if (command == F_SETLK && lock->l_type == F_UNLCK && lock->l_start == 120) kill(MOUNT, SIGNAL);
        return syscall(SYS_fcntl, file, command, lock);
    }";

/// Gives a connection whose next commit will meet that fault, and an idle one on another machine.
fn before_a_faulty_commit(cluster: &Cluster, signal: &str) -> (Sqlite, Sqlite) {
    let mount = cluster.pid(Node::Client(0)).unwrap().as_raw_nonzero();
    fs::write(cluster.dir.join("fault.c"), FAULT_AT_COMMIT).unwrap();
    shell(&cluster.dir, &format!("cc -shared -fPIC -DMOUNT={mount} -DSIGNAL={signal} fault.c -o fault.so"));
    let mut there = Sqlite::open(cluster, 1);
    there.run("pragma journal_mode = wal; create table takes (number);");
    (Sqlite::open_with(&cluster.path(0, ""), Some(&cluster.dir.join("fault.so"))), there)
}

const REPORTED_TAKE: &str = "insert into takes values (1); select 'committed';";

#[test]
fn sqlite_in_wal_mode_keeps_the_commit_during_which_its_mount_dies() {
    let cluster = Cluster::up("--sets 1");
    let (mut here, mut there) = before_a_faulty_commit(&cluster, "SIGKILL");
    assert_eq!(here.run(REPORTED_TAKE), "committed");
    there.run("pragma busy_timeout = 60000;");
    assert_eq!(there.run(ADD_TAKE), "2", "a commit is lost");
}

#[test]
fn sqlite_in_wal_mode_keeps_the_commit_during_which_its_mount_is_paused() {
    let cluster = Cluster::up("--sets 1");
    let (mut here, mut there) = before_a_faulty_commit(&cluster, "SIGSTOP");
    let state = format!("/proc/{}/stat", cluster.pid(Node::Client(0)).unwrap().as_raw_nonzero());
    there.run("pragma busy_timeout = 60000;");
    std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(here.run(REPORTED_TAKE), "committed"));
        eventually("the mount stops", || fs::read_to_string(&state).unwrap().contains(") T "));
        let count = there.run(ADD_TAKE);
        cluster.signal(Node::Client(0), Signal::CONT);
        assert_eq!(count, "2", "a commit is lost");
    });
}

#[test]
fn sqlite_in_exclusive_wal_mode_cannot_commit_after_another_machine_has_taken_over() {
    let cluster = Cluster::up("--sets 1");
    let [mut here, mut there] = [0, 1].map(|mount| Sqlite::open(&cluster, mount));
    here.run("pragma locking_mode = exclusive; pragma journal_mode = wal; create table takes (number);");
    cluster.pause(Node::Client(0));
    eventually("the other machine can commit", || there.run(ADD_TAKE) == "1");
    cluster.signal(Node::Client(0), Signal::CONT);
    let refusal = here.run("insert into takes values (2);");
    assert!(refusal.contains("I/O error"), "{refusal}");
    drop((here, there));
    let last =
        "select sum(number) from takes; pragma locking_mode = exclusive; insert into takes values (2);";
    assert_eq!(Sqlite::open(&cluster, 0).run(last), "1\nexclusive");
}

#[test]
fn sqlite_in_wal_mode_cannot_finish_a_commit_after_another_machine_has_taken_over() {
    let cluster = Cluster::up("--sets 1");
    let [mut here, mut there] = [0, 1].map(|mount| Sqlite::open(&cluster, mount));
    here.run("pragma journal_mode = wal; create table takes (number); begin; insert into takes values (2);");
    cluster.pause(Node::Client(0));
    eventually("the other machine can commit", || there.run(ADD_TAKE) == "1");
    cluster.signal(Node::Client(0), Signal::CONT);
    let refusal = here.run("commit;");
    // Its shared memory can no longer be paged in.
    let has_faulted = refusal.is_empty() && here.0.wait().unwrap().signal() == Some(libc::SIGBUS);
    assert!(has_faulted || refusal.contains("I/O error"), "{refusal}");
    assert_eq!(there.run(ADD_TAKE), "2");
    drop((here, there));
    assert_eq!(Sqlite::open(&cluster, 0).run("select sum(number), count(*) from takes;"), "2|2");
}

#[test]
fn a_machine_that_has_lost_its_lock_leaves_sqlites_journal_alone() {
    let cluster = Cluster::up("--sets 1");
    // The paused machine has yet to make its journal, or has it open already.
    let cases = [("delete", ""), ("truncate", ""), ("persist", ADD_TAKE), ("delete", ADD_TAKE)];
    let open = |mount, case: usize| {
        let mut program = Sqlite::open_in(&cluster.path(mount, &case.to_string()));
        program.run(&format!("pragma journal_mode = {}; pragma synchronous = off;", cases[case].0));
        program
    };
    let paused = together(cases.len(), |case| {
        fs::create_dir(cluster.path(0, &case.to_string())).unwrap();
        let mut here = open(0, case);
        here.run("create table takes (number); create table notes (text); begin immediate;");
        here.run(&format!("select * from takes, notes; select * from notes; {}", cases[case].1));
        Mutex::new(here)
    });
    cluster.pause(Node::Client(0));
    let others = together(cases.len(), |case| {
        let mut there = open(1, case);
        eventually("the other machine has the lock", || {
            there.run("insert into notes values (1);").is_empty()
        });
        there.run(&format!("pragma journal_mode = {};", cases[case].0));
        there.run(ADD_TAKE);
        // This machine's own journal is live when the other comes back.
        there.run("begin; insert into notes values (2);");
        Mutex::new(there)
    });
    cluster.signal(Node::Client(0), Signal::CONT);
    together(cases.len(), |case| {
        let journal = || fs::read(cluster.path(1, &format!("{case}/db-journal"))).ok();
        let (before, mut here) = (journal(), paused[case].lock().unwrap());
        let refusal = here.run("insert into notes values (3); insert into takes values (3); commit;");
        // SQLite takes a database that it cannot `stat` for one that has been moved, and calls that read-only.
        assert!(refusal.contains("I/O error") || refusal.contains("readonly database"), "{refusal}");
        assert!(journal() == before, "the journal has changed in case {case}");
        here.run("rollback;");
        assert_eq!(others[case].lock().unwrap().run("commit;"), "");
    });
    together(cases.len(), |case| {
        let totals = "select sum(text) from notes; select sum(number) from takes; pragma integrity_check;";
        assert_eq!(open(0, case).run(totals), "3\n1\nok");
    });
}

#[test]
fn sqlite_writers_on_several_machines_take_turns_at_each_kind_of_journal() {
    let cluster = Cluster::up("--sets 2 --mounts 2");
    Sqlite::open(&cluster, 0).run("create table takes (number);");
    together(3, |index| {
        let mut program = Sqlite::open(&cluster, index % 2);
        program.run(&format!(
            ".timeout 60000\npragma journal_mode = {};",
            ["delete", "truncate", "persist"][index]
        ));
        (0..20).for_each(|_| assert_eq!(program.run("insert into takes values (1);"), ""));
    });
    assert_eq!(Sqlite::open(&cluster, 1).run(ADD_TAKE), "61");
}

#[test]
fn sqlite_with_a_rollback_journal_undoes_no_commit_of_the_machine_that_has_taken_over() {
    // With so small a cache, the update spills pages into the database before its commit.
    const STEPS: [&str; 3] =
        ["begin exclusive;", "insert into takes values (2);", "update frames set data = randomblob(3000);"];
    const CHECK: &str = "pragma integrity_check; select sum(number), count(*) from takes;
                         select count(*) from frames where data = zeroblob(3000);";
    const CASES: usize = 3 * 2 * STEPS.len() * 2;
    let cluster = Cluster::up("");
    let cases = together(CASES, |case| {
        let journal = ["delete", "truncate", "persist"][case % 3];
        let locking = ["normal", "exclusive"][case / 3 % 2];
        let ((before, after), end) = (STEPS.split_at(1 + case / 6 % 3), ["commit", "rollback"][case / 18]);
        let name = format!("{journal}-{locking}-{}-{end}", before.len());
        fs::create_dir(cluster.path(0, &name)).unwrap();
        let [mut here, mut there] = [0, 1].map(|mount| Sqlite::open_in(&cluster.path(mount, &name)));
        there.run(&format!("pragma journal_mode = {journal}; pragma cache_size = 2;"));
        here.run(&format!(
            "pragma journal_mode = {journal}; pragma locking_mode = {locking}; pragma cache_size = 2;
             create table takes (number);
             create table frames as select zeroblob(3000) as data from generate_series(1, 8);"
        ));
        assert_eq!(here.run(&before.join("\n")), "", "{name}");
        Mutex::new(Some((name, here, there, format!("{}\n{end};", after.join("\n")))))
    });
    cluster.pause(Node::Client(0));
    let cases = together(CASES, |case| {
        let (name, here, mut there, rest) = cases[case].lock().unwrap().take().unwrap();
        eventually("the other machine can commit", || there.run(ADD_TAKE) == "1");
        // Half of them go on to a transaction whose journal they are going to need.
        if name.ends_with("rollback") {
            assert_eq!(there.run(&format!("begin;\n{}", STEPS[2])), "", "{name}");
        }
        Mutex::new(Some((name, here, there, rest)))
    });
    cluster.signal(Node::Client(0), Signal::CONT);
    let names = together(CASES, |case| {
        let (name, mut here, mut there, rest) = cases[case].lock().unwrap().take().unwrap();
        here.run(&rest);
        drop(here);
        there.run("rollback;");
        drop(there);
        name
    });
    together(CASES, |case| {
        let name = &names[case];
        assert_eq!(Sqlite::open_in(&cluster.path(0, name)).run(CHECK), "ok\n1|1\n8", "{name}");
    });
}

#[test]
fn fio_verifies_what_it_wrote_through_another_mount() {
    let cluster = Cluster::up("");
    for engine in ["psync", "libaio --iodepth 16", "mmap"] {
        let job =
            format!("fio --name job --ioengine {engine} --rw randwrite --bs 12k --size 6m --verify crc32c");
        shell(&cluster.path(0, ""), &job);
        shell(&cluster.path(1, ""), &format!("{job} --verify_only; rm job.*"));
    }
}
