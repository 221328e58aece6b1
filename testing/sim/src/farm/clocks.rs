//! Whose clock gives a change its time.

use super::*;

#[test]
#[ignore = "known issue: times-from-a-servers-clock"]
fn a_write_gets_its_callers_time_although_the_servers_clocks_are_slow() {
    let mut farm = Farm::new(0);
    let (file, mount) = (farm.make_file(), farm.mount());
    (0..SET_SIZE).for_each(|server| farm.world.jump_clock(server, -60_000_000_000));
    farm.pass(90 * SECOND);
    let before = farm.client(mount).wall();
    farm.call(mount, async move |client| client.append(file, LINE).await);
    let (attrs, _) = farm.call(mount, async move |client| client.stat(file).await);
    assert!(attrs.mtime >= before, "the write's time is from before its call");
}
