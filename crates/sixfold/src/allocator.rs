//! Makes glibc's allocator give memory back, so that a mount is small again after streaming.

/// Call it before any thread starts. Only the first arena can be trimmed all the way, and a mount's
/// threads take turns under one lock anyway.
pub(crate) fn use_one_arena() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it only sets a limit, and no other thread is allocating.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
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
