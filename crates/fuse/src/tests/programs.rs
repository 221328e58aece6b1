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
