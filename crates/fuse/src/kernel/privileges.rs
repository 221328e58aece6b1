//! The powers without which a mount could not keep its kernel from answering wrongly.

use std::io;

use rustix::thread::{CapabilitySet, capabilities};

/// For the fence, for a look at any caller's system call, and for a way to any node.
const NEEDED: [(CapabilitySet, &str); 3] = [
    (CapabilitySet::SYS_ADMIN, "CAP_SYS_ADMIN"),
    (CapabilitySet::SYS_PTRACE, "CAP_SYS_PTRACE"),
    (CapabilitySet::DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"),
];

/// The name of one that this process lacks.
pub(crate) fn missing_privilege() -> Option<&'static str> {
    let own = capabilities(None).map_or(CapabilitySet::empty(), |sets| sets.effective);
    let missing = NEEDED.into_iter().find(|(needed, _)| !own.contains(*needed)).map(|(_, name)| name);
    missing.or_else(|| (!may_open_handles()).then_some("the system call open_by_handle_at"))
}

/// A container's filter of calls may refuse that in spite of the capability.
fn may_open_handles() -> bool {
    // SAFETY: the kernel checks the null pointer, and the call fails in any case.
    unsafe { libc::syscall(libc::SYS_open_by_handle_at, -1, std::ptr::null::<u8>(), 0) };
    !matches!(io::Error::last_os_error().raw_os_error(), Some(libc::EPERM | libc::ENOSYS))
}
