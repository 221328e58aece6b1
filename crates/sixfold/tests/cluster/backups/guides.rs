//! The manual's steps around backups work for servers with drives, as the package runs them.

use crate::changes::follow_guide;

#[test]
fn the_steps_to_back_up_restore_and_move_a_store_work_as_written() {
    follow_guide("backups/guides.sh");
}
