//! Whose fetches go first, when a leader has more calls than it fetches for at once.

use sixfold_fs::Locking;

use crate::lockstep::Lockstep;

/// The reads need a fetch each, and so does the write, which covers only a part of its stripe.
#[test]
fn a_write_does_not_wait_for_the_fetches_of_a_flood_of_reads() {
    let mut world = Lockstep::new(Locking::Eager);
    // The second writer takes the lock, and does not know where the holes are.
    world.write(0, 1 << 40, 1);
    world.write(1, 0, 1);
    for at in 1..5000 {
        let (reader, file) = (world.clients[1].clone(), world.file);
        world.clients[1].spawn(async move { _ = reader.read(file, at << 20, 1).await });
    }
    let rounds = world.write(1, 1 << 39, 1).len();
    assert!(rounds < 10, "{rounds} rounds");
}
