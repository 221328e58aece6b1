//! The allocator is mimalloc, because a busy server frees on one thread what it allocated on another. glibc does
//! that slowly if it has few arenas, and with ever more memory if it has many.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Gives free pages back to the kernel now. mimalloc would otherwise wait until the process is busy again.
pub(crate) fn return_free_pages() {
    // SAFETY: it takes no pointer, and touches only memory that is free.
    unsafe { mimalloc::sys::mi_collect(true) }
}

/// Runs `work`, and gives what it frees back to the kernel at once.
pub(crate) fn without_keeping_free_pages<T>(work: impl FnOnce() -> T) -> T {
    use mimalloc::sys::{mi_option_get, mi_option_purge_delay, mi_option_set};
    // SAFETY: these take no pointer, and either delay is valid for a thread that reads the option meanwhile.
    let set_delay = |delay| unsafe { mi_option_set(mi_option_purge_delay, delay) };
    // SAFETY: as above.
    let usual = unsafe { mi_option_get(mi_option_purge_delay) };
    set_delay(0);
    let result = work();
    set_delay(usual);
    result
}
