//! Corrects what the kernel has of link counts, places and pages, around the replies that tell of them.

mod by_number;
mod links;
mod mapped_reads;
mod moves;
mod page_reads;

pub(crate) use self::by_number::BY_NUMBER;
pub(crate) use self::mapped_reads::MappedRead;
use super::syscall::Syscall;
use crate::kernel::Goal;
use crate::mount::Mount;
