//! Keeps glibc's allocator from holding on to the memory of every burst of streaming.

use std::time::Duration;

/// Only the first arena can be trimmed all the way, and a mount's threads take turns under one lock anyway.
pub(crate) const MOUNT_ARENAS: i32 = 1;
/// Each arena stays as large as it has ever been. With one for each thread, a server would grow for hours.
pub(crate) const SERVER_ARENAS: i32 = 4;
const RETURN_EVERY: Duration = Duration::from_secs(20);

/// Call it before any thread starts.
pub(crate) fn limit_arenas(count: i32) {
    #[cfg(target_env = "gnu")]
    // SAFETY: it only sets a limit, and no other thread is allocating.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, count);
    }
}

/// Left to itself, glibc keeps every free page that lies below a live one.
pub(crate) fn return_free_pages() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointer, and touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// For a server, which may never be idle.
pub(crate) fn keep_returning_free_pages() -> std::io::Result<()> {
    let keep_returning = || {
        loop {
            std::thread::sleep(RETURN_EVERY);
            return_free_pages();
        }
    };
    std::thread::Builder::new().name("trim".into()).spawn(keep_returning).map(drop)
}
