//! The powers without which a mount could not keep its kernel from answering wrongly.

use std::io;

use libc::c_long;
use rustix::thread::{CapabilitySet, capabilities};

/// For the turnstile, for a look at any caller's system call, and for a way to any node.
const NEEDED: [(CapabilitySet, &str); 3] = [
    (CapabilitySet::SYS_ADMIN, "CAP_SYS_ADMIN"),
    (CapabilitySet::SYS_PTRACE, "CAP_SYS_PTRACE"),
    (CapabilitySet::DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"),
];

/// For a way to any node. A container's filter may refuse them in spite of the capabilities.
const CALLS: [(c_long, &str); 4] = [
    (libc::SYS_open_by_handle_at, "the system call open_by_handle_at"),
    (libc::SYS_fsopen, "the system call fsopen"),
    (libc::SYS_fsconfig, "the system call fsconfig"),
    (libc::SYS_fsmount, "the system call fsmount"),
];

/// The name of one that this process lacks.
pub(crate) fn missing_privilege() -> Option<&'static str> {
    let own = capabilities(None).map_or(CapabilitySet::empty(), |sets| sets.effective);
    let missing = NEEDED.into_iter().find(|(needed, _)| !own.contains(*needed)).map(|(_, name)| name);
    missing.or_else(|| CALLS.into_iter().find(|(call, _)| !may_make(*call)).map(|(_, name)| name))
}

fn may_make(call: c_long) -> bool {
    // SAFETY: the kernel checks each pointer, and the call fails in any case.
    unsafe { libc::syscall(call, -1 as c_long, 0 as c_long, 0 as c_long, 0 as c_long, 0 as c_long) };
    !matches!(io::Error::last_os_error().raw_os_error(), Some(libc::EPERM | libc::ENOSYS))
}
