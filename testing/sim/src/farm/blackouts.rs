//! Servers restart while nobody reaches anybody, as after a power cut with a switch that is slow to start.

use sixfold_protocol::timing::SILENT_CLIENT_MAX;

use super::*;

/// The servers restart just before the blackout or in it, and their ports come back before the mounts'.
#[test]
fn a_restart_in_a_blackout_costs_no_mount_its_open_file_or_its_lock() {
    on_cases(24, |case| {
        let mut farm = Farm::new(case);
        let (file, holder, rival) = (farm.make_file(), farm.mount(), farm.mount());
        let (is_unlinked, restarts_first) = (case % 2 == 0, case / 2 % 2 == 0);
        let _open = farm.client(holder).open(file);
        farm.call(holder, async move |client| client.append(file, LINE).await);
        if is_unlinked {
            farm.call(holder, async |client| client.unlink(InodeId::ROOT, "file".into()).await);
        } else {
            assert!(farm.try_lock(holder, file));
        }
        farm.pass(10 * SECOND);

        let [of_holder, of_rival] = [holder, rival].map(|it| both_ways((0..SET_SIZE).map(|to| (it, to))));
        let of_servers = both_ways((0..SET_SIZE).flat_map(|one| (0..one).map(move |other| (one, other))));
        let of_others = [of_servers, of_rival].concat();
        let restart = |farm: &mut Farm| {
            (0..SET_SIZE).for_each(|server| farm.world.stop(server, Stop::Crash));
            (0..SET_SIZE).for_each(|server| farm.world.start(server));
            farm.pass_some_of(2 * SECOND);
        };
        if restarts_first {
            restart(&mut farm);
        }
        farm.world.network.block(&of_holder);
        farm.world.network.block(&of_others);
        if !restarts_first {
            restart(&mut farm);
        }
        farm.pass((5 + 2 * case as u32) * SECOND);
        farm.world.network.unblock(&of_others);
        farm.pass(SILENT_CLIENT_MAX - SECOND);
        let is_taken = !is_unlinked && farm.try_lock(rival, file);
        farm.world.network.unblock(&of_holder);
        farm.pass(15 * SECOND);

        if is_taken || !is_unlinked && farm.try_lock(rival, file) {
            return Err("another mount has got the lock".into());
        }
        farm.attempt(holder, async move |client| client.read(file, 0, LINE.len()).await).map(drop)
    });
}
