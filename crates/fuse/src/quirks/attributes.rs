//! Corrects what the kernel has of link counts, places and pages, around the replies that tell of them.

mod by_number;
mod links;
mod moves;

pub(crate) use self::by_number::BY_NUMBER;
use super::syscall::Syscall;
use crate::kernel::Goal;
use crate::mount::Mount;
