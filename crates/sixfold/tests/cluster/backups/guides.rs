//! The manual's steps around backups work for servers with drives, as the package runs them.

use crate::changes::follow_guide;
use crate::posix::may_switch_user;

#[test]
fn the_steps_to_back_up_restore_and_move_a_store_work_as_written() {
    if may_switch_user() {
        follow_guide("backups/guides.sh");
    }
}
