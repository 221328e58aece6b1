//! A file is either written or run, whatever fails.

use sixfold_protocol::reference::Flags;

use super::*;

#[test]
fn a_machine_that_is_cut_off_does_not_take_silence_for_consent() {
    for (ours, theirs) in [(Flags::WRITES, Flags::RUNS), (Flags::RUNS, Flags::WRITES)] {
        let mut studio = Studio::new(0, 0, &[libc::O_RDONLY; 2]);
        let (file, Machine { host, mount, .. }) = (studio.file, studio.machines[0].clone());
        let held = studio.on(1, async move |machine| Ok(machine.mount.client.claim(file, theirs).await?));
        assert!(held.is_some());
        studio.stage.cut_off(host, true);
        let claim = studio.stage.start(host, async move { mount.client.claim(file, ours).await });
        studio.stage.pass(Duration::from_millis(5500));
        studio.stage.cut_off(host, false);
        assert!(studio.stage.finish(claim).unwrap().is_none(), "both machines have the file");
    }
}

/// Gives whether a writer is let in just after these servers have restarted, and whether it has had to wait.
fn write_after_a_restart(contents: &'static str, is_run: bool, servers: usize) -> (bool, bool) {
    let mut studio = Studio::new(0, 0, &[libc::O_RDONLY; 2]);
    let (file, runner) = (studio.file, studio.machines[1].host);
    studio.on(0, async move |machine| Ok(machine.mount.client.write(file, 0, contents.into()).await?));
    let held = studio.on(1, async move |machine| Ok(machine.mount.client.claim(file, Flags::RUNS).await?));
    let _held = held.filter(|_| is_run);
    studio.stage.pass(Duration::from_secs(5));
    studio.stage.cut_off(runner, true);
    studio.stage.stop_servers(0..servers as _);
    studio.stage.start_servers(0..servers as _);
    studio.stage.pass(Duration::from_secs(3));
    let began = studio.stage.now();
    let claim =
        studio.on(0, async move |machine| Ok(machine.mount.client.claim(file, Flags::WRITES).await?));
    (claim.is_some(), studio.stage.now() - began > Duration::from_secs(3))
}

#[test]
fn a_restart_leaves_a_silent_runner_its_time_to_come_back() {
    assert_eq!(write_after_a_restart("\x7fELF", true, 6), (true, true));
}

#[test]
fn a_writer_waits_neither_for_a_script_nor_for_two_restarted_servers() {
    assert_eq!(write_after_a_restart("#!/bin/sh", false, 6), (true, false));
    assert_eq!(write_after_a_restart("\x7fELF", false, 2), (true, false));
}

#[test]
fn a_dead_machine_keeps_no_program_busy_while_the_servers_are_split() {
    for (ours, theirs) in [(Flags::WRITES, Flags::RUNS), (Flags::RUNS, Flags::WRITES)] {
        let mut studio = Studio::new(0, 0, &[libc::O_RDONLY; 2]);
        let file = studio.file;
        let _held = studio.on(1, async move |machine| Ok(machine.mount.client.claim(file, theirs).await?));
        studio.stage.pass(Duration::from_secs(10));
        studio.stage.split_servers(2);
        studio.stage.cut_off(studio.machines[1].host, true);
        studio.stage.pass(Duration::from_secs(9));
        let claim = studio.on(0, async move |machine| Ok(machine.mount.client.claim(file, ours).await?));
        assert!(claim.is_some(), "the file is still busy");
    }
}
